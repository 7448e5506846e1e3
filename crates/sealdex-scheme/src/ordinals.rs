//! Sets of the ordinals of one run. A typical search has a few in each run, and allocates nothing.

use bytemuck::{cast_slice, cast_slice_mut};
use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u32x16};
use fixedbitset::{Block, FixedBitSet};
use rayon::iter::Either;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// From one document in this many, filling a bitmap takes less time than sorting the ordinals.
const MAX_DOCUMENTS_PER_DENSE_ORDINAL: usize = 128;
const MIN_DENSE_ORDINALS: usize = 32;

/// A sequence of ordinals. A short one needs no allocation.
pub type Ordinals = SmallVec<[u32; 8]>;

/// The bits of 32 consecutive ordinals, in little-endian order and at any alignment.
pub(crate) type BitmapWord = [u8; 4];

/// Some documents of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OrdinalSet {
    /// Strictly ascending.
    Sparse(Ordinals),
    /// One bit for each document of the run.
    Dense(FixedBitSet),
}

/// Collects ordinals in any order, with repeats.
pub struct OrdinalUnion {
    document_count: u32,
    /// If it is sparse, it is not sorted yet.
    set: OrdinalSet,
}

impl Default for OrdinalSet {
    fn default() -> Self {
        Self::Sparse(Ordinals::new())
    }
}

impl OrdinalSet {
    pub fn from_ordinals(ordinals: &[u32], document_count: u32) -> Self {
        let mut union = OrdinalUnion::new(document_count);
        union.add_ordinals(ordinals);
        union.into_set()
    }

    pub fn from_union<S: std::borrow::Borrow<Self>>(
        sets: impl IntoIterator<Item = S>,
        document_count: u32,
    ) -> Self {
        let mut union = OrdinalUnion::new(document_count);
        sets.into_iter().for_each(|set| union.add_set(set.borrow()));
        union.into_set()
    }

    pub fn from_all_documents(document_count: u32) -> Self {
        let mut bits = FixedBitSet::with_capacity(document_count as usize);
        bits.insert_range(..);
        Self::Dense(bits)
    }

    pub fn count_ordinals(&self) -> usize {
        match self {
            Self::Sparse(ordinals) => ordinals.len(),
            Self::Dense(bits) => dispatch!(Level::new(), _ => count_set_bits(bits.as_slice())),
        }
    }

    /// Whether the set is sparse, with fewer than `count` ordinals.
    #[inline]
    pub fn is_smaller_than(&self, count: usize) -> bool {
        matches!(self, Self::Sparse(ordinals) if ordinals.len() < count)
    }

    pub fn is_empty(&self) -> bool {
        match self {
            Self::Sparse(ordinals) => ordinals.is_empty(),
            Self::Dense(bits) => bits.is_clear(),
        }
    }

    pub fn count_heap_bytes(&self) -> usize {
        match self {
            Self::Sparse(ordinals) => usize::from(ordinals.spilled()) * ordinals.capacity() * 4,
            Self::Dense(bits) => bits.len() / 8,
        }
    }

    #[inline]
    pub fn contains(&self, ordinal: u32) -> bool {
        match self {
            Self::Sparse(ordinals) => ordinals.binary_search(&ordinal).is_ok(),
            Self::Dense(bits) => bits.contains(ordinal as usize),
        }
    }

    /// Iterates over the ordinals from `start`, in ascending order.
    pub fn iter_from(&self, start: u32) -> impl Iterator<Item = u32> {
        match self {
            Self::Sparse(ordinals) => {
                let skipped_count = ordinals.partition_point(|&ordinal| ordinal < start);
                Either::Left(ordinals[skipped_count..].iter().copied())
            }
            Self::Dense(bits) => {
                let blocks = bits.as_slice();
                let mut index = (start / Block::BITS) as usize;
                let mut block =
                    blocks.get(index).unwrap_or(&0) & Block::MAX << (start % Block::BITS);
                Either::Right(std::iter::from_fn(move || {
                    while block == 0 {
                        index += 1;
                        block = *blocks.get(index)?;
                    }
                    let bit = block.trailing_zeros();
                    block &= block - 1;
                    Some(index as u32 * Block::BITS + bit)
                }))
            }
        }
    }

