//! The check between every plan and the cluster. No I/O.
//!
//! Matching guesses, so a plan can be wrong. This check fails each file whose request would break an
//! [`Invariant`] if a guess were wrong, and names the commands that decide instead. A wrong guess thus
//! costs a duplicate or a refusal. Content is destroyed only by the file at its path, by `--moved-from`
//! or by `--delete`.

use std::collections::{BTreeSet, HashMap, HashSet};

use sealdex_api::EntryDocument;

use super::actions::Action;
use super::differences::Differences;
use super::evidence::{ChangedFile, Presence};
use super::invariants::Invariant;
use super::labels::LabelChoice;
use super::local_file::LocalFile;
use super::lost_directories::LostDirectories;
use super::matching::{Origin, has_other_birth_time, is_named_after};
use super::options::AddOptions;
use super::overlap::{Overlap, get_overlap, is_container};
use super::registry::{quote_path, quote_word};
use super::relations::Relations;
use super::rules::DirectoryPolicy;

const REPLACE_OPTIONS: &str = " --replace --keep-labels";
const MAX_PRINTED_CONTAINERS: usize = 4;

pub(super) struct PlanCheck<'a> {
    pub relations: &'a Relations<'a>,
    pub options: &'a AddOptions,
    pub differences: &'a Differences,
    pub lost_directories: &'a LostDirectories,
    pub may_be_container: &'a dyn Fn(&LocalFile) -> bool,
    /// For each file.
    pub policies: &'a [&'a DirectoryPolicy],
    pub choices: &'a [LabelChoice],
}

/// Returns why the file with this index must not get this action.
type FileCheck<'a> = fn(&PlanCheck<'a>, usize, &Action) -> Option<String>;

impl<'a> PlanCheck<'a> {
    /// Replaces each of `actions` that is not safe by a failure.
    pub fn check_plan(&self, actions: &mut [Action]) {
        // The first failure gives the advice, so those that name another document come first.
        let checks: [(Invariant, FileCheck<'a>); 9] = [
            (Invariant::ContainerMembers, Self::check_container_move),
            (Invariant::ContainerMembers, Self::check_former_containers),
            (Invariant::ContainerMembers, Self::check_overwritten_container),
            (Invariant::LostDirectories, Self::check_lost_directory),
            (Invariant::ContinuedDocuments, Self::check_unread_files),
            (Invariant::ProvenLabels, Self::check_guessed_labels),
            (Invariant::ProvenLabels, Self::check_reused_path),
            (Invariant::ProvenLabels, Self::check_shared_id),
            (Invariant::ProtectedLabels, Self::check_protected_labels),
        ];
        for (index, action) in actions.iter_mut().enumerate() {
            if matches!(action, Action::Put { .. } | Action::Update { .. }) {
                let mut checks = checks.iter().filter(|(invariant, _)| invariant.is_enforced());
                if let Some(reason) = checks.find_map(|(_, check)| check(self, index, action)) {
                    *action = Action::Fail(reason);
                }
            }
        }
        if Invariant::ContinuedDocuments.is_enforced() {
            self.propagate_failures(actions);
        }
    }

    /// Fails each file that needs the path or the content of a document which a failed file may
    /// continue, to a fixed point. That also replaces its own advice,
    /// because a command for one file would not see the other.
    fn propagate_failures(&self, actions: &mut [Action]) {
        let Relations { evidence, matching, .. } = self.relations;
        let failed = (0..actions.len()).filter(|&index| actions[index].is_failure());
        let rejected = self.differences.rejected_files.iter().map(|file| (file, None));
        let mut pending = Vec::from_iter(
            failed.map(|index| (&evidence.files[index].file, Some(index))).chain(rejected),
        );
        let mut causes = HashMap::new();
        while let Some((file, index)) = pending.pop() {
            for entry in self.relations.list_continued_entries(file, index) {
                let Some(occupant) = matching.get_occupant(entry) else { continue };
                let is_paired =
                    index.is_some() && matching.successors.get(&entry) == index.as_ref();
                if !is_paired && self.find_destroyed_entry(occupant).is_none()
                    || causes.contains_key(&occupant)
                    || self.policies[occupant].conflict.is_some()
                {
                    continue;
                }
                let verb = if is_paired { "has" } else { "may have" };
                let mut reason = format!(
                    "its former content {verb} moved to {:?}, which could not be added",
                    file.path
                );
                let has_failed = actions[occupant].is_failure();
                let mut chain =
                    std::iter::successors(index, |file| causes.get(file).copied().flatten());
                let is_cycle = has_failed && chain.any(|file| file == occupant);
                if is_cycle {
                    reason += " before this file; give this one an unused name, and run the command again";
                }
                causes.insert(occupant, index.filter(|_| !is_cycle));
                match &mut actions[occupant] {
                    Action::Refuse { reason: own_reason, .. } => *own_reason = reason,
                    action => *action = Action::Fail(reason),
                }
                pending.extend(
                    (!has_failed).then(|| (&evidence.files[occupant].file, Some(occupant))),
                );
            }
        }
    }

    fn get_file(&self, index: usize) -> &'a LocalFile {
        &self.relations.evidence.files[index].file
    }

