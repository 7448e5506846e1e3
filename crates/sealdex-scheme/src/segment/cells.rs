//! Authenticated encryption of the fixed-size cells of one table, a batch at a time.
//!
//! A cell is AES-CTR ciphertext followed by a tag: the 64-bit CBC-MAC, under a second key, of the
//! ciphertext, zero padding and the cell's 32-bit nonce. Each table has its own keys, so all inputs
//! of one MAC key have the same length. A reader checks only the sum of a batch's tags. Each AES
//! call handles a block of every cell in a batch, which a general AEAD interface cannot do
//! (`journal/search-kernels.md`).

use sealdex_index::format::bits::{decode_integer, read_word};
use sealdex_index::format::cipher::{BlockCipher, xor_keystream};
use sealdex_index::format::layout::CELL_TAG_BYTES;
use sealdex_index::format::wire::{BATCH_CELLS, TAG_SUM_BYTES, take_array, take_bytes};
use smallvec::SmallVec;

use super::SchemeError;
use crate::envelope::AuthenticationError;

pub(super) const NONCE_BYTES: usize = size_of::<u32>();

/// Holds the blocks of a batch of typical IDs without a heap allocation.
type BlockBuffer = SmallVec<[u128; 4 * BATCH_CELLS]>;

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
}

impl CellCipher {
    /// Encrypts the text of each of the evenly spaced `cells` in place, and writes its tag.
    pub fn seal_cells(&self, batch: CellBatch, cells: &mut [u8]) {
        let (stride, mut keystream) = (cells.len() / batch.nonces.len(), BlockBuffer::new());
        self.generate_keystream(batch, &mut keystream);
        let masks = keystream.chunks_exact(batch.count_cell_blocks());
        for (cell, mask) in cells.chunks_exact_mut(stride).zip(masks) {
            xor_keystream(&mut cell[..batch.text_bytes], mask);
        }
        let tags = &mut [0; BATCH_CELLS][..batch.nonces.len()];
        self.absorb_ciphertexts(batch, |index| &cells[index * stride..], &mut keystream, tags);
        for (cell, &tag) in cells.chunks_exact_mut(stride).zip(&*tags) {
            cell[batch.text_bytes..][..CELL_TAG_BYTES].copy_from_slice(&(tag as u64).to_le_bytes());
        }
    }

    /// Consumes one batch of the reply to a cell request, and opens it as [`Self::open_cells`] does.
    #[inline]
    pub fn read_cells(
        &self,
        batch: CellBatch,
        reply: &mut &[u8],
        on_text: impl FnMut(u32, &[u128]) -> Result<(), SchemeError>,
    ) -> Result<(), SchemeError> {
        let texts = *reply;
        take_bytes(reply, batch.nonces.len() * batch.text_bytes)?;
        let tag_sum = decode_integer(take_array::<TAG_SUM_BYTES>(reply)?);
        self.open_cells(batch, |index| &texts[index * batch.text_bytes..], tag_sum, on_text)
    }

    /// Checks that the tags of the cells add up to `tag_sum`, then passes the nonce and the
    /// zero-padded plaintext of each to `on_text`. `get_ciphertext(index)` returns bytes that start
    /// with a cell's ciphertext.
    #[inline]
    pub fn open_cells<'a>(
        &self,
        batch: CellBatch,
        get_ciphertext: impl Fn(usize) -> &'a [u8],
        tag_sum: u128,
        mut on_text: impl FnMut(u32, &[u128]) -> Result<(), SchemeError>,
    ) -> Result<(), SchemeError> {
        let mut blocks = BlockBuffer::new();
        self.generate_keystream(batch, &mut blocks);
        let tags = &mut [0; BATCH_CELLS][..batch.nonces.len()];
        self.absorb_ciphertexts(batch, get_ciphertext, &mut blocks, tags);
        if tags.iter().map(|&tag| u128::from(tag as u64)).sum::<u128>() != tag_sum {
            return Err(AuthenticationError.into());
        }
        let texts = blocks.chunks_exact(batch.count_cell_blocks());
        batch.nonces.iter().zip(texts).try_for_each(|(&nonce, text)| on_text(nonce, text))
    }

    /// Fills the empty `keystream` with the blocks of each cell in turn.
    #[inline]
    fn generate_keystream(&self, batch: CellBatch, keystream: &mut BlockBuffer) {
        let block_count = batch.count_cell_blocks();
        keystream.resize(batch.nonces.len() * block_count, 0);
        let keystream = keystream.as_mut_slice();
        for counter in 0..block_count {
            for (index, &nonce) in batch.nonces.iter().enumerate() {
                keystream[index * block_count + counter] =
                    (counter as u128) << 64 | u128::from(nonce);
            }
        }
        self.encryption.encrypt_blocks(keystream);
    }

    /// Reads each ciphertext once, to turn the zeroed `states` into CBC-MACs, and the keystream in
    /// `blocks` into the plaintexts.
    #[inline]
    fn absorb_ciphertexts<'a>(
        &self,
        batch: CellBatch,
        get_ciphertext: impl Fn(usize) -> &'a [u8],
        blocks: &mut [u128],
        states: &mut [u128],
    ) {
        let block_count = batch.count_cell_blocks();
        for counter in 0..block_count {
            let offset = (16 * counter).min(batch.text_bytes);
            let text_mask = !u128::MAX.unbounded_shl(8 * (batch.text_bytes - offset) as u32);
            let nonce_mask = if counter + 1 == block_count { u32::MAX } else { 0 };
            for (index, (state, nonce)) in states.iter_mut().zip(batch.nonces).enumerate() {
                let ciphertext = load_block(&get_ciphertext(index)[offset..]);
                *state ^= ciphertext & text_mask | u128::from(nonce & nonce_mask) << 96;
                let block = &mut blocks[index * block_count + counter];
                *block = (*block ^ ciphertext) & text_mask;
            }
            self.authentication.encrypt_blocks(states);
        }
    }
}

/// Reads the first 16 of `bytes`. Bytes past the end are zero.
#[inline]
fn load_block(bytes: &[u8]) -> u128 {
    match bytes.first_chunk() {
        Some(block) => u128::from_le_bytes(*block),
        None => u128::from(read_word(bytes, 0)) | u128::from(read_word(bytes, 8)) << 64,
    }
}
