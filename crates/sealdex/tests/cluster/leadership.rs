//! A leader that is paused, cut off or slow is replaced while searches keep succeeding.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use sealdex_faults::cluster::{Cluster, Link, NodeId};
use sealdex_faults::retry::RECOVERY_TIMEOUT;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::support::build_options;

/// Returns the links from `leader` to the other servers.
fn list_outbound_links(cluster: &Cluster, leader: u16) -> Vec<Link> {
    let peers = cluster.members.iter().filter(|member| member.number != leader);
    peers.map(|peer| (NodeId::Server(leader), NodeId::Server(peer.number))).collect()
}

/// Searches until `leader` has been replaced, and prints how long that took.
async fn search_until_replaced(cluster: &Cluster, leader: u16, fault: &str) -> Result<()> {
    let (start_time, mut slowest_search) = (Instant::now(), Duration::ZERO);
    let searches = async {
        loop {
            let search_start = Instant::now();
            cluster.gateways[1].post_json("/v1/search", &json!({"keywords": ["keyword"]})).await?;
            slowest_search = slowest_search.max(search_start.elapsed());
        }
    };
    let replacement = async {
        while cluster.find_leader().await? == leader {
            ensure!(
                start_time.elapsed() < RECOVERY_TIMEOUT,
                "{fault}: server {leader} still leads"
            );
            sleep(Duration::from_millis(20)).await;
        }
        let replacement_time = start_time.elapsed();
        sleep(Duration::from_secs(1)).await;
        Ok(replacement_time)
    };
    let replacement_time = tokio::select! {
        result = searches => result,
        result = replacement => result,
    }?;
    println!("{fault}: replaced in {replacement_time:.0?}, slowest search {slowest_search:.0?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unresponsive_leader_is_replaced_without_a_failed_search() -> Result<()> {
    let mut cluster = Cluster::start(build_options(5)).await?;
    let leader = cluster.find_leader().await?;
    cluster.get_node(NodeId::Server(leader)).pause_process()?;
    search_until_replaced(&cluster, leader, "paused").await?;
    cluster.get_node(NodeId::Server(leader)).resume_process()?;

    for (fault, is_inbound) in [("cannot send", false), ("cannot receive", true)] {
        cluster.wait_until_healthy().await?;
        let leader = cluster.find_leader().await?;
        let mut links = list_outbound_links(&cluster, leader);
        if is_inbound {
            links.iter_mut().for_each(|(sender, receiver)| std::mem::swap(sender, receiver));
        }
        cluster.network.block_links(&links);
        search_until_replaced(&cluster, leader, fault).await?;
        cluster.network.unblock_links(&links);
    }
    Ok(())
}

/// Delays the messages of `leader` by less than the election timeout until `task` ends.
async fn delay_messages<T>(cluster: &Cluster, leader: u16, task: impl Future<Output = T>) -> T {
    let links = list_outbound_links(cluster, leader);
    let mut task = std::pin::pin!(task);
    loop {
        cluster.network.block_links(&links);
        let result = timeout(Duration::from_millis(80), &mut task).await;
        cluster.network.unblock_links(&links);
        if let Ok(output) = result {
            return output;
        }
        if let Ok(output) = timeout(Duration::from_millis(2), &mut task).await {
            return output;
        }
    }
}

fn has_transferred_leadership(cluster: &mut Cluster, number: u16) -> Result<bool> {
    let log = std::fs::read_to_string(cluster.get_node(NodeId::Server(number)).get_log_file())?;
    Ok(log.contains("this server is slow"))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_leader_of_a_bare_majority_keeps_leadership() -> Result<()> {
    let mut cluster = Cluster::start(build_options(5)).await?;
    let leader = cluster.find_leader().await?;
    for number in (1..=5).filter(|&number| number != leader).take(2) {
        cluster.get_node(NodeId::Server(number)).pause_process()?;
    }
    sleep(Duration::from_secs(2)).await;
    let leader = cluster.find_leader().await?;
    let had_transferred = has_transferred_leadership(&mut cluster, leader)?;
    delay_messages(&cluster, leader, sleep(Duration::from_secs(4))).await;
    let has_transferred = has_transferred_leadership(&mut cluster, leader)?;
    ensure!(had_transferred || !has_transferred, "server {leader} transferred leadership");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_leader_transfers_leadership_but_its_slow_successor_does_not() -> Result<()> {
    let mut cluster = Cluster::start(build_options(5)).await?;
    let start_time = Instant::now();
    // On a busy machine the delay can cause an election instead, whose winner may still transfer.
    loop {
        let leader = cluster.find_leader().await?;
        delay_messages(&cluster, leader, search_until_replaced(&cluster, leader, "slow")).await?;
        if has_transferred_leadership(&mut cluster, leader)? {
            break;
        }
        ensure!(start_time.elapsed() < RECOVERY_TIMEOUT, "no slow leader transferred leadership");
    }
    let successor = cluster.find_leader().await?;
    delay_messages(&cluster, successor, sleep(Duration::from_secs(4))).await;
    let has_transferred = has_transferred_leadership(&mut cluster, successor)?;
    ensure!(!has_transferred, "server {successor} transferred leadership");
    Ok(())
}
