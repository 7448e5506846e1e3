//! Records the labels and the deletion of a member in entries that outlive its container, so that
//! they follow the member into any other file.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use sealdex_api::{
    CONTAINER_LABELS_ID, CUSTODIAN_FIELD, ContentDigest, EntryKey, FileState, FileStatus,
    PathDigest, hash_label, hash_labels, hash_text, toggle_unverified,
};
use sealdex_protocol::limits::MAX_BATCH_OPERATIONS;
use sealdex_text::UNVERIFIED_PREFIX;

use super::request::Records;
use crate::document::FOLDER_PREFIX;
use crate::file_entry::{
    StoredEntry, digest_deletion_path, digest_member_path, encode_path_prefix, invert_digest,
};
use crate::record::Record;
use crate::record::relation::{FamilyRole, IS_CONTAINER, IS_UNEXPANDED, MEMBER_SEPARATOR, Role};
use crate::snapshot::{LoggedOperation, Row, RowView};
use crate::{Client, Result};

/// Equal members spread their own labels over this many entries, so that their changes seldom conflict.
const OWN_ENTRY_COUNT: u64 = 256;
/// The `id_hash` of the entry with the labels that several equal members have had.
const SHARED_LABELS_ID: u64 = 3;
/// That entry has their hashes with these bits inverted, so that no reader takes them for labels.
const SHARED_LABEL_MASK: u64 = 1 << 46;

/// A member's old and new record, of which at least one exists.
type MemberChange<'a> = (Option<&'a Record>, Option<&'a Record>);

/// The labels of some containers, by their IDs.
pub(crate) type ContainerLabels = HashMap<String, BTreeSet<String>>;

/// Whether `record` is a member that has entries. The bytes of an unread one are not its own.
pub(crate) fn has_member_entries(record: &Record) -> bool {
    matches!(record.get_role(), Role::Member { is_unread: false, .. })
}

