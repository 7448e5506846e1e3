//! The decrypted catalog: every run with its deletion set.

use std::sync::Arc;

use foldhash::HashMap;
use sealdex_protocol::RunId;
use sealdex_protocol::catalog::Catalog;
use sealdex_scheme::keys::Purpose;
use sealdex_scheme::segment::SegmentReader;
use sealdex_transport::Lane;

use super::deletions::DeletionDelta;
use super::run::{MAX_CONCURRENT_LOADS, RunView};
use crate::Result;
use crate::cluster::{Cluster, run_blocking, run_concurrently};

#[derive(Default)]
pub(crate) struct CatalogView {
    pub source: Arc<Catalog>,
    pub runs: Vec<RunView>,
    /// The documents of all runs, deleted ones included.
    pub stored_document_count: u64,
    pub largest_run_index: usize,
    run_indexes: HashMap<RunId, usize>,
}

impl CatalogView {
    /// Builds the view of `source`, loading only the deletion deltas that `self` lacks.
    pub(super) async fn advance_to(
        &self,
        cluster: &Arc<Cluster>,
        source: Arc<Catalog>,
    ) -> Result<Self> {
        let runs = source.runs.iter().map(|run| RunView::open(cluster, run, self.get_run(run.id)));
        let runs = runs.collect::<Result<Vec<_>>>()?;

        let new_versions = (self.source.version + 1..=source.version).rev();
        let loads =
            new_versions.zip(source.deletions.iter().rev()).map(|(version, delta)| async move {
                cluster
                    .load_payload(Purpose::Deletions, &version.to_le_bytes(), delta, Lane::Large)
                    .await
            });
        let deltas: Vec<DeletionDelta> = run_concurrently(16, loads.collect()).await?;
        let run_indexes = source.runs.iter().map(|run| run.id).zip(0..).collect();
        let sizes = Vec::from_iter(runs.iter().map(|run| u64::from(run.descriptor.document_count)));
        let stored_document_count = sizes.iter().sum();
        let largest_run_index = (0..runs.len()).max_by_key(|&index| sizes[index]).unwrap_or(0);
        let mut view = Self { source, runs, stored_document_count, largest_run_index, run_indexes };
        let bitmap_bytes = if deltas.is_empty() { 0 } else { stored_document_count / 8 };
        run_blocking(bitmap_bytes as usize, move || {
            for run in &mut view.runs {
                let previous = run.deleted.clone();
                deltas.iter().for_each(|delta| delta.add_to_set(run.run.id, &mut run.deleted));
                if !Arc::ptr_eq(&previous, &run.deleted) {
                    run.deleted_count = run.deleted.count_ones(..) as u32;
                }
            }
            view
        })
        .await
    }

    pub fn get_run_index(&self, run: RunId) -> Option<usize> {
        self.run_indexes.get(&run).copied()
    }

    pub fn get_run(&self, run: RunId) -> Option<&RunView> {
        self.get_run_index(run).map(|index| &self.runs[index])
    }

    /// Loads what searches and updates need of each run.
    pub async fn load_runs(&self, cluster: &Arc<Cluster>) -> Result<()> {
        load_readers(cluster, &Vec::from_iter(&self.runs)).await?;
        let runs = self.runs.iter().filter(|run| !run.is_outdated());
        let loads = runs.map(|run| run.load_table(cluster));
        run_concurrently(MAX_CONCURRENT_LOADS, loads.collect()).await.map(drop)
    }
}

/// Returns the segment reader of each of `runs`.
pub(crate) async fn load_readers<'a>(
    cluster: &'a Cluster,
    runs: &[&'a RunView],
) -> Result<Vec<&'a SegmentReader>> {
    if let Some(readers) = runs.iter().map(|run| run.get_reader()).collect() {
        return Ok(readers);
    }
    run_concurrently(32, runs.iter().map(|run| run.load_reader(cluster)).collect()).await
}
