//! Applies the rules for copies to a new member of a mailbox or an archive, and to a new message.
//!
//! Each of its fingerprints, and each of those of the files in it, leads to the same entries by
//! [`MemberEvidence::find_matches`]. Only an equal document passes on a label itself. Anyone can
//! attach a file or reuse a message ID, so the other matches restrict, but grant no access.

use std::collections::{BTreeSet, HashMap};

use sealdex_api::{ContentDigest, EntryKind, FileEntry, FileStatus, has_label_hash, hash_labels};
use sealdex_client::{Client, QUARANTINE_LABEL, StoredDocument, build_unverified_label};
use sealdex_extract::Fingerprints;
use sealdex_text::UNVERIFIED_PREFIX;

use super::evidence::{EMPTY_FILE_SHA256, Evidence};
use super::protected_hashes::ProtectedHashes;
use super::protection::ProtectedLabels;
use crate::admission::UserShare;
use crate::backup::quarantine::list_protected_labels;
use crate::context::GatewayState;
use crate::error::ApiError;

/// The stored forms of one message that are read to find one without a protected label.
const MAX_PUBLIC_CANDIDATES: usize = 4;

/// What the entries of equal files and members say about a file.
#[derive(Clone, Default)]
pub(crate) struct MemberOrigin {
    /// Whether someone has deleted an equal document.
    pub is_deleted: bool,
    /// Whether that holds for another version of the message, or for a file that remains in it.
    pub has_deleted_part: bool,
    /// The protected labels of equal documents.
    pub protected_labels: BTreeSet<String>,
    /// Those of other versions and of the files that remain in it, and the unverified ones of equal documents.
    pub unverified_labels: BTreeSet<String>,
}

impl MemberOrigin {
    /// Returns the labels that the file inherits.
    pub fn list_labels(&self) -> Vec<String> {
        let unverified = self.unverified_labels.difference(&self.protected_labels);
        let unverified = unverified.map(|label| build_unverified_label(label));
        self.protected_labels.iter().cloned().chain(unverified).collect()
    }
}

/// The documents that share one of some fingerprints.
#[derive(Default)]
struct Matches {
    is_deleted: bool,
    labels: BTreeSet<String>,
    /// The further labels that members among them only have from their containers.
    container_labels: BTreeSet<String>,
    /// Stored forms of the message whose entries have no protected label.
    candidate_ids: Vec<String>,
}

/// The entries at one index, for the members of one container.
pub(crate) struct MemberEvidence {
    evidence: Evidence,
    container_id: Option<String>,
    container_hashes: Vec<u64>,
    /// The protected ones among them, if a hold covers the container.
    held_hashes: Vec<u64>,
    /// See [`sealdex_client::ContainerSplit::inherits_only_own_labels`].
    inherits_only_own_labels: bool,
    /// The bytes of a file whose writer has already applied their entries.
    decided_content: Option<ContentDigest>,
}

impl MemberEvidence {
    pub async fn load(
        state: &GatewayState,
        container_id: Option<&str>,
        container_labels: &[String],
        is_container_held: bool,
        inherits_only_own_labels: bool,
    ) -> Result<Self, ApiError> {
        let entries = state.client.load_file_entries().await?;
        // A restore also keeps the labels that only an API key denies, but `add` does not.
        let protected = if inherits_only_own_labels {
            list_protected_labels(state, false)?
        } else {
            let directory_entries = state.access.directory.list_replica_entries()?;
            ProtectedLabels::new(&directory_entries, &state.client.get_hold_query()?).0
        };
        let evidence = Evidence { entries, protected: ProtectedHashes::new(protected) };
        let container_hashes = hash_labels(container_labels);
        let held_hashes = match is_container_held {
            true => evidence.protected.select_hashes(&container_hashes),
            false => Vec::new(),
        };
        let (container_id, decided_content) = (container_id.map(str::to_owned), None);
        Ok(Self {
            evidence,
            container_id,
            container_hashes,
            held_hashes,
            inherits_only_own_labels,
            decided_content,
        })
    }

