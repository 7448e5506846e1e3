//! The input and the result of [`match_members`](super::match_members).

use sealdex_text::DuplicateKey;

use crate::record::relation::{FamilyRole, MEMBER_SEPARATOR};

/// What is known about a member of a file without its extraction.
#[derive(Clone, Debug, Default)]
pub struct MemberSummary {
    /// Unique in this version of the file.
    pub key: String,
    /// Its file name after that of the container, which its copies share.
    pub path: String,
    /// The SHA-256 of its bytes.
    pub content_hash: [u8; 32],
    /// That of each other form in which it may have been stored.
    pub other_hashes: Vec<[u8; 32]>,
    /// Set for a message and for each member of a family.
    pub duplicate_key: Option<DuplicateKey>,
    /// The keys of a message, whole and without its attachments.
    pub message_keys: Vec<DuplicateKey>,
    /// The key that a message shares with its edited versions.
    pub version_key: Option<DuplicateKey>,
    /// Set for a message whose attachments are members, and for those.
    pub family_role: Option<FamilyRole>,
    /// The results of [`Self::list_folder_labels`].
    pub folder_labels: Vec<String>,
    /// Whether its sender may have chosen those, which then grant no access.
    pub has_unverified_folders: bool,
    /// Whether some of its bytes could not be read from the file.
    pub is_unread: bool,
    /// Whether a mailbox has derived `key` from all that identifies the message.
    pub has_identity: bool,
    /// Whether it is the message that the file consists of.
    pub is_whole_file: bool,
    /// Whether it is a document that an earlier release has split like an archive.
    pub is_package: bool,
    /// The keys of the pieces into which an earlier release has split this message.
    pub former_keys: Vec<String>,
}

/// What the entries of deleted members say about a member of the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::containers) enum Deletion {
    None,
    /// One was another form of it.
    Message,
    /// One had its bytes.
    Bytes,
    /// A message of this container was another form of it.
    OwnForm,
    /// A message of this container had its bytes.
    OwnMessage,
}

#[derive(Clone, Debug)]
pub(in crate::containers) struct StoredMember {
    pub key: String,
    /// `None` if it is deleted.
    pub version: Option<StoredVersion>,
    pub is_attachment: bool,
    /// Whether it has, or had, missing bytes.
    pub is_unread: bool,
}

#[derive(Clone, Debug, Default)]
pub(in crate::containers) struct StoredVersion {
    /// See [`MemberSummary::path`]. That of an attachment is the result of [`strip_family_path`].
    pub path: String,
    pub content_hash: [u8; 32],
    pub duplicate_key: Option<DuplicateKey>,
    /// These include the key of its edited versions.
    pub message_keys: Vec<DuplicateKey>,
    /// The labels that its container lacks.
    pub own_labels: Vec<String>,
    /// Those among them that name a folder, apart from `given_folders`.
    pub folder_labels: Vec<String>,
    /// The folder labels that a request has given it.
    pub given_folders: Vec<String>,
    /// Whether its attachments are part of it, or were before its expansion.
    pub was_whole: bool,
    /// Whether one of them does not follow from the file.
    pub has_own_label: bool,
    /// Whether it has an inherited wall or a kept hold that its container lacks, or lacks a label
    /// of that, which may grant access. Only its ID carries those.
    pub has_protection: bool,
}

/// Returns what the `path` of an attachment adds to that of its message.
pub(in crate::containers) fn strip_family_path(path: &str) -> &str {
    path.rsplit(MEMBER_SEPARATOR).next().unwrap_or(path)
}

/// Each index is into the stored members.
#[derive(Clone, Debug, PartialEq)]
pub(in crate::containers) enum Decision {
    Store(Placement),
    /// It stays deleted. It has the index of the deleted member, if that is known.
    Deleted(Option<usize>),
    /// An empty member with this warning stands for it.
    Refused(&'static str),
    /// Stored members stand for it, and stay as they are.
    Kept,
}

/// Where a member is stored, and whose labels it gets.
#[derive(Clone, Debug, Default, PartialEq)]
pub(in crate::containers) struct Placement {
    pub key: String,
    /// The member with that key, whose labels it keeps.
    pub stored: Option<usize>,
    /// Whether the container has had its content, so that no deletion of a copy applies.
    pub is_same_content: bool,
    /// Whether the container has had its family as one message, so that no deletion of a copy applies.
    pub was_in_message: bool,
    /// The members that it is a copy or an attachment of. It gets their labels.
    pub sources: Vec<usize>,
    /// Those that it may be a version of. It gets their labels as unverified ones.
    pub suspects: Vec<usize>,
    pub is_quarantined: bool,
}

impl Placement {
    pub fn for_new_member(key: String) -> Self {
        Self { key, ..Self::default() }
    }
}

pub(in crate::containers) struct MemberMatches {
    /// For each member of the file.
    pub decisions: Vec<Decision>,
    /// The live members that the file lacks.
    pub vanished: Vec<usize>,
    /// Those whose contents it lacks, also if others take their IDs.
    pub replaced: Vec<usize>,
}
