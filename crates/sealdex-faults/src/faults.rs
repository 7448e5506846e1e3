//! The faults that can be injected into one process, and how each ends.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::cluster::{Cluster, Link, NodeId};

/// A kind of fault in one server or gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FaultKind {
    /// SIGKILL, then a restart
    Kill,
    /// SIGSTOP, then SIGCONT
    Pause,
    /// The process can neither send nor receive
    Isolate,
    /// The process can only send
    BlockInbound,
    /// The process can only receive
    BlockOutbound,
    /// A random half of the process's links is blocked, each direction separately
    PartialPartition,
    /// What the process sends is delayed by 4 to 512 ms
    SlowNetwork,
    /// A restart with an empty data directory
    EmptyDisk,
    /// A restart with the data directory as it was when the fault began
    OldDisk,
    /// Bytes are flipped in the files of the running process, which is restarted at the end
    FlipBytes,
    /// The data directory has no free space. Needs permission to mount a tmpfs
    FullDisk,
    /// The wall clock jumps by up to ten years, and back at the end. Needs libfaketime
    ClockJump,
}

impl FaultKind {
    /// Whether this machine can inject the fault into `target`.
    pub fn is_possible(self, cluster: &mut Cluster, target: NodeId) -> bool {
        match self {
            Self::FullDisk => cluster.get_node(target).disk.is_tmpfs(),
            Self::ClockJump => cluster.faketime_error.is_none(),
            _ => true,
        }
    }
}

/// A fault that has been injected and not healed.
pub struct Fault {
    /// What happened.
    pub kind: FaultKind,
    /// The affected process.
    pub target: NodeId,
    blocked_links: Vec<Link>,
}

impl Fault {
    /// Injects a fault into `target`, which must be running.
    pub fn inject(
        cluster: &mut Cluster,
        kind: FaultKind,
        target: NodeId,
        generator: &mut impl Rng,
    ) -> Result<Self> {
        let peers = cluster.list_nodes().into_iter().filter(|peer| *peer != target);
        let mut blocked_links =
            Vec::from_iter(peers.flat_map(|peer| [(peer, target), (target, peer)]));
        blocked_links.retain(|(sender, _)| match kind {
            FaultKind::Isolate => true,
            FaultKind::BlockInbound => *sender != target,
            FaultKind::BlockOutbound => *sender == target,
            FaultKind::PartialPartition => generator.random(),
            _ => false,
        });
        cluster.network.block_links(&blocked_links);

        let node = cluster.get_node(target);
        match kind {
            FaultKind::Kill | FaultKind::EmptyDisk => node.kill_process()?,
            FaultKind::Pause => node.pause_process()?,
            FaultKind::SlowNetwork => {
                let delay = Duration::from_millis(4 << generator.random_range(0..8));
                cluster.network.set_delay(target, delay);
            }
            FaultKind::OldDisk => {
                node.pause_process()?;
                node.disk.save_copy()?;
                node.resume_process()?;
            }
            FaultKind::FlipBytes => {
                node.disk.flip_bytes(1 << generator.random_range(0..8), generator)?
            }
            FaultKind::FullDisk => node.disk.fill_free_space()?,
            FaultKind::ClockJump => {
                let seconds = [30, 3600, 2 * 86_400, 3650 * 86_400]
                    .choose(generator)
                    .expect("the array is not empty");
                node.set_clock_offset(if generator.random() { *seconds } else { -seconds })?;
            }
            FaultKind::Isolate
            | FaultKind::BlockInbound
            | FaultKind::BlockOutbound
            | FaultKind::PartialPartition => {}
        }
        Ok(Self { kind, target, blocked_links })
    }

    /// Ends the fault. The process runs afterwards, and any damage is the cluster's to repair.
    pub fn heal(self, cluster: &mut Cluster) -> Result<()> {
        cluster.network.unblock_links(&self.blocked_links);
        cluster.network.set_delay(self.target, Duration::ZERO);
        let node = cluster.get_node(self.target);
        match self.kind {
            FaultKind::Pause => node.resume_process()?,
            FaultKind::EmptyDisk => {
                node.kill_process()?;
                node.disk.erase_files()?;
            }
            FaultKind::OldDisk => {
                node.kill_process()?;
                node.disk.restore_copy()?;
            }
            // A server reads its log only at startup. Unnoticed damage would add up to a majority.
            FaultKind::FlipBytes => node.kill_process()?,
            FaultKind::FullDisk => node.disk.release_free_space()?,
            FaultKind::ClockJump => node.set_clock_offset(0)?,
            _ => {}
        }
        node.start_process()
    }
}
