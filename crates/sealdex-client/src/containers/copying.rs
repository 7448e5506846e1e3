//! An import or a restore copies records. It deletes no member, and a container whose members are
//! other lines changes none of them, apart from the labels that [`history`](super::history) describes.
//!
//! | Line | Over a stored container |
//! |---|---|
//! | A container that was split | Replaces only that record. If the bytes differ, an empty change then decides whether they stay |
//! | A file that was not split | Stands for its members: they get its labels, and it is split |
//! | Another document | An import fails. A restore replaces only the container's record |
//!
//! A restore omits a line that would only delete: the record of a deletion over a stored container or
//! member, and a container without its bytes over one that has them. So does an import if those
//! bytes are withheld, because an export shows them as deleted. What a restore keeps gets the line's
//! protected labels.

use sealdex_protocol::job::JobId;

use super::history::derive_copied_history;
use super::ownership::{ChangeOwner, CopyJob};
use super::replacement::{RelatedRecords, adapt_put};
use crate::record::Record;
use crate::record::relation::{FamilyRole, PendingChange, Relation, Role};
use crate::snapshot::LoggedOperation;
use crate::{Error, Result, WallLabels};

/// What decides about a line, besides the version that it replaces.
#[derive(Clone, Copy)]
pub(super) struct CopyContext<'a> {
    pub job: CopyJob,
    /// The line keeps the labels that its container has gained since this log index.
    pub start_index: u64,
    /// Set for a restore, once the cluster has version 11.
    pub protected: Option<&'a WallLabels>,
}

impl CopyContext<'_> {
    /// Returns that of `line` in an import in batches. One that is a plain batch keeps no label.
    pub fn for_batch(line: &LoggedOperation, (id, start_index): (JobId, u64)) -> Self {
        let start_index = if line.is_imported { start_index } else { u64::MAX };
        Self { job: CopyJob { id, is_restore: false }, start_index, protected: None }
    }
}

impl RelatedRecords {
    /// Applies [`copy_record`] to the `lines` of an import in batches. `job` has its ID and its
    /// [`CopyContext::start_index`].
    pub fn copy_lines(&self, lines: &mut [LoggedOperation], job: (JobId, u64)) -> Result<()> {
        for operation in lines {
            let (old, context) =
                (self.0.get(&operation.get_hash()), CopyContext::for_batch(operation, job));
            if let Some(line) = &mut operation.record {
                let record = copy_record(old, line, context)?;
                *line = record.or_else(|| old.cloned()).expect("`old` stays only if it exists");
            }
        }
        Ok(())
    }
}