    /// Appends the ordinals from `start` to `output`, until that has at least `min_length`. Returns
    /// the next start, unless it has reached the end.
    pub fn copy_ordinals(
        &self,
        start: u32,
        min_length: usize,
        output: &mut Vec<u32>,
    ) -> Option<u32> {
        match self {
            Self::Sparse(ordinals) => {
                let later = &ordinals[ordinals.partition_point(|&ordinal| ordinal < start)..];
                let count = later.len().min(min_length.saturating_sub(output.len()));
                output.extend_from_slice(&later[..count]);
                later.get(count).copied()
            }
            Self::Dense(bits) => {
                dispatch!(Level::new(), _ => copy_set_bits(bits.as_slice(), start, min_length, output))
            }
        }
    }

    /// Keeps the ordinals that satisfy `is_kept`, without a branch on it.
    #[inline(always)]
    pub fn retain_ordinals(&mut self, mut is_kept: impl FnMut(u32) -> bool) {
        match self {
            Self::Sparse(ordinals) => {
                let values = &mut ordinals[..];
                let mut kept_count = 0;
                for start in (0..values.len()).step_by(u64::BITS as usize) {
                    let end = values.len().min(start + u64::BITS as usize);
                    // A store whose address depends on a test would keep the next test's cache miss from
                    // overlapping with it (`journal/decisions/index/resident-lists.md`).
                    let mut kept = 0;
                    for (bit, &ordinal) in values[start..end].iter().enumerate() {
                        kept |= u64::from(is_kept(ordinal)) << bit;
                    }
                    while kept != 0 {
                        values[kept_count] = values[start + kept.trailing_zeros() as usize];
                        kept_count += 1;
                        kept &= kept - 1;
                    }
                }
                ordinals.truncate(kept_count);
            }
            Self::Dense(bits) => {
                for (index, block) in (0..).zip(bits.as_mut_slice()) {
                    let mut untested = *block;
                    let mut kept = 0;
                    while untested != 0 {
                        let bit = untested.trailing_zeros();
                        kept |= Block::from(is_kept(index * Block::BITS + bit)) << bit;
                        untested &= untested - 1;
                    }
                    *block = kept;
                }
            }
        }
    }

    /// Keeps the ordinals that are in `other`.
    pub fn intersect_with(&mut self, other: &Self) {
        match (&mut *self, other) {
            (_, Self::Dense(bits)) => self.retain_by_bitmap(cast_slice(bits.as_slice()), true),
            (Self::Dense(_), Self::Sparse(_)) => {
                let dense = std::mem::replace(self, other.clone());
                self.intersect_with(&dense);
            }
            (Self::Sparse(_), _) => self.retain_by_membership(other, true),
        }
    }

    /// Removes the ordinals that are in `other`.
    pub fn remove_set(&mut self, other: &Self) {
        match (self, other) {
            (_, Self::Sparse(ordinals)) if ordinals.is_empty() => {}
            (set, Self::Dense(bits)) => set.remove_bits(bits),
            (Self::Dense(bits), Self::Sparse(ordinals)) => {
                ordinals.iter().for_each(|&ordinal| bits.remove(ordinal as usize));
            }
            (set, _) => set.retain_by_membership(other, false),
        }
    }

    /// Keeps the ordinals for which being in `other` equals `is_member`.
    fn retain_by_membership(&mut self, other: &Self, is_member: bool) {
        match other {
            Self::Sparse(ordinals) if !self.is_smaller_than(ordinals.len()) => {
                let mut later = ordinals.iter().copied();
                let mut next = later.next().unwrap_or(u32::MAX);
                self.retain_ordinals(|ordinal| {
                    while next < ordinal {
                        next = later.next().unwrap_or(u32::MAX);
                    }
                    (next == ordinal) == is_member
                });
            }
            _ => self.retain_ordinals(|ordinal| other.contains(ordinal) == is_member),
        }
    }

