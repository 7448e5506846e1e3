//! Refuses the labels that would leave a file outside a wall or a hold.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{Hash, Hasher};

use sealdex_api::{
    DirectoryRule, DocumentResponse, get_source_directory, is_label_replaced,
    iter_source_directories,
};

use super::added_files::{
    IdentitySet, Origin, RecordedLabels, build_host_name_identity, get_file_name, hash_source,
    list_name_identities,
};
use super::evidence::Evidence;
use super::file_states::build_inode_identity;
use super::input::{Input, InputFile};
use super::moves::{Moves, count_common_suffix};
use super::options::AddOptions;
use super::sources::is_source_missing;
use super::stored::{StoredFile, StoredFiles, is_file_changed};

/// The error is the reason for the refusal.
type CheckResult = Result<(), String>;

const FORMER_DOCUMENT_UNKNOWN: &str =
    "its former document is deleted or hidden, and may have had a walled or held label";
const DIRECTORY_LABEL_MISSING: &str =
    "it would lack a walled or held label that all former documents of its nearest directory had";
const RECORDED_LABEL_MISSING: &str =
    "it would lack a walled or held label that a document with its path or its bytes had";

/// What one file of this command tells about the others with its bytes. Equality ignores `id`.
pub(super) struct EqualFile<'a> {
    id: &'a str,
    labels: Vec<String>,
    /// Whether its path needs a label that it lacks.
    is_refused: bool,
}

impl<'a> EqualFile<'a> {
    pub fn new(file: &'a InputFile, labels: &[String], is_refused: bool) -> Self {
        Self { id: &file.id, labels: labels.to_vec(), is_refused }
    }
}

impl PartialEq for EqualFile<'_> {
    fn eq(&self, other: &Self) -> bool {
        (&self.labels, self.is_refused) == (&other.labels, other.is_refused)
    }
}

impl Eq for EqualFile<'_> {}

impl Hash for EqualFile<'_> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.labels.hash(hasher);
    }
}

/// How a document's bytes relate to the files of this command.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ContentState {
    /// Its own file still has them.
    Unchanged,
    /// They have moved to a file that inherits its labels.
    Paired,
    /// Its own file no longer has them, and no file inherits its labels.
    Unpaired,
}

/// The documents of the vanished files that have one label.
#[derive(Default)]
struct MissingFiles<'a> {
    /// One for each file name.
    by_name: HashMap<&'a str, &'a DocumentResponse>,
    /// One for each set of labels that have the name of that label.
    by_labels: BTreeMap<Vec<&'a String>, &'a DocumentResponse>,
}

impl<'a> MissingFiles<'a> {
    fn add_file(&mut self, label: &str, file: &'a StoredFile) {
        let document = &file.document;
        self.by_name.insert(get_file_name(file.get_source()), document);
        let has_same_name = |other: &&String| other.split(':').next() == label.split(':').next();
        self.by_labels.insert(document.keywords.iter().filter(has_same_name).collect(), document);
    }

    /// A file of another client is no rename, unless its name says so.
    fn find_former(&self, label: &str, name: &str, labels: &[String]) -> Option<&str> {
        let may_be_former =
            |document: &&&DocumentResponse| !is_label_replaced(label, &document.keywords, labels);
        Some(&self.by_name.get(name).or_else(|| self.by_labels.values().find(may_be_former))?.id)
    }
}

