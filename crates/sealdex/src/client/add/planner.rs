//! Decides the labels and the refusals of all files together, before the first upload.

use std::collections::{HashMap, HashSet};

use anyhow::Result;

use super::added_files::{FileHistory, build_shared_identity, build_shared_version};
use super::evidence::Evidence;
use super::file_states::FileStates;
use super::input::{Input, InputFile};
use super::labeler::{LabelChoice, choose_labels};
use super::move_links::LinkedIds;
use super::moved_deletions::find_moved_deletions;
use super::moves::Moves;
use super::options::AddOptions;
use super::protection::{EqualFile, LabelChecker};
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
    /// Determines the `Idempotency-Key` of its upload.
    pub nonce: u64,
    /// Whether `nonce` is that of an interrupted command, which may have stored the file.
    pub is_resumed: bool,
    /// The error if the labels of its directory are outside the caller's access.
    pub choice: Result<LabelChoice, String>,
    /// The labels that `choice` gives with `stored`.
    pub labels: Vec<String>,
    /// Why its bytes must not be stored with `labels`.
    pub refusal: Option<String>,
}

impl FilePlan<'_> {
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
        let new_nonce = rand::random();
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
            let has_moved_since_deletion = may_be_deleted
                && !was_added
                && other_ids.is_empty()
                && moved_deletions.contains(&*file.id);
            let resumed_nonce = states.find_nonce(&file.id).filter(|_| may_be_deleted);
            files.push(FilePlan {
                file,
                stored,
                former_documents,
                has_successors: stored.is_some_and(|stored| moves.is_paired(stored)),
                has_links: linked_ids.contains_key(&file.id),
                is_changed: is_file_changed(file, stored_files),
                is_skipped: was_added || has_moved_since_deletion,
                has_moved_since_deletion,
                nonce: resumed_nonce.unwrap_or(new_nonce),
                is_resumed: resumed_nonce.is_some(),
                choice,
                labels,
                refusal,
            });
        }
        for plan in files.iter_mut().filter(|plan| plan.may_store_content()) {
            let equal_files = equal_files.get(&*plan.file.sha256).into_iter().flatten();
            plan.refusal = checker.check_content(plan.file, equal_files, &plan.labels).err();
        }
        Self { files }
    }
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
