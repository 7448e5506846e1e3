//! The indexer, a role of every client: it seals the tail, merges runs and rebuilds lost segments.
//!
//! Clients claim tasks through sessions only to avoid duplicate work. Correctness rests on the
//! compare-and-swap in [`publish`].

mod build;
mod collection;
mod compact;
mod deferred_segments;
mod footprint;
mod import;
mod last_seal;
mod marking;
mod merge_passes;
mod packing;
mod policy;
mod publish;
mod purge;
mod purge_schedule;
mod rebalancing;
mod rebuild;
mod reencryption;
mod relocation;
mod resident_set;
mod resident_setting;
mod row_runs;
mod run_data;
mod scheduler;
mod seal;
mod seal_schedule;
mod tasks;
mod vocabulary;
mod watchdog;
mod workers;
mod write_load;

use std::sync::Arc;
use std::time::Duration;

use footprint::InputSize;
pub(crate) use import::get_bucket;
pub(crate) use import::lines::{DoneLines, LineState};
pub use import::{BatchImporter, EncodedDocuments, Importer, KeptLabels};
pub(crate) use policy::MergePlan;
use policy::RunSummary;
use sealdex_protocol::RunId;
use sealdex_transport::runtimes::get_bulk_runtime;
use tokio::sync::Semaphore;
pub(crate) use vocabulary::check_build_memory;
pub use watchdog::StalledTask;

use crate::cluster::{Cluster, retry_operation};
use crate::holds::CoverageCache;
use crate::jobs::maintain_jobs;
use crate::packs::PackSizeCache;
use crate::snapshot::{CatalogView, PurgePoint, RunView, Snapshots};
use crate::{Error, IndexerConfig, MemoryReservation, Result};

const FAILURE_BACKOFF: Duration = Duration::from_secs(1);

pub(crate) struct Indexer {
    cluster: Arc<Cluster>,
    snapshots: Arc<Snapshots>,
    pub config: IndexerConfig,
    pub hold_coverage: CoverageCache,
    pack_sizes: PackSizeCache,
    workers: workers::BuildWorkers,
    resident_set: resident_setting::ResidentSetting,
    last_seal: last_seal::LastSeal,
    write_load: write_load::WriteLoad,
    claim_delay: seal_schedule::ClaimDelay,
    pub watchdog: watchdog::Watchdog,
    /// Bound the concurrent merges and rebuilds: the small ones, and the large ones.
    merge_permits: [Arc<Semaphore>; 2],
}

impl Indexer {
    pub fn start(snapshots: Arc<Snapshots>, config: IndexerConfig) -> Result<Arc<Self>> {
        if config.purge_deadline_seconds == 0 {
            return Err(Error::from_input("purge_deadline_seconds", "must be at least 1"));
        }
        if config.max_stored_list_documents == 0 {
            return Err(Error::from_input("max_stored_list_documents", "must be at least 1"));
        }
        if config.rebalancing_bytes_per_second == 0 {
            return Err(Error::from_input("rebalancing_bytes_per_second", "must be at least 1"));
        }
        let indexer = Arc::new(Self {
            cluster: snapshots.cluster.clone(),
            config,
            workers: workers::BuildWorkers::new(&snapshots.cluster.memory)?,
            snapshots,
            resident_set: resident_setting::ResidentSetting::default(),
            last_seal: last_seal::LastSeal::default(),
            write_load: write_load::WriteLoad::default(),
            claim_delay: seal_schedule::ClaimDelay::default(),
            hold_coverage: CoverageCache::default(),
            pack_sizes: PackSizeCache::default(),
            watchdog: watchdog::Watchdog::default(),
            merge_permits: [3, 2].map(|count| Arc::new(Semaphore::new(count))),
        });
        indexer.cluster.spawn_task(maintain_jobs(indexer.cluster.clone(), indexer.config.clone()));
        if indexer.config.enabled {
            indexer.cluster.spawn_task(indexer.clone().schedule_tasks());
            let context = &indexer.cluster.context;
            context.spawn_task_on(get_bulk_runtime(), indexer.clone().run_reencryption());
            context.spawn_task_on(get_bulk_runtime(), indexer.clone().run_packing());
            context.spawn_task_on(get_bulk_runtime(), indexer.clone().run_periodic_collection());
            context.spawn_task_on(get_bulk_runtime(), indexer.clone().run_rebalancing());
        }
        Ok(indexer)
    }

    /// Returns the merges that are due, with a compaction of what precedes `compaction_version`.
    pub fn plan_merges(&self, catalog: &CatalogView, compaction_version: u64) -> Vec<MergePlan> {
        let summaries = self.summarize_runs(catalog, compaction_version);
        // Searches wait for the rewrite of outdated runs, so it precedes every other merge.
        let outdated = summaries.iter().zip(&catalog.runs).filter(|(_, run)| run.is_outdated());
        let rewrites = Vec::from_iter(outdated.map(|(run, _)| MergePlan::from_run(run)));
        if !rewrites.is_empty() {
            return rewrites;
        }
        let max_weight = self.workers.get_max_build_weight();
        let (mut plans, others) = self.plan_deferred_segments(catalog, &summaries);
        let ratios = self.write_load.get_merge_ratios();
        plans.extend(policy::plan_merges(&others, self.count_servers(), max_weight, ratios));
        let runs = summaries.iter().zip(&catalog.runs);
        let outdated = runs.filter(|(_, run)| self.has_outdated_residents(run));
        policy::add_routine_rewrites(&mut plans, outdated.map(|(run, _)| run));
        plans
    }

