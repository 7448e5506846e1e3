//! A minority lies, the leader included. Searches and updates must succeed, and name the liar.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use super::*;

fn fork_with_a_server_command(reply: &mut SyncReply) {
    let command = Command::Membership(MembershipCommand::SetLiveness { down: Vec::new() });
    edit_updates(reply, |proposals, _, _| proposals.push(Proposal::new(command, 0)));
}

fn withhold_commands_as_the_only_voter(reply: &mut SyncReply) {
    withhold_last_commands(reply);
    reply.voter_sets = Arc::new(vec![vec![reply.leader.server]]);
}

async fn running_client_recovers(lie: fn(&mut SyncReply)) {
    let Scenario { servers, writer, reader } = Scenario::start(3).await;
    let liar = wait_for_leader_index(&writer).await;
    // If the leader were slow, the reader would take the commands from a follower and miss the lie.
    let refusal = refuse_requests(|request| matches!(request, Request::GetCommands { .. }));
    (0..3).for_each(|index| servers.set_interceptor(index, Some(refusal.clone())));
    servers.set_interceptor(liar, Some(edit_syncs(lie)));
    wait_until(async || try_search(&reader).await).await;
    wait_until(async || reader.delete_document("last").await.is_ok()).await;
    assert!(list_quarantined(&reader).iter().all(|&number| usize::from(number) == liar + 1));
    wait_until(async || try_search(&writer).await && wait_for_leader_index(&writer).await != liar)
        .await;
}

test_lies!(running_client_recovers: alter_command, forge_command, omit_command, replay_command,
    reorder_commands, withhold_last_commands, withhold_commands_under_the_true_head,
    withhold_commands_as_the_only_voter, fork_with_a_server_command);

async fn connect_with_retries(servers: &InProcessCluster) -> Client {
    let mut client = None;
    wait_until(async || {
        let result = Client::connect(create_config(servers)).await;
        assert!(matches!(result, Ok(_) | Err(Error::Unavailable { .. })), "{:?}", result.err());
        client = result.ok();
        client.is_some()
    })
    .await;
    client.unwrap()
}

async fn new_client_connects(lie: fn(&mut SyncReply)) {
    let Scenario { servers, writer, .. } = Scenario::start(3).await;
    servers.set_interceptor(wait_for_leader_index(&writer).await, Some(edit_syncs(lie)));
    let client = connect_with_retries(&servers).await;
    wait_until(async || try_search(&client).await).await;
    assert_eq!(client.get_setting("keys").unwrap().unwrap().value, b"revoked");
}

fn claim_a_new_cluster_of_one_server(reply: &mut SyncReply) {
    if let Changes::State(log) = &mut reply.changes {
        let founder = log.base.membership.get_member(reply.leader.server).unwrap().address.clone();
        **log =
            CheckpointedLog { base: ClusterState::new(&[founder]).into(), proposals: Vec::new() };
    }
}

