//! Authenticated encryption of the fixed-size cells of one table, a batch at a time.
//!
//! A cell is AES-CTR ciphertext followed by a tag: the 64-bit CBC-MAC, under a second key, of the
//! ciphertext, zero padding and the cell's 32-bit nonce. Each table has its own keys, so all inputs
//! of one MAC key have the same length. A reader checks only the sum of a batch's tags. Each AES
//! call handles a block of every cell in a batch, which a general AEAD interface cannot do
//! (`journal/search-kernels.md`).

use bytemuck::cast;
use sealdex_segment::format::bits::decode_integer;
use sealdex_segment::format::cipher::{BlockCipher, xor_keystream};
use sealdex_segment::format::layout::CELL_TAG_BYTES;
use sealdex_segment::format::wire::{BATCH_CELLS, TAG_SUM_BYTES, take_array, take_bytes};
use wide::u32x4;

use super::SchemeError;
use super::scratch::with_scratch_blocks;
use crate::envelope::AuthenticationError;

pub(super) const NONCE_BYTES: usize = size_of::<u32>();

pub(super) struct CellCipher {
    pub encryption: BlockCipher,
    pub authentication: BlockCipher,
}

/// At most [`BATCH_CELLS`] cells of one table.
#[derive(Clone, Copy)]
pub(super) struct CellBatch<'a> {
    /// The nonce of each cell, which no other cell of the table has.
    pub nonces: &'a [u32],
    /// The size of a cell without its tag.
    pub text_bytes: usize,
}

impl CellBatch<'_> {
    /// Returns the number of AES blocks that the text and the nonce of a cell occupy.
    #[inline]
    fn count_cell_blocks(self) -> usize {
        (self.text_bytes + NONCE_BYTES).div_ceil(16)
    }

    /// Consumes this batch of the reply to a cell request. Returns the ciphertexts and the sum of
    /// their tags.
    #[inline]
    pub fn take_cells<'a>(self, reply: &mut &'a [u8]) -> Result<(&'a [u8], u128), SchemeError> {
        let texts = take_bytes(reply, self.nonces.len() * self.text_bytes)?;
        Ok((texts, decode_integer(take_array::<TAG_SUM_BYTES>(reply)?)))
    }
}

impl CellCipher {
    /// Encrypts the text of each of the evenly spaced `cells` in place, and writes its tag.
    pub fn seal_cells(&self, batch: CellBatch, cells: &mut [u8]) {
        let (stride, block_count) = (cells.len() / batch.nonces.len(), batch.count_cell_blocks());
        let (nonces, text_bytes) = (batch.nonces, batch.text_bytes);
        let mut blocks = vec![0; nonces.len() * block_count];
        self.generate_keystream(nonces, block_count, &mut blocks);
        for (cell, mask) in cells.chunks_exact_mut(stride).zip(blocks.chunks_exact(block_count)) {
            xor_keystream(&mut cell[..text_bytes], mask);
        }
        let tags = &mut [0; BATCH_CELLS][..nonces.len()];
        self.compute_tags(batch, cells, stride, tags);
        for (cell, &tag) in cells.chunks_exact_mut(stride).zip(&*tags) {
            cell[text_bytes..][..CELL_TAG_BYTES].copy_from_slice(&(tag as u64).to_le_bytes());
        }
    }

    /// Checks that the tags of the consecutive `ciphertexts` add up to `tag_sum`, then passes the
    /// nonce and the zero-padded plaintext of each to `on_text`.
    #[inline(always)]
    pub fn open_cells(
        &self,
        batch: CellBatch,
        ciphertexts: &[u8],
        tag_sum: u128,
        mut on_text: impl FnMut(u32, &mut [u128]) -> Result<(), SchemeError>,
    ) -> Result<(), SchemeError> {
        let (CellBatch { nonces, text_bytes }, block_count) = (batch, batch.count_cell_blocks());
        with_scratch_blocks(
            nonces.len() * (1 + block_count),
            #[inline(always)]
            |blocks| {
                let (tags, keystream) = blocks.split_at_mut(nonces.len());
                self.generate_keystream(nonces, block_count, keystream);
                self.compute_tags(
                    batch,
                    &ciphertexts[..nonces.len() * text_bytes],
                    text_bytes,
                    tags,
                );
                if tags.iter().map(|&tag| u128::from(tag as u64)).sum::<u128>() != tag_sum {
                    return Err(AuthenticationError.into());
                }
                let cells = keystream
                    .chunks_exact_mut(block_count)
                    .zip(ciphertexts.chunks_exact(text_bytes));
                for ((text, ciphertext), &nonce) in cells.zip(nonces) {
                    for (index, block) in text.iter_mut().enumerate() {
                        let text_bits = 8 * text_bytes.saturating_sub(16 * index) as u32;
                        let text_mask = to_vector(!u128::MAX.unbounded_shl(text_bits));
                        *block =
                            cast(to_vector(*block) & text_mask ^ load_block(ciphertext, index));
                    }
                    on_text(nonce, text)?;
                }
                Ok(())
            },
        )
    }

    /// Fills `keystream` with the `block_count` blocks of each cell in turn.
    #[inline(always)]
    fn generate_keystream(&self, nonces: &[u32], block_count: usize, keystream: &mut [u128]) {
        for (blocks, &nonce) in keystream.chunks_exact_mut(block_count).zip(nonces) {
            for (counter, block) in (0..).zip(blocks) {
                *block = cast(u32x4::from([nonce, 0, 0, 0]) | u32x4::from([0, 0, counter, 0]));
            }
        }
        self.encryption.encrypt_blocks(keystream);
    }

    /// Sets `tags` to the untruncated CBC-MACs of the ciphertexts at every `stride` bytes of `cells`.
    #[inline(always)]
    fn compute_tags(&self, batch: CellBatch, cells: &[u8], stride: usize, tags: &mut [u128]) {
        // The first and the last round are peeled, so that a constant size gives them constant indexes.
        let last_index = batch.count_cell_blocks() - 1;
        self.authenticate_block(batch, cells, stride, 0, tags);
        for index in 1..last_index {
            self.authenticate_block(batch, cells, stride, index, tags);
        }
        if last_index > 0 {
            self.authenticate_block(batch, cells, stride, last_index, tags);
        }
    }

    /// Runs the round of `compute_tags` for the AES block at `index` of each cell.
    #[inline(always)]
    fn authenticate_block(
        &self,
        batch: CellBatch,
        cells: &[u8],
        stride: usize,
        index: usize,
        tags: &mut [u128],
    ) {
        let is_last = index + 1 == batch.count_cell_blocks();
        for ((tag, cell), &nonce) in
            tags.iter_mut().zip(cells.chunks_exact(stride)).zip(batch.nonces)
        {
            let state = if index == 0 { u32x4::ZERO } else { to_vector(*tag) };
            let suffix = u32x4::from([0, 0, 0, if is_last { nonce } else { 0 }]);
            *tag = cast(state ^ load_block(&cell[..batch.text_bytes], index) ^ suffix);
        }
        self.authentication.encrypt_blocks(tags);
    }
}

/// Returns the AES block at `index` of the zero-padded `text`.
#[inline(always)]
fn load_block(text: &[u8], index: usize) -> u32x4 {
    let rest = text.get(16 * index..).unwrap_or_default();
    let mut block = [0; 16];
    match rest.first_chunk() {
        Some(&whole) => block = whole,
        None => block[..rest.len()].copy_from_slice(rest),
    }
    cast(block)
}

/// A `u128` would occupy two general registers.
#[inline(always)]
fn to_vector(block: u128) -> u32x4 {
    cast(block)
}
