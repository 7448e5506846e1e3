//! The key of an item of a PST file is its day and a hash of its readable parts. So damage or a repair
//! changes the key, and the stored version may be any member of that day which the file lacks.

use std::collections::BTreeSet;

use foldhash::HashSet;

use super::members::StoredMember;
use crate::file_entry::parse_message_name;

/// What an item of the file may be another version of.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum PriorVersion {
    Stored,
    /// An item that is deleted, or one of whose attachments is.
    Deleted,
}

pub(super) struct DamagedItems<'a> {
    /// The keys of the members that were stored with damage, deleted ones included.
    damaged_keys: BTreeSet<&'a str>,
    /// Those of the live and of the deleted members that the file lacks.
    missing_keys: [BTreeSet<&'a str>; 2],
    /// The key prefixes of the days on which the file has a damaged or a refused item.
    day_prefixes: HashSet<String>,
}

/// Returns `key` up to the end of its day, if it is that of an item.
fn find_day_prefix(key: &str) -> Option<&str> {
    parse_message_name(key).filter(|_| key.ends_with(".msg"))?;
    key.rfind('-').map(|offset| &key[..=offset])
}

fn iter_prefixed<'a>(keys: &BTreeSet<&'a str>, prefix: &'a str) -> impl Iterator<Item = &'a str> {
    keys.range(prefix..).copied().take_while(move |key| key.starts_with(prefix))
}

impl<'a> DamagedItems<'a> {
    /// `missing` are those of the `stored` members that the file lacks.
    pub fn new(
        stored: &'a [StoredMember],
        missing: impl Iterator<Item = &'a StoredMember>,
    ) -> Self {
        let damaged_keys = stored.iter().filter(|old| old.is_unread).map(|old| &*old.key).collect();
        let mut missing_keys = <[BTreeSet<_>; 2]>::default();
        missing
            .for_each(|old| _ = missing_keys[usize::from(old.version.is_none())].insert(&*old.key));
        Self { damaged_keys, missing_keys, day_prefixes: HashSet::default() }
    }

    /// Returns `None` unless the item `key` is new, and may be a version of a missing member.
    pub fn add_item(
        &mut self,
        key: &'a str,
        is_unread: bool,
        is_new: bool,
    ) -> Option<PriorVersion> {
        let day_prefix = find_day_prefix(key)?;
        let prefixes = match is_unread {
            true => vec![day_prefix],
            false => iter_prefixed(&self.damaged_keys, day_prefix).collect(),
        };
        let [is_stored, is_deleted] = self.missing_keys.each_ref().map(|keys| {
            is_new && prefixes.iter().any(|prefix| iter_prefixed(keys, prefix).next().is_some())
        });
        self.day_prefixes.extend((is_unread || is_deleted).then(|| day_prefix.to_owned()));
        is_deleted.then_some(PriorVersion::Deleted).or(is_stored.then_some(PriorVersion::Stored))
    }

    /// Whether the stored member `key` may be the intact version of a damaged item, or its attachment.
    pub fn may_be_intact_version(&self, key: &str) -> bool {
        let mut prefixes = key.match_indices('-').map(|(offset, _)| &key[..=offset]);
        prefixes.any(|prefix| self.day_prefixes.contains(prefix))
    }
}
