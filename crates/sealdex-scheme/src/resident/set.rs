//! The cluster's set of resident keywords, and how it follows the collection.
//!
//! Every new segment follows the set exactly. If each took its own commonest keywords, those near the
//! last rank would be resident in only some, and that subset would identify a keyword in scans and in
//! probes (`journal/decisions/index/resident-set.md`). No answer depends on the set: a search reads
//! the residency of a keyword from each segment's own index.
//!
//! The *threshold* is the lower of `indexer.max_stored_list_documents` and the count of the keyword
//! at rank `indexer.resident_keyword_count`. That rank doubles from 400,000 long documents, or if
//! the mean document has 512 keywords. Counts are estimated from one shard, with the new documents
//! of a seal or an import.
//!
//! | When | Change |
//! |---|---|
//! | The first build, or while the set is below that rank | It takes the commonest keywords, and the first build all from the threshold. If segments store many of them, it starts a generation |
//! | A build finds a keyword with twice the threshold | It adds that keyword. Older segments store it until their next merge |
//! | That, and the keywords from the threshold would grow the set by a quarter | It adds them all and starts a *generation*. Routine merges rewrite the segments of earlier ones |
//! | A compaction, or a purge after a quarter of the deadline | It removes the keywords that no live document has. If a quarter of the set is below half the threshold, it removes those too and starts a generation |
//!
//! Builds only add, by compare-and-swap, so gateways that import different documents at once agree
//! on the union. A restore is an import, and computes its own set. The set has at most 131,072
//! keywords; beyond that, stored lists exceed the bound. It is padded to a power of two that
//! follows from the settings and the pair count, unless it outgrows that.

use std::cmp::Reverse;

use fixedbitset::FixedBitSet;
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::index::ResidentIndex;
use super::samples::get_set_key;
use crate::keys::KeywordDigest;

/// The most keywords in a set. Its encoding then has 512 KiB.
const MAX_CAPACITY: usize = 1 << 17;
/// From this many keywords in the mean document, documents count as long.
const MIN_LONG_DOCUMENT_KEYWORDS: u64 = 192;
/// This many long documents have twice [`ResidentLimits::min_keyword_count`] resident keywords,
/// because a document's columns grow with the square of its other keywords. With fewer documents,
/// servers would then see under half of the searches.
const MIN_DOUBLING_DOCUMENTS: u64 = 400_000;
/// From this many keywords in the mean document, a collection of any size has twice as many.
const MIN_DOUBLING_KEYWORDS: u64 = 512;
/// A sample ignores a keyword that is in fewer than one of this many of its documents.
const MAX_DOCUMENTS_PER_OCCURRENCE: u32 = 1 << 16;
/// A keyword must pass a threshold by this many sampled documents, so that noise changes no set.
const NOISE_DOCUMENTS: u64 = 8;
/// Segments are rewritten if a change concerns more than one in this many keywords of the set.
const REWRITE_DIVISOR: usize = 4;

/// Whether `document_count` documents with `pair_count` keywords in all count as long ones.
pub(crate) fn has_long_documents(pair_count: u64, document_count: u64) -> bool {
    pair_count >= MIN_LONG_DOCUMENT_KEYWORDS * document_count.max(1)
}

fn is_counted(count: u32, document_count: u32) -> bool {
    count >= document_count / MAX_DOCUMENTS_PER_OCCURRENCE
}

/// Which keywords should be resident.
#[derive(Clone, Copy, Debug)]
pub struct ResidentLimits {
    /// At least this many of the commonest. With 0, no keyword is resident.
    pub min_keyword_count: usize,
    /// Every keyword with this many documents in the whole collection.
    pub max_stored_list_documents: u64,
}

/// Estimates the documents of each keyword in a collection, from samples of disjoint parts of it.
#[derive(Default)]
pub struct KeywordCounts {
    /// By [`get_set_key`].
    counts: HashMap<u32, u64>,
    /// The keys of `counts` whose lists a sampled segment stores.
    stored_keys: HashSet<u32>,
    document_count: u64,
    pair_count: u64,
    /// The most documents that a sampled one stands for.
    max_scale: u64,
}

