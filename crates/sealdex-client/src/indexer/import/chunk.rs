//! Builds and publishes the spooled records of an import.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use rand::seq::SliceRandom;
use sealdex_protocol::Shard;
use sealdex_protocol::command::Task;

use super::content_uploader::ContentUploader;
use super::job::ImportJob;
use super::label_keeper::LabelKeeper;
use super::lines::{PendingLines, PendingPart};
use super::plan::{Part, plan_parts};
use super::spool::Spool;
use crate::cluster::run_blocking;
use crate::containers::CopiedPart;
use crate::indexer::Indexer;
use crate::indexer::build::BuildTarget;
use crate::packs::select_uploads;
use crate::snapshot::HashedRecord;
use crate::update::Uploaded;
use crate::{Error, Result};

/// Each reserves its memory, which allows fewer large ones.
const MAX_CONCURRENT_PARTS: usize = 8;
const MAX_CONCURRENT_SPILL_READS: usize = 8;
const MAX_WARNINGS: usize = 100;
const MAX_PART_ATTEMPTS: usize = 3;
/// How often a part waits for containers that requests are changing. It has built nothing then.
const MAX_CONTAINER_WAITS: usize = 64;

/// The records that fitted in the spool.
pub(super) struct Chunk {
    pub indexer: Arc<Indexer>,
    pub import: Arc<ImportJob>,
    pub spool: Arc<Spool>,
    pub contents: ContentUploader,
    /// The contents that were uploaded before they were added.
    pub streamed: Vec<Uploaded>,
    /// Whether the import has other chunks.
    pub is_bulk: bool,
    pub lines: PendingLines,
}

impl Chunk {
    pub async fn publish_parts(self) -> Result<()> {
        let catalog = self.indexer.load_latest_catalog().await?;
        let runs = self.indexer.summarize_runs(&catalog, 0);
        drop(catalog);
        let server_count = self.indexer.count_servers();
        let max_weight = self.indexer.workers.get_max_build_weight();
        let mut parts =
            plan_parts(&self.spool.bucket_sizes, &runs, server_count, self.is_bulk, max_weight);
        // In shard order, concurrent imports would all upload to the same servers at once.
        parts.shuffle(&mut rand::rng());
        let imports = Vec::from_iter(parts.iter().map(|part| self.import_part(part)));
        let mut results = futures::stream::iter(imports).buffer_unordered(MAX_CONCURRENT_PARTS);
        while let Some(result) = results.next().await {
            result?;
        }
        Ok(())
    }

    async fn import_part(&self, part: &Part) -> Result<()> {
        let upload_bytes =
            part.size.estimate_upload_memory(self.indexer.get_segment_buffer_bytes());
        let (mut attempt, mut wait_count) = (1, 0);
        loop {
            let mut memory = self.indexer.reserve_build_memory(part.size).await;
            // The next part is built while this one is uploaded.
            let build_memory = Some(Arc::new(memory.split_off(upload_bytes as usize)));
            let target = BuildTarget { build_memory, ..part.target.clone() };
            let build = self.build_and_publish(part, target, attempt == MAX_PART_ATTEMPTS);
            match self.indexer.watch_task("import", build).await {
                Err(Error::Unavailable { reason }) if attempt < MAX_PART_ATTEMPTS => {
                    tracing::warn!(reason, attempt, "failed to import a part");
                    attempt += 1;
                }
                Err(error) => return Err(error),
                Ok(busy_ids) if busy_ids.is_empty() => return Ok(()),
                Ok(busy_ids) if wait_count == MAX_CONTAINER_WAITS => {
                    return Err(Error::from_busy_container(&busy_ids[0]));
                }
                Ok(busy_ids) => {
                    drop(memory);
                    wait_count += 1;
                    Box::pin(self.import.client.wait_for_containers(&busy_ids)).await?;
                }
            }
        }
    }

