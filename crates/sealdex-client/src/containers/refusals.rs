//! The empty member whose warning says why a message is not stored, and how to get it.

use crate::document::hash_content;
use crate::record::Record;

pub(super) const DELETED_VERSION_WARNING: &str = "not stored, because it may be a damaged or repaired \
    version of a deleted item of the same day; to review it, add the file under another ID";
pub(super) const DELETED_NAME_WARNING: &str = "not stored, because it has the name of a deleted member \
    or of its container, but other bytes; to review it, add the file under another ID";
pub(super) const DELETED_PART_WARNING: &str = "not stored, because it is a version of a deleted message, \
    or has a deleted document in it; to store all of it, add the file with `--replace --keep-labels`, \
    or for the rest of a message a copy with `--sync --expand-attachments`";
/// An earlier release has written this.
const DELETED_ATTACHMENT_WARNING: &str = "not stored, because one of its attachments equals \
    a deleted document; to store the rest, add a copy of the file with `--sync --expand-attachments`";
pub(super) const REFUSAL_DIRECTORY: &str = "(not stored)/";

/// Returns the key of the member that stands for the message `key`. It is that of no message.
pub(super) fn build_refusal_key(key: &str) -> String {
    format!("{REFUSAL_DIRECTORY}{key}.txt")
}

/// Whether `member` is such a one. It is no part of the file, so no hold keeps it.
pub(super) fn is_refusal(member: &Record) -> bool {
    let Some(details) = member.get_details() else { return false };
    [
        DELETED_VERSION_WARNING,
        DELETED_NAME_WARNING,
        DELETED_PART_WARNING,
        DELETED_ATTACHMENT_WARNING,
    ]
    .map(Some)
    .contains(&details.warning)
        && details.content_hash == Some(hash_content(&[]))
}
