//! The empty member whose warning says why a message is not stored, and how to get it.

use crate::document::hash_content;
use crate::record::Record;

pub(super) const DELETED_VERSION_WARNING: &str = "not stored, because it may be a damaged or repaired \
    version of a deleted item of the same day; to review it, add the file under another ID";
pub(super) const DELETED_ATTACHMENT_WARNING: &str = "not stored, because one of its attachments equals \
    a deleted document; to store the rest, add a copy of the file with `--sync --expand-attachments`";

/// Returns the key of the member that stands for the message `key`. It is that of no message.
pub(super) fn build_refusal_key(key: &str) -> String {
    format!("(not stored)/{key}.txt")
}

/// Whether `member` is such a one. It is no part of the file, so no hold keeps it.
pub(super) fn is_refusal(member: &Record) -> bool {
    let Some(details) = member.get_details() else { return false };
    [Some(DELETED_VERSION_WARNING), Some(DELETED_ATTACHMENT_WARNING)].contains(&details.warning)
        && details.content_hash == Some(hash_content(&[]))
}
