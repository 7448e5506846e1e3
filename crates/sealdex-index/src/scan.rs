//! Round 1 on the server: filters the s-term's posting list through the pair lists that exist.

use std::ops::Range;

use crate::IndexError;
use crate::format::bits::{BitWriter, get_packed_length, read_bits};
use crate::format::blocks::PAYLOAD_BYTES;
use crate::format::list::{
    decode_dictionary_cell, decode_header, expand_tokens, get_header_length, mask_positions,
};
use crate::format::positions::PositionCodec;
use crate::format::table::{CellSet, select_bucket};
use crate::format::wire::{MalformedMessage, role, write_varint};
use crate::request::ScanRequest;
use crate::segment::{PREFETCH_DISTANCE, SegmentView};

const INVALID_PAIR_LIST: IndexError =
    IndexError::MalformedRequest(MalformedMessage("a pair token belongs to another posting list"));
/// The most blocks of a list that are prefetched. The processor detects longer sequential reads.
const MAX_PREFETCHED_BLOCKS: usize = 8;

/// A list in the heap.
#[derive(Clone, Copy)]
struct List {
    entry_count: u32,
    /// The payload offset of the first byte after the header.
    offset: usize,
}

/// A token, and its list once that is found.
struct Term {
    token: u128,
    role: u8,

    list: Option<List>,
}

/// Evaluates scan requests. The fields are buffers that are reused between requests.
#[derive(Default)]
pub(crate) struct ScanEvaluator {
    /// The s-term and the x-terms of each request.
    terms: Vec<Term>,
    /// The terms of the request whose reply is being written.
    current_terms: Range<usize>,
    /// The label and the header mask of each term.
    masks: Vec<[u128; 2]>,
    /// The dictionary cells that may belong to each term.
    cells: Vec<CellSet>,
    /// The term index and the payload offset of each list header that may belong to the term.
    headers: Vec<(usize, usize)>,
    survivors: Vec<u64>,
    clause: Vec<u64>,
    pair_list: Vec<u8>,
    keystream: Vec<u128>,
    positions: Vec<u32>,
}

impl ScanEvaluator {
    /// Appends the reply to `request`, the next of those that were passed to `find_lists`.
    pub fn write_reply(
        &mut self,
        view: &mut SegmentView,
        request: &ScanRequest,
        reply: &mut Vec<u8>,
    ) -> Result<(), IndexError> {
        self.current_terms = self.current_terms.end..self.current_terms.end + request.count_terms();
        let Some(postings) = self.terms[self.current_terms.start].list else {
            write_varint(0, reply);
            return Ok(());
        };
        let applied_clauses = self.apply_clauses(view, postings.entry_count)?;
        write_varint(postings.entry_count, reply);
        write_varint(applied_clauses, reply);
        if applied_clauses != 0 {
            return self.write_survivors(view, postings, reply);
        }
        let length = get_packed_length(postings.entry_count as usize, view.layout.slot_bits);
        reply.extend_from_slice(view.file.read_bytes(postings.offset, length)?);
        Ok(())
    }

    /// Looks up the tokens of all `requests` in lockstep, so that their cache misses overlap.
    pub fn find_lists(
        &mut self,
        view: &mut SegmentView,
        requests: &[&ScanRequest],
    ) -> Result<(), IndexError> {
        self.current_terms = 0..0;
        let Self { terms, masks, cells, headers, .. } = self;
        terms.clear();
        for request in requests {
            terms.extend(request.list_terms().map(|(role, token)| Term {
                token,
                role,
                list: None,
            }));
        }
        let (file, dictionary) = (&mut view.file, &view.layout.dictionary);
        expand_tokens(view.hash, terms.len(), |index| terms[index].token, masks);
        let get_bucket = |label| select_bucket(label, dictionary.bucket_count);
        masks.iter().for_each(|&[label, _]| dictionary.prefetch_bucket(file, get_bucket(label)));
        cells.clear();
        for &[label, _] in masks.iter() {
            let found = dictionary.find_cells(file, get_bucket(label), label as u8)?;
            dictionary.prefetch_cells(file, found);
            cells.push(found);
        }
        headers.clear();
        let heap = &view.layout.heap;
        for (index, (&found, &[label, _])) in cells.iter().zip(&*masks).enumerate() {
            for offset in dictionary.list_offsets(found) {
                let offset = decode_dictionary_cell(label, &file.read_array(offset)?);
                // Another list's cell can have the same fingerprint. It unmasks to a random offset.
                if let Some(offset) = offset.filter(|&offset| offset < heap.len()) {
                    file.prefetch_bytes(heap.start + offset, PAYLOAD_BYTES);
                    headers.push((index, heap.start + offset));
                }
            }
        }
        for &(index, offset) in headers.iter() {
            let [_, header_mask] = masks[index];
            let header = &file.read_array(offset)?;
            if let Some(entry_count) = decode_header(header, header_mask) {
                let offset = offset + get_header_length(entry_count);
                terms[index].list = Some(List { entry_count, offset });
                // A posting takes 2 to 3 bytes, and a position fewer.
                let end =
                    offset + (2 * entry_count as usize).min(MAX_PREFETCHED_BLOCKS * PAYLOAD_BYTES);
                (offset / PAYLOAD_BYTES + 1..=end / PAYLOAD_BYTES)
                    .for_each(|block| file.prefetch_block(block));
            }
        }
        Ok(())
    }

