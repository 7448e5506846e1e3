//! `sealdex add`: uploads files in parallel, and reports each one that is not fully searchable.

mod input;
mod renamed;
mod report;
mod upload;
mod upload_form;
mod vanished;

use std::path::PathBuf;

use anyhow::Result;
use futures::StreamExt;
use reqwest::Method;
use sealdex_api::ErrorCode;

use self::input::Input;
use self::renamed::FormerDocuments;
use self::report::Report;
use self::upload::{FileUpload, UploadOptions};
use self::vanished::{find_directory_documents, process_vanished_files};
use super::error::{RequestError, has_error_code};
use super::{ConnectionArguments, GatewayClient};

#[derive(clap::Args)]
pub struct AddArguments {
    /// Files, and directories to add recursively. A file's ID is its path as given
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    options: UploadOptions,
    /// With --sync, delete the documents of vanished files, unless a file failed
    #[arg(long, requires = "sync")]
    delete: bool,
    /// Concurrent uploads for each gateway
    #[arg(short, long, default_value_t = 32, value_parser = clap::value_parser!(u8).range(1..=64))]
    jobs: u8,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) async fn add_files(arguments: AddArguments) -> Result<()> {
    let gateway = &arguments.connection.connect()?;
    let options = &arguments.options;
    let mut report = Report::new();
    let input = Input::list_paths(&arguments.paths, &mut report);
    let documents = find_directory_documents(gateway, &input).await?;
    let former_documents = &FormerDocuments::new(&documents);
    let mut uploads = futures::stream::iter(input.files.iter().enumerate())
        .map(|(partition, file)| async move {
            (
                FileUpload { gateway, partition, file, options, former_documents }.add_file().await,
                file,
            )
        })
        .buffer_unordered(usize::from(arguments.jobs) * gateway.gateway_count());
    while let Some((result, file)) = uploads.next().await {
        report.progress.inc(file.length);
        match result {
            Ok(outcome) => report.record_outcome(&file.path, outcome),
            Err(error) if affects_all_files(gateway, &error).await => {
                let message =
                    format!("stopped after {} of {} files", report.counts.added, input.files.len());
                return Err(error.context(message));
            }
            Err(error) => report.record_failure(&file.path, &error),
        }
    }
    if options.sync {
        // A renamed file whose upload failed would otherwise lose its only document.
        let should_delete = arguments.delete && report.counts.failures == 0;
        process_vanished_files(gateway, &documents, should_delete, &mut report).await;
    }
    report.print_summary()
}

/// Whether `error` comes from the API key or the cluster, and not from one file.
async fn affects_all_files(gateway: &GatewayClient, error: &anyhow::Error) -> bool {
    has_error_code(error, ErrorCode::Unauthorized)
        || has_error_code(error, ErrorCode::Unavailable)
        || error.downcast_ref().is_some_and(RequestError::is_retryable)
            && gateway.request_json(Method::GET, "/health", None).await.is_err()
}
