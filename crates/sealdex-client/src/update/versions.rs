//! Finds the versions that an update replaces, and reads only the records that it depends on.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use sealdex_protocol::command::Task;
use sealdex_scheme::keys::DocumentHash;
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_transport::Lane;

use super::request::{Dependency, Records, UpdateRequest};
use crate::cluster::run_concurrently;
use crate::content_check::{ContentCandidates, find_content_candidates, may_have_content};
use crate::holds::HoldTable;
use crate::memory::{LookupMemory, MEMORY_PER_RECORD_BYTE, RecordCharge};
use crate::ownership::{TestedVersion, test_versions};
use crate::read::TailLookup;
use crate::record::relation::ROLE_TERMS;
use crate::snapshot::{CatalogView, LoggedOperation, Resolution, RunView};
use crate::{Client, Restriction, Result};

const MAX_CONCURRENT_READS: usize = 64;
/// An update that derives a record from a stored one also holds the new one, encoded and encrypted.
const COPIES_PER_DERIVED_RECORD: usize = 4;

/// The documents of an update at `index`.
pub(crate) struct Versions {
    pub index: u64,
    pub records: Records,
    /// Omits the documents in the tail, whose versions in runs are already hidden.
    pub resolution: Resolution,
    pub holds: Arc<HoldTable>,
    /// Covers `records`, and the update that is derived from them.
    pub memory: RecordCharge,
}

type LiveVersions<'a> = HashMap<DocumentHash, (&'a RunView, u32)>;

impl Client {
    /// Returns the versions in the replica, without a barrier. If records had to be read, it looks
    /// again, so that writes during the reads do not make readers refuse the update.
    pub(crate) async fn read_versions(&self, update: &UpdateRequest<'_>) -> Result<Versions> {
        let cluster = &self.0.cluster;
        let (mut is_last_lookup, mut memory) = (false, LookupMemory::default());
        loop {
            memory.reserve_missing().await?;
            let TailLookup { index, catalog, records, sealed } =
                self.search_cached_tail(update.hashes).await?;
            let holds = self.0.holds.load_table(cluster)?;
            let mut live = catalog.find_live_documents(cluster, sealed).await?;
            let resolution = Resolution::new(&catalog, &live);
            if let Dependency::Request(operations) = update.dependency {
                self.retain_undecided(&mut live, &catalog, operations, update.restriction, &holds)
                    .await;
            }
            let mut records = Records::from_iter(records);
            if !memory.try_cover(self.estimate_update_memory(update, &records, &live).await?) {
                continue;
            }
            let mut reads = Vec::new();
            for (hash, (run, ordinal)) in live {
                let location = (run.run.id, ordinal);
                match update.cache.lock().get(&location) {
                    Some(record) => _ = records.insert(hash, record.clone()),
                    None => reads.push(async move {
                        let record = run.read_record(cluster, ordinal, Lane::Bulk).await?;
                        update.cache.lock().insert(location, record.clone());
                        Ok((hash, record))
                    }),
                }
            }
            let is_complete = reads.is_empty() || is_last_lookup;
            records.extend(run_concurrently(MAX_CONCURRENT_READS, reads).await?);
            if is_complete {
                return Ok(Versions {
                    index,
                    records,
                    resolution,
                    holds,
                    memory: memory.into_charge(),
                });
            }
            is_last_lookup = true;
        }
    }

    /// Returns the memory that `update` needs for `tail_records` and the records of `sealed`. It decodes
    /// one at a time.
    async fn estimate_update_memory(
        &self,
        update: &UpdateRequest<'_>,
        tail_records: &Records,
        sealed: &LiveVersions<'_>,
    ) -> Result<usize> {
        let mut sizes = Vec::from_iter(tail_records.values().map(|record| record.0.len()));
        for &(run, ordinal) in sealed.values() {
            sizes.push(run.estimate_record_bytes(&self.0.cluster, ordinal).await?);
        }
        let held_bytes = match update.dependency {
            Dependency::Request(_) => sizes[tail_records.len()..].iter().sum(),
            _ => COPIES_PER_DERIVED_RECORD * sizes.iter().sum::<usize>(),
        };
        Ok(held_bytes + MEMORY_PER_RECORD_BYTE * sizes.into_iter().max().unwrap_or(0))
    }

    /// Removes the `versions` whose replacement by `operations` neither a rule nor a hold can forbid,
    /// and that are neither containers nor members.
    async fn retain_undecided(
        &self,
        versions: &mut LiveVersions<'_>,
        catalog: &Arc<CatalogView>,
        operations: &[LoggedOperation],
        restriction: &Restriction,
        holds: &HoldTable,
    ) {
        let mut undecided = HashSet::default();
        // An import compares its lines with the versions that a restricted caller deletes, and its
        // retry also with those that such a caller replaces.
        let (has_import, has_tracking_job) = self.0.cluster.read_state(|state| {
            (state.has_task(&Task::Import), state.added.jobs.find_first_tracking_job().is_some())
        });
        // The search does not depend on `versions`, so servers do not learn whether there are any.
        let mut content = ContentCandidates::default();
        if operations
            .iter()
            .any(|next| restriction.may_erase_protected_content(next.record.as_ref()))
        {
            content = find_content_candidates(self, catalog, &content).await.unwrap_or_default();
        }
        let marks = match holds.requires_guards() {
            true => Some(self.load_marks(catalog).await),
            false => None,
        };
        let keys = &self.0.cluster.keys;
        let mut is_allowed = vec![true; operations.len()];
        if let Some(test) = restriction.build_version_test(keys) {
            let mut tested = Vec::with_capacity(operations.len());
            for operation in operations {
                tested.push(TestedVersion {
                    location: versions.get(&operation.get_hash()).copied(),
                    kept_labels: restriction.list_kept_labels(keys, operation.record.as_ref()),
                });
                tokio::task::coop::consume_budget().await;
            }
            let runs = Vec::from_iter(&catalog.runs);
            is_allowed = test_versions(&self.0.searcher, &test, runs, &tested).await;
        }
        for (operation, is_allowed) in operations.iter().zip(is_allowed) {
            let Some(&(run, ordinal)) = versions.get(&operation.get_hash()) else { continue };
            let mut ordinals = OrdinalSet::from_ordinals(&[ordinal], run.descriptor.document_count);
            let new = operation.record.as_ref();
            let needs_version = !restriction.is_empty()
                && !operation.is_imported
                && (has_tracking_job || (has_import && new.is_none()));
            if !needs_version
                && marks
                    .as_ref()
                    .is_none_or(|marks| !marks.may_have_term(run, ordinal, &ROLE_TERMS))
                && !(restriction.may_erase_protected_content(new)
                    && may_have_content(&content, run, ordinal))
                && is_allowed
            {
                let coverage = &self.0.indexer.hold_coverage;
                coverage
                    .retain_covered(&self.0.snapshots, holds, (catalog, run), &mut ordinals)
                    .await;
            }
            if !ordinals.is_empty() {
                undecided.insert(operation.get_hash());
            }
            tokio::task::coop::consume_budget().await;
        }
        versions.retain(|hash, _| undecided.contains(hash));
    }
}