pub(super) struct LabelChecker<'a> {
    options: &'a AddOptions,
    evidence: &'a Evidence<'a>,
    moves: &'a Moves<'a>,
    stored_files: &'a StoredFiles<'a>,
    /// The sources of the directories that are being added, in each spelling.
    roots: HashSet<&'a str>,
    /// `stored_files`, by the [`hash_source`] of each spelling of their sources.
    listed_sources: HashMap<u32, &'a StoredFile<'a>>,
    /// For each SHA-256, one ID for each state and set of labels.
    documents_by_content: HashMap<&'a str, BTreeMap<(ContentState, &'a [String]), &'a str>>,
    /// For each directory, the labels of all stored files directly in it.
    sibling_labels: HashMap<&'a str, Vec<&'a String>>,
    /// The vanished files that have each protected label, by the prefix of the sources that they
    /// apply to. It is empty, unless they only came from the target of a link.
    vanished_files: HashMap<(&'a String, &'a str), MissingFiles<'a>>,
    /// The result of [`Self::list_outside_origins`] for each changed file, by its ID.
    outside_origins: HashMap<&'a str, Vec<&'a DocumentResponse>>,
    /// The SHA-256 of each file of this command.
    input_contents: HashSet<&'a str>,
    /// The names of the files in `roots` that have vanished and have no listed document.
    vanished_names: IdentitySet,
    /// The bytes of the files, anywhere, whose documents were not found.
    unknown_contents: IdentitySet,
    /// The names of such files that are not in the input.
    unknown_names: IdentitySet,
    /// For each directory with a file that was added, the protected labels that were recorded for
    /// all such files under it. `None` if one of them has a listed document.
    directory_history: HashMap<&'a str, Option<RecordedLabels>>,
}

impl<'a> LabelChecker<'a> {
    pub fn new(
        options: &'a AddOptions,
        input: &'a Input,
        stored_files: &'a StoredFiles<'a>,
        moves: &'a Moves<'a>,
        evidence: &'a Evidence<'a>,
    ) -> Self {
        let Evidence { history, label_history, protected_labels, outside_documents, .. } = evidence;
        let mut documents_by_content = HashMap::<_, BTreeMap<_, _>>::new();
        let mut sibling_labels = HashMap::<_, Vec<_>>::new();
        let mut vanished_files = HashMap::<_, MissingFiles>::new();
        let mut directory_history = HashMap::new();
        for file in stored_files.values() {
            let DocumentResponse { id, keywords, .. } = &file.document;
            if file.directory.is_some() {
                let common = sibling_labels.entry(get_source_directory(&file.input_source));
                common
                    .or_insert_with(|| keywords.iter().collect())
                    .retain(|label| keywords.contains(*label));
                let parents = iter_source_directories(&file.input_source);
                directory_history.extend(parents.map(|parent| (parent, None)));
            }
            if let Some(sha256) = file.get_content_identity() {
                let state = match (file.is_outdated(), moves.is_paired(file)) {
                    (false, _) => ContentState::Unchanged,
                    (true, true) => ContentState::Paired,
                    (true, false) => ContentState::Unpaired,
                };
                documents_by_content.entry(sha256).or_default().insert((state, &**keywords), &**id);
            }
            for label in keywords.iter().filter(|label| protected_labels.contains(*label)) {
                if file.has_vanished {
                    let link = file.directory.filter(|_| !file.is_from_given_directory);
                    let prefix = link.map_or("", |link| &link.input_source);
                    vanished_files.entry((label, prefix)).or_default().add_file(label, file);
                }
            }
        }
        let roots = input.list_scanned_sources();
        let sources = input.files.iter().flat_map(InputFile::iter_sources);
        let scanned = input.list_scanned_tree();
        for file in &input.files {
            let Some(source) = file.iter_sources().find(|source| history.has_source(source)) else {
                continue;
            };
            let recorded = label_history.get_labels(source);
            for parent in
                iter_source_directories(&file.source).filter(|path| scanned.contains(path))
            {
                let common = directory_history.entry(parent).or_insert(Some(recorded.clone()));
                common.iter_mut().for_each(|common| common.retain_common(&recorded));
            }
        }
        let scanned: HashSet<_> = scanned.into_iter().map(hash_source).collect();
        let existing: HashSet<_> = sources.map(hash_source).collect();
        let listed_sources: HashMap<_, _> = stored_files
            .values()
            .flat_map(|file| file.iter_sources().map(move |source| (hash_source(source), file)))
            .collect();
        let is_listed = |origin: &Origin| listed_sources.contains_key(&origin.source);
        let is_unknown =
            |origin: &Origin| !is_listed(origin) && !outside_documents.contains_key(&origin.source);
        let is_absent = |origin: &Origin| !existing.contains(&origin.source);
        let mut checker = Self {
            outside_origins: HashMap::new(),
            vanished_names: history.select_origins(|origin| {
                scanned.contains(&origin.directory) && !is_listed(&origin) && is_absent(&origin)
            }),
            unknown_contents: history.select_origins(|origin| is_unknown(&origin)),
            unknown_names: history
                .select_origins(|origin| is_unknown(&origin) && is_absent(&origin)),
            input_contents: input
                .files
                .iter()
                .filter_map(InputFile::get_content_identity)
                .collect(),
            options,
            evidence,
            moves,
            stored_files,
            roots,
            listed_sources,
            documents_by_content,
            sibling_labels,
            vanished_files,
            directory_history,
        };
        let files = input.files.iter().filter(|_| !outside_documents.is_empty());
        for file in files.filter(|file| is_file_changed(file, stored_files)) {
            let origins = checker.list_outside_origins(file);
            checker.outside_origins.insert(&file.id, origins);
        }
        checker
    }

