//! `POST /v1/import`: a stream of JSON lines, parsed in parallel and added in order.

use std::collections::VecDeque;
use std::sync::Arc;

use axum::extract::Request;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use sealdex_api::{BucketsBody, BucketsResponse, DocumentLine, FileField, ImportResponse};
use sealdex_client::{BatchImporter, Body, Document, EncodedDocuments, MemoryReservation};
use sealdex_protocol::limits::MAX_BATCH_OPERATIONS;
use tokio_util::task::AbortOnDropHandle;

use super::exported_analysis::apply_analysis;
use super::extraction::{estimate_parser_memory, extract_bytes};
use super::import_guard::{ImportGuard, LinesWithoutContent};
use super::updates::build_document;
use crate::admission::UserShare;
use crate::content_encoding::decode_body;
use crate::context::{GatewayState, RequestContext};
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::limits::{
    MAX_BUCKET_REQUEST_BYTES, MAX_DOCUMENT_JSON_BYTES, MEMORY_PER_FILE_BYTE, MEMORY_PER_TEXT_BYTE,
};
use crate::line_blocks::{LineBlock, LineBlockReader};
use crate::request::{
    estimate_json_memory, parse_json_object, read_boolean_parameters, read_json_with_limit,
};
use crate::reservation::resize_reservation;
use crate::response::respond_with_json;

const BLOCK_BYTES: usize = 1 << 20;
const MAX_PARALLEL_BLOCKS: usize = 16;
const CHECKED_BATCH_OPERATIONS: usize = 1000;
const CHECKED_BATCH_BYTES: usize = 4 << 20;

/// Add or replace any number of documents, one JSON object a line
#[utoipa::path(post, path = "/v1/import",
    params(("atomic" = Option<bool>, Query, description = "Apply the lines as one batch"),
        ("replace" = Option<bool>, Query, description = "Let a line without content erase content"),
        ("Content-Encoding" = Option<String>, Header, description = "`zstd` for a compressed body"),
        ("Idempotency-Key" = Option<String>, Header)),
    request_body(content = DocumentLine, content_type = "application/x-ndjson"),
    responses((status = 200, description = "All are durable and searchable", body = ImportResponse)))]
pub(crate) async fn import_documents(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let [is_atomic, may_erase] = read_boolean_parameters(&request, ["atomic", "replace"])?;
    let guard = (!may_erase).then(|| Arc::new(ImportGuard::new(context)));
    let reader = LineBlockReader::new(decode_body(request)?, BLOCK_BYTES, MAX_DOCUMENT_JSON_BYTES);
    let imported = if is_atomic {
        import_as_one_batch(context, reader.limit_body(MAX_DOCUMENT_JSON_BYTES), guard).await?
    } else if context.caller.restriction.needs_records() {
        import_as_checked_batches(context, reader, guard).await?
    } else {
        import_as_segments(context, reader, guard).await?
    };
    let response = ImportResponse { imported };
    context.set_audit_target(&response);
    Ok(respond_with_json(&response))
}

/// Tell which of 256 ranges of the keyed hash holds each ID
///
/// A client that sends contiguous ranges to different gateways lets each shard be built only once.
#[utoipa::path(post, path = "/v1/import/buckets", request_body = BucketsBody,
    responses((status = 200, description = "One bucket for each ID", body = BucketsResponse)))]
pub(crate) async fn get_import_buckets(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let BucketsBody { ids } =
        read_json_with_limit(context, request.into_body(), MAX_BUCKET_REQUEST_BYTES).await?;
    let client = context.state.client.clone();
    let hash_ids = move || ids.iter().map(|id| client.get_import_bucket(id)).collect();
    let buckets = context.get_user_share().run_blocking(hash_ids).await?;
    Ok(respond_with_json(&BucketsResponse { buckets }))
}

async fn import_as_segments(
    context: &mut RequestContext,
    reader: LineBlockReader,
    guard: Option<Arc<ImportGuard>>,
) -> Result<u64, ApiError> {
    let mut importer = context.begin_import().await?;
    if let Some(guard) = &guard {
        importer.protect_content(guard.check.clone());
    }
    let mut parser = ParallelParser::<EncodedDocuments>::new(context, reader, guard);
    let add_blocks = async {
        while let Some((documents, _reservation)) = parser.next_block().await? {
            context.check_not_revoked()?;
            importer.add_documents(documents).await?;
        }
        Ok::<_, ApiError>(())
    };
    add_blocks.await.map_err(|error| error.qualify(importer.may_have_published()))?;
    Ok(importer.finish().await?)
}

