//! Finds the files that have moved since a user deleted their documents.
//!
//! A move keeps a file's bytes and its modification time. Equal bytes alone may be a new file, such
//! as the same form in a later matter, which must be stored. A copy keeps the time too, so where
//! copies have existed, the file must also have kept its inode.

use std::collections::{HashMap, HashSet};

use super::added_files::{FileHistory, hash_source};
use super::file_states::{FileStates, build_inode_identity};
use super::input::{Input, InputFile};
use super::moves::{Moves, count_common_suffix};
use super::stored::{StoredFile, StoredFiles};

/// Returns the IDs of those files of `input` that have no document for that reason.
pub(super) fn find_moved_deletions<'a>(
    input: &'a Input,
    stored_files: &StoredFiles<'_>,
    moves: &Moves<'_>,
    states: &FileStates,
    history: &FileHistory,
) -> HashSet<&'a str> {
    let new_files = input.files.iter().filter(|file| !stored_files.contains_key(&file.id));
    let deleted_versions = list_deleted_versions(input, stored_files, states, history);
    let has_inode_of = |file: &InputFile, sources: &[u32]| {
        file.inode_hash.map(build_inode_identity).is_some_and(|identity| {
            history.iter_origins(&identity).any(|origin| sources.contains(&origin.source))
        })
    };
    let get_sources = |file: &'a InputFile| deleted_versions.get(&(&file.sha256, file.time_hash));
    let has_deleted_inode =
        |file: &'a InputFile| get_sources(file).is_some_and(|sources| has_inode_of(file, sources));
    let is_deleted = |file: &&'a InputFile| {
        get_sources(file).is_some()
            && (file.inode_hash.is_none() || !states.has_copies(file) || has_deleted_inode(file))
    };

    // An equal file with a document can move at the same time. It is the one with the most similar path.
    let count_similarity = |file: &InputFile, former: &StoredFile| {
        let times = states.get_document_times(&former.document);
        let has_same_time = times.is_empty() || times.contains(&file.time_hash);
        has_same_time.then(|| count_common_suffix(&former.input_source, &file.source))
    };
    let mut max_similarities = HashMap::<&str, _>::new();
    for file in input.files.iter().filter(|file| get_sources(file).is_some()) {
        for former in moves.get_former_documents(file) {
            let maximum = max_similarities.entry(&former.document.id).or_default();
            *maximum = count_similarity(file, former).max(*maximum);
        }
    }
    let is_successor = |file: &'a InputFile| {
        moves.get_former_documents(file).iter().any(|former| {
            let similarity = count_similarity(file, former);
            // Hard links have the inode of both.
            let is_other_file =
                has_deleted_inode(file) && !has_inode_of(file, &[hash_source(former.get_source())]);
            similarity.is_some()
                && similarity == max_similarities[&*former.document.id]
                && !is_other_file
        })
    };
    new_files.filter(is_deleted).filter(|file| !is_successor(file)).map(|file| &*file.id).collect()
}

/// Returns, by SHA-256 and modification time, the [`hash_source`] of each recorded file of the given
/// directories that has neither its path nor its document any more, if a new file has its bytes.
fn list_deleted_versions<'a>(
    input: &'a Input,
    stored_files: &StoredFiles<'_>,
    states: &FileStates,
    history: &FileHistory,
) -> HashMap<(&'a String, u32), Vec<u32>> {
    let mut existing = HashSet::new();
    for file in &input.files {
        existing.extend(file.iter_sources().map(|source| (&file.sha256, hash_source(source))));
    }
    for stored in stored_files.values() {
        let source_hash = hash_source(stored.get_source());
        existing.extend(stored.document.sha256.as_ref().map(|sha256| (sha256, source_hash)));
    }
    let scanned: HashSet<_> = input.list_scanned_tree().into_iter().map(hash_source).collect();
    let new_files = input.files.iter().filter(|file| !stored_files.contains_key(&file.id));
    let mut versions = HashMap::<_, Vec<_>>::new();
    for sha256 in HashSet::<_>::from_iter(new_files.map(|file| &file.sha256)) {
        for origin in history.iter_origins(sha256) {
            if scanned.contains(&origin.directory) && !existing.contains(&(sha256, origin.source)) {
                for &time_hash in states.get_times(sha256, origin.source) {
                    versions.entry((sha256, time_hash)).or_default().push(origin.source);
                }
            }
        }
    }
    versions
}
