//! The answering end of connections.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, Stream, StreamExt, stream};
use sealdex_protocol::limits::MAX_FRAME_BYTES;
use sealdex_protocol::message::{Request, Response, Role, ServerError};
use sealdex_protocol::version::Version;
use sealdex_protocol::{KeyFingerprint, codec};
use tokio::io::{AsyncReadExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::channel::{
    Channel, Event, HEARTBEAT_CALL_ID, OutgoingFrame, REFUSAL_CALL_ID, configure_socket,
};
use super::{Callee, Lane};
use crate::negotiation::{describe_handshake_error, get_version, warn_of_refusal};
use crate::tls::{TlsError, TlsIdentity, compute_fingerprint, parse_role};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);
/// A connection is not read while its running requests have this many bytes.
const MAX_RUNNING_BYTES: usize = 128 << 20;
/// What a small request counts against `MAX_RUNNING_BYTES`: at most 16,384 run at once.
const MIN_REQUEST_BYTES: usize = 8 << 10;
/// A connection is not read while this many bytes of responses are unwritten.
const MAX_UNWRITTEN_BYTES: usize = 8 << 20;
/// A server's request has no long list. See [`codec::decode_untrusted`].
const MAX_SERVER_REQUEST_FIELD_BYTES: usize = 64 << 10;

type AcceptedStream = tokio_rustls::server::TlsStream<BufReader<TcpStream>>;

/// The calling end of a connection, whose certificate the cluster's authority has issued.
#[derive(Clone, Copy)]
pub struct Peer {
    pub role: Role,
    pub key: KeyFingerprint,
    pub source_ip: IpAddr,
    /// The latest version that both ends support.
    pub version: Version,
}

/// Executes the requests that a server receives.
pub trait Handler: Send + Sync + 'static {
    /// Decides after the handshake whether `peer` may connect. It is repeated before each request,
    /// so that a revocation also reaches open connections.
    fn admit_peer(&self, _peer: &Peer) -> Result<(), ServerError> {
        Ok(())
    }

    /// Is called when a connection has ended, unless [`serve`] is stopping.
    fn record_disconnection(&self, _peer: Role, _lane: Lane) {}

    /// Answers `request`, which the certificate of `peer` allows.
    ///
    /// The connection's task polls the future once, in the order of arrival, and spawns it only if
    /// it is pending. Work before the first suspension therefore delays that connection's other
    /// requests. The future outlives its connection, and is dropped only when [`serve`] stops.
    fn handle(
        self: &Arc<Self>,
        peer: Role,
        lane: Lane,
        request: Request,
    ) -> impl Future<Output = Result<Response, ServerError>> + Send;
}

/// Answers calls on `listener` until `shutdown` is cancelled.
///
/// On return, the listener, every connection and every future of `handler` have been dropped.
pub async fn serve(
    listener: TcpListener,
    identity: &TlsIdentity,
    handler: Arc<impl Handler>,
    shutdown: CancellationToken,
) -> Result<(), TlsError> {
    let sockets = stream::poll_fn(move |context| listener.poll_accept(context).map(Some));
    serve_sockets(sockets, Callee::Server, identity, handler, shutdown).await
}

/// Like [`serve`], for connections of [`Connections::to_gateways`](crate::Connections::to_gateways)
/// whose preamble is unread.
pub async fn serve_gateway_sockets(
    sockets: impl Stream<Item = (TcpStream, SocketAddr)> + Unpin,
    identity: &TlsIdentity,
    handler: Arc<impl Handler>,
    shutdown: CancellationToken,
) -> Result<(), TlsError> {
    serve_sockets(sockets.map(Ok), Callee::Gateway, identity, handler, shutdown).await
}

async fn serve_sockets(
    mut sockets: impl Stream<Item = io::Result<(TcpStream, SocketAddr)>> + Unpin,
    callee: Callee,
    identity: &TlsIdentity,
    handler: Arc<impl Handler>,
    shutdown: CancellationToken,
) -> Result<(), TlsError> {
    let acceptor = TlsAcceptor::from(identity.build_server_config()?);
    let tasks = TaskGroup { tracker: TaskTracker::new(), shutdown: shutdown.child_token() };
    let _cancel_on_drop = tasks.shutdown.clone().drop_guard();
    while let Some(Some(accepted)) = shutdown.run_until_cancelled(sockets.next()).await {
        match accepted {
            Ok((socket, address)) => {
                let handshake = accept_peer(socket, callee, acceptor.clone());
                tasks.spawn(start_connection(handshake, address, handler.clone(), tasks.clone()));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_BACKOFF).await;
            }
        }
    }
    drop(sockets);
    tasks.shutdown.cancel();
    tasks.tracker.close();
    tasks.tracker.wait().await;
    Ok(())
}

/// Tasks that stop together.
#[derive(Clone)]
struct TaskGroup {
    tracker: TaskTracker,
    shutdown: CancellationToken,
}

impl TaskGroup {
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tracker.spawn(self.shutdown.clone().run_until_cancelled_owned(task));
    }
}

