//! The merge policy: a pure function from the sizes of the runs to the merges that are due.
//!
//! Shards form a binary trie. Seals add runs at the root, and most documents are at the leaf
//! depth. The runs of one shard merge geometrically, and an inner shard splits when it has grown
//! to half the size of a leaf.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use sealdex_protocol::{RunId, Shard};

/// The largest mean weight of a leaf, which bounds the memory of a segment build. With 460,000 texts
/// of 1,000 words that is about 8 GiB (`journal/decisions/index/large-segments.md`).
const MAX_LEAF_WEIGHT: u64 = 108_000_000;
/// Data is spread over more leaves only while each keeps this weight.
const MIN_LEAF_WEIGHT: u64 = 4096;
/// Up to this many leaves, each replica group gets two, which balances the groups. Beyond it each
/// gets one, because every leaf costs every search its tokens (`journal/measurements/full-scale.md`).
const MAX_BALANCING_LEAVES: u64 = 16;
/// Bounds the records that one merge holds in memory.
const MAX_MERGE_WEIGHT: u64 = 128_000_000;
/// A split makes at most `2^SPLIT_BITS` runs.
const SPLIT_BITS: u8 = 3;
/// From this weight a merge delays searches, so routine ones run one at a time in the cluster.
const MIN_PACED_WEIGHT: u64 = 16_000_000;
/// Every client reads the records of a run without a segment, so this many bytes count as a pair.
const RECORD_BYTES_PER_PAIR: u64 = 64;

/// A run merges with the smaller runs of its shard once it is at most this many times their sum.
#[derive(Clone, Copy)]
pub(crate) struct MergeRatios {
    root: f64,
    inner: f64,
    /// For a run that a leaf has received from a split or a seal.
    small_leaf: f64,
    leaf: f64,
}

impl MergeRatios {
    /// Leaves the fewest runs.
    pub const EAGER: Self = Self { root: 3.0, inner: 3.0, small_leaf: 16.0, leaf: 16.0 };
    /// Writes each update half as often, and leaves half as many runs again
    /// (`journal/decisions/storage/merges-under-updates.md`).
    pub const LAZY: Self = Self { root: 0.4, inner: 1.2, small_leaf: 0.6, leaf: 4.0 };

    fn select_ratio(self, trie: &Trie, shard: Shard, weight: u64) -> f64 {
        let is_leaf = shard.depth >= trie.leaf_depth;
        match (is_leaf, shard.depth) {
            (true, _) if weight > trie.split_weight => self.leaf,
            (true, _) => self.small_leaf,
            (false, 0) => self.root,
            (false, _) => self.inner,
        }
    }
}

/// What the policy knows about a run.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RunSummary {
    pub id: RunId,
    pub shard: Shard,
    /// The [`get_weight`] of the documents that are not deleted.
    pub weight: u64,
    /// Whether the run should be rewritten even by itself, to drop deleted documents.
    pub needs_rewrite: bool,
    /// Whether a compaction has yet to merge the run into one run for each leaf.
    pub needs_compaction: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct MergePlan {
    pub inputs: Vec<RunId>,
    /// The depth of the output runs.
    pub depth: u8,
    pub weight: u64,
    /// Whether it drops deleted documents or a released format, and so cannot be postponed.
    pub is_purge: bool,
    /// Whether it is a large merge or split that is barely due, and so can wait its turn.
    pub is_paced: bool,
}

impl MergePlan {
    /// Plans to rewrite `run` by itself, at its depth.
    pub fn from_run(run: &RunSummary) -> Self {
        let (inputs, depth) = (vec![run.id], run.shard.depth);
        Self { inputs, depth, weight: run.weight, is_purge: true, is_paced: false }
    }
}

/// Returns a measure of the size of a segment.
pub(crate) fn get_weight(document_count: u64, pair_count: u64) -> u64 {
    pair_count + 16 * document_count
}

/// Returns the size that decides whether records get a segment, in keyword-document pairs.
pub(crate) fn get_index_size(document_count: u64, pair_count: u64, record_bytes: u64) -> u64 {
    pair_count.max(document_count + record_bytes / RECORD_BYTES_PER_PAIR)
}

