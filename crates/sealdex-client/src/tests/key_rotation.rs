//! A rotation of the master key keeps all data, and leaves none of it under the previous key.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::BoxFuture;
use sealdex_protocol::chain::{CheckpointedLog, HashedProposal, LogState};
use sealdex_protocol::command::{Command, Rejection, Task};
use sealdex_protocol::limits::OBJECT_BYTES;
use sealdex_protocol::message::{Changes, Request, Response, ServerError, SyncReply};
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::storage_message::StorageResponse;
use sealdex_replica::Maintenance;
use sealdex_replica::test_hooks::{Refusal, VerifiedSync, Violation};
use sealdex_scheme::keys::Purpose;
use sealdex_testkit::Interceptor;
use sealdex_transport::Lane;

use super::fingerprints::store_released_fingerprints;
use super::jobs::{RunningImport, change_documents, check_documents, store_labeled_documents};
use super::*;
use crate::settings::encrypt_setting;

/// Connects with the key of the first of `numbers`, and the second as the next one.
pub(super) async fn connect_with_keys(
    servers: &InProcessCluster,
    numbers: &[u8],
) -> Result<Client> {
    let keys = numbers.iter().map(|&number| MasterKey::from_bytes([number; 32]));
    let master_key = keys.reduce(MasterKey::with_next).unwrap();
    Client::connect(ClientConfig { master_key, ..create_config(servers) }).await
}

async fn start_with_both_keys(server_count: usize) -> (InProcessCluster, Client) {
    let servers = InProcessCluster::start(server_count).await;
    let client = connect_with_keys(&servers, &[1, 2]).await.unwrap();
    (servers, client)
}

pub(super) async fn finish_rotation(client: &Client) {
    let mut outdated = None;
    wait_until(async || {
        client.0.indexer.advance_rotation(&mut outdated).await.unwrap();
        !client.get_key_status().is_rotating
    })
    .await;
}

fn create_text(id: &str, length: usize) -> Document {
    let body = Body::Text(format!("force majeure {id} {}", " ".repeat(length)));
    Document { body, ..create_document(id, "text") }
}

/// Checks that each text has the content that [`create_text`] gave it.
async fn check_texts(client: &Client, texts: &[(&str, usize)]) {
    for &(id, length) in texts {
        let stored = client.get_document(id).await.unwrap().unwrap();
        let Body::Text(expected) = create_text(id, length).body else { unreachable!() };
        assert!(read_bytes(client, &stored).await == expected.as_bytes(), "{id}");
    }
    let query = Some(sealdex_text::query::parse_query("force w/2 majeure").unwrap());
    let ids = collect_matches(client, SearchRequest { query, ..SearchRequest::default() }).await;
    assert_eq!(ids, texts.iter().map(|&(id, _)| id.to_owned()).collect());
}

