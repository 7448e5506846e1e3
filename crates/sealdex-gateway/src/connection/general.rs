//! All of HTTP/1.1, served by hyper.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::{HeaderValue, header};
use axum::response::Response;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::time::timeout;

use super::shared_body::SharedBody;
use super::{Connection, Stream};
use crate::limits::REQUEST_HEAD_TIMEOUT;

const LINGER_TIMEOUT: Duration = Duration::from_secs(10);

impl Connection {
    /// Answers the one request in `request_bytes`, with `prepared_response` if there is one, and
    /// leaves `stream` open.
    pub(super) async fn serve_single_request(
        &self,
        stream: &mut dyn Stream,
        request_bytes: &[u8],
        prepared_response: Option<Response>,
    ) -> io::Result<()> {
        let prepared_response = &Mutex::new(prepared_response);
        let service = service_fn(|request: hyper::Request<Incoming>| async {
            let Some(response) = prepared_response.lock().take() else {
                return Ok::<_, Infallible>(self.dispatch_request(request.map(Body::new)).await);
            };
            // hyper does not keep a connection alive after an unread body.
            _ = request.collect().await;
            self.migration.record_body(response.body());
            Ok(response)
        });
        let io = TokioIo::new(tokio::io::join(request_bytes, WithoutShutdown(stream)));
        let result = http1::Builder::new().half_close(true).serve_connection(io, service).await;
        self.migration.record_body(&Body::empty());
        result.map_err(io::Error::other)
    }

    /// Serves `stream` until it is closed. `input` has been read from it already.
    pub(super) async fn serve_remaining_requests(
        &self,
        stream: &mut dyn Stream,
        input: &[u8],
    ) -> io::Result<()> {
        let (mut reader, writer) = tokio::io::split(stream);
        {
            let io = TokioIo::new(tokio::io::join(input.chain(&mut reader), writer));
            let mut connection = pin!(
                http1::Builder::new()
                    .timer(TokioTimer::new())
                    .header_read_timeout(REQUEST_HEAD_TIMEOUT)
                    .serve_connection(io, service_fn(|request| self.answer_request(request)))
            );
            let result = match self.shutdown.run_until_cancelled(connection.as_mut()).await {
                Some(result) => result,
                None => {
                    connection.as_mut().graceful_shutdown();
                    connection.await
                }
            };
            result.map_err(io::Error::other)?;
        }
        // Closing a socket with unread input resets it, and a client that is still sending a
        // refused body would lose the error response.
        let mut sink = tokio::io::sink();
        let discard_input = timeout(LINGER_TIMEOUT, tokio::io::copy(&mut reader, &mut sink));
        self.shutdown.run_until_cancelled(discard_input).await;
        Ok(())
    }

    /// hyper closes the connection after an unread body. The response must announce that, or the
    /// client may send its next request there and lose it.
    async fn answer_request(&self, request: Request<Incoming>) -> Result<Response, Infallible> {
        let request = request.map(SharedBody::new);
        let body = request.body().clone();
        // A read would send `100 Continue` for a body that was refused.
        let may_read = !request.headers().contains_key(header::EXPECT);
        let mut response = self.dispatch_request(request.map(Body::new)).await;
        if !(body.is_end_stream() || (may_read && body.discard_rest().await)) {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        Ok(response)
    }

    async fn dispatch_request(&self, request: Request) -> Response {
        self.migration.record_body(request.body());
        let response = self.dispatcher.dispatch_request(self.peer, request).await;
        self.migration.record_body(response.body());
        response
    }
}

/// A writer whose shutdown only flushes.
struct WithoutShutdown<'a>(&'a mut dyn Stream);

impl AsyncWrite for WithoutShutdown<'_> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll_flush(context)
    }
}