    /// Returns the IDs of the containers whose changes keep it from publishing `part`.
    async fn build_and_publish(
        &self,
        part: &Part,
        target: BuildTarget,
        is_last_attempt: bool,
    ) -> Result<Vec<String>> {
        let cluster = &self.indexer.cluster;
        cluster.run_barrier().await?;
        if self.import.fence.is_superseded().await? {
            return Ok(Vec::new());
        }
        let session = cluster.open_session(Task::Import).await?;
        let spills = self.read_spills(part).await?;
        let content_check = self.import.content_check.get().cloned();
        let (hashes, mut records) = run_blocking(part.size.record_bytes as usize, move || {
            let mut records = Vec::from_iter(spills.into_iter().flatten());
            if let Some(check) = content_check {
                check.retain_valid(&mut records, |new| Some((new.hash, &new.record)))?;
            }
            // The stable sort keeps the last duplicate of an ID in front of the others.
            records.reverse();
            records.sort_by_key(|record| record.hash);
            records.dedup_by_key(|record| record.hash);
            Ok::<_, Error>((records.iter().map(|record| record.hash).collect(), records))
        })
        .await??;
        if records.is_empty() {
            return Ok(Vec::new());
        }
        let (first, last) = (records[0].hash.0, records[records.len() - 1].hash.0);
        let common_depth = (first ^ last).leading_zeros() as u8;
        let shard = Shard::from_hash(first, common_depth.min(part.target.depth));
        let source = self.import.kept_labels.get().cloned();
        let mut label_keeper =
            source.map(|source| LabelKeeper::new(self.import.client.clone(), source, shard));
        // Continuous changes of protected labels or containers would otherwise invalidate every build.
        let excludes_conditional_updates = is_last_attempt
            && (label_keeper.is_some() || self.import.load_holds()?.requires_guards());
        if excludes_conditional_updates {
            self.indexer.order_after_conditional_updates(session.id, &records).await?;
        }
        let catalog = self.indexer.load_latest_catalog().await?;
        let lines = records.clone();
        let hashed = records.iter_mut().map(|new| (new.hash, &mut new.record));
        self.import.remove_deleted_contents(hashed.collect()).await?;
        if let Some(keeper) = &mut label_keeper {
            keeper.add_labels(&catalog, &mut records).await?;
        }
        let job = (self.import.owner, self.import.list_hold_exemptions());
        let client = &self.import.client;
        let protected = label_keeper.as_ref().map(LabelKeeper::get_protected_labels);
        let copy = client.copy_imported_records(&mut records, job, protected, is_last_attempt);
        let CopiedPart { containers, skipped, missing_labels, mut busy_ids } =
            Box::pin(copy).await?;
        // The last attempt excludes label changes, and the earlier ones have made these.
        if let Some(protected) = protected
            && busy_ids.is_empty()
            && !missing_labels.is_empty()
            && !is_last_attempt
        {
            busy_ids = Box::pin(client.add_protected_labels(missing_labels, protected)).await?;
        }
        if !busy_ids.is_empty() {
            return Ok(busy_ids);
        }
        let (skipped, warnings): (Vec<_>, Vec<_>) = skipped.into_iter().unzip();
        self.import.load_holds()?.keep_held_analyses(cluster, &catalog, &mut records).await?;
        drop(catalog);
        let (line_versions, records) = run_blocking(64 * records.len(), move || {
            // Most records are the same allocation, which is then not read.
            let changed = lines.iter().zip(&records).filter(|(line, new)| {
                let [line_bytes, new_bytes] = [line, new].map(|hashed| &hashed.record.0[..]);
                !std::ptr::eq(line_bytes, new_bytes) && line_bytes != new_bytes
            });
            let versions = changed.map(|(line, _)| (line.hash, line.record.compute_version_id()));
            (versions.collect(), records)
        })
        .await?;
        let mut pending = self
            .indexer
            .prepare_new_versions(session, hashes, (records, &Default::default()), Some(target))
            .await?;
        let records = pending.runs.iter().flat_map(|run| &run.records).map(|new| &new.record);
        let streamed = self.streamed.iter().flat_map(|stored| &stored.packs);
        pending.contents.packs.extend(select_uploads(records, streamed));
        pending.contents.sessions.extend(self.contents.get_session());
        pending.label_keeper = label_keeper;
        pending.replaced_containers = containers;
        pending.excludes_conditional_updates = excludes_conditional_updates;
        let buckets = part.buckets.start as u8..=(part.buckets.end - 1) as u8;
        pending.import = Some((
            self.import.clone(),
            PendingPart { buckets, lines: self.lines, line_versions, skipped },
        ));
        self.indexer.publish_runs(pending).await?;
        let mut all_warnings = self.import.warnings.lock();
        let free_count = MAX_WARNINGS.saturating_sub(all_warnings.len());
        all_warnings.extend(warnings.into_iter().take(free_count));
        Ok(Vec::new())
    }

    /// Returns the part's records for each spill.
    async fn read_spills(&self, part: &Part) -> Result<Vec<Vec<HashedRecord>>> {
        let reads = Vec::from_iter((0..self.spool.count_spills()).map(|spill_index| {
            let (spool, buckets) = (self.spool.clone(), part.buckets.clone());
            async move {
                run_blocking(usize::MAX, move || spool.read_records(spill_index, buckets)).await?
            }
        }));
        futures::stream::iter(reads).buffered(MAX_CONCURRENT_SPILL_READS).try_collect().await
    }
}
