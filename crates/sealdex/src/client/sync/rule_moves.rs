//! Decides which rules follow renamed directories.
//!
//! A rule follows only a marker or identifying content, and never joins the rule of another directory.
//! Only an admin removes a rule, so the one at the old path stays, and an entry records that its
//! directory has *left*.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;
use sealdex_api::{
    ContentDigest, DirectoryRule, EntryKey, EntryOperation, FileState, FileStatus, PathDigest,
    digest_path, hash_text, iter_source_directories,
};

use super::entries::{EntryCursor, commit_records};
use super::marker::DisplacedMarker;
use super::positions::Position;
use super::prober::{PathKind, Prober};
use super::registry::{Registry, quote_path, quote_word};
use super::rules::{Rename, Rules, has_labels, is_equal_rule};
use super::vanished_rules::VanishedRules;

/// Outside every drive, so that no listing reads these entries.
const LEFT_RULES_SOURCE: &str = "left-rules:";

#[derive(Default)]
pub(super) struct RuleMoves {
    /// The keys of the rules whose directories have left, once they are loaded.
    left_keys: Option<HashSet<EntryKey>>,
    /// The old path and the new source of each rename that this command has decided.
    decided_renames: HashSet<(PathDigest, String)>,
    /// Why the files under a directory fail, by its source.
    conflicts: BTreeMap<String, String>,
    pub vanished_rules: VanishedRules,
}

/// A stored rule, and its copy under the new name of its directory.
struct MovedRule<'a> {
    rename: &'a Rename,
    old: DirectoryRule,
    new: DirectoryRule,
}

impl RuleMoves {
    /// Gives each of `renames` its rules and the protected labels that it got from above, unless that
    /// is a conflict. Then rewrites the `markers` of the others. `is_listed` takes a path.
    pub async fn follow_renames(
        &mut self,
        (rules, registry): (&mut Rules<'_>, &Registry<'_>),
        (renames, markers): (&[Rename], &[DisplacedMarker]),
        is_listed: impl Fn(&[u64]) -> bool,
        prober: &mut Prober,
    ) -> Result<()> {
        if self.left_keys.is_none() {
            self.left_keys = Some(load_left_keys(rules, registry).await?);
        }
        // Someone has stated that the files of a public directory need no label.
        let renames = Vec::from_iter(renames.iter().filter(|rename| {
            self.decided_renames.insert((rename.old_path.clone(), rename.new_source.clone()))
                && (!rules.is_public(Some(&rename.new_source))
                    || rules.is_public(rename.old_source.as_ref()))
        }));
        let (mut moves, unproven_moves) = self
            .list_moves(rules, &renames, prober)
            .into_iter()
            .partition::<Vec<_>, _>(|moved| moved.rename.is_proven);
        self.refuse_unproven_moves(rules, &unproven_moves, prober).await?;
        self.refuse_joins(rules, &renames, &moves, prober);
        moves.retain(|moved| self.find_conflict(&moved.rename.new_source).is_none());
        let followed = renames
            .into_iter()
            .filter(|rename| rename.is_proven && self.find_conflict(&rename.new_source).is_none());
        let followed = Vec::from_iter(followed);
        self.vanished_rules.exclude_directories(followed.iter().map(|own| &own.new_source));
        let outer_labels = rules.fetch_protected_labels(followed.into_iter()).await?;

        // After an interruption, a marker must not fetch a rule that has arrived at its old path since.
        let targets = moves.iter().map(|moved| &moved.new.directory).chain(outer_labels.keys());
        let targets = HashSet::<_>::from_iter(targets.flat_map(|own| iter_source_directories(own)));
        let (late_markers, early_markers) = markers
            .iter()
            .filter(|marker| self.find_conflict(&marker.source).is_none())
            .partition::<Vec<_>, _>(|marker| targets.contains(&*marker.source));
        early_markers.into_iter().try_for_each(|marker| registry.rewrite_marker(marker))?;
        for moved in &moves {
            rules.add_renamed_rule(moved.new.clone()).await?;
        }
        rules.add_missing_labels(outer_labels).await?;
        let returned_rules = self.list_returned_rules(rules, is_listed, prober);
        self.record_rules(registry, returned_rules.iter(), false).await?;
        let left_rules = moves.iter().map(|moved| &moved.old).filter(|rule| has_labels(rule));
        self.record_rules(registry, left_rules, true).await?;
        late_markers.into_iter().try_for_each(|marker| registry.rewrite_marker(marker))?;
        let left_keys = &self.left_keys;
        let has_left = |rule: &_| left_keys.iter().any(|keys| keys.contains(&build_left_key(rule)));
        self.vanished_rules.find_rules((rules, registry), has_left, prober).await
    }

