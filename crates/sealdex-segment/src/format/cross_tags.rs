//! The cross-tag table: a binary fuse table whose cells are a value and its linear MAC.
//!
//! An *address* selects one cell in each of three consecutive *windows*. The values at the address
//! of a stored keyword-document pair add up to a secret number. All cells look uniformly random, so
//! a server cannot tell that sum from any other.

use std::ops::Range;

use super::blocks::PAYLOAD_BYTES;
use super::modular::CELL_VALUE_BITS;

/// The size of a cell, and of a sum of cells in a reply.
pub const CELL_BYTES: usize = 2 * CELL_VALUE_BITS as usize / 8;
/// The size of an address in a request: the first cell above the offsets of the other two.
pub const ADDRESS_BYTES: usize = 7;
/// The number of cells that an address selects.
pub const ADDRESS_CELLS: usize = 3;
/// A window has at most `2^MAX_WINDOW_BITS` cells.
pub const MAX_WINDOW_BITS: u32 = 13;

pub(crate) const BLOCK_CELLS: usize = PAYLOAD_BYTES / CELL_BYTES;
const _: () = assert!(BLOCK_CELLS * CELL_BYTES == PAYLOAD_BYTES);

/// The location and dimensions of the cross-tag table.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CrossTagTable {
    /// The payload range of the cells, which starts at a block boundary.
    pub cells: Range<usize>,
    pub(crate) cell_count: u32,
    pub(crate) window_bits: u32,
}

impl CrossTagTable {
    pub(crate) fn new(min_start: usize, cell_count: u32, window_bits: u32) -> Self {
        let start = min_start.next_multiple_of(PAYLOAD_BYTES);
        Self { cells: start..start + cell_count as usize * CELL_BYTES, cell_count, window_bits }
    }
}

/// Returns the address of `first_cell` and of two cells that the lowest of `random_bits` select.
#[inline(always)]
pub fn encode_address(first_cell: u32, random_bits: u64) -> u64 {
    (u64::from(first_cell) << (2 * MAX_WINDOW_BITS)) + random_bits % (1 << (2 * MAX_WINDOW_BITS))
}

/// Returns the ascending indexes of the cells at `address`. Bytes past [`ADDRESS_BYTES`] are ignored.
#[inline(always)]
pub fn locate_cells(address: u64, window_bits: u32) -> [u32; ADDRESS_CELLS] {
    let first_cell = ((address % (1 << (8 * ADDRESS_BYTES))) >> (2 * MAX_WINDOW_BITS)) as u32;
    let window_cells = 1 << window_bits;
    [
        first_cell,
        (first_cell + window_cells) ^ (address as u32 & (window_cells - 1)),
        (first_cell + 2 * window_cells) ^ (address as u32 >> MAX_WINDOW_BITS & (window_cells - 1)),
    ]
}

/// Encodes a reduced `value` and its `mac`.
#[inline(always)]
pub fn encode_cell(value: u64, mac: u64) -> [u8; CELL_BYTES] {
    let [cell @ .., _] = (u128::from(mac) << CELL_VALUE_BITS | u128::from(value)).to_le_bytes();
    cell
}

/// Reverses [`encode_cell`].
#[inline(always)]
pub fn decode_cell(cell: &[u8; CELL_BYTES]) -> (u64, u64) {
    const SPARE_BITS: u32 = u64::BITS - CELL_VALUE_BITS;
    let low = u64::from_le_bytes(*cell.first_chunk().expect("a cell exceeds 8 bytes"));
    let high = u64::from_le_bytes(*cell.last_chunk().expect("a cell exceeds 8 bytes"));
    (low & u64::MAX >> SPARE_BITS, high >> SPARE_BITS)
}
