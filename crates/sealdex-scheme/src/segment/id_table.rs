//! The ID table: one fixed-size encrypted cell for each slot.
//!
//! A cell's text is the ID, then zeros. An ID that does not end in a byte above 1 is followed by the
//! byte 1 first. The few IDs that are too long are stored in the summary, and their text is all zeros.

use std::ops::BitOr;

use bytemuck::{cast, cast_slice, cast_slice_mut};
use rayon::prelude::*;
use sealdex_segment::format::wire::BATCH_CELLS;
use wide::u8x16;

use super::SegmentSource;
use super::cells::{CellBatch, NONCE_BYTES};
use super::ciphers::SegmentCiphers;
use super::random::{Domain, fill_bytes};
use super::summary::LONG_ID_OVERHEAD_BYTES;
use crate::envelope::AuthenticationError;

const TERMINATOR: u8 = 1;
/// The sizes of a text and its nonce add up to a multiple of this.
const SIZE_STEP: usize = 8;

/// The ordinal and the ID of each document whose ID does not fit its cell, by ascending ordinal.
pub(super) type LongIds = Vec<(u32, Vec<u8>)>;

fn needs_terminator(id: &[u8]) -> bool {
    id.last().is_none_or(|&byte| byte <= TERMINATOR)
}

fn get_size_class(id: &[u8]) -> usize {
    (id.len() + usize::from(needs_terminator(id)) + NONCE_BYTES).div_ceil(SIZE_STEP)
}

fn get_text_bytes(size_class: usize) -> usize {
    size_class * SIZE_STEP - NONCE_BYTES
}

/// Returns the smallest text size for which the longer IDs are few and fit `allowance_bytes`, and
/// those IDs.
pub(super) fn choose_text_size(
    source: &impl SegmentSource,
    mut allowance_bytes: usize,
) -> (usize, LongIds) {
    let list_ids = || (0..source.document_count()).map(|ordinal| (ordinal, source.get_id(ordinal)));
    let minimum_class = get_size_class(&[]);
    // The number of IDs that need each cell size, and their size in the summary.
    let mut classes = vec![(0, 0); minimum_class + 1];
    for (_, id) in list_ids() {
        let class = get_size_class(id);
        classes.resize(classes.len().max(class + 1), (0, 0));
        classes[class].0 += 1;
        classes[class].1 += id.len() + LONG_ID_OVERHEAD_BYTES;
    }
    let mut allowance_ids = source.document_count().div_ceil(8);
    let mut class = classes.len() - 1;
    while class > minimum_class {
        let (id_count, bytes) = classes[class];
        if id_count > allowance_ids || bytes > allowance_bytes {
            break;
        }
        allowance_ids -= id_count;
        allowance_bytes -= bytes;
        class -= 1;
    }
    let long_ids = list_ids().filter(|(_, id)| get_size_class(id) > class);
    (get_text_bytes(class), long_ids.map(|(ordinal, id)| (ordinal, id.to_vec())).collect())
}

/// Fills `table`. `slots` maps each ordinal to its cell.
pub(super) fn write_id_table(
    ciphers: &SegmentCiphers,
    source: &impl SegmentSource,
    slots: &[u32],
    text_bytes: usize,
    table: &mut [u8],
) {
    fill_bytes(&ciphers.randomness, Domain::IdFiller, 0, table);
    let stride = table.len() / slots.len();
    let mut ordinals = vec![0; slots.len()];
    (0..).zip(slots).for_each(|(ordinal, &slot)| ordinals[slot as usize] = ordinal);
    let batches = table.par_chunks_mut(BATCH_CELLS * stride);
    batches.zip(ordinals.par_chunks(BATCH_CELLS)).with_min_len(16).for_each(|(cells, nonces)| {
        for (cell, &ordinal) in cells.chunks_exact_mut(stride).zip(nonces) {
            cell[..text_bytes].fill(0);
            let id = (ordinal < source.document_count()).then(|| source.get_id(ordinal));
            if let Some(id) = id.filter(|id| get_text_bytes(get_size_class(id)) <= text_bytes) {
                cell[..id.len()].copy_from_slice(id);
                if needs_terminator(id) {
                    cell[id.len()] = TERMINATOR;
                }
            }
        }
        ciphers.id_cell.seal_cells(CellBatch { nonces, text_bytes }, cells);
    });
}

/// A document ID in a buffer that it may not fill. It dereferences to the bytes of the ID.
#[derive(Clone, Copy)]
pub struct PaddedId<'a> {
    /// The ID, then zeros.
    bytes: &'a [u8],
    length: usize,
}

impl PaddedId<'_> {
    /// Returns the ID, followed by any number of zeros. For common ID sizes, the length of this slice
    /// is a constant to the compiler, so copying it needs no call of `memcpy`.
    #[inline(always)]
    pub fn get_padded_bytes(&self) -> &[u8] {
        self.bytes
    }
}

impl<'a> From<&'a [u8]> for PaddedId<'a> {
    #[inline]
    fn from(bytes: &'a [u8]) -> Self {
        Self { bytes, length: bytes.len() }
    }
}

impl std::ops::Deref for PaddedId<'_> {
    type Target = [u8];

    #[inline(always)]
    fn deref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

/// Returns the ID in the first `text_bytes` of the zero-padded `text`, unless it is a long one.
#[inline(always)]
pub(super) fn decode_id(text: &mut [u128], text_bytes: usize) -> Option<PaddedId<'_>> {
    let find_terminators = |&block| cast::<u128, u8x16>(block).simd_eq(u8x16::splat(TERMINATOR));
    let terminators = text.iter().map(find_terminators).fold(u8x16::ZERO, BitOr::bitor);
    // Few IDs hold such bytes. For the others, no branch or load waits for the length.
    if terminators.to_bitmask() == 0 && text[0] as u32 != 0 {
        return Some(PaddedId {
            length: count_unpadded_bytes(text),
            bytes: &cast_slice(text)[..text_bytes],
        });
    }
    std::hint::cold_path();
    let last_byte = count_unpadded_bytes(text).checked_sub(1)?;
    let bytes = &mut cast_slice_mut::<_, u8>(text)[..text_bytes];
    if bytes[last_byte] != TERMINATOR {
        return Some(PaddedId { bytes, length: last_byte + 1 });
    }
    bytes[last_byte] = 0;
    Some(PaddedId { bytes, length: last_byte })
}

/// Returns the number of bytes in `text` before its trailing zeros.
#[inline(always)]
fn count_unpadded_bytes(text: &[u128]) -> usize {
    for (index, blocks) in text.chunks(4).enumerate().rev() {
        let nonzero_mask = blocks.iter().rev().fold(0, |mask, &block| {
            let zeros = cast::<_, u8x16>(block).simd_eq(u8x16::ZERO).to_bitmask();
            mask << 16 | u64::from(zeros ^ 0xffff)
        });
        if let Some(bit) = nonzero_mask.checked_ilog2() {
            return 64 * index + bit as usize + 1;
        }
    }
    0
}

/// Passes the long ID of `ordinal` to `on_id`. If this were inlined, the compiler would merge the call
/// with that for other IDs, whose length would then not be a constant.
#[cold]
#[inline(never)]
pub(super) fn visit_long_id(
    long_ids: &LongIds,
    ordinal: u32,
    on_id: &mut impl FnMut(u32, PaddedId),
) -> Result<(), AuthenticationError> {
    let index = long_ids.binary_search_by_key(&ordinal, |entry| entry.0);
    on_id(ordinal, long_ids[index.map_err(|_| AuthenticationError)?].1[..].into());
    Ok(())
}
