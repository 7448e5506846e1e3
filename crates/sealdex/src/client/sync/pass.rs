//! One listing of the given paths, with all its decisions and updates except deletions.

use std::collections::BTreeMap;
use std::rc::Rc;

use anyhow::{Result, ensure};
use sealdex_api::EntryOperation;

use super::actions::ActionChooser;
use super::differences::Differences;
use super::entries::{commit_records, stream_entries};
use super::evidence::{Evidence, Presence};
use super::executor::{Status, execute_plan};
use super::labels::OtherFiles;
use super::lost_directories::{Listing, LostDirectories};
use super::mailboxes::compare_mailboxes;
use super::matching::{Origin, match_files};
use super::plan::{Planner, Request};
use super::policies::{fetch_policies, iter_policy_labels};
use super::prober::{PathKind, Prober};
use super::relations::Relations;
use super::session::Session;
use super::siblings::SiblingLabels;
use super::unrelated_files::{PartitionContext, PartitionOutcome, Phase, UnrelatedFiles};
use super::vanished::VanishedFiles;
use super::walker::{GivenPath, find_differences, list_further_files, may_be_container};

/// How often a file is planned while concurrent updates change its document.
const MAX_ATTEMPTS: usize = 5;
/// How far a chain of moves is followed out of the listed directories.
const MAX_FURTHER_LISTINGS: usize = 8;

/// Adds the directories that it finds lost to `lost_directories`.
pub(super) async fn run_pass(
    session: &mut Session<'_>,
    paths: &[GivenPath],
    has_all_paths: bool,
    lost_directories: &mut LostDirectories,
) -> Result<VanishedFiles> {
    let mut differences = find_differences(session, paths).await?;
    differences.is_incomplete |= !has_all_paths;
    let mut vanished = VanishedFiles::default();
    for attempt in 1..=MAX_ATTEMPTS {
        vanished = apply_differences(session, &mut differences, lost_directories, attempt).await?;
        if differences.files.is_empty() {
            break;
        }
    }
    if session.options.sync && !session.options.dry_run {
        let confirmations = differences.confirmations.into_iter().filter(|(key, _)| {
            !differences.is_incomplete
                && lost_directories.find_directory(&key.path).is_none()
                && !session.rule_moves.vanished_rules.is_in_candidate(&key.path)
        });
        // The last record of a key applies.
        let states =
            BTreeMap::from_iter(differences.recreated_files.into_iter().chain(confirmations));
        let records = states.into_iter().map(|(key, state)| EntryOperation::Record { key, state });
        vanished.records.extend(records);
        commit_records(session.gateway, &std::mem::take(&mut vanished.records)).await?;
    }
    Ok(vanished)
}

