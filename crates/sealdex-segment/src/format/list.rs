//! How a token locates a posting list, and the layout of that list.
//!
//! A token expands to the blocks `H(token ^ counter)`:
//!
//! | Counter | Use |
//! |---|---|
//! | 0 | the locator: a dictionary bucket, a fingerprint and the mask of the heap offset |
//! | 1 | the mask of the list header: 8 zero bytes, then the list length and the column count |
//! | 2.. | for a column token, the mask of that column |
//!
//! After its header, a list has the tag of its length, its filter columns and its postings.
//! Consecutive columns form a *chunk*. Each chunk and each posting is followed by its tag.

use std::ops::Range;

use super::cipher::PublicHash;
use super::modular::TAG_BYTES;

/// The first byte of a dictionary entry that its cell stores. It follows the fingerprint.
pub const DICTIONARY_CELL_START: usize = 2;
/// The size of a dictionary cell: a masked heap offset, in units of [`LIST_ALIGNMENT`].
pub const DICTIONARY_CELL_BYTES: usize = 4;
/// The heap offset of a list is a multiple of this.
pub const LIST_ALIGNMENT: usize = 4;
/// The size of an encrypted posting.
pub const POSTING_BYTES: usize = 3;
/// The size of a posting with its tag.
pub const TAGGED_POSTING_BYTES: usize = POSTING_BYTES + TAG_BYTES;
/// The size of a list's masked header.
pub const LIST_HEADER_BYTES: usize = CHECK_BYTES + size_of::<u32>();
/// A shorter list has no columns, and a scan returns all of it.
pub const MIN_FILTERED_LENGTH: u32 = 8;
/// A segment's column count is a multiple of this, and so of the number of columns in a chunk.
pub const COLUMN_COUNT_STEP: u32 = 32;
/// The most columns in a list.
pub const MAX_COLUMN_COUNT: u32 = 1024;

/// With the fingerprint, a token opens a wrong list with probability below 2^-66.
const CHECK_BYTES: usize = 8;
/// The bits of a list's length in its header. Padding at most doubles its 2^23 documents.
const LENGTH_BITS: u32 = 26;
/// Smaller chunks shorten replies, and need more tags in the file.
const MIN_CHUNK_BYTES: usize = 16;

/// The dimensions of a posting list. Offsets count from the start of its header.
#[derive(Clone, Copy)]
pub struct ListShape {
    /// The number of postings, padding included.
    pub length: u32,
    /// The number of columns, which is 0 for a short list.
    pub column_count: u32,
    /// A chunk has `2^chunk_bits` columns.
    chunk_bits: u32,
}

impl ListShape {
    /// Returns the shape of a list of `length` postings in a segment with `column_count` columns.
    #[inline]
    pub fn new(length: u32, column_count: u32) -> Self {
        Self {
            length,
            column_count: if length < MIN_FILTERED_LENGTH { 0 } else { column_count },
            chunk_bits: MIN_CHUNK_BYTES.ilog2().saturating_sub(length.div_ceil(8).max(1).ilog2()),
        }
    }

    /// Returns those of a scan's `selectors` that filter the list: all, or none if it is short.
    #[inline]
    pub fn get_applied_selectors<T>(self, selectors: &[T]) -> &[T] {
        if self.column_count == 0 { &[] } else { selectors }
    }

    /// Returns the size of a column, which has a bit for each position.
    #[inline]
    pub fn count_column_bytes(self) -> usize {
        self.length.div_ceil(8) as usize
    }

    /// Returns the size of a chunk without its tag.
    #[inline]
    pub fn count_chunk_bytes(self) -> usize {
        self.count_column_bytes() << self.chunk_bits
    }

    /// Returns the least bytes of chunks and postings with which a scan is answered in full, given
    /// the number of its applied selectors.
    #[inline]
    pub fn count_min_reply_bytes(self, selector_count: usize) -> usize {
        match selector_count {
            0 => self.length as usize * POSTING_BYTES,
            _ => selector_count * self.count_chunk_bytes(),
        }
    }

    /// Returns the index of the chunk that holds `column`, and the column's range in that chunk.
    #[inline]
    pub fn locate_column(self, column: u16) -> (usize, Range<usize>) {
        let start = usize::from(column) % (1 << self.chunk_bits) * self.count_column_bytes();
        (usize::from(column) >> self.chunk_bits, start..start + self.count_column_bytes())
    }

    /// Returns the offset of the chunk at `chunk_index`.
    #[inline]
    pub fn get_chunk_offset(self, chunk_index: usize) -> usize {
        LIST_HEADER_BYTES + TAG_BYTES + chunk_index * (self.count_chunk_bytes() + TAG_BYTES)
    }

    /// Returns the range of the postings and their tags, with which the list ends.
    #[inline]
    pub fn locate_postings(self) -> Range<usize> {
        let start = self.get_chunk_offset(self.column_count as usize >> self.chunk_bits);
        start..start + self.length as usize * TAGGED_POSTING_BYTES
    }
}

/// Returns the locator and the header mask of `token`.
#[inline]
pub fn expand_token(hash: &PublicHash, token: u128) -> [u128; 2] {
    let mut masks = [0; 2];
    hash.hash_blocks(&mut masks, |index| token ^ index as u128);
    masks
}

/// Sets `masks` to the locator and the header mask of each of `tokens`.
#[inline]
pub(crate) fn expand_tokens(hash: &PublicHash, tokens: &[u128], masks: &mut Vec<[u128; 2]>) {
    masks.resize(tokens.len(), [0; 2]);
    hash.hash_blocks(masks.as_flattened_mut(), |index| tokens[index / 2] ^ (index % 2) as u128);
}

/// Returns the dictionary entry of the list with `locator` at `heap_offset`.
#[inline]
pub fn encode_dictionary_entry(locator: u128, heap_offset: usize) -> u128 {
    locator ^ ((heap_offset / LIST_ALIGNMENT) as u128) << (8 * DICTIONARY_CELL_START)
}

/// Returns the heap offset in `cell`, which is random unless the cell belongs to `locator`.
#[inline]
pub(crate) fn decode_dictionary_cell(locator: u128, cell: u128) -> usize {
    (cell ^ locator >> (8 * DICTIONARY_CELL_START)) as u32 as usize * LIST_ALIGNMENT
}

/// Returns the header of a list of `shape` under `mask`.
#[inline]
pub fn encode_header(mask: u128, shape: ListShape) -> [u8; LIST_HEADER_BYTES] {
    let fields = shape.length | (shape.column_count / COLUMN_COUNT_STEP) << LENGTH_BITS;
    let header = mask ^ u128::from(fields) << (8 * CHECK_BYTES);
    *header.to_le_bytes().first_chunk().expect("a header fits a block")
}

/// Returns the shape of the list, if `masked` starts with a header under `mask`.
#[inline]
pub(crate) fn decode_header(masked: u128, mask: u128) -> Option<ListShape> {
    let header = masked ^ mask;
    let fields = (header >> (8 * CHECK_BYTES)) as u32;
    let column_count = (fields >> LENGTH_BITS) * COLUMN_COUNT_STEP;
    (header as u64 == 0).then(|| ListShape::new(fields % (1 << LENGTH_BITS), column_count))
}

/// Returns the hash input for block `block_index` of the mask of a column.
#[inline]
pub fn get_mask_input(column_token: u128, block_index: usize) -> u128 {
    column_token ^ (2 + block_index) as u128
}