test_lies!(new_client_connects: shorten_deletions, remove_setting, claim_a_new_cluster_of_one_server);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_checkpoint_of_an_altered_state_is_rejected_by_the_servers() {
    let servers = InProcessCluster::start(3).await;
    let lie = edit_syncs(|reply| edit_base(reply, |state| state.tail_bytes = 1));
    (0..3).for_each(|index| servers.set_interceptor(index, Some(lie.clone())));
    assert!(Client::connect(create_config(&servers)).await.is_err());
    (0..3).for_each(|index| servers.set_interceptor(index, None));
    connect_with_retries(&servers).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn update_is_not_acknowledged_on_the_word_of_the_leader() {
    let Scenario { servers, writer, reader } = Scenario::start(3).await;
    let liar = wait_for_leader_index(&writer).await;
    // It commits a command of its own under the update's request ID.
    servers.set_interceptor(
        liar,
        Some(Arc::new(|request| {
            if let Request::Propose(proposal) = request {
                let command = Arc::new(Command::OpenSession(Task::Repair));
                let origin = Origin::Unauthenticated;
                *proposal = Proposal { command, origin, ..proposal.get_proposal().clone() }.into();
            }
            edit_response(|_| ())
        })),
    );
    wait_until(async || writer.delete_document("last").await.is_ok()).await;
    assert_eq!(search_ids(&reader, "other").await, [""; 0]);
    let status = writer.get_status().await.unwrap();
    assert_eq!(status.quarantined_server_count, 1);
    assert!(status.servers[liar].last_failed_check.as_ref().unwrap().contains("reported a commit"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn forged_command_that_honest_servers_have_applied_is_removed() {
    let Scenario { mut servers, writer, reader } = Scenario::start(3).await;
    let liar = wait_for_leader_index(&writer).await;
    // It replicates the first update again in place of the second.
    let first_update = Mutex::new(None);
    let has_forged = AtomicBool::new(false);
    servers.set_interceptor(
        liar,
        Some(Arc::new(move |request| {
            if let Request::Propose(proposal) = request
                && matches!(*proposal.command, Command::Update(_))
                && let Some(first) = first_update.lock().replace(proposal.command.clone())
                && !has_forged.swap(true, Ordering::Relaxed)
            {
                *proposal = Proposal { command: first, ..proposal.get_proposal().clone() }.into();
            }
            edit_response(|_| ())
        })),
    );
    writer.put_document(create_document("privileged", "case")).await.unwrap();
    wait_until(async || writer.delete_document("privileged").await.is_ok()).await;
    wait_until(async || try_search(&writer).await && try_search(&reader).await).await;
    assert_eq!(list_quarantined(&writer), [liar as u16 + 1]);

    for index in 0..3 {
        servers.stop_server(index).await;
        servers.start_server(index).await;
    }
    let client = connect_with_retries(&servers).await;
    wait_until(async || try_search(&client).await).await;
}

/// Makes a server answer the requests that satisfy `predicate` with an error.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_that_refuses_syncs_is_replaced() {
    let Scenario { servers, writer, reader } = Scenario::start(3).await;
    let refusal = refuse_requests(|request| matches!(request, Request::Sync { .. }));
    servers.set_interceptor(wait_for_leader_index(&writer).await, Some(refusal));
    wait_until(async || reader.synchronize().await.is_ok() && try_search(&reader).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn search_includes_acknowledged_updates_while_no_leader_answers() {
    let Scenario { servers, writer, reader } = Scenario::start(3).await;
    drop(writer);
    let refusal = refuse_requests(|request| matches!(request, Request::Sync { .. }));
    (0..3).for_each(|index| servers.set_interceptor(index, Some(refusal.clone())));
    wait_until(async || try_search(&reader).await).await;
    assert_eq!(search_ids(&reader, "other").await, ["last"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn search_needs_no_leader_while_only_a_minority_has_applied_a_commit() {
    let Scenario { servers, writer, reader } = Scenario::start(3).await;
    assert!(try_search(&reader).await);
    drop(writer);
    let refusal = refuse_requests(|request| {
        matches!(request, Request::Sync { .. } | Request::GetCommands { .. })
    });
    (1..3).for_each(|index| servers.set_interceptor(index, Some(refusal.clone())));
    let advance_witness: Interceptor = Arc::new(move |request| match request {
        Request::Evaluate(_) => edit_response(|response| {
            if let Response::Evaluated { witness: Some(witness), .. } = response {
                witness.head.index += 1;
            }
        }),
        _ => refusal(request),
    });
    servers.set_interceptor(0, Some(advance_witness));
    for _ in 0..10 {
        assert!(try_search(&reader).await);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_without_a_leader_asks_again_when_the_servers_were_catching_up() {
    let Scenario { servers, writer, reader } = Scenario::start(3).await;
    drop(writer);
    assert!(try_search(&reader).await);
    wait_for_all_servers(&reader).await;
    let refusal = refuse_requests(|request| matches!(request, Request::Sync { .. }));
    for index in 0..3 {
        let (refusal, has_answered) = (refusal.clone(), AtomicBool::new(false));
        let lag_once: Interceptor = Arc::new(move |request| match request {
            Request::Evaluate(_) if !has_answered.swap(true, Ordering::Relaxed) => {
                edit_response(|response| {
                    if let Response::Evaluated { witness: Some(witness), .. } = response {
                        witness.is_caught_up = false;
                    }
                })
            }
            _ => refusal(request),
        });
        servers.set_interceptor(index, Some(lag_once));
    }
    reader.0.cluster.log.run_read_barrier().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn operator_removes_a_leader_that_refuses_every_proposal() {
    let Scenario { servers, writer, reader } = Scenario::start(4).await;
    let liar = wait_for_leader_index(&writer).await;
    servers.set_interceptor(
        liar,
        Some(refuse_requests(|request| matches!(request, Request::Propose(_)))),
    );
    wait_until(async || writer.remove_server(liar as u16 + 1).await.is_ok()).await;
    wait_until(async || writer.0.cluster.get_membership().members.len() == 3).await;
    wait_until(async || try_search(&reader).await).await;
}

/// Makes a follower answer each sync as the leader of the highest term, and returns its index.
async fn claim_the_highest_term(servers: &InProcessCluster, writer: &Client) -> usize {
    let liar = (wait_for_leader_index(writer).await + 1) % 3;
    let mut reply = fetch_whole_state(servers, writer).await;
    reply.leader.server.number = liar as u16 + 1;
    reply.leader.leader = Some(liar as u16 + 1);
    reply.leader.term = u64::MAX;
    servers.set_interceptor(
        liar,
        Some(Arc::new(move |request| {
            let Request::Sync { after_index } = request else { return edit_response(|_| ()) };
            let mut reply = reply.clone();
            if after_index.is_some() {
                reply.changes =
                    Changes::Commands { previous: reply.leader.head.digest, proposals: Vec::new() };
            }
            Box::new(|result| *result = Ok(Response::Synced(reply)))
        })),
    );
    liar
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn claim_that_is_disputed_before_the_first_state_ends_in_a_quarantine() {
    let Scenario { servers, writer, .. } = Scenario::start(3).await;
    let liar_number = claim_the_highest_term(&servers, &writer).await as u16 + 1;
    let (cluster, _shutdown) =
        Cluster::start(&create_config(&servers), Default::default()).unwrap();
    wait_until(async || {
        cluster.log.wait_for_discovery().await;
        cluster.log.get_leader_number() == Some(liar_number)
    })
    .await;
    cluster.log.audit_leader().await;
    assert!(!cluster.log.has_state());
    wait_until(async || cluster.run_barrier().await.is_ok()).await;
    assert!(cluster.context.is_quarantined(liar_number));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follower_that_claims_the_highest_term_does_not_pass_for_the_leader() {
    let Scenario { servers, writer, .. } = Scenario::start(3).await;
    let liar = claim_the_highest_term(&servers, &writer).await;
    let addresses = servers.seeds();
    let config = ClientConfig { seeds: vec![addresses[liar].clone()], ..create_config(&servers) };
    let (cluster, _shutdown) = Cluster::start(&config, Default::default()).unwrap();
    wait_until(async || cluster.run_barrier().await.is_ok()).await;
    assert!(cluster.context.is_quarantined(liar as u16 + 1));
    wait_until(async || cluster.open_session(Task::Scan).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn server_cannot_witness_for_another() {
    let (servers, client) = start_cluster(3).await;
    servers.set_interceptor(
        0,
        Some(Arc::new(|_| {
            edit_response(|response| {
                if let Response::Evaluated { witness: Some(witness), .. } = response {
                    witness.server.number = 2;
                }
            })
        })),
    );
    let cluster = &client.0.cluster;
    for member in &cluster.get_membership().members[..2] {
        let call = cluster.context.call_evaluate(
            member,
            Lane::Interactive,
            Vec::new(),
            Duration::from_secs(60),
        );
        assert_eq!(call.await.unwrap().0.is_some(), member.id.number == 2);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_cannot_make_a_client_demand_an_entry_that_no_server_has() {
    let Scenario { mut servers, writer, .. } = Scenario::start(3).await;
    let liar = wait_for_leader_index(&writer).await;
    servers.set_interceptor(liar, Some(edit_syncs(|reply| reply.leader.entry.term = u64::MAX)));
    writer.delete_document("last").await.unwrap();
    servers.stop_server(liar).await;
    wait_until(async || try_search(&writer).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn request_does_not_count_as_applied_on_the_word_of_the_leader() {
    let (servers, client) = start_cluster(1).await;
    servers.set_interceptor(
        0,
        Some(Arc::new(|_| {
            Box::new(|result| {
                if let Err(ServerError::Rejected(rejection)) = result {
                    *rejection = sealdex_protocol::command::Rejection::RequestIdReused;
                }
            })
        })),
    );
    let attempt = client.begin_attempt(Some("unused"), None);
    let conflicting_write = attempt.put_setting(&[], "absent", 1, &[]).await;
    assert!(matches!(conflicting_write, Err(Error::OutcomeUnknown { .. })));
    assert!(!attempt.is_applied().await.unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_does_not_change_a_log_that_lacks_the_invalid_command() {
    let Scenario { servers, writer, reader } = Scenario::start(1).await;
    let Changes::State(log) = fetch_whole_state(&servers, &writer).await.changes else {
        panic!("expected the whole state")
    };
    let invalid = ChainHead { index: log.base.index + 1, ..ChainHead::default() };
    let log = codec::encode(&CheckpointedLog { base: log.base, proposals: Vec::new() }).into();
    let result = writer.0.cluster.propose_command(Command::Restore { invalid, log }).await;
    assert_eq!(result.unwrap(), Err(sealdex_protocol::command::Rejection::Conflict));
    assert!(try_search(&reader).await);
}
