//! Round 1: fetches the s-terms' postings, filtered by the pair lists that exist.

use fixedbitset::FixedBitSet;
use sealdex_index::format::bits::{get_packed_length, read_bits};
use sealdex_index::format::cipher::BATCH_BLOCKS;
use sealdex_index::format::positions::PositionCodec;
use sealdex_index::format::wire::{
    MalformedMessage, PairTerm, opcode, take_bytes, take_varint, write_varint,
};
use smallvec::SmallVec;

use super::SegmentReader;
use super::query::{Query, ScannedTerm, ScannedTerms, Term, Terms};
use crate::segment::SchemeError;
use crate::segment::ciphers::{Keyword, PADS_PER_BLOCK, select_pad};
use crate::segment::column_order::ColumnOrder;

const INVALID_POSTINGS: MalformedMessage = MalformedMessage("a scan returned invalid postings");

/// A scan request that awaits its reply.
pub struct Scan {
    pub(super) s_terms: ScannedTerms,
    pub(super) x_terms: Terms,
}

/// The documents that may match a query, and the x-terms that are still to be tested.
#[derive(Clone, Default)]
pub struct Candidates {
    pub(super) ordinals: Vec<u32>,
    pub(super) x_terms: Terms,
}

impl Candidates {
    /// Returns the distinct ordinals of the candidates, in no particular order.
    pub fn ordinals(&self) -> &[u32] {
        &self.ordinals
    }

    /// Returns whether every candidate is known to match.
    pub fn is_exact(&self) -> bool {
        self.x_terms.is_empty() || self.ordinals.is_empty()
    }

    /// Returns whether alternatives or exclusions remain, which need
    /// [`SegmentReader::begin_filter`] before [`SegmentReader::begin_probe`]. It is never true for
    /// a plain conjunction.
    pub fn needs_filter(&self) -> bool {
        !self.is_exact() && self.x_terms.iter().any(|term| term.is_excluded || term.is_alternative)
    }

    /// Removes up to `count` candidates and returns them.
    pub fn split_off(&mut self, count: usize) -> Self {
        let start = self.ordinals.len().saturating_sub(count);
        Self { ordinals: self.ordinals.drain(start..).collect(), x_terms: self.x_terms.clone() }
    }
}

impl SegmentReader {
    /// Appends the first request of a search for `query`.
    pub fn begin_scan(&self, query: &Query, request: &mut Vec<u8>) -> Scan {
        let scan = self.plan_query(query);
        for &s_term in &scan.s_terms {
            self.write_scan(s_term, &scan.x_terms, request);
        }
        scan
    }

    #[inline]
    fn write_scan(&self, s_term: ScannedTerm, x_terms: &[Term], request: &mut Vec<u8>) {
        let mut paired_terms = SmallVec::<[&Term; 8]>::new();
        let mut tokens = SmallVec::<[u128; 8]>::new();
        tokens.push(s_term.keyword.get_list_input());
        self.list_paired_clauses(s_term.estimate, x_terms).flatten().for_each(|term| {
            paired_terms.push(term);
            tokens.push(s_term.keyword.get_pair_input(term.keyword));
        });
        self.ciphers.token.encrypt_blocks(&mut tokens);
        request.push(opcode::SCAN);
        request.extend_from_slice(&tokens[0].to_le_bytes());
        write_varint(paired_terms.len() as u32, request);
        let has_columns =
            !paired_terms.is_empty() && self.summary.pair_rule.has_matrix(s_term.estimate);
        let order = match has_columns {
            true => Some(&ColumnOrder::new(&self.ciphers.column_order, s_term.keyword)),
            false => None,
        };
        for (term, &token) in paired_terms.iter().zip(&tokens[1..]) {
            let (clause, is_excluded) = (term.clause as u8, term.is_excluded);
            let column = order.map(|order| order.find_column(term.estimate.rank));
            request.extend_from_slice(&PairTerm { token, clause, is_excluded, column }.encode());
        }
    }

