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
    digest_path, hash_text, is_label_replaced, iter_source_directories,
};

use super::entries::{EntryCursor, commit_records};
use super::new_directories::NewDirectories;
use super::positions::Position;
use super::prober::{PathKind, Prober};
use super::registry::Registry;
use super::rules::{Rules, has_labels};

/// Outside every drive. The `stamp` of each entry is the time at which a rule's directory had left.
const REMOVAL_TIMES_SOURCE: &str = "vanished-rules:";

#[derive(Default)]
pub(super) struct VanishedRules {
    rules: Vec<VanishedRule>,
    /// By the keys of their entries, once they are loaded.
    removal_times: Option<HashMap<EntryKey, u64>>,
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
    pub async fn find_rules(
        &mut self,
        (rules, registry): (&Rules<'_>, &Registry<'_>),
        has_left: impl Fn(&DirectoryRule) -> bool,
        prober: &mut Prober,
    ) -> Result<()> {
        if self.removal_times.is_none() {
            self.removal_times = Some(load_removal_times(rules, registry).await?);
        }
        let removal_times = self.removal_times.get_or_insert_default();
        let (mut missing, mut operations) = (Vec::new(), Vec::new());
        for rule in rules.list_earlier_rules().iter().filter(|rule| !rule.keywords.is_empty()) {
            let (path, key) = (digest_path(&rule.directory), build_removal_key(rule));
            if !prober.is_directory_missing(&path) {
                if prober.probe_path(&path) == PathKind::Directory
                    && removal_times.remove(&key).is_some()
                {
                    operations.push(EntryOperation::Remove { key });
                }
            } else if !has_left(rule) {
                if !removal_times.contains_key(&key)
                    && let Some(time) = prober.probe_removal_time(&path)
                {
                    operations.push(record_removal_time(&key, time));
                    removal_times.insert(key, time);
                }
                missing.push(rule);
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
                removal_time: removal_times.get(&build_removal_key(rule)).copied(),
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

fn build_removal_key(rule: &DirectoryRule) -> EntryKey {
    let path = vec![hash_text(REMOVAL_TIMES_SOURCE), hash_text(&rule.id)];
    EntryKey { path, content: ContentDigest::default(), id_hash: 0 }
}

fn record_removal_time(key: &EntryKey, stamp: u64) -> EntryOperation {
    let state =
        FileState { stamp, status: FileStatus::Retired, has_moved: true, ..FileState::default() };
    EntryOperation::Skip {
        path: key.path.clone(),
        content: key.content,
        label_hashes: vec![],
        state,
    }
}

async fn load_removal_times(
    rules: &Rules<'_>,
    registry: &Registry<'_>,
) -> Result<HashMap<EntryKey, u64>> {
    let mut times = HashMap::new();
    if rules.list_earlier_rules().iter().any(has_labels) {
        let mut cursor = EntryCursor::new(registry.gateway, digest_path(REMOVAL_TIMES_SOURCE));
        while let Some(entry) = cursor.pop_entry_if(|_| true).await? {
            times.insert(entry.key, entry.state.stamp);
        }
    }
    Ok(times)
}
