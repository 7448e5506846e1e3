//! Publishes built runs by compare-and-swap, with the deletions that are due at that version.

use std::sync::Arc;
use std::time::Duration;

use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use futures::future::BoxFuture;
use sealdex_protocol::catalog::Run;
use sealdex_protocol::command::{Publication, Rejection, Task};
use sealdex_protocol::pack::ContentUploads;
use sealdex_protocol::{RunId, SessionId, codec};
use sealdex_replica::{Maintenance, Reorganization};
use sealdex_scheme::keys::{DocumentHash, Purpose};
use tokio::time::{Instant, timeout_at};

use super::Indexer;
use super::build::BuiltRun;
use super::import::job::ImportJob;
use super::import::label_keeper::LabelKeeper;
use super::import::lines::PendingPart;
use crate::cluster::{
    ObjectWriter, POLL_INTERVAL, Payload, SessionGuard, retry_operation, run_blocking,
};
use crate::containers::ContainerVersions;
use crate::holds::ImportHoldCheck;
use crate::ownership::preload_runs;
use crate::packs::check_addresses;
use crate::record::relation::Role;
use crate::snapshot::{CatalogView, DeletionDelta, HashedRecord, RunView, SPARSE_ENTRY_BITS};
use crate::snapshot::{DateStamp, encode_run_identity, find_ordinals};
use crate::{Error, Result};

/// After this many deltas, the next one is cumulative and replaces them.
const MAX_DELTAS: usize = 64;
const MAX_LOOKUP_FAILURES: usize = 5;
const MAX_INLINE_DELTA_BYTES: usize = 32 << 10;
/// A merge with this many pairs is published only once the runs before it are loaded.
const MIN_PACED_PAIRS: u64 = if cfg!(test) { 20_000 } else { 10_000_000 };
const MAX_PACING_TIME: Duration = Duration::from_secs(60);

/// A seal, merge or import whose files are stored.
pub(crate) struct PendingPublication {
    pub session: SessionGuard,
    pub(super) runs: Vec<BuiltRun>,
    /// Those of the contents that no committed record has.
    pub contents: ContentUploads,
    pub(super) replaces: Replaced,
    pub(super) import: Option<(Arc<ImportJob>, PendingPart)>,
    pub(super) label_keeper: Option<LabelKeeper>,
    /// The containers to which the records of `import` were adapted.
    pub(super) replaced_containers: ContainerVersions,
    /// Whether [`Indexer::order_after_conditional_updates`] has run for `session`.
    pub(super) excludes_conditional_updates: bool,
}

pub(super) enum Replaced {
    /// The earlier versions of the documents with these ascending hashes, in whichever run.
    Documents(Arc<Vec<DocumentHash>>),
    /// These runs as the merge read them, each with its manifest.
    Runs(Vec<(RunView, Vec<DocumentHash>)>),
}

impl PendingPublication {
    pub(super) fn new(session: SessionGuard, runs: Vec<BuiltRun>, replaces: Replaced) -> Self {
        Self {
            session,
            runs,
            contents: ContentUploads::default(),
            replaces,
            import: None,
            label_keeper: None,
            replaced_containers: ContainerVersions::default(),
            excludes_conditional_updates: false,
        }
    }

    fn is_large_merge(&self) -> bool {
        let pair_count: u64 = self.runs.iter().map(|built| built.descriptor.pair_count).sum();
        matches!(self.replaces, Replaced::Runs(_)) && pair_count >= MIN_PACED_PAIRS
    }

    /// Returns each run without a version and a descriptor, with the epoch of its keys.
    fn list_unpublished_runs(&self) -> Vec<(Arc<Run>, u32)> {
        Vec::from_iter(self.runs.iter().map(|built| {
            let (id, shard, segment) = (built.id, built.shard, built.segment.clone());
            let run = Run { id, shard, version: 0, descriptor: Default::default(), segment };
            (Arc::new(run), built.descriptor.get_key_epoch())
        }))
    }

    /// Returns the records of an import in ascending order of hash, and none of a seal or merge.
    fn list_imported_records(&self) -> Vec<HashedRecord> {
        let mut runs = Vec::from_iter(self.runs.iter().filter(|_| self.import.is_some()));
        runs.sort_by_key(|run| run.records[0].hash);
        runs.into_iter().flat_map(|run| run.records.iter().cloned()).collect()
    }
}

