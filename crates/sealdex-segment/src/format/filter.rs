//! Intersects pair lists as bitmaps over the positions of one posting list.
//!
//! A server runs it to select postings, and a client repeats it on the lists in the reply.

use bytemuck::{cast_slice, cast_slice_mut};

use super::cipher::{PublicHash, xor_keystream};
use super::list::get_mask_input;
use super::matrix::{FOLD_COUNT, MAX_CHUNK_BYTES, Matrix};
use super::positions::PairListCodec;

/// The vectors are buffers that are reused between scans.
#[derive(Default)]
pub struct PositionFilter {
    survivors: Vec<u128>,
    /// The union of the lists of the current clause.
    clause: Vec<u128>,
    complement: Vec<u128>,
}

impl PositionFilter {
    /// Starts with every position of a list of `list_length` postings.
    #[inline]
    pub fn begin_scan(&mut self, list_length: u32) {
        let word_count = (list_length / u128::BITS) as usize + 1;
        self.survivors.clear();
        self.survivors.resize(word_count - 1, u128::MAX);
        self.survivors.push((1 << (list_length % u128::BITS)) - 1);
        self.clause.clear();
        self.clause.resize(word_count, 0);
    }

    /// Adds the pair list that `encoded` starts with to the current clause. Returns whether its
    /// encoding is valid.
    #[inline]
    #[must_use]
    pub fn add_list(&mut self, codec: PairListCodec, encoded: &[u8]) -> bool {
        if !codec.is_complement {
            return codec.positions.add_to_bitmap(encoded, &mut self.clause);
        }
        self.complement.clear();
        self.complement.resize(self.clause.len(), 0);
        let is_valid = codec.positions.add_to_bitmap(encoded, &mut self.complement);
        self.clause.iter_mut().zip(&self.complement).for_each(|(word, missing)| *word |= !missing);
        is_valid
    }

    /// Adds the column `masked` of `matrix` to the current clause. `pair_token` unmasks it.
    #[inline]
    pub fn add_column(
        &mut self,
        hash: &PublicHash,
        matrix: Matrix,
        pair_token: u128,
        masked: &[u8],
    ) {
        let length = masked.len();
        let mut blocks = [0; MAX_CHUNK_BYTES / 16 + 1];
        let masks = &mut blocks[..length.div_ceil(16)];
        hash.hash_blocks(masks, |index| get_mask_input(pair_token, index));
        let bytes: &mut [u8] = cast_slice_mut(&mut blocks);
        xor_keystream(bytes, masked);
        if matrix.is_folded {
            (1..FOLD_COUNT).for_each(|fold| bytes.copy_within(..length, fold * length));
        }
        self.clause.iter_mut().zip(blocks).for_each(|(word, bits)| *word |= bits);
    }

    /// Keeps the positions that are in the current clause, or if it `is_excluded` those that are not.
    #[inline]
    pub fn end_clause(&mut self, is_excluded: bool) {
        let inversion = if is_excluded { u64::MAX } else { 0 };
        let clause: &mut [u64] = cast_slice_mut(&mut self.clause);
        for (word, bits) in cast_slice_mut::<_, u64>(&mut self.survivors).iter_mut().zip(clause) {
            *word &= std::mem::take(bits) ^ inversion;
        }
    }

    /// Appends the remaining positions to `positions`, ascending.
    #[inline(never)]
    pub fn append_survivors(&self, positions: &mut Vec<u32>) {
        /// The number of set bits is unpredictable, so this many are extracted without a branch.
        const GROUP_BITS: usize = 4;
        const WORD_BITS: usize = u64::BITS as usize;
        let mut buffer = [0; 2 * WORD_BITS];
        let mut count = 0;
        for (index, mut word) in cast_slice::<_, u64>(&self.survivors).iter().copied().enumerate() {
            loop {
                for _ in 0..GROUP_BITS {
                    buffer[count % (2 * WORD_BITS)] =
                        (WORD_BITS * index) as u32 + (word | 1 << 63).trailing_zeros();
                    count += usize::from(word != 0);
                    word &= word.wrapping_sub(1);
                }
                if word == 0 {
                    break;
                }
            }
            if count >= WORD_BITS {
                positions.extend_from_slice(&buffer[..std::mem::take(&mut count)]);
            }
        }
        positions.extend_from_slice(&buffer[..count]);
    }
}
