//! Replaces the analysis of outdated documents. The caller reads their contents, because the file
//! parsers are not part of this library.

use foldhash::HashMap;
use sealdex_protocol::codec;
use sealdex_text::previous_version::FIRST_ACTIVE_VERSION;
use sealdex_text::query::Query;
use sealdex_text::{ANALYZER_VERSION, ExtractedText};

use crate::cluster::run_blocking;
use crate::cluster_version::get_analyzer_min_version;
use crate::record::Record;
use crate::snapshot::{ACTIVE_ANALYZER_SETTING, LoggedOperation, get_active_analyzer};
use crate::update::{Dependency, Records, UpdateRequest};
use crate::{Client, Restriction, Result, SearchRequest, SearchResults, StoredDocument};

/// What was read from the content of an outdated document.
pub struct Reindexing {
    /// The version whose content was read.
    pub document: StoredDocument,
    /// The SHA-256 of that content.
    pub content_hash: [u8; 32],
    /// Its text.
    pub extracted: ExtractedText,
}

impl Reindexing {
    fn analyze_record(&self, record: &Record) -> Record {
        record.replace_analysis(self.extracted.clone(), self.content_hash)
    }
}

impl Client {
    /// Returns a value that changes when outdated documents may have been added, or `None` if there
    /// were none a moment ago. It sends no message.
    pub async fn get_outdated_version(&self) -> Option<u64> {
        self.0.snapshots.lock_cached_snapshot().await.get_outdated_version()
    }

    /// Returns the IDs of up to `limit` outdated documents that can be indexed again now.
    pub async fn list_outdated_ids(&self, limit: usize) -> Result<Vec<String>> {
        // The rewrite of a run shows which of its documents of the active version have to be read.
        let has_previous_runs = self.0.snapshots.load_migration_state().await?.has_previous_runs;
        let version = if has_previous_runs { FIRST_ACTIVE_VERSION } else { ANALYZER_VERSION };
        self.search_documents_before(version, limit).await?.collect_ids().await
    }

    /// Returns the analyzer version by which queries, walls and holds are decided.
    pub fn get_active_analyzer(&self) -> u8 {
        get_active_analyzer(&self.0.cluster)
    }

    /// Whether the last snapshot may have documents that lack the terms of the active version.
    pub fn is_delayed_by_migration(&self) -> bool {
        let state = self.0.snapshots.get_migration_epoch().get_state();
        state.min_analyzer_version < self.get_active_analyzer()
    }

    /// Makes the current analyzer version the active one, unless a document lacks its terms. Returns
    /// whether it is active.
    pub async fn activate_current_analyzer(&self) -> Result<bool> {
        let state = self.0.snapshots.load_migration_state().await?;
        let setting_version = self.get_setting_version(ACTIVE_ANALYZER_SETTING);
        if self.get_active_analyzer() >= ANALYZER_VERSION {
            return Ok(true);
        }
        if !self.has_cluster_version(get_analyzer_min_version(ANALYZER_VERSION)) {
            return Ok(false);
        }
        if state.min_analyzer_version < ANALYZER_VERSION
            && self.search_outdated(1).await?.count() > 0
        {
            return Ok(false);
        }
        self.put_setting(
            ACTIVE_ANALYZER_SETTING,
            setting_version,
            &codec::encode(&ANALYZER_VERSION),
        )
        .await
    }

    pub(crate) async fn search_outdated(&self, limit: usize) -> Result<SearchResults> {
        self.search_documents_before(ANALYZER_VERSION, limit).await
    }

    async fn search_documents_before(&self, version: u8, limit: usize) -> Result<SearchResults> {
        let query = Some(Query::select_documents_before(version));
        let request = SearchRequest { query, limit: Some(limit), ..SearchRequest::default() };
        self.search(request).await
    }

    /// Returns the bytes of the record of each of `ids`, or 0 if it does not exist.
    pub async fn list_record_sizes(&self, ids: &[String]) -> Result<Vec<u64>> {
        let sizes = self.measure_records(ids).await?;
        let hashes = ids.iter().map(|id| self.0.cluster.keys.hash_document_id(id.as_bytes()));
        Ok(hashes.map(|hash| sizes.get(&hash).map_or(0, |&bytes| bytes as u64)).collect())
    }

    /// Returns those of `ids` that exist and are still outdated.
    pub async fn get_outdated_documents(&self, ids: &[String]) -> Result<Vec<StoredDocument>> {
        let mut documents = self.get_documents(ids).await?;
        documents.retain(|document| document.record.is_outdated());
        Ok(documents)
    }

    /// Indexes each document by its new text, under the labels that it has by then. Skips those that
    /// were deleted, replaced or indexed since they were read, and returns the number of the others.
    pub async fn reindex_documents(&self, reindexings: Vec<Reindexing>) -> Result<usize> {
        let keys = self.0.cluster.keys.clone();
        // Each seal that begins during a round repeats it, so the slow analysis precedes the rounds.
        let reindexings = run_blocking(usize::MAX, move || {
            HashMap::from_iter(reindexings.into_iter().map(|reindexing| {
                let hash = keys.hash_document_id(reindexing.document.id.as_bytes());
                (hash, (reindexing.analyze_record(&reindexing.document.record), reindexing))
            }))
        })
        .await?;
        let attempt = self.begin_attempt(None, None);
        let update = UpdateRequest {
            hashes: &Vec::from_iter(reindexings.keys().copied()),
            attempt: &attempt,
            digest: attempt.hash_request(&[]),
            restriction: &Restriction::default(),
            streamed: &[],
            dependency: Dependency::Analysis,
            cache: &Default::default(),
        };
        let client = self.clone();
        let decide_operations = move |records: &Records| {
            // The update commits only under the holds of its read, so these are those or it fails.
            let holds = client.0.holds.load_table(&client.0.cluster)?;
            let operations = Vec::from_iter(records.iter().filter_map(|(hash, record)| {
                let (analyzed, reindexing @ Reindexing { document, .. }) = &reindexings[hash];
                (record.is_outdated() && record.hash_content() == document.record.hash_content())
                    .then(|| match record.0 == document.record.0 {
                        true => analyzed.clone(),
                        false => reindexing.analyze_record(record),
                    })
                    .map(|new| {
                        LoggedOperation::new(*hash, Some(holds.kept.keep_coverage(record, new)))
                    })
            }));
            let document_count = operations.len();
            Ok((operations, document_count))
        };
        Ok(self.modify_records(update, decide_operations).await?.unwrap_or(0))
    }
}
