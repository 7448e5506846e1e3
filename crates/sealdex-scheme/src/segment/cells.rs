//! Authenticated encryption of fixed-size table cells, a batch at a time.
//!
//! A cell is AES-CTR ciphertext followed by a 64-bit CBC-MAC under a second key. The MAC's first
//! block names the table and the cell, and all cells of a table have one length, so its inputs are
//! prefix-free. Each AES call handles one block of every cell in a batch, which a general AEAD
//! interface cannot do (`journal/search-kernels.md`).

use sealdex_index::format::cipher::{BATCH_BLOCKS, BlockCipher};

use crate::envelope::AuthenticationError;

/// The size of the tag that ends a cell. The size of a cell is a multiple of it.
pub(super) const TAG_BYTES: usize = 8;
/// The most cells in one call.
pub(super) const BATCH_CELLS: usize = BATCH_BLOCKS;

/// The discriminants are part of the stored format.
#[derive(Clone, Copy)]
pub(super) enum Table {
    Ids = 1,
    Lookups = 2,
}

pub(super) struct CellCipher {
    pub encryption: BlockCipher,
    pub authentication: BlockCipher,
}

/// Contiguous cells of one table.
pub(super) struct CellBatch<'a> {
    pub table: Table,
    /// The nonce of each cell, unique within its table.
    pub nonces: &'a [u32],
    pub cell_bytes: usize,
    pub cells: &'a mut [u8],
}

impl CellBatch<'_> {
    fn get_nonce_block(&self, nonce: u32, offset: usize) -> u128 {
        (self.table as u128) << 96 | (offset as u128) << 64 | u128::from(nonce)
    }

    /// Returns the offset and the length, 16 or 8, of each block of a cell's text.
    fn list_text_blocks(&self) -> impl Iterator<Item = (usize, usize)> + use<> {
        let text_bytes = self.cell_bytes - TAG_BYTES;
        (0..text_bytes).step_by(16).map(move |offset| (offset, (text_bytes - offset).min(16)))
    }
}

impl CellCipher {
    /// Encrypts the text of each cell in place and writes its tag.
    pub fn seal_cells(&self, mut batch: CellBatch) {
        let blocks = &mut [0; BATCH_CELLS][..batch.nonces.len()];
        self.apply_keystream(&mut batch, blocks);
        self.compute_tags(&batch, blocks);
        for (index, &tag) in blocks.iter().enumerate() {
            let end = (index + 1) * batch.cell_bytes;
            store_block(&mut batch.cells[end - TAG_BYTES..end], tag);
        }
    }

    /// Checks the tag of each cell, then decrypts its text in place.
    pub fn open_cells(&self, mut batch: CellBatch) -> Result<(), AuthenticationError> {
        let blocks = &mut [0; BATCH_CELLS][..batch.nonces.len()];
        self.compute_tags(&batch, blocks);
        let difference = blocks.iter().enumerate().fold(0, |difference, (index, &tag)| {
            let end = (index + 1) * batch.cell_bytes;
            difference | (load_block(&batch.cells[end - TAG_BYTES..end]) ^ tag) as u64
        });
        if difference != 0 {
            return Err(AuthenticationError);
        }
        self.apply_keystream(&mut batch, blocks);
        Ok(())
    }

    fn apply_keystream(&self, batch: &mut CellBatch, blocks: &mut [u128]) {
        for (offset, length) in batch.list_text_blocks() {
            for (block, &nonce) in blocks.iter_mut().zip(batch.nonces) {
                *block = batch.get_nonce_block(nonce, offset);
            }
            self.encryption.encrypt_blocks(blocks);
            for (index, block) in blocks.iter().enumerate() {
                let text = &mut batch.cells[index * batch.cell_bytes + offset..][..length];
                store_block(text, load_block(text) ^ block);
            }
        }
    }

    fn compute_tags(&self, batch: &CellBatch, states: &mut [u128]) {
        for (state, &nonce) in states.iter_mut().zip(batch.nonces) {
            *state = batch.get_nonce_block(nonce, 0);
        }
        self.authentication.encrypt_blocks(states);
        for (offset, length) in batch.list_text_blocks() {
            for (index, state) in states.iter_mut().enumerate() {
                *state ^= load_block(&batch.cells[index * batch.cell_bytes + offset..][..length]);
            }
            self.authentication.encrypt_blocks(states);
        }
    }
}

/// Reads 16 bytes, or zero-extends 8.
#[inline]
fn load_block(bytes: &[u8]) -> u128 {
    match bytes.try_into() {
        Ok(block) => u128::from_le_bytes(block),
        Err(_) => u64::from_le_bytes(bytes.try_into().expect("a partial block has 8 bytes")).into(),
    }
}

/// Writes 16 bytes, or the lowest 8.
#[inline]
fn store_block(bytes: &mut [u8], block: u128) {
    match bytes.len() {
        16 => bytes.copy_from_slice(&block.to_le_bytes()),
        _ => bytes.copy_from_slice(&(block as u64).to_le_bytes()),
    }
}