    fn is_enabled(&self) -> bool {
        !self.options.allow_missing_labels && self.evidence.has_protected_labels
    }

    /// Fails if `labels` lacks a walled or held label that the path of `file` needs. Its ID has the
    /// document `stored`, and `other_ids` have its source.
    pub fn check_path(
        &self,
        file: &InputFile,
        stored: Option<&StoredFile>,
        other_ids: &[&StoredFile],
        labels: &[String],
    ) -> CheckResult {
        if !self.is_enabled() {
            return Ok(());
        }
        if stored.is_none() || self.options.replace {
            self.check_directory(file, labels)?;
        }
        if stored.is_none_or(|stored| stored.is_outdated() || !file.has_source(stored.get_source()))
        {
            for other in other_ids {
                let evidence = format!("its other document {:?} has", other.document.id);
                self.require_labels(&other.document.keywords, labels, &evidence)?;
            }
        }
        match stored {
            None => {
                self.check_vanished_files(file, labels)?;
                self.check_history(file, labels)?;
                self.check_common_labels(file, labels)?;
            }
            Some(stored) if self.options.replace && !file.has_source(stored.get_source()) => {
                self.check_vanished_files(file, labels)?;
            }
            Some(_) => {}
        }
        match is_file_changed(file, self.stored_files) {
            true => self.check_inode(file, labels),
            false => Ok(()),
        }
    }

    /// Applies the nearest recorded directory of `file`, unless a nearer one has listed documents.
    fn check_common_labels(&self, file: &InputFile, labels: &[String]) -> CheckResult {
        let has_no_document =
            |directory: &&str| !matches!(self.directory_history.get(directory), Some(None));
        let common = iter_source_directories(&file.source)
            .take_while(has_no_document)
            .find_map(|directory| self.evidence.common_labels.find_protected_labels(directory));
        match common.is_some_and(|common| common.has_missing_label(labels)) {
            true => refuse_with_cause(DIRECTORY_LABEL_MISSING),
            false => Ok(()),
        }
    }