    /// Returns the entry whose content is replaced or deleted if the file is stored.
    fn find_destroyed_entry(&self, index: usize) -> Option<usize> {
        let Relations { evidence, matching, .. } = self.relations;
        let own_entry = evidence.files[index].own_entry;
        own_entry.filter(|&own| evidence.entries[own].has_left() && !matching.is_moving(own))
    }

    /// Returns a command for one file. It keeps the decision of `--moved-from`, and stores no member that
    /// this command skips as deleted.
    fn format_command(&self, file: &LocalFile, options: &str) -> String {
        let suffix = match &self.options.moved_from {
            Some(id) if self.options.replace => {
                format!(" --moved-from {}{REPLACE_OPTIONS}", quote_word(id))
            }
            Some(id) => format!(" --moved-from {}", quote_word(id)),
            None if self.options.sync && (self.may_be_container)(file) => " --sync".to_owned(),
            None => String::new(),
        };
        format!("`sealdex add {}{options}{suffix}`", quote_path(&file.path))
    }

    fn format_move_command(&self, index: usize, document: &EntryDocument, options: &str) -> String {
        let Relations { evidence, matching, .. } = self.relations;
        let ChangedFile { file, own_entry } = &evidence.files[index];
        // A container that has moved on must follow its file first.
        let replaces_container = own_entry.is_some_and(|own| {
            is_container(&evidence.entries[own])
                && !matching.successors.contains_key(&own)
                && !self.relations.may_have_moved(own)
        });
        let suffix = if replaces_container { REPLACE_OPTIONS } else { "" };
        let (path, id) = (quote_path(&file.path), quote_word(&document.id));
        format!("`sealdex add {path}{options} --moved-from {id}{suffix}`")
    }

    fn check_lost_directory(&self, index: usize, _: &Action) -> Option<String> {
        let entry = &self.relations.evidence.entries[self.find_destroyed_entry(index)?];
        let file = self.get_file(index);
        let directory = self.lost_directories.find_protecting_directory(entry);
        let directory = directory.filter(|_| !file.has_birth_time(&entry.state))?;
        Some(format!(
            "{directory:?} has lost all its files, so it may not be mounted; mount it, or run {} to \
             replace the document",
            self.format_command(file, "")
        ))
    }

    /// A file that this command has not read may have the content of a document that it would destroy.
    fn check_unread_files(&self, index: usize, _: &Action) -> Option<String> {
        let Relations { evidence, matching, .. } = self.relations;
        let (destroyed, file) = (self.find_destroyed_entry(index)?, self.get_file(index));
        if self.differences.is_incomplete && matching.is_container_recreated(evidence, destroyed) {
            return Some(format!(
                "it has none of the messages of its document, whose file may have moved to a path \
                 that could not be read; make that readable, or run {} to delete them",
                self.format_command(file, "")
            ));
        }
        let origin = self.find_unread_origin(index)?;
        Some(format!(
            "it has the bytes of {:?}, whose path has a file that may be its own former one; add \
             both paths in one command, or run {} to delete its former document",
            origin.id,
            self.format_move_command(index, origin, "")
        ))
    }

