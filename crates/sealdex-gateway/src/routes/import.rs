//! `POST /v1/import`: a stream of JSON lines, parsed in parallel and added in order.

use std::sync::Arc;

use axum::extract::Request;
use axum::http::HeaderValue;
use sealdex_api::{BucketsBody, BucketsResponse, DocumentLine, ImportResponse, PARENT_KEY_HEADER};
use sealdex_client::{
    BatchImporter, ContentCheck, EncodedDocuments, ImportedContainers, Job, JobKind,
};
use sealdex_protocol::limits::MAX_BATCH_OPERATIONS;

use crate::containers::expander::finish_imported_containers;
use crate::content_encoding::decode_body;
use crate::context::RequestContext;
use crate::drives::check_document_sources;
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::import::content_spooler::ContentSpooler;
use crate::import::guard::ImportGuard;
use crate::import::line_blocks::LineBlockReader;
use crate::import::parser::{BLOCK_BYTES, ParallelParser, SizedDocuments};
use crate::limits::{MAX_BUCKET_REQUEST_BYTES, MAX_DOCUMENT_JSON_BYTES, MEMORY_PER_TEXT_BYTE};
use crate::request::{read_boolean_parameters, read_json_with_limit};
use crate::response::respond_with_json;

const CHECKED_BATCH_OPERATIONS: usize = 1000;
const CHECKED_BATCH_BYTES: usize = 4 << 20;
/// Each wait for the file entries times out after 20 seconds, and their writing continues.
const MAX_ENTRY_WAITS: usize = 180;

/// The number of documents, the IDs of the exported containers among them, and all containers.
type ImportOutcome = (u64, Vec<String>, ImportedContainers);

/// Add or replace any number of documents, one JSON object a line
#[utoipa::path(post, path = "/v1/import",
    params(("atomic" = Option<bool>, Query, description = "Apply the lines as one batch"),
        ("replace" = Option<bool>, Query, description = "Let a line without content erase content"),
        ("Content-Encoding" = Option<String>, Header, description = "`zstd` for a compressed body"),
        ("Sealdex-Parent-Key" = Option<String>, Header, description = "Equal in all requests of one import"),
        ("Idempotency-Key" = Option<String>, Header)),
    request_body(content = DocumentLine, content_type = "application/x-ndjson"),
    responses((status = 200, description = "All are durable and searchable", body = ImportResponse)))]
pub(crate) async fn import_documents(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let [is_atomic, may_erase] = read_boolean_parameters(&request, ["atomic", "replace"])?;
    let guard = (!may_erase).then(|| ImportGuard::new(context)).transpose()?;
    let max_inline_bytes = context.get_user_share().get_memory_account().get_max_bytes() / 32;
    let max_inline_bytes = max_inline_bytes.max(CHECKED_BATCH_BYTES);
    let spooler =
        ContentSpooler::new(context.state.prepare_spool_directory().to_owned(), max_inline_bytes);
    let parent_key = request.headers().get(PARENT_KEY_HEADER).cloned();
    let body = decode_body(request)?;
    let reader = LineBlockReader::new(body, spooler, BLOCK_BYTES, MAX_DOCUMENT_JSON_BYTES);
    let (parent_job, parent) = join_parent_job(context, parent_key).await?;
    let kind = parent_job.map_or(JobKind::Import, |parent| JobKind::ImportPart { parent });
    let result = if is_atomic {
        import_as_one_batch(context, kind, reader.limit_body(MAX_DOCUMENT_JSON_BYTES), guard).await
    } else if context.caller.restriction.needs_records() {
        import_as_checked_batches(context, kind, reader, guard).await
    } else {
        import_as_segments(context, kind, reader, guard).await
    };
    if let Some(parent) =
        parent.filter(|_| result.as_ref().is_err_and(|error| !error.is_retryable()))
    {
        parent.get_attempt().discard_unstarted_job().await;
    }
    let (imported, mut container_ids, containers) = result?;
    finish_imported_containers(&context.state, context.get_user_share(), &containers).await?;
    let response = ImportResponse { imported, incomplete_containers: Vec::new(), parent_job: None };
    context.set_audit_target(&response);
    container_ids.sort_unstable();
    container_ids.dedup();
    let (client, restriction) = (&context.state.client, &context.caller.restriction);
    let incomplete = client.list_incomplete_containers(&container_ids, restriction).await;
    let incomplete_containers = incomplete.map_err(|error| ApiError::from(error).qualify(true))?;
    Ok(respond_with_json(&ImportResponse { incomplete_containers, parent_job, ..response }))
}

