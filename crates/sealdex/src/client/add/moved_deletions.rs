//! Finds the files that have moved since a user deleted their documents.
//!
//! A move keeps a file's bytes and its modification time. Equal bytes alone may be a new file, such
//! as the same form in a later matter, which must be stored. A copy keeps the time too, so the inode
//! decides among such files. Only where it cannot do the paths and the volumes count.
//!
//! All evidence belongs to a version, which is a source with one SHA-256. So neither a later file at
//! the old path nor a document at the new one affects the result.

use std::collections::{HashMap, HashSet};

use super::added_files::{FileHistory, hash_source};
use super::file_states::{FileStates, build_inode_identity};
use super::input::{Input, InputFile};
use super::instances::Tombstone;
use super::moves::{Moves, count_common_suffix};
use super::stored::{StoredFile, StoredFiles, is_file_changed};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum MovedDeletion {
    Certain,
    /// The file may as well be a new copy of an equal file.
    Possible,
    /// It is at the path of the deleted document, which has had another file since, or `add` has
    /// removed a document of the same inode.
    Returned,
}

/// A changed file that has the bytes and the modification time of a deleted one.
struct Candidate<'a, 'b> {
    file: &'a InputFile,
    /// The [`hash_source`] of each such deleted file.
    deleted_sources: &'b HashSet<u32>,
    /// The same for each file that had its inode. Hard links give several.
    inode_sources: HashSet<u32>,
}

/// The SHA-256 and the [`hash_source`] of each version.
type VersionSet<'a> = HashSet<(&'a str, u32)>;

/// Returns the IDs of those changed files of `input` whose documents were or may have been deleted.
pub(super) fn find_moved_deletions<'a>(
    input: &'a Input,
    stored_files: &StoredFiles<'_>,
    moves: &Moves<'_>,
    states: &FileStates,
    history: &FileHistory,
) -> HashMap<&'a str, MovedDeletion> {
    let DeletedVersions { sources: deleted_versions, replaced } =
        list_deleted_versions(input, stored_files, states, history);
    let hash_document_source = |stored: &StoredFile| hash_source(stored.get_source());
    let stored_sources: HashSet<_> = stored_files.values().map(hash_document_source).collect();
    let latest_documents = stored_files.values().filter(|stored| !stored.has_moved_on);
    let latest_versions: VersionSet =
        latest_documents.filter_map(StoredFile::get_version).collect();
    let mut deletions = HashMap::new();
    // Those whose files are known to be at other paths.
    let mut located_sources = VersionSet::new();
    let (mut undecided, no_sources) = (Vec::new(), HashSet::new());
    let may_have_moved = |file: &InputFile| !is_latest_version(file, stored_files, states);
    for file in input.files.iter().filter(|file| is_file_changed(file, stored_files)) {
        let deleted_sources = deleted_versions.get(&(&file.sha256, file.time_hash));
        let has_tombstone = states.instances.find_tombstone(file).is_some();
        let Some(deleted_sources) = deleted_sources.or(has_tombstone.then_some(&no_sources)) else {
            continue;
        };
        let identity = file.inode_hash.map(build_inode_identity);
        let origins = identity.iter().flat_map(|identity| history.iter_origins(identity));
        let mut inode_sources: HashSet<_> = origins.map(|origin| origin.source).collect();
        inode_sources.extend(states.instances.get_sources(file));
        if !may_have_moved(file) {
            // A copy at the old path does not locate the file that it has replaced.
            inode_sources.retain(|&source| !file.has_source_hash(source));
        }
        located_sources.extend(inode_sources.iter().map(|&source| (&*file.sha256, source)));
        let deletion = classify_inode(file, &inode_sources, deleted_sources, states);
        // The old document of an unfinished move precedes the delete. Any other with this inode is
        // a later one, or that of a link.
        let has_document = |&source: &u32| latest_versions.contains(&(&*file.sha256, source));
        if let Some(deletion) = deletion.filter(|_| !inode_sources.iter().any(has_document)) {
            deletions.extend(may_have_moved(file).then_some((&*file.id, deletion)));
        } else if deletion.is_some() || inode_sources.is_disjoint(&stored_sources) {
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
                || !located_sources.contains(&(&*file.sha256, source))
                    && !states.instances.was_skipped(file));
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
        may_have_moved(candidate.file) && !is_successor
    });
    let mut file_counts = HashMap::<_, usize>::new();
    for Candidate { file, .. } in &undecided {
        *file_counts.entry((&file.sha256, file.time_hash)).or_default() += 1;
    }
    for candidate in &undecided {
        let file_count = file_counts[&(&candidate.file.sha256, candidate.file.time_hash)];
        if let Some(deletion) =
            candidate.classify_file(states, &located_sources, &replaced, file_count)
        {
            deletions.insert(&candidate.file.id, deletion);
        }
    }
    deletions
}

/// Returns what the inode of `file` tells, which `inode_sources` have had.
fn classify_inode(
    file: &InputFile,
    inode_sources: &HashSet<u32>,
    deleted_sources: &HashSet<u32>,
    states: &FileStates,
) -> Option<MovedDeletion> {
    let tombstone = file.inode_hash.and_then(|_| states.instances.find_tombstone(file));
    if tombstone == Some(Tombstone::Certain) || !inode_sources.is_disjoint(deleted_sources) {
        return Some(classify_match(file, deleted_sources, states));
    }
    tombstone.map(|_| MovedDeletion::Possible)
}