    /// Returns the document that moves to the file, if another file has its path and was not read.
    fn find_unread_origin(&self, index: usize) -> Option<&'a EntryDocument> {
        let Relations { evidence, matching, .. } = self.relations;
        let Origin::Moved(origin) = matching.origins[index] else { return None };
        let entry = &evidence.entries[origin];
        let is_unread =
            entry.presence == Presence::Overwritten && matching.get_occupant(origin).is_none();
        entry.document.as_ref().filter(|_| is_unread && self.options.moved_from.is_none())
    }

    /// A container moves only to a file that is known to have its members.
    fn check_container_move(&self, index: usize, _: &Action) -> Option<String> {
        let Relations { evidence, matching, .. } = self.relations;
        let origin = matching.origins[index].get_entry()?;
        let entry = Some(&evidence.entries[origin]).filter(|entry| is_container(entry))?;
        let is_edited = entry.key.content != self.get_file(index).content;
        let is_guess = is_edited && matching.guesses.contains(&index);
        (is_guess || self.find_unread_origin(index).is_some())
            .then(|| self.describe_containers(index, &[origin]))
    }

    /// As another container, a file would lose the labels and the deletions of its members.
    fn check_former_containers(&self, index: usize, action: &Action) -> Option<String> {
        let Relations { evidence, matching, .. } = self.relations;
        let changed = &evidence.files[index];
        let Action::Put { replaced } = action else { return None };
        let is_unchanged =
            replaced.is_some_and(|old| old.sha256.as_ref() == Some(&changed.file.sha256));
        if is_unchanged || self.options.allow_missing_labels {
            return None;
        }
        let versions = self.relations.list_former_entries(changed, self.policies[index].has_rule);
        let compared = evidence.message_overlaps.range((index, 0)..=(index, usize::MAX));
        let mut equal_entries = self.relations.iter_equal_entries(&changed.file);
        let is_copy = equal_entries.any(|(_, entry)| entry.document.is_some() && !entry.has_left());
        let is_edit = self.find_destroyed_entry(index).is_some_and(|own| {
            is_container(&evidence.entries[own])
                && get_overlap(evidence, index, own) != Overlap::Disjoint
        });
        let contained = compared.map(|(&(_, entry), _)| entry).filter(|&entry| {
            let has_vanished = evidence.entries[entry].presence == Presence::Missing;
            !is_edit
                && !is_copy
                && (has_vanished || get_overlap(evidence, index, entry) == Overlap::Complete)
        });
        // A document outside the synchronized directories stays, with its members.
        let original = matching.origins[index].get_entry();
        let is_kept = |entry: usize| {
            let entry_data = &evidence.entries[entry];
            original == Some(entry)
                && entry_data.presence == Presence::Missing
                && !entry_data.is_synchronized
        };
        let is_continued = |entry: usize| match matching.get_occupant(entry) {
            _ if matching.is_moving(entry) => true,
            Some(occupant) => get_overlap(evidence, occupant, entry) == Overlap::Complete,
            None => false,
        };
        let versions = versions.into_iter().map(|(entry, _)| entry);
        let candidates = BTreeSet::from_iter(original.into_iter().chain(versions).chain(contained));
        let containers = Vec::from_iter(candidates.into_iter().filter(|&entry| {
            is_container(&evidence.entries[entry])
                && changed.own_entry != Some(entry)
                && get_overlap(evidence, index, entry) != Overlap::Disjoint
                && !is_kept(entry)
                && !is_continued(entry)
        }));
        (!containers.is_empty()).then(|| self.describe_containers(index, &containers))
    }

    /// A move deletes the container at its target only if none of that one's members are left.
    fn check_overwritten_container(&self, index: usize, action: &Action) -> Option<String> {
        let Relations { evidence, matching, .. } = self.relations;
        let Action::Update { document, overwritten: Some(old), .. } = action else { return None };
        let own_entry = evidence.files[index].own_entry.filter(|_| old.is_container)?;
        if self.options.moved_from.is_some() {
            return (!self.options.replace).then(|| {
                format!(
                    "this would delete the container {:?} with the labels of its members; move that \
                     one first, with --moved-from for the file that it is now, or add --replace \
                     --keep-labels if that file is gone",
                    old.id
                )
            });
        }
        let origin = matching.origins[index].get_entry()?;
        (document.is_container && get_overlap(evidence, index, own_entry) != Overlap::Disjoint)
            .then(|| self.describe_containers(index, &[origin]))
    }

    /// Returns why the file, which may be the container of one of `entries`, needs a decision.
    fn describe_containers(&self, index: usize, entries: &[usize]) -> String {
        let Relations { evidence, matching, .. } = self.relations;
        let ChangedFile { file, own_entry } = &evidence.files[index];
        let store_command = self.format_command(file, " --allow-missing-labels");
        let is_overwritten =
            |entry: &usize| evidence.entries[*entry].presence == Presence::Overwritten;
        let alternative = match own_entry.filter(|&own| !matching.is_moving(own)) {
            Some(_) => format!("{store_command} to keep those of the document at its path instead"),
            None if self.options.sync && entries.iter().any(is_overwritten) => format!(
                "`sealdex add {} --skip` if it is a backup, or {store_command} if it is a new file",
                quote_path(&file.path)
            ),
            None => format!("{store_command} if it is a new file"),
        };
        let containers =
            entries.iter().take(MAX_PRINTED_CONTAINERS).map(|&entry| evidence.get_document(entry));
        let describe = |container: &EntryDocument| {
            (format!("{:?}", container.id), self.format_move_command(index, container, ""))
        };
        let (ids, commands): (Vec<_>, Vec<_>) = containers.map(describe).unzip();
        format!(
            "it may be the container {}, whose members have labels and deletions of their own; run {} \
             to keep those, or {alternative}",
            ids.join(" or "),
            commands.join(" or ")
        )
    }

    /// Labels grant access, so a pair without proof may carry none that the file would otherwise lack.
    fn check_guessed_labels(&self, index: usize, _: &Action) -> Option<String> {
        let Relations { evidence, matching, .. } = self.relations;
        let origin = matching.origins[index].get_entry();
        let origin = origin.filter(|_| matching.guesses.contains(&index))?;
        let (entry, document) = (&evidence.entries[origin], evidence.get_document(origin));
        let ChangedFile { file, own_entry } = &evidence.files[index];
        let own_entry = own_entry.filter(|&own| !matching.is_moving(own));
        let equal_entries = self.relations.iter_equal_entries(file).map(|(_, entry)| entry);
        let originals = equal_entries.filter(|entry| !entry.has_left());
        let originals = Vec::from_iter(originals.filter_map(|entry| entry.document.as_ref()));
        // Any copy inherits these.
        let is_inherited = |label: &String| {
            originals.is_empty()
                && file.get_content_identity() == Some(entry.key.content)
                && entry.protected_labels.iter().any(|own| own.name.as_ref() == Some(label))
        };
        let label = self.choices[index].labels.iter().find(|label| {
            document.keywords.contains(label)
                && !is_inherited(label)
                && !self.policies[index].labels.contains(label)
                && own_entry.is_none_or(|own| !evidence.get_document(own).keywords.contains(label))
                && (originals.is_empty()
                    || originals.iter().any(|original| !original.keywords.contains(label)))
        })?;
        let adjective = if entry.presence == Presence::Missing { "vanished" } else { "former" };
        Some(format!(
            "it may be the {adjective} {:?}, or another file that must not get the label {label}; run \
             {} if it is that file, or else {}",
            document.id,
            self.format_move_command(index, document, ""),
            self.format_command(file, " --allow-missing-labels")
        ))
    }

    /// A file that takes the path of a moved one is its next version only if that one is named like a
    /// backup. The moved file fails too, because the next run could not tell that it has left.
    fn check_reused_path(&self, index: usize, _: &Action) -> Option<String> {
        let Relations { evidence, matching, .. } = self.relations;
        let Origin::Copied(origin) = matching.origins[index] else { return None };
        let occupant =
            matching.get_occupant(origin).filter(|&own| !matching.has_other_origin(own))?;
        let (entry, document) = (&evidence.entries[origin], evidence.get_document(origin));
        let (file, new_file) = (self.get_file(index), self.get_file(occupant));
        let is_copy = has_other_birth_time(file, entry)
            || new_file.has_birth_time(&entry.state) && !file.has_birth_time(&entry.state);
        if is_copy || file.length == 0 || is_named_after(file, new_file) {
            return None;
        }
        // Even if the other file fails now, it will replace the document later.
        let labels = document.keywords.iter().filter(|label| {
            self.options.keeps_labels() && !self.policies[occupant].labels.contains(label)
        });
        let labels = Vec::from_iter(labels);
        let label = labels.first()?;
        let keywords = String::from_iter(
            labels.iter().map(|label| format!(" --keyword={}", quote_word(label))),
        );
        Some(format!(
            "it is the former {:?}, whose path has another file, which must not get the label {label} \
             unless it is the next version; run {}, and then `sealdex add {}{keywords}` if it is",
            document.id,
            self.format_move_command(index, document, ""),
            quote_path(&new_file.path)
        ))
    }

    /// A file changes no label of a document with which it shares only its ID and its bytes.
    fn check_shared_id(&self, index: usize, action: &Action) -> Option<String> {
        let Relations { evidence, matching, .. } = self.relations;
        let Action::Update { document, is_adopted, .. } = action else { return None };
        let changed = &evidence.files[index];
        let is_own =
            changed.own_entry.is_some_and(|own| evidence.get_document(own).id == document.id);
        let source = document.source.as_ref();
        let source =
            source.filter(|_| !is_own && !matches!(matching.origins[index], Origin::Moved(_)))?;
        let labels = &self.choices[index].labels;
        let label = labels.iter().find(|label| !document.keywords.contains(label));
        let label = label.or_else(|| document.keywords.iter().find(|old| !labels.contains(old)))?;
        let move_advice = match is_adopted {
            true => {
                format!(
                    ", or run {} if it is that file",
                    self.format_move_command(index, document, "")
                )
            }
            false => String::new(),
        };
        Some(format!(
            "an equal document with this ID came from {source}, and differs in the label {label}; \
             rename the file{move_advice}"
        ))
    }

    fn check_protected_labels(&self, index: usize, _: &Action) -> Option<String> {
        let Relations { evidence, matching, .. } = self.relations;
        let file = self.get_file(index);
        let choice = Some(&self.choices[index]).filter(|_| !self.options.allow_missing_labels)?;
        // Without its birth time, a command for one file takes it for a copy, which gets no other label.
        let origin = matching.origins[index].get_entry().map(|origin| &evidence.entries[origin]);
        let origin = origin.filter(|entry| {
            entry.presence == Presence::Overwritten && !file.has_birth_time(&entry.state)
        });
        let stored_labels =
            origin.and_then(|entry| entry.document.as_ref()).map(|old| &old.keywords);
        let carried =
            stored_labels.into_iter().flatten().filter(|label| choice.labels.contains(label));
        // The printed command replaces the failed one, so it repeats that one's labels.
        let given = self.options.keywords.iter().filter(|_| !self.options.sync);
        let carried = BTreeSet::from_iter(carried.chain(given)).into_iter();
        let keywords =
            String::from_iter(carried.map(|label| format!(" --keyword={}", quote_word(label))));
        let format_command = |options: &str| match self.find_hidden_move(index) {
            Some(document) => self.format_move_command(index, document, options),
            None => self.format_command(file, &format!("{options}{keywords}")),
        };
        choice.find_refusal(format_command, file)
    }

    /// Returns the document that moves to the file, if a command for one file would not find
    /// that: only its messages identify a mailbox, or the file at the former path has the same birth time.
    fn find_hidden_move(&self, index: usize) -> Option<&'a EntryDocument> {
        let Relations { evidence, matching, .. } = self.relations;
        let Origin::Moved(origin) = matching.origins[index] else { return None };
        let (entry, occupant) = (&evidence.entries[origin], matching.get_occupant(origin));
        let is_hidden = is_container(entry) && entry.key.content != self.get_file(index).content
            || occupant.is_some_and(|own| self.get_file(own).has_birth_time(&entry.state));
        entry.document.as_ref().filter(|_| is_hidden && self.options.moved_from.is_none())
    }
}

