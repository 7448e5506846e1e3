//! Applies the rules for copies of files to a new member of a mailbox or an archive.

use std::collections::BTreeSet;

use sealdex_api::{FileEntry, FileStatus, hash_labels};
use sealdex_client::{Client, QUARANTINE_LABEL, StoredDocument, build_unverified_label};
use sealdex_extract::AttachmentDigest;

use super::evidence::{EMPTY_FILE_SHA256, Evidence};
use super::protected_hashes::ProtectedHashes;
use super::protection::ProtectedLabels;
use crate::admission::UserShare;
use crate::backup::quarantine::list_protected_labels;
use crate::context::GatewayState;
use crate::error::ApiError;

/// What the entries of equal files and members say about a member.
#[derive(Clone, Default)]
pub(crate) struct MemberOrigin {
    /// Whether someone has deleted an equal document.
    pub is_deleted: bool,
    /// Whether that holds for an attachment that remains in it.
    pub has_deleted_attachment: bool,
    pub protected_labels: Vec<String>,
    /// Those of `protected_labels` that equal members only have from their containers.
    container_labels: Vec<String>,
}

impl MemberOrigin {
    pub fn add_origin(&mut self, other: &Self) {
        self.is_deleted |= other.is_deleted;
        self.protected_labels.extend_from_slice(&other.protected_labels);
    }
}

/// The entries at one index, for the members of one container.
pub(crate) struct MemberEvidence {
    evidence: Evidence,
    container_hashes: Vec<u64>,
    /// The protected ones among them, if a hold covers the container.
    held_hashes: Vec<u64>,
    /// See [`sealdex_client::ContainerSplit::inherits_only_own_labels`].
    inherits_only_own_labels: bool,
}

impl MemberEvidence {
    pub async fn load(
        state: &GatewayState,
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
        Ok(Self { evidence, container_hashes, held_hashes, inherits_only_own_labels })
    }

    /// May block. `sha256` is hexadecimal.
    pub fn find_origin(&self, key: &str, sha256: &str) -> MemberOrigin {
        if sha256 == EMPTY_FILE_SHA256 {
            return MemberOrigin::default();
        }
        let Evidence { entries, protected } = &self.evidence;
        let mut members =
            Vec::from_iter(entries.iter_member_entries(key, sha256).map(|file| file.entry));
        let copies = self.evidence.list_by_content(sha256).into_iter().map(|file| file.entry);
        let mut copies =
            Vec::from_iter(copies.filter(|copy| members.iter().all(|own| own.key != copy.key)));
        if self.inherits_only_own_labels {
            members.retain(|entry| entry.key.id_hash == 0);
            copies.clear();
        }
        // What was deleted before it came under the container's hold is another document.
        let is_deletion = |entry: &FileEntry| {
            !entry.has_document
                && entry.state.status != FileStatus::Retired
                && !entry.state.allows_copies
                && self.held_hashes.iter().all(|hash| entry.label_hashes.contains(hash))
        };
        let is_deleted = members.iter().any(is_deletion)
            || copies.iter().any(is_deletion) && !copies.iter().any(|copy| copy.has_document);

        let list_protected = |entry: &FileEntry| protected.select_hashes(&entry.label_hashes);
        let has_name = |hash: u64| self.container_hashes.iter().any(|own| own >> 48 == hash >> 48);
        let (mut hashes, mut container_hashes) = (BTreeSet::new(), BTreeSet::new());
        for entry in &members {
            // One message is in the mailboxes of several people, each with its own `custodian:`.
            match entry.key.id_hash {
                0 => hashes.extend(list_protected(entry)),
                _ => container_hashes
                    .extend(list_protected(entry).into_iter().filter(|&hash| !has_name(hash))),
            }
        }
        // As for a file, a copy needs no label if an equal document has none, or if the container has
        // another of the same name.
        if !copies.iter().any(|copy| copy.has_document && list_protected(copy).is_empty()) {
            for copy in &copies {
                let own =
                    self.container_hashes.iter().filter(|own| !copy.label_hashes.contains(own));
                let is_replaced = |hash: &u64| own.clone().any(|own| own >> 48 == hash >> 48);
                hashes.extend(list_protected(copy).into_iter().filter(|hash| !is_replaced(hash)));
            }
        }
        hashes.retain(|hash| !self.container_hashes.contains(hash));
        // A hash in a period or a range does not give its label.
        let find_label = |hash| protected.find_label(hash).map_or(QUARANTINE_LABEL, String::as_str);
        let [own, others] = [hashes, container_hashes]
            .map(|hashes| BTreeSet::from_iter(hashes.into_iter().map(find_label)));
        MemberOrigin {
            is_deleted,
            has_deleted_attachment: false,
            protected_labels: own.union(&others).map(|&label| label.into()).collect(),
            container_labels: others.difference(&own).map(|&label| label.into()).collect(),
        }
    }

    /// Adds to each of `origins` what is recorded about the `attachments` that remain in its message.
    /// Anyone can attach a file, so their labels restrict the message, but grant no access to it.
    pub async fn add_attachments(
        self,
        client: &Client,
        user: &UserShare,
        attachments: Vec<Vec<AttachmentDigest>>,
        origins: &mut [MemberOrigin],
    ) -> Result<(), ApiError> {
        let find_origins = move || {
            let mut found = Vec::new();
            for (index, attachments) in attachments.into_iter().enumerate() {
                for AttachmentDigest { path, content_hash } in attachments {
                    let sha256 = hex::encode(content_hash);
                    found.push((index, self.find_origin(&path, &sha256), (path, sha256)));
                }
            }
            (found, self)
        };
        let (found, evidence) = user.run_blocking(find_origins).await?;
        for (index, mut attached, attachment) in found {
            let origin = &mut origins[index];
            origin.has_deleted_attachment |= attached.is_deleted;
            evidence.exempt_public_copy(client, &attachment, &mut attached).await?;
            attached.protected_labels.retain(|label| !origin.protected_labels.contains(label));
            let labels =
                attached.protected_labels.iter().map(|label| build_unverified_label(label));
            origin.protected_labels.extend(labels);
        }
        Ok(())
    }

    /// Removes from `origin` the labels of other containers if a stored equal member has no protected
    /// label, as for a circular in a walled and a public mailbox. An entry outlives its member, so
    /// only a search shows that.
    pub async fn exempt_public_copy(
        &self,
        client: &Client,
        (key, sha256): &(String, String),
        origin: &mut MemberOrigin,
    ) -> Result<(), ApiError> {
        if origin.container_labels.is_empty() {
            return Ok(());
        }
        let is_public = |member: &StoredDocument| {
            self.evidence.protected.select_hashes(&hash_labels(&member.keywords)).is_empty()
                && member.keywords.iter().all(|label| label != QUARANTINE_LABEL)
        };
        let members = client.list_equal_members(key, sha256, &origin.container_labels).await?;
        if members.iter().any(is_public) {
            origin.protected_labels.retain(|label| !origin.container_labels.contains(label));
        }
        Ok(())
    }
}
