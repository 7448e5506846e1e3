//! Inspects a cluster: recovery, crashes and leaks.

use std::fs;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use super::{Cluster, NodeId, list_files};
use crate::retry::retry_until_success;

impl Cluster {
    /// Waits until every gateway serves, membership changes and repairs are finished, every file
    /// is intact, and any minority can be lost again. Then destroys the servers that were removed.
    pub async fn wait_until_healthy(&mut self) -> Result<()> {
        let result = retry_until_success("a healthy cluster", || self.check_health()).await;
        result.inspect_err(|_| self.keep_files())?;
        let is_member = |id| self.members.iter().any(|member| NodeId::Server(member.number) == id);
        for (_, mut node) in self.nodes.extract_if(.., |id, _| id.is_server() && !is_member(*id)) {
            node.kill_process()?;
            node.disk.erase_files()?;
        }
        Ok(())
    }

    /// Waits until every gateway is an owner, and asks the others for some segments.
    pub async fn wait_until_partitioned(&self) -> Result<()> {
        retry_until_success("partitioned gateways", || async {
            for gateway in &self.gateways {
                let index = gateway.get_status().await?["gateway_index"].take();
                let is_divided =
                    index["partitioned"] == true && index["owner_count"] == self.gateways.len();
                ensure!(is_divided, "`gateway_index` is {index}");
            }
            Ok(())
        })
        .await
    }

    /// Returns the number of the leader.
    pub async fn find_leader(&self) -> Result<u16> {
        retry_until_success("a leader", || async {
            Ok(serde_json::from_value(self.gateways[0].get_status().await?["leader"].take())?)
        })
        .await
    }

    /// Describes each secret that a server has received, or has in its bundle, log or data directory.
    pub fn find_leaks(&self) -> Vec<String> {
        let mut leaks = Vec::from_iter(self.network.leaks.lock().iter().cloned());
        let servers = self.nodes.iter().filter(|(id, _)| id.is_server());
        for (path, _) in servers.flat_map(|(_, node)| list_files(&node.bundle_directory)) {
            let mut bytes = fs::read(&path).unwrap_or_default();
            bytes.extend(path.as_os_str().as_encoded_bytes());
            leaks.extend(
                self.network
                    .scanner
                    .find_secret(&bytes)
                    .map(|secret| format!("{} holds {secret}", path.display())),
            );
        }
        leaks
    }

    /// Describes each process that has logged a panic or has exited by itself.
    pub fn find_crashes(&mut self) -> Vec<String> {
        let mut crashes = Vec::new();
        for (id, node) in &mut self.nodes {
            let log = fs::read_to_string(node.get_log_file()).unwrap_or_default();
            let last_line = log.lines().next_back().unwrap_or_default();
            crashes.extend(
                node.get_exit_status()
                    .map(|status| format!("{id} ended with {status}: {last_line}")),
            );
            crashes.extend(
                log.lines()
                    .find(|line| line.contains("panicked"))
                    .map(|line| format!("{id}: {line}")),
            );
        }
        crashes
    }

    /// Describes each task that a gateway had to cancel because it made no progress.
    pub fn find_stalled_tasks(&self) -> Vec<String> {
        let stalls = self.nodes.iter().filter_map(|(id, node)| {
            let log = fs::read_to_string(node.get_log_file()).ok()?;
            log.lines()
                .find(|line| line.contains("cancelled a task that made no progress"))
                .map(|line| format!("{id}: {line}"))
        });
        stalls.collect()
    }

    async fn check_health(&self) -> Result<()> {
        for gateway in &self.gateways {
            let status = gateway.get_status().await.context("status")?;
            let servers = status["servers"].as_array().context("the status has no `servers`")?;
            let is_serving =
                |server: &Value| server["reachable"] == true && server["state"] == "active";
            let gateways = status["gateways"].as_array().into_iter().flatten();
            let is_healthy = gateways
                .filter(|own| own["current"] == true)
                .all(|own| own["witness"] != false)
                && servers.len() == self.members.len()
                && servers.iter().all(is_serving)
                && status["membership_change_pending"] == false
                && status["gateway_index"]["ownerless_segment_count"].as_u64().unwrap_or(0) == 0
                && status["repairs"] == json!({"segments": 0, "objects": 0})
                && status["tolerated_server_losses"] == (servers.len() - 1) / 2;
            ensure!(is_healthy, "the status is {status}");
        }
        let report =
            self.gateways[0].post_json("/v1/verify", &json!({})).await.context("verify")?;
        ensure!(report["problems"] == json!([]), "verify reports {report}");
        Ok(())
    }
}
