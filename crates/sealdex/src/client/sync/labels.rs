//! Chooses the labels of each stored file, and fails one that would lack a protected label. No I/O.
//!
//! A label is *protected* if a wall denies it or a hold selects it. Labels also grant access, so a
//! file inherits only through its path or its bytes. Any weaker evidence makes it fail instead.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use sealdex_api::{
    ContentDigest, DirectoryRule, EntryDocument, LABEL_MARKER, PathDigest, ProtectedLabel,
    decode_day_hash, has_label_hash, hash_label, hash_labels, is_label_replaced,
};
use sealdex_text::DocumentDate;

use super::actions::Action;
use super::evidence::{KnownEntry, Presence};
use super::local_file::LocalFile;
use super::matching::Origin;
use super::new_directories::NewDirectories;
use super::options::AddOptions;
use super::registry::{quote_path, quote_word};
use super::relations::Relations;
use super::rules::{DirectoryPolicy, extend_labels};

const VANISHED_FILE_EVIDENCE: &str = "a vanished file has, and no rule covers this directory";
const EQUAL_FILE_EVIDENCE: &str = "an identical file needs";
const MAX_PRINTED_FORMER_FILES: usize = 4;

/// The labels of one file, and those that it must not lack.
#[derive(Default)]
pub(super) struct LabelChoice {
    pub labels: Vec<String>,
    /// Each with a clause that says where it was seen.
    requirements: Vec<(ProtectedLabel, String)>,
    /// The vanished files with protected labels of which it may be an edited version.
    former_files: Vec<FormerFile>,
    /// Like `requirements`, but a rule for its directory lifts them, so no failure records them.
    rule_requirements: Vec<(ProtectedLabel, String)>,
    /// A rule that gives one of those, and whose directory has vanished.
    vanished_rule_id: Option<String>,
}

struct FormerFile {
    id: String,
    protected_labels: Vec<ProtectedLabel>,
    /// The options of `sealdex add` that give the file all labels of the document `id`, unless it can move.
    keyword_options: Option<String>,
}

impl LabelChoice {
    fn require_labels(&mut self, labels: impl IntoIterator<Item = ProtectedLabel>, evidence: &str) {
        self.requirements.extend(labels.into_iter().map(|label| (label, evidence.to_owned())));
    }

    fn iter_missing(&self) -> impl Iterator<Item = &(ProtectedLabel, String)> {
        let requirements = self.requirements.iter().chain(&self.rule_requirements);
        requirements.filter(|(label, _)| !has_label(&self.labels, label))
    }

    /// Returns the hashes that the record of the file's failure needs, if it has or needs a protected label.
    pub fn list_recorded_hashes(&self, protected_labels: &HashSet<String>) -> Option<Vec<u64>> {
        // The identical file has its own record.
        let required = self.requirements.iter().filter(|(label, evidence)| {
            label.hash != LABEL_MARKER && evidence != EQUAL_FILE_EVIDENCE
        });
        let hashes = Vec::from_iter(required.map(|(label, _)| label.hash));
        let is_protected =
            !hashes.is_empty() || self.labels.iter().any(|label| protected_labels.contains(label));
        is_protected.then(|| [hashes, hash_labels(&self.labels)].concat())
    }

    /// Whether the file fails because some unrelated file has vanished.
    pub fn depends_on_vanished_files(&self) -> bool {
        self.iter_missing().any(|(_, evidence)| evidence == VANISHED_FILE_EVIDENCE)
    }

