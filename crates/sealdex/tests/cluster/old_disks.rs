//! A deleted document stays deleted when a server returns with an old disk while the only other
//! server that has the deletion is down.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use reqwest::Method;
use sealdex_faults::cluster::{Cluster, NodeId};
use sealdex_faults::gateway_client::send_request;
use sealdex_faults::retry::retry_until_success;
use serde_json::json;

use crate::support::*;

/// Exceeds every timeout after which a restarted server votes.
const OUTAGE_DURATION: Duration = Duration::from_secs(5);

/// How the first leader misses the deletion, and what happens to the gateways.
#[derive(Clone, Copy, PartialEq)]
enum Schedule {
    Stopped,
    /// It still considers itself the leader when the partition ends.
    Partitioned,
    /// Also, the gateway that acknowledged the deletion restarts, and the other one loses its disk.
    GatewaysRestart,
}

async fn check_deletion_survives(schedule: Schedule) -> Result<()> {
    let mut cluster = Cluster::start(build_options(3)).await?;
    let gateways = cluster.gateways.clone();
    let leader = cluster.find_leader().await?;
    let [lagging, restored, intact] =
        [0, 1, 2].map(|offset| NodeId::Server((leader - 1 + offset) % 3 + 1));
    let build_request = |method| gateways[0].build_request(method, "/v1/documents/letter");
    send_request(build_request(Method::PUT).json(&json!({"keywords": ["privileged"]}))).await?;

    let node = cluster.get_node(restored);
    node.pause_process()?;
    node.disk.save_copy()?;
    let links = [restored, intact].map(|peer| [(lagging, peer), (peer, lagging)]);
    match schedule {
        Schedule::Partitioned => cluster.network.block_links(links.as_flattened()),
        _ => cluster.get_node(lagging).kill_process()?,
    }
    cluster.get_node(restored).resume_process()?;
    retry_until_success("the deletion", || async {
        Ok(send_request(build_request(Method::DELETE)).await?)
    })
    .await?;

    if schedule == Schedule::GatewaysRestart {
        cluster.get_node(NodeId::Gateway(1)).kill_process()?;
        cluster.get_node(NodeId::Gateway(2)).kill_process()?;
        cluster.get_node(NodeId::Gateway(2)).disk.erase_files()?;
    }
    cluster.get_node(intact).kill_process()?;
    cluster.get_node(restored).kill_process()?;
    cluster.get_node(restored).disk.restore_copy()?;
    if schedule == Schedule::Partitioned {
        cluster.network.reset_connections();
        cluster.network.unblock_links(&links[0]);
    }
    for node in [NodeId::Gateway(2), restored, lagging, NodeId::Gateway(1)] {
        cluster.get_node(node).start_process()?;
    }
    let deadline = Instant::now() + OUTAGE_DURATION;
    while Instant::now() < deadline {
        let searches = gateways.iter().map(|gateway| search_ids(gateway, &["privileged"]));
        for ids in futures::future::join_all(searches).await.into_iter().flatten() {
            ensure!(ids.is_empty(), "the deleted document is back: {ids:?}");
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }

    if schedule == Schedule::Partitioned {
        cluster.network.unblock_links(&links[1]);
    }
    cluster.get_node(intact).start_process()?;
    cluster.wait_until_healthy().await?;
    for gateway in &gateways {
        assert_eq!(search_ids(gateway, &["privileged"]).await?, [].into());
    }
    assert_eq!(cluster.find_crashes(), [""; 0]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_disk_does_not_elect_a_server_that_missed_a_deletion() -> Result<()> {
    check_deletion_survives(Schedule::Stopped).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_disk_does_not_follow_a_replaced_leader() -> Result<()> {
    check_deletion_survives(Schedule::Partitioned).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_gateway_proves_a_rollback_to_servers_and_to_an_emptied_gateway() -> Result<()> {
    check_deletion_survives(Schedule::GatewaysRestart).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn majority_restarts_with_one_gateway_that_lost_its_disk() -> Result<()> {
    let mut cluster = Cluster::start(build_options(3)).await?;
    let gateway = cluster.gateways[0].clone();
    import_documents(&gateway, [json!({"id": "letter", "text": "lease"})].into_iter()).await?;
    cluster.list_nodes().into_iter().try_for_each(|node| cluster.get_node(node).kill_process())?;
    cluster.get_node(NodeId::Gateway(1)).disk.erase_files()?;
    for node in [NodeId::Server(1), NodeId::Server(2), NodeId::Gateway(1)] {
        cluster.get_node(node).start_process()?;
    }
    let ids = retry_until_success("a search", || search_ids(&gateway, &["lease"])).await?;
    assert_eq!(ids, ["letter".to_owned()].into());
    Ok(())
}
