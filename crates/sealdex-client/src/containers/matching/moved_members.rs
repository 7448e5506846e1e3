//! Pairs the members of a file with the stored members that had their contents under other paths.
//!
//! Several mailboxes can have one message, which is deleted in only some of them. So the order of the
//! file must not decide: equal bytes precede another delivery, and a longer common suffix of the
//! directories precedes a shorter one.

use foldhash::HashSet;

use super::{Deletion, Entry, Matcher};
use crate::document::hash_content;

/// The number of innermost directories that are compared.
const MAX_SUFFIX_DEPTH: usize = 8;

/// Returns the `depth` innermost directories of `path`.
fn get_directory_suffix(path: &str, depth: usize) -> &str {
    let directories = &path[..path.rfind('/').map_or(0, |offset| offset + 1)];
    let start = directories.rmatch_indices('/').nth(depth).map_or(0, |(offset, _)| offset + 1);
    &directories[start..]
}

impl<'a> Matcher<'a> {
    /// Returns undecided `entries`, in their order, each with an unclaimed one of the members `live`.
    pub(super) fn pair_moved_members<'b>(
        &self,
        entries: &'b [Entry<'a>],
        live: &[usize],
        deleted: &[usize],
    ) -> Vec<(&'b Entry<'a>, usize)> {
        let empty_hash = hash_content(&[]);
        let has_missing_deletion = deleted.iter().any(|&index| !self.is_claimed[index]);
        let (mut pairs, mut candidates) = (Vec::new(), live.to_vec());
        let mut paired_indexes = HashSet::default();
        for compares_bytes in [true, false] {
            for depth in (0..=MAX_SUFFIX_DEPTH).rev() {
                let is_eligible = |entry: &Entry| {
                    let deletion = self.deletions[entry.index];
                    // The bytes of a deleted member are no new form of a live one.
                    let has_deleted_bytes = has_missing_deletion
                        && matches!(deletion, Deletion::Bytes | Deletion::OwnMessage);
                    self.decisions[entry.index].is_none()
                        && (depth == 0 || deletion != Deletion::None)
                        && (compares_bytes || !has_deleted_bytes)
                        && !paired_indexes.contains(&entry.index)
                };
                if !entries.iter().any(is_eligible) {
                    continue;
                }
                let list_signatures = |path: &'a str, hash: &'a [u8; 32], keys: &'a [[u8; 16]]| {
                    let suffix = get_directory_suffix(path, depth);
                    let hash = (compares_bytes && *hash != empty_hash).then_some(&hash[..]);
                    let keys = keys.iter().filter(|_| !compares_bytes).map(|key| &key[..]);
                    Vec::from_iter(hash.into_iter().chain(keys).map(|digest| (suffix, digest)))
                };
                let new_pairs = self.pair_members(
                    entries,
                    &candidates,
                    |new| match is_eligible(new) {
                        true => list_signatures(
                            new.path,
                            &new.summary.content_hash,
                            &new.summary.message_keys,
                        ),
                        false => Vec::new(),
                    },
                    |old| list_signatures(&old.path, &old.content_hash, &old.message_keys),
                );
                let stored_indexes = HashSet::from_iter(new_pairs.iter().map(|&(_, index)| index));
                candidates.retain(|index| !stored_indexes.contains(index));
                paired_indexes.extend(new_pairs.iter().map(|(entry, _)| entry.index));
                pairs.extend(new_pairs);
            }
        }
        pairs.sort_unstable_by_key(|(entry, _)| entry.index);
        pairs
    }
}
