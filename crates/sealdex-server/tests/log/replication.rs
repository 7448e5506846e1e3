//! Commits, failover, snapshots and the leader's timeouts.

use futures::future::join_all;
use sealdex_protocol::SessionId;
use sealdex_protocol::command::{Command, Rejection, Task};
use sealdex_protocol::message::{Changes, Request, Response, ServerError};
use sealdex_protocol::proposal::Proposal;
use sealdex_server::LogOptions;
use sealdex_transport::CallError;

use crate::cluster::{Cluster, create_envelope, create_update, read_files, wait_until};

fn create_setting(expected_version: u64, value: &[u8]) -> Command {
    Command::PutSetting { name: "setting".into(), expected_version, value: create_envelope(value) }
}

#[tokio::test]
async fn majority_commits_and_minority_refuses() {
    let mut cluster = Cluster::start(5).await;
    let mut stopped = Vec::new();
    for _ in 0..2 {
        stopped.push(cluster.find_leader().await);
        cluster.servers.stop_server(*stopped.last().unwrap()).await;
        cluster.write_updates(5).await;
    }
    cluster.check_updates().await;

    let leader = cluster.find_leader().await;
    let follower = (0..5).find(|index| *index != leader && !stopped.contains(index)).unwrap();
    cluster.servers.stop_server(follower).await;
    assert!(cluster.try_barrier(None).await.is_none());
    let request = Request::Propose(Proposal::new(create_setting(0, b"value"), 0).into());
    assert!(matches!(
        cluster.call_server(leader, request).await,
        Err(CallError::Server(ServerError::OutcomeUnknown | ServerError::NotLeader { .. }))
    ));

    cluster.servers.start_server(stopped[0]).await;
    cluster.write_updates(5).await;
    cluster.check_updates().await;
}

#[tokio::test]
async fn any_majority_restarts_with_every_gateway() {
    let mut cluster = Cluster::start(3).await;
    let mut running = vec![0, 1, 2];
    for majority in [vec![0, 1], vec![1, 2], vec![0, 2], vec![0, 1, 2]] {
        for index in std::mem::replace(&mut running, majority) {
            cluster.servers.stop_server(index).await;
        }
        for &index in &running {
            cluster.servers.start_server(index).await;
        }
        cluster.check_updates().await;
        cluster.write_updates(3).await;
    }
    for index in running {
        assert_eq!(cluster.wait_for_catch_up(index).await.incarnation, 0);
    }
}

#[tokio::test]
async fn all_servers_restart_without_a_reported_head() {
    let mut cluster = Cluster::start(3).await;
    cluster.reports_head = false;
    for _ in 0..3 {
        for index in 0..3 {
            cluster.servers.stop_server(index).await;
        }
        for index in 0..3 {
            cluster.servers.start_server(index).await;
        }
        cluster.check_updates().await;
        cluster.write_updates(3).await;
    }
    for index in 0..3 {
        assert_eq!(cluster.wait_for_catch_up(index).await.incarnation, 0);
    }
}

#[tokio::test]
async fn retry_is_deduplicated_across_a_snapshot_and_a_restart() {
    let mut cluster = Cluster::start(1).await;
    let proposal = Proposal::new(create_update(b"records"), 0);
    let index = cluster.commit_proposal(&proposal).await.unwrap();
    cluster.call_server(0, Request::Purge { index }).await.unwrap();
    cluster.servers.stop_server(0).await;
    cluster.servers.start_server(0).await;

    assert_eq!(cluster.commit_proposal(&proposal).await, Ok(index));
    let different = Proposal { fingerprint: !proposal.fingerprint, ..proposal };
    assert_eq!(cluster.commit_proposal(&different).await, Err(Rejection::RequestIdReused));
    assert_eq!(cluster.read_state().await.index, index);
    assert!(matches!(cluster.run_barrier(Some(index - 1)).await.changes, Changes::State(_)));
}

