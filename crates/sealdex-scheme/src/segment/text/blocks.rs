//! The encrypted blocks that hold the text lists. Each is authenticated by itself, under a key of
//! its segment and with its index as the nonce.

use std::ops::Range;

use foldhash::HashMap;
use sealdex_segment::format::layout::TEXT_BLOCK_BYTES;
use sealdex_segment::format::wire::{opcode, take_bytes, write_varint};

use crate::envelope::{Cipher, TAG_BYTES};
use crate::segment::error::SchemeError;

/// The plaintext of one block.
pub const PLAINTEXT_BYTES: usize = TEXT_BLOCK_BYTES - TAG_BYTES;

/// The ascending indexes of some blocks that await their reply.
pub struct BlockRequest(Vec<u32>);

/// The verified reply to a [`BlockRequest`].
pub struct Blocks {
    indexes: Vec<u32>,
    plaintext: Vec<u8>,
}

impl BlockRequest {
    /// Appends the request to `message`.
    pub fn write_request(&self, message: &mut Vec<u8>) {
        for adjacent in self.0.chunk_by(|left, right| left + 1 == *right) {
            message.push(opcode::READ_TEXT);
            write_varint(adjacent[0], message);
            write_varint(adjacent.len() as u32, message);
        }
    }

    /// Returns the size of the reply.
    pub fn count_reply_bytes(&self) -> usize {
        self.0.len() * TEXT_BLOCK_BYTES
    }

    pub(super) fn decrypt_reply(
        &self,
        cipher: &Cipher,
        reply: &mut &[u8],
    ) -> Result<Blocks, SchemeError> {
        let mut plaintext = Vec::with_capacity(self.0.len() * PLAINTEXT_BYTES + TAG_BYTES);
        for &index in &self.0 {
            let block = take_bytes(reply, TEXT_BLOCK_BYTES)?;
            cipher.decrypt_into(index.into(), &[], block, &mut plaintext)?;
        }
        Ok(Blocks { indexes: self.0.clone(), plaintext })
    }
}

/// The blocks that one search has read from one segment, and those that it needs next. Its byte
/// ranges address the concatenated plaintexts of all blocks.
#[derive(Default)]
pub(super) struct BlockCache {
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
        while let Some(&offset) = self.free_offsets.last()
            && let Some(index) = blocks.indexes.pop()
        {
            let start = blocks.indexes.len() * PLAINTEXT_BYTES;
            self.plaintext[offset..][..PLAINTEXT_BYTES].copy_from_slice(&blocks.plaintext[start..]);
            blocks.plaintext.truncate(start);
            self.offsets.insert(index, offset);
            self.free_offsets.pop();
        }
        let offsets = (self.plaintext.len()..).step_by(PLAINTEXT_BYTES);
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

    pub fn count_bytes(&self) -> usize {
        self.plaintext.len()
    }

    /// Returns a request for up to `max_count` of the missing blocks. The others stay recorded.
    pub fn take_request(&mut self, max_count: usize) -> Option<BlockRequest> {
        // Any other order would show servers the order of a query's words.
        self.missing.sort_unstable();
        self.missing.dedup();
        let indexes = Vec::from_iter(self.missing.drain(..max_count.min(self.missing.len())));
        (!indexes.is_empty()).then_some(BlockRequest(indexes))
    }

    /// Whether a missing block was recorded, but is in no request yet.
    pub fn has_missing_blocks(&self) -> bool {
        !self.missing.is_empty()
    }

    pub fn clear_missing_blocks(&mut self) {
        self.missing.clear();
    }

    /// Returns the block at `index`, or records that it is missing.
    pub fn request_block(&mut self, index: u32) -> Option<&[u8]> {
        let offset = self.offsets.get(&index);
        self.missing.extend(offset.is_none().then_some(index));
        Some(&self.plaintext[*offset?..][..PLAINTEXT_BYTES])
    }

    /// Returns whether all of `range` is present, and records the blocks that are not.
    pub fn request_range(&mut self, range: Range<usize>) -> bool {
        let missing = locate_blocks(&range).filter(|&index| self.request_block(index).is_none());
        missing.count() == 0
    }

    /// Replaces `output` by the bytes of `range`, which must be present.
    pub fn copy_range(&self, range: Range<usize>, output: &mut Vec<u8>) {
        output.clear();
        output.reserve(range.len());
        for index in locate_blocks(&range) {
            let start = index as usize * PLAINTEXT_BYTES;
            let block = &self.plaintext[self.offsets[&index]..];
            let end = PLAINTEXT_BYTES.min(range.end - start);
            output.extend_from_slice(&block[range.start.saturating_sub(start)..end]);
        }
    }
}

fn locate_blocks(range: &Range<usize>) -> Range<u32> {
    (range.start / PLAINTEXT_BYTES) as u32..range.end.div_ceil(PLAINTEXT_BYTES) as u32
}
