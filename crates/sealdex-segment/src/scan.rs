//! Round 1 on the server: filters the s-term's posting list through pair lists.
//!
//! Each step runs for all requests of a batch and prefetches what the next step reads, so that
//! their cache misses overlap.

use std::ops::Range;

use crate::IndexError;
use crate::dictionary::{DictionaryReader, List, write_absence_proof};
use crate::format::list::{convert_to_units, count_units};
use crate::format::matrix::{MATRIX_SALT_BYTES, MatrixKind, get_selector_input};
use crate::format::modular::{TAG_BYTES, TAG_PRIME, reduce_value};
use crate::format::wire::{REPLY_TOO_LARGE, write_varint};
use crate::pair_lists::{
    OpenTerm, PairListReader, list_applicable_clauses, open_column, open_list,
};
use crate::postings::{prefetch_postings, write_postings};
use crate::request::ScanRequest;
use crate::view::{SegmentView, check_reply_length};

/// A batch of at most this many scans is bound by latency. So it looks up its pair tokens together
/// with its list tokens, although those of a list with a matrix find nothing.
const SMALL_BATCH_SCANS: usize = 2;

/// A request whose posting list exists.
struct OpenScan {
    postings: List,
    /// Indexes of `ScanEvaluator::terms`.
    terms: Range<usize>,
    /// A bit for each clause whose pair lists were applied.
    applied_clauses: u32,
    /// The sum of the tags of those lists.
    tag_sum: u128,
    /// The range of those lists in `PairListReader::copies`.
    copies: Range<usize>,
    /// Indexes of `ScanEvaluator::units`.
    units: Range<usize>,
    /// Whether the reply would exceed the limit of the request.
    is_declined: bool,
}

impl OpenScan {
    /// Returns a lower bound on the size of the pair lists and postings in the reply.
    #[inline]
    fn count_min_reply_bytes(&self, terms: &[OpenTerm], unit_bytes: usize) -> usize {
        let lists = list_applicable_clauses(terms).flatten().filter_map(|(_, list)| list.as_ref());
        let list_bytes = lists.map(|list| list.length).reduce(|sum, length| sum + length);
        list_bytes.unwrap_or(count_units(self.postings.entry_count) * unit_bytes)
    }

    /// Returns this scan's part of `units`, or `None` if it applied no clause.
    fn select_units<'a>(&self, units: &'a [u32]) -> Option<&'a [u32]> {
        (self.applied_clauses != 0).then(|| &units[self.units.clone()])
    }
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
    reader: PairListReader,
    /// The units of postings that hold each scan's survivors.
    units: Vec<u32>,
}

impl ScanEvaluator {
    /// Evaluates all `requests` together, for `write_reply`.
    pub fn find_survivors(
        &mut self,
        view: &mut SegmentView,
        requests: &[&ScanRequest],
    ) -> Result<(), IndexError> {
        self.open_lists(view, requests)?;
        let Self { scans, terms, reader, units, .. } = self;
        units.clear();
        reader.copies.clear();
        let unit_bytes = view.layout.unit_bytes;
        for (scan, request) in scans.iter_mut().zip(requests) {
            let Some(scan) = scan else { continue };
            let terms = &terms[scan.terms.clone()];
            if scan.count_min_reply_bytes(terms, unit_bytes) > request.max_reply_bytes {
                scan.is_declined = true;
                continue;
            }
            (scan.copies.start, scan.units.start) = (reader.copies.len(), units.len());
            (scan.applied_clauses, scan.tag_sum) =
                reader.apply_clauses(view, terms, scan.postings.entry_count)?;
            if scan.applied_clauses != 0 {
                reader.filter.append_survivors(units);
                let unit_count = convert_to_units(&mut units[scan.units.start..]);
                units.truncate(scan.units.start + unit_count);
                check_reply_length(size_of_val(&units[..]))?;
            }
            (scan.copies.end, scan.units.end) = (reader.copies.len(), units.len());
            scan.is_declined =
                scan.copies.len() + scan.units.len() * unit_bytes > request.max_reply_bytes;
        }
        for scan in scans.iter().flatten().filter(|scan| !scan.is_declined) {
            prefetch_postings(view, scan.postings, scan.select_units(units));
        }
        Ok(())
    }

    /// Appends the reply to the `request` that `find_survivors` received at `request_index`.
    #[inline(never)]
    pub fn write_reply(
        &self,
        view: &mut SegmentView,
        request: &ScanRequest,
        request_index: usize,
        reply: &mut Vec<u8>,
    ) -> Result<(), IndexError> {
        let Some(scan) = &self.scans[request_index] else {
            write_varint(0, reply);
            return write_absence_proof(view, request.list_token, reply);
        };
        if scan.is_declined {
            write_varint(REPLY_TOO_LARGE, reply);
            return Ok(());
        }
        write_varint(scan.postings.entry_count, reply);
        write_varint(scan.applied_clauses, reply);
        reply.extend_from_slice(&self.reader.copies[scan.copies.clone()]);
        let units = scan.select_units(&self.units);
        let tag_sum = scan.tag_sum + write_postings(view, scan.postings, units, reply)?;
        reply.extend_from_slice(&reduce_value::<TAG_PRIME>(tag_sum).to_le_bytes());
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
            scans.push(Some(OpenScan {
                postings,
                terms,
                applied_clauses: 0,
                tag_sum: 0,
                copies: 0..0,
                units: 0..0,
                is_declined: false,
            }));
        }
        for list in terms.iter().filter_map(|(_, list)| list.as_ref()) {
            view.file.prefetch_range(list.offset, list.length + TAG_BYTES);
        }
        Ok(())
    }
}
