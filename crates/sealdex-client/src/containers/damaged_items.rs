//! The key of an item of a PST file is its day and a hash of its readable parts. So damage or a repair
//! changes the key, and the stored version may be any member of that day which the file lacks.

use std::collections::BTreeSet;

use foldhash::HashSet;

use crate::record::relation::MEMBER_SEPARATOR;

/// The hexadecimal digits after the day in an item's key.
const HASH_DIGITS: usize = 16;

/// What a member of the file may be another version of.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum PriorVersion {
    Stored,
    /// An item that is deleted, or one of whose attachments is.
    Deleted,
}

/// Follows the members of one file, in their order.
#[derive(Default)]
pub(super) struct DamagedItems {
    /// The members that were stored with damage before this split, deleted ones included.
    damaged_ids: Vec<String>,
    /// The deleted members that the file has not had so far.
    unseen_deleted_ids: BTreeSet<String>,
    /// The ID prefixes of the days on which the file has a damaged or a refused item.
    day_prefixes: HashSet<String>,
    /// The ID of the latest item that may be a version of another, and `!/`.
    ambiguous_item: Option<(String, PriorVersion)>,
}

/// Returns `id` up to the end of its day, if it is that of an item.
fn find_day_prefix(id: &str) -> Option<&str> {
    let (_, rest) = id.strip_suffix(".msg")?.rsplit_once('-')?;
    let is_hash = rest.as_bytes().get(..HASH_DIGITS)?.iter().all(u8::is_ascii_hexdigit);
    is_hash.then(|| &id[..id.len() - ".msg".len() - rest.len()])
}

impl DamagedItems {
    pub fn new(damaged_ids: Vec<String>, deleted_ids: &HashSet<String>) -> Self {
        let unseen_deleted_ids = deleted_ids.iter().cloned().collect();
        Self { damaged_ids, unseen_deleted_ids, ..Self::default() }
    }

    /// Records that the next member of the file is the deleted one `id`.
    pub fn add_deleted_member(&mut self, id: &str) {
        self.unseen_deleted_ids.remove(id);
    }

    /// Returns `None` unless the next member `id` is new, and may be a version of one of `unseen_ids` or
    /// of a deleted member, or an attachment of such a version.
    pub fn add_member(
        &mut self,
        id: &str,
        is_unread: bool,
        unseen_ids: &HashSet<String>,
    ) -> Option<PriorVersion> {
        let day_prefix = find_day_prefix(id);
        self.day_prefixes.extend(day_prefix.filter(|_| is_unread).map(str::to_owned));
        if unseen_ids.contains(id) {
            return None;
        } else if let Some((prefix, version)) = &self.ambiguous_item
            && id.starts_with(prefix)
        {
            return Some(*version);
        }
        let day_prefix = day_prefix?;
        let has_deletion = |prefix: &str| {
            let mut later_ids = self.unseen_deleted_ids.range(prefix.to_owned()..);
            later_ids.next().is_some_and(|deleted_id| deleted_id.starts_with(prefix))
        };
        let mut damaged_ids = self.damaged_ids.iter().filter(|old| old.starts_with(day_prefix));
        let (is_deleted, is_stored) = match is_unread {
            true => {
                (has_deletion(day_prefix), unseen_ids.iter().any(|old| old.starts_with(day_prefix)))
            }
            false => (
                damaged_ids.clone().any(|old| has_deletion(old)),
                damaged_ids.any(|old| unseen_ids.contains(old)),
            ),
        };
        let version = match is_deleted {
            true => PriorVersion::Deleted,
            false => is_stored.then_some(PriorVersion::Stored)?,
        };
        self.day_prefixes.extend(is_deleted.then(|| day_prefix.to_owned()));
        self.ambiguous_item = Some(([id, MEMBER_SEPARATOR].concat(), version));
        Some(version)
    }

    /// Whether the stored member `id` may be the intact version of a damaged item, or its attachment.
    pub fn may_be_intact_version(&self, id: &str) -> bool {
        let mut prefixes = id.match_indices('-').map(|(offset, _)| &id[..=offset]);
        prefixes.any(|prefix| self.day_prefixes.contains(prefix))
    }
}