    /// Computes `survivors` from the clauses whose pair lists all exist, and returns their mask.
    fn apply_clauses(
        &mut self,
        view: &mut SegmentView,
        list_length: u32,
    ) -> Result<u32, IndexError> {
        let Self { terms, survivors, clause, pair_list, keystream, .. } = self;
        let mut applied_clauses = 0;
        let clauses = terms[self.current_terms.clone()][1..]
            .chunk_by(|_, next| next.role == role::ALTERNATIVE);
        for (clause_index, alternatives) in clauses.enumerate() {
            if alternatives.iter().any(|term| term.list.is_none()) {
                continue;
            }
            if applied_clauses == 0 {
                survivors.clear();
                survivors.resize(list_length as usize / 64, u64::MAX);
                survivors.push((1 << (list_length % 64)) - 1);
            }
            applied_clauses |= 1 << clause_index;
            clause.clear();
            clause.resize(survivors.len(), 0);
            for term in alternatives {
                let Some(list) = term.list else { continue };
                let codec =
                    PositionCodec::new(list.entry_count, list_length).ok_or(INVALID_PAIR_LIST)?;
                view.file
                    .read_bytes(list.offset, codec.get_encoded_length())?
                    .clone_into(pair_list);
                mask_positions(view.hash, term.token, pair_list, keystream);
                // Padding keeps the decoder on its whole-word path.
                pair_list.extend_from_slice(&[0; 8]);
                if !codec.add_to_bitmap(pair_list, clause) {
                    return Err(INVALID_PAIR_LIST);
                }
            }
            let inversion = if alternatives[0].role == role::EXCLUDED { u64::MAX } else { 0 };
            survivors.iter_mut().zip(&*clause).for_each(|(word, mask)| *word &= mask ^ inversion);
        }
        Ok(applied_clauses)
    }

    /// Appends the number of survivors, their positions and their encrypted postings.
    fn write_survivors(
        &mut self,
        view: &mut SegmentView,
        postings: List,
        reply: &mut Vec<u8>,
    ) -> Result<(), IndexError> {
        let positions = &mut self.positions;
        positions.clear();
        for (index, mut word) in self.survivors.iter().copied().enumerate() {
            while word != 0 {
                positions.push(64 * index as u32 + word.trailing_zeros());
                word &= word - 1;
            }
        }
        write_varint(positions.len() as u32, reply);
        PositionCodec::new(positions.len() as u32, postings.entry_count)
            .ok_or(INVALID_PAIR_LIST)?
            .encode_positions(positions, reply);

        let width = view.layout.slot_bits;
        let get_bit_offset = |position: u32| position as usize * width as usize;
        let get_offset = |position: u32| postings.offset + get_bit_offset(position) / 8;
        for &position in positions.iter().take(PREFETCH_DISTANCE) {
            view.file.prefetch_bytes(get_offset(position), 8);
        }
        let mut writer = BitWriter::new(reply);
        for (index, &position) in positions.iter().enumerate() {
            if let Some(&later) = positions.get(index + PREFETCH_DISTANCE) {
                view.file.prefetch_bytes(get_offset(later), 8);
            }
            let bytes = view.file.read_bytes(get_offset(position), 8)?;
            writer.write_bits(read_bits(bytes, get_bit_offset(position) % 8, width), width);
        }
        Ok(())
    }
}
