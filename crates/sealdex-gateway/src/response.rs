//! JSON responses, and streamed responses that cannot end cleanly after a failure.

use std::io;
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::http::{HeaderValue, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use http_body_util::BodyExt;
use sealdex_api::{ErrorBody, ErrorResponse, ZSTD_CODING, compress_chunk};
use sealdex_transport::runtimes::get_large_runtime;
use serde::Serialize;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::admission::RequestPermit;
use crate::error::{ApiError, ErrorCode};
use crate::limits::{BODY_IDLE_TIMEOUT, MAX_UNRESERVED_BYTES};

pub(crate) const JSON_MEDIA_TYPE: &str = "application/json";
/// A streamed body is sent in chunks of about this size. A smaller body is sent whole.
const CHUNK_BYTES: usize = 256 << 10;
const MAX_QUEUED_CHUNKS: usize = 2;
/// Chunks of one response that are compressed at once, each at about 300 MB/s.
const MAX_CONCURRENT_COMPRESSIONS: usize = 6;
/// The queued chunks, those in compression, the producer's and hyper's, each of twice the capacity.
const STREAM_MEMORY_BYTES: usize =
    (MAX_QUEUED_CHUNKS + MAX_CONCURRENT_COMPRESSIONS + 4) * 2 * CHUNK_BYTES;

pub(crate) fn append_json(output: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    serde_json::to_writer(output, value).expect("API types serialize to JSON");
}

pub(crate) fn respond_with_json(value: &impl Serialize) -> Response {
    let mut json = Vec::with_capacity(128);
    append_json(&mut json, value);
    respond_with_body(JSON_MEDIA_TYPE, json)
}

pub(crate) fn respond_with_body(media_type: &'static str, body: impl Into<Body>) -> Response {
    let mut response = Response::new(body.into());
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(media_type));
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = self.get_status();
        let Self { code, message, cause } = self;
        let mut response =
            respond_with_json(&ErrorResponse { error: ErrorBody { code, message, cause } });
        *response.status_mut() = status;
        let (name, value) = match code {
            ErrorCode::Unauthorized => (header::WWW_AUTHENTICATE, "Bearer"),
            ErrorCode::Overloaded | ErrorCode::Unavailable => (header::RETRY_AFTER, "1"),
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}

/// Bytes of a response, which stay charged to their request until the socket has taken them.
struct ChargedBytes {
    bytes: Bytes,
    _permit: Arc<RequestPermit>,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Charges `body` to `permit`, and holds that until the HTTP client has read it.
pub(crate) async fn charge_body(
    body: Body,
    permit: Option<RequestPermit>,
) -> Result<Body, ApiError> {
    let byte_count = body.size_hint().exact().map_or(STREAM_MEMORY_BYTES, |length| length as usize);
    let Some(mut permit) = permit.filter(|_| byte_count > MAX_UNRESERVED_BYTES) else {
        return Ok(body);
    };
    permit.reserve_memory(byte_count)?;
    permit.finish_running();
    let permit = Arc::new(permit);
    let charge_bytes =
        move |bytes| Bytes::from_owner(ChargedBytes { bytes, _permit: permit.clone() });
    if body.size_hint().exact().is_none() {
        return Ok(Body::from_stream(body.into_data_stream().map_ok(charge_bytes)));
    }
    let whole = body.collect().await.map_err(ApiError::internal)?;
    Ok(charge_bytes(whole.to_bytes()).into())
}

enum BodyEvent {
    Chunk(Bytes),
    LastChunk(Bytes),
    Failure(ApiError),
}

/// The producing end of a streamed body.
pub(crate) struct BodyWriter {
    /// Bytes that are not yet sent. Append to it, then call [`Self::flush_if_full`].
    pub buffer: Vec<u8>,
    events: mpsc::Sender<BodyEvent>,
}

impl BodyWriter {
    /// Sends the buffer once it holds a chunk, and waits if the HTTP client is behind.
    pub async fn flush_if_full(&mut self) -> Result<(), ApiError> {
        if self.buffer.len() < CHUNK_BYTES {
            return Ok(());
        }
        let chunk = std::mem::replace(&mut self.buffer, Vec::with_capacity(2 * CHUNK_BYTES));
        let sent = self.events.send_timeout(BodyEvent::Chunk(chunk.into()), BODY_IDLE_TIMEOUT);
        sent.await.map_err(|_| {
            ApiError::new(ErrorCode::RequestTimeout, "the client stopped reading the response")
        })?;
        // A producer that never has to wait would otherwise keep its thread from other requests.
        tokio::task::yield_now().await;
        Ok(())
    }
}

/// Builds a body from what `produce` writes, and charges it to `permit`.
///
/// A failure before the first chunk is returned, so it gets its own status. A later failure
/// aborts the connection without the terminating chunk of HTTP. Producers of JSON also flush only
/// inside an unclosed object, so the bytes that arrived are not valid by themselves.
pub(crate) async fn stream_body<F>(
    permit: Option<RequestPermit>,
    produce: impl FnOnce(BodyWriter) -> F,
) -> Result<Body, ApiError>
where
    F: Future<Output = Result<BodyWriter, ApiError>> + Send + 'static,
{
    let (sender, mut events) = mpsc::channel(MAX_QUEUED_CHUNKS);
    let production = produce(BodyWriter { buffer: Vec::new(), events: sender.clone() });
    let producer = AbortOnDropHandle::new(get_large_runtime().spawn(async move {
        let last_event = match production.await {
            Ok(writer) => BodyEvent::LastChunk(writer.buffer.into()),
            Err(error) => BodyEvent::Failure(error),
        };
        let _ = sender.send(last_event).await;
    }));
    let first_chunk = match receive_event(&mut events).await {
        BodyEvent::Chunk(chunk) => chunk,
        BodyEvent::LastChunk(chunk) => return charge_body(chunk.into(), permit).await,
        BodyEvent::Failure(error) => return Err(error),
    };
    let later_chunks = futures::stream::unfold(Some((events, producer)), async |state| {
        let (mut events, producer) = state?;
        Some(match receive_event(&mut events).await {
            BodyEvent::Chunk(chunk) => (Ok(chunk), Some((events, producer))),
            BodyEvent::LastChunk(chunk) => (Ok(chunk), None),
            BodyEvent::Failure(error) => {
                tracing::warn!(%error, "aborting a streamed response");
                (Err(io::Error::other(error)), None)
            }
        })
    });
    let chunks = futures::stream::iter([Ok(first_chunk)]).chain(later_chunks);
    charge_body(Body::from_stream(chunks), permit).await
}

/// Applies the zstd content coding to `response`, unless [`stream_body`] returned its body whole.
pub(crate) fn compress_streamed_response(mut response: Response) -> Response {
    if response.body().size_hint().exact().is_some() {
        return response;
    }
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_ENCODING, HeaderValue::from_static(ZSTD_CODING));
    headers.insert(header::VARY, header::ACCEPT_ENCODING.into());
    response.map(|body| {
        let compressions = body.into_data_stream().map(|chunk| {
            let compress = async { compress_chunk(&chunk.map_err(io::Error::other)?) };
            let task = AbortOnDropHandle::new(get_large_runtime().spawn(compress));
            async { task.await? }
        });
        Body::from_stream(compressions.buffered(MAX_CONCURRENT_COMPRESSIONS))
    })
}

async fn receive_event(events: &mut mpsc::Receiver<BodyEvent>) -> BodyEvent {
    events.recv().await.unwrap_or_else(|| {
        BodyEvent::Failure(ApiError::new(ErrorCode::Internal, "the response task panicked"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn stream_then_finish(
        byte_count: usize,
        finish: fn(BodyWriter) -> Result<BodyWriter, ApiError>,
    ) -> Result<Body, ApiError> {
        let produce = async move |mut writer: BodyWriter| {
            writer.buffer.resize(byte_count, 1);
            writer.flush_if_full().await?;
            finish(writer)
        };
        stream_body(None, produce).await
    }

    #[tokio::test]
    async fn only_a_successful_producer_ends_the_body_cleanly() {
        let fail = |_| Err(ApiError::new(ErrorCode::Unavailable, "no quorum"));
        let body = stream_then_finish(CHUNK_BYTES, Ok).await.unwrap();
        assert_eq!(body.collect().await.unwrap().to_bytes().len(), CHUNK_BYTES);
        assert_eq!(stream_then_finish(10, fail).await.unwrap_err().code, ErrorCode::Unavailable);
        assert!(stream_then_finish(CHUNK_BYTES, fail).await.unwrap().collect().await.is_err());
        let body = stream_then_finish(CHUNK_BYTES, |_| panic!("planted")).await.unwrap();
        assert!(body.collect().await.is_err());
    }

    #[tokio::test]
    async fn compressed_body_fails_with_its_producer() {
        let fail = |_| Err(ApiError::new(ErrorCode::Unavailable, "no quorum"));
        let body = stream_then_finish(CHUNK_BYTES, fail).await.unwrap();
        let response = compress_streamed_response(Response::new(body));
        assert_eq!(response.headers()[header::CONTENT_ENCODING], "zstd");
        assert!(response.into_body().collect().await.is_err());
    }
}