/// `file` is the file of one of `deleted_sources`.
fn classify_match(
    file: &InputFile,
    deleted_sources: &HashSet<u32>,
    states: &FileStates,
) -> MovedDeletion {
    // An overlapping command that saw the file vanish can leave the same records.
    let has_returned = file.iter_sources().any(|own| deleted_sources.contains(&hash_source(own)));
    if has_returned || states.instances.is_retired(file) {
        MovedDeletion::Returned
    } else {
        MovedDeletion::Certain
    }
}

impl Candidate<'_, '_> {
    /// Decides about a file that continues no document. Returns `None` for a new copy.
    /// `file_count` such files have its bytes and its modification time.
    fn classify_file(
        &self,
        states: &FileStates,
        located_sources: &VersionSet<'_>,
        replaced: &VersionSet<'_>,
        file_count: usize,
    ) -> Option<MovedDeletion> {
        let Self { file, deleted_sources, inode_sources } = self;
        if let Some(deletion) = classify_inode(file, inode_sources, deleted_sources, states) {
            return Some(deletion);
        }
        if states.instances.find_tombstone(file).is_some() {
            return Some(MovedDeletion::Possible);
        }
        let is_located = |source: u32| located_sources.contains(&(&*file.sha256, source));
        if deleted_sources.iter().copied().all(is_located) {
            return None;
        }
        if states.instances.was_instance_skipped(file) {
            return Some(classify_match(file, deleted_sources, states));
        }
        // A move within one volume would have kept the inode.
        let is_other_file = |&source: &u32| {
            is_located(source) || file.inode_hash.is_some() && states.was_on_volume(file, source)
        };
        // This may be the deleted file, or a copy of one that has stayed at its path.
        let is_in_doubt =
            |source: &u32| !is_other_file(source) && replaced.contains(&(&*file.sha256, *source));
        if deleted_sources.iter().any(is_in_doubt) {
            return Some(MovedDeletion::Possible);
        }
        let source_count = states.count_equal_sources(file);
        if source_count == 1 || file.inode_hash.is_none() && source_count == deleted_sources.len() {
            // Otherwise at least one of these files is a copy, and no inode tells which. A new inode
            // is that of a copy, or of the deleted file after a restore.
            let is_certain = file_count <= source_count
                && (file.inode_hash.is_none() || !deleted_sources.iter().any(is_other_file));
            return Some(match is_certain {
                true => classify_match(file, deleted_sources, states),
                false => MovedDeletion::Possible,
            });
        }
        // A restore gives a skipped file a new inode.
        (states.instances.was_skipped(file) || !deleted_sources.iter().all(is_other_file))
            .then_some(MovedDeletion::Possible)
    }
}

/// Whether the path of the changed `file` has had no other bytes since it was recorded with these.
fn is_latest_version(
    file: &InputFile,
    stored_files: &StoredFiles<'_>,
    states: &FileStates,
) -> bool {
    // An interrupted command has not recorded its upload as a version.
    let is_later_upload = |stored: &StoredFile| {
        file.has_source(stored.get_source()) && states.was_uploaded(&stored.document)
    };
    file.iter_sources().any(|source| states.has_version(source, &file.sha256))
        && !stored_files.get(&file.id).is_some_and(is_later_upload)
}

/// The recorded files of the given directories that have the bytes of a changed file, have no document,
/// and are not known to be at their paths.
struct DeletedVersions<'a> {
    /// The [`hash_source`] of each, by SHA-256 and modification time.
    sources: HashMap<(&'a String, u32), HashSet<u32>>,
    /// Those whose paths have their bytes, in what may be a later copy.
    replaced: VersionSet<'a>,
}

fn list_deleted_versions<'a>(
    input: &'a Input,
    stored_files: &'a StoredFiles<'_>,
    states: &FileStates,
    history: &FileHistory,
) -> DeletedVersions<'a> {
    let (mut existing, mut replaced) = (VersionSet::new(), VersionSet::new());
    let mut changed_contents = HashSet::new();
    for file in &input.files {
        let is_changed = is_file_changed(file, stored_files);
        changed_contents.extend(is_changed.then_some(&file.sha256));
        if is_changed && !is_latest_version(file, stored_files, states) {
            continue;
        }
        for source in file.iter_sources() {
            let is_replaced = is_changed && states.instances.has_other_instance(file, source);
            let versions = if is_replaced { &mut replaced } else { &mut existing };
            versions.insert((&file.sha256, hash_source(source)));
        }
    }
    existing.extend(stored_files.values().filter_map(StoredFile::get_version));
    let scanned: HashSet<_> = input.list_scanned_tree().into_iter().map(hash_source).collect();
    let mut sources = HashMap::<_, HashSet<_>>::new();
    for sha256 in changed_contents {
        for origin in history.iter_origins(sha256) {
            if scanned.contains(&origin.directory) && !existing.contains(&(sha256, origin.source)) {
                for &time_hash in states.get_times(sha256, origin.source) {
                    sources.entry((sha256, time_hash)).or_default().insert(origin.source);
                }
            }
        }
    }
    DeletedVersions { sources, replaced }
}
