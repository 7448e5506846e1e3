//! Shrinks the cluster to one server and grows it again, with disks and servers that miss the change.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::Campaign;
use crate::cluster::NodeId;
use crate::faults::{Fault, FaultKind};
use crate::retry::retry_until_success;

/// Longer than a server needs to elect itself after its start.
const ELECTION_DURATION: Duration = Duration::from_secs(3);

impl Campaign<'_> {
    /// Removes random servers, or adds new ones, until a healthy cluster has `server_count`.
    pub(super) async fn resize_cluster(&mut self, server_count: usize) -> Result<()> {
        while self.cluster.members.len() > server_count {
            let member = self.cluster.members.choose(&mut self.generator);
            let number = member.expect("a cluster has a server").number;
            self.count_fault("RemoveServer", &NodeId::Server(number).to_string());
            self.cluster.remove_server(number).await?;
        }
        self.add_servers(server_count - self.cluster.members.len()).await?;
        self.cluster.wait_until_healthy().await
    }

    /// Grows from 1 server to 3. The first one alone is a majority of the configuration on its old disk.
    pub(super) async fn restore_disk_from_before_growth(&mut self) -> Result<()> {
        self.resize_cluster(1).await?;
        let founder = NodeId::Server(self.cluster.members[0].number);
        let fault = Fault::inject(self.cluster, FaultKind::OldDisk, founder, &mut self.generator)?;
        self.add_servers(2).await?;
        self.cluster.wait_until_healthy().await?;
        self.count_fault("OldDiskFromBeforeGrowth", &founder.to_string());
        fault.heal(self.cluster)?;
        sleep(ELECTION_DURATION.mul_f64(self.generator.random())).await;
        let gateway_count = self.cluster.gateways.len() as u16;
        let gateway = NodeId::Gateway(self.generator.random_range(1..=gateway_count));
        self.count_fault("NewGateway", &gateway.to_string());
        let fault =
            Fault::inject(self.cluster, FaultKind::EmptyDisk, gateway, &mut self.generator)?;
        fault.heal(self.cluster)
    }

    /// Grows from 3 servers to 5 while one is down. It returns when the other two of the 3 are down.
    pub(super) async fn restart_majority_that_missed_growth(&mut self) -> Result<()> {
        self.resize_cluster(3).await?;
        let servers = self.list_servers_from_leader().await?.into_iter().map(NodeId::Server);
        let mut servers = Vec::from_iter(servers);
        let lagging = servers.swap_remove(self.generator.random_range(0..servers.len()));
        self.count_fault("MissGrowth", &lagging.to_string());
        self.cluster.get_node(lagging).kill_process()?;
        self.add_servers(2).await?;
        retry_until_success("the end of the growth", || async {
            let status = self.cluster.gateways[0].get_status().await?;
            ensure!(status["leader"].is_number() && status["membership_change_pending"] == false);
            Ok(())
        })
        .await?;
        servers.iter().try_for_each(|&node| self.cluster.get_node(node).kill_process())?;
        self.cluster.get_node(lagging).start_process()?;
        self.workload.wait_for_progress(1).await.context("a majority missed the growth")?;
        servers.iter().try_for_each(|&node| self.cluster.get_node(node).start_process())
    }

    async fn add_servers(&mut self, count: usize) -> Result<()> {
        for _ in 0..count {
            let number = self.cluster.add_server().await?;
            self.count_fault("AddServer", &NodeId::Server(number).to_string());
        }
        Ok(())
    }
}
