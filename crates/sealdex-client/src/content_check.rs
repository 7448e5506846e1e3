//! Finds which of many documents have content, without reading the records of the others.

use std::collections::HashSet;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::HashMap;
use sealdex_protocol::RunId;
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::query::Query;
use sealdex_text::term::{HAS_TEXT, IS_OUTDATED};
use sealdex_transport::Lane;
use tokio::sync::Mutex;

use crate::cluster::run_concurrently;
use crate::indexer::{DoneLines, LineState, get_bucket};
use crate::read::TailLookup;
use crate::record::Record;
use crate::search::{CandidateSource, SearchContext};
use crate::snapshot::{CatalogView, OrdinalSet, RunView};
use crate::{Attempt, Client, Error, Restriction, Result};

const MAX_CONCURRENT_READS: usize = 64;
/// After this long, reading the replaced records takes the place of the search.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(2);

/// The checks of one import.
pub struct ContentCheck {
    client: Client,
    restriction: Restriction,
    candidates: Mutex<ContentCandidates>,
    has_search_failed: AtomicBool,
    skipped: parking_lot::Mutex<HashSet<DocumentHash>>,
    /// For each document, from its last skipped line up to the next one with content.
    skipped_lines: parking_lot::Mutex<HashMap<DocumentHash, Range<u64>>>,
    /// Set when the import adopts the check.
    pub(crate) earlier_attempts: OnceLock<EarlierAttempts>,
}

/// What the earlier attempts of an import have done.
pub(crate) struct EarlierAttempts {
    /// Belongs to the import's job.
    pub attempt: Attempt,
    pub lines: DoneLines,
}

impl ContentCheck {
    /// Creates a check that ignores the documents outside `restriction`.
    pub fn new(client: Client, restriction: Restriction) -> Self {
        let (candidates, has_search_failed, skipped, skipped_lines, earlier_attempts) =
            Default::default();
        Self {
            client,
            restriction,
            candidates,
            has_search_failed,
            skipped,
            skipped_lines,
            earlier_attempts,
        }
    }

    /// Returns those `ids` whose current version has content, and makes the import skip their
    /// documents without content. The caller must pass each to [`Self::record_skipped_line`], and fail
    /// unless one with content follows it.
    pub async fn skip_ids_with_content(&self, ids: &[String]) -> Result<HashSet<String>> {
        let found = self.find_ids_with_content(ids).await?;
        self.skipped.lock().extend(found.iter().map(|id| self.hash_id(id)));
        Ok(found)
    }

    /// Notes that the document `id` that ends the first `line_count` of the input is skipped. Call it
    /// before that document is added.
    pub fn record_skipped_line(&self, line_count: u64, id: &str) {
        self.skipped_lines.lock().insert(self.hash_id(id), line_count..u64::MAX);
    }

    /// Notes that the line that ends the first `line_count` gives content to the skipped document `id`.
    pub fn record_content_line(&self, line_count: u64, id: &str) {
        self.skipped_lines
            .lock()
            .entry(self.hash_id(id))
            .and_modify(|lines| lines.end = line_count);
    }

    /// Returns the line counts from the last skipped line of each document in `buckets` up to the
    /// next one with content, unless another attempt has stored that skipped line.
    pub(crate) fn list_skips(&self, buckets: RangeInclusive<u8>) -> Vec<Range<u64>> {
        let skipped_lines = self.skipped_lines.lock();
        let skips = skipped_lines.iter().filter(|&(&hash, lines)| {
            buckets.contains(&get_bucket(hash)) && !self.is_stored(lines.start, hash)
        });
        skips.map(|(_, lines)| lines.clone()).collect()
    }

    fn hash_id(&self, id: &str) -> DocumentHash {
        self.client.0.cluster.keys.hash_document_id(id.as_bytes())
    }

    /// Whether another attempt has stored the document `id` that ends the first `line_count` of the input.
    pub fn is_line_stored(&self, line_count: u64, id: &str) -> bool {
        self.is_stored(line_count, self.hash_id(id))
    }

    fn is_stored(&self, line_count: u64, hash: DocumentHash) -> bool {
        let earlier = self.earlier_attempts.get();
        earlier.is_some_and(|earlier| {
            earlier.lines.get_line_state(line_count, hash) == LineState::Stored
        })
    }

    /// Whether another attempt has skipped the line that ends the first `line_count` of the input.
    /// It then stays skipped, even if its document has lost its content.
    pub fn was_line_skipped(&self, line_count: u64) -> bool {
        self.earlier_attempts.get().is_some_and(|earlier| earlier.lines.is_skipped(line_count))
    }

    /// Whether another attempt has finished the import.
    pub async fn is_import_finished(&self) -> Result<bool> {
        match self.earlier_attempts.get() {
            Some(earlier) => earlier.attempt.is_applied().await,
            None => Ok(false),
        }
    }

