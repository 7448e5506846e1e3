//! How a token locates and unmasks a posting list or a pair list.
//!
//! A token expands to the blocks `H(token ^ counter)`:
//!
//! | Counter | Use |
//! |---|---|
//! | 0 | the label: a dictionary bucket, two fingerprint bytes and the mask of the heap offset |
//! | 1 | the mask of the list header: 7 zero bytes and the varint entry count |
//! | 2.. | the mask of a pair list's positions (postings are encrypted under a client-only key) |

use super::bits::decode_integer;
use super::cipher::{BATCH_BLOCKS, PublicHash, xor_keystream};
use super::wire::{take_varint, write_varint};

/// The size of a dictionary cell: a second fingerprint byte and a masked `u32` offset.
pub const DICTIONARY_CELL_BYTES: usize = 5;

/// With the fingerprint bytes, a token opens a wrong list with probability below 2^-66.
const CHECK_BYTES: usize = 7;
const MAX_HEADER_BYTES: usize = CHECK_BYTES + 5;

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
    label ^ u128::from(heap_offset) << 16
}

/// Returns the heap offset in `cell`, if the cell has the fingerprint of `label`.
#[inline]
pub(crate) fn decode_dictionary_cell(
    label: u128,
    cell: &[u8; DICTIONARY_CELL_BYTES],
) -> Option<usize> {
    let [fingerprint, offset @ ..] = *cell;
    (fingerprint == (label >> 8) as u8)
        .then(|| (u32::from_le_bytes(offset) ^ (label >> 16) as u32) as usize)
}

/// Returns the size of the header of a list of `entry_count` entries.
#[inline]
pub fn get_header_length(entry_count: u32) -> usize {
    CHECK_BYTES + 1 + (entry_count | 1).ilog2() as usize / 7
}

/// Appends the masked header of a list of `entry_count` entries.
#[inline]
pub fn write_header(mask: u128, entry_count: u32, output: &mut Vec<u8>) {
    let start = output.len();
    output.extend_from_slice(&[0; CHECK_BYTES]);
    write_varint(entry_count, output);
    xor_keystream(&mut output[start..], &[mask]);
}

/// Returns the entry count, if `bytes` starts with a header under `mask`.
#[inline]
pub(crate) fn decode_header(bytes: &[u8; MAX_HEADER_BYTES], mask: u128) -> Option<u32> {
    let header = (decode_integer(*bytes) ^ mask).to_le_bytes();
    take_varint(&mut header.strip_prefix(&[0; CHECK_BYTES])?).ok()
}

/// Masks or unmasks the encoded positions of a pair list. `keystream` is scratch space.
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
        let first_counter = 2 + chunk_index * BATCH_BLOCKS;
        hash.hash_blocks(keystream, |index| token ^ (first_counter + index) as u128);
        xor_keystream(chunk, keystream);
    }
}