    /// Consumes the reply to `scan` from `reply`, and drops the ordinals that are set in `hidden`,
    /// which may be shorter than the document count.
    pub fn read_candidates(
        &self,
        scan: Scan,
        reply: &mut &[u8],
        hidden: &FixedBitSet,
    ) -> Result<Candidates, SchemeError> {
        let Scan { s_terms, mut x_terms } = scan;
        let mut ordinals = Vec::new();
        let (mut applied_clauses, mut contributing_lists) = (u32::MAX, 0);
        for &s_term in &s_terms {
            let previous_count = ordinals.len();
            let applied = self.read_postings(s_term.keyword, reply, &mut ordinals)?;
            if ordinals.len() > previous_count {
                applied_clauses &= applied;
                contributing_lists += 1;
            }
        }
        x_terms.retain(|term| applied_clauses.unbounded_shr(term.clause) & 1 == 0);
        if !hidden.is_empty() {
            ordinals.retain(|&ordinal| !hidden.contains(ordinal as usize));
        }
        if contributing_lists > 1 {
            // Sorting would let the order of the next request hint at the ordinals.
            let mut seen = FixedBitSet::with_capacity(self.document_count() as usize);
            ordinals.retain(|&ordinal| !seen.put(ordinal as usize));
        }
        Ok(Candidates { ordinals, x_terms })
    }

    /// Appends the ordinals in the reply for `s_term`, and returns the mask of applied clauses.
    fn read_postings(
        &self,
        s_term: Keyword,
        reply: &mut &[u8],
        ordinals: &mut Vec<u32>,
    ) -> Result<u32, MalformedMessage> {
        let list_length = take_varint(reply)?;
        if list_length == 0 {
            return Ok(0);
        } else if list_length > self.document_count() {
            return Err(INVALID_POSTINGS);
        }
        let start = ordinals.len();
        let applied_clauses = take_varint(reply)?;
        if applied_clauses == 0 {
            ordinals.extend(0..list_length);
            self.decrypt_postings::<PADS_PER_BLOCK>(s_term, reply, &mut ordinals[start..])?;
        } else {
            let count = take_varint(reply)?;
            let codec = PositionCodec::new(count, list_length).ok_or(INVALID_POSTINGS)?;
            let encoded = *reply;
            take_bytes(reply, codec.get_encoded_length())?;
            ordinals.reserve(count as usize);
            if !codec.decode_positions(encoded, |position| ordinals.push(position)) {
                return Err(INVALID_POSTINGS);
            }
            self.decrypt_postings::<1>(s_term, reply, &mut ordinals[start..])?;
        }
        Ok(applied_clauses)
    }

    /// Consumes one posting for each of `positions`, and replaces the position by its ordinal. Each
    /// run of `SHARING` positions must have its pads in one AES block.
    fn decrypt_postings<const SHARING: u32>(
        &self,
        s_term: Keyword,
        reply: &mut &[u8],
        positions: &mut [u32],
    ) -> Result<(), MalformedMessage> {
        let (width, sharing, postings) = (self.slot_bits, SHARING as usize, *reply);
        take_bytes(reply, get_packed_length(positions.len(), width))?;
        let mut blocks = SmallVec::<[u128; BATCH_BLOCKS]>::new();
        let (mut bit_offset, mut is_in_range) = (0, true);
        for batch in positions.chunks_mut(BATCH_BLOCKS * sharing) {
            blocks.clear();
            blocks.extend(batch.chunks(sharing).map(|run| s_term.get_pad_input(run[0])));
            let blocks = blocks.as_mut_slice();
            self.ciphers.posting.encrypt_blocks(blocks);
            for (index, value) in batch.iter_mut().enumerate() {
                let pad = select_pad(&blocks[index / sharing], *value) & ((1 << width) - 1);
                *value = read_bits(postings, bit_offset, width) as u32 ^ pad;
                is_in_range &= *value < self.document_count();
                bit_offset += width as usize;
            }
        }
        is_in_range.then_some(()).ok_or(INVALID_POSTINGS)
    }
}