impl Indexer {
    /// Commits `pending`. If another publication comes first, only the deletions are recomputed.
    pub(super) async fn publish_runs(&self, mut pending: PendingPublication) -> Result<()> {
        let (mut superseded, mut failure_count) = (HashMap::default(), 0);
        let mut hold_check = ImportHoldCheck::default();
        let imported_records = &pending.list_imported_records();
        check_addresses(
            imported_records.iter().map(|new| &new.record),
            &pending.contents,
            &Default::default(),
        )?;
        preload_runs(&self.snapshots, pending.list_unpublished_runs()).await;
        let pacing_deadline = pending.is_large_merge().then(|| Instant::now() + MAX_PACING_TIME);
        loop {
            let catalog = self.load_latest_catalog().await?;
            // Merges that began together end together, and searches would wait until a gateway has
            // loaded all their runs. This client's load of the previous one stands for the others'.
            if let Some(deadline) = pacing_deadline.filter(|_| !catalog.is_loaded())
                && let Ok(Ok(())) = timeout_at(deadline, catalog.load_runs(&self.cluster)).await
            {
                continue;
            }
            let holds = pending.import.as_ref().map(|(job, _)| job.load_holds()).transpose()?;
            let import = pending.import.as_ref().zip(holds.as_ref());
            let (mut omitted, mut next_step) = (Vec::new(), None);
            if let Some(((job, part), holds)) = import {
                let records = imported_records.iter().map(|new| (new.hash, &new.record));
                let plan = job.plan_part(part, records.clone(), holds).await?;
                let ids =
                    Box::pin(job.client.list_omitted_containers(records, &plan.omitted)).await?;
                if !ids.is_empty() && pending.excludes_conditional_updates {
                    let reason = "a container was deleted while it was being imported".into();
                    return Err(Error::Unavailable { reason });
                }
                Box::pin(job.client.delete_orphaned_members(ids)).await?;
                (omitted, next_step) = (plan.omitted, Some(plan.step));
            }
            let mut deletions = match &pending.replaces {
                Replaced::Runs(inputs) => translate_deletions(&catalog, inputs, &pending.runs),
                Replaced::Documents(hashes) => {
                    let mut runs = Vec::from_iter(&catalog.runs);
                    runs.retain(|run| !superseded.contains_key(&run.run.id));
                    let ordinals = find_ordinals(&self.cluster, &runs, hashes).await;
                    // A merge may have removed a run. A retry is cheaper than another build.
                    if ordinals.is_err() && failure_count < MAX_LOOKUP_FAILURES {
                        failure_count += 1;
                        tokio::time::sleep(POLL_INTERVAL).await;
                        continue;
                    }
                    superseded.extend(runs.iter().map(|run| run.run.id).zip(ordinals?));
                    Vec::from_iter(catalog.runs.iter().map(|run| {
                        let versions: &Vec<_> = &superseded[&run.run.id];
                        let replaced = versions
                            .iter()
                            .filter(|(hash, _)| omitted.binary_search(hash).is_err());
                        let mut ordinals = Vec::from_iter(replaced.map(|&(_, ordinal)| ordinal));
                        ordinals.retain(|&ordinal| !run.deleted.contains(ordinal as usize));
                        (run.run.id, ordinals)
                    }))
                }
            };
            if let Some(keeper) = &mut pending.label_keeper {
                keeper.check_labels(&catalog, imported_records).await?;
            }
            let has_replacements = deletions.iter().any(|(_, ordinals)| !ordinals.is_empty());
            let mut required_setting = None;
            if let Some(((job, _), holds)) = import {
                let containers = &pending.replaced_containers;
                job.client.check_replaced_containers(imported_records, containers).await?;
                if has_replacements {
                    job.check_content(imported_records, &omitted).await?;
                } else {
                    job.send_cover_search(&catalog, imported_records).await;
                }
                let check = hold_check.check_replacements(
                    &self.snapshots,
                    (holds, &self.hold_coverage),
                    &catalog,
                    &deletions,
                    imported_records,
                    job.list_hold_exemptions(),
                );
                required_setting = match check.await {
                    // The records may derive from later versions in the tail, such as a container
                    // that has just been expanded.
                    Err(Error::OnHold { .. }) if !pending.excludes_conditional_updates => {
                        pending.excludes_conditional_updates = true;
                        self.order_after_conditional_updates(pending.session.id, imported_records)
                            .await?;
                        continue;
                    }
                    result => Some(result?),
                };
                deletions.extend(find_built_ordinals(&pending.runs, &omitted));
            }
            if pending.import.is_some() {
                // A seal or another import may have followed the build. If no document is replaced,
                // each stamp must be `PUBLICATION`.
                for run in &mut pending.runs {
                    let mut stamps = run.table_entries.iter().map(|&(_, stamp)| stamp);
                    if has_replacements || stamps.any(|stamp| stamp != DateStamp::PUBLICATION) {
                        self.update_date_stamps(pending.session.id, &catalog, run, &omitted)
                            .await?;
                    }
                }
            }
            let publication = self.create_publication(&pending, &catalog, deletions).await?;
            if pending.import.is_some()
                && !std::mem::replace(&mut pending.excludes_conditional_updates, true)
            {
                self.order_after_conditional_updates(pending.session.id, imported_records).await?;
                // A container may have changed since the checks. The tail would override its line, but
                // not those of its members.
                if imported_records.iter().any(|new| new.record.get_role() != Role::Single) {
                    continue;
                }
            }
            let contents = pending.contents.clone();
            let result = match pending.import.as_ref().zip(next_step) {
                Some(((job, _), step)) => {
                    job.commit_publication((publication, contents), step, required_setting).await?
                }
                None => {
                    let cluster = &self.cluster;
                    let checked = cluster
                        .read_state(|state| Reorganization::new(publication, contents, state));
                    cluster.propose_command(Maintenance::Reorganize(checked?)).await?.map(drop)
                }
            };
            match result {
                Err(Rejection::Conflict) => continue,
                result => result?,
            };
            // The publication is committed even if the replica cannot be refreshed now.
            _ = self.cluster.run_barrier().await;
            return Ok(());
        }
    }

