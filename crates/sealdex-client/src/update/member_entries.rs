//! Records the labels and the deletion of a member in entries that outlive its container, so that
//! they follow the member into any other file.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use sealdex_api::{
    CONTAINER_LABELS_ID, CUSTODIAN_FIELD, ContentDigest, EntryKey, FileState, FileStatus,
    PathDigest, hash_label, hash_labels, hash_text,
};
use sealdex_protocol::limits::MAX_BATCH_OPERATIONS;
use sealdex_text::UNVERIFIED_PREFIX;

use super::request::Records;
use crate::document::FOLDER_PREFIX;
use crate::file_entry::{
    StoredEntry, digest_deletion_path, digest_member_path, encode_path_prefix, invert_digest,
};
use crate::record::Record;
use crate::record::relation::{IS_CONTAINER, IS_UNEXPANDED, MEMBER_SEPARATOR, Role};
use crate::snapshot::{LoggedOperation, Row, RowView};
use crate::{Client, Result};

/// Equal members spread their own labels over this many entries, so that their changes seldom conflict.
const OWN_ENTRY_COUNT: u64 = 256;

/// A member's old and new record, of which at least one exists.
type MemberChange<'a> = (Option<&'a Record>, Option<&'a Record>);

/// The labels of some containers, by their IDs.
pub(crate) type ContainerLabels = HashMap<String, BTreeSet<String>>;

/// Whether `record` is a member that has entries. The bytes of an unread one are not its own.
pub(crate) fn has_member_entries(record: &Record) -> bool {
    matches!(record.get_role(), Role::Member { is_unread: false, .. })
}

/// Iterates over the members whose labels or bytes `operations` change, and over those that they
/// delete unless they only `follow_container`.
pub(super) fn iter_changed_members<'a>(
    records: &'a Records,
    operations: &'a [LoggedOperation],
    follow_container: bool,
) -> impl Iterator<Item = MemberChange<'a>> {
    let changes = operations.iter().map(|next| {
        let old = records.get(&next.get_hash()).filter(|old| has_member_entries(old));
        (old, next.record.as_ref())
    });
    changes.filter(move |&change| match change {
        (old, None) => old.is_some() && !follow_container,
        (_, Some(new)) if !has_member_entries(new) => false,
        (None, Some(_)) => true,
        (Some(old), Some(new)) => {
            new.list_labels() != old.list_labels()
                || new.get_content_hash() != old.get_content_hash()
        }
    })
}

impl Client {
    /// Returns the labels of those containers of `members` that are stored.
    pub(crate) async fn load_container_labels(
        &self,
        members: Vec<&Record>,
    ) -> Result<ContainerLabels> {
        let ids = BTreeSet::from_iter(members.into_iter().filter_map(Record::get_container_id));
        let keys = &self.0.cluster.keys;
        let hashes = Vec::from_iter(ids.into_iter().map(|id| keys.hash_document_id(id.as_bytes())));
        let mut labels = ContainerLabels::default();
        for hashes in hashes.chunks(MAX_BATCH_OPERATIONS) {
            let containers =
                self.read_marked_records(hashes, &[IS_CONTAINER, IS_UNEXPANDED]).await?;
            labels.extend(containers.iter().map(describe_container));
        }
        Ok(labels)
    }
}

pub(super) fn describe_container(container: &Record) -> (String, BTreeSet<String>) {
    (container.get_id(), container.list_labels().into_iter().map(str::to_owned).collect())
}

/// Changes the entries of members, and gives the rows of those that differ from the stored ones.
///
/// Such an entry never has a document. It is `Present` once a member was deleted, as that of a
/// deleted file is, and otherwise `Retired`, so that only its labels count. Equal members share
/// their entries. That with the `id_hash` [`CONTAINER_LABELS_ID`] has the labels from containers.
/// The others have those that requests have given to a member itself, and that with 0 also has the
/// ID and all labels of each deleted one.
pub(crate) struct MemberEntryWriter<'a> {
    view: &'a RowView,
    /// Whether own labels may use other entries than 0, which cluster version 10 misreads.
    spreads_own_labels: bool,
    /// Each entry with whether it has changed.
    entries: BTreeMap<PathDigest, Vec<(StoredEntry, bool)>>,
}

