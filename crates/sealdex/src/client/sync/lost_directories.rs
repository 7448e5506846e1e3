//! Finds the directories that have lost all their files, as a mount point does when its mount fails.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use futures::{Stream, TryStreamExt};
use sealdex_api::{FileEntry, FileStatus, PathDigest, iter_source_directories};

use super::differences::{ListedTree, is_file_expected};
use super::evidence::{Evidence, KnownEntry, Presence};
use super::invariants::Invariant;
use super::listing_depth::{get_depth, is_rewritten, update_depth};
use super::matching::{Matching, Origin, has_modification_time};

#[derive(Default)]
pub(super) struct LostDirectories {
    by_path: BTreeMap<PathDigest, LostDirectory>,
    /// Whether `--expected-count` has confirmed that their files are gone.
    is_loss_confirmed: bool,
}

struct LostDirectory {
    source: String,
    /// False if it is lost only with the files that earlier runs have missed. Without `--delete`, those
    /// accumulate in any directory.
    is_newly_lost: bool,
}

/// The inputs of [`LostDirectories::find`].
pub(super) struct Listing<'a> {
    pub evidence: &'a Evidence,
    pub matching: &'a Matching,
    pub trees: &'a [ListedTree],
    pub expected_count: Option<usize>,
    /// Whether this command has listed the trees before, and has moved the files that it found.
    pub is_second_listing: bool,
}

/// What an entry whose file has left says about the mount of its directory.
#[derive(Clone, Copy, PartialEq)]
enum MountEvidence {
    Vanished,
    Neutral,
    /// Its file was replaced or moved, which counts only against as many vanished ones.
    Doubtful,
    Mounted,
}

struct VanishedFiles<'a> {
    directory_source: &'a str,
    count: usize,
    /// Of those that no earlier run has missed.
    new_count: usize,
    min_listing_depth: usize,
}

impl LostDirectories {
    /// Adds the lost directories of `listing`. `list_entries` returns the entries under a path.
    pub async fn find<S: Stream<Item = Result<FileEntry>>>(
        &mut self,
        listing: Listing<'_>,
        list_entries: impl Fn(PathDigest) -> S,
    ) -> Result<()> {
        let Listing { evidence, matching, trees, .. } = listing;
        let mut directories = BTreeMap::<&[u64], VanishedFiles>::new();
        let (mut left_entries, mut vanished_count) = (HashMap::new(), 0);
        for (index, entry) in
            evidence.entries.iter().enumerate().filter(|(_, entry)| entry.has_left())
        {
            let mount_evidence = listing.classify_entry(index);
            left_entries.insert(&entry.key, mount_evidence);
            if mount_evidence == MountEvidence::Vanished {
                add_vanished_entry(&mut directories, entry, trees);
            }
            let is_vanished = entry.is_listed && entry.presence == Presence::Missing;
            let has_successor = matching.successors.contains_key(&index);
            vanished_count +=
                usize::from(is_vanished && entry.document.is_some() && !has_successor);
        }
        let moves = matching.origins.iter().filter(|origin| matches!(origin, Origin::Moved(_)));
        let counts = [vanished_count, vanished_count + moves.count()];
        self.is_loss_confirmed =
            listing.expected_count.is_some_and(|count| counts.contains(&count));
        'directories: for (path, vanished) in directories {
            if self.find_directory(path).is_some() {
                continue;
            }
            let max_depth = path.len().max(vanished.min_listing_depth);
            let (mut entries, mut doubtful_count) =
                (std::pin::pin!(list_entries(path.to_vec())), 0);
            while let Some(entry) = entries.try_next().await? {
                match left_entries.get(&entry.key) {
                    _ if !is_file_expected(&entry.state) || get_depth(&entry.state) > max_depth => {
                    }
                    Some(MountEvidence::Vanished | MountEvidence::Neutral) => {}
                    None | Some(MountEvidence::Mounted) if !is_rewritten(&entry.state) => {
                        continue 'directories;
                    }
                    _ => doubtful_count += 1,
                }
                if doubtful_count >= vanished.count {
                    continue 'directories;
                }
            }
            let (source, is_newly_lost) =
                (vanished.directory_source.to_owned(), vanished.new_count > doubtful_count);
            self.by_path.insert(path.to_vec(), LostDirectory { source, is_newly_lost });
        }
        Ok(())
    }

    fn find_ancestor(&self, path: &[u64]) -> Option<&LostDirectory> {
        let mut lengths = (0..path.len()).filter(|_| Invariant::LostDirectories.is_enforced());
        lengths.find_map(|length| self.by_path.get(&path[..length]))
    }

    /// Returns the source of a lost directory that contains `path`.
    pub fn find_directory(&self, path: &[u64]) -> Option<&str> {
        self.find_ancestor(path).map(|directory| &*directory.source)
    }

    /// Returns the lost directory of `entry`, if its file has vanished with that and so may return.
    pub fn find_protecting_directory(&self, entry: &KnownEntry) -> Option<&str> {
        let directory = self.find_ancestor(&entry.path).filter(|_| !self.is_loss_confirmed)?;
        let unconfirmed_depth = usize::from(update_depth(None, &entry.state, false));
        let may_return = get_depth(&entry.state) < unconfirmed_depth
            && (directory.is_newly_lost || entry.state.status == FileStatus::Gone);
        may_return.then_some(&directory.source)
    }

    /// Turns each move out of a lost directory into a copy, unless the file itself has moved.
    pub fn keep_documents(&self, evidence: &Evidence, matching: &mut Matching) {
        for index in 0..matching.origins.len() {
            if let Origin::Moved(origin) = matching.origins[index]
                && let entry = &evidence.entries[origin]
                && entry.document.is_some()
                && self.find_protecting_directory(entry).is_some()
                && !matching.is_same_file(evidence, origin)
            {
                matching.origins[index] = Origin::Copied(origin);
            }
        }
    }
}

