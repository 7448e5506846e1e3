//! Intact logs that another incarnation or a shorter log could displace.

use std::time::{Duration, Instant};

use sealdex_protocol::command::{Command, MembershipCommand};
use sealdex_protocol::message::Request;
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::{EntryId, ServerId};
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
        let request = Request::Propose(Proposal::new(Command::Membership(replacement), 0));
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
    cluster.reports_head = false;
    cluster.write_updates(1).await;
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
            let report = Request::ReportHead { entry: EntryId::default(), members: Vec::new() };
            _ = cluster.call_server(index, report).await;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    cluster.check_updates().await;
}
