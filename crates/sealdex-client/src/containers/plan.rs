//! Reads the stored members of a container, and turns their [matches](super::matching) with a new
//! file into the ID and the labels of each of its members.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use sealdex_api::{ContentDigest, EntryKind, FileStatus};
use sealdex_protocol::limits::{MAX_FILE_NAME_BYTES, MAX_KEYWORD_BYTES};
use sealdex_text::{FileFields, LabelSelection, Member, UNVERIFIED_PREFIX, normalize_keyword};

use super::change::ContainerChange;
use super::matching::{
    Decision, Deletion, MemberMatches, MemberSummary, Placement, StoredMember, StoredVersion,
    match_members, strip_family_path,
};
use super::queries::{hash_member_key, select_members};
use super::refusals::{REFUSAL_DIRECTORY, is_refusal};
use crate::cluster::run_blocking;
use crate::document::{BodyKind, FOLDER_PREFIX, hash_content};
use crate::file_entry::{
    EntryAttribute, StoredEntry, digest_deletion_path, digest_message_path, encode_path_prefix,
    invert_digest, parse_message_name,
};
use crate::record::Record;
use crate::record::history::History;
use crate::record::relation::{FamilyRole, MEMBER_SEPARATOR, Role, WAS_UNREAD};
use crate::snapshot::RowView;
use crate::{Error, Result, build_unverified_label};

/// The records that are in memory at once.
pub(super) const MAX_READ_MEMBERS: usize = 256;

/// A sender, and the minute of sending.
type Envelope = (String, i64);

/// The labels of the messages and of the attachments that a file lacks. An edit keeps the envelope.
#[derive(Default)]
pub(super) struct ReplacedLabels(HashMap<Envelope, [BTreeSet<String>; 2]>);

/// What [`StoredMember`] omits, because no match depends on it.
#[derive(Default)]
struct StoredDetails {
    id: String,
    /// Whether another extraction would change nothing. A warning may end, as after the installation of OCR.
    is_current: bool,
    envelopes: Vec<Envelope>,
}

/// The default is that of a container without members.
#[derive(Default)]
pub(super) struct MemberPlan {
    stored: Vec<StoredMember>,
    details: Vec<StoredDetails>,
    /// With the hash of its key, for each member of the file.
    decisions: Option<Vec<(u128, Decision)>>,
    protected_labels: LabelSelection,
    /// The live members to delete at the end.
    pub vanished_ids: HashSet<String>,
    pub replaced_labels: Arc<ReplacedLabels>,
}

/// What a member is stored with, besides its content and the labels of its container.
#[derive(Default)]
pub(super) struct MemberLabels {
    pub added: Vec<String>,
    pub removed: Vec<String>,
    /// Those that the stored member has.
    pub kept: Vec<String>,
    /// Those of `added` that a request has given as folder labels to a member that this is a copy of.
    pub given_folders: Vec<String>,
}

impl MemberSummary {
    /// Returns the distinct labels of `folders`. Labels grant access and outsiders write mail, so no
    /// folder becomes a label of another field.
    pub fn list_folder_labels(folders: &[String], is_unverified: bool) -> Vec<String> {
        let prefix_bytes =
            FOLDER_PREFIX.len() + usize::from(is_unverified) * UNVERIFIED_PREFIX.len();
        let labels = folders.iter().filter_map(|folder| {
            let value = normalize_keyword(&folder.replace(char::is_control, " ")).into_owned();
            let value = &value[..value.floor_char_boundary(MAX_KEYWORD_BYTES - prefix_bytes)];
            (!value.is_empty()).then(|| [FOLDER_PREFIX, value].concat())
        });
        labels.unique().collect()
    }
}

fn strip_unverified(label: &str) -> &str {
    label.strip_prefix(UNVERIFIED_PREFIX).unwrap_or(label)
}

fn is_folder_label(label: &str) -> bool {
    strip_unverified(label).starts_with(FOLDER_PREFIX)
}

