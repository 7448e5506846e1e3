//! How a token locates and unmasks a posting list or a pair list.
//!
//! A token expands to the blocks `H(token ^ counter)`:
//!
//! | Counter | Use |
//! |---|---|
//! | 0 | the label: a dictionary bucket, a fingerprint and the mask of the heap offset |
//! | 1 | the mask of the list header: 8 zero bytes, then the varint `4 * entry_count + matrix kind` |
//! | 2.. | the mask of a pair list's positions (postings are encrypted under a client-only key) |
//!
//! After its header, a pair list has its positions and a tag. A posting list has *units* of two
//! encrypted postings, each followed by a tag, and may have a [pair matrix](super::matrix).

use super::cipher::{BATCH_BLOCKS, PublicHash, xor_keystream};
use super::loops::compact_values;
use super::matrix::MatrixKind;
use super::modular::TAG_BYTES;
use super::wire::{take_varint, write_varint};

/// The first byte of a dictionary entry that its cell stores. It follows the fingerprint.
pub const DICTIONARY_CELL_START: usize = 2;
/// The size of a dictionary cell: a masked `u32` offset.
pub const DICTIONARY_CELL_BYTES: usize = 4;
/// The number of postings that share a tag.
pub const UNIT_POSTINGS: u32 = 2;
/// The size of the largest unit of postings, without its tag.
pub const MAX_UNIT_BYTES: usize = 6;

/// With the fingerprint, a token opens a wrong list with probability below 2^-66.
const CHECK_BYTES: usize = 8;
pub(crate) const MAX_HEADER_BYTES: usize = CHECK_BYTES + 4;

/// Returns the number of units in a list of `list_length` postings.
#[inline]
pub fn count_units(list_length: u32) -> usize {
    list_length.div_ceil(UNIT_POSTINGS) as usize
}

/// Returns the size of the units of a list of `list_length` postings, with their tags.
#[inline]
pub fn count_posting_bytes(list_length: u32, unit_bytes: usize) -> usize {
    count_units(list_length) * (unit_bytes + TAG_BYTES)
}

/// Overwrites the start of the ascending `positions` with the distinct units that hold them, and
/// returns the number of units.
#[inline]
pub fn convert_to_units(positions: &mut [u32]) -> usize {
    positions.iter_mut().for_each(|position| *position /= UNIT_POSTINGS);
    let mut previous = u32::MAX;
    compact_values(positions, |unit| std::mem::replace(&mut previous, unit) != unit)
}

/// Returns the label and the header mask of `token`.
#[inline]
pub fn expand_token(hash: &PublicHash, token: u128) -> [u128; 2] {
    let mut masks = [0; 2];
    hash.hash_blocks(&mut masks, |index| token ^ index as u128);
    masks
}

/// Sets `masks` to the label and the header mask of each of `token_count` tokens.
#[inline]
pub fn expand_tokens(
    hash: &PublicHash,
    token_count: usize,
    get_token: impl Fn(usize) -> u128,
    masks: &mut Vec<[u128; 2]>,
) {
    masks.resize(token_count, [0; 2]);
    hash.hash_blocks(masks.as_flattened_mut(), |index| get_token(index / 2) ^ (index % 2) as u128);
}

/// Returns the dictionary entry of the list with `label` at `heap_offset`.
#[inline]
pub fn encode_dictionary_entry(label: u128, heap_offset: u32) -> u128 {
    label ^ u128::from(heap_offset) << (8 * DICTIONARY_CELL_START)
}

/// Returns the heap offset in `cell`, which is random unless the cell belongs to `label`.
#[inline]
pub(crate) fn decode_dictionary_cell(label: u128, cell: u128) -> usize {
    (cell ^ label >> (8 * DICTIONARY_CELL_START)) as u32 as usize
}

/// Returns the size of the header of a list of `entry_count` entries.
#[inline]
pub const fn get_header_length(entry_count: u32) -> usize {
    CHECK_BYTES + 1 + (entry_count << 2 | 1).ilog2() as usize / 7
}

/// Appends the masked header of a list of `entry_count` entries.
#[inline]
pub fn write_header(mask: u128, entry_count: u32, matrix: MatrixKind, output: &mut Vec<u8>) {
    let start = output.len();
    output.extend_from_slice(&[0; CHECK_BYTES]);
    write_varint(entry_count << 2 | matrix as u32, output);
    xor_keystream(&mut output[start..], &mask.to_le_bytes());
}

/// Returns the entry count and the kind of pair matrix, if `masked` starts with a header under `mask`.
#[inline]
pub(crate) fn decode_header(masked: u128, mask: u128) -> Option<(u32, MatrixKind)> {
    let header = (masked ^ mask).to_le_bytes();
    let code = take_varint(&mut header.strip_prefix(&[0; CHECK_BYTES])?).ok()?;
    let kinds = [MatrixKind::Absent, MatrixKind::Exact, MatrixKind::Folded];
    Some((code >> 2, *kinds.get(code as usize % 4)?))
}

/// Returns the hash input for block `block_index` of the mask of a pair list's positions.
#[inline]
pub fn get_mask_input(token: u128, block_index: usize) -> u128 {
    token ^ (2 + block_index) as u128
}

/// Masks the encoded positions of a pair list. `keystream` is scratch space.
#[inline]
pub fn mask_positions(
    hash: &PublicHash,
    token: u128,
    positions: &mut [u8],
    keystream: &mut Vec<u128>,
) {
    keystream.resize(BATCH_BLOCKS, 0);
    for (chunk_index, chunk) in positions.chunks_mut(16 * BATCH_BLOCKS).enumerate() {
        let keystream = &mut keystream[..chunk.len().div_ceil(16)];
        let first_block = chunk_index * BATCH_BLOCKS;
        hash.hash_blocks(keystream, |index| get_mask_input(token, first_block + index));
        xor_keystream(chunk, bytemuck::cast_slice(keystream));
    }
}
