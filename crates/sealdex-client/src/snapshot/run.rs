//! A run as a client sees it: its descriptor, its records, its table and its segment's reader.

use std::sync::Arc;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use sealdex_protocol::catalog::Run;
use sealdex_protocol::{RunId, Shard, codec};
use sealdex_scheme::keys::{DocumentHash, Purpose};
use sealdex_scheme::segment::SegmentReader;
use sealdex_transport::Lane;
use sealdex_transport::runtimes::get_large_runtime;
use serde::{Deserialize, Deserializer, Serialize};
use tokio::sync::OnceCell;
use tokio_util::task::AbortOnDropHandle;

use super::run_table::{HashedRecord, RecordLocation, RunTable};
use crate::Result;
use crate::cluster::{Cluster, Extents, Fanout, Layouts, run_blocking};
use crate::record::Record;

/// The number of runs that one caller loads at once.
pub(super) const MAX_CONCURRENT_LOADS: usize = 8;

/// The encrypted part of a run's catalog entry.
#[derive(Serialize, Deserialize)]
pub(crate) struct RunDescriptor {
    pub document_count: u32,
    pub pair_count: u64,
    /// What `format` describes, then the records in random order.
    pub data: Extents,
    /// Whether the run's content objects may also hold contents that are not the run's.
    pub has_foreign_content: bool,
    /// The run's files hold no document that was deleted before this point.
    pub purged: PurgePoint,
    #[serde(deserialize_with = "deserialize_format")]
    pub format: RunFormat,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RunFormat {
    /// Written by version 0.1: the data starts with the document hashes, and the segment cannot be
    /// verified. A merge rewrites the run, and searches fail until then.
    Outdated,
    /// The data starts with the run's table.
    WithTable { table_bytes: u64 },
}

/// An outdated descriptor ends before this field. A descriptor is authenticated, so no other
/// error is possible.
fn deserialize_format<'a, D: Deserializer<'a>>(deserializer: D) -> Result<RunFormat, D::Error> {
    Ok(RunFormat::deserialize(deserializer).unwrap_or(RunFormat::Outdated))
}

/// A moment, as a catalog version and by the clock.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PurgePoint {
    pub version: u64,
    pub unix_seconds: u64,
}

/// A run at one catalog version.
#[derive(Clone)]
pub(crate) struct RunView {
    pub run: Arc<Run>,
    pub descriptor: Arc<RunDescriptor>,
    /// The ordinals of the documents that a seal or an import deleted or replaced.
    pub deleted: Arc<FixedBitSet>,
    pub deleted_count: u32,
    table: Arc<OnceCell<Arc<RunTable>>>,
    reader: Arc<OnceCell<SegmentReader>>,
}

/// Returns the associated data that binds a descriptor to the unencrypted fields of its run.
pub(crate) fn encode_run_identity(id: RunId, shard: Shard, version: u64) -> Vec<u8> {
    codec::encode(&(id, shard, version))
}

impl RunView {
    /// Opens `run`, reusing what is still valid of its view at an earlier catalog version.
    pub(super) fn open(cluster: &Cluster, run: &Arc<Run>, earlier: Option<&Self>) -> Result<Self> {
        if let Some(earlier) = earlier {
            let is_rebuilt = earlier.run.segment.id != run.segment.id;
            let reader = if is_rebuilt { Arc::default() } else { earlier.reader.clone() };
            return Ok(Self { run: run.clone(), reader, ..earlier.clone() });
        }
        let identity = encode_run_identity(run.id, run.shard, run.version);
        let descriptor: Arc<RunDescriptor> =
            cluster.decrypt_envelope(Purpose::RunDescriptor, &identity, &run.descriptor)?;
        let deleted = Arc::new(FixedBitSet::with_capacity(descriptor.document_count as usize));
        Ok(Self {
            run: run.clone(),
            descriptor,
            deleted,
            deleted_count: 0,
            table: Arc::default(),
            reader: Arc::default(),
        })
    }

    pub fn is_outdated(&self) -> bool {
        self.descriptor.format == RunFormat::Outdated
    }

