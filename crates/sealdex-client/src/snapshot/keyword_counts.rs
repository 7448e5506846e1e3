//! Estimates the documents of every keyword from the runs of one shard.

use std::sync::Arc;

use sealdex_protocol::Shard;
use sealdex_scheme::resident::KeywordCounts;

use super::catalog::CatalogView;
use super::run::MAX_CONCURRENT_LOADS;
use crate::cluster::{Cluster, run_blocking, run_concurrently};
use crate::{Error, Result};

impl CatalogView {
    /// Counts the keywords of the runs that overlap `shard`, and loads their indexes.
    /// A hash spreads every keyword evenly, so they stand for the whole collection.
    pub async fn count_keywords(
        &self,
        cluster: &Arc<Cluster>,
        shard: Shard,
    ) -> Result<KeywordCounts> {
        let runs = self.runs.iter().filter(|view| {
            shard.contains_shard(view.run.shard) || view.run.shard.contains_shard(shard)
        });
        let mut runs = Vec::from_iter(runs.cloned());
        // The index of a foreign run is freed after the count.
        for run in runs.iter_mut().filter(|run| !run.is_local()) {
            run.set_index_cell(Some(Arc::default()));
        }
        if runs.iter().any(|run| run.is_outdated()) {
            return Err(Error::Unavailable { reason: "a segment has an earlier format".into() });
        }
        let loads = Vec::from_iter(runs.iter().map(|run| run.load_index(cluster)));
        run_concurrently(MAX_CONCURRENT_LOADS, loads).await?;
        run_blocking(usize::MAX, move || {
            let mut counts = KeywordCounts::default();
            for view in runs {
                let depth = view.run.shard.depth.min(shard.depth);
                counts.add_index(&view.get_index().resident, &view.deleted, depth);
            }
            counts
        })
        .await
    }
}
