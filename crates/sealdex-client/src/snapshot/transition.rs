//! Prepares a new catalog in the background while reads continue on the previous one.
//!
//! A seal or a merge moves documents but changes none. So the previous runs, with every update
//! since their seal, still give the exact state at the latest index, and the catalog's
//! [pin](sealdex_replica::CatalogPin) keeps their files for as long as the loading takes.
//! `journal/decisions/search/search-pauses.md` has the measurements.
//!
//! The gateway switches at once, and reads wait for the loading, if:
//!
//! - an import was published;
//! - a seal removed updates that the gateway has not applied;
//! - the updates since the publication exceed a sixteenth of the memory budget;
//! - the loading fails, or a read fails twice, for example because its pin was lost.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{FutureExt, TryFutureExt};
use sealdex_scheme::segment::is_interim_segment;

use sealdex_protocol::state::TailEntry;
use sealdex_transport::runtimes::get_large_runtime;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{CatalogView, Snapshots};
use crate::cluster::{POLL_INTERVAL, retry_operation};
use crate::{Error, Result};

/// A transition lasts at least this long, so that other clients have probably ended theirs too.
const MIN_TRANSITION_TIME: Duration = Duration::from_millis(100);
/// A snapshot cannot drop sealed updates while it keeps a replaced catalog. It adds at most one byte
/// of records for this many bytes of the memory budget.
const BUDGET_BYTES_PER_KEPT_BYTE: u64 = 16;
/// A lost segment up to this size is usually rebuilt before the retries of a search end.
const MAX_AWAITED_SEGMENT_BYTES: u64 = 64 << 20;

impl Snapshots {
    /// Makes later snapshots use the replica's catalog or a newer one.
    pub fn require_latest_catalog(&self) {
        self.required_version.fetch_max(self.get_latest_version(), Ordering::Relaxed);
    }

    /// Like [`Self::require_latest_catalog`], unless the new runs take over `max_wait` to load. So a
    /// monitor's requests never make searches wait.
    pub async fn adopt_latest_catalog(self: &Arc<Self>, max_wait: Duration) {
        match timeout(max_wait, self.load_latest_runs()).await {
            Ok(Ok(catalog)) => self.require_prepared_catalog(catalog),
            Ok(Err(_)) => self.require_latest_catalog(),
            Err(_) => {}
        }
    }

    /// Like [`Self::require_latest_catalog`], but the caller waits for the new runs if searches
    /// otherwise would.
    pub async fn finish_transition(self: &Arc<Self>) {
        let is_searchable = self.get_cached_catalog().is_loaded();
        match is_searchable {
            true => self.adopt_latest_catalog(Duration::MAX).await,
            false => self.require_latest_catalog(),
        }
    }

    /// Like [`retry_operation`], for a read of a snapshot. From its second failure on, it is repeated
    /// on the latest catalog.
    pub async fn retry_read<T, F: Future<Output = Result<T>>>(
        &self,
        mut attempt: impl FnMut() -> F,
    ) -> Result<T> {
        let mut has_failed = false;
        retry_operation(|| {
            let is_retry = std::mem::replace(&mut has_failed, true);
            attempt().inspect_err(move |_| {
                if is_retry {
                    self.require_latest_catalog();
                }
            })
        })
        .await
    }

    /// Like [`Self::retry_read`], for searches, which read text lists if `has_text`. They fail at once
    /// while only a long rebuild can help: their retries would hold the connections and slots of gets.
    pub async fn retry_search<T, F: Future<Output = Result<T>>>(
        &self,
        has_text: bool,
        mut attempt: impl FnMut() -> F,
    ) -> Result<T> {
        let end_retries = move |result| match result {
            Err(Error::Unavailable { .. }) if self.awaits_rebuild(has_text) => Ok(result),
            result => result.map(Ok),
        };
        self.retry_read(|| attempt().map(end_retries)).await?
    }

    fn awaits_rebuild(&self, has_text: bool) -> bool {
        let catalog = self.cluster.read_state(|state| state.catalog.clone());
        catalog.iter_segment_runs().map(|run| &run.segment).any(|segment| {
            (has_text && is_interim_segment(&segment.id.0))
                || (segment.length > MAX_AWAITED_SEGMENT_BYTES
                    && !self.cluster.servers.has_usable_replica(segment))
        })
    }

    /// Records that the snapshot has applied `entries`, and moved from the catalog of `previous_version`
    /// to that of `version`. Ends its transition once it keeps too many updates.
    pub(super) fn record_advance(
        &self,
        entries: &[Arc<TailEntry>],
        previous_version: u64,
        version: u64,
    ) {
        if version != previous_version {
            self.kept_record_bytes.store(0, Ordering::Relaxed);
            self.prepared_catalog.lock().take_if(|catalog| catalog.source.version <= version);
        } else if version < self.get_latest_version() {
            let added_bytes: u64 = entries.iter().map(|entry| entry.record_bytes).sum();
            let kept_bytes = self.kept_record_bytes.fetch_add(added_bytes, Ordering::Relaxed);
            let budget_bytes = self.cluster.memory.get_total_bytes() as u64;
            if kept_bytes + added_bytes > budget_bytes / BUDGET_BYTES_PER_KEPT_BYTE {
                self.require_latest_catalog();
            }
        }
    }

    /// Waits until new reads of this client, and probably of each other one, use no replaced run.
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
            let prepared = snapshots.prepare_catalog().await.ok();
            snapshots.end_transition(guard, prepared);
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
    /// has usually followed it, and waiting for a pause among those would never end a transition.
    pub fn require_prepared_catalog(&self, catalog: Arc<CatalogView>) {
        let version = catalog.source.version;
        let mut prepared = self.prepared_catalog.lock();
        // One that no snapshot takes would stay pinned.
        if self.get_cached_catalog().source.version < version {
            *prepared = Some(catalog);
        }
        self.required_version.fetch_max(version, Ordering::Relaxed);
    }

    async fn prepare_catalog(self: &Arc<Self>) -> Result<Arc<CatalogView>> {
        let earliest_end = Instant::now() + MIN_TRANSITION_TIME;
        let catalog = self.load_latest_runs().await?;
        sleep_until(earliest_end).await;
        Ok(catalog)
    }

    /// Loads the deletion deltas and the new runs of the replica's catalog.
    async fn load_latest_runs(self: &Arc<Self>) -> Result<Arc<CatalogView>> {
        let catalog = self.load_catalog().await?;
        catalog.load_runs(&self.cluster).await?;
        Ok(catalog)
    }

    /// Returns the version of the replica's catalog.
    pub fn get_latest_version(&self) -> u64 {
        self.cluster.read_state(|state| state.catalog.version)
    }
}
