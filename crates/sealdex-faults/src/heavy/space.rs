//! Shows whether the servers' disk use levels off, and checks that dead contents are collected.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use tokio::task::block_in_place;
use tokio::time::timeout;

use super::context::Context;
use crate::cluster::list_files;
use crate::gateway_client::GatewayClient;
use crate::retry::retry_until_success;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// The periodic collection rewrites a pack of which at most this many percent are live.
const MIN_LIVE_PERCENT: u64 = 45;

impl Context {
    /// Prints the sizes to standard error periodically.
    pub(super) async fn run_space_monitor(&self) -> Result<()> {
        let (start_time, mut gateways) = (Instant::now(), self.gateways.iter().cycle());
        while self.wait_for_next_step(SAMPLE_INTERVAL).await {
            let gateway = gateways.next().expect("a cluster has a gateway");
            let Ok(Ok(status)) = timeout(SAMPLE_INTERVAL, gateway.get_status()).await else {
                continue;
            };
            let [file_bytes, snapshot_bytes] = block_in_place(|| {
                ["files", "log/snapshot"].map(|path| self.measure_largest_server(path))
            });
            eprintln!(
                "{:9.3} s  space: file_bytes {file_bytes} snapshot_bytes {snapshot_bytes} \
                 object_count {} contents {}",
                start_time.elapsed().as_secs_f64(),
                status["object_count"],
                status["contents"],
            );
        }
        Ok(())
    }

    /// Waits until the packs are as small as the contents of the last export allow. The documents
    /// must not have changed since.
    pub(super) async fn wait_for_collection(&self, gateway: &GatewayClient) -> Result<()> {
        // Base64 adds more to a content than its padding does.
        let max_bytes = self.last_export_bytes.load(Relaxed) * 100 / MIN_LIVE_PERCENT;
        retry_until_success("the collection of dead contents", || async {
            let contents = gateway.get_status().await?["contents"].take();
            let stored_bytes = contents["stored_bytes"].as_u64().context("no `stored_bytes`")?;
            ensure!(stored_bytes <= max_bytes, "the packs exceed {max_bytes} bytes: {contents}");
            Ok(())
        })
        .await
    }

    /// Returns the most bytes that one server has under `path` in its data directory.
    fn measure_largest_server(&self, path: &str) -> u64 {
        let sizes = self.server_directories.iter().map(|directory| {
            list_files(&directory.join(path)).iter().map(|(_, length)| length).sum()
        });
        sizes.max().unwrap_or(0)
    }
}
