//! Divides the spooled records of an import into parts that are built and published one by one.

use std::ops::Range;

use super::spool::{BUCKET_COUNT, BUCKET_DEPTH};
use crate::indexer::build::BuildTarget;
use crate::indexer::footprint::{BUILD_BYTES_PER_WEIGHT, InputSize};
use crate::indexer::merge_passes::count_pass_bits;
use crate::indexer::policy::{self, RunSummary};

/// Several shards form one part up to this weight, and up to these bytes of records.
const MAX_SHARED_WEIGHT: u64 = 32_000_000;
const MAX_SHARED_BYTES: u64 = 256 << 20;
/// With this many documents, an empty bucket means that the caller divided the input by hash.
const MIN_DOCUMENTS_FOR_DENSITY: u64 = 32 * BUCKET_COUNT as u64;

pub(super) struct Part {
    pub buckets: Range<usize>,
    pub target: BuildTarget,
    pub size: InputSize,
}

/// Returns the most bytes of records that a part holds, which it copies twice.
fn compute_max_shared_bytes(max_build_weight: u64) -> u64 {
    MAX_SHARED_BYTES.min(max_build_weight * BUILD_BYTES_PER_WEIGHT / 3)
}

/// With `is_bulk`, more chunks precede or follow, so the records go straight to the leaves.
pub(super) fn plan_parts(
    sizes: &[InputSize],
    runs: &[RunSummary],
    server_count: usize,
    is_bulk: bool,
    max_build_weight: u64,
) -> Vec<Part> {
    let (weight, existing_weight) = estimate_weights(sizes, runs);
    let depth = match is_bulk {
        true => policy::get_leaf_depth(weight + existing_weight, server_count),
        false => policy::choose_initial_depth(weight, existing_weight, server_count),
    };
    let depth = depth.max(count_pass_bits(weight, max_build_weight).min(BUCKET_DEPTH));
    let shard_width = 1 << BUCKET_DEPTH.saturating_sub(depth);
    let mut parts = Vec::<Part>::new();
    for start in (0..BUCKET_COUNT).step_by(shard_width) {
        let buckets = start..start + shard_width;
        let size: InputSize = sizes[buckets.clone()].iter().copied().sum();
        if let Some(last) = parts.last_mut()
            && let joined = [last.size, size].into_iter().sum::<InputSize>()
            && joined.weight <= MAX_SHARED_WEIGHT.min(2 * max_build_weight)
            && joined.record_bytes <= compute_max_shared_bytes(max_build_weight)
        {
            last.buckets.end = buckets.end;
            last.size = joined;
        } else if size.document_count > 0 {
            parts.push(Part { buckets, target: BuildTarget::new(depth, weight), size });
        }
    }
    parts
}

/// Returns the new and the existing weight of all buckets. If other gateways import the empty
/// buckets, both are extrapolated from this one's, so that all gateways choose the same depth.
fn estimate_weights(sizes: &[InputSize], runs: &[RunSummary]) -> (u64, u64) {
    let total: InputSize = sizes.iter().copied().sum();
    if total.document_count < MIN_DOCUMENTS_FOR_DENSITY {
        return (total.weight, policy::sum_weights(runs));
    }
    let get_occupancy = |sizes: &[InputSize]| {
        sizes.iter().filter(|size| size.document_count > 0).count() as f64 / sizes.len() as f64
    };
    let overlaps = runs.iter().map(|RunSummary { shard, weight, .. }| {
        let start = (shard.prefix as usize) << BUCKET_DEPTH >> shard.depth;
        let width = 1 << BUCKET_DEPTH.saturating_sub(shard.depth);
        *weight as f64 * get_occupancy(&sizes[start..start + width])
    });
    let extrapolate = |weight: f64| (weight / get_occupancy(sizes)) as u64;
    (extrapolate(total.weight as f64), extrapolate(overlaps.sum()))
}

#[cfg(test)]
mod tests {
    use sealdex_protocol::{RunId, Shard};

    use super::*;

    #[test]
    fn parts_fit_a_small_memory() {
        let size = InputSize { document_count: 1000, weight: 100_000, ..Default::default() };
        let parts = plan_parts(&vec![size; BUCKET_COUNT], &[], 3, false, 1_000_000);
        assert_eq!(Vec::from_iter(parts.iter().map(|part| part.size.weight)), [1_600_000; 16]);
    }

    #[test]
    fn gateways_that_each_import_a_range_of_hashes_leave_no_merge() {
        let document_count = 50_000_000 / BUCKET_COUNT as u64;
        let weight = policy::get_weight(document_count, 60 * document_count);
        let mut runs = Vec::new();
        for gateway in 0..8 {
            let mut sizes = vec![InputSize::default(); BUCKET_COUNT];
            sizes[gateway * 32..][..32].fill(InputSize {
                document_count,
                weight,
                ..Default::default()
            });
            for Part { buckets, target: BuildTarget { depth, .. }, size } in
                plan_parts(&sizes, &runs, 40, false, 128_000_000)
            {
                runs.push(RunSummary {
                    id: RunId::generate(),
                    shard: Shard { depth, prefix: (buckets.start / buckets.len()) as u32 },
                    weight: size.weight,
                    needs_rewrite: false,
                    needs_compaction: false,
                });
            }
        }
        assert_eq!(runs.len(), 64);
        assert!(policy::plan_merges(&runs, 40, u64::MAX, policy::MergeRatios::EAGER).is_empty());
    }
}
