//! Records the labels and the deletion of a member in an entry that outlives its container, so that
//! they follow the member into any other file.

use std::collections::BTreeSet;

use foldhash::HashMap;
use sealdex_api::{ContentDigest, EntryKey, FileState, FileStatus, hash_labels};
use sealdex_text::UNVERIFIED_PREFIX;

use super::request::Records;
use crate::document::FOLDER_PREFIX;
use crate::file_entry::{StoredEntry, digest_member_path, encode_path_prefix};
use crate::record::Record;
use crate::record::relation::{MEMBER_SEPARATOR, Role};
use crate::snapshot::{LoggedOperation, Row, RowView};

/// A member's old and new record, of which at least one exists.
type MemberChange<'a> = (Option<&'a Record>, Option<&'a Record>);

/// Iterates over the members whose labels `operations` change, and over those that they delete
/// unless they only `follow_container`.
pub(super) fn iter_changed_members<'a>(
    records: &'a Records,
    operations: &'a [LoggedOperation],
    follow_container: bool,
) -> impl Iterator<Item = MemberChange<'a>> {
    let changes =
        operations.iter().map(|next| (records.get(&next.get_hash()), next.record.as_ref()));
    changes.filter(move |&(old, new)| {
        let subject = if follow_container { new } else { old };
        // The bytes of an unread member are not its own.
        subject.is_some_and(|record| {
            matches!(record.get_role(), Role::Member { is_unread: false, .. })
        }) && new.is_none_or(|new| new.list_labels() != old.map_or(Vec::new(), Record::list_labels))
    })
}

/// An entry of a member never has a document. It is `Present` once a member was deleted, as that of
/// a deleted file is, and otherwise `Retired`, so that only its labels count.
///
/// Equal members share their entries. One with the `id_hash` 0 has the labels that requests have
/// given to a member itself, or all labels of a deleted one. One with 1 has those from containers.
pub(super) fn list_member_rows(
    view: &RowView,
    records: &Records,
    operations: &[LoggedOperation],
    follow_container: bool,
) -> Vec<Row> {
    let id_hash = u64::from(follow_container);
    let mut entries_by_path = HashMap::<_, Vec<StoredEntry>>::default();
    for (old, new) in iter_changed_members(records, operations, follow_container) {
        let Some(key) = new.or(old).and_then(|member| build_entry_key(member, id_hash)) else {
            continue;
        };
        // The copies of a message can differ in their transport and status headers.
        let entries = entries_by_path.entry(key.path.clone()).or_insert_with(|| {
            let rows = view.iter_range(encode_path_prefix(&key.path), &[]);
            rows.map(|row| StoredEntry::from_row(&row)).collect()
        });
        if entries.iter().all(|entry| entry.key != key) {
            let state = FileState { status: FileStatus::Retired, ..FileState::default() };
            entries.push(StoredEntry { key, document: None, state, label_hashes: Vec::new() });
        }
        // A copy would inherit the label itself, which grants access. It derives its own.
        let hash_own = |record: &Record| {
            let mut labels = record.list_labels();
            let unverified = BTreeSet::from_iter(
                labels.iter().filter_map(|label| label.strip_prefix(UNVERIFIED_PREFIX)),
            );
            let is_chosen_folder =
                |label: &str| label.starts_with(FOLDER_PREFIX) && unverified.contains(label);
            labels
                .retain(|label| !label.starts_with(UNVERIFIED_PREFIX) && !is_chosen_folder(label));
            BTreeSet::from_iter(hash_labels(labels))
        };
        let (old_hashes, new_hashes) = (old.map(hash_own).unwrap_or_default(), new.map(hash_own));
        for entry in entries {
            let mut hashes = BTreeSet::from_iter(entry.label_hashes.iter().copied());
            let is_target = entry.key.id_hash == id_hash;
            if let Some(new_hashes) = &new_hashes {
                hashes.retain(|hash| new_hashes.contains(hash) || !old_hashes.contains(hash));
                hashes.extend(new_hashes.difference(&old_hashes).filter(|_| is_target));
            } else if is_target {
                hashes.extend(&old_hashes);
                entry.state.status = FileStatus::Present;
            }
            entry.label_hashes = Vec::from_iter(hashes);
        }
    }
    entries_by_path.values().flatten().map(StoredEntry::to_row).collect()
}

fn build_entry_key(member: &Record, id_hash: u64) -> Option<EntryKey> {
    let (id, sha256) = (member.get_id(), hex::encode(member.get_content_hash()?));
    let key = &id[member.get_container_id()?.len() + MEMBER_SEPARATOR.len()..];
    let content = ContentDigest::from_sha256(&sha256);
    Some(EntryKey { path: digest_member_path(key, &sha256), content, id_hash })
}
