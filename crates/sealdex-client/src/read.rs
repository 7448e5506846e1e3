//! Reads documents.

use std::sync::Arc;

use foldhash::HashMap;
use sealdex_protocol::command::Rejection;
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::query::Query;
use sealdex_text::term::is_internal;
use sealdex_text::{DocumentDate, ExtractedText, FileFields};
use sealdex_transport::Lane;

use crate::cluster::{Cluster, Layouts, SessionGuard, run_concurrently};
use crate::document::validate_id;
use crate::memory::{LookupMemory, MEMORY_PER_RECORD_BYTE, RecordCharge};
use crate::record::Record;
use crate::record::relation::IS_DELETED;
use crate::snapshot::CatalogView;
use crate::{BodyKind, Client, Restriction, Result, StoredAnalysis};

/// One version of a stored document, without its content.
#[derive(Clone)]
pub struct StoredDocument {
    /// The document's ID.
    pub id: String,
    /// The keywords that were given explicitly, normalized and without repeats.
    pub keywords: Vec<String>,
    /// The indexed words of the content.
    pub words: Vec<String>,
    /// What kind of content it has.
    pub kind: BodyKind,
    /// The content's size in bytes.
    pub content_length: u64,
    /// The SHA-256 of the content. It is unknown without content, and for some outdated documents.
    pub content_hash: Option<[u8; 32]>,
    /// Where its file came from.
    pub source: Option<String>,
    /// Why its text is not completely indexed.
    pub warning: Option<String>,
    /// The date by which it is sorted.
    pub date: Option<DocumentDate>,
    /// What was extracted from its file besides the text.
    pub fields: FileFields,
    pub(crate) record: Record,
    /// Those of a content that is not in packs yet.
    pub(crate) layouts: Layouts,
    /// Keeps the content readable if the document came from a scan.
    _scan: Option<Arc<SessionGuard>>,
    _memory: RecordCharge,
}

impl StoredDocument {
    /// Returns a hash of the labels, the content, the file name and the source.
    pub fn get_version(&self) -> String {
        self.record.compute_version()
    }

    /// Returns a hash that changes whenever the document does. Incremental backups compare it.
    pub fn compute_version_hash(&self) -> [u8; 16] {
        self.record.compute_version_hash()
    }

    /// Like [`Self::compute_version_hash`], but no change of labels changes it.
    pub fn compute_body_hash(&self) -> [u8; 16] {
        self.record.compute_body_hash()
    }

    /// Returns about how much memory this holds.
    pub fn estimate_memory(&self) -> usize {
        MEMORY_PER_RECORD_BYTE * self.record.0.len()
    }

    /// Whether this version matches `query`.
    pub fn matches(&self, query: &Query) -> bool {
        self.record.matches(query)
    }

    /// Like [`Self::matches`], but fails if that depends on a nested proximity that exceeds its step limit.
    pub fn decide_match(&self, query: &Query) -> Result<bool> {
        self.record.decide_match(query)
    }

    /// Returns what indexes a [copy](crate::Body::Analyzed) exactly like this version, unless a
    /// [`Body::Text`](crate::Body::Text) or [`Body::Empty`](crate::Body::Empty) does.
    pub fn get_stored_analysis(&self) -> Option<StoredAnalysis> {
        self.record.get_stored_analysis()
    }

    /// Returns the text as it is rebuilt from the tokens, without case, accents and punctuation. A
    /// document of which only the words are known has none.
    pub fn get_extracted_text(&self) -> Option<ExtractedText> {
        self.record.restore_extracted_text()
    }

    /// Returns the subjects of its messages, and the recipients of their copies.
    pub fn get_mail_fields(&self) -> sealdex_text::MailFields {
        self.record.get_details().and_then(|details| details.mail).unwrap_or_default()
    }

    /// Returns the document of `record`, whose content the scan `session` keeps.
    pub(crate) fn decode_pinned(
        cluster: &Cluster,
        record: Record,
        session: Arc<SessionGuard>,
    ) -> Self {
        Self { _scan: Some(session), ..Self::decode(cluster, record) }
    }

    pub(crate) fn decode(cluster: &Cluster, record: Record) -> Self {
        let details = record.get_details().unwrap_or_default();
        let words = record.list_words().into_iter().filter(|word| !is_internal(word.as_bytes()));
        let content_length = record.get_content().get_length();
        let layouts = cluster.servers.get_layouts(record.get_content_extents().iter_objects());
        Self {
            id: record.get_id(),
            words: words.map(str::to_owned).collect(),
            keywords: record.list_labels().into_iter().map(str::to_owned).collect(),
            content_hash: details.content_hash,
            source: details.source.map(str::to_owned),
            warning: details.warning.map(str::to_owned),
            date: details.dates.first().copied(),
            fields: details.fields,
            kind: record.get_kind(),
            content_length,
            layouts,
            record,
            _scan: None,
            _memory: RecordCharge::default(),
        }
    }
}

impl Restriction {
    /// Whether `document` is allowed. Fails if that is unknown until it is indexed again.
    pub fn allows_document(&self, document: &StoredDocument) -> Result<bool> {
        self.decide_access(&document.record)
    }
}

impl std::fmt::Debug for StoredDocument {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("StoredDocument").field("id", &self.id).finish_non_exhaustive()
    }
}

