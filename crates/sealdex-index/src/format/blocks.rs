//! The checksum layer: a file is a sequence of small blocks, each ending in a CRC-32C.
//!
//! Every other module addresses the *payload*, the file without its checksums. Every read checks the
//! blocks that it touches, so damage that appears in a mapped file after it was opened is an error
//! too, and not a wrong reply.

use std::cell::Cell;
use std::ops::Range;

use crate::IndexError;

/// The size of a block in the file: one cache line.
pub const BLOCK_BYTES: usize = 64;
/// The size of a block without its checksum.
pub const PAYLOAD_BYTES: usize = BLOCK_BYTES - 4;

/// The processor detects longer sequential reads by itself.
const MAX_PREFETCHED_BLOCKS: usize = 16;
/// The smallest page size of the supported systems.
const PAGE_BYTES: usize = 4096;
const PAST_THE_END: IndexError = IndexError::Corrupt("an offset is past the end of the file");

/// Returns the size of the file that holds `payload_length` bytes.
pub const fn get_file_length(payload_length: usize) -> usize {
    payload_length.div_ceil(PAYLOAD_BYTES) * BLOCK_BYTES
}

/// Converts `blocks`, which starts with its contiguous payload, into checksummed blocks.
/// `first_index` is the index of its first block in the file.
pub fn insert_checksums(blocks: &mut [u8], first_index: usize) {
    for index in (0..blocks.len() / BLOCK_BYTES).rev() {
        blocks.copy_within(index * PAYLOAD_BYTES..(index + 1) * PAYLOAD_BYTES, index * BLOCK_BYTES);
        let block = blocks[index * BLOCK_BYTES..][..BLOCK_BYTES].split_first_chunk_mut();
        let (payload, checksum) = block.expect("a block starts with its payload");
        checksum.copy_from_slice(&compute_checksum(payload, first_index + index));
    }
}

/// Includes `block_index`, so that a block at the wrong offset is detected too.
#[inline(always)]
fn compute_checksum(payload: &[u8; PAYLOAD_BYTES], block_index: usize) -> [u8; 4] {
    (compute_crc(payload) ^ block_index as u32).to_le_bytes()
}

/// At this length the library's dispatch costs more than the CRC (`journal/search-kernels.md`).
#[inline(always)]
fn compute_crc(payload: &[u8; PAYLOAD_BYTES]) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("sse4.2") {
        // SAFETY: the processor has SSE 4.2.
        return unsafe { compute_crc_sse(payload) };
    }
    compute_crc_portable(payload)
}

#[inline(never)]
fn compute_crc_portable(payload: &[u8; PAYLOAD_BYTES]) -> u32 {
    crc_fast::crc32_iscsi(payload)
}

/// Uses assembly because a function with the equivalent intrinsics could not be inlined.
///
/// # Safety
/// The processor must have SSE 4.2.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
unsafe fn compute_crc_sse(payload: &[u8; PAYLOAD_BYTES]) -> u32 {
    use std::arch::asm;
    let mut crc = u64::from(u32::MAX);
    let last = u32::from_le_bytes(*payload.last_chunk().expect("4 bytes follow the words"));
    // SAFETY: the instructions exist, and they access registers only.
    unsafe {
        for word in payload.as_chunks().0.iter().copied().map(u64::from_le_bytes) {
            asm!("crc32 {}, {}", inout(reg) crc, in(reg) word, options(pure, nomem, nostack));
        }
        asm!("crc32 {:e}, {:e}", inout(reg) crc, in(reg) last, options(pure, nomem, nostack));
    }
    !(crc as u32)
}

/// Receives a range of the file that is about to be read, so that it can start loading it from disk.
/// The range starts at a multiple of 4,096 bytes.
pub type PagePrefetcher<'a> = &'a dyn Fn(Range<usize>);

/// Reads checked ranges of a file's payload.
pub struct BlockReader<'a> {
    blocks: &'a [[u8; BLOCK_BYTES]],
    buffer: &'a mut Vec<u8>,
    page_prefetcher: Option<PagePrefetcher<'a>>,
    /// The start and the end of the range that `page_prefetcher` received last.
    last_pages: Cell<(usize, usize)>,
}

impl<'a> BlockReader<'a> {
    /// Creates a reader of `file` that assembles ranges of several blocks in `buffer`.
    #[inline]
    pub fn new(file: &'a [u8], buffer: &'a mut Vec<u8>) -> Self {
        Self {
            blocks: file.as_chunks().0,
            buffer,
            page_prefetcher: None,
            last_pages: Cell::default(),
        }
    }

    /// Reports every later prefetch to `page_prefetcher` too.
    #[inline]
    pub fn with_page_prefetcher(self, page_prefetcher: Option<PagePrefetcher<'a>>) -> Self {
        Self { page_prefetcher, ..self }
    }

