//! Runs text extraction for uploads, imports, reindexing and reading.

use std::sync::LazyLock;

use bytes::Bytes;
use futures::StreamExt;
use sealdex_client::StoredDocument;
use sealdex_text::{ExtractedText, extract_file};
use sealdex_transport::priority::get_core_count;

use tempfile::NamedTempFile;
use tokio::io::AsyncWriteExt;
use tokio::sync::Semaphore;

use crate::context::GatewayState;
use crate::error::ApiError;

/// Runs `work` on a blocking thread. OCR can take minutes, so extractions do not share the slots of
/// `Admission::run_blocking`.
pub(crate) async fn run_extraction<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, ApiError> {
    static SLOTS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(2 * get_core_count()));
    let slot = SLOTS.acquire().await;
    Ok(tokio::task::spawn_blocking(move || (work(), slot).0).await?)
}

/// Extracts the text of the file `name` from its `bytes`.
pub(super) async fn extract_bytes(
    state: &GatewayState,
    name: String,
    bytes: Bytes,
) -> Result<ExtractedText, ApiError> {
    let spool =
        NamedTempFile::new_in(&state.spool_directory).map_err(ApiError::from_spool_error)?;
    tokio::fs::write(&spool, bytes).await.map_err(ApiError::from_spool_error)?;
    let options = state.extract_options.clone();
    run_extraction(move || extract_file(spool.path(), &name, &options).into()).await
}

/// Copies the content of `document` into a temporary file. `inspect_chunk` sees all of it.
/// The outer error is that of the local disk, and the inner one that of the cluster.
pub(crate) async fn spool_content(
    state: &GatewayState,
    document: &StoredDocument,
    mut inspect_chunk: impl FnMut(&[u8]),
) -> std::io::Result<sealdex_client::Result<NamedTempFile>> {
    let spool = NamedTempFile::new_in(&state.spool_directory)?;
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
