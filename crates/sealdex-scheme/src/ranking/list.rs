//! The documents in which one word is prominent, with its codes. A list is read in place.
//!
//! An *entry* is an ordinal above its code, so entries ascend and one decoding gives both.

use std::hint::select_unpredictable;

use bitpacking::{BitPacker, BitPacker4x};
use bytemuck::cast_ref;
use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, i32x8, i32x16};
use sealdex_segment::format::wire::{take_varint, write_varint};

use super::codes::{CODE_BITS, CODE_MASK, combine_codes};

const BLOCK_LENGTH: usize = BitPacker4x::BLOCK_LEN;
/// A search compares a key with the end of each group of a block, then with one whole group.
const GROUP_LENGTH: usize = 16;
/// Follows the entries of the last block. It exceeds every entry, also as a signed integer.
const PADDING: u32 = i32::MAX as u32;
/// From this many ordinals in a block, its codes are written to a table, if they fit one.
const MIN_TABULATED_ORDINALS: usize = 48;
const TABLE_LENGTH: usize = 1 << 12;
/// With more ordinals for each entry of a block, the entries are searched among the ordinals.
const MAX_SEARCHED_ORDINALS_PER_ENTRY: usize = 4;
const WELL_FORMED: &str = "a list was encoded here or authenticated";

type Block = [u32; BLOCK_LENGTH];

pub(super) struct ProminenceList<'a> {
    /// The combination of all codes.
    pub max_code: u8,
    pub length: usize,
    /// For each full block, its last entry and its end in `packed`.
    ends: &'a [[[u8; 4]; 2]],
    /// The bit-packed deltas of the full blocks, then the other deltas as varints.
    packed: &'a [u8],
}

pub(super) fn create_entry(ordinal: u32, code: u8) -> u32 {
    ordinal << CODE_BITS | u32::from(code)
}

#[inline]
fn get_code(entry: u32) -> u8 {
    (entry & CODE_MASK) as u8
}

impl<'a> ProminenceList<'a> {
    /// Appends the encoding of the ascending `entries` to `output`.
    pub fn encode(entries: &[u32], output: &mut Vec<u8>) {
        let max_code = entries.iter().copied().map(get_code).fold(0, combine_codes);
        write_varint(create_entry(entries.len() as u32, max_code), output);
        let (blocks, remainder) = entries.as_chunks::<BLOCK_LENGTH>();
        let start = output.len();
        output.resize(start + 8 * blocks.len(), 0);
        let packed_start = output.len();
        let packer = BitPacker4x::new();
        let mut last_entry = 0;
        for (index, block) in blocks.iter().enumerate() {
            let mut packed = [0; 4 * BLOCK_LENGTH];
            let width = packer.num_bits_sorted(last_entry, block);
            let length = packer.compress_sorted(last_entry, block, &mut packed, width);
            output.extend_from_slice(&packed[..length]);
            last_entry = block[BLOCK_LENGTH - 1];
            let end = [last_entry, (output.len() - packed_start) as u32].map(u32::to_le_bytes);
            output[start + 8 * index..][..8].copy_from_slice(end.as_flattened());
        }
        for &entry in remainder {
            write_varint(entry - std::mem::replace(&mut last_entry, entry), output);
        }
    }

    /// Opens the list that `bytes` starts with.
    #[inline]
    pub fn open(mut bytes: &'a [u8]) -> Self {
        let header = take_varint(&mut bytes).expect(WELL_FORMED);
        let length = (header >> CODE_BITS) as usize;
        let (ends, packed) = bytes.split_at(8 * (length / BLOCK_LENGTH));
        Self { max_code: get_code(header), length, ends: ends.as_chunks().0.as_chunks().0, packed }
    }

    /// Combines each of `codes` with the code of the ordinal at the same index of the ascending
    /// `ordinals`. It decodes only the blocks that cover one of those.
    pub fn add_codes(&self, ordinals: &[u32], codes: &mut [u8]) {
        dispatch!(Level::new(), simd => self.add_codes_with(simd, ordinals, codes));
    }