impl KeywordCounts {
    /// Adds the keywords of `index`, as a sample of one document in `2^depth`. A resident keyword
    /// whose documents are all `deleted` is omitted.
    pub fn add_index(&mut self, index: &ResidentIndex, deleted: &FixedBitSet, depth: u8) {
        let document_count = index.document_count();
        let counts = index.iter_live_counts(deleted).chain(index.iter_stored_counts());
        self.add_sample(document_count, depth, counts);
        let stored =
            index.iter_stored_counts().filter(|&(_, count)| is_counted(count, document_count));
        self.stored_keys.extend(stored.map(|(key, _)| key));
    }

    pub(crate) fn add_keywords(
        &mut self,
        document_count: u32,
        depth: u8,
        keywords: impl Iterator<Item = (KeywordDigest, u32)>,
    ) {
        let counts = keywords.map(|(keyword, count)| (get_set_key(keyword), count));
        self.add_sample(document_count, depth, counts);
    }

    fn add_sample(
        &mut self,
        document_count: u32,
        depth: u8,
        counts: impl Iterator<Item = (u32, u32)>,
    ) {
        self.document_count += u64::from(document_count) << depth;
        self.max_scale = self.max_scale.max(1 << depth);
        for (key, count) in counts {
            self.pair_count += u64::from(count) << depth;
            if is_counted(count, document_count) {
                *self.counts.entry(key).or_default() += u64::from(count) << depth;
            }
        }
    }

    fn select_target(&self, limits: ResidentLimits) -> Target {
        let is_doubled = match self.document_count {
            MIN_DOUBLING_DOCUMENTS.. => has_long_documents(self.pair_count, self.document_count),
            count => self.pair_count >= MIN_DOUBLING_KEYWORDS * count.max(1),
        };
        let factor = if is_doubled { 2 } else { 1 };
        let min_length = limits.min_keyword_count.saturating_mul(factor).min(MAX_CAPACITY);
        let mut ranked = Vec::from_iter(self.counts.iter().map(|(&key, &count)| (count, key)));
        ranked.sort_unstable_by_key(|&entry| Reverse(entry));
        let last_count = ranked.get(min_length.wrapping_sub(1)).map_or(0, |&(count, _)| count);
        let max_list_count = (self.pair_count / limits.max_stored_list_documents.max(1)) as usize;
        Target {
            ranked,
            min_length,
            threshold: last_count.min(limits.max_stored_list_documents),
            margin: NOISE_DOCUMENTS * self.max_scale,
            capacity: max_list_count.max(2 * min_length).min(MAX_CAPACITY).next_power_of_two(),
        }
    }
}

/// What [`ResidentLimits`] ask of a set, given [`KeywordCounts`].
struct Target {
    /// The count and the key of each keyword, descending.
    ranked: Vec<(u64, u32)>,
    min_length: usize,
    /// The count from which a keyword should be resident.
    threshold: u64,
    /// [`NOISE_DOCUMENTS`] as a count.
    margin: u64,
    capacity: usize,
}

/// The keywords whose lists new segments leave to the clients.
///
/// It holds 32 bits of each digest. Another keyword with those bits is resident too, in every segment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResidentSet {
    /// The number of changes after which the segments had to be rewritten.
    generation: u32,
    /// Bounds the length by a function of the collection's size, to which an encoding is padded.
    capacity: usize,
    /// Little-endian, and ascending as integers.
    keys: Vec<[u8; 4]>,
}

impl ResidentSet {
    /// Returns the generation. A segment of an earlier one should be rewritten.
    pub fn get_generation(&self) -> u32 {
        self.generation
    }

    /// Returns the number of keywords.
    pub fn count_keywords(&self) -> usize {
        self.keys.len()
    }

