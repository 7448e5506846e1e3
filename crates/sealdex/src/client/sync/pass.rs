//! One listing of the given paths, with all its decisions and updates except deletions.

use std::collections::HashMap;
use std::rc::Rc;

use anyhow::{Result, ensure};
use sealdex_api::{EntryOperation, is_label_replaced, iter_source_directories};

use super::actions::ActionChooser;
use super::differences::Differences;
use super::entries::commit_records;
use super::evidence::{Evidence, Presence};
use super::executor::{Status, execute_plan};
use super::lost_directories::LostDirectories;
use super::matching::{Origin, match_files};
use super::plan::Planner;
use super::prober::{PathKind, Prober};
use super::relations::Relations;
use super::rules::extend_labels;
use super::session::Session;
use super::vanished::VanishedFiles;
use super::walker::{GivenPath, find_differences};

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
    let evidence = &Evidence::fetch(session, differences, prober).await?;
    if let Some(id) =
        options.moved_from.as_ref().filter(|_| attempt == 1 && !evidence.files.is_empty())
    {
        check_moved_document(evidence, id)?;
    }
    let new_directories = &differences.new_directories;
    let is_missing =
        |path: &[u64]| matches!(prober.probe_path(path), PathKind::Missing | PathKind::File);
    let matching = &match_files(evidence, options, differences, is_missing);
    let relations = &Relations::new(evidence, matching);
    if attempt == 1 && !session.report.is_second_listing {
        *lost_directories =
            LostDirectories::find(session.gateway, evidence, matching, &differences.trees).await?;
    }
    session.rules.follow_renames(&matching.renames).await?;

    let directories = evidence.files.iter().map(|changed| &changed.file.directory);
    let sources = directories.clone().flat_map(|directory| directory.iter_sources());
    let labels = session.rules.fetch_labels(sources, true).await?;
    let mut policies = HashMap::new();
    for directory in directories.clone() {
        policies.entry(Rc::as_ptr(directory)).or_insert_with(|| {
            let mut policy = session.rules.build_policy(directory, &labels)?;
            if let Some(siblings) = differences.sibling_labels.get(&directory.source) {
                extend_labels(&mut policy.required_labels, &evidence.list_common_labels(siblings));
            }
            let ancestors = iter_source_directories(&directory.source);
            for labels in ancestors.filter_map(|source| differences.surrounding_labels.get(source))
            {
                let required =
                    labels.iter().filter(|label| !is_label_replaced(label, labels, &policy.labels));
                extend_labels(&mut policy.required_labels, required);
            }
            Some(policy)
        });
    }
    let given_labels = policies
        .values()
        .flatten()
        .flat_map(|policy| policy.labels.iter().chain(&policy.required_labels));
    let documents = evidence.entries.iter().filter_map(|entry| entry.document.as_ref());
    let stored_labels =
        documents.chain(evidence.documents.values()).flat_map(|document| &document.keywords);
    let deleted_labels = evidence.entries.iter().flat_map(|entry| &entry.protected_labels);
    let all_labels = given_labels
        .chain(stored_labels)
        .chain(deleted_labels.filter_map(|label| label.name.as_ref()));
    let protected_labels = &session.rules.select_protected(all_labels).await?;

    let chooser = ActionChooser { relations, options, protected_labels };
    let is_restricted = session.registry.is_restricted;
    let policies =
        Vec::from_iter(directories.map(|directory| policies[&Rc::as_ptr(directory)].as_ref()));
    let plan =
        Planner { chooser, new_directories, lost_directories, is_restricted }.build_plan(&policies);
    let statuses = execute_plan(session, &plan, attempt < MAX_ATTEMPTS).await?;

    let select_files = |selected: &'static [Status]| {
        let files = plan.files.iter().zip(&statuses);
        files.filter(move |(_, status)| selected.contains(status)).map(|(plan, _)| plan.file)
    };
    differences.rejected_files.extend(select_files(&[Status::Failed]).cloned());
    differences.depends_on_vanished_files |= plan.depends_on_vanished_files;
    let vanished = VanishedFiles::collect(
        relations,
        differences,
        lost_directories,
        &mut Prober::new(&session.registry),
    );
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
    differences.files = retried_files.map(|file| (file.source.clone(), file.clone())).collect();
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
