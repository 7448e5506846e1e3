//! The summary: what a client keeps in memory about a segment.
//!
//! Its keyword counts only select the s-term. A wrong count costs time, never a right answer.

use foldhash::HashMap;
use sealdex_index::format::blocks::prefetch_value;
use serde::{Deserialize, Serialize};

use super::FENCE_INTERVAL;
use super::ciphers::Keyword;
use super::id_table::LongIds;
use super::pair_rule::PairRule;
use crate::envelope::{AuthenticationError, decrypt_message, encrypt_message};
use crate::keys::{Keys, Purpose};

/// Bounds the encoded size of a long ID's ordinal and length.
pub(super) const LONG_ID_OVERHEAD_BYTES: usize = 8;
/// Bounds the encoded size of a fence.
const FENCE_BYTES: usize = 10;
/// Bounds the encoded size of an exact count and its key.
const EXACT_COUNT_BYTES: usize = 15;
/// A keyword's counters are all in one row of the sketch, so an estimate costs one cache miss.
const SKETCH_ROW_BYTES: usize = 32;

/// The fields of a summary other than keyword counts.
#[derive(Serialize, Deserialize)]
pub(super) struct Metadata {
    pub document_count: u32,
    pub slot_count: u32,
    /// The padded pair count.
    pub pair_count: u32,
    pub id_cell_bytes: usize,
    pub lookup_seed: u32,
    pub pair_rule: PairRule,
    pub fences: Vec<u64>,
    pub long_ids: LongIds,
}

pub(super) struct Summary {
    pub metadata: Metadata,
    /// The smallest count in `exact_counts`.
    min_exact_count: u32,
    /// The counts of the keywords that can be the x-term of a pair list, by `get_exact_key`.
    exact_counts: HashMap<u64, u32>,
    /// Each byte is the largest count code of the keywords that map to it.
    sketch: Vec<[u8; SKETCH_ROW_BYTES]>,
}

/// Returns the space that long IDs, exact counts and the sketch share.
fn count_shared_bytes(pair_count: u32) -> usize {
    let pair_count = pair_count as usize;
    4096 + (pair_count / 2).min(65_536 + pair_count / 32)
}

/// Returns the space for long IDs in the summary of a segment of `pair_count` padded pairs.
pub(super) fn get_long_id_allowance(pair_count: u32) -> usize {
    count_shared_bytes(pair_count) / 2
}

/// Returns the encrypted summary, whose size depends on the padded counts only. `keywords` has
/// each keyword and its count, by descending count.
pub(super) fn encrypt_summary(
    keys: &Keys,
    segment_id: &[u8; 16],
    metadata: &Metadata,
    keywords: impl Iterator<Item = (Keyword, u32)> + Clone,
) -> Vec<u8> {
    let shared_bytes = count_shared_bytes(metadata.pair_count);
    let min_count = metadata.pair_rule.get_min_x_count();
    let exact_counts: Vec<(u64, u32)> = (keywords.clone())
        .take_while(|&(_, count)| count >= min_count)
        .take(shared_bytes / 4 / EXACT_COUNT_BYTES)
        .map(|(keyword, count)| (get_exact_key(keyword), count))
        .collect();
    let mut plaintext =
        postcard::to_stdvec(&(metadata, exact_counts)).expect("a summary is serializable");
    let sketch_start = plaintext.len();
    let fence_count = metadata.slot_count.div_ceil(FENCE_INTERVAL) as usize;
    plaintext.resize(shared_bytes + fence_count * FENCE_BYTES, 0);
    let sketch = plaintext[sketch_start..].as_chunks_mut::<SKETCH_ROW_BYTES>().0;
    for (keyword, count) in keywords {
        let (row, columns) = locate_counters(keyword, sketch.len());
        for column in columns {
            sketch[row][column] = sketch[row][column].max(encode_count(count));
        }
    }
    encrypt_message(keys, Purpose::Summary, segment_id, &plaintext)
}

impl Summary {
    pub fn decrypt(
        keys: &Keys,
        segment_id: &[u8; 16],
        ciphertext: &[u8],
    ) -> Result<Self, AuthenticationError> {
        let plaintext = decrypt_message(keys, Purpose::Summary, segment_id, ciphertext)?;
        let ((metadata, exact_counts), sketch): ((Metadata, Vec<(u64, u32)>), _) =
            postcard::take_from_bytes(&plaintext).map_err(|_| AuthenticationError)?;
        Ok(Self {
            metadata,
            min_exact_count: exact_counts.last().map_or(u32::MAX, |&(_, count)| count),
            exact_counts: exact_counts.into_iter().collect(),
            sketch: sketch.as_chunks().0.to_vec(),
        })
    }

    /// Prefetches what `estimate_count` reads first.
    #[inline]
    pub fn prefetch_count(&self, keyword: Keyword) {
        prefetch_value(&self.sketch[locate_counters(keyword, self.sketch.len()).0]);
    }

    /// Returns the exact document count of a frequent `keyword`, or else an estimate.
    #[inline]
    pub fn estimate_count(&self, keyword: Keyword) -> u32 {
        let (row, columns) = locate_counters(keyword, self.sketch.len());
        let [first, second, third] = columns.map(|column| self.sketch[row][column]);
        let upper_bound = decode_count(first.min(second).min(third));
        if upper_bound < self.min_exact_count {
            return upper_bound;
        }
        self.exact_counts.get(&get_exact_key(keyword)).copied().unwrap_or(self.min_exact_count - 1)
    }
}

fn get_exact_key(keyword: Keyword) -> u64 {
    (keyword.0 >> 64) as u64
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
