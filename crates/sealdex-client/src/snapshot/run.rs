//! A run as a client sees it: its descriptor, its records, its table and its index.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use futures::future::try_join;
use sealdex_protocol::catalog::Run;
use sealdex_protocol::pack::Address;
use sealdex_protocol::version::Version;
use sealdex_protocol::{RunId, Shard, codec};
use sealdex_scheme::envelope::pad_length;
use sealdex_scheme::keys::{DocumentHash, Purpose};
use sealdex_scheme::resident::ResidentIndex;
use sealdex_scheme::segment::{SegmentReader, TextIndex};
use sealdex_text::ANALYZER_VERSION;
use sealdex_transport::Lane;
use sealdex_transport::runtimes::get_large_runtime;
use serde::{Deserialize, Deserializer, Serialize};
use tokio_util::task::AbortOnDropHandle;

use super::content_table::decode_live_addresses;
use super::date_stamps::DateStamp;
use super::keystream::Keystream;
use super::load_cell::LoadCell;
use super::row_table::RowTable;
use super::run_index::{IndexSource, RunIndex};
use super::run_table::{HashedRecord, RecordLocation, RunTable, TableKeystreams};
use super::table_store::TableStore;
use crate::cluster::{Cluster, Extents, run_blocking};
use crate::record::{MAX_RECORD_EXPANSION, Record};
use crate::{Error, Result};

/// The number of runs that one caller loads at once.
pub(super) const MAX_CONCURRENT_LOADS: usize = 8;
/// What [`RunView::read_shard_records`] reads at once.
const SCAN_PART_BYTES: u64 = 4 << 20;

/// The encrypted part of a run's catalog entry.
#[derive(Serialize, Deserialize)]
pub(crate) struct RunDescriptor {
    pub document_count: u32,
    pub pair_count: u64,
    /// What `format` describes, then the records in random order.
    pub data: Extents,
    /// Whether a record has the content location of a released format. Unknown without `content_table`.
    pub has_unpacked_contents: bool,
    /// The run's files hold no document that was deleted before this point.
    pub purged: PurgePoint,
    #[serde(deserialize_with = "deserialize_format")]
    pub format: RunFormat,
    /// See [`super::content_table`]. The descriptors of released formats end before this field.
    #[serde(deserialize_with = "deserialize_later_field")]
    pub content_table: Option<Extents>,
    /// Whether the segment's facets are known to have the labels whose value starts with `\` or `//`.
    /// It is set from cluster version 11.
    #[serde(
        deserialize_with = "deserialize_later_field",
        skip_serializing_if = "std::ops::Not::not"
    )]
    pub has_all_field_labels: bool,
}

/// Named by the format of the run's segment. A merge rewrites a run of an earlier one. Until then it
/// is searched as it is, unless [`RunView::is_outdated`].
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RunFormat {
    /// The data starts with the document hashes.
    Segment5,
    Segment6(Segment6Sections),
    /// Its index has the terms of record format 2, in which a variant of a label is a label.
    Segment7Record2(RunSections),
    /// Its index has the terms of record format 3.
    Segment8Record3(RunSections),
    /// Has the lowest analyzer version of any text or file, and the size of the records in memory.
    /// The data has their stored form.
    Segment9(RunSections, u8, u64),
    /// The data is a [`RowTable`], and the run has no documents.
    Rows,
}

/// The data starts with the run's table, which is padded.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RunSections {
    pub table_bytes: u64,
    /// The number of records that an older analyzer indexed.
    pub outdated_record_count: u32,
    /// The sum of [`Record::count_weighted_pairs`].
    pub weighted_pair_count: u64,
    /// The epoch of the keys of the run's segment.
    pub key_epoch: u32,
}

/// The table is followed by a padded vocabulary and a filter of word pairs, which are skipped.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Segment6Sections {
    table_bytes: u64,
    /// Without the padding.
    vocabulary_bytes: u64,
    outdated_record_count: u32,
    filter_key: [u8; 32],
    filter_row_bytes: u64,
}

