//! The document counts of a segment's keywords: exact for common keywords, estimated for the rest.
//!
//! They select the s-term and the pair lists. An estimate that is too high costs time, never a
//! right answer.

use sealdex_segment::format::blocks::prefetch_value;
use serde::{Deserialize, Serialize};

use super::ciphers::Keyword;
use super::exact_counts::{Estimate, ExactCounts};

/// An s-term with a lower count has no pair lists.
pub(super) const MIN_PAIRED_LIST_LENGTH: u32 = 8;
/// Bounds the encoded size of an exact count with its keyword and its rank.
const EXACT_COUNT_BYTES: usize = 19 + 4 + 3;
/// Bounds the encoded size of `min_exact_count` and of the two lengths.
const FIXED_BYTES: usize = 15;
/// A keyword's counters are all in one row of the sketch, so an estimate costs one cache miss.
const SKETCH_ROW_BYTES: usize = 32;

#[derive(Serialize, Deserialize)]
pub(super) struct KeywordCounts {
    /// The smallest count in `exact_counts`.
    min_exact_count: u32,
    /// The keywords that can be the x-term of a pair list.
    exact_counts: ExactCounts,
    /// Each byte is the largest count code of the keywords that map to it.
    sketch: Vec<[u8; SKETCH_ROW_BYTES]>,
}

/// Two rarer keywords share less than one document on average, so their list is mostly header.
pub(super) fn get_min_x_count(document_count: u32) -> u32 {
    document_count.isqrt().max(MIN_PAIRED_LIST_LENGTH)
}

impl KeywordCounts {
    /// Summarizes `keywords` and their descending `counts` in at most `max_bytes`, once encoded.
    pub fn new(
        keywords: &[Keyword],
        counts: &[u32],
        document_count: u32,
        max_bytes: usize,
    ) -> Self {
        let min_count = get_min_x_count(document_count);
        let x_term_count = counts.partition_point(|&count| count >= min_count);
        let x_counts = &counts[..x_term_count.min(max_bytes / 3 / EXACT_COUNT_BYTES)];
        let sketch_bytes = max_bytes - FIXED_BYTES - x_counts.len() * EXACT_COUNT_BYTES;
        let mut sketch = vec![[0; SKETCH_ROW_BYTES]; sketch_bytes / SKETCH_ROW_BYTES];
        for (&keyword, &count) in keywords.iter().zip(counts) {
            let (row, columns) = locate_counters(keyword, sketch.len());
            for column in columns {
                sketch[row][column] = sketch[row][column].max(encode_count(count));
            }
        }
        let estimates = (0..).zip(x_counts).map(|(rank, &count)| Estimate { count, rank });
        Self {
            min_exact_count: x_counts.last().copied().unwrap_or(u32::MAX),
            exact_counts: Vec::from_iter(keywords.iter().copied().zip(estimates)).into(),
            sketch,
        }
    }

    /// Returns the number of keywords with an exact count. They have the lowest ranks.
    pub fn count_x_terms(&self) -> usize {
        self.exact_counts.count_keywords()
    }

    /// Prefetches what `estimate_count` reads.
    #[inline]
    pub fn prefetch_count(&self, keyword: Keyword) {
        prefetch_value(&self.sketch[locate_counters(keyword, self.sketch.len()).0]);
        self.exact_counts.prefetch_count(keyword);
    }

    #[inline]
    pub fn estimate_count(&self, keyword: Keyword) -> Estimate {
        let (row, columns) = locate_counters(keyword, self.sketch.len());
        let [first, second, third] = columns.map(|column| self.sketch[row][column]);
        let upper_bound = decode_count(first.min(second).min(third));
        if upper_bound >= self.min_exact_count
            && let Some(exact) = self.exact_counts.get_count(keyword)
        {
            return exact;
        }
        Estimate { count: upper_bound.min(self.min_exact_count), rank: u32::MAX }
    }
}

#[inline]
fn locate_counters(keyword: Keyword, row_count: usize) -> (usize, [usize; 3]) {
    let row = (u64::from(keyword.0 as u32) * row_count as u64) >> 32;
    (row as usize, [32, 40, 48].map(|shift| (keyword.0 >> shift) as usize % SKETCH_ROW_BYTES))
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