impl<'a> MemberEntryWriter<'a> {
    pub fn new(view: &'a RowView, spreads_own_labels: bool) -> Self {
        Self { view, spreads_own_labels, entries: BTreeMap::new() }
    }

    /// Records one result of [`iter_changed_members`].
    pub(super) fn add_change(
        &mut self,
        change: MemberChange,
        follow_container: bool,
        containers: &ContainerLabels,
    ) {
        match change {
            (None, None) => {}
            (Some(old), None) => {
                let mut hashes = hash_own(old, |_| true);
                hashes.insert(hash_deleted_id(old));
                self.add_labels(old, 0, &hashes, true);
                self.add_deleted_bytes(old);
            }
            (None, Some(new)) if !follow_container => self.add_copied_member(new, containers),
            (old, Some(new)) => {
                if old.is_none() {
                    self.end_deletion(new);
                }
                let old_hashes = old.map(|old| hash_own(old, |_| true)).unwrap_or_default();
                let new_hashes = hash_own(new, |_| true);
                let id_hash =
                    if follow_container { CONTAINER_LABELS_ID } else { self.get_own_id(new) };
                self.add_labels(new, id_hash, &(&new_hashes - &old_hashes), false);
                // One removal ends the inheritance from all equal members.
                self.remove_labels(new, &(&old_hashes - &new_hashes));
                if old.is_some_and(|old| old.get_content_hash() != new.get_content_hash()) {
                    self.add_copied_member(new, containers);
                }
            }
        }
    }

    /// Records the labels of `member` that no entry has, as after an import or a restore.
    pub fn add_copied_member(&mut self, member: &Record, containers: &ContainerLabels) {
        self.end_deletion(member);
        let container = member.get_container_id().and_then(|id| containers.get(id));
        let is_own = |label: &str| match container {
            _ if label.starts_with(FOLDER_PREFIX) => false,
            Some(labels) => !labels.contains(label),
            None => label.split(':').next() != Some(CUSTODIAN_FIELD),
        };
        let (all, own) = (hash_own(member, |_| true), hash_own(member, is_own));
        let Some((key, entries)) = self.load_entries(member) else { return };
        let equal = entries.iter().filter(|(entry, _)| entry.key.content == key.content);
        let recorded = BTreeSet::from_iter(equal.flat_map(|(entry, _)| entry.label_hashes.clone()));
        self.add_labels(member, self.get_own_id(member), &(&own - &recorded), false);
        self.add_labels(member, CONTAINER_LABELS_ID, &(&(&all - &own) - &recorded), false);
    }

    /// Records which bytes the ID of the deleted `member` had. That of an edited message is of others.
    fn add_deleted_bytes(&mut self, member: &Record) {
        let id = member.get_id();
        let Some(hash) = member.get_content_hash() else {
            return;
        };
        let content = invert_digest(ContentDigest::from_sha256(&hex::encode(hash)));
        let key = EntryKey { path: digest_deletion_path(&id), content, id_hash: 0 };
        let state = FileState { status: FileStatus::Retired, ..FileState::default() };
        let entries = self.entries.entry(key.path.clone()).or_default();
        entries.push((StoredEntry { key, document: None, state, label_hashes: Vec::new() }, true));
    }

    pub fn into_rows(self) -> Vec<Row> {
        let entries = self.entries.into_values().flatten();
        entries.filter(|(_, is_changed)| *is_changed).map(|(entry, _)| entry.to_row()).collect()
    }

    fn get_own_id(&self, member: &Record) -> u64 {
        match self.spreads_own_labels {
            true => 2 * (hash_text(&member.get_id()) % OWN_ENTRY_COUNT),
            false => 0,
        }
    }

    /// Returns the key of an entry of `member`, and the entries with its path. Those include the
    /// versions of a message with other status headers.
    fn load_entries(
        &mut self,
        member: &Record,
    ) -> Option<(EntryKey, &mut Vec<(StoredEntry, bool)>)> {
        let (id, sha256) = (member.get_id(), hex::encode(member.get_content_hash()?));
        let key = &id[member.get_container_id()?.len() + MEMBER_SEPARATOR.len()..];
        let path = digest_member_path(key, &sha256);
        let entries = self.entries.entry(path.clone()).or_insert_with(|| {
            let rows = self.view.iter_range(encode_path_prefix(&path), &[]);
            rows.map(|row| (StoredEntry::from_row(&row), false)).collect()
        });
        Some((EntryKey { path, content: ContentDigest::from_sha256(&sha256), id_hash: 0 }, entries))
    }

