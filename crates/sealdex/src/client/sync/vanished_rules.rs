//! A directory with a protected rule that is missing, and that no rule has followed, may have any name.
//!
//! A *candidate* is a directory of its drive that existed when it left, whose files were never
//! recorded, and that is not known to be another one. No file is stored in a candidate without the rule's
//! protected labels, and no file makes it a recorded directory, until someone decides.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};

use anyhow::Result;
use sealdex_api::{
    ContentDigest, DirectoryRule, EntryKey, EntryOperation, FileState, FileStatus, PathDigest,
    RULE_DIRECTORIES_SOURCE, digest_path, hash_text, is_label_replaced, iter_source_directories,
};

use super::entries::{EntryCursor, commit_records};
use super::new_directories::NewDirectories;
use super::positions::Position;
use super::prober::{PathKind, Prober};
use super::registry::Registry;
use super::rules::{Rules, has_labels};

#[derive(Default)]
pub(super) struct VanishedRules {
    rules: Vec<VanishedRule>,
    /// The states of the entries under [`RULE_DIRECTORIES_SOURCE`], once they are loaded.
    states: Option<HashMap<EntryKey, FileState>>,
    /// The sources of the directories that are proven renames of others.
    identified_sources: HashSet<String>,
    /// The IDs of the rules that have a candidate with a changed file, by the outermost such directory.
    candidates: RefCell<HashMap<PathDigest, HashSet<String>>>,
}

struct VanishedRule {
    /// It has only its protected keywords.
    rule: DirectoryRule,
    /// All labels that its directory got.
    labels: Vec<String>,
    /// The name of the outermost drive that contains it.
    drive_name: String,
    /// In Unix nanoseconds.
    removal_time: Option<u64>,
}

