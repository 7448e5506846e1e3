//! The key of an item of a PST file is its day and a hash of its readable parts. So damage or a repair
//! changes the key, and the stored version may be any member of that day which the file lacks.

use foldhash::HashSet;

use crate::record::relation::MEMBER_SEPARATOR;

/// The hexadecimal digits after the day in an item's key.
const HASH_DIGITS: usize = 16;

/// Follows the members of one file, in their order.
#[derive(Default)]
pub(super) struct DamagedItems {
    /// The members that were stored with damage before this split.
    stored_ids: Vec<String>,
    /// The ID prefixes of the days on which the file has a damaged item.
    day_prefixes: HashSet<String>,
    /// The ID of the latest item that may be a version of a stored one, and `!/`.
    ambiguous_prefix: Option<String>,
}

/// Returns `id` up to the end of its day, if it is that of an item.
fn find_day_prefix(id: &str) -> Option<&str> {
    let (_, rest) = id.strip_suffix(".msg")?.rsplit_once('-')?;
    let is_hash = rest.as_bytes().get(..HASH_DIGITS)?.iter().all(u8::is_ascii_hexdigit);
    is_hash.then(|| &id[..id.len() - ".msg".len() - rest.len()])
}

impl DamagedItems {
    pub fn new(stored_ids: Vec<String>) -> Self {
        Self { stored_ids, ..Self::default() }
    }

    /// Returns whether the next member `id` is new, and may be a version of one of `unseen_ids` or an
    /// attachment of such a version.
    pub fn add_member(&mut self, id: &str, is_unread: bool, unseen_ids: &HashSet<String>) -> bool {
        let day_prefix = find_day_prefix(id);
        self.day_prefixes.extend(day_prefix.filter(|_| is_unread).map(str::to_owned));
        if unseen_ids.contains(id) {
            return false;
        } else if self.ambiguous_prefix.as_ref().is_some_and(|prefix| id.starts_with(prefix)) {
            return true;
        }
        let Some(day_prefix) = day_prefix else { return false };
        let is_candidate = |old: &String| old.starts_with(day_prefix) && unseen_ids.contains(old);
        let is_ambiguous = match is_unread {
            true => unseen_ids.iter().any(is_candidate),
            false => self.stored_ids.iter().any(is_candidate),
        };
        if is_ambiguous {
            self.ambiguous_prefix = Some([id, MEMBER_SEPARATOR].concat());
        }
        is_ambiguous
    }

    /// Whether the stored member `id` may be the intact version of a damaged item, or its attachment.
    pub fn may_be_intact_version(&self, id: &str) -> bool {
        let mut prefixes = id.match_indices('-').map(|(offset, _)| &id[..=offset]);
        prefixes.any(|prefix| self.day_prefixes.contains(prefix))
    }
}