    fn add_labels(
        &mut self,
        member: &Record,
        id_hash: u64,
        hashes: &BTreeSet<u64>,
        is_deleted: bool,
    ) {
        if hashes.is_empty() && !is_deleted {
            return;
        }
        let Some((key, entries)) = self.load_entries(member) else { return };
        let key = EntryKey { id_hash, ..key };
        if entries.iter().all(|(entry, _)| entry.key != key) {
            let state = FileState { status: FileStatus::Retired, ..FileState::default() };
            entries
                .push((StoredEntry { key, document: None, state, label_hashes: Vec::new() }, true));
        }
        for (entry, is_changed) in
            entries.iter_mut().filter(|(entry, _)| entry.key.id_hash == id_hash)
        {
            let all = BTreeSet::from_iter(entry.label_hashes.iter().chain(hashes).copied());
            let status = if is_deleted { FileStatus::Present } else { entry.state.status };
            *is_changed |= all.len() > entry.label_hashes.len() || status != entry.state.status;
            (entry.label_hashes, entry.state.status) = (Vec::from_iter(all), status);
        }
    }

    /// Makes copies of `member` no longer count as deleted, if it is itself one that was deleted.
    fn end_deletion(&mut self, member: &Record) {
        let id_hash = hash_deleted_id(member);
        let entries = self.load_entries(member).map(|(_, entries)| entries);
        for (entry, is_changed) in entries.into_iter().flatten() {
            if let Ok(index) = entry.label_hashes.binary_search(&id_hash) {
                entry.label_hashes.remove(index);
                (entry.state.status, *is_changed) = (FileStatus::Retired, true);
            }
        }
    }

    fn remove_labels(&mut self, member: &Record, hashes: &BTreeSet<u64>) {
        let entries = self.load_entries(member).map(|(_, entries)| entries);
        for (entry, is_changed) in entries.into_iter().flatten() {
            *is_changed |= entry.label_hashes.iter().any(|hash| hashes.contains(hash));
            entry.label_hashes.retain(|hash| !hashes.contains(hash));
        }
    }
}

/// Returns what stands for the ID of a deleted `member` among label hashes. No label has a capital.
fn hash_deleted_id(member: &Record) -> u64 {
    hash_label(&format!("DELETED:{}", member.get_id()))
}

/// Hashes the selected labels of `member`, except the unverified ones: a copy would inherit the
/// label itself, which grants access. It derives its own.
fn hash_own(member: &Record, is_selected: impl Fn(&str) -> bool) -> BTreeSet<u64> {
    let mut labels = member.list_labels();
    let unverified = BTreeSet::from_iter(
        labels.iter().filter_map(|label| label.strip_prefix(UNVERIFIED_PREFIX)),
    );
    let is_chosen_folder =
        |label: &str| label.starts_with(FOLDER_PREFIX) && unverified.contains(label);
    labels.retain(|label| {
        !label.starts_with(UNVERIFIED_PREFIX) && !is_chosen_folder(label) && is_selected(label)
    });
    BTreeSet::from_iter(hash_labels(labels))
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::record::relation::Relation;
    use crate::tests::start_cluster;
    use crate::{Body, Document};

    #[tokio::test]
    async fn equal_members_write_their_labels_into_different_entries() {
        let encode_member = |key: &str, keywords: Vec<String>| {
            let mut body =
                Body::from_extracted_file(key.into(), Bytes::from("equal"), Default::default());
            let role = Role::Member { suffix_bytes: key.len() as u32 + 2, is_unread: false };
            body.set_relation(Relation { role, ..Relation::default() });
            Record::encode(&Document { id: format!("a.zip!/{key}"), keywords, body }).unwrap()
        };
        let (_servers, client) = start_cluster(1).await;
        let view = client.load_rows().await.unwrap();
        for (spreads_own_labels, row_count) in [(false, 1), (true, 3)] {
            let mut entries = MemberEntryWriter::new(&view, spreads_own_labels);
            for key in ["a", "b", "c"] {
                entries.add_copied_member(
                    &encode_member(key, vec![format!("tag:{key}")]),
                    &Default::default(),
                );
            }
            assert_eq!(entries.into_rows().len(), row_count);
        }
    }
}