    /// Removes the ordinals whose bits are set in `removed`.
    #[inline]
    pub fn remove_bits(&mut self, removed: &FixedBitSet) {
        self.retain_by_bitmap(cast_slice(removed.as_slice()), false);
    }

    /// Keeps the ordinals whose bit in `bitmap` equals `is_set`. The bits after its end are 0.
    pub(crate) fn retain_by_bitmap(&mut self, bitmap: &[BitmapWord], is_set: bool) {
        let inversion = if is_set { 0 } else { u32::MAX };
        match self {
            Self::Sparse(ordinals) => {
                dispatch!(Level::new(), simd => filter_ordinals(simd, ordinals, bitmap, inversion));
            }
            Self::Dense(bits) => {
                let words = cast_slice_mut(bits.as_mut_slice());
                dispatch!(Level::new(), _ => filter_words(words, bitmap, inversion));
            }
        }
    }
}

#[inline(always)]
fn count_set_bits(blocks: &[Block]) -> usize {
    blocks.iter().fold(0, |sum, block| sum + block.count_ones() as usize)
}

#[inline(always)]
fn copy_set_bits(
    blocks: &[Block],
    start: u32,
    min_length: usize,
    output: &mut Vec<u32>,
) -> Option<u32> {
    /// The bits of a block are written this many at a time, so that few branches depend on their number.
    const GROUP_LENGTH: usize = 4;
    let mut length = output.len();
    let mut mask = Block::MAX << (start % Block::BITS);
    let mut later = (start / Block::BITS..).zip(blocks.get((start / Block::BITS) as usize..)?);
    while length < min_length
        && let Some((index, &block)) = later.next()
    {
        if output.len() < length + Block::BITS as usize {
            output.resize(2 * length + Block::BITS as usize, 0);
        }
        let mut block = block & std::mem::replace(&mut mask, Block::MAX);
        let groups = output[length..][..Block::BITS as usize].as_chunks_mut::<GROUP_LENGTH>().0;
        length += block.count_ones() as usize;
        for group in groups {
            for ordinal in group {
                *ordinal = index * Block::BITS + block.trailing_zeros();
                block &= block.wrapping_sub(1);
            }
            if block == 0 {
                break;
            }
        }
    }
    output.truncate(length);
    later.next().map(|(index, _)| start.max(index * Block::BITS))
}

#[inline(always)]
fn filter_words(words: &mut [u32], bitmap: &[BitmapWord], inversion: u32) {
    let (covered, rest) = words.split_at_mut(bitmap.len().min(words.len()));
    for (word, &mask) in covered.iter_mut().zip(bitmap) {
        *word &= u32::from_le_bytes(mask) ^ inversion;
    }
    rest.iter_mut().for_each(|word| *word &= inversion);
}

#[inline(always)]
fn filter_ordinals(
    simd: impl Simd,
    ordinals: &mut Ordinals,
    bitmap: &[BitmapWord],
    inversion: u32,
) {
    const LANES: usize = 16;
    /// All words of this many ordinals are loaded first, so that their cache misses overlap.
    const CHUNK_LENGTH: usize = 16 * LANES;
    let load_word = |ordinal: u32| {
        bitmap.get((ordinal / u32::BITS) as usize).map_or(0, |&word| u32::from_le_bytes(word))
    };
    let values = &mut ordinals[..];
    let vector_end = values.len() - values.len() % LANES;
    let mut kept_count = 0;
    for start in (0..vector_end).step_by(CHUNK_LENGTH) {
        let end = vector_end.min(start + CHUNK_LENGTH);
        let mut words = [0; CHUNK_LENGTH];
        for (word, &ordinal) in words.iter_mut().zip(&values[start..end]) {
            *word = load_word(ordinal);
        }
        for (offset, words) in (start..end).step_by(LANES).zip(words.as_chunks::<LANES>().0) {
            let lanes = u32x16::from_slice(simd, &values[offset..][..LANES]);
            let bits =
                (u32x16::load_array_ref(simd, words) ^ inversion) >> (lanes & (u32::BITS - 1));
            let is_kept = (bits & 1).simd_eq(1);
            lanes.compress(is_kept).store_slice(&mut values[kept_count..][..LANES]);
            kept_count += is_kept.to_bitmask().count_ones() as usize;
        }
    }
    for index in vector_end..values.len() {
        let ordinal = values[index];
        if (load_word(ordinal) ^ inversion) >> (ordinal % u32::BITS) & 1 == 1 {
            values[kept_count] = ordinal;
            kept_count += 1;
        }
    }
    ordinals.truncate(kept_count);
}

