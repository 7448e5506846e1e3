//! Servers show gateways logs that are authentic, but stale or forked.

use std::sync::atomic::{AtomicBool, Ordering};

use sealdex_protocol::SessionId;
use sealdex_protocol::storage_message::{FileKey, StorageRequest, StorageResponse};

use super::*;
use crate::tests::gateways::{Gateways, copy_directory};

/// Lets a new gateway start on a log that lacks a deposited head.
fn hide_deposits(response: &mut Response) {
    if let Response::StateDescribed(description) = response {
        description.deposits.clear();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fork_is_refused_by_the_writer_also_after_a_restart_and_detected_when_gateways_meet() {
    let mut servers = InProcessCluster::start(1).await;
    servers.set_interceptor(
        0,
        Some(Arc::new(|request| {
            if let Request::ReportHead(sealdex_protocol::recovery::HeadReport { entry, .. }) =
                request
            {
                *entry = Default::default();
            }
            edit_response(hide_deposits)
        })),
    );
    let gateways = Gateways::new();
    let first = gateways.start_gateway(&servers, "first").await.unwrap();
    let documents = ["kept", "deleted"].map(|id| Operation::Put(create_document(id, "case")));
    first.apply_batch(documents.into(), None).await.unwrap();
    let (disk, copy) = (servers.data_directory(0), gateways.get_head_path("disk"));
    servers.stop_server(0).await;
    copy_directory(&disk, &copy);
    servers.start_server(0).await;
    wait_until(async || first.delete_document("deleted").await.is_ok()).await;
    servers.stop_server(0).await;
    copy_directory(&copy, &disk);
    servers.start_server(0).await;
    wait_until(async || match first.synchronize().await {
        Ok(()) => panic!("the rollback was accepted"),
        Err(error) => matches!(error, Error::LogDiverged { .. }),
    })
    .await;

    // Cut off from the first gateway, the second keeps serving and says so.
    let second = gateways.start_gateway(&servers, "second").await.unwrap();
    while second.0.cluster.get_index() <= first.0.cluster.get_index() {
        second.delete_document("absent").await.unwrap();
    }
    wait_until(async || second.get_status().await.unwrap().unreachable_gateway_count == 1).await;
    let (is_answered, restarted) =
        tokio::join!(try_search(&first), gateways.start_gateway(&servers, "first"));
    assert!(!is_answered && matches!(restarted, Err(Error::LogDiverged { .. })));

    gateways.make_reachable("first", &first);
    wait_until(async || second.get_status().await.unwrap().log_forked).await;
    assert!(!try_search(&second).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_without_a_head_learns_from_another_that_all_servers_are_stale() {
    let servers = InProcessCluster::start(3).await;
    let gateways = Gateways::new();
    let first = gateways.start_gateway(&servers, "first").await.unwrap();
    gateways.make_reachable("first", &first);
    first.put_document(create_document("deleted", "case")).await.unwrap();
    let stale = fetch_whole_state(&servers, &first).await;
    first.delete_document("deleted").await.unwrap();

    let head = stale.leader.head;
    let interceptor: Interceptor = Arc::new(move |request| {
        let changes = match *request {
            Request::Sync { after_index: None } => Some(stale.changes.clone()),
            Request::Sync { after_index } if after_index == Some(head.index) => {
                Some(Changes::Commands { previous: head.digest, proposals: Vec::new() })
            }
            _ => None,
        };
        edit_response(move |response| match (response, changes) {
            (Response::Synced(reply), Some(changes)) => {
                (reply.leader.head, reply.changes) = (head, changes)
            }
            (Response::Evaluated { witness: Some(witness), .. }, _) => witness.head = head,
            _ => {}
        })
    });
    (0..3).for_each(|index| servers.set_interceptor(index, Some(interceptor.clone())));
    // Without another gateway or a head file, nothing reveals this lie.
    assert_eq!(search_ids(&connect_client(&servers).await, "case").await, ["deleted"]);
    assert!(gateways.start_gateway(&servers, "second").await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writer_tells_the_other_gateways_before_it_acknowledges() {
    let servers = InProcessCluster::start(1).await;
    let gateways = Gateways::new();
    let reader = gateways.start_gateway(&servers, "reader").await.unwrap();
    gateways.make_reachable("reader", &reader);
    let writer = gateways.start_gateway(&servers, "writer").await.unwrap();
    // The writer's wait is bounded, so on a busy machine a few updates are not covered.
    let mut consecutive_count = 0;
    wait_until(async || {
        writer.delete_document("absent").await.unwrap();
        let reported =
            reader.0.cluster.log.peers.heads.lock().iter_heads().map(|head| head.seen.index).max();
        let is_known = reported.unwrap_or_else(|| reader.0.cluster.get_index())
            >= writer.0.cluster.get_index();
        consecutive_count = if is_known { consecutive_count + 1 } else { 0 };
        consecutive_count == 5
    })
    .await;
    assert!(reader.answer_head_message(&[2; 300]).is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lying_leader_and_lagging_follower_cannot_hide_an_update_from_another_gateway() {
    let servers = InProcessCluster::start(3).await;
    let gateways = Gateways::new();
    let writer = gateways.start_gateway(&servers, "writer").await.unwrap();
    let documents = ["kept", "deleted"].map(|id| Operation::Put(create_document(id, "case")));
    writer.apply_batch(documents.into(), None).await.unwrap();
    // A passive reader learns of the deletion only from a barrier or from the writer's head.
    let reader = create_passive_client(&servers);
    let cluster = &reader.0.cluster;
    let urls_path = gateways.get_head_path("reader.peers");
    cluster.log.start_head_exchange(gateways.network.clone(), urls_path).await.unwrap();
    cluster.spawn_task(cluster.log.clone().run_registration("reader".into()));
    wait_until(async || {
        reader.synchronize().await.is_ok()
            && cluster.get_membership().get_gateway(cluster.context.fingerprint).is_some()
    })
    .await;
    let Changes::State(stale) = fetch_whole_state(&servers, &writer).await.changes else {
        panic!("expected the whole state")
    };
    writer.delete_document("deleted").await.unwrap();
    let deletion_index = writer.0.cluster.get_index();

    // The follower's replies are those of an honest server that lags. The third server is slow.
    let leader = wait_for_leader_index(&writer).await;
    let [follower, third] = [1, 2].map(|offset| (leader + offset) % 3);
    servers.set_interceptor(leader, Some(show_log(&stale)));
    servers.set_interceptor(follower, Some(show_log(&stale)));
    servers.set_interceptor(third, Some(refuse_requests(|_| true)));
    gateways.make_reachable("reader", &reader);
    wait_until(async || {
        let heads = cluster.log.peers.heads.lock();
        let reported_index = heads.iter_heads().map(|head| head.seen.index).max();
        drop(heads);
        reported_index.unwrap_or_else(|| cluster.get_index()) >= deletion_index
    })
    .await;
    assert!(!try_search(&reader).await);

    servers.set_interceptor(follower, None);
    servers.set_interceptor(third, None);
    wait_until(async || try_search(&reader).await).await;
}

/// Makes a server show `log` as its state, and confirm it. Its files stay as they are.
fn show_log(log: &CheckpointedLog) -> Interceptor {
    let log = log.clone();
    let mut heads = vec![log.base.get_head()];
    for proposal in &log.proposals {
        heads.push(proposal.extend_chain(heads[heads.len() - 1]));
    }
    let end = heads[heads.len() - 1];
    Arc::new(move |request| {
        let changes = match *request {
            Request::Sync { after_index: Some(after_index) }
            | Request::GetCommands { after_index } => {
                let offset = (after_index.min(end.index) - log.base.index) as usize;
                Changes::Commands {
                    previous: heads[offset].digest,
                    proposals: log.proposals[offset..].into(),
                }
            }
            _ => Changes::State(Box::new(log.clone())),
        };
        if let Request::GetDigest { index } = request {
            *index = 0;
        }
        edit_response(move |response| match response {
            Response::Synced(reply) => {
                reply.leader.head = end;
                reply.changes = changes;
            }
            Response::Evaluated { witness: Some(witness), .. } => witness.head = end,
            Response::Digest(reply) => {
                reply.digest = Some(end.digest);
                reply.witness.head = end;
            }
            _ => {}
        })
    })
}

/// Returns the current log, continued by commands that servers can create.
async fn create_fork(servers: &InProcessCluster, client: &Client) -> CheckpointedLog {
    let Changes::State(mut log) = fetch_whole_state(servers, client).await.changes else {
        panic!("expected the whole state")
    };
    let liveness = Command::Membership(MembershipCommand::SetLiveness { down: Vec::new() });
    log.proposals.extend((0..100).map(|_| Proposal::new(liveness.clone(), 0).into()));
    *log
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_that_finds_a_rollback_at_its_start_tells_the_others() {
    // The servers either show the starting gateway the fork, or do not answer it.
    for is_answered in [true, false] {
        let servers = InProcessCluster::start(1).await;
        let gateways = Gateways::new();
        let reader = gateways.start_gateway(&servers, "reader").await.unwrap();
        let writer = gateways.start_gateway(&servers, "writer").await.unwrap();
        writer.put_document(create_document("deleted", "case")).await.unwrap();
        let fork = create_fork(&servers, &writer).await;
        drop(reader);
        writer.delete_document("deleted").await.unwrap();
        let urls_path = gateways.get_head_path("writer.peers");
        wait_until(async || urls_path.exists()).await;
        drop(writer);

        servers.set_interceptor(0, Some(show_log(&fork)));
        let reader = connect_client(&servers).await;
        assert_eq!(search_ids(&reader, "case").await, ["deleted"]);
        gateways.make_reachable("reader", &reader);
        if is_answered {
            std::fs::remove_file(&urls_path).unwrap();
        } else {
            servers.set_interceptor(
                0,
                Some(Arc::new(|_| Box::new(|result| *result = Err(ServerError::Overloaded)))),
            );
        }
        assert!(gateways.start_gateway(&servers, "writer").await.is_err());
        servers.set_interceptor(0, Some(show_log(&fork)));
        assert!(!try_search(&reader).await);
    }
}

/// Shows a new gateway a log that lacks an import, and offers a file of the import as garbage.
/// Returns whether the gateway orders its deletion, and the result of the collection.
async fn order_deletion_on_fork(is_head_deposited: bool) -> (bool, Result<()>) {
    let mut servers = InProcessCluster::start(1).await;
    let gateways = Gateways::new();
    let writer = gateways.start_gateway(&servers, "writer").await.unwrap();
    let fork = show_log(&create_fork(&servers, &writer).await);
    if !is_head_deposited {
        let is_deposit = |request: &Request| {
            matches!(request, Request::Storage(StorageRequest::ListGarbage { .. }))
        };
        servers.set_interceptor(0, Some(refuse_requests(is_deposit)));
    }
    import_documents(&writer, create_corpus(10)).await;
    let live_file = writer.0.cluster.read_state(|state| {
        let (object, layout) = state.objects.iter_range(..).next().unwrap();
        (FileKey::for_fragment(object, layout.generation), SessionId(state.index))
    });
    // The second write of the server's file begins after a deposit that follows the import.
    let read_deposits = || std::fs::read(servers.data_directory(0).join("heads")).ok();
    for _ in (0..2).filter(|_| is_head_deposited) {
        let previous = read_deposits();
        wait_until(async || read_deposits() != previous).await;
    }
    drop(writer);
    servers.stop_server(0).await;
    servers.start_server(0).await;

    // An honest server behaves like this after a lying leader has replaced its log.
    let has_order = Arc::new(AtomicBool::new(false));
    let recorded = has_order.clone();
    servers.set_interceptor(
        0,
        Some(Arc::new(move |request| {
            recorded.fetch_or(
                matches!(request, Request::Storage(StorageRequest::DeleteFiles(_))),
                Ordering::Relaxed,
            );
            let (edit_log, is_ordered) = (fork(request), recorded.load(Ordering::Relaxed));
            Box::new(move |result| match result {
                Ok(Response::Storage(StorageResponse::Garbage { files, .. })) if !is_ordered => {
                    files.push(live_file)
                }
                Ok(response @ Response::StateDescribed(_)) => hide_deposits(response),
                _ => edit_log(result),
            })
        })),
    );
    let options = GatewayOptions {
        head_file: gateways.get_head_path("new"),
        url: "new".into(),
        zone: None,
        head_transport: gateways.network.clone(),
    };
    let mut gateway = None;
    wait_until(async || {
        gateway = Client::connect_gateway(create_config(&servers), options.clone()).await.ok();
        gateway.is_some()
    })
    .await;
    let result =
        gateway.unwrap().0.cluster.servers.collect_garbage(&servers.seeds()[0], true).await;
    (has_order.load(Ordering::Relaxed), result.map_err(Error::from))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_without_a_head_deletes_no_live_file_after_a_rollback() {
    let (has_order, result) = order_deletion_on_fork(true).await;
    assert!(!has_order, "the gateway ordered the deletion of a live file");
    assert!(matches!(result, Err(Error::LogDiverged { .. })), "{result:?}");
}

/// An open bug: journal/bugs/open/stale-read-without-head-exchange.md.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the search returned a deleted document")]
async fn lying_leader_and_lagging_follower_cannot_hide_an_update_from_a_rust_client() {
    let (servers, writer) = start_cluster(3).await;
    writer.put_document(create_document("deleted", "case")).await.unwrap();
    let reader = create_passive_client(&servers);
    assert_eq!(search_ids(&reader, "case").await, ["deleted"]);
    let Changes::State(stale) = fetch_whole_state(&servers, &writer).await.changes else {
        panic!("expected the whole state")
    };
    writer.delete_document("deleted").await.unwrap();

    let leader = wait_for_leader_index(&writer).await;
    let [follower, third] = [1, 2].map(|offset| (leader + offset) % 3);
    servers.set_interceptor(leader, Some(show_log(&stale)));
    servers.set_interceptor(follower, Some(show_log(&stale)));
    servers.set_interceptor(third, Some(refuse_requests(|_| true)));
    for _ in 0..10 {
        if let Ok(mut results) = reader.search(create_search("case")).await {
            let ids = results.collect_ids().await.unwrap();
            assert!(ids.is_empty(), "the search returned a deleted document");
        }
    }
}

/// An open bug: journal/bugs/open/head-deposit-lags.md.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the gateway ordered the deletion of a live file")]
async fn gateway_without_a_head_deletes_no_file_whose_writer_vanished_before_its_deposit() {
    assert!(
        !order_deletion_on_fork(false).await.0,
        "the gateway ordered the deletion of a live file"
    );
}