/// Iterates over the members that `operations` add or remove, or whose labels or bytes they change.
pub(super) fn iter_changed_members<'a>(
    records: &'a Records,
    operations: &'a [LoggedOperation],
) -> impl Iterator<Item = MemberChange<'a>> {
    let changes = operations.iter().map(|next| {
        let old = records.get(&next.get_hash()).filter(|old| has_member_entries(old));
        (old, next.record.as_ref())
    });
    changes.filter(move |&change| match change {
        (old, None) => old.is_some(),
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
///
/// The removal of a label from one member ends its inheritance from all equal ones. If another one has
/// had it too, that lasts only until a member leaves, and copies then inherit it as an unverified one.
pub(crate) struct MemberEntryWriter<'a> {
    view: &'a RowView,
    /// Cluster version 10 knows only the entries 0 and [`CONTAINER_LABELS_ID`], and no unverified label.
    has_version_11: bool,
    /// Each entry with whether it has changed.
    entries: BTreeMap<PathDigest, Vec<(StoredEntry, bool)>>,
}

impl<'a> MemberEntryWriter<'a> {
    pub fn new(view: &'a RowView, has_version_11: bool) -> Self {
        Self { view, has_version_11, entries: BTreeMap::new() }
    }

    /// Records the results of [`iter_changed_members`] for one update. If they only `follow_container`,
    /// no request has chosen them, and a removal is no deletion.
    pub(super) fn add_changes(
        &mut self,
        changes: &[MemberChange],
        follow_container: bool,
        containers: &ContainerLabels,
    ) {
        let (mut removed_contents, mut added_contents) = (HashSet::default(), HashSet::default());
        for &(old, new) in changes {
            let [old_content, new_content] = [old, new].map(|own| own?.get_content_hash());
            if old_content != new_content {
                removed_contents.extend(old_content);
                added_contents.extend(new_content);
            }
        }
        // A member that moves is removed and added, and is no further holder of its labels.
        let moved_contents: HashSet<_> = &removed_contents & &added_contents;
        let is_moved = |member: &Record| {
            member.get_content_hash().is_some_and(|hash| moved_contents.contains(&hash))
        };
        for &(old, new) in changes {
            let has_same_content =
                old.and_then(Record::get_content_hash) == new.and_then(Record::get_content_hash);
            if let Some(old) = old.filter(|old| !has_same_content && !is_moved(old)) {
                self.restore_shared_labels(old);
            }
            let old_hashes = old.map(|old| self.hash_own(old, |_| true)).unwrap_or_default();
            let Some(new) = new else {
                if let Some(old) = old.filter(|_| !follow_container) {
                    let hashes = &old_hashes | &BTreeSet::from([hash_deleted_id(old)]);
                    self.add_labels(old, 0, &hashes, true);
                    self.add_deleted_bytes(old);
                }
                continue;
            };
            let new_hashes = self.hash_own(new, |_| true);
            let added_hashes = &new_hashes - &old_hashes;
            if !is_moved(new) {
                self.mark_shared_labels(
                    new,
                    if has_same_content { &added_hashes } else { &new_hashes },
                );
            }
            if old.is_some() || follow_container {
                if old.is_none() {
                    self.end_deletion(new);
                }
                let id_hash =
                    if follow_container { CONTAINER_LABELS_ID } else { self.get_own_id(new) };
                self.add_labels(new, id_hash, &added_hashes, false);
                self.remove_labels(new, &(&old_hashes - &new_hashes));
            }
            if !has_same_content && (old.is_some() || !follow_container) {
                self.add_copied_member(new, containers);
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
        let (all, own) = (self.hash_own(member, |_| true), self.hash_own(member, is_own));
        let recorded = self.list_recorded_hashes(member, |_| true);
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
        match self.has_version_11 {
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

    /// Returns the hashes in those entries with the bytes of `member` whose `id_hash` is selected.
    fn list_recorded_hashes(
        &mut self,
        member: &Record,
        is_selected: impl Fn(u64) -> bool,
    ) -> BTreeSet<u64> {
        let Some((key, entries)) = self.load_entries(member) else { return BTreeSet::new() };
        let equal = entries
            .iter()
            .map(|(entry, _)| entry)
            .filter(|entry| entry.key.content == key.content && is_selected(entry.key.id_hash));
        equal.flat_map(|entry| entry.label_hashes.clone()).collect()
    }

    /// Marks those of `added_hashes`, which `member` gets, that an equal member has recorded.
    fn mark_shared_labels(&mut self, member: &Record, added_hashes: &BTreeSet<u64>) {
        let verified = &hash_verified(member, |_| true) & added_hashes;
        if self.has_version_11 && !verified.is_empty() {
            let shared = &verified & &self.list_recorded_hashes(member, |_| true);
            let marks = BTreeSet::from_iter(shared.iter().map(|hash| hash ^ SHARED_LABEL_MASK));
            self.add_labels(member, SHARED_LABELS_ID, &marks, false);
        }
    }

    /// Records again the shared labels of the leaving `member` that a removal has ended.
    fn restore_shared_labels(&mut self, member: &Record) {
        let marks = self.list_recorded_hashes(member, |id_hash| id_hash == SHARED_LABELS_ID);
        let shared = BTreeSet::from_iter(marks.iter().map(|mark| mark ^ SHARED_LABEL_MASK));
        let removed = &shared - &self.list_recorded_hashes(member, |_| true);
        let unverified = BTreeSet::from_iter(removed.into_iter().map(toggle_unverified));
        self.add_labels(member, CONTAINER_LABELS_ID, &unverified, false);
    }

    /// Hashes the selected labels of `member`. The unverified ones of an attachment are those of its
    /// message, and would spread to every message with the same logo.
    fn hash_own(&self, member: &Record, is_selected: impl Fn(&str) -> bool) -> BTreeSet<u64> {
        let mut hashes = hash_verified(member, &is_selected);
        let family_role = member.get_relation().and_then(|relation| relation.family_role);
        if self.has_version_11 && family_role != Some(FamilyRole::Attachment) {
            let labels = member.list_labels().into_iter().filter(|label| is_selected(label));
            let unverified = labels.filter_map(|label| label.strip_prefix(UNVERIFIED_PREFIX));
            // Each copy is in a folder of its own.
            let unverified = unverified.filter(|label| !label.starts_with(FOLDER_PREFIX));
            hashes.extend(hash_labels(unverified).into_iter().map(toggle_unverified));
        }
        hashes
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

/// Hashes the selected labels of `member`, except the unverified ones, which grant no access.
fn hash_verified(member: &Record, is_selected: impl Fn(&str) -> bool) -> BTreeSet<u64> {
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
        for (has_version_11, row_count) in [(false, 1), (true, 3)] {
            let mut entries = MemberEntryWriter::new(&view, has_version_11);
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
