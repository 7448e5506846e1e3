//! A short posting list can end in a *pair matrix*, whose columns are pair lists in bitmap form.
//!
//! A column needs no header and no dictionary entry, because the client sends its index. The list
//! has a salt before its postings, without which a server cannot unmask that index. Consecutive
//! columns form a *chunk*, which ends in a tag.

use std::ops::Range;

use super::modular::TAG_BYTES;

/// The number of pair lists in a pair matrix.
pub const MATRIX_COLUMNS: usize = 1 << u8::BITS;
/// The size of the salt of a list with a pair matrix.
pub const MATRIX_SALT_BYTES: usize = size_of::<u128>();
/// Only a shorter list can have a matrix. From this length, separate pair lists are much smaller.
pub const MATRIX_LENGTH_LIMIT: u32 = 512;
/// The selector of an x-term without a column. Lower selectors are column indexes.
pub const NO_COLUMN: u16 = MATRIX_COLUMNS as u16;
/// The size of the largest chunk, without its tag. The smallest has half of it.
pub const MAX_CHUNK_BYTES: usize = MATRIX_LENGTH_LIMIT as usize / 8;

/// In a folded column, a bit covers this many positions, or fewer.
pub(crate) const FOLD_COUNT: usize = 3;

/// The form of a list's pair matrix. The discriminants are part of the stored format.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MatrixKind {
    /// The list has no matrix.
    Absent = 0,
    /// A column has a bit for each position.
    Exact = 1,
    /// Positions that are equal modulo a column's length in bits share a bit, which is set if any of
    /// them holds the x-term. Such a column removes most candidates, but settles none.
    Folded = 2,
}

impl MatrixKind {
    /// Returns whether a scan may apply a clause. A folded column is a superset, so excluding it
    /// would lose matches.
    #[inline]
    pub fn allows_clause(self, is_excluded: bool) -> bool {
        !is_excluded || self != Self::Folded
    }
}

/// The dimensions of a pair matrix.
#[derive(Clone, Copy)]
pub struct Matrix {
    /// The size of a column.
    pub column_bytes: usize,
    /// A chunk has `2^chunk_bits` columns.
    chunk_bits: u32,
    pub(crate) is_folded: bool,
}

impl Matrix {
    /// Returns the matrix of a list of `list_length` postings, if it can have one of `kind`.
    #[inline]
    pub fn new(kind: MatrixKind, list_length: u32) -> Option<Self> {
        let column_bytes = match kind {
            _ if !(1..MATRIX_LENGTH_LIMIT).contains(&list_length) => return None,
            MatrixKind::Absent => return None,
            MatrixKind::Exact => (list_length as usize).div_ceil(8),
            MatrixKind::Folded => (list_length as usize).div_ceil(8 * FOLD_COUNT),
        };
        let chunk_bits = (MAX_CHUNK_BYTES / 2).ilog2().saturating_sub(column_bytes.ilog2());
        Some(Self { column_bytes, chunk_bits, is_folded: kind == MatrixKind::Folded })
    }

    /// Returns the size of a chunk without its tag.
    #[inline]
    pub fn count_chunk_bytes(&self) -> usize {
        self.column_bytes << self.chunk_bits
    }

    /// Returns the size of all chunks and their tags.
    pub fn count_stored_bytes(&self) -> usize {
        (MATRIX_COLUMNS >> self.chunk_bits) * (self.count_chunk_bytes() + TAG_BYTES)
    }

    /// Returns the index of the chunk that holds `column`, and the column's range in that chunk.
    #[inline]
    pub fn locate_column(&self, column: u8) -> (usize, Range<usize>) {
        let start = usize::from(column) % (1 << self.chunk_bits) * self.column_bytes;
        (usize::from(column) >> self.chunk_bits, start..start + self.column_bytes)
    }
}

/// Returns the hash input for the mask of the column selector that accompanies `pair_token`.
#[inline]
pub fn get_selector_input(pair_token: u128, salt: u128) -> u128 {
    pair_token ^ salt
}

/// Masks or unmasks a column `selector`, given the hash of [`get_selector_input`].
#[inline]
pub fn mask_selector(selector: u16, mask: u128) -> u16 {
    (selector ^ mask as u16) % (2 * NO_COLUMN)
}
