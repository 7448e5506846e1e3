//! Indexes outdated documents again from their stored contents, in the background.
//!
//! Every gateway does so, each in its own random order. The index itself lists what remains, so the
//! work survives any crash, and two gateways that take one document only waste its extraction.
//!
//! A document that always fails is tried alone, ever less often, and named in the status. It keeps
//! the new analyzer inactive until it is replaced or deleted: its old terms could miss a wall or a hold.

use std::collections::{HashSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use sealdex_client::{BodyKind, Reindexing, StoredDocument};
use sealdex_text::limits::{MAX_OVERFLOW_BYTES, MAX_TEXT_BYTES};
use sealdex_text::{ANALYZER_VERSION, ExtractedText};
use sealdex_transport::panics::{Panic, catch_panic};
use sealdex_transport::priority::get_core_count;
use sha2::{Digest, Sha256};
use tokio::time::sleep;

use crate::admission::RequestClass;
use crate::context::GatewayState;
use crate::extraction::parsing::{estimate_parser_memory, extract_spooled_file, spool_content};
use crate::limits::MEMORY_PER_TEXT_BYTE;

/// The name in [`sealdex_client::TaskFailures`], whose items are document IDs.
const TASK_NAME: &str = "reindexing";
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The documents of one pass. Gateways that shuffle this many seldom take the same one at once.
const PASS_DOCUMENTS: usize = 65_536;
/// The documents of one update. Unless it has only one, their stored records, their contents and
/// their extracted texts each have at most [`BATCH_BYTES`].
const BATCH_DOCUMENTS: usize = 32;
const BATCH_BYTES: u64 = 8 << 20;
/// About the most text that is extracted from a file.
const MAX_EXTRACTED_BYTES: u64 = (MAX_TEXT_BYTES + MAX_OVERFLOW_BYTES) as u64;
const MAX_CONCURRENT_BATCHES: usize = 8;

#[derive(Debug, thiserror::Error)]
enum ReindexError {
    #[error(transparent)]
    Client(#[from] sealdex_client::Error),
    #[error("cannot spool a content in the gateway's data directory: {0}")]
    Spool(#[from] std::io::Error),
    #[error("the extraction of a content failed: {0}")]
    Extraction(String),
    #[error(transparent)]
    Panic(#[from] Panic),
    #[error("the remaining documents have failed, and none is due for another attempt")]
    NoneDue,
}

pub(crate) async fn run_reindexer(state: Arc<GatewayState>) -> Infallible {
    // The outdated version of the last pass that found no document.
    let mut finished_version = None;
    loop {
        let version = state.client.get_outdated_version().await;
        if Some(version) == finished_version {
            sleep(POLL_INTERVAL).await;
            continue;
        }
        let pass = async {
            let document_count = if version.is_some() { run_pass(&state).await? } else { 0 };
            if document_count == 0 && state.client.get_active_analyzer() < ANALYZER_VERSION {
                state.client.activate_current_analyzer().await?;
            }
            Ok::<_, ReindexError>(document_count)
        };
        match pass.await {
            Ok(0) => {
                finished_version = Some(version);
                state.client.get_task_failures().retain_items(TASK_NAME, |_| false);
            }
            Err(ReindexError::NoneDue) => sleep(RETRY_INTERVAL).await,
            Ok(document_count) => tracing::info!(document_count, "indexed documents again"),
            Err(error) => {
                tracing::warn!(%error, "failed to index documents again");
                sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

/// Returns the number of outdated documents that it found. One's failure does not stop the others.
async fn run_pass(state: &GatewayState) -> Result<usize, ReindexError> {
    let mut ids = state.client.list_outdated_ids(PASS_DOCUMENTS).await?;
    if ids.is_empty() {
        return Ok(0);
    }
    let failures = state.client.get_task_failures();
    let listed = HashSet::<&str>::from_iter(ids.iter().map(String::as_str));
    failures.retain_items(TASK_NAME, |id| listed.contains(id));
    ids.retain(|id| failures.is_due(TASK_NAME, id));
    if ids.is_empty() {
        return Err(ReindexError::NoneDue);
    }
    tracing::info!(document_count = ids.len(), "indexing outdated documents again");
    ids.shuffle(&mut rand::rng());
    let document_count = ids.len();
    let failed = Vec::from_iter(ids.extract_if(.., |id| failures.has_failed(TASK_NAME, id)));
    let record_sizes = state.client.list_record_sizes(&ids).await?;
    let batches = split_into_batches(ids.into_iter().zip(record_sizes));
    let mut pending = VecDeque::from(batches);
    // A batch's error counts for all its documents, so those are tried alone from then on.
    pending.extend(failed.into_iter().map(|id| vec![id]));
    let max_count = get_core_count().div_ceil(2).min(MAX_CONCURRENT_BATCHES);
    let mut running = FuturesUnordered::new();
    let mut result = Ok(document_count);
    loop {
        while running.len() < max_count
            && let Some(ids) = pending.pop_front()
        {
            running.push(async move {
                let mut deferred = Vec::new();
                let outcome = catch_panic(reindex_ids(state, &ids, &mut deferred)).await;
                let outcome = outcome.unwrap_or_else(|panic| Err(panic.into()));
                ids.iter().for_each(|id| failures.record_attempt(TASK_NAME, id, &outcome));
                (outcome, deferred)
            });
        }
        let Some((outcome, deferred)) = running.next().await else { return result };
        result = result.and_then(|count| outcome.map(|()| count));
        pending.extend(deferred.into_iter().map(|id| vec![id]));
    }
}

/// Groups `items`, each of which comes with its size in bytes.
pub(super) fn split_into_batches<T>(items: impl Iterator<Item = (T, u64)>) -> Vec<Vec<T>> {
    let mut batches: Vec<Vec<T>> = Vec::new();
    let mut batch_bytes = 0;
    for (item, byte_count) in items {
        batch_bytes += byte_count;
        match batches.last_mut() {
            Some(batch) if batch.len() < BATCH_DOCUMENTS && batch_bytes <= BATCH_BYTES => {
                batch.push(item);
            }
            _ => {
                batches.push(vec![item]);
                batch_bytes = byte_count;
            }
        }
    }
    batches
}

/// Adds to `deferred` the IDs that are left for batches of their own, which can run concurrently.
async fn reindex_ids(
    state: &GatewayState,
    ids: &[String],
    deferred: &mut Vec<String>,
) -> Result<(), ReindexError> {
    let documents = state.client.get_outdated_documents(ids).await?;
    let content_lengths = Vec::from_iter(documents.iter().map(|document| document.content_length));
    let mut result = Ok(());
    for batch in split_into_batches(documents.into_iter().zip(content_lengths)) {
        result = reindex_batch(state, batch, deferred).await.and(result);
    }
    result
}

async fn reindex_batch(
    state: &GatewayState,
    documents: Vec<StoredDocument>,
    deferred: &mut Vec<String>,
) -> Result<(), ReindexError> {
    let content_bytes: u64 = documents.iter().map(|document| document.content_length).sum();
    let memory = state.client.get_memory_budget().get_background_account();
    let text_bytes = content_bytes.min(MAX_EXTRACTED_BYTES) as usize;
    let parser_bytes = estimate_parser_memory(content_bytes as usize);
    let estimate_memory = |text_bytes| parser_bytes + text_bytes * MEMORY_PER_TEXT_BYTE;
    let mut reservation = memory.reserve(estimate_memory(text_bytes)).await;
    let mut reindexings = Vec::new();
    let mut pending_bytes = 0;
    let mut result = Ok(());
    for document in documents {
        if pending_bytes > BATCH_BYTES as usize {
            deferred.push(document.id);
            continue;
        }
        let reindexing = match read_document(state, document).await {
            Ok(reindexing) => reindexing,
            Err(error) => {
                result = Err(error);
                continue;
            }
        };
        // The text of a compressed file, and so its record, can be far larger than its content.
        let ExtractedText { text, fields, .. } = &reindexing.extracted;
        let mailboxes = fields.from.iter().chain(&fields.to);
        let text_bytes = text.len() + mailboxes.map(String::len).sum::<usize>();
        if pending_bytes > 0 && pending_bytes + text_bytes > BATCH_BYTES as usize {
            let commit = state.client.reindex_documents(std::mem::take(&mut reindexings)).await;
            result = result.and(commit.map(drop).map_err(Into::into));
            pending_bytes = 0;
        }
        reindexings.push(reindexing);
        pending_bytes += text_bytes;
        let memory_bytes = estimate_memory(pending_bytes);
        if memory_bytes > reservation.get_bytes() && reservation.try_resize(memory_bytes).is_err() {
            drop(reservation);
            reservation = memory.reserve(memory_bytes).await;
        }
    }
    state.client.reindex_documents(reindexings).await?;
    result
}

async fn read_document(
    state: &GatewayState,
    document: StoredDocument,
) -> Result<Reindexing, ReindexError> {
    let mut hasher = Sha256::new();
    let spool = spool_content(state, &document, |chunk| hasher.update(chunk)).await??;
    let extracted = match document.kind.clone() {
        BodyKind::File { name, .. } => {
            let options = state.extract_options.clone();
            // No caller has an empty name.
            let user = state.admission.get_user_share("");
            let extraction =
                extract_spooled_file(&user, RequestClass::Extraction, spool.path(), name, options);
            extraction.await.map_err(|error| ReindexError::Extraction(error.message))?.into()
        }
        BodyKind::Text | BodyKind::Empty => {
            let text = tokio::fs::read_to_string(spool.path()).await?;
            ExtractedText { text, ..ExtractedText::default() }
        }
    };
    Ok(Reindexing { document, content_hash: hasher.finalize().into(), extracted })
}