    /// Returns the segment's reader if its summary has been fetched.
    pub fn get_reader(&self) -> Option<&SegmentReader> {
        self.reader.get()
    }

    /// Returns the segment's reader, and fetches its summary on first use.
    pub async fn load_reader(&self, cluster: &Cluster) -> Result<&SegmentReader> {
        let fetch_summary = || async {
            let mut request = Vec::new();
            SegmentReader::write_summary_request(&mut request);
            let mut fanout = Fanout::new(cluster, Lane::Large);
            fanout.add_request(&self.run.segment, request.into());
            let summary = fanout.collect_replies().await?.remove(0).body;
            let (keys, id) = (cluster.keys.derive_run_keys(self.run.id.0), self.run.segment.id.0);
            Ok(run_blocking(summary.len(), move || SegmentReader::open(&keys, id, &summary))
                .await??)
        };
        self.reader.get_or_try_init(fetch_summary).await
    }

    /// Returns the table, and reads all of it on first use. A read of single blocks would show the
    /// servers which documents are results.
    pub async fn load_table(&self, cluster: &Arc<Cluster>) -> Result<&Arc<RunTable>> {
        let read_table = || run_on_large_runtime(self.clone().read_table(cluster.clone()));
        self.table.get_or_try_init(read_table).await
    }

    async fn read_table(self, cluster: Arc<Cluster>) -> Result<Arc<RunTable>> {
        let bytes = match self.descriptor.format {
            RunFormat::WithTable { table_bytes } => {
                self.read_data(&cluster, 0, table_bytes, Lane::Large).await?
            }
            RunFormat::Outdated => {
                let records = self.read_records(&cluster).await?;
                run_blocking(usize::MAX, move || RunTable::encode(&records).into()).await?
            }
        };
        RunTable::open(&bytes).map(Arc::new)
    }

    /// Reads all records with their locations, by ordinal.
    pub async fn read_records(
        &self,
        cluster: &Cluster,
    ) -> Result<Vec<(HashedRecord, RecordLocation)>> {
        // A read that skipped the hashes of an outdated run would reveal its document count.
        let mut bytes = cluster
            .read_extents(&self.descriptor.data)
            .await?
            .slice(self.get_records_start() as usize..);
        let mut offset = 0;
        let keys = cluster.keys.clone();
        let mut records = Vec::with_capacity(self.descriptor.document_count as usize);
        run_blocking(bytes.len(), move || {
            while !bytes.is_empty() {
                let record = Record::split_from(&mut bytes)?;
                let location = RecordLocation { offset, length: record.0.len() as u32 };
                offset += u64::from(location.length);
                let hash = keys.hash_document_id(record.get_header().id);
                records.push((HashedRecord { hash, record }, location));
            }
            records.sort_unstable_by_key(|(record, _)| record.hash);
            Ok(records)
        })
        .await?
    }

    pub async fn read_record(&self, cluster: &Arc<Cluster>, ordinal: u32) -> Result<Record> {
        let location = self.load_table(cluster).await?.get_location(ordinal);
        let offset = self.get_records_start() + location.offset;
        self.read_data(cluster, offset, location.length.into(), Lane::Bulk).await.map(Record)
    }

    /// Returns the offset in the data from which record locations count.
    fn get_records_start(&self) -> u64 {
        match self.descriptor.format {
            RunFormat::Outdated => {
                u64::from(self.descriptor.document_count) * size_of::<DocumentHash>() as u64
            }
            RunFormat::WithTable { table_bytes } => table_bytes,
        }
    }

    async fn read_data(
        &self,
        cluster: &Cluster,
        offset: u64,
        length: u64,
        lane: Lane,
    ) -> Result<Bytes> {
        let extents = self.descriptor.data.slice(offset, length);
        cluster.read_extents_with(&extents, &Layouts::default(), lane).await
    }
}

/// Searches wait for a load, so it must run neither on their threads nor at the priority of merges.
async fn run_on_large_runtime<T: Send + 'static>(
    load: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    AbortOnDropHandle::new(get_large_runtime().spawn(load)).await?
}
