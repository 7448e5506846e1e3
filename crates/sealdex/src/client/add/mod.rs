//! `sealdex add`: uploads files in parallel, and reports each one that is not fully searchable.

mod added_files;
mod common_labels;
mod cycles;
mod directory_rules;
mod evidence;
mod file_states;
mod input;
mod label_patch;
mod labeler;
mod listings;
mod lost_directories;
mod move_links;
mod moved_deletions;
mod moves;
mod options;
mod planner;
mod protection;
mod recorder;
mod report;
mod schedule;
mod sources;
mod stored;
mod upload;
mod upload_form;
mod vanished;

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::StreamExt;
use reqwest::Method;
use sealdex_api::{DocumentResponse, ErrorCode};
use sealdex_protocol::limits::MAX_ID_BYTES;
use tokio::time::timeout;

use self::cycles::{FailedMoves, prepare_cycles};
use self::directory_rules::store_rules;
use self::evidence::Evidence;
use self::file_states::FileStates;
use self::input::{Input, read_files};
use self::lost_directories::{LostDirectories, encode_markers};
use self::move_links::{copy_label_changes, remove_links};
use self::moves::Moves;
use self::options::AddOptions;
pub(super) use self::options::parse_keyword;
use self::planner::{FilePlan, Plan};
use self::recorder::Recorder;
use self::report::{Outcome, Report};
use self::schedule::{build_stages, get_awaited_content};
pub(super) use self::sources::build_directory_source;
use self::stored::{build_stored_files, find_documents, is_file_changed, list_stored_ids};
use self::upload::FileUpload;
use self::vanished::VanishedFiles;
use super::error::{RequestError, has_error_code};
use super::{ConnectionArguments, GatewayClient};

/// A gateway that cannot spool a file of this size can spool hardly any.
const SMALL_FILE_BYTES: u64 = 64 << 10;
const FINAL_CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct AddArguments {
    /// Files, and directories to add recursively. A file's ID is its path as given
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    options: AddOptions,
    /// Concurrent uploads for each gateway
    #[arg(short, long, default_value_t = 32, value_parser = clap::value_parser!(u8).range(1..=64))]
    jobs: u8,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) async fn add_files(arguments: AddArguments) -> Result<()> {
    // Without the listing of its directories, a moved file would lose its labels.
    let gateway = &arguments.connection.connect()?.with_upgrade_wait();
    let options = &arguments.options;
    ensure!(
        options.path_labels.is_none() || !arguments.paths.iter().any(|path| path.is_file()),
        "--path-labels applies to directories, not to files\n\
         hint: give the directory whose subdirectories the template names"
    );
    let report = &mut Report::new(options.dry_run);
    let (input, documents) = read_input(gateway, &arguments.paths, report).await?;
    let input = &input;
    let mut stored_files = build_stored_files(input, documents);
    let linked_ids = &copy_label_changes(gateway, &mut stored_files, options, report).await?;
    let stored_files = &stored_files;
    let changed_files = input.files.iter().filter(|file| is_file_changed(file, stored_files));
    let changed_files = &Vec::from_iter(changed_files);
    let states = &FileStates::fetch(gateway, input, stored_files).await?;
    let moves = Moves::new(changed_files, stored_files, states);
    let evidence = Evidence::fetch(gateway, options, input, stored_files, changed_files).await?;
    let plan = Plan::new(options, input, stored_files, &moves, linked_ids, states, &evidence);
    let lost_directories =
        &LostDirectories::new(gateway, stored_files, evidence.is_restricted).await?;

    store_rules(gateway, input, options).await?;
    let mut recorder = Recorder::new(input, &evidence, states);
    let mut markers = Vec::new();
    if !options.dry_run {
        let plans = plan.files.iter().filter(|plan| plan.may_store_content());
        let files = Vec::from_iter(plans.map(|plan| plan.file));
        markers = lost_directories.build_markers(gateway, input, stored_files, &files).await?;
        let result = recorder.record_plan(
            gateway,
            &plan,
            stored_files,
            linked_ids,
            encode_markers(&markers),
        );
        result.await.context("cannot record the files to add")?;
    }
    let uploads = upload_files(gateway, &arguments, &plan, &mut recorder, report).await;
    if uploads.is_err() && !options.dry_run {
        // If this fails too, the next command has the nonces of the uploads.
        let _ = timeout(FINAL_CHECKPOINT_TIMEOUT, recorder.record_checkpoint(gateway)).await;
    }
    let Uploads { stored_ids, skipped_ids } = &uploads?;
    if !options.dry_run {
        recorder.record_files(gateway).await.context("cannot record the added files")?;
        let result = lost_directories.record_listing(gateway, input, stored_files).await;
        result.context("cannot record the listed files")?;
        let replaced = plan.files.iter().filter(|plan| {
            let is_edit_of_moved_file = plan.stored.is_some_and(|stored| stored.is_move_target);
            plan.is_changed
                && (plan.has_successors || plan.has_links && !is_edit_of_moved_file)
                && stored_ids.contains(&*plan.file.id)
        });
        remove_links(gateway, &Vec::from_iter(replaced.filter_map(|plan| plan.stored))).await?;
    }
    let paths = &arguments.paths;
    let vanished_files = VanishedFiles {
        gateway,
        options,
        paths,
        input,
        stored_files,
        states,
        linked_ids,
        lost_directories,
        stored_ids,
        skipped_ids,
    };
    let mut deletion = Ok(());
    if options.sync {
        deletion = match vanished_files.process_documents(report).await {
            Ok(true) if !options.dry_run => {
                lost_directories.remove_markers(gateway, input, stored_files, markers).await
            }
            result => result.map(drop),
        };
    }
    let summary = report.print_summary();
    deletion.and(summary)
}

