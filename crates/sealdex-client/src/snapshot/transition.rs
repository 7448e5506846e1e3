//! Prepares a new catalog in the background while reads continue on the previous one.
//!
//! A seal or a merge moves documents but changes none. So the previous runs, with every update
//! since their seal, still give the exact state at the latest index, and servers keep their files
//! for a grace period. `journal/decisions/search/search-pauses.md` has the measurements.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::TryFutureExt;

use sealdex_transport::runtimes::get_large_runtime;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Snapshots;
use crate::Result;
use crate::cluster::{POLL_INTERVAL, retry_operation};

/// A transition lasts this long, and at least twice as long as its loads. Updates that a client
/// resolves against the new catalog end the transitions of all others, which may load more slowly.
const MIN_TRANSITION_TIME: Duration = Duration::from_millis(100);
/// After this long, reads wait for whatever is still missing.
const MAX_TRANSITION_TIME: Duration = Duration::from_secs(5);

impl Snapshots {
    /// Makes later snapshots use the replica's catalog or a newer one.
    pub fn require_latest_catalog(&self) {
        self.required_version.fetch_max(self.get_latest_version(), Ordering::Relaxed);
    }

    /// Like [`Self::require_latest_catalog`], but first gives the new runs up to `max_wait` to load,
    /// so that searches need not wait for them.
    pub async fn adopt_latest_catalog(self: &Arc<Self>, max_wait: Duration) {
        let loading = async { self.load_catalog().await?.load_runs(&self.cluster).await };
        _ = timeout(max_wait, loading).await;
        self.require_latest_catalog();
    }

    /// Like [`retry_operation`], for a read that may fail because a merge has replaced its files.
    pub async fn retry_read<T, F: Future<Output = Result<T>>>(
        &self,
        mut attempt: impl FnMut() -> F,
    ) -> Result<T> {
        retry_operation(|| attempt().inspect_err(|_| self.require_latest_catalog())).await
    }

    /// Waits until this client, and probably each other one, no longer reads replaced runs.
    pub async fn wait_for_transition(self: &Arc<Self>) -> Result<()> {
        let (snapshots, version) = (self.clone(), self.get_latest_version());
        let waiting = async move {
            while snapshots.lock_snapshot().await?.catalog.source.version < version {
                sleep(POLL_INTERVAL / 4).await;
            }
            sleep(POLL_INTERVAL / 2).await;
            Ok(())
        };
        self.cluster.run_in_foreground(waiting).await
    }

    /// Starts the transition to the replica's catalog, unless one is running.
    pub(super) fn start_transition(self: &Arc<Self>) {
        let Ok(guard) = self.transition.clone().try_lock_owned() else { return };
        let snapshots = self.clone();
        self.cluster.context.spawn_task_on(get_large_runtime(), async move {
            let result = timeout(MAX_TRANSITION_TIME, snapshots.prepare_catalog()).await;
            tracing::debug!(?result, "prepared the catalog");
            // In this order, a concurrent publication is required or starts its own transition.
            drop(guard);
            snapshots.require_latest_catalog();
            // Switching now, between batches, saves the next one a scan of the previous runs.
            let switching = snapshots.clone();
            snapshots.cluster.spawn_task(async move { _ = switching.lock_snapshot().await });
        });
    }

    /// Loads the deletion deltas and the new runs, again if another publication comes in between.
    async fn prepare_catalog(self: &Arc<Self>) -> Result<()> {
        let earliest_end = Instant::now() + MIN_TRANSITION_TIME;
        loop {
            let started = Instant::now();
            let catalog = self.load_catalog().await?;
            catalog.load_runs(&self.cluster).await?;
            sleep_until(earliest_end.max(started + 2 * started.elapsed())).await;
            if catalog.source.version == self.get_latest_version() {
                return Ok(());
            }
        }
    }

    pub(super) fn get_latest_version(&self) -> u64 {
        self.cluster.read_state(|state| state.catalog.version)
    }
}
