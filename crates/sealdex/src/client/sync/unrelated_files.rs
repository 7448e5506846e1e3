//! Keeps most files of a large first listing on disk, with the decisions of one plan of all files.
//!
//! A new file is *unrelated* if no entry has its path, its ID or its bytes, none whose file has left has
//! its name or its birth time, and no other changed file has its bytes. Matching cannot pair it. Its
//! labels depend only on its directory, on the unrelated files with its bytes, and on what the plan of
//! the other files requires of new ones. So those files are planned in partitions by their bytes.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;
use sealdex_api::{PathDigest, hash_text};

use super::actions::ActionChooser;
use super::differences::Differences;
use super::evidence::{Evidence, Presence};
use super::executor::{Status, execute_plan};
use super::labels::{NewFileRequirements, OtherFiles};
use super::local_file::LocalFile;
use super::lost_directories::LostDirectories;
use super::matching::match_files;
use super::new_members::is_likely_container;
use super::plan::{Planner, Request};
use super::policies::{fetch_policies, iter_policy_labels};
use super::prober::Prober;
use super::relations::Relations;
use super::rules::{DirectoryPolicy, extend_labels};
use super::session::Session;
use super::spool::Spool;
use super::walker::may_be_container;

/// Equal files share it, and so do the listings of one empty file through several links.
fn compute_group_key(file: &LocalFile) -> u64 {
    file.get_content_identity().map_or_else(|| hash_text(&file.source), |own| own.get_prefix())
}

#[derive(Default)]
pub(super) struct UnrelatedFiles {
    files: Spool<LocalFile>,
    /// The group keys of the related files, whose copies in `files` do not count.
    related_keys: HashSet<u64>,
}

/// The unrelated files with their policies.
pub(super) struct Partitions {
    spool: Spool<(LocalFile, Option<DirectoryPolicy>)>,
    /// The first partitions have the likely containers.
    container_count: usize,
    /// For each new directory with a related file, the number of these files under it.
    pub file_counts: HashMap<PathDigest, usize>,
}

/// A file of any plan can be a copy of a member, so all protected containers precede all other uploads.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Phase {
    ProtectedContainers,
    OtherFiles,
}

/// What the plan of a partition depends on.
#[derive(Clone, Copy)]
pub(super) struct PartitionContext<'a> {
    /// That of the plan of the related files, which has given `requirements`.
    pub related: &'a ActionChooser<'a>,
    pub requirements: &'a NewFileRequirements,
    pub differences: &'a Differences,
    pub lost_directories: &'a LostDirectories,
}

#[derive(Default)]
pub(super) struct PartitionOutcome {
    /// These need another attempt.
    pub conflicted_files: Vec<LocalFile>,
    pub depends_on_vanished_files: bool,
    /// The protected labels of each partition of containers, so that both phases get the same plan.
    protected_labels: HashMap<usize, HashSet<String>>,
}

impl UnrelatedFiles {
    /// Takes the new files of `differences`. Those that are related, or all if they are few, join its other files.
    pub async fn separate(
        session: &Session<'_>,
        differences: &mut Differences,
        prober: &mut Prober,
    ) -> Result<Self> {
        let (new_files, mut unrelated) =
            (std::mem::take(&mut differences.new_files), Self::default());
        let are_few = new_files.value_count <= session.options.max_planned_files;
        for files in new_files.iter_blocks(0) {
            if are_few {
                files?.into_iter().for_each(|file| differences.add_file(file));
                continue;
            }
            let evidence =
                Evidence::fetch(session, (files?, Vec::new()), differences, prober).await?;
            let are_related = list_related_flags(&evidence, differences);
            for (changed, is_related) in evidence.files.into_iter().zip(are_related) {
                match is_related {
                    true => differences.add_file(changed.file),
                    false => unrelated.files.append_value(0, &changed.file)?,
                }
            }
        }
        unrelated.related_keys = differences.files.values().map(compute_group_key).collect();
        for files in unrelated.files.iter_blocks(0) {
            let is_copy =
                |file: &LocalFile| unrelated.related_keys.contains(&compute_group_key(file));
            files?.into_iter().filter(is_copy).for_each(|file| differences.add_file(file));
        }
        Ok(unrelated)
    }

    /// `evidence` has the related files. Call this before the first upload.
    pub async fn partition(
        self,
        session: &Session<'_>,
        evidence: &Evidence,
        differences: &Differences,
    ) -> Result<Partitions> {
        let partition_count =
            self.files.value_count.div_ceil(session.options.max_planned_files.max(1));
        let container_count = if session.rules.may_give_labels() { partition_count } else { 0 };
        let mut spool = Spool::new(container_count + partition_count);
        let mut file_counts = HashMap::new();
        let iter_ancestors = |path| differences.new_directories.iter_new_ancestors(path);
        for changed in evidence.files.iter().filter(|_| partition_count > 0) {
            file_counts
                .extend(iter_ancestors(&changed.file.path_digest).map(|path| (path.to_vec(), 0)));
        }
        for files in self.files.iter_blocks(0) {
            let mut files = files?;
            files.retain(|file| !self.related_keys.contains(&compute_group_key(file)));
            let directories = files.iter().map(|file| &*file.directory);
            let policies = fetch_policies(session, (evidence, differences), directories).await?;
            for (file, policy) in files.into_iter().zip(policies) {
                for path in differences.new_directories.iter_new_ancestors(&file.path_digest) {
                    file_counts.get_mut(path).into_iter().for_each(|count| *count += 1);
                }
                let is_container = container_count > 0 && is_likely_container(&file.path);
                let offset = if is_container { 0 } else { container_count as u64 };
                let index = offset + compute_group_key(&file) % partition_count as u64;
                spool.append_value(index, &(file, policy.as_deref().cloned()))?;
            }
        }
        Ok(Partitions { spool, container_count, file_counts })
    }
}

