//! Round 1: fetches the s-terms' postings, filtered by the pair lists that exist.

use fixedbitset::FixedBitSet;
use sealdex_segment::format::bits::{get_packed_length, unpack_values};
use sealdex_segment::format::cipher::BATCH_BLOCKS;
use sealdex_segment::format::list::{NO_COLUMN, get_selector_input, mask_selector};
use sealdex_segment::format::positions::PositionCodec;
use sealdex_segment::format::wire::{
    MAX_SCAN_CLAUSES, MalformedMessage, PairTerm, opcode, take_packed, take_varint, write_varint,
};
use smallvec::SmallVec;

use super::candidates::{Ordinals, retain_ordinals};
use super::query::{Plan, Query, Term, Terms};
use super::{Candidates, SegmentReader};
use crate::segment::SchemeError;
use crate::segment::ciphers::{Keyword, PADS_PER_BLOCK, select_pad};
use crate::segment::column_order::ColumnOrder;
use crate::segment::counts::Estimate;
use crate::segment::pair_rule::MIN_PAIRED_LIST_LENGTH;
use crate::segment::scratch::with_scratch_blocks;

const INVALID_POSTINGS: MalformedMessage = MalformedMessage("a scan returned invalid postings");

/// A scan request that awaits its reply.
pub struct Scan {
    s_terms: SmallVec<[Keyword; 1]>,
    x_terms: Terms,
}

impl SegmentReader {
    /// Appends the first request of a search for `query`.
    pub fn begin_scan(&self, query: &Query, request: &mut Vec<u8>) -> Scan {
        let mut scan = Scan { s_terms: SmallVec::new(), x_terms: Terms::new() };
        self.with_plan(query, |plan| {
            plan.list_x_terms().for_each(|(term, _)| scan.x_terms.push(term));
            for (s_term, estimate) in plan.list_s_terms() {
                let mut x_terms =
                    if estimate.count < MIN_PAIRED_LIST_LENGTH { &[] } else { &scan.x_terms[..] };
                while x_terms
                    .last()
                    .is_some_and(|last| usize::from(last.clause) >= MAX_SCAN_CLAUSES)
                {
                    x_terms.split_off_last();
                }
                self.write_scan(s_term, estimate, x_terms, plan, request);
                scan.s_terms.push(s_term);
            }
        });
        scan
    }

    /// Sends a token for each of `x_terms`, the first ones of `plan`, even if it has no pair list.
    /// Omitting it would reveal that the x-term is rare, even to a segment that lacks the s-term.
    #[inline(always)]
    fn write_scan(
        &self,
        s_term: Keyword,
        estimate: Estimate,
        x_terms: &[Term],
        plan: &Plan,
        request: &mut Vec<u8>,
    ) {
        with_scratch_blocks(2 + 2 * x_terms.len(), |blocks| {
            let (masks, tokens) = blocks.split_at_mut(x_terms.len());
            (tokens[0], tokens[1]) = (s_term.get_list_input(), s_term.get_salt_input());
            for (token, term) in tokens[2..].iter_mut().zip(x_terms) {
                *token = s_term.get_pair_input(term.keyword);
            }
            self.ciphers.token.encrypt_blocks(tokens);
            let (list_token, salt, pair_tokens) = (tokens[0], tokens[1], &tokens[2..]);
            self.ciphers
                .public_hash
                .hash_blocks(masks, |index| get_selector_input(pair_tokens[index], salt));
            let order = match self.summary.pair_rule.has_matrix(estimate) {
                true => Some(&ColumnOrder::new(&self.ciphers.column_order, s_term)),
                false => None,
            };
            request.push(opcode::SCAN);
            request.extend_from_slice(&list_token.to_le_bytes());
            write_varint(x_terms.len() as u32, request);
            for ((&token, &mask), (term, Estimate { rank, .. })) in
                pair_tokens.iter().zip(&*masks).zip(plan.list_x_terms())
            {
                // A pair has one mask, so its selector must not depend on the rest of the query.
                // Omitting it would bound the s-term's estimate, and so the x-terms' counts.
                let order = order.filter(|_| rank < NO_COLUMN.into());
                let selector = order.map_or(NO_COLUMN, |order| order.find_column(rank).into());
                let (Term { clause, is_excluded, .. }, selector) =
                    (term, mask_selector(selector, mask));
                request
                    .extend_from_slice(&PairTerm { token, clause, is_excluded, selector }.encode());
            }
        });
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
            if let Some((settled, list)) = self.read_postings(s_term, reply)? {
                match contributing_lists {
                    0 => ordinals = list,
                    _ => ordinals.extend_from_slice(&list),
                }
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
            retain_ordinals(&mut ordinals, |ordinal| !seen.put(ordinal as usize));
        }
        Ok(Candidates { ordinals, x_terms })
    }

