//! Reads the headers of each message of a production from the bytes that are produced.

use std::path::PathBuf;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use sealdex_client::{BodyKind, Error, StoredDocument};
use sealdex_extract::{MessageHeaders, read_message_headers, read_plain_headers};
use tokio_util::io::ReaderStream;

use super::scan::{ContentStream, MAX_PREFETCHED_CONTENT_BYTES, start_content_read};
use crate::admission::{RequestClass, UserShare};
use crate::context::GatewayState;
use crate::error::{ApiError, ErrorCode};
use crate::extraction::parsing::{estimate_parser_memory, spool_bytes, spool_content};
use crate::reservation::resize_reservation;

const MESSAGE_MEDIA_TYPES: [&str; 2] = ["message/rfc822", "application/vnd.ms-outlook"];
const READ_BUFFER_BYTES: usize = 64 << 10;

/// Returns the content of `document`, and its own headers if it is a message. It reads the content
/// once, because a second read would show servers which documents are messages.
pub(crate) async fn read_content_and_headers(
    state: &GatewayState,
    user: &UserShare,
    document: &StoredDocument,
) -> Result<(ContentStream, Option<MessageHeaders>), ApiError> {
    let name = match &document.kind {
        BodyKind::File { name, media_type } if MESSAGE_MEDIA_TYPES.contains(&&**media_type) => {
            name.clone()
        }
        _ => return Ok((start_content_read(&state.client, document), None)),
    };
    let mut small_content = None;
    if document.content_length <= MAX_PREFETCHED_CONTENT_BYTES {
        let chunks: Vec<_> = state.client.read_content(document).try_collect().await?;
        let content = Bytes::from(chunks.concat());
        if let Some(headers) = read_plain_headers(&content, &name) {
            return Ok((stream::iter([Ok(content)]).boxed(), Some(headers)));
        }
        small_content = Some(content);
    }
    let account = user.get_memory_account();
    let memory_bytes = estimate_parser_memory(document.content_length as usize);
    let mut reservation = account.try_reserve(0)?;
    resize_reservation(&mut reservation, memory_bytes.min(account.get_max_bytes() / 16)).await?;
    let spool = match small_content {
        Some(content) => spool_bytes(state, content).await?,
        None => {
            spool_content(state, document, |_| {}).await.map_err(ApiError::from_spool_error)??
        }
    };
    let (path, options) = (PathBuf::from(spool.path()), state.extract_options.clone());
    let read_headers = move || read_message_headers(&path, &name, &options);
    let headers = user.run_in_slot(RequestClass::Extraction, read_headers).await?;
    let headers = headers
        .map_err(|reason| ApiError::new(ErrorCode::Unavailable, format!("{reason}; retry")))?;
    let file = tokio::fs::File::from(spool.reopen().map_err(ApiError::from_spool_error)?);
    let content = ReaderStream::with_capacity(file, READ_BUFFER_BYTES).map_err(|error| {
        Error::Unavailable { reason: format!("cannot read a spool file: {error}") }
    });
    Ok((content.boxed(), headers))
}