    /// `format_command` returns the command that adds `file` with some options.
    pub fn find_refusal(
        &self,
        format_command: impl Fn(&str) -> String,
        file: &LocalFile,
    ) -> Option<String> {
        // The identical file may be this one, so any other evidence comes first.
        let (first, evidence) =
            self.iter_missing().min_by_key(|(_, evidence)| evidence == EQUAL_FILE_EVIDENCE)?;
        let quote_label = |label: &ProtectedLabel| {
            label.name.as_ref().map_or("LABEL".into(), |name| shell_words::quote(name).into_owned())
        };
        let keywords =
            BTreeSet::from_iter(self.iter_missing().map(|(label, _)| quote_label(label)));
        let options = String::from_iter(keywords.iter().map(|label| format!(" --keyword {label}")));
        let (label, path) = (quote_label(first), quote_path(&file.path));
        let former_files = self.former_files.iter().filter(|former| {
            former.protected_labels.iter().any(|label| !has_label(&self.labels, label))
        });
        let former_commands = String::from_iter(former_files.take(MAX_PRINTED_FORMER_FILES).map(
            |FormerFile { id, keyword_options, .. }| {
                let command = match keyword_options {
                    Some(options) => format_command(options),
                    None => format!("`sealdex add {path} --moved-from {}`", quote_word(id)),
                };
                format!("{command} if it is an edited version of {id:?}, or else ")
            },
        ));
        let mut hint = String::new();
        if former_commands.is_empty() && self.depends_on_vanished_files() {
            hint += "; if it is a vanished file, pass --moved-from ID instead, which keeps all its labels";
        }
        if let Some(id) = &self.vanished_rule_id {
            hint += &format!(
                "; if the directory of the rule {id} was removed, an admin runs `sealdex rule remove {id}`"
            );
        }
        Some(format!(
            "it would lack the walled or held label {label}, which {evidence}; run \
             {former_commands}{}, or {} if that does not apply{hint}",
            format_command(&options),
            format_command(" --allow-missing-labels")
        ))
    }
}

/// What the moved, copied and vanished files require of the new files that have no equal entry.
#[derive(Clone, Default)]
pub(super) struct NewFileRequirements {
    /// By new directory, the labels that the files have in common that were moved or copied there.
    common_labels: HashMap<PathDigest, Vec<String>>,
    /// The protected labels of the vanished files, by their hashes.
    vanished_labels: BTreeMap<u64, ProtectedLabel>,
}

/// What the files of a listing that are in other plans contribute to this one.
#[derive(Clone, Copy)]
pub(super) struct OtherFiles<'a> {
    /// Their numbers, by new directory.
    pub file_counts: &'a HashMap<PathDigest, usize>,
    pub requirements: &'a NewFileRequirements,
}

pub(super) struct LabelChooser<'a> {
    pub relations: &'a Relations<'a>,
    pub options: &'a AddOptions,
    pub protected_labels: &'a HashSet<String>,
    pub new_directories: &'a NewDirectories,
    pub other_files: OtherFiles<'a>,
    /// For each file.
    pub policies: &'a [&'a DirectoryPolicy],
    pub actions: &'a [Action<'a>],
}

/// Protected labels, by the hashes of all labels of the file that has or needs them.
type LabelsByHolder = BTreeMap<Vec<u64>, Vec<ProtectedLabel>>;

