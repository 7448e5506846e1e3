//! The probe message, which tests tuples of cross-tags. Both a probe and a filter send it.

use std::ops::Range;

use sealdex_index::format::bits::{BitWriter, count_bits, truncate_bits};
use sealdex_index::format::blocks::prefetch_value;
use sealdex_index::format::cipher::BATCH_BLOCKS;
use sealdex_index::format::layout::CELL_TAG_BYTES;
use sealdex_index::format::table::select_bucket;
use sealdex_index::format::wire::{
    MalformedMessage, add_cross_tag, count_prefix_bits, opcode, probe_flag, split_probe_hash,
    take_array, take_bytes, take_varint, write_varint,
};
use smallvec::SmallVec;

use super::SegmentReader;
use super::query::Term;
use crate::segment::SchemeError;
use crate::segment::random::{Domain, get_stream_input};
use crate::segment::scratch::with_scratch_blocks;

/// The slot of a candidate whose ID is not requested. It is above every real slot.
const NO_SLOT: u32 = u32::MAX;

/// The value that identifies a true hit of each candidate.
pub(super) type Confirmations = SmallVec<[u64; 4]>;

impl SegmentReader {
    /// Appends a request that tests each of `ordinals` for all of `x_terms`, and that asks for the
    /// IDs of the matches in `id_window`. Returns the confirmation of each ordinal.
    pub(super) fn write_cross_tags(
        &self,
        ordinals: &[u32],
        x_terms: &[Term],
        id_window: &Range<u32>,
        request: &mut Vec<u8>,
    ) -> Confirmations {
        let has_slots = !id_window.is_empty();
        let nonce = self.derive_nonce(id_window);
        let flags = if has_slots { probe_flag::HAS_SLOTS } else { 0 }
            | if nonce.is_some() { probe_flag::HAS_NONCE } else { 0 };
        request.extend_from_slice(&[opcode::PROBE, flags]);
        write_varint(x_terms.len() as u32, request);
        write_varint(ordinals.len() as u32, request);
        if let Some(nonce) = nonce {
            request.extend_from_slice(&nonce.to_le_bytes());
        }

        let nonce = u128::from(nonce.unwrap_or(0));
        let prefix_bits = count_prefix_bits(x_terms.len());
        let address_bits = count_bits(self.bucket_count) + prefix_bits;
        let mut confirmations = Confirmations::with_capacity(ordinals.len());
        let mut writer = BitWriter::new(request);
        let batch_length = ordinals.len().min(BATCH_BLOCKS);
        with_scratch_blocks(batch_length * (2 + x_terms.len()), |blocks| {
            for batch in ordinals.chunks(BATCH_BLOCKS) {
                let (sums, blocks) = blocks.split_at_mut(batch.len());
                let (hashes, blocks) = blocks.split_at_mut(batch.len());
                let tags = &mut blocks[..batch.len() * x_terms.len()];
                for (tags, &ordinal) in tags.chunks_exact_mut(x_terms.len()).zip(batch) {
                    prefetch_value(&self.slots[ordinal as usize]);
                    for (tag, term) in tags.iter_mut().zip(x_terms) {
                        *tag = term.keyword.get_cross_tag_input(ordinal);
                    }
                }
                self.ciphers.cross_tag.encrypt_blocks(tags);
                for (sum, tags) in sums.iter_mut().zip(tags.chunks_exact(x_terms.len())) {
                    *sum = tags.iter().copied().fold(0, add_cross_tag);
                }
                self.ciphers.public_hash.hash_blocks(hashes, |index| sums[index] ^ nonce);
                for ((tags, &hash), ordinal) in
                    tags.chunks_exact(x_terms.len()).zip(&*hashes).zip(batch)
                {
                    for &tag in tags {
                        let bucket = select_bucket(tag, self.bucket_count) as u64;
                        let address =
                            bucket << prefix_bits | truncate_bits(tag as u64, prefix_bits);
                        writer.write_bits(address, address_bits);
                    }
                    let (confirmation, slot_mask) = split_probe_hash(hash);
                    confirmations.push(confirmation);
                    if has_slots {
                        let is_requested = id_window.contains(ordinal);
                        let slot =
                            if is_requested { self.slots[*ordinal as usize] } else { NO_SLOT };
                        writer.write_bits(u64::from(slot) ^ slot_mask, self.slot_bits);
                    }
                }
            }
        });
        confirmations
    }

    /// Returns the nonce of a partial `id_window`. Without it, two pages would send a slot and
    /// `NO_SLOT` under the same mask, and so reveal the slot of a non-matching document.
    fn derive_nonce(&self, id_window: &Range<u32>) -> Option<u64> {
        let is_full = id_window.start == 0 && id_window.end >= self.document_count();
        (!is_full && !id_window.is_empty()).then(|| {
            let (start, end) = (id_window.start as usize, id_window.end.into());
            let input = get_stream_input(Domain::ProbeNonce, start, end);
            self.ciphers.randomness.encrypt_block(input) as u64
        })
    }

    /// Consumes the reply to `write_cross_tags`, and calls `on_match` with the index of each
    /// matching ordinal, in ascending order, and with the offset in `reply` of its ID cell, if one
    /// was returned.
    pub(super) fn read_hits(
        &self,
        confirmations: &[u64],
        reply: &mut &[u8],
        mut on_match: impl FnMut(usize, Option<usize>) -> Result<(), SchemeError>,
    ) -> Result<(), SchemeError> {
        let (mut index, mut min_index, reply_length) = (0, 0, reply.len());
        while let Some(code) = take_varint(reply)?.checked_sub(1) {
            index += code as usize >> 1;
            let expected = confirmations.get(index);
            let expected = expected.ok_or(MalformedMessage("a hit has no candidate"))?;
            let confirmation = u64::from_le_bytes(take_array(reply)?);
            let cell = (code & 1 == 1).then_some(reply_length - reply.len());
            take_bytes(reply, cell.map_or(0, |_| self.summary.id_text_bytes + CELL_TAG_BYTES))?;
            if confirmation == *expected && index >= min_index {
                min_index = index + 1;
                on_match(index, cell)?;
            }
        }
        Ok(())
    }
}
