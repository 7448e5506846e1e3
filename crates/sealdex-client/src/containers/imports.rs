//! Compares the lines of an import or a restore with the stored containers, before a build and again
//! before its publication. [`copy_record`] decides what each line stores.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use sealdex_protocol::limits::{CONTENTION_TIMEOUT, MAX_BATCH_OPERATIONS};
use sealdex_protocol::version::Version;
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::LabelSelection;
use sealdex_text::query::Query;
use tokio::time::{Instant, sleep};

use super::copying::{CopyContext, copy_record, describe_whole_message};
use super::ownership::CopyJob;
use super::queries::build_member_query;
use crate::cluster::POLL_INTERVAL;
use crate::holds::{BindingHolds, HoldTable};
use crate::record::Record;
use crate::record::relation::{
    FamilyRole, HAS_PENDING_CHANGE, IS_CONTAINER, IS_DELETED, IS_MEMBER, IS_UNEXPANDED, ROLE_TERMS,
    Relation, Role,
};
use crate::snapshot::HashedRecord;
use crate::update::Records;
use crate::{
    Client, Condition, Error, HoldExemption, LabelChange, QUARANTINE_LABEL, Restriction, Result,
};

const CONTAINER_TERMS: [&str; 3] = [IS_CONTAINER, IS_UNEXPANDED, HAS_PENDING_CHANGE];

/// By its ID, each stored container that has members among some lines.
type Parents = BTreeMap<String, Parent>;

/// What the line of a member derives from its container.
#[derive(Default)]
struct Parent {
    expands_attachments: bool,
    /// The [`Relation::later_labels`] with index 0, and the labels that have an index.
    added_labels: BTreeSet<(String, u64)>,
}

/// The stored containers from which the records of a part were derived.
#[derive(Default)]
pub(crate) struct ContainerVersions {
    /// Those that lines replace.
    replaced: BTreeSet<[u8; 16]>,
    parents: Parents,
    passes_label_changes: bool,
}

/// The result of [`Client::copy_imported_records`].
#[derive(Default)]
pub(crate) struct CopiedPart {
    pub containers: ContainerVersions,
    /// The lines that a restore omits, each with its warning.
    pub skipped: Vec<(DocumentHash, String)>,
    /// For those that would only delete: the ID, and the labels that the stored version lacks.
    pub missing_labels: Vec<(String, Vec<String>)>,
    /// If there are any, the records are not usable. See [`Client::wait_for_containers`].
    pub busy_ids: Vec<String>,
}

impl Client {
    /// Replaces the `records` of a bulk import with what `job` stores for them. A restore has
    /// `protected` labels.
    ///
    /// Members pass their container's change of labels if the part `is_last_attempt`, because
    /// continuous changes of many containers would otherwise exclude it forever.
    pub(crate) async fn copy_imported_records(
        &self,
        records: &mut [HashedRecord],
        (job, exemptions): (CopyJob, &[HoldExemption]),
        protected: Option<&LabelSelection>,
        is_last_attempt: bool,
    ) -> Result<CopiedPart> {
        let mut part = CopiedPart::default();
        part.containers.passes_label_changes = is_last_attempt;
        let cluster = &self.0.cluster;
        self.prepare_related_puts(Vec::from_iter(records.iter().map(|new| &new.record))).await?;
        let holds = self.0.holds.load_table(cluster)?;
        if !holds.requires_guards() {
            return Ok(part);
        }
        let lines = Vec::from_iter(records.iter().map(|new| (new.hash, &new.record)));
        (part.containers.parents, part.busy_ids) =
            self.read_parents(&lines, is_last_attempt).await?;
        let whole_messages = self.list_whole_messages(&lines, &part.containers.parents).await?;
        for (hash, id) in whole_messages {
            if !job.is_restore {
                return Err(Error::from_input("the line", describe_whole_message(&id)));
            }
            part.skipped
                .push((hash, format!("the backup's record {}", describe_whole_message(&id))));
        }
        let protected = protected.filter(|_| self.has_cluster_version(Version::V11));
        let protected = protected.map(|labels| self.add_restored_denials(labels)).transpose()?;
        let start_index = self.get_import_start_index(job.id);
        let context = CopyContext { job, start_index, protected: protected.as_ref() };
        let skipped_hashes = HashSet::from_iter(part.skipped.iter().map(|&(hash, _)| hash));
        for records in records.chunks_mut(MAX_BATCH_OPERATIONS) {
            let hashes = Vec::from_iter(records.iter().map(|new| new.hash));
            let replaced = self.read_marked_records(&hashes, &ROLE_TERMS).await?;
            part.containers.replaced.extend(iter_container_versions(&replaced));
            let busy = replaced.iter().filter(|old| !old.admits_import_lines());
            part.busy_ids.extend(busy.map(Record::get_id));
            if !part.busy_ids.is_empty() {
                continue;
            }
            let hash_record =
                |old: Record| (cluster.keys.hash_document_id(old.get_header().id), old);
            let replaced = Records::from_iter(replaced.into_iter().map(hash_record));
            let lines = records.iter_mut().map(|new| (&mut new.record, replaced.get(&new.hash)));
            self.follow_containers(lines.collect(), Some(context)).await?;
            for new in records.iter_mut().filter(|new| !skipped_hashes.contains(&new.hash)) {
                let old = replaced.get(&new.hash);
                let Some(record) = copy_record(old, &new.record, context)? else {
                    let id = new.record.get_id();
                    let warning = format!(
                        "{id:?} stays as it is, although the backup records a deletion of or in it"
                    );
                    part.skipped.push((new.hash, warning));
                    let labels = old.map(|old| new.record.subtract_labels(old)).unwrap_or_default();
                    part.missing_labels.push((id, labels));
                    continue;
                };
                if let Some(old) = old.filter(|old| old.get_role().keeps_members()) {
                    self.check_held_members(old, &record, (&holds, exemptions)).await?;
                }
                new.record = record;
                tokio::task::coop::consume_budget().await;
            }
        }
        Ok(part)
    }

