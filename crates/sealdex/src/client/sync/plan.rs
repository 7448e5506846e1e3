//! Turns the action and the labels of each file into requests, and orders them. No I/O.

use std::collections::{BTreeSet, HashMap, HashSet};

use sealdex_api::{
    EntryDocument, EntryKey, EntryOperation, FileState, FileStatus, PathDigest, PutEntry,
    digest_path,
};

use super::actions::{Action, ActionChooser};
use super::differences::{Differences, is_file_expected};
use super::evidence::{KnownEntry, Presence};
use super::invariants::Invariant;
use super::labels::{LabelChoice, LabelChooser, NewFileRequirements, OtherFiles};
use super::listing_depth::update_depth;
use super::local_file::LocalFile;
use super::lost_directories::LostDirectories;
use super::matching::{Origin, index_renames, map_path};
use super::relations::Relations;
use super::report::Outcome;
use super::rules::DirectoryPolicy;
use super::safety::PlanCheck;

/// Outside every drive, so that no listing reads them.
const FORMER_VERSIONS_SOURCE: &str = "former-versions:";
const HIDDEN_DIRECTORY_ERROR: &str = "the labels of its directory are outside the keywords that the \
    caller may access; add it with a key that may read that directory's files";

pub(super) enum Request {
    Upload { id: String, etag: Option<String>, labels: Vec<String>, entry: PutEntry },
    Commit { operations: Vec<EntryOperation>, outcome: Outcome, needs_upload: bool },
    Fail(String),
}

pub(super) struct FilePlan<'a> {
    pub file: &'a LocalFile,
    pub request: Request,
    /// The file that takes over this one's former bytes or its ID. Its request must apply before
    /// this one, or with it.
    pub prerequisite: Option<usize>,
    /// To be applied if `request` fails, unless that is [`Request::Fail`].
    pub failure_record: Option<EntryOperation>,
}

pub(super) struct Plan<'a> {
    pub files: Vec<FilePlan<'a>>,
    /// Applied first.
    pub records: Vec<EntryOperation>,
    /// Whether a file fails because it may be any of the vanished ones.
    pub depends_on_vanished_files: bool,
    pub requirements: NewFileRequirements,
}

pub(super) struct Planner<'a, 'b> {
    pub chooser: ActionChooser<'a>,
    pub differences: &'b Differences,
    pub other_files: OtherFiles<'b>,
    pub lost_directories: &'b LostDirectories,
    pub is_restricted: bool,
    /// Reads the start of a file.
    pub may_be_container: &'b dyn Fn(&LocalFile) -> bool,
}

