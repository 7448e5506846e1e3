//! Reads every document of one snapshot, in parts that any client can read while the scan is open.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use sealdex_protocol::Shard;
use sealdex_protocol::catalog::Run;
use sealdex_protocol::command::Task;
use serde::{Deserialize, Serialize};

use crate::cluster::{SessionGuard, retry_operation, run_blocking};
use crate::drives::EntrySource;
use crate::record::Record;
use crate::snapshot::{CapturedSnapshot, RunView};
use crate::{Client, Restriction, Result, SettingsSnapshot, StoredDocument};

/// Each part of a run reads all its records, so it has at least this many times their bytes in contents.
const MIN_CONTENT_TO_RECORD_RATIO: u64 = 2;

/// One snapshot. The servers keep its objects until this is dropped, unless a job keeps the scan.
pub struct Scan {
    pub settings: SettingsSnapshot,
    pub entries: EntrySource,
    /// Together they have each document once.
    pub parts: Vec<ScanPart>,
    pub(crate) session: Arc<SessionGuard>,
}

/// Documents of one shard. It has the keys of contents, so it must be stored encrypted.
#[derive(Clone, Serialize, Deserialize)]
pub struct ScanPart(PartSource);

#[derive(Clone, Serialize, Deserialize)]
enum PartSource {
    Tail(Vec<Record>),
    /// One of `slice_count` equal ranges of the live records, in the order of their contents.
    Run {
        run: Arc<Run>,
        hidden_blocks: Vec<usize>,
        slice_index: usize,
        slice_count: usize,
    },
}

/// The documents of a [`ScanPart`], in the order of their contents.
pub struct ScannedRecords {
    client: Client,
    records: Vec<Record>,
}

impl ScanPart {
    /// Returns a shard that contains the part's documents.
    pub fn get_shard(&self) -> Shard {
        match &self.0 {
            PartSource::Tail(_) => Shard::ROOT,
            PartSource::Run { run, .. } => run.shard,
        }
    }
}

impl ScannedRecords {
    /// Iterates over each [`StoredDocument::compute_body_hash`]. Blocks.
    pub fn iter_body_hashes(&self) -> impl Iterator<Item = [u8; 16]> {
        self.records.iter().map(Record::compute_body_hash)
    }

    /// The contents are readable for as long as the scan is open.
    pub fn into_documents(self) -> BoxStream<'static, Result<StoredDocument>> {
        let decode = move |record| Ok(StoredDocument::decode(&self.client.0.cluster, record));
        stream::iter(self.records).map(decode).boxed()
    }
}