    /// Returns `length` bytes at `offset` of the payload.
    #[inline(always)]
    pub fn read_bytes(&mut self, offset: usize, length: usize) -> Result<&[u8], IndexError> {
        let start = offset % PAYLOAD_BYTES;
        if start + length > PAYLOAD_BYTES {
            self.copy_blocks(offset / PAYLOAD_BYTES..(offset + length).div_ceil(PAYLOAD_BYTES))?;
            return Ok(&self.buffer[start..][..length]);
        }
        Ok(&self.read_block(offset / PAYLOAD_BYTES)?[start..][..length])
    }

    /// Returns `N` bytes at `offset` of the payload. `N` must not exceed the size of a block's.
    #[inline(always)]
    pub fn read_array<const N: usize>(&self, offset: usize) -> Result<[u8; N], IndexError> {
        let (index, start) = (offset / PAYLOAD_BYTES, offset % PAYLOAD_BYTES);
        let first = self.read_block(index)?;
        if let Some(array) = first[start..].first_chunk() {
            return Ok(*array);
        }
        let parts = [first.last_chunk::<N>(), self.read_block(index + 1)?.first_chunk()];
        let parts = parts.map(|part| *part.expect("a block has N bytes"));
        Ok(*parts.as_flattened()[start + N - PAYLOAD_BYTES..]
            .first_chunk()
            .expect("N bytes remain"))
    }

    /// Returns the payload of the block at `index`, without a copy.
    #[inline(always)]
    pub fn read_block(&self, index: usize) -> Result<&'a [u8; PAYLOAD_BYTES], IndexError> {
        let block = self.blocks.get(index).ok_or(PAST_THE_END)?;
        let (payload, checksum) = block.split_first_chunk().expect("a block has a payload");
        if compute_checksum(payload, index) != checksum {
            return Err(IndexError::Corrupt("a block does not match its checksum"));
        }
        Ok(payload)
    }

    /// Starts loading the block at `index` into the CPU cache.
    #[inline(always)]
    pub fn prefetch_block(&self, index: usize) {
        self.prefetch_pages(index..index + 1);
        self.prefetch_line(index);
    }

    /// Prefetches the first and the last block of a later, non-empty `read_bytes(offset, length)`.
    #[inline(always)]
    pub fn prefetch_bytes(&self, offset: usize, length: usize) {
        let (first, last) = (offset / PAYLOAD_BYTES, (offset + length - 1) / PAYLOAD_BYTES);
        self.prefetch_pages(first..last + 1);
        self.prefetch_line(first);
        self.prefetch_line(last);
    }

    /// Prefetches the leading blocks of a later `read_bytes(offset, length)`.
    #[inline]
    pub fn prefetch_range(&self, offset: usize, length: usize) {
        let indexes = offset / PAYLOAD_BYTES..(offset + length).div_ceil(PAYLOAD_BYTES);
        self.prefetch_pages(indexes.clone());
        indexes.take(MAX_PREFETCHED_BLOCKS).for_each(|index| self.prefetch_line(index));
    }

    #[inline(always)]
    fn prefetch_line(&self, index: usize) {
        self.blocks.get(index).into_iter().for_each(prefetch_value);
    }

    #[inline(always)]
    fn prefetch_pages(&self, indexes: Range<usize>) {
        if let Some(page_prefetcher) = self.page_prefetcher {
            self.call_page_prefetcher(page_prefetcher, indexes);
        }
    }

    /// Skips a range inside the previous one, as that of a list's next posting often is.
    #[cold]
    fn call_page_prefetcher(&self, page_prefetcher: PagePrefetcher, indexes: Range<usize>) {
        let start = indexes.start * BLOCK_BYTES / PAGE_BYTES * PAGE_BYTES;
        let end =
            (indexes.end * BLOCK_BYTES).next_multiple_of(PAGE_BYTES).min(size_of_val(self.blocks));
        let (last_start, last_end) = self.last_pages.get();
        if start < end && (start < last_start || end > last_end) {
            self.last_pages.set((start, end));
            page_prefetcher(start..end);
        }
    }

    fn copy_blocks(&mut self, indexes: Range<usize>) -> Result<(), IndexError> {
        if indexes.end > self.blocks.len() {
            return Err(PAST_THE_END);
        } else if self.buffer.len() < indexes.len() * PAYLOAD_BYTES {
            self.buffer.resize(indexes.len() * PAYLOAD_BYTES, 0);
        }

        for (copy_index, index) in indexes.clone().enumerate() {
            self.buffer.as_chunks_mut().0[copy_index] = *self.read_block(index)?;
        }

        Ok(())
    }
}

/// Starts loading the cache line of `value`. Does nothing on processors other than x86-64.
///
/// A prefetch that misses the TLB stalls the processor within a few hundred instructions. So page
/// walks overlap only if prefetches have a loop of their own (`journal/search-kernels.md`).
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn crc_equals_that_of_the_portable_library() {
        let payload = std::array::from_fn(|index| (index * 37) as u8);
        assert_eq!(compute_crc(&payload), compute_crc_portable(&payload));
    }
}