/// What the tail at `index` knows about some documents.
pub(crate) struct TailLookup {
    pub index: u64,
    pub catalog: Arc<CatalogView>,
    pub records: Vec<(DocumentHash, Record)>,
    /// The documents that it does not mention.
    pub sealed: Vec<DocumentHash>,
}

impl Client {
    /// Returns the current version of the document `id`.
    pub async fn get_document(&self, id: &str) -> Result<Option<StoredDocument>> {
        validate_id(id)?;
        Ok(self
            .get_documents(&[id])
            .await?
            .pop()
            .filter(|stored| !stored.record.get_role().is_deleted()))
    }

    /// Returns the current versions of those of `ids` that exist, in any order.
    pub(crate) async fn get_documents(
        &self,
        ids: &[impl AsRef<[u8]>],
    ) -> Result<Vec<StoredDocument>> {
        let cluster = &self.0.cluster;
        let hashes =
            Vec::from_iter(ids.iter().map(|id| cluster.keys.hash_document_id(id.as_ref())));
        let decode_record = |record, _memory| {
            let document = StoredDocument { _memory, ..StoredDocument::decode(cluster, record) };
            // A merge may have moved the content since the snapshot's catalog.
            let extents = document.record.get_content_extents();
            let missing =
                extents.iter_objects().find(|object| !document.layouts.contains_key(object));
            missing.map_or(Ok(document), |object| Err(Rejection::ObjectMissing(object).into()))
        };
        let read_documents = || async {
            let (records, charge) = self.read_records(&hashes).await?;
            records.into_iter().map(|record| decode_record(record, charge.clone())).collect()
        };
        self.0.snapshots.retry_read(read_documents).await
    }

    /// Returns those of `ids` that no document has. Servers see none of the lookups.
    pub async fn find_missing_ids(&self, mut ids: Vec<String>) -> Result<Vec<String>> {
        let hash_id = |id: &[u8]| self.0.cluster.keys.hash_document_id(id);
        let mut sizes = self.measure_records(&ids).await?;
        let hashes = Vec::from_iter(sizes.keys().copied());
        for deleted in self.read_marked_records(&hashes, &[IS_DELETED]).await? {
            sizes.remove(&hash_id(deleted.get_header().id));
        }
        ids.retain(|id| !sizes.contains_key(&hash_id(id.as_bytes())));
        Ok(ids)
    }

    /// Returns an upper bound of the size of each record that `ids` have in a new snapshot.
    pub(crate) async fn measure_records(
        &self,
        ids: &[String],
    ) -> Result<HashMap<DocumentHash, usize>> {
        let cluster = &self.0.cluster;
        let hashes =
            Vec::from_iter(ids.iter().map(|id| cluster.keys.hash_document_id(id.as_bytes())));
        let measure = || async {
            let TailLookup { catalog, records, sealed, .. } = self.search_tail(&hashes).await?;
            let mut sizes =
                HashMap::from_iter(records.iter().map(|(hash, record)| (*hash, record.0.len())));
            for (hash, (run, ordinal)) in catalog.find_live_documents(cluster, sealed).await? {
                sizes.insert(hash, run.estimate_record_bytes(cluster, ordinal).await?);
            }
            Ok(sizes)
        };
        self.0.snapshots.retry_read(measure).await
    }

    /// Returns the records that `hashes` have in a new snapshot, and the memory for decoding them.
    async fn read_records(&self, hashes: &[DocumentHash]) -> Result<(Vec<Record>, RecordCharge)> {
        let cluster = &self.0.cluster;
        cluster.log.run_read_barrier().await?;
        let mut memory = LookupMemory::default();
        loop {
            memory.reserve_missing().await?;
            let TailLookup { catalog, records, sealed, .. } =
                self.search_cached_tail(hashes).await?;
            let mut records = Vec::from_iter(records.into_iter().map(|(_, record)| record));
            let live = catalog.find_live_documents(cluster, sealed).await?;
            let mut byte_count: usize = records.iter().map(|record| record.0.len()).sum();
            for &(run, ordinal) in live.values() {
                byte_count += run.estimate_record_bytes(cluster, ordinal).await?;
            }
            if memory.try_cover(MEMORY_PER_RECORD_BYTE * byte_count) {
                let reads = live
                    .into_values()
                    .map(|(run, ordinal)| run.read_record(cluster, ordinal, Lane::Bulk));
                records.extend(run_concurrently(64, reads.collect()).await?);
                return Ok((records, memory.into_charge()));
            }
        }
    }

    pub(crate) async fn search_tail(&self, hashes: &[DocumentHash]) -> Result<TailLookup> {
        self.0.cluster.log.run_read_barrier().await?;
        self.search_cached_tail(hashes).await
    }

    /// Like [`Self::search_tail`], as of the last read barrier.
    pub(crate) async fn search_cached_tail(&self, hashes: &[DocumentHash]) -> Result<TailLookup> {
        let snapshot = self.0.snapshots.lock_snapshot().await?;
        let (mut records, mut sealed) = (Vec::new(), Vec::new());
        for &hash in hashes {
            match snapshot.tail.versions.0.get(&hash) {
                Some((_, record)) => records.extend(record.clone().map(|record| (hash, record))),
                None => sealed.push(hash),
            }
        }
        Ok(TailLookup { index: snapshot.index, catalog: snapshot.catalog.clone(), records, sealed })
    }
}