/// Lists and hashes the files of `paths`, and gets the documents that have their directories or IDs.
async fn read_input(
    gateway: &GatewayClient,
    paths: &[PathBuf],
    report: &mut Report,
) -> Result<(Input, Vec<DocumentResponse>)> {
    let mut input = Input::list_paths(paths);
    input.errors.iter().for_each(|(path, error)| report.record_failure(path, error));
    // The documents are read last, so that few change before their uploads.
    let (files, mut ids) = tokio::try_join!(
        read_files(std::mem::take(&mut input.files), report),
        list_stored_ids(gateway, &input.scanned_directories)
    )?;
    report.progress.set_length(files.iter().map(|file| file.length).sum());
    // An ID that is too long fails only its own upload.
    let valid_files = files.iter().filter(|file| file.id.len() <= MAX_ID_BYTES);
    ids.extend(valid_files.map(|file| file.id.clone()));
    Ok((Input { files, ..input }, find_documents(gateway, &ids).await?))
}

#[derive(Default)]
struct Uploads<'a> {
    stored_ids: HashSet<&'a str>,
    /// Those whose documents stay deleted.
    skipped_ids: HashSet<&'a str>,
}

async fn upload_files<'a>(
    gateway: &GatewayClient,
    arguments: &AddArguments,
    plan: &'a Plan<'a>,
    recorder: &mut Recorder<'a>,
    report: &mut Report,
) -> Result<Uploads<'a>> {
    let options = &arguments.options;
    let mut uploads = Uploads::default();
    let mut failed_moves = FailedMoves::new();
    for stage in build_stages(&plan.files) {
        let errors = match stage.is_cyclic {
            true => prepare_cycles(gateway, options, &stage, &mut failed_moves).await?,
            false => HashMap::new(),
        };
        let earlier_failures = failed_moves.clone();
        let add_file = async |partition, plan: &FilePlan<'a>| {
            if let Some(error) = errors.get(&*plan.file.id) {
                bail!("{error}");
            }
            if let Some(id) = get_awaited_content(plan).and_then(|hash| earlier_failures.get(hash))
            {
                bail!("its former content has moved to {id:?}, which could not be added");
            }
            FileUpload { gateway, partition, plan, options }.add_file().await
        };
        let mut results = futures::stream::iter(stage.files)
            .map(async |(partition, plan)| (add_file(partition, plan).await, plan))
            .buffer_unordered(usize::from(arguments.jobs) * gateway.gateway_count());
        while let Some((result, file_plan)) = results.next().await {
            let file = file_plan.file;
            report.progress.inc(file.length);
            match result {
                Ok((outcome, source)) => {
                    match outcome {
                        Outcome::Added { .. } => _ = uploads.stored_ids.insert(&file.id),
                        Outcome::PreviouslyDeleted => _ = uploads.skipped_ids.insert(&file.id),
                        _ => {}
                    }
                    let has_document = !matches!(outcome, Outcome::PreviouslyDeleted);
                    recorder.add_file(file_plan, source, has_document);
                    report.record_outcome(&file.path, outcome);
                    if !options.dry_run && recorder.is_checkpoint_due() {
                        let result = recorder.record_checkpoint(gateway).await;
                        result.context("cannot record the added files")?;
                    }
                }
                Err(error) if affects_all_files(gateway, &error, file.length).await => {
                    let (count, total) = (report.counts.added, plan.files.len());
                    return Err(error.context(format!("stopped after {count} of {total} files")));
                }
                Err(error) => {
                    if !file_plan.former_documents.is_empty() {
                        failed_moves.insert(&file.sha256, &file.id);
                    }
                    report.record_failure(&file.path, &error);
                }
            }
        }
    }
    Ok(uploads)
}

/// Whether `error` comes from the API key or the cluster, and not from one file of `length` bytes.
async fn affects_all_files(gateway: &GatewayClient, error: &anyhow::Error, length: u64) -> bool {
    let exceeds_spool = length > SMALL_FILE_BYTES
        && error.downcast_ref().is_some_and(RequestError::is_spool_failure);
    has_error_code(error, ErrorCode::Unauthorized)
        || has_error_code(error, ErrorCode::Unavailable) && !exceeds_spool
        || error.downcast_ref().is_some_and(RequestError::is_retryable)
            && gateway.request_json(Method::GET, "/health", None).await.is_err()
}
