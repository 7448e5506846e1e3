//! `sealdex add`: uploads files in parallel, and reports each one that is not fully searchable.

mod added_files;
mod common_labels;
mod cycles;
mod directory_rules;
mod evidence;
mod file_states;
mod input;
mod instances;
mod label_patch;
mod labeler;
mod listings;
mod lost_directories;
mod move_links;
mod moved_deletions;
mod moves;
mod options;
mod pending_uploads;
mod planner;
mod protection;
mod recorder;
mod report;
mod schedule;
mod second_ids;
mod sources;
mod stored;
mod temporary_document;
mod tombstones;
mod unlinked_moves;
mod upload;
mod upload_form;
mod uploader;
mod vanished;
mod walled_writers;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use sealdex_api::DocumentResponse;
use sealdex_protocol::limits::MAX_ID_BYTES;
use tokio::time::timeout;

use self::directory_rules::store_rules;
use self::evidence::Evidence;
use self::file_states::FileStates;
use self::input::{Input, read_files};
use self::lost_directories::{LostDirectories, encode_markers};
use self::move_links::{copy_label_changes, remove_links};
use self::moves::Moves;
use self::options::AddOptions;
pub(super) use self::options::parse_keyword;
use self::planner::Plan;
use self::recorder::Recorder;
use self::report::Report;
pub(super) use self::sources::build_directory_source;
use self::stored::{build_stored_files, find_documents, is_file_changed, list_stored_ids};
use self::unlinked_moves::UnlinkedMoves;
use self::uploader::{Uploads, upload_files};
use self::vanished::MissingFiles;
use self::walled_writers::refuse_unconfirmed_deletions;
use super::{ConnectionArguments, GatewayClient};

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
    let pending_uploads = states.get_pending_uploads();
    let evidence =
        Evidence::fetch(gateway, options, input, stored_files, changed_files, pending_uploads)
            .await?;
    let mut plan = Plan::new(options, input, stored_files, &moves, linked_ids, states, &evidence);
    refuse_unconfirmed_deletions(gateway, &mut plan).await?;
    let lost_directories =
        &LostDirectories::new(gateway, stored_files, evidence.is_restricted).await?;

    store_rules(gateway, input, options).await?;
    let mut recorder = Recorder::new(input, &evidence, states);
    let mut markers = Vec::new();
    if !options.dry_run {
        let plans = plan.files.iter().filter(|plan| plan.may_store_content());
        let files = Vec::from_iter(plans.map(|plan| plan.file));
        markers = lost_directories.build_markers(gateway, input, stored_files, &files).await?;
    }
    let mut fingerprints = encode_markers(&markers);
    let unlinked_moves =
        &UnlinkedMoves::new(&mut fingerprints, &plan, stored_files, states, linked_ids);
    if !options.dry_run {
        let result = recorder.record_plan(gateway, &plan, stored_files, linked_ids, fingerprints);
        result.await.context("cannot record the files to add")?;
    }
    let concurrency = usize::from(arguments.jobs) * gateway.gateway_count();
    let uploads = upload_files(gateway, options, concurrency, &plan, &mut recorder, report).await;
    if uploads.is_err() && !options.dry_run {
        // If this fails too, the next command has the pending uploads.
        let _ = timeout(FINAL_CHECKPOINT_TIMEOUT, recorder.record_checkpoint(gateway)).await;
    }
    let Uploads { stored_ids, skipped_ids } = &uploads?;
    if !options.dry_run {
        recorder.record_files(gateway, &plan).await.context("cannot record the added files")?;
        let result = lost_directories.record_listing(gateway, input, stored_files).await;
        result.context("cannot record the listed files")?;
        let replaced = plan.files.iter().filter(|plan| {
            let is_edit_of_moved_file = plan.stored.is_some_and(|stored| stored.is_move_target);
            plan.is_changed
                && (plan.has_successors || plan.has_links && !is_edit_of_moved_file)
                && stored_ids.contains(&*plan.file.id)
        });
        let documents = replaced.filter_map(|plan| Some(&plan.stored?.document));
        remove_links(gateway, documents).await?;
    }
    let paths = &arguments.paths;
    let vanished_files = MissingFiles {
        gateway,
        options,
        paths,
        input,
        stored_files,
        states,
        unlinked_moves,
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
