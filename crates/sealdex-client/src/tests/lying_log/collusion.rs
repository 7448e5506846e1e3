//! All servers tell the same lie. The client must fail rather than answer wrongly.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use sealdex_protocol::limits::DIGEST_WINDOW;
use sealdex_replica::test_hooks::LogKey;
use sealdex_scheme::keys::Purpose;

use super::*;

/// Makes the leader tell `lie`, and every server confirm it and deny that it has a checkpoint.
/// Returns whether a client has proposed a checkpoint since.
fn start_collusion(
    servers: &InProcessCluster,
    lie: impl Fn(&mut SyncReply) + Clone + Send + Sync + 'static,
) -> Arc<AtomicBool> {
    let has_checkpoint = Arc::new(AtomicBool::new(false));
    let shared = (has_checkpoint.clone(), Arc::new(Mutex::new(ChainHead::default())), lie);
    let interceptor: Interceptor = Arc::new(move |request| {
        let (has_checkpoint, head, lie) = shared.clone();
        match request {
            Request::GetDigest { index } => *index = 0,
            Request::Sync { after_index: Some(u64::MAX) } => return edit_response(|_| ()),
            Request::Propose(proposal) => {
                let is_checkpoint = matches!(*proposal.command, Command::Checkpoint(_));
                has_checkpoint.fetch_or(is_checkpoint, Ordering::Relaxed);
            }
            Request::DeposeLeader(_) => *request = Request::Evaluate(Vec::new()),
            _ => {}
        }
        edit_response(move |response| match response {
            Response::Synced(reply) => {
                lie(reply);
                *head.lock() = reply.leader.head;
            }
            Response::Evaluated { witness: Some(witness), .. } => witness.head.index = 0,
            Response::Digest(reply) => {
                reply.digest = Some(head.lock().digest);
                reply.witness.head.index = 0;
                reply.key_id = None;
            }
            _ => {}
        })
    });
    (0..3).for_each(|index| servers.set_interceptor(index, Some(interceptor.clone())));
    has_checkpoint
}

async fn commands_are_refused(lie: fn(&mut SyncReply)) {
    let Scenario { servers, reader, writer } = Scenario::start(3).await;
    drop(writer);
    start_collusion(&servers, lie);
    // It may succeed, because the lie ends once the reader has applied the valid commands before it.
    try_search(&reader).await;
    assert_ne!(list_quarantined(&reader), [0u16; 0]);

    (0..3).for_each(|index| servers.set_interceptor(index, None));
    wait_until(async || try_search(&reader).await).await;
}

test_lies!(commands_are_refused: alter_command, forge_command, omit_command, replay_command,
    reorder_commands, withhold_commands_under_the_true_head);

async fn state_is_refused(lie: fn(&mut SyncReply)) {
    let servers = Scenario::start(3).await.servers;
    start_collusion(&servers, lie);
    let (cluster, _shutdown) =
        Cluster::start(&create_config(&servers), Default::default()).unwrap();
    assert!(cluster.run_barrier().await.is_err());
    assert_eq!(cluster.get_index(), 0);
}

