//! Pairs each changed file with the documents that its bytes have moved from.

use std::collections::{HashMap, HashSet};

use super::file_states::FileStates;
use super::input::InputFile;
use super::stored::{StoredFile, StoredFiles};

type Documents<'a> = Vec<&'a StoredFile<'a>>;

/// What a moved file has kept besides its bytes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Identity {
    Inode(u64),
    ModificationTime(u32),
    None,
}

#[derive(Default)]
pub(super) struct Moves<'a> {
    /// By the ID of the file.
    former_documents: HashMap<&'a str, Documents<'a>>,
    /// The IDs of all those documents.
    paired_ids: HashSet<&'a str>,
}

impl<'a> Moves<'a> {
    /// Among documents with equal bytes, a file gets those that had its inode if there are any, and
    /// of these the ones with the longest common end of the path, and then the longest common start.
    ///
    /// All empty files are equal, so one must also keep its inode, its modification time or its name.
    pub fn new(
        changed_files: &[&'a InputFile],
        stored_files: &'a StoredFiles<'a>,
        states: &FileStates,
    ) -> Self {
        let mut by_suffix = HashMap::<_, Documents>::new();
        for stored in stored_files.values().filter(|stored| stored.is_outdated()) {
            let Some(sha256) = stored.document.sha256.as_deref() else { continue };
            let is_empty = stored.get_content_identity().is_none();
            let times = if is_empty { states.get_document_times(&stored.document) } else { &[] };
            for suffix in iter_suffixes(&stored.input_source) {
                let inodes = states.iter_inodes(stored.get_source()).map(Identity::Inode);
                let times = times.iter().copied().map(Identity::ModificationTime);
                let none = (!is_empty || !suffix.is_empty()).then_some(Identity::None);
                for identity in inodes.chain(times).chain(none) {
                    by_suffix.entry((sha256, identity, suffix)).or_default().push(stored);
                }
            }
        }
        let mut moves = Self::default();
        for file in changed_files {
            let find_candidates = |identity| {
                let mut suffixes = iter_suffixes(&file.source);
                suffixes.find_map(|end| by_suffix.get(&(&*file.sha256, identity, end)))
            };
            let inode = file.inode_hash.map(Identity::Inode);
            let others = [Identity::ModificationTime(file.time_hash), Identity::None];
            let Some(candidates) = inode.into_iter().chain(others).find_map(find_candidates) else {
                continue;
            };
            let count_common = |stored: &StoredFile| {
                let pairs = stored.input_source.split('/').zip(file.source.split('/'));
                pairs.take_while(|(old, new)| old == new).count()
            };
            let max_count = candidates.iter().map(|stored| count_common(stored)).max();
            let mut documents = candidates.clone();
            documents.retain(|stored| Some(count_common(stored)) == max_count);
            moves.paired_ids.extend(documents.iter().map(|stored| &*stored.document.id));
            moves.former_documents.insert(&file.id, documents);
        }
        moves
    }

    pub fn get_former_documents(&self, file: &InputFile) -> &[&'a StoredFile<'a>] {
        self.former_documents.get(&*file.id).map_or(&[], Vec::as_slice)
    }

    /// Whether some file inherits the labels of `stored`.
    pub fn is_paired(&self, stored: &StoredFile) -> bool {
        self.paired_ids.contains(&*stored.document.id)
    }
}

/// Returns how many components the ends of two sources have in common.
pub(super) fn count_common_suffix(left: &str, right: &str) -> usize {
    left.rsplit('/').zip(right.rsplit('/')).take_while(|(left, right)| left == right).count()
}

/// Iterates over the ends of `source` that start a component, from the longest to the empty one.
fn iter_suffixes(source: &str) -> impl Iterator<Item = &str> {
    source.match_indices('/').map(|(index, _)| &source[index..]).chain([""])
}