/// A bulk import replaces documents without reading them, which a restricted key must not do.
async fn import_as_checked_batches(
    context: &mut RequestContext,
    reader: LineBlockReader,
    guard: Option<Arc<ImportGuard>>,
) -> Result<u64, ApiError> {
    context.get_permit().reserve_memory(CHECKED_BATCH_BYTES * MEMORY_PER_TEXT_BYTE)?;
    let mut importer = begin_batch_import(context, guard.is_some()).await?;
    let mut parser = ParallelParser::<SizedDocuments>::new(context, reader, guard);
    let apply_batches = async {
        let mut batch = Vec::new();
        let mut batch_bytes = 0;
        while let Some((documents, _reservation)) = parser.next_block().await? {
            for (document, line_bytes) in documents {
                batch.push(document);
                batch_bytes += line_bytes;
                // Batches depend only on the lines, so that a retry skips those that applied.
                if batch.len() == CHECKED_BATCH_OPERATIONS || batch_bytes >= CHECKED_BATCH_BYTES {
                    context.check_not_revoked()?;
                    importer.apply_batch(std::mem::take(&mut batch)).await?;
                    batch_bytes = 0;
                }
            }
        }
        context.check_not_revoked()?;
        Ok::<_, ApiError>(importer.finish(batch).await?)
    };
    let result = apply_batches.await;
    result.map_err(|error| error.with_applied_count(importer.get_applied_count()))
}

/// A few documents are faster to log than to build a segment for.
async fn import_as_one_batch(
    context: &mut RequestContext,
    reader: LineBlockReader,
    guard: Option<Arc<ImportGuard>>,
) -> Result<u64, ApiError> {
    let mut importer = begin_batch_import(context, guard.is_some()).await?;
    let mut parser = ParallelParser::<SizedDocuments>::new(context, reader, guard);
    let (mut documents, mut reservations) = (Vec::new(), Vec::new());
    while let Some((block_documents, reservation)) = parser.next_block().await? {
        documents.extend(block_documents.into_iter().map(|(document, _)| document));
        reservations.push(reservation);
        if documents.len() > MAX_BATCH_OPERATIONS {
            let message =
                format!("an atomic import exceeds the limit of {MAX_BATCH_OPERATIONS} documents");
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
    }
    // The body can arrive long after the request head was authenticated.
    context.check_not_revoked()?;
    let result = importer.finish_atomically(documents).await;
    result.map_err(|error| ApiError::from(error).with_applied_count(importer.get_applied_count()))
}

async fn begin_batch_import(
    context: &RequestContext,
    protects_content: bool,
) -> Result<BatchImporter, ApiError> {
    let mut restriction = context.caller.restriction.clone();
    if protects_content {
        restriction = restriction.with_protected_content();
    }
    Ok(context.state.client.begin_batch_import(context.get_attempt().clone(), restriction).await?)
}

/// The documents of one block.
trait DocumentCollection: Default + Send + 'static {
    /// Returns the peak memory of parsing `block` and using its documents.
    fn estimate_memory(block: &LineBlock) -> usize;

    fn add_document(&mut self, document: Document, line_bytes: usize)
    -> sealdex_client::Result<()>;
}

impl DocumentCollection for EncodedDocuments {
    fn estimate_memory(block: &LineBlock) -> usize {
        // Lines are parsed one at a time, and only their records stay.
        let lines = block.lines().map(|(_, line)| line);
        let longest = lines.max_by_key(|line| line.len()).unwrap_or_default();
        (block.byte_count() - longest.len()) * MEMORY_PER_FILE_BYTE + estimate_line_memory(longest)
    }

    fn add_document(&mut self, document: Document, _: usize) -> sealdex_client::Result<()> {
        self.push(document)
    }
}

/// Documents, each with the length of its line.
type SizedDocuments = Vec<(Document, usize)>;

impl DocumentCollection for SizedDocuments {
    fn estimate_memory(block: &LineBlock) -> usize {
        block.lines().map(|(_, line)| estimate_line_memory(line)).sum()
    }

    fn add_document(
        &mut self,
        document: Document,
        line_bytes: usize,
    ) -> sealdex_client::Result<()> {
        // Checks the limits while the line number is known.
        EncodedDocuments::default().push(document.clone())?;
        self.push((document, line_bytes));
        Ok(())
    }
}

