//! Matches all stored members of a container with all members of its new file. No I/O.
//!
//! A key is only where a member is in one version of the file. So a member is matched by what it is,
//! with the strongest evidence first, and each stored member is matched at most once:
//!
//! | Evidence | The member of the file |
//! |---|---|
//! | The same path and bytes | is the stored one. Copies are paired by their folders |
//! | The key that a mailbox derives from a message | is the stored one, or else stays deleted |
//! | The same content under another path | keeps the stored ID, if a label or a deletion would otherwise change hands |
//! | The bytes of a deleted member | stays deleted, under any name |
//! | The same path, or the same message ID | is an edited version, and keeps the labels. That of a deleted member is refused |
//!
//! No write of the result destroys what a later one depends on, so an interrupted split can match again.

mod damaged_items;
mod members;
mod moved_members;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::hash::Hash;

use foldhash::{HashMap, HashSet};

use self::damaged_items::{DamagedItems, PriorVersion};
pub use self::members::MemberSummary;
pub(super) use self::members::{
    Decision, Deletion, MemberMatches, Placement, StoredMember, StoredVersion, strip_family_path,
};
use super::refusals::{DELETED_NAME_WARNING, DELETED_VERSION_WARNING};
use crate::document::hash_content;
use crate::file_entry::parse_message_name;
use crate::record::relation::{FamilyRole, MEMBER_SEPARATOR};

/// A member of the file, in the group that it is matched in: those outside any family and the
/// messages of families, or the attachments of one message.
struct Entry<'a> {
    index: usize,
    summary: &'a MemberSummary,
    /// The key and the path that it would have in the stored container.
    key: String,
    path: &'a str,
    /// Whether its path identifies its content.
    has_identity: bool,
}

struct Matcher<'a> {
    stored: &'a [StoredMember],
    deletions: &'a [Deletion],
    indexes: BTreeMap<&'a str, usize>,
    /// For each stored member, whether the file has it, or may have it.
    is_claimed: Vec<bool>,
    /// For each stored member, whether the file has its content.
    has_content: Vec<bool>,
    /// The keys that members of the file have, or have got.
    used_keys: HashSet<String>,
    decisions: Vec<Option<Decision>>,
}

/// Decides about each of the `members` of a file, which are in its order and have the `deletions`.
pub(super) fn match_members(
    stored: &[StoredMember],
    members: &[MemberSummary],
    deletions: &[Deletion],
) -> MemberMatches {
    let mut matcher = Matcher {
        stored,
        deletions,
        indexes: stored.iter().enumerate().map(|(index, old)| (old.key.as_str(), index)).collect(),
        is_claimed: vec![false; stored.len()],
        has_content: vec![false; stored.len()],
        used_keys: members.iter().map(|member| member.key.clone()).collect(),
        decisions: vec![None; members.len()],
    };
    let indexed = Vec::from_iter(members.iter().enumerate());
    let families =
        indexed.chunk_by(|_, (_, next)| next.family_role == Some(FamilyRole::Attachment));
    let families = Vec::from_iter(families);
    let candidates = (0..stored.len()).filter(|&index| !stored[index].is_attachment);
    let candidates = Vec::from_iter(candidates);
    let roots =
        Vec::from_iter(families.iter().map(|family| matcher.create_root(family[0], &candidates)));
    roots.iter().for_each(|root| matcher.keep_former_pieces(root));
    matcher.match_group(&roots, &candidates);
    roots.iter().for_each(|root| matcher.keep_nested_members(root));
    let attachments = stored.iter().filter(|old| old.is_attachment);
    let family_keys = HashMap::from_iter(attachments.filter_map(|old| {
        Some((old.version.as_ref()?.duplicate_key?, FamilyRole::Attachment.get_family_id(&old.key)))
    }));
    for (root, family) in roots.iter().zip(&families).filter(|(_, family)| family.len() > 1) {
        let equal = family[1..].iter().find_map(|(_, next)| family_keys.get(&next.duplicate_key?));
        matcher.match_attachments(root, &family[1..], equal.copied());
    }
    matcher.match_damaged_items(&families);
    let Matcher { is_claimed, has_content, decisions, .. } = matcher;
    let list_live = |flags: Vec<bool>| {
        (0..stored.len())
            .filter(|&index| !flags[index] && stored[index].version.is_some())
            .collect()
    };
    MemberMatches {
        decisions: decisions.into_iter().map(|next| next.expect("each is decided")).collect(),
        vanished: list_live(is_claimed),
        replaced: list_live(has_content),
    }
}

