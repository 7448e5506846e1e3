//! How the cross-tag table stores a keyword-document pair.
//!
//! A secret permutation maps the pair of a keyword's number and an ordinal to a bucket and a short
//! *entry*. No two pairs have both in common, so a lookup is exact. An entry that finds its bucket
//! full goes to the *overflow list*, which clients hold.

use bytemuck::cast_slice;
use sealdex_segment::format::bits::read_word;
use sealdex_segment::format::blocks::PAYLOAD_BYTES;
use sealdex_segment::format::cipher::{BATCH_BLOCKS, BlockCipher, xor_keystream};
use sealdex_segment::format::cross_tags::BUCKET_BYTES;
use serde::{Deserialize, Serialize};

use super::scratch::with_scratch_blocks;

/// The more pairs share a bucket, the less a repeated address shows that two probes test the same
/// pair (`journal/decisions/index/cross-tag-buckets.md`). With this mean, under 1% of 20-bit entries overflow.
pub(super) const MEAN_BUCKET_PAIRS: u32 = 14;
/// The size of the table for each pair, rounded up.
pub(super) const BYTES_PER_PAIR: usize = PAYLOAD_BYTES.div_ceil(MEAN_BUCKET_PAIRS as usize);
const FEISTEL_ROUNDS: u32 = 6;
/// The least `max_entry`. With few entry values, the permutation keeps differences between ordinals
/// in their addresses, and a stored keyword repeats an address less often than an absent one.
const MIN_ENTRY_RANGE: u64 = (1 << 18) - 1;
const BUCKET_PAD_BLOCKS: usize = BUCKET_BYTES.div_ceil(size_of::<u128>());

/// The entries of a bucket, then 8 bytes that let each entry be accessed as a word.
pub(super) type Bucket = [u8; PAYLOAD_BYTES];

/// Where and as what a pair is stored.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct CrossTag {
    pub bucket_index: u32,
    /// Not 0, which marks an unused entry.
    pub entry: u32,
}

impl CrossTag {
    /// Returns the form in the overflow list, which has the same order.
    pub fn encode(self) -> [u8; 8] {
        (u64::from(self.bucket_index) << u32::BITS | u64::from(self.entry)).to_be_bytes()
    }
}

/// The dimensions of the cross-tag table. Servers see only `bucket_count`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct TableShape {
    pub bucket_count: u32,
    document_count: u32,
    max_entry: u32,
}

impl TableShape {
    pub fn new(padded_pair_count: u32, keyword_count: u32, document_count: u32) -> Self {
        let bucket_count = padded_pair_count.div_ceil(MEAN_BUCKET_PAIRS);
        let domain_size = u64::from(keyword_count) * u64::from(document_count);
        let max_entry = domain_size.div_ceil(bucket_count.into()).max(MIN_ENTRY_RANGE) as u32;
        Self { bucket_count, document_count, max_entry }
    }

    /// Sets `cross_tags` to those of `pairs`, each a keyword's number and an ordinal.
    #[inline]
    pub fn derive_cross_tags(
        &self,
        cipher: &BlockCipher,
        pairs: impl Iterator<Item = (u32, u32)>,
        cross_tags: &mut [CrossTag],
    ) {
        for (cross_tag, (number, ordinal)) in cross_tags.iter_mut().zip(pairs) {
            let pair = u64::from(number) * u64::from(self.document_count) + u64::from(ordinal);
            cross_tag.bucket_index = (pair % u64::from(self.bucket_count)) as u32;
            cross_tag.entry = (pair / u64::from(self.bucket_count)) as u32;
        }
        cross_tags.chunks_mut(4 * BATCH_BLOCKS).for_each(|batch| self.permute_pairs(cipher, batch));
    }

