//! Setup and assertions that the cluster tests share.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use reqwest::Method;
use sealdex_faults::cluster::{Cluster, ClusterOptions, NodeId};
use sealdex_faults::gateway_client::{GatewayClient, send_request};
use sealdex_faults::report::check_cluster;
use sealdex_faults::retry::retry_until_success;
use sealdex_faults::workload::{Workload, WorkloadOptions};
use sealdex_protocol::message::{Changes, Request, Response, SyncReply};
use sealdex_protocol::state::ClusterState;
use sealdex_transport::{Connections, Lane};
use serde_json::{Value, json};

pub const WORKLOAD_OPTIONS: WorkloadOptions = WorkloadOptions {
    seed: 1,
    client_count: 8,
    group_count: 64,
    max_rate: 300,
    requests_compactions: true,
};

pub fn build_options(server_count: u16) -> ClusterOptions {
    ClusterOptions::new(env!("CARGO_BIN_EXE_sealdex"), server_count)
}

/// Runs `scenario` under load. Then reads everything back and checks every promise.
pub async fn run_under_load(
    server_count: u16,
    scenario: impl AsyncFnOnce(&mut Cluster, &Workload) -> Result<()>,
) -> Result<()> {
    let mut cluster = Cluster::start(build_options(server_count)).await?;
    let workload = Workload::start(cluster.gateways.clone(), &WORKLOAD_OPTIONS).await?;
    let run_scenario = async {
        workload.wait_for_progress(30).await?;
        scenario(&mut cluster, &workload).await
    };
    let scenario_result = run_scenario.await;
    let report = check_cluster(&mut cluster, workload, scenario_result).await?;
    assert!(report.violations.is_empty(), "{report}");
    Ok(())
}

pub fn kill_servers(cluster: &mut Cluster, numbers: &[u16]) -> Result<()> {
    numbers.iter().try_for_each(|number| cluster.get_node(NodeId::Server(*number)).kill_process())
}

pub fn start_all_nodes(cluster: &mut Cluster) -> Result<()> {
    cluster.list_nodes().into_iter().try_for_each(|node| cluster.get_node(node).start_process())
}

pub async fn import_documents(
    gateway: &GatewayClient,
    documents: impl Iterator<Item = Value>,
) -> Result<()> {
    let lines = String::from_iter(documents.map(|document| format!("{document}\n")));
    send_request(gateway.build_request(Method::POST, "/v1/import").body(lines)).await?;
    Ok(())
}

pub async fn search_ids(gateway: &GatewayClient, keywords: &[&str]) -> Result<BTreeSet<String>> {
    let mut reply = gateway.post_json("/v1/search", &json!({"keywords": keywords})).await?;
    Ok(serde_json::from_value(reply["ids"].take())?)
}

/// Sends `request` to the leader with the certificate of gateway 1.
pub async fn call_leader(cluster: &mut Cluster, request: &Request) -> Result<Response> {
    let connections = Connections::new(&cluster.get_node(NodeId::Gateway(1)).identity)?;
    retry_until_success("a response from the leader", || async {
        let number = cluster.find_leader().await?;
        let leader = cluster
            .members
            .iter()
            .find(|member| member.number == number)
            .context("the leader is leaving")?;
        Ok(connections.call(leader, Lane::Interactive, request, Duration::from_secs(10)).await?)
    })
    .await
}

pub async fn fetch_state(cluster: &mut Cluster) -> Result<Box<ClusterState>> {
    let Response::Synced(reply) =
        call_leader(cluster, &Request::Sync { after_index: None }).await?
    else {
        bail!("expected the reply to a sync");
    };
    let call_server = async |request| call_leader(cluster, &request).await.ok();
    match sealdex_testkit::read_chunks(reply, call_server).await {
        Some(SyncReply { changes: Changes::State(log), .. }) => {
            Ok(Box::new(ClusterState::clone(&*log.replay_unverified()?)))
        }
        reply => bail!("expected the whole state, got {reply:?}"),
    }
}