    /// Takes no label and no deletion from the entries of the bytes with `content_hash`.
    pub fn exclude_content(mut self, content_hash: [u8; 32]) -> Self {
        self.decided_content = Some(ContentDigest::from_sha256(&hex::encode(content_hash)));
        self
    }

    /// Returns the origin of each of `files`, which come with the fingerprints of the files in them.
    pub async fn find_origins(
        self,
        client: &Client,
        user: &UserShare,
        files: Vec<(Fingerprints, Vec<Fingerprints>)>,
    ) -> Result<Vec<MemberOrigin>, ApiError> {
        let find_matches = move || {
            let mut matches = HashMap::new();
            for file in files.iter().flat_map(|(own, parts)| [own].into_iter().chain(parts)) {
                matches.entry(file.clone()).or_insert_with(|| {
                    let message_keys = Vec::from_iter(file.version_key);
                    let versions = Fingerprints { message_keys, ..Fingerprints::default() };
                    [self.find_matches(file), self.find_matches(&versions)]
                });
            }
            (files, matches, self)
        };
        let (files, mut matches, evidence) = user.run_blocking(find_matches).await?;
        for (file, [equal, versions]) in &mut matches {
            let labels = Vec::from_iter(&equal.container_labels | &versions.container_labels);
            if !labels.is_empty()
                && !evidence.has_public_copy(client, file, &equal.candidate_ids, &labels).await?
            {
                equal.labels.append(&mut equal.container_labels);
                versions.labels.append(&mut versions.container_labels);
            }
        }
        let describe_origin = |(own, parts): &(Fingerprints, Vec<Fingerprints>)| {
            let [equal, versions] = &matches[own];
            let others = parts.iter().flat_map(|part| &matches[part]).chain([versions]);
            let mut protected_labels = equal.labels.clone();
            protected_labels.retain(|label| !label.starts_with(UNVERIFIED_PREFIX));
            let all_labels = others.clone().chain([equal]).flat_map(|found| &found.labels);
            let other_labels = all_labels
                .map(|label| label.strip_prefix(UNVERIFIED_PREFIX).unwrap_or(label).to_owned())
                .filter(|label| !protected_labels.contains(label));
            MemberOrigin {
                is_deleted: equal.is_deleted,
                has_deleted_part: others.clone().any(|found| found.is_deleted),
                unverified_labels: other_labels.collect(),
                protected_labels,
            }
        };
        Ok(files.iter().map(describe_origin).collect())
    }