impl Listing<'_> {
    fn classify_entry(&self, index: usize) -> MountEvidence {
        let Self { evidence, matching, .. } = self;
        let entry = &evidence.entries[index];
        let get_file = |file_index: usize| &evidence.files[file_index].file;
        if entry.presence == Presence::Overwritten {
            return match matching.get_occupant(index).map(get_file) {
                Some(file) if file.has_birth_time(&entry.state) => MountEvidence::Mounted,
                _ if matching.is_container_recreated(evidence, index) => MountEvidence::Vanished,
                _ => MountEvidence::Doubtful,
            };
        }
        match matching.successors.get(&index).map(|&successor| get_file(successor)) {
            Some(_) if matching.is_same_file(evidence, index) => MountEvidence::Doubtful,
            Some(file) if get_parent(&file.path_digest) == get_parent(&entry.path) => {
                MountEvidence::Doubtful
            }
            Some(file) if has_modification_time(file, entry) => MountEvidence::Neutral,
            // The first listing has counted it, beside the files that have moved since.
            _ if self.is_second_listing && entry.state.status == FileStatus::Gone => {
                MountEvidence::Neutral
            }
            _ => MountEvidence::Vanished,
        }
    }
}

fn get_parent(path: &[u64]) -> &[u64] {
    &path[..path.len().saturating_sub(1)]
}

/// Counts `entry` for each listed directory that contains it, if it has a document.
fn add_vanished_entry<'a>(
    directories: &mut BTreeMap<&'a [u64], VanishedFiles<'a>>,
    entry: &'a KnownEntry,
    trees: &[ListedTree],
) {
    let Some(source) = entry.document.as_ref().and_then(|document| document.source.as_ref()) else {
        return;
    };
    let paths = (0..entry.key.path.len()).rev().map(|length| &entry.key.path[..length]);
    for (path, directory_source) in paths.zip(iter_source_directories(source)) {
        if trees.iter().any(|tree| path.starts_with(&tree.path_digest)) {
            let new = VanishedFiles {
                directory_source,
                count: 0,
                new_count: 0,
                min_listing_depth: usize::MAX,
            };
            let vanished = directories.entry(path).or_insert(new);
            vanished.count += 1;
            vanished.new_count += usize::from(is_file_expected(&entry.state));
            vanished.min_listing_depth = vanished.min_listing_depth.min(get_depth(&entry.state));
        }
    }
}
