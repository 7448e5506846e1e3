//! Applies the rules for copies of files to a new member of a mailbox or an archive.

use std::collections::BTreeSet;

use sealdex_api::{FileEntry, FileStatus, hash_labels};
use sealdex_client::QUARANTINE_LABEL;

use super::evidence::{EMPTY_FILE_SHA256, Evidence};
use super::protected_hashes::ProtectedHashes;
use super::protection::ProtectedLabels;
use crate::context::GatewayState;
use crate::error::ApiError;

/// What the entries of equal files and members say about a member.
#[derive(Default)]
pub(crate) struct MemberOrigin {
    /// Whether someone has deleted an equal document.
    pub is_deleted: bool,
    pub protected_labels: Vec<String>,
}

/// The entries at one index, for the members of one container.
pub(crate) struct MemberEvidence {
    evidence: Evidence,
    container_hashes: Vec<u64>,
}

impl MemberEvidence {
    pub async fn load(state: &GatewayState, container_labels: &[String]) -> Result<Self, ApiError> {
        let entries = state.client.load_file_entries().await?;
        let directory_entries = state.access.directory.list_replica_entries()?;
        let protected = ProtectedLabels::new(&directory_entries, &state.client.get_hold_query()?);
        let evidence = Evidence { entries, protected: ProtectedHashes::new(protected.0) };
        Ok(Self { evidence, container_hashes: hash_labels(container_labels) })
    }

    /// May block. `sha256` is hexadecimal.
    pub fn find_origin(&self, key: &str, sha256: &str) -> MemberOrigin {
        if sha256 == EMPTY_FILE_SHA256 {
            return MemberOrigin::default();
        }
        let Evidence { entries, protected } = &self.evidence;
        let members =
            Vec::from_iter(entries.iter_member_entries(key, sha256).map(|file| file.entry));
        let copies = self.evidence.list_by_content(sha256).into_iter().map(|file| file.entry);
        let copies =
            Vec::from_iter(copies.filter(|copy| members.iter().all(|own| own.key != copy.key)));
        let is_deletion = |entry: &FileEntry| {
            !entry.has_document
                && entry.state.status != FileStatus::Retired
                && !entry.state.allows_copies
        };
        let is_deleted = members.iter().any(is_deletion)
            || copies.iter().any(is_deletion) && !copies.iter().any(|copy| copy.has_document);

        let list_protected = |entry: &FileEntry| protected.select_hashes(&entry.label_hashes);
        let mut hashes = BTreeSet::from_iter(members.iter().flat_map(list_protected));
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
        let labels = BTreeSet::from_iter(hashes.into_iter().map(find_label));
        MemberOrigin { is_deleted, protected_labels: labels.into_iter().map(Into::into).collect() }
    }
}
