//! A deleted document stays deleted when a server returns with an old disk while the only other
//! server that has the deletion is down.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use reqwest::Method;
use sealdex_faults::cluster::NodeId::{Gateway, Server};
use sealdex_faults::cluster::{Cluster, NodeId};
use sealdex_faults::gateway_client::{GatewayClient, send_request};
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

/// Three servers and two gateways with the document `letter`.
async fn start_with_letter() -> Result<Cluster> {
    let cluster = Cluster::start(build_options(3)).await?;
    let letter = json!({"id": "letter", "text": "lease"});
    import_documents(&cluster.gateways[0], [letter].into_iter()).await?;
    Ok(cluster)
}

fn kill_nodes(cluster: &mut Cluster, nodes: &[NodeId]) -> Result<()> {
    nodes.iter().try_for_each(|&node| cluster.get_node(node).kill_process())
}

fn start_nodes(cluster: &mut Cluster, nodes: &[NodeId]) -> Result<()> {
    nodes.iter().try_for_each(|&node| cluster.get_node(node).start_process())
}

async fn delete_letter(gateway: &GatewayClient) -> Result<()> {
    retry_until_success("the deletion", || async {
        Ok(send_request(gateway.build_request(Method::DELETE, "/v1/documents/letter"))
            .await
            .map(drop)?)
    })
    .await
}

async fn count_letters(gateway: &GatewayClient) -> Result<usize> {
    Ok(retry_until_success("a search", || search_ids(gateway, &["lease"])).await?.len())
}

/// Waits until the status, or the refusal of a gateway that is starting, contains `expected`.
async fn wait_for_status_text(gateway: &GatewayClient, expected: &str) -> Result<()> {
    retry_until_success(expected, || async {
        let text = gateway
            .get_status()
            .await
            .map_or_else(|error| error.to_string(), |status| status.to_string());
        ensure!(text.contains(expected), "the status is {text}");
        Ok(())
    })
    .await
}

async fn get_gateway_id(gateway: &GatewayClient) -> Result<String> {
    let status = gateway.get_status().await?;
    let own =
        status["gateways"].as_array().into_iter().flatten().find(|own| own["current"] == true);
    Ok(serde_json::from_value(own.context("the status lacks its gateway")?["id"].clone())?)
}

/// Gateway `writer` deletes `letter` with servers 1 and 2, while the `lagging` nodes are down. Then
/// it and server 1 are paused, and server 2 returns with an old disk.
async fn roll_back_deletion(cluster: &mut Cluster, writer: u16, lagging: &[NodeId]) -> Result<()> {
    delete_letter(&cluster.gateways[usize::from(writer) - 1]).await?;
    for node in [Gateway(writer), Server(1)] {
        cluster.get_node(node).pause_process()?;
    }
    cluster.get_node(Server(2)).kill_process()?;
    cluster.get_node(Server(2)).disk.restore_copy()?;
    cluster.network.reset_connections();
    start_nodes(cluster, &[&[Server(2)], lagging].concat())
}

