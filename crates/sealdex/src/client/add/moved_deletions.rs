//! Finds the files that have moved since a user deleted their documents.
//!
//! A move keeps a file's bytes and its modification time. Equal bytes alone may be a new file, such
//! as the same form in a later matter, which must be stored. A copy keeps the time too, so the inode
//! decides among such files. Only where it cannot do the paths and the volumes count.

use std::collections::{HashMap, HashSet};

use super::added_files::{FileHistory, hash_source};
use super::file_states::{FileStates, build_inode_identity};
use super::input::{Input, InputFile};
use super::moves::{Moves, count_common_suffix};
use super::stored::{StoredFile, StoredFiles, is_file_changed};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum MovedDeletion {
    Certain,
    /// The file may as well be a new copy of an equal file.
    Possible,
}

/// A changed file that has the bytes and the modification time of a deleted one.
struct Candidate<'a, 'b> {
    file: &'a InputFile,
    /// The [`hash_source`] of each such deleted file.
    deleted_sources: &'b HashSet<u32>,
    /// The same for each file that had its inode. Hard links give several.
    inode_sources: HashSet<u32>,
}

/// The SHA-256 and the [`hash_source`] of each file that is known to be at another path. A reused
/// path has had several files, and one of them does not locate the others.
type LocatedSources<'a> = HashSet<(&'a str, u32)>;

/// Returns the IDs of those files of `input` that have no document for that reason.
pub(super) fn find_moved_deletions<'a>(
    input: &'a Input,
    stored_files: &StoredFiles<'_>,
    moves: &Moves<'_>,
    states: &FileStates,
    history: &FileHistory,
) -> HashMap<&'a str, MovedDeletion> {
    let deleted_versions = list_deleted_versions(input, stored_files, states, history);
    let hash_document_source = |stored: &StoredFile| hash_source(stored.get_source());
    let stored_sources: HashSet<_> = stored_files.values().map(hash_document_source).collect();
    let latest_documents = stored_files.values().filter(|stored| !stored.has_moved_on);
    let latest_sources: HashSet<_> = latest_documents.map(hash_document_source).collect();
    let mut deletions = HashMap::new();
    let mut located_sources = LocatedSources::new();
    let mut undecided = Vec::new();
    let is_new = |file: &InputFile| !stored_files.contains_key(&file.id);
    for file in input.files.iter().filter(|file| is_file_changed(file, stored_files)) {
        let Some(deleted_sources) = deleted_versions.get(&(&file.sha256, file.time_hash)) else {
            continue;
        };
        let identity = file.inode_hash.map(build_inode_identity);
        let origins = identity.iter().flat_map(|identity| history.iter_origins(identity));
        let inode_sources: HashSet<_> = origins.map(|origin| origin.source).collect();
        located_sources.extend(inode_sources.iter().map(|&source| (&*file.sha256, source)));
        let is_deleted = !inode_sources.is_disjoint(deleted_sources);
        // The old document of an unfinished move precedes the delete. Any other with this inode is
        // a later one, or that of a link.
        if is_deleted && inode_sources.is_disjoint(&latest_sources) {
            deletions.extend(is_new(file).then_some((&*file.id, MovedDeletion::Certain)));
        } else if is_deleted || inode_sources.is_disjoint(&stored_sources) {
            undecided.push(Candidate { file, deleted_sources, inode_sources });
        }
    }

    // An equal file with a document can move at the same time. It is the one with the most similar path.
    let count_similarity = |candidate: &Candidate, former: &StoredFile| {
        let Candidate { file, inode_sources, .. } = candidate;
        let source = hash_source(former.get_source());
        let times = states.get_document_times(&former.document);
        let may_be_former = (times.is_empty() || times.contains(&file.time_hash))
            && (inode_sources.contains(&source)
                || !located_sources.contains(&(&*file.sha256, source)));
        may_be_former.then(|| count_common_suffix(&former.input_source, &file.source))
    };
    let mut max_similarities = HashMap::<&str, _>::new();
    for candidate in &undecided {
        for former in moves.get_former_documents(candidate.file) {
            let maximum = max_similarities.entry(&former.document.id).or_default();
            *maximum = count_similarity(candidate, former).max(*maximum);
        }
    }
    undecided.retain(|candidate| {
        let is_successor = moves.get_former_documents(candidate.file).iter().any(|former| {
            let similarity = count_similarity(candidate, former);
            similarity.is_some() && similarity == max_similarities[&*former.document.id]
        });
        is_new(candidate.file) && !is_successor
    });
    let mut file_counts = HashMap::<_, usize>::new();
    for Candidate { file, .. } in &undecided {
        *file_counts.entry((&file.sha256, file.time_hash)).or_default() += 1;
    }
    for candidate in &undecided {
        let file_count = file_counts[&(&candidate.file.sha256, candidate.file.time_hash)];
        if let Some(deletion) = candidate.classify_file(states, &located_sources, file_count) {
            deletions.insert(&candidate.file.id, deletion);
        }
    }
    deletions
}

