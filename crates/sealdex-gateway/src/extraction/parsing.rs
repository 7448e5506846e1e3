//! Runs text extraction for uploads, imports, reindexing and reading.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use sealdex_client::StoredDocument;
use sealdex_extract::{ExtractOptions, Extraction, extract_file};
use tempfile::NamedTempFile;
use tokio::io::AsyncWriteExt;
use tokio::runtime::Handle;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::admission::{RequestClass, UserShare};
use crate::context::GatewayState;
use crate::error::{ApiError, ErrorCode};
use crate::limits::{MEMORY_PER_FILE_BYTE, MEMORY_PER_PARSER, READING_OCR_TIMEOUT};

/// The memory that a caller of [`extract_spooled_file`] reserves for a file of `file_bytes`.
pub(crate) fn estimate_parser_memory(file_bytes: usize) -> usize {
    MEMORY_PER_PARSER + MEMORY_PER_FILE_BYTE * file_bytes
}

/// Extracts the text of the file `name` in a slot of `class`. Each of its images waits for a slot
/// for OCR, and none is started after this future is dropped. Fails if the extraction was
/// interrupted, because its result would be stored as if the file had no more text.
pub(crate) async fn extract_spooled_file(
    user: &UserShare,
    class: RequestClass,
    path: &Path,
    name: String,
    mut options: ExtractOptions,
) -> Result<Extraction, ApiError> {
    let cancellation = CancellationToken::new();
    let _guard = cancellation.clone().drop_guard();
    let ocr_period =
        if class == RequestClass::Display { READING_OCR_TIMEOUT } else { Duration::MAX };
    // A forked parser would get the low priority of the thread that started its fork server.
    options.fork_servers.take_if(|_| class == RequestClass::Display);
    let start_time = Instant::now();
    let runtime = Handle::current();
    let ocr_user = user.clone();
    options.acquire_ocr_permit = Arc::new(move || {
        let slot = cancellation.run_until_cancelled(ocr_user.acquire_slot(RequestClass::Ocr));
        let remaining = ocr_period.checked_sub(start_time.elapsed())?;
        let slot = runtime.block_on(async { tokio::time::timeout(remaining, slot).await });
        Some(Box::new(slot.ok()??.ok()?))
    });
    let path = path.to_owned();
    let extraction = user.run_in_slot(class, move || extract_file(&path, &name, &options)).await?;
    match extraction.interruption {
        Some(reason) => Err(ApiError::new(ErrorCode::Unavailable, format!("{reason}; retry"))),
        None => Ok(extraction),
    }
}

/// Copies `bytes` into a temporary file.
pub(crate) async fn spool_bytes(
    state: &GatewayState,
    bytes: Bytes,
) -> Result<NamedTempFile, ApiError> {
    let spool = NamedTempFile::new_in(state.prepare_spool_directory())
        .map_err(ApiError::from_spool_error)?;
    tokio::fs::write(&spool, bytes).await.map_err(ApiError::from_spool_error)?;
    Ok(spool)
}

/// Copies the content of `document` into a temporary file. `inspect_chunk` sees all of it.
/// The outer error is that of the local disk, and the inner one that of the cluster.
pub(crate) async fn spool_content(
    state: &GatewayState,
    document: &StoredDocument,
    mut inspect_chunk: impl FnMut(&[u8]),
) -> std::io::Result<sealdex_client::Result<NamedTempFile>> {
    let spool = NamedTempFile::new_in(state.prepare_spool_directory())?;
    let mut writer = tokio::fs::File::from(spool.reopen()?);

    let mut content = state.client.read_content(document);
    while let Some(chunk) = content.next().await {
        let chunk = match chunk {
            Ok(chunk) => chunk,
            Err(error) => return Ok(Err(error)),
        };
        inspect_chunk(&chunk);
        writer.write_all(&chunk).await?;
    }
    writer.flush().await?;
    Ok(Ok(spool))
}