impl<'a> Planner<'a, '_> {
    /// `policies` has one item for each file, which is `None` if the caller may not access it.
    pub fn build_plan(&self, policies: &[Option<&DirectoryPolicy>]) -> Plan<'a> {
        let ActionChooser { relations, options, protected_labels, .. } = self.chooser;
        let files = &relations.evidence.files;
        let mut actions =
            Vec::from_iter(policies.iter().enumerate().map(|(index, policy)| match policy {
                Some(policy) => self.chooser.choose_action(index, policy),
                None => Action::Fail(HIDDEN_DIRECTORY_ERROR.to_owned()),
            }));
        self.chooser.refuse_copies(&mut actions);
        let empty_policy = DirectoryPolicy::default();
        let policies =
            &Vec::from_iter(policies.iter().map(|policy| policy.unwrap_or(&empty_policy)));
        let Self { differences, other_files, lost_directories, may_be_container, .. } = *self;
        let (choices, requirements) = LabelChooser {
            relations,
            options,
            protected_labels,
            new_directories: &differences.new_directories,
            other_files,
            policies,
            actions: &actions,
        }
        .choose_labels();
        PlanCheck {
            relations,
            options,
            differences,
            lost_directories,
            may_be_container,
            policies,
            choices: &choices,
        }
        .check_plan(&mut actions);
        let depends_on_vanished_files = !options.allow_missing_labels
            && choices.iter().any(|choice| choice.depends_on_vanished_files());
        let (prerequisites, blocked) = self.resolve_ids(&actions);
        let mut records = self.list_copy_permissions();
        records.extend(self.list_former_versions(&actions));
        records.extend(self.list_unmounted_entries(&actions));
        let renamed = index_renames(&relations.matching.renames);
        let plans =
            actions.into_iter().zip(choices).enumerate().map(|(index, (action, choice))| {
                let file = &files[index].file;
                let mut failure_record = self.record_refusal(index, &action, &choice);
                records.extend(failure_record.take_if(|_| action.is_failure()));
                let is_decided =
                    policies[index].vanished_rules.is_empty() || options.allow_missing_labels;
                let flags = (blocked[index], is_decided);
                let request = self.build_request(index, action, choice.labels, flags, &renamed);
                FilePlan { file, request, prerequisite: prerequisites[index], failure_record }
            });
        Plan { files: plans.collect(), records, depends_on_vanished_files, requirements }
    }

    /// Returns the entry that keeps the evidence of `file` if it fails: as a possible version of a deleted
    /// file, or else with the protected labels that it needs.
    fn record_refusal(
        &self,
        index: usize,
        action: &Action,
        choice: &LabelChoice,
    ) -> Option<EntryOperation> {
        let ActionChooser { relations, protected_labels, .. } = self.chooser;
        let file = &relations.evidence.files[index].file;
        let origin = relations.matching.origins[index].get_entry();
        let origin = origin.map(|origin| &relations.evidence.entries[origin]);
        let origin = origin.filter(|entry| entry.key.content == file.content);
        let mut path_entries = relations.evidence.iter_path_entries(file).map(|(_, entry)| entry);
        let recorded =
            path_entries.find(|entry| entry.key.id_hash == 0 && entry.key.content == file.content);
        let (status, mut label_hashes) = match action {
            _ if self.is_restricted || !Invariant::FailureRecords.is_enforced() => return None,
            Action::Refuse { label_hashes, .. } => (FileStatus::Present, label_hashes.clone()),
            // A tombstone must not be retired.
            _ if recorded.is_some_and(KnownEntry::is_tombstone) => return None,
            // A refused move would have added the labels of another file.
            _ => match origin {
                Some(entry) if entry.is_tombstone() => {
                    (FileStatus::Present, entry.label_hashes.clone())
                }
                Some(entry) if entry.protected_labels.is_empty() => return None,
                Some(entry) => (FileStatus::Retired, entry.label_hashes.clone()),
                None => (FileStatus::Retired, choice.list_recorded_hashes(protected_labels)?),
            },
        };
        label_hashes.extend(recorded.iter().flat_map(|entry| &entry.label_hashes));
        let label_hashes = Vec::from_iter(BTreeSet::from_iter(label_hashes));
        // Without a stamp, each synchronization decides again.
        let listing_depth = update_depth(None, &file.state, false);
        let state = FileState { stamp: 0, listing_depth, status, is_refused: true, ..file.state };
        let is_recorded =
            recorded.is_some_and(|old| old.state == state && old.label_hashes == label_hashes);
        let (path, content) = (file.path_digest.clone(), file.content);
        (!is_recorded).then_some(EntryOperation::Skip { path, content, label_hashes, state })
    }

    /// Returns the ID that the document of an update should have.
    fn get_target_id<'b>(&'b self, index: usize, action: &'b Action) -> Option<&'b String> {
        let Action::Update { document, entry, is_adopted: true, .. } = action else { return None };
        let relations = self.chooser.relations;
        let is_renamed = matches!(relations.matching.origins[index], Origin::Moved(_))
            || entry.is_some_and(|entry| entry.state.is_rename_pending);
        Some(&relations.evidence.files[index].file.id)
            .filter(|id| is_renamed && **id != document.id)
    }

    /// Returns each file's prerequisite, and whether its document cannot get its ID yet.
    fn resolve_ids(&self, actions: &[Action]) -> (Vec<Option<usize>>, Vec<bool>) {
        let (evidence, matching) =
            (self.chooser.relations.evidence, self.chooser.relations.matching);
        let mut movers = HashMap::new();
        for (index, action) in actions.iter().enumerate() {
            if let (Action::Update { document, .. }, Some(_)) =
                (action, self.get_target_id(index, action))
            {
                movers.insert(&document.id, index);
            }
        }
        let (mut prerequisites, mut waiters, mut pending) =
            (Vec::new(), HashMap::new(), Vec::new());
        for (index, (action, changed)) in actions.iter().zip(&evidence.files).enumerate() {
            let successor =
                changed.own_entry.and_then(|own| matching.successors.get(&own)).copied();
            let mut prerequisite = successor;
            let mover = movers.get(&changed.file.id).copied();
            if let Action::Put { replaced: None } = action {
                prerequisite = successor.or(mover);
                match mover.filter(|_| prerequisite == mover) {
                    Some(mover) => _ = waiters.insert(mover, index),
                    None => pending
                        .extend(evidence.documents.contains_key(&changed.file.id).then_some(index)),
                }
            } else if let Action::Update { document, overwritten, .. } = action
                && let Some(id) = self.get_target_id(index, action)
            {
                let is_taken = evidence.documents.contains_key(id)
                    && overwritten.is_none_or(|old| old.id != *id);
                if document.is_held || is_taken && (mover.is_none() || successor.or(mover) != mover)
                {
                    pending.push(index);
                } else if let Some(mover) = mover.filter(|_| is_taken) {
                    prerequisite = Some(mover);
                    waiters.insert(mover, index);
                }
            }
            prerequisites.push(prerequisite);
        }
        let mut blocked = vec![false; actions.len()];
        while let Some(index) = pending.pop() {
            blocked[index] = true;
            pending.extend(waiters.remove(&index));
        }
        (prerequisites, blocked)
    }

    /// Unless `is_decided`, the file's directory may be a vanished one, and must stay new.
    fn build_request(
        &self,
        index: usize,
        action: Action,
        labels: Vec<String>,
        (is_blocked, is_decided): (bool, bool),
        renamed_directories: &HashMap<PathDigest, PathDigest>,
    ) -> Request {
        let ActionChooser { relations, options, .. } = self.chooser;
        let changed = &relations.evidence.files[index];
        let file = &changed.file;
        let own_entry = changed.own_entry.map(|own| &relations.evidence.entries[own]);
        let is_confirmed = !self.is_restricted
            && is_decided
            && self.lost_directories.find_directory(&file.path_digest).is_none();
        let recorded =
            own_entry.or(relations.evidence.find_own_tombstone(file).map(|(_, own)| own));
        let listing_depth = update_depth(recorded.map(|own| &own.state), &file.state, is_confirmed);
        let mut state =
            FileState { listing_depth, allows_copies: options.allow_copies, ..file.state };
        let new_id = self.get_target_id(index, &action).filter(|_| !is_blocked).cloned();
        match action {
            Action::Fail(reason) | Action::Refuse { reason, .. } => Request::Fail(reason),
            Action::Put { replaced } => {
                let is_pending =
                    own_entry.is_some_and(|own| own.state.is_rename_pending) && replaced.is_some();
                state.is_rename_pending = is_pending || is_blocked;
                let entry = PutEntry {
                    state,
                    removes: self.list_superseded_keys(file),
                    // `--sync` advises `--moved-from`, so that must keep deleted members deleted too.
                    is_sync: options.sync || options.moved_from.is_some(),
                    allows_missing_labels: options.allow_missing_labels,
                };
                let mut id = replaced.map_or(&file.id, |document| &document.id).clone();
                // A held document keeps this ID until its release.
                if is_blocked {
                    id = format!("{id}~{}", &file.sha256[..8]);
                }
                Request::Upload { id, etag: replaced.map(|old| old.etag.clone()), labels, entry }
            }
            Action::Skip { label_hashes, status, moved_from } => {
                let key =
                    EntryKey { path: file.path_digest.clone(), content: file.content, id_hash: 0 };
                let removal = moved_from.filter(|old| **old != key).cloned();
                let old_entry = relations
                    .iter_equal_entries(file)
                    .find(|(_, old)| Some(&old.key) == moved_from);
                let allows_copies = old_entry.is_some_and(|(_, old)| old.state.allows_copies);
                let state = FileState { status, allows_copies, ..state };
                let skip = EntryOperation::Skip {
                    path: key.path,
                    content: key.content,
                    label_hashes,
                    state,
                };
                let operations =
                    removal.map(|key| EntryOperation::Remove { key }).into_iter().chain([skip]);
                let outcome = Outcome::PreviouslyDeleted;
                Request::Commit { operations: operations.collect(), outcome, needs_upload: false }
            }
            Action::Update { document, entry, is_adopted: false, .. } => {
                let state = entry.map(|entry| entry.state).unwrap_or_default();
                let source = document.source.as_deref().unwrap_or_default();
                let (operation, outcome) = build_update(document, None, source, labels, state);
                Request::Commit {
                    operations: operation.into_iter().collect(),
                    outcome,
                    needs_upload: false,
                }
            }
            Action::Update { document, entry, overwritten, .. } => {
                let needs_upload = entry.is_some_and(|entry| entry.key.content != file.content);
                state.is_rename_pending = is_blocked;
                state.allows_copies |= entry.is_some_and(|entry| entry.state.allows_copies);
                if needs_upload {
                    // After an interruption, its directory must still be new, and so a rename.
                    (state.stamp, state.listing_depth) = (0, update_depth(None, &state, false));
                }
                let (operation, outcome) =
                    build_update(document, new_id, &file.source, labels, state);
                let record = entry.filter(|entry| entry.state != state);
                let record =
                    record.map(|entry| EntryOperation::Record { key: entry.key.clone(), state });
                let mut operations = Vec::from_iter(operation.or(record));
                operations.extend(overwritten.map(|EntryDocument { id, etag, .. }| {
                    EntryOperation::Delete { id: id.clone(), etag: etag.clone() }
                }));
                let keys = self.list_superseded_keys(file).into_iter();
                operations.extend(keys.map(|key| EntryOperation::Remove { key }));
                operations.extend(
                    entry.and_then(|entry| self.mark_former_path(entry, file, renamed_directories)),
                );
                Request::Commit { operations, outcome, needs_upload }
            }
        }
    }

    /// Returns the entries of `file` that say nothing once it has a document. Other files that were
    /// deleted stay so.
    fn list_superseded_keys(&self, file: &LocalFile) -> Vec<EntryKey> {
        let entries =
            self.chooser.relations.evidence.iter_path_entries(file).map(|(_, entry)| entry);
        let options = self.chooser.options;
        let superseded = entries.filter(|entry| {
            let is_decided = match entry.is_tombstone() {
                true => !options.sync && is_file_expected(&entry.state),
                false => options.allow_missing_labels,
            };
            entry.document.is_none()
                && (entry.presence == Presence::Present
                    || entry.state.has_moved
                    || entry.state.is_refused && is_decided)
        });
        let equal_entries = self.chooser.relations.iter_equal_entries(file).map(|(_, entry)| entry);
        let moved = equal_entries.filter(|entry| {
            let has_moved =
                entry.presence == Presence::Missing && file.has_birth_time(&entry.state);
            match entry.is_tombstone() {
                true => !options.sync && (entry.state.is_refused || has_moved),
                false => entry.document.is_none() && entry.state.is_refused && has_moved,
            }
        });
        BTreeSet::from_iter(superseded.chain(moved).map(|entry| entry.key.clone()))
            .into_iter()
            .collect()
    }

    /// Records the protected labels of a moved document at its former path, for the next file there.
    fn mark_former_path(
        &self,
        entry: &KnownEntry,
        file: &LocalFile,
        renamed_directories: &HashMap<PathDigest, PathDigest>,
    ) -> Option<EntryOperation> {
        let Relations { evidence, matching, .. } = self.chooser.relations;
        let index = evidence.entries_by_id[&entry.document.as_ref()?.id];
        let is_refilled = matching
            .get_occupant(index)
            .is_some_and(|occupant| matching.origins[occupant].get_entry().is_some());
        let is_needed = entry.has_left() && !is_refilled && !entry.protected_labels.is_empty();
        let path = match map_path(renamed_directories, &entry.path) {
            Some(path) if path == file.path_digest => return None,
            path => path.unwrap_or_else(|| entry.key.path.clone()),
        };
        (is_needed && !self.is_restricted).then(|| retire_labels(entry, path))
    }

    /// Records the labels of the bytes that uploads replace, for a copy of them that appears later.
    fn list_former_versions(&self, actions: &[Action]) -> Vec<EntryOperation> {
        let evidence = self.chooser.relations.evidence;
        let replaced = actions.iter().zip(&evidence.files).filter_map(|(action, changed)| {
            let Action::Put { replaced: Some(document) } = action else { return None };
            let entry = &evidence.entries[*evidence.entries_by_id.get(&document.id)?];
            let is_lost =
                entry.key.content != changed.file.content && !entry.label_hashes.is_empty();
            (is_lost && !self.is_restricted).then_some(entry)
        });
        // Of several with the same bytes, the last one stays.
        let mut replaced = Vec::from_iter(replaced);
        replaced.sort_by_key(|entry| entry.protected_labels.len());
        let by_content: HashMap<_, _> =
            replaced.into_iter().map(|entry| (entry.key.content, entry)).collect();
        by_content
            .into_values()
            .map(|entry| retire_labels(entry, digest_path(FORMER_VERSIONS_SOURCE)))
            .collect()
    }

    /// Marks the documents that a lost directory keeps from being replaced, so that later runs keep them too.
    fn list_unmounted_entries(&self, actions: &[Action]) -> Vec<EntryOperation> {
        let evidence = self.chooser.relations.evidence;
        let failed = actions.iter().zip(&evidence.files).filter(|(action, _)| action.is_failure());
        let entries = failed.filter_map(|(_, changed)| Some(&evidence.entries[changed.own_entry?]));
        let unmounted = entries.filter(|entry| {
            entry.has_left()
                && is_file_expected(&entry.state)
                && self.lost_directories.find_protecting_directory(entry).is_some()
        });
        let mark_entry = |entry: &KnownEntry| EntryOperation::Record {
            key: entry.key.clone(),
            state: FileState { status: FileStatus::Gone, ..entry.state },
        };
        unmounted.map(mark_entry).collect()
    }

    /// For `--allow-copies`, marks the tombstones with the files' bytes.
    fn list_copy_permissions(&self) -> Vec<EntryOperation> {
        let ActionChooser { relations, options, .. } = self.chooser;
        let files = relations.evidence.files.iter().filter(|_| options.allow_copies);
        let entries = files.flat_map(|changed| relations.iter_equal_entries(&changed.file));
        let tombstones =
            entries.filter(|(_, entry)| entry.is_tombstone() && !entry.key.path.is_empty());
        let tombstones: HashMap<_, _> = tombstones.collect();
        let mark_entry = |entry: &KnownEntry| EntryOperation::Record {
            key: entry.key.clone(),
            state: FileState { allows_copies: true, ..entry.state },
        };
        tombstones.into_values().map(mark_entry).collect()
    }
}

