//! Builds runs: uploads their records, then builds and uploads their segments.

use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt};
use itertools::izip;
use rand::seq::SliceRandom;
use rayon::prelude::*;
use sealdex_protocol::catalog::SegmentLayout;
use sealdex_protocol::command::Upload;
use sealdex_protocol::limits::SEGMENT_REPLICAS;
use sealdex_protocol::version::Version;
use sealdex_protocol::{ObjectId, RunId, SegmentId, SessionId, Shard};
use sealdex_scheme::keys::DocumentHash;
use sealdex_scheme::segment::{
    BuildOptions, LabelBound, PreparedSegment, SegmentSource, SourceText, SpillOptions, Vocabulary,
};
use sealdex_storage::SegmentFile;
use sealdex_text::DocumentDate;
use tokio::sync::SemaphorePermit;

use super::run_data::{RunData, serialize_records};
use super::vocabulary::{MIN_TASK_RECORDS, WeighedShard, split_into_shards};
use super::{Indexer, policy};
use crate::cluster::{Extents, ObjectWriter, retry_operation, run_blocking};
use crate::snapshot::{
    CatalogView, DateStamp, HashedRecord, PurgePoint, RecordLocation, RunDescriptor, RunFormat,
    RunTable, UpdatedDates,
};
use crate::{MemoryReservation, Result};

const MAX_CONCURRENT_RUNS: usize = 10;
/// Below the root, runs stay without a segment only up to this many times `min_segment_pairs` in all.
const MAX_MEMORY_INDEX_FACTOR: u64 = 8;

/// A run whose files are stored, but which is not in the catalog yet.
pub(super) struct BuiltRun {
    pub id: RunId,
    pub shard: Shard,
    pub descriptor: RunDescriptor,
    pub segment: SegmentLayout,
    /// By ordinal.
    pub records: Vec<HashedRecord>,
    /// The other inputs of its table, by ordinal.
    pub table_entries: Vec<(RecordLocation, DateStamp)>,
    /// Every object that the run references.
    pub objects: Vec<ObjectId>,
    /// The new ones among them.
    pub uploads: Vec<Upload>,
}

/// The least depth of the runs of a build.
#[derive(Clone)]
pub(super) struct BuildTarget {
    pub depth: u8,
    /// The weight of the whole seal, merge or import, of which the build may be one pass or part.
    pub task_weight: u64,
    /// Released when only the uploads of the segments remain.
    pub build_memory: Option<Arc<MemoryReservation>>,
    /// Ignored if the records are too heavy for one run.
    pub segment: SegmentMode,
}

/// Whether the publication of a run waits for its segment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SegmentMode {
    Awaited,
    /// The segment is omitted if it fails, or once the tail is almost full.
    AwaitedUnlessLate,
    Omitted,
}

impl BuildTarget {
    pub fn new(depth: u8, task_weight: u64) -> Self {
        Self { depth, task_weight, build_memory: None, segment: SegmentMode::Awaited }
    }
}

/// A segment that awaits its upload.
pub(super) struct BuiltSegment<'a> {
    id: SegmentId,
    weight: u64,
    file: SegmentFile,
    /// Covers the part of `file` that is in memory.
    _memory: Option<SemaphorePermit<'a>>,
}

/// The records of a run with their locations, by ordinal.
pub(super) struct LocatedRecords(pub Vec<(HashedRecord, RecordLocation)>);

impl SegmentSource for LocatedRecords {
    fn document_count(&self) -> u32 {
        self.0.len() as u32
    }

    fn get_keywords(&self, ordinal: u32) -> impl Iterator<Item = &[u8]> {
        self.0[ordinal as usize].0.record.get_header().iter_keywords()
    }

    fn visit_field_labels(&self, ordinal: u32, visit: &mut dyn FnMut(&str)) {
        self.0[ordinal as usize].0.record.visit_field_labels(visit);
    }

    fn get_label_bound(&self, ordinal: u32) -> LabelBound {
        self.0[ordinal as usize].0.record.get_label_bound()
    }