/// An attached message adds senders and dates to its own.
fn list_envelopes(fields: &FileFields, members: &[Member]) -> Vec<Envelope> {
    const MAX_VALUES: usize = 3;
    let dates = fields.list_own_dates(members);
    let pairs = fields.from.iter().take(MAX_VALUES).flat_map(|sender| {
        dates.iter().take(MAX_VALUES).map(|date| (sender.clone(), date.unix_seconds.div_euclid(60)))
    });
    pairs.collect()
}

impl ReplacedLabels {
    /// Returns the labels of the members that a member with `fields` may be an edited version of.
    pub fn list_labels(
        &self,
        fields: &FileFields,
        members: &[Member],
        is_attachment: bool,
    ) -> Vec<String> {
        let sets = list_envelopes(fields, members).into_iter().filter_map(|next| self.0.get(&next));
        sets.flat_map(|sets| &sets[..=usize::from(is_attachment)]).flatten().cloned().collect()
    }
}

impl MemberLabels {
    /// Adds `labels` as unverified ones, unless the member has them.
    pub fn add_unverified(&mut self, labels: Vec<String>) {
        for label in labels {
            if !self.added.contains(&label) && !self.kept.contains(&label) {
                self.added.push(build_unverified_label(&label));
            }
        }
    }
}

/// Returns the path of the stored member `record` with `key`. See [`MemberSummary::path`].
pub(super) fn find_stored_path(record: &Record, key: &str) -> String {
    let BodyKind::File { name, .. } = record.get_kind() else { return key.to_owned() };
    // A long name has lost its start.
    if name.len() + char::MAX.len_utf8() > MAX_FILE_NAME_BYTES {
        let directories = &key[..key.rfind('/').map_or(0, |offset| offset + 1)];
        return [directories, name.rsplit('/').next().unwrap_or_default()].concat();
    }
    name.split_once('/').map_or(key, |(_, path)| path).to_owned()
}

/// Returns the version of the live member `record`, whose container has only the labels of `template`.
fn describe_member(
    record: &Record,
    key: &str,
    template: &Record,
) -> (StoredVersion, StoredDetails) {
    let details = record.get_details().unwrap_or_default();
    let own_labels = record.subtract_labels(template);
    let History { given_folders, was_whole, .. } = record.get_history();
    let folders = own_labels
        .iter()
        .filter(|label| label.starts_with(FOLDER_PREFIX) && !given_folders.contains(label));
    // Each version of a mailbox gives its messages their folders again.
    let is_in_mailbox = key.split(MEMBER_SEPARATOR).any(|part| parse_message_name(part).is_some());
    let count_protections = |record: &Record| {
        record.get_relation().unwrap_or_default().inherited_walls.len()
            + record.list_kept_holds().len()
    };
    let version = StoredVersion {
        path: find_stored_path(record, key),
        content_hash: details.content_hash.unwrap_or_default(),
        duplicate_key: details.duplicate_key,
        message_keys: record.list_message_keys(),
        folder_labels: folders.cloned().collect(),
        has_own_label: own_labels.iter().any(|label| {
            !is_in_mailbox || !is_folder_label(label) || given_folders.contains(label)
        }),
        given_folders,
        was_whole: was_whole || record.get_relation().is_none_or(|own| own.family_role.is_none()),
        own_labels,
        has_protection: count_protections(record) > count_protections(template)
            || !template.subtract_labels(record).is_empty(),
    };
    let has_container_name = matches!((record.get_kind(), template.get_kind()),
        (BodyKind::File { name, .. }, BodyKind::File { name: container_name, .. })
        if name.strip_prefix(&container_name).is_some_and(|rest| rest.starts_with('/')));
    let details = StoredDetails {
        id: record.get_id(),
        is_current: details.warning.is_none() && has_container_name,
        envelopes: list_envelopes(&details.fields, details.members.as_deref().unwrap_or_default()),
    };
    (version, details)
}

/// Iterates over the bytes that the entries at `path` name.
fn iter_named_contents(view: &RowView, path: &[u64]) -> impl Iterator<Item = ContentDigest> {
    let rows = view.iter_range(encode_path_prefix(path), &[]);
    rows.map(|row| invert_digest(StoredEntry::from_row(&row).key.content))
}

