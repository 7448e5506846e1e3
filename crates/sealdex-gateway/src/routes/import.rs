//! `POST /v1/import`: a stream of JSON lines, parsed in parallel and added in order.

use std::collections::VecDeque;
use std::sync::Arc;

use axum::extract::Request;
use axum::http::HeaderMap;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use sealdex_client::{Body, Document, EncodedDocuments, Operation};
use sealdex_protocol::limits::MAX_BATCH_OPERATIONS;
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;
use utoipa::ToSchema;

use super::updates::{apply_operations, build_document};
use crate::admission::MemoryReservation;
use crate::context::{GatewayState, RequestContext};
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::limits::MAX_DOCUMENT_JSON_BYTES;
use crate::line_blocks::{LineBlock, LineBlockReader};
use crate::request::{parse_json_object, read_query_parameter};
use crate::response::respond_with_json;

const BLOCK_BYTES: usize = 1 << 20;
const MAX_PARALLEL_BLOCKS: usize = 16;
const CHECKED_BATCH_OPERATIONS: usize = 1000;

/// One line of an import or an export. It has `text`, `file` or neither.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct DocumentLine {
    id: String,
    keywords: Option<Vec<String>>,
    text: Option<String>,
    file: Option<FileField>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct FileField {
    name: String,
    media_type: String,
    /// Words to index besides those of the text.
    #[serde(default)]
    words: Vec<String>,
    /// Where the file came from.
    source: Option<String>,
    /// The text, fields and warning, as an export writes them. Without it, a gateway extracts them
    /// after the import.
    #[schema(value_type = Option<Object>)]
    extracted: Option<sealdex_text::ExtractedText>,
    content_base64: String,
}

#[derive(Serialize, ToSchema)]
struct ImportResponse {
    /// The number of documents that were read.
    imported: u64,
}

/// Add or replace any number of documents, one JSON object a line
#[utoipa::path(post, path = "/v1/import",
    params(("atomic" = Option<bool>, Query, description = "Apply the lines as one batch")),
    request_body(content = DocumentLine, content_type = "application/x-ndjson"),
    responses((status = 200, description = "All are durable and searchable", body = ImportResponse)))]
pub(crate) async fn import_documents(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let is_atomic = match read_query_parameter(&request, "atomic")?.as_deref() {
        Some("true") => true,
        Some("false") | None => false,
        Some(_) => return Err(ApiError::invalid_input("atomic must be true or false")),
    };
    let (head, body) = request.into_parts();
    let reader = LineBlockReader::new(body, BLOCK_BYTES, MAX_DOCUMENT_JSON_BYTES);
    let imported = if is_atomic {
        import_as_one_batch(context, &head.headers, reader.limit_body(MAX_DOCUMENT_JSON_BYTES))
            .await?
    } else if context.api_key.rule.is_restricted() {
        import_as_checked_batches(context, reader).await?
    } else {
        import_as_segments(context, reader).await?
    };
    let response = ImportResponse { imported };
    context.set_audit_target(&response);
    Ok(respond_with_json(&response))
}

async fn import_as_segments(
    context: &RequestContext,
    reader: LineBlockReader,
) -> Result<u64, ApiError> {
    let mut importer = context.state.client.begin_import().await?;
    let mut parser = ParallelParser::new(context, reader, EncodedDocuments::push);
    while let Some((documents, _reservation)) = parser.next_block().await? {
        context.check_not_revoked()?;
        importer.add_documents(documents).await?;
    }
    Ok(importer.finish().await?)
}

/// A bulk import replaces documents without reading them, which a restricted key must not do.
async fn import_as_checked_batches(
    context: &RequestContext,
    reader: LineBlockReader,
) -> Result<u64, ApiError> {
    let mut parser = ParallelParser::new(context, reader, add_operation);
    let restriction = context.api_key.rule.to_restriction()?;
    let mut document_count = 0;
    while let Some((mut operations, _reservation)) = parser.next_block().await? {
        context.check_not_revoked()?;
        while !operations.is_empty() {
            let batch = operations.drain(..operations.len().min(CHECKED_BATCH_OPERATIONS));
            let batch_length = batch.len() as u64;
            let result = context
                .state
                .client
                .apply_restricted_batch(batch.collect(), None, &restriction)
                .await;
            result.map_err(|error| ApiError::from(error).with_applied_count(document_count))?;
            document_count += batch_length;
        }
    }
    Ok(document_count)
}

