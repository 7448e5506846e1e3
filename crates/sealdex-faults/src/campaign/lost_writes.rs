//! Disks lose acknowledged writes, and a single kind of evidence or redundancy must save them.
//!
//! Each scenario needs a healthy cluster, and ends with every process running.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::Campaign;
use super::scenarios::{EVIDENCE_DURATION, STALL_DURATION};
use crate::cluster::{Node, NodeId, Setting};
use crate::faults::{Fault, FaultKind};
use crate::retry::retry_until_success;

/// Servers with this election timeout campaign long after all others.
const LONG_ELECTION_TIMEOUT: Duration = Duration::from_secs(6);

/// The access to a gateway's head file that fails.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum HeadAccess {
    Read,
    Write,
}

impl Campaign<'_> {
    /// A bare majority acknowledges an update, and every process is killed at once. One follower and
    /// all gateways lose it, so the only evidence is the longer log of servers that campaign late.
    pub(super) async fn lose_last_write(&mut self) -> Result<()> {
        let (mut holders, lagging) = self.split_servers().await?;
        let target = holders.pop().expect("a majority has a server");
        self.count_fault("LoseLastWrite", &format!("{target}, with {lagging:?} lagging"));
        self.update_nodes(&lagging, Node::kill_running_process)?;
        self.workload.wait_for_progress(1).await?;
        let fault = Fault::inject(self.cluster, FaultKind::OldDisk, target, &mut self.generator)?;
        self.workload.wait_for_update().await?;
        // The leader is first, because it logs the target's write count within 250 ms.
        self.update_nodes(&holders, Node::kill_running_process)?;
        let (nodes, gateways) = (self.cluster.list_nodes(), self.list_gateways());
        self.update_nodes(&nodes, Node::kill_running_process)?;
        self.cluster.network.reset_connections();
        self.update_nodes(&gateways, |node| node.disk.erase_files())?;
        let timeout = LONG_ELECTION_TIMEOUT.as_millis() as u64;
        let setting = Setting::new("log.election_timeout_milliseconds", timeout);
        self.update_nodes(&holders, |node| node.start_with_setting(&setting))?;
        fault.heal(self.cluster)?;
        self.update_nodes(&nodes, Node::start_process)?;
        self.workload.wait_for_progress(1).await.context("one server lost its last write")?;
        self.update_nodes(&holders, Node::restart_with_original_settings)
    }

    /// A bare majority acknowledges updates and is killed. One of its servers returns with an old
    /// disk. The only evidence is the heads that other gateways sent to one that reached no server.
    pub(super) async fn roll_back_received_heads(&mut self) -> Result<()> {
        let (majority, lagging) = self.split_servers().await?;
        let target = majority[self.generator.random_range(0..majority.len())];
        let mut writers = self.list_gateways();
        let witness = writers.swap_remove(self.generator.random_range(0..writers.len()));
        self.count_fault("RollBackReceivedHeads", &format!("{target}, with only {witness} left"));
        self.update_nodes(&lagging, Node::kill_running_process)?;
        self.workload.wait_for_progress(1).await?;
        let links = self.partition_nodes(&[witness]);
        sleep(EVIDENCE_DURATION).await;
        let fault = Fault::inject(self.cluster, FaultKind::OldDisk, target, &mut self.generator)?;
        self.workload.wait_for_update().await?;
        sleep(EVIDENCE_DURATION).await;
        self.update_nodes(&[&writers[..], &majority].concat(), Node::kill_running_process)?;
        if self.generator.random() {
            self.update_nodes(&[witness], Node::kill_running_process)?;
        }
        self.cluster.network.reset_connections();
        self.cluster.network.unblock_links(&links);
        fault.heal(self.cluster)?;
        self.update_nodes(&[&lagging[..], &[witness]].concat(), Node::start_process)?;
        sleep(STALL_DURATION).await;
        self.update_nodes(&self.cluster.list_nodes(), Node::start_process)
    }

    /// A bare majority acknowledges updates while one gateway is down. One of its servers returns with
    /// an old disk, and reaches only that gateway and the lagging servers. Nothing there shows the loss.
    pub(super) async fn roll_back_beside_lagging_gateway(&mut self) -> Result<()> {
        let (mut majority, mut lagging) = self.split_servers().await?;
        let target = majority.swap_remove(self.generator.random_range(0..majority.len()));
        let mut writers = self.list_gateways();
        lagging.push(writers.swap_remove(self.generator.random_range(0..writers.len())));
        self.count_fault("RollBackBesideLaggingGateway", &format!("{target}, with {lagging:?}"));
        self.update_nodes(&lagging, Node::kill_running_process)?;
        self.workload.wait_for_update().await?;
        let fault = Fault::inject(self.cluster, FaultKind::OldDisk, target, &mut self.generator)?;
        self.workload.wait_for_update().await?;
        let paused = [writers, majority].concat();
        self.update_nodes(&paused, Node::pause_process)?;
        self.cluster.network.reset_connections();
        fault.heal(self.cluster)?;
        self.update_nodes(&lagging, Node::start_process)?;
        sleep(2 * STALL_DURATION).await;
        self.update_nodes(&paused, Node::resume_process)
    }

    /// No disk is old, so the admin's command must lose nothing.
    pub(super) async fn accept_loss_of_minority(&mut self) -> Result<()> {
        let (mut servers, minority) = self.split_servers().await?;
        servers.extend(&minority);
        servers.shuffle(&mut self.generator);
        self.count_fault("AcceptLoss", &format!("{:?}", &servers[..minority.len()]));
        let nodes = self.cluster.list_nodes();
        self.update_nodes(&nodes, Node::kill_running_process)?;
        self.cluster.network.reset_connections();
        self.update_nodes(
            &[&servers[minority.len()..], &[NodeId::Gateway(1)]].concat(),
            Node::start_process,
        )?;
        let cluster = &*self.cluster;
        retry_until_success("`node accept-loss`", || async {
            tokio::task::block_in_place(|| cluster.accept_loss(1))
        })
        .await?;
        self.workload.wait_for_update().await.context("the loss is accepted")?;
        self.update_nodes(&nodes, Node::start_process)
    }

    /// Every server runs on an old disk for a while, with one gateway that must not serve, although
    /// `access` to its head file has failed. Then the servers get their latest disks back.
    pub(super) async fn roll_back_with_head_error(&mut self, access: HeadAccess) -> Result<()> {
        let (nodes, gateways) = (self.cluster.list_nodes(), self.list_gateways());
        let servers = Vec::from_iter(nodes.iter().copied().filter(|node| node.is_server()));
        let gateway = gateways[self.generator.random_range(0..gateways.len())];
        self.count_fault(&format!("RollBackWithHead{access:?}Error"), &gateway.to_string());
        if access == HeadAccess::Write {
            self.update_nodes(&[gateway], hide_head_file)?;
        }
        self.update_nodes(&servers, Node::pause_process)?;
        self.update_nodes(&servers, |node| node.disk.save_copy())?;
        self.update_nodes(&servers, Node::resume_process)?;
        self.workload.wait_for_progress(3).await?;
        let others = Vec::from_iter(nodes.iter().copied().filter(|node| *node != gateway));
        self.update_nodes(&others, Node::kill_running_process)?;
        if access == HeadAccess::Write {
            sleep(EVIDENCE_DURATION).await;
            self.update_nodes(&[gateway], restore_head_file)?;
            sleep(EVIDENCE_DURATION).await;
        }
        self.update_nodes(&[gateway], Node::kill_running_process)?;
        self.cluster.network.reset_connections();

        if access == HeadAccess::Read {
            self.update_nodes(&[gateway], hide_head_file)?;
        }
        let restarted = [&servers[..], &[gateway]].concat();
        self.update_nodes(&servers, |node| node.disk.swap_with_copy())?;
        self.update_nodes(&restarted, Node::start_process)?;
        sleep(STALL_DURATION).await;
        self.update_nodes(&restarted, Node::kill_running_process)?;
        self.cluster.network.reset_connections();
        self.update_nodes(&servers, |node| node.disk.restore_copy())?;
        if access == HeadAccess::Read {
            self.update_nodes(&[gateway], restore_head_file)?;
        }
        self.update_nodes(&nodes, Node::start_process)
    }

    /// Objects are written while a minority is cut off. Before it returns, and so before any repair,
    /// as many of the other servers lose their disks.
    pub(super) async fn destroy_holders(&mut self) -> Result<()> {
        let (mut destroyed, isolated) = self.split_servers().await?;
        destroyed.shuffle(&mut self.generator);
        destroyed.truncate(isolated.len());
        self.count_fault("DestroyHolders", &format!("{destroyed:?}, with {isolated:?} cut off"));
        let links = self.partition_nodes(&isolated);
        for gateway in 0..self.cluster.gateways.len() {
            self.workload.start_import_or_compaction(gateway, self.fork_generator());
        }
        sleep(STALL_DURATION).await;
        self.workload.wait_for_progress(1).await.context("a minority is cut off")?;
        self.update_nodes(&destroyed, Node::kill_running_process)?;
        self.update_nodes(&destroyed, |node| node.disk.erase_files())?;
        self.cluster.network.reset_connections();
        self.cluster.network.unblock_links(&links);
        self.update_nodes(&destroyed, Node::start_process)
    }

    /// Returns the smallest majority, with the leader first, and the other servers.
    pub(super) async fn split_servers(&mut self) -> Result<(Vec<NodeId>, Vec<NodeId>)> {
        let numbers = self.list_servers_from_leader().await?;
        let mut majority = Vec::from_iter(numbers.into_iter().map(NodeId::Server));
        let minority = majority.split_off(majority.len() / 2 + 1);
        Ok((majority, minority))
    }

    fn list_gateways(&self) -> Vec<NodeId> {
        Vec::from_iter((1..=self.cluster.gateways.len() as u16).map(NodeId::Gateway))
    }

    fn update_nodes(
        &mut self,
        nodes: &[NodeId],
        update: impl Fn(&mut Node) -> Result<()>,
    ) -> Result<()> {
        nodes.iter().try_for_each(|node| update(self.cluster.get_node(*node)))
    }
}

/// Returns the path of a gateway's head file, and of the link that keeps it while it is hidden.
fn get_head_paths(gateway: &Node) -> [PathBuf; 2] {
    ["head", "head.hidden"].map(|name| gateway.disk.get_directory().join(name))
}

/// Atomically replaces the head file with a link to itself, which every `open` fails on.
fn hide_head_file(gateway: &mut Node) -> Result<()> {
    let [path, hidden_path] = get_head_paths(gateway);
    let link_path = path.with_extension("link");
    fs::hard_link(&path, hidden_path)?;
    symlink(&path, &link_path)?;
    Ok(fs::rename(link_path, path)?)
}

fn restore_head_file(gateway: &mut Node) -> Result<()> {
    let [path, hidden_path] = get_head_paths(gateway);
    Ok(fs::rename(hidden_path, path)?)
}
