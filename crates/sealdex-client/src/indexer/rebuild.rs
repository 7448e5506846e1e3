//! Builds a lost segment again from its run's records.
//!
//! Searches fail until it is stored, and text lists are a large part of a segment of texts. So a large
//! one is first replaced by an interim segment without them, and that by a whole one in a task of its
//! own (`journal/decisions/storage/interim-segments.md`).

use std::sync::Arc;

use sealdex_protocol::catalog::Run;
use sealdex_protocol::command::Task;
use sealdex_protocol::limits::SEGMENT_REPLICAS;
use sealdex_protocol::version::Version;
use sealdex_protocol::{RunId, SegmentId};
use sealdex_replica::Maintenance;
use sealdex_scheme::segment::{is_interim_segment, mark_interim_segment};
use tokio::time::Instant;

use super::Indexer;
use super::build::LocatedRecords;
use super::footprint::InputSize;
use super::policy::MergePlan;
use super::workers::MAX_SMALL_WEIGHT;
use crate::Result;
use crate::cluster::{SessionGuard, run_blocking};
use crate::ownership::preload_runs;
use crate::snapshot::{CatalogView, RunView};

/// An interim segment is built if token streams are at least one in this many bytes of the records.
const MIN_STREAM_SHARE_DIVISOR: usize = 4;

impl Indexer {
    /// Whether `run` lacks its segment or that segment's text lists, so that searches fail.
    pub(super) fn is_segment_lost(&self, run: &RunView) -> bool {
        self.lacks_replica(run) || is_interim_segment(&run.run.segment.id.0)
    }

    fn lacks_replica(&self, run: &RunView) -> bool {
        run.run.has_segment()
            && !run.is_outdated()
            && !self.cluster.servers.has_usable_replica(&run.run.segment)
    }

    /// Returns the run `id` if its rebuild is due. Text lists wait until every segment has a replica.
    fn find_due_run(&self, catalog: &CatalogView, id: RunId) -> Option<RunView> {
        let run = catalog.get_run(id).filter(|run| self.is_segment_lost(run))?;
        let must_wait =
            !self.lacks_replica(run) && catalog.runs.iter().any(|other| self.lacks_replica(other));
        (!must_wait).then(|| run.clone())
    }

    /// Builds a new segment for a run from its records. Its ordinals and deletion set stay valid.
    /// Returns `false` if another client has claimed the run, or it needs none.
    ///
    /// A run that is too heavy for this client's memory is merged into several instead.
    pub async fn rebuild_segment(&self, id: RunId) -> Result<bool> {
        let Some(run) = self.find_due_run(&*self.snapshots.load_catalog().await?, id) else {
            return Ok(false);
        };
        let (InputSize { weight, document_count, .. }, depth) =
            (InputSize::from_run(&run), run.run.shard.depth);
        drop(run);
        if document_count > 1 && weight > self.workers.get_max_build_weight() {
            let plan =
                MergePlan { inputs: vec![id], depth, weight, is_purge: false, is_paced: false };
            return self.merge_runs(&plan).await;
        }
        let _memory = self.reserve_merge_memory(&[id]).await?;
        let Some(session) = self.cluster.log.claim_task(Task::Rebuild(id)).await? else {
            return Ok(false);
        };
        let Some(run) = self.find_due_run(&*self.load_latest_catalog().await?, id) else {
            return Ok(false);
        };
        self.watch_task("rebuild", self.replace_segment(&session, &run)).await.map(|()| true)
    }

    pub async fn replace_segment(&self, session: &SessionGuard, view: &RunView) -> Result<()> {
        let RunView { run, descriptor, .. } = view;
        let start_time = Instant::now();
        let records = LocatedRecords(view.read_records(&self.cluster).await?);
        let (has_text, records) =
            run_blocking(usize::MAX, move || (has_much_text(&records), records)).await?;
        let read_time = start_time.elapsed();
        let (is_lost, is_large) =
            (self.lacks_replica(view), descriptor.pair_count > MAX_SMALL_WEIGHT);
        let is_interim = is_lost && is_large && has_text && self.cluster.has_version(Version::V11);
        let mut id = SegmentId::generate();
        if is_interim {
            mark_interim_segment(&mut id.0);
        }
        let key_epoch = descriptor.get_key_epoch();
        let (pair_count, shard) = (descriptor.count_weighted_pairs(), run.shard);
        let built = self
            .build_segment(session.id, (run.id, key_epoch), (id, shard), records, pair_count)
            .await?;
        let build_time = start_time.elapsed() - read_time;
        // Searches wait for a large upload, so servers make the other replicas afterwards.
        let replica_count = if is_large { 1 } else { SEGMENT_REPLICAS };
        let segment = self.upload_segment(session.id, shard, built, replica_count).await?;
        let (upload_time, bytes) = (start_time.elapsed() - read_time - build_time, segment.length);
        if !is_lost {
            let replacement = Run { segment: segment.clone(), ..Run::clone(run) };
            preload_runs(&self.snapshots, vec![(Arc::new(replacement), key_epoch)]).await;
        }
        let command =
            Maintenance::ReplaceSegment { session: session.id, previous: run.segment.id, segment };
        self.cluster.propose_command(command).await??;
        tracing::info!(
            is_interim,
            bytes,
            ?read_time,
            ?build_time,
            ?upload_time,
            "rebuilt a segment"
        );
        Ok(())
    }
}

fn has_much_text(LocatedRecords(records): &LocatedRecords) -> bool {
    let (mut stream_bytes, mut record_bytes) = (0, 0);
    for (hashed, _) in records {
        stream_bytes += hashed.record.get_details().map_or(0, |details| details.stream.len());
        record_bytes += hashed.record.0.len();
    }
    stream_bytes * MIN_STREAM_SHARE_DIVISOR >= record_bytes
}
