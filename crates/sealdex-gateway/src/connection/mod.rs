//! One HTTP/1.1 connection.
//!
//! The loop here answers a small search by itself, with far fewer allocations and cache misses than
//! hyper (`journal/http-search-path.md`). Any other small request is passed to hyper alone. From the
//! first request that is large, slow or unusual, hyper has the connection until it closes.

mod general;
mod migration;
mod prefetch;
mod shared_body;
mod small_message;

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use self::migration::Migration;
use self::small_message::{ResponseBuffer, SmallRequest};
use crate::limits::{REQUEST_HEAD_TIMEOUT, TLS_HANDSHAKE_TIMEOUT};
use crate::router::Dispatcher;

/// Some clients write the head and the body separately. hyper takes over if the body takes longer.
const SMALL_BODY_TIMEOUT: Duration = Duration::from_millis(100);

pub(crate) struct Connection {
    dispatcher: Arc<Dispatcher>,
    peer: SocketAddr,
    shutdown: CancellationToken,
    migration: Migration,
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

impl Connection {
    pub fn new(
        dispatcher: Arc<Dispatcher>,
        peer: SocketAddr,
        shutdown: &CancellationToken,
    ) -> Self {
        // A child token has its own lock, so polling it contends with no other task.
        Self { dispatcher, peer, shutdown: shutdown.child_token(), migration: Migration::default() }
    }

    /// Returns the task that serves `stream`, and holds `slot` until it is closed.
    pub fn into_task(
        self,
        stream: TcpStream,
        tls: Option<TlsAcceptor>,
        slot: OwnedSemaphorePermit,
    ) -> impl Future<Output = ()> {
        self.migration.clone().run_connection(Box::pin(async move {
            if let Err(error) = self.serve_tcp(stream, tls).await {
                tracing::debug!(peer = %self.peer, %error, "HTTP connection failed");
            }
            drop(slot);
        }))
    }

    async fn serve_tcp(&self, mut stream: TcpStream, tls: Option<TlsAcceptor>) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let Some(tls) = tls else { return self.serve_requests(&mut stream).await };
        // Boxing keeps the large TLS state out of what `Migration` prefetches.
        let handshake = Box::pin(async { tls.accept(stream).await.map(Box::new) });
        let mut stream = timeout(TLS_HANDSHAKE_TIMEOUT, handshake).await??;
        self.serve_requests(&mut stream).await
    }

    async fn serve_requests(&self, stream: &mut impl Stream) -> io::Result<()> {
        let mut input = Vec::with_capacity(SmallRequest::MAX_BYTES);
        let mut shutdown = pin!(self.shutdown.cancelled());
        let mut idle_timer = pin!(sleep(REQUEST_HEAD_TIMEOUT));
        loop {
            if input.is_empty() {
                idle_timer.as_mut().reset(Instant::now() + REQUEST_HEAD_TIMEOUT);
                let read_length = tokio::select! {
                    biased;
                    result = stream.read_buf(&mut input) => result?,
                    () = &mut shutdown => 0,
                    () = &mut idle_timer => 0,
                };
                if read_length == 0 {
                    return stream.shutdown().await;
                }
            }
            let Some(request) = SmallRequest::parse_head(&input) else { break };
            let request_length = request.body.end;
            if input.len() < request_length {
                _ = timeout(SMALL_BODY_TIMEOUT, stream.read_buf(&mut input)).await;
                if input.len() < request_length {
                    break;
                }
                continue;
            }
            self.answer_small_request(stream, request, &input[..request_length]).await?;
            input.drain(..request_length);
            // A client that pipelines its requests never makes this loop wait for `shutdown`.
            if self.shutdown.is_cancelled() {
                return stream.shutdown().await;
            }
        }
        Box::pin(self.serve_remaining_requests(stream, &input)).await
    }

    async fn answer_small_request(
        &self,
        stream: &mut impl Stream,
        request: SmallRequest<'_>,
        request_bytes: &[u8],
    ) -> io::Result<()> {
        let mut response = None;
        if request.is_search {
            let (body, mut output) = (&request_bytes[request.body], ResponseBuffer::default());
            response = self
                .dispatcher
                .dispatch_search(self.peer, request.headers, body, || output.start_response())
                .await;
            if response.is_none() {
                stream.write_all(output.finish_response()).await?;
                output.release_buffer();
                return stream.flush().await;
            }
        }
        Box::pin(self.serve_single_request(stream, request_bytes, response)).await
    }
}