impl Segment6Sections {
    const FILTER_ROW_COUNT: u64 = 4096;

    fn count_bytes(self) -> u64 {
        self.table_bytes
            + pad_length(self.vocabulary_bytes as usize) as u64
            + Self::FILTER_ROW_COUNT * self.filter_row_bytes
    }
}

impl RunDescriptor {
    /// Returns the epoch of the keys of the run's segment.
    pub fn get_key_epoch(&self) -> u32 {
        match self.format {
            RunFormat::Segment7Record2(sections)
            | RunFormat::Segment8Record3(sections)
            | RunFormat::Segment9(sections, ..) => sections.key_epoch,
            RunFormat::Segment5 | RunFormat::Segment6(_) | RunFormat::Rows => 0,
        }
    }

    /// Returns the sum of [`Record::count_weighted_pairs`], or the pair count if that is unknown.
    pub fn count_weighted_pairs(&self) -> u64 {
        match self.format {
            RunFormat::Segment7Record2(sections)
            | RunFormat::Segment8Record3(sections)
            | RunFormat::Segment9(sections, ..) => sections.weighted_pair_count,
            RunFormat::Segment5 | RunFormat::Segment6(_) | RunFormat::Rows => self.pair_count,
        }
    }

    /// Returns the size of the data once its records are decompressed.
    pub fn count_record_bytes(&self) -> u64 {
        match self.format {
            RunFormat::Segment9(sections, _, record_bytes) => sections.table_bytes + record_bytes,
            _ => self.data.get_length(),
        }
    }
}

impl RunFormat {
    /// Splits the first record off `records`, a part of the run's data.
    fn split_record(self, records: &mut Bytes) -> Result<Record> {
        match self {
            Self::Segment9(..) => Record::split_from_stored(records),
            _ => Record::split_from(records),
        }
    }

    pub(super) fn get_table_bytes(self) -> Option<u64> {
        match self {
            Self::Segment5 | Self::Rows => None,
            Self::Segment6(sections) => Some(sections.table_bytes),
            Self::Segment7Record2(sections)
            | Self::Segment8Record3(sections)
            | Self::Segment9(sections, ..) => Some(sections.table_bytes),
        }
    }

    /// Returns a lower bound of the analyzer versions of the run's texts and files.
    pub fn get_min_analyzer(self) -> u8 {
        match self {
            Self::Segment9(_, version, _) => version,
            Self::Segment8Record3(RunSections { outdated_record_count: 0, .. }) => 4,
            _ => 0,
        }
    }

    pub fn has_outdated_records(self) -> bool {
        self.get_min_analyzer() < ANALYZER_VERSION
    }
}

impl RunDescriptor {
    /// Decrypts the descriptor of `run`, and refuses a format that this release does not know.
    pub(crate) fn decrypt(cluster: &Cluster, run: &Run) -> Result<Self> {
        /// The fields before `format`, and the index of its variant.
        type Prefix = ((u32, u64, Extents, bool, PurgePoint), u8);
        let identity = encode_run_identity(run.id, run.shard, run.version);
        let purpose = Purpose::RunDescriptor;
        let descriptor: Self =
            cluster.servers.decrypt_envelope(purpose, &identity, &run.descriptor)?;
        if descriptor.format == RunFormat::Segment5
            && let Ok((_, index @ 1..)) =
                cluster.servers.decrypt_envelope::<Prefix>(purpose, &identity, &run.descriptor)
        {
            return Err(Error::UnsupportedFormat { name: "run", version: index.saturating_add(5) });
        }
        Ok(descriptor)
    }
}

/// The descriptor of format 5 ends before this field. [`RunDescriptor::decrypt`] tells that from an
/// unknown format.
fn deserialize_format<'a, D: Deserializer<'a>>(deserializer: D) -> Result<RunFormat, D::Error> {
    Ok(RunFormat::deserialize(deserializer).unwrap_or(RunFormat::Segment5))
}