    /// The inode identifies a file that was both moved and edited. Nobody can guess its hash without
    /// the file, so this also applies to a caller from whom the former document is hidden.
    fn check_inode(&self, file: &InputFile, labels: &[String]) -> CheckResult {
        let Evidence { history, label_history, .. } = self.evidence;
        let Some(inode) = file.inode_hash.map(build_inode_identity) else { return Ok(()) };
        let origins = HashSet::<_>::from_iter(history.iter_origins(&inode).map(|old| old.source));
        // Otherwise its path or its bytes lead to its former document.
        if !self.moves.get_former_documents(file).is_empty()
            || file.iter_sources().any(|source| origins.contains(&hash_source(source)))
            || !origins.is_empty()
                && file.get_content_identity().is_some_and(|sha256| {
                    history.iter_origins(sha256).any(|old| origins.contains(&old.source))
                })
        {
            return Ok(());
        }
        let listed = origins.iter().filter_map(|source| self.listed_sources.get(source));
        let listed = listed.map(|stored| &stored.document);
        let documents = Vec::from_iter(listed.chain(self.iter_outside_documents(&inode)));
        for DocumentResponse { id, keywords, .. } in &documents {
            self.require_labels(keywords, labels, &format!("it had as {id:?}"))?;
        }
        if !documents.is_empty() {
            Ok(())
        } else if !label_history.get_labels(&inode).is_subset(labels) {
            refuse_with_cause("it would lack a walled or held label that it had at another path")
        } else if !origins.is_empty() && self.is_unprotected(labels) {
            refuse_with_cause(
                "it was added at another path, whose document is deleted, hidden or outside the \
                 given directories, and may have had a walled or held label",
            )
        } else {
            Ok(())
        }
    }

    fn check_directory(&self, file: &InputFile, labels: &[String]) -> CheckResult {
        let Evidence { directories, protected_labels, .. } = self.evidence;
        let siblings = self.sibling_labels.get(get_source_directory(&file.source));
        let siblings = siblings.into_iter().flatten().copied();
        let mut required = file
            .iter_directories()
            .flat_map(|directory| &directories[directory])
            .flat_map(|directory| &directory.required)
            .chain(siblings.filter(|label| protected_labels.contains(*label)));
        match required.find(|label| !labels.contains(label)) {
            Some(label) => {
                refuse_file(label, "every stored file of its nearest stored directory has")
            }
            None => Ok(()),
        }
    }

    /// A file with new bytes may be an edited version of any vanished file.
    fn check_vanished_files(&self, file: &InputFile, labels: &[String]) -> CheckResult {
        let has_moved = !self.moves.get_former_documents(file).is_empty();
        for ((label, prefix), files) in &self.vanished_files {
            if !has_moved
                && file.source.starts_with(prefix)
                && !labels.contains(label)
                && let Some(id) = files.find_former(label, get_file_name(&file.source), labels)
            {
                return refuse_file(label, &format!("the vanished file {id:?} had"));
            }
        }
        for DirectoryRule { directory, keywords, .. } in &self.evidence.vanished_rules {
            let evidence = format!("the rule of the vanished directory {directory:?} gives");
            self.require_labels_or_replacements(keywords, labels, &evidence)?;
        }
        Ok(())
    }