async fn accept_peer(
    mut socket: TcpStream,
    callee: Callee,
    acceptor: TlsAcceptor,
) -> io::Result<(AcceptedStream, Peer, Lane)> {
    if callee == Callee::Gateway {
        socket.read_u8().await?;
    }
    let source_ip = socket.peer_addr()?.ip();
    let mut stream =
        acceptor.accept(configure_socket(socket)?).await.map_err(describe_handshake_error)?;
    let version = get_version(stream.get_ref().1)?;
    let certificates = stream.get_ref().1.peer_certificates();
    let role = certificates.and_then(|chain| parse_role(chain.first()?));
    let identity = role.zip(certificates.and_then(compute_fingerprint));
    let (role, key) =
        identity.ok_or_else(|| io::Error::other("the peer's certificate has no role"))?;
    let code = stream.read_u8().await?;
    let lane = Lane::from_code(code).ok_or_else(|| io::Error::other(format!("no lane {code}")))?;
    Ok((stream, Peer { role, key, source_ip, version }, lane))
}

/// Completes the handshake, and serves the connection on the runtime of its lane.
async fn start_connection(
    handshake: impl Future<Output = io::Result<(AcceptedStream, Peer, Lane)>>,
    address: SocketAddr,
    handler: Arc<impl Handler>,
    tasks: TaskGroup,
) {
    let log_error = move |error: io::Error| tracing::debug!(%address, %error, "connection closed");
    let accepted = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await;
    match accepted.map_err(io::Error::from).flatten() {
        Ok((stream, peer, lane)) => {
            if let Err(error) = handler.admit_peer(&peer) {
                log_error(io::Error::other(error.clone()));
                return send_refusal(stream, error).await;
            }
            let _runtime_guard = lane.get_runtime().map(Handle::enter);
            let connection = serve_connection(stream, peer, lane, handler.clone(), tasks.clone());
            tasks.spawn(connection.map(move |Err(error)| {
                handler.record_disconnection(peer.role, lane);
                log_error(error);
            }));
        }
        Err(error) if error.kind() == io::ErrorKind::Unsupported => {
            warn_of_refusal(address, &error)
        }
        Err(error) => log_error(error),
    }
}

/// Reads no request. The connection stays open for one tick, so that the peer receives the frame.
async fn send_refusal(stream: AcceptedStream, error: ServerError) {
    let mut channel = Channel::new(stream);
    channel.queue_frame(REFUSAL_CALL_ID, encode_result(Err(error)));
    _ = channel.next_event(None).await;
}

async fn serve_connection(
    mut stream: AcceptedStream,
    peer: Peer,
    lane: Lane,
    handler: Arc<impl Handler>,
    tasks: TaskGroup,
) -> io::Result<std::convert::Infallible> {
    if lane.get_runtime().is_some() {
        // Registers the socket with this runtime, so that its events wake no thread of another.
        let socket = stream.get_mut().0.get_mut();
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    }
    let mut channel = Channel::new(stream);
    // Bounded by `running_bytes`.
    let (response_sender, mut responses) = mpsc::unbounded_channel();
    let mut running_bytes = 0;
    loop {
        let may_read =
            running_bytes < MAX_RUNNING_BYTES && channel.queued_bytes() < MAX_UNWRITTEN_BYTES;
        let event = tokio::select! {
            biased;
            Some((call_id, request_bytes, frame)) = responses.recv(), if running_bytes > 0 => {
                running_bytes -= request_bytes;
                channel.queue_frame(call_id, frame);
                continue;
            }
            event = channel.next_event(may_read.then_some(&|_| MAX_FRAME_BYTES)) => event?,
        };
        match event {
            Event::Frame { call_id, payload } => {
                let request_bytes = payload.len().max(MIN_REQUEST_BYTES);
                let mut response = Box::pin(answer_request(handler.clone(), peer, lane, payload));
                if let Some(frame) = response.as_mut().now_or_never() {
                    channel.queue_frame(call_id, frame);
                } else {
                    running_bytes += request_bytes;
                    let response_sender = response_sender.clone();
                    tasks.spawn(async move {
                        let _ = response_sender.send((call_id, request_bytes, response.await));
                    });
                }
            }
            // A heartbeat lets the caller tell a slow request or upload from a dead connection.
            Event::Tick(activity) if activity.has_received || running_bytes > 0 => {
                if !activity.has_sent && channel.queued_bytes() == 0 {
                    channel.queue_frame(HEARTBEAT_CALL_ID, OutgoingFrame::encode(&(), 0));
                }
                channel.schedule_tick();
            }
            Event::Tick(_) | Event::Drained => {}
        }
    }
}

async fn answer_request(
    handler: Arc<impl Handler>,
    peer: Peer,
    lane: Lane,
    payload: Vec<u8>,
) -> OutgoingFrame {
    let execution = async move {
        handler.admit_peer(&peer)?;
        let max_field_bytes = match peer.role {
            Role::Gateway => usize::MAX,
            Role::Server(_) => MAX_SERVER_REQUEST_FIELD_BYTES,
        };
        let request: Request = codec::decode_untrusted(&payload, max_field_bytes)
            .map_err(|error| ServerError::InvalidRequest { reason: error.to_string() })?;
        drop(payload);
        if !request.is_allowed_for(peer.role) {
            return Err(ServerError::Forbidden);
        }
        handler.handle(peer.role, lane, request).await
    };
    let result = AssertUnwindSafe(execution).catch_unwind().await.unwrap_or_else(|_| {
        Err(ServerError::Internal { reason: "the request handler panicked".into() })
    });
    encode_result(result)
}

fn encode_result(mut result: Result<Response, ServerError>) -> OutgoingFrame {
    loop {
        match OutgoingFrame::measure_payload(&result) {
            Ok(length) => return OutgoingFrame::encode(&result, length),
            Err(error) => result = Err(ServerError::Internal { reason: error.to_string() }),
        }
    }
}
