//! Intact logs that another incarnation or a shorter log could displace.

use std::sync::Arc;
use std::time::{Duration, Instant};

use sealdex_protocol::ServerId;
use sealdex_protocol::command::{Command, MembershipCommand};
use sealdex_protocol::message::Request;
use sealdex_protocol::proposal::Proposal;
use sealdex_testkit::Interceptor;
use sealdex_transport::{Connections, Lane};

use crate::cluster::{Cluster, read_files, wait_until};
use crate::rejoin::replace_files;

/// The successor never runs, so the quorum of two needs the vote of the original.
#[tokio::test]
async fn intact_voter_takes_its_number_back_from_a_successor() {
    for restarts_at_once in [false, true] {
        let mut cluster = Cluster::start(2).await;
        let index = 1 - cluster.find_leader().await;
        let previous = ServerId { number: index as u16 + 1, incarnation: 0 };
        let replacement = MembershipCommand::ReplaceServer { previous, incarnation: 7 };
        let request = Request::Propose(Proposal::new(Command::Membership(replacement), 0).into());
        let connections = Connections::new(&cluster.servers.server_identity(index)).unwrap();
        let seeds = cluster.servers.seeds();
        wait_until(async || {
            let leader = &seeds[cluster.find_leader().await];
            connections
                .call(leader, Lane::Interactive, &request, Duration::from_secs(60))
                .await
                .is_ok()
        })
        .await;
        if restarts_at_once {
            cluster.servers.stop_server(index).await;
            cluster.servers.start_server(index).await;
        }
        wait_until(async || cluster.read_state().await.membership.get_member(previous).is_some())
            .await;
        cluster.write_updates(1).await;
        cluster.check_updates().await;
    }
}

/// The gateway has no head, and the other servers ignore the campaigns of the only holder for long.
#[tokio::test]
async fn no_election_discards_the_last_update_while_its_holder_answers() {
    let mut cluster = Cluster::start(3).await;
    let holder = cluster.find_leader().await;
    let [rolled_back, lagging] = [1, 2].map(|offset| (holder + offset) % 3);
    cluster.servers.stop_server(lagging).await;
    // The leader appends its evidence within this time.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let directory = cluster.get_log_directory(rolled_back);
    let old_files = read_files(&directory);
    cluster.write_updates(1).await;
    cluster.forget_head();
    for index in [holder, rolled_back] {
        cluster.servers.stop_server(index).await;
    }
    replace_files(&directory, &old_files);
    for index in [holder, rolled_back, lagging] {
        cluster.servers.start_server(index).await;
    }

    let end_time = Instant::now() + Duration::from_secs(6);
    while Instant::now() < end_time {
        for index in [rolled_back, lagging] {
            _ = cluster.call_server(index, Request::DeposeLeader(holder as u16 + 1)).await;
            cluster.report_head(index).await;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    cluster.check_updates().await;
}

/// Stops all servers while only the leader has an uncommitted entry, and returns the leader's index.
async fn stop_with_uncommitted_entry(cluster: &mut Cluster) -> usize {
    let holder = cluster.find_leader().await;
    for index in (0..cluster.servers.seeds().len()).filter(|&index| index != holder) {
        cluster.servers.stop_server(index).await;
        // The followers stop one by one, so this entry can be committed. It changes no update.
        let request = Request::Propose(Proposal::new(Command::RequestPurge, 0).into());
        _ = tokio::time::timeout(Duration::from_millis(20), cluster.call_server(holder, request))
            .await;
    }
    cluster.servers.stop_server(holder).await;
    holder
}

#[tokio::test]
async fn majority_elects_a_leader_although_the_longest_log_can_call_no_server() {
    let mut cluster = Cluster::start(3).await;
    let holder = stop_with_uncommitted_entry(&mut cluster).await;
    cluster.servers.set_refused_gateway(Some(&cluster.servers.server_identity(holder)));
    for index in 0..3 {
        cluster.servers.start_server(index).await;
    }
    cluster.write_updates(1).await;
    cluster.check_updates().await;
}

fn drop_head_reports(cluster: &Cluster, index: usize) {
    let drop_report: Interceptor = Arc::new(|request| {
        if matches!(request, Request::ReportHead { .. }) {
            *request = Request::GetStatus;
        }
        Box::new(|_| ())
    });
    cluster.servers.set_interceptor(index, Some(drop_report));
}

/// The leader is lost, one follower loses its last write, the gateway has no head, and an admin
/// accepts the risk.
#[tokio::test]
async fn last_update_survives_although_its_only_holder_hears_no_gateway() {
    let mut cluster = Cluster::start(5).await;
    let leader = cluster.find_leader().await;
    let [holder, rolled_back, first, second] = [1, 2, 3, 4].map(|offset| (leader + offset) % 5);
    for index in [first, second] {
        cluster.servers.stop_server(index).await;
    }
    // The leader appends its evidence within this time.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let directory = cluster.get_log_directory(rolled_back);
    let old_files = read_files(&directory);
    cluster.write_updates(1).await;
    cluster.forget_head();
    for index in [leader, holder, rolled_back] {
        cluster.servers.stop_server(index).await;
    }
    replace_files(&directory, &old_files);
    drop_head_reports(&cluster, holder);
    for index in [holder, rolled_back, first, second] {
        cluster.servers.start_server(index).await;
    }
    wait_until(async || {
        for index in [holder, rolled_back, first, second] {
            _ = cluster.call_server(index, Request::AcceptLoss).await;
        }
        // The gateway could not use the holder as its leader.
        let reply = cluster.try_barrier(None).await;
        reply.is_some_and(|reply| usize::from(reply.leader.server.number) != holder + 1)
    })
    .await;
    cluster.check_updates().await;
}

#[tokio::test]
async fn majority_elects_a_leader_although_the_longest_log_hears_no_gateway() {
    let mut cluster = Cluster::start(5).await;
    let holder = stop_with_uncommitted_entry(&mut cluster).await;
    drop_head_reports(&cluster, holder);
    for offset in 0..4 {
        cluster.servers.start_server((holder + offset) % 5).await;
    }
    cluster.write_updates(1).await;
    cluster.check_updates().await;
}