    /// The tail overrides every run, which orders its updates after an import. That is wrong for a
    /// conditional update, which read the version before the import. So this excludes further ones
    /// until the session ends, and seals those that wrote an imported document.
    pub(super) async fn order_after_conditional_updates(
        &self,
        session: SessionId,
        records: &[HashedRecord],
    ) -> Result<()> {
        self.wait_for_excluded_updates().await?;
        self.cluster.propose_command(Maintenance::BeginImportPublication(session)).await??;
        let has_conflict = retry_operation(|| async {
            self.cluster.run_barrier().await?;
            let snapshot = self.snapshots.lock_snapshot().await?;
            Ok(snapshot
                .tail
                .iter_conditional_writes()
                .any(|hash| records.binary_search_by_key(&hash, |record| record.hash).is_ok()))
        });
        if has_conflict.await? {
            self.seal_before_import().await?;
        }
        Ok(())
    }

    /// Waits for the updates that other imports have excluded so far. Later ones do not count, so
    /// that neither imports nor updates starve.
    async fn wait_for_excluded_updates(&self) -> Result<()> {
        let index = self.cluster.get_index();
        while self.cluster.read_state(|state| {
            let mut sessions = state.sessions.iter();
            sessions.any(|(id, session)| id.0 <= index && session.task == Task::ConditionalUpdate)
        }) {
            tokio::time::sleep(POLL_INTERVAL / 4).await;
            self.cluster.run_barrier().await?;
        }
        Ok(())
    }

    /// Boxed, because a seal is itself a publication.
    fn seal_before_import(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(self.seal_acknowledged_updates())
    }

