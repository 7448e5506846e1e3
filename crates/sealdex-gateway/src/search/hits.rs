//! Reads the hits of a page: their metadata and excerpts, as of the search's snapshot.
//!
//! | Case | The excerpts are from |
//! |---|---|
//! | A text, or a file whose text is stored, such as an uploaded scan | that text |
//! | A file of an earlier release, or one imported from an export | the file, which is parsed again without OCR. A scan or a file over 4 MiB gives its indexed words, without capitals or punctuation |
//! | Matches only in a tracked deletion, or after the first 4 MiB | the indexed words |

use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use sealdex_api::{Hit, HitMetadata, HitPart, SearchBody};
use sealdex_client::{
    ContentAccess, MatchedVersion, MemoryReservation, SearchRequest, SearchResults, StoredDocument,
};
use sealdex_text::query::{Excerpter, Query};
use sealdex_transport::waits::{WaitReason, begin_wait};

use crate::access::Caller;
use crate::admission::UserShare;
use crate::audit::{AuditRecord, PendingWrite};
use crate::context::{GatewayState, RequestContext};
use crate::error::ApiError;
use crate::limits::{MAX_CONCURRENT_HIT_READS, MAX_EXCERPTS_PER_HIT, MAX_HITS_PER_SEARCH};
use crate::metadata::describe_hit;
use crate::readable_text::{
    TextPurpose, estimate_read_memory, read_readable_text, select_excerpts,
};
use crate::reservation::resize_reservation;

const DEFAULT_EXCERPT_COUNT: usize = 2;
/// A record, its decoded words, and the text that is rebuilt from its tokens with its matches.
const MEMORY_PER_RECORD_BYTE: usize = 12;
/// A blocking task takes no further hit once their records and texts have this size.
const EXCERPT_TASK_BYTES: usize = 128 << 10;

/// What the hits of one search have.
pub(crate) struct HitOptions {
    has_metadata: bool,
    /// 0 for no excerpts.
    excerpt_count: usize,
    /// Whether the request has no limit, so that a further page is an error.
    needs_all_matches: bool,
}

impl HitOptions {
    /// Returns `None` if `body` asks for no hits.
    pub fn new(body: &SearchBody) -> Result<Option<Self>, ApiError> {
        let parts = body.include.as_deref().unwrap_or_default();
        let excerpt_count = match (parts.contains(&HitPart::Excerpts), body.excerpt_count) {
            (false, None) => 0,
            (false, Some(_)) => {
                return Err(ApiError::invalid_input("excerpt_count needs \"excerpts\" in include"));
            }
            (true, None) => DEFAULT_EXCERPT_COUNT,
            (true, Some(count @ 1..=MAX_EXCERPTS_PER_HIT)) => count,
            (true, Some(count)) => {
                return Err(ApiError::invalid_input(format!(
                    "excerpt_count is {count}, but must be from 1 to {MAX_EXCERPTS_PER_HIT}"
                )));
            }
        };
        if parts.is_empty() {
            return Ok(None);
        } else if body.limit.is_some_and(|limit| limit > MAX_HITS_PER_SEARCH) {
            return Err(build_limit_error());
        }
        let has_metadata = parts.contains(&HitPart::Metadata);
        Ok(Some(Self { has_metadata, excerpt_count, needs_all_matches: body.limit.is_none() }))
    }
}

fn build_limit_error() -> ApiError {
    ApiError::invalid_input(format!(
        "include returns at most {MAX_HITS_PER_SEARCH} hits; set limit to at most that, and page \
         with cursor"
    ))
}

/// Reads the hits of one search for one caller.
pub(crate) struct HitReader {
    state: Arc<GatewayState>,
    caller: Arc<Caller>,
    peer: std::net::IpAddr,
    user: UserShare,
    options: HitOptions,
    /// What is marked in the excerpts.
    query: Query,
}

impl HitReader {
    /// Also makes `search` keep the versions of its page.
    pub fn new(context: &RequestContext, options: HitOptions, search: &mut SearchRequest) -> Self {
        search.keeps_hits = true;
        search.limit.get_or_insert(MAX_HITS_PER_SEARCH);
        let keywords = search.keywords.iter().chain(search.any_of.iter().flatten());
        let parts = keywords.map(|keyword| search.stemming.lower_keyword(keyword));
        Self {
            state: context.state.clone(),
            caller: context.caller.clone(),
            peer: context.peer,
            user: context.get_user_share(),
            options,
            query: Query::any(parts.chain(search.query.clone())),
        }
    }

