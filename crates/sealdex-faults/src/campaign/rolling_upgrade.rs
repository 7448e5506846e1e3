//! Replaces one process at a time under load, as an operator does.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use super::Campaign;
use crate::cluster::NodeId;
use crate::retry::retry_until_success;

/// The rounds of faults while half of the processes run each release.
const MIXED_ROUND_COUNT: usize = 6;

impl Campaign<'_> {
    /// Without a next binary, restarts each process with the current one.
    pub(super) async fn run_rolling_upgrade(&mut self) -> Result<()> {
        let current = self.cluster.options.binary.clone();
        let servers = self.list_servers_from_leader().await?.into_iter().map(NodeId::Server);
        let gateways = self.cluster.list_nodes().into_iter().filter(|node| !node.is_server());
        let nodes = Vec::from_iter(servers.chain(gateways));
        let Some(next) = self.options.next_binary.clone() else {
            self.replace_processes(&nodes, &current).await?;
            return self.finalize_upgrade().await.map(drop);
        };
        let first_half = Vec::from_iter(nodes.iter().copied().step_by(2));
        self.replace_processes(&first_half, &next).await?;
        let refusal =
            self.finalize_upgrade().await.err().context("a mixed cluster was finalized")?;
        ensure!(refusal.to_string().contains("supports only version"), "{refusal}");
        for _ in 0..MIXED_ROUND_COUNT {
            let mut minority = self.list_servers_from_leader().await?;
            minority.truncate((minority.len() - 1) / 2);
            self.run_round(&minority).await?;
            self.cluster.wait_until_healthy().await?;
        }
        self.workload.wait_for_progress(1).await?;
        for binary in [&next, &current, &next] {
            self.replace_processes(&nodes, binary).await?;
        }
        let previous_version =
            self.cluster.gateways[0].get_status().await?["cluster_version"].take();
        let version = self.finalize_upgrade().await?;
        ensure!(version != previous_version, "the cluster version is still {version}");
        self.print_event(&format!("finalized version {version}"));
        self.cluster.options.binary = next.clone();
        self.workload.wait_for_progress(20).await?;
        for node in [nodes[0], nodes[nodes.len() - 1]] {
            self.check_refusal_of_binary(node, &current).await?;
        }
        Ok(())
    }

    /// Fails if a request has failed, unless its connection was to the gateway that was restarting.
    async fn replace_processes(&mut self, nodes: &[NodeId], binary: &Path) -> Result<()> {
        let mut start_time = self.workload.get_start_time().elapsed();
        for &node in nodes {
            self.count_fault("Replace", &format!("{node} with {}", binary.display()));
            let process = self.cluster.get_node(node);
            process.terminate_process().await?;
            process.set_binary(binary);
            process.start_process()?;
            self.wait_until_ready().await?;
            self.workload.wait_for_progress(1).await?;
            let end_time = self.workload.get_start_time().elapsed();
            let mut failures = self.workload.list_failures(start_time);
            start_time = end_time;
            failures.retain(|failure| {
                let has_reply = failure.message.starts_with(|first: char| first.is_ascii_digit());
                has_reply || node != NodeId::Gateway(failure.gateway as u16 + 1)
            });
            ensure!(failures.is_empty(), "requests failed while {node} was replaced: {failures:?}");
        }
        Ok(())
    }

    async fn wait_until_ready(&self) -> Result<()> {
        retry_until_success("all processes to be ready", || async {
            let body = self.cluster.gateways[0].get_bytes("/v1/upgrade").await?;
            let status: Value = serde_json::from_slice(&body)?;
            let processes = status["processes"].as_array().context("no `processes`")?;
            ensure!(processes.iter().all(|process| process["ready"] == true), "{status}");
            Ok(())
        })
        .await
    }

    async fn finalize_upgrade(&self) -> Result<Value> {
        let mut reply =
            self.cluster.gateways[0].post_json("/v1/upgrade/finalize", &json!({})).await?;
        Ok(reply["cluster_version"].take())
    }

    /// The process must name the version that it lacks, and lose nothing by that.
    async fn check_refusal_of_binary(&mut self, node: NodeId, binary: &Path) -> Result<()> {
        self.count_fault("StartPreviousRelease", &node.to_string());
        let list_incarnations = |status: Value| {
            let servers = status["servers"].as_array().cloned().unwrap_or_default();
            Vec::from_iter(servers.into_iter().map(|mut server| server["incarnation"].take()))
        };
        let incarnations = list_incarnations(self.cluster.gateways[0].get_status().await?);
        let next = self.cluster.options.binary.clone();
        let process = self.cluster.get_node(node);
        process.terminate_process().await?;
        let log_file = process.get_log_file();
        let log_length = fs::read(&log_file)?.len();
        process.set_binary(binary);
        process.start_process()?;
        retry_until_success("a refusal of the cluster version", || async {
            let log = String::from_utf8_lossy(&fs::read(&log_file)?[log_length..]).into_owned();
            ensure!(
                ["has version", "has a later version"].iter().any(|cause| log.contains(cause)),
                "{node} has logged: {log}"
            );
            Ok(())
        })
        .await?;
        process.kill_process()?;
        process.set_binary(&next);
        process.start_process()?;
        self.wait_until_ready().await?;
        let status = self.cluster.gateways[0].get_status().await?;
        ensure!(list_incarnations(status) == incarnations, "{node} has lost its disk");
        Ok(())
    }
}
