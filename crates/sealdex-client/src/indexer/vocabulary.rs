//! Weighs the records of one run by their distinct words, and splits runs that are too heavy to build.
//!
//! Each distinct word has its own lists, so a table of identifiers needs many times the memory of
//! prose (`journal/bugs/fixed/resources/distinct-words-abort-seal.md`).

use std::hash::BuildHasher;

use foldhash::HashSet;
use foldhash::quality::RandomState;
use rayon::prelude::*;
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
/// Each distinct pair of adjacent words has a list too. In a large run most pairs repeat, but in one
/// text each token may start a new one.
const WEIGHT_PER_DISTINCT_PAIR: u64 = 1;
/// In a text of enough words for that.
const STREAM_BYTES_PER_TOKEN: u64 = 2;
/// Fewer records are not worth a task.
pub(super) const MIN_TASK_RECORDS: usize = 2048;
/// One distinct value in this many is kept. The error is under 2% wherever the count is used.
const SAMPLING_PERIOD: u64 = 64;
/// Bounds the splits of a few heavy documents whose hashes have a long common prefix.
pub(super) const MAX_SPLIT_DEPTH: u8 = 16;

/// The shard of a new run, with the size of its records.
#[derive(Clone, Copy)]
pub(super) struct WeighedShard {
    pub shard: Shard,
    pub pair_count: u64,
    /// More than that of the records if their vocabulary makes the build a large one.
    pub weighted_pair_count: u64,
}

#[derive(Default)]
struct RecordCounts {
    pair_count: u64,
    weighted_pair_count: u64,
    sampled_hashes: HashSet<u64>,
}

impl RecordCounts {
    fn add_record(mut self, record: &Record, hasher: &RandomState) -> Self {
        let header = record.get_header();
        self.pair_count += u64::from(header.keyword_count);
        self.weighted_pair_count += record.count_weighted_pairs();
        let word_count = record.get_details().map_or(0, |details| details.word_count);
        let words = header.iter_keywords().take(word_count as usize);
        let hashes = words.map(|word| hasher.hash_one(word));
        self.sampled_hashes.extend(hashes.filter(|hash| hash.is_multiple_of(SAMPLING_PERIOD)));
        self
    }

    fn add_counts(mut self, other: Self) -> Self {
        self.pair_count += other.pair_count;
        self.weighted_pair_count += other.weighted_pair_count;
        self.sampled_hashes.extend(other.sampled_hashes);
        self
    }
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
    let word_count = u64::from(details.word_count);
    let max_pair_count =
        word_count.pow(2).min(details.stream.len() as u64 / STREAM_BYTES_PER_TOKEN);
    let list_weight =
        (WEIGHT_PER_DISTINCT_WORD * word_count).max(WEIGHT_PER_DISTINCT_PAIR * max_pair_count);
    let field = format!(
        "the memory to index the text of document {:?} with {} distinct words, a share of the \
         gateway's memory_budget_bytes,",
        String::from_utf8_lossy(record.get_header().id),
        details.word_count,
    );
    let [actual, limit] = [list_weight.max(record.count_weighted_pairs()), max_weight]
        .map(|weight| (weight * BUILD_BYTES_PER_WEIGHT) as usize);
    check_limit(&field, actual, limit)
}

fn weigh_shard(shard: Shard, records: &[HashedRecord], max_weight: u64) -> WeighedShard {
    // The seed is random, so that no writer can choose words that the sample omits.
    let hasher = RandomState::default();
    let RecordCounts { pair_count, mut weighted_pair_count, sampled_hashes } = records
        .par_iter()
        .with_min_len(MIN_TASK_RECORDS)
        .fold(RecordCounts::default, |counts, hashed| counts.add_record(&hashed.record, &hasher))
        .reduce_with(RecordCounts::add_counts)
        .unwrap_or_default();
    let vocabulary_weight =
        WEIGHT_PER_DISTINCT_WORD * SAMPLING_PERIOD * sampled_hashes.len() as u64;
    // Most words of any small run are distinct, and the merge policy must not take it for larger.
    if vocabulary_weight > compute_unreserved_weight(max_weight) {
        weighted_pair_count = weighted_pair_count.max(vocabulary_weight);
    }
    WeighedShard { shard, pair_count, weighted_pair_count }
}

/// Groups the ascending `records` by their shard at `depth`. A group above `max_weight` or the
/// limits of a segment is split further, unless it has one document. It runs on the current rayon
/// thread pool.
pub(super) fn split_into_shards(
    records: &[HashedRecord],
    depth: u8,
    max_weight: u64,
) -> Vec<(WeighedShard, &[HashedRecord])> {
    let get_shard = |record: &HashedRecord| Shard::from_hash(record.hash.0, depth);
    let mut shards = Vec::new();
    for records in records.chunk_by(|left, right| get_shard(left) == get_shard(right)) {
        let weighed = weigh_shard(get_shard(&records[0]), records, max_weight);
        let weight = get_weight(records.len() as u64, weighed.weighted_pair_count);
        let is_too_heavy = weight > max_weight || weighed.pair_count > MAX_PAIR_COUNT as u64;
        if is_too_heavy && records.len() > 1 && depth < MAX_SPLIT_DEPTH {
            shards.extend(split_into_shards(records, depth + 1, max_weight));
        } else {
            shards.push((weighed, records));
        }
    }
    shards
}
