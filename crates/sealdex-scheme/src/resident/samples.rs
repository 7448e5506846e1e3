//! The number, the approximate count and one document of each keyword that is not resident.
//!
//! The counts select the s-term, the documents show without a scan that a keyword is in use, and
//! the numbers stand for the keywords in cross-tags.

use bytes::Bytes;
use sealdex_segment::format::bits::decode_integer;

use super::field::KeywordList;
use crate::keys::KeywordDigest;

/// An entry is a 65-bit fingerprint, above a count code, above an ordinal.
pub(super) const ENTRY_BYTES: usize = 12;
const ORDINAL_BITS: u32 = 23;
const FINGERPRINT_SHIFT: u32 = ORDINAL_BITS + u8::BITS;
/// A lookup compares this many fingerprints, and so finds a wrong entry with probability 2^-62.
const MEAN_GROUP_ENTRIES: usize = 8;

/// A hash table. A keyword's digest selects a group of adjacent entries.
pub(super) struct KeywordSamples {
    entries: Bytes,
    /// The index of each group's first entry, then the number of entries.
    group_starts: Bytes,
}

pub(super) struct Sample {
    /// The index of the entry.
    pub number: u32,
    pub count: u32,
    pub ordinal: u32,
}

/// Its bits are independent of those that select the group.
fn get_fingerprint(keyword: KeywordDigest) -> u128 {
    keyword.to_integer() >> (u128::BITS + FINGERPRINT_SHIFT - 8 * ENTRY_BYTES as u32)
}

/// Returns the bits of a digest that a resident set stores, which are the highest of its fingerprint.
pub(super) fn get_set_key(keyword: KeywordDigest) -> u32 {
    (keyword.to_integer() >> (u128::BITS - u32::BITS)) as u32
}

pub(super) fn count_groups(keyword_count: usize) -> usize {
    keyword_count.div_ceil(MEAN_GROUP_ENTRIES)
}

/// Returns the entry of a keyword, below the index of its group.
pub(super) fn encode_entry(
    group_count: usize,
    keyword: KeywordDigest,
    count_code: u8,
    ordinal: u32,
) -> u128 {
    (keyword.select_index(group_count) as u128) << (8 * ENTRY_BYTES)
        | get_fingerprint(keyword) << FINGERPRINT_SHIFT
        | u128::from(count_code) << ORDINAL_BITS
        | u128::from(ordinal)
}

impl KeywordSamples {
    pub fn encode<'a>(lists: impl ExactSizeIterator<Item = KeywordList<'a>>) -> Vec<u8> {
        let group_count = count_groups(lists.len());
        let entries = lists.map(|KeywordList { digest, ordinals, .. }| {
            encode_entry(group_count, digest, encode_count(ordinals.len() as u32), ordinals[0])
        });
        Self::encode_entries(entries.collect())
    }

    /// Returns the table of the results of [`encode_entry`].
    pub fn encode_entries(mut entries: Vec<u128>) -> Vec<u8> {
        let group_count = count_groups(entries.len());
        entries.sort_unstable();
        let mut bytes =
            Vec::with_capacity(entries.len() * ENTRY_BYTES + (group_count + 1) * size_of::<u32>());
        for entry in &entries {
            bytes.extend_from_slice(&entry.to_le_bytes()[..ENTRY_BYTES]);
        }
        for group in 0..=group_count as u128 {
            let start = entries.partition_point(|entry| entry >> (8 * ENTRY_BYTES) < group);
            bytes.extend((start as u32).to_le_bytes());
        }
        bytes
    }

    /// Returns `None` if there are no keywords.
    pub fn open(mut entries: Bytes) -> Option<Self> {
        let entry_count = u32::from_le_bytes(*entries.last_chunk()?) as usize;
        let group_starts = entries.split_off(entry_count * ENTRY_BYTES);
        (entry_count > 0).then_some(Self { entries, group_starts })
    }

    /// Iterates over the [set key](get_set_key) and the count of each keyword.
    pub fn iter_counts(&self) -> impl Iterator<Item = (u32, u32)> {
        self.entries.as_chunks::<ENTRY_BYTES>().0.iter().map(|&entry| {
            let entry = decode_integer(entry);
            let key = entry >> (8 * ENTRY_BYTES as u32 - u32::BITS);
            (key as u32, decode_count((entry >> ORDINAL_BITS) as u8))
        })
    }

    #[inline]
    pub fn find_sample(&self, keyword: KeywordDigest) -> Option<Sample> {
        let entries = self.entries.as_chunks::<ENTRY_BYTES>().0;
        let starts = self.group_starts.as_chunks().0;
        let group = keyword.select_index(starts.len() - 1);
        let mut numbers = u32::from_le_bytes(starts[group])..u32::from_le_bytes(starts[group + 1]);
        numbers.find_map(|number| {
            let entry = decode_integer(entries[number as usize]);
            (entry >> FINGERPRINT_SHIFT == get_fingerprint(keyword)).then(|| Sample {
                number,
                count: decode_count((entry >> ORDINAL_BITS) as u8),
                ordinal: entry as u32 % (1 << ORDINAL_BITS),
            })
        })
    }
}

/// Rounds `count` up to an 8-bit floating-point number with 3 fraction bits.
pub(super) fn encode_count(count: u32) -> u8 {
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
