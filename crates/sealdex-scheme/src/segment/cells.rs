//! Authenticated encryption of the fixed-size cells of one table, a batch at a time.
//!
//! A cell is AES-CTR ciphertext followed by a tag: the 64-bit CBC-MAC, under a second key, of the
//! ciphertext, zero padding and the cell's 32-bit nonce. Each table has its own keys, so all inputs
//! of one MAC key have the same length. A reader checks only the sum of a batch's tags. Each AES
//! call handles a block of every cell in a batch, which a general AEAD interface cannot do
//! (`journal/search-kernels.md`).

use bytemuck::cast;
use sealdex_index::format::bits::{decode_integer, read_word};
use sealdex_index::format::cipher::{BlockCipher, xor_keystream};
use sealdex_index::format::layout::CELL_TAG_BYTES;
use sealdex_index::format::wire::{BATCH_CELLS, TAG_SUM_BYTES, take_array, take_packed};
use sealdex_index::specialize_value;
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

    /// Consumes this batch of the reply to a cell request. Returns the ciphertexts, followed by the
    /// rest of `reply`, and the sum of their tags.
    #[inline]
    pub fn take_cells<'a>(self, reply: &mut &'a [u8]) -> Result<(&'a [u8], u128), SchemeError> {
        let texts = take_packed(reply, self.nonces.len() * self.text_bytes)?;
        Ok((texts, decode_integer(take_array::<TAG_SUM_BYTES>(reply)?)))
    }
}

impl CellCipher {
    /// Encrypts the text of each of the evenly spaced `cells` in place, and writes its tag.
    pub fn seal_cells(&self, batch: CellBatch, cells: &mut [u8]) {
        let (stride, block_count) = (cells.len() / batch.nonces.len(), batch.count_cell_blocks());
        let mut keystream = vec![0; batch.nonces.len() * block_count];
        self.generate_keystream(batch.nonces, block_count, &mut keystream);
        let masks = keystream.chunks_exact(block_count);
        for (cell, mask) in cells.chunks_exact_mut(stride).zip(masks) {
            xor_keystream(&mut cell[..batch.text_bytes], mask);
        }
        let tags = &mut [0; BATCH_CELLS][..batch.nonces.len()];
        self.absorb_ciphertexts(batch, cells, |index| index * stride, &mut keystream, tags);
        for (cell, &tag) in cells.chunks_exact_mut(stride).zip(&*tags) {
            cell[batch.text_bytes..][..CELL_TAG_BYTES].copy_from_slice(&(tag as u64).to_le_bytes());
        }
    }

    /// Checks that the tags of the cells add up to `tag_sum`, then passes the nonce and the
    /// zero-padded plaintext of each to `on_text`. `get_offset(index)` returns the offset of a
    /// cell in `ciphertexts`.
    #[inline(always)]
    pub fn open_cells(
        &self,
        batch: CellBatch,
        ciphertexts: &[u8],
        get_offset: impl Fn(usize) -> usize,
        tag_sum: u128,
        mut on_text: impl FnMut(u32, &[u128]) -> Result<(), SchemeError>,
    ) -> Result<(), SchemeError> {
        let (nonces, block_count) = (batch.nonces, batch.count_cell_blocks());
        with_scratch_blocks(
            nonces.len() * (1 + block_count),
            #[inline(always)]
            |blocks| {
                let (tags, blocks) = blocks.split_at_mut(nonces.len());
                self.generate_keystream(nonces, block_count, blocks);
                self.absorb_ciphertexts(batch, ciphertexts, get_offset, blocks, tags);
                if tags.iter().map(|&tag| u128::from(tag as u64)).sum::<u128>() != tag_sum {
                    return Err(AuthenticationError.into());
                }
                for (&nonce, text) in nonces.iter().zip(blocks.chunks_exact(block_count)) {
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

    /// Reads each ciphertext once, to set `states` to the CBC-MACs and to turn the keystream in
    /// `blocks` into the plaintexts.
    #[inline(always)]
    fn absorb_ciphertexts(
        &self,
        batch: CellBatch,
        ciphertexts: &[u8],
        get_offset: impl Fn(usize) -> usize,
        blocks: &mut [u128],
        states: &mut [u128],
    ) {
        let block_count = batch.count_cell_blocks();
        // A `u128` would occupy two general registers.
        let to_vector = cast::<u128, u32x4>;
        visit_unrolled(
            block_count,
            #[inline(always)]
            |counter| {
                let offset = (16 * counter).min(batch.text_bytes);
                let text_mask =
                    to_vector(!u128::MAX.unbounded_shl(8 * (batch.text_bytes - offset) as u32));
                let cells =
                    states.iter_mut().zip(batch.nonces).zip(blocks.chunks_exact_mut(block_count));
                for (index, ((state, &nonce), blocks)) in cells.enumerate() {
                    let ciphertext = load_block(ciphertexts, get_offset(index) + offset);
                    let mut message = ciphertext & text_mask;
                    if counter + 1 == block_count {
                        message |= u32x4::from([0, 0, 0, nonce]);
                    }
                    *state = cast(if counter == 0 { message } else { to_vector(*state) ^ message });
                    blocks[counter] = cast((to_vector(blocks[counter]) ^ ciphertext) & text_mask);
                }
                self.authentication.encrypt_blocks(states);
            },
        );
    }
}

/// Calls `visit` with each index below `count`. The first three are constants to the compiler.
#[inline(always)]
fn visit_unrolled(count: usize, mut visit: impl FnMut(usize)) {
    for index in 0..count {
        specialize_value!(index, [0, 1, 2], |index| visit(index));
    }
}

/// Reads 16 bytes at `offset`. Bytes past the end of `bytes` are zero.
#[inline(always)]
fn load_block(bytes: &[u8], offset: usize) -> u32x4 {
    if let Some(block) = bytes.array_windows::<16>().nth(offset) {
        return cast(*block);
    }
    std::hint::cold_path();
    cast([read_word(bytes, offset), read_word(bytes, offset + 8)])
}