    #[inline(always)]
    fn add_codes_with(&self, simd: impl Simd, mut ordinals: &[u32], mut codes: &mut [u8]) {
        let (mut block, mut block_index) = ([0; BLOCK_LENGTH], 0);
        let mut table = None;
        while let (Some(&first), Some(&last)) = (ordinals.first(), ordinals.last()) {
            block_index = self.find_block(block_index, first);
            let entry_count = self.decode_block(block_index, last, &mut block);
            block_index += 1;
            let end = block[BLOCK_LENGTH - 1] >> CODE_BITS;
            let covered_count = count_leading(ordinals, |&ordinal| ordinal <= end);
            let (covered, covered_codes);
            (covered, ordinals) = ordinals.split_at(covered_count);
            (covered_codes, codes) = codes.split_at_mut(covered_count);
            let entries = &block[..entry_count];
            if covered_count >= MIN_TABULATED_ORDINALS
                && end - first.min(block[0] >> CODE_BITS) < TABLE_LENGTH as u32
            {
                tabulate_entries(entries, table.get_or_insert([0; _]), covered, covered_codes);
            } else if covered_count > MAX_SEARCHED_ORDINALS_PER_ENTRY * entry_count {
                search_entries(entries, covered, covered_codes);
            } else {
                search_ordinals(simd, &block, covered, covered_codes);
            }
        }
    }

    /// Returns the ascending ordinals from `start` on whose codes are among the bits of `code_set`.
    pub fn list_ordinals(&self, start: u32, code_set: u32) -> Vec<u32> {
        dispatch!(Level::new(), _ => self.filter_entries(start, code_set))
    }

    #[inline(always)]
    fn filter_entries(&self, start: u32, code_set: u32) -> Vec<u32> {
        let (mut block, mut ordinals) = ([0; BLOCK_LENGTH], Vec::new());
        for block_index in self.find_block(0, start)..=self.ends.len() {
            let entry_count = self.decode_block(block_index, u32::MAX, &mut block);
            let mut selected = 0_u128;
            for (group_index, group) in block.as_chunks::<32>().0.iter().enumerate() {
                let bits = (0..)
                    .zip(group)
                    .map(|(bit, entry)| (code_set >> (entry & CODE_MASK) & 1) << bit);
                selected |= u128::from(bits.fold(0, |all, bit| all | bit)) << (32 * group_index);
            }
            while (selected.trailing_zeros() as usize) < entry_count {
                let ordinal = block[selected.trailing_zeros() as usize] >> CODE_BITS;
                ordinals.extend((ordinal >= start).then_some(ordinal));
                selected &= selected - 1;
            }
        }
        ordinals
    }

    /// Returns the first block from `block_index` on that may have `ordinal`.
    #[inline(always)]
    fn find_block(&self, block_index: usize, ordinal: u32) -> usize {
        let precedes = |&[last, _]: &[[u8; 4]; 2]| u32::from_le_bytes(last) >> CODE_BITS < ordinal;
        block_index + count_leading(&self.ends[block_index..], precedes)
    }

    /// Returns the number of entries. The last block is not full, and is decoded up to `max_ordinal`.
    #[inline(always)]
    fn decode_block(&self, index: usize, max_ordinal: u32, block: &mut Block) -> usize {
        let previous_end = self.ends.get(index.wrapping_sub(1));
        let [mut entry, start] = previous_end.map_or([0; 2], |end| end.map(u32::from_le_bytes));
        let mut packed = &self.packed[start as usize..];
        if let Some(&[_, end]) = self.ends.get(index) {
            let width = 8 * (u32::from_le_bytes(end) - start) as usize / BLOCK_LENGTH;
            BitPacker4x::new().decompress_sorted(entry, packed, block, width as u8);
            return BLOCK_LENGTH;
        }
        block.fill(PADDING);
        let mut entry_count = 0;
        while entry_count < self.length % BLOCK_LENGTH && entry >> CODE_BITS <= max_ordinal {
            entry += take_varint(&mut packed).expect(WELL_FORMED);
            block[entry_count] = entry;
            entry_count += 1;
        }
        entry_count
    }
}