fn deserialize_later_field<'a, D: Deserializer<'a>, T: Deserialize<'a> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

/// A moment, as a catalog version and by the clock.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PurgePoint {
    pub version: u64,
    pub unix_seconds: u64,
}

/// The index of one segment, which is freed with the last clone.
pub(super) type IndexCell = Arc<LoadCell<RunIndex>>;

/// A run at one catalog version.
#[derive(Clone)]
pub(crate) struct RunView {
    pub run: Arc<Run>,
    pub descriptor: Arc<RunDescriptor>,
    /// The ordinals of the documents that a seal or an import deleted or replaced.
    pub deleted: Arc<FixedBitSet>,
    pub deleted_count: u32,
    table_store: Arc<TableStore>,
    table: Arc<LoadCell<Arc<RunTable>>>,
    /// `None` unless the run [`Self::is_local`].
    index: Option<IndexCell>,
    row_table: Arc<LoadCell<Arc<RowTable>>>,
}

/// Returns the associated data that binds a descriptor to the unencrypted fields of its run.
pub(crate) fn encode_run_identity(id: RunId, shard: Shard, version: u64) -> Vec<u8> {
    codec::encode(&(id, shard, version))
}

impl RunView {
    /// Opens `run`, reusing what is still valid of its view at an earlier catalog version. A new
    /// segment is not local yet.
    pub fn open(
        cluster: &Cluster,
        table_store: &Arc<TableStore>,
        run: &Arc<Run>,
        earlier: Option<&Self>,
    ) -> Result<Self> {
        if let Some(earlier) = earlier {
            let is_rebuilt = earlier.run.segment.id != run.segment.id;
            let index = if is_rebuilt { None } else { earlier.index.clone() };
            return Ok(Self { run: run.clone(), index, ..earlier.clone() });
        }
        let descriptor = Arc::new(RunDescriptor::decrypt(cluster, run)?);
        let deleted = Arc::new(FixedBitSet::with_capacity(descriptor.document_count as usize));
        Ok(Self {
            run: run.clone(),
            descriptor,
            deleted,
            deleted_count: 0,
            table_store: table_store.clone(),
            table: Arc::default(),
            index: None,
            row_table: Arc::default(),
        })
    }

    /// Whether searches fail until a merge has rewritten the run.
    pub fn is_outdated(&self) -> bool {
        !self.has_current_format()
            && !matches!(self.descriptor.format, RunFormat::Segment8Record3(_))
    }

    /// Whether the index has every term that [`Record::upgrade`] derives.
    pub fn has_current_format(&self) -> bool {
        matches!(self.descriptor.format, RunFormat::Segment9(..))
    }

    /// Whether a merge has to give the run's facets the labels that an earlier release omitted.
    pub fn needs_field_labels(&self, cluster: &Cluster) -> bool {
        self.run.has_segment()
            && !self.descriptor.has_all_field_labels
            && cluster.has_version(Version::V11)
    }

    /// Whether a merge has yet to move the run's contents into packs. Until then its objects may
    /// hold deleted contents.
    pub fn may_have_unpacked_contents(&self) -> bool {
        self.descriptor.has_unpacked_contents || !self.has_content_table()
    }

    pub fn has_content_table(&self) -> bool {
        self.descriptor.content_table.is_some()
    }

    /// Returns the addresses of the documents that no seal or import has deleted.
    pub async fn read_live_addresses(&self, cluster: &Cluster) -> Result<Vec<Range<Address>>> {
        let extents = self.descriptor.content_table.as_ref().ok_or_else(|| Error::Unavailable {
            reason: format!("run {} has a released format, which a merge rewrites", self.run.id),
        })?;
        let table = read_pinned_extents(cluster, extents, Lane::Bulk).await?;
        let deleted = self.deleted.clone();
        run_blocking(16 * table.len(), move || decode_live_addresses(&table, &deleted)).await?
    }

