//! How a keyword-document pair selects its cells in the cross-tag table.
//!
//! A pair's *seed* is a secret pseudorandom block. It selects a partition of the table, and within
//! it an address. Each partition is a binary fuse table (Graf and Lemire, 2022) of its own.

use sealdex_segment::format::cross_tags::{ADDRESS_CELLS, MAX_WINDOW_BITS, encode_address};
use serde::{Deserialize, Serialize};

/// From this many pairs, a partition needs the fewest cells for each pair.
const PARTITION_PAIRS: u32 = 1 << 20;
/// The windows at the end of a partition in which no address starts.
const TRAILING_WINDOWS: u32 = ADDRESS_CELLS as u32 - 1;

/// The dimensions of the cross-tag table. They depend only on the padded pair count.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct TableShape {
    pub partition_count: u32,
    /// The number of cells in a partition: a whole number of windows.
    pub partition_cells: u32,
    pub window_bits: u32,
}

impl TableShape {
    pub fn new(pair_count: u32) -> Self {
        let partition_count = (pair_count / PARTITION_PAIRS).max(1);
        let mean = f64::from(pair_count) / f64::from(partition_count);
        // These are the parameters that the paper gives for three cells an entry.
        let window_bits = ((mean.log(3.33) + 2.25) as u32).min(MAX_WINDOW_BITS);
        let cells_per_pair = f64::max(1.125, 0.875 + 0.25 * 1e6_f64.log(mean));
        let cell_count = ((mean + 2.0 * mean.sqrt()) * cells_per_pair) as u32;
        let partition_cells = cell_count.next_multiple_of(1 << window_bits);
        Self { partition_count, partition_cells, window_bits }
    }

    #[inline(always)]
    pub fn select_partition(&self, seed: u128) -> usize {
        (((seed >> 96) as u64 * u64::from(self.partition_count)) >> 32) as usize
    }

    /// Returns the address of `seed` in the partition that starts at `first_cell`. Each `salt` gives
    /// other addresses, and the builder picks one under which the partition has a solution.
    #[inline(always)]
    pub fn select_address(&self, seed: u128, salt: u16, first_cell: u32) -> u64 {
        let step = ((seed >> 64) as u64).rotate_left(32);
        let random_bits = (seed as u64).wrapping_add(step.wrapping_mul(salt.into()));
        let start_count = self.partition_cells - (TRAILING_WINDOWS << self.window_bits);
        let start = ((u128::from(random_bits) * u128::from(start_count)) >> 64) as u32;
        encode_address(first_cell + start, random_bits)
    }
}

/// Returns 96 bits of a pseudorandom `block`: uniform enough modulo the table's prime, and short
/// enough to be added up without a reduction.
#[inline(always)]
pub(super) fn convert_to_summand(block: u128) -> u128 {
    block % (1 << 96)
}
