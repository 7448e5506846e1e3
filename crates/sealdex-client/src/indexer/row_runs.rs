//! Builds and merges the runs of rows. They have neither a segment nor a deletion set, because the
//! version of a key with the highest log index counts.

use itertools::Itertools;
use sealdex_protocol::catalog::SegmentLayout;
use sealdex_protocol::command::{Rejection, Task};
use sealdex_protocol::{RunId, SessionId, Shard};

use super::Indexer;
use super::build::BuiltRun;
use super::policy::{self, MergePlan, RunSummary};
use super::publish::{PendingPublication, Replaced};
use super::workers::MAX_SMALL_WEIGHT;
use crate::Result;
use crate::cluster::{ObjectWriter, run_blocking, run_concurrently};
use crate::snapshot::{
    CatalogView, PurgePoint, RowTable, RowVersion, RunDescriptor, RunFormat, RunView, hash_row_key,
    retain_latest_rows,
};

/// A merge holds its inputs, their decoded rows and its outputs.
const MERGE_MEMORY_PER_TABLE_BYTE: u64 = 4;

/// The weight of a row run is the size of its table.
pub(super) fn summarize_row_run(view: &RunView) -> RunSummary {
    let (id, shard, weight) = (view.run.id, view.run.shard, view.descriptor.data.get_length());
    RunSummary { id, shard, weight, needs_rewrite: false, needs_compaction: false }
}

/// No server searches rows, so the number of servers does not spread them.
pub(super) fn plan_row_merges(catalog: &CatalogView) -> Vec<MergePlan> {
    let summaries = Vec::from_iter(catalog.row_runs.iter().map(summarize_row_run));
    policy::plan_merges(&summaries, 1, u64::MAX, policy::MergeRatios::EAGER)
}

impl Indexer {
    /// Builds one run for each shard at `depth` that has a latest version among `rows`.
    pub(super) async fn build_row_runs(
        &self,
        session: SessionId,
        mut rows: Vec<RowVersion>,
        depth: u8,
    ) -> Result<Vec<BuiltRun>> {
        let keys = self.cluster.keys.clone();
        let tables = run_blocking(rows.len() * 256, move || {
            retain_latest_rows(&mut rows);
            let get_shard =
                |(_, row): &RowVersion| Shard::from_hash(hash_row_key(&keys, &row.key).0, depth);
            let shards = rows.into_iter().into_group_map_by(get_shard).into_iter();
            Vec::from_iter(shards.map(|(shard, rows)| (shard, rows.len(), RowTable::encode(&rows))))
        });
        let uploads = tables.await?.into_iter().map(|(shard, row_count, table)| async move {
            let mut writer = ObjectWriter::new(&self.cluster.servers, session);
            let data = writer.append_bytes(&table).await?;
            Ok(BuiltRun {
                id: RunId::generate(),
                shard,
                objects: data.iter_objects().collect(),
                descriptor: RunDescriptor {
                    document_count: row_count as u32,
                    pair_count: 0,
                    data,
                    has_unpacked_contents: false,
                    purged: PurgePoint::default(),
                    format: RunFormat::Rows,
                    content_table: None,
                    has_all_field_labels: false,
                },
                segment: SegmentLayout::ABSENT,
                records: Vec::new(),
                table_entries: Vec::new(),
                uploads: writer.finish_uploads().await?,
            })
        });
        run_concurrently(4, uploads.collect()).await
    }

    /// Like [`Self::merge_runs`], for row runs.
    pub(super) async fn merge_row_runs(&self, plan: &MergePlan) -> Result<bool> {
        // Small merges must not wait for large ones, and only their permits bound them.
        let memory_bytes = (plan.weight * MERGE_MEMORY_PER_TABLE_BYTE) as usize;
        let _memory = match plan.weight > MAX_SMALL_WEIGHT {
            true => Some(self.cluster.memory.get_background_account().reserve(memory_bytes).await),
            false => None,
        };
        let merge = async { self.publish_if_claimed(self.prepare_row_merge(plan).await?).await };
        self.watch_task("merge", merge).await
    }

    async fn prepare_row_merge(&self, plan: &MergePlan) -> Result<Option<PendingPublication>> {
        let task = Task::Merge(plan.inputs.clone());
        let Some(session) = self.cluster.log.claim_task(task).await? else { return Ok(None) };
        let catalog = self.load_latest_catalog().await?;
        let (inputs, others): (Vec<_>, Vec<_>) =
            catalog.row_runs.iter().partition(|view| plan.inputs.contains(&view.run.id));
        if inputs.len() < plan.inputs.len() {
            return Err(Rejection::SessionClosed(session.id).into());
        }
        let loads =
            inputs.iter().map(|view| async { view.load_row_table(&self.cluster).await.cloned() });
        let tables = run_concurrently(4, loads.collect()).await?;
        let other_shards = Vec::from_iter(others.iter().map(|view| view.run.shard).unique());
        let keys = self.cluster.keys.clone();
        let rows = run_blocking(usize::MAX, move || {
            let mut rows = Vec::from_iter(tables.iter().flat_map(|table| table.iter_rows()));
            retain_latest_rows(&mut rows);
            // A removal is needed while another run may have an earlier version. Later seals have none.
            rows.retain(|(_, row)| {
                row.value.is_some() || {
                    let hash = hash_row_key(&keys, &row.key);
                    other_shards.iter().any(|shard| shard.contains_hash(hash.0))
                }
            });
            rows
        });
        let runs = self.build_row_runs(session.id, rows.await?, plan.depth).await?;
        let replaced = inputs.into_iter().map(|view| (view.clone(), Vec::new()));
        Ok(Some(PendingPublication::new(session, runs, Replaced::Runs(replaced.collect()))))
    }
}
