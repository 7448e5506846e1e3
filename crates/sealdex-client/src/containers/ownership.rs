//! A pending change that an import or a restore has stored waits for that job, and for no other.
//!
//! The job stores a container and its members in any order, so the change must not begin before the
//! last line. Whoever applies it first *releases* it, in a commit that also records whether the
//! job has stored its whole input.

use sealdex_protocol::codec;
use sealdex_protocol::job::{JobId, JobOutcome};
use serde::{Deserialize, Serialize};

use super::change::ContainerChange;
use super::queries::{build_member_query, select_members};
use crate::record::Record;
use crate::record::relation::{HAS_PENDING_CHANGE, IS_DELETED, PendingChange, Relation, Role};
use crate::{BodyKind, Client, Error, JobStatus, LabelChange, QUARANTINE_LABEL, Result};

/// Begins a `compared_hash` that is an encoded [`ChangeOwner`]. An import compares no version, and
/// earlier releases read this as the hash of none.
const OWNER_TAG: &[u8; 16] = b"sealdex job\0\0\0\0\0";
const MAX_RECORDS_PER_READ: usize = 64;

/// An import or a restore. The parts of a restore from a store have the ID of their parent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CopyJob {
    pub id: JobId,
    pub is_restore: bool,
}

/// The job that has stored a pending change.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ChangeOwner {
    pub job: CopyJob,
    /// Whether members of the container are other lines of the input.
    pub has_member_lines: bool,
    pub is_released: bool,
}

/// The containers in the input of an import or a restore.
#[derive(Clone, Default)]
pub struct ImportedContainers {
    /// The ID of the job.
    pub job_id: u64,
    /// Whether the job may have stored a pending change.
    pub may_own_changes: bool,
    /// The IDs of the containers that an earlier release stored as one document.
    pub unexpanded_ids: Vec<String>,
}

impl PendingChange {
    /// Returns `None` if a request or a migration has stored this change.
    pub fn get_owner(&self) -> Option<ChangeOwner> {
        let encoded = self.split_options.compared_hash?;
        codec::decode_next(&mut encoded.strip_prefix(OWNER_TAG)?).ok()
    }

    pub fn set_owner(&mut self, owner: ChangeOwner) {
        let mut encoded = [&OWNER_TAG[..], &codec::encode(&owner)].concat();
        encoded.resize(32, 0);
        self.split_options.compared_hash = encoded.try_into().ok();
        self.split_options.extended_hash = None;
    }

    /// Whether the file is the only record of its members in a backup, so that deleted ones return.
    pub fn restores_whole_file(&self) -> bool {
        self.get_owner().is_some_and(|owner| owner.job.is_restore && !owner.has_member_lines)
    }

    /// Whether [`ContainerChange::release_from_job`] has to precede the first step.
    pub fn awaits_job(&self) -> bool {
        self.get_owner().is_some_and(|owner| !owner.is_released)
    }
}

impl Record {
    /// Whether an import may write this document and its members: no request waits for its change.
    pub(crate) fn admits_import_lines(&self) -> bool {
        let Some(relation) = self.get_relation() else { return true };
        relation.pending.is_none_or(|pending| {
            pending.get_owner().is_some()
                || relation.role == Role::Unexpanded && !pending.modifies_members()
        })
    }
}

impl ImportedContainers {
    pub(crate) fn add_line(&mut self, line: &Record) {
        // Any file is split again if it has the bytes of the container that it replaces.
        if matches!(line.get_kind(), BodyKind::File { .. }) {
            self.may_own_changes = true;
            self.unexpanded_ids.extend(line.awaits_expansion().then(|| line.get_id()));
        }
    }

    pub(crate) fn extend(&mut self, other: &Self) {
        self.may_own_changes |= other.may_own_changes;
        self.unexpanded_ids.extend_from_slice(&other.unexpanded_ids);
    }
}

/// Returns the refusal to change the container `id` before `job` has ended.
pub(crate) fn build_reserved_error(id: &str, JobId(job_id): JobId) -> Error {
    let reason = format!(
        "job {job_id}, an import or a restore, may still store a part of the container {id:?}; \
         retry once that job has finished, or cancel it"
    );
    Error::Unavailable { reason }
}

impl Client {
    /// Returns the open job that `pending` waits for, as of the last read barrier. An interrupted
    /// job keeps only the changes of those containers whose members its retry would store.
    pub(crate) fn find_owning_job(&self, pending: &PendingChange) -> Option<JobId> {
        let owner = pending.get_owner().filter(|owner| !owner.is_released)?;
        self.0.cluster.read_state(|state| {
            let job = state.added.jobs.get_job(owner.job.id)?;
            let is_waiting = owner.has_member_lines || !job.is_interrupted();
            (job.outcome.is_none() && is_waiting).then_some(job.id)
        })
    }

