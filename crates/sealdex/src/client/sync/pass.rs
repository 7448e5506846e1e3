//! One listing of the given paths, with all its decisions and updates except deletions.

use anyhow::{Result, ensure};
use sealdex_api::EntryOperation;

use super::actions::ActionChooser;
use super::differences::Differences;
use super::entries::{commit_records, stream_entries};
use super::evidence::{Evidence, Presence};
use super::executor::{Status, execute_plan};
use super::labels::OtherFiles;
use super::lost_directories::{Listing, LostDirectories};
use super::matching::{Origin, match_files};
use super::plan::Planner;
use super::policies::{fetch_policies, iter_policy_labels};
use super::prober::{PathKind, Prober};
use super::relations::Relations;
use super::session::Session;
use super::siblings::SiblingLabels;
use super::unrelated_files::UnrelatedFiles;
use super::vanished::VanishedFiles;
use super::walker::{GivenPath, find_differences, may_be_container};

/// How often a file is planned while concurrent updates change its document.
const MAX_ATTEMPTS: usize = 5;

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
            !differences.is_incomplete && lost_directories.find_directory(&key.path).is_none()
        });
        let records = confirmations.map(|(key, state)| EntryOperation::Record { key, state });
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
    let files = Vec::from_iter(std::mem::take(&mut differences.files).into_values());
    let sample_keys = differences.sibling_labels.values().filter_map(SiblingLabels::get_sample_key);
    let keys = Vec::from_iter(differences.missing_keys.iter().chain(sample_keys).cloned());
    let evidence = &Evidence::fetch(session, (files, keys), differences, prober).await?;
    if let Some(id) =
        options.moved_from.as_ref().filter(|_| attempt == 1 && !evidence.files.is_empty())
    {
        check_moved_document(evidence, id)?;
    }
    let is_missing =
        |path: &[u64]| matches!(prober.probe_path(path), PathKind::Missing | PathKind::File);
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
    session.rules.follow_renames(&matching.renames).await?;

    let directories = evidence.files.iter().map(|changed| &*changed.file.directory);
    let policies = fetch_policies(session, (evidence, differences), directories).await?;
    let policies = Vec::from_iter(policies.iter().map(Option::as_deref));
    let partitions = unrelated_files.partition(session, evidence, differences).await?;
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
    let file_count = plan.files.len() + partitions.count_files();
    let statuses = execute_plan(session, &plan, attempt < MAX_ATTEMPTS, file_count).await?;
    partitions
        .store_files(session, (&chooser, &plan.requirements), differences, lost_directories)
        .await?;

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
    let retried_files = retried_files.into_iter().filter(|_| !options.dry_run);
    differences.files.extend(retried_files.map(|file| (file.source.clone(), file.clone())));
    Ok(vanished)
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
