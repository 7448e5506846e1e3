//! A static hash table of pseudorandom 128-bit entries.
//!
//! The highest 32 bits of an entry select its bucket, its lowest byte is its fingerprint, and the
//! next bytes are stored as its cell. A bucket is one block: the index of its first cell, its cell
//! count and its ascending fingerprints. So most lookups of an absent entry read one cache line.

use std::ops::Range;

use super::blocks::{BlockReader, PAYLOAD_BYTES};
use crate::IndexError;

/// A bucket's fingerprints, padded with 255, are followed by a `u8` cell count and a `u32` cell index.
const MAX_FINGERPRINTS: usize = PAYLOAD_BYTES - 5;
/// With this mean, one bucket in 800 has cells without a fingerprint.
const MEAN_BUCKET_CELLS: u32 = 36;

/// Returns the number of buckets in a table of `cell_count` cells.
pub fn count_buckets(cell_count: u32) -> u32 {
    cell_count.div_ceil(MEAN_BUCKET_CELLS)
}

/// Returns the bucket of `entry`.
#[inline]
pub fn select_bucket(entry: u128, bucket_count: u32) -> usize {
    (((entry >> 96) as u64 * u64::from(bucket_count)) >> 32) as usize
}

/// Returns the bucket whose cells start at `first_cell` and have `fingerprints`.
#[inline]
pub fn encode_bucket(
    first_cell: u32,
    fingerprints: impl ExactSizeIterator<Item = u8>,
) -> [u8; PAYLOAD_BYTES] {
    let mut bucket = [u8::MAX; PAYLOAD_BYTES];
    bucket[MAX_FINGERPRINTS] = fingerprints.len().try_into().expect("entries are pseudorandom");
    bucket[MAX_FINGERPRINTS + 1..].copy_from_slice(&first_cell.to_le_bytes());
    bucket[..MAX_FINGERPRINTS].iter_mut().zip(fingerprints).for_each(|(byte, value)| *byte = value);
    bucket
}

/// The location and dimensions of a hash table.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HashTable {
    /// The payload range of the buckets, which starts at a block boundary.
    pub buckets: Range<usize>,
    /// The payload range of the cells.
    pub cells: Range<usize>,
    /// The size of a cell.
    pub cell_bytes: usize,
    /// The number of buckets.
    pub bucket_count: u32,
    first_block: usize,
}

impl HashTable {
    pub(crate) fn new(min_start: usize, cell_count: u32, cell_bytes: usize) -> Self {
        let bucket_count = count_buckets(cell_count);
        let first_block = min_start.div_ceil(PAYLOAD_BYTES);
        let end_block = first_block + bucket_count as usize;
        let buckets = first_block * PAYLOAD_BYTES..end_block * PAYLOAD_BYTES;
        let cells = buckets.end..buckets.end + cell_count as usize * cell_bytes;
        Self { buckets, cells, cell_bytes, bucket_count, first_block }
    }

    /// Prefetches what `find_cells` reads.
    #[inline]
    pub(crate) fn prefetch_buckets(
        &self,
        file: &BlockReader,
        buckets: impl Iterator<Item = usize>,
    ) {
        let first_block = self.first_block;
        file.prefetch_blocks(buckets.map(|bucket| first_block + bucket));
    }

    /// Returns the cells of `bucket` that may have `fingerprint`.
    #[inline(always)]
    pub(crate) fn find_cells(
        &self,
        file: &BlockReader,
        bucket: usize,
        fingerprint: u8,
    ) -> Result<CellSet, IndexError> {
        let bucket = file.read_block(self.first_block + bucket)?;
        let matches = compare_bytes(bucket, fingerprint) & ((1 << MAX_FINGERPRINTS) - 1);
        let start = (matches | 1 << MAX_FINGERPRINTS).trailing_zeros();
        let mut count = (matches >> start).trailing_ones() as u8;
        if fingerprint >= bucket[MAX_FINGERPRINTS - 1] {
            // The matches end in padding, or they may continue in cells without a fingerprint.
            std::hint::cold_path();
            count = bucket[MAX_FINGERPRINTS].saturating_sub(start as u8);
        }
        let first_cell = u32::from_le_bytes(*bucket.last_chunk().expect("a bucket ends in a u32"));
        Ok(CellSet { first_cell: first_cell.wrapping_add(start), count })
    }

    /// Returns the payload offset of each of `cells`.
    #[inline(always)]
    pub(crate) fn list_offsets(&self, cells: CellSet) -> impl Iterator<Item = usize> {
        let start = self.get_range(cells).start;
        (0..usize::from(cells.count)).map(move |index| start + index * self.cell_bytes)
    }

    /// Returns the payload range of `cells`.
    #[inline(always)]
    pub(crate) fn get_range(&self, cells: CellSet) -> Range<usize> {
        let start = self.cells.start + cells.first_cell as usize * self.cell_bytes;
        start..start + usize::from(cells.count) * self.cell_bytes
    }
}

/// Consecutive cells of one bucket.
#[derive(Clone, Copy, Default)]
pub(crate) struct CellSet {
    first_cell: u32,
    pub count: u8,
}

/// Returns a mask in which bit `index` is set if `bytes[index]` equals `value`.
#[inline]
fn compare_bytes(bytes: &[u8; PAYLOAD_BYTES], value: u8) -> u64 {
    [0, 16, 32, PAYLOAD_BYTES - 16].into_iter().fold(0, |mask, start| {
        let lanes = wide::u8x16::from(*bytes[start..].first_chunk().expect("16 bytes remain"));
        mask | u64::from(lanes.simd_eq(wide::u8x16::splat(value)).to_bitmask()) << start
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::blocks::{BLOCK_BYTES, insert_checksums};

    #[test]
    fn lookup_returns_every_cell_with_the_fingerprint_and_no_padding() {
        for (cell_count, step) in
            [0, 1, 54, 55, 56, 70].into_iter().flat_map(|count| [(count, 3), (count, 11)])
        {
            let fingerprints =
                Vec::from_iter((0..cell_count).map(|index| (index / 2 * step).min(255) as u8));
            let mut file = encode_bucket(0, fingerprints.iter().copied()).to_vec();
            file.resize(BLOCK_BYTES, 0);
            insert_checksums(&mut file, 0);
            for fingerprint in 0..=u8::MAX {
                let cells = HashTable::new(0, 1, 1).find_cells(
                    &BlockReader::new(&file, &mut Vec::new()),
                    0,
                    fingerprint,
                );
                let CellSet { first_cell, count } = cells.unwrap();
                let found = first_cell..first_cell + u32::from(count);
                assert!(found.is_empty() || found.end <= cell_count);
                for (index, &stored) in (0..).zip(&fingerprints) {
                    if stored == fingerprint || index < MAX_FINGERPRINTS as u32 {
                        assert_eq!(
                            found.contains(&index),
                            stored == fingerprint,
                            "cell {index} of {cell_count}"
                        );
                    }
                }
            }
        }
    }
}
