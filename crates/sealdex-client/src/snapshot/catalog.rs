//! The decrypted catalog: every run with its deletion set.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use sealdex_protocol::RunId;
use sealdex_protocol::catalog::Catalog;
use sealdex_replica::CatalogPin;
use sealdex_scheme::keys::{KeywordDigest, Purpose};
use sealdex_text::ANALYZER_VERSION;
use sealdex_transport::Lane;
use sealdex_transport::waits::{WaitReason, begin_wait};

use super::deletions::DeletionDelta;
use super::index_size::IndexSize;
use super::local_shards::Locality;
use super::migration::MigrationState;
use super::run::{MAX_CONCURRENT_LOADS, RunFormat, RunView};
use super::table_store::TableStore;
use crate::cluster::{Cluster, run_blocking, run_concurrently};
use crate::{Error, Result};

/// Counts are estimated from the first shard of this depth. A hash spreads every keyword evenly.
/// A partitioned view has only the first leaf.
const SAMPLE_DEPTH: u8 = 4;

#[derive(Default)]
pub(crate) struct CatalogView {
    pub source: Arc<Catalog>,
    /// Keeps the runs and their contents on the servers. `None` before the first snapshot.
    pub pin: Option<Arc<CatalogPin>>,
    /// The runs of documents.
    pub runs: Vec<RunView>,
    pub row_runs: Vec<RunView>,
    /// The documents of all runs, deleted ones included.
    pub stored_document_count: u64,
    /// The greatest depth of the shard of a run with a segment.
    pub leaf_depth: u8,
    pub(super) migration_state: MigrationState,
    /// The runs from which counts are estimated.
    sample_runs: Arc<[RunView]>,
    sample_depth: u8,
    /// That of the [`Locality`] by which runs are local.
    pub(super) locality_generation: u64,
    is_partitioned: bool,
    local_view: OnceLock<Arc<Self>>,
    is_loaded: AtomicBool,
    run_indexes: HashMap<RunId, usize>,
}