    /// Returns why the files of `directory` fail, if a rename has led to it.
    pub fn find_directory_conflict(&self, directory: &Position) -> Option<String> {
        directory.iter_sources().find_map(|source| self.find_conflict(source)).cloned()
    }

    /// Records as left each vanished directory that no new one can be, if `had_documents` holds for its
    /// path, because those would have identified it. Call this after the policies of a complete listing.
    pub async fn settle_vanished_rules(
        &mut self,
        registry: &Registry<'_>,
        had_documents: impl Fn(&[u64]) -> bool,
    ) -> Result<()> {
        let mut settled = self.vanished_rules.list_rules_without_candidates();
        settled.retain(|rule| had_documents(&digest_path(&rule.directory)));
        self.record_rules(registry, settled.iter(), true).await
    }

    fn find_conflict(&self, source: &str) -> Option<&String> {
        iter_source_directories(source).find_map(|directory| self.conflicts.get(directory))
    }

    fn has_left(&self, rule: &DirectoryRule) -> bool {
        self.left_keys.iter().any(|keys| keys.contains(&build_left_key(rule)))
    }

    /// Maps the rules that were stored before this command, so that all renames apply at once.
    fn list_moves<'a>(
        &self,
        rules: &Rules,
        renames: &[&'a Rename],
        prober: &mut Prober,
    ) -> Vec<MovedRule<'a>> {
        let renames =
            HashMap::<_, _>::from_iter(renames.iter().map(|&own| (&own.old_path[..], own)));
        let moves = rules.list_earlier_rules().iter().filter_map(|old| {
            let path = digest_path(&old.directory);
            let rename = *(0..=path.len()).rev().find_map(|length| renames.get(&path[..length]))?;
            let names = old.directory.split_inclusive('/').skip(rename.old_path.len());
            let directory = rename.new_source.clone() + &String::from_iter(names);
            let is_obsolete = self.has_left(old) && !is_directory(prober, &directory);
            let new = DirectoryRule { directory, ..old.clone() };
            (!is_obsolete).then(|| MovedRule { rename, old: old.clone(), new })
        });
        moves.collect()
    }

    /// A directory from a template has the files of another one, and must not get that one's rule.
    async fn refuse_unproven_moves(
        &mut self,
        rules: &Rules<'_>,
        moves: &[MovedRule<'_>],
        prober: &mut Prober,
    ) -> Result<()> {
        let sources = moves.iter().flat_map(|moved| [&moved.old.directory, &moved.new.directory]);
        let labels = rules.fetch_labels(sources, false).await?;
        for MovedRule { old, new, .. } in moves.iter().filter(|moved| has_labels(&moved.old)) {
            let old_labels = labels.get_labels(&old.directory);
            if rules.states_labels(&new.directory)
                || labels.get_labels(&new.directory).iter().any(|own| !old_labels.contains(own))
                || rules.is_public_apart_from(&new.directory, &old.directory)
            {
                continue;
            }
            let Ok(path) = prober.find_path(&digest_path(&new.directory)) else { continue };
            let own_rules = moves.iter().filter(|other| other.new.directory == new.directory);
            let options = String::from_iter(own_rules.map(|other| format_options(&other.new)));
            let path = quote_path(&path);
            let reason = format!(
                "its directory is either {:?} on another volume, or a new one with equal files; run \
                 `sealdex add {path} --sync{options}` to keep that one's rule, or else give it another \
                 rule, such as `sealdex add {path} --sync --public`",
                old.directory
            );
            self.conflicts.insert(new.directory.clone(), reason);
        }
        Ok(())
    }

    /// Refuses each of `renames` whose new path has the rule of another directory.
    fn refuse_joins(
        &mut self,
        rules: &Rules,
        renames: &[&Rename],
        moves: &[MovedRule],
        prober: &mut Prober,
    ) {
        let moves = Vec::from_iter(moves.iter().filter(|moved| has_labels(&moved.old)));
        let targets = HashSet::<_>::from_iter(renames.iter().map(|rename| &*rename.new_source));
        for rule in rules.list_earlier_rules().iter().filter(|rule| has_labels(rule)) {
            let mut directories = iter_source_directories(&rule.directory);
            let Some(target) = directories.find(|source| targets.contains(source)) else {
                continue;
            };
            if rules.is_restated(rule) || moves.iter().any(|moved| is_equal_rule(&moved.new, rule))
            {
                continue;
            }
            let arriving = moves.iter().find(|moved| moved.new.directory == rule.directory);
            let has_left = self.has_left(rule) || moves.iter().any(|own| own.old.id == rule.id);
            if (has_left || arriving.is_some()) && is_directory(prober, &rule.directory) {
                let arriving = arriving.filter(|_| !has_left).map(|moved| &moved.old);
                self.conflicts.insert(target.to_owned(), describe_join(rule, arriving));
            }
        }
        // The rules at the old path of a refused rename must stay as they are until it follows.
        let mut waiting_targets = HashSet::new();
        while let Some((target, refused)) = moves.iter().find_map(|refused| {
            self.find_conflict(&refused.rename.new_source)?;
            let mut directories = iter_source_directories(&refused.old.directory);
            let target = directories.find(|source| targets.contains(source))?;
            waiting_targets.insert(target).then_some((target, &refused.rename.new_source))
        }) {
            let reason = format!(
                "its directory has the former path of {refused:?}, whose files must be added first; if \
                 those fail for the same reason, rename one directory to an unused name"
            );
            self.conflicts.insert(target.to_owned(), reason);
        }
    }

    /// Returns the rules that were recorded as left, and now apply to the directory at their path.
    fn list_returned_rules(
        &self,
        rules: &Rules,
        is_listed: impl Fn(&[u64]) -> bool,
        prober: &mut Prober,
    ) -> Vec<DirectoryRule> {
        let returned = rules.list_earlier_rules().iter().filter(|rule| {
            self.has_left(rule)
                && is_listed(&digest_path(&rule.directory))
                && self.find_conflict(&rule.directory).is_none()
                && is_directory(prober, &rule.directory)
        });
        returned.cloned().collect()
    }

    async fn record_rules(
        &mut self,
        registry: &Registry<'_>,
        rules: impl Iterator<Item = &DirectoryRule>,
        has_left: bool,
    ) -> Result<()> {
        let keys = self.left_keys.get_or_insert_default();
        let state =
            FileState { status: FileStatus::Retired, has_moved: true, ..Default::default() };
        let mut operations = Vec::new();
        for key in rules.map(build_left_key) {
            if has_left && keys.insert(key.clone()) {
                let EntryKey { path, content, .. } = key;
                operations.push(EntryOperation::Skip {
                    path,
                    content,
                    label_hashes: vec![],
                    state,
                });
            } else if !has_left && keys.remove(&key) {
                operations.push(EntryOperation::Remove { key });
            }
        }
        operations.retain(|_| !registry.is_dry_run);
        commit_records(registry.gateway, &operations).await
    }
}

