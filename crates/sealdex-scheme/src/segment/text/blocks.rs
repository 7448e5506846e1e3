//! The encrypted blocks that hold the text lists. Each is authenticated by itself, under a key of
//! its segment and with its index as the nonce.

use foldhash::HashMap;
use sealdex_segment::format::wire::{opcode, take_bytes, write_varint};

use crate::envelope::{Cipher, TAG_BYTES};
use crate::segment::error::SchemeError;

/// Some blocks that await their reply.
pub struct BlockRequest {
    /// Ascending.
    indexes: Vec<u32>,
    block_bytes: usize,
}

/// The verified reply to a [`BlockRequest`].
pub struct Blocks {
    indexes: Vec<u32>,
    plaintext: Vec<u8>,
}

impl Blocks {
    /// Returns the size of the plaintext.
    pub fn count_bytes(&self) -> usize {
        self.plaintext.len()
    }
}

impl BlockRequest {
    /// Appends the request to `message`.
    pub fn write_request(&self, message: &mut Vec<u8>) {
        for adjacent in self.indexes.chunk_by(|left, right| left + 1 == *right) {
            message.push(opcode::READ_TEXT);
            write_varint(adjacent[0], message);
            write_varint(adjacent.len() as u32, message);
        }
    }

    /// Returns the size of the reply.
    pub fn count_reply_bytes(&self) -> usize {
        self.indexes.len() * self.block_bytes
    }

    pub(super) fn decrypt_reply(
        &self,
        cipher: &Cipher,
        reply: &mut &[u8],
    ) -> Result<Blocks, SchemeError> {
        let mut plaintext = Vec::with_capacity(self.count_reply_bytes());
        for &index in &self.indexes {
            let block = take_bytes(reply, self.block_bytes)?;
            cipher.decrypt_into(index.into(), &[], block, &mut plaintext)?;
        }
        Ok(Blocks { indexes: self.indexes.clone(), plaintext })
    }
}

/// The blocks that one search has read from one segment, and those that it needs next.
#[derive(Default)]
pub(super) struct BlockCache {
    /// The size of a block with its tag, which depends on the format of the segment.
    pub block_bytes: usize,
    /// The offset in `plaintext` of each block.
    offsets: HashMap<u32, usize>,
    plaintext: Vec<u8>,
    missing: Vec<u32>,
    /// The blocks that [`Self::evict_consumed_blocks`] removes.
    consumed: Vec<u32>,
    /// The offsets in `plaintext` of evicted blocks.
    free_offsets: Vec<usize>,
}

impl BlockCache {
    pub fn add_blocks(&mut self, mut blocks: Blocks) {
        let plaintext_bytes = self.block_bytes - TAG_BYTES;
        while let Some(&offset) = self.free_offsets.last()
            && let Some(index) = blocks.indexes.pop()
        {
            let start = blocks.indexes.len() * plaintext_bytes;
            self.plaintext[offset..][..plaintext_bytes].copy_from_slice(&blocks.plaintext[start..]);
            blocks.plaintext.truncate(start);
            self.offsets.insert(index, offset);
            self.free_offsets.pop();
        }
        let offsets = (self.plaintext.len()..).step_by(plaintext_bytes);
        self.offsets.extend(blocks.indexes.into_iter().zip(offsets));
        match self.plaintext.is_empty() {
            true => self.plaintext = blocks.plaintext,
            false => self.plaintext.extend(blocks.plaintext),
        }
    }

    /// Marks the blocks at `indexes` for [`Self::evict_consumed_blocks`].
    pub fn mark_consumed(&mut self, indexes: impl Iterator<Item = u32>) {
        self.consumed.extend(indexes);
    }

    /// Lets later blocks replace the consumed ones.
    pub fn evict_consumed_blocks(&mut self) {
        let offsets = self.consumed.drain(..).filter_map(|index| self.offsets.remove(&index));
        self.free_offsets.extend(offsets);
    }

    pub fn clear_blocks(&mut self) {
        *self = Self { block_bytes: self.block_bytes, ..Self::default() };
    }

    pub fn count_bytes(&self) -> usize {
        self.plaintext.len()
    }

    /// Returns a request for up to `max_bytes` of the missing blocks. The others stay recorded.
    pub fn take_request(&mut self, max_bytes: usize) -> Option<BlockRequest> {
        let max_count = max_bytes.checked_div(self.block_bytes)?;
        // Any other order would show servers the order of a query's words.
        self.missing.sort_unstable();
        self.missing.dedup();
        let indexes = Vec::from_iter(self.missing.drain(..max_count.min(self.missing.len())));
        (!indexes.is_empty()).then_some(BlockRequest { indexes, block_bytes: self.block_bytes })
    }

    /// Whether a missing block was recorded, but is in no request yet.
    pub fn has_missing_blocks(&self) -> bool {
        !self.missing.is_empty()
    }

    pub fn clear_missing_blocks(&mut self) {
        self.missing.clear();
    }

    /// Returns whether all blocks at `indexes` are present, and records those that are not.
    pub fn request_blocks(&mut self, indexes: impl IntoIterator<Item = u32>) -> bool {
        let missing_count = self.missing.len();
        self.missing.extend(indexes.into_iter().filter(|index| !self.offsets.contains_key(index)));
        self.missing.len() == missing_count
    }

    /// Returns the plaintext of the block at `index`, which must be present.
    pub fn get_block(&self, index: u32) -> &[u8] {
        &self.plaintext[self.offsets[&index]..][..self.block_bytes - TAG_BYTES]
    }
}