    async fn create_publication(
        &self,
        pending: &PendingPublication,
        catalog: &CatalogView,
        deletions: Vec<(RunId, Vec<u32>)>,
    ) -> Result<Publication> {
        let (session, version) = (pending.session.id, catalog.source.version + 1);
        let (delta, is_cumulative) = encode_delta(pending, catalog, deletions).await?;
        let mut writer = ObjectWriter::new(&self.cluster.servers, session);
        let payload = match delta.len() {
            ..=MAX_INLINE_DELTA_BYTES => Payload::Inline(delta.into()),
            _ => Payload::Stored(writer.append_bytes(&delta).await?),
        };
        let mut uploads = writer.finish_uploads().await?;
        let objects = uploads.iter().map(|upload| upload.object);
        let deletions = self.cluster.servers.encrypt_envelope(
            Purpose::Deletions,
            &version.to_le_bytes(),
            &payload,
            objects,
        );
        let runs = pending.runs.iter().map(
            |BuiltRun { id, shard, descriptor, segment, objects, .. }| {
                let identity = encode_run_identity(*id, *shard, version);
                let descriptor = self.cluster.servers.encrypt_envelope(
                    Purpose::RunDescriptor,
                    &identity,
                    descriptor,
                    objects.clone(),
                );
                Arc::new(Run {
                    id: *id,
                    shard: *shard,
                    version,
                    descriptor,
                    segment: segment.clone(),
                })
            },
        );
        uploads.extend(pending.runs.iter().flat_map(|run| &run.uploads).cloned());
        Ok(Publication {
            session,
            version,
            runs: runs.collect(),
            deletions,
            is_cumulative,
            uploads,
        })
    }
}

/// Maps the documents that were deleted from `inputs` during the merge to ordinals of `outputs`.
fn translate_deletions(
    catalog: &CatalogView,
    inputs: &[(RunView, Vec<DocumentHash>)],
    outputs: &[BuiltRun],
) -> Vec<(RunId, Vec<u32>)> {
    let mut hashes = Vec::new();
    for (input, manifest) in inputs {
        // An input is missing only if the session has expired, and then the commit is rejected.
        if let Some(current) = catalog.get_run(input.run.id) {
            hashes.extend(
                current.deleted.difference(&input.deleted).map(|ordinal| manifest[ordinal]),
            );
        }
    }
    find_built_ordinals(outputs, &hashes)
}

/// Returns for each of `outputs` the ordinals of those `hashes` that it has.
fn find_built_ordinals(outputs: &[BuiltRun], hashes: &[DocumentHash]) -> Vec<(RunId, Vec<u32>)> {
    let lists = outputs.iter().map(|output| {
        let ordinals = hashes
            .iter()
            .flat_map(|hash| output.records.binary_search_by_key(hash, |record| record.hash));
        (output.id, ordinals.map(|ordinal| ordinal as u32).collect())
    });
    lists.collect()
}

/// Encodes `deletions` in a form whose size depends only on public sizes. Also returns whether it
/// is cumulative.
async fn encode_delta(
    pending: &PendingPublication,
    catalog: &CatalogView,
    deletions: Vec<(RunId, Vec<u32>)>,
) -> Result<(Vec<u8>, bool)> {
    // A merge of no runs has no other purpose than to replace the earlier deltas.
    let mut is_cumulative = catalog.source.deletions.len() >= MAX_DELTAS
        || matches!(&pending.replaces, Replaced::Runs(inputs) if inputs.is_empty());
    if let Replaced::Documents(hashes) = &pending.replaces {
        is_cumulative |= hashes.len() as u64 * SPARSE_ENTRY_BITS >= catalog.stored_document_count;
        if !is_cumulative {
            return Ok((
                codec::encode(&DeletionDelta::from_lists(&deletions, hashes.len())),
                false,
            ));
        }
    }
    let mut sets = HashMap::default();
    for run in &pending.runs {
        sets.insert(run.id, Arc::new(FixedBitSet::with_capacity(run.records.len())));
    }
    if is_cumulative {
        sets.extend(catalog.runs.iter().map(|run| (run.run.id, run.deleted.clone())));
    }
    run_blocking(usize::MAX, move || {
        for (run, ordinals) in deletions {
            let set = sets.get_mut(&run).expect("the delta covers every run with deletions");
            Arc::make_mut(set).extend(ordinals.into_iter().map(|ordinal| ordinal as usize));
        }
        let delta = DeletionDelta::from_sets(sets.iter().map(|(run, set)| (*run, &**set)));
        (codec::encode(&delta), is_cumulative)
    })
    .await
}
