//! A snapshot, and how updates and a change of the catalog apply to it.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use sealdex_protocol::RunId;
use sealdex_protocol::state::ClusterState;
use sealdex_scheme::keys::DocumentHash;

use super::migration::MigrationState;
use super::refusals::get_refusals;
use super::tail::Tail;
use super::{CatalogView, LoggedOperation, LoggedUpdate};
use super::{clear_refused_updates, find_ordinals};
use crate::Result;
use crate::cluster::Cluster;

/// All documents at `index`: those of the tail, and those of each run that are not hidden.
#[derive(Default)]
pub(crate) struct Snapshot {
    pub index: u64,
    /// May precede the last seals and merges, see [`super::transition`].
    pub catalog: Arc<CatalogView>,
    /// For each run, its deletion set and the ordinals that the tail supersedes.
    pub hidden: Arc<Vec<Arc<FixedBitSet>>>,
    pub tail: Tail,
    /// The puts and deletes that this and all earlier snapshots have applied.
    pub operation_count: u64,
}

impl Snapshot {
    /// Returns a value that identifies the runs and updates with outdated documents, if any exist.
    /// Those documents may have been replaced since.
    pub fn get_outdated_version(&self) -> Option<u64> {
        let runs =
            self.catalog.runs.iter().filter(|run| run.descriptor.format.has_outdated_records());
        let run_ids = runs.map(|run| u128::from_le_bytes(run.run.id.0) as u64);
        run_ids.chain(self.tail.last_outdated_indexes.values().copied()).reduce(u64::wrapping_add)
    }

    pub(super) fn get_migration_state(&self) -> MigrationState {
        let sealed = self.catalog.migration_state;
        let tail_version = self.tail.last_outdated_indexes.keys().next().copied();
        let min_analyzer_version = sealed.min_analyzer_version.min(tail_version.unwrap_or(u8::MAX));
        MigrationState { min_analyzer_version, ..sealed }
    }

    /// Whether the update at `index`, which this snapshot includes, was refused.
    pub fn is_update_refused(&self, cluster: &Cluster, index: u64) -> Result<bool> {
        match self.tail.updates.binary_search_by_key(&index, |(index, _)| *index) {
            Ok(offset) => Ok(self.tail.updates[offset].1.operations.is_empty()),
            Err(_) => Ok(get_refusals(cluster)?.1.contains(&index)),
        }
    }

    /// Returns the index at which the update at `index` read its documents, if the tail has it.
    pub fn get_read_index(&self, index: u64) -> Option<u64> {
        let offset = self.tail.updates.binary_search_by_key(&index, |(index, _)| *index).ok()?;
        self.tail.updates[offset].1.guard.as_ref().map(|(read_index, _)| *read_index)
    }

    /// Whether the tail has a write to one of `hashes` that follows `index`.
    pub fn has_write_after(&self, hashes: &[DocumentHash], index: u64) -> bool {
        let mut writes = hashes.iter().filter_map(|hash| self.tail.versions.0.get(hash));
        writes.any(|(written_index, _)| *written_index > index)
    }

    fn count_sealed_updates(&self, catalog: &CatalogView) -> usize {
        self.tail.updates.partition_point(|(index, _)| *index <= catalog.source.sealed_index)
    }

    /// Moves to `index`, with the `updates` and `superseded` versions of [`Self::prepare_updates`].
    pub(super) fn apply_updates(
        &mut self,
        index: u64,
        catalog: Arc<CatalogView>,
        updates: Vec<(u64, LoggedUpdate)>,
        superseded: Vec<(RunId, u32)>,
    ) {
        if catalog.source.version != self.catalog.source.version {
            let hidden = catalog.runs.iter().map(|run| {
                let mut hidden = run.deleted.clone();
                if let Some(earlier) = self.catalog.get_run_index(run.run.id) {
                    if self.hidden[earlier].is_superset(&hidden) {
                        return self.hidden[earlier].clone();
                    }
                    Arc::make_mut(&mut hidden).union_with(&self.hidden[earlier]);
                }
                hidden
            });
            self.hidden = Arc::new(hidden.collect());
        }
        for (run, ordinal) in superseded {
            if let Some(run_index) = catalog.get_run_index(run) {
                let hidden = &mut Arc::make_mut(&mut self.hidden)[run_index];
                Arc::make_mut(hidden).insert(ordinal as usize);
            }
        }
        self.tail.remove_sealed(self.count_sealed_updates(&catalog));
        let counts = updates.iter().map(|(_, update)| update.operations.len() as u64);
        self.operation_count += counts.sum::<u64>();
        self.tail.append_updates(updates);
        (self.index, self.catalog) = (index, catalog);
    }

    /// Clears the refused ones of `new_updates`, and lists the versions in `catalog` that the tail
    /// supersedes and that are not hidden yet.
    pub(super) fn prepare_updates(
        &self,
        catalog: &CatalogView,
        new_updates: &mut [(u64, LoggedUpdate)],
    ) -> SupersededVersions {
        clear_refused_updates(&self.tail.versions, new_updates);
        let sealed_count = self.count_sealed_updates(catalog);
        let known_version = self.catalog.source.version;
        let newest_version = catalog.runs.last().map_or(0, |run| run.run.version);
        let kept =
            if known_version < newest_version { &self.tail.updates[sealed_count..] } else { &[] };
        let mut superseded = Vec::new();
        let mut unresolved = Vec::new();
        let mut oldest_version = newest_version;
        for (updates, applied_version) in [(kept, known_version), (&*new_updates, 0)] {
            for (_, update) in updates {
                superseded.extend(update.operations.iter().map(LoggedOperation::get_superseded));
                // A writer with a later catalog has not looked at the runs that only this one has.
                let is_usable = update.resolved_version <= catalog.source.version;
                let resolved_version =
                    applied_version.max(if is_usable { update.resolved_version } else { 0 });
                if resolved_version < newest_version {
                    oldest_version = oldest_version.min(resolved_version);
                    unresolved.extend(update.operations.iter().map(LoggedOperation::get_hash));
                }
            }
        }
        SupersededVersions { superseded, unresolved, oldest_version }
    }
}

/// Whether a snapshot at `index` can reach that of `state` with its catalog of `version`.
pub(super) fn can_keep_catalog(index: u64, version: u64, state: &ClusterState) -> bool {
    (state.catalog.import_version..state.catalog.version).contains(&version)
        && index >= state.catalog.sealed_index
}

pub(super) struct SupersededVersions {
    /// Those that their writers found.
    superseded: Vec<(RunId, u32)>,
    /// The documents that may also be in a run that is newer than `oldest_version`.
    unresolved: Vec<DocumentHash>,
    oldest_version: u64,
}

impl SupersededVersions {
    /// Returns the run and the ordinal of each version. This may read tables.
    pub async fn resolve_ordinals(
        self,
        cluster: &Arc<Cluster>,
        catalog: &CatalogView,
    ) -> Result<Vec<(RunId, u32)>> {
        let Self { mut superseded, mut unresolved, oldest_version } = self;
        if !unresolved.is_empty() {
            unresolved.sort_unstable();
            unresolved.dedup();
            let runs =
                Vec::from_iter(catalog.runs.iter().filter(|run| run.run.version > oldest_version));
            let found = find_ordinals(cluster, &runs, &Arc::new(unresolved)).await?;
            for (run, versions) in runs.iter().zip(found) {
                superseded.extend(versions.into_iter().map(|(_, ordinal)| (run.run.id, ordinal)));
            }
        }
        Ok(superseded)
    }
}
