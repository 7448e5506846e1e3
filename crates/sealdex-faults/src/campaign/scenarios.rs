//! Faults that involve the whole cluster. None damages more than a minority of the disks.

use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use sealdex_protocol::limits::SESSION_TIMEOUT;
use tokio::time::sleep;

use super::{Campaign, SCENARIO_COUNT};
use crate::cluster::{Link, NodeId};
use crate::faults::{Fault, FaultKind};

/// Longer than a gateway's timeout for an operation, and than an election after a restart.
pub(super) const STALL_DURATION: Duration = Duration::from_secs(6);
/// Long enough for every server to learn the others' write counts.
pub(super) const EVIDENCE_DURATION: Duration = Duration::from_secs(2);
const BRIEF_PAUSE_COUNT: usize = 12;

impl Campaign<'_> {
    /// Kills every process, or splits them all into two sides.
    pub(super) async fn disrupt_all_nodes(&mut self) -> Result<()> {
        let (mut nodes, mut generator) = (self.cluster.list_nodes(), self.fork_generator());
        nodes.iter().try_for_each(|node| self.check_no_exit(*node))?;
        if generator.random() {
            self.count_fault("KillAll", "");
            nodes.iter().try_for_each(|node| self.cluster.get_node(*node).kill_process())?;
            for node in nodes {
                self.cluster.get_node(node).start_process()?;
                self.sleep_up_to(300).await;
            }
        } else {
            nodes.retain(|_| generator.random());
            self.count_fault("SplitNetwork", &format!("{nodes:?}"));
            let links = self.partition_nodes(&nodes);
            self.sleep_up_to(6000).await;
            self.cluster.network.unblock_links(&links);
        }
        Ok(())
    }

    /// Destroys the leader and as many other servers as the cluster must tolerate, for good.
    pub(super) async fn destroy_largest_minority(&mut self) -> Result<()> {
        let mut servers = self.list_servers_from_leader().await?;
        servers.truncate((servers.len() - 1) / 2);
        self.count_fault("DestroyMinority", &format!("{servers:?}"));
        for number in servers {
            let node = self.cluster.get_node(NodeId::Server(number));
            node.kill_running_process()?;
            node.disk.erase_files()?;
        }
        self.workload.wait_for_progress(1).await
    }

    /// Pauses a gateway until its sessions have expired, while `minority` has short faults.
    pub(super) async fn pause_beyond_sessions(&mut self, minority: &[u16]) -> Result<()> {
        let gateway =
            NodeId::Gateway(self.generator.random_range(1..=self.cluster.gateways.len() as u16));
        self.check_no_exit(gateway)?;
        self.count_fault("PauseBeyondSessions", &gateway.to_string());
        let pause = Fault::inject(self.cluster, FaultKind::Pause, gateway, &mut self.generator)?;
        let end_time =
            Instant::now() + SESSION_TIMEOUT.mul_f64(self.generator.random_range(1.2..2.5));
        while Instant::now() < end_time {
            let mut fault = None;
            if let Some(&server) = minority.choose(&mut self.generator) {
                fault = self.inject_fault(NodeId::Server(server))?;
            }
            self.sleep_up_to(2000).await;
            self.heal_faults(fault).await?;
        }
        self.heal_faults([pause]).await
    }

    /// Pauses one gateway after another, each for long enough that a client retries elsewhere and
    /// sends further writes. Few pauses interrupt a commit, so they do not count as faults.
    pub(super) async fn pause_gateways_briefly(&mut self) -> Result<()> {
        self.print_event("brief pauses of the gateways");
        for number in (1..=self.cluster.gateways.len() as u16).cycle().take(BRIEF_PAUSE_COUNT) {
            self.cluster.get_node(NodeId::Gateway(number)).pause_process()?;
            self.sleep_up_to(800).await;
            self.cluster.get_node(NodeId::Gateway(number)).resume_process()?;
            self.sleep_up_to(200).await;
        }
        Ok(())
    }

    /// Runs a schedule that independent faults seldom produce. The cluster must be healthy.
    pub(super) async fn run_directed_scenario(&mut self) -> Result<()> {
        let (majority, minority) = self.split_servers().await?;
        let servers = [&majority[..], &minority].concat();
        let gateway =
            NodeId::Gateway(self.generator.random_range(1..=self.cluster.gateways.len() as u16));
        self.scenario_count += 1;
        match self.scenario_count % SCENARIO_COUNT {
            1 => {
                let side = [&servers[..minority.len()], &[gateway]].concat();
                self.count_fault("IsolateLeaderWithGateway", &format!("{side:?}"));
                let links = self.partition_nodes(&side);
                sleep(Duration::from_secs(2)).await;
                self.cluster.network.unblock_links(&links);
            }
            2 if !minority.is_empty() => {
                self.roll_back_committed_writes(&majority, &minority).await?
            }
            _ => {
                self.count_fault("WithholdReplies", "");
                let gateways =
                    self.cluster.list_nodes().into_iter().filter(|node| !node.is_server());
                let links = Vec::from_iter(
                    gateways
                        .flat_map(|gateway| servers.iter().map(move |server| (*server, gateway))),
                );
                self.cluster.network.block_links(&links);
                sleep(STALL_DURATION).await;
                self.cluster.network.unblock_links(&links);
            }
        }
        Ok(())
    }

    /// `majority` commits alone and is killed. One of its servers returns with an old disk, and
    /// must not form a quorum with `minority`.
    async fn roll_back_committed_writes(
        &mut self,
        majority: &[NodeId],
        minority: &[NodeId],
    ) -> Result<()> {
        let target = majority[self.generator.random_range(0..majority.len())];
        self.count_fault(
            "RollBackCommittedWrites",
            &format!("{target}, with {minority:?} lagging"),
        );
        let fault = Fault::inject(self.cluster, FaultKind::OldDisk, target, &mut self.generator)?;
        self.workload.wait_for_progress(1).await?;
        sleep(EVIDENCE_DURATION).await;
        let links = self.partition_nodes(minority);
        self.sleep_up_to(2000).await;
        majority.iter().try_for_each(|node| self.cluster.get_node(*node).kill_process())?;
        self.cluster.network.reset_connections();
        fault.heal(self.cluster)?;
        self.cluster.network.unblock_links(&links);
        sleep(STALL_DURATION).await;
        majority.iter().try_for_each(|node| self.cluster.get_node(*node).start_process())
    }

    /// Blocks the links between `side` and all other processes, and returns them.
    pub(super) fn partition_nodes(&self, side: &[NodeId]) -> Vec<Link> {
        let others = self.cluster.list_nodes().into_iter().filter(|node| !side.contains(node));
        let links =
            Vec::from_iter(others.flat_map(|other| {
                side.iter().flat_map(move |&node| [(node, other), (other, node)])
            }));
        self.cluster.network.block_links(&links);
        links
    }
}