test_lies!(state_is_refused: shorten_deletions, remove_setting, forge_checkpoint);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn setting_that_lost_its_race_is_refused() {
    let Scenario { servers, writer, .. } = Scenario::start(3).await;
    let associated = codec::encode(&("keys", 1u64));
    let value = writer.0.cluster.servers.encrypt_envelope(
        Purpose::Setting,
        &associated,
        &b"granted".to_vec(),
        [],
    );
    drop(writer);
    start_collusion(&servers, move |reply| {
        edit_base(reply, |state| state.settings.get_mut("keys").unwrap().value = value.clone());
    });
    assert!(Client::connect(create_config(&servers)).await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn altered_state_is_not_adopted_as_that_of_an_earlier_release() {
    let servers = Scenario::start(3).await.servers;
    let has_checkpoint = start_collusion(&servers, |reply| {
        shorten_deletions(reply);
        if let Changes::State(log) = &mut reply.changes {
            **log = CheckpointedLog {
                base: ClusterState::clone(&log.base).into(),
                proposals: Vec::new(),
            };
        }
    });
    assert!(Client::connect(create_config(&servers)).await.is_err());
    assert!(!has_checkpoint.load(Ordering::Relaxed));
}

/// Makes the servers show a branch that lacks the writer's last deletion, and that a client which is
/// cut off from the writer has extended by `command_count` commands.
async fn check_long_fork(command_count: usize) {
    let Scenario { servers, writer, reader } = Scenario::start(3).await;
    writer.put_document(create_document("privileged", "case")).await.unwrap();
    let Changes::State(log) = fetch_whole_state(&servers, &writer).await.changes else {
        panic!("expected the whole state")
    };
    writer.delete_document("privileged").await.unwrap();
    assert!(try_search(&reader).await);

    let mut base = log.replay_unverified().unwrap();
    let filler = HashedProposal::new(Proposal::new(Command::RequestPurge, 0));
    (0..command_count).for_each(|_| _ = base.append_proposal(&filler).unwrap());
    let proposals = vec![
        LogKey::new(&writer.0.cluster.keys.installed[0].base_keys, 0).create_checkpoint(&base),
    ];
    let fork_index = base.index;
    let fork = Arc::new(CheckpointedLog { base, proposals });
    start_collusion(&servers, move |reply| {
        reply.changes = Changes::State(Box::new(CheckpointedLog::clone(&fork)));
        edit_proposals(reply, |_| ());
    });
    // Beyond the window of digests, only the writer has evidence.
    let client = if command_count > DIGEST_WINDOW { &writer } else { &reader };
    assert!(!try_search(client).await);
    assert!(client.0.cluster.get_index() < fork_index);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reader_refuses_the_checkpoint_of_another_branch() {
    check_long_fork(10).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writer_refuses_the_checkpoint_of_another_branch_of_any_length() {
    check_long_fork(DIGEST_WINDOW + 10).await;
}

/// Has a client without a head adopt an emptied state, and shows its checkpoint to the writer.
async fn check_second_adoption(keeps_last_checkpoint: bool) {
    let Scenario { servers, writer, .. } = Scenario::start(3).await;
    let mut reply = fetch_whole_state(&servers, &writer).await;
    let Changes::State(log) = &mut reply.changes else { panic!("expected the whole state") };
    **log = CheckpointedLog { base: log.clone().replay_unverified().unwrap(), proposals: vec![] };
    let filler = HashedProposal::new(Proposal::new(Command::RequestPurge, 0));
    (0..DIGEST_WINDOW + 1000).for_each(|_| _ = log.base.append_proposal(&filler).unwrap());
    if !keeps_last_checkpoint {
        let mut bytes = codec::encode(&log.base);
        let checkpoint = codec::encode(&log.base.get_checkpoint());
        let offset = bytes.windows(checkpoint.len()).rposition(|part| part == checkpoint).unwrap();
        bytes.splice(offset..offset + checkpoint.len(), codec::encode(&None::<()>));
        log.base = codec::decode(&bytes).unwrap();
    }
    edit_base(&mut reply, |state| {
        let catalog = Arc::make_mut(&mut state.catalog);
        catalog.runs.clear();
        catalog.deletions.clear();
        state.tail.clear();
        state.settings.values_mut().for_each(|setting| setting.value.ciphertext = vec![1].into());
    });
    let Changes::State(log) = reply.changes else { panic!("expected the whole state") };
    let forged_index = log.base.index;
    let show_log = |log: Box<CheckpointedLog>| {
        start_collusion(&servers, move |reply| {
            reply.changes = Changes::State(log.clone());
            edit_proposals(reply, |_| ());
        })
    };
    let has_checkpoint = show_log(log.clone());
    let connect = Client::connect(create_config(&servers));
    _ = tokio::time::timeout(Duration::from_secs(5), connect).await;
    if !has_checkpoint.load(Ordering::Relaxed) {
        return;
    }

    // This equals the checkpoint that the servers have just received, except for its author and ID.
    let proposals = vec![
        LogKey::new(&writer.0.cluster.keys.installed[0].base_keys, 0).create_checkpoint(&log.base),
    ];
    show_log(Box::new(CheckpointedLog { proposals, ..*log }));
    try_search(&writer).await;
    let run_count = writer.0.cluster.read_state(|state| state.catalog.runs.len());
    assert!(writer.0.cluster.get_index() < forged_index, "the writer has {run_count} runs");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writer_refuses_a_second_adoption_that_claims_a_checkpoint() {
    check_second_adoption(true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writer_refuses_a_second_adoption_that_claims_its_commands() {
    check_second_adoption(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn initial_state_does_not_erase_the_head_of_a_restarted_gateway() {
    let Scenario { servers, writer, .. } = Scenario::start(3).await;
    let seen = ChainHead { index: writer.0.cluster.get_index(), ..ChainHead::default() };
    let directory = tempfile::tempdir().unwrap();
    let open_head_file = || {
        crate::cluster::HeadFile::open(directory.path().join("head"), servers.cluster_id()).unwrap()
    };
    let head_file = open_head_file();
    head_file.update_head(|head| head.seen = seen);
    head_file.flush().await;
    let base = ClusterState::new(&servers.seeds()).into();
    let checkpoint =
        LogKey::new(&writer.0.cluster.keys.installed[0].base_keys, 0).create_checkpoint(&base);
    let proposals = vec![Proposal::new(Command::RequestPurge, 0).into(), checkpoint];
    let log = Box::new(CheckpointedLog { base, proposals });
    drop(writer);
    start_collusion(&servers, move |reply| {
        reply.changes = Changes::State(log.clone());
        edit_proposals(reply, |_| ());
    });
    let (cluster, _shutdown) = Cluster::start(&create_config(&servers), head_file).unwrap();
    assert!(cluster.run_barrier().await.is_err());
    assert_eq!(open_head_file().get_head().seen, seen);
}
