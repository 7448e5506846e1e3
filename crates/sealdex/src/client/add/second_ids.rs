//! Finds the files whose second ID may have been deleted before an upgrade.
//!
//! An earlier release recorded a file by its source, and not by its ID. While another ID has that source,
//! such a delete leaves no record. But it can only have happened if that release has used both spellings.

use std::collections::HashSet;

use super::file_states::FileStates;
use super::moves::count_common_suffix;
use super::stored::StoredFiles;

/// Returns the IDs without a document of the files that an earlier release has stored under another ID,
/// if it has stored some file under both spellings of the path.
pub(super) fn find_missing_second_ids<'a>(
    stored_files: &'a StoredFiles<'a>,
    states: &FileStates,
) -> HashSet<&'a str> {
    let (mut used_spellings, mut missing) = (HashSet::new(), Vec::new());
    for (other_id, other) in stored_files.iter().filter(|(_, other)| other.is_second_id()) {
        let Some(file) = other.input_file else { continue };
        if states.was_uploaded(&other.document) {
            continue;
        }
        let spellings = strip_common_suffix(&file.id, other_id);
        if stored_files.contains_key(&file.id) {
            used_spellings.insert(spellings);
        } else if !other.is_outdated() {
            missing.push((&*file.id, spellings));
        }
    }
    missing.retain(|(_, spellings)| used_spellings.contains(spellings));
    missing.into_iter().map(|(id, _)| id).collect()
}

/// Returns the components with which each ID starts, before those that both end with.
fn strip_common_suffix<'a>(left: &'a str, right: &'a str) -> [Vec<&'a str>; 2] {
    let count = count_common_suffix(left, right);
    [left, right].map(|id| id.rsplit('/').skip(count).collect())
}
