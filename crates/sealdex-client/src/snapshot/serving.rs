//! Changes which runs are local, and finds them for the searches of other gateways.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use sealdex_protocol::catalog::Run;
use sealdex_protocol::{KeyFingerprint, SegmentId};
use tokio::time::timeout;

use super::local_shards::Locality;
use super::run_index::RunIndex;
use super::{CatalogView, LocalShards, RunView, Snapshots};
use crate::cluster::run_concurrently;
use crate::ownership::HolderRank;
use crate::{Error, Result};

/// The longest that a call of another gateway waits for a load here. The caller then asks the next
/// holder, and the load goes on.
const MAX_SERVING_WAIT: Duration = Duration::from_millis(if cfg!(test) { 1000 } else { 200 });

impl Snapshots {
    /// Returns the other gateways that hold or own the index of `run`, in the order in which to ask them.
    pub fn rank_holders(&self, run: &Run) -> Vec<(HolderRank, KeyFingerprint)> {
        self.routing.rank_holders(run, self.cluster.context.fingerprint)
    }

    /// Like [`Self::rank_holders`], without the ranks.
    #[cfg(test)]
    pub fn list_owners(&self, run: &Run) -> Vec<KeyFingerprint> {
        self.rank_holders(run).into_iter().map(|(_, key)| key).collect()
    }

    /// Returns the segments that this gateway can search for another one without a load.
    pub fn list_served_segments(&self) -> Vec<SegmentId> {
        match self.find_sample_catalog() {
            Some(_) => self.get_locality().indexes.list_loaded_segments(),
            None => Vec::new(),
        }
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
        concurrency: usize,
    ) -> Result<()> {
        let indexes = self.get_locality().indexes;
        let loads = Vec::from_iter(runs.iter().cloned().map(|(run, key_epoch)| {
            let cell = indexes.hold_index(run.segment.id, duration);
            let (cluster, store) = (self.cluster.clone(), self.table_store.clone());
            let read_index =
                async move { RunIndex::from_segment(&cluster, &store, &run, key_epoch).await };
            async move { Ok(cell.get_or_load(&self.cluster, || read_index).await.map(drop)) }
        }));
        run_concurrently(concurrency, loads).await?.into_iter().collect()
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
        if let Some(catalog) = self.find_sample_catalog() {
            return Ok(catalog);
        }
        timeout(MAX_SERVING_WAIT, self.get_searchable_catalog()).await.map_err(|_| {
            Error::Unavailable { reason: "another gateway is still loading its indexes".into() }
        })?
    }

    fn find_sample_catalog(&self) -> Option<Arc<CatalogView>> {
        let cached = Some(self.get_cached_catalog()).filter(|catalog| catalog.is_loaded());
        cached.or_else(|| self.replaced_catalog.lock().clone())
    }

    pub(super) fn release_replaced_catalog(&self) {
        let cached = self.cached_catalog.lock();
        let _replaced = self.replaced_catalog.lock().take_if(|_| cached.is_loaded());
        // It is freed without the lock.
        drop(cached);
    }

    /// Returns the loaded run of each of `segments`, which another gateway's snapshot names, or
    /// `None` where this gateway does not hold it, or has not loaded it within [`MAX_SERVING_WAIT`].
    ///
    /// The deletion sets are those of any catalog version, and the caller must not use them.
    pub async fn load_served_runs(
        self: &Arc<Self>,
        segments: &[SegmentId],
    ) -> Result<Vec<Option<RunView>>> {
        let indexes = self.get_locality().indexes;
        let find_runs = || Vec::from_iter(segments.iter().map(|&segment| indexes.get_run(segment)));
        let mut runs = find_runs();
        if !runs.iter().all(|run| run.as_ref().is_some_and(RunView::is_loaded)) {
            let load_runs = async {
                if runs.iter().any(Option::is_none) {
                    // The other gateway may have a later catalog.
                    self.cluster.run_barrier().await?;
                    self.load_catalog().await?;
                    runs = find_runs();
                }
                let unloaded =
                    runs.iter().flatten().filter(|run| !run.is_loaded() && !run.is_outdated());
                let loads = unloaded.map(|run| run.load_local_parts(&self.cluster));
                run_concurrently(super::run::MAX_CONCURRENT_LOADS, loads.collect()).await
            };
            if let Ok(result) = timeout(MAX_SERVING_WAIT, Box::pin(load_runs)).await {
                result?;
            }
        }
        runs.iter_mut().for_each(|run| _ = run.take_if(|run| !run.is_searchable()));
        Ok(runs)
    }
}

impl RunView {
    /// Whether a search needs no load of the run's table, or of its index if that is local.
    pub fn is_searchable(&self) -> bool {
        self.is_loaded() && !self.is_outdated()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::start_cluster;
    use crate::{Body, Document};

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn owner_neither_reports_nor_awaits_a_run_whose_load_has_stalled() {
        let (_servers, client) = start_cluster(1).await;
        let document = Document { id: "a".into(), keywords: vec!["x".into()], body: Body::Empty };
        client.put_document(document).await.unwrap();
        client.seal().await.unwrap();
        let cluster = &client.0.cluster;
        let owner = Arc::new(Snapshots::new(cluster.clone(), None));
        owner.set_local_shards(LocalShards::new(1, |_| true));
        let catalog = owner.lock_snapshot().await.unwrap().catalog.clone();
        let segments = [catalog.runs[0].run.segment.id];
        let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
        let stalled_load = async move {
            _ = receiver.await;
            Err(Error::Unavailable { reason: "the test has ended this load".into() })
        };
        let loading = catalog.runs[0].get_index_cell().get_or_load(cluster, || stalled_load);
        assert!(futures::FutureExt::now_or_never(loading).is_none());

        let calls =
            async { tokio::join!(owner.load_served_runs(&segments), owner.get_sample_catalog()) };
        let (runs, sample) = timeout(30 * MAX_SERVING_WAIT, calls).await.expect("the owner waits");
        assert!(runs.unwrap()[0].is_none() && sample.is_err());
        assert_eq!(owner.list_served_segments(), []);

        drop(sender);
        catalog.load_runs(cluster).await.unwrap();
        assert!(owner.load_served_runs(&segments).await.unwrap()[0].is_some());
        assert_eq!(owner.list_served_segments(), segments);
    }
}
