//! Round 1: fetches the s-terms' postings, filtered by the pair lists that exist.

use fixedbitset::FixedBitSet;
use sealdex_index::format::bits::{get_packed_length, read_bits};
use sealdex_index::format::cipher::BATCH_BLOCKS;
use sealdex_index::format::list::{NO_COLUMN, mask_selector};
use sealdex_index::format::positions::PositionCodec;
use sealdex_index::format::wire::{
    MAX_SCAN_CLAUSES, MalformedMessage, PairTerm, opcode, take_packed, take_varint, write_varint,
};
use smallvec::SmallVec;

use super::candidates::Ordinals;
use super::query::{Plan, Query, Terms};
use super::{Candidates, SegmentReader};
use crate::segment::SchemeError;
use crate::segment::ciphers::{Keyword, PADS_PER_BLOCK, select_pad};
use crate::segment::column_order::ColumnOrder;
use crate::segment::counts::Estimate;
use crate::segment::pair_rule::MIN_PAIRED_LIST_LENGTH;

const INVALID_POSTINGS: MalformedMessage = MalformedMessage("a scan returned invalid postings");

/// A scan request that awaits its reply.
pub struct Scan {
    s_terms: SmallVec<[Keyword; 1]>,
    x_terms: Terms,
}

impl SegmentReader {
    /// Appends the first request of a search for `query`.
    pub fn begin_scan(&self, query: &Query, request: &mut Vec<u8>) -> Scan {
        let plan = &mut Plan::default();
        self.plan_query(query, plan);
        let mut scan = Scan { s_terms: SmallVec::new(), x_terms: Terms::new() };
        for &(term, estimate) in plan.get_s_terms() {
            self.write_scan(term.keyword, estimate, plan, request);
            scan.s_terms.push(term.keyword);
        }
        plan.visit_clauses(|clause| clause.iter().for_each(|&(term, _)| scan.x_terms.push(term)));
        scan
    }

    /// Sends a token even for an x-term without a pair list. Omitting it would reveal that the
    /// x-term is rare, even to a segment that lacks the s-term.
    #[inline]
    fn write_scan(&self, s_term: Keyword, estimate: Estimate, plan: &Plan, request: &mut Vec<u8>) {
        let has_matrix = self.summary.pair_rule.has_matrix(estimate);
        let mut sent_terms = SmallVec::<[_; 8]>::new();
        let mut blocks = SmallVec::<[u128; 8]>::new();
        blocks.push(s_term.get_list_input());
        blocks.push(s_term.get_salt_input());
        if estimate.count >= MIN_PAIRED_LIST_LENGTH {
            plan.visit_clauses(|clause| {
                for (term, x_estimate) in clause {
                    if usize::from(term.clause) < MAX_SCAN_CLAUSES {
                        sent_terms.push((term, x_estimate.rank));
                        blocks.push(s_term.get_pair_input(term.keyword));
                    }
                }
            });
        }
        self.ciphers.token.encrypt_blocks(&mut blocks);
        let (list_token, salt, pair_tokens) = (blocks[0], blocks[1], &blocks[2..]);
        request.push(opcode::SCAN);
        request.extend_from_slice(&list_token.to_le_bytes());
        write_varint(sent_terms.len() as u32, request);
        let order = match has_matrix {
            true => Some(&ColumnOrder::new(&self.ciphers.column_order, s_term)),
            false => None,
        };
        for (&(term, rank), &token) in sent_terms.iter().zip(pair_tokens) {
            // A pair has one mask, so its selector must not depend on the rest of the query.
            // Omitting it would bound the s-term's estimate, and so the x-terms' counts.
            let order = order.filter(|_| rank < NO_COLUMN.into());
            let selector = order.map_or(NO_COLUMN, |order| order.find_column(rank).into());
            let selector = mask_selector(&self.ciphers.public_hash, token, salt, selector);
            let (clause, is_excluded) = (term.clause, term.is_excluded);
            request.extend_from_slice(&PairTerm { token, clause, is_excluded, selector }.encode());
        }
    }

    /// Consumes the reply to `scan` from `reply`. The caller must apply
    /// [`Candidates::remove_hidden`] before the next round.
    pub fn read_candidates(
        &self,
        scan: Scan,
        reply: &mut &[u8],
    ) -> Result<Candidates, SchemeError> {
        let Scan { s_terms, mut x_terms } = scan;
        let mut ordinals = Ordinals::new();
        let (mut settled_clauses, mut contributing_lists) = (u32::MAX, 0);
        for &s_term in &s_terms {
            let previous_count = ordinals.len();
            let settled = self.read_postings(s_term, reply, &mut ordinals)?;
            if ordinals.len() > previous_count {
                settled_clauses &= settled;
                contributing_lists += 1;
            }
        }
        if ordinals.is_empty() {
            return Ok(Candidates::default());
        }
        x_terms.retain(|term| settled_clauses.unbounded_shr(term.clause.into()) & 1 == 0);
        if contributing_lists > 1 {
            // Sorting would let the order of the next request hint at the ordinals.
            let mut seen = FixedBitSet::with_capacity(self.document_count() as usize);
            ordinals.retain(|ordinal| !seen.put(*ordinal as usize));
        }
        Ok(Candidates { ordinals, x_terms })
    }

    /// Appends the ordinals in the reply for `s_term`, and returns the mask of settled clauses.
    fn read_postings(
        &self,
        s_term: Keyword,
        reply: &mut &[u8],
        ordinals: &mut Ordinals,
    ) -> Result<u32, MalformedMessage> {
        let list_length = take_varint(reply)?;
        if list_length == 0 {
            return Ok(0);
        } else if list_length > self.document_count() {
            return Err(INVALID_POSTINGS);
        }
        let start = ordinals.len();
        let settled_clauses = take_varint(reply)?;
        let count = take_varint(reply)?;
        if count == list_length {
            append_zeros(ordinals, count)
                .iter_mut()
                .zip(0..)
                .for_each(|(value, position)| *value = position);
            self.decrypt_postings::<PADS_PER_BLOCK>(s_term, reply, &mut ordinals[start..])?;
        } else {
            let codec = PositionCodec::new(count, list_length).ok_or(INVALID_POSTINGS)?;
            let encoded = take_packed(reply, codec.get_encoded_length())?;
            let mut values = append_zeros(ordinals, count).iter_mut();
            let store_position = |position| _ = values.next().map(|value| *value = position);
            if !codec.decode_positions(encoded, store_position) {
                return Err(INVALID_POSTINGS);
            }
            self.decrypt_postings::<1>(s_term, reply, &mut ordinals[start..])?;
        }
        Ok(settled_clauses)
    }

    /// Consumes one posting for each of `positions`, and replaces the position by its ordinal. Each
    /// run of `SHARING` positions must have its pads in one AES block.
    fn decrypt_postings<const SHARING: u32>(
        &self,
        s_term: Keyword,
        reply: &mut &[u8],
        positions: &mut [u32],
    ) -> Result<(), MalformedMessage> {
        let (width, sharing) = (self.slot_bits, SHARING as usize);
        let postings = take_packed(reply, get_packed_length(positions.len(), width))?;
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

/// Appends `count` zeros and returns them. Filling a slice is faster than pushing to a `SmallVec`.
#[inline]
fn append_zeros(ordinals: &mut Ordinals, count: u32) -> &mut [u32] {
    let start = ordinals.len();
    ordinals.resize(start + count as usize, 0);
    &mut ordinals[start..]
}
