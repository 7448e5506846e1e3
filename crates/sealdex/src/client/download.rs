//! Responses that are files.

use std::fs::{self, File};
use std::io::{SeekFrom, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use futures::{Stream, StreamExt, TryStreamExt};
use indicatif::HumanBytes;
use reqwest::{Body, Method, RequestBuilder};
use sealdex_api::{BACKUP_TRAILER_BYTES, decode_backup_trailer};
use sealdex_process::is_hangup_fatal;
use tokio::io::AsyncSeekExt;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::io::ReaderStream;

use super::GatewayClient;
use super::output::{OutputClosed, start_progress, write_output};
use super::staging::publish_file;

pub(super) const READ_BUFFER_BYTES: usize = 1 << 20;
/// The kernel's limit for one path.
pub(super) const MAX_LINK_DEPTH: usize = 40;
const STANDARD_OUTPUT_DESCRIPTOR: u32 = 1;
/// The record that ends a ZIP archive without a comment.
const ZIP_END_BYTES: usize = 22;
const ZIP_END_SIGNATURE: &[u8] = b"PK\x05\x06";
/// In a large archive, it follows the ZIP64 end record and its locator.
const ZIP64_END_BYTES: u64 = 56;
const ZIP64_LOCATOR_BYTES: usize = 20;
const ZIP64_LOCATOR_SIGNATURE: &[u8] = b"PK\x06\x07";
const ZIP_TRAILER_BYTES: usize = ZIP64_LOCATOR_BYTES + ZIP_END_BYTES;
const MAX_END_MARKER_BYTES: usize = BACKUP_TRAILER_BYTES + ZIP_TRAILER_BYTES;

/// What shows that a download is complete. Behind an HTTP/1.0 proxy, an aborted response ends like
/// any other.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum EndMarker {
    ContentLength,
    BackupTrailer,
    ZipEnd,
    /// It is not written.
    EmptyLine,
}

pub(super) enum RequestBody {
    Json(serde_json::Value),
    Files(Vec<FileSuffix>),
}

/// A file's bytes from an offset.
#[derive(Clone)]
pub(super) struct FileSuffix {
    pub path: PathBuf,
    pub offset: u64,
}

/// Streams the concatenation of `files`.
pub(super) fn stream_suffixes(
    files: Vec<FileSuffix>,
) -> impl Stream<Item = std::io::Result<Bytes>> {
    let open_file = async |FileSuffix { path, offset }| {
        let mut file = tokio::fs::File::open(path).await?;
        file.seek(SeekFrom::Start(offset)).await?;
        std::io::Result::Ok(ReaderStream::with_capacity(file, READ_BUFFER_BYTES))
    };
    futures::stream::iter(files).then(open_file).try_flatten()
}

/// A request whose response is a file.
pub(super) struct Download<'a> {
    pub gateway: &'a GatewayClient,
    pub path: &'a str,
    /// Makes the request a POST.
    pub body: Option<RequestBody>,
    pub end_marker: EndMarker,
}

impl<'a> Download<'a> {
    /// Describes `GET path`, whose response has a `Content-Length`.
    pub fn new(gateway: &'a GatewayClient, path: &'a str) -> Self {
        Self { gateway, path, body: None, end_marker: EndMarker::ContentLength }
    }
}

/// A file is replaced only by a complete download.
pub(super) async fn write_download(download: &Download<'_>, destination: &Path) -> Result<()> {
    let descriptor = find_descriptor(destination);
    if destination == "-" || descriptor == Some(STANDARD_OUTPUT_DESCRIPTOR) {
        return match download_chunks(download, write_output).await {
            // Only a document's content may be cut short on purpose, as by `head`.
            Err(error)
                if error.is::<OutputClosed>()
                    && download.end_marker != EndMarker::ContentLength =>
            {
                anyhow::bail!("the output is incomplete: {error}\nhint: see why its reader exited")
            }
            result => result,
        };
    }
    let context = || format!("cannot write {}", destination.display());
    if descriptor.is_some() || fs::metadata(destination).is_ok_and(|metadata| !metadata.is_file()) {
        // A rename would replace the device, the pipe or the file that the shell has opened.
        let mut file = File::options().append(true).open(destination).with_context(context)?;
        return download_chunks(download, |chunk| file.write_all(&chunk).with_context(context))
            .await;
    }
    let target = fs::canonicalize(destination).or_else(|_| std::path::absolute(destination))?;
    let directory = target.parent().with_context(context)?;
    let progress = start_progress(None);
    let write_file = async {
        let mut file = tempfile::tempfile_in(directory).with_context(context)?;
        download_chunks(download, |chunk| {
            progress.inc(chunk.len() as u64);
            file.write_all(&chunk).with_context(context)
        })
        .await?;
        publish_file(file, &target).with_context(context)
    };
    cancel_on_interrupt(write_file).await?;
    progress.finish_and_clear();
    let (size, elapsed) = (HumanBytes(progress.position()), progress.elapsed());
    eprintln!("Wrote {size} to {} in {elapsed:.1?}.", destination.display());
    Ok(())
}