/// Keeps the labels and the bytes of `entry` on record under `path`.
fn retire_labels(entry: &KnownEntry, path: PathDigest) -> EntryOperation {
    let state = FileState { status: FileStatus::Retired, has_moved: true, ..FileState::default() };
    let (content, label_hashes) = (entry.key.content, entry.label_hashes.clone());
    EntryOperation::Skip { path, content, label_hashes, state }
}

/// Returns no operation if `document` would stay as it is.
fn build_update(
    document: &EntryDocument,
    new_id: Option<String>,
    source: &str,
    labels: Vec<String>,
    state: FileState,
) -> (Option<EntryOperation>, Outcome) {
    let outcome = if new_id.is_some() || document.source.as_deref() != Some(source) {
        Outcome::Moved { old_id: document.id.clone(), labels: labels.clone() }
    } else if HashSet::<_>::from_iter(&labels) != HashSet::from_iter(&document.keywords) {
        Outcome::Relabeled { labels: labels.clone() }
    } else {
        return (None, Outcome::Unchanged);
    };
    let (id, etag) = (document.id.clone(), document.etag.clone());
    let (new_id, source) = (new_id.unwrap_or_else(|| id.clone()), source.to_owned());
    (Some(EntryOperation::Move { id, etag, new_id, source, keywords: labels, state }), outcome)
}