    /// Returns a hit for each ID of the page in `results`, once the audit log has recorded them.
    pub async fn read_hits(self, results: &mut SearchResults) -> Result<Vec<Hit>, ApiError> {
        if self.options.needs_all_matches && results.cursor().is_some() {
            return Err(build_limit_error());
        }
        let _wait = begin_wait(WaitReason::Hits);
        let versions = results.take_hits();
        let ids = Result::<Vec<_>, _>::from_iter(versions.iter().map(MatchedVersion::get_id))?;
        let audit_writes = Vec::from_iter(ids.iter().map(|id| self.append_audit_record(id)));
        let excerpter = Arc::new(Excerpter::new(&self.query));
        // The order of the reads would show servers the order of the hits.
        let mut shuffled = Vec::from_iter(versions.into_iter().enumerate());
        shuffled.shuffle(&mut rand::rng());
        let reads = shuffled.into_iter().map(|(index, version)| self.read_parts(index, version));
        // Hits that become ready together share the wakeup of a blocking thread.
        let mut chunks = stream::iter(Vec::from_iter(reads))
            .buffer_unordered(MAX_CONCURRENT_HIT_READS)
            .ready_chunks(MAX_CONCURRENT_HIT_READS);
        let mut parts = Vec::with_capacity(ids.len());
        while let Some(chunk) = chunks.next().await {
            parts.extend(self.add_excerpts(Result::from_iter(chunk)?, &excerpter).await?);
        }
        parts.sort_unstable_by_key(|parts| parts.index);
        for write in audit_writes {
            write.wait_until_durable().await?;
        }
        let hits = ids.into_iter().zip(parts).map(|(id, parts)| Hit {
            id,
            score: results.scores().map(|scores| scores[parts.index]),
            metadata: parts.metadata,
            excerpts: parts.excerpts,
        });
        Ok(hits.collect())
    }

    /// Records what a request for the same parts of the document `id` would.
    fn append_audit_record(&self, id: &str) -> PendingWrite {
        let mut target_json = Vec::new();
        crate::response::append_json(&mut target_json, &id);
        self.state.audit_log.append_record(&AuditRecord {
            api_key: self.caller.get_key_name(),
            person: self.caller.person.as_deref(),
            peer: self.peer,
            operation: if self.options.excerpt_count > 0 { "get_text" } else { "get_document" },
            status: 200,
            target_json: &target_json,
        })
    }

    /// Omits each part that a get would refuse.
    async fn read_parts(
        &self,
        index: usize,
        version: MatchedVersion,
    ) -> Result<HitParts, ApiError> {
        let (client, restriction) = (&self.state.client, &self.caller.restriction);
        let record_memory_bytes = MEMORY_PER_RECORD_BYTE * version.count_record_bytes();
        let mut reservation = self.user.get_memory_account().try_reserve(0)?;
        resize_reservation(&mut reservation, record_memory_bytes).await?;
        let document = client.read_version(&version).await?;
        let mut parts = HitParts { index, metadata: None, source: None, excerpts: None };
        if !restriction.allows_document(&document)? {
            return Ok(parts);
        }
        parts.metadata = self.options.has_metadata.then(|| describe_hit(&document));
        if self.options.excerpt_count == 0
            || client.decide_content_access(&document, restriction).await? != ContentAccess::Allowed
        {
            return Ok(parts);
        }
        // Waiting for more memory while holding some could deadlock the hits of one page.
        reservation.try_resize(0)?;
        let text_memory_bytes = estimate_read_memory(&self.user, &document, TextPurpose::Excerpts);
        resize_reservation(&mut reservation, record_memory_bytes + text_memory_bytes).await?;
        let readable =
            read_readable_text(&self.state, &self.user, &document, TextPurpose::Excerpts).await?;
        let byte_count = version.count_record_bytes() + readable.text.len();
        let (text, _reservation) = (readable.text, reservation);
        parts.source = Some(ExcerptSource { document, text, byte_count, _reservation });
        Ok(parts)
    }

    /// Replaces the source of each of `hits` with its excerpts, and returns them in any order.
    async fn add_excerpts(
        &self,
        mut hits: Vec<HitParts>,
        excerpter: &Arc<Excerpter>,
    ) -> Result<Vec<HitParts>, ApiError> {
        let (max_count, mut tasks) = (self.options.excerpt_count, Vec::new());
        if max_count == 0 {
            return Ok(hits);
        }
        while !hits.is_empty() {
            let mut byte_count = 0;
            let first_index = hits.iter().rposition(|hit| {
                byte_count += hit.source.as_ref().map_or(0, |source| source.byte_count);
                byte_count >= EXCERPT_TASK_BYTES
            });
            let (mut group, excerpter) =
                (hits.split_off(first_index.unwrap_or(0)), excerpter.clone());
            tasks.push(self.user.run_blocking(move || {
                for hit in &mut group {
                    hit.excerpts = hit
                        .source
                        .take()
                        .map(|source| source.select_excerpts(&excerpter, max_count));
                }
                group
            }));
        }
        Ok(try_join_all(tasks).await?.into_iter().flatten().collect())
    }
}

struct HitParts {
    /// The hit's position in its page.
    index: usize,
    metadata: Option<HitMetadata>,
    source: Option<ExcerptSource>,
    excerpts: Option<Vec<Vec<String>>>,
}

struct ExcerptSource {
    document: StoredDocument,
    text: String,
    /// The size of the record and of the text.
    byte_count: usize,
    _reservation: MemoryReservation,
}

impl ExcerptSource {
    fn select_excerpts(&self, excerpter: &Excerpter, max_count: usize) -> Vec<Vec<String>> {
        let restore_text = || self.document.get_extracted_text().unwrap_or_default().text;
        select_excerpts(excerpter, &self.document, &self.text, restore_text, max_count)
    }
}
