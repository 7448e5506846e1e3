//! Decides the labels and the refusals of all files together, before the first upload.

use std::collections::{HashMap, HashSet};

use anyhow::Result;

use super::added_files::{FileHistory, build_shared_identity, build_shared_version};
use super::evidence::Evidence;
use super::file_states::FileStates;
use super::input::{Input, InputFile};
use super::labeler::{LabelChoice, choose_labels};
use super::move_links::LinkedIds;
use super::moved_deletions::{MovedDeletion, find_moved_deletions};
use super::moves::Moves;
use super::options::AddOptions;
use super::pending_uploads::{EarlierUpload, PlannedUpload, UploadPlanner};
use super::protection::{EqualFile, LabelChecker};
use super::second_ids::find_missing_second_ids;
use super::stored::{StoredFile, StoredFiles, is_file_changed};

pub(super) struct FilePlan<'a> {
    pub file: &'a InputFile,
    /// The document with its ID.
    pub stored: Option<&'a StoredFile<'a>>,
    /// The documents that its bytes have moved from.
    pub former_documents: &'a [&'a StoredFile<'a>],
    /// Whether some file inherits the labels of `stored`.
    pub has_successors: bool,
    /// Whether an earlier command has stored the bytes of `stored` under another ID.
    pub has_links: bool,
    pub is_changed: bool,
    /// Whether `--sync` leaves its deleted document deleted.
    pub is_skipped: bool,
    /// Whether that document was deleted at another path.
    pub has_moved_since_deletion: bool,
    /// Whether it is either a new copy or a moved deleted file.
    pub is_possible_deletion: bool,
    /// Whether that document came from an upload that an interrupted command has not recorded.
    pub has_unrecorded_upload: bool,
    /// `Some` if [`Self::may_store_content`].
    pub upload: Option<PlannedUpload>,
    /// The error if the labels of its directory are outside the caller's access.
    pub choice: Result<LabelChoice, String>,
    /// The labels that `choice` gives with `stored`.
    pub labels: Vec<String>,
    /// Why its bytes must not be stored with `labels`.
    pub refusal: Option<String>,
}

impl FilePlan<'_> {
    /// Returns the source that an upload gives to the document.
    pub fn get_new_source(&self) -> &str {
        let source = self.stored.map(StoredFile::get_source);
        source.filter(|source| self.file.has_source(source)).unwrap_or(&self.file.source)
    }

    pub fn may_store_content(&self) -> bool {
        self.is_changed && !self.is_skipped && self.refusal.is_none() && self.choice.is_ok()
    }
}

pub(super) struct Plan<'a> {
    pub files: Vec<FilePlan<'a>>,
}

