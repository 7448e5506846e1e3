//! `sealdex import`: one batch is read while the previous one is sent to all gateways at once.

use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use encoding_rs_io::DecodeReaderBytesBuilder;
use indicatif::ProgressBar;
use reqwest::{Body, Method, RequestBuilder, Response, header};
use serde::Deserialize;

use super::error::RequestError;
use super::import_batch::{Batch, BatchReader};
use super::output::{format_count, start_progress, write_output};
use super::transfer::{cancel_on_interrupt, inspect_input};
use super::{ConnectionArguments, GatewayClient};

const CHUNK_BYTES: usize = 1 << 20;
/// A file up to this size is applied as one batch for each gateway, which builds no segment. It has
/// fewer lines than a batch may have operations.
const MAX_ATOMIC_FILE_BYTES: u64 = 96 << 10;

type InputReader = BatchReader<BufReader<Box<dyn Read + Send>>>;

#[derive(clap::Args)]
pub struct ImportArguments {
    /// One {"id", "keywords", "text"} object a line; `-` is standard input
    file: PathBuf,
    /// Skip the lines before this one, to resume an interrupted import
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    start_line: u64,
    /// MiB of input in one request. Two requests for each gateway are held in memory
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u16).range(1..))]
    batch_mib: u16,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Deserialize)]
struct ImportReply {
    imported: u64,
}

struct Import {
    gateway: GatewayClient,
    path: &'static str,
    progress: ProgressBar,
    document_count: u64,
    /// Every earlier line is durable.
    next_line: u64,
}

pub(super) async fn import_documents(arguments: ImportArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    let (input, length) = open_input(&arguments.file)?;
    let partition_bytes = usize::from(arguments.batch_mib) << 20;
    let input = BufReader::with_capacity(CHUNK_BYTES, input);
    let reader = BatchReader::new(input, gateway.gateway_count(), partition_bytes);
    let progress = start_progress(length);
    let is_small = length.is_some_and(|length| length <= MAX_ATOMIC_FILE_BYTES);
    let path = if is_small { "/v1/import?atomic=true" } else { "/v1/import" };
    let mut import =
        Import { gateway, path, progress, document_count: 0, next_line: arguments.start_line };

    let result = cancel_on_interrupt(import.send_batches(reader)).await;
    import.progress.finish_and_clear();
    if result.is_err() && import.next_line > arguments.start_line {
        eprintln!("To resume, run the command again with --start-line {}.", import.next_line);
    }
    result.with_context(|| format!("cannot import {}", arguments.file.display()))?;
    let documents = format_count(import.document_count, "document");
    write_output(format!("Imported {documents} in {:.1?}.\n", import.progress.elapsed()))
}

/// Opens `path` as UTF-8, and returns its length if that is known.
fn open_input(path: &Path) -> Result<(Box<dyn Read + Send>, Option<u64>)> {
    for (extension, program) in [("gz", "gzip"), ("xz", "xz"), ("zst", "zstd"), ("bz2", "bzip2")] {
        if path.extension().is_some_and(|actual| actual == extension) {
            bail!("{path:?} is compressed\nhint: run `{program} -dc {path:?} | sealdex import -`");
        }
    }
    let (path, length) = inspect_input(path)?;
    let input: Box<dyn Read + Send> = match path {
        Some(path) => Box::new(std::fs::File::open(path)?),
        None => Box::new(io::stdin()),
    };
    // PowerShell redirects output as UTF-16.
    Ok((Box::new(DecodeReaderBytesBuilder::new().utf8_passthru(true).build(input)), length))
}

impl Import {
    /// A batch starts after the previous one is durable, so the last line with an ID wins.
    async fn send_batches(&mut self, reader: InputReader) -> Result<()> {
        let start_line = self.next_line;
        let start_read = |mut reader: InputReader| {
            tokio::task::spawn_blocking(move || {
                reader.skip_to_line(start_line)?;
                io::Result::Ok(reader.read_batch()?.map(|batch| (batch, reader)))
            })
        };
        let mut pending_read = start_read(reader);
        while let Some((batch, reader)) = pending_read.await?? {
            pending_read = start_read(reader);
            let indexes = 0..batch.partitions.len();
            let requests = indexes.map(|index| self.send_partition(&batch, index));
            // All requests are awaited even if one fails, so that none outlives the command.
            for reply in futures::future::join_all(requests).await {
                self.document_count += reply?.imported;
            }
            self.next_line = batch.end_line;
            self.report_checkpoint(batch.end_offset);
        }
        Ok(())
    }

    fn report_checkpoint(&self, offset: u64) {
        let documents = format_count(self.document_count, "document");
        let message = format!("{documents} saved; next line: {}", self.next_line);
        if self.progress.is_hidden() {
            eprintln!("{:.1?}: {message}", self.progress.elapsed());
        }
        self.progress.set_position(offset);
        self.progress.set_message(message);
    }

    async fn send_partition(
        &self,
        batch: &Batch,
        index: usize,
    ) -> Result<ImportReply, RequestError> {
        let attach_body = |request: RequestBuilder| {
            let body = stream_with_progress(batch.partitions[index].clone(), self.progress.clone());
            request.header(header::CONTENT_TYPE, "application/x-ndjson").body(body)
        };
        let reply =
            self.gateway.send_request(index, Method::POST, self.path, attach_body, Response::json);
        reply.await.map_err(|error| offset_line_number(error, batch.first_line - 1))
    }
}

fn stream_with_progress(mut bytes: Bytes, progress: ProgressBar) -> Body {
    Body::wrap_stream(futures::stream::iter(std::iter::from_fn(move || {
        let chunk = bytes.split_to(bytes.len().min(CHUNK_BYTES));
        progress.inc(chunk.len() as u64);
        (!chunk.is_empty()).then_some(io::Result::Ok(chunk))
    })))
}

/// Converts the line number in `error`, which counts from the start of a batch, to the input's.
fn offset_line_number(mut error: RequestError, preceding_lines: u64) -> RequestError {
    if let RequestError::Rejected { message, .. } = &mut error
        && let Some((number, reason)) =
            message.strip_prefix("line ").and_then(|text| text.split_once(':'))
        && let Ok(number) = number.parse::<u64>()
    {
        *message = format!("line {}:{reason}", preceding_lines + number);
    }
    error
}