fn is_directory(prober: &mut Prober, source: &str) -> bool {
    let path = digest_path(source);
    prober.probe_path(&path) == PathKind::Directory && !prober.is_directory_missing(&path)
}

fn build_left_key(rule: &DirectoryRule) -> EntryKey {
    let path = vec![hash_text(LEFT_RULES_SOURCE), hash_text(&rule.id)];
    EntryKey { path, content: ContentDigest::default(), id_hash: 0 }
}

async fn load_left_keys(rules: &Rules<'_>, registry: &Registry<'_>) -> Result<HashSet<EntryKey>> {
    let mut keys = HashSet::new();
    if rules.list_earlier_rules().iter().any(has_labels) {
        let mut cursor = EntryCursor::new(registry.gateway, digest_path(LEFT_RULES_SOURCE));
        while let Some(entry) = cursor.pop_entry_if(|_| true).await? {
            keys.insert(entry.key);
        }
    }
    Ok(keys)
}

/// Returns the options of `sealdex add` that store `rule`, each after a space.
fn format_options(rule: &DirectoryRule) -> String {
    let keywords = rule.keywords.iter().map(|label| format!(" --keyword={}", quote_word(label)));
    let template = rule.path_labels.iter().map(|own| format!(" --path-labels={}", quote_word(own)));
    keywords.chain(template).collect()
}

/// `arriving` is a rule of the renamed directory, if `rule` may have been stored for that one too.
fn describe_join(rule: &DirectoryRule, arriving: Option<&DirectoryRule>) -> String {
    let list_labels = |rule: &DirectoryRule| {
        Vec::from_iter(rule.keywords.iter().chain(&rule.path_labels).cloned())
    };
    let alternative = arriving.map_or(String::new(), |arriving| {
        format!(
            ", or else `sealdex rule remove {}` if the directory no longer needs {:?}",
            arriving.id,
            list_labels(arriving)
        )
    });
    format!(
        "its directory was renamed to a path that has another rule, with {:?}; if that rule's \
         directory is gone or was synchronized under its new name, an admin runs \
         `sealdex rule remove {}`{alternative}",
        list_labels(rule),
        rule.id
    )
}