/// Returns for each file of `evidence` whether an entry may bear on it.
fn list_related_flags(evidence: &Evidence, differences: &Differences) -> Vec<bool> {
    let mut attributes = HashSet::new();
    for entry in &evidence.entries {
        attributes.insert(entry.key.content.get_prefix());
        if entry.presence != Presence::Present {
            attributes
                .extend(entry.path.last().copied().into_iter().chain([entry.state.birth_time]));
        }
    }
    Vec::from_iter(evidence.files.iter().map(|changed| {
        let file = &changed.file;
        let mut own = [file.content.get_prefix(), file.get_name_digest(), file.state.birth_time]
            .into_iter()
            .filter(|&attribute| attribute != 0);
        own.any(|own| attributes.contains(&own) || differences.left_attributes.contains(&own))
            || evidence.iter_path_entries(file).next().is_some()
            || evidence.documents.contains_key(&file.id)
            || evidence.possible_versions.contains(&file.source)
    }))
}

impl Partitions {
    pub fn count_files(&self) -> usize {
        self.spool.value_count
    }

    /// Plans each partition, and stores its files of `phase`.
    pub async fn store_files(
        &self,
        session: &mut Session<'_>,
        context: PartitionContext<'_>,
        phase: Phase,
        outcome: &mut PartitionOutcome,
    ) -> Result<()> {
        let PartitionContext { related, requirements, differences, lost_directories } = context;
        let (options, related_evidence) = (session.options, related.relations.evidence);
        let file_count = related_evidence.files.len() + self.count_files();
        let is_first_phase = phase == Phase::ProtectedContainers;
        let count =
            if is_first_phase { self.container_count } else { self.spool.count_partitions() };
        for index in 0..count {
            let (files, policies): (Vec<_>, Vec<_>) =
                self.read_partition(index)?.into_values().unzip();
            let policies = Vec::from_iter(policies.iter().map(Option::as_ref));
            let mut protected_labels = match outcome.protected_labels.remove(&index) {
                Some(labels) => labels,
                None => session.rules.select_protected(iter_policy_labels(&policies)).await?,
            };
            if is_first_phase {
                outcome.protected_labels.insert(index, protected_labels.clone());
            }
            protected_labels.extend(related.protected_labels.iter().cloned());
            let evidence = &related_evidence.for_unrelated_files(files);
            let matching = &match_files(evidence, options, differences, |_| false);
            let relations = &Relations::new(evidence, matching);
            let planner = Planner {
                chooser: ActionChooser { relations, options, protected_labels: &protected_labels },
                differences,
                other_files: OtherFiles { file_counts: &HashMap::new(), requirements },
                lost_directories,
                is_restricted: session.registry.is_restricted,
                may_be_container: &|file| may_be_container(&file.path),
            };
            let mut plan = planner.build_plan(&policies);
            // No unrelated file has a prerequisite, so any subset of them is a plan.
            plan.files.retain(|planned| {
                let is_protected = matches!(&planned.request, Request::Upload { labels, .. }
                    if labels.iter().any(|label| protected_labels.contains(label)));
                is_first_phase == (is_protected && index < self.container_count)
            });
            plan.records.retain(|_| !is_first_phase);
            let statuses = execute_plan(session, &plan, true, file_count, async |_| Ok(())).await?;
            let files = plan.files.iter().zip(statuses);
            let conflicted = files.filter(|(_, status)| *status == Status::Conflicted);
            outcome.conflicted_files.extend(conflicted.map(|(plan, _)| plan.file.clone()));
            outcome.depends_on_vanished_files |= plan.depends_on_vanished_files;
        }
        Ok(())
    }

    /// Returns the files by their sources. The rules of every link to a file apply.
    fn read_partition(
        &self,
        index: usize,
    ) -> Result<BTreeMap<String, (LocalFile, Option<DirectoryPolicy>)>> {
        let mut files = BTreeMap::new();
        for block in self.spool.iter_blocks(index) {
            for (file, policy) in block? {
                let (first, first_policy) = match files.entry(file.source.clone()) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) => {
                        entry.insert((file, policy));
                        continue;
                    }
                };
                first.add_listing(&file);
                *first_policy = first_policy.take().zip(policy).map(|(mut merged, other)| {
                    extend_labels(&mut merged.labels, &other.labels);
                    extend_labels(&mut merged.required_labels, &other.required_labels);
                    DirectoryPolicy { has_rule: merged.has_rule || other.has_rule, ..merged }
                });
            }
        }
        Ok(files)
    }
}
