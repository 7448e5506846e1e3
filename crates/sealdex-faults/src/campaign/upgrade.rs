//! Upgrades a cluster of an earlier release, and interrupts its migration.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::cluster::{Cluster, ClusterOptions, NodeId};
use crate::heavy::HeavyWorkload;

const INTERRUPTION_COUNT: u32 = 10;
/// Each interruption waits up to this much longer than the previous one.
const DELAY_STEP: Duration = Duration::from_millis(400);

/// All processes start through one symbolic link, which the upgrade replaces.
pub(super) struct Upgrade {
    link: PathBuf,
    new_binary: PathBuf,
    _directory: TempDir,
}

impl Upgrade {
    /// Makes `options` start `previous_binary` until the upgrade.
    pub fn prepare(options: &mut ClusterOptions, previous_binary: &Path) -> Result<Self> {
        let resolve_path = |path: &Path| {
            path.canonicalize().with_context(|| format!("cannot find {}", path.display()))
        };
        let directory = TempDir::with_prefix("sealdex-upgrade-")?;
        let (link, new_binary) = (directory.path().join("sealdex"), resolve_path(&options.binary)?);
        symlink(resolve_path(previous_binary)?, &link)?;
        options.binary = link.clone();
        Ok(Self { link, new_binary, _directory: directory })
    }

    /// Restarts every process with the new executable, starts the clients of `heavy`, and then
    /// repeatedly kills most gateways and some servers.
    pub async fn upgrade_under_load(
        &self,
        cluster: &mut Cluster,
        heavy: &mut HeavyWorkload,
        seed: u64,
    ) -> Result<()> {
        fs::remove_file(&self.link)?;
        symlink(&self.new_binary, &self.link)?;
        restart_nodes(cluster, &cluster.list_nodes())?;
        heavy.start_clients();
        let mut generator = SmallRng::seed_from_u64(seed);
        for step in 1..=INTERRUPTION_COUNT {
            tokio::time::sleep((DELAY_STEP * step).mul_f64(generator.random())).await;
            let mut nodes = cluster.list_nodes();
            nodes.retain(|node| generator.random_bool(if node.is_server() { 0.2 } else { 0.8 }));
            eprintln!("interruption {step} of the migration: {nodes:?}");
            restart_nodes(cluster, &nodes)?;
        }
        cluster.wait_until_healthy().await
    }
}

fn restart_nodes(cluster: &mut Cluster, nodes: &[NodeId]) -> Result<()> {
    nodes.iter().try_for_each(|&node| cluster.get_node(node).kill_running_process())?;
    nodes.iter().try_for_each(|&node| cluster.get_node(node).start_process())
}
