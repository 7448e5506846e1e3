//! Merges runs whose records exceed this client's memory, one shard after another.
//!
//! A run's records are stored in random order, so each pass reads all of them and keeps its own.

use bytes::Bytes;
use sealdex_protocol::{SessionId, Shard};
use sealdex_scheme::keys::DocumentHash;

use super::Indexer;
use super::build::{BuildTarget, BuiltRun};
use super::footprint::InputSize;
use super::policy::MergePlan;
use super::vocabulary::MAX_SPLIT_DEPTH;
use crate::Result;
use crate::cluster::run_blocking;
use crate::packs::PackWriter;
use crate::record::Record;
use crate::snapshot::{HashedRecord, PurgePoint, RunView};

/// Runs with the hash of each ordinal, and the runs that were built from them.
pub(super) type MergedRuns = (Vec<(RunView, Vec<DocumentHash>)>, Vec<BuiltRun>);

/// Returns how often to halve `weight` so that its records fit in memory. The halves are still
/// above `max_build_weight`, so a build would have made the same splits.
pub(super) fn count_pass_bits(weight: u64, max_build_weight: u64) -> u8 {
    weight.div_ceil(2 * max_build_weight).next_power_of_two().ilog2() as u8
}

/// Returns the deepest shard that contains those of all `runs`.
fn find_common_shard(runs: &[RunView]) -> Shard {
    let mut shard = runs.first().map_or(Shard::ROOT, |run| run.run.shard);
    while !runs.iter().all(|run| shard.contains_shard(run.run.shard)) {
        shard = Shard { depth: shard.depth - 1, prefix: shard.prefix >> 1 };
    }
    shard
}

impl Indexer {
    /// Returns the shard of each pass of a merge of `inputs`, or nothing if they fit in memory.
    pub fn list_pass_shards(&self, inputs: &[RunView]) -> Vec<Shard> {
        let size: InputSize = inputs.iter().map(InputSize::from_run).sum();
        let Shard { depth, prefix } = find_common_shard(inputs);
        let bits = count_pass_bits(size.weight, self.workers.get_max_build_weight())
            .min(size.document_count.max(1).ilog2() as u8)
            .min(MAX_SPLIT_DEPTH.saturating_sub(depth));
        let prefixes = (prefix << bits..(prefix + 1) << bits).filter(|_| bits > 0);
        prefixes.map(|prefix| Shard { depth: depth + bits, prefix }).collect()
    }

    /// Builds runs from the documents of `inputs` that are not deleted. `shards` cover `inputs`.
    pub(super) async fn merge_in_passes(
        &self,
        (session, writer): (SessionId, &mut PackWriter),
        (inputs, shards): (Vec<RunView>, Vec<Shard>),
        plan: &MergePlan,
        purged: PurgePoint,
    ) -> Result<MergedRuns> {
        let mut inputs = Vec::from_iter(inputs.into_iter().map(|run| (run, Vec::new())));
        let mut outputs = Vec::new();
        for shard in shards {
            let mut live = Vec::new();
            for (run, manifest) in &mut inputs {
                if !shard.contains_shard(run.run.shard) && !run.run.shard.contains_shard(shard) {
                    continue;
                }
                // The shards ascend, so these records have the next ordinals.
                for record in run.read_shard_records(&self.cluster, shard).await? {
                    manifest.push(record.hash);
                    live.extend((!run.deleted.contains(manifest.len() - 1)).then_some(record));
                }
            }
            let mut live = run_blocking(usize::MAX, move || sort_live_records(live)).await?;
            writer.pack_stored_contents(&self.cluster, &mut live).await?;
            let target = BuildTarget::new(plan.depth.max(shard.depth), plan.weight);
            for mut run in self.build_runs(session, live, target, purged).await? {
                // The publication of a merge needs only their hashes.
                run.records.iter_mut().for_each(|hashed| hashed.record = Record(Bytes::new()));
                run.table_entries = Vec::new();
                outputs.push(run);
            }
        }
        for (run, manifest) in &inputs {
            assert_eq!(
                manifest.len(),
                run.descriptor.document_count as usize,
                "a pass has missed records"
            );
        }
        Ok((inputs, outputs))
    }
}

pub(super) fn sort_live_records(mut live: Vec<HashedRecord>) -> Vec<HashedRecord> {
    live.sort_by_key(|record| record.hash);
    assert!(
        live.is_sorted_by(|left, right| left.hash < right.hash),
        "a document is live in two runs"
    );
    live
}