impl LabelChooser<'_> {
    /// Returns a choice for each file, which is empty unless the file gets a document.
    pub fn choose_labels(&self) -> (Vec<LabelChoice>, NewFileRequirements) {
        let indexes = 0..self.actions.len();
        let mut choices = Vec::from_iter(indexes.map(|index| self.follow_documents(index)));
        self.follow_equal_files(&mut choices);
        let mut requirements = self.other_files.requirements.clone();
        self.require_labels_of_known_files(&mut choices, &mut requirements.common_labels);
        self.require_labels_of_vanished_files(&mut choices, &mut requirements.vanished_labels);
        // What a file needs since, its copies need too.
        self.follow_equal_files(&mut choices);
        // This hash stands for a label that an earlier release may not have recorded.
        for choice in &mut choices {
            if !self.options.keywords.is_empty()
                || !self.select_protected(&choice.labels).is_empty()
            {
                choice.requirements.retain(|(label, _)| label.hash != LABEL_MARKER);
            }
        }
        (choices, requirements)
    }

    fn get_file(&self, index: usize) -> &LocalFile {
        &self.relations.evidence.files[index].file
    }

    fn select_protected(&self, labels: &[String]) -> Vec<ProtectedLabel> {
        labels
            .iter()
            .filter(|label| self.protected_labels.contains(*label))
            .map(name_label)
            .collect()
    }

    fn list_protected(&self, entry: &KnownEntry) -> Vec<ProtectedLabel> {
        match &entry.document {
            Some(document) => self.select_protected(&document.keywords),
            None => entry.protected_labels.iter().map(restore_name).collect(),
        }
    }

    /// Adds `labels` to `choice`. With `--replace`, or without a label's name, it requires them.
    fn inherit_labels(
        &self,
        choice: &mut LabelChoice,
        labels: Vec<ProtectedLabel>,
        evidence: &str,
    ) {
        for label in labels {
            match label.name {
                _ if has_label(&choice.labels, &label) => {}
                Some(name) if self.options.keeps_labels() => choice.labels.push(name),
                _ => choice.require_labels([label], evidence),
            }
        }
    }

    /// Whether the file is uploaded with bytes that its document, if any, does not have.
    fn has_new_content(&self, index: usize) -> bool {
        let sha256 = Some(&self.get_file(index).sha256);
        let is_new = |replaced: &EntryDocument| replaced.sha256.as_ref() != sha256;
        matches!(self.actions[index], Action::Put { replaced } if replaced.is_none_or(is_new))
    }

    /// Applies the rules, the documents that the file continues, and the entries of its path.
    fn follow_documents(&self, index: usize) -> LabelChoice {
        let Relations { evidence, matching, .. } = self.relations;
        let (changed, policy) = (&evidence.files[index], self.policies[index]);
        // A document that has gone elsewhere leaves its labels only to a new file, as after a rotation.
        let is_unrelated = |own: usize| match matching.has_other_origin(index) {
            true => self.relations.may_have_moved(own) && evidence.entries[own].has_left(),
            false => matching.is_renamed(own),
        };
        let own_entry = changed.own_entry.filter(|&own| !is_unrelated(own));
        let own_document = own_entry.map(|own| evidence.get_document(own));
        let mut choice = LabelChoice::default();
        let (continued, overwritten) = match self.actions[index] {
            Action::Put { replaced } if changed.own_entry.is_none() => (None, replaced),
            Action::Put { .. } => (None, own_document),
            Action::Update { document, overwritten, .. } => {
                (Some(document), overwritten.and(own_document))
            }
            _ => return choice,
        };
        let mut kept = Vec::from_iter(overwritten.iter().flat_map(|old| old.keywords.clone()));
        kept.extend(match matching.origins[index] {
            Origin::Moved(origin) | Origin::Copied(origin) => self.list_moved_labels(index, origin),
            _ => continued.iter().flat_map(|document| document.keywords.clone()).collect(),
        });
        if self.options.keeps_labels() {
            extend_labels(&mut choice.labels, &kept);
        }
        extend_labels(&mut choice.labels, &policy.labels);
        choice.require_labels(self.select_protected(&kept), "its document has");
        if own_document.is_none() || !self.options.keeps_labels() {
            let required = policy.required_labels.iter().map(name_label);
            choice.require_labels(required, "all files of its nearest directory have");
        }
        let is_renamed =
            matching.origins[index].get_entry().is_some_and(|old| matching.is_renamed(old));
        for rule in policy.vanished_rules.iter().filter(|_| own_document.is_none() && !is_renamed) {
            let DirectoryRule { id, directory, keywords, .. } = rule;
            let clause = format!("the rule {id} of the vanished directory {directory:?} gives");
            let labels = keywords.iter().map(|label| (name_label(label), clause.clone()));
            choice.rule_requirements.extend(labels);
            choice.vanished_rule_id.get_or_insert_with(|| id.clone());
        }
        for (_, entry) in evidence.iter_path_entries(&changed.file) {
            let mut labels = self.list_protected(entry);
            if entry.state.is_refused && !entry.is_tombstone() {
                let given = &self.options.keywords;
                labels.retain(|label| !has_other_value(label, &entry.label_hashes, given));
                choice.require_labels(labels, "it needed when it last failed");
            } else if changed.own_entry.is_some() {
                continue;
            } else if entry.presence == Presence::Present && !entry.state.is_refused {
                self.inherit_labels(&mut choice, labels, "it had");
            } else {
                choice.require_labels(labels, "a file with its path had");
            }
        }
        if self.has_new_content(index) && !matches!(matching.origins[index], Origin::Copied(_)) {
            for (entry, feature) in self.relations.list_former_versions(changed, policy.has_rule) {
                let evidence = format!("a vanished file with its {feature} has");
                choice.require_labels(self.list_protected(entry), &evidence);
                if let Some(document) = &entry.document
                    && choice.former_files.iter().all(|former| former.id != document.id)
                {
                    choice.former_files.push(self.describe_former_file(index, document));
                }
            }
        }
        choice
    }

    /// If another file continues `document`, that one takes its ID, so the labels are spelled out.
    fn describe_former_file(&self, index: usize, document: &EntryDocument) -> FormerFile {
        let Relations { evidence, matching, .. } = self.relations;
        let EntryDocument { id, keywords, .. } = document;
        let is_kept = |label: &&String| {
            self.protected_labels.contains(*label)
                || !is_label_replaced(label, keywords, &self.policies[index].labels)
        };
        let format_option = |label: &String| format!(" --keyword={}", quote_word(label));
        let has_successor = matching.successors.contains_key(&evidence.entries_by_id[id]);
        let keyword_options =
            has_successor.then(|| keywords.iter().filter(is_kept).map(format_option).collect());
        FormerFile {
            id: id.clone(),
            protected_labels: self.select_protected(keywords),
            keyword_options,
        }
    }

    /// Returns the labels that the file takes from the document of the entry `origin`.
    fn list_moved_labels(&self, index: usize, origin: usize) -> Vec<String> {
        let (file, evidence) = (self.get_file(index), self.relations.evidence);
        let is_certain = self.relations.matching.origins[index] == Origin::Moved(origin)
            || file.has_birth_time(&evidence.entries[origin].state);
        // A form was filled in, and the same form was copied elsewhere.
        let is_original =
            |entry: &KnownEntry| entry.presence == Presence::Present && entry.document.is_some();
        if !is_certain
            && self
                .relations
                .iter_equal_entries(file)
                .any(|(_, entry)| is_original(entry) && entry.path != file.path_digest)
        {
            return Vec::new();
        }
        let labels = &evidence.get_document(origin).keywords;
        let entry = &evidence.entries[origin];
        let may_have_moved =
            is_certain || entry.presence == Presence::Missing && entry.is_synchronized;
        let is_kept = |label: &&String| {
            may_have_moved && self.protected_labels.contains(*label)
                || !is_label_replaced(label, labels, &self.policies[index].labels)
        };
        labels.iter().filter(is_kept).cloned().collect()
    }

    fn is_new_file(&self, index: usize) -> bool {
        matches!(self.actions[index], Action::Put { replaced: None })
            && !matches!(self.relations.matching.origins[index], Origin::Copied(_))
    }

    /// The files that were moved or copied into a new directory stand for its recorded files.
    fn require_labels_of_known_files(
        &self,
        choices: &mut [LabelChoice],
        common_labels: &mut HashMap<PathDigest, Vec<String>>,
    ) {
        let iter_new_ancestors = |index: usize| {
            self.new_directories.iter_new_ancestors(&self.get_file(index).path_digest)
        };
        // Protected copies count only where they are several, and half of the files.
        let is_copy = |index: usize| {
            self.is_new_file(index)
                && self.relations.iter_equal_entries(self.get_file(index)).next().is_some()
                && !self.select_protected(&choices[index].labels).is_empty()
        };
        let mut counts = HashMap::<_, (usize, usize)>::new();
        for index in 0..choices.len() {
            for ancestor in iter_new_ancestors(index) {
                let (copy_count, file_count) = counts.entry(ancestor).or_default();
                (*copy_count, *file_count) =
                    (*copy_count + usize::from(is_copy(index)), *file_count + 1);
            }
        }
        let is_copied = |path: &[u64]| {
            counts.get(path).is_some_and(|&(copy_count, file_count)| {
                let other_count = self.other_files.file_counts.get(path).unwrap_or(&0);
                copy_count > 1 && copy_count * 2 >= file_count + other_count
            })
        };
        for (index, choice) in choices.iter().enumerate() {
            let mut labels = choice.labels.clone();
            match self.relations.matching.origins[index] {
                Origin::Moved(entry) | Origin::Copied(entry) => {
                    let protected = &self.relations.evidence.entries[entry].protected_labels;
                    labels.extend(protected.iter().filter_map(|label| label.name.clone()));
                }
                _ if is_copy(index) => {}
                _ => continue,
            }
            for ancestor in
                iter_new_ancestors(index).filter(|path| !is_copy(index) || is_copied(path))
            {
                let common =
                    common_labels.entry(ancestor.to_vec()).or_insert_with(|| labels.clone());
                common.retain(|label| labels.contains(label));
            }
        }
        let is_unknown = |index: usize| {
            self.is_new_file(index)
                && self.relations.iter_equal_entries(self.get_file(index)).next().is_none()
        };
        for index in (0..choices.len()).filter(|&index| is_unknown(index)) {
            if let Some(common) = iter_new_ancestors(index).find_map(|path| common_labels.get(path))
            {
                let is_required = |label: &&String| {
                    self.protected_labels.contains(*label)
                        && !is_label_replaced(label, common, &self.policies[index].labels)
                };
                let labels = common.iter().filter(is_required).map(name_label);
                choices[index].require_labels(labels, "all files of its nearest directory have");
            }
        }
    }

    /// New text outside every rule may be a vanished file's, saved under another name.
    fn require_labels_of_vanished_files(
        &self,
        choices: &mut [LabelChoice],
        labels: &mut BTreeMap<u64, ProtectedLabel>,
    ) {
        let Relations { evidence, matching, .. } = self.relations;
        let vanished = evidence.entries.iter().enumerate().filter(|(index, entry)| {
            entry.is_listed && entry.is_newly_missing() && !matching.successors.contains_key(index)
        });
        let vanished_labels = vanished
            .flat_map(|(_, entry)| self.list_protected(entry))
            .filter(|label| label.hash != LABEL_MARKER);
        labels.extend(vanished_labels.map(|label| (label.hash, label)));
        for (index, choice) in choices.iter_mut().enumerate() {
            if self.is_new_file(index)
                && !self.policies[index].has_rule
                && self.get_file(index).length > 0
                && self.relations.iter_equal_entries(self.get_file(index)).next().is_none()
            {
                let describe =
                    |label: &ProtectedLabel| (label.clone(), VANISHED_FILE_EVIDENCE.to_owned());
                choice.rule_requirements.extend(labels.values().map(describe));
            }
        }
    }

    /// New bytes inherit from each entry and each other file with them, unless a document with
    /// them has no protected label.
    fn follow_equal_files(&self, choices: &mut [LabelChoice]) {
        let mut groups = HashMap::<ContentDigest, Vec<usize>>::new();
        for index in 0..choices.len() {
            if let Some(content) = self.get_file(index).get_content_identity() {
                groups.entry(content).or_default().push(index);
            }
        }
        for indexes in groups.into_values() {
            let Some((inherited, required)) = self.collect_equal_labels(&indexes, choices) else {
                continue;
            };
            for index in indexes.into_iter().filter(|&index| self.has_new_content(index)) {
                let select_labels = |sets: &LabelsByHolder| {
                    let given = &self.policies[index].labels;
                    let labels = sets.iter().flat_map(|(hashes, labels)| {
                        labels.iter().filter(move |label| !has_other_value(label, hashes, given))
                    });
                    Vec::from_iter(labels.cloned())
                };
                let choice = &mut choices[index];
                self.inherit_labels(choice, select_labels(&inherited), "an identical file has");
                choice.require_labels(select_labels(&required), EQUAL_FILE_EVIDENCE);
            }
        }
    }

    /// Returns the protected labels that the equal files `indexes` and their entries have, and
    /// those that the files lack, by the hashes of their holders' labels.
    fn collect_equal_labels(
        &self,
        indexes: &[usize],
        choices: &[LabelChoice],
    ) -> Option<(LabelsByHolder, LabelsByHolder)> {
        let (mut sets, mut required) = (Vec::new(), LabelsByHolder::new());
        let mut updated_ids = HashSet::new();
        for &index in indexes {
            let choice = &choices[index];
            let hashes = Vec::from_iter(choice.labels.iter().map(|label| hash_label(label)));
            let protected = self.select_protected(&choice.labels);
            if let Action::Update { document, .. } | Action::Put { replaced: Some(document) } =
                self.actions[index]
                && !self.has_new_content(index)
            {
                (!protected.is_empty()).then_some(())?;
                updated_ids.insert(&document.id);
            }
            for (label, _) in choice.iter_missing().filter(|_| !self.options.allow_missing_labels) {
                let labels = required.entry(hashes.clone()).or_default();
                labels.extend((!labels.contains(label)).then(|| label.clone()));
            }
            sets.push((protected, hashes));
        }
        for (_, entry) in self.relations.iter_equal_entries(self.get_file(indexes[0])) {
            let protected = self.list_protected(entry);
            let is_exposed = |document: &EntryDocument| {
                protected.is_empty() && !updated_ids.contains(&document.id)
            };
            if entry.document.as_ref().is_some_and(is_exposed) {
                return None;
            }
            match entry.state.is_refused {
                true => required.entry(entry.label_hashes.clone()).or_default().extend(protected),
                false => sets.push((protected, entry.label_hashes.clone())),
            }
        }
        let sets = sets.into_iter().filter(|(protected, _)| !protected.is_empty());
        Some((sets.map(|(protected, hashes)| (hashes, protected)).collect(), required))
    }
}