impl<'a> Plan<'a> {
    pub fn new(
        options: &AddOptions,
        input: &'a Input,
        stored_files: &'a StoredFiles<'a>,
        moves: &'a Moves<'a>,
        linked_ids: &LinkedIds,
        states: &FileStates,
        evidence: &Evidence,
    ) -> Self {
        let mut documents_by_source = HashMap::<_, Vec<_>>::new();
        for stored in stored_files.values() {
            documents_by_source.entry(stored.get_source()).or_default().push(stored);
        }
        let checker = LabelChecker::new(options, input, stored_files, moves, evidence);
        let moved_deletions =
            find_moved_deletions(input, stored_files, moves, states, &evidence.history);
        let missing_second_ids = find_missing_second_ids(stored_files, states);
        let mut files = Vec::new();
        // For each SHA-256 of a changed file, what the files with it need.
        let mut equal_files = HashMap::<_, HashSet<EqualFile>>::new();
        let changed_files = input.files.iter().filter(|file| is_file_changed(file, stored_files));
        let contents = changed_files.filter_map(InputFile::get_content_identity);
        equal_files.extend(contents.map(|sha256| (sha256, HashSet::new())));
        for file in &input.files {
            let stored = stored_files.get(&file.id);
            let same_source =
                file.iter_sources().filter_map(|source| documents_by_source.get(source));
            let other_ids =
                same_source.flatten().copied().filter(|other| other.document.id != file.id);
            let other_ids = Vec::from_iter(other_ids);
            let former_documents = moves.get_former_documents(file);
            let inherited = other_ids.iter().filter(|_| stored.is_none()).copied();
            let choice =
                choose_labels(file, options, &evidence.directories, inherited, former_documents);
            let labels = choice.as_ref().map_or(Vec::new(), |choice| {
                choice.list_labels(file, stored.map(|stored| &stored.document))
            });
            let refusal = match &choice {
                Ok(_) => checker.check_path(file, stored, &other_ids, &labels).err(),
                Err(error) => Some(error.clone()),
            };
            if let Some(equal_files) = equal_files.get_mut(&*file.sha256) {
                equal_files.insert(EqualFile::new(file, &labels, refusal.is_some()));
            }
            let may_be_deleted = options.sync && stored.is_none();
            let was_added = may_be_deleted && was_added_before(file, &other_ids, &evidence.history);
            let may_have_moved = options.sync && other_ids.iter().all(|other| other.is_outdated());
            let deletion = moved_deletions.get(&*file.id).filter(|_| may_have_moved && !was_added);
            // Skipping the file would leave an outdated document at its path.
            let has_moved_since_deletion = deletion == Some(&MovedDeletion::Certain)
                && stored.is_none()
                && other_ids.is_empty();
            let earlier_upload = evidence.earlier_uploads.by_id.get(&*file.id);
            let has_unrecorded_upload = earlier_upload == Some(&EarlierUpload::Applied);
            let doubt = if earlier_upload == Some(&EarlierUpload::Unknown) {
                Some("an interrupted command may have stored it")
            } else if may_be_deleted && missing_second_ids.contains(&*file.id) {
                Some("an earlier release may have stored it under this second ID")
            } else if !may_have_moved {
                None
            } else if former_documents.is_empty()
                && evidence.earlier_uploads.moved_ids.contains(&*file.id)
            {
                Some("an interrupted command may have stored it at another path")
            } else {
                deletion.map(|deletion| match deletion {
                    MovedDeletion::Certain => "it has moved to the path of another document",
                    MovedDeletion::Possible => {
                        "it is either a new copy of a file, or that file after a move"
                    }
                    MovedDeletion::Returned => "it has returned after an absence",
                })
            };
            let refusal = refusal.or_else(|| match deletion {
                Some(MovedDeletion::Certain) if stored.is_some() => {
                    Some(describe_replacement(file))
                }
                _ => doubt.map(|cause| format_ambiguity_error(file, cause)),
            });
            files.push(FilePlan {
                file,
                stored,
                former_documents,
                has_successors: stored.is_some_and(|stored| moves.is_paired(stored)),
                has_links: linked_ids.contains_key(&file.id),
                is_changed: is_file_changed(file, stored_files),
                is_skipped: was_added || has_moved_since_deletion || has_unrecorded_upload,
                has_moved_since_deletion,
                is_possible_deletion: deletion == Some(&MovedDeletion::Possible),
                has_unrecorded_upload,
                upload: None,
                choice,
                labels,
                refusal,
            });
        }
        for plan in files.iter_mut().filter(|plan| plan.may_store_content()) {
            let equal_files = equal_files.get(&*plan.file.sha256).into_iter().flatten();
            plan.refusal = checker.check_content(plan.file, equal_files, &plan.labels).err();
        }
        let uploads = Vec::from_iter(files.iter_mut().filter(|plan| plan.may_store_content()));
        let mut planner = UploadPlanner::new(evidence.key_scope, uploads.len());
        for plan in uploads {
            let earlier = evidence.earlier_uploads.by_id.get(&*plan.file.id).copied();
            plan.upload = Some(planner.plan_upload(plan.file, plan.get_new_source(), earlier));
        }
        Self { files }
    }
}

/// Returns the refusal of a `file` whose document may have been deleted on purpose.
pub(super) fn format_ambiguity_error(file: &InputFile, cause: &str) -> String {
    format!(
        "{cause}, and its document may have been deleted on purpose; run `sealdex add {}` to store \
         it, and then delete the document if it must stay deleted",
        shell_words::quote(&file.id)
    )
}

/// Returns the refusal of a deleted `file` that has moved to the path of another document.
fn describe_replacement(file: &InputFile) -> String {
    let id = shell_words::quote(&file.id);
    format!(
        "a file whose document was deleted has moved to this path; run `sealdex add {id}` to store \
         it, or `sealdex delete {id}` to delete the outdated document and keep the file skipped"
    )
}

/// The version of a source says nothing about this ID if one of `other_ids` has that very source.
fn was_added_before(file: &InputFile, other_ids: &[&StoredFile], history: &FileHistory) -> bool {
    let shared_identity = build_shared_identity(&file.id);
    let is_unshared = |source: &&str| other_ids.iter().all(|other| other.get_source() != *source);
    file.iter_sources().any(|source| {
        is_unshared(&source) && history.has_version(source, &file.sha256)
            || history.has_version(&shared_identity, &build_shared_version(source, &file.sha256))
    })
}