    fn get_text(&self, ordinal: u32) -> Option<SourceText<'_>> {
        let details = self.0[ordinal as usize].0.record.get_details()?;
        let mut own_days = Vec::from_iter(details.dates.iter().map(|date| date.get_day()));
        let file_dates = details.fields.dates.iter().copied().map(DocumentDate::from);
        let mut file_days = Vec::from_iter(file_dates.map(|date| date.get_day()));
        // A query for either kind also matches the first date, and one for file dates the own ones.
        if file_days == own_days {
            file_days.clear();
        }
        if own_days.len() == 1 {
            own_days.clear();
        }
        Some(SourceText {
            word_count: details.word_count,
            stream: details.stream,
            own_days,
            file_days,
        })
    }
}

pub(super) fn count_weighted_pairs<'a>(records: impl IntoIterator<Item = &'a HashedRecord>) -> u64 {
    records.into_iter().map(|hashed| hashed.record.count_weighted_pairs()).sum()
}

impl Indexer {
    /// Builds one run for each shard at `target.depth` that has any of the ascending `records`, or
    /// several deeper ones if its build would exceed this client's memory. Their large contents must
    /// be in packs.
    pub(super) async fn build_runs(
        &self,
        session: SessionId,
        records: Vec<HashedRecord>,
        target: BuildTarget,
        purged: PurgePoint,
    ) -> Result<Vec<BuiltRun>> {
        self.build_updated_runs(session, (records, &UpdatedDates::default()), target, purged).await
    }

    /// Like [`Self::build_runs`], for records that the updates of `updated` may have written.
    pub(super) async fn build_updated_runs(
        &self,
        session: SessionId,
        (mut records, updated): (Vec<HashedRecord>, &UpdatedDates),
        BuildTarget { depth, task_weight, build_memory, segment }: BuildTarget,
        purged: PurgePoint,
    ) -> Result<Vec<BuiltRun>> {
        let max_weight = self.workers.get_max_build_weight();
        let runs = self.run_build(session, task_weight, move || {
            let upgrades = records.par_iter_mut().with_min_len(MIN_TASK_RECORDS);
            upgrades.for_each(|hashed| hashed.record = hashed.record.upgrade());
            let record_bytes: usize = records.iter().map(|hashed| hashed.record.0.len()).sum();
            let shards = split_into_shards(&records, depth, max_weight);
            let pair_count: u64 = shards.iter().map(|(shard, _)| shard.pair_count).sum();
            let size =
                policy::get_index_size(records.len() as u64, pair_count, record_bytes as u64);
            let runs = shards.iter().map(|(_, records)| records.to_vec());
            (Vec::from_iter(runs), Vec::from_iter(shards.iter().map(|(shard, _)| *shard)), size)
        });
        let (runs, shards, size) = runs.await?;
        // What is too heavy for one build would not fit as indexes in memory either.
        let is_split =
            task_weight > max_weight || shards.iter().any(|weighed| weighed.shard.depth > depth);
        let mode = match is_split {
            true => SegmentMode::Awaited,
            false if self.needs_segments(size, depth).await? => segment,
            false => SegmentMode::Omitted,
        };
        let mut runs = Vec::from_iter(shards.into_iter().zip(runs));
        // In shard order, concurrent imports would all upload to the same servers at once.
        runs.shuffle(&mut rand::rng());
        let builds = runs.into_iter().map(move |(shard, run)| {
            let build_memory = build_memory.clone();
            self.build_run(session, shard, (run, updated), purged, mode, build_memory)
        });
        // Unordered, so that one slow replica group does not hold up the builds behind it.
        futures::stream::iter(Vec::from_iter(builds))
            .buffer_unordered(MAX_CONCURRENT_RUNS)
            .try_collect()
            .await
    }

