//! The HTTP client of an S3 store. A request fails only when it makes no progress.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::stream;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Body, Frame, SizeHint};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpResponseBody, HttpService,
};
use sealdex_transport::transfer::{IdleTimeout, run_while_progressing};
use tokio::time::Instant;

/// Socket buffers hide the progress of an upload for a few MiB at a time.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// A request's body is passed to the connection in frames of this size, which count as progress.
const FRAME_BYTES: usize = 64 << 10;

/// Unlike the client of `object_store`, it follows no redirect and uses no proxy.
#[derive(Clone, Debug)]
pub(super) struct DirectClient {
    pub client: reqwest::Client,
    pub idle_timeout: Duration,
}

impl HttpConnector for DirectClient {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for DirectClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let idle_timeout = self.idle_timeout;
        let (length, sent_bytes) =
            (request.body().content_length() as u64, Arc::<AtomicU64>::default());
        let request = request.map(|body| {
            let (rest, sent_bytes) = (Bytes::new(), Arc::clone(&sent_bytes));
            reqwest::Body::wrap(CountedBody { body, rest, length, sent_bytes })
        });
        let request = request.try_into().map_err(convert_request_error)?;
        let mut response = std::pin::pin!(self.client.execute(request));
        let (start_time, count_bytes) = (Instant::now(), || sent_bytes.load(Relaxed));
        let response = match run_while_progressing(idle_timeout, count_bytes, &mut response).await {
            // The end of the body is in buffers, which drain at the rate of the earlier bytes.
            Err(_) if count_bytes() == length => {
                let drain_time = 2 * start_time.elapsed().saturating_sub(idle_timeout);
                let result = run_while_progressing(drain_time, count_bytes, response).await;
                result.map_err(|_| IdleTimeout(idle_timeout + drain_time))
            }
            result => result,
        };
        let response = response.map_err(convert_error)?.map_err(convert_request_error)?;
        Ok(axum::http::Response::from(response).map(|body| {
            let frames = stream::try_unfold(body, move |mut body| async move {
                let frame = run_while_progressing(idle_timeout, || 0, body.frame()).await;
                let frame = frame.map_err(convert_error)?.transpose();
                Ok(frame.map_err(convert_request_error)?.map(|frame| (frame, body)))
            });
            HttpResponseBody::new(StreamBody::new(frames))
        }))
    }
}

/// Every request is idempotent, so all may be retried.
fn convert_error(error: impl Into<anyhow::Error>) -> HttpError {
    HttpError::new_boxed(HttpErrorKind::Request, format!("{:#}", error.into()).into())
}

fn convert_request_error(error: reqwest::Error) -> HttpError {
    convert_error(error.without_url())
}

/// Counts the bytes that the connection has taken from `body`.
struct CountedBody {
    body: HttpRequestBody,
    /// What remains of the last frame of `body`.
    rest: Bytes,
    length: u64,
    sent_bytes: Arc<AtomicU64>,
}

impl Body for CountedBody {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        while self.rest.is_empty() {
            let Some(frame) = ready!(Pin::new(&mut self.body).poll_frame(context)?) else {
                return Poll::Ready(None);
            };
            self.rest = frame.into_data().unwrap_or_default();
        }
        let frame_bytes = self.rest.len().min(FRAME_BYTES);
        self.sent_bytes.fetch_add(frame_bytes as u64, Relaxed);
        Poll::Ready(Some(Ok(Frame::data(self.rest.split_to(frame_bytes)))))
    }

    fn is_end_stream(&self) -> bool {
        self.sent_bytes.load(Relaxed) == self.length
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.length - self.sent_bytes.load(Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpSocket;

    use super::*;

    const MEBIBYTE_COUNT: usize = 32;

    /// Echoes an upload at 10 MiB/s, and stalls after `step_count` MiB in both directions together.
    async fn exchange_slowly(step_count: usize) -> Result<Bytes, HttpError> {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(256 << 10).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = socket.listen(1).unwrap();
        let url = format!("http://{}/chunk", listener.local_addr().unwrap());
        let serve = async {
            let mut stream = BufReader::new(listener.accept().await.unwrap().0);
            while stream.read_line(&mut String::new()).await.unwrap() > "\r\n".len() {}
            let mut buffer = vec![0; 1 << 20];
            let head =
                format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", MEBIBYTE_COUNT << 20);
            for step in 0..step_count {
                tokio::time::sleep(Duration::from_millis(100)).await;
                if step == MEBIBYTE_COUNT {
                    stream.write_all(head.as_bytes()).await.unwrap();
                }
                match step < MEBIBYTE_COUNT {
                    true => _ = stream.read_exact(&mut buffer).await.unwrap(),
                    false => stream.write_all(&buffer).await.unwrap(),
                }
            }
            std::future::pending().await
        };
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let client = DirectClient { client, idle_timeout: Duration::from_secs(2) };
        let request = axum::http::Request::put(url).body(vec![7; MEBIBYTE_COUNT << 20].into());
        tokio::select! {
            result = async { client.call(request.unwrap()).await?.into_body().bytes().await } => result,
            result = serve => result,
        }
    }

    #[tokio::test]
    async fn request_fails_only_without_progress() {
        let (whole, stalled_upload, stalled_download) = tokio::join!(
            exchange_slowly(2 * MEBIBYTE_COUNT),
            exchange_slowly(1),
            exchange_slowly(MEBIBYTE_COUNT + 1)
        );
        assert!(whole.unwrap() == vec![7; MEBIBYTE_COUNT << 20]);
        for error in [stalled_upload.unwrap_err(), stalled_download.unwrap_err()] {
            assert!(error.to_string().contains("no progress"), "{error}");
        }
    }
}
