//! A compressed posting list that is read in place: a bitmap, or bit-packed blocks of deltas.

use bitpacking::{BitPacker, BitPacker4x};
use bytemuck::cast_slice_mut;
use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, i32x8, i32x16};
use fixedbitset::FixedBitSet;
use smallvec::smallvec;

use crate::ordinals::{BitmapWord, OrdinalSet, Ordinals};

const BLOCK_LENGTH: usize = BitPacker4x::BLOCK_LEN;
/// A test compares an ordinal with the end of each group of a block, then with one whole group.
const GROUP_LENGTH: usize = 16;
/// A list with one document in this many is a bitmap. It is then up to four times as large as
/// blocks, and halves the time of a count (`journal/decisions/index/resident-lists.md`).
const MAX_DOCUMENTS_PER_BITMAP_POSTING: usize = 32;

/// The ordinals of the documents that have one keyword.
#[derive(Clone, Copy)]
pub(crate) enum ResidentList<'a> {
    Bitmap(&'a [BitmapWord]),
    Blocks(Blocks<'a>),
}

#[derive(Clone, Copy)]
pub(crate) struct Blocks<'a> {
    /// For each block, its last ordinal and its end in `packed`.
    ends: &'a [[[u8; 4]; 2]],
    /// The ordinals after the last full block.
    remainder: &'a [[u8; 4]],
    packed: &'a [u8],
}

fn is_bitmap(length: usize, document_count: u32) -> bool {
    length > 0 && length * MAX_DOCUMENTS_PER_BITMAP_POSTING >= document_count as usize
}

fn count_bitmap_words(document_count: u32) -> usize {
    document_count.div_ceil(u32::BITS) as usize
}

impl<'a> ResidentList<'a> {
    /// Appends the encoding of the ascending `ordinals` to `output`.
    pub fn encode(ordinals: &[u32], document_count: u32, output: &mut Vec<u8>) {
        let start = output.len();
        if is_bitmap(ordinals.len(), document_count) {
            output.resize(start + count_bitmap_words(document_count) * size_of::<BitmapWord>(), 0);
            for &ordinal in ordinals {
                output[start + ordinal as usize / 8] |= 1 << (ordinal % 8);
            }
            return;
        }
        let (blocks, remainder) = ordinals.as_chunks::<BLOCK_LENGTH>();
        output.resize(start + 8 * blocks.len(), 0);
        output.extend(remainder.iter().flat_map(|ordinal| ordinal.to_le_bytes()));
        let packed_start = output.len();
        let packer = BitPacker4x::new();
        let mut last_ordinal = 0;
        for (index, block) in blocks.iter().enumerate() {
            let mut packed = [0; 4 * BLOCK_LENGTH];
            let width = packer.num_bits_sorted(last_ordinal, block);
            let length = packer.compress_sorted(last_ordinal, block, &mut packed, width);
            output.extend_from_slice(&packed[..length]);
            last_ordinal = block[BLOCK_LENGTH - 1];
            let end = [last_ordinal, (output.len() - packed_start) as u32].map(u32::to_le_bytes);
            output[start + 8 * index..][..8].copy_from_slice(end.as_flattened());
        }
    }

    /// Opens the list of `length` ordinals that `bytes` starts with.
    #[inline]
    pub fn open(bytes: &'a [u8], length: usize, document_count: u32) -> Self {
        if is_bitmap(length, document_count) {
            return Self::Bitmap(&bytes.as_chunks().0[..count_bitmap_words(document_count)]);
        }
        let (ends, rest) = bytes.split_at(8 * (length / BLOCK_LENGTH));
        let (remainder, packed) = rest.split_at(4 * (length % BLOCK_LENGTH));
        let ends = ends.as_chunks().0.as_chunks().0;
        Self::Blocks(Blocks { ends, remainder: remainder.as_chunks().0, packed })
    }

    pub fn is_bitmap(self) -> bool {
        matches!(self, Self::Bitmap(_))
    }

