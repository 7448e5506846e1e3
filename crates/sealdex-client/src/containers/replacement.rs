//! Derives the record that a put or a delete stores in place of a container or a member.

use std::collections::BTreeSet;

use super::history::HistoryRecorder;
use crate::document::{BodyKind, hash_content};
use crate::record::Record;
use crate::record::relation::{PendingChange, Relation, Role};
use crate::snapshot::{LoggedOperation, Precondition};
use crate::update::Records;
use crate::{Error, Result};

/// Those records of an update that have a [`Relation`].
pub(crate) struct RelatedRecords(pub(super) Records);

impl RelatedRecords {
    /// Also removes from `records` those that stand for deleted documents.
    pub fn extract(records: &mut Records) -> Self {
        let mut related = Records::default();
        records.retain(|&hash, record| {
            let Some(relation) = record.get_relation() else { return true };
            related.insert(hash, record.clone());
            !relation.role.is_deleted()
        });
        Self(related)
    }

    /// Applies [`adapt_put`] to each put.
    pub fn adapt_puts(
        &self,
        operations: &mut [LoggedOperation],
        recorder: HistoryRecorder,
    ) -> Result<()> {
        for operation in operations {
            // The put of such an ID waits until its members are gone, and is then decided again.
            let old = self.0.get(&operation.get_hash()).filter(|old| !old.removes_all_members());
            if let Some(new) = &mut operation.record {
                *new = old
                    .into_iter()
                    .fold(adapt_put(old, new)?, |new, old| recorder.record_put(old, new));
                if old.is_some_and(Record::is_change_incomplete) {
                    *new = new.clone().set_change_incomplete(false);
                }
            }
        }
        Ok(())
    }
}

/// Makes a concurrent job decide on a container's members together with that container. So the
/// request that deletes or moves them all counts for every version of it, and the deletes that a
/// pending change derives, which have no `related` records, count for none.
pub(crate) fn set_container_preconditions(
    operations: &mut [LoggedOperation],
    related: Option<&RelatedRecords>,
) {
    for operation in operations.iter_mut().filter(|next| !next.is_imported && next.row.is_none()) {
        let record = operation.record.as_ref();
        if related.is_some() && record.is_some_and(Record::removes_all_members) {
            operation.precondition = Precondition::None;
        } else if related.is_none() && record.is_none_or(|new| new.get_role().is_deleted()) {
            operation.precondition = Precondition::Version(Default::default());
        }
    }
}

impl Record {
    /// Whether the pending change deletes the members at this ID, or moves them away.
    pub(crate) fn removes_all_members(&self) -> bool {
        let pending = self.get_relation().and_then(|relation| relation.pending);
        pending.is_some_and(|pending| pending.deletes_members || pending.moved_to.is_some())
    }

    /// Whether the members at this ID belong to a container that a user has deleted.
    pub(crate) fn is_deleted_by_user(&self) -> bool {
        let pending = self.get_relation().and_then(|relation| relation.pending);
        pending.is_some_and(|pending| pending.is_user_deletion)
    }
}

/// Whether `new` is a file that is empty or has a warning. Only a mailbox can become empty.
fn may_be_damaged_copy(new: &Record, container: &Record) -> bool {
    let is_mailbox = matches!(container.get_kind(), BodyKind::File { media_type, .. } if media_type == "application/mbox");
    matches!(new.get_kind(), BodyKind::File { .. })
        && match new.get_content_hash() == Some(hash_content(&[])) {
            true => !is_mailbox,
            false => new.get_details().is_some_and(|details| details.warning.is_some()),
        }
}

fn is_moving(record: &Record) -> bool {
    record
        .get_relation()
        .and_then(|relation| relation.pending)
        .is_some_and(|change| change.is_move())
}

