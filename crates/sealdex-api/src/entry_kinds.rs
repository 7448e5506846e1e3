//! The entries of what has no source. The first component of a source ends with a colon, unlike theirs.

use crate::drives::hash_text;
use crate::file_entries::EntryKey;

/// The first component of the paths of members.
pub const MEMBER_ROOT: &str = "members";
/// That of the files without a source.
pub const UPLOAD_ROOT: &str = "uploads";
/// That of the entries that lead from the key of a message to its bytes.
pub const MESSAGE_ROOT: &str = "messages";
/// The [`EntryKey::id_hash`] of the entry with the labels that equal members have from their containers.
pub const CONTAINER_LABELS_ID: u64 = 1;

/// What an entry that has the digest of some bytes records about them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryKind {
    /// The labels and the deletion of a file with a source.
    File,
    /// The labels of a file without one.
    Upload,
    /// The labels that requests have given to members, and their deletion.
    Member,
    /// The labels that members have from their containers.
    ContainerLabels,
}

impl EntryKind {
    /// Returns the kind of the entry with `key`.
    pub fn from_key(key: &EntryKey) -> Self {
        match key.path.first().copied() {
            Some(root) if root == hash_text(UPLOAD_ROOT) => Self::Upload,
            Some(root) if root == hash_text(MEMBER_ROOT) => match key.id_hash {
                CONTAINER_LABELS_ID => Self::ContainerLabels,
                _ => Self::Member,
            },
            _ => Self::File,
        }
    }
}

/// Converts the hash of a label into that which a member's entry has for `unverified LABEL`, and back.
/// It keeps the bits of the label's name.
pub fn toggle_unverified(label_hash: u64) -> u64 {
    label_hash ^ 1 << 47
}

/// Whether a document whose labels have `label_hashes` has the label of `recorded_hash`, verified or not.
pub fn has_label_hash(label_hashes: &[u64], recorded_hash: u64) -> bool {
    label_hashes.contains(&recorded_hash)
        || label_hashes.contains(&toggle_unverified(recorded_hash))
}

/// The source of the entries that describe the directory of a rule, below the hash of its ID. The
/// `birth_time` of one identifies that directory, and its `stamp` is the time at which that had left.
pub const RULE_DIRECTORIES_SOURCE: &str = "rule-directories:";

/// Returns the [`DirectoryQuery::directory`](crate::DirectoryQuery::directory) that asks whether the
/// directory `source`, which has `identity`, is that of a rule at another path. An earlier gateway finds no rule there.
pub fn format_identity_query(source: &str, identity: u64) -> String {
    format!("{RULE_DIRECTORIES_SOURCE}/{identity}/{:016x}/", hash_text(source))
}

/// Returns the hash of the `source` and the `identity` that [`format_identity_query`] has got.
pub fn parse_identity_query(directory: &str) -> Option<(u64, u64)> {
    let mut parts = directory.strip_prefix(RULE_DIRECTORIES_SOURCE)?.split('/').skip(1);
    let identity = parts.next()?.parse().ok()?;
    Some((u64::from_str_radix(parts.next()?, 16).ok()?, identity))
}