/// Tells which documents of vanished files `--delete` must keep.
pub(super) struct DeletionCheck<'a> {
    relations: &'a Relations<'a>,
    differences: &'a Differences,
    /// The entries that a failed file may continue.
    candidates: HashSet<usize>,
}

impl<'a> DeletionCheck<'a> {
    /// Call this after the plan of `relations` has added its failed files to `differences`.
    pub fn new(relations: &'a Relations<'a>, differences: &'a Differences) -> Self {
        let files = relations.evidence.files.iter().enumerate();
        let indexes: HashMap<_, _> =
            files.map(|(index, changed)| (&changed.file.source, index)).collect();
        let mut candidates = HashSet::new();
        for file in &differences.rejected_files {
            candidates.extend(relations.iter_candidates(file));
            let index = indexes.get(&file.source).copied();
            candidates.extend(relations.list_continued_entries(file, index));
        }
        Self { relations, differences, candidates }
    }

    /// Returns why the entry `index`, whose file is missing, must keep its document and its state.
    pub fn check_destruction(&self, index: usize) -> Option<&'static str> {
        let is_protected = !self.relations.evidence.entries[index].protected_labels.is_empty();
        if !Invariant::ContinuedDocuments.is_enforced() {
            None
        } else if self.differences.is_incomplete {
            Some("it may have moved to a path that could not be read")
        } else if self.candidates.contains(&index)
            || self.differences.depends_on_vanished_files && is_protected
        {
            Some("it may be a file that failed")
        } else {
            None
        }
    }
}