fn assert_wrong_key<T>(result: Result<T>) {
    let error = result.err();
    assert!(matches!(error, Some(Error::WrongMasterKey)), "{error:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_kind_of_data_survives_two_rotations_and_needs_only_the_last_key() {
    let (servers, mut client) = start_with_both_keys(3).await;
    let large_texts = (0..5).map(|number| create_text(&format!("large{number}"), OBJECT_BYTES / 4));
    import_documents(&client, create_corpus(600).into_iter().chain(large_texts).collect()).await;
    client.delete_document("d0").await.unwrap();
    client.seal().await.unwrap();
    client.put_document(create_text("unsealed", 200_000)).await.unwrap();
    client.put_setting("name", 0, b"value").await.unwrap();
    let fingerprints = Vec::from_iter((0..10_000_u128).map(u128::to_be_bytes));
    store_released_fingerprints(&client, 7, &fingerprints).await;
    let delete_once = async |client: &Client| {
        let attempt = client.begin_attempt(Some("delete"), None);
        let operations = vec![Operation::Delete("d1".into())];
        client.apply_attempt(operations, &attempt, &Restriction::default()).await.unwrap();
    };
    delete_once(&client).await;
    client.put_document(create_document("d1", "all")).await.unwrap();
    let mut request = SearchRequest { limit: Some(500), ..create_search("all") };
    request.cursor = client.search(request.clone()).await.unwrap().cursor().map(str::to_owned);

    let large_ids = Vec::from_iter((0..5).map(|number| format!("large{number}")));
    let mut texts = Vec::from_iter(large_ids.iter().map(|id| (id.as_str(), OBJECT_BYTES / 4)));
    texts.push(("unsealed", 200_000));
    for number in [2, 3] {
        client.start_key_rotation().await.unwrap();
        client.start_key_rotation().await.unwrap();
        check_texts(&client, &texts).await;
        finish_rotation(&client).await;
        assert_eq!(client.get_key_status().epoch, u32::from(number) - 1);
        assert_wrong_key(connect_with_keys(&servers, &[number - 1]).await);

        client = connect_with_keys(&servers, &[number, number + 1]).await.unwrap();
        check_texts(&client, &texts).await;
        // A client that has seen no rotation must not order deletions beside such a head.
        let master_key = MasterKey::from_bytes([number; 32]);
        let behind = start_passive_client(ClientConfig { master_key, ..create_config(&servers) });
        let deposits = [client.0.cluster.log.create_head_deposit()];
        assert!(behind.0.cluster.log.find_missing_deposit(&deposits).is_some());
        assert_eq!(client.0.cluster.log.find_missing_deposit(&deposits), None);
        delete_once(&client).await;
        assert_eq!(search_ids(&client, "all").await.len(), 599);
        let mut page = client.search(request.clone()).await.unwrap();
        assert_eq!(page.collect_ids().await.unwrap().len(), 99);
        assert_eq!(client.get_setting("name").unwrap().unwrap().value, b"value");
        let (settings, entries, _scan) = client.open_scan().await.unwrap();
        let entries = entries.load_entries().await.unwrap();
        let stored = client.list_unconverted_fingerprints(&settings, &entries, 7).await.unwrap();
        assert_eq!(stored, fingerprints);
        assert!(client.verify().await.unwrap().problems.is_empty());
    }
    let client = connect_with_keys(&servers, &[3, 1]).await.unwrap();
    let error = client.start_key_rotation().await.unwrap_err();
    assert!(error.to_string().contains("earlier rotation"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn client_without_both_keys_fails_and_neither_deposes_the_leader_nor_removes_commands() {
    let (servers, client) = start_with_both_keys(3).await;
    let running = connect_with_keys(&servers, &[1]).await.unwrap();
    client.put_document(create_document("before", "case")).await.unwrap();
    assert_eq!(search_ids(&running, "case").await, ["before"]);
    let last_index = client.0.cluster.get_index();
    let [has_deposed, sends_state] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    for index in 0..3 {
        let has_deposed = has_deposed.clone();
        let sends_state = sends_state.clone();
        let interceptor: Interceptor = Arc::new(move |request| {
            if let (Request::Sync { after_index }, true) =
                (&mut *request, sends_state.load(Relaxed))
            {
                after_index.take_if(|index| *index <= last_index);
            }
            has_deposed.fetch_or(matches!(request, Request::DeposeLeader(_)), Relaxed);
            Box::new(|_| {})
        });
        servers.set_interceptor(index, Some(interceptor));
    }
    client.start_key_rotation().await.unwrap();
    client.put_document(create_document("after", "case")).await.unwrap();
    // Servers send commands first, and a whole state once they have dropped those.
    for _ in 0..2 {
        assert_wrong_key(running.synchronize().await);
        running.0.cluster.log.audit_leader().await;
        assert!(running.delete_document("before").await.is_err());
        for numbers in [&[1][..], &[2], &[1, 3]] {
            assert_wrong_key(connect_with_keys(&servers, numbers).await);
        }
        client.0.indexer.purge_servers().await.unwrap();
        sends_state.store(true, Relaxed);
    }
    assert!(!has_deposed.load(Relaxed));
    assert!((1..=3).all(|number| running.0.cluster.context.get_failed_checks(number).is_none()));
    assert_eq!(search_ids(&client, "case").await, ["after", "before"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn client_that_missed_a_rotation_and_the_removal_of_most_servers_blames_no_leader() {
    let (mut servers, client) = start_with_both_keys(3).await;
    client.put_document(create_document("before", "case")).await.unwrap();
    let stale = create_passive_client(&servers);
    stale.synchronize().await.unwrap();
    let last_index = stale.0.cluster.get_index();
    for number in [1, 2] {
        client.add_server(servers.add_server().await).await.unwrap();
        wait_for_membership(&client).await;
        client.remove_server(number).await.unwrap();
        wait_for_membership(&client).await;
        servers.stop_server(usize::from(number) - 1).await;
    }
    client.start_key_rotation().await.unwrap();
    finish_rotation(&client).await;
    let interceptor: Interceptor = Arc::new(move |request| {
        // Servers send a whole state once they have dropped the commands.
        if let Request::Sync { after_index } = request {
            after_index.take_if(|index| *index <= last_index);
        }
        Box::new(|_| {})
    });
    (2..5).for_each(|index| servers.set_interceptor(index, Some(interceptor.clone())));
    assert_eq!(stale.0.cluster.get_index(), last_index);

    assert_wrong_key(stale.synchronize().await);
    assert!((3..=5).all(|number| stale.0.cluster.context.get_failed_checks(number).is_none()));
}

#[tokio::test(flavor = "multi_thread")]
async fn rotation_waits_for_files_that_are_written_under_the_previous_key() {
    let (servers, client) = start_with_both_keys(1).await;
    client.put_document(create_text("sealed", 1000)).await.unwrap();
    let seal = client.0.indexer.prepare_seal().await.unwrap();
    client.start_key_rotation().await.unwrap();
    let mut outdated = None;
    client.0.indexer.advance_rotation(&mut outdated).await.unwrap();
    assert!(outdated.is_none() && client.get_key_status().is_rotating);
    // The run's descriptor is under the current key, but its segment and objects are not.
    client.0.indexer.publish_if_claimed(seal).await.unwrap();
    let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
    assert_eq!(client.get_key_status().remaining_run_count, 0);
    let run = &catalog.runs[0];
    let session = client.0.cluster.open_session(Task::Rebuild(run.run.id)).await.unwrap();
    client.0.indexer.replace_segment(&session, run).await.unwrap();
    drop((session, catalog));
    check_texts(&client, &[("sealed", 1000)]).await;
    finish_rotation(&client).await;
    check_texts(&connect_with_keys(&servers, &[2]).await.unwrap(), &[("sealed", 1000)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn update_of_a_client_that_has_missed_the_rotation_is_encrypted_again() {
    let (servers, client) = start_with_both_keys(1).await;
    let master_key = MasterKey::from_bytes([1; 32]).with_next(MasterKey::from_bytes([2; 32]));
    let config = ClientConfig { master_key, ..create_config(&servers) };
    let [passive, other] = [config.clone(), config].map(start_passive_client);
    passive.put_document(create_document("first", "case")).await.unwrap();
    other.synchronize().await.unwrap();
    let value = encrypt_setting(&client.0.cluster, "late", 1, b"value");
    client.start_key_rotation().await.unwrap();
    finish_rotation(&client).await;
    assert_eq!(passive.get_key_status().epoch, 0);
    passive.put_document(create_document("second", "case")).await.unwrap();
    let attempt = other.begin_attempt(Some("key"), None);
    other.record_completion(&attempt, attempt.hash_request(&[])).await.unwrap();

    let command = Command::PutSetting { name: "late".into(), expected_version: 0, value };
    assert_eq!(client.0.cluster.propose_command(command).await.unwrap(), Err(Rejection::Conflict));
    let client = connect_with_keys(&servers, &[2]).await.unwrap();
    assert_eq!(search_ids(&client, "case").await, ["first", "second"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn rotation_does_not_finish_while_an_envelope_or_a_scan_needs_the_previous_key() {
    let (_servers, client) = start_with_both_keys(1).await;
    client.put_document(create_text("text", 200_000)).await.unwrap();
    client.seal().await.unwrap();
    client.start_key_rotation().await.unwrap();
    let cluster = &client.0.cluster;
    wait_until(async || cluster.read_state(|state| state.sessions.is_empty())).await;
    let finish = cluster.propose_command(Maintenance::FinishKeyRotation(1));
    assert_eq!(finish.await.unwrap(), Err(Rejection::Conflict));
    let scan = cluster.open_session(Task::Scan).await.unwrap();
    let mut outdated = None;
    for _ in 0..3 {
        client.0.indexer.advance_rotation(&mut outdated).await.unwrap();
    }
    let status = client.get_key_status();
    assert!(status.is_rotating && status.remaining_run_count == 0, "{status:?}");
    drop(scan);
    finish_rotation(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rotation_resumes_after_a_restart_between_its_purge_and_its_last_command() {
    let (mut servers, client) = start_with_both_keys(1).await;
    client.put_document(create_text("before", 200_000)).await.unwrap();
    client.start_key_rotation().await.unwrap();
    let is_reached = Arc::new(AtomicBool::new(false));
    let reached_flag = is_reached.clone();
    let refuse_last_command: Interceptor = Arc::new(move |request| {
        if !matches!(request, Request::Propose(proposal)
            if matches!(*proposal.command, Command::FinishKeyRotation(_)))
        {
            return Box::new(|_| ());
        }
        reached_flag.store(true, Relaxed);
        *request = Request::Evaluate(Vec::new());
        Box::new(|result| *result = Err(ServerError::Overloaded))
    });
    servers.set_interceptor(0, Some(refuse_last_command));
    let mut outdated = None;
    wait_until(async || client.0.indexer.advance_rotation(&mut outdated).await.is_err()).await;
    assert!(is_reached.load(Relaxed));
    client.put_document(create_text("between", 200_000)).await.unwrap();
    drop(client);
    servers.stop_server(0).await;
    servers.set_interceptor(0, None);
    servers.start_server(0).await;
    servers.wait_for_leader(0).await;

    let client = connect_with_keys(&servers, &[1, 2]).await.unwrap();
    assert!(client.get_key_status().is_rotating);
    finish_rotation(&client).await;
    let client = connect_with_keys(&servers, &[2]).await.unwrap();
    check_texts(&client, &[("before", 200_000), ("between", 200_000)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rotation_copies_no_false_bytes_of_a_lying_server() {
    for liar in 0..3 {
        let (servers, client) = start_with_both_keys(3).await;
        let texts = [("first", OBJECT_BYTES / 4), ("second", OBJECT_BYTES / 4)];
        import_documents(&client, texts.map(|(id, length)| create_text(id, length)).into()).await;
        let falsify_data: Interceptor = Arc::new(|_| {
            Box::new(|result| {
                if let Ok(Response::Storage(StorageResponse::Data(data))) = result {
                    *data = vec![1; data.len()].into();
                }
            })
        });
        servers.set_interceptor(liar, Some(falsify_data));
        client.start_key_rotation().await.unwrap();
        finish_rotation(&client).await;
        check_texts(&connect_with_keys(&servers, &[2]).await.unwrap(), &texts).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn previous_key_authenticates_neither_a_command_nor_a_state_after_the_switch() {
    let (servers, client) = start_with_both_keys(1).await;
    let cluster = &client.0.cluster;
    let mut old_state = cluster.log.lock_replica().clone();
    client.start_key_rotation().await.unwrap();
    let state = cluster.log.lock_replica().clone();
    let previous_key = &cluster.keys.installed[0].log_key;
    let request = Request::Sync { after_index: Some(state.index) };
    let address = &servers.seeds()[0];
    let call = cluster.context.connections.call(
        address,
        Lane::Interactive,
        &request,
        Duration::from_secs(60),
    );
    let Ok(Response::Synced(honest)) = call.await else { panic!("expected a sync") };
    let create_command = |state: &LogState| {
        let proposal = Proposal::new(Command::RequestPurge, state.index).into();
        previous_key.authenticate_proposal(&proposal, state.get_head())
    };
    let verify_changes = |changes, last: &Proposal, before_last: &LogState| {
        let mut reply = SyncReply { changes, ..honest.clone() };
        reply.leader.head = HashedProposal::new(last.clone()).extend_chain(before_last.get_head());
        VerifiedSync::verify_reply(&cluster.keys, address.number, Some(state.index), reply).unwrap()
    };

    let command = create_command(&state);
    let proposals = vec![command.clone()];
    let changes = Changes::Commands { previous: state.get_head().digest, proposals };
    let result = verify_changes(changes, &command, &state).apply_commands(&mut state.clone());
    assert!(matches!(result, Err(Violation::Forged { .. })), "{result:?}");

    // A longer chain without the rotation, to which the true rotation is then appended.
    let epoch = state.get_key_rotation().unwrap().epoch;
    let rotation = Proposal::new(Command::RotateKey(epoch), old_state.index).into();
    let rotation = previous_key.authenticate_proposal(&rotation, old_state.get_head());
    while old_state.index <= state.index {
        old_state.append_proposal(&create_command(&old_state)).unwrap();
    }
    let base = old_state.clone();
    let checkpoint = previous_key.create_checkpoint(&base);
    old_state.append_proposal(&checkpoint).unwrap();
    let log = CheckpointedLog { base, proposals: vec![checkpoint, rotation.clone()] };
    let sync = &mut verify_changes(Changes::State(Box::new(log)), &rotation, &old_state);
    let result = sync.apply_to_replica(&state.clone().into(), Default::default, |_| {}, |_| {});
    assert!(matches!(result, Err(Refusal::Diverged)), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn swapped_or_equal_keys_do_not_pass_for_a_finished_rotation() {
    let (servers, client) = start_with_both_keys(1).await;
    let check_refusals = async |current: u8| {
        for numbers in [[current + 1, current], [current, current]] {
            let client = connect_with_keys(&servers, &numbers).await.unwrap();
            let error = client.start_key_rotation().await.unwrap_err();
            assert!(error.to_string().contains("is the key in use"), "{error}");
        }
    };
    check_refusals(1).await;
    client.start_key_rotation().await.unwrap();
    finish_rotation(&client).await;
    client.start_key_rotation().await.unwrap();
    check_refusals(2).await;
}

async fn log_request_of_earlier_release(client: &Client, idempotency_key: &str) {
    let cluster = &client.0.cluster;
    let base_keys = &cluster.keys.installed[0].base_keys;
    let key = base_keys.derive_key(Purpose::RequestId, idempotency_key.as_bytes());
    let id = sealdex_protocol::ids::RequestId(*key.as_bytes().first_chunk().unwrap());
    let proposal = Proposal::with_request_id(Command::RequestPurge, 0, id, 0);
    cluster.log.submit_proposal(proposal.into()).await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn request_of_an_earlier_release_keeps_its_idempotency_key() {
    let (_servers, client) = start_cluster(1).await;
    client.put_document(create_document("a", "all")).await.unwrap();
    log_request_of_earlier_release(&client, "earlier").await;
    let attempt = client.begin_attempt(Some("earlier"), None);
    let operations = vec![Operation::Delete("a".into())];
    let result = client.apply_attempt(operations, &attempt, &Restriction::default()).await;
    let error = result.unwrap_err();
    assert!(matches!(error, Error::InvalidInput { .. }), "{error:?}");
    assert!(error.to_string().contains("a request from before the upgrade"), "{error}");
    assert_eq!(search_ids(&client, "all").await, ["a"]);
}

/// A known issue: the request's ID can be computed only with the removed key.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the retry applied as a new request")]
async fn request_of_an_earlier_release_keeps_its_idempotency_key_after_a_rotation() {
    let (servers, client) = start_with_both_keys(1).await;
    log_request_of_earlier_release(&client, "earlier").await;
    client.start_key_rotation().await.unwrap();
    finish_rotation(&client).await;
    let client = connect_with_keys(&servers, &[2]).await.unwrap();
    let result = client.apply_batch(vec![Operation::Delete("a".into())], Some("earlier")).await;
    assert!(result.is_err(), "the retry applied as a new request");
}

#[tokio::test(flavor = "multi_thread")]
async fn two_indexers_rotate_while_documents_are_put_relabeled_and_searched() {
    let servers = InProcessCluster::start(3).await;
    let mut config = create_config(&servers);
    config.master_key = config.master_key.with_next(MasterKey::from_bytes([2; 32]));
    config.indexer.enabled = true;
    let writer = Client::connect(config.clone()).await.unwrap();
    let reader = Client::connect(config).await.unwrap();
    let ids = Vec::from_iter((0..20).map(|number| format!("t{number}")));
    import_documents(&writer, ids.iter().map(|id| create_text(id, 50_000)).collect()).await;
    let is_finished = AtomicBool::new(false);
    let rotate = async {
        reader.start_key_rotation().await.unwrap();
        wait_until(async || !reader.get_key_status().is_rotating).await;
        is_finished.store(true, Relaxed);
    };
    let write = async {
        for (step, id) in ids.iter().cycle().enumerate().take_while(|_| !is_finished.load(Relaxed))
        {
            let label = format!("step:{step}");
            if step % 4 == 0 {
                let document =
                    Document { keywords: vec![label.clone()], ..create_text(id, 50_000) };
                writer.put_document(document).await.unwrap();
            } else {
                let change = LabelChange::new(std::slice::from_ref(&label), &[]).unwrap();
                let attempt = &writer.begin_attempt(None, None);
                let restriction = &Restriction::default();
                writer
                    .change_labels(id, change, Condition::default(), attempt, restriction)
                    .await
                    .unwrap();
            }
            assert_eq!(search_ids(&reader, &label).await, [id.as_str()]);
        }
    };
    tokio::join!(rotate, write);
    let texts = Vec::from_iter(ids.iter().map(|id| (id.as_str(), 50_000)));
    check_texts(&connect_with_keys(&servers, &[2]).await.unwrap(), &texts).await;
    for client in [writer, reader] {
        assert!((1..=3).all(|number| client.0.cluster.context.get_failed_checks(number).is_none()));
    }
}

tokio::task_local! {
    /// Whether the next head that this task sends is lost.
    static LOSES_NEXT_HEAD: AtomicBool;
}

/// Delivers heads to the only other gateway, if there is one.
struct LossyTransport(Option<Client>);

impl HeadTransport for LossyTransport {
    fn send_message(&self, _: &str, message: Vec<u8>) -> BoxFuture<'static, io::Result<Vec<u8>>> {
        let is_lost = LOSES_NEXT_HEAD.try_with(|flag| flag.swap(false, Relaxed)).unwrap_or(false);
        let peer = self.0.as_ref().filter(|_| !is_lost);
        let reply = peer.and_then(|peer| peer.answer_head_message(&message).ok());
        Box::pin(async { reply.ok_or(io::ErrorKind::ConnectionRefused.into()) })
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_that_misses_one_message_prevents_the_switch_only_if_it_lacks_the_key() {
    for peer_has_key in [false, true] {
        let servers = InProcessCluster::start(1).await;
        let directory = tempfile::TempDir::new().unwrap();
        let start_gateway = async |url: &str, has_next_key, peer| {
            let mut config = create_config(&servers);
            if has_next_key {
                config.master_key = config.master_key.with_next(MasterKey::from_bytes([2; 32]));
            }
            let options = GatewayOptions {
                head_file: directory.path().join(url),
                url: url.into(),
                zone: None,
                head_transport: Arc::new(LossyTransport(peer)),
            };
            Client::connect_gateway(config, options).await.unwrap()
        };
        let peer = start_gateway("peer", peer_has_key, None).await;
        let client = start_gateway("own", true, Some(peer)).await;
        wait_until(async || client.0.cluster.get_membership().gateways.len() == 2).await;
        let result = LOSES_NEXT_HEAD.scope(true.into(), client.start_key_rotation()).await;
        let expected = "the next master key is not installed on the gateway peer";
        let error = result.err().map(|error| error.to_string());
        assert_eq!(error.as_deref(), (!peer_has_key).then_some(expected));
        assert_eq!(client.get_key_status().is_rotating, peer_has_key);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_job_is_resumed_after_a_rotation_with_only_the_new_key() {
    let (servers, client) = start_with_both_keys(1).await;
    let begin_import = async |client: &Client| {
        RunningImport::begin(client, client.begin_attempt(Some("key"), None), false).await.unwrap()
    };
    store_labeled_documents(&client).await;
    begin_import(&client).await.add_step(0).await.unwrap();
    change_documents(&client).await;
    // These make the recorded writes too large for the log.
    let deletes = (0..100).map(|number| Operation::Delete(number.to_string()));
    client.apply_batch(deletes.collect(), None).await.unwrap();
    client.seal().await.unwrap();
    client.start_key_rotation().await.unwrap();
    finish_rotation(&client).await;
    let client = connect_with_keys(&servers, &[2]).await.unwrap();
    begin_import(&client).await.finish(0).await.unwrap();
    check_documents(&client).await;
}
