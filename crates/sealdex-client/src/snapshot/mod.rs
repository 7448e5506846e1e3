//! The decrypted state at one log index: runs, deletion sets and the tail.

mod active_analyzer;
mod advance;
mod captured;
mod catalog;
mod content_table;
mod date_stamps;
mod deletions;
mod disk_cache;
mod index_size;
mod keystream;
mod keyword_counts;
mod load_cell;
mod local_shards;
mod lookup;
mod migration;
mod refusals;
mod row_table;
mod rows;
mod run;
mod run_index;
mod run_table;
mod serving;
mod table_store;
mod tail;
mod tail_index;
mod tail_records;
mod tail_texts;
mod transition;
mod update_loader;
mod updates;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

pub(crate) use active_analyzer::{ACTIVE_ANALYZER_SETTING, get_active_analyzer};
pub(crate) use advance::Snapshot;
use advance::can_keep_catalog;
pub use captured::CapturedSnapshot;
pub(crate) use catalog::CatalogView;
pub(crate) use content_table::encode_content_table;
pub(crate) use date_stamps::{DateStamp, UpdatedDates};
pub(crate) use deletions::{DeletionDelta, SPARSE_ENTRY_BITS};
pub(crate) use local_shards::LocalShards;
use local_shards::Locality;
pub(crate) use lookup::{Resolution, find_ordinals, find_replaced_versions};
use migration::MigrationTracker;
pub(crate) use migration::{MigrationEpoch, MigrationState};
pub(crate) use refusals::{clear_refused_updates, record_refusals};
pub(crate) use row_table::{Row, RowTable, RowTerm, RowVersion, hash_row_key, retain_latest_rows};
pub(crate) use rows::{RowView, TailRows};
pub(crate) use run::{
    PurgePoint, RunDescriptor, RunFormat, RunSections, RunView, encode_run_identity,
    run_on_large_runtime,
};
pub(crate) use run_table::{HashedRecord, RecordLocation, RunTable, get_hash_prefix};
pub(crate) use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_transport::Lane;
use sealdex_transport::waits::{WaitReason, begin_wait};
use table_store::TableStore;
pub(crate) use tail::CapturedTail;
pub(crate) use tail_index::TailCandidate;
pub(crate) use tail_records::TailRecords;
pub(crate) use tail_texts::{TailText, TailTexts};
use tokio::sync::{Mutex, RwLock, RwLockReadGuard};
pub(crate) use update_loader::load_updates;
pub(crate) use updates::{
    LatestVersions, LoggedOperation, LoggedRule, LoggedUpdate, Precondition, list_rows,
};

use crate::Result;
use crate::cluster::{Cluster, POLL_INTERVAL};
use crate::limits::MAX_BARRIER_AGE;
use crate::ownership::Routing;

/// For this long after a batch of searches, large builds use fewer threads.
const SEARCH_ACTIVITY_PERIOD: Duration = Duration::from_millis(50);

/// Derives snapshots from the log's replica.
pub(crate) struct Snapshots {
    pub cluster: Arc<Cluster>,
    /// When a batch last succeeded. Failed searches do not count, because they may need a rebuild.
    last_search: parking_lot::Mutex<Option<Instant>>,
    /// The latest start of a barrier that has passed.
    last_barrier_time: parking_lot::Mutex<Option<Instant>>,
    pub table_store: Arc<TableStore>,
    pub routing: Routing,
    locality: parking_lot::Mutex<Locality>,
    /// That of `locality`.
    locality_generation: AtomicU64,
    /// Held while a transition to a new catalog runs.
    pub transition: Arc<Mutex<()>>,
    /// Held while documents get their missing file entries.
    pub adoption: Arc<Mutex<()>>,
    /// Held while the runs of the current catalog are loaded in the background.
    prefetch: Arc<Mutex<()>>,
    /// The last catalog view that was loaded. Held while the next one is loaded.
    loaded_catalog: Mutex<Arc<CatalogView>>,
    /// The catalog of `current`.
    cached_catalog: parking_lot::Mutex<Arc<CatalogView>>,
    /// The last loaded one that `cached_catalog` has replaced, until that is loaded too.
    replaced_catalog: parking_lot::Mutex<Option<Arc<CatalogView>>>,
    /// The catalog whose runs the last transition has loaded, until a snapshot takes it.
    prepared_catalog: parking_lot::Mutex<Option<Arc<CatalogView>>>,
    /// The lowest catalog version that a snapshot may keep.
    required_version: AtomicU64,
    /// The records that `current` has applied since its catalog was replaced.
    kept_record_bytes: AtomicU64,
    migration: MigrationTracker,
    /// Held while the changes to `current` are loaded and applied.
    pub advancing: Mutex<()>,
    /// Never held across I/O.
    current: RwLock<Snapshot>,
}