/// Returns the depth at which segments fit in memory and every replica group has some.
pub(crate) fn get_leaf_depth(total_weight: u64, server_count: usize) -> u8 {
    let get_depth = |leaf_count: u64| leaf_count.next_power_of_two().ilog2() as u8;
    let spread_depth = match server_count as u64 {
        ..=3 => 0,
        count => get_depth((count / 3 * 2).clamp(4, MAX_BALANCING_LEAVES).max(count / 3)),
    };
    let max_spread_depth = (total_weight / MIN_LEAF_WEIGHT).max(1).ilog2() as u8;
    get_depth(total_weight.div_ceil(MAX_LEAF_WEIGHT)).max(spread_depth.min(max_spread_depth))
}

/// Returns the depth at which to store new documents of `weight` beside `existing_weight`.
pub(crate) fn choose_initial_depth(weight: u64, existing_weight: u64, server_count: usize) -> u8 {
    let trie = Trie::new(weight + existing_weight, server_count);
    trie.find_depth(0, weight)
}

/// Returns where `shard` starts among all hashes, from 0 to 1.
pub(crate) fn get_shard_position(shard: Shard) -> f64 {
    f64::from(shard.prefix) / f64::from(1_u32 << shard.depth)
}

struct Trie {
    leaf_depth: u8,
    /// An inner shard above this weight splits.
    split_weight: u64,
}

impl Trie {
    fn new(total_weight: u64, server_count: usize) -> Self {
        let leaf_depth = get_leaf_depth(total_weight, server_count);
        Self { leaf_depth, split_weight: total_weight >> (leaf_depth + 1) }
    }

    /// Returns the depth to which a shard at `depth` with `weight` splits.
    fn find_depth(&self, depth: u8, weight: u64) -> u8 {
        let mut target = depth;
        // No split leads to a former leaf depth, so runs left there would never grow.
        while target < self.leaf_depth
            && (weight >> (target - depth) > self.split_weight
                || !target.is_multiple_of(SPLIT_BITS))
        {
            target = (target + 1).next_multiple_of(SPLIT_BITS).min(self.leaf_depth);
        }
        target
    }
}

