//! Prepares a new catalog in the background while reads continue on the previous one.
//!
//! A seal or a merge moves documents but changes none. So the previous runs, with every update
//! since their seal, still give the exact state at the latest index, and servers keep their files
//! for a grace period. `journal/decisions/search/search-pauses.md` has the measurements.
//!
//! The gateway switches at once, and reads wait for the loading, if:
//!
//! - an import was published;
//! - a seal removed updates that the gateway has not applied;
//! - an update names its superseded versions in a newer catalog;
//! - a read fails, for example because a purge has deleted the previous files;
//! - an export or a backup begins.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::TryFutureExt;

use sealdex_transport::runtimes::get_large_runtime;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{CatalogView, Snapshots};
use crate::Result;
use crate::cluster::{POLL_INTERVAL, retry_operation};

/// A transition lasts at least this long, so that other clients have probably ended theirs too.
const MIN_TRANSITION_TIME: Duration = Duration::from_millis(100);
/// After this long, reads wait for whatever is still missing. Servers keep a replaced segment for
/// twice as long, because its transition may first wait for the previous one.
const MAX_TRANSITION_TIME: Duration = Duration::from_secs(30);

impl Snapshots {
    /// Makes later snapshots use the replica's catalog or a newer one.
    pub fn require_latest_catalog(&self) {
        self.required_version.fetch_max(self.get_latest_version(), Ordering::Relaxed);
    }

    /// Like [`Self::require_latest_catalog`], unless the new runs take over `max_wait` to load. So a
    /// monitor's requests never make searches wait.
    pub async fn adopt_latest_catalog(self: &Arc<Self>, max_wait: Duration) {
        let loading = async { self.load_catalog().await?.load_runs(&self.cluster).await };
        if timeout(max_wait, loading).await.is_ok() {
            self.require_latest_catalog();
        }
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
            snapshots.end_transition(guard, result.ok().and_then(Result::ok));
        });
    }

    /// Ends the transition that holds `guard`, whose loads have given `prepared` or failed.
    pub fn end_transition(
        self: &Arc<Self>,
        guard: OwnedMutexGuard<()>,
        prepared: Option<Arc<CatalogView>>,
    ) {
        // In this order, a concurrent publication is seen below or starts its own transition.
        drop(guard);
        match prepared {
            Some(catalog) => self.require_prepared_catalog(catalog),
            None => self.require_latest_catalog(),
        }
        // A snapshot that is current does not advance, and would start none until the next command.
        if self.get_latest_version() > self.required_version.load(Ordering::Relaxed) {
            self.start_transition();
        }
        // Switching now, between batches, saves the next one a scan of the previous runs.
        let switching = self.clone();
        self.cluster.spawn_task(async move { _ = switching.lock_snapshot().await });
    }

    /// Makes later snapshots use `catalog` or a newer one. Under many updates a further publication
    /// has usually followed it, and waiting for a pause among those would let each transition time out.
    pub fn require_prepared_catalog(&self, catalog: Arc<CatalogView>) {
        let version = catalog.source.version;
        *self.prepared_catalog.lock() = Some(catalog);
        self.required_version.fetch_max(version, Ordering::Relaxed);
    }

    /// Loads the deletion deltas and the new runs.
    async fn prepare_catalog(self: &Arc<Self>) -> Result<Arc<CatalogView>> {
        let earliest_end = Instant::now() + MIN_TRANSITION_TIME;
        let catalog = self.load_catalog().await?;
        catalog.load_runs(&self.cluster).await?;
        sleep_until(earliest_end).await;
        Ok(catalog)
    }

    pub(super) fn get_latest_version(&self) -> u64 {
        self.cluster.read_state(|state| state.catalog.version)
    }
}
