//! The dictionary: a static hash table of pseudorandom 128-bit entries.
//!
//! The highest 32 bits of an entry select its bucket, its lowest 11 bits are its fingerprint, and
//! some of its bytes are stored as its cell. Cells ascend by bucket and fingerprint. A bucket is one
//! block, so 98% of the lookups of an absent entry read one cache line.
//!
//! | Bytes | Content of a bucket |
//! |--:|---|
//! | 40 | the low bytes of its first fingerprints |
//! | 8 | for each *group*, a value of a fingerprint's 3 high bits: the cell count up to its end |
//! | 4 | the index of its first cell |
//! | 8 | unused |

use std::hint::select_unpredictable;
use std::ops::Range;

use super::bits::read_word;
use super::blocks::{BlockReader, PAYLOAD_BYTES};
use super::list::DICTIONARY_CELL_BYTES;
use crate::IndexError;

/// The width of a fingerprint.
pub const FINGERPRINT_BITS: u32 = 11;
/// The size of a bucket without its unused bytes.
pub const BUCKET_BYTES: usize = PAYLOAD_BYTES - 8;

const GROUP_COUNT: usize = 1 << (FINGERPRINT_BITS - u8::BITS);
const MAX_FINGERPRINTS: usize = BUCKET_BYTES - GROUP_COUNT - size_of::<u32>();
/// With this mean, one cell in 300 lacks the low byte of its fingerprint.
const MEAN_BUCKET_CELLS: u32 = 30;

/// Returns the bucket of `entry`.
#[inline]
pub fn select_bucket(entry: u128, bucket_count: u32) -> usize {
    (((entry >> 96) as u64 * u64::from(bucket_count)) >> 32) as usize
}

/// Returns the bucket whose cells start at `first_cell` and have the ascending `fingerprints`.
#[inline]
pub fn encode_bucket(
    first_cell: u32,
    fingerprints: impl Iterator<Item = u16>,
) -> [u8; BUCKET_BYTES] {
    let mut bucket = [0; BUCKET_BYTES];
    let (low_bytes, rest) = bucket.split_at_mut(MAX_FINGERPRINTS);
    let (group_ends, cell_index) = rest.split_at_mut(GROUP_COUNT);
    for (index, fingerprint) in fingerprints.enumerate() {
        if let Some(byte) = low_bytes.get_mut(index) {
            *byte = fingerprint as u8;
        }
        group_ends[get_group(fingerprint)] =
            (index + 1).try_into().expect("entries are pseudorandom");
    }
    for group in 1..GROUP_COUNT {
        group_ends[group] = group_ends[group].max(group_ends[group - 1]);
    }
    cell_index.copy_from_slice(&first_cell.to_le_bytes());
    bucket
}

/// Ignores any bits of `fingerprint` above [`FINGERPRINT_BITS`].
#[inline(always)]
fn get_group(fingerprint: u16) -> usize {
    usize::from(fingerprint >> u8::BITS) % GROUP_COUNT
}

/// The location and dimensions of a hash table.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HashTable {
    /// The payload range of the buckets, which starts at a block boundary.
    pub buckets: Range<usize>,
    /// The payload range of the cells.
    pub cells: Range<usize>,
    /// The number of buckets.
    pub bucket_count: u32,
    first_block: usize,
}

impl HashTable {
    pub(crate) fn new(min_start: usize, cell_count: u32) -> Self {
        let bucket_count = cell_count.div_ceil(MEAN_BUCKET_CELLS);
        let first_block = min_start.div_ceil(PAYLOAD_BYTES);
        let end_block = first_block + bucket_count as usize;
        let buckets = first_block * PAYLOAD_BYTES..end_block * PAYLOAD_BYTES;
        let cells = buckets.end..buckets.end + cell_count as usize * DICTIONARY_CELL_BYTES;
        Self { buckets, cells, bucket_count, first_block }
    }

    /// Prefetches what `read_bucket` reads.
    #[inline]
    pub(crate) fn prefetch_buckets(
        &self,
        file: &BlockReader,
        buckets: impl Iterator<Item = usize>,
    ) {
        let first_block = self.first_block;
        file.prefetch_blocks(buckets.map(|bucket| first_block + bucket));
    }