impl Candidate<'_, '_> {
    /// Decides about a file that continues no document. Returns `None` for a new copy.
    /// `file_count` such files have its bytes and its modification time.
    fn classify_file(
        &self,
        states: &FileStates,
        located_sources: &LocatedSources<'_>,
        file_count: usize,
    ) -> Option<MovedDeletion> {
        let Self { file, deleted_sources, inode_sources } = self;
        if !inode_sources.is_disjoint(deleted_sources) {
            return Some(MovedDeletion::Certain);
        }
        let is_located = |source: u32| located_sources.contains(&(&*file.sha256, source));
        if deleted_sources.iter().copied().all(is_located) {
            return None;
        }
        let source_count = states.count_equal_sources(file);
        if source_count == 1 || file.inode_hash.is_none() && source_count == deleted_sources.len() {
            // Otherwise at least one of these files is a copy, and no inode tells which.
            let is_certain = file_count <= source_count;
            return Some(if is_certain { MovedDeletion::Certain } else { MovedDeletion::Possible });
        }
        // A move within one volume would have kept the inode.
        let is_other_file = |&source: &u32| {
            is_located(source) || file.inode_hash.is_some() && states.was_on_volume(file, source)
        };
        (!deleted_sources.iter().all(is_other_file)).then_some(MovedDeletion::Possible)
    }
}

/// Returns, by SHA-256 and modification time, the [`hash_source`] of each recorded file of the given
/// directories that has neither its path nor its document any more, if a new file has its bytes.
fn list_deleted_versions<'a>(
    input: &'a Input,
    stored_files: &StoredFiles<'_>,
    states: &FileStates,
    history: &FileHistory,
) -> HashMap<(&'a String, u32), HashSet<u32>> {
    let new_files = input.files.iter().filter(|file| !stored_files.contains_key(&file.id));
    let times_by_inode: HashMap<_, _> = new_files
        .clone()
        .filter_map(|file| Some(((&file.sha256, file.inode_hash?), file.time_hash)))
        .collect();
    let mut existing = HashSet::new();
    for file in &input.files {
        // The recorded file can have moved, and `file` be a later copy at its old path.
        let has_moved = |source: &str| {
            let times = states.get_times(&file.sha256, hash_source(source));
            let inodes = states.iter_other_inodes(source, file.inode_hash);
            inodes
                .filter_map(|inode_hash| times_by_inode.get(&(&file.sha256, inode_hash)))
                .any(|time_hash| times.contains(time_hash))
        };
        let sources = file.iter_sources().filter(|source| !has_moved(source));
        existing.extend(sources.map(|source| (&file.sha256, hash_source(source))));
    }
    for stored in stored_files.values() {
        let source_hash = hash_source(stored.get_source());
        existing.extend(stored.document.sha256.as_ref().map(|sha256| (sha256, source_hash)));
    }
    let scanned: HashSet<_> = input.list_scanned_tree().into_iter().map(hash_source).collect();
    let mut versions = HashMap::<_, HashSet<_>>::new();
    for sha256 in HashSet::<_>::from_iter(new_files.map(|file| &file.sha256)) {
        for origin in history.iter_origins(sha256) {
            if scanned.contains(&origin.directory) && !existing.contains(&(sha256, origin.source)) {
                for &time_hash in states.get_times(sha256, origin.source) {
                    versions.entry((sha256, time_hash)).or_default().insert(origin.source);
                }
            }
        }
    }
    versions
}
