//! Records what a request does to one member in an entry that outlives its container, so that the
//! deletion and the labels follow the member into any other file.

use std::collections::BTreeSet;

use foldhash::HashMap;
use sealdex_api::{ContentDigest, EntryKey, FileState, FileStatus, hash_labels};

use super::request::Records;
use crate::file_entry::{StoredEntry, digest_member_path, encode_path_prefix};
use crate::record::Record;
use crate::record::relation::{MEMBER_SEPARATOR, Role};
use crate::snapshot::{LoggedOperation, Row, RowView};

/// Iterates over the members that `operations` delete or relabel, with their new records.
pub(super) fn iter_changed_members<'a>(
    records: &'a Records,
    operations: &'a [LoggedOperation],
) -> impl Iterator<Item = (&'a Record, Option<&'a Record>)> {
    operations.iter().filter_map(|operation| {
        let (old, new) = (records.get(&operation.get_hash())?, operation.record.as_ref());
        // The bytes of an unread member are not its own.
        (matches!(old.get_role(), Role::Member { is_unread: false, .. })
            && new.is_none_or(|new| new.list_labels() != old.list_labels()))
        .then_some((old, new))
    })
}

/// An entry of a member never has a document. It is `Present` once a member was deleted, as that of
/// a deleted file is, and otherwise `Retired`, so that only its labels count. Those are the labels
/// that requests have given to the member itself, or all labels of a deleted one.
pub(super) fn list_member_rows(
    view: &RowView,
    records: &Records,
    operations: &[LoggedOperation],
) -> Vec<Row> {
    let mut entries_by_path = HashMap::<_, Vec<StoredEntry>>::default();
    for (old, new) in iter_changed_members(records, operations) {
        let Some(key) = build_entry_key(old) else { continue };
        // The copies of a message can differ in their transport and status headers.
        let entries = entries_by_path.entry(key.path.clone()).or_insert_with(|| {
            let rows = view.iter_range(encode_path_prefix(&key.path), &[]);
            rows.map(|row| StoredEntry::from_row(&row)).collect()
        });
        if entries.iter().all(|entry| entry.key != key) {
            let state = FileState { status: FileStatus::Retired, ..FileState::default() };
            entries.push(StoredEntry { key, document: None, state, label_hashes: Vec::new() });
        }
        let hash_own = |record: &Record| BTreeSet::from_iter(hash_labels(record.list_labels()));
        let (old_hashes, new_hashes) = (hash_own(old), new.map(hash_own));
        for entry in entries {
            let mut hashes = BTreeSet::from_iter(entry.label_hashes.iter().copied());
            if let Some(new_hashes) = &new_hashes {
                hashes.retain(|hash| new_hashes.contains(hash) || !old_hashes.contains(hash));
                hashes.extend(new_hashes.difference(&old_hashes));
            } else {
                hashes.extend(&old_hashes);
                entry.state.status = FileStatus::Present;
            }
            entry.label_hashes = Vec::from_iter(hashes);
        }
    }
    entries_by_path.values().flatten().map(StoredEntry::to_row).collect()
}

fn build_entry_key(member: &Record) -> Option<EntryKey> {
    let (id, sha256) = (member.get_id(), hex::encode(member.get_content_hash()?));
    let key = &id[member.get_container_id()?.len() + MEMBER_SEPARATOR.len()..];
    let content = ContentDigest::from_sha256(&sha256);
    Some(EntryKey { path: digest_member_path(key, &sha256), content, id_hash: 0 })
}
