//! Builds the segments that large seals have left out.
//!
//! A segment takes several times as long as its records, and waits for the servers of one group. So a
//! large seal may publish only a run of records at the root, which every client indexes in memory as it
//! did the tail. Small merges then give these runs segments, several at a time and apart from the
//! root's other merges. If they fall so far behind that memory runs out, seals build segments again,
//! which slows the writers down.

use sealdex_protocol::Shard;
use sealdex_protocol::limits::MAX_TAIL_BYTES;

use super::Indexer;
use super::policy::{MergePlan, RunSummary, get_index_size, sum_weights};
use super::seal_schedule::SEAL_BYTES;
use super::workers::compute_unreserved_weight;
use crate::snapshot::{CatalogView, RunFormat, RunView};
use crate::update::BUDGET_BYTES_PER_TAIL_BYTE;

/// A run in memory takes up to this many times the size of its records.
const MEMORY_PER_RECORD_BYTE: u64 = 2;
/// Under load, a merge collects this many times `min_segment_pairs`, so that the root's other merges
/// rewrite each document no more often than without it.
const BATCH_FACTOR: u64 = 3;

/// Returns the index size of `view`, if it is a run at the root without a segment.
fn get_deferred_size(view: &RunView) -> Option<u64> {
    let RunView { run, descriptor, .. } = view;
    let RunFormat::Segment9(_, _, record_bytes) = descriptor.format else { return None };
    (run.shard == Shard::ROOT && !run.has_segment()).then(|| {
        get_index_size(descriptor.document_count.into(), descriptor.pair_count, record_bytes)
    })
}

impl Indexer {
    /// Whether a seal of `byte_count` bytes is large, and its run fits in the memory that the tail
    /// leaves of its share.
    pub(super) fn can_defer_segment(&self, byte_count: u64) -> bool {
        let share_bytes = self.cluster.memory.get_total_bytes() / BUDGET_BYTES_PER_TAIL_BYTE;
        let catalog = self.snapshots.get_cached_catalog();
        let deferred = catalog.runs.iter().filter(|view| get_deferred_size(view).is_some());
        let deferred_bytes: u64 = deferred.map(|view| view.descriptor.count_record_bytes()).sum();
        let memory_bytes = MAX_TAIL_BYTES + (deferred_bytes + byte_count) * MEMORY_PER_RECORD_BYTE;
        byte_count >= SEAL_BYTES && memory_bytes <= share_bytes as u64
    }

    /// Returns the merges that build deferred segments, and those `summaries` of the runs in `catalog`
    /// that are left to the merge policy.
    pub(super) fn plan_deferred_segments(
        &self,
        catalog: &CatalogView,
        summaries: &[RunSummary],
    ) -> (Vec<MergePlan>, Vec<RunSummary>) {
        let (min_size, is_loaded) = (self.config.min_segment_pairs, self.write_load.is_high());
        let (mut deferred, mut others) = (Vec::new(), Vec::new());
        for (mut run, view) in summaries.iter().copied().zip(&catalog.runs) {
            match get_deferred_size(view) {
                Some(size) if is_loaded && !run.needs_compaction => deferred.push((run, size)),
                size => {
                    run.needs_rewrite |= size.is_some_and(|size| size >= min_size);
                    others.push(run);
                }
            }
        }
        self.cluster.read_state(|state| deferred.retain(|(run, _)| !state.is_run_claimed(run.id)));
        let max_weight = compute_unreserved_weight(self.workers.get_max_build_weight());
        (plan_batches(&deferred, min_size, max_weight, &mut others), others)
    }
}

/// Plans a merge for each batch of `runs`, which have their index sizes, that is full or needs a
/// rewrite. Up to `max_weight`, a merge waits for no large one. The runs of a full batch that is below
/// `min_size` go to `others`.
fn plan_batches(
    runs: &[(RunSummary, u64)],
    min_size: u64,
    max_weight: u64,
    others: &mut Vec<RunSummary>,
) -> Vec<MergePlan> {
    let (mut plans, mut batch, mut batch_size) = (Vec::new(), Vec::new(), 0);
    for (index, &(run, size)) in runs.iter().enumerate() {
        batch.push(run);
        batch_size += size;
        let weight = sum_weights(&batch);
        let next_weight = runs.get(index + 1).map_or(0, |(next, _)| next.weight);
        let is_full = batch_size >= min_size.saturating_mul(BATCH_FACTOR)
            || weight + next_weight > max_weight;
        if !is_full && !run.needs_rewrite {
            continue;
        }
        if std::mem::take(&mut batch_size) < min_size && !run.needs_rewrite {
            others.append(&mut batch);
            continue;
        }
        let inputs = batch.drain(..).map(|run| run.id).collect();
        plans.push(MergePlan { inputs, depth: 0, weight, is_purge: true, is_paced: false });
    }
    plans
}

#[cfg(test)]
mod tests {
    use sealdex_protocol::RunId;

    use super::*;

    #[test]
    fn batch_is_merged_once_it_is_full_and_would_get_a_segment() {
        // Each run has its weight and its size. The limits are a weight of 100 and a size of 10.
        for (sizes, expected_lengths, expected_other_count) in [
            (&[(10, 9), (10, 9), (10, 9)][..], &[][..], 0),
            (&[(10, 9), (10, 9), (10, 9), (10, 9), (10, 9)], &[4], 0),
            (&[(40, 9), (40, 9), (40, 9), (200, 20), (10, 9)], &[2, 1], 1),
            (&[(60, 1), (60, 1), (60, 1)], &[], 2),
        ] {
            let runs = Vec::from_iter(sizes.iter().map(|&(weight, size)| {
                let (id, shard) = (RunId::generate(), Shard::ROOT);
                (
                    RunSummary { id, shard, weight, needs_rewrite: false, needs_compaction: false },
                    size,
                )
            }));
            let mut others = Vec::new();
            let plans = plan_batches(&runs, 10, 100, &mut others);
            let lengths = Vec::from_iter(plans.iter().map(|plan| plan.inputs.len()));
            assert_eq!((&lengths[..], others.len()), (expected_lengths, expected_other_count));
        }
    }
}