/// Iterates over the bytes of each form in which `member` may have been stored, apart from its own.
fn iter_other_forms(view: &RowView, member: &MemberSummary) -> impl Iterator<Item = ContentDigest> {
    let hashes =
        member.other_hashes.iter().map(|hash| ContentDigest::from_sha256(&hex::encode(hash)));
    let paths = member.message_keys.iter().map(digest_message_path);
    hashes.chain(paths.flat_map(|path| Vec::from_iter(iter_named_contents(view, &path))))
}

/// Returns what the entries in `view` say about a deletion of `member`. `own_contents` has the bytes of
/// the container's deleted members. Without it, a deletion in any container counts.
fn find_deletion(
    view: &RowView,
    member: &MemberSummary,
    own_contents: Option<&HashSet<ContentDigest>>,
) -> Deletion {
    let own_contents = own_contents.filter(|_| parse_message_name(&member.key).is_none());
    let is_deleted = |content: ContentDigest| {
        // Storing an equal member elsewhere can end the deletion of the bytes, but not this one.
        if let Some(own_contents) = own_contents {
            return own_contents.contains(&content);
        }
        view.iter_entries(EntryAttribute::Content(content.get_prefix())).any(|entry| {
            entry.key.content == content
                && EntryKind::from_key(&entry.key) == EntryKind::Member
                && entry.state.status != FileStatus::Retired
        })
    };
    if member.content_hash == hash_content(&[]) {
        Deletion::None
    } else if is_deleted(ContentDigest::from_sha256(&hex::encode(member.content_hash))) {
        Deletion::Bytes
    } else if iter_other_forms(view, member).any(is_deleted) {
        Deletion::Message
    } else {
        Deletion::None
    }
}

impl MemberPlan {
    /// Matches the `members` of the file with the live and the deleted members of `change`.
    pub async fn load(
        change: &ContainerChange,
        template: &Record,
        (live_ids, deleted_ids): (&[String], &HashSet<String>),
        members: Vec<MemberSummary>,
        protected_labels: LabelSelection,
    ) -> Result<Self> {
        let client = &change.client;
        let mut plan = Self { protected_labels, ..Self::default() };
        let get_key = |id: &String| id[change.id.len() + MEMBER_SEPARATOR.len()..].to_owned();
        for ids in live_ids.chunks(MAX_READ_MEMBERS) {
            for document in client.get_documents(ids).await? {
                let (record, key) = (&document.record, get_key(&document.id));
                let Role::Member { is_unread, .. } = record.get_role() else {
                    return Err(Error::Superseded);
                };
                if is_refusal(record) {
                    plan.vanished_ids.insert(document.id);
                    continue;
                }
                let (version, details) = describe_member(record, &key, template);
                let is_attachment = document.get_family_role() == Some(FamilyRole::Attachment);
                plan.stored.push(StoredMember {
                    key,
                    version: Some(version),
                    is_attachment,
                    is_unread,
                });
                plan.details.push(details);
                tokio::task::coop::consume_budget().await;
            }
        }
        let mut view = None;
        if !deleted_ids.is_empty() {
            let unread_ids =
                client.list_matching_ids(select_members(&change.id, &[WAS_UNREAD])).await?;
            let unread_ids = HashSet::from_iter(unread_ids);
            let all_ids =
                HashSet::from_iter(live_ids.iter().chain(deleted_ids).map(String::as_str));
            for id in BTreeSet::from_iter(deleted_ids) {
                let (key, is_unread) = (get_key(id), unread_ids.contains(id));
                // A deleted member has no role in a family.
                let family_id = FamilyRole::Attachment.get_family_id(id);
                let is_attachment = all_ids.contains(family_id)
                    || parse_message_name(family_id).is_some() && family_id != change.id;
                if !key.starts_with(REFUSAL_DIRECTORY) {
                    plan.stored.push(StoredMember { key, version: None, is_attachment, is_unread });
                    plan.details.push(StoredDetails { id: id.clone(), ..StoredDetails::default() });
                }
            }
            view = Some(client.0.snapshots.retry_read(|| client.load_rows()).await?);
        }
        run_blocking(usize::MAX, move || plan.match_file(&members, view.as_ref())).await
    }

