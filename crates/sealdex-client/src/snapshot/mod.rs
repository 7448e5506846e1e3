//! The decrypted state at one log index: runs, deletion sets and the tail.

mod catalog;
mod deletions;
mod lookup;
mod refusals;
mod run;
mod tail;
mod updates;

use std::sync::Arc;

pub(crate) use catalog::{CatalogView, load_readers};
pub(crate) use deletions::{DeletionDelta, SPARSE_ENTRY_BITS};
use fixedbitset::FixedBitSet;
pub(crate) use lookup::{ManifestCache, find_ordinals};
pub(crate) use refusals::{clear_refused_updates, record_refusals};
pub(crate) use run::{HashedRecord, PurgePoint, RunDescriptor, RunView, encode_run_identity};
use sealdex_protocol::RunId;
use tail::Tail;
use tokio::sync::{Mutex, RwLock, RwLockReadGuard};
pub(crate) use updates::{LatestVersions, LoggedOperation, LoggedUpdate, load_updates};

use crate::Result;
use crate::cluster::{Cluster, POLL_INTERVAL};
use crate::search::SearchActivity;

/// Derives snapshots from the log's replica.
pub(crate) struct Snapshots {
    pub cluster: Arc<Cluster>,
    pub search_activity: SearchActivity,
    catalog: parking_lot::Mutex<Arc<CatalogView>>,
    /// Held while the next catalog view is loaded.
    catalog_loading: Mutex<()>,
    current: RwLock<Snapshot>,
}

/// All documents at `index`: those of the tail, and those of each run that are not hidden.
#[derive(Default)]
pub(crate) struct Snapshot {
    pub index: u64,
    pub catalog: Arc<CatalogView>,
    /// For each run, its deletion set and the ordinals that the tail supersedes.
    pub hidden: Arc<Vec<Arc<FixedBitSet>>>,
    pub tail: Tail,
}

impl Snapshots {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        let (search_activity, catalog, catalog_loading, current) = Default::default();
        Self { cluster, search_activity, catalog, catalog_loading, current }
    }

    /// Follows the log in the background, so that requests seldom have much to catch up on.
    pub fn start_following(self: &Arc<Self>) {
        let follower = self.clone();
        self.cluster.spawn_task(async move {
            loop {
                if let Err(error) = follower.follow_log().await {
                    tracing::debug!(%error, "failed to follow the log");
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        });
    }

    /// Returns the last catalog view that was loaded, which may be out of date.
    pub fn get_cached_catalog(&self) -> Arc<CatalogView> {
        self.catalog.lock().clone()
    }

    /// Returns the view of the replica's catalog.
    pub async fn load_catalog(self: &Arc<Self>) -> Result<Arc<CatalogView>> {
        let snapshots = self.clone();
        self.cluster.run_in_foreground(async move { snapshots.advance_catalog().await }).await
    }

    async fn advance_catalog(&self) -> Result<Arc<CatalogView>> {
        let _loading = self.catalog_loading.lock().await;
        let cached = self.get_cached_catalog();
        let source = self.cluster.read_state(|state| state.catalog.clone());
        if Arc::ptr_eq(&cached.source, &source) {
            return Ok(cached);
        }
        let view = Arc::new(cached.advance_to(&self.cluster, source).await?);
        *self.catalog.lock() = view.clone();
        Ok(view)
    }

    /// Returns a snapshot at or after the replica's index. Release it before any I/O.
    pub async fn lock_snapshot(&self) -> Result<RwLockReadGuard<'_, Snapshot>> {
        let required_index = self.cluster.get_index();
        if let Ok(snapshot) = self.current.try_read()
            && snapshot.index >= required_index
        {
            return Ok(snapshot);
        }
        let mut snapshot = self.current.write().await;
        while snapshot.index < required_index {
            let catalog = self.advance_catalog().await?;
            let changes = self.cluster.read_state(|state| {
                let entries = state.get_tail_after(snapshot.index).cloned();
                Arc::ptr_eq(&state.catalog, &catalog.source)
                    .then(|| (state.index, Vec::from_iter(entries)))
            });
            if let Some((index, entries)) = changes {
                let updates = load_updates(&self.cluster, &entries).await?;
                snapshot.advance_to(&self.cluster, index, catalog, updates).await?;
            }
        }
        Ok(snapshot.downgrade())
    }

    /// Returns the last snapshot that was derived, which may be out of date.
    pub async fn lock_cached_snapshot(&self) -> RwLockReadGuard<'_, Snapshot> {
        self.current.read().await
    }

    async fn follow_log(&self) -> Result<()> {
        self.cluster.run_barrier().await?;
        let catalog = self.lock_snapshot().await?.catalog.clone();
        let runs = Vec::from_iter(&catalog.runs);
        // An unreachable segment must not delay the next barrier for long.
        _ = tokio::time::timeout(10 * POLL_INTERVAL, load_readers(&self.cluster, &runs)).await;
        Ok(())
    }
}