impl Snapshots {
    /// Tables beyond their share of the memory budget are kept in files in `table_directory`.
    pub fn new(cluster: Arc<Cluster>, table_directory: Option<PathBuf>) -> Self {
        let max_table_bytes = cluster.memory.get_share_bytes(crate::MemoryShare::Tables);
        Self {
            table_store: Arc::new(TableStore::new(table_directory, max_table_bytes)),
            cluster,
            last_search: parking_lot::Mutex::default(),
            last_barrier_time: parking_lot::Mutex::default(),
            routing: Routing::default(),
            locality: parking_lot::Mutex::default(),
            locality_generation: AtomicU64::new(0),
            transition: Arc::default(),
            adoption: Arc::default(),
            prefetch: Arc::default(),
            loaded_catalog: Mutex::default(),
            cached_catalog: parking_lot::Mutex::default(),
            replaced_catalog: parking_lot::Mutex::default(),
            prepared_catalog: parking_lot::Mutex::default(),
            required_version: AtomicU64::new(0),
            kept_record_bytes: AtomicU64::new(0),
            migration: MigrationTracker::default(),
            advancing: Mutex::default(),
            current: RwLock::default(),
        }
    }

    /// Follows the log in the background, so that requests seldom have much to catch up on.
    pub fn start_following(self: &Arc<Self>) {
        let follower = self.clone();
        self.cluster.spawn_task(async move {
            loop {
                if let Err(error) = follower.follow_log().await {
                    tracing::debug!(%error, "failed to follow the log");
                }
                follower.cluster.update_cache.remove_expired();
                follower.release_replaced_catalog();
                let is_pinned = |versions| follower.cluster.servers.is_catalog_pinned(versions);
                if follower.get_locality().indexes.release_expired(is_pinned) {
                    follower.trim_cache(&follower.loaded_catalog.lock().await.clone());
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        });
    }

    /// Returns the epoch of the last snapshot.
    pub fn get_migration_epoch(&self) -> MigrationEpoch {
        self.migration.get_epoch()
    }

    /// Returns the state of a snapshot that includes every acknowledged update.
    pub async fn load_migration_state(self: &Arc<Self>) -> Result<MigrationState> {
        self.retry_read(|| async {
            self.cluster.run_barrier().await?;
            Ok(self.lock_snapshot().await?.get_migration_state())
        })
        .await
    }

    /// Call this with each new `snapshot`, before a search can read it.
    pub(super) fn update_epoch(&self, snapshot: &Snapshot) {
        self.migration.record_state(snapshot.get_migration_state());
    }

    /// Returns the catalog of the last snapshot, which may be out of date.
    pub fn get_cached_catalog(&self) -> Arc<CatalogView> {
        self.cached_catalog.lock().clone()
    }

    /// Returns the last result of [`Self::load_catalog`], whose runs may not be loaded, unless that is running.
    pub fn get_opened_catalog(&self) -> Option<Arc<CatalogView>> {
        self.loaded_catalog.try_lock().ok().map(|catalog| catalog.clone())
    }

    /// Returns a recent catalog whose runs are loaded.
    pub async fn get_searchable_catalog(self: &Arc<Self>) -> Result<Arc<CatalogView>> {
        let catalog = self.get_cached_catalog();
        // Usually the runs of a new catalog are already being loaded, and no barrier is needed.
        if catalog.is_loaded()
            || (!catalog.runs.is_empty()
                && Box::pin(catalog.load_runs(&self.cluster)).await.is_ok())
        {
            return Ok(catalog);
        }
        Box::pin(self.retry_read(|| async {
            self.cluster.run_barrier().await?;
            let catalog = self.lock_snapshot().await?.catalog.clone();
            catalog.load_runs(&self.cluster).await.map(|()| catalog)
        }))
        .await
    }

    /// Returns when the runs of a current snapshot are loaded, or with the first error.
    pub async fn load_current_runs(self: &Arc<Self>) -> Result<()> {
        loop {
            self.cluster.run_barrier().await?;
            let catalog = self.lock_snapshot().await?.catalog.clone();
            if catalog.is_loaded() {
                return Ok(());
            }
            // Seals and merges during this load add runs, which the next iteration finds.
            catalog.load_runs(&self.cluster).await?;
        }
    }

    pub fn record_search(&self) {
        *self.last_search.lock() = Some(Instant::now());
    }

    pub fn has_recent_search(&self) -> bool {
        self.last_search.lock().is_some_and(|time| time.elapsed() < SEARCH_ACTIVITY_PERIOD)
    }

    /// Records that a barrier which began at `start_time` has passed.
    pub fn record_barrier(&self, start_time: Instant) {
        let mut last_time = self.last_barrier_time.lock();
        *last_time = Some(start_time).max(*last_time);
    }

    /// Whether the replica has every command that was acknowledged [`MAX_BARRIER_AGE`] ago.
    pub fn has_recent_barrier(&self) -> bool {
        self.last_barrier_time.lock().is_some_and(|time| time.elapsed() < MAX_BARRIER_AGE)
    }

    /// Returns the view of the replica's catalog.
    pub async fn load_catalog(self: &Arc<Self>) -> Result<Arc<CatalogView>> {
        let snapshots = self.clone();
        self.cluster.run_in_foreground(async move { snapshots.advance_catalog().await }).await
    }

    async fn advance_catalog(&self) -> Result<Arc<CatalogView>> {
        let mut loaded = self.loaded_catalog.lock().await;
        let pin = self.cluster.servers.pin_catalog();
        let locality = &self.get_locality();
        let catalog = match Arc::ptr_eq(&loaded.source, &pin.catalog) {
            true => loaded.clone().apply_locality(locality),
            false => {
                loaded.advance_to(&self.cluster, &self.table_store, pin, locality).await?.into()
            }
        };
        if !Arc::ptr_eq(&catalog, &loaded) {
            if locality.generation > 0 {
                locality.indexes.hold_runs(&catalog.runs, catalog.source.version);
            }
            self.trim_cache(&catalog);
        }
        *loaded = catalog.clone();
        Ok(catalog)
    }

    fn get_locality(&self) -> Locality {
        self.locality.lock().clone()
    }

    /// Returns a snapshot at or after the replica's index. Release it before any I/O.
    pub async fn lock_snapshot(self: &Arc<Self>) -> Result<RwLockReadGuard<'_, Snapshot>> {
        sealdex_transport::priority::record_read();
        let required_index = self.cluster.get_index();
        let required_version = self.required_version.load(Ordering::Relaxed);
        let required_generation = self.locality_generation.load(Ordering::Relaxed);
        let is_current = |snapshot: &Snapshot| {
            snapshot.index >= required_index
                && snapshot.catalog.source.version >= required_version
                && snapshot.catalog.locality_generation >= required_generation
        };
        let mut advancing = None;
        loop {
            let snapshot = self.current.read().await;
            if is_current(&snapshot) {
                return Ok(snapshot);
            }
            let (index, catalog) = (snapshot.index, snapshot.catalog.clone());
            drop(snapshot);
            let _wait = begin_wait(WaitReason::Snapshot);
            match advancing {
                None => advancing = Some(self.advancing.lock().await),
                Some(_) => self.advance_snapshot(index, catalog).await?,
            }
        }
    }

    /// Moves the snapshot from `start_index` and `catalog` to the replica's index, unless that turns
    /// out to need a newer catalog. The caller holds `advancing`. An error changes nothing.
    async fn advance_snapshot(
        self: &Arc<Self>,
        start_index: u64,
        mut catalog: Arc<CatalogView>,
    ) -> Result<()> {
        let required_version = self.required_version.load(Ordering::Relaxed);
        let prepared = self.prepared_catalog.lock().take();
        if let Some(prepared) = prepared.filter(|new| new.source.version > catalog.source.version) {
            catalog = prepared;
        }
        let start_version = catalog.source.version;
        let read_changes = |catalog: &CatalogView, may_be_previous: bool| {
            self.cluster.read_state(|state| {
                if state.catalog.version > start_version.max(required_version) {
                    self.start_transition();
                }
                let entries = state.get_tail_after(start_index).cloned();
                let is_usable = Arc::ptr_eq(&state.catalog, &catalog.source)
                    || (may_be_previous && can_keep_catalog(start_index, start_version, state));
                is_usable.then(|| (state.index, Vec::from_iter(entries)))
            })
        };
        let mut changes = read_changes(&catalog, catalog.source.version >= required_version);
        if changes.is_none() {
            catalog = self.advance_catalog().await?;
            changes = read_changes(&catalog, false);
        }
        let Some((index, entries)) = changes else { return Ok(()) };
        let catalog = catalog.apply_locality(&self.get_locality());
        let mut updates =
            load_updates(&self.cluster, &entries, |_| None, &Default::default(), Lane::Large)
                .await?;
        let superseded = self.current.read().await.prepare_updates(&catalog, &mut updates);
        let superseded = superseded.resolve_ordinals(&self.cluster, &catalog).await?;
        let mut snapshot = self.current.write().await;
        let (previous_version, version) = (snapshot.catalog.source.version, catalog.source.version);
        snapshot.apply_updates(index, catalog.clone(), updates, superseded);
        self.update_epoch(&snapshot);
        self.set_cached_catalog(catalog);
        self.record_advance(&entries, previous_version, version);
        Ok(())
    }

    fn set_cached_catalog(&self, catalog: Arc<CatalogView>) {
        let mut cached = self.cached_catalog.lock();
        if catalog.locality_generation > 0 && !catalog.is_loaded() && cached.is_loaded() {
            *self.replaced_catalog.lock() = Some(cached.clone());
        }
        *cached = catalog;
    }

    /// Returns the last snapshot that was derived, which may be out of date.
    pub async fn lock_cached_snapshot(&self) -> RwLockReadGuard<'_, Snapshot> {
        self.current.read().await
    }

    async fn follow_log(self: &Arc<Self>) -> Result<()> {
        let start_time = Instant::now();
        self.cluster.run_barrier().await?;
        self.record_barrier(start_time);
        let catalog = self.lock_snapshot().await?.catalog.clone();
        // A large table or an unreachable segment must not delay the next barrier.
        if let Ok(guard) = self.prefetch.clone().try_lock_owned() {
            let cluster = self.cluster.clone();
            self.cluster.spawn_task(async move {
                _ = catalog.load_runs(&cluster).await;
                _ = TailRows::default().load_view(&cluster, &catalog.row_runs).await;
                drop(guard);
            });
        }
        Ok(())
    }
}