fn name_label(label: impl AsRef<str>) -> ProtectedLabel {
    ProtectedLabel { hash: hash_label(label.as_ref()), name: Some(label.as_ref().to_owned()) }
}

/// Gives a label in a protected period the name of its day.
fn restore_name(label: &ProtectedLabel) -> ProtectedLabel {
    let day = decode_day_hash(label.hash).map(|day| DocumentDate::new(i64::from(day) * 86_400, 0));
    let name = label.name.clone().or(day.map(|day| format!("date:{day}")));
    ProtectedLabel { name, hash: label.hash }
}

/// Whether one of `labels` is `protected`, or a variant of it.
fn has_label(labels: &[String], protected: &ProtectedLabel) -> bool {
    protected.name.as_ref().is_some_and(|name| labels.contains(name))
        || has_label_hash(&hash_labels(labels), protected.hash)
}

/// Whether `given` has a label with the name of `label` that its holder, whose labels have
/// `holder_hashes`, lacks, such as `client:beta` for `client:acme`.
fn has_other_value(label: &ProtectedLabel, holder_hashes: &[u64], given: &[String]) -> bool {
    let additions = given.iter().filter(|label| !holder_hashes.contains(&hash_label(label)));
    let additions = Vec::from_iter(additions.cloned());
    label.name.as_ref().is_some_and(|name| is_label_replaced(name, &[], &additions))
}
