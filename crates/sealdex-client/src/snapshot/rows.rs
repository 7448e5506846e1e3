//! The rows of one snapshot: those of its tail and those of its row runs.

use std::sync::Arc;

use itertools::Itertools;
use sealdex_protocol::Shard;
use sealdex_replica::Keyring;

use super::row_table::{Row, RowTable, RowTerm, RowVersion, hash_row_key, retain_latest_rows};
use super::run::{MAX_CONCURRENT_LOADS, RunView};
use crate::Result;
use crate::cluster::{Cluster, run_concurrently};

/// New rows share a table with each preceding one of at most this many times their number.
const MERGE_RATIO: usize = 2;
/// Bounds the time for which an update holds the lock of the snapshot.
const MAX_MERGED_TAIL_ROWS: usize = 2048;

/// The unsealed rows, as tables of consecutive updates, each with the index of its last one. A table
/// may also have sealed rows, which is harmless, because it has their later versions up to that index.
#[derive(Clone, Default)]
pub(crate) struct TailRows(Vec<(u64, Arc<RowTable>)>);

impl TailRows {
    /// `rows` are in the order of the log.
    pub(super) fn append_rows(&mut self, mut rows: Vec<RowVersion>) {
        let Some(&(last_index, _)) = rows.last() else { return };
        while let Some((_, previous)) = self.0.pop_if(|(_, previous)| {
            let count = previous.count_rows() as usize;
            count <= MERGE_RATIO * rows.len() && count + rows.len() <= MAX_MERGED_TAIL_ROWS
        }) {
            rows.splice(..0, previous.iter_rows());
        }
        retain_latest_rows(&mut rows);
        self.0.push((last_index, Arc::new(RowTable::open(RowTable::encode(&rows), None))));
    }

    pub(super) fn remove_sealed(&mut self, sealed_index: u64) {
        self.0.retain(|(last_index, _)| *last_index > sealed_index);
    }

    /// Returns these rows with those of `runs`, which are from the same snapshot.
    pub async fn load_view(&self, cluster: &Arc<Cluster>, runs: &[RunView]) -> Result<RowView> {
        let loads = runs
            .iter()
            .map(|run| async { Ok((run.run.shard, run.load_row_table(cluster).await?.clone())) });
        let mut tables = run_concurrently(MAX_CONCURRENT_LOADS, loads.collect()).await?;
        tables.extend(self.0.iter().map(|(_, table)| (Shard::ROOT, table.clone())));
        Ok(RowView { keys: cluster.keys.clone(), tables: tables.into() })
    }
}

/// All rows at one index. Servers see none of its lookups.
#[derive(Clone)]
pub(crate) struct RowView {
    keys: Arc<Keyring>,
    tables: Arc<[(Shard, Arc<RowTable>)]>,
}

impl RowView {
    pub fn get_row(&self, key: &[u8]) -> Option<Row> {
        Some(self.find_latest_version(key)?.1.1).filter(|row| row.value.is_some())
    }

    /// Iterates in key order over the rows with `prefix` whose keys are at least `start`.
    pub fn iter_range<'a>(
        &'a self,
        prefix: Vec<u8>,
        start: &[u8],
    ) -> impl Iterator<Item = Row> + use<'a> {
        let start = start.max(&prefix);
        let tables =
            Vec::from_iter(self.tables.iter().map(|(_, table)| table.iter_rows_from(start)));
        tables
            .into_iter()
            .kmerge_by(|left, right| (&left.1.key, right.0) < (&right.1.key, left.0))
            .map(|(_, row)| row)
            .take_while(move |row| row.key.starts_with(&prefix))
            .dedup_by(|first, later| first.key == later.key)
            .filter(|row| row.value.is_some())
    }

    /// Iterates in any order over the rows that have `term`.
    pub fn iter_term_rows(&self, term: RowTerm) -> impl Iterator<Item = Row> {
        self.tables.iter().enumerate().flat_map(move |(table_index, (_, table))| {
            table.iter_term_rows(term).map(|(_, row)| row).filter(move |row| {
                self.find_latest_version(&row.key).is_some_and(|latest| latest.0 == table_index)
            })
        })
    }

    /// Returns the latest version of `key`, after the index of its table.
    fn find_latest_version(&self, key: &[u8]) -> Option<(usize, RowVersion)> {
        let hash = hash_row_key(&self.keys, key);
        let versions = self.tables.iter().enumerate().filter_map(|(index, (shard, table))| {
            let version =
                shard.contains_hash(hash.0).then(|| table.iter_rows_from(key).next())??;
            (version.1.key == key).then_some((index, version))
        });
        versions.max_by_key(|(_, (log_index, _))| *log_index)
    }
}