impl Client {
    /// Streams every document of one snapshot. The servers keep its contents until the stream and
    /// its documents are dropped.
    pub fn scan_documents(&self) -> BoxStream<'static, Result<StoredDocument>> {
        let client = self.clone();
        async move { Ok(client.open_scan().await?.2) }.try_flatten_stream().boxed()
    }

    /// Like [`Client::scan_documents`], and also returns the settings and the file entries of the same snapshot.
    pub async fn open_scan(
        &self,
    ) -> Result<(SettingsSnapshot, EntrySource, BoxStream<'static, Result<StoredDocument>>)> {
        let Scan { settings, entries, parts, session } = self.plan_scan(u64::MAX).await?;
        Ok((settings, entries, self.stream_parts(parts, session)))
    }

    /// Like [`Client::scan_documents`], for a reader that cannot finish a pending change. Fails if
    /// `restriction` allows a part of a container that the snapshot has half changed.
    pub async fn open_export(
        &self,
        restriction: &Restriction,
    ) -> Result<BoxStream<'static, Result<StoredDocument>>> {
        let (scan, snapshot) = self.plan_captured_scan(u64::MAX).await?;
        self.check_idle_containers(restriction, &snapshot).await?;
        Ok(self.stream_parts(scan.parts, scan.session))
    }

    fn stream_parts(
        &self,
        parts: Vec<ScanPart>,
        session: Arc<SessionGuard>,
    ) -> BoxStream<'static, Result<StoredDocument>> {
        let client = self.clone();
        let read_part = move |part| {
            let (client, session) = (client.clone(), session.clone());
            async move {
                let records = stream::iter(client.read_scan_part(part).await?.records);
                Result::<_>::Ok(records.map(move |record| {
                    Ok(StoredDocument::decode_pinned(&client.0.cluster, record, session.clone()))
                }))
            }
        };
        stream::iter(parts).then(read_part).try_flatten().boxed()
    }

    /// Opens a scan, and divides each run into parts of about `part_bytes` of contents.
    pub async fn plan_scan(&self, part_bytes: u64) -> Result<Scan> {
        Ok(self.plan_captured_scan(part_bytes).await?.0)
    }

    async fn plan_captured_scan(&self, part_bytes: u64) -> Result<(Scan, Arc<CapturedSnapshot>)> {
        let client = self.clone();
        let open_scan = async move {
            let cluster = client.0.cluster.clone();
            let session = Arc::new(cluster.open_session(Task::Scan).await?);
            let (settings, snapshot) = retry_operation(|| async {
                cluster.run_barrier().await?;
                // The session does not keep the objects of runs that were replaced before it.
                client.0.snapshots.finish_transition().await;
                loop {
                    let settings = SettingsSnapshot::capture(&cluster);
                    let snapshot = client.0.snapshots.lock_snapshot().await?;
                    if settings.is_current() {
                        return Ok((settings, snapshot));
                    }
                }
            })
            .await?;
            let versions = snapshot.tail.versions.0.values();
            let tail =
                PartSource::Tail(versions.filter_map(|(_, record)| record.clone()).collect());
            let captured = Arc::new(CapturedSnapshot::new(&snapshot));
            let (catalog, hidden) = (&captured.catalog, &captured.hidden);
            let entries = EntrySource::capture(&cluster, &snapshot);
            drop(snapshot);
            cluster.log.fix_scan(&session).await?;

            let count_documents = |view: &RunView| u64::from(view.descriptor.document_count);
            let document_count: u64 = catalog.runs.iter().map(count_documents).sum();
            let mean_bytes = client.count_content_bytes() / document_count.max(1);
            let mut parts = vec![ScanPart(tail)];
            for (view, hidden) in catalog.runs.iter().zip(hidden.iter()) {
                let min_bytes = MIN_CONTENT_TO_RECORD_RATIO * view.descriptor.count_record_bytes();
                let slice_count = (count_documents(view) * mean_bytes / part_bytes.max(min_bytes))
                    .min(count_documents(view))
                    .max(1) as usize;
                parts.extend((0..slice_count).map(|slice_index| {
                    let (run, hidden_blocks) = (view.run.clone(), hidden.as_slice().to_vec());
                    ScanPart(PartSource::Run { run, hidden_blocks, slice_index, slice_count })
                }));
            }
            Ok((Scan { settings, entries, parts, session }, captured))
        };
        self.0.cluster.run_in_foreground(open_scan).await
    }

    /// Reads the records of `part`, whose scan must still be open.
    pub async fn read_scan_part(&self, ScanPart(source): ScanPart) -> Result<ScannedRecords> {
        let (client, cluster) = (self.clone(), &self.0.cluster);
        let (run, hidden_blocks, slice_index, slice_count) = match source {
            PartSource::Tail(records) => return Ok(ScannedRecords { client, records }),
            PartSource::Run { run, hidden_blocks, slice_index, slice_count } => {
                (run, hidden_blocks, slice_index, slice_count)
            }
        };
        let view = RunView::open(cluster, &self.0.snapshots.table_store, &run, None)?;
        let stored = retry_operation(|| view.read_records(cluster)).await?;
        let select_slice = move || {
            let hidden = FixedBitSet::with_capacity_and_blocks(stored.len(), hidden_blocks);
            let live = (0..).zip(stored).filter(|(ordinal, _)| !hidden.contains(*ordinal));
            let mut records = Vec::from_iter(live.map(|(_, (hashed, _))| hashed.record));
            // Reading contents by ordinal would show the servers the order of their hashes.
            records.sort_by_cached_key(|record| {
                let extents = record.get_content_extents();
                let extent = extents.0.first().map(|at| (at.object, at.range.start));
                (record.iter_addresses().next().map(|range| range.start), extent)
            });
            let [start, end] =
                [slice_index, slice_index + 1].map(|index| records.len() * index / slice_count);
            ScannedRecords { client, records: records.drain(start..end).collect() }
        };
        run_blocking(usize::MAX, select_slice).await
    }

    /// Returns about how much memory [`Client::scan_documents`] needs, without the contents.
    pub fn estimate_scan_memory(&self) -> usize {
        self.0.indexer.estimate_scan_memory()
    }

    /// Returns the compressed bytes of the contents in this client's replica, dead ones included.
    pub fn count_content_bytes(&self) -> u64 {
        self.0.cluster.read_state(|state| state.added.packs.clone()).count_stored_bytes()
    }
}