    /// Whether this view has the run's index, once it is loaded. Otherwise only the owners have it.
    #[inline]
    pub fn is_local(&self) -> bool {
        self.index.is_some()
    }

    pub(super) fn get_index_cell(&self) -> &IndexCell {
        self.index.as_ref().expect("only the index of a local run is used")
    }

    pub(super) fn set_index_cell(&mut self, cell: Option<IndexCell>) {
        self.index = cell;
    }

    /// Returns `None` until the index is loaded, and for a run that is outdated or not local.
    pub fn get_resident_index(&self) -> Option<&ResidentIndex> {
        Some(&self.index.as_ref()?.get().filter(|_| !self.is_outdated())?.resident)
    }

    /// Returns when the document at `ordinal` got its date. The table must be loaded.
    pub fn get_date_stamp(&self, ordinal: u32) -> DateStamp {
        match self.get_table().get_date_stamp(ordinal) {
            DateStamp::PUBLICATION => DateStamp::from_import(self.run.version),
            stamp => stamp,
        }
    }

    pub(super) fn is_loaded(&self) -> bool {
        self.table.is_loaded() && self.index.as_ref().is_none_or(|index| index.is_loaded())
    }

    #[inline]
    pub fn get_table(&self) -> &RunTable {
        self.table.get().expect("a run is loaded before it is searched")
    }

    #[inline]
    pub fn get_index(&self) -> &RunIndex {
        self.get_index_cell().get().expect("a run is loaded before it is searched")
    }

    /// Returns the reader of the segment, if the run has one.
    #[inline]
    pub fn get_reader(&self) -> Option<&SegmentReader> {
        match &self.get_index().source {
            IndexSource::Segment(reader, _) => Some(reader),
            IndexSource::Records(_) => None,
        }
    }

    /// Returns the text lists of the segment, if the run has one.
    pub fn get_text_index(&self) -> Option<&TextIndex> {
        match &self.get_index().source {
            IndexSource::Segment(_, text) => Some(text),
            IndexSource::Records(_) => None,
        }
    }

    /// Returns the records by ordinal if the run has no segment, and otherwise none.
    pub fn get_resident_records(&self) -> &[Record] {
        match &self.get_index().source {
            IndexSource::Segment(..) => &[],
            IndexSource::Records(records) => records,
        }
    }

    pub(super) async fn load_index(&self, cluster: &Arc<Cluster>) -> Result<&RunIndex> {
        self.get_index_cell()
            .get_or_load(cluster, || self.clone().read_index(cluster.clone()))
            .await
    }

    /// Loads the table, and the index of a local run.
    pub(super) async fn load_local_parts(&self, cluster: &Arc<Cluster>) -> Result<()> {
        match self.is_local() {
            true => try_join(self.load_table(cluster), self.load_index(cluster)).await.map(drop),
            false => self.load_table(cluster).await.map(drop),
        }
    }

    async fn read_index(self, cluster: Arc<Cluster>) -> Result<RunIndex> {
        if self.run.has_segment() {
            let key_epoch = self.descriptor.get_key_epoch();
            return RunIndex::from_segment(&cluster, &self.table_store, &self.run, key_epoch).await;
        }
        let _memory = self.table_store.reserve_index_build(self.descriptor.pair_count).await;
        let records = self.read_records_on(&cluster, Lane::Large).await?;
        let records = records.into_iter().map(|(hashed, _)| hashed.record).collect();
        run_blocking(usize::MAX, move || RunIndex::from_records(&cluster.keys, records)).await
    }

    /// Returns the table, and reads all of it on first use. A read of single blocks would show the
    /// servers which documents are results.
    pub async fn load_table(&self, cluster: &Arc<Cluster>) -> Result<&Arc<RunTable>> {
        self.table.get_or_load(cluster, || self.clone().read_table(cluster.clone())).await
    }