    /// Runs `build` on the threads that suit the task of `session` and its `weight`.
    async fn run_build<T: Send + 'static>(
        &self,
        session: SessionId,
        weight: u64,
        build: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let is_seal = self.cluster.read_state(|state| state.iter_seals().any(|id| id == session));
        self.workers.run_build(weight, is_seal, self.is_throttled(), build).await
    }

    /// Whether new runs at `depth` with `pair_count` pairs in all get segments. A small segment
    /// would cost every search its tokens, and show which keywords its few documents have.
    async fn needs_segments(&self, pair_count: u64, depth: u8) -> Result<bool> {
        let min_pair_count = self.config.min_segment_pairs;
        if pair_count >= min_pair_count || depth == 0 {
            return Ok(pair_count >= min_pair_count);
        }
        let catalog = self.snapshots.load_catalog().await?;
        let in_memory = catalog.runs.iter().filter(|run| !run.run.has_segment());
        let memory_pair_count: u64 = in_memory.map(|run| run.descriptor.pair_count).sum();
        Ok(memory_pair_count + pair_count > min_pair_count.saturating_mul(MAX_MEMORY_INDEX_FACTOR))
    }

    async fn build_run(
        &self,
        session: SessionId,
        WeighedShard { shard, pair_count, weighted_pair_count }: WeighedShard,
        (records, updated): (Vec<HashedRecord>, &UpdatedDates),
        purged: PurgePoint,
        mode: SegmentMode,
        build_memory: Option<Arc<MemoryReservation>>,
    ) -> Result<BuiltRun> {
        self.cluster.check_record_versions(records.iter().map(|hashed| &hashed.record))?;
        let (id, document_count) = (RunId::generate(), records.len() as u32);
        let key_epoch = self.cluster.keys.get_data_keys().current.get_epoch();
        // A merge may remove a run before its table is read.
        let (date_stamps, max_stamp) = retry_operation(|| async {
            let catalog = self.load_latest_catalog().await?;
            let stamps = catalog.list_date_stamps(&self.cluster, &records, updated).await?;
            Ok((stamps, self.get_max_date_stamp(&catalog)))
        })
        .await?;
        let stamps = (date_stamps.clone(), max_stamp);
        let weight = policy::get_weight(document_count.into(), weighted_pair_count);
        let serialize = move || serialize_records(records, stamps, key_epoch, weighted_pair_count);
        let RunData { parts, content_table, sections, located, min_analyzer_version, mut objects } =
            self.run_build(session, weight, serialize).await?;
        let located = LocatedRecords(located);
        let records = Vec::from_iter(located.0.iter().map(|(record, _)| record.clone()));
        let record_bytes = records.iter().map(|hashed| hashed.record.0.len() as u64).sum();
        let locations = located.0.iter().map(|&(_, location)| location);
        let table_entries = locations.zip(date_stamps).collect();
        let write_data = async move {
            let mut writer = ObjectWriter::new(&self.cluster.servers, session);
            let mut data = Extents::default();
            for part in parts {
                data.append_extents(writer.append_bytes(&part).await?);
                tokio::task::yield_now().await;
            }
            Ok((data, writer.append_bytes(&content_table).await?, writer.finish_uploads().await?))
        };
        let build_segment = async move {
            if mode == SegmentMode::Omitted {
                return Ok(None);
            }
            let (run, segment) = ((id, key_epoch), (SegmentId::generate(), shard));
            self.build_segment(session, run, segment, located, weighted_pair_count).await.map(Some)
        };
        // The memory is released when both of these have been dropped.
        let (data_memory, segment_memory) = (build_memory.clone(), build_memory);
        let write_data = write_data.inspect(|_: &Result<_>| drop(data_memory));
        let write_segment = async move {
            let built = build_segment.await?;
            drop(segment_memory);
            match built {
                Some(built) => self.upload_segment(session, shard, built, SEGMENT_REPLICAS).await,
                None => Ok(SegmentLayout::ABSENT),
            }
        };
        let write_segment = async move {
            if mode != SegmentMode::AwaitedUnlessLate {
                return write_segment.await;
            }
            let result = tokio::select! {
                biased;
                () = self.wait_for_almost_full_tail() => Ok(SegmentLayout::ABSENT),
                result = write_segment => result,
            };
            let result = result.inspect_err(|error| tracing::warn!(%error, "deferred a segment"));
            Ok(result.unwrap_or(SegmentLayout::ABSENT))
        };
        let ((data, content_table, uploads), segment) =
            tokio::try_join!(write_data, write_segment)?;
        let has_unpacked_contents = !objects.is_empty();
        objects.extend(data.iter_objects().chain(content_table.iter_objects()));
        let format = RunFormat::Segment9(sections, min_analyzer_version, record_bytes);
        let descriptor = RunDescriptor {
            document_count,
            pair_count,
            data,
            has_unpacked_contents,
            purged,
            format,
            content_table: Some(content_table),
            has_all_field_labels: self.cluster.has_version(Version::V11),
        };
        Ok(BuiltRun { id, shard, descriptor, segment, records, table_entries, objects, uploads })
    }

    fn get_max_date_stamp(&self, catalog: &CatalogView) -> DateStamp {
        DateStamp { index: self.cluster.get_index(), version: catalog.source.version }
    }

    /// Gives an imported `run` a new table if its date stamps are not those that follow from
    /// `catalog`. The stamps of the ascending `omitted` hashes do not matter.
    pub(super) async fn update_date_stamps(
        &self,
        session: SessionId,
        catalog: &CatalogView,
        run: &mut BuiltRun,
        omitted: &[DocumentHash],
    ) -> Result<()> {
        let stamps =
            catalog.list_date_stamps(&self.cluster, &run.records, &UpdatedDates::default()).await?;
        if izip!(&run.records, &run.table_entries, &stamps).all(|(record, (_, built), current)| {
            built == current || omitted.binary_search(&record.hash).is_ok()
        }) {
            return Ok(());
        }
        let locations = Vec::from_iter(run.table_entries.iter().map(|&(location, _)| location));
        run.table_entries = izip!(locations.clone(), stamps.clone()).collect();
        let located = Vec::from_iter(izip!(run.records.clone(), locations));
        let max_stamp = self.get_max_date_stamp(catalog);
        let table =
            run_blocking(usize::MAX, move || RunTable::encode(&located, &stamps, max_stamp).into());
        let table: Bytes = table.await?;
        let mut writer = ObjectWriter::new(&self.cluster.servers, session);
        let mut data = writer.append_bytes(&table).await?;
        run.uploads.extend(writer.finish_uploads().await?);
        run.objects.extend(data.iter_objects());
        let RunFormat::Segment9(sections, ..) = &mut run.descriptor.format else {
            unreachable!("a built run has the current format")
        };
        data.append_extents(run.descriptor.data.slice(sections.table_bytes, u64::MAX));
        (run.descriptor.data, sections.table_bytes) = (data, table.len() as u64);
        Ok(())
    }

    /// Builds the segment `id` of `records`. No other build may use that ID.
    pub(super) async fn build_segment(
        &self,
        session: SessionId,
        (run, key_epoch): (RunId, u32),
        (id, shard): (SegmentId, Shard),
        records: LocatedRecords,
        weighted_pair_count: u64,
    ) -> Result<BuiltSegment<'_>> {
        let weight = policy::get_weight(records.0.len() as u64, weighted_pair_count);
        let keys = self.cluster.keys.derive_run_keys(run, key_epoch)?;
        let options = self.config.get_build_options();
        let mut memory = self.workers.reserve_memory(weight).await?;
        let read_vocabulary = move || (Vocabulary::new(&keys, &records), keys, records);
        let (vocabulary, keys, records) = self.run_build(session, weight, read_vocabulary).await?;
        let (vocabulary, set) = self.select_resident_set(session, shard, vocabulary).await?;
        let (servers, store) = (self.cluster.servers.clone(), self.snapshots.table_store.clone());
        let buffer_bytes = self.get_segment_buffer_bytes();
        let build = move || {
            let (directory, max_memory_bytes) = (store.directory.clone(), buffer_bytes / 4);
            let spill = Some(SpillOptions { directory, max_memory_bytes });
            let options = BuildOptions { spill, ..options };
            let segment = PreparedSegment::new(&keys, id.0, &records, vocabulary, &set, &options);
            drop(records);
            let mut outcome = Ok(());
            let file = servers.create_segment_file(id, (&store.directory, buffer_bytes), |sink| {
                outcome = segment.write_file(sink);
            });
            outcome.map(|()| file).map_err(|error| crate::Error::Unavailable {
                reason: format!("cannot read the temporary file of a segment's build: {error}"),
            })
        };
        let file = self.run_build(session, weight, build).await??;
        super::workers::release_build_memory(&mut memory, buffer_bytes.min(file.get_length()));
        Ok(BuiltSegment { id, weight, file, _memory: memory })
    }

    pub(super) async fn upload_segment(
        &self,
        session: SessionId,
        shard: Shard,
        BuiltSegment { id, weight, file, _memory }: BuiltSegment<'_>,
        replica_count: usize,
    ) -> Result<SegmentLayout> {
        let _upload = self.workers.reserve_upload(weight).await?;
        Ok(self.cluster.servers.upload_segment(session, id, shard, file, replica_count).await?)
    }

    /// Returns the bytes of a built segment that stay in memory. The rest goes to a temporary file.
    pub(super) fn get_segment_buffer_bytes(&self) -> u64 {
        self.cluster.memory.get_share_bytes(crate::MemoryShare::Background) as u64 / 16
    }
}
