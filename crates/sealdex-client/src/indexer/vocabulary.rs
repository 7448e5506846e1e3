//! Weighs the records of one run by their distinct words, and splits runs that are too heavy to build.
//!
//! Each distinct word and each distinct pair of adjacent words has its own text lists, so a table of
//! identifiers needs ten times the memory of prose (`journal/bugs/fixed/resources/distinct-words-abort-seal.md`).

use std::hash::BuildHasher;

use foldhash::HashSet;
use foldhash::quality::RandomState;
use sealdex_protocol::Shard;
use sealdex_text::stream::{Symbol, iter_symbols};

use super::footprint::BUILD_BYTES_PER_WEIGHT;
use super::policy::get_weight;
use super::workers::{compute_max_build_weight, compute_unreserved_weight};
use crate::error::check_limit;
use crate::record::Record;
use crate::snapshot::HashedRecord;
use crate::{MemoryBudget, Result};

const WEIGHT_PER_DISTINCT_WORD: u64 = 8;
const WEIGHT_PER_DISTINCT_PAIR: u64 = 2;
/// One distinct value in this many is kept. The error is under 2% wherever the count is used.
const SAMPLING_PERIOD: u64 = 64;
/// Bounds the splits of a few heavy documents whose hashes have a long common prefix.
pub(super) const MAX_SPLIT_DEPTH: u8 = 16;

/// The shard of a new run, with the result of [`count_weighted_pairs`] for its records.
#[derive(Clone, Copy)]
pub(super) struct WeighedShard {
    pub shard: Shard,
    pub weighted_pair_count: u64,
}

/// Estimates the number of distinct hashes.
#[derive(Default)]
struct DistinctCounter(HashSet<u64>);

impl DistinctCounter {
    fn add_hash(&mut self, hash: u64) {
        if hash.is_multiple_of(SAMPLING_PERIOD) {
            self.0.insert(hash);
        }
    }

    fn estimate_count(&self) -> u64 {
        self.0.len() as u64 * SAMPLING_PERIOD
    }
}

fn iter_word_indexes(stream: &[u8]) -> impl Iterator<Item = u32> {
    iter_symbols(stream).filter_map(|symbol| match symbol {
        Symbol::Word(word_index) | Symbol::JoinedWord { word_index, .. } => Some(word_index),
        Symbol::Gap | Symbol::PartEnd => None,
    })
}

/// Fails if the text lists of `record` cannot be built within `budget`, even in a run of its own.
/// The counts are exact, so that each retry gets the same result.
pub(crate) fn check_build_memory(record: &Record, budget: &MemoryBudget) -> Result<()> {
    let max_weight = compute_max_build_weight(budget);
    // Each word and each token takes at least one byte.
    if record.0.len() as u64 * WEIGHT_PER_DISTINCT_WORD <= max_weight {
        return Ok(());
    }
    let Some(details) = record.get_details() else { return Ok(()) };
    let word_weight = WEIGHT_PER_DISTINCT_WORD * u64::from(details.word_count);
    let compute_weight =
        |pair_count: usize| word_weight + WEIGHT_PER_DISTINCT_PAIR * pair_count as u64;
    if compute_weight(details.stream.len()) <= max_weight {
        return Ok(());
    }
    let mut pairs = HashSet::default();
    let mut previous_index = u32::MAX;
    for word_index in iter_word_indexes(details.stream) {
        if compute_weight(pairs.len()) > max_weight {
            break;
        }
        pairs.insert((std::mem::replace(&mut previous_index, word_index), word_index));
    }
    let field = format!(
        "the memory to index the {} distinct words of document {:?}, a share of the gateway's \
         memory_budget_bytes,",
        details.word_count,
        String::from_utf8_lossy(record.get_header().id)
    );
    let [actual, limit] = [compute_weight(pairs.len()), max_weight]
        .map(|weight| (weight * BUILD_BYTES_PER_WEIGHT) as usize);
    check_limit(&field, actual, limit)
}

/// Returns the weighted pairs of `records`, or more if their vocabulary makes the build a large one.
fn count_weighted_pairs(records: &[HashedRecord], max_weight: u64) -> u64 {
    // The seed is random, so that no writer can choose words that the sample omits.
    let hasher = RandomState::default();
    let [mut words, mut pairs] = <[DistinctCounter; 2]>::default();
    let mut word_hashes = Vec::new();
    let mut pair_count = 0;
    for HashedRecord { record, .. } in records {
        pair_count += record.count_weighted_pairs();
        let Some(details) = record.get_details() else { continue };
        let record_words = record.get_header().iter_keywords().take(details.word_count as usize);
        word_hashes.clear();
        word_hashes.extend(record_words.map(|word| hasher.hash_one(word)));
        word_hashes.iter().for_each(|&hash| words.add_hash(hash));
        let mut previous_hash = 0;
        for word_index in iter_word_indexes(details.stream) {
            let hash = word_hashes[word_index as usize];
            pairs.add_hash(hasher.hash_one((previous_hash, hash)));
            previous_hash = hash;
        }
    }
    let vocabulary_weight = WEIGHT_PER_DISTINCT_WORD * words.estimate_count()
        + WEIGHT_PER_DISTINCT_PAIR * pairs.estimate_count();
    // Most words of any small run are distinct, and the merge policy must not take it for larger.
    if vocabulary_weight > compute_unreserved_weight(max_weight) {
        pair_count.max(vocabulary_weight)
    } else {
        pair_count
    }
}

/// Groups the ascending `records` by their shard at `depth`. A group above `max_weight` is split
/// further, unless it has one document.
pub(super) fn split_into_shards(
    records: &[HashedRecord],
    depth: u8,
    max_weight: u64,
) -> Vec<(WeighedShard, &[HashedRecord])> {
    let get_shard = |record: &HashedRecord| Shard::from_hash(record.hash.0, depth);
    let mut shards = Vec::new();
    for records in records.chunk_by(|left, right| get_shard(left) == get_shard(right)) {
        let weighted_pair_count = count_weighted_pairs(records, max_weight);
        let is_too_heavy = get_weight(records.len() as u64, weighted_pair_count) > max_weight;
        if is_too_heavy && records.len() > 1 && depth < MAX_SPLIT_DEPTH {
            shards.extend(split_into_shards(records, depth + 1, max_weight));
        } else {
            let shard = get_shard(&records[0]);
            shards.push((WeighedShard { shard, weighted_pair_count }, records));
        }
    }
    shards
}
