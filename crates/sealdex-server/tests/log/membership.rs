//! Adding and removing servers.

use sealdex_protocol::command::{Command, MembershipCommand};

use crate::cluster::Cluster;

async fn add_member(cluster: &Cluster, index: usize) {
    let command = MembershipCommand::AddServer(cluster.servers.seeds()[index].clone());
    cluster.commit_command(Command::Membership(command)).await;
}

async fn remove_member(cluster: &Cluster, index: usize) {
    let command = MembershipCommand::RemoveServer(cluster.servers.seeds()[index].number);
    cluster.commit_command(Command::Membership(command)).await;
}

#[tokio::test]
async fn cluster_grows_and_shrinks_until_no_founder_is_left() {
    let mut cluster = Cluster::start(1).await;
    for index in 1..5 {
        cluster.servers.add_server().await;
        add_member(&cluster, index).await;
        cluster.write_updates(3).await;
    }
    cluster.wait_for_voters(0..5).await;
    for index in 0..4 {
        remove_member(&cluster, index).await;
        cluster.write_updates(3).await;
    }
    cluster.wait_for_voters([4]).await;
    for index in 0..4 {
        cluster.servers.stop_server(index).await;
    }
    cluster.write_updates(3).await;
    cluster.check_updates().await;
}

#[tokio::test]
async fn stopped_server_is_removed_and_added_again() {
    let mut cluster = Cluster::start(3).await;
    cluster.servers.add_server().await;
    add_member(&cluster, 3).await;
    cluster.wait_for_voters(0..4).await;
    for removed in [0, 3] {
        cluster.servers.stop_server(removed).await;
        remove_member(&cluster, removed).await;
        cluster.wait_for_voters((0..4).filter(|&index| index != removed)).await;
        cluster.write_updates(3).await;
        cluster.servers.start_server(removed).await;
        add_member(&cluster, removed).await;
        cluster.wait_for_voters(0..4).await;
    }
    cluster.check_updates().await;
}

#[tokio::test]
async fn next_leader_finishes_a_change() {
    let mut cluster = Cluster::start(3).await;
    let leader = cluster.find_leader().await;
    cluster.servers.add_server().await;
    add_member(&cluster, 3).await;
    remove_member(&cluster, leader).await;
    cluster.servers.stop_server(leader).await;
    cluster.wait_for_voters((0..4).filter(|&index| index != leader)).await;
    cluster.check_updates().await;
}

#[tokio::test]
async fn removal_waits_while_the_remaining_servers_lack_a_storing_majority() {
    let mut cluster = Cluster::start(3).await;
    cluster.write_updates(3).await;
    let leader = cluster.find_leader().await;
    let (failed, removed) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.servers.stop_server(failed).await;
    remove_member(&cluster, removed).await;
    // The leader takes the failed server for responsive in several of its checks.
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    cluster.write_updates(3).await;

    add_member(&cluster, removed).await;
    cluster.servers.start_server(failed).await;
    cluster.wait_for_voters(0..3).await;
    cluster.check_updates().await;
}
