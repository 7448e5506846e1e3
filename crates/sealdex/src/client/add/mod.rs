//! `sealdex add`: uploads files in parallel, and reports each one that is not fully searchable.

mod added_files;
mod directory_rules;
mod input;
mod labeler;
mod options;
mod report;
mod stored;
mod upload;
mod upload_form;
mod vanished;

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use reqwest::Method;
use sealdex_api::ErrorCode;
use sealdex_protocol::limits::MAX_CONTENT_BYTES;

use self::added_files::{FileHistory, FileSet, list_name_identities};
use self::directory_rules::store_rules;
pub(super) use self::input::build_directory_source;
use self::input::{Input, InputFile};
use self::labeler::Labeler;
use self::options::AddOptions;
pub(super) use self::options::parse_keyword;
use self::report::Report;
use self::stored::{MAX_CONCURRENT_REQUESTS, StoredFile, StoredFiles, list_stored_files};
use self::upload::FileUpload;
use self::vanished::process_vanished_files;
use super::error::{RequestError, has_error_code};
use super::{ConnectionArguments, GatewayClient};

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
    let gateway = &arguments.connection.connect()?;
    let options = &arguments.options;
    ensure!(
        options.path_labels.is_none() || !arguments.paths.iter().any(|path| path.is_file()),
        "--path-labels applies to directories, not to files\n\
         hint: give the directory whose subdirectories the template names"
    );
    let mut report = Report::new(options.dry_run);
    let input = Input::list_paths(&arguments.paths, &mut report);
    let stored_files = &list_stored_files(gateway, &input).await?;
    let changed_files = &list_changed_files(&input, stored_files).await;
    let history = find_file_history(gateway, &input, stored_files, changed_files).await?;
    let labeler =
        &Labeler::new(gateway, options, &input, stored_files, changed_files, history).await?;
    store_rules(gateway, &input, options).await?;
    let mut added_files = FileSet::default();
    let mut uploads = futures::stream::iter(input.files.iter().enumerate())
        .map(async |(partition, file)| {
            let upload = FileUpload { gateway, partition, file, options, labeler, stored_files };
            (upload.add_file().await, file)
        })
        .buffer_unordered(usize::from(arguments.jobs) * gateway.gateway_count());
    while let Some((result, file)) = uploads.next().await {
        report.progress.inc(file.length);
        match result {
            Ok(outcome) => {
                added_files.add_file(&file.source, &file.compute_sha256().await?);
                labeler.record_history(file, stored_files, &mut added_files).await?;
                report.record_outcome(&file.path, outcome);
            }
            Err(error) if affects_all_files(gateway, &error).await => {
                let message =
                    format!("stopped after {} of {} files", report.counts.added, input.files.len());
                return Err(error.context(message));
            }
            Err(error) => report.record_failure(&file.path, &error),
        }
    }
    if !options.dry_run {
        list_replaced_versions(stored_files).await.remove_from_cluster(gateway).await?;
        added_files.insert_into_cluster(gateway).await.context("cannot record the added files")?;
    }
    let deletion = match options.sync {
        true => process_vanished_files(gateway, stored_files, options, &mut report).await,
        false => Ok(()),
    };
    let summary = report.print_summary();
    deletion.and(summary)
}

/// Returns the readable files whose bytes the listed document with their ID does not have.
async fn list_changed_files<'a>(
    input: &'a Input,
    stored_files: &StoredFiles<'_>,
) -> Vec<&'a InputFile> {
    let select_changed = async |file: &'a InputFile| {
        // The upload reports an unreadable file.
        let sha256 = file.compute_sha256().await.ok()?;
        let stored = stored_files.get(&*file.path.to_string_lossy());
        stored.is_none_or(|stored| stored.document.sha256 != Some(sha256)).then_some(file)
    };
    let files = input.files.iter().filter(|file| file.length <= MAX_CONTENT_BYTES);
    let results = futures::stream::iter(files).map(select_changed);
    results.buffer_unordered(MAX_CONCURRENT_REQUESTS).filter_map(std::future::ready).collect().await
}

/// Returns what earlier commands recorded about `files`: their versions and origins, and then their
/// labels.
async fn find_file_history(
    gateway: &GatewayClient,
    input: &Input,
    stored_files: &StoredFiles<'_>,
    files: &[&InputFile],
) -> Result<(FileHistory, FileHistory)> {
    let sources: HashSet<_> = stored_files.values().map(StoredFile::get_source).collect();
    let mut candidates = FileSet::default();
    let mut labels = FileSet::default();
    let roots = input.directories.iter().map(|root| &*root.source).collect();
    for file in files {
        let sha256 = file.compute_sha256().await?;
        if !sources.contains(&*file.source) {
            candidates.add_file(&file.source, &sha256);
            labels.add_label(&file.source, "");
        }
        for identity in list_name_identities(&roots, &file.source).iter().chain([&sha256]) {
            candidates.add_origin(identity, 0);
            labels.add_label(identity, "");
        }
    }
    tokio::try_join!(candidates.find_in_cluster(gateway), labels.find_in_cluster(gateway))
}

/// Returns the stored versions of the files that have changed.
async fn list_replaced_versions(stored_files: &StoredFiles<'_>) -> FileSet {
    let mut versions = FileSet::default();
    for StoredFile { document, input_file, .. } in stored_files.values() {
        if let Some((file, sha256)) = input_file.zip(document.sha256.as_ref())
            && file.compute_sha256().await.is_ok_and(|current| current != *sha256)
        {
            versions.add_file(&file.source, sha256);
        }
    }
    versions
}

/// Whether `error` comes from the API key or the cluster, and not from one file.
async fn affects_all_files(gateway: &GatewayClient, error: &anyhow::Error) -> bool {
    has_error_code(error, ErrorCode::Unauthorized)
        || has_error_code(error, ErrorCode::Unavailable)
        || error.downcast_ref().is_some_and(RequestError::is_retryable)
            && gateway.request_json(Method::GET, "/health", None).await.is_err()
}