#[tokio::test]
async fn sync_returns_the_accepted_commands_of_concurrent_proposals() {
    let cluster = Cluster::start(3).await;
    let Changes::State(mut log) = cluster.run_barrier(None).await.changes else {
        panic!("expected the whole state")
    };
    let commands = (0..50).flat_map(|byte| [create_update(&[byte]), create_setting(0, &[byte])]);
    let proposals: Vec<_> = commands.map(|command| Proposal::new(command, 0)).collect();
    let results =
        join_all(proposals.iter().map(|proposal| cluster.commit_proposal(proposal))).await;
    assert_eq!(results.iter().flatten().count(), 51);

    let reply = cluster.run_barrier(Some(log.base.index)).await;
    let Changes::Commands { proposals, .. } = reply.changes else { panic!("expected commands") };
    log.proposals = proposals;
    let state = log.replay_unverified().unwrap();
    assert_eq!(state.get_head(), reply.leader.head);
    for entry in state.tail.iter().skip(1) {
        assert_eq!(results[2 * usize::from(entry.records.ciphertext[0])], Ok(entry.index));
    }
}

#[tokio::test]
async fn log_stays_bounded_and_a_lagging_server_installs_a_snapshot() {
    let options = LogOptions { snapshot_interval_bytes: 1 << 20, ..LogOptions::default() };
    let mut cluster = Cluster::start_with_options(3, options).await;
    cluster.servers.stop_server(2).await;
    cluster.write_updates(3).await;
    let mut version = 0;
    wait_until(async || {
        cluster.commit_command(create_setting(version, &[7; 256 << 10])).await;
        version += 1;
        let files = || read_files(&cluster.get_log_directory(0));
        version > 100 && files().iter().map(|(_, bytes)| bytes.len()).sum::<usize>() < 12 << 20
    })
    .await;

    cluster.servers.start_server(2).await;
    assert_eq!(cluster.wait_for_catch_up(2).await.incarnation, 0);
    // Server 2 becomes the only server that can lead.
    cluster.servers.stop_server(0).await;
    cluster.write_updates(1).await;
    cluster.servers.stop_server(1).await;
    cluster.servers.start_server(0).await;
    cluster.check_updates().await;
}

#[tokio::test]
async fn purge_removes_replaced_values_from_the_files_of_every_server() {
    const MARKER: &[u8] = b"replaced value";
    let cluster = Cluster::start(3).await;
    cluster.commit_command(create_setting(0, MARKER)).await;
    let index = cluster.commit_command(create_setting(1, b"current value")).await;
    let has_marker = |server| {
        let files = read_files(&cluster.get_log_directory(server));
        files.iter().any(|(_, bytes)| bytes.windows(MARKER.len()).any(|window| window == MARKER))
    };
    for server in 0..3 {
        cluster.wait_for_catch_up(server).await;
        // A server outside the quorum may apply an entry before it has written it.
        wait_until(async || has_marker(server)).await;
    }
    for server in 0..3 {
        let response = cluster.call_server(server, Request::Purge { index }).await;
        assert!(matches!(response, Ok(Response::Purged)));
        assert!(!has_marker(server));
    }
}

#[tokio::test]
async fn stopped_server_is_marked_down_until_it_returns() {
    let options = LogOptions { liveness_timeout_milliseconds: 500, ..LogOptions::default() };
    let mut cluster = Cluster::start_with_options(3, options).await;
    let has_liveness = async |cluster: &Cluster, expected: [bool; 3]| {
        cluster
            .read_state()
            .await
            .membership
            .members
            .iter()
            .map(|member| member.is_down)
            .eq(expected)
    };
    cluster.servers.stop_server(1).await;
    wait_until(async || has_liveness(&cluster, [false, true, false]).await).await;
    cluster.servers.start_server(1).await;
    wait_until(async || has_liveness(&cluster, [false; 3]).await).await;
}

#[tokio::test]
async fn only_the_session_that_is_not_renewed_expires() {
    let cluster = Cluster::start(1).await;
    let renewed = SessionId(cluster.commit_command(Command::OpenSession(Task::Upload)).await);
    let abandoned = SessionId(cluster.commit_command(Command::OpenSession(Task::Upload)).await);
    wait_until(async || {
        cluster.commit_command(Command::RenewSession(renewed)).await;
        cluster.read_state().await.is_session_closed(abandoned)
    })
    .await;
    assert!(!cluster.read_state().await.is_session_closed(renewed));
}
