//! One HTTP/1.1 connection, served by hyper. The calls of other gateways arrive at the same port.

mod arrival;
mod disconnect;
mod refusals;
mod shared_body;
mod slots;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;

use axum::extract::Request;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::Response;
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use sealdex_client::Arrival;
use sealdex_transport::GATEWAY_PREAMBLE;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;

pub(crate) use self::arrival::ArrivalTracker;
use self::arrival::{ArrivalStream, SharedSocket, is_closed_by_peer};
use self::disconnect::MonitoredStream;
pub(crate) use self::refusals::RefusalLimiter;
use self::shared_body::SharedBody;
use self::slots::ConnectionSlot;
pub(crate) use self::slots::ConnectionSlots;
use crate::context::ConnectionMonitor;
use crate::limits::{
    BODY_IDLE_TIMEOUT, LINGER_TIMEOUT, REQUEST_HEAD_TIMEOUT, TLS_HANDSHAKE_TIMEOUT,
};
use crate::pending_read::PendingRead;
use crate::router::Dispatcher;

pub(crate) struct Connection {
    dispatcher: Dispatcher,
    refusals: Arc<RefusalLimiter>,
    peer: SocketAddr,
    slot: Arc<ConnectionSlot>,
}

impl Connection {
    pub fn new(
        dispatcher: Dispatcher,
        refusals: Arc<RefusalLimiter>,
        peer: SocketAddr,
        slot: Arc<ConnectionSlot>,
    ) -> Self {
        Self { dispatcher, refusals, peer, slot }
    }

    /// Serves `stream` until it is closed.
    pub async fn serve_tcp(
        &self,
        mut stream: ArrivalStream,
        tls: Option<TlsAcceptor>,
    ) -> io::Result<()> {
        let idle_timeout = if tls.is_some() { TLS_HANDSHAKE_TIMEOUT } else { REQUEST_HEAD_TIMEOUT };
        let first_byte = timeout(idle_timeout, stream.peek_byte());
        let Some(first_byte) = self.slot.closing.run_until_cancelled(first_byte).await else {
            return Ok(());
        };
        if first_byte?? == Some(GATEWAY_PREAMBLE) {
            let socket = Arc::into_inner(stream.socket).expect("no request shares the socket yet");
            self.dispatcher.state.client.accept_peer_connection(socket.into_inner(), self.peer);
            return Ok(());
        }
        let socket = stream.socket.clone();
        socket.lock().set_nodelay(true)?;
        let arrival = stream.arrival.clone();
        // Only closing the connection releases the slot and the memory of an unread response.
        let mut stream = TimeoutWriter::new(stream);
        stream.set_timeout(Some(BODY_IDLE_TIMEOUT));
        let stream = Box::pin(stream);
        let Some(tls) = tls else {
            return self.serve_requests(stream, &socket, &arrival).await;
        };
        // Boxing keeps the large TLS state out of the tasks of plain connections.
        let handshake = Box::pin(async { tls.accept(stream).await.map(Box::new) });
        let stream = timeout(TLS_HANDSHAKE_TIMEOUT, handshake).await??;
        self.serve_requests(stream, &socket, &arrival).await
    }

    async fn serve_requests<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        mut stream: S,
        socket: &SharedSocket,
        arrival: &Mutex<Arrival>,
    ) -> io::Result<()> {
        {
            let read = Arc::new(PendingRead::default());
            let stream = MonitoredStream::new(&mut stream, socket, &read);
            let weak_socket = Arc::downgrade(socket);
            let monitor = ConnectionMonitor(Arc::new(move || {
                weak_socket.upgrade().is_none_or(|socket| is_closed_by_peer(&socket.lock()))
            }));
            let service = service_fn(|request| {
                self.answer_request(request, *arrival.lock(), &monitor, &read)
            });
            let mut connection = pin!(
                http1::Builder::new()
                    // Otherwise the end of the input drops a complete request, at times unstarted.
                    .half_close(true)
                    .max_buf_size(self.slot.buffer_bytes)
                    .timer(TokioTimer::new())
                    .header_read_timeout(REQUEST_HEAD_TIMEOUT)
                    .serve_connection(TokioIo::new(stream), service)
            );
            let result = match self.slot.closing.run_until_cancelled(connection.as_mut()).await {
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
        let discard_input = timeout(LINGER_TIMEOUT, tokio::io::copy(&mut stream, &mut sink));
        self.slot.closing.run_until_cancelled(discard_input).await;
        Ok(())
    }

    /// hyper closes the connection after an unread body. The response must announce that, or the
    /// client may send its next request there and lose it.
    async fn answer_request(
        &self,
        request: Request<Incoming>,
        arrival: Arrival,
        monitor: &ConnectionMonitor,
        read: &Arc<PendingRead>,
    ) -> Result<Response, Infallible> {
        read.set_http_version(request.version());
        let request = request.map(SharedBody::new);
        let body = request.body().clone();
        // A read would send `100 Continue` for a body that was refused.
        let may_read = !request.headers().contains_key(header::EXPECT);
        let mut response = self
            .dispatcher
            .dispatch_request(self.peer, arrival, monitor, read, request.map(axum::body::Body::new))
            .await;
        if response.status() == StatusCode::TOO_MANY_REQUESTS {
            Box::pin(self.refusals.wait_for_turn(&self.slot.closing)).await;
        }
        if !(body.is_end_stream() || (may_read && body.discard_rest().await)) {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        Ok(response)
    }
}
