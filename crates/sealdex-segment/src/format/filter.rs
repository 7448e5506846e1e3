//! Intersects filter columns, which are bitmaps over the positions of one posting list.
//!
//! A server runs it to select postings, and a client repeats it on the chunks in the reply.

use bytemuck::{cast_slice, cast_slice_mut};

use super::cipher::{PublicHash, xor_keystream};
use super::list::{ListShape, get_mask_input};
use super::wire::Selector;

/// The vectors are buffers that are reused between scans.
#[derive(Default)]
pub struct PositionFilter {
    mask_inputs: Vec<u128>,
    /// The unmasked column of each selector.
    columns: Vec<u128>,
    survivors: Vec<u128>,
}

impl PositionFilter {
    /// Appends the ascending positions that are in a column of each clause of `selectors`. `chunks`
    /// has the masked chunk of each selector.
    #[inline]
    pub fn append_survivors(
        &mut self,
        hash: &PublicHash,
        shape: ListShape,
        selectors: impl ExactSizeIterator<Item = Selector> + Clone,
        chunks: &[u8],
        positions: &mut Vec<u32>,
    ) {
        if selectors.len() == 0 {
            return positions.extend(0..shape.length);
        }
        let block_count = shape.length.div_ceil(u128::BITS) as usize;
        self.mask_inputs.clear();
        for Selector { token, .. } in selectors.clone() {
            self.mask_inputs.extend((0..block_count).map(|index| get_mask_input(token, index)));
        }
        hash.hash_inputs(&self.mask_inputs, &mut self.columns);
        self.survivors.clear();
        self.survivors.resize(block_count - 1, u128::MAX);
        self.survivors.push(u128::MAX >> (shape.length.wrapping_neg() % u128::BITS));

        let mut clause: &mut [u128] = &mut [];
        let chunks = chunks.chunks(shape.count_chunk_bytes());
        for ((selector, chunk), column) in
            selectors.zip(chunks).zip(self.columns.chunks_mut(block_count))
        {
            xor_keystream(cast_slice_mut(column), &chunk[shape.locate_column(selector.column).1]);
            if selector.is_alternative {
                clause.iter_mut().zip(column).for_each(|(block, bits)| *block |= *bits);
            } else {
                self.survivors.iter_mut().zip(clause).for_each(|(block, bits)| *block &= *bits);
                clause = column;
            }
        }
        self.survivors.iter_mut().zip(clause).for_each(|(block, bits)| *block &= *bits);
        append_set_bits(cast_slice(&self.survivors), positions);
    }
}

/// Appends the index of each set bit of `words` to `positions`.
#[inline(never)]
fn append_set_bits(words: &[u64], positions: &mut Vec<u32>) {
    /// The number of set bits is unpredictable, so this many are extracted without a branch.
    const GROUP_BITS: usize = 4;
    const WORD_BITS: usize = u64::BITS as usize;
    let mut buffer = [0; 2 * WORD_BITS];
    let mut count = 0;
    for (index, mut word) in words.iter().copied().enumerate() {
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