    /// The path and the name of a file identify a deleted, hidden or unlisted former document.
    fn check_history(&self, file: &InputFile, labels: &[String]) -> CheckResult {
        let Evidence { history, label_history, .. } = self.evidence;
        let names =
            file.iter_sources().flat_map(|source| list_name_identities(&self.roots, source));
        let mut names =
            Vec::from_iter(names.filter(|name| self.vanished_names.contains_identity(name)));
        let has_vanished_name = !names.is_empty();
        let host_name = build_host_name_identity(&file.source);
        // The bytes of a moved file tell which document was its own.
        if self.moves.get_former_documents(file).is_empty()
            && self.get_outside_origins(file).is_empty()
        {
            for document in self.iter_outside_documents(&host_name) {
                let has_moved = document
                    .sha256
                    .as_deref()
                    .is_some_and(|hash| self.input_contents.contains(hash));
                if !has_moved && document.source.as_deref().is_some_and(is_source_missing) {
                    let evidence = format!("the vanished file {:?} had", document.id);
                    self.require_labels(&document.keywords, labels, &evidence)?;
                }
            }
            names.extend(Some(host_name).filter(|name| self.unknown_names.contains_identity(name)));
        }
        let former_documents = iter_source_directories(&file.source)
            .find_map(|parent| self.directory_history.get(parent))
            .and_then(Option::as_ref);
        let is_listed = |source| self.listed_sources.contains_key(&hash_source(source));
        let mut sources = file.iter_sources();
        let was_added = sources.clone().any(|source| history.has_source(source));
        refuse_with_cause(
            if sources
                .clone()
                .any(|source| label_history.get_labels(source).has_missing_label(labels))
            {
                RECORDED_LABEL_MISSING
            } else if names.iter().any(|name| label_history.has_missing_label_name(name, labels)) {
                "it would lack a walled or held label that a vanished file with its file name had"
            } else if former_documents.is_some_and(|common| common.has_missing_label(labels)) {
                DIRECTORY_LABEL_MISSING
            } else if !self.is_unprotected(labels) {
                return Ok(());
            } else if was_added && !sources.any(is_listed) || labels.is_empty() && has_vanished_name
            {
                FORMER_DOCUMENT_UNKNOWN
            } else if former_documents.is_some() {
                "all documents of its nearest directory are deleted or hidden, and may have had a walled or held label"
            } else {
                return Ok(());
            },
        )
    }

