//! Rotates the master key repeatedly, in steps between the faults of a campaign.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use reqwest::Method;
use reqwest::multipart::{Form, Part};
use sealdex_protocol::limits::OBJECT_BYTES;
use serde_json::json;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::cluster::{Cluster, KeyLease, NodeId};
use crate::gateway_client::{GatewayClient, send_request};
use crate::model::PLAINTEXT_MARKER;
use crate::retry::{RECOVERY_TIMEOUT, retry_until_success};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RESTART_INTERVAL: Duration = Duration::from_millis(300);
const MAX_KILL_DELAY: Duration = Duration::from_millis(1000);

enum Phase {
    /// Every gateway has only the key in use.
    Idle,
    /// Every gateway also has the next key.
    Installed { previous_key: KeyLease },
    /// `task` requests the rotation, and ends when it has finished.
    Started { previous_key: KeyLease, task: AbortOnDropHandle<()> },
}

/// An operator who follows the manual while the cluster is failing.
pub(super) struct KeyRotator {
    /// The rotations after which every gateway has restarted without the previous key.
    pub rotation_count: u64,
    phase: Phase,
    is_rotating: Arc<AtomicBool>,
    /// It fills an object, which only a rotation ever copies.
    large_content: Bytes,
    generator: SmallRng,
}

impl KeyRotator {
    /// Stores the large content.
    pub async fn new(cluster: &Cluster, seed: u64) -> Result<Self> {
        let mut generator = SmallRng::seed_from_u64(seed);
        let mut content = vec![0; OBJECT_BYTES + (1 << 20)];
        generator.fill(&mut content[..]);
        let large_content = Bytes::from(content);
        retry_until_success("the upload of a large content", || async {
            let file = Part::stream(large_content.clone()).file_name("large.bin");
            let request = cluster.gateways[0].build_request(Method::PUT, &format_content_path(""));
            let form = Form::new().part("file", file).text("keyword", "large-content");
            Ok(send_request(request.multipart(form)).await?)
        })
        .await?;
        let is_rotating = Arc::default();
        Ok(Self { rotation_count: 0, phase: Phase::Idle, is_rotating, large_content, generator })
    }

    /// Whether a rotation was acknowledged and has not been seen to finish.
    pub fn is_rotating(&self) -> bool {
        self.is_rotating.load(Ordering::Relaxed)
    }

    /// Takes the next step if it is due, and returns its description. `may_start` allows the request.
    pub async fn advance_rotation(
        &mut self,
        cluster: &mut Cluster,
        may_start: bool,
    ) -> Result<Option<String>> {
        let (keys, epoch) = (cluster.master_keys.clone(), self.rotation_count + 1);
        let step = match &self.phase {
            Phase::Idle => {
                cluster.create_master_key(epoch)?;
                self.restart_gateways(cluster, |bundle| keys.install_next_key(bundle, epoch))
                    .await?;
                self.phase = Phase::Installed { previous_key: keys.replace_lease(epoch) };
                "installed"
            }
            Phase::Installed { previous_key } if may_start => {
                let rotation =
                    rotate_key(cluster.gateways.clone(), epoch, self.is_rotating.clone());
                let task = AbortOnDropHandle::new(tokio::spawn(rotation));
                self.phase = Phase::Started { previous_key: previous_key.clone(), task };
                "requested"
            }
            Phase::Started { previous_key, task }
                if task.is_finished() && Arc::strong_count(previous_key) == 1 =>
            {
                self.restart_gateways(cluster, |bundle| keys.remove_previous_key(bundle)).await?;
                (self.phase, self.rotation_count) = (Phase::Idle, epoch);
                "is the only key"
            }
            _ => return Ok(None),
        };
        Ok(Some(format!("master key {epoch} {step}")))
    }

    /// Sometimes kills all gateways at once during a rotation, and returns whether it did.
    pub async fn interrupt_rotation(&mut self, cluster: &mut Cluster) -> Result<bool> {
        if !self.is_rotating() || self.generator.random_bool(0.7) {
            return Ok(false);
        }
        sleep(MAX_KILL_DELAY.mul_f64(self.generator.random())).await;
        let gateways = list_gateways(cluster);
        gateways.iter().try_for_each(|&id| cluster.get_node(id).kill_running_process())?;
        gateways.iter().try_for_each(|&id| cluster.get_node(id).start_process())?;
        Ok(true)
    }

    /// Completes a rotation in a cluster without faults, and restarts the gateways with empty disks.
    pub async fn finish_rotation(&mut self, cluster: &mut Cluster) -> Result<()> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while !matches!(self.phase, Phase::Idle) {
            ensure!(
                Instant::now() < deadline,
                "a key rotation did not finish within {RECOVERY_TIMEOUT:?}: {:?}",
                cluster.gateways[0].get_status().await
            );
            self.advance_rotation(cluster, true).await?;
            sleep(POLL_INTERVAL).await;
        }
        for id in list_gateways(cluster) {
            let node = cluster.get_node(id);
            node.kill_running_process()?;
            node.disk.erase_files()?;
            node.start_process()?;
        }
        cluster.wait_until_healthy().await?;
        let path = format_content_path("/content");
        let download = || async { Ok(cluster.gateways[0].get_bytes(&path).await?) };
        let content = retry_until_success("the large content", download).await?;
        ensure!(content == self.large_content, "the large content has changed");
        Ok(())
    }

    async fn restart_gateways(
        &mut self,
        cluster: &mut Cluster,
        edit_bundle: impl Fn(&Path) -> Result<()>,
    ) -> Result<()> {
        let mut gateways = list_gateways(cluster);
        gateways.shuffle(&mut self.generator);
        for id in gateways {
            let node = cluster.get_node(id);
            node.kill_running_process()?;
            edit_bundle(&node.bundle_directory)?;
            node.start_process()?;
            sleep(MAX_RESTART_INTERVAL.mul_f64(self.generator.random())).await;
        }
        Ok(())
    }
}

fn format_content_path(suffix: &str) -> String {
    format!("/v1/documents/{PLAINTEXT_MARKER}-large-content{suffix}")
}

fn list_gateways(cluster: &Cluster) -> Vec<NodeId> {
    cluster.list_nodes().into_iter().filter(|node| !node.is_server()).collect()
}

/// Repeats the request on one gateway after another, until one reports that `epoch` has finished.
async fn rotate_key(gateways: Vec<GatewayClient>, epoch: u64, is_rotating: Arc<AtomicBool>) {
    let body = json!({});
    for gateway in gateways.iter().cycle().skip(epoch as usize) {
        if let Ok(status) = gateway.post_json("/v1/key-rotation", &body).await {
            let is_finished = status["epoch"] == epoch && status["rotating"] == false;
            is_rotating.store(!is_finished, Ordering::Relaxed);
            if is_finished {
                return;
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}