fn get_file_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

/// Returns `key` without the number of a further copy, if a mailbox has given it.
fn strip_copy_number(key: &str) -> Option<(&str, &str)> {
    Some((&key[..key.len() - get_file_name(key).len()], parse_message_name(key)?))
}

impl<'a> Matcher<'a> {
    fn get_version(&self, index: usize) -> Option<&'a StoredVersion> {
        self.stored[index].version.as_ref()
    }

    /// Returns the stored members whose keys start with `key` and `separator`.
    fn list_members_below(&self, key: &str, separator: &str) -> Vec<usize> {
        let prefix = [key, separator].concat();
        let later = self.indexes.range(prefix.as_str()..);
        later.take_while(|(next, _)| next.starts_with(&prefix)).map(|(_, &index)| index).collect()
    }

    /// Whether its ID carries a deletion or a protection, also one of its attachments.
    fn is_pinned(&self, index: usize) -> bool {
        let is_special = |index| {
            self.get_version(index).is_none_or(|old| old.has_protection || old.has_own_label)
        };
        self.get_version(index).is_none_or(|old| old.has_protection)
            || self
                .list_members_below(&self.stored[index].key, MEMBER_SEPARATOR)
                .into_iter()
                .any(is_special)
    }

    /// Whether it differs from a new member with its content.
    fn is_distinguished(&self, index: usize) -> bool {
        self.get_version(index).is_some_and(|old| old.has_own_label) || self.is_pinned(index)
    }

    /// The message that is the whole file is where the only stored one is.
    fn create_root(
        &self,
        (index, summary): (usize, &'a MemberSummary),
        candidates: &[usize],
    ) -> Entry<'a> {
        let MemberSummary { key, path, has_identity, .. } = summary;
        let mut entry =
            Entry { index, summary, key: key.clone(), path, has_identity: *has_identity };
        if summary.is_whole_file
            && let [only] = candidates[..]
            && self.stored[only].key != *key
        {
            entry.key.clone_from(&self.stored[only].key);
            entry.path = self.get_version(only).map_or(path, |old| &old.path);
            entry.has_identity = false;
        }
        entry
    }

    /// An earlier release has split this message wrongly. Its pieces have the labels and the deletions.
    fn keep_former_pieces(&mut self, root: &Entry) {
        let keys = root.summary.former_keys.iter().filter(|key| !self.used_keys.contains(*key));
        let pieces = Vec::from_iter(keys.filter_map(|key| self.indexes.get(key.as_str()).copied()));
        if pieces.is_empty() || self.indexes.contains_key(root.key.as_str()) {
            return;
        }
        let below = pieces
            .iter()
            .flat_map(|&piece| self.list_members_below(&self.stored[piece].key, MEMBER_SEPARATOR));
        let pieces = [Vec::from_iter(below), pieces].concat();
        pieces
            .iter()
            .for_each(|&piece| (self.is_claimed[piece], self.has_content[piece]) = (true, true));
        let is_deleted = pieces.iter().any(|&piece| self.get_version(piece).is_none());
        self.decisions[root.index] =
            Some(if is_deleted { Decision::Deleted(None) } else { Decision::Kept });
    }

    /// The stored members below `root` are from a nested container that can no longer be split.
    fn keep_nested_members(&mut self, root: &Entry) {
        let is_archive =
            [".zip", ".pst", ".gz"].iter().any(|next| root.key.to_lowercase().ends_with(next));
        let is_emptied = root.summary.content_hash == hash_content(&[])
            && !root.summary.is_unread
            && !is_archive;
        let mut nested = self.list_members_below(&root.summary.key, "/");
        nested.retain(|&index| !self.is_claimed[index] && !is_emptied);
        nested.iter().for_each(|&index| self.is_claimed[index] = true);
        let has_deletion = nested.iter().any(|&index| self.get_version(index).is_none());
        let decision = &mut self.decisions[root.index];
        if let Some(Decision::Store(placement)) = decision
            && !placement.is_same_content
            && !nested.is_empty()
        {
            placement.is_quarantined = !root.summary.is_package;
            placement.suspects.extend(nested);
            if has_deletion {
                *decision = Some(Decision::Refused(DELETED_NAME_WARNING));
            }
        }
    }

    /// `equal_key` is the key of a stored family with one of the `attachments` of `root`.
    fn match_attachments(
        &mut self,
        root: &Entry,
        attachments: &[(usize, &'a MemberSummary)],
        equal_key: Option<&str>,
    ) {
        let decision = self.decisions[root.index].clone().expect("it is decided");
        let (key, message) = match &decision {
            Decision::Store(placement) => (placement.key.as_str(), Some(placement)),
            // The attachments of a deleted message stay, but it gets no further ones.
            Decision::Deleted(Some(index)) => (
                equal_key
                    .filter(|next| self.is_deleted_key(next))
                    .unwrap_or(&self.stored[*index].key),
                None,
            ),
            _ => (equal_key.filter(|next| self.is_deleted_key(next)).unwrap_or(&root.key), None),
        };
        let get_suffix = |summary: &'a MemberSummary| &summary.key[root.summary.key.len()..];
        let entries = Vec::from_iter(attachments.iter().map(|&(index, summary)| Entry {
            index,
            summary,
            key: [key, get_suffix(summary)].concat(),
            path: strip_family_path(&summary.path),
            has_identity: false,
        }));
        let mut candidates = self.list_members_below(key, MEMBER_SEPARATOR);
        candidates.retain(|_| message.is_some() || self.is_deleted_key(key));
        self.used_keys.extend(entries.iter().map(|entry| entry.key.clone()));
        self.match_group(&entries, &candidates);
        // A copy of a message whose attachments are stored follows those, and their deletions.
        let is_unexpanded = |index: &&usize| {
            self.list_members_below(&self.stored[**index].key, MEMBER_SEPARATOR).is_empty()
        };
        let versions = message
            .iter()
            .flat_map(|own| own.stored.iter().chain(own.sources.iter().filter(is_unexpanded)));
        let was_in_message = versions.filter_map(|&index| self.get_version(index)).any(|old| {
            old.was_whole
                && (root.summary.other_hashes.contains(&old.content_hash)
                    || old
                        .duplicate_key
                        .is_some_and(|key| root.summary.message_keys.contains(&key)))
        });
        // The message records that, because an interrupted split has replaced it before its attachments.
        if let Some(Decision::Store(message)) = &mut self.decisions[root.index] {
            message.was_in_message = was_in_message;
        }
        for entry in &entries {
            let Some(Decision::Store(mut placement)) = self.decisions[entry.index].clone() else {
                continue;
            };
            let mut is_deleted = message.is_none() && !placement.is_same_content;
            if let Some(message) = message.filter(|_| placement.stored.is_none()) {
                is_deleted |= !placement.is_same_content
                    && self.deletions[entry.index] != Deletion::None
                    && self.has_deleted_copy(key, get_suffix(entry.summary));
                // In a further copy of a message, it is a copy of that one's attachment.
                for &source in &message.sources {
                    let key = [&self.stored[source].key, get_suffix(entry.summary)].concat();
                    let original = self.indexes.get(key.as_str()).copied();
                    is_deleted |= original.is_some_and(|index| self.get_version(index).is_none());
                    placement.is_same_content |= original
                        .and_then(|index| self.get_version(index))
                        .is_some_and(|old| old.content_hash == entry.summary.content_hash);
                    placement.sources.extend(original);
                }
                placement.sources.extend(message.stored.iter().chain(&message.sources));
                placement.suspects.extend(&message.suspects);
                placement.is_quarantined |= message.is_quarantined;
                placement.was_in_message = was_in_message;
            }
            self.decisions[entry.index] = Some(match decision {
                Decision::Kept => Decision::Kept,
                _ if is_deleted => Decision::Deleted(None),
                _ => Decision::Store(placement),
            });
        }
    }

    /// Whether the attachment with the key `suffix` is deleted in a copy of the message `message_key`.
    /// An attachment that was omitted for that reason has no deleted member of its own.
    fn has_deleted_copy(&self, message_key: &str, suffix: &str) -> bool {
        strip_copy_number(message_key).is_some_and(|(directory, name)| {
            self.list_members_below(directory, name).into_iter().any(|index| {
                self.get_version(index).is_none() && self.stored[index].key.ends_with(suffix)
            })
        })
    }

    fn is_deleted_key(&self, key: &str) -> bool {
        self.indexes.get(key).is_some_and(|&index| self.get_version(index).is_none())
    }

    /// Decides about each of `entries`, among the stored members `candidates`.
    fn match_group(&mut self, entries: &[Entry<'a>], candidates: &[usize]) {
        let (live, deleted): (Vec<usize>, Vec<usize>) =
            candidates.iter().partition(|&&index| self.get_version(index).is_some());
        let mut deleted_copies = HashMap::<_, Vec<usize>>::default();
        for &index in &deleted {
            let name = strip_copy_number(&self.stored[index].key);
            name.into_iter().for_each(|name| deleted_copies.entry(name).or_default().push(index));
        }
        let find_deleted_copy = |entry: &Entry| {
            let copies = deleted_copies.get(&strip_copy_number(&entry.key)?)?;
            copies
                .iter()
                .find(|&&index| self.stored[index].key == entry.key)
                .or(copies.first())
                .copied()
        };
        let deleted_copies = Vec::from_iter(entries.iter().map(find_deleted_copy));

        for compares_folders in [true, false] {
            let sign = |path, hash, folders: &'a [String]| {
                vec![(path, hash, Some(folders).filter(|_| compares_folders))]
            };
            let pairs = self.pair_members(
                entries,
                &live,
                |new| sign(new.path, new.summary.content_hash, &new.summary.folder_labels),
                |old| sign(&old.path, old.content_hash, &old.folder_labels),
            );
            self.accept_pairs(pairs, true);
        }
        self.accept_deleted_copies(entries, &deleted_copies, |_, deletion| {
            matches!(deletion, Deletion::Bytes | Deletion::OwnMessage)
        });
        for compares_folders in [true, false] {
            let sign = |path, folders: &'a [String]| {
                vec![(path, Some(folders).filter(|_| compares_folders))]
            };
            let pairs = self.pair_members(
                entries,
                &live,
                |new| {
                    if new.has_identity {
                        sign(new.path, &new.summary.folder_labels)
                    } else {
                        Vec::new()
                    }
                },
                |old| sign(&old.path, &old.folder_labels),
            );
            self.accept_pairs(pairs, true);
        }
        self.accept_deleted_copies(entries, &deleted_copies, |entry, deletion| {
            entry.has_identity || deletion != Deletion::None
        });
        let pairs = self.pair_members(
            entries,
            &live,
            |new| new.summary.message_keys.iter().map(|key| (new.path, key)).collect(),
            |old| old.message_keys.iter().map(|key| (old.path.as_str(), key)).collect(),
        );
        self.accept_pairs(pairs, true);

        let moved = self.match_moved_members(entries, &live, &deleted);
        let is_renumbered = self.match_deleted_members(entries, &deleted, &moved);
        self.match_edited_members(entries, &live, &moved);
        self.place_new_members(entries, &live, &moved, is_renumbered);
    }

    /// Pairs undecided `entries` with unclaimed `candidates` that share a signature, first those that
    /// also share their key.
    fn pair_members<'b, S: Hash + Eq>(
        &self,
        entries: &'b [Entry<'a>],
        candidates: &[usize],
        sign_entry: impl Fn(&Entry<'a>) -> Vec<S>,
        sign_stored: impl Fn(&'a StoredVersion) -> Vec<S>,
    ) -> Vec<(&'b Entry<'a>, usize)> {
        let mut by_signature = HashMap::<S, Vec<usize>>::default();
        let mut available = HashSet::default();
        for &index in candidates.iter().rev().filter(|&&index| !self.is_claimed[index]) {
            available.insert(index);
            for signature in self.get_version(index).into_iter().flat_map(&sign_stored) {
                by_signature.entry(signature).or_default().push(index);
            }
        }
        let (mut pairs, mut remaining) = (Vec::new(), Vec::new());
        for entry in entries.iter().filter(|entry| self.decisions[entry.index].is_none()) {
            let signatures = sign_entry(entry);
            let same_key = self.indexes.get(entry.key.as_str()).copied().filter(|&index| {
                let mut own = self.get_version(index).into_iter().flat_map(&sign_stored);
                own.any(|signature| signatures.contains(&signature)) && available.remove(&index)
            });
            match same_key {
                Some(index) => pairs.push((entry, index)),
                None => remaining.push((entry, signatures)),
            }
        }
        for (entry, signatures) in remaining {
            let index = signatures.iter().find_map(|signature| {
                let indexes = by_signature.get_mut(signature)?;
                std::iter::from_fn(|| indexes.pop()).find(|index| available.remove(index))
            });
            pairs.extend(index.map(|index| (entry, index)));
        }
        pairs
    }

    fn accept_pairs(&mut self, pairs: Vec<(&Entry, usize)>, is_same_content: bool) {
        for (entry, index) in pairs {
            self.is_claimed[index] = true;
            self.has_content[index] |= is_same_content;
            let placement = Placement::for_new_member(self.stored[index].key.clone());
            self.decisions[entry.index] = Some(Decision::Store(Placement {
                stored: Some(index),
                is_same_content,
                ..placement
            }));
        }
    }

    /// `copies` has, for each of `entries`, a deleted member that a mailbox has given the same key.
    fn accept_deleted_copies(
        &mut self,
        entries: &[Entry],
        copies: &[Option<usize>],
        is_deleted: impl Fn(&Entry, Deletion) -> bool,
    ) {
        for (entry, &copy) in entries.iter().zip(copies) {
            if let Some(index) = copy.filter(|_| is_deleted(entry, self.deletions[entry.index])) {
                self.accept_deletion(entry, Some(index));
            }
        }
    }

    fn accept_deletion(&mut self, entry: &Entry, index: Option<usize>) {
        if self.decisions[entry.index].is_none() {
            index.into_iter().for_each(|index| self.is_claimed[index] = true);
            self.decisions[entry.index] = Some(Decision::Deleted(index));
        }
    }

    /// Matches the members whose content was stored under another path. Returns that stored member
    /// for each one that can take the ID of its new path.
    fn match_moved_members(
        &mut self,
        entries: &[Entry<'a>],
        live: &[usize],
        deleted: &[usize],
    ) -> HashMap<usize, usize> {
        let pairs = self.pair_moved_members(entries, live, deleted);
        let undecided = entries.iter().filter(|entry| self.decisions[entry.index].is_none());
        let new_names =
            HashSet::from_iter(undecided.flat_map(|entry| [entry.key.as_str(), entry.path]));
        let distinguished = live.iter().filter(|&&index| self.is_distinguished(index));
        let distinguished_names = HashSet::from_iter(
            distinguished.filter_map(|&index| Some(get_file_name(&self.get_version(index)?.path))),
        );
        let (pinned, moved): (Vec<_>, Vec<_>) = pairs.into_iter().partition(|&(entry, index)| {
            let target = self.indexes.get(entry.key.as_str()).copied();
            let path = self.get_version(index).map_or("", |old| &old.path);
            let may_be_overwritten =
                new_names.contains(path) || new_names.contains(self.stored[index].key.as_str());
            self.is_pinned(index)
                || target.is_some_and(|target| self.is_distinguished(target))
                || self.is_distinguished(index) && (target.is_some() || may_be_overwritten)
                // A resumed split would otherwise take it for an edited version of its namesake.
                || may_be_overwritten && distinguished_names.contains(get_file_name(entry.path))
        });
        self.accept_pairs(pinned, true);
        moved.iter().for_each(|&(_, index)| self.has_content[index] = true);
        moved.into_iter().map(|(entry, index)| (entry.index, index)).collect()
    }

    /// Matches the `deleted` members whose keys do not identify their contents. Returns whether the
    /// file has them all under other keys, so that their own keys are those of new members.
    fn match_deleted_members(
        &mut self,
        entries: &[Entry],
        deleted: &[usize],
        moved: &HashMap<usize, usize>,
    ) -> bool {
        let entries =
            Vec::from_iter(entries.iter().filter(|entry| !moved.contains_key(&entry.index)));
        for entry in &entries {
            let index = self.indexes.get(entry.key.as_str()).copied();
            let Some(index) = index.filter(|&index| self.get_version(index).is_none()) else {
                continue;
            };
            // No entry records the deletion of bytes that are missing or empty.
            if self.deletions[entry.index] != Deletion::None
                || self.stored[index].is_unread
                || entry.summary.content_hash == hash_content(&[])
            {
                self.accept_deletion(entry, Some(index));
            }
        }
        // A message has another key if it was edited before its deletion, if its mailbox has moved, or if
        // it is another delivery.
        if deleted.iter().any(|&index| !self.is_claimed[index]) {
            for entry in &entries {
                if matches!(self.deletions[entry.index], Deletion::OwnForm | Deletion::OwnMessage) {
                    self.accept_deletion(entry, None);
                }
            }
        }
        let is_missing = |index: &&usize| {
            !self.is_claimed[**index] && parse_message_name(&self.stored[**index].key).is_none()
        };
        let missing_count = deleted.iter().filter(is_missing).count();
        let mut found = HashSet::default();
        for entry in entries.iter().filter(|_| missing_count > 0) {
            if self.decisions[entry.index].is_none()
                && self.deletions[entry.index] != Deletion::None
            {
                self.accept_deletion(entry, None);
                found.insert(entry.summary.content_hash);
            }
        }
        missing_count > 0 && found.len() >= missing_count
    }

    fn match_edited_members(
        &mut self,
        entries: &[Entry<'a>],
        live: &[usize],
        moved: &HashMap<usize, usize>,
    ) {
        let sources = HashSet::from_iter(moved.values());
        let unmoved = Vec::from_iter(live.iter().copied().filter(|index| !sources.contains(index)));
        let pairs = self.pair_members(
            entries,
            &unmoved,
            |new| {
                new.summary.version_key.iter().filter(|_| !moved.contains_key(&new.index)).collect()
            },
            |old| old.message_keys.iter().collect(),
        );
        self.accept_pairs(pairs, false);
        let mut pairs =
            self.pair_members(entries, live, |new| vec![new.path], |old| vec![old.path.as_str()]);
        pairs.retain(|&(entry, index)| {
            !moved.contains_key(&entry.index) || !self.is_distinguished(index)
        });
        self.accept_pairs(pairs, false);
        // A name in an undeclared code page can be read differently in each version of the file.
        for entry in entries {
            let index = self.indexes.get(entry.key.as_str()).copied().filter(|&index| {
                self.decisions[entry.index].is_none()
                    && !self.is_claimed[index]
                    && self.get_version(index).is_some()
            });
            self.accept_pairs(
                Vec::from_iter(index.map(|index| (entry, index))),
                entry.has_identity,
            );
        }
    }

    fn place_new_members(
        &mut self,
        entries: &[Entry],
        live: &[usize],
        moved: &HashMap<usize, usize>,
        is_renumbered: bool,
    ) {
        let [mut by_path, mut vanished_by_name] = <[HashMap<_, Vec<usize>>; 2]>::default();
        for (index, old) in live.iter().filter_map(|&index| Some((index, self.get_version(index)?)))
        {
            if self.is_distinguished(index) {
                by_path.entry(old.path.as_str()).or_default().push(index);
                let has_vanished = !self.has_content[index] && !self.is_claimed[index];
                vanished_by_name
                    .entry(get_file_name(&old.path))
                    .or_default()
                    .extend(has_vanished.then_some(index));
            }
        }
        // The path of a deleted member is unknown if another content has taken its key.
        let has_displaced_deletion = !is_renumbered
            && entries.iter().any(|entry| {
                self.is_deleted_key(&entry.key)
                    && matches!(self.decisions[entry.index], Some(Decision::Store(_)))
            });
        for entry in entries {
            let source = moved.get(&entry.index).copied();
            if let Some(decision) = &mut self.decisions[entry.index] {
                if let Decision::Store(placement) = decision {
                    placement.is_same_content |= source.is_some();
                    placement.sources.extend(source);
                }
                continue;
            }
            let has_deleted_key = self.is_deleted_key(&entry.key);
            if has_deleted_key && !is_renumbered {
                self.decisions[entry.index] = Some(Decision::Refused(DELETED_NAME_WARNING));
                continue;
            }
            let mut placement = Placement::for_new_member(self.assign_key(&entry.key));
            placement.is_same_content = source.is_some();
            placement.sources.extend(source);
            // A message is compared by its sender and its date instead.
            let may_be_edited = source.is_none() && entry.summary.version_key.is_none();
            placement.is_quarantined = may_be_edited
                && (has_deleted_key || has_displaced_deletion && placement.key != entry.key);
            let same_path = by_path.get(entry.path).into_iter().flatten();
            if entry.has_identity {
                placement.sources.extend(same_path);
            } else if may_be_edited {
                let same_name =
                    vanished_by_name.get(get_file_name(entry.path)).into_iter().flatten();
                placement.suspects.extend(same_path.chain(same_name));
            }
            self.decisions[entry.index] = Some(Decision::Store(placement));
        }
    }

    /// Returns `key`, or a numbered one if a stored member has that.
    fn assign_key(&mut self, key: &str) -> String {
        let is_free = |key: &str| {
            !self.indexes.contains_key(key)
                && self
                    .list_members_below(key, MEMBER_SEPARATOR)
                    .iter()
                    .all(|&index| !self.is_claimed[index])
        };
        if is_free(key) {
            return key.to_owned();
        }
        let extension =
            get_file_name(key).rfind('.').map_or("", |offset| &get_file_name(key)[offset..]);
        let stem = &key[..key.len() - extension.len()];
        let stem = strip_copy_number(key)
            .map_or(stem, |(directory, name)| &key[..directory.len() + name.len()]);
        let mut numbered = (2..).map(|number| format!("{stem} ({number}){extension}"));
        let key = numbered
            .find(|next| is_free(next) && !self.used_keys.contains(next))
            .expect("the numbers are endless");
        self.used_keys.insert(key.clone());
        key
    }

    /// Restricts or refuses the new items of a PST file that may be versions of stored ones.
    fn match_damaged_items(&mut self, families: &[&[(usize, &MemberSummary)]]) {
        let unclaimed =
            self.stored.iter().zip(&self.is_claimed).filter(|(_, is_claimed)| !**is_claimed);
        let mut items = DamagedItems::new(self.stored, unclaimed.map(|(old, _)| old));
        for family in families {
            let (root_index, root) = family[0];
            let is_new = matches!(&self.decisions[root_index], Some(Decision::Store(new)) if new.stored.is_none());
            let Some(version) = items.add_item(&root.key, root.is_unread, is_new) else { continue };
            for &(index, _) in *family {
                match (&mut self.decisions[index], version) {
                    (Some(Decision::Store(new)), PriorVersion::Stored) => new.is_quarantined = true,
                    (decision, PriorVersion::Deleted) if index == root_index => {
                        *decision = Some(Decision::Refused(DELETED_VERSION_WARNING))
                    }
                    (decision, PriorVersion::Deleted) => *decision = Some(Decision::Deleted(None)),
                    _ => {}
                }
            }
        }
        for (old, is_claimed) in self.stored.iter().zip(&mut self.is_claimed) {
            *is_claimed |= items.may_be_intact_version(&old.key);
        }
    }
}