/// A file's content and an analysis are not tokenized, so they need less memory than other JSON.
fn estimate_line_memory(line: &[u8]) -> usize {
    let measure_value = |name: &[u8]| {
        let start = memchr::memmem::find(line, name)?;
        let mut quotes = memchr::memchr_iter(b'"', &line[start..]).skip(2);
        let opening = quotes.next()?;
        Some(quotes.next()? - opening)
    };
    let names = [&br#""content_base64""#[..], br#""analysis":"#];
    let base64_bytes: usize = names.into_iter().filter_map(measure_value).sum();
    estimate_json_memory(line) - base64_bytes * (MEMORY_PER_TEXT_BYTE - MEMORY_PER_FILE_BYTE)
}

type ParsedBlock<T> = (T, MemoryReservation);

/// Parses blocks on several threads, and returns a collection `T` for each, in input order.
struct ParallelParser<T> {
    state: Arc<GatewayState>,
    user: UserShare,
    reader: LineBlockReader,
    guard: Option<Arc<ImportGuard>>,
    tasks: VecDeque<ParseTask<T>>,
}

struct ParseTask<T> {
    input_bytes: usize,
    output: AbortOnDropHandle<Result<ParsedBlock<T>, ApiError>>,
}

impl<T: DocumentCollection> ParallelParser<T> {
    fn new(
        context: &mut RequestContext,
        reader: LineBlockReader,
        guard: Option<Arc<ImportGuard>>,
    ) -> Self {
        let user = context.get_user_share();
        Self { state: context.state.clone(), user, reader, guard, tasks: VecDeque::new() }
    }

    async fn next_block(&mut self) -> Result<Option<ParsedBlock<T>>, ApiError> {
        // The window counts bytes, not blocks, so very long lines are in memory one at a time.
        let window_bytes = self.state.admission.core_count.min(MAX_PARALLEL_BLOCKS) * BLOCK_BYTES;
        let account = self.user.get_memory_account();
        let window_bytes = window_bytes.min(account.get_max_bytes() / 128);
        while self.tasks.iter().map(|task| task.input_bytes).sum::<usize>() < window_bytes
            && let Some(mut block) = self.reader.read_block(account).await?
        {
            let memory_bytes = T::estimate_memory(&block);
            resize_reservation(&mut block.reservation, memory_bytes).await?;
            let state = self.state.clone();
            let user = self.user.clone();
            let guard = self.guard.clone();
            let input_bytes = block.byte_count();
            let output = AbortOnDropHandle::new(tokio::spawn(async move {
                let (parsed, lines, deferred) =
                    user.run_blocking(move || parse_block(block)).await??;
                if let Some(guard) = guard {
                    guard.check_lines(lines).await?;
                }
                add_deferred_lines(&state, &user, parsed, deferred, memory_bytes).await
            }));
            self.tasks.push_back(ParseTask { input_bytes, output });
        }
        match self.tasks.pop_front() {
            Some(task) => task.output.await?.map(Some),
            None => Ok(None),
        }
    }
}

/// A file without extracted text, or a line that must stay in order behind one.
struct DeferredLine {
    document: Document,
    line_number: u64,
    line_bytes: usize,
}

fn parse_block<T: DocumentCollection>(
    block: LineBlock,
) -> Result<(ParsedBlock<T>, LinesWithoutContent, Vec<DeferredLine>), ApiError> {
    let mut lines = LinesWithoutContent::default();
    let mut documents = T::default();
    let mut deferred = Vec::new();
    for (line_number, line) in block.lines() {
        let document = parse_document(line).map_err(|error| locate_error(error, line_number))?;
        lines.add_if_empty(line_number, &document);
        if deferred.is_empty() && !matches!(document.body, Body::File { extracted: None, .. }) {
            documents
                .add_document(document, line.len())
                .map_err(|error| locate_error(error, line_number))?;
        } else {
            deferred.push(DeferredLine { document, line_number, line_bytes: line.len() });
        }
    }
    Ok(((documents, block.reservation), lines, deferred))
}

/// Extracts the missing texts now, because all searches would wait for a file that is stored
/// without its text. `memory_bytes` is the size of `reservation`.
async fn add_deferred_lines<T: DocumentCollection>(
    state: &GatewayState,
    user: &UserShare,
    (mut documents, mut reservation): ParsedBlock<T>,
    deferred: Vec<DeferredLine>,
    mut memory_bytes: usize,
) -> Result<ParsedBlock<T>, ApiError> {
    for DeferredLine { mut document, line_number, line_bytes } in deferred {
        if let Body::File { name, content, extracted: None, .. } = &document.body
            && let Some(bytes) = content.get_bytes()
        {
            let parser_bytes = estimate_parser_memory(bytes.len())
                .min(user.get_memory_account().get_max_bytes() / 16);
            resize_reservation(&mut reservation, memory_bytes + parser_bytes).await?;
            let file = extract_bytes(state, user, name.clone(), bytes).await?;
            memory_bytes += file.text.len() * MEMORY_PER_TEXT_BYTE;
            document.body.add_extraction(file, None);
            resize_reservation(&mut reservation, memory_bytes).await?;
        }
        let add_document = move || documents.add_document(document, line_bytes).map(|()| documents);
        documents = user
            .run_blocking(add_document)
            .await?
            .map_err(|error| locate_error(error, line_number))?;
    }
    Ok((documents, reservation))
}

fn locate_error(error: impl Into<ApiError>, line_number: u64) -> ApiError {
    error.into().with_location(format_args!("line {line_number}"))
}

fn parse_document(line: &[u8]) -> Result<Document, ApiError> {
    let DocumentLine { id, keywords, text, file, analysis } =
        parse_json_object(line).map_err(|mut error| {
            if line.contains(&b'\r') {
                error.message.push_str("; lines must end with LF or CRLF, not with CR alone");
            }
            error
        })?;
    if text.is_some() && file.is_some() {
        return Err(ApiError::invalid_input("a document has text or file, not both"));
    }
    let mut document = build_document(id, keywords, text);
    if let Some(FileField { name, media_type, words, source, extracted, content_base64 }) = file {
        let content = BASE64_STANDARD
            .decode(content_base64)
            .map_err(|error| ApiError::invalid_input(error).with_location("file.content_base64"))?;
        document.body = Body::File {
            name,
            media_type,
            words,
            content: Bytes::from(content).into(),
            source,
            extracted,
        };
    }
    if let Some(analysis) = analysis {
        document.body = apply_analysis(document.body, &analysis)?;
    }
    Ok(document)
}