impl VanishedRules {
    pub fn exclude_directories<'a>(&mut self, sources: impl Iterator<Item = &'a String>) {
        self.identified_sources.extend(sources.cloned());
    }

    /// Finds the vanished rules for which `has_left` is false, and records when they vanished.
    /// For restricted callers, it also records the identities of the other rules' directories.
    pub async fn find_rules(
        &mut self,
        (rules, registry): (&Rules<'_>, &Registry<'_>),
        has_left: impl Fn(&DirectoryRule) -> bool,
        prober: &mut Prober,
    ) -> Result<()> {
        if self.states.is_none() {
            self.states = Some(load_states(rules, registry).await?);
        }
        let states = self.states.get_or_insert_default();
        let (mut missing, mut operations) = (Vec::new(), Vec::new());
        for rule in rules.iter_stored_rules().filter(|rule| !rule.keywords.is_empty()) {
            let (path, key) = (digest_path(&rule.directory), build_key(rule));
            let empty =
                FileState { status: FileStatus::Retired, has_moved: true, ..Default::default() };
            let recorded = states.get(&key).copied().unwrap_or(empty);
            let mut state = recorded;
            if !prober.is_directory_missing(&path) {
                if prober.probe_path(&path) == PathKind::Directory {
                    state = FileState {
                        birth_time: prober.probe_identity(&path).unwrap_or(0),
                        ..empty
                    };
                }
            } else if has_left(rule) {
                state = empty;
            } else {
                if state.stamp == 0 {
                    state.stamp = prober.probe_removal_time(&path).unwrap_or(0);
                }
                missing.push(rule);
            }
            if state != recorded {
                let (path, content) = (key.path.clone(), key.content);
                operations.push(EntryOperation::Skip {
                    path,
                    content,
                    label_hashes: vec![],
                    state,
                });
                states.insert(key, state);
            }
        }
        operations.retain(|_| !registry.is_dry_run);
        commit_records(registry.gateway, &operations).await?;

        let protected =
            rules.select_protected(missing.iter().flat_map(|own| &own.keywords)).await?;
        missing.retain(|rule| rule.keywords.iter().any(|label| protected.contains(label)));
        let labels = rules.fetch_labels(missing.iter().map(|rule| &rule.directory), false).await?;
        let describe_rule = |rule: &DirectoryRule| {
            let keywords = rule.keywords.iter().filter(|label| protected.contains(*label));
            Some(VanishedRule {
                drive_name: registry.iter_enclosing_drives(&rule.directory).last()?.name.clone(),
                labels: labels.get_labels(&rule.directory).to_vec(),
                removal_time: states
                    .get(&build_key(rule))
                    .map(|own| own.stamp)
                    .filter(|&time| time != 0),
                rule: DirectoryRule { keywords: keywords.cloned().collect(), ..rule.clone() },
            })
        };
        self.rules = missing.into_iter().filter_map(describe_rule).collect();
        Ok(())
    }

    /// Returns the rules of which `directory` or one above it is a candidate, each with the protected
    /// labels that `labels` lacks.
    pub fn list_required_rules(
        &self,
        (directory, labels): (&Position, &[String]),
        (rules, new_directories): (&Rules, &NewDirectories),
        prober: &mut Prober,
    ) -> Vec<DirectoryRule> {
        if self.rules.is_empty() {
            return Vec::new();
        }
        let new_sources = iter_source_directories(&directory.source).take_while(|source| {
            new_directories.contains_directory(&digest_path(source))
                && !self.identified_sources.contains(*source)
        });
        let new_sources = Vec::from_iter(new_sources);
        // An earlier rule above it may be older than the rename, and then decides nothing.
        let mut decided = new_sources.iter().enumerate();
        if decided.any(|(depth, source)| rules.has_own_rule(source, depth > 0)) {
            return Vec::new();
        }
        let new_paths = new_sources.into_iter().map(digest_path);
        let creation_times = Vec::from_iter(new_paths.map(|path| {
            let time = prober.probe_creation_time(&path);
            (path, time)
        }));
        let require_rule = |vanished: &VanishedRule| {
            let VanishedRule { rule, drive_name, removal_time, .. } = vanished;
            directory.iter_sources().find(|source| source.starts_with(drive_name))?;
            let (candidate, _) = creation_times.iter().rfind(|(_, time)| {
                time.zip(*removal_time).is_none_or(|(created, removed)| created <= removed)
            })?;
            let missing = rule.keywords.iter().filter(|label| {
                !labels.contains(label) && !is_label_replaced(label, &vanished.labels, labels)
            });
            let keywords = Some(Vec::from_iter(missing.cloned())).filter(|own| !own.is_empty())?;
            let mut candidates = self.candidates.borrow_mut();
            candidates.entry(candidate.clone()).or_default().insert(rule.id.clone());
            Some(DirectoryRule { keywords, ..rule.clone() })
        };
        self.rules.iter().filter_map(require_rule).collect()
    }

    /// Whether the file `path` is in a candidate that [`Self::list_required_rules`] has found.
    pub fn is_in_candidate(&self, path: &[u64]) -> bool {
        let candidates = self.candidates.borrow();
        (0..path.len()).any(|length| candidates.contains_key(&path[..length]))
    }

    pub fn list_rules_without_candidates(&self) -> Vec<DirectoryRule> {
        let candidates = self.candidates.borrow();
        let rules = self.rules.iter().map(|vanished| &vanished.rule);
        rules
            .filter(|rule| candidates.values().all(|ids| !ids.contains(&rule.id)))
            .cloned()
            .collect()
    }
}

fn build_key(rule: &DirectoryRule) -> EntryKey {
    let path = vec![hash_text(RULE_DIRECTORIES_SOURCE), hash_text(&rule.id)];
    EntryKey { path, content: ContentDigest::default(), id_hash: 0 }
}

async fn load_states(
    rules: &Rules<'_>,
    registry: &Registry<'_>,
) -> Result<HashMap<EntryKey, FileState>> {
    let mut states = HashMap::new();
    if rules.iter_stored_rules().any(has_labels) {
        let mut cursor = EntryCursor::new(registry.gateway, digest_path(RULE_DIRECTORIES_SOURCE));
        while let Some(entry) = cursor.pop_entry_if(|_| true).await? {
            states.insert(entry.key, entry.state);
        }
    }
    Ok(states)
}