/// Leaves in `differences` the files that need another attempt.
async fn apply_differences(
    session: &mut Session<'_>,
    differences: &mut Differences,
    lost_directories: &mut LostDirectories,
    attempt: usize,
) -> Result<VanishedFiles> {
    let options = session.options;
    let prober = &mut Prober::new(&session.registry);
    let unrelated_files = UnrelatedFiles::separate(session, differences, prober).await?;
    let evidence = &fetch_evidence(session, differences, prober).await?;
    if let Some(id) =
        options.moved_from.as_ref().filter(|_| attempt == 1 && !evidence.files.is_empty())
    {
        check_moved_document(evidence, id)?;
    }
    let is_missing = |path: &[u64]| prober.is_directory_missing(path);
    let matching = &mut match_files(evidence, options, differences, is_missing);
    if attempt == 1 {
        let listing = Listing {
            evidence,
            matching,
            trees: &differences.trees,
            expected_count: options.expected_count,
            is_second_listing: session.report.is_second_listing,
        };
        lost_directories.find(listing, |path| stream_entries(session.gateway, path)).await?;
    }
    lost_directories.keep_documents(evidence, matching);
    let relations = &Relations::new(evidence, matching);
    let Session { rule_moves, rules, registry, .. } = session;
    let renames = (&matching.renames[..], &differences.displaced_markers[..]);
    let is_listed = |path: &[u64]| differences.contains_path(path);
    rule_moves.follow_renames((rules, registry), renames, is_listed, prober).await?;

    let directories = evidence.files.iter().map(|changed| &*changed.file.directory);
    let mut policies = fetch_policies(session, (evidence, differences), directories).await?;
    for (changed, policy) in evidence.files.iter().zip(&mut policies) {
        let reason = evidence.probe_results.failures.get(&changed.file.source);
        if let Some((reason, policy)) = reason.zip(policy.as_mut()) {
            Rc::make_mut(policy).conflict = Some(reason.clone());
        }
    }
    let policies = Vec::from_iter(policies.iter().map(Option::as_deref));
    let partitions = unrelated_files.partition(session, evidence, differences).await?;
    if options.sync && attempt == 1 && !differences.is_incomplete {
        let had_documents = |path: &[u64]| {
            let mut entries = evidence
                .entries
                .iter()
                .filter(|entry| entry.document.is_some() || entry.is_tombstone());
            differences.contains_path(path) && entries.any(|entry| entry.path.starts_with(path))
        };
        session.rule_moves.settle_vanished_rules(&session.registry, had_documents).await?;
    }
    let documents = evidence.entries.iter().filter_map(|entry| entry.document.as_ref());
    let stored_labels =
        documents.chain(evidence.documents.values()).flat_map(|document| &document.keywords);
    let deleted_labels = evidence.entries.iter().flat_map(|entry| &entry.protected_labels);
    let all_labels = iter_policy_labels(&policies)
        .chain(stored_labels)
        .chain(deleted_labels.filter_map(|label| label.name.as_ref()));
    let protected_labels = &session.rules.select_protected(all_labels).await?;

    let chooser = ActionChooser { relations, options, protected_labels };
    let planner = Planner {
        chooser,
        differences,
        other_files: OtherFiles {
            file_counts: &partitions.file_counts,
            requirements: &Default::default(),
        },
        lost_directories,
        is_restricted: session.registry.is_restricted,
        may_be_container: &|file| may_be_container(&file.path),
    };
    let plan = planner.build_plan(&policies);
    session.has_new_members = false;
    let file_count = plan.files.len() + partitions.count_files();
    let context = PartitionContext {
        related: &chooser,
        requirements: &plan.requirements,
        differences,
        lost_directories,
    };
    let mut outcome = PartitionOutcome::default();
    let store_containers = async |session: &mut Session<'_>| {
        partitions.store_files(session, context, Phase::ProtectedContainers, &mut outcome).await
    };
    let statuses =
        execute_plan(session, &plan, attempt < MAX_ATTEMPTS, file_count, store_containers).await?;
    partitions.store_files(session, context, Phase::OtherFiles, &mut outcome).await?;
    differences.depends_on_vanished_files |= outcome.depends_on_vanished_files;
    outcome.conflicted_files.into_iter().for_each(|file| differences.add_file(file));

    let select_files = |selected: &'static [Status]| {
        let files = plan.files.iter().zip(&statuses);
        files.filter(move |(_, status)| selected.contains(status)).map(|(plan, _)| plan.file)
    };
    differences.rejected_files.extend(select_files(&[Status::Failed]).cloned());
    differences.depends_on_vanished_files |= plan.depends_on_vanished_files;
    let mut prober = Prober::new(&session.registry);
    let is_file = |path: &[u64]| prober.probe_path(path) == PathKind::File;
    let vanished = VanishedFiles::collect(relations, differences, lost_directories, is_file);
    let mut retried_files = Vec::from_iter(select_files(&[Status::Conflicted, Status::Incomplete]));
    for (plan, _) in
        plan.files.iter().zip(&statuses).filter(|(_, status)| **status == Status::Conflicted)
    {
        if let Some(index) = plan.prerequisite.filter(|&index| statuses[index] == Status::Applied)
            && let Origin::Copied(entry) = matching.origins[index]
        {
            let (copy, original) = (&evidence.files[index].file, evidence.get_document(entry));
            differences.outdated_copies.insert(copy.source.clone(), original.id.clone());
            retried_files.push(copy);
        }
    }
    // A replaced document keeps its ID, so a pending rename needs another attempt.
    for (plan, status) in plan.files.iter().zip(&statuses) {
        if let Request::Upload { etag: Some(_), entry, .. } = &plan.request
            && entry.state.is_rename_pending
            && options.sync
            && *status == Status::Applied
        {
            retried_files.push(plan.file);
        }
    }
    let retried_files = retried_files.into_iter().filter(|_| !options.dry_run);
    differences.files.extend(retried_files.map(|file| (file.source.clone(), file.clone())));
    Ok(vanished)
}

/// Takes the files of `differences`. A synchronization adds the files at the paths that those have come from.
async fn fetch_evidence(
    session: &mut Session<'_>,
    differences: &mut Differences,
    prober: &mut Prober,
) -> Result<Evidence> {
    let sample_keys = differences.sibling_labels.values().filter_map(SiblingLabels::get_sample_key);
    let keys = Vec::from_iter(differences.missing_keys.iter().chain(sample_keys).cloned());
    let files = Vec::from_iter(std::mem::take(&mut differences.files).into_values());
    let mut evidence = Evidence::fetch(session, (files, keys.clone()), differences, prober).await?;
    let listing_count = if session.options.sync { MAX_FURTHER_LISTINGS } else { 0 };
    for _ in 0..listing_count {
        let paths = std::mem::take(&mut evidence.probe_results.reused_paths);
        let mut files =
            list_further_files(session, paths.values().cloned().collect(), differences).await?;
        files.retain(|file| paths.contains_key(&file.path_digest));
        if files.is_empty() {
            break;
        }
        files.extend(evidence.files.into_iter().map(|changed| changed.file));
        files.sort_by(|left, right| left.source.cmp(&right.source));
        files.dedup_by(|left, right| left.source == right.source);
        evidence = Evidence::fetch(session, (files, keys.clone()), differences, prober).await?;
    }
    // A restricted caller sees only some of the messages.
    if !session.registry.is_restricted {
        evidence.message_overlaps = compare_mailboxes(session.gateway, &evidence).await?;
    }
    Ok(evidence)
}

fn check_moved_document(evidence: &Evidence, id: &str) -> Result<()> {
    let index = evidence.entries_by_id.get(id).copied();
    ensure!(index.is_some(), "no document of a file has the ID {id:?}\nhint: IDs are exact");
    ensure!(
        index == evidence.files[0].own_entry
            || index.is_some_and(|index| evidence.entries[index].presence != Presence::Present),
        "the file of {id:?} still exists\nhint: add a copy without --moved-from"
    );
    Ok(())
}