    async fn read_table(self, cluster: Arc<Cluster>) -> Result<Arc<RunTable>> {
        let read_from_servers = async {
            if let Some(table_bytes) = self.descriptor.format.get_table_bytes() {
                return self.read_data(&cluster, 0, table_bytes, Lane::Large).await;
            }
            let records = self.read_records(&cluster).await?;
            run_blocking(usize::MAX, move || {
                RunTable::encode(&records, &[], DateStamp::default()).into()
            })
            .await
        };
        let store = self.table_store.clone();
        let bytes = store.read_table(&cluster, self.run.id.0, read_from_servers).await?;
        let byte_count = bytes.len();
        let open_table = move || {
            let keystreams = TableKeystreams::generate();
            let stored = store.store_table(bytes, |bytes| keystreams.encrypt_table(bytes))?;
            RunTable::open_stored(stored, keystreams).map(Arc::new)
        };
        run_blocking(byte_count, open_table).await?
    }

    /// Like [`Self::load_table`], for a run of [`RunFormat::Rows`].
    pub async fn load_row_table(&self, cluster: &Arc<Cluster>) -> Result<&Arc<RowTable>> {
        self.row_table.get_or_load(cluster, || self.clone().read_row_table(cluster.clone())).await
    }

    async fn read_row_table(self, cluster: Arc<Cluster>) -> Result<Arc<RowTable>> {
        let store = self.table_store.clone();
        let read_from_servers = self.read_data(&cluster, 0, u64::MAX, Lane::Large);
        let bytes = store.read_table(&cluster, self.run.id.0, read_from_servers).await?;
        run_blocking(bytes.len(), move || {
            let keystream = Keystream::generate();
            let stored = store.store_table(bytes, |bytes| {
                let mut file = bytes.to_vec();
                keystream.apply_at(0, &mut file);
                Ok(file)
            })?;
            Ok(Arc::new(match stored.file {
                Some(file) => RowTable::open(file, Some(keystream)),
                None => RowTable::open(stored.plaintext, None),
            }))
        })
        .await?
    }

    /// Reads all records with their locations, by ordinal.
    pub async fn read_records(
        &self,
        cluster: &Cluster,
    ) -> Result<Vec<(HashedRecord, RecordLocation)>> {
        self.read_records_on(cluster, Lane::Bulk).await
    }

    /// Returns the records in `shard`, in the order of their ordinals. It reads all, a part at a time.
    pub async fn read_shard_records(
        &self,
        cluster: &Cluster,
        shard: Shard,
    ) -> Result<Vec<HashedRecord>> {
        let (mut records, mut unparsed) = (Vec::new(), Bytes::new());
        let (mut offset, end) = (0, self.descriptor.data.get_length());
        while offset < end {
            // A longer record doubles the length, so that its parsing takes linear time.
            let length = SCAN_PART_BYTES.max(unparsed.len() as u64);
            let part = self.read_data(cluster, offset, length, Lane::Bulk).await?;
            let table_bytes =
                self.get_records_start().saturating_sub(offset).min(part.len() as u64);
            offset += length;
            let (keys, format) = (cluster.keys.clone(), self.descriptor.format);
            (records, unparsed) = run_blocking(usize::MAX, move || {
                let mut bytes =
                    Bytes::from([&unparsed[..], &part[table_bytes as usize..]].concat());
                while !bytes.is_empty() {
                    let record = match format.split_record(&mut bytes) {
                        Err(_) if offset < end => break,
                        result => result?,
                    };
                    let hash = keys.hash_document_id(record.get_header().id);
                    if shard.contains_hash(hash.0) {
                        let record = Record(Bytes::copy_from_slice(&record.0));
                        records.push(HashedRecord { hash, record });
                    }
                }
                Ok::<_, Error>((records, bytes))
            })
            .await??;
        }
        records.sort_unstable_by_key(|record| record.hash);
        Ok(records)
    }

