//! Changes which runs are local, and finds them for the searches of other gateways.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use sealdex_protocol::catalog::Run;
use sealdex_protocol::{KeyFingerprint, SegmentId};

use super::local_shards::Locality;
use super::run_index::RunIndex;
use super::{CatalogView, LocalShards, RunView, Snapshots};
use crate::Result;
use crate::cluster::run_concurrently;

/// Searches go on during a preload, and each load needs twice its index for a moment.
const MAX_CONCURRENT_PRELOADS: usize = 2;

impl Snapshots {
    /// Returns the other gateways that hold the index of `run`, in the order in which to ask them.
    pub fn list_owners(&self, run: &Run) -> Vec<KeyFingerprint> {
        self.routing.list_owners(run.shard, self.cluster.context.fingerprint)
    }

    pub fn get_local_shards(&self) -> Arc<LocalShards> {
        self.get_locality().shards
    }

    /// Makes exactly the runs in `shards` local in later views. Searches wait for those that are not
    /// loaded.
    pub fn set_local_shards(&self, shards: LocalShards) {
        let mut locality = self.locality.lock();
        if locality.generation == 0 || *locality.shards != shards {
            locality.shards = shards.into();
            locality.generation += 1;
            self.locality_generation.store(locality.generation, Ordering::Relaxed);
        }
    }

    /// Lets the index cache drop the foreign runs outside `shards`.
    pub fn set_cached_shards(&self, shards: LocalShards) {
        self.locality.lock().cached_shards = shards.into();
    }

    /// Keeps the index of `view` for a while, also if it is foreign, and returns whether it is loaded.
    pub fn hold_index(&self, view: &RunView) -> bool {
        match view.is_local() {
            true => view.get_index_cell().is_loaded(),
            false => self.get_locality().indexes.acquire_index(view.run.segment.id).is_loaded(),
        }
    }

    /// Loads the indexes of `runs`, each with the epoch of its keys, for the views in which they will
    /// be local, and holds them for at least `duration`. They need not be published yet.
    /// One failure does not stop the other loads.
    pub async fn preload_indexes(
        &self,
        runs: &[(Arc<Run>, u32)],
        duration: Duration,
    ) -> Result<()> {
        let indexes = self.get_locality().indexes;
        let loads = Vec::from_iter(runs.iter().cloned().map(|(run, key_epoch)| {
            let cell = indexes.hold_index(run.segment.id, duration);
            let (cluster, store) = (self.cluster.clone(), self.table_store.clone());
            let read_index =
                async move { RunIndex::from_segment(&cluster, &store, &run, key_epoch).await };
            async move { Ok(cell.get_or_load(&self.cluster, || read_index).await.map(drop)) }
        }));
        run_concurrently(MAX_CONCURRENT_PRELOADS, loads).await?.into_iter().collect()
    }

    /// Deletes the cached files that neither `catalog` nor a held index needs.
    pub(super) fn trim_cache(&self, catalog: &CatalogView) {
        let runs = catalog.runs.iter().chain(&catalog.row_runs);
        let Locality { cached_shards, indexes, .. } = self.get_locality();
        let cached = catalog
            .runs
            .iter()
            .filter(|view| view.is_local() || cached_shards.contains_run(&view.run));
        let segments = cached.map(|view| view.run.segment.id).chain(indexes.list_segments());
        let keys = runs.map(|view| view.run.id.0).chain(segments.map(|segment| segment.0));
        self.table_store.trim_cache(keys.collect());
    }

    /// Returns a loaded catalog of any age, from which to estimate counts for another gateway. So the
    /// loads of this gateway's own snapshot delay no search of the others.
    pub async fn get_sample_catalog(self: &Arc<Self>) -> Result<Arc<CatalogView>> {
        let cached = Some(self.get_cached_catalog()).filter(|catalog| catalog.is_loaded());
        match cached.or_else(|| self.replaced_catalog.lock().clone()) {
            Some(catalog) => Ok(catalog),
            None => self.get_searchable_catalog().await,
        }
    }

    pub(super) fn release_replaced_catalog(&self) {
        let cached = self.cached_catalog.lock();
        let _replaced = self.replaced_catalog.lock().take_if(|_| cached.is_loaded());
        // It is freed without the lock.
        drop(cached);
    }

    /// Returns the loaded run of each of `segments`, which another gateway's snapshot names, or
    /// `None` where this gateway does not hold it. It waits for loads, so the caller sets a timeout.
    ///
    /// The deletion sets are those of any catalog version, and the caller must not use them.
    pub async fn load_served_runs(
        self: &Arc<Self>,
        segments: &[SegmentId],
    ) -> Result<Vec<Option<RunView>>> {
        let indexes = self.get_locality().indexes;
        let find_runs = || Vec::from_iter(segments.iter().map(|&segment| indexes.get_run(segment)));
        let mut runs = find_runs();
        if runs.iter().any(Option::is_none) {
            // The other gateway may have a later catalog.
            self.cluster.run_barrier().await?;
            self.load_catalog().await?;
            runs = find_runs();
        }
        runs.iter_mut().for_each(|run| _ = run.take_if(|run| run.is_outdated()));
        let unloaded = runs.iter().flatten().filter(|run| !run.is_loaded());
        let loads = unloaded.map(|run| run.load_local_parts(&self.cluster));
        run_concurrently(super::run::MAX_CONCURRENT_LOADS, loads.collect()).await?;
        Ok(runs)
    }
}
