//! Concatenates small packs in the background.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use sealdex_protocol::pack::Address;

use super::Indexer;
use crate::Result;
use crate::packs::{plan_packing, rewrite_packs};

const PACKING_INTERVAL: Duration = Duration::from_secs(2);
pub(super) const MAX_CONCURRENT_REWRITES: usize = 2;

impl Indexer {
    pub(super) async fn run_packing(self: Arc<Self>) {
        loop {
            tokio::time::sleep(PACKING_INTERVAL).await;
            if let Err(error) = self.pack_small_uploads().await {
                tracing::warn!(task = "packing", %error, "failed");
            }
        }
    }

    pub async fn pack_small_uploads(&self) -> Result<()> {
        let (packs, boundaries) = self
            .cluster
            .read_state(|state| (state.added.packs.clone(), state.list_pack_boundaries()));
        self.rewrite_intervals(plan_packing(packs.iter_packs(), &boundaries)).await
    }

    /// Replaces the packs of each of `intervals` with one, unless another client is first. One
    /// failure does not stop the others.
    pub(super) async fn rewrite_intervals(&self, mut intervals: Vec<Range<Address>>) -> Result<()> {
        // In random order, clients seldom compete for a claim.
        intervals.shuffle(&mut rand::rng());
        let rewrites = Vec::from_iter(intervals.into_iter().map(|interval| async move {
            if self.cluster.read_state(|state| state.check_repack_claim(&interval)).is_err() {
                return Ok(());
            }
            self.watch_task("repack", rewrite_packs(&self.cluster, interval, None)).await.map(drop)
        }));
        let results = stream::iter(rewrites).buffer_unordered(MAX_CONCURRENT_REWRITES);
        results.collect::<Vec<_>>().await.into_iter().collect()
    }
}