    /// Ignores the version key of `lookup`. May block.
    fn find_matches(&self, lookup: &Fingerprints) -> Matches {
        let Evidence { entries, protected } = &self.evidence;
        let list_protected = |entry: &FileEntry| protected.select_hashes(&entry.label_hashes);
        let (mut found, mut contents, mut candidate_ids) =
            (Vec::new(), BTreeSet::new(), Vec::new());
        for sha256 in lookup.content_hashes.iter().map(hex::encode) {
            if sha256 == EMPTY_FILE_SHA256 {
                return Matches::default();
            }
            contents.insert(ContentDigest::from_sha256(&sha256));
            found.extend(entries.iter_member_entries(&lookup.name, &sha256));
            found.extend(self.evidence.list_by_content(&sha256));
        }
        let forms = lookup.message_keys.iter().flat_map(|key| entries.iter_message_forms(key));
        let forms = Vec::from_iter(forms);
        // A message file whose attachments are members has no labels of its own, and no such form.
        let stored_forms = BTreeSet::from_iter(forms.iter().map(|&(content, _)| content));
        let may_be_container = |entry: &FileEntry| {
            !lookup.message_keys.is_empty() && !stored_forms.contains(&entry.key.content)
        };
        found.retain(|file| file.document_id.is_none() || file.document_id != self.container_id);
        for (content, document_id) in
            forms.into_iter().filter(|&(content, _)| contents.insert(content))
        {
            let files = self.evidence.list_by_digest(content, Vec::new());
            let is_public = files.iter().all(|file| list_protected(&file.entry).is_empty());
            candidate_ids.extend(document_id.filter(|_| is_public));
            found.extend(files);
        }
        candidate_ids.truncate(MAX_PUBLIC_CANDIDATES);
        let found =
            found.into_iter().map(|file| (EntryKind::from_key(&file.entry.key), file.entry));
        let mut found = Vec::from_iter(
            found.filter(|(kind, _)| !self.inherits_only_own_labels || *kind == EntryKind::Member),
        );
        // As for a file, a copy needs no label of another file if an equal one has none, and no deletion if it is stored.
        let stored = Vec::from_iter(
            found
                .iter()
                .map(|(_, entry)| entry)
                .filter(|entry| entry.has_document && !may_be_container(entry)),
        );
        let (is_stored, is_public) =
            (!stored.is_empty(), stored.into_iter().any(|entry| list_protected(entry).is_empty()));
        found.retain(|(_, entry)| Some(entry.key.content) != self.decided_content);

        let (mut is_deleted, mut hashes, mut container_hashes) =
            (false, BTreeSet::new(), BTreeSet::new());
        for (kind, entry) in &found {
            // What was deleted before it came under the container's hold is another document.
            is_deleted |= !entry.has_document
                && entry.state.status != FileStatus::Retired
                && !entry.state.allows_copies
                && self.held_hashes.iter().all(|hash| entry.label_hashes.contains(hash))
                && (*kind != EntryKind::File || !is_stored);
            // One message is in the mailboxes of several people, each with its own `custodian:`.
            let is_replaced = |hash: &u64| {
                let mut same_name =
                    self.container_hashes.iter().filter(|own| *own >> 48 == hash >> 48);
                same_name.any(|own| {
                    *kind == EntryKind::ContainerLabels || !entry.label_hashes.contains(own)
                })
            };
            let unreplaced = list_protected(entry).into_iter().filter(|hash| !is_replaced(hash));
            match kind {
                EntryKind::Member => hashes.extend(list_protected(entry)),
                EntryKind::ContainerLabels => container_hashes.extend(unreplaced),
                EntryKind::File | EntryKind::Upload if is_public => {}
                EntryKind::File | EntryKind::Upload => hashes.extend(unreplaced),
            }
        }
        hashes.retain(|&hash| !has_label_hash(&self.container_hashes, hash));
        container_hashes.retain(|&hash| !has_label_hash(&self.container_hashes, hash));
        // A hash in a period or a range does not give its label.
        let find_label = |hash| protected.find_label(hash).map_or(QUARANTINE_LABEL, String::as_str);
        let [labels, others] = [hashes, container_hashes].map(|hashes| {
            BTreeSet::from_iter(hashes.into_iter().map(find_label).map(String::from))
        });
        Matches { is_deleted, container_labels: &others - &labels, labels, candidate_ids }
    }

    /// Whether the `labels` of other containers do not count, because a stored equal member has no
    /// protected label, as for a circular in a walled and a public mailbox. An entry outlives its
    /// member, so only its record shows that.
    async fn has_public_copy(
        &self,
        client: &Client,
        lookup: &Fingerprints,
        candidate_ids: &[String],
        labels: &[String],
    ) -> Result<bool, ApiError> {
        let is_public = |member: &StoredDocument| {
            self.evidence.protected.select_hashes(&hash_labels(&member.keywords)).is_empty()
                && member.keywords.iter().all(|label| label != QUARANTINE_LABEL)
        };
        let messages = client.list_equal_messages(candidate_ids, &lookup.message_keys).await?;
        if messages.iter().any(is_public) {
            return Ok(true);
        }
        let Some(content_hash) = lookup.content_hashes.first() else { return Ok(false) };
        let sha256 = hex::encode(content_hash);
        Ok(client.list_equal_members(&lookup.name, &sha256, labels).await?.iter().any(is_public))
    }
}