    fn summarize_runs(&self, catalog: &CatalogView, compaction_version: u64) -> Vec<RunSummary> {
        let seal_version = self.last_seal.record_catalog(catalog);
        let summaries =
            catalog.runs.iter().map(|view @ RunView { run, descriptor, deleted_count, .. }| {
                let (stored, deleted) =
                    (u64::from(descriptor.document_count), u64::from(*deleted_count));
                let needs_compaction = descriptor.purged.version < compaction_version;
                let position = policy::get_shard_position(run.shard);
                let is_overdue = self.is_overdue(descriptor.purged.unix_seconds, position);
                let may_have_garbage =
                    || deleted > 0 || last_seal::may_have_deletions(catalog, view, seal_version);
                RunSummary {
                    id: run.id,
                    shard: run.shard,
                    weight: policy::get_weight(stored, descriptor.count_weighted_pairs())
                        * (stored - deleted)
                        / stored,
                    needs_rewrite: deleted * 4 > stored
                        || !view.has_current_format()
                        || view.may_have_unpacked_contents()
                        || view.needs_field_labels(&self.cluster)
                        || ((is_overdue || needs_compaction) && may_have_garbage()),
                    needs_compaction,
                }
            });
        summaries.collect()
    }

    /// Whether garbage from `unix_seconds` must be removed from the shard at `shard_position`.
    fn is_overdue(&self, unix_seconds: u64, shard_position: f64) -> bool {
        let deadline_seconds = self.config.purge_deadline_seconds;
        purge_schedule::is_overdue(
            deadline_seconds,
            shard_position,
            unix_seconds,
            get_unix_seconds(),
        )
    }

    pub fn get_job_expiry_seconds(&self) -> u64 {
        self.config.job_expiry_seconds
    }

    pub async fn load_latest_catalog(&self) -> Result<Arc<CatalogView>> {
        retry_operation(|| async {
            self.cluster.run_barrier().await?;
            self.snapshots.load_catalog().await
        })
        .await
    }

    /// Waits for the memory to build runs from an input of `size`. A task calls this before it
    /// holds anything for which another may wait.
    async fn reserve_build_memory(&self, size: InputSize) -> MemoryReservation {
        self.cluster
            .memory
            .get_background_account()
            .reserve(size.estimate_build_memory(self.get_segment_buffer_bytes()) as usize)
            .await
    }

    /// Like [`Self::reserve_build_memory`] for `runs`. Small merges must not wait for large ones,
    /// and only their permits bound them.
    async fn reserve_merge_memory(&self, runs: &[RunId]) -> Result<Option<MemoryReservation>> {
        let catalog = self.snapshots.load_catalog().await?;
        let inputs = runs.iter().filter_map(|&id| catalog.get_run(id));
        let size: InputSize = inputs.map(InputSize::from_run).sum();
        if size.weight <= workers::compute_unreserved_weight(self.workers.get_max_build_weight()) {
            return Ok(None);
        }
        Ok(Some(self.reserve_build_memory(size).await))
    }

    /// Returns the memory of the records of the largest run, which a scan holds at once.
    pub fn estimate_scan_memory(&self) -> usize {
        let catalog = self.snapshots.get_cached_catalog();
        let sizes = catalog.runs.iter().map(InputSize::from_run);
        sizes.map(InputSize::estimate_record_memory).max().unwrap_or(0) as usize
    }

    /// Runs `work`, and cancels it if it makes no progress.
    fn watch_task<T>(
        &self,
        task: &'static str,
        work: impl Future<Output = Result<T>>,
    ) -> impl Future<Output = Result<T>> {
        self.watchdog.watch_task(task, || self.workers.is_building(), work)
    }

    fn count_servers(&self) -> usize {
        self.cluster
            .get_membership()
            .members
            .iter()
            .filter(|member| member.state.is_target())
            .count()
    }

    /// Whether builds and transfers yield to searches. Without a segment, searches wait for them.
    pub fn is_throttled(&self) -> bool {
        let is_blocking = |run: &RunView| run.is_outdated() || self.is_segment_lost(run);
        self.snapshots.has_recent_search()
            && !self.snapshots.get_cached_catalog().runs.iter().any(is_blocking)
    }

    fn get_merge_permits(&self, weight: u64) -> &Arc<Semaphore> {
        &self.merge_permits[usize::from(weight > workers::MAX_SMALL_WEIGHT)]
    }
}

fn get_purge_point(catalog: &CatalogView) -> PurgePoint {
    PurgePoint { version: catalog.source.version, unix_seconds: get_unix_seconds() }
}

fn get_unix_seconds() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