    pub fn decode_ordinals(self, document_count: u32) -> OrdinalSet {
        match self {
            Self::Bitmap(words) => {
                let mut bits = FixedBitSet::with_capacity(document_count as usize);
                cast_slice_mut(bits.as_mut_slice())[..words.len()].copy_from_slice(words);
                OrdinalSet::Dense(bits)
            }
            Self::Blocks(blocks) => {
                let length = blocks.ends.len() * BLOCK_LENGTH + blocks.remainder.len();
                let mut ordinals: Ordinals = smallvec![0; length];
                for (index, block) in ordinals.chunks_mut(BLOCK_LENGTH).enumerate() {
                    blocks.decode_block(index, block);
                }
                OrdinalSet::Sparse(ordinals)
            }
        }
    }

    /// Removes the ordinals of `set` that are not in the list.
    pub fn retain_members(self, set: &mut OrdinalSet) {
        match (self, &mut *set) {
            (Self::Bitmap(words), _) => set.retain_by_bitmap(words, true),
            (Self::Blocks(blocks), OrdinalSet::Sparse(ordinals)) => {
                dispatch!(Level::new(), simd => blocks.retain_members(simd, ordinals));
            }
            (Self::Blocks(_), OrdinalSet::Dense(bits)) => {
                let mut members = self.decode_ordinals(bits.len() as u32);
                members.intersect_with(set);
                *set = members;
            }
        }
    }
}

impl Blocks<'_> {
    /// Writes the block at `index` to the start of `output`. The remainder follows the last block.
    #[inline]
    fn decode_block(&self, index: usize, output: &mut [u32]) {
        let Some(&[_, end]) = self.ends.get(index) else {
            for (ordinal, &bytes) in output.iter_mut().zip(self.remainder) {
                *ordinal = u32::from_le_bytes(bytes);
            }
            return;
        };
        let previous_end = self.ends.get(index.wrapping_sub(1));
        let [previous, start] = previous_end.map_or([0; 2], |end| end.map(u32::from_le_bytes));
        let packed = &self.packed[start as usize..u32::from_le_bytes(end) as usize];
        let width = (8 * packed.len() / BLOCK_LENGTH) as u8;
        BitPacker4x::new().decompress_sorted(previous, packed, output, width);
    }

    /// Decodes only the blocks that cover one of the ascending `candidates`.
    #[inline(always)]
    fn retain_members(&self, simd: impl Simd, candidates: &mut Ordinals) {
        let ordinals = &mut candidates[..];
        let mut groups = [[0_i32; GROUP_LENGTH]; BLOCK_LENGTH / GROUP_LENGTH];
        let mut block_index = 0;
        let mut tested_count = 0;
        let mut kept_count = 0;
        while let Some(&first) = ordinals.get(tested_count) {
            let precedes = |&[last, _]: &[[u8; 4]; 2]| u32::from_le_bytes(last) < first;
            if self.ends.get(block_index).is_some_and(precedes) {
                block_index += self.ends[block_index..].partition_point(precedes);
            }
            let block: &mut [u32] = cast_slice_mut(groups.as_flattened_mut());
            if block_index == self.ends.len() {
                block.fill(i32::MAX as u32);
            }
            self.decode_block(block_index, block);
            block_index += 1;
            let last = block[BLOCK_LENGTH - 1];
            let group_ends = i32x8::load_array(simd, groups.map(|group| group[GROUP_LENGTH - 1]));
            while let Some(&ordinal) = ordinals.get(tested_count).filter(|&&next| next <= last) {
                let earlier_groups = group_ends.simd_lt(ordinal as i32).to_bitmask();
                let group = &groups[earlier_groups.trailing_ones() as usize % groups.len()];
                if i32x16::load_array_ref(simd, group).simd_eq(ordinal as i32).any_true() {
                    ordinals[kept_count] = ordinal;
                    kept_count += 1;
                }
                tested_count += 1;
            }
        }
        candidates.truncate(kept_count);
    }
}