    /// Consumes the reply for `s_term`. Returns the mask of settled clauses and the ordinals, unless
    /// there are none.
    #[inline(always)]
    fn read_postings(
        &self,
        s_term: Keyword,
        reply: &mut &[u8],
    ) -> Result<Option<(u32, Ordinals)>, MalformedMessage> {
        let list_length = take_varint(reply)?;
        if list_length == 0 {
            return Ok(None);
        }
        let (settled_clauses, count) = (take_varint(reply)?, take_varint(reply)?);
        if list_length > self.document_count() {
            return Err(INVALID_POSTINGS);
        } else if count == 0 {
            return Ok(None);
        }
        let codec = PositionCodec::new(count, list_length).ok_or(INVALID_POSTINGS)?;
        let positions = take_packed(reply, codec.get_encoded_length())?;
        let postings = take_packed(reply, get_packed_length(count as usize, self.slot_bits))?;
        let mut ordinals = Ordinals::from_elem(0, count as usize);
        let values = ordinals.as_mut_slice();
        if count == list_length {
            self.decrypt_list(s_term, postings, values);
        } else {
            let mut unset = values.iter_mut();
            if !codec.decode_positions(positions, |position| {
                _ = unset.next().map(|value| *value = position)
            }) {
                return Err(INVALID_POSTINGS);
            }
            self.decrypt_survivors(s_term, postings, values);
        }
        // Without an early exit, this loop is vectorized.
        let is_in_range =
            values.iter().fold(true, |all, &ordinal| all & (ordinal < self.document_count()));
        is_in_range.then_some(Some((settled_clauses, ordinals))).ok_or(INVALID_POSTINGS)
    }

    /// Decrypts the `postings` of every position into `ordinals`.
    #[inline(never)]
    fn decrypt_list(&self, s_term: Keyword, postings: &[u8], ordinals: &mut [u32]) {
        const BATCH_POSTINGS: usize = BATCH_BLOCKS * PADS_PER_BLOCK as usize;
        unpack_values(postings, self.slot_bits, ordinals);
        let pad_mask = (1 << self.slot_bits) - 1;
        with_scratch_blocks(BATCH_BLOCKS, |blocks| {
            for (batch_index, batch) in ordinals.chunks_mut(BATCH_POSTINGS).enumerate() {
                let start = batch_index * BATCH_POSTINGS;
                let blocks = &mut blocks[..batch.len().div_ceil(PADS_PER_BLOCK as usize)];
                for (index, block) in (0..).zip(&mut *blocks) {
                    *block = s_term.get_pad_input(start as u32 + index * PADS_PER_BLOCK);
                }
                self.ciphers.posting.encrypt_blocks(blocks);
                let pads: &[u32] = bytemuck::cast_slice(blocks);
                batch.iter_mut().zip(pads).for_each(|(posting, pad)| *posting ^= pad & pad_mask);
            }
        });
    }

    /// Replaces each of `positions` by its ordinal, given one of `postings` for each.
    #[inline(never)]
    fn decrypt_survivors(&self, s_term: Keyword, postings: &[u8], positions: &mut [u32]) {
        let (width, pad_mask) = (self.slot_bits, (1 << self.slot_bits) - 1);
        with_scratch_blocks(2 * BATCH_BLOCKS, |blocks| {
            for (batch_index, batch) in positions.chunks_mut(BATCH_BLOCKS).enumerate() {
                let (blocks, unpacked) = blocks.split_at_mut(batch.len());
                for (block, &position) in blocks.iter_mut().zip(&*batch) {
                    *block = s_term.get_pad_input(position);
                }
                self.ciphers.posting.encrypt_blocks(blocks);
                let unpacked = &mut bytemuck::cast_slice_mut(unpacked)[..batch.len()];
                unpack_values(
                    &postings[batch_index * get_packed_length(BATCH_BLOCKS, width)..],
                    width,
                    unpacked,
                );
                for ((value, block), posting) in batch.iter_mut().zip(&*blocks).zip(&*unpacked) {
                    *value = posting ^ select_pad(block, *value) & pad_mask;
                }
            }
        });
    }
}