    /// Adds those of [`CopiedPart::missing_labels`] that are `protected`, so that what a restore keeps
    /// is behind the walls of its backup. Returns the IDs of the changed documents.
    pub(crate) async fn add_protected_labels(
        &self,
        missing_labels: Vec<(String, Vec<String>)>,
        protected: &LabelSelection,
    ) -> Result<Vec<String>> {
        let (mut ids, unrestricted) = (Vec::new(), Restriction::default());
        for (id, mut labels) in missing_labels {
            labels.retain(|label| label != QUARANTINE_LABEL && protected.contains_label(label));
            if !labels.is_empty() {
                let (change, attempt) =
                    (LabelChange::new(&labels, &[])?, self.begin_attempt(None, None));
                self.change_labels(&id, change, Condition::default(), &attempt, &unrestricted)
                    .await?;
                ids.push(id);
            }
        }
        Ok(ids)
    }

    /// Fails if one of the `lines` of an import in batches is the whole of an expanded message.
    pub(crate) async fn check_imported_members(
        &self,
        lines: &[(DocumentHash, &Record)],
    ) -> Result<()> {
        let (parents, _) = self.read_parents(lines, true).await?;
        match self.list_whole_messages(lines, &parents).await?.first() {
            Some((_, id)) => Err(Error::from_input("the line", describe_whole_message(id))),
            None => Ok(()),
        }
    }

    /// Fails unless `records` still follow from the stored containers, so that the part is built again.
    pub(crate) async fn check_replaced_containers(
        &self,
        records: &[HashedRecord],
        expected: &ContainerVersions,
    ) -> Result<()> {
        if !self.0.holds.load_table(&self.0.cluster)?.requires_guards() {
            return Ok(());
        }
        let lines = Vec::from_iter(records.iter().map(|new| (new.hash, &new.record)));
        let (mut parents, mut busy_ids) =
            self.read_parents(&lines, expected.passes_label_changes).await?;
        let mut replaced = BTreeSet::new();
        for records in records.chunks(MAX_BATCH_OPERATIONS) {
            let hashes = Vec::from_iter(records.iter().map(|new| new.hash));
            let stored = self.read_marked_records(&hashes, &CONTAINER_TERMS).await?;
            replaced.extend(iter_container_versions(&stored));
            busy_ids
                .extend(stored.iter().filter(|old| !old.admits_import_lines()).map(Record::get_id));
        }
        // The job's other parts replace the parents, so only what a member derives from them counts.
        let absent = Parent::default();
        let get_earlier = |id: &String| expected.parents.get(id).unwrap_or(&absent);
        let has_new_label = parents
            .iter()
            .any(|(id, parent)| !parent.added_labels.is_subset(&get_earlier(id).added_labels));
        parents.retain(|id, _| !get_earlier(id).expands_attachments);
        let is_unchanged = replaced == expected.replaced
            && busy_ids.is_empty()
            && !has_new_label
            && self.list_whole_messages(&lines, &parents).await?.is_empty();
        match is_unchanged {
            true => Ok(()),
            false => Err(Error::Unavailable {
                reason: "a container changed while it or its members were being replaced".into(),
            }),
        }
    }

