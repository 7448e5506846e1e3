//! Changes which runs are local, and finds them for the searches of other gateways.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use sealdex_protocol::catalog::Run;
use sealdex_protocol::{KeyFingerprint, SegmentId};

use super::{LocalShards, RunView, Snapshots};
use crate::Result;
use crate::cluster::run_concurrently;

#[allow(dead_code)]
impl Snapshots {
    /// Returns the other gateways that hold the index of `run`, in the order in which to ask them.
    pub fn list_owners(&self, run: &Run) -> Vec<KeyFingerprint> {
        self.routing.list_owners(run.shard, self.cluster.context.fingerprint)
    }

    /// Makes exactly the runs in `shards` local in later snapshots. Searches wait for those that are
    /// not loaded.
    pub async fn set_local_shards(self: &Arc<Self>, shards: LocalShards) -> Result<()> {
        {
            let mut locality = self.locality.lock();
            if locality.generation > 0 && *locality.shards == shards {
                return Ok(());
            }
            locality.shards = shards.into();
            locality.generation += 1;
            self.locality_generation.store(locality.generation, Ordering::Relaxed);
        }
        self.load_catalog().await?;
        self.lock_snapshot().await.map(drop)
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
