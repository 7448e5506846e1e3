//! The matches that one round found for the searches of a batch, in shared buffers.

use std::ops::Range;

use super::IdBatch;
use crate::Result;

/// An ID takes at least this many bytes of a reply.
const MIN_REPLY_BYTES_PER_ID: usize = 16;

#[derive(Default)]
pub(super) struct Matches {
    id_bytes: Vec<u8>,
    /// The end offset of each ID in `id_bytes`.
    id_ends: Vec<usize>,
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

impl Matches {
    pub fn with_capacity(span_count: usize, reply_bytes: usize) -> Self {
        Self {
            id_bytes: Vec::with_capacity(reply_bytes),
            id_ends: Vec::with_capacity(reply_bytes / MIN_REPLY_BYTES_PER_ID),
            spans: Vec::with_capacity(span_count),
        }
    }

    pub fn add_id(&mut self, id: &[u8]) {
        self.id_bytes.extend_from_slice(id);
        self.id_ends.push(self.id_bytes.len());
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
}

/// Returns the number of matches and the IDs of each of `search_count` searches.
pub(super) fn collect_by_search(
    parts: &[Matches],
    search_count: usize,
) -> impl Iterator<Item = Result<(u64, IdBatch)>> + use<> {
    let mut sizes = vec![(0, 0); search_count];
    for span in parts.iter().flat_map(|part| &part.spans) {
        let (byte_count, id_count) = &mut sizes[span.search_index];
        *byte_count += span.bytes.len();
        *id_count += span.ids.len();
    }
    let mut searches = Vec::from_iter(sizes.into_iter().map(|(byte_count, id_count)| {
        (0, Vec::with_capacity(byte_count), Vec::with_capacity(id_count))
    }));
    for part in parts {
        for span in &part.spans {
            let (count, bytes, ends) = &mut searches[span.search_index];
            let span_ends = part.id_ends[span.ids.clone()].iter();
            ends.extend(span_ends.map(|end| end - span.bytes.start + bytes.len()));
            bytes.extend_from_slice(&part.id_bytes[span.bytes.clone()]);
            *count += span.match_count;
        }
    }
    searches.into_iter().map(|(count, bytes, ends)| Ok((count, IdBatch::from_parts(bytes, ends)?)))
}