    /// Fails if `labels` lacks a walled or held label of another file or document that has or had
    /// the bytes of `file`. A copy may replace such a label with one of the same name, as a form in
    /// two clients' directories does. A moved file may not.
    pub fn check_content<'b>(
        &self,
        file: &InputFile,
        equal_files: impl Iterator<Item = &'b EqualFile<'b>> + Clone,
        labels: &[String],
    ) -> CheckResult {
        let Some(sha256) = file.get_content_identity().filter(|_| self.is_enabled()) else {
            return Ok(());
        };
        let former_documents = self.moves.get_former_documents(file);
        for DocumentResponse { id, keywords, .. } in
            former_documents.iter().map(|old| &old.document)
        {
            self.require_labels(keywords, labels, &format!("the vanished file {id:?} had"))?;
        }
        let documents = || self.documents_by_content.get(sha256).into_iter().flatten();
        // Equal files that move together keep their own labels.
        let paired = documents().filter(|((state, _), _)| *state == ContentState::Paired);
        let paired_labels = paired.flat_map(|((_, keywords), _)| *keywords);
        let mut present = Vec::from_iter(labels.iter().chain(paired_labels).cloned());
        let mut is_copy = false;
        for (&(state, keywords), id) in documents() {
            let evidence = format!("the identical file {id:?} has");
            match state {
                ContentState::Unchanged => {
                    is_copy = true;
                    self.require_labels_or_replacements(keywords, labels, &evidence)?;
                }
                ContentState::Paired => {}
                ContentState::Unpaired => self.require_labels(keywords, &present, &evidence)?,
            }
        }
        let origins = self.get_outside_origins(file);
        for document in self.iter_outside_documents(sha256) {
            let evidence = format!("the identical file {:?} has", document.id);
            if document.source.as_deref().is_some_and(is_source_missing) {
                let is_successor = |other: &EqualFile| {
                    self.require_labels(&document.keywords, &other.labels, "").is_ok()
                };
                if !origins.is_empty()
                    && origins.iter().all(|origin| origin.id != document.id)
                    && equal_files.clone().any(is_successor)
                {
                    present.extend_from_slice(&document.keywords);
                } else {
                    self.require_labels(&document.keywords, labels, &evidence)?;
                }
            } else if document.sha256.as_deref() == Some(sha256) {
                is_copy = true;
                self.require_labels_or_replacements(&document.keywords, labels, &evidence)?;
            }
        }
        for other in equal_files.filter(|other| other.labels != labels || other.is_refused) {
            is_copy |= other.labels.iter().any(|label| self.is_protected(label));
            let evidence = format!("the identical file {:?} gets", other.id);
            self.require_labels_or_replacements(&other.labels, &present, &evidence)?;
            if other.is_refused && former_documents.is_empty() && self.is_unprotected(labels) {
                let id = other.id;
                return refuse_with_cause(&format!(
                    "the identical file {id:?} may need a walled or held label"
                ));
            }
        }
        let recorded = self.evidence.label_history.get_labels(sha256);
        if recorded.has_missing_label(&present) || !is_copy && !recorded.is_subset(&present) {
            return refuse_with_cause(RECORDED_LABEL_MISSING);
        }
        let is_stored = is_copy || !former_documents.is_empty();
        if self.is_unprotected(labels)
            && !is_stored
            && self.unknown_contents.contains_identity(sha256)
        {
            return refuse_with_cause(
                "a file with its bytes was added before, whose document is deleted, hidden or outside \
                 the given directories, and may have had a walled or held label",
            );
        }
        Ok(())
    }

    fn get_outside_origins(&self, file: &InputFile) -> &[&'a DocumentResponse] {
        self.outside_origins.get(&*file.id).map_or(&[], Vec::as_slice)
    }

    /// Returns the documents outside the given directories that `file` has moved from: among those
    /// with its bytes and a missing file, the ones with the longest common end of the path.
    fn list_outside_origins(&self, file: &InputFile) -> Vec<&'a DocumentResponse> {
        let Some(sha256) = file.get_content_identity() else { return Vec::new() };
        let mut by_similarity = BTreeMap::<_, Vec<_>>::new();
        for document in self.iter_outside_documents(sha256) {
            if let Some(source) = &document.source
                && document.sha256.as_deref() == Some(sha256)
                && is_source_missing(source)
            {
                let similarity = count_common_suffix(source, &file.source);
                by_similarity.entry(similarity).or_default().push(document);
            }
        }
        by_similarity.into_values().next_back().unwrap_or_default()
    }

    /// Iterates over the documents of the origins of `identity` that are not in `stored_files`.
    fn iter_outside_documents(&self, identity: &str) -> impl Iterator<Item = &'a DocumentResponse> {
        let Evidence { history, outside_documents, .. } = self.evidence;
        let origins = history.iter_origins(identity);
        let documents =
            origins.filter_map(|origin| outside_documents.get(&origin.source)).flatten();
        documents.filter(|document| !self.stored_files.contains_key(&document.id))
    }

    fn is_protected(&self, label: &String) -> bool {
        self.evidence.protected_labels.contains(label)
    }

    /// A label that was given after the last `add` is not recorded, so a file whose former document
    /// is unknown needs some decision about its labels.
    fn is_unprotected(&self, labels: &[String]) -> bool {
        self.options.keywords.is_empty() && !labels.iter().any(|label| self.is_protected(label))
    }

    fn require_labels(
        &self,
        required: &[String],
        labels: &[String],
        evidence: &str,
    ) -> CheckResult {
        let missing =
            required.iter().find(|label| !labels.contains(label) && self.is_protected(label));
        missing.map_or(Ok(()), |label| refuse_file(label, evidence))
    }

    fn require_labels_or_replacements(
        &self,
        required: &[String],
        labels: &[String],
        evidence: &str,
    ) -> CheckResult {
        let unreplaced =
            required.iter().filter(|label| !is_label_replaced(label, required, labels));
        self.require_labels(&Vec::from_iter(unreplaced.cloned()), labels, evidence)
    }
}

pub(super) fn refuse_file(label: &str, evidence: &str) -> CheckResult {
    let label = shell_words::quote(label);
    Err(format!(
        "it would lack the walled or held label {label}, which {evidence}; add the file or its \
         directory with --keyword {label}, or with --allow-missing-labels if that does not apply"
    ))
}

fn refuse_with_cause(cause: &str) -> CheckResult {
    Err(format!(
        "{cause}; add the file with --keyword for each such label, or with \
         --allow-missing-labels if none applies"
    ))
}