/// Returns the ID of the parent job with `key`, and its handle unless it has ended.
async fn join_parent_job(
    context: &RequestContext,
    key: Option<HeaderValue>,
) -> Result<(Option<u64>, Option<Job>), ApiError> {
    let Some(key) = key else { return Ok((None, None)) };
    if key.is_empty() {
        return Err(ApiError::invalid_input("Sealdex-Parent-Key must not be empty"));
    }
    let key = format!("parent {}", context.caller.scope_idempotency_key(key.as_bytes()));
    match context.state.client.join_import_parent(context.get_attempt(), &key).await {
        Ok(job) => Ok((job.as_ref().map(Job::get_id), job)),
        // The retry of a finished request still gets its answer.
        Err(sealdex_client::Error::JobEnded { id, .. }) => Ok((Some(id), None)),
        Err(error) => Err(error.into()),
    }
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
    // Only a read barrier shows that the caller's key was revoked through another gateway.
    client.synchronize().await?;
    let hash_ids = move || ids.iter().map(|id| client.get_import_bucket(id)).collect();
    let buckets = context.get_user_share().run_blocking(hash_ids).await?;
    Ok(respond_with_json(&BucketsResponse { buckets }))
}

async fn import_as_segments(
    context: &mut RequestContext,
    kind: JobKind,
    reader: LineBlockReader,
    guard: Option<ImportGuard>,
) -> Result<ImportOutcome, ApiError> {
    let mut importer = context.begin_import(kind).await?;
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
    let containers = importer.get_containers();
    let imported_count = importer.finish().await?;
    // Only its entry records the deletion of a file's document, and segments are built without entries.
    if parser.has_source {
        wait_for_entries(context).await.map_err(|error| error.qualify(true))?;
    }
    Ok((imported_count, parser.container_ids, containers))
}

async fn wait_for_entries(context: &RequestContext) -> Result<(), ApiError> {
    let client = &context.state.client;
    for _ in 1..MAX_ENTRY_WAITS {
        match client.load_file_entries().await {
            Err(sealdex_client::Error::Unavailable { .. }) => {}
            result => return Ok(result.map(drop)?),
        }
    }
    Ok(client.load_file_entries().await.map(drop)?)
}

/// A bulk import replaces documents without reading them, which a restricted key must not do.
async fn import_as_checked_batches(
    context: &mut RequestContext,
    kind: JobKind,
    reader: LineBlockReader,
    guard: Option<ImportGuard>,
) -> Result<ImportOutcome, ApiError> {
    context.get_permit().reserve_memory(CHECKED_BATCH_BYTES * MEMORY_PER_TEXT_BYTE)?;
    let mut importer =
        begin_batch_import(context, kind, guard.as_ref().map(|guard| guard.check.clone())).await?;
    let mut parser = ParallelParser::<SizedDocuments>::new(context, reader, guard);
    let apply_batches = async {
        let mut batch = Vec::new();
        let mut batch_bytes = 0;
        while let Some((documents, _reservation)) = parser.next_block().await? {
            for (document, line_bytes) in documents {
                batch.push(document);
                batch_bytes += line_bytes;
                // Batches depend only on the lines, so that concurrent attempts recognize each other's.
                if batch.len() == CHECKED_BATCH_OPERATIONS || batch_bytes >= CHECKED_BATCH_BYTES {
                    context.check_not_revoked()?;
                    check_document_sources(context, &batch).await?;
                    importer.apply_batch(std::mem::take(&mut batch)).await?;
                    batch_bytes = 0;
                }
            }
        }
        context.check_not_revoked()?;
        check_document_sources(context, &batch).await?;
        Ok::<_, ApiError>(importer.finish(batch).await?)
    };
    let result =
        apply_batches.await.map(|count| (count, parser.container_ids, importer.get_containers()));
    result.map_err(|error| error.with_applied_count(importer.get_applied_count()))
}

/// A few documents are faster to log than to build a segment for.
async fn import_as_one_batch(
    context: &mut RequestContext,
    kind: JobKind,
    reader: LineBlockReader,
    guard: Option<ImportGuard>,
) -> Result<ImportOutcome, ApiError> {
    let mut importer =
        begin_batch_import(context, kind, guard.as_ref().map(|guard| guard.check.clone())).await?;
    let mut parser = ParallelParser::<SizedDocuments>::new(context, reader, guard);
    let (mut documents, mut reservations) = (Vec::new(), Vec::new());
    while let Some((block_documents, mut reservation)) = parser.next_block().await? {
        documents.extend(block_documents.into_iter().map(|(document, _)| document));
        reservation.retain_until_request_ends();
        reservations.push(reservation);
        if documents.len() > MAX_BATCH_OPERATIONS {
            let message =
                format!("an atomic import exceeds the limit of {MAX_BATCH_OPERATIONS} documents");
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
    }
    check_document_sources(context, &documents).await?;
    // The body can arrive long after the request head was authenticated.
    context.check_not_revoked()?;
    let result = importer.finish_atomically(documents).await;
    let result = result.map(|count| (count, parser.container_ids, importer.get_containers()));
    result.map_err(|error| ApiError::from(error).with_applied_count(importer.get_applied_count()))
}

async fn begin_batch_import(
    context: &RequestContext,
    kind: JobKind,
    content_check: Option<Arc<ContentCheck>>,
) -> Result<BatchImporter, ApiError> {
    let (attempt, restriction) =
        (context.get_attempt().clone(), context.caller.restriction.clone());
    let mut importer =
        context.state.client.begin_batch_importer(attempt, kind, restriction).await?;
    if let Some(check) = content_check {
        importer.protect_content(check);
    }
    Ok(importer)
}