    /// Returns the bucket at `index`.
    #[inline(always)]
    pub(crate) fn read_bucket<'a>(
        &self,
        file: &BlockReader<'a>,
        index: usize,
    ) -> Result<&'a [u8; PAYLOAD_BYTES], IndexError> {
        file.read_block(self.first_block + index)
    }

    /// Returns the payload offset of each of `cells`.
    #[inline(always)]
    pub(crate) fn list_offsets(&self, cells: CellSet) -> impl Iterator<Item = usize> {
        let start = self.get_range(cells).start;
        (0..usize::from(cells.count)).map(move |index| start + index * DICTIONARY_CELL_BYTES)
    }

    /// Returns the payload range of `cells`.
    #[inline(always)]
    pub(crate) fn get_range(&self, cells: CellSet) -> Range<usize> {
        let start = self.cells.start + cells.first_cell as usize * DICTIONARY_CELL_BYTES;
        start..start + usize::from(cells.count) * DICTIONARY_CELL_BYTES
    }
}

/// Consecutive cells of one bucket.
#[derive(Clone, Copy, Default)]
pub(crate) struct CellSet {
    first_cell: u32,
    pub count: u8,
}

/// Returns the cells of `bucket` that may have `fingerprint`.
#[inline(always)]
pub(crate) fn find_cells(bucket: &[u8; PAYLOAD_BYTES], fingerprint: u16) -> CellSet {
    let group = get_group(fingerprint);
    let low_bytes = bucket.first_chunk().expect("a bucket starts with its fingerprints");
    let group_start = select_unpredictable(group == 0, 0, bucket[MAX_FINGERPRINTS + group - 1]);
    let group_end = bucket[MAX_FINGERPRINTS + group];
    let (start, count) = if usize::from(group_end) <= MAX_FINGERPRINTS {
        let group_mask = (1_u64 << group_end).wrapping_sub(1 << (group_start % 64));
        let matches = compare_bytes(low_bytes, fingerprint as u8) & group_mask;
        let start = (matches | 1 << MAX_FINGERPRINTS).trailing_zeros();
        (start as u8, (matches >> start).trailing_ones() as u8)
    } else {
        search_overflowing_group(low_bytes, group_start..group_end, fingerprint as u8)
    };
    let first_cell = read_word(bucket, MAX_FINGERPRINTS + GROUP_COUNT) as u32;
    CellSet { first_cell: first_cell.wrapping_add(start.into()), count }
}

/// Returns the first index and the number of the cells of `group` that may have `low_byte`. The
/// group ends past `low_bytes`.
#[cold]
fn search_overflowing_group(low_bytes: &[u8], group: Range<u8>, low_byte: u8) -> (u8, u8) {
    let known = low_bytes.get(group.start.into()..).unwrap_or_default();
    let start = group.start + known.partition_point(|&byte| byte < low_byte) as u8;
    let higher_index = known.iter().position(|&byte| byte > low_byte);
    (start, higher_index.map_or(group.end, |index| group.start + index as u8).saturating_sub(start))
}

/// Returns a mask in which bit `index` is set if `bytes[index]` equals `value`.
#[inline]
fn compare_bytes(bytes: &[u8; MAX_FINGERPRINTS], value: u8) -> u64 {
    [0, 16, MAX_FINGERPRINTS - 16].into_iter().fold(0, |mask, start| {
        let lanes = wide::u8x16::from(*bytes[start..].first_chunk().expect("16 bytes remain"));
        mask | u64::from(lanes.simd_eq(wide::u8x16::splat(value)).to_bitmask()) << start
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lookup_returns_every_cell_with_the_fingerprint_and_no_padding() {
        let cases =
            [0, 1, 39, 40, 41, 70].map(|count| [3, 11, 64, 97, 600].map(|step| (count, step)));
        for &(cell_count, step) in cases.as_flattened() {
            let fingerprints =
                Vec::from_iter((0..cell_count).map(|index| (index / 2 * step).min(2047) as u16));
            let mut bucket = [u8::MAX; PAYLOAD_BYTES];
            bucket[..BUCKET_BYTES].copy_from_slice(&encode_bucket(0, fingerprints.iter().copied()));
            for fingerprint in 0..1 << FINGERPRINT_BITS {
                let CellSet { first_cell, count } = find_cells(&bucket, fingerprint);
                let found = first_cell..first_cell + u32::from(count);
                assert!(found.is_empty() || found.end <= cell_count);
                for (index, &stored) in (0..).zip(&fingerprints) {
                    let is_known =
                        index < MAX_FINGERPRINTS as u32 || stored >> 8 != fingerprint >> 8;
                    if stored == fingerprint || is_known {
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
