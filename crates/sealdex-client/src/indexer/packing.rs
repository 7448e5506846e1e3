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
/// The interval doubles up to this after each failure, as an attempt may send whole packs.
const MAX_BACKOFF: Duration = Duration::from_secs(60);
pub(super) const MAX_CONCURRENT_REWRITES: usize = 2;

impl Indexer {
    pub(super) async fn run_packing(self: Arc<Self>) {
        // What the last plan was made from, if it was empty. A plan visits every pack.
        let mut idle_version = None;
        let mut interval = PACKING_INTERVAL;
        loop {
            tokio::time::sleep(interval).await;
            let version = self.cluster.read_state(|state| {
                let packs = &state.added.packs;
                Some((packs.uploaded_bytes, packs.copied_bytes, state.list_pack_boundaries()))
            });
            if version == idle_version {
                continue;
            }
            let result = self.pack_small_uploads().await;
            self.cluster.task_failures.record_attempt("packing", "", &result);
            match result {
                Ok(interval_count) => {
                    idle_version = version.filter(|_| interval_count == 0);
                    interval = PACKING_INTERVAL;
                }
                Err(error) => {
                    tracing::warn!(task = "packing", %error, "failed");
                    interval = MAX_BACKOFF.min(2 * interval);
                }
            }
        }
    }

    /// Returns the number of intervals that were due.
    pub async fn pack_small_uploads(&self) -> Result<usize> {
        let (packs, boundaries) = self
            .cluster
            .read_state(|state| (state.added.packs.clone(), state.list_pack_boundaries()));
        let intervals = plan_packing(packs.iter_packs(), &boundaries);
        let interval_count = intervals.len();
        self.rewrite_intervals(intervals).await.map(|()| interval_count)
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