    /// Returns the IDs of those `containers` that may have work left.
    pub async fn list_imported_containers(
        &self,
        containers: &ImportedContainers,
    ) -> Result<Vec<String>> {
        let mut ids = containers.unexpanded_ids.clone();
        if containers.may_own_changes {
            let keys = &self.0.cluster.keys;
            for chunk in self.list_changing_containers().await?.chunks(MAX_RECORDS_PER_READ) {
                let hashes =
                    Vec::from_iter(chunk.iter().map(|id| keys.hash_document_id(id.as_bytes())));
                for record in self.read_marked_records(&hashes, &[HAS_PENDING_CHANGE]).await? {
                    let owner = record.get_relation().and_then(|own| own.pending?.get_owner());
                    let is_own = owner.is_some_and(|owner| owner.job.id.0 == containers.job_id);
                    ids.extend(is_own.then(|| record.get_id()));
                }
            }
        }
        ids.sort_unstable();
        ids.dedup();
        Ok(ids)
    }

    /// Lets the pending change of the container `id` begin, because the job `job_id` has stored its
    /// whole input. Returns `false` if the change waits for another job.
    pub async fn release_imported_change(&self, id: &str, job_id: u64) -> Result<bool> {
        while let Some(change) = self.load_change(id).await?.filter(|own| own.pending.awaits_job())
        {
            if self.find_owning_job(&change.pending).is_some_and(|owner| owner.0 != job_id) {
                return Ok(false);
            }
            match change.release_from_job(Some(JobId(job_id))).await {
                Err(Error::Superseded) => {}
                result => return result.map(|()| true),
            }
        }
        Ok(true)
    }
}

impl ContainerChange {
    /// Lets this change begin. Fails while it waits for a job other than `finished_job`, which has
    /// stored its whole input.
    ///
    /// After a job that did not finish, members with walled labels may be missing. So a split then
    /// quarantines what it stores, and no restricted caller gets the bytes of another container.
    pub async fn release_from_job(&self, finished_job: Option<JobId>) -> Result<()> {
        let client = &self.client;
        let Some(owner) = self.pending.get_owner() else { return Ok(()) };
        let mut is_input_stored = Some(owner.job.id) == finished_job;
        if !is_input_stored {
            if let Some(job) = client.find_owning_job(&self.pending) {
                return Err(build_reserved_error(&self.id, job));
            }
            let summary = client.find_job_summary(owner.job.id.0, None).await?;
            is_input_stored = !owner.has_member_lines
                || summary.is_some_and(|job| job.status == JobStatus::Ended(JobOutcome::Finished));
        }
        let gained_labels = self.record.get_history().local.gained_labels;
        Box::pin(self.label_kept_members(&gained_labels, owner.job.id)).await?;
        let (mut role, mut may_have_deleted_member) = (self.record.get_role(), false);
        if let Role::Container { member_count, deleted_content_hash: None } = &mut role
            && self.pending.stored_count.is_none()
        {
            let live_count = client.count_matches(build_member_query(&self.id), None).await?;
            if !is_input_stored {
                *member_count = (live_count + 1).max(*member_count);
            }
            // A backup has a line for each member. After an import, members that the cluster had can
            // make up for a deleted one in the count.
            may_have_deleted_member = (live_count < *member_count || !owner.job.is_restore)
                && client.count_matches(select_members(&self.id, &[IS_DELETED]), None).await? > 0;
        }
        let quarantine = (!is_input_stored && self.pending.stored_count.is_some())
            .then(|| LabelChange::new(&[QUARANTINE_LABEL.into()], &[]))
            .transpose()?;
        self.commit_container(move |record, relation| {
            let mut pending = PendingChange { id: rand::random(), ..relation.pending? };
            pending.set_owner(ChangeOwner { is_released: true, ..owner });
            // The end of an empty change removes bytes that have a deleted member.
            let pending = (!pending.is_empty() || may_have_deleted_member).then_some(pending);
            let record = record.replace_relation(Some(Relation { role, pending, ..relation }));
            let mut history = record.get_history();
            history.local.gained_labels.clear();
            let record = record.replace_history(history);
            let labeled = quarantine.as_ref().and_then(|add| add.apply_to_record(&record).ok()?);
            Some(labeled.unwrap_or(record))
        })
        .await
    }
}
