//! Authenticated encryption of the fixed-size cells of one table, a batch at a time.
//!
//! A cell is AES-CTR ciphertext followed by a tag: the 64-bit CBC-MAC, under a second key, of the
//! ciphertext, zero padding and the cell's 32-bit nonce. Each table has its own keys, so all inputs
//! of one MAC key have the same length. A reader checks only the sum of a batch's tags. Each AES
//! call handles a block of every cell in a batch, which a general AEAD interface cannot do
//! (`journal/search-kernels.md`).

use bytemuck::cast;
use sealdex_index::format::bits::decode_integer;
use sealdex_index::format::cipher::{BlockCipher, xor_keystream};
use sealdex_index::format::layout::CELL_TAG_BYTES;
use sealdex_index::format::wire::{BATCH_CELLS, TAG_SUM_BYTES, take_array, take_packed};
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
        let (nonces, text_bytes) = (batch.nonces, batch.text_bytes);
        let mut blocks = vec![0; nonces.len() * block_count];
        self.generate_keystream(nonces, block_count, &mut blocks);
        for (cell, mask) in cells.chunks_exact_mut(stride).zip(blocks.chunks_exact(block_count)) {
            xor_keystream(&mut cell[..text_bytes], mask);
        }
        let tags = &mut [0; BATCH_CELLS][..nonces.len()];
        load_messages(batch, cells, |index| index * stride, &mut blocks);
        self.compute_tags(&blocks, block_count, tags);
        for (cell, &tag) in cells.chunks_exact_mut(stride).zip(&*tags) {
            cell[text_bytes..][..CELL_TAG_BYTES].copy_from_slice(&(tag as u64).to_le_bytes());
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
        mut on_text: impl FnMut(u32, &mut [u128]) -> Result<(), SchemeError>,
    ) -> Result<(), SchemeError> {
        let (nonces, block_count) = (batch.nonces, batch.count_cell_blocks());
        with_scratch_blocks(
            nonces.len() * (1 + 2 * block_count),
            #[inline(always)]
            |blocks| {
                let (tags, blocks) = blocks.split_at_mut(nonces.len());
                let (messages, keystream) = blocks.split_at_mut(nonces.len() * block_count);
                load_messages(batch, ciphertexts, get_offset, messages);
                self.generate_keystream(nonces, block_count, keystream);
                self.compute_tags(messages, block_count, tags);
                if tags.iter().map(|&tag| u128::from(tag as u64)).sum::<u128>() != tag_sum {
                    return Err(AuthenticationError.into());
                }
                let cells =
                    keystream.chunks_exact_mut(block_count).zip(messages.chunks_exact(block_count));
                for ((text, message), &nonce) in cells.zip(nonces) {
                    for (index, (block, &message)) in text.iter_mut().zip(message).enumerate() {
                        let text_bits = 8 * batch.text_bytes.saturating_sub(16 * index) as u32;
                        let text_mask = to_vector(!u128::MAX.unbounded_shl(text_bits));
                        *block = cast((to_vector(*block) ^ to_vector(message)) & text_mask);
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

    /// Sets `tags` to the untruncated CBC-MACs of `messages`, each of which has `block_count` blocks.
    #[inline(always)]
    fn compute_tags(&self, messages: &[u128], block_count: usize, tags: &mut [u128]) {
        let messages = messages.chunks_exact(block_count);
        tags.iter_mut().zip(messages.clone()).for_each(|(tag, message)| *tag = message[0]);
        self.authentication.encrypt_blocks(tags);
        for index in 1..block_count {
            for (tag, message) in tags.iter_mut().zip(messages.clone()) {
                *tag = cast(to_vector(*tag) ^ to_vector(message[index]));
            }
            self.authentication.encrypt_blocks(tags);
        }
    }
}

/// Fills `messages` with the MAC input of each cell: its ciphertext, zero padding and its nonce.
#[inline(always)]
fn load_messages(
    batch: CellBatch,
    ciphertexts: &[u8],
    get_offset: impl Fn(usize) -> usize,
    messages: &mut [u128],
) {
    let block_count = batch.count_cell_blocks();
    let messages = messages[..batch.nonces.len() * block_count].chunks_exact_mut(block_count);
    for (index, message) in messages.enumerate() {
        message[batch.text_bytes / 16] = 0;
        message[block_count - 1] = cast(u32x4::from([0, 0, 0, batch.nonces[index]]));
        let ciphertext = &ciphertexts[get_offset(index)..][..batch.text_bytes];
        bytemuck::cast_slice_mut(message)[..batch.text_bytes].copy_from_slice(ciphertext);
    }
}

/// A `u128` would occupy two general registers.
#[inline(always)]
fn to_vector(block: u128) -> u32x4 {
    cast(block)
}
