//! Stage 7: turns matches into IDs, all at once or as the caller reads them.

use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::collector::Facets;
use super::matched_version::MatchedVersion;
use super::matches::{Candidate, Matches};
use super::trace::TraceMessage;
use crate::{Error, Result};

/// A larger result without a page is streamed in batches of this many candidates.
pub(super) const MAX_BATCH_IDS: usize = 8192;

/// Some of the matching IDs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct IdBatch {
    text: String,
    /// The end offset of each ID in `text`.
    ends: Vec<usize>,
}

impl IdBatch {
    /// Iterates over the IDs.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &str> {
        let mut start = 0;
        self.ends.iter().map(move |&end| &self.text[std::mem::replace(&mut start, end)..end])
    }

    /// Returns the number of IDs.
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// Whether there are no IDs.
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    pub(super) fn truncate(&mut self, max_count: usize) {
        self.ends.truncate(max_count);
        self.text.truncate(self.ends.last().copied().unwrap_or(0));
    }

    pub(super) fn new(matches: &Matches, candidates: &[Candidate]) -> Result<Self> {
        // Locating all IDs before copying any lets the cache misses of each pass overlap.
        let ids = SmallVec::<[_; 16]>::from_iter(
            candidates.iter().map(|&candidate| matches.get_id(candidate)),
        );
        let mut bytes = Vec::with_capacity(ids.iter().map(|id| id.len()).sum());
        let ends = Vec::from_iter(ids.into_iter().map(|id| {
            bytes.extend_from_slice(&id);
            bytes.len()
        }));
        let text = String::from_utf8(bytes);
        Ok(Self {
            text: text
                .map_err(|_| Error::Corrupt { reason: "a document ID is not UTF-8".into() })?,
            ends,
        })
    }
}

impl<'a> Extend<&'a str> for IdBatch {
    fn extend<I: IntoIterator<Item = &'a str>>(&mut self, ids: I) {
        for id in ids {
            self.text.push_str(id);
            self.ends.push(self.text.len());
        }
    }
}

impl std::fmt::Debug for IdBatch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

/// The matches of one snapshot.
#[derive(Default)]
pub struct SearchResults {
    count: u64,
    cursor: Option<String>,
    trace: Vec<TraceMessage>,
    first_ids: Option<IdBatch>,
    scores: Option<Vec<f32>>,
    remaining_ids: Option<BoxStream<'static, Result<IdBatch>>>,
    pub(super) matches: Option<Arc<Matches>>,
    hits: Vec<MatchedVersion>,
    facets: Option<Box<Facets>>,
}

impl SearchResults {
    /// Returns the next IDs, or `None` after the last. After an error the IDs so far are not the
    /// whole result, and every later call returns that error.
    pub async fn next_ids(&mut self) -> Result<Option<IdBatch>> {
        let (None, Some(stream)) = (&self.first_ids, &mut self.remaining_ids) else {
            return Ok(self.first_ids.take());
        };
        let next = stream.try_next().await;
        match &next {
            Ok(Some(ids)) => self.count += ids.len() as u64,
            Ok(None) => self.remaining_ids = None,
            Err(error) => *stream = stream::repeat(Err(error.clone())).boxed(),
        }
        next
    }

    /// Returns all remaining IDs.
    pub async fn collect_ids(&mut self) -> Result<Vec<String>> {
        let mut all = Vec::new();
        while let Some(ids) = self.next_ids().await? {
            all.extend(ids.iter().map(str::to_owned));
        }
        Ok(all)
    }

    /// Returns the IDs that have not been read, unless they are streamed.
    pub fn get_page(&self) -> Option<&IdBatch> {
        self.first_ids.as_ref()
    }

    /// Whether at most one batch of IDs remains.
    pub fn is_complete(&self) -> bool {
        self.remaining_ids.is_none()
    }

    /// Returns the number of matches on all pages, or on this page if the search skips the count.
    /// It is final once [`Self::is_complete`].
    pub fn count(&self) -> u64 {
        self.count
    }

    /// Returns the cursor of the next page, if there is one.
    pub fn cursor(&self) -> Option<&str> {
        self.cursor.as_deref()
    }

    /// Returns the version of each ID of the page, if the request has a limit and
    /// [`keeps_hits`](crate::SearchRequest::keeps_hits).
    pub fn take_hits(&mut self) -> Vec<MatchedVersion> {
        std::mem::take(&mut self.hits)
    }

    /// Returns the counts that [`SearchRequest::facets`](crate::SearchRequest::facets) asked for.
    pub fn facets(&self) -> Option<&Facets> {
        self.facets.as_deref()
    }

    /// Returns the score of each ID of a page in order of relevance.
    pub fn scores(&self) -> Option<&[f32]> {
        self.scores.as_deref()
    }

    /// Returns the messages that a traced search sent to segments.
    pub fn trace(&self) -> &[TraceMessage] {
        &self.trace
    }

    /// Appends the trace of a `later` search that belongs to the same request.
    pub fn append_trace(&mut self, later: Self) {
        super::trace::append_later_rounds(&mut self.trace, later.trace);
    }

    pub(super) fn with_earlier_trace(mut self, mut trace: Vec<TraceMessage>) -> Self {
        super::trace::append_later_rounds(&mut trace, std::mem::take(&mut self.trace));
        Self { trace, ..self }
    }

    pub(super) fn from_page(
        ids: IdBatch,
        count: usize,
        cursor: Option<String>,
        trace: Vec<TraceMessage>,
    ) -> Self {
        let (count, first_ids) = (count as u64, Some(ids));
        Self { count, cursor, trace, first_ids, ..Self::default() }
    }

    pub(super) fn with_hits(self, hits: Vec<MatchedVersion>, scores: Option<Vec<f32>>) -> Self {
        Self { hits, scores, ..self }
    }

    pub(super) fn with_facets(self, facets: Option<Facets>) -> Self {
        Self { facets: facets.map(Box::new), ..self }
    }

    pub(super) fn keep_matches(matches: Matches) -> Self {
        let count = matches.count_candidates() as u64;
        Self { count, matches: Some(Arc::new(matches)), ..Self::default() }
    }

    /// Returns every match.
    pub(super) fn from_matches(mut matches: Matches) -> Result<Self> {
        let candidate_count = matches.count_candidates();
        if candidate_count <= MAX_BATCH_IDS {
            let all = matches.list_candidates(Candidate::default(), candidate_count);
            let ids = IdBatch::new(&matches, &all)?;
            return Ok(Self::from_page(ids, all.len(), None, matches.trace));
        }
        let trace = std::mem::take(&mut matches.trace);
        // The IDs are in memory, so a slow reader of the stream delays no purge.
        matches.catalog = matches.catalog.remove_pin();
        let state = (matches, Candidate::default());
        let batches = stream::try_unfold(state, |(matches, start)| async move {
            let batch = matches.list_candidates(start, MAX_BATCH_IDS);
            let Some(&last) = batch.last() else { return Ok(None) };
            tokio::task::yield_now().await;
            let next = Candidate { ordinal: last.ordinal + 1, ..last };
            Ok(Some((IdBatch::new(&matches, &batch)?, (matches, next))))
        });
        Ok(Self { trace, remaining_ids: Some(batches.boxed()), ..Self::default() })
    }
}
