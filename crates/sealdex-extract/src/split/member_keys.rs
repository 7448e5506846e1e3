//! Lists the keys of a container's members without their bytes, so that no plaintext reaches a disk.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::LazyLock;

use regex::Regex;

use super::event::{SplitEvent, WalkOptions};
use super::keys::MemberKeys;
use super::walk_file;
use crate::error::ExtractError;
use crate::format::Format;
use crate::limits::MAX_CONTAINER_MEMBERS;
use crate::options::ExtractOptions;

/// Whether a file that starts with `head`, its first [`HEAD_BYTES`](crate::HEAD_BYTES), is an mbox or
/// a PST file.
pub fn is_mailbox(head: &[u8], file_name: &str) -> bool {
    matches!(Format::detect(head, file_name), Format::Mbox | Format::Pst)
}

/// If `key` is that of a message of a mailbox, returns the part that its copies share.
pub fn find_message_identity(key: &str) -> Option<&str> {
    static MESSAGE_KEY: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"^([^/]*-[0-9a-f]{16})(?: \([0-9]+\))?\.(?:eml|msg)$")
            .expect("the pattern is valid")
    });
    Some(MESSAGE_KEY.captures(key)?.get(1)?.as_str())
}

/// Passes to `consume_key` the key that [`split_container`](crate::split_container) gives each member
/// except attachments. Returns false if the file could not be read as far as that asked. Blocks.
pub fn list_member_keys(
    path: &Path,
    file_name: &str,
    options: &ExtractOptions,
    mut consume_key: impl FnMut(String) -> ControlFlow<()>,
) -> bool {
    let (mut keys, mut member_count, mut is_intact) = (MemberKeys::default(), 0, true);
    let result = walk_file(path, file_name, options, WalkOptions::default(), |event| {
        is_intact &= !matches!(event, SplitEvent::UnreadMembers(_));
        let SplitEvent::MemberEnd(description) = event else { return Ok(()) };
        member_count += 1;
        if member_count > MAX_CONTAINER_MEMBERS {
            return Err(ExtractError::TooManyMembers);
        }
        consume_key(keys.assign_key(&description.path))
            .continue_value()
            .ok_or(ExtractError::Cancelled)
    });
    is_intact && matches!(result, Ok(()) | Err(ExtractError::Cancelled))
}