    /// A Feistel network whose halves are added to modulo their own sizes.
    fn permute_pairs(&self, cipher: &BlockCipher, pairs: &mut [CrossTag]) {
        let add_block = |half: u32, block: u128, size: u32| {
            let sum = half + scale_block(block, size);
            sum.checked_sub(size).unwrap_or(sum)
        };
        let encode_input = |round: u32, half: u32| bytemuck::cast([half, round, 0, 0]);
        with_scratch_blocks(pairs.len(), |blocks| {
            for round in (0..FEISTEL_ROUNDS).step_by(2) {
                for (block, pair) in blocks.iter_mut().zip(&*pairs) {
                    *block = encode_input(round, pair.bucket_index);
                }
                cipher.encrypt_blocks(blocks);
                for (block, pair) in blocks.iter_mut().zip(&mut *pairs) {
                    pair.entry = add_block(pair.entry, *block, self.max_entry);
                    *block = encode_input(round + 1, pair.entry);
                }
                cipher.encrypt_blocks(blocks);
                for (&block, pair) in blocks.iter().zip(&mut *pairs) {
                    pair.bucket_index = add_block(pair.bucket_index, block, self.bucket_count);
                }
            }
        });
        pairs.iter_mut().for_each(|pair| pair.entry += 1);
    }

    #[inline]
    fn count_entry_bits(&self) -> usize {
        self.max_entry.ilog2() as usize + 1
    }

    /// Stores `entry` at `entry_index` of `bucket`. Returns `false` if the bucket has no such index.
    #[inline]
    pub fn store_entry(&self, bucket: &mut Bucket, entry_index: usize, entry: u32) -> bool {
        let start = entry_index * self.count_entry_bits();
        let fits = start + self.count_entry_bits() <= 8 * BUCKET_BYTES;
        if fits {
            let word = read_word(bucket, start / 8) | u64::from(entry) << (start % 8);
            bucket[start / 8..][..8].copy_from_slice(&word.to_le_bytes());
        }
        fits
    }

    /// Returns whether `bucket` has `entry`, or `None` if only the overflow list can tell.
    #[inline]
    pub fn find_entry(&self, bucket: &Bucket, entry: u32) -> Option<bool> {
        let entry_bits = self.count_entry_bits();
        let mut is_found = false;
        let mut stored = 0;
        let mut start = 0;
        while start + entry_bits <= 8 * BUCKET_BYTES {
            stored = (read_word(bucket, start / 8) >> (start % 8)) as u32 & ((1 << entry_bits) - 1);
            is_found |= stored == entry;
            start += entry_bits;
        }
        (is_found | (stored == 0)).then_some(is_found)
    }
}

/// Returns a value below `bound` for a pseudorandom `block`.
#[inline(always)]
pub(super) fn scale_block(block: u128, bound: u32) -> u32 {
    ((u128::from(block as u64) * u128::from(bound)) >> u64::BITS) as u32
}

/// Encrypts or decrypts `buckets`, which have `bucket_indexes`.
#[inline]
pub(super) fn apply_bucket_pads(
    cipher: &BlockCipher,
    bucket_indexes: impl Iterator<Item = u32>,
    buckets: &mut [Bucket],
) {
    with_scratch_blocks(buckets.len() * BUCKET_PAD_BLOCKS, |blocks| {
        for (pad, bucket_index) in
            blocks.as_chunks_mut::<BUCKET_PAD_BLOCKS>().0.iter_mut().zip(bucket_indexes)
        {
            *pad = std::array::from_fn(|index| bytemuck::cast([index as u32, bucket_index, 0, 0]));
        }
        cipher.encrypt_blocks(blocks);
        for (bucket, pad) in buckets.iter_mut().zip(blocks.as_chunks::<BUCKET_PAD_BLOCKS>().0) {
            xor_keystream(&mut bucket[..BUCKET_BYTES], cast_slice(pad));
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distinct_pairs_have_distinct_cross_tags_within_the_table() {
        let cipher = BlockCipher::new(&[7; 16]);
        for (pair_count, keyword_count, document_count) in
            [(256, 1, 1), (4096, 333, 101), (14, 601, 443), (28, 601, 887)]
        {
            let shape = TableShape::new(pair_count, keyword_count, document_count);
            let mut cross_tags =
                vec![CrossTag::default(); (keyword_count * document_count) as usize];
            let pairs = (0..).map(|pair| (pair / document_count, pair % document_count));
            shape.derive_cross_tags(&cipher, pairs, &mut cross_tags);
            cross_tags.sort_unstable();
            assert!(cross_tags.is_sorted_by(|left, right| left < right));
            for CrossTag { bucket_index, entry } in cross_tags {
                assert!(
                    bucket_index < shape.bucket_count && (1..=shape.max_entry).contains(&entry)
                );
            }
        }
    }
}
