//! Round 1 on the server: filters the s-term's posting list by the columns of the x-terms.
//!
//! Each step runs for all requests of a batch and prefetches what the next step reads, so that
//! their cache misses overlap.

use std::ops::Range;

use crate::IndexError;
use crate::dictionary::{DictionaryReader, List};
use crate::format::filter::PositionFilter;
use crate::format::list::{LIST_HEADER_BYTES, POSTING_BYTES};
use crate::format::modular::{TAG_BYTES, reduce_tag};
use crate::format::wire::{MalformedMessage, Selector, write_varint};
use crate::postings::{prefetch_postings, write_postings};
use crate::request::ScanRequest;
use crate::view::{SegmentView, check_reply_length};

/// A scan whose columns have been intersected. If its reply would exceed the limit, it keeps only
/// what proves that: the length, or the length and the chunks.
struct FilteredScan {
    list: List,
    /// The sum of the tags of the list length and of the chunks.
    tag_sum: u128,
    /// A range of `Intersections::chunks`.
    chunks: Range<usize>,
    /// A range of `Intersections::positions`.
    positions: Range<usize>,
}

/// Evaluates scan requests. The fields are buffers that are reused between batches.
#[derive(Default)]
pub(crate) struct ScanEvaluator {
    dictionary: DictionaryReader,
    /// `None` for a token without a list.
    outcomes: Vec<Option<FilteredScan>>,
    intersections: Intersections,
}

#[derive(Default)]
struct Intersections {
    filter: PositionFilter,
    /// The masked chunks of all scans of the batch.
    chunks: Vec<u8>,
    /// Their survivors.
    positions: Vec<u32>,
}

fn get_chunk_offset(list: List, selector: Selector) -> usize {
    list.offset + list.shape.get_chunk_offset(list.shape.locate_column(selector.column).0)
}

impl ScanEvaluator {
    /// Evaluates all `requests` together, for `write_reply`.
    pub fn find_survivors(
        &mut self,
        view: &mut SegmentView,
        requests: &[&ScanRequest],
    ) -> Result<(), IndexError> {
        let Self { dictionary, outcomes, intersections } = self;
        let lists = dictionary.find_lists(view, requests.iter().map(|scan| scan.list_token))?;
        for (request, &list) in requests.iter().zip(lists) {
            let Some(list) = list else { continue };
            for selector in request.iter_selectors(list.shape) {
                if u32::from(selector.column) >= list.shape.column_count {
                    return Err(MalformedMessage("a column index exceeds the column count").into());
                }
                let length = list.shape.count_chunk_bytes() + TAG_BYTES;
                view.file.prefetch_range(get_chunk_offset(list, selector), length);
            }
        }
        outcomes.clear();
        intersections.chunks.clear();
        intersections.positions.clear();
        for (request, &list) in requests.iter().zip(lists) {
            outcomes.push(
                list.map(|list| intersections.intersect_columns(view, request, list))
                    .transpose()?,
            );
        }
        Ok(())
    }

    /// Appends the reply to the request that `find_survivors` received at `request_index`.
    #[inline(never)]
    pub fn write_reply(
        &self,
        view: &mut SegmentView,
        request_index: usize,
        reply: &mut Vec<u8>,
    ) -> Result<(), IndexError> {
        match &self.outcomes[request_index] {
            // Clients scan only the lists that their resident index names, and reject this reply.
            None => write_varint(0, reply),
            Some(scan) => {
                write_varint(scan.list.shape.length, reply);
                reply.extend_from_slice(&self.intersections.chunks[scan.chunks.clone()]);
                let positions = &self.intersections.positions[scan.positions.clone()];
                let tag_sum = scan.tag_sum + write_postings(view, scan.list, positions, reply)?;
                reply.extend_from_slice(&reduce_tag(tag_sum).to_le_bytes());
            }
        }
        Ok(())
    }
}

impl Intersections {
    /// Copies and intersects the columns of `request`, and prefetches the postings that survive.
    #[inline(never)]
    fn intersect_columns(
        &mut self,
        view: &mut SegmentView,
        request: &ScanRequest,
        list: List,
    ) -> Result<FilteredScan, IndexError> {
        let selectors = request.iter_selectors(list.shape);
        let chunks_start = self.chunks.len();
        let positions_start = self.positions.len();
        let mut tag_sum = view.file.read_integer(list.offset + LIST_HEADER_BYTES, TAG_BYTES)?;
        if list.shape.count_min_reply_bytes(selectors.len()) > request.max_reply_bytes {
            return Ok(FilteredScan { list, tag_sum, chunks: 0..0, positions: 0..0 });
        }
        for selector in selectors.clone() {
            let length = list.shape.count_chunk_bytes() + TAG_BYTES;
            let tagged = view.file.read_bytes(get_chunk_offset(list, selector), length)?;
            let (chunk, tag) = tagged.split_last_chunk().expect("a chunk has a tag");
            self.chunks.extend_from_slice(chunk);
            tag_sum += u128::from(u64::from_le_bytes(*tag));
        }
        let chunks = chunks_start..self.chunks.len();
        let masked = &self.chunks[chunks.clone()];
        self.filter.append_survivors(view.hash, list.shape, selectors, masked, &mut self.positions);
        check_reply_length(self.chunks.len() + size_of_val(&self.positions[..]))?;
        let positions = positions_start..self.positions.len();
        if chunks.len() + positions.len() * POSTING_BYTES > request.max_reply_bytes {
            self.positions.truncate(positions_start);
            return Ok(FilteredScan { list, tag_sum, chunks, positions: 0..0 });
        }
        prefetch_postings(view, list, &self.positions[positions.clone()]);
        Ok(FilteredScan { list, tag_sum, chunks, positions })
    }
}
