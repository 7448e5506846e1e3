//! A static hash table of pseudorandom 128-bit entries.
//!
//! The highest bits of an entry select its bucket, and its lowest bytes are stored as its cell.
//! Buckets are contiguous, and a directory holds the index of each bucket's first cell.

use std::ops::Range;

use super::bits::read_word;
use super::blocks::BlockReader;
use crate::IndexError;

/// The mean number of cells in a bucket is above half of this value and at most this value.
const MAX_MEAN_BUCKET_CELLS: u32 = 12;

/// Returns the width of a bucket index in a table of `cell_count` cells.
pub fn count_bucket_bits(cell_count: u32) -> u32 {
    cell_count.div_ceil(MAX_MEAN_BUCKET_CELLS).next_power_of_two().ilog2()
}

/// Returns the highest `bucket_bits` (at most 32) bits of `entry`.
#[inline]
pub fn get_bucket(entry: u128, bucket_bits: u32) -> usize {
    ((entry >> 96) as u64 >> (32 - bucket_bits)) as usize
}

/// The location and dimensions of a hash table.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HashTable {
    /// The payload range of the directory: a `u32` for each bucket, then the cell count.
    pub directory: Range<usize>,
    /// The payload range of the cells.
    pub cells: Range<usize>,
    /// The size of a cell.
    pub cell_bytes: usize,
    /// The width of a bucket index.
    pub bucket_bits: u32,
}

impl HashTable {
    pub(crate) fn new(start: usize, cell_count: u32, cell_bytes: usize) -> Self {
        let bucket_bits = count_bucket_bits(cell_count);
        let directory = start..start + 4 * ((1 << bucket_bits) + 1);
        let cells = directory.end..directory.end + cell_count as usize * cell_bytes;
        Self { directory, cells, cell_bytes, bucket_bits }
    }

    /// Prefetches what `locate_bucket` reads.
    #[inline]
    pub(crate) fn prefetch_directory(&self, file: &BlockReader, bucket: usize) {
        file.prefetch_bytes(self.directory.start + 4 * bucket, 8);
    }

    /// Returns the payload range of the cells of `bucket`, and prefetches them.
    #[inline]
    pub(crate) fn locate_bucket(
        &self,
        file: &mut BlockReader,
        bucket: usize,
    ) -> Result<Range<usize>, IndexError> {
        let bounds = read_word(file.read_bytes(self.directory.start + 4 * bucket, 8)?, 0);
        let get_offset = |index: u32| self.cells.start + index as usize * self.cell_bytes;
        let range = get_offset(bounds as u32)..get_offset((bounds >> 32) as u32);
        file.prefetch_bytes(range.start, range.len());
        Ok(range)
    }
}
