//! The probe message, which tests tuples of cross-tags. Both a probe and a filter send it.

use std::hint::select_unpredictable;
use std::ops::Range;

use sealdex_segment::format::bits::truncate_bits;
use sealdex_segment::format::cipher::{BATCH_BLOCKS, xor_blocks};
use sealdex_segment::format::layout::CELL_TAG_BYTES;
use sealdex_segment::format::table::select_bucket;
use sealdex_segment::format::wire::{
    CandidateFormat, MalformedMessage, add_cross_tag, opcode, probe_flag, split_probe_hash,
    take_array, take_bytes, take_varint, write_varint,
};
use sealdex_segment::specialize_value;
use smallvec::SmallVec;

use super::SegmentReader;
use super::query::Term;
use crate::segment::random::{Domain, get_stream_input};
use crate::segment::scratch::with_scratch_blocks;

/// The slot of a candidate whose ID is not requested. It is above every real slot.
const NO_SLOT: u32 = u32::MAX;

/// The value that identifies a true hit of each candidate.
pub(super) type Confirmations = SmallVec<[u64; 4]>;

/// At most [`BATCH_BLOCKS`] candidates of one request.
struct TagBatch<'a> {
    ordinals: &'a [u32],
    x_terms: &'a [Term],
    id_window: Range<u32>,
    nonce: u64,
    format: CandidateFormat,
}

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

        let nonce = nonce.unwrap_or(0);
        let slot_bits = if has_slots { self.slot_bits } else { 0 };
        let format = CandidateFormat::new(self.bucket_count, x_terms.len(), slot_bits);
        let mut confirmations = Confirmations::from_elem(0, ordinals.len());
        let batch_length = ordinals.len().min(BATCH_BLOCKS);
        with_scratch_blocks(batch_length * (2 + x_terms.len()), |blocks| {
            for (ordinals, confirmations) in
                ordinals.chunks(BATCH_BLOCKS).zip(confirmations.chunks_mut(BATCH_BLOCKS))
            {
                let batch =
                    TagBatch { ordinals, x_terms, id_window: id_window.clone(), nonce, format };
                self.write_batch(batch, blocks, confirmations, request);
            }
        });
        confirmations
    }

    /// Appends the addresses and the masked slot of each candidate, and sets its confirmation.
    #[inline(never)]
    fn write_batch(
        &self,
        batch: TagBatch,
        blocks: &mut [u128],
        confirmations: &mut [u64],
        request: &mut Vec<u8>,
    ) {
        let TagBatch { ordinals, x_terms, id_window, nonce, format } = batch;
        let (count, slots, stride) = (ordinals.len(), &self.slots[..], format.candidate_bytes);
        let (sums, blocks) = blocks.split_at_mut(count);
        let tags = &mut blocks[..count * x_terms.len()];
        for (tags, term) in tags.chunks_mut(count).zip(x_terms) {
            let keyword = term.keyword;
            tags.iter_mut()
                .zip(ordinals)
                .for_each(|(tag, &ordinal)| *tag = keyword.get_cross_tag_input(ordinal));
        }
        self.ciphers.cross_tag.encrypt_blocks(tags);
        let start = request.len();
        request.resize(start + count * stride, 0);
        let fields = &mut request[start..];
        sums.fill(0);
        for (term_index, tags) in tags.chunks(count).enumerate() {
            write_addresses(tags, self.bucket_count, &format, term_index, sums, fields);
        }
        let hashes = &mut blocks[..count];
        sums.iter_mut().for_each(|sum| *sum = xor_blocks(*sum, nonce.into()));
        self.ciphers.public_hash.hash_slice(sums, hashes);
        let slot_shift = u32::BITS - format.slot_bits.next_multiple_of(8);
        let outputs = confirmations.iter_mut().zip(fields.chunks_exact_mut(stride));
        for ((confirmation, fields), (&hash, &ordinal)) in outputs.zip(hashes.iter().zip(ordinals))
        {
            let slot_mask;
            (*confirmation, slot_mask) = split_probe_hash(hash);
            let slot = select_unpredictable(
                id_window.contains(&ordinal),
                slots[ordinal as usize],
                NO_SLOT,
            );
            let masked_slot = truncate_bits(u64::from(slot) ^ slot_mask, format.slot_bits);
            let word = fields.last_chunk_mut().expect("a candidate has at least 4 bytes");
            *word = (u32::from_le_bytes(*word) | (masked_slot << slot_shift) as u32).to_le_bytes();
        }
    }

    /// Returns whether `id_window` contains every ordinal.
    #[inline]
    pub(super) fn is_full_window(&self, id_window: &Range<u32>) -> bool {
        id_window.start == 0 && id_window.end >= self.document_count()
    }

    /// Returns the nonce of a partial `id_window`. Without it, two pages would send a slot and
    /// `NO_SLOT` under the same mask, and so reveal the slot of a non-matching document.
    fn derive_nonce(&self, id_window: &Range<u32>) -> Option<u64> {
        (!self.is_full_window(id_window) && !id_window.is_empty()).then(|| {
            let (start, end) = (id_window.start as usize, id_window.end.into());
            let input = get_stream_input(Domain::ProbeNonce, start, end);
            self.ciphers.randomness.encrypt_block(input) as u64
        })
    }

    /// Returns a reader of the `reply` to the `write_cross_tags` that returned `confirmations`.
    #[inline]
    pub(super) fn read_hits<'a, 'b>(
        &self,
        confirmations: &'a [u64],
        reply: &'b [u8],
    ) -> HitReader<'a, 'b> {
        let cell_bytes = self.summary.id_text_bytes + CELL_TAG_BYTES;
        HitReader { confirmations, unread: reply, cell_bytes, index: 0, min_index: 0 }
    }
}