    /// Returns `None` if the bytes of a deleted member are unknown, as after a move of the container.
    fn list_deleted_contents(&self, view: &RowView) -> Option<HashSet<ContentDigest>> {
        let mut contents = HashSet::default();
        for (old, details) in self.stored.iter().zip(&self.details) {
            if old.version.is_none() && !old.is_unread && parse_message_name(&old.key).is_none() {
                let path = digest_deletion_path(&details.id);
                let own = Vec::from_iter(iter_named_contents(view, &path));
                contents.extend((!own.is_empty()).then_some(own)?);
            }
        }
        Some(contents)
    }

    /// Returns the bytes of the deleted messages, as far as entries record them.
    fn list_deleted_messages(&self, view: &RowView) -> HashSet<ContentDigest> {
        let mut contents = HashSet::default();
        for (old, details) in self.stored.iter().zip(&self.details) {
            if old.version.is_none() && parse_message_name(&old.key).is_some() {
                contents.extend(iter_named_contents(view, &digest_deletion_path(&details.id)));
            }
        }
        contents
    }

    fn match_file(mut self, members: &[MemberSummary], view: Option<&RowView>) -> Self {
        let key_hashes = Vec::from_iter(members.iter().map(|member| hash_member_key(&member.key)));
        let by_hash = HashMap::from_iter(key_hashes.iter().copied().zip(members));
        for old in &mut self.stored {
            // The ID of a long key has its hash instead.
            let hash = u128::from_str_radix(&old.key, 16).ok().filter(|_| old.key.len() == 32);
            if let Some(member) = hash.and_then(|hash| by_hash.get(&hash)) {
                old.key.clone_from(&member.key);
                old.is_attachment = member.family_role == Some(FamilyRole::Attachment);
            }
            if let Some(version) = old.version.as_mut().filter(|_| old.is_attachment) {
                version.path = strip_family_path(&version.path).to_owned();
            }
        }
        let own_contents = view.and_then(|view| self.list_deleted_contents(view));
        let own_messages = view.map(|view| self.list_deleted_messages(view)).unwrap_or_default();
        let deletions = members.iter().map(|next| {
            let digest = || ContentDigest::from_sha256(&hex::encode(next.content_hash));
            let Some(view) = view else { return Deletion::None };
            let has_own_form =
                || iter_other_forms(view, next).any(|own| own_messages.contains(&own));
            match find_deletion(view, next, own_contents.as_ref()) {
                Deletion::Bytes if own_messages.contains(&digest()) => Deletion::OwnMessage,
                Deletion::Bytes | Deletion::Message if has_own_form() => Deletion::OwnForm,
                deletion => deletion,
            }
        });
        let MemberMatches { decisions, vanished, replaced } =
            match_members(&self.stored, members, &Vec::from_iter(deletions));
        self.vanished_ids.extend(vanished.into_iter().map(|index| self.details[index].id.clone()));
        let mut replaced_labels = ReplacedLabels::default();
        for index in replaced {
            for envelope in &self.details[index].envelopes {
                let sets = replaced_labels.0.entry(envelope.clone()).or_default();
                sets[usize::from(self.stored[index].is_attachment)]
                    .extend(self.list_suspect_labels(index));
            }
        }
        let decisions = Some(key_hashes.into_iter().zip(decisions).collect());
        Self { decisions, replaced_labels: replaced_labels.into(), ..self }
    }

    /// Returns the decision about `member`, which is at `index` in the file, unless the file was matched
    /// with another member there.
    pub fn get_decision(&self, index: usize, member: &MemberSummary) -> Option<Decision> {
        let Some(decisions) = &self.decisions else {
            return Some(Decision::Store(Placement::for_new_member(member.key.clone())));
        };
        let (key_hash, decision) = decisions.get(index)?;
        (*key_hash == hash_member_key(&member.key)).then(|| decision.clone())
    }

    pub fn get_stored_id(&self, placement: &Placement) -> Option<&String> {
        Some(&self.details[placement.stored?].id)
    }

    fn iter_own_labels(&self, index: usize) -> impl Iterator<Item = &String> {
        self.stored[index].version.iter().flat_map(|version| &version.own_labels)
    }

