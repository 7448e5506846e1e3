//! Round 1 on the server: filters the s-term's posting list through pair lists.
//!
//! Each step runs for all requests of a batch and prefetches what the next step reads, so that
//! their cache misses overlap.

use std::ops::Range;

use crate::IndexError;
use crate::dictionary::{DictionaryReader, List};
use crate::format::bits::{append_packed, get_packed_length, read_bits};
use crate::format::blocks::PAYLOAD_BYTES;
use crate::format::list::{MATRIX_SALT_BYTES, MatrixKind, get_selector_input};
use crate::format::positions::PositionCodec;
use crate::format::wire::write_varint;
use crate::pair_lists::{INVALID_PAIR_LIST, OpenTerm, PairList, open_column, open_list};
use crate::position_filter::PositionFilter;
use crate::request::ScanRequest;
use crate::segment::{PREFETCH_DISTANCE, SegmentView, check_reply_length};

/// A batch of at most this many scans is bound by latency. So it looks up its pair tokens together
/// with its list tokens, although those of a list with a matrix find nothing.
const SMALL_BATCH_SCANS: usize = 2;

/// A request whose posting list exists.
struct OpenScan {
    postings: List,
    /// Indexes of `ScanEvaluator::terms`.
    terms: Range<usize>,
    /// A bit for each clause that all survivors are known to satisfy.
    settled_clauses: u32,
    /// Indexes of `ScanEvaluator::positions`, unless no clause was applied.
    survivors: Option<Range<usize>>,
}

/// Evaluates scan requests. The fields are buffers that are reused between requests.
#[derive(Default)]
pub(crate) struct ScanEvaluator {
    dictionary: DictionaryReader,
    selector_inputs: Vec<u128>,
    /// For each x-term of the posting lists that have a matrix.
    selector_masks: Vec<u128>,
    scans: Vec<Option<OpenScan>>,
    terms: Vec<OpenTerm>,
    filter: PositionFilter,
    positions: Vec<u32>,
}

