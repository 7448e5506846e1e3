//! `sealdex import`: sends batches of lines, each to all gateways at once.

use std::collections::BTreeMap;
use std::convert::identity;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use reqwest::{Body, Method, RequestBuilder, Response, header};
use sealdex_api::{ImportResponse, PARENT_KEY_HEADER};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::ConnectionArguments;
use super::download::cancel_on_interrupt;
use super::error::RequestError;
use super::import_batch::{BLOCK_BYTES, BatchReader, BlockReader};
use super::import_containers::check_member_counts;
use super::import_partition::{FileBatch, Partitioner};
use super::import_spool::SpooledBatch;
use super::import_utf16::{Utf16Reader, find_unit_decoder};
use super::output::{format_count, start_progress, write_output};
use super::transfer::inspect_input;

/// Below what a gateway spools before it builds.
const DEFAULT_BATCH_MIB: u32 = 96 << 10;
/// A file up to this size is applied as one batch, which builds no segment. It has
/// fewer lines than a batch may have operations.
const MAX_ATOMIC_FILE_BYTES: u64 = 96 << 10;
const PARENT_JOB_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct ImportArguments {
    /// One {"id", "keywords", "text"} object a line; `-` is standard input
    file: PathBuf,
    /// Skip the lines before this one, to resume an interrupted import
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    start_line: u64,
    /// MiB of input in one request
    #[arg(long, default_value_t = DEFAULT_BATCH_MIB, value_parser = clap::value_parser!(u32).range(1..))]
    batch_mib: u32,
    /// Let a line without text or file overwrite a document that has content
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

enum Input {
    /// A regular file of UTF-8.
    File(PathBuf),
    Stream(Box<dyn BufRead + Send>),
}

/// Lines that each attempt of a request can read from their start.
enum Batch {
    File(FileBatch),
    Spooled(Arc<SpooledBatch>),
}

struct Import {
    partitioner: Arc<Partitioner>,
    path: String,
    document_count: u64,
    /// Every earlier line is durable.
    next_line: u64,
    /// The expected member count of each container that lacked members at the end of its request.
    incomplete_containers: BTreeMap<String, u64>,
    /// Set if the input may take several requests.
    parent_key: Option<String>,
    parent_job: Option<u64>,
}

pub(super) async fn import_documents(arguments: ImportArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    let (input, length) = open_input(&arguments.file)?;
    let is_atomic = matches!(length, Some(..=MAX_ATOMIC_FILE_BYTES));
    let partition_count = if is_atomic { 1 } else { gateway.gateway_count() };
    let path = format!("/v1/import?atomic={is_atomic}&replace={}", arguments.replace);
    let batch_bytes = (u64::from(arguments.batch_mib) << 20) * partition_count as u64;
    let is_compressed = gateway.may_be_remote();
    let progress = start_progress(length);
    let partitioner = Arc::new(Partitioner {
        gateway,
        partition_count,
        is_compressed,
        progress: progress.clone(),
    });
    let mut import = Import {
        partitioner,
        path,
        document_count: 0,
        next_line: arguments.start_line,
        incomplete_containers: BTreeMap::new(),
        parent_key: length
            .is_none_or(|length| {
                length > batch_bytes || partition_count > 1 || matches!(input, Input::Stream(_))
            })
            .then(|| format!("{:032x}", rand::random::<u128>())),
        parent_job: None,
    };

    let result = match input {
        Input::File(path) => cancel_on_interrupt(import.send_file(path, batch_bytes)).await,
        Input::Stream(stream) => cancel_on_interrupt(import.send_stream(stream, batch_bytes)).await,
    };
    progress.finish_and_clear();
    import.end_parent_job().await;
    if result.is_err() && import.next_line > arguments.start_line {
        eprintln!("To resume, run the command again with --start-line {}.", import.next_line);
        if !import.incomplete_containers.is_empty() {
            let containers = format_count(import.incomplete_containers.len() as u64, "container");
            eprintln!(
                "That does not check that the input has all members of {containers} before that line."
            );
        }
    }
    result.with_context(|| format!("cannot import {}", arguments.file.display()))?;
    let documents = format_count(import.document_count, "document");
    write_output(format!("Imported {documents} in {:.1?}.\n", progress.elapsed()))?;
    check_member_counts(&import.partitioner.gateway, &import.incomplete_containers).await
}

/// Opens `path` as UTF-8, and returns its length if that is known.
fn open_input(path: &Path) -> Result<(Input, Option<u64>)> {
    for (extension, program) in [("gz", "gzip"), ("xz", "xz"), ("zst", "zstd"), ("bz2", "bzip2")] {
        if path.extension().is_some_and(|actual| actual == extension) {
            bail!("{path:?} is compressed\nhint: run `{program} -dc {path:?} | sealdex import -`");
        }
    }
    let (path, length) = inspect_input(path)?;
    let mut input: Box<dyn Read + Send> = match &path {
        Some(path) => Box::new(File::open(path)?),
        None => Box::new(io::stdin()),
    };
    let mut start = Vec::new();
    input.by_ref().take(2).read_to_end(&mut start)?;
    // PowerShell redirects output as UTF-16.
    let input: Box<dyn Read + Send> = match (find_unit_decoder(&start), path) {
        (Some(decode_unit), _) => Box::new(Utf16Reader::new(BufReader::new(input), decode_unit)),
        (None, Some(path)) if length.is_some() => return Ok((Input::File(path), length)),
        (None, _) => Box::new(io::Cursor::new(start).chain(input)),
    };
    Ok((Input::Stream(Box::new(BufReader::with_capacity(BLOCK_BYTES, input))), length))
}

impl Import {
    async fn send_file(&mut self, path: PathBuf, batch_bytes: u64) -> Result<()> {
        let start_line = self.next_line;
        let mut reader =
            spawn_blocking(move || BatchReader::open(path, batch_bytes, start_line)).await??;
        while let Some(lines) = reader.read_batch(self.next_line)? {
            let partitioner = self.partitioner.clone();
            partitioner.progress.set_position(lines.range.start);
            self.send_batch(Batch::File(FileBatch { partitioner, lines, buckets: Arc::default() }))
                .await?;
        }
        Ok(())
    }

    async fn send_stream(
        &mut self,
        input: Box<dyn BufRead + Send>,
        batch_bytes: u64,
    ) -> Result<()> {
        let start_line = self.next_line;
        let reader =
            spawn_blocking(move || BlockReader::open(input, batch_bytes, start_line)).await??;
        let partitions = 0..self.partitioner.partition_count;
        let mut blocks = self.partitioner.clone().partition_blocks(reader, partitions, None);
        while let Some(first_block) = blocks.try_next().await? {
            let batch = Arc::new(SpooledBatch::default());
            let fill = batch.fill_batch(first_block, &mut blocks, batch_bytes);
            tokio::try_join!(fill, self.send_batch(Batch::Spooled(batch.clone())))?;
        }
        Ok(())
    }

    /// Returns once `batch` is durable, so that the last line with an ID wins.
    async fn send_batch(&mut self, batch: Batch) -> Result<()> {
        let batch = Arc::new(batch);
        let end_input = |_: &_| {
            if let Batch::Spooled(spooled) = &*batch {
                spooled.end_early.cancel();
            }
        };
        let partitions = 0..self.partitioner.partition_count;
        let requests =
            partitions.map(|index| self.send_partition(&batch, index).inspect_err(end_input));
        // All requests are awaited even if one fails, so that none outlives the command.
        let mut results = futures::future::join_all(requests).await;
        results.sort_by_key(|result| {
            match result.as_ref().err().and_then(|error| error.downcast_ref()) {
                Some(RequestError::Rejected { message, .. }) => {
                    split_at_line_number(message).map_or(u64::MAX, |(_, number, _)| number)
                }
                _ => u64::MAX,
            }
        });
        for (reply, end_line) in results.into_iter().collect::<Result<Vec<_>>>()? {
            self.document_count += reply.imported;
            self.next_line = end_line;
            self.parent_job = self.parent_job.or(reply.parent_job);
            let containers = reply.incomplete_containers.into_iter();
            self.incomplete_containers.extend(
                containers.map(|container| (container.id, container.expected_member_count)),
            );
        }
        let documents = format_count(self.document_count, "document");
        let message = format!("{documents} saved; next line: {}", self.next_line);
        let progress = &self.partitioner.progress;
        if progress.is_hidden() {
            eprintln!("{:.1?}: {message}", progress.elapsed());
        }
        progress.set_message(message);
        Ok(())
    }

    /// If this fails, the job expires.
    async fn end_parent_job(&self) {
        let Some(id) = self.parent_job else { return };
        let (gateway, path) = (&self.partitioner.gateway, format!("/v1/jobs/{id}/cancel"));
        let request = gateway.send_request(0, Method::POST, &path, identity, Response::bytes);
        _ = timeout(PARENT_JOB_TIMEOUT, request).await;
    }

    /// Returns the reply, and the number of the line after the batch.
    async fn send_partition(
        &self,
        batch: &Arc<Batch>,
        index: usize,
    ) -> Result<(ImportResponse, u64)> {
        let (outcome_sender, mut outcomes) = mpsc::unbounded_channel();
        let attach_body = |mut request: RequestBuilder| {
            if self.partitioner.is_compressed {
                request = request.header(header::CONTENT_ENCODING, "zstd");
            }
            if let Some(key) = &self.parent_key {
                request = request.header(PARENT_KEY_HEADER, key);
            }
            let body = self.stream_partition(batch.clone(), index, outcome_sender.clone());
            request.header(header::CONTENT_TYPE, "application/x-ndjson").body(body)
        };
        let reply = self.partitioner.gateway.send_request(
            index,
            Method::POST,
            &self.path,
            attach_body,
            Response::json,
        );
        let mut reply = std::pin::pin!(reply);
        let mut end_line = None;
        loop {
            tokio::select! {
                biased;
                // An unreadable input ends the command at once, with its own error.
                Some(outcome) = outcomes.recv() => end_line = Some(outcome?),
                reply = &mut reply => {
                    let reply = reply.map_err(|error| offset_line_number(error, self.next_line - 1))?;
                    return Ok((reply, end_line.context("the reply preceded the request's end")?));
                }
            }
        }
    }

    /// Before the body ends, `outcomes` gets the number of the line after the batch.
    fn stream_partition(
        &self,
        batch: Arc<Batch>,
        index: usize,
        outcomes: mpsc::UnboundedSender<Result<u64>>,
    ) -> Body {
        let (sender, mut chunks) = mpsc::channel(2);
        let producer = AbortOnDropHandle::new(tokio::spawn(async move {
            match &*batch {
                Batch::File(batch) => batch.send_lines(index, sender).await,
                Batch::Spooled(batch) => batch.send_lines(index, sender).await,
            }
        }));
        let chunks = stream::poll_fn(move |context| chunks.poll_recv(context)).map(Ok);
        let end = stream::once(async move {
            let outcome = producer.await?;
            let is_complete = outcome.is_ok();
            _ = outcomes.send(outcome);
            is_complete.then(Default::default).ok_or(io::Error::other("cannot read the input"))
        });
        Body::wrap_stream(chunks.chain(end))
    }
}

/// Converts the line number in `error`, which counts from the start of a batch, to the input's.
fn offset_line_number(mut error: RequestError, preceding_lines: u64) -> RequestError {
    if let RequestError::Rejected { message, .. } = &mut error
        && let Some((prefix, number, reason)) = split_at_line_number(message)
    {
        *message = format!("{prefix}line {}:{reason}", preceding_lines + number);
    }
    error
}

/// Splits a gateway's `message` around the line that it is about. Only the number of updated
/// documents can precede that.
fn split_at_line_number(message: &str) -> Option<(&str, u64, &str)> {
    let start = if message.starts_with("after ") { message.find(": ")? + 2 } else { 0 };
    let (number, reason) = message[start..].strip_prefix("line ")?.split_once(':')?;
    Some((&message[..start], number.parse().ok()?, reason))
}