    /// Whether the stored member at `index` has `label` only for the folder that it is in.
    fn is_file_folder(&self, index: usize, label: &String) -> bool {
        let version = self.stored[index].version.as_ref();
        is_folder_label(label)
            && !self.protected_labels.contains_label(strip_unverified(label))
            && version.is_none_or(|version| !version.given_folders.contains(label))
    }

    /// Another version is in a folder of its own, whose grants an unverified label would cancel.
    fn list_suspect_labels(&self, index: usize) -> Vec<String> {
        let labels = self.iter_own_labels(index).filter(|label| !self.is_file_folder(index, label));
        labels.map(|label| strip_unverified(label).to_owned()).collect()
    }

    /// Returns the labels with which `member` has to be stored, or `None` if it is unchanged: in its
    /// bytes, its name, its folders and its family. New bytes get the `inherited` labels.
    pub fn choose_labels(
        &self,
        member: &MemberSummary,
        placement: &Placement,
        inherited: Vec<String>,
        container_labels: &[&str],
    ) -> Option<MemberLabels> {
        let old = placement.stored.and_then(|index| self.stored[index].version.as_ref());
        let kept = old.iter().flat_map(|old| &old.own_labels).cloned();
        let kept = kept.chain(container_labels.iter().map(|&label| label.to_owned())).collect();
        let mut labels = MemberLabels { kept, ..MemberLabels::default() };
        // Before cluster version 11 no record said which such labels users had changed. So equal bytes
        // have moved only if they left one folder for another.
        let is_own =
            |label: &str| member.folder_labels.iter().any(|own| own == strip_unverified(label));
        let may_have_moved = old.is_none_or(|old| {
            old.content_hash != member.content_hash
                || old.folder_labels.iter().any(|label| !is_own(label))
                    && member.folder_labels.iter().any(|label| !labels.kept.contains(label))
        });
        for label in member.folder_labels.iter().filter(|label| {
            !labels.kept.contains(label)
                && (may_have_moved || self.protected_labels.contains_label(label))
        }) {
            labels.added.push(label.clone());
            // Searches and deletions find the folder, and this further label cancels its grants.
            labels
                .added
                .extend(member.has_unverified_folders.then(|| build_unverified_label(label)));
        }
        // A message that leaves a folder keeps a wall or a hold on it.
        let is_stale = |label: &&String| {
            may_have_moved
                && !member.folder_labels.is_empty()
                && !is_own(label)
                && placement.stored.is_some_and(|index| self.is_file_folder(index, label))
        };
        labels.removed =
            old.iter().flat_map(|old| &old.own_labels).filter(is_stale).cloned().collect();
        if let Some((index, old)) = placement.stored.zip(old)
            && old.content_hash == member.content_hash
        {
            let has_path = match self.stored[index].is_attachment {
                true => old.path == strip_family_path(&member.path),
                false => old.path == member.path,
            };
            let is_unchanged = self.details[index].is_current
                && has_path
                && old.duplicate_key == member.duplicate_key
                && labels.added.is_empty()
                && labels.removed.is_empty();
            return (!is_unchanged).then_some(labels);
        }
        // A copy is in a folder of its own, but keeps a wall or a hold on the other one.
        for &index in &placement.sources {
            let copied = self.iter_own_labels(index).filter(|label| {
                member.folder_labels.is_empty() || !self.is_file_folder(index, label)
            });
            labels.added.extend(copied.cloned());
            let version = self.stored[index].version.iter();
            labels.given_folders.extend(version.flat_map(|old| old.given_folders.clone()));
        }
        labels.added.extend(placement.is_quarantined.then(|| crate::QUARANTINE_LABEL.to_owned()));
        let (unverified, plain): (Vec<_>, _) =
            inherited.into_iter().partition(|label| label.starts_with(UNVERIFIED_PREFIX));
        labels.added.extend(plain);
        let suspected =
            placement.suspects.iter().flat_map(|&index| self.list_suspect_labels(index));
        let unverified = unverified.iter().map(|label| strip_unverified(label).to_owned());
        labels.add_unverified(Vec::from_iter(BTreeSet::from_iter(unverified.chain(suspected))));
        Some(labels)
    }
}
