//! Finds the dates that documents lose between two snapshots, for the [`DateHistory`].
//!
//! [`DateHistory`]: super::DateHistory

use std::time::Duration;

use foldhash::HashMap;
use sealdex_protocol::RunId;
use sealdex_scheme::keys::LookupKeys;
use sealdex_text::DocumentDate;
use sealdex_transport::Lane;
use tokio::time::{Instant, timeout_at};

use super::date_history::{DateChanges, Entry, MAX_ENTRIES};
use super::{CatalogView, LoggedOperation, LoggedUpdate, RunTable, RunView, Snapshot, Snapshots};
use super::{clear_refused_updates, load_updates};
use crate::cluster::run_concurrently;

/// The longest that a snapshot waits for what only the history needs. Then the history has a gap.
const MAX_LOAD_TIME: Duration = Duration::from_secs(1);
/// Bounds the backlog while snapshots fail.
const MAX_SEALED_UPDATES: usize = 1 << 14;

impl Snapshots {
    /// Returns the changes up to the next snapshot, which has `index` and `catalog`, and adds `updates`
    /// and `superseded`. The caller holds `advancing`.
    pub(super) async fn find_date_changes(
        &self,
        index: u64,
        catalog: &CatalogView,
        updates: &[(u64, LoggedUpdate)],
        superseded: &[(RunId, u32)],
    ) -> DateChanges {
        let deadline = Instant::now() + MAX_LOAD_TIME;
        let start_index = self.current.read().await.index;
        let loading = self.load_sealed_updates(start_index, catalog.source.sealed_index);
        let sealed = timeout_at(deadline, loading).await.ok().flatten();
        let has_gap = sealed.is_none();
        let mut sealed = sealed.unwrap_or_default();
        clear_refused_updates(&self.current.read().await.tail.versions, &mut sealed);
        loop {
            let snapshot = self.current.read().await;
            let mut finder = ChangeFinder {
                keys: &self.cluster.keys,
                snapshot: &snapshot,
                changes: DateChanges { has_gap, ..DateChanges::default() },
                unloaded_runs: HashMap::default(),
            };
            finder.add_updates(sealed.iter().chain(updates));
            if catalog.source.import_version > snapshot.catalog.source.version {
                finder.add_imports(index, catalog, superseded);
            }
            let ChangeFinder { changes, unloaded_runs, .. } = finder;
            drop(snapshot);
            if unloaded_runs.is_empty() {
                return changes;
            }
            let is_small = |run: &RunView| {
                run.descriptor.document_count as usize <= MAX_ENTRIES && !run.is_outdated()
            };
            let loads =
                Vec::from_iter(unloaded_runs.values().map(|run| run.load_table(&self.cluster)));
            if changes.has_gap
                || !unloaded_runs.values().all(is_small)
                || !matches!(timeout_at(deadline, run_concurrently(16, loads)).await, Ok(Ok(_)))
            {
                return DateChanges { has_gap: true, ..changes };
            }
        }
    }

    /// Removes from the backlog what the snapshot at `index` has, and any excess of sealed updates.
    pub(super) fn trim_backlog(&self, index: u64) {
        let sealed_index = self.cluster.read_state(|state| state.catalog.sealed_index);
        let backlog = &mut *self.backlog.lock();
        let count_until = |last| backlog.entries.partition_point(|(entry, _)| entry.index <= last);
        let (mut count, sealed_count) = (count_until(index), count_until(sealed_index));
        if sealed_count > count + MAX_SEALED_UPDATES {
            (count, backlog.gap_index) = (sealed_count, backlog.gap_index.max(sealed_index));
        }
        backlog.remove_entries(count);
    }

    /// Returns the updates after `start_index` that have left the tail, or `None` if one is missing.
    async fn load_sealed_updates(
        &self,
        start_index: u64,
        sealed_index: u64,
    ) -> Option<Vec<(u64, LoggedUpdate)>> {
        if sealed_index <= start_index {
            return Some(Vec::new());
        }
        let (entries, layouts) = {
            let backlog = self.backlog.lock();
            // The backlog starts at the replica's index, which precedes only the first snapshot.
            if start_index == 0 || backlog.gap_index > start_index {
                return None;
            }
            let entries = backlog.entries.iter().map(|(entry, _)| entry);
            let sealed =
                entries.filter(|entry| (start_index + 1..=sealed_index).contains(&entry.index));
            (Vec::from_iter(sealed.cloned()), backlog.layouts.clone())
        };
        load_updates(&self.cluster, &entries, &self.own_updates, &layouts, Lane::Large).await.ok()
    }
}