/// Returns the number of the open file that `path` names, as `/dev/fd/3` or `/dev/stdout` does.
fn find_descriptor(path: &Path) -> Option<u32> {
    let follow_link = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    let directory = fs::canonicalize("/dev/fd").ok()?;
    let link = std::iter::successors(std::path::absolute(path).ok(), follow_link)
        .take(MAX_LINK_DEPTH)
        .find(|link| {
            link.parent().and_then(|parent| parent.canonicalize().ok()).as_ref() == Some(&directory)
        })?;
    link.file_name()?.to_str()?.parse().ok()
}

pub(super) async fn download_chunks(
    download: &Download<'_>,
    mut write_chunk: impl FnMut(Bytes) -> Result<()>,
) -> Result<()> {
    let Download { gateway, path, body, end_marker } = download;
    let method = if body.is_some() { Method::POST } else { Method::GET };
    let attach_body = |request: RequestBuilder| match body {
        None => request,
        Some(RequestBody::Json(value)) => request.json(value),
        Some(RequestBody::Files(files)) => {
            request.body(Body::wrap_stream(stream_suffixes(files.clone())))
        }
    };
    let mut response =
        gateway.send_request(0, method, path, attach_body, futures::future::ok).await?;
    let url = response.url().origin().ascii_serialization();
    // An empty export is one empty line, as if it followed the end of a line.
    let mut last_bytes = vec![b'\n'];
    let mut withheld = Bytes::new();
    let mut byte_count = 0;
    while let Some(mut chunk) = gateway
        .wait_for_reply(&url, response.chunk())
        .await
        .context("the download is incomplete")?
    {
        byte_count += chunk.len() as u64;
        last_bytes.drain(..last_bytes.len().saturating_sub(MAX_END_MARKER_BYTES));
        last_bytes.extend(&chunk[chunk.len().saturating_sub(MAX_END_MARKER_BYTES)..]);
        if *end_marker == EndMarker::EmptyLine && !chunk.is_empty() {
            write_chunk(std::mem::replace(&mut withheld, chunk.split_off(chunk.len() - 1)))?;
        }
        write_chunk(chunk)?;
    }
    let is_complete = match end_marker {
        EndMarker::ContentLength => true,
        EndMarker::BackupTrailer => decode_backup_trailer(&last_bytes).is_some(),
        EndMarker::ZipEnd => last_bytes.last_chunk().is_some_and(|end| is_zip_end(end, byte_count)),
        EndMarker::EmptyLine => last_bytes.ends_with(b"\n\n"),
    };
    ensure!(
        is_complete,
        "the download is incomplete: it has no end marker\n\
         hint: the gateway's log has the cause; run the command again"
    );
    Ok(())
}

/// Whether `trailer` ends an archive of `length` bytes. A member can be an archive too, but the
/// offsets in its end record are relative to its own start.
fn is_zip_end(trailer: &[u8; ZIP_TRAILER_BYTES], length: u64) -> bool {
    let (locator, end) = trailer.split_at(ZIP64_LOCATOR_BYTES);
    let [directory_length, directory_offset] =
        [12, 16].map(|offset| u64::from((&end[offset..]).get_u32_le()));
    let zip64_offset = length.checked_sub(ZIP64_END_BYTES + ZIP_TRAILER_BYTES as u64);
    end.starts_with(ZIP_END_SIGNATURE)
        && (directory_offset + directory_length + ZIP_END_BYTES as u64 == length
            || locator.starts_with(ZIP64_LOCATOR_SIGNATURE)
                && zip64_offset == Some((&locator[8..]).get_u64_le()))
}

/// Turns Ctrl-C, SIGTERM and SIGHUP into an error, so that the caller can clean up and say how to
/// resume. The handlers are installed before `task` starts.
pub(super) async fn cancel_on_interrupt(task: impl Future<Output = Result<()>>) -> Result<()> {
    let mut kinds = vec![SignalKind::interrupt(), SignalKind::terminate()];
    kinds.extend(is_hangup_fatal().then(SignalKind::hangup));
    let mut signals = kinds.into_iter().map(signal).collect::<Result<Vec<_>, _>>()?;
    let arrivals = signals.iter_mut().map(|signal| Box::pin(signal.recv()));
    tokio::select! {
        result = task => result,
        _ = futures::future::select_all(arrivals) => anyhow::bail!("interrupted"),
    }
}