/// A few documents are faster to log than to build a segment for.
async fn import_as_one_batch(
    context: &RequestContext,
    headers: &HeaderMap,
    reader: LineBlockReader,
) -> Result<u64, ApiError> {
    let mut parser = ParallelParser::new(context, reader, add_operation);
    let (mut operations, mut reservations) = (Vec::new(), Vec::new());
    while let Some((block_operations, reservation)) = parser.next_block().await? {
        operations.extend(block_operations);
        reservations.push(reservation);
        if operations.len() > MAX_BATCH_OPERATIONS {
            let message =
                format!("an atomic import exceeds the limit of {MAX_BATCH_OPERATIONS} documents");
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
    }
    let document_count = operations.len() as u64;
    apply_operations(context, headers, operations).await?;
    Ok(document_count)
}

fn add_operation(
    operations: &mut Vec<Operation>,
    document: Document,
) -> sealdex_client::Result<()> {
    // Checks the limits while the line number is known.
    EncodedDocuments::default().push(document.clone())?;
    operations.push(Operation::Put(document));
    Ok(())
}

type AddDocument<T> = fn(&mut T, Document) -> Result<(), sealdex_client::Error>;
type ParsedBlock<T> = (T, MemoryReservation);

/// Parses blocks on several threads, and returns a collection `T` for each, in input order.
struct ParallelParser<T> {
    state: Arc<GatewayState>,
    reader: LineBlockReader,
    add_document: AddDocument<T>,
    tasks: VecDeque<ParseTask<T>>,
}

struct ParseTask<T> {
    input_bytes: usize,
    output: AbortOnDropHandle<Result<ParsedBlock<T>, ApiError>>,
}

impl<T: Default + Send + 'static> ParallelParser<T> {
    fn new(
        context: &RequestContext,
        reader: LineBlockReader,
        add_document: AddDocument<T>,
    ) -> Self {
        Self { state: context.state.clone(), reader, add_document, tasks: VecDeque::new() }
    }

    async fn next_block(&mut self) -> Result<Option<ParsedBlock<T>>, ApiError> {
        // The window counts bytes, not blocks, so very long lines are in memory one at a time.
        let window_bytes = self.state.admission.core_count.min(MAX_PARALLEL_BLOCKS) * BLOCK_BYTES;
        while self.tasks.iter().map(|task| task.input_bytes).sum::<usize>() < window_bytes
            && let Some(block) = self.reader.read_block(&self.state.admission).await?
        {
            let (state, add_document) = (self.state.clone(), self.add_document);
            let input_bytes = block.byte_count();
            let output = AbortOnDropHandle::new(tokio::spawn(async move {
                state.admission.run_blocking(move || parse_block(block, add_document)).await?
            }));
            self.tasks.push_back(ParseTask { input_bytes, output });
        }
        match self.tasks.pop_front() {
            Some(task) => task.output.await?.map(Some),
            None => Ok(None),
        }
    }
}

fn parse_block<T: Default>(
    block: LineBlock,
    add_document: AddDocument<T>,
) -> Result<ParsedBlock<T>, ApiError> {
    let mut documents = T::default();
    for (line_number, line) in block.lines() {
        parse_document(line)
            .and_then(|document| Ok(add_document(&mut documents, document)?))
            .map_err(|error| error.with_location(format_args!("line {line_number}")))?;
    }
    Ok((documents, block.reservation))
}

fn parse_document(line: &[u8]) -> Result<Document, ApiError> {
    let DocumentLine { id, keywords, text, file } =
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
    Ok(document)
}