fn copy_disk(cluster: &mut Cluster, node: NodeId) -> Result<()> {
    let node = cluster.get_node(node);
    node.pause_process()?;
    node.disk.save_copy()?;
    node.resume_process()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_disk_waits_for_the_gateway_that_has_acknowledged_a_deletion() -> Result<()> {
    let mut cluster = start_with_letter().await?;
    let writer_id = get_gateway_id(&cluster.gateways[0]).await?;
    let lagging = [Server(3), Gateway(2)];
    kill_nodes(&mut cluster, &lagging)?;
    copy_disk(&mut cluster, Server(2))?;
    roll_back_deletion(&mut cluster, 1, &lagging).await?;
    let reader = cluster.gateways[1].clone();
    let expected = format!("waits for server 1, or for the head of gateway {writer_id}");
    wait_for_status_text(&reader, &expected).await?;
    assert!(search_ids(&reader, &["lease"]).await.is_err());

    cluster.get_node(Gateway(1)).resume_process()?;
    wait_for_status_text(&reader, "lacks updates that a gateway has seen, and waits for server 1")
        .await?;
    cluster.get_node(Server(1)).resume_process()?;
    assert_eq!(count_letters(&reader).await?, 0);
    Ok(())
}

/// The old disk and the lagging server list only the first two gateways.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_disk_does_not_forget_a_gateway_that_registered_later() -> Result<()> {
    let mut cluster = start_with_letter().await?;
    let lagging = [Server(3), Gateway(1), Gateway(2)];
    kill_nodes(&mut cluster, &lagging)?;
    copy_disk(&mut cluster, Server(2))?;
    cluster.add_gateway()?;
    let writer = cluster.gateways[2].clone();
    assert_eq!(count_letters(&writer).await?, 1);
    let refusal = send_request(writer.build_request(Method::DELETE, "/v1/documents/letter")).await;
    assert_eq!(refusal.err().and_then(|error| error.status), Some(504));

    start_nodes(&mut cluster, &[Gateway(1)])?;
    retry_until_success("the registration", || async {
        ensure!(writer.get_status().await?["gateways"][2]["witness"] == true);
        Ok(())
    })
    .await?;
    kill_nodes(&mut cluster, &[Gateway(1)])?;
    roll_back_deletion(&mut cluster, 3, &lagging).await?;
    wait_for_status_text(&cluster.gateways[1], "lacks updates that a gateway has seen").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn admin_registers_a_new_gateway_after_the_loss_of_a_server_and_all_gateways() -> Result<()> {
    let mut cluster = start_with_letter().await?;
    kill_nodes(&mut cluster, &[Server(3), Gateway(1), Gateway(2)])?;
    cluster.add_gateway()?;
    let gateway = cluster.gateways[2].clone();
    assert_eq!(count_letters(&gateway).await?, 1);
    assert!(cluster.accept_loss(3)?.contains("This gateway registers without the others"));
    delete_letter(&gateway).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_restarts_unaided_without_one_server_or_without_one_gateway() -> Result<()> {
    let mut cluster = start_with_letter().await?;
    let nodes = cluster.list_nodes();
    for (lost, expected_count) in [(Server(3), 1), (Gateway(2), 0)] {
        kill_nodes(&mut cluster, &nodes)?;
        start_nodes(
            &mut cluster,
            &Vec::from_iter(nodes.iter().copied().filter(|&node| node != lost)),
        )?;
        assert_eq!(count_letters(&cluster.gateways[0]).await?, expected_count);
        delete_letter(&cluster.gateways[0]).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn majority_restarts_with_one_gateway_that_lost_its_disk_once_an_admin_agrees() -> Result<()>
{
    let mut cluster = start_with_letter().await?;
    let (gateway, nodes) = (cluster.gateways[0].clone(), cluster.list_nodes());
    kill_nodes(&mut cluster, &nodes)?;
    cluster.get_node(Gateway(1)).disk.erase_files()?;
    start_nodes(&mut cluster, &[Server(1), Gateway(1)])?;
    wait_for_status_text(&gateway, "server 1 waits for a majority").await?;
    assert!(cluster.accept_loss(1).is_err());

    start_nodes(&mut cluster, &[Server(2)])?;
    wait_for_status_text(&gateway, "server 2 cannot rule out that its disk is old").await?;
    let stranger = gateway.with_api_key("sdx_other");
    let refusal = stranger.post_json("/v1/accept-loss", &json!({})).await.unwrap_err().to_string();
    assert!(
        refusal.starts_with("503")
            && !stranger.get_status().await.unwrap_err().to_string().contains("server 2")
    );
    assert!(cluster.accept_loss(1)?.contains("Accepted: server 1"));
    assert_eq!(count_letters(&gateway).await?, 1);
    delete_letter(&gateway).await?;
    assert!(cluster.accept_loss(1)?.contains("Nothing waits"));
    Ok(())
}

/// A bare majority of seven acknowledges the deletion. Two of those and the gateways' disks are lost,
/// one loses its last write, and the fourth keeps running.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn accepted_loss_keeps_the_update_of_a_reachable_server() -> Result<()> {
    let mut cluster = Cluster::start(build_options(7)).await?;
    let gateway = cluster.gateways[0].clone();
    import_documents(&gateway, [json!({"id": "letter", "text": "lease"})].into_iter()).await?;
    let leader_number = cluster.find_leader().await?;
    let [leader, lagging @ .., restored, lost, _intact] =
        [0, 1, 2, 3, 4, 5, 6].map(|offset| Server((leader_number - 1 + offset) % 7 + 1));
    kill_nodes(&mut cluster, &lagging)?;
    copy_disk(&mut cluster, restored)?;
    delete_letter(&gateway).await?;
    kill_nodes(&mut cluster, &[leader, restored, lost, Gateway(1), Gateway(2)])?;
    cluster.get_node(Gateway(1)).disk.erase_files()?;
    cluster.get_node(restored).disk.restore_copy()?;
    start_nodes(&mut cluster, &[&lagging[..], &[restored, Gateway(1)]].concat())?;
    wait_for_status_text(&gateway, "cannot rule out that its disk is old").await?;
    cluster.accept_loss(1)?;
    assert_eq!(count_letters(&gateway).await?, 0);
    Ok(())
}

/// Two gateways run throughout, and the third is down until the loss is accepted.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_command_accepts_the_rollback_of_all_servers_for_every_gateway() -> Result<()> {
    let mut cluster = start_with_letter().await?;
    cluster.add_gateway()?;
    cluster.wait_until_healthy().await?;
    let (gateways, servers) = (cluster.gateways.clone(), [1, 2, 3].map(Server));
    kill_nodes(&mut cluster, &servers)?;
    servers.iter().try_for_each(|&node| cluster.get_node(node).disk.save_copy())?;
    start_nodes(&mut cluster, &servers)?;
    for gateway in &gateways {
        delete_letter(gateway).await?;
    }
    kill_nodes(&mut cluster, &[&servers[..], &[Gateway(3)]].concat())?;
    servers.iter().try_for_each(|&node| cluster.get_node(node).disk.restore_copy())?;
    start_nodes(&mut cluster, &servers)?;
    wait_for_status_text(&gateways[0], "lacks updates that a gateway has seen, like every other")
        .await?;

    assert!(cluster.accept_loss(1)?.contains("Acknowledged updates are lost"));
    assert_eq!(count_letters(&gateways[0]).await?, 1);
    start_nodes(&mut cluster, &[Gateway(3)])?;
    for gateway in &gateways {
        assert_eq!(count_letters(gateway).await?, 1);
    }
    delete_letter(&gateways[1]).await?;
    cluster.wait_until_healthy().await?;
    gateways[2].post_json("/v1/compact", &json!({})).await?;
    assert_eq!(cluster.find_crashes(), [""; 0]);
    Ok(())
}