    /// Returns an upper bound of the number of keywords that does not reveal it.
    pub fn get_capacity(&self) -> usize {
        self.capacity
    }

    /// Whether `keyword` is resident.
    pub fn contains(&self, keyword: KeywordDigest) -> bool {
        self.contains_key(get_set_key(keyword))
    }

    fn contains_key(&self, key: u32) -> bool {
        self.keys.binary_search_by_key(&key, |&own| u32::from_le_bytes(own)).is_ok()
    }

    /// Returns the set with the keywords that have become common, or `None` if it needs no change.
    ///
    /// It removes none, so clients that see different parts of a collection agree on the union.
    pub fn add_common_keywords(
        &self,
        counts: &KeywordCounts,
        limits: ResidentLimits,
    ) -> Option<Self> {
        if limits.min_keyword_count == 0 {
            return None;
        }
        let Target { mut ranked, min_length, threshold, margin, capacity } =
            counts.select_target(limits);
        ranked.retain(|&(_, key)| !self.contains_key(key));
        let count_from = |min_count: u64| ranked.partition_point(|&(count, _)| count >= min_count);
        let free_count = min_length.saturating_sub(self.keys.len()).min(ranked.len());
        let (urgent_count, due_count) = match self.keys.len() {
            0 => (count_from(limits.max_stored_list_documents), 0),
            _ => (count_from(2 * threshold + margin), count_from(threshold + margin)),
        };
        // The keywords between the threshold and twice that are stored in the present segments.
        let overdue_count = if urgent_count > 0 { due_count.saturating_sub(free_count) } else { 0 };
        let moved = ranked[..free_count].iter().filter(|(_, key)| counts.stored_keys.contains(key));
        let needs_rewrite = overdue_count + moved.count() > self.keys.len() / REWRITE_DIVISOR;
        let added_count =
            free_count.max(urgent_count).max(if needs_rewrite { due_count } else { 0 });
        let added = &ranked[..added_count.min(MAX_CAPACITY - self.keys.len())];
        if added.is_empty() {
            return None;
        }
        let mut keys = self.keys.clone();
        keys.extend(added.iter().map(|(_, key)| key.to_le_bytes()));
        keys.sort_unstable_by_key(|&key| u32::from_le_bytes(key));
        Some(Self {
            generation: self.generation + u32::from(needs_rewrite),
            capacity: capacity.max(self.capacity).max(keys.len().next_power_of_two()),
            keys,
        })
    }