    async fn read_records_on(
        &self,
        cluster: &Cluster,
        lane: Lane,
    ) -> Result<Vec<(HashedRecord, RecordLocation)>> {
        // A read that skipped the hashes of an outdated run would reveal its document count.
        let data = self.read_data(cluster, 0, u64::MAX, lane).await?;
        let mut bytes = data.slice(self.get_records_start() as usize..);
        let mut offset = 0;
        let (keys, format) = (cluster.keys.clone(), self.descriptor.format);
        let mut records = Vec::with_capacity(self.descriptor.document_count as usize);
        run_blocking(bytes.len(), move || {
            while !bytes.is_empty() {
                let unread_bytes = bytes.len();
                let record = format.split_record(&mut bytes)?;
                let length = (unread_bytes - bytes.len()) as u32;
                let location = RecordLocation { offset, length };
                offset += u64::from(location.length);
                let hash = keys.hash_document_id(record.get_header().id);
                records.push((HashedRecord { hash, record }, location));
            }
            records.sort_unstable_by_key(|(record, _)| record.hash);
            Ok(records)
        })
        .await?
    }

    pub async fn read_record(
        &self,
        cluster: &Arc<Cluster>,
        ordinal: u32,
        lane: Lane,
    ) -> Result<Record> {
        // A read would show the servers that one of the run's few documents is a candidate.
        if !self.run.has_segment()
            && let IndexSource::Records(records) = &self.load_index(cluster).await?.source
        {
            return Ok(records[ordinal as usize].clone());
        }
        let location = self.load_table(cluster).await?.get_location(ordinal);
        let offset = self.get_records_start() + location.offset;
        let mut bytes = self.read_data(cluster, offset, location.length.into(), lane).await?;
        let format = self.descriptor.format;
        run_blocking(bytes.len(), move || format.split_record(&mut bytes)).await?
    }

    /// Returns an upper bound of the size of the record at `ordinal`, without reading it.
    pub async fn estimate_record_bytes(
        &self,
        cluster: &Arc<Cluster>,
        ordinal: u32,
    ) -> Result<usize> {
        Ok(MAX_RECORD_EXPANSION
            * self.load_table(cluster).await?.get_location(ordinal).length as usize)
    }

    /// Returns the offset in the data from which record locations count.
    fn get_records_start(&self) -> u64 {
        match self.descriptor.format {
            RunFormat::Segment5 => {
                u64::from(self.descriptor.document_count) * size_of::<DocumentHash>() as u64
            }
            RunFormat::Segment6(sections) => sections.count_bytes(),
            RunFormat::Rows => self.descriptor.data.get_length(),
            RunFormat::Segment7Record2(sections)
            | RunFormat::Segment8Record3(sections)
            | RunFormat::Segment9(sections, ..) => sections.table_bytes,
        }
    }

    async fn read_data(
        &self,
        cluster: &Cluster,
        offset: u64,
        length: u64,
        lane: Lane,
    ) -> Result<Bytes> {
        read_pinned_extents(cluster, &self.descriptor.data.slice(offset, length), lane).await
    }
}

/// Reads `extents` of a run, also after a merge has replaced it, while its catalog is pinned.
async fn read_pinned_extents(cluster: &Cluster, extents: &Extents, lane: Lane) -> Result<Bytes> {
    let layouts = cluster.servers.get_pinned_layouts(extents.iter_objects());
    Ok(cluster.servers.read_extents_with(extents, &layouts, lane).await?)
}

/// Searches wait for `load`, so it must run neither on their threads nor at the priority of merges.
pub(crate) async fn run_on_large_runtime<T: Send + 'static>(
    load: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    AbortOnDropHandle::new(get_large_runtime().spawn(load)).await?
}
