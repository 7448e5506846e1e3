//! The checksum layer: a file is a sequence of small blocks, each ending in a CRC-32C.
//!
//! Every other module addresses the *payload*, the file without its checksums. A read copies the
//! blocks that it touches and checks the copy, so damage that appears in a mapped file at any time
//! is an error and never a wrong reply.

use std::ops::Range;

use crate::IndexError;

/// The size of a block in the file.
pub const BLOCK_BYTES: usize = 128;
/// The size of a block without its checksum.
pub const PAYLOAD_BYTES: usize = BLOCK_BYTES - 4;

/// Returns the size of the file that holds `payload_length` bytes.
pub const fn get_file_length(payload_length: usize) -> usize {
    payload_length.div_ceil(PAYLOAD_BYTES) * BLOCK_BYTES
}

/// Converts `blocks`, which starts with its contiguous payload, into checksummed blocks.
/// `first_index` is the index of its first block in the file.
pub fn insert_checksums(blocks: &mut [u8], first_index: usize) {
    for index in (0..blocks.len() / BLOCK_BYTES).rev() {
        blocks.copy_within(index * PAYLOAD_BYTES..(index + 1) * PAYLOAD_BYTES, index * BLOCK_BYTES);
        let (payload, rest) = blocks[index * BLOCK_BYTES..].split_at_mut(PAYLOAD_BYTES);
        rest[..4].copy_from_slice(&compute_checksum(payload, first_index + index));
    }
}

/// Includes `block_index`, so that a block at the wrong offset is detected too.
#[inline]
fn compute_checksum(payload: &[u8], block_index: usize) -> [u8; 4] {
    (crc_fast::crc32_iscsi(payload) ^ block_index as u32).to_le_bytes()
}

/// Reads checked ranges of a file's payload.
pub struct BlockReader<'a> {
    blocks: &'a [[u8; BLOCK_BYTES]],
    buffer: &'a mut Vec<u8>,
    /// The payload range that `buffer` holds.
    buffered: Range<usize>,
}

impl<'a> BlockReader<'a> {
    /// Creates a reader of `file` that copies blocks into `buffer`.
    #[inline]
    pub fn new(file: &'a [u8], buffer: &'a mut Vec<u8>) -> Self {
        Self { blocks: file.as_chunks().0, buffer, buffered: 0..0 }
    }

    /// Returns `length` bytes at `offset` of the payload.
    #[inline]
    pub fn read_bytes(&mut self, offset: usize, length: usize) -> Result<&[u8], IndexError> {
        if offset < self.buffered.start || offset + length > self.buffered.end {
            self.load_blocks(offset / PAYLOAD_BYTES..(offset + length).div_ceil(PAYLOAD_BYTES))?;
        }
        Ok(&self.buffer[offset - self.buffered.start..][..length])
    }

    /// Starts loading the blocks of a later `read_bytes(offset, length)` into the CPU cache.
    #[inline]
    pub fn prefetch_bytes(&self, offset: usize, length: usize) {
        let indexes = offset / PAYLOAD_BYTES..(offset + length).div_ceil(PAYLOAD_BYTES);
        for block in self.blocks.get(indexes).unwrap_or_default() {
            block.iter().step_by(64).for_each(prefetch_value);
        }
    }

    fn load_blocks(&mut self, indexes: Range<usize>) -> Result<(), IndexError> {
        let blocks = self.blocks.get(indexes.clone());
        let blocks = blocks.ok_or(IndexError::Corrupt("an offset is past the end of the file"))?;
        if self.buffer.len() < blocks.len() * PAYLOAD_BYTES {
            self.buffer.resize(blocks.len() * PAYLOAD_BYTES, 0);
        }
        self.buffered = 0..0;
        let copies = self.buffer.as_chunks_mut::<PAYLOAD_BYTES>().0;
        for ((block, copy), index) in blocks.iter().zip(copies).zip(indexes.clone()) {
            copy.copy_from_slice(&block[..PAYLOAD_BYTES]);
            if compute_checksum(copy, index) != block[PAYLOAD_BYTES..] {
                return Err(IndexError::Corrupt("a block does not match its checksum"));
            }
        }
        self.buffered = indexes.start * PAYLOAD_BYTES..indexes.end * PAYLOAD_BYTES;
        Ok(())
    }
}

/// Starts loading the cache line of `value`. Does nothing on processors other than x86-64.
#[inline]
pub fn prefetch_value<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch has no visible effect.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}
