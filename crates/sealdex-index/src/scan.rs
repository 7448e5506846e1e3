//! Round 1 on the server: filters the s-term's posting list through pair lists.
//!
//! Each step runs for all requests of a batch and prefetches what the next step reads, so that
//! their cache misses overlap.

use std::ops::Range;

use crate::IndexError;
use crate::dictionary::{DictionaryReader, List};
use crate::format::bits::{BitWriter, get_packed_length, read_bits};
use crate::format::blocks::PAYLOAD_BYTES;
use crate::format::list::MatrixKind;
use crate::format::positions::PositionCodec;
use crate::format::wire::{PairTerm, write_varint};
use crate::pair_lists::{INVALID_PAIR_LIST, PairList, PositionFilter, open_column, open_list};
use crate::request::ScanRequest;
use crate::segment::{PREFETCH_DISTANCE, SegmentView};

/// A posting list of at most this size is prefetched before its survivors are known.
const SHORT_LIST_BYTES: usize = 240;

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
    posting_reader: DictionaryReader,
    pair_reader: DictionaryReader,
    scans: Vec<Option<OpenScan>>,
    terms: Vec<(PairTerm, Option<PairList>)>,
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
        for scan in scans.iter_mut().flatten() {
            let terms = &terms[scan.terms.clone()];
            if let Some(settled) = filter.apply_clauses(view, terms, scan.postings.entry_count)? {
                scan.settled_clauses = settled;
                let start = positions.len();
                filter.append_survivors(positions);
                scan.survivors = Some(start..positions.len());
            } else if !terms.is_empty() {
                view.file
                    .prefetch_range(scan.postings.offset, get_postings_length(view, scan.postings));
            }
        }
        for scan in scans.iter().flatten() {
            let survivors = &positions[scan.survivors.clone().unwrap_or_default()];
            for &position in survivors.iter().take(PREFETCH_DISTANCE) {
                prefetch_posting(view, scan.postings, position);
            }
        }
        Ok(())
    }

    /// Appends the reply to the request that `find_survivors` received at `request_index`.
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

    /// Sets `scans` and `terms` to the lists of `requests`, and prefetches them.
    fn open_lists(
        &mut self,
        view: &mut SegmentView,
        requests: &[&ScanRequest],
    ) -> Result<(), IndexError> {
        let Self { posting_reader, pair_reader, scans, terms, .. } = self;
        scans.clear();
        terms.clear();
        let list_tokens = requests.iter().map(|request| request.list_token);
        let opened = requests.iter().zip(posting_reader.find_lists(view, list_tokens)?);
        let pair_tokens = (opened.clone())
            .filter(|(_, postings)| postings.is_some_and(|list| list.matrix == MatrixKind::Absent))
            .flat_map(|(request, _)| request.list_terms().map(|term| term.token));
        let mut lists = pair_reader.find_lists(view, pair_tokens)?.iter().copied();
        for (request, &postings) in opened {
            let Some(postings) = postings else {
                scans.push(None);
                continue;
            };
            let start = terms.len();
            for term in request.list_terms() {
                let list = match postings.matrix {
                    MatrixKind::Absent => {
                        lists.next().flatten().map(|list| open_list(postings, list)).transpose()?
                    }
                    MatrixKind::Exact | MatrixKind::Folded => open_column(view, postings, term)?,
                };
                if let Some(PairList { offset, length, .. }) = list {
                    view.file.prefetch_range(offset, length);
                }
                terms.push((term, list));
            }
            let length = get_postings_length(view, postings);
            if start == terms.len() || length <= SHORT_LIST_BYTES {
                view.file.prefetch_range(postings.offset, length);
            }
            let terms = start..terms.len();
            scans.push(Some(OpenScan { postings, terms, settled_clauses: 0, survivors: None }));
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

#[inline]
fn prefetch_posting(view: &SegmentView, postings: List, position: u32) {
    view.file.prefetch_bytes(locate_posting(view, postings, position).0, size_of::<u32>());
}

/// Appends the number of survivors, their `positions` and their encrypted postings.
fn write_survivors(
    view: &mut SegmentView,
    postings: List,
    positions: &[u32],
    reply: &mut Vec<u8>,
) -> Result<(), IndexError> {
    write_varint(positions.len() as u32, reply);
    PositionCodec::new(positions.len() as u32, postings.entry_count)
        .ok_or(INVALID_PAIR_LIST)?
        .encode_positions(positions, reply);
    let (mut writer, width) = (BitWriter::new(reply), view.layout.slot_bits);
    let length = get_postings_length(view, postings);
    if positions.len() > length / PAYLOAD_BYTES + 1 {
        // Reading the whole list checks fewer blocks.
        view.file.prefetch_range(postings.offset, length);
        let list = view.file.read_bytes(postings.offset, length)?;
        for &position in positions {
            writer.write_bits(read_bits(list, position as usize * width as usize, width), width);
        }
        return Ok(());
    }
    for (index, &position) in positions.iter().enumerate() {
        if let Some(&later) = positions.get(index + PREFETCH_DISTANCE) {
            prefetch_posting(view, postings, later);
        }
        let (offset, first_bit) = locate_posting(view, postings, position);
        let word = u32::from_le_bytes(view.file.read_array(offset)?);
        writer.write_bits((word >> first_bit).into(), width);
    }
    Ok(())
}
