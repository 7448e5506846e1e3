//! Upper bounds on the counts of the keywords that are not resident.
//!
//! They select the s-term. An estimate that is too high costs time, never a right answer.

use bytes::Bytes;

use crate::keys::KeywordDigest;

/// A keyword's counters are all in one row, so an estimate costs one cache miss.
const ROW_BYTES: usize = 32;
const BYTES_PER_KEYWORD: usize = 3;

/// Each byte is the largest count code of the keywords that map to it.
pub(super) struct CountSketch(Bytes);

impl CountSketch {
    pub fn encode(counts: impl ExactSizeIterator<Item = (KeywordDigest, u32)>) -> Vec<u8> {
        let mut counters = vec![0; (counts.len() * BYTES_PER_KEYWORD).next_multiple_of(ROW_BYTES)];
        for (keyword, count) in counts {
            for index in locate_counters(keyword, counters.len()) {
                counters[index] = encode_count(count).max(counters[index]);
            }
        }
        counters
    }

    /// Returns `None` for the sketch of no keywords.
    pub fn open(counters: Bytes) -> Option<Self> {
        (!counters.is_empty()).then_some(Self(counters))
    }

    #[inline]
    pub fn estimate_count(&self, keyword: KeywordDigest) -> u32 {
        let [first, second, third] =
            locate_counters(keyword, self.0.len()).map(|index| self.0[index]);
        decode_count(first.min(second).min(third))
    }
}

#[inline]
fn locate_counters(keyword: KeywordDigest, counter_count: usize) -> [usize; 3] {
    let row_start = keyword.select_index(counter_count / ROW_BYTES) * ROW_BYTES;
    [4, 5, 6].map(|byte_index| row_start + usize::from(keyword.0[byte_index]) % ROW_BYTES)
}

/// Rounds `count` up to an 8-bit floating-point number with 3 fraction bits.
fn encode_count(count: u32) -> u8 {
    let shift = (count | 8).ilog2() - 3;
    (8 * shift + count.div_ceil(1 << shift)) as u8
}

#[inline]
fn decode_count(code: u8) -> u32 {
    let shift = (u32::from(code) / 8).saturating_sub(1);
    (u32::from(code) - 8 * shift) << shift
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_code_is_an_upper_bound_within_one_eighth() {
        for count in (0..5000).chain([(1 << 23) - 1, 1 << 23]) {
            let decoded = decode_count(encode_count(count));
            assert!((count..=count + count / 8).contains(&decoded), "{count} became {decoded}");
        }
    }
}