impl ScanEvaluator {
    /// Evaluates all `requests` together, for `write_reply`.
    pub fn find_survivors(
        &mut self,
        view: &mut SegmentView,
        requests: &[&ScanRequest],
    ) -> Result<(), IndexError> {
        self.open_lists(view, requests)?;
        let Self { scans, terms, filter, positions, .. } = self;
        positions.clear();
        filter.clear();
        for scan in scans.iter_mut().flatten() {
            let (start, list_length) = (positions.len(), scan.postings.entry_count);
            let settled =
                filter.apply_clauses(view, terms, scan.terms.clone(), list_length, positions)?;
            check_reply_length(get_packed_length(positions.len(), view.layout.slot_bits))?;
            scan.settled_clauses = settled.unwrap_or(0);
            scan.survivors = settled.map(|_| start..positions.len());
        }
        for &OpenScan { postings, ref survivors, .. } in scans.iter().flatten() {
            match survivors.clone().map(|survivors| &positions[survivors]) {
                Some(positions) if are_sparse(view, postings, positions) => {
                    prefetch_postings(view, postings, positions.iter().take(PREFETCH_DISTANCE));
                }
                _ => view.file.prefetch_range(postings.offset, get_postings_length(view, postings)),
            }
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
        let Some(scan) = &self.scans[request_index] else {
            write_varint(0, reply);
            return Ok(());
        };
        let postings = scan.postings;
        write_varint(postings.entry_count, reply);
        write_varint(scan.settled_clauses, reply);
        if let Some(survivors) = scan.survivors.clone() {
            return write_survivors(view, postings, &self.positions[survivors], reply);
        }
        write_varint(postings.entry_count, reply);
        let length = get_postings_length(view, postings);
        reply.extend_from_slice(view.file.read_bytes(postings.offset, length)?);
        Ok(())
    }

    /// Sets `scans` and `terms` to the lists of `requests`, and prefetches the pair lists.
    #[inline(never)]
    fn open_lists(
        &mut self,
        view: &SegmentView,
        requests: &[&ScanRequest],
    ) -> Result<(), IndexError> {
        let Self { dictionary, selector_inputs, selector_masks, scans, terms, .. } = self;
        let is_small = requests.len() <= SMALL_BATCH_SCANS && !view.file.is_paged();
        dictionary.clear();
        dictionary.add_tokens(requests.iter().map(|request| request.list_token));
        if is_small {
            requests.iter().for_each(|request| dictionary.add_tokens(request.list_pair_tokens()));
        }
        dictionary.find_lists(view)?;

        selector_inputs.clear();
        for (index, request) in requests.iter().enumerate() {
            let Some(postings) = dictionary.get_lists()[index] else { continue };
            let tokens = request.list_pair_tokens();
            if postings.matrix != MatrixKind::Absent {
                let salt = view
                    .file
                    .read_integer(postings.offset - MATRIX_SALT_BYTES, MATRIX_SALT_BYTES)?;
                selector_inputs.extend(tokens.map(|token| get_selector_input(token, salt)));
            } else if !is_small {
                dictionary.add_tokens(tokens);
            }
        }
        view.hash.hash_inputs(selector_inputs, selector_masks);
        dictionary.find_lists(view)?;
        let lists = dictionary.get_lists();

        scans.clear();
        terms.clear();
        let (mut list_index, mut mask_index) = (requests.len(), 0);
        for (request, &postings) in requests.iter().zip(lists) {
            let (start, term_count) = (terms.len(), request.list_terms().len());
            let Some(postings) = postings else {
                list_index += if is_small { term_count } else { 0 };
                scans.push(None);
                continue;
            };
            let has_matrix = postings.matrix != MatrixKind::Absent;
            for term in request.list_terms() {
                let list = match has_matrix {
                    true => open_column(view, postings, term, selector_masks[mask_index]),
                    false => lists[list_index].map(|list| open_list(postings, list)).transpose()?,
                };
                mask_index += usize::from(has_matrix);
                list_index += usize::from(is_small || !has_matrix);
                terms.push((term, list));
            }
            let terms = start..terms.len();
            scans.push(Some(OpenScan { postings, terms, settled_clauses: 0, survivors: None }));
        }
        for PairList { offset, length, .. } in terms.iter().filter_map(|(_, list)| list.as_ref()) {
            view.file.prefetch_range(*offset, *length);
        }
        Ok(())
    }
}

#[inline]
fn get_postings_length(view: &SegmentView, postings: List) -> usize {
    get_packed_length(postings.entry_count as usize, view.layout.slot_bits)
}

/// Returns the payload offset of the posting at `position`, and its first bit in that byte.
#[inline]
fn locate_posting(view: &SegmentView, postings: List, position: u32) -> (usize, usize) {
    let bit_offset = position as usize * view.layout.slot_bits as usize;
    (postings.offset + bit_offset / 8, bit_offset % 8)
}

/// Returns whether reading only the postings at `positions` checks fewer blocks than reading all.
#[inline]
fn are_sparse(view: &SegmentView, postings: List, positions: &[u32]) -> bool {
    positions.len() <= get_postings_length(view, postings) / PAYLOAD_BYTES + 1
}

#[inline]
fn prefetch_postings<'a>(
    view: &SegmentView,
    postings: List,
    positions: impl Iterator<Item = &'a u32>,
) {
    let offsets = positions.map(|&position| locate_posting(view, postings, position).0);
    view.file.prefetch_short_ranges(offsets.map(|offset| offset..offset + size_of::<u32>()));
}

/// Appends the number of survivors, their `positions` and their encrypted postings.
fn write_survivors(
    view: &mut SegmentView,
    postings: List,
    positions: &[u32],
    reply: &mut Vec<u8>,
) -> Result<(), IndexError> {
    write_varint(positions.len() as u32, reply);
    if positions.is_empty() {
        return Ok(());
    }
    PositionCodec::new(positions.len() as u32, postings.entry_count)
        .ok_or(INVALID_PAIR_LIST)?
        .encode_positions(positions, reply);
    let width = view.layout.slot_bits;
    if !are_sparse(view, postings, positions) {
        let list = view.file.read_padded(postings.offset, get_postings_length(view, postings))?;
        let read_posting =
            |position| read_bits(list, position as usize * width as usize, width) as u32;
        append_packed(reply, width, positions, read_posting);
        return Ok(());
    }
    let (mut later_positions, mut result) = (positions.iter().skip(PREFETCH_DISTANCE), Ok(()));
    append_packed(reply, width, positions, |position| {
        prefetch_postings(view, postings, later_positions.next().into_iter());
        let (offset, first_bit) = locate_posting(view, postings, position);
        let word = view.file.read_integer(offset, size_of::<u32>());
        word.inspect_err(|&error| result = Err(error)).map_or(0, |word| word as u32 >> first_bit)
    });
    result
}