struct ChangeFinder<'a> {
    keys: &'a LookupKeys,
    /// The state before the changes.
    snapshot: &'a Snapshot,
    changes: DateChanges,
    /// `changes` is incomplete without the tables of these runs.
    unloaded_runs: HashMap<RunId, RunView>,
}

impl<'a> ChangeFinder<'a> {
    fn add_updates(&mut self, updates: impl Iterator<Item = &'a (u64, LoggedUpdate)>) {
        let mut new_dates = HashMap::default();
        for &(index, ref update) in updates {
            for operation in &update.operations {
                let hash = operation.get_hash();
                let date = operation.record.as_ref().and_then(|record| record.get_date());
                let former = new_dates
                    .insert(hash, date)
                    .unwrap_or_else(|| self.find_date(operation, update.resolved_version));
                if let Some(former) = former.filter(|&former| Some(former) != date) {
                    self.changes.entries.push(Entry { index, hash, date: former });
                }
            }
        }
    }

    /// Returns the date that the document of `operation` has in the snapshot.
    fn find_date(
        &mut self,
        operation: &LoggedOperation,
        resolved_version: u64,
    ) -> Option<DocumentDate> {
        let Snapshot { catalog, hidden, tail, .. } = self.snapshot;
        let (hash, (run_id, ordinal)) = (operation.get_hash(), operation.get_superseded());
        if let Some((_, record)) = tail.versions.0.get(&hash) {
            return record.as_ref()?.get_date();
        }
        if let Some(run_index) = catalog.get_run_index(run_id)
            && !hidden[run_index].contains(ordinal as usize)
        {
            return self.find_table(&catalog.runs[run_index])?.get_date(ordinal);
        }
        // The writer has searched other runs than those of the snapshot.
        let searched_version = if run_id == RunId([0; 16]) { resolved_version } else { 0 };
        let runs = catalog.runs.iter().zip(hidden.iter()).rev();
        let runs = runs.take_while(|(run, _)| run.run.version > searched_version);
        runs.filter(|(run, _)| run.run.shard.contains_hash(hash.0)).find_map(|(run, hidden)| {
            let table = self.find_table(run)?;
            let ordinal = table.find_ordinal(self.keys, hash).ok()?;
            table.get_date(ordinal).filter(|_| !hidden.contains(ordinal as usize))
        })
    }

    /// An import has no updates, so this adds each version that one may have replaced, or that it has
    /// added and that is replaced by `index`.
    fn add_imports(&mut self, index: u64, catalog: &CatalogView, superseded: &[(RunId, u32)]) {
        let Snapshot { catalog: old, hidden, .. } = self.snapshot;
        // A merge leaves no trace of the versions that were replaced before it.
        let has_run = |version| catalog.runs.iter().any(|run| run.run.version == version);
        if self.snapshot.index == 0
            || !(old.source.version + 1..=catalog.source.import_version).all(has_run)
        {
            self.changes.has_gap = true;
            return;
        }
        let update_count = self.changes.entries.len();
        for (run, hidden) in old.runs.iter().zip(hidden.iter()) {
            match catalog.get_run(run.run.id) {
                Some(later) => self.add_versions(index, run, later.deleted.difference(hidden)),
                None => self.add_versions(index, run, hidden.zeroes()),
            }
        }
        let is_new = |run: &&RunView| old.get_run(run.run.id).is_none();
        for run in catalog.runs.iter().filter(is_new) {
            self.add_versions(index, run, run.deleted.ones());
        }
        for &(run, ordinal) in superseded {
            if let Some(run) = catalog.get_run(run).filter(is_new) {
                self.add_versions(index, run, [ordinal as usize].into_iter());
            }
        }
        if self.changes.entries.len() > update_count {
            self.changes.import_range = Some(self.snapshot.index + 1..index);
        }
    }

    fn add_versions(&mut self, index: u64, run: &RunView, ordinals: impl Iterator<Item = usize>) {
        for ordinal in ordinals {
            if self.changes.entries.len() >= MAX_ENTRIES {
                self.changes.has_gap = true;
                return;
            }
            let Some(table) = self.find_table(run) else { return };
            if let Some(date) = table.get_date(ordinal as u32) {
                let hash = self.keys.hash_document_id(table.get_id(ordinal as u32));
                self.changes.entries.push(Entry { index, hash, date });
            }
        }
    }

    fn find_table<'b>(&mut self, run: &'b RunView) -> Option<&'b RunTable> {
        let table = run.find_table();
        if table.is_none() {
            self.unloaded_runs.entry(run.run.id).or_insert_with(|| run.clone());
        }
        table
    }
}