    /// Removes the skipped ones from `documents`, in which those of one ID are in input order.
    /// Fails if the last of an ID would erase the content of an earlier one.
    pub(crate) fn retain_valid<T>(
        &self,
        documents: &mut Vec<T>,
        get_record: impl Fn(&T) -> Option<(DocumentHash, &Record)>,
    ) -> Result<()> {
        let skipped = self.skipped.lock();
        documents.retain(|document| {
            get_record(document)
                .is_none_or(|(hash, record)| !skipped.contains(&hash) || record.has_content())
        });
        drop(skipped);
        let records = Vec::from_iter(documents.iter().filter_map(get_record));
        let has_content = Vec::from_iter(records.iter().map(|(_, record)| record.has_content()));
        if has_content.contains(&true) && has_content.contains(&false) {
            let mut is_last_empty = HashMap::default();
            for (&(hash, record), &has_content) in records.iter().zip(&has_content).rev() {
                if *is_last_empty.entry(hash).or_insert(!has_content) && has_content {
                    return Err(Error::from_erased_content(&record.get_id()));
                }
            }
        }
        Ok(())
    }

    /// Returns those `ids` whose current version has content.
    pub(crate) async fn find_ids_with_content(&self, ids: &[String]) -> Result<HashSet<String>> {
        if ids.is_empty() {
            return Ok(HashSet::new());
        }
        let cluster = &self.client.0.cluster;
        let hashes =
            Vec::from_iter(ids.iter().map(|id| cluster.keys.hash_document_id(id.as_bytes())));
        let find_ids = || async {
            let TailLookup { catalog, records, sealed, .. } =
                self.client.search_tail(&hashes).await?;
            let mut live =
                Vec::from_iter(catalog.find_live_documents(cluster, sealed).await?.into_values());
            self.retain_candidates(&catalog, &mut live).await;
            let mut records = Vec::from_iter(records.into_iter().map(|(_, record)| record));
            let mut chunks = live.chunks(MAX_CONCURRENT_READS);
            let mut found = HashSet::new();
            loop {
                records.retain(|record| {
                    record.has_content() && self.restriction.allows_record(record)
                });
                found.extend(records.iter().map(Record::get_id));
                let Some(chunk) = chunks.next() else { return Ok(found) };
                let reads = chunk
                    .iter()
                    .map(|(run, ordinal)| run.read_record(cluster, *ordinal, Lane::Bulk));
                records = run_concurrently(MAX_CONCURRENT_READS, reads.collect()).await?;
            }
        };
        self.client.0.snapshots.retry_read(find_ids).await
    }

    /// Sends the search of [`Self::find_ids_with_content`] alone. Servers then cannot tell that an
    /// import has no version to test.
    pub(crate) async fn send_cover_search(&self, catalog: &Arc<CatalogView>) {
        self.retain_candidates(catalog, &mut Vec::new()).await;
    }

    /// Searches all new runs, whichever have `versions`. If that fails, their versions all stay,
    /// because an import must not need the segments.
    async fn retain_candidates(
        &self,
        catalog: &Arc<CatalogView>,
        versions: &mut Vec<(&RunView, u32)>,
    ) {
        let mut candidates = self.candidates.lock().await;
        if versions.is_empty() && self.has_search_failed.load(Relaxed) {
            return;
        }
        let found = find_content_candidates(&self.client, catalog, &candidates).await;
        self.has_search_failed.store(found.is_none(), Relaxed);
        candidates.extend(found.unwrap_or_default());
        versions.retain(|(run, ordinal)| may_have_content(&candidates, run, *ordinal));
    }
}

/// A superset of the ordinals with content, for each run that was searched.
pub(crate) type ContentCandidates = HashMap<RunId, OrdinalSet>;

pub(crate) fn may_have_content(
    candidates: &ContentCandidates,
    run: &RunView,
    ordinal: u32,
) -> bool {
    candidates.get(&run.run.id).is_none_or(|ordinals| ordinals.contains(ordinal))
}

/// Searches the runs of `catalog` that `known` lacks. Returns `None` if that fails or is slow.
pub(crate) async fn find_content_candidates(
    client: &Client,
    catalog: &Arc<CatalogView>,
    known: &ContentCandidates,
) -> Option<ContentCandidates> {
    let runs = catalog.runs.iter().map(|run| run.run.id).enumerate();
    let (run_indexes, run_ids): (Vec<_>, Vec<_>) =
        runs.filter(|(_, id)| !known.contains_key(id)).unzip();
    if run_indexes.is_empty() {
        return Some(ContentCandidates::default());
    }
    let query = Query::any([HAS_TEXT, IS_OUTDATED].map(Query::from_term));
    let context = Arc::new(SearchContext::new(client.0.snapshots.clone()));
    let search =
        context.find_candidates(query, catalog.clone(), run_indexes, CandidateSource::Segments);
    let sets = tokio::time::timeout(SEARCH_TIMEOUT, search).await.ok()?.ok()?;
    Some(run_ids.into_iter().zip(sets).collect())
}