/// Adds each of `tags` to its candidate's sum, and writes its address to that candidate's `fields`.
#[inline(never)]
fn write_addresses(
    tags: &[u128],
    bucket_count: u32,
    format: &CandidateFormat,
    term_index: usize,
    sums: &mut [u128],
    fields: &mut [u8],
) {
    let candidates = tags.iter().zip(sums).zip(fields.chunks_exact_mut(format.candidate_bytes));
    specialize_value!(format.address_bytes, [4, 5], |length| {
        for ((&tag, sum), fields) in candidates {
            *sum = add_cross_tag(*sum, tag);
            let bucket = select_bucket(tag, bucket_count) as u64;
            let address =
                bucket << format.prefix_bits | truncate_bits(tag as u64, format.prefix_bits);
            fields[term_index * length..][..length]
                .copy_from_slice(&address.to_le_bytes()[..length]);
        }
    });
}

/// Yields the hits of a reply that have the right confirmation.
pub(super) struct HitReader<'a, 'b> {
    confirmations: &'a [u64],
    pub unread: &'b [u8],
    cell_bytes: usize,
    /// The candidate of the latest hit.
    index: usize,
    /// The lowest candidate that has not matched yet.
    min_index: usize,
}

impl<'b> HitReader<'_, 'b> {
    /// Returns the index of the next matching ordinal, and its ID cell, which is empty if none was
    /// returned. Returns `None` once, when it has consumed the whole reply.
    #[inline(always)]
    pub fn read_match(&mut self) -> Result<Option<(usize, &'b [u8])>, MalformedMessage> {
        let unread = &mut self.unread;
        while let Some(code) = take_varint(unread)?.checked_sub(1) {
            self.index += code as usize >> 1;
            let expected = self.confirmations.get(self.index);
            let expected = expected.ok_or(MalformedMessage("a hit has no candidate"))?;
            let confirmation = u64::from_le_bytes(take_array(unread)?);
            let cell = take_bytes(unread, if code & 1 == 1 { self.cell_bytes } else { 0 })?;
            if confirmation == *expected && self.index >= self.min_index {
                self.min_index = self.index + 1;
                return Ok(Some((self.index, cell)));
            }
        }
        Ok(None)
    }
}
