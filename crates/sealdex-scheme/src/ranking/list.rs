//! The documents in which one word is prominent, with its codes. A list is read in place.
//!
//! An *entry* is an ordinal above its code, so entries ascend and one decoding gives both.

use std::hint::select_unpredictable;

use bitpacking::{BitPacker, BitPacker4x};
use sealdex_segment::format::wire::{take_varint, write_varint};

use super::codes::{CODE_BITS, CODE_MASK, combine_codes};

const BLOCK_LENGTH: usize = BitPacker4x::BLOCK_LEN;
/// With more ordinals for each entry of a block, the entries are searched among the ordinals.
const MAX_SEARCHED_ORDINALS_PER_ENTRY: usize = 3;

pub(super) struct ProminenceList<'a> {
    /// The combination of all codes.
    pub max_code: u8,
    /// For each block, its last entry and its end in `packed`.
    ends: &'a [[[u8; 4]; 2]],
    /// The entries after the last full block.
    remainder: &'a [[u8; 4]],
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
        output.extend(remainder.iter().flat_map(|entry| entry.to_le_bytes()));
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
    }

    /// Opens the list that `bytes` starts with.
    #[inline]
    pub fn open(mut bytes: &'a [u8]) -> Self {
        let header = take_varint(&mut bytes).expect("a list was encoded here or authenticated");
        let length = (header >> CODE_BITS) as usize;
        let (ends, rest) = bytes.split_at(8 * (length / BLOCK_LENGTH));
        let (remainder, packed) = rest.split_at(4 * (length % BLOCK_LENGTH));
        let ends = ends.as_chunks().0.as_chunks().0;
        Self { max_code: get_code(header), ends, remainder: remainder.as_chunks().0, packed }
    }

    /// Combines each of `codes` with the code of the ordinal at the same index of the ascending
    /// `ordinals`. It decodes only the blocks that cover one of those.
    pub fn add_codes(&self, mut ordinals: &[u32], mut codes: &mut [u8]) {
        let mut block_index = 0;
        while let Some(&first) = ordinals.first() {
            block_index += count_leading(&self.ends[block_index..], |&[last, _]| {
                u32::from_le_bytes(last) >> CODE_BITS < first
            });
            if block_index == self.ends.len() {
                return add_entries(self.remainder, u32::from_le_bytes, ordinals, codes);
            }
            let block = self.decode_block(block_index);
            block_index += 1;
            let last = block[BLOCK_LENGTH - 1] >> CODE_BITS;
            let covered_count = count_leading(ordinals, |&ordinal| ordinal <= last);
            let (covered, covered_codes);
            (covered, ordinals) = ordinals.split_at(covered_count);
            (covered_codes, codes) = codes.split_at_mut(covered_count);
            add_entries(&block, |entry| entry, covered, covered_codes);
        }
    }

    #[inline]
    fn decode_block(&self, index: usize) -> [u32; BLOCK_LENGTH] {
        let previous_end = self.ends.get(index.wrapping_sub(1));
        let [previous, start] = previous_end.map_or([0; 2], |end| end.map(u32::from_le_bytes));
        let packed = &self.packed[start as usize..u32::from_le_bytes(self.ends[index][1]) as usize];
        let width = (8 * packed.len() / BLOCK_LENGTH) as u8;
        let mut block = [0; BLOCK_LENGTH];
        BitPacker4x::new().decompress_sorted(previous, packed, &mut block, width);
        block
    }
}

/// Searches each element of the shorter of `entries` and `ordinals` in the other, without a branch.
#[inline(always)]
fn add_entries<E: Copy>(
    entries: &[E],
    decode_entry: impl Fn(E) -> u32,
    ordinals: &[u32],
    codes: &mut [u8],
) {
    let combine_match = |code: &mut u8, ordinal: u32, entry: u32| {
        let found = select_unpredictable(entry >> CODE_BITS == ordinal, get_code(entry), 0);
        *code = combine_codes(*code, found);
    };
    if ordinals.len() > MAX_SEARCHED_ORDINALS_PER_ENTRY * entries.len() {
        for entry in entries.iter().copied().map(&decode_entry) {
            let index = find_last(ordinals, |ordinal| ordinal <= entry >> CODE_BITS);
            combine_match(&mut codes[index], ordinals[index], entry);
        }
    } else {
        for (&ordinal, code) in ordinals.iter().zip(codes) {
            let bound = ordinal << CODE_BITS | CODE_MASK;
            let index = find_last(entries, |entry| decode_entry(entry) <= bound);
            combine_match(code, ordinal, decode_entry(entries[index]));
        }
    }
}

/// Returns the last index in the leading `values` that satisfy `predicate`, or 0 if there are none.
#[inline(always)]
fn find_last<T: Copy>(values: &[T], predicate: impl Fn(T) -> bool) -> usize {
    let (mut start, mut length) = (0, values.len());
    while length > 1 {
        let half = length / 2;
        start = select_unpredictable(predicate(values[start + half]), start + half, start);
        length -= half;
    }
    start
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
        }
    }
}
