//! Finds the directories that have lost all their files, as a mount point does when its mount fails.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use sealdex_api::{PathDigest, iter_source_directories};

use super::differences::{ListedTree, is_file_expected};
use super::entries::EntryCursor;
use super::evidence::{Evidence, KnownEntry, Presence};
use super::listing_depth::{get_depth, is_rewritten};
use super::matching::Matching;
use crate::client::GatewayClient;

/// Their sources, by their paths.
#[derive(Default)]
pub(super) struct LostDirectories(BTreeMap<PathDigest, String>);

struct VanishedFiles<'a> {
    directory_source: &'a str,
    count: usize,
    min_listing_depth: usize,
}

impl LostDirectories {
    pub async fn find(
        gateway: &GatewayClient,
        evidence: &Evidence,
        matching: &Matching,
        trees: &[ListedTree],
    ) -> Result<Self> {
        let mut directories = BTreeMap::<&[u64], VanishedFiles>::new();
        // For each entry whose file has left, whether the file has a new version or path.
        let mut left_entries = HashMap::new();
        for (index, entry) in
            evidence.entries.iter().enumerate().filter(|(_, entry)| entry.has_left())
        {
            let is_continued =
                entry.presence == Presence::Overwritten || matching.successors.contains_key(&index);
            left_entries.insert(&entry.key, is_continued);
            if !is_continued {
                add_vanished_entry(&mut directories, entry, trees);
            }
        }
        let mut lost = Self::default();
        'directories: for (path, vanished) in directories {
            if lost.find_directory(path).is_some() {
                continue;
            }
            let max_depth = path.len().max(vanished.min_listing_depth);
            let (mut cursor, mut doubtful_count) = (EntryCursor::new(gateway, path.to_vec()), 0);
            while let Some(entry) = cursor.pop_entry_if(|_| true).await? {
                let is_continued = left_entries.get(&entry.key).copied();
                if is_continued == Some(false)
                    || !is_file_expected(&entry.state)
                    || get_depth(&entry.state) > max_depth
                {
                    continue;
                }
                if is_continued.is_none() && !is_rewritten(&entry.state) {
                    continue 'directories;
                }
                // Edited and moved files count only if they are as many as the vanished ones.
                doubtful_count += 1;
                if doubtful_count >= vanished.count {
                    continue 'directories;
                }
            }
            lost.0.insert(path.to_vec(), vanished.directory_source.to_owned());
        }
        Ok(lost)
    }

    /// Returns the source of a lost directory that contains `path`.
    pub fn find_directory(&self, path: &[u64]) -> Option<&str> {
        (0..path.len()).find_map(|length| self.0.get(&path[..length])).map(String::as_str)
    }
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
            let new = VanishedFiles { directory_source, count: 0, min_listing_depth: usize::MAX };
            let vanished = directories.entry(path).or_insert(new);
            vanished.count += 1;
            vanished.min_listing_depth = vanished.min_listing_depth.min(get_depth(&entry.state));
        }
    }
}
