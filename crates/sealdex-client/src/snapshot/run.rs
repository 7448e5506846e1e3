//! A run as a client sees it: its descriptor, its records and its segment's reader.

use std::sync::{Arc, Weak};

use fixedbitset::FixedBitSet;
use sealdex_protocol::catalog::Run;
use sealdex_protocol::{RunId, Shard, codec};
use sealdex_scheme::envelope::pad_length;
use sealdex_scheme::keys::{DocumentHash, Purpose};
use sealdex_scheme::segment::{RecordLocation, SegmentReader};
use sealdex_transport::Lane;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OnceCell};

use crate::Result;
use crate::cluster::{Cluster, Extents, Fanout, run_blocking};
use crate::record::Record;

pub(crate) const HASH_BYTES: usize = size_of::<DocumentHash>();

/// The encrypted part of a run's catalog entry.
#[derive(Serialize, Deserialize)]
pub(crate) struct RunDescriptor {
    pub document_count: u32,
    pub pair_count: u64,
    /// The manifest (the document hashes in ascending order), then the records in random order.
    pub data: Extents,
    /// Whether the run's content objects may also hold contents that are not the run's.
    pub has_foreign_content: bool,
    /// The run's files hold no document that was deleted before this point.
    pub purged: PurgePoint,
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
    reader: Arc<OnceCell<SegmentReader>>,
    /// Shared by imports and transitions, and freed after the last one.
    manifest: Arc<Mutex<Weak<Vec<DocumentHash>>>>,
}

/// A record with the hash of its ID.
#[derive(Clone)]
pub(crate) struct HashedRecord {
    pub hash: DocumentHash,
    pub record: Record,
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
            reader: Arc::default(),
            manifest: Arc::default(),
        })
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

    /// Returns the manifest if it is in memory.
    pub fn get_manifest(&self) -> Option<Arc<Vec<DocumentHash>>> {
        self.manifest.try_lock().ok()?.upgrade()
    }

    /// Reads the document hashes, by ordinal.
    pub async fn load_manifest(&self, cluster: &Cluster) -> Result<Arc<Vec<DocumentHash>>> {
        let mut shared = self.manifest.lock().await;
        if let Some(manifest) = shared.upgrade() {
            return Ok(manifest);
        }
        let extents = self.descriptor.data.slice(0, self.get_padded_manifest_length());
        let mut bytes = cluster.read_extents(&extents).await?;
        bytes.truncate(self.get_manifest_length() as usize);
        let manifest = run_blocking(bytes.len(), move || {
            let hashes = bytes.as_chunks().0.iter().copied().map(u128::from_le_bytes);
            Arc::new(hashes.map(DocumentHash).collect())
        })
        .await?;
        *shared = Arc::downgrade(&manifest);
        Ok(manifest)
    }

    /// Reads all records with their locations, by ordinal.
    pub async fn read_records(
        &self,
        cluster: &Cluster,
    ) -> Result<Vec<(HashedRecord, RecordLocation)>> {
        let mut offset = self.get_manifest_length();
        // A read that skipped the manifest would reveal its length, and so the document count.
        let mut bytes = cluster.read_extents(&self.descriptor.data).await?.slice(offset as usize..);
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

    pub async fn read_record(&self, cluster: &Cluster, location: RecordLocation) -> Result<Record> {
        let extents = self.descriptor.data.slice(location.offset, location.length.into());
        cluster.read_extents(&extents).await.map(Record)
    }

    /// Returns the length of a read of the manifest, which must not reveal the document count.
    pub(super) fn get_padded_manifest_length(&self) -> u64 {
        pad_length(self.get_manifest_length() as usize) as u64
    }

    fn get_manifest_length(&self) -> u64 {
        u64::from(self.descriptor.document_count) * HASH_BYTES as u64
    }
}