    /// Returns once the containers `ids` have admitted an import's lines. It finishes the steps that
    /// need no parser, and waits for a split while that makes progress.
    pub(crate) async fn wait_for_containers(&self, ids: &[String]) -> Result<()> {
        for id in ids {
            let mut last_progress = None;
            while let Some(change) = self.load_change(id).await?
                && !change.record.admits_import_lines()
                && self.apply_pending_change(id).await?.is_some()
            {
                let progress = (change.pending.id, change.pending.batch_count);
                last_progress.take_if(|(earlier, _)| *earlier != progress);
                let (_, start_time) = last_progress.get_or_insert((progress, Instant::now()));
                if start_time.elapsed() > CONTENTION_TIMEOUT {
                    return Err(Error::from_busy_container(id));
                }
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Reads the containers of the members among `lines`. Also returns the IDs of those that admit
    /// no line, apart from changes of labels if the caller `passes_label_changes`.
    async fn read_parents(
        &self,
        lines: &[(DocumentHash, &Record)],
        passes_label_changes: bool,
    ) -> Result<(Parents, Vec<String>)> {
        let ids = HashSet::from_iter(lines.iter().flat_map(|(_, line)| line.get_container_id()));
        let keys = &self.0.cluster.keys;
        let hashes = Vec::from_iter(ids.iter().map(|id| keys.hash_document_id(id.as_bytes())));
        let (mut parents, mut busy_ids) = (Parents::new(), Vec::new());
        for hashes in hashes.chunks(MAX_BATCH_OPERATIONS) {
            for parent in self.read_marked_records(hashes, &CONTAINER_TERMS).await? {
                let relation = parent.get_relation().unwrap_or_default();
                let keeps_member_ids = relation.pending.as_ref().is_some_and(|pending| {
                    !pending.deletes_members && !pending.is_move() && pending.stored_count.is_none()
                });
                if !(parent.admits_import_lines() || passes_label_changes && keeps_member_ids) {
                    busy_ids.push(parent.get_id());
                }
                let Relation { expands_attachments, later_labels, .. } = relation;
                let labels = later_labels.into_iter().map(|label| (label, 0));
                let added_labels = labels.chain(parent.get_history().local.label_indexes).collect();
                parents.insert(parent.get_id(), Parent { expands_attachments, added_labels });
            }
        }
        Ok((parents, busy_ids))
    }

    /// Returns the hash and the ID of each of `lines` that is in no family, although the message with
    /// its ID has been expanded. Its attachments would be readable through it.
    async fn list_whole_messages(
        &self,
        lines: &[(DocumentHash, &Record)],
        parents: &Parents,
    ) -> Result<Vec<(DocumentHash, String)>> {
        let mut whole_messages = Vec::new();
        if parents.values().all(|parent| !parent.expands_attachments) {
            return Ok(whole_messages);
        }
        let is_candidate = |line: &Record| {
            let parent = line.get_container_id().and_then(|id| parents.get(id));
            parent.is_some_and(|parent| parent.expands_attachments)
                && matches!(
                    line.get_relation(),
                    Some(Relation { role: Role::Member { .. }, family_role: None, .. })
                )
        };
        let candidates = lines.iter().filter(|(_, line)| is_candidate(line));
        let mut family_ids = HashMap::<String, HashSet<String>>::default();
        for hashes in Vec::from_iter(candidates.map(|&(hash, _)| hash)).chunks(MAX_BATCH_OPERATIONS)
        {
            for old in self.read_marked_records(hashes, &[IS_MEMBER, IS_DELETED]).await? {
                let (id, relation) = (old.get_id(), old.get_relation().unwrap_or_default());
                let mut is_expanded = relation.family_role == Some(FamilyRole::Parent);
                // The record of a deletion has no family, but the attachments may remain.
                if let Some(container_id) =
                    old.get_container_id().filter(|_| relation.role.is_deleted())
                {
                    if !family_ids.contains_key(container_id) {
                        family_ids
                            .insert(container_id.into(), self.list_family_ids(container_id).await?);
                    }
                    is_expanded = family_ids[container_id].contains(&id);
                }
                let hash = self.0.cluster.keys.hash_document_id(id.as_bytes());
                whole_messages.extend(is_expanded.then_some((hash, id)));
            }
        }
        Ok(whole_messages)
    }

    /// Returns the IDs of the messages in the container `id` of which an attachment is stored.
    async fn list_family_ids(&self, id: &str) -> Result<HashSet<String>> {
        let role = FamilyRole::Attachment;
        let ids = self
            .list_matching_ids(Query::all([build_member_query(id), role.build_query()]))
            .await?;
        Ok(ids.iter().map(|id| role.get_family_id(id).to_owned()).collect())
    }

    /// Fails if replacing the container `old` with `new` would take the original bytes of a held
    /// member, or take one out of a hold, unless `exemptions` have that member.
    async fn check_held_members(
        &self,
        old: &Record,
        new: &Record,
        (holds, exemptions): (&Arc<HoldTable>, &[HoldExemption]),
    ) -> Result<()> {
        let keeps_bytes = old.get_content_hash() == new.get_content_hash()
            && !new.conceals_content(old)
            || new.find_predecessor(old).is_some();
        let pending = new.get_relation().and_then(|relation| relation.pending);
        let change = pending.as_ref().and_then(LabelChange::from_pending);
        if keeps_bytes && change.is_none() {
            return Ok(());
        }
        let binding = BindingHolds::new(holds, exemptions);
        let replace = |member: &Record| {
            let replaced = match change.as_ref().filter(|_| keeps_bytes) {
                Some(change) => change.apply_to_record(member)?.or_else(|| Some(member.clone())),
                None => None,
            };
            let result = binding.select_holds(member)?.check_replacement(member, replaced.as_ref());
            Ok(if result.is_ok() { Some(member.clone()) } else { replaced })
        };
        self.check_member_replacements(&old.get_id(), (&Restriction::default(), holds), replace)
            .await
    }
}

fn iter_container_versions(records: &[Record]) -> impl Iterator<Item = [u8; 16]> {
    let containers = records.iter().filter(|record| record.get_role().keeps_members());
    containers.map(Record::compute_version_hash)
}