/// Returns what the job of `context` stores for `line`, or `None` if `old` stays. `old` may be omitted
/// if it has no relation.
pub(super) fn copy_record(
    old: Option<&Record>,
    line: &Record,
    CopyContext { job, start_index, protected }: CopyContext,
) -> Result<Option<Record>> {
    let line_relation = line.get_relation();
    let has_member_lines = line_relation
        .as_ref()
        .is_some_and(|relation| job.is_restore || relation.get_stored_count().is_none());
    let container = old.filter(|old| old.get_role().keeps_members());
    // A line that stands for its members replaces their labels with its own.
    let labeled = container.filter(|_| has_member_lines);
    let labeled = labeled.map(|old| line.add_stored_labels(&old.list_recent_labels(start_index)));
    let line = labeled.as_ref().unwrap_or(line);
    let mut record = match old.and_then(|old| Some((old, old.get_relation()?))) {
        Some((old, _)) if !old.admits_import_lines() => {
            return Err(Error::from_busy_container(&old.get_id()));
        }
        Some((old, _))
            if (job.is_restore || old.is_content_withheld()) && is_mere_deletion(old, line) =>
        {
            return Ok(None);
        }
        Some((old, old_relation)) if old.get_container_id().is_some() => {
            let record = adapt_put(Some(old), line)?;
            let relation = record.get_relation().unwrap_or_default();
            if old_relation.family_role == Some(FamilyRole::Parent)
                && matches!((relation.role, relation.family_role), (Role::Member { .. }, None))
            {
                // The message was expanded after the job's own check, which a retry repeats.
                return Err(Error::Unavailable { reason: describe_whole_message(&old.get_id()) });
            }
            record
        }
        Some((old, old_relation)) if old_relation.role.keeps_members() => match line_relation {
            Some(relation) if relation.role.keeps_members() && has_member_lines => {
                copy_container((old, old_relation), (line, relation))
            }
            Some(relation) if relation.role.keeps_members() => adapt_put(Some(old), line)?,
            None if line.awaits_expansion()
                || line.get_content_hash() == old.get_content_hash() =>
            {
                adapt_put(Some(old), line)?
            }
            Some(relation) if job.is_restore => {
                line.replace_relation(Some(Relation { pending: None, ..relation }))
            }
            None if job.is_restore => line.clone(),
            _ => {
                let reason = format!(
                    "of {:?} is no mailbox or archive, but the stored document is one; delete that \
                     first, because an import deletes no members",
                    old.get_id()
                );
                return Err(Error::from_input("the line", reason));
            }
        },
        _ => line.clone(),
    };
    let Some(mut relation) = record.get_relation() else { return Ok(Some(record)) };
    if let Some(old) = container.filter(|_| relation.role.keeps_members()) {
        let history = derive_copied_history(old, &record, protected);
        if !history.local.gained_labels.is_empty() {
            relation.pending.get_or_insert_default();
        }
        record = record.replace_history(history);
    }
    if relation.pending.is_none() {
        return Ok(Some(record));
    }
    for pending in relation.pending.iter_mut() {
        pending.id = rand::random();
        pending.set_owner(ChangeOwner { job, has_member_lines, is_released: false });
    }
    Ok(Some(record.replace_relation(Some(relation))))
}

fn is_mere_deletion(old: &Record, line: &Record) -> bool {
    let (old_role, role) = (old.get_role(), line.get_role());
    let has_bytes = old_role.keeps_members() && old_role.get_deleted_content_hash().is_none();
    role.is_deleted() && (old_role.keeps_members() || matches!(old_role, Role::Member { .. }))
        || has_bytes
            && role
                .get_deleted_content_hash()
                .is_some_and(|hash| Some(hash) == old.get_content_hash())
}

/// Returns `line`, whose members are other lines, with what it keeps of the container `old`.
fn copy_container(
    (old, old_relation): (&Record, Relation),
    (line, mut relation): (&Record, Relation),
) -> Record {
    // Members may have got labels that the whole file lacks, so it is never searchable again.
    if relation.role == Role::Unexpanded && old_relation.role != Role::Unexpanded {
        relation.role = Role::NEW_CONTAINER;
    }
    let has_same_bytes = old.get_content_hash() == line.get_content_hash()
        && old_relation.role.get_deleted_content_hash().is_none()
        && !old.is_content_withheld();
    if old_relation.expands_attachments && !relation.expands_attachments {
        // The line's counts lack the attachments.
        relation.expands_attachments = true;
        if let Some(count) = relation.pending.as_mut().and_then(|own| own.stored_count.as_mut()) {
            *count = 0;
        } else if has_same_bytes
            && old_relation.pending.is_none()
            && relation.role.get_deleted_content_hash().is_none()
        {
            relation.role = old_relation.role;
        }
    }
    let labels = line.list_labels();
    relation.later_labels = old_relation.later_labels;
    relation.later_labels.retain(|label| labels.contains(&label.as_str()));
    if relation.role.get_deleted_content_hash().is_none()
        && (!has_same_bytes || old_relation.pending.is_some())
    {
        relation.pending.get_or_insert_with(PendingChange::generate);
    }
    line.replace_relation(Some(relation)).inherit_protection(old)
}

/// Says why the line `id` cannot replace the stored message.
pub(super) fn describe_whole_message(id: &str) -> String {
    format!(
        "of {id:?} does not replace that message, because its attachments are now documents of \
         their own, which would be readable through it"
    )
}