    /// Returns the set without the keywords that `counts` lacks, and without those that have become
    /// rare if they are many.
    pub fn remove_rare_keywords(&self, counts: &KeywordCounts, limits: ResidentLimits) -> Self {
        let Target { threshold, margin, .. } = counts.select_target(limits);
        let get_count = |key: &[u8; 4]| counts.counts.get(&u32::from_le_bytes(*key));
        let is_rare = |key: &_| get_count(key).is_none_or(|count| 2 * count + margin < threshold);
        let mut keys = self.keys.clone();
        keys.retain(|key| get_count(key).is_some());
        let needs_rewrite =
            keys.iter().filter(|key| is_rare(key)).count() > keys.len() / REWRITE_DIVISOR;
        keys.retain(|key| !needs_rewrite || !is_rare(key));
        Self {
            generation: self.generation + u32::from(needs_rewrite),
            capacity: self.capacity,
            keys,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: ResidentLimits =
        ResidentLimits { min_keyword_count: 8, max_stored_list_documents: 1000 };

    fn get_digest(number: u32) -> KeywordDigest {
        KeywordDigest((u128::from(number) << 96).to_le_bytes())
    }

    /// The keyword `first + index` is in `scale / (index + 1)` documents.
    fn count_zipf(first: u32, scale: u32) -> KeywordCounts {
        let mut counts = KeywordCounts::default();
        let keywords = (0..200).map(|index| (get_digest(first + index), scale / (index + 1)));
        counts.add_keywords(scale, 0, keywords);
        counts
    }

    fn list_numbers(set: &ResidentSet) -> Vec<u32> {
        (0..2000).filter(|&number| set.contains(get_digest(number))).collect()
    }

    fn create_set(scale: u32) -> ResidentSet {
        ResidentSet::default().add_common_keywords(&count_zipf(0, scale), LIMITS).unwrap()
    }

    #[test]
    fn first_set_has_the_commonest_keywords_and_all_above_the_bound() {
        assert_eq!(list_numbers(&create_set(2000)), Vec::from_iter(0..8));
        assert_eq!(list_numbers(&create_set(20_000)), Vec::from_iter(0..20));
        let no_residents = ResidentLimits { min_keyword_count: 0, ..LIMITS };
        let counts = &count_zipf(0, 20_000);
        assert_eq!(ResidentSet::default().add_common_keywords(counts, no_residents), None);
    }

    #[test]
    fn set_changes_once_a_stored_list_has_twice_the_bound() {
        let set = create_set(20_000);
        assert_eq!(set.add_common_keywords(&count_zipf(0, 40_000), LIMITS), None);
        let grown = set.add_common_keywords(&count_zipf(0, 44_000), LIMITS).unwrap();
        assert_eq!((list_numbers(&grown), grown.get_generation()), (Vec::from_iter(0..43), 1));
    }

    #[test]
    fn new_common_keyword_causes_no_rewrite() {
        let mut counts = count_zipf(0, 22_000);
        counts.add_keywords(3000, 0, [(get_digest(999), 3000)].into_iter());
        let set = create_set(20_000).add_common_keywords(&counts, LIMITS).unwrap();
        assert_eq!(list_numbers(&set), Vec::from_iter((0..20).chain([999])));
        assert_eq!(set.get_generation(), 0);
    }

    #[test]
    fn higher_keyword_count_causes_a_rewrite_only_if_segments_store_the_new_keywords() {
        let limits = ResidentLimits { min_keyword_count: 16, ..LIMITS };
        let mut counts = count_zipf(0, 2000);
        for expected_generation in [0, 1] {
            let set = create_set(2000).add_common_keywords(&counts, limits).unwrap();
            assert_eq!(list_numbers(&set), Vec::from_iter(0..16));
            assert_eq!(set.get_generation(), expected_generation);
            counts.stored_keys.extend(8..200);
        }
    }

    #[test]
    fn long_documents_double_the_set_of_a_large_collection() {
        for (depth, expected_count) in [(0, 8), (8, 16)] {
            let mut counts = KeywordCounts::default();
            counts.add_keywords(
                2000,
                depth,
                (0..400).map(|number| (get_digest(number), 1500 - number)),
            );
            let limits = ResidentLimits { max_stored_list_documents: u64::MAX, ..LIMITS };
            let set = ResidentSet::default().add_common_keywords(&counts, limits).unwrap();
            assert_eq!(set.count_keywords(), expected_count);
        }
    }

    #[test]
    fn clients_with_different_documents_converge() {
        let set =
            create_set(20_000).add_common_keywords(&count_zipf(1000, 20_000), LIMITS).unwrap();
        for first in [0, 1000] {
            assert!(set.contains(get_digest(first + 18)));
            assert_eq!(set.add_common_keywords(&count_zipf(first, 20_000), LIMITS), None);
        }
    }

    #[test]
    fn absent_keywords_are_removed_at_once_and_rare_ones_together() {
        let set = create_set(40_000);
        let without_first = set.remove_rare_keywords(&count_zipf(1, 18_000), LIMITS);
        assert_eq!(list_numbers(&without_first), Vec::from_iter(1..40));
        assert_eq!(without_first.get_generation(), 0);
        let shrunk = set.remove_rare_keywords(&count_zipf(0, 10_000), LIMITS);
        assert_eq!((list_numbers(&shrunk), shrunk.get_generation()), (Vec::from_iter(0..20), 1));
        assert_eq!(shrunk.get_capacity(), set.get_capacity());
    }
}
