//! The checksum layer: a file is a sequence of small blocks, each ending in a CRC-32C.
//!
//! Every other module addresses the *payload*, the file without its checksums. Every read checks the
//! blocks that it touches, so damage that appears in a mapped file after it was opened is an error
//! too, and not a wrong reply.

use std::cell::Cell;
use std::ops::Range;

use super::crc::Crc;
pub use super::crc::PAYLOAD_BYTES;
use crate::IndexError;

/// The size of a block in the file: one cache line.
pub const BLOCK_BYTES: usize = PAYLOAD_BYTES + CHECKSUM_BYTES;

const CHECKSUM_BYTES: usize = size_of::<u32>();
/// The processor detects longer sequential reads by itself.
const MAX_PREFETCHED_BLOCKS: usize = 16;
/// The smallest page size of the supported systems.
const PAGE_BYTES: usize = 4096;
const PAST_THE_END: IndexError =
    IndexError::Corrupt { reason: "an offset is past the end of the file" };

/// Returns the size of the file that holds `payload_length` bytes.
pub const fn get_file_length(payload_length: usize) -> usize {
    payload_length.div_ceil(PAYLOAD_BYTES) * BLOCK_BYTES
}

/// Converts `blocks`, which starts with its contiguous payload, into checksummed blocks.
/// `first_index` is the index of its first block in the file.
pub fn insert_checksums(blocks: &mut [u8], first_index: usize) {
    let crc = Crc::detect();
    for index in (0..blocks.len() / BLOCK_BYTES).rev() {
        blocks.copy_within(index * PAYLOAD_BYTES..(index + 1) * PAYLOAD_BYTES, index * BLOCK_BYTES);
        let block = blocks[index * BLOCK_BYTES..][..BLOCK_BYTES].split_first_chunk_mut();
        let (payload, checksum) = block.expect("a block starts with its payload");
        checksum.copy_from_slice(&encode_checksum(crc.compute_crc(payload), first_index + index));
    }
}

/// Checks `blocks`, of which the first has `first_index` in the file.
pub(crate) fn verify_blocks(blocks: &[u8], first_index: usize) -> Result<(), IndexError> {
    let (crc, mut blocks) = (Crc::detect(), blocks.as_chunks().0.iter().zip(first_index..));
    blocks.try_for_each(|(block, index)| check_block(block, index, crc).map(drop))
}

/// Includes `block_index`, so that a block at the wrong offset is detected too.
#[inline(always)]
fn encode_checksum(payload_crc: u32, block_index: usize) -> [u8; CHECKSUM_BYTES] {
    (payload_crc ^ block_index as u32).to_le_bytes()
}

/// Receives a range of the file that is about to be read, so that it can start loading it from disk.
/// The range starts at a multiple of 4,096 bytes.
pub type PagePrefetcher<'a> = &'a dyn Fn(Range<usize>);

/// Reads checked ranges of a file's payload.
pub struct BlockReader<'a> {
    blocks: &'a [[u8; BLOCK_BYTES]],
    crc: Crc,
    buffer: &'a mut Vec<u8>,
    page_prefetcher: Option<PagePrefetcher<'a>>,
}

impl<'a> BlockReader<'a> {
    /// Creates a reader of `file` that assembles ranges of several blocks in `buffer`.
    #[inline]
    pub fn new(file: &'a [u8], buffer: &'a mut Vec<u8>) -> Self {
        Self { blocks: file.as_chunks().0, crc: Crc::detect(), buffer, page_prefetcher: None }
    }

    /// Reports every later prefetch to `page_prefetcher` too.
    #[inline]
    pub fn with_page_prefetcher(self, page_prefetcher: Option<PagePrefetcher<'a>>) -> Self {
        Self { page_prefetcher, ..self }
    }

    /// Returns whether a prefetch can cost a disk read.
    #[inline]
    pub fn is_paged(&self) -> bool {
        self.page_prefetcher.is_some()
    }

    /// Returns `length` bytes at `offset` of the payload.
    #[inline(always)]
    pub fn read_bytes(&mut self, offset: usize, length: usize) -> Result<&[u8], IndexError> {
        Ok(&self.read_padded(offset, length)?[..length])
    }

    /// Returns `length` bytes at `offset` of the payload, then at least 16 arbitrary bytes. So even
    /// the last bytes can be loaded as whole words.
    pub fn read_padded(&mut self, offset: usize, length: usize) -> Result<&[u8], IndexError> {
        let indexes = get_block_indexes(offset, length);
        if indexes.end > self.blocks.len() {
            return Err(PAST_THE_END);
        } else if self.buffer.len() < (indexes.len() + 2) * PAYLOAD_BYTES {
            self.buffer.resize((indexes.len() + 2) * PAYLOAD_BYTES, 0);
        }
        for (copy, index) in self.buffer.as_chunks_mut().0.iter_mut().zip(indexes) {
            *copy = *check_block(&self.blocks[index], index, self.crc)?;
        }
        Ok(&self.buffer[offset % PAYLOAD_BYTES..])
    }