impl OrdinalUnion {
    pub fn new(document_count: u32) -> Self {
        Self { document_count, set: OrdinalSet::default() }
    }

    pub fn add_ordinals(&mut self, added: &[u32]) {
        let min_dense_count = self.document_count as usize / MAX_DOCUMENTS_PER_DENSE_ORDINAL;
        if let OrdinalSet::Sparse(ordinals) = &mut self.set
            && ordinals.len() + added.len() < min_dense_count.max(MIN_DENSE_ORDINALS)
        {
            return ordinals.extend_from_slice(added);
        }
        let bits = self.make_dense();
        added.iter().for_each(|&ordinal| bits.insert(ordinal as usize));
    }

    pub fn add_set(&mut self, added: &OrdinalSet) {
        match added {
            OrdinalSet::Sparse(ordinals) => self.add_ordinals(ordinals),
            OrdinalSet::Dense(bits) => self.make_dense().union_with(bits),
        }
    }

    pub fn into_set(mut self) -> OrdinalSet {
        if let OrdinalSet::Sparse(ordinals) = &mut self.set {
            ordinals.sort_unstable();
            ordinals.dedup();
        }
        self.set
    }

    fn make_dense(&mut self) -> &mut FixedBitSet {
        if let OrdinalSet::Sparse(ordinals) = &self.set {
            let mut bits = FixedBitSet::with_capacity(self.document_count as usize);
            bits.extend(ordinals.iter().map(|&ordinal| ordinal as usize));
            self.set = OrdinalSet::Dense(bits);
        }
        let OrdinalSet::Dense(bits) = &mut self.set else { unreachable!("the set was converted") };
        bits
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn operations_on_sparse_and_dense_sets_equal_the_model() {
        const DOCUMENT_COUNT: u32 = 39_999;
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let [(left, left_model), (right, right_model)] = [(); 2].map(|()| {
                let count = rng
                    .random_range(0..2 * DOCUMENT_COUNT as usize / MAX_DOCUMENTS_PER_DENSE_ORDINAL);
                let start = rng.random_range(DOCUMENT_COUNT - 3000..DOCUMENT_COUNT - 500);
                let ordinals =
                    Vec::from_iter((0..count).map(|_| rng.random_range(start..DOCUMENT_COUNT)));
                (
                    OrdinalSet::from_ordinals(&ordinals, DOCUMENT_COUNT),
                    BTreeSet::from_iter(ordinals),
                )
            });
            let mut difference = left.clone();
            difference.remove_set(&right);
            let mut intersection = left.clone();
            intersection.intersect_with(&right);
            let start = rng.random_range(DOCUMENT_COUNT - 3000..DOCUMENT_COUNT + 100);
            for (actual, expected) in [
                (difference, &left_model - &right_model),
                (intersection, &left_model & &right_model),
                (
                    OrdinalSet::from_union([&left, &right], DOCUMENT_COUNT),
                    &left_model | &right_model,
                ),
                (OrdinalSet::from_all_documents(DOCUMENT_COUNT), (0..DOCUMENT_COUNT).collect()),
            ] {
                assert_eq!(actual.count_ordinals(), expected.len());
                assert_eq!(actual.is_empty(), expected.is_empty());
                assert!(actual.iter_from(0).eq(expected.iter().copied()));
                assert!(actual.iter_from(start).eq(expected.range(start..).copied()));
                let (mut copied, mut next_start) = (Vec::new(), Some(start));
                while let Some(start) = next_start {
                    next_start = actual.copy_ordinals(start, copied.len() + 100, &mut copied);
                }
                assert!(copied.iter().eq(expected.range(start..)));
            }
        }
    }
}
