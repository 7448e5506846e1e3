//! Prepares a new catalog in the background while reads continue on the previous one.
//!
//! A seal or a merge moves documents but changes none. So the previous runs, with every update
//! since their seal, still give the exact state at the latest index, and servers keep their files
//! for a grace period. `journal/search-pauses.md` has the measurements.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::TryFutureExt;

use sealdex_transport::runtimes::get_large_runtime;
use tokio::time::{sleep, sleep_until, timeout};

use super::Snapshots;
use crate::Result;
use crate::cluster::{POLL_INTERVAL, retry_operation};

/// The least duration of a transition. Updates that a client resolves against the new catalog end
/// the transitions of all other clients, so those get this long to prepare.
const MIN_TRANSITION_TIME: Duration = Duration::from_millis(100);
/// After this long, reads wait for whatever is still missing.
const MAX_TRANSITION_TIME: Duration = Duration::from_secs(1);

impl Snapshots {
    /// Makes later snapshots use the replica's catalog or a newer one.
    pub fn require_latest_catalog(&self) {
        self.required_version.fetch_max(self.get_latest_version(), Ordering::Relaxed);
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
        self.cluster.spawn_task_on(get_large_runtime(), async move {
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
        let earliest_end = tokio::time::Instant::now() + MIN_TRANSITION_TIME;

        loop {
            let catalog = self.load_catalog().await?;
            catalog.load_runs(&self.cluster).await?;
            sleep_until(earliest_end).await;
            if catalog.source.version == self.get_latest_version() {
                return Ok(());
            }
        }
    }

    pub(super) fn get_latest_version(&self) -> u64 {
        self.cluster.read_state(|state| state.catalog.version)
    }
}
