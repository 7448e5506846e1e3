//! Weighs the records of one run by their distinct words, and splits runs that are too heavy to build.
//!
//! Each distinct word has its own lists, so a table of identifiers needs many times the memory of
//! prose (`journal/bugs/fixed/resources/distinct-words-abort-seal.md`).

use std::hash::BuildHasher;

use foldhash::HashSet;
use foldhash::quality::RandomState;
use sealdex_protocol::Shard;
use sealdex_scheme::segment::MAX_PAIR_COUNT;

use super::footprint::BUILD_BYTES_PER_WEIGHT;
use super::policy::get_weight;
use super::workers::{compute_max_build_weight, compute_unreserved_weight};
use crate::error::check_limit;
use crate::record::Record;
use crate::snapshot::HashedRecord;
use crate::{MemoryBudget, Result};

const WEIGHT_PER_DISTINCT_WORD: u64 = 10;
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

/// Fails if the text lists of `record` cannot be built within `budget`, even in a run of its own.
/// The counts are exact, so that each retry gets the same result.
pub(crate) fn check_build_memory(record: &Record, budget: &MemoryBudget) -> Result<()> {
    let max_weight = compute_max_build_weight(budget);
    // Each word and each token takes at least one byte.
    if record.0.len() as u64 * WEIGHT_PER_DISTINCT_WORD <= max_weight {
        return Ok(());
    }
    let Some(details) = record.get_details().filter(|details| details.word_count > 0) else {
        return Ok(());
    };
    let word_weight = WEIGHT_PER_DISTINCT_WORD * u64::from(details.word_count);
    let field = format!(
        "the memory to index the text of document {:?} with {} distinct words, a share of the \
         gateway's memory_budget_bytes,",
        String::from_utf8_lossy(record.get_header().id),
        details.word_count,
    );
    let [actual, limit] = [word_weight.max(record.count_weighted_pairs()), max_weight]
        .map(|weight| (weight * BUILD_BYTES_PER_WEIGHT) as usize);
    check_limit(&field, actual, limit)
}

/// Returns the weighted pairs of `records`, or more if their vocabulary makes the build a large one.
fn count_weighted_pairs(records: &[HashedRecord], max_weight: u64) -> u64 {
    // The seed is random, so that no writer can choose words that the sample omits.
    let hasher = RandomState::default();
    let mut sampled_hashes = HashSet::default();
    let mut pair_count = 0;
    for HashedRecord { record, .. } in records {
        pair_count += record.count_weighted_pairs();
        let Some(details) = record.get_details() else { continue };
        let words = record.get_header().iter_keywords().take(details.word_count as usize);
        let hashes = words.map(|word| hasher.hash_one(word));
        sampled_hashes.extend(hashes.filter(|hash| hash.is_multiple_of(SAMPLING_PERIOD)));
    }
    let vocabulary_weight =
        WEIGHT_PER_DISTINCT_WORD * SAMPLING_PERIOD * sampled_hashes.len() as u64;
    // Most words of any small run are distinct, and the merge policy must not take it for larger.
    if vocabulary_weight > compute_unreserved_weight(max_weight) {
        pair_count.max(vocabulary_weight)
    } else {
        pair_count
    }
}

pub(super) fn count_pairs(records: &[HashedRecord]) -> u64 {
    records.iter().map(|hashed| u64::from(hashed.record.get_header().keyword_count)).sum()
}

/// Groups the ascending `records` by their shard at `depth`. A group above `max_weight` or the
/// limits of a segment is split further, unless it has one document.
pub(super) fn split_into_shards(
    records: &[HashedRecord],
    depth: u8,
    max_weight: u64,
) -> Vec<(WeighedShard, &[HashedRecord])> {
    let get_shard = |record: &HashedRecord| Shard::from_hash(record.hash.0, depth);
    let mut shards = Vec::new();
    for records in records.chunk_by(|left, right| get_shard(left) == get_shard(right)) {
        let weighted_pair_count = count_weighted_pairs(records, max_weight);
        let is_too_heavy = get_weight(records.len() as u64, weighted_pair_count) > max_weight
            || count_pairs(records) > MAX_PAIR_COUNT as u64;
        if is_too_heavy && records.len() > 1 && depth < MAX_SPLIT_DEPTH {
            shards.extend(split_into_shards(records, depth + 1, max_weight));
        } else {
            let shard = get_shard(&records[0]);
            shards.push((WeighedShard { shard, weighted_pair_count }, records));
        }
    }
    shards
}
