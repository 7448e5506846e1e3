//! The moves that an earlier release has begun. It stored a moved file and left its old document,
//! but no link along which label changes could be copied.
//!
//! Such an old document has vanished before this release saw its file. Any document that has or had its
//! bytes may be the new one, or only a duplicate, so a label that it lacks stops the deletion.

use std::collections::{BTreeMap, HashMap, HashSet};

use sealdex_api::{DocumentResponse, is_label_replaced};

use super::added_files::{FileSet, hash_source};
use super::file_states::{FileStates, add_replaced_source};
use super::move_links::LinkedIds;
use super::planner::Plan;
use super::stored::{StoredFile, StoredFiles};

/// One ID for each set of labels, by whether this release has stored it as a moved file.
type Successors<'a> = BTreeMap<(bool, &'a [String]), &'a str>;

pub(super) struct UnlinkedMoves<'a> {
    states: &'a FileStates,
    linked_ids: &'a LinkedIds,
    /// By the SHA-256 of an old document.
    successors: HashMap<&'a str, Successors<'a>>,
}

impl<'a> UnlinkedMoves<'a> {
    /// Adds to `fingerprints` the paths that the files of possible successors have moved to.
    pub fn new(
        fingerprints: &mut FileSet,
        plan: &'a Plan<'a>,
        stored_files: &'a StoredFiles<'a>,
        states: &'a FileStates,
        linked_ids: &'a LinkedIds,
    ) -> Self {
        let contents = stored_files.values().filter_map(|old| get_unseen_content(old, states));
        let contents = HashSet::<_>::from_iter(contents);
        let mut former_contents = HashMap::<_, Vec<_>>::new();
        for &sha256 in &contents {
            for source_hash in states.iter_replaced_sources(sha256) {
                former_contents.entry(source_hash).or_default().push(sha256);
            }
        }
        let iter_former_contents = |stored: &StoredFile| {
            former_contents.get(&hash_source(stored.get_source())).into_iter().flatten().copied()
        };
        let mut planned_labels = HashMap::new();
        for file_plan in plan.files.iter().filter(|_| !contents.is_empty()) {
            planned_labels.insert(&file_plan.file.id, &file_plan.labels);
            let former_documents = file_plan.former_documents.iter();
            for sha256 in former_documents.flat_map(|former| iter_former_contents(former)) {
                add_replaced_source(fingerprints, sha256, file_plan.get_new_source());
            }
        }
        let mut successors = HashMap::<_, Successors>::new();
        for (id, stored) in stored_files {
            let labels = planned_labels.get(id).copied().unwrap_or(&stored.document.keywords);
            let own = stored.get_content_identity();
            let own = own.filter(|sha256| !stored.has_vanished && contents.contains(sha256));
            for sha256 in iter_former_contents(stored).chain(own) {
                successors.entry(sha256).or_default().insert((stored.is_move_target, labels), id);
            }
        }
        Self { states, linked_ids, successors }
    }

    /// Returns why the document of the vanished `file` must not be deleted.
    pub fn find_refusal(&self, file: &StoredFile) -> Option<String> {
        let DocumentResponse { id, keywords, .. } = &file.document;
        // Equal files that this release has moved together keep their own labels.
        let has_links = self.linked_ids.contains_key(id);
        let successors = self.successors.get(get_unseen_content(file, self.states)?)?.iter();
        let mut successors =
            successors.filter(|((is_move_target, _), _)| !(has_links && *is_move_target));
        let (equal_id, label) = successors.find_map(|(&(_, labels), &equal_id)| {
            let label = keywords.iter().find(|label| {
                !labels.contains(label) && !is_label_replaced(label, keywords, labels)
            });
            Some((equal_id, label?))
        })?;
        let [old_id, new_id, label] = [id, equal_id, label].map(shell_words::quote);
        Some(format!(
            "it has vanished, but {equal_id:?}, which has or had its bytes, lacks its label {label}; \
             run `sealdex label {new_id} --add {label}` if the file has moved there, or else \
             `sealdex delete {old_id}`"
        ))
    }
}

/// Returns the SHA-256 of `stored`, if its file has vanished before this release saw it.
fn get_unseen_content<'a>(stored: &'a StoredFile, states: &FileStates) -> Option<&'a str> {
    stored
        .get_content_identity()
        .filter(|_| stored.has_vanished && !states.was_seen(&stored.document))
}
