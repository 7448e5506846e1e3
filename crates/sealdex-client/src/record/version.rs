//! Identifies a document's version by its value, so that no seal, merge or restore changes it.

use std::sync::LazyLock;

use sealdex_protocol::codec;
use sealdex_text::DuplicateKey;

use super::contents::ContentLocation;
use super::layout::Record;
use super::relation::{FamilyRole, Role};
use crate::document::{BodyKind, StoredAnalysis, hash_content};

/// Identifies the labels, the source and the content of a document.
pub(crate) type VersionId = [u8; 16];

impl Record {
    pub fn get_id(&self) -> String {
        String::from_utf8_lossy(self.get_header().id).into_owned()
    }

    /// Returns a hash of the labels, the source and [`Self::hash_content`].
    pub fn compute_version(&self) -> String {
        hex::encode(self.compute_version_id())
    }

    /// Returns the bytes of [`Self::compute_version`].
    pub fn compute_version_id(&self) -> VersionId {
        let mut labels = self.list_labels();
        labels.sort_unstable();
        let source = self.get_details().and_then(|details| details.source);
        let hash = blake3::hash(&codec::encode(&(labels, source, self.hash_content())));
        *hash.as_bytes().first_chunk().expect("32 bytes")
    }

    /// Returns a hash of all that a backup has of the document, except for its labels.
    pub fn compute_body_hash(&self) -> [u8; 16] {
        let record = self.upgrade();
        let details = record.get_details().unwrap_or_default();
        let identity =
            (record.get_header().id, record.get_kind(), details.source, record.hash_content());
        let mut hasher = blake3::Hasher::new_derive_key("sealdex backup body");
        hasher.update(&codec::encode(&identity));
        hasher.update(&StoredAnalysis::encode(record.list_words(), details).0);
        *hasher.finalize().as_bytes().first_chunk().expect("32 bytes")
    }

    /// Returns what exactly the copies of this file share: the key of a message or of a family's member,
    /// or else the hash of its bytes. Other documents, and empty or unread files, have no copies.
    pub fn get_duplicate_key(&self) -> Option<DuplicateKey> {
        static EMPTY_HASH: LazyLock<[u8; 32]> = LazyLock::new(|| hash_content(&[]));
        let BodyKind::File { .. } = self.get_kind() else { return None };
        let details = self.get_details()?;
        let relation = details.relation.unwrap_or_default();
        if matches!(relation.role, Role::Member { is_unread: true, .. }) {
            return None;
        }
        let is_comparable =
            |hash: &[u8; 32]| *hash != *EMPTY_HASH && relation.family_role.is_none();
        details.duplicate_key.or(details
            .content_hash
            .filter(is_comparable)
            .and_then(|hash| hash.first_chunk().copied()))
    }

    /// Returns the keys by which the other forms and versions of this message find it.
    pub fn list_message_keys(&self) -> Vec<DuplicateKey> {
        /// An import can supply any number.
        const MAX_MESSAGE_KEYS: usize = 8;
        let Some(details) = self.get_details() else { return Vec::new() };
        // The duplicate key of an attachment is its position in a family.
        let family_role = details.relation.and_then(|relation| relation.family_role);
        let own = details.duplicate_key.filter(|_| family_role != Some(FamilyRole::Attachment));
        own.into_iter().chain(details.version_11.copy_keys).take(MAX_MESSAGE_KEYS).collect()
    }

    /// Returns a hash of the content and its file name.
    pub fn hash_content(&self) -> [u8; 32] {
        let content_hash = self.get_details().and_then(|details| details.content_hash);
        let identity = match (content_hash, self.get_content()) {
            (Some(hash), _) => (0, hash.to_vec()),
            (None, ContentLocation::Inline(bytes)) => (1, bytes.into()),
            (None, location) => (2, codec::encode(&location.get_content_id().unwrap_or_default())),
        };
        let name = match self.get_kind() {
            BodyKind::File { name, .. } => Some(name),
            BodyKind::Empty | BodyKind::Text => None,
        };
        blake3::hash(&codec::encode(&(identity, name))).into()
    }
}
