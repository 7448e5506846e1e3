//! The approximate count and one document of each keyword that is not resident.
//!
//! The counts select the s-term, and the documents show without a scan that a keyword is in use. A
//! keyword can collide with another's fingerprint, so neither decides a match.

use bytes::Bytes;

use super::field::KeywordList;
use crate::keys::KeywordDigest;

const ORDINAL_BITS: u32 = 23;
const FINGERPRINT_SHIFT: u32 = ORDINAL_BITS + u8::BITS;

/// Ascending 64-bit entries: a fingerprint, above a count code, above an ordinal.
pub(super) struct KeywordSamples(Bytes);

pub(super) struct Sample {
    pub count: u32,
    pub ordinal: u32,
}

fn get_fingerprint(keyword: KeywordDigest) -> u64 {
    keyword.to_integer() as u64 >> FINGERPRINT_SHIFT
}

impl KeywordSamples {
    pub fn encode<'a>(lists: impl Iterator<Item = KeywordList<'a>>) -> Vec<u8> {
        let mut entries = Vec::from_iter(lists.map(|list| {
            let count_code = u64::from(encode_count(list.ordinals.len() as u32));
            get_fingerprint(list.digest) << FINGERPRINT_SHIFT
                | count_code << ORDINAL_BITS
                | u64::from(list.ordinals[0])
        }));
        entries.sort_unstable();
        entries.into_iter().flat_map(u64::to_le_bytes).collect()
    }

    /// Returns `None` if there are no keywords.
    pub fn open(entries: Bytes) -> Option<Self> {
        (!entries.is_empty()).then_some(Self(entries))
    }

    pub fn find_sample(&self, keyword: KeywordDigest) -> Option<Sample> {
        let entries = self.0.as_chunks().0;
        let get_entry = |index: usize| u64::from_le_bytes(entries[index]);
        let get_distance = |index| {
            get_fingerprint(keyword) as i64 - (get_entry(index) >> FINGERPRINT_SHIFT) as i64
        };
        // Fingerprints are uniform, so each interpolation leaves the square root of the error.
        let mut index = 0;
        for _ in 0..3 {
            let step =
                (get_distance(index) * entries.len() as i64) >> (u64::BITS - FINGERPRINT_SHIFT);
            index = index.saturating_add_signed(step as isize).min(entries.len() - 1);
        }
        while index > 0 && get_distance(index) < 0 {
            index -= 1;
        }
        while index + 1 < entries.len() && get_distance(index) > 0 {
            index += 1;
        }
        let entry = get_entry(index);
        (get_distance(index) == 0).then(|| Sample {
            count: decode_count((entry >> ORDINAL_BITS) as u8),
            ordinal: entry as u32 % (1 << ORDINAL_BITS),
        })
    }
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