/// Returns the merges that are due. No run is an input of two. A build splits an output that is
/// above `max_build_weight`.
pub(crate) fn plan_merges(
    runs: &[RunSummary],
    server_count: usize,
    max_build_weight: u64,
    ratios: MergeRatios,
) -> Vec<MergePlan> {
    let trie = Trie::new(sum_weights(runs), server_count);
    let mut shards = BTreeMap::<Shard, Vec<RunSummary>>::new();
    let subtree_weights = LazyCell::new(|| sum_subtree_weights(runs));
    for run in runs {
        // After the data or the cluster has shrunk, runs two levels below the leaves move up.
        let excess = run.shard.depth.saturating_sub(trie.leaf_depth);
        let shift = if excess >= 2 || run.needs_compaction { excess } else { 0 };
        // They stop where their merge would be split again. The margin is for sampled weights.
        let mut ancestors = (1..=shift).rev().map(|shift| get_ancestor(run.shard, shift));
        let shard = ancestors.find(|shard| subtree_weights[shard] <= max_build_weight / 4 * 3);
        let shard = shard.unwrap_or(run.shard);
        shards.entry(shard).or_default().push(*run);
    }
    let mut plans = Vec::new();
    while let Some((shard, mut inputs)) = shards.pop_first() {
        inputs.sort_by_key(|run| run.weight);
        while inputs.len() > 1 && sum_weights(&inputs) > MAX_MERGE_WEIGHT {
            // A run that must be rewritten goes alone if it does not fit.
            if let Some(run) = inputs.pop().filter(|run| run.needs_rewrite) {
                inputs = vec![run];
            }
        }
        let weight = sum_weights(&inputs);
        let is_compaction = inputs.iter().any(|run| run.needs_compaction);
        let mut depth = trie.find_depth(shard.depth, if is_compaction { u64::MAX } else { weight });
        if depth > shard.depth {
            // A split takes along the runs below it if they are small. Otherwise their merges
            // wait for its outputs.
            let mut below = shards.iter().filter(|(other, _)| shard.contains_shard(**other));
            // A compaction does not run the splits of newer runs, so it cannot wait for one.
            if !is_compaction && below.any(|(_, runs)| runs.iter().any(|run| run.needs_compaction))
            {
                continue;
            }
            let below = shards.extract_if(.., |other, _| shard.contains_shard(*other));
            let below: Vec<_> = below.flat_map(|(_, runs)| runs).collect();
            let total = weight + sum_weights(&below);
            if total <= MAX_MERGE_WEIGHT && (is_compaction || total <= 4 * weight) {
                inputs.extend(below);
                depth = depth.max(trie.find_depth(shard.depth, total));
            } else if !is_compaction {
                // The scheduler may postpone the split for as long as an import is open.
                for run in below.into_iter().filter(|run| run.needs_rewrite) {
                    shards.entry(run.shard).or_default().push(run);
                }
            }
        } else {
            let last_due = (0..inputs.len()).rfind(|&index| {
                let (weight, smaller) = (inputs[index].weight, sum_weights(&inputs[..index]));
                let ratio = ratios.select_ratio(&trie, shard, weight);
                let is_outweighed = weight as f64 <= ratio * smaller as f64;
                inputs[index].needs_rewrite || (index > 0 && (is_compaction || is_outweighed))
            });
            inputs.truncate(last_due.map_or(0, |index| index + 1));
        }
        if !inputs.is_empty() {
            let weight = sum_weights(&inputs);
            let is_purge = inputs.iter().any(|run| run.needs_rewrite || run.needs_compaction);
            let is_routine = match depth > shard.depth {
                true => weight <= 2 * trie.split_weight,
                false => inputs.iter().any(|run| run.weight * 5 >= weight * 4),
            };
            plans.push(MergePlan {
                depth,
                weight,
                is_purge,
                is_paced: is_routine && !is_purge && weight >= MIN_PACED_WEIGHT,
                inputs: inputs.iter().map(|run| run.id).collect(),
            });
        }
    }
    plans
}

/// Plans to rewrite each of `runs` that is no input of `plans`, at the pace of routine merges.
pub(crate) fn add_routine_rewrites<'a>(
    plans: &mut Vec<MergePlan>,
    runs: impl Iterator<Item = &'a RunSummary>,
) {
    for run in runs {
        if !plans.iter().any(|plan| plan.inputs.contains(&run.id)) {
            let is_paced = run.weight >= MIN_PACED_WEIGHT;
            plans.push(MergePlan { is_paced, is_purge: false, ..MergePlan::from_run(run) });
        }
    }
}

fn get_ancestor(shard: Shard, shift: u8) -> Shard {
    Shard { depth: shard.depth - shift, prefix: shard.prefix >> shift }
}

/// Returns for each shard the weight of the runs in it and below it.
fn sum_subtree_weights(runs: &[RunSummary]) -> BTreeMap<Shard, u64> {
    let mut weights = BTreeMap::new();
    for run in runs {
        for shift in 0..=run.shard.depth {
            *weights.entry(get_ancestor(run.shard, shift)).or_default() += run.weight;
        }
    }
    weights
}

/// Keeps only the heaviest paced merge, and none while one is running. All clients then compete for
/// the same claim, and the leaves absorb one split before the next.
pub(crate) fn pace_merges(plans: &mut Vec<MergePlan>, is_claimed: impl Fn(RunId) -> bool) {
    let paced = Vec::from_iter(plans.extract_if(.., |plan| plan.is_paced));
    if !paced.iter().flat_map(|plan| &plan.inputs).any(|&run| is_claimed(run)) {
        plans.extend(paced.into_iter().max_by_key(|plan| plan.weight));
    }
}

pub(crate) fn sum_weights(runs: &[RunSummary]) -> u64 {
    runs.iter().map(|run| run.weight).sum()
}

#[cfg(test)]
mod tests;
