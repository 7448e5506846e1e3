//! `sealdex backup`, `restore` and `export`, and streaming of files in both directions.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt};
use indicatif::HumanBytes;
use reqwest::{Body, Method, RequestBuilder, Response};
use sealdex_api::{BACKUP_TRAILER_BYTES, BackupTrailer, decode_backup_trailer};
use serde::Deserialize;
use tempfile::NamedTempFile;
use tokio::io::AsyncSeekExt;
use tokio_util::io::ReaderStream;

use super::output::{format_count, start_progress, write_output};
use super::{ConnectionArguments, GatewayClient};

const READ_BUFFER_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
pub struct BackupArguments {
    /// The file to write; `-` is standard output
    file: PathBuf,
    /// Omit the documents that are unchanged since this earlier backup
    #[arg(long, value_name = "BACKUP")]
    since: Option<PathBuf>,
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
    /// A full backup, then its incremental backups, oldest first; `-` is standard input
    #[arg(required = true)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Deserialize)]
struct RestoreReply {
    restored: u64,
    api_keys: Vec<String>,
}

/// What shows that a download is complete. Behind an HTTP/1.0 proxy, an aborted response ends like
/// any other.
#[derive(Clone, Copy, PartialEq)]
enum EndMarker {
    ContentLength,
    BackupTrailer,
    /// It is not written.
    EmptyLine,
}

/// A request whose response is a file.
struct Download<'a> {
    gateway: &'a GatewayClient,
    path: &'a str,
    /// A file and an offset in it. The request is then a POST of the bytes from there.
    body: Option<(PathBuf, u64)>,
    end_marker: EndMarker,
}

pub(super) async fn create_backup(arguments: BackupArguments) -> Result<()> {
    let mut body = None;
    if let Some(base) = arguments.since {
        let offset = find_manifest(&base)
            .with_context(|| format!("cannot use {} as the earlier backup", base.display()))?;
        ensure!(
            fs::canonicalize(&arguments.file).ok() != Some(fs::canonicalize(&base)?),
            "the new backup would replace {}, which it needs\nhint: choose another file name",
            base.display()
        );
        body = Some((base, offset));
    }
    let gateway = &arguments.connection.connect()?;
    let requirement = if body.is_some() { " and the earlier backups" } else { "" };
    let download =
        Download { gateway, path: "/v1/backup", body, end_marker: EndMarker::BackupTrailer };
    write_download(&download, &arguments.file).await?;
    eprintln!(
        "The backup holds no key. Restoring it needs this cluster's master key{requirement}."
    );
    Ok(())
}

/// Returns the offset of the manifest in the backup at `path`.
fn find_manifest(path: &Path) -> Result<u64> {
    let mut file = File::open(path)?;
    let offset = file.metadata()?.len().saturating_sub(BACKUP_TRAILER_BYTES as u64);
    let mut trailer = BackupTrailer::default();
    file.seek(SeekFrom::Start(offset))?;
    file.read_exact(&mut trailer)?;
    decode_backup_trailer(&trailer).and_then(|length| offset.checked_sub(length)).context(
        "it is not a backup, is truncated, or was written by version 0.1\nhint: take a full backup",
    )
}

pub(super) async fn export_documents(arguments: ExportArguments) -> Result<()> {
    let gateway = &arguments.connection.connect()?;
    let path = "/v1/export?end_marker=true";
    let download = Download { gateway, path, body: None, end_marker: EndMarker::EmptyLine };
    write_download(&download, &arguments.file).await
}

pub(super) async fn restore_backup(arguments: RestoreArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    let inputs = arguments.files.iter().rev().map(|file| inspect_input(file));
    let (paths, lengths): (Vec<_>, Vec<_>) = inputs.collect::<Result<_>>()?;
    let length: Option<u64> = lengths.into_iter().sum();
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
        let chunks = futures::stream::iter(paths.clone()).flat_map(stream_input);
        request.body(Body::wrap_stream(chunks.inspect_ok(move |chunk| {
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

/// Writes the body of `GET path`, which has a `Content-Length`, to `destination`.
pub(super) async fn download_file(
    gateway: &GatewayClient,
    path: &str,
    destination: &Path,
) -> Result<()> {
    let download = Download { gateway, path, body: None, end_marker: EndMarker::ContentLength };
    write_download(&download, destination).await
}

/// A file is replaced only by a complete download.
async fn write_download(download: &Download<'_>, destination: &Path) -> Result<()> {
    if destination == "-" {
        return download_chunks(download, write_output).await;
    }
    let context = || format!("cannot write {}", destination.display());
    if fs::metadata(destination).is_ok_and(|metadata| !metadata.is_file()) {
        // A rename would replace the device or pipe itself.
        let mut file = File::create(destination).with_context(context)?;
        return download_chunks(download, |chunk| file.write_all(&chunk).with_context(context))
            .await;
    }
    let target = fs::canonicalize(destination).or_else(|_| std::path::absolute(destination))?;
    let directory = target.parent().with_context(context)?;
    let mut file = NamedTempFile::new_in(directory).with_context(context)?;
    let progress = start_progress(None);
    let download = download_chunks(download, |chunk| {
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
    download: &Download<'_>,
    mut write_chunk: impl FnMut(Bytes) -> Result<()>,
) -> Result<()> {
    let Download { gateway, path, body, end_marker } = download;
    let method = if body.is_some() { Method::POST } else { Method::GET };
    let attach_body = |request: RequestBuilder| {
        let Some((file, offset)) = body.clone() else { return request };
        let open_file = async move {
            let mut file = tokio::fs::File::open(file).await?;
            file.seek(SeekFrom::Start(offset)).await?;
            std::io::Result::Ok(ReaderStream::with_capacity(file, READ_BUFFER_BYTES))
        };
        request.body(Body::wrap_stream(open_file.try_flatten_stream()))
    };
    let mut response =
        gateway.send_request(0, method, path, attach_body, futures::future::ok).await?;
    let url = response.url().origin().ascii_serialization();
    // An empty export is one empty line, as if it followed the end of a line.
    let mut last_bytes = vec![b'\n'];
    let mut withheld = Bytes::new();
    while let Some(mut chunk) = gateway
        .wait_for_reply(&url, response.chunk())
        .await
        .context("the download is incomplete")?
    {
        last_bytes.drain(..last_bytes.len().saturating_sub(BACKUP_TRAILER_BYTES));
        last_bytes.extend(&chunk[chunk.len().saturating_sub(BACKUP_TRAILER_BYTES)..]);
        if *end_marker == EndMarker::EmptyLine && !chunk.is_empty() {
            write_chunk(std::mem::replace(&mut withheld, chunk.split_off(chunk.len() - 1)))?;
        }
        write_chunk(chunk)?;
    }
    let is_complete = match end_marker {
        EndMarker::ContentLength => true,
        EndMarker::BackupTrailer => decode_backup_trailer(&last_bytes).is_some(),
        EndMarker::EmptyLine => last_bytes.ends_with(b"\n\n"),
    };
    ensure!(
        is_complete,
        "the download is incomplete: it has no end marker\n\
         hint: the gateway's log has the cause; run the command again"
    );
    Ok(())
}

/// Turns Ctrl-C into an error, so that the caller can clean up and say how to resume.
pub(super) async fn cancel_on_interrupt(task: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::select! {
        result = task => result,
        Ok(()) = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
    }
}