impl Snapshot {
    /// Moves to `index`. All I/O precedes the first change, so an error leaves `self` as it was.
    async fn advance_to(
        &mut self,
        cluster: &Cluster,
        index: u64,
        catalog: Arc<CatalogView>,
        mut updates: Vec<(u64, LoggedUpdate)>,
    ) -> Result<()> {
        let sealed_count =
            self.tail.updates.partition_point(|(index, _)| *index <= catalog.source.sealed_index);
        clear_refused_updates(&self.tail.versions, &mut updates);
        let superseded = self.find_superseded(cluster, &catalog, sealed_count, &updates).await?;

        if catalog.source.version != self.catalog.source.version {
            let hidden = catalog.runs.iter().map(|run| {
                let mut hidden = run.deleted.clone();
                if let Some(earlier) = self.catalog.get_run_index(run.run.id) {
                    if self.hidden[earlier].is_superset(&hidden) {
                        return self.hidden[earlier].clone();
                    }
                    Arc::make_mut(&mut hidden).union_with(&self.hidden[earlier]);
                }
                hidden
            });
            self.hidden = Arc::new(hidden.collect());
        }
        for (run, ordinal) in superseded {
            if let Some(run_index) = catalog.get_run_index(run) {
                let hidden = &mut Arc::make_mut(&mut self.hidden)[run_index];
                Arc::make_mut(hidden).insert(ordinal as usize);
            }
        }
        if sealed_count > 0 {
            updates.splice(..0, self.tail.updates.drain(sealed_count..));
            let successor = self.tail.create_successor();
            let sealed = std::mem::replace(&mut self.tail, successor);
            tokio::task::spawn_blocking(move || drop(sealed));
        }
        for (index, update) in updates {
            self.tail.append_update(index, update);
        }
        (self.index, self.catalog) = (index, catalog);
        Ok(())
    }

    /// Finds the versions in `catalog` that the tail supersedes and that are not hidden yet. Only
    /// runs that are newer than an update's own lookup need another one.
    async fn find_superseded(
        &self,
        cluster: &Cluster,
        catalog: &CatalogView,
        sealed_count: usize,
        new_updates: &[(u64, LoggedUpdate)],
    ) -> Result<Vec<(RunId, u32)>> {
        let known_version = self.catalog.source.version;
        let newest_version = catalog.runs.last().map_or(0, |run| run.run.version);
        let kept =
            if known_version < newest_version { &self.tail.updates[sealed_count..] } else { &[] };
        let mut superseded = Vec::new();
        let mut unresolved = Vec::new();
        let mut oldest_version = newest_version;
        for (updates, applied_version) in [(kept, known_version), (new_updates, 0)] {
            for (_, update) in updates {
                superseded.extend(update.operations.iter().map(LoggedOperation::get_superseded));
                let resolved_version = update.resolved_version.max(applied_version);
                if resolved_version < newest_version {
                    oldest_version = oldest_version.min(resolved_version);
                    unresolved.extend(update.operations.iter().map(LoggedOperation::get_hash));
                }
            }
        }
        if !unresolved.is_empty() {
            unresolved.sort_unstable();
            unresolved.dedup();
            let runs =
                Vec::from_iter(catalog.runs.iter().filter(|run| run.run.version > oldest_version));
            let (hashes, manifests) = (&Arc::new(unresolved), &mut ManifestCache::default());
            for (run, ordinals) in
                runs.iter().zip(find_ordinals(cluster, &runs, hashes, manifests).await?)
            {
                superseded.extend(ordinals.into_iter().map(|ordinal| (run.run.id, ordinal)));
            }
        }
        Ok(superseded)
    }
}
