//! `sealdex add`: uploads files in parallel, and reports each one that is not fully searchable.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use indicatif::{HumanBytes, ProgressBar};
use reqwest::{Method, Response};
use sealdex_protocol::limits::{MAX_CONTENT_BYTES, MAX_KEYWORD_BYTES};
use sealdex_text::normalize_keyword;
use serde::Deserialize;
use walkdir::WalkDir;

use super::error::RequestError;
use super::gateway::build_item_path;
use super::output::{escape_text, format_count, start_progress, write_output};
use super::upload_form::UploadForm;
use super::{ConnectionArguments, GatewayClient};

/// Time between progress lines when standard error is not a terminal.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct AddArguments {
    /// Files, and directories to add recursively. A file's ID is its path as given
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// An extra keyword for every file, such as client:acme; may be repeated
    #[arg(short, long = "keyword", value_name = "KEYWORD", value_parser = parse_keyword)]
    keywords: Vec<String>,
    /// Concurrent uploads for each gateway
    #[arg(short, long, default_value_t = 32, value_parser = clap::value_parser!(u8).range(1..=64))]
    jobs: u8,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Deserialize)]
struct UploadReply {
    warning: Option<String>,
}

struct InputFile {
    path: PathBuf,
    length: u64,
}

struct Report {
    progress: ProgressBar,
    last_log_time: Instant,
    added_count: u64,
    added_bytes: u64,
    warning_count: u64,
    failure_count: u64,
}

fn parse_keyword(keyword: &str) -> Result<String> {
    let is_valid = (1..=MAX_KEYWORD_BYTES).contains(&normalize_keyword(keyword).len());
    ensure!(is_valid, "a keyword must have 1 to {MAX_KEYWORD_BYTES} bytes");
    Ok(keyword.to_owned())
}

pub(super) async fn add_files(arguments: AddArguments) -> Result<()> {
    let gateway = &arguments.connection.connect()?;
    let mut report = Report::new();
    let files = list_files(&arguments.paths, &mut report);
    let file_count = files.len() as u64;
    let form = &UploadForm::new(&arguments.keywords);
    let mut uploads = futures::stream::iter(files.into_iter().enumerate())
        .map(|(index, file)| async move { (upload_file(gateway, index, &file, form).await, file) })
        .buffer_unordered(usize::from(arguments.jobs) * gateway.gateway_count());
    while let Some((result, file)) = uploads.next().await {
        report.progress.inc(file.length);
        match result {
            Ok(reply) => report.record_upload(&file, reply.warning),
            Err(error) if affects_all_files(gateway, &error).await => {
                let added_count = report.added_count;
                return Err(
                    error.context(format!("stopped after {added_count} of {file_count} files"))
                );
            }
            Err(error) => report.record_failure(&file.path, &error),
        }
    }
    report.print_summary()
}

fn list_files(paths: &[PathBuf], report: &mut Report) -> Vec<InputFile> {
    let mut files = Vec::new();
    for root in paths {
        for entry in WalkDir::new(root).follow_links(true).sort_by_file_name() {
            match entry.and_then(|entry| Ok((entry.metadata()?, entry.into_path()))) {
                Ok((metadata, _)) if metadata.is_dir() => {}
                Ok((metadata, path)) if metadata.is_file() => {
                    report.progress.inc_length(metadata.len());
                    files.push(InputFile { path, length: metadata.len() });
                }
                Ok((_, path)) => report.record_failure(&path, &"not a regular file"),
                Err(error) => {
                    let reason = error.io_error().map_or(error.to_string(), ToString::to_string);
                    report.record_failure(error.path().unwrap_or(root), &reason);
                }
            }
        }
    }
    files
}

async fn upload_file(
    gateway: &GatewayClient,
    index: usize,
    file: &InputFile,
    form: &UploadForm,
) -> Result<UploadReply> {
    let id = file.path.to_str().context("the path is not valid UTF-8, so it cannot be an ID")?;
    ensure!(
        file.length <= MAX_CONTENT_BYTES,
        "the file exceeds the limit of {MAX_CONTENT_BYTES} bytes"
    );
    // Fails early: inside the request, a permission error would be retried like a network error.
    tokio::fs::File::open(&file.path).await?;
    let attach_body = |request| form.attach_file(request, &file.path);
    let path = build_item_path("documents", id)?;
    Ok(gateway.send_request(index, Method::PUT, &path, attach_body, Response::json).await?)
}

/// Whether `error` comes from the API key or the cluster, and not from one file.
async fn affects_all_files(gateway: &GatewayClient, error: &anyhow::Error) -> bool {
    let Some(error) = error.downcast_ref::<RequestError>() else { return false };
    error.has_code("unauthorized")
        || error.has_code("unavailable")
        || error.is_retryable() && gateway.request_json(Method::GET, "/health", None).await.is_err()
}

impl Report {
    fn new() -> Self {
        Self {
            progress: start_progress(Some(0)),
            last_log_time: Instant::now(),
            added_count: 0,
            added_bytes: 0,
            warning_count: 0,
            failure_count: 0,
        }
    }

    fn record_upload(&mut self, file: &InputFile, warning: Option<String>) {
        self.added_count += 1;
        self.added_bytes += file.length;
        self.progress.set_message(format!("{} added", format_count(self.added_count, "file")));
        if self.progress.is_hidden() && self.last_log_time.elapsed() >= LOG_INTERVAL {
            self.last_log_time = Instant::now();
            eprintln!("{:.0?}: {}", self.progress.elapsed(), self.progress.message());
        }
        if let Some(warning) = warning {
            self.warning_count += 1;
            self.print_problem("warning", &file.path, &warning);
        }
    }

    fn record_failure(&mut self, path: &Path, reason: &dyn std::fmt::Display) {
        self.failure_count += 1;
        self.print_problem("failed", path, &format!("{reason:#}"));
    }

    fn print_problem(&self, severity: &str, path: &Path, reason: &str) {
        let path = path.to_string_lossy();
        self.progress
            .suspend(|| eprintln!("{severity}: {}: {}", escape_text(&path), escape_text(reason)));
    }

    fn print_summary(&self) -> Result<()> {
        self.progress.finish_and_clear();
        let mut summary = format!(
            "Added {} ({}) in {:.1?}.",
            format_count(self.added_count, "file"),
            HumanBytes(self.added_bytes),
            self.progress.elapsed()
        );
        if self.warning_count > 0 {
            let files = format_count(self.warning_count, "file");
            summary += &format!(" The text of {files} is missing or incomplete in the index.");
        }
        let output_result = write_output(summary + "\n");
        ensure!(
            self.failure_count == 0,
            "{} could not be added\nhint: see the lines above; adding a file again replaces it",
            format_count(self.failure_count, "file")
        );
        output_result
    }
}
