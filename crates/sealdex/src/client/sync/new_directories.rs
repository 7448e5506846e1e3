//! The directories with no file that an earlier listing of them has recorded.

use std::collections::{HashMap, HashSet};

use sealdex_api::PathDigest;

#[derive(Default)]
pub(super) struct NewDirectories {
    pub paths: HashSet<PathDigest>,
    /// Whether all directories under a path are new, so a first listing needs one item. The longest path decides.
    pub subtrees: HashMap<PathDigest, bool>,
}

impl NewDirectories {
    pub fn contains_directory(&self, path: &[u64]) -> bool {
        let mut subtrees =
            (0..=path.len()).rev().filter_map(|length| self.subtrees.get(&path[..length]));
        subtrees.next() == Some(&true) || self.paths.contains(path)
    }

    /// Iterates upward over the directories of the file `path`, until one is not new.
    pub fn iter_new_ancestors<'a>(&self, path: &'a [u64]) -> impl Iterator<Item = &'a [u64]> {
        let ancestors = (0..path.len()).rev().map(|length| &path[..length]);
        ancestors.take_while(|ancestor| self.contains_directory(ancestor))
    }
}
