//! The matches that one round found for the searches of a batch, in shared buffers.

use std::collections::BTreeMap;
use std::ops::Range;

use sealdex_scheme::segment::PaddedId;

use super::IdBatch;
use super::hash_order::RunIds;
use super::request::PreparedSearch;
use crate::Result;

/// Predicts the number of IDs in a reply, to reserve memory for them.
const EXPECTED_REPLY_BYTES_PER_ID: usize = 16;

#[derive(Default)]
pub(super) struct Matches {
    id_bytes: Vec<u8>,
    /// The end offset of each ID in `id_bytes`.
    id_ends: Vec<usize>,
    /// The ordinal of each ID in its run, or 0 in the tail.
    ordinals: Vec<u32>,
    spans: Vec<Span>,
}

/// The matches of one search in one run or in the tail.
struct Span {
    search_index: usize,
    /// Includes the matches whose IDs were not requested.
    match_count: u64,
    bytes: Range<usize>,
    ids: Range<usize>,
}

/// The sums over the spans of one search.
#[derive(Clone, Default)]
struct SearchTotal {
    match_count: u64,
    byte_count: usize,
    id_count: usize,
}

impl Matches {
    pub fn with_capacity(span_count: usize, reply_bytes: usize) -> Self {
        let id_count = reply_bytes / EXPECTED_REPLY_BYTES_PER_ID;
        Self {
            id_bytes: Vec::with_capacity(reply_bytes),
            id_ends: Vec::with_capacity(id_count),
            ordinals: Vec::with_capacity(id_count),
            spans: Vec::with_capacity(span_count),
        }
    }

    #[inline(always)]
    pub fn add_id(&mut self, ordinal: u32, id: PaddedId) {
        self.ordinals.push(ordinal);
        let end = self.id_bytes.len() + id.len();
        self.id_bytes.extend_from_slice(id.get_padded_bytes());
        self.id_bytes.truncate(end);
        self.id_ends.push(end);
    }

    /// Returns the IDs of all searches.
    pub fn into_ids(self) -> Result<IdBatch> {
        IdBatch::from_parts(self.id_bytes, self.id_ends)
    }

    /// Gives `match_count` matches, and the IDs that were added since the last call, to a search.
    pub fn finish_span(&mut self, search_index: usize, match_count: u64) {
        if match_count > 0 {
            let (byte_start, id_start) =
                self.spans.last().map_or((0, 0), |span| (span.bytes.end, span.ids.end));
            let (bytes, ids) = (byte_start..self.id_bytes.len(), id_start..self.id_ends.len());
            self.spans.push(Span { search_index, match_count, bytes, ids });
        }
    }

    fn list_ids(&self, span: &Span) -> RunIds<'_> {
        let mut start = span.bytes.start;
        let get_id = |index: usize| {
            let end = self.id_ends[index];
            (self.ordinals[index], &self.id_bytes[std::mem::replace(&mut start, end)..end])
        };
        span.ids.clone().map(get_id).collect()
    }
}

/// Returns the IDs of each of `searches` that has a page, by search index and then by run.
pub(super) fn collect_paged_ids<'a>(
    parts: &'a [Matches],
    searches: &[PreparedSearch],
) -> BTreeMap<usize, Vec<RunIds<'a>>> {
    let mut by_search = BTreeMap::<_, Vec<_>>::new();
    for (part, span) in list_spans(parts) {
        if searches[span.search_index].page.is_some() && !span.ids.is_empty() {
            by_search.entry(span.search_index).or_default().push(part.list_ids(span));
        }
    }
    by_search
}

fn list_spans(parts: &[Matches]) -> impl Iterator<Item = (&Matches, &Span)> {
    parts.iter().flat_map(|part| part.spans.iter().map(move |span| (part, span)))
}

/// Returns the number of matches of each of `searches`, and its IDs unless it has a page.
pub(super) fn collect_by_search(
    parts: &[Matches],
    searches: &[PreparedSearch],
) -> Result<impl Iterator<Item = (u64, IdBatch)> + use<>> {
    let needs_ids = |span: &Span| searches[span.search_index].page.is_none();
    let mut totals = vec![SearchTotal::default(); searches.len()];
    for (_, span) in list_spans(parts) {
        let total = &mut totals[span.search_index];
        total.match_count += span.match_count;
        if needs_ids(span) {
            total.byte_count += span.bytes.len();
            total.id_count += span.ids.len();
        }
    }
    let (mut byte_count, mut id_count) = (0, 0);
    let mut offsets = Vec::with_capacity(searches.len());
    for total in &totals {
        offsets.push((byte_count, id_count));
        byte_count += total.byte_count;
        id_count += total.id_count;
    }
    let (mut bytes, mut ends) = (vec![0; byte_count], vec![0; id_count]);
    for (part, span) in list_spans(parts).filter(|(_, span)| needs_ids(span)) {
        let (byte_offset, id_offset) = &mut offsets[span.search_index];
        bytes[*byte_offset..][..span.bytes.len()]
            .copy_from_slice(&part.id_bytes[span.bytes.clone()]);
        for (end, part_end) in ends[*id_offset..].iter_mut().zip(&part.id_ends[span.ids.clone()]) {
            *end = part_end - span.bytes.start + *byte_offset;
        }
        *byte_offset += span.bytes.len();
        *id_offset += span.ids.len();
    }
    let mut ids = IdBatch::from_parts(bytes, ends)?;
    Ok(totals.into_iter().map(move |total| (total.match_count, ids.take_ids(total.id_count))))
}