#[inline(always)]
fn combine_match(code: &mut u8, ordinal: u32, entry: u32) {
    let found = select_unpredictable(entry >> CODE_BITS == ordinal, get_code(entry), 0);
    *code = combine_codes(*code, found);
}

/// All `entries` and `ordinals` span less than `table`, which has only zeros before and after.
#[inline(always)]
fn tabulate_entries(
    entries: &[u32],
    table: &mut [u8; TABLE_LENGTH],
    ordinals: &[u32],
    codes: &mut [u8],
) {
    let get_slot = |entry: u32| (entry >> CODE_BITS) as usize % TABLE_LENGTH;
    entries.iter().for_each(|&entry| table[get_slot(entry)] = get_code(entry));
    for (&ordinal, code) in ordinals.iter().zip(codes) {
        *code = combine_codes(*code, table[ordinal as usize % TABLE_LENGTH]);
    }
    entries.iter().for_each(|&entry| table[get_slot(entry)] = 0);
}

#[inline(always)]
fn search_entries(entries: &[u32], ordinals: &[u32], codes: &mut [u8]) {
    for &entry in entries {
        let index = ordinals.partition_point(|&ordinal| ordinal < entry >> CODE_BITS);
        let index = index.min(ordinals.len() - 1);
        combine_match(&mut codes[index], ordinals[index], entry);
    }
}

/// No ordinal follows that of the last entry of `block`.
#[inline(always)]
fn search_ordinals(simd: impl Simd, block: &Block, ordinals: &[u32], codes: &mut [u8]) {
    let groups: &[[i32; GROUP_LENGTH]; BLOCK_LENGTH / GROUP_LENGTH] = cast_ref(block);
    let group_ends = i32x8::load_array(simd, groups.map(|group| group[GROUP_LENGTH - 1]));
    for (&ordinal, code) in ordinals.iter().zip(codes) {
        let key = create_entry(ordinal, 0) as i32;
        let group_index = group_ends.simd_lt(key).to_bitmask().count_ones() as usize % groups.len();
        let group = i32x16::load_array_ref(simd, &groups[group_index]);
        let offset = group.simd_lt(key).to_bitmask().count_ones() as usize % GROUP_LENGTH;
        combine_match(code, ordinal, block[group_index * GROUP_LENGTH + offset]);
    }
}

/// Like [`slice::partition_point`], in time that is logarithmic in the result.
#[inline]
pub(super) fn count_leading<T>(values: &[T], predicate: impl Fn(&T) -> bool) -> usize {
    let mut end = 1;
    while values.get(end - 1).is_some_and(&predicate) {
        end *= 2;
    }
    end / 2 + values[end / 2..values.len().min(end - 1)].partition_point(predicate)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn codes_equal_the_model_at_any_density() {
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..300 {
            let end = 1 << rng.random_range(1..=23);
            let [listed, searched] = [(); 2].map(|()| {
                let count = 1 << rng.random_range(0..13);
                let pairs = (0..count).map(|_| (rng.random_range(0..end), rng.random_range(1..32)));
                BTreeMap::<u32, u8>::from_iter(pairs)
            });
            let entries = listed.iter().map(|(&ordinal, &code)| create_entry(ordinal, code));
            let mut bytes = Vec::new();
            ProminenceList::encode(&Vec::from_iter(entries), &mut bytes);
            let ordinals = Vec::from_iter(searched.into_keys());
            let mut codes = vec![0; ordinals.len()];
            ProminenceList::open(&bytes).add_codes(&ordinals, &mut codes);
            let expected = ordinals.iter().map(|ordinal| listed.get(ordinal).copied().unwrap_or(0));
            assert_eq!(codes, Vec::from_iter(expected));

            let (start, code_set) = (rng.random_range(0..end), rng.random::<u32>());
            let expected = listed.range(start..).filter(|&(_, code)| code_set >> code & 1 == 1);
            let actual = ProminenceList::open(&bytes).list_ordinals(start, code_set);
            assert_eq!(actual, Vec::from_iter(expected.map(|(&ordinal, _)| ordinal)));
        }
    }
}