impl CatalogView {
    /// Builds the view of the catalog of `pin`, loading only the deletion deltas that `self` lacks.
    pub(super) async fn advance_to(
        &self,
        cluster: &Arc<Cluster>,
        table_store: &Arc<TableStore>,
        pin: Arc<CatalogPin>,
        locality: &Locality,
    ) -> Result<Self> {
        let source = pin.catalog.clone();
        let runs = source.runs.iter().map(|run| {
            let earlier = self.get_run(run.id).or_else(|| self.find_row_run(run.id));
            RunView::open(cluster, table_store, run, earlier)
        });
        let mut runs = runs.collect::<Result<Vec<_>>>()?;
        let row_runs =
            runs.extract_if(.., |run| run.descriptor.format == RunFormat::Rows).collect();

        let new_versions = (self.source.version + 1..=source.version).rev();
        let loads =
            new_versions.zip(source.deletions.iter().rev()).map(|(version, delta)| async move {
                Ok(cluster
                    .servers
                    .load_payload(Purpose::Deletions, &version.to_le_bytes(), delta, Lane::Large)
                    .await?)
            });
        let deltas: Vec<DeletionDelta> = run_concurrently(16, loads.collect()).await?;
        let run_indexes = runs.iter().map(|view| view.run.id).zip(0..).collect();
        let stored_document_count =
            runs.iter().map(|run| u64::from(run.descriptor.document_count)).sum();
        let leaf_depth = source.iter_segment_runs().map(|run| run.shard.depth).max().unwrap_or(0);
        let formats = runs.iter().map(|run| run.descriptor.format);
        let migration_state = MigrationState {
            min_analyzer_version: formats
                .map(RunFormat::get_min_analyzer)
                .fold(ANALYZER_VERSION, u8::min),
            has_previous_runs: !runs.iter().all(RunView::has_current_format),
        };
        let mut view = Self {
            migration_state,
            source,
            pin: Some(pin),
            runs,
            row_runs,
            stored_document_count,
            leaf_depth,
            run_indexes,
            ..Self::default()
        };
        view.set_locality(locality);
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

    /// Returns this view with the local runs of `locality`.
    pub(super) fn apply_locality(self: Arc<Self>, locality: &Locality) -> Arc<Self> {
        if self.locality_generation >= locality.generation {
            return self;
        }
        let mut view = Self {
            source: self.source.clone(),
            pin: self.pin.clone(),
            runs: self.runs.clone(),
            row_runs: self.row_runs.clone(),
            stored_document_count: self.stored_document_count,
            leaf_depth: self.leaf_depth,
            migration_state: self.migration_state,
            run_indexes: self.run_indexes.clone(),
            ..Self::default()
        };
        view.set_locality(locality);
        Arc::new(view)
    }

    fn set_locality(&mut self, locality: &Locality) {
        self.runs.iter_mut().for_each(|run| locality.apply_to_run(run));
        self.locality_generation = locality.generation;
        self.is_partitioned = !self.runs.iter().all(RunView::is_local);
        self.is_loaded = self.runs.iter().all(RunView::is_loaded).into();
        self.sample_depth = if self.is_partitioned { u8::MAX } else { SAMPLE_DEPTH };
        let sampled = self.runs.iter().filter(|RunView { run, .. }| {
            run.has_segment()
                && run.shard.prefix >> run.shard.depth.saturating_sub(self.sample_depth) == 0
        });
        self.sample_runs = sampled.cloned().collect();
    }

    /// Returns a view that has only the loaded local `runs`, and the estimates of this loaded one.
    pub fn create_subset(&self, runs: Vec<RunView>) -> Self {
        Self {
            run_indexes: runs.iter().map(|view| view.run.id).zip(0..).collect(),
            runs,
            source: self.source.clone(),
            pin: self.pin.clone(),
            stored_document_count: self.stored_document_count,
            sample_runs: self.sample_runs.clone(),
            sample_depth: self.sample_depth,
            is_loaded: true.into(),
            ..Self::default()
        }
    }

    /// Returns this loaded view for a reader that needs no file, or whose scan keeps the files.
    pub fn remove_pin(&self) -> Arc<Self> {
        Arc::new(Self { pin: None, ..self.create_subset(self.runs.clone()) })
    }

    /// Returns the subset with the local runs of this loaded view.
    pub fn get_local_view(self: &Arc<Self>) -> &Arc<Self> {
        let list_local = || self.runs.iter().filter(|run| run.is_local()).cloned().collect();
        match self.is_partitioned {
            true => self.local_view.get_or_init(|| self.create_subset(list_local()).into()),
            false => self,
        }
    }

    /// Whether some run is not local. The runs without a segment always are, and so are those whose
    /// shard has the prefix 0.
    pub fn is_partitioned(&self) -> bool {
        self.is_partitioned
    }

    /// Estimates the documents with `keyword` in all segments, which must be loaded.
    pub fn estimate_count(&self, keyword: KeywordDigest) -> u64 {
        let runs = self.sample_runs.iter();
        runs.map(|run| {
            u64::from(run.get_index().resident.estimate_count(keyword))
                << run.run.shard.depth.min(self.sample_depth)
        })
        .sum()
    }

    /// Whether some of the sampled segments, which must be loaded, have a resident list of `keyword`,
    /// and none stores one.
    pub fn is_resident(&self, keyword: KeywordDigest) -> bool {
        let mut indexes = self.sample_runs.iter().map(|run| &run.get_index().resident);
        indexes.clone().any(|index| index.has_list(keyword))
            && indexes.all(|index| index.has_list(keyword) || !index.is_stored(keyword))
    }

    /// Estimates the size of all tables and indexes from the loaded ones, if there are any.
    pub fn estimate_index_size(&self) -> Option<IndexSize> {
        let (mut table_bytes, mut loaded, mut unloaded) = (0, Vec::new(), Vec::new());
        for view in self.runs.iter().filter(|view| view.run.has_segment()) {
            table_bytes += view.descriptor.format.get_table_bytes().unwrap_or(0);
            let pair_count = view.descriptor.pair_count;
            match view.get_resident_index() {
                Some(_) => loaded.push((pair_count, view.get_index().stored_bytes as u64)),
                None => unloaded.push(pair_count),
            }
        }
        let is_empty = unloaded.is_empty() && self.is_loaded();
        IndexSize::estimate(table_bytes, loaded, &unloaded)
            .or(is_empty.then_some(IndexSize { min_bytes: 0, max_bytes: 0 }))
    }

    pub fn get_run_index(&self, run: RunId) -> Option<usize> {
        self.run_indexes.get(&run).copied()
    }

    pub fn get_run(&self, run: RunId) -> Option<&RunView> {
        self.get_run_index(run).map(|index| &self.runs[index])
    }

    pub fn find_row_run(&self, run: RunId) -> Option<&RunView> {
        self.row_runs.iter().find(|view| view.run.id == run)
    }

    /// Whether every table and local index is loaded. The view that precedes the first snapshot is not loaded.
    pub fn is_loaded(&self) -> bool {
        self.is_loaded.load(Ordering::Acquire)
    }

    /// Loads the table of each run, and the index of each local one.
    pub async fn load_runs(&self, cluster: &Arc<Cluster>) -> Result<()> {
        let runs = self.runs.iter().filter(|run| !run.is_loaded() && !run.is_outdated());
        let loads = runs.map(|run| run.load_local_parts(cluster));
        let _wait = begin_wait(WaitReason::IndexLoad);
        run_concurrently(MAX_CONCURRENT_LOADS, loads.collect()).await?;
        let outdated_count = self.runs.iter().filter(|run| run.is_outdated()).count();
        if outdated_count > 0 {
            return Err(Error::Unavailable {
                reason: format!(
                    "the index is being rebuilt after an upgrade, and {outdated_count} of {} segments remain",
                    self.runs.len()
                ),
            });
        }
        self.is_loaded.store(true, Ordering::Release);
        Ok(())
    }
}
