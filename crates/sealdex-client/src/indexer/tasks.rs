//! Merges. Each returns `None` or `false` if another client has claimed it.

use std::sync::Arc;

use sealdex_protocol::SessionId;
use sealdex_protocol::command::{Rejection, Task};
use sealdex_scheme::keys::DocumentHash;

use super::build::{BuildTarget, count_weighted_pairs};
use super::merge_passes::{MergedRuns, sort_live_records};
use super::policy::{self, MergePlan};
use super::publish::{PendingPublication, Replaced};
use super::{Indexer, get_purge_point};
use crate::Result;
use crate::cluster::{SessionGuard, run_blocking, run_concurrently};
use crate::packs::PackWriter;
use crate::snapshot::{HashedRecord, PurgePoint, RunView, UpdatedDates};

impl Indexer {
    /// Builds runs from the ascending `records`, which replace the documents with `hashes`.
    /// Without a `target`, their weight determines it.
    pub(super) async fn prepare_new_versions(
        &self,
        session: SessionGuard,
        hashes: Vec<DocumentHash>,
        (records, updated): (Vec<HashedRecord>, &UpdatedDates),
        target: Option<BuildTarget>,
    ) -> Result<PendingPublication> {
        let catalog = self.load_latest_catalog().await?;
        let (target, mut records) = match target {
            Some(target) => (target, records),
            None => {
                let (pair_count, records) = run_blocking(records.len() * 64, move || {
                    (count_weighted_pairs(&records), records)
                })
                .await?;
                let weight = policy::get_weight(records.len() as u64, pair_count);
                let existing_weight = policy::sum_weights(&self.summarize_runs(&catalog, 0));
                let depth =
                    policy::choose_initial_depth(weight, existing_weight, self.count_servers());
                (BuildTarget::new(depth, weight), records)
            }
        };
        let purged = get_purge_point(&catalog);
        drop(catalog);
        // Released contents are left to a merge, so that a seal is quick.
        let mut writer = PackWriter::new(&self.cluster, session.id);
        writer.pack_inline_contents(&mut records).await?;
        let (runs, packs) = tokio::try_join!(
            self.build_updated_runs(session.id, (records, updated), target, purged),
            writer.finish_uploads()
        )?;
        let mut pending =
            PendingPublication::new(session, runs, Replaced::Documents(Arc::new(hashes)));
        pending.contents.packs = packs;
        Ok(pending)
    }

    /// Builds runs from the documents of the plan's inputs that are not deleted.
    pub async fn prepare_merge(&self, plan: &MergePlan) -> Result<Option<PendingPublication>> {
        let task = Task::Merge(plan.inputs.clone());
        let Some(session) = self.cluster.log.claim_task(task).await? else { return Ok(None) };
        let catalog = self.load_latest_catalog().await?;
        let inputs = plan.inputs.iter().map(|&id| catalog.get_run(id).cloned());
        let inputs: Vec<_> =
            inputs.collect::<Option<_>>().ok_or(Rejection::SessionClosed(session.id))?;
        let purged = get_purge_point(&catalog);
        drop(catalog);
        let shards = self.list_pass_shards(&inputs);
        let mut writer = PackWriter::new(&self.cluster, session.id);
        let output = (session.id, &mut writer);
        let (inputs, runs) = match shards.is_empty() {
            true => self.merge_in_memory(output, inputs, plan, purged).await?,
            false => self.merge_in_passes(output, (inputs, shards), plan, purged).await?,
        };
        let mut pending = PendingPublication::new(session, runs, Replaced::Runs(inputs));
        pending.contents.packs = writer.finish_uploads().await?;
        Ok(Some(pending))
    }

    async fn merge_in_memory(
        &self,
        (session, writer): (SessionId, &mut PackWriter),
        inputs: Vec<RunView>,
        plan: &MergePlan,
        purged: PurgePoint,
    ) -> Result<MergedRuns> {
        let reads = inputs
            .into_iter()
            .map(|run| async { Ok((run.read_records(&self.cluster).await?, run)) });
        let sources = run_concurrently(4, reads.collect()).await?;
        let (inputs, mut live) = run_blocking(usize::MAX, move || {
            let (mut inputs, mut live) = (Vec::new(), Vec::new());
            for (records, run) in sources {
                let manifest = records.iter().map(|(record, _)| record.hash).collect();
                let kept =
                    (0..).zip(records).filter(|(ordinal, _)| !run.deleted.contains(*ordinal));
                live.extend(kept.map(|(_, (record, _))| record));
                inputs.push((run, manifest));
            }
            (inputs, sort_live_records(live))
        })
        .await?;
        writer.pack_stored_contents(&self.cluster, &mut live).await?;
        let target = BuildTarget::new(plan.depth, plan.weight);
        Ok((inputs, self.build_runs(session, live, target, purged).await?))
    }

    pub async fn merge_runs(&self, plan: &MergePlan) -> Result<bool> {
        let catalog = self.snapshots.load_catalog().await?;
        let has_rows = plan.inputs.first().is_some_and(|&run| catalog.find_row_run(run).is_some());
        drop(catalog);
        if has_rows {
            return self.merge_row_runs(plan).await;
        }
        let _memory = self.reserve_merge_memory(&plan.inputs).await?;
        let merge = async { self.publish_if_claimed(self.prepare_merge(plan).await?).await };
        self.watch_task("merge", merge).await
    }

    pub async fn publish_if_claimed(&self, pending: Option<PendingPublication>) -> Result<bool> {
        let Some(pending) = pending else { return Ok(false) };
        self.publish_runs(pending).await.map(|()| true)
    }
}
