//! `sealdex backup`, `restore` and `export`, and streaming of files in both directions.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{Stream, TryFutureExt, TryStreamExt};
use indicatif::HumanBytes;
use reqwest::{Body, Method, RequestBuilder, Response};
use serde::Deserialize;
use tempfile::NamedTempFile;
use tokio_util::io::ReaderStream;

use super::output::{format_count, start_progress, write_output};
use super::{ConnectionArguments, GatewayClient};

const READ_BUFFER_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
pub struct BackupArguments {
    /// The file to write; `-` is standard output
    file: PathBuf,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct ExportArguments {
    /// The file to write; `-` is standard output
    #[arg(default_value = "-")]
    file: PathBuf,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// A file that `sealdex backup` wrote; `-` is standard input
    file: PathBuf,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Deserialize)]
struct RestoreReply {
    restored: u64,
    api_keys: Vec<String>,
}

pub(super) async fn create_backup(arguments: BackupArguments) -> Result<()> {
    download_file(&arguments.connection.connect()?, "/v1/backup", &arguments.file).await?;
    eprintln!("The backup holds no key. Restoring it needs this cluster's master key.");
    Ok(())
}

pub(super) async fn export_documents(arguments: ExportArguments) -> Result<()> {
    download_file(&arguments.connection.connect()?, "/v1/export", &arguments.file).await
}

pub(super) async fn restore_backup(arguments: RestoreArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    let (path, length) = inspect_input(&arguments.file)?;
    let progress = start_progress(length);
    let is_consumed = Arc::new(AtomicBool::new(false));
    let attach_body = |request: RequestBuilder| {
        if is_consumed.load(Relaxed) {
            // A pipe cannot be read twice. The first attempt's error is the one reported.
            let error = std::io::Error::other("the input cannot be read again");
            return request
                .body(Body::wrap_stream(futures::stream::iter([Err::<Bytes, _>(error)])));
        }
        let (progress, is_consumed) = (progress.clone(), is_consumed.clone());
        progress.set_position(0);
        request.body(Body::wrap_stream(stream_input(path.clone()).inspect_ok(move |chunk| {
            is_consumed.store(length.is_none(), Relaxed);
            progress.inc(chunk.len() as u64);
        })))
    };
    let reply: RestoreReply =
        gateway.send_request(0, Method::POST, "/v1/restore", attach_body, Response::json).await?;
    progress.finish_and_clear();
    write_output(format!(
        "Restored {} and {} in {:.1?}.\n",
        format_count(reply.restored, "document"),
        format_count(reply.api_keys.len() as u64, "API key"),
        progress.elapsed()
    ))
}

/// Returns the path, or `None` for standard input, and the length of a readable regular file.
pub(super) fn inspect_input(path: &Path) -> Result<(Option<PathBuf>, Option<u64>)> {
    if path == "-" {
        return Ok((None, None));
    }
    let context = || format!("cannot read {}", path.display());
    let metadata = fs::metadata(path).with_context(context)?;
    ensure!(
        !metadata.is_dir(),
        "{} is a directory\nhint: `sealdex add` stores the files of a directory",
        path.display()
    );
    if metadata.is_file() {
        File::open(path).with_context(context)?;
    }
    Ok((Some(path.to_owned()), metadata.is_file().then_some(metadata.len())))
}

/// Streams the file at `path`, or standard input for `None`.
pub(super) fn stream_input(path: Option<PathBuf>) -> impl Stream<Item = std::io::Result<Bytes>> {
    let open_input = async move {
        let input: Box<dyn tokio::io::AsyncRead + Send + Unpin> = match path {
            Some(path) => Box::new(tokio::fs::File::open(path).await?),
            None => Box::new(tokio::io::stdin()),
        };
        Ok(ReaderStream::with_capacity(input, READ_BUFFER_BYTES))
    };
    open_input.try_flatten_stream()
}

/// Writes the body of `GET path` to `destination`. A file is replaced only by a complete download.
pub(super) async fn download_file(
    gateway: &GatewayClient,
    path: &str,
    destination: &Path,
) -> Result<()> {
    if destination == "-" {
        return download_chunks(gateway, path, write_output).await;
    }
    let context = || format!("cannot write {}", destination.display());
    if fs::metadata(destination).is_ok_and(|metadata| !metadata.is_file()) {
        // A rename would replace the device or pipe itself.
        let mut file = File::create(destination).with_context(context)?;
        return download_chunks(gateway, path, |chunk| {
            file.write_all(&chunk).with_context(context)
        })
        .await;
    }
    let target = fs::canonicalize(destination).or_else(|_| std::path::absolute(destination))?;
    let directory = target.parent().with_context(context)?;
    let mut file = NamedTempFile::new_in(directory).with_context(context)?;
    let progress = start_progress(None);
    let download = download_chunks(gateway, path, |chunk| {
        progress.inc(chunk.len() as u64);
        file.write_all(&chunk).with_context(context)
    });
    cancel_on_interrupt(download).await?;
    file.as_file().sync_all().with_context(context)?;
    file.persist(&target).with_context(context)?;
    File::open(directory).and_then(|directory| directory.sync_all()).with_context(context)?;
    progress.finish_and_clear();
    let (size, elapsed) = (HumanBytes(progress.position()), progress.elapsed());
    eprintln!("Wrote {size} to {} in {elapsed:.1?}.", destination.display());
    Ok(())
}

async fn download_chunks(
    gateway: &GatewayClient,
    path: &str,
    mut write_chunk: impl FnMut(Bytes) -> Result<()>,
) -> Result<()> {
    let mut response =
        gateway.send_request(0, Method::GET, path, |request| request, futures::future::ok).await?;
    let url = response.url().origin().ascii_serialization();
    while let Some(chunk) = gateway
        .wait_for_reply(&url, response.chunk())
        .await
        .context("the download is incomplete")?
    {
        write_chunk(chunk)?;
    }
    Ok(())
}

/// Turns Ctrl-C into an error, so that the caller can clean up and say how to resume.
pub(super) async fn cancel_on_interrupt(task: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::select! {
        result = task => result,
        Ok(()) = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
    }
}