    /// Returns the little-endian integer of 1 to 16 bytes at `offset` of the payload. It must not
    /// start in the last block.
    #[inline(always)]
    pub fn read_integer(&self, offset: usize, length: usize) -> Result<u128, IndexError> {
        let (index, start) = (offset / PAYLOAD_BYTES, offset % PAYLOAD_BYTES);
        let bytes = self.blocks.get(index..index + 2).ok_or(PAST_THE_END)?.as_flattened();
        let load_word = |start: usize| bytemuck::pod_read_unaligned::<u128>(&bytes[start..][..16]);
        self.read_block(index)?;
        let mut value = load_word(start);
        if start + length > PAYLOAD_BYTES {
            self.read_block(index + 1)?;
            let second_block_mask = u128::MAX << (8 * (PAYLOAD_BYTES - start));
            value ^= (value ^ load_word(start + CHECKSUM_BYTES)) & second_block_mask;
        }
        Ok(value & u128::MAX >> (8 * (16 - length)))
    }

    /// Returns the payload of the block at `index`, without a copy.
    #[inline(always)]
    pub fn read_block(&self, index: usize) -> Result<&'a [u8; PAYLOAD_BYTES], IndexError> {
        check_block(self.blocks.get(index).ok_or(PAST_THE_END)?, index, self.crc)
    }

    /// Starts loading the blocks at `indexes` into the CPU cache.
    #[inline(always)]
    pub fn prefetch_blocks(&self, indexes: impl Iterator<Item = usize>) {
        self.prefetch_spans(indexes.map(|index| [index]));
    }

    /// Prefetches the first and the last block of each of the non-empty payload `ranges`.
    #[inline(always)]
    pub fn prefetch_short_ranges(&self, ranges: impl Iterator<Item = Range<usize>>) {
        let get_span =
            |range: Range<_>| [range.start / PAYLOAD_BYTES, (range.end - 1) / PAYLOAD_BYTES];
        self.prefetch_spans(ranges.map(get_span));
    }

    /// Prefetches the leading blocks of a later `read_bytes(offset, length)`.
    #[inline]
    pub fn prefetch_range(&self, offset: usize, length: usize) {
        let indexes = get_block_indexes(offset, length);
        if let Some(page_prefetcher) = self.page_prefetcher {
            self.call_page_prefetcher(page_prefetcher, indexes.clone());
        }
        indexes.take(MAX_PREFETCHED_BLOCKS).for_each(|index| prefetch_element(self.blocks, index));
    }

    /// Each of `spans` has ascending block indexes.
    #[inline(always)]
    fn prefetch_spans<const N: usize>(&self, spans: impl Iterator<Item = [usize; N]>) {
        let Self { blocks, page_prefetcher, .. } = *self;
        spans.for_each(|span| {
            if let Some(page_prefetcher) = page_prefetcher {
                self.call_page_prefetcher(page_prefetcher, span[0]..span[N - 1] + 1);
            }
            span.into_iter().for_each(|index| prefetch_element(blocks, index));
        });
    }

    #[cold]
    fn call_page_prefetcher(&self, page_prefetcher: PagePrefetcher, indexes: Range<usize>) {
        let start = indexes.start * BLOCK_BYTES / PAGE_BYTES * PAGE_BYTES;
        let end =
            (indexes.end * BLOCK_BYTES).next_multiple_of(PAGE_BYTES).min(size_of_val(self.blocks));
        if start < end {
            page_prefetcher(start..end);
        }
    }
}

/// Makes `page_prefetcher` skip a range inside the previous one, as that of a list's next posting
/// often is. With this `Cell` in [`BlockReader`], every loop would reload the reader's fields.
pub(crate) fn skip_repeated_pages(page_prefetcher: PagePrefetcher) -> impl Fn(Range<usize>) {
    let last_pages = Cell::new((0, 0));
    move |pages| {
        let (last_start, last_end) = last_pages.get();
        if pages.start < last_start || pages.end > last_end {
            last_pages.set((pages.start, pages.end));
            page_prefetcher(pages);
        }
    }
}

#[inline(always)]
fn get_block_indexes(offset: usize, length: usize) -> Range<usize> {
    offset / PAYLOAD_BYTES..(offset + length).div_ceil(PAYLOAD_BYTES)
}

#[inline(always)]
fn check_block(
    block: &[u8; BLOCK_BYTES],
    index: usize,
    crc: Crc,
) -> Result<&[u8; PAYLOAD_BYTES], IndexError> {
    let (payload, checksum) = block.split_first_chunk().expect("a block has a payload");
    if encode_checksum(crc.compute_crc(payload), index) != checksum {
        std::hint::cold_path();
        return Err(IndexError::Corrupt { reason: "a block does not match its checksum" });
    }
    Ok(payload)
}

/// Starts loading the cache line of `value`. Does nothing on processors other than x86-64.
///
/// A prefetch that misses the TLB stalls the processor within a few hundred instructions. So page
/// walks overlap only if prefetches have a loop of their own (`journal/decisions/index/search-kernels.md`).
#[inline]
pub fn prefetch_value<T>(value: &T) {
    prefetch_element(std::slice::from_ref(value), 0);
}

/// Like [`prefetch_value`] for `values[index]`, but `index` may be out of bounds.
#[inline(always)]
pub fn prefetch_element<T>(values: &[T], index: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch of any address has no visible effect.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(values.as_ptr().wrapping_add(index).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (values, index);
}