/// Returns what a put of `new` stores in place of `old`, which may be omitted if it has no relation.
pub(super) fn adapt_put(old: Option<&Record>, new: &Record) -> Result<Record> {
    let Some((old, old_relation)) = old.and_then(|old| Some((old, old.get_relation()?))) else {
        let Some(mut relation) = new.get_relation().filter(|new| new.pending.is_some()) else {
            return Ok(new.clone());
        };
        relation.pending.iter_mut().for_each(|pending| pending.id = rand::random());
        return Ok(new.replace_relation(Some(relation)));
    };
    if let Some(container_id) = old.get_container_id() {
        let record = match new.get_container_id() {
            Some(id) if id == container_id => new.clone(),
            _ if old.hash_content() == new.hash_content() => {
                new.replace_relation(Some(old_relation))
            }
            _ => {
                let reason = format!(
                    "{:?} belongs to a member of {container_id:?}, whose content cannot be edited; \
                     replace that container, or use another ID",
                    old.get_id()
                );
                return Err(Error::from_input("id", reason));
            }
        };
        return Ok(record.inherit_protection(old));
    }
    if is_moving(new) {
        return Ok(new.clone());
    }
    let new_relation = new.get_relation();
    let is_same_content = old.get_content_hash() == new.get_content_hash();
    let is_container = match &new_relation {
        Some(relation) => relation.role.keeps_members(),
        None => new.awaits_expansion() || is_same_content && old_relation.role.keeps_members(),
    };
    match (old_relation.role.keeps_members(), is_container) {
        (true, true) => Ok(replace_container((old, old_relation), (new, new_relation))),
        (false, _) if old_relation.pending.is_none() => adapt_put(None, new),
        (false, true) => Err(Error::from_busy_container(&old.get_id())),
        (true, false) if may_be_damaged_copy(new, old) => {
            let reason = format!(
                "is empty or not fully readable, so it may be a damaged copy of the \
                 container {:?}, whose members it would delete; delete that first if it is not",
                old.get_id()
            );
            Err(Error::from_input("the file", reason))
        }
        (_, false) => {
            let relation = new_relation.unwrap_or_default();
            let pending = Some(create_deletion(old.is_deleted_by_user()));
            Ok(new.replace_relation(Some(Relation { pending, ..relation })))
        }
    }
}

/// Returns what a delete stores in place of `old`. `has_container` says whether the container of a
/// member exists, and `is_user_deletion` whether the request is not a synchronization.
pub(super) fn adapt_delete(
    old: &Record,
    has_container: bool,
    is_user_deletion: bool,
) -> Option<Record> {
    let relation = old.get_relation()?;
    let (role, pending) = match relation.role {
        Role::Member { suffix_bytes, is_unread: was_unread }
        | Role::DeletedMember { suffix_bytes, was_unread } => {
            (has_container.then_some(Role::DeletedMember { suffix_bytes, was_unread })?, None)
        }
        Role::Single if relation.pending.is_none() => return None,
        role => {
            let is_user_deletion =
                is_user_deletion && role.keeps_members() || old.is_deleted_by_user();
            (Role::DeletedContainer, Some(create_deletion(is_user_deletion)))
        }
    };
    Some(Record::encode_deleted(old.get_id(), Relation { role, pending, ..Relation::default() }))
}

pub(super) fn create_deletion(is_user_deletion: bool) -> PendingChange {
    PendingChange { deletes_members: true, is_user_deletion, ..PendingChange::generate() }
}

/// Returns `new` with the change that turns the members of `old` into its own.
fn replace_container(
    (old, old_relation): (&Record, Relation),
    (new, new_relation): (&Record, Option<Relation>),
) -> Record {
    let mut relation = new_relation.unwrap_or_else(Relation::for_stored_container);
    // Members may have got labels that the whole file lacks, so it is never searchable again.
    if relation.role == Role::Unexpanded && old_relation.role != Role::Unexpanded {
        relation.role = Role::NEW_CONTAINER;
    }
    relation.expands_attachments |= old_relation.expands_attachments;
    let has_same_members = old.get_content_hash() == new.get_content_hash()
        && relation.expands_attachments == old_relation.expands_attachments
        && old_relation.role.get_deleted_content_hash().is_none();
    let stored_count = match relation.role.get_deleted_content_hash() {
        Some(_) => None,
        None if has_same_members => old_relation.get_stored_count().or(relation.get_stored_count()),
        None => Some(0),
    };

    let new_labels = BTreeSet::from_iter(new.list_labels().into_iter().map(str::to_owned));
    let earlier_changes = old_relation.pending.iter().chain(&relation.pending);
    let mut added = BTreeSet::from_iter(new.subtract_labels(old));
    let mut removed = BTreeSet::from_iter(old.subtract_labels(new));
    let mut releases_inherited = false;
    for change in earlier_changes {
        added.extend(change.added_labels.iter().cloned());
        removed.extend(change.removed_labels.iter().cloned());
        releases_inherited |= change.releases_inherited;
    }
    let later_labels = old_relation.later_labels.iter().chain(&added);
    let later_labels = BTreeSet::from_iter(later_labels.cloned());
    relation.later_labels = later_labels.intersection(&new_labels).cloned().collect();
    let change = PendingChange {
        added_labels: added.intersection(&new_labels).cloned().collect(),
        removed_labels: removed.difference(&new_labels).cloned().collect(),
        releases_inherited,
        stored_count,
        split_options: relation.pending.as_ref().map(|new| new.split_options).unwrap_or_default(),
        ..PendingChange::generate()
    };
    relation.pending = Some(change).filter(|change| !change.is_empty());
    new.replace_relation(Some(relation)).inherit_protection(old)
}
