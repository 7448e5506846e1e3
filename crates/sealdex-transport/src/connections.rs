//! The connection pool: one connection for each server and lane, opened on demand.

use std::io;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use foldhash::HashMap;
use futures::future::BoxFuture;
use parking_lot::RwLock;
use sealdex_protocol::message::{Request, Response, ServerError};
use sealdex_protocol::{KeyFingerprint, ServerAddress, codec};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use tokio_rustls::TlsConnector;

use super::caller::RpcCaller;
use super::{BulkWindow, CallError, Callee, Lane};
use crate::panics::spawn_supervised;
use crate::tls::{TlsError, TlsIdentity};
use crate::transfer::{HedgeGate, run_while_progressing};

/// Time after a failed connection attempt in which calls fail without another attempt.
const RECONNECT_BACKOFF: Duration = Duration::from_millis(50);
/// How long calls wait for an attempt to reach a server that was unreachable. The attempt goes on
/// without them, so a paused or partitioned server does not cost each call its whole timeout.
const RECONNECT_WAIT: Duration = Duration::from_millis(100);
const LANE_COUNT: usize = Lane::Bulk as usize + 1;

#[derive(Clone, Default)]
enum ConnectionState {
    #[default]
    Closed,
    Connecting,
    Open(Arc<RpcCaller>),
    Unreachable {
        reason: Arc<str>,
        retry_time: Instant,
    },
    Reconnecting {
        reason: Arc<str>,
        wait_deadline: Instant,
    },
}

type Endpoint = watch::Sender<ConnectionState>;
type KeyLookup = Box<dyn Fn(u16) -> Option<KeyFingerprint> + Send + Sync>;

/// Calls servers under one identity. Clones share their connections.
#[derive(Clone)]
pub struct Connections(Arc<Pool>);

struct Pool {
    connector: TlsConnector,
    callee: Callee,
    key_lookup: OnceLock<KeyLookup>,
    /// Runs the connections of the lanes that have no runtime of their own.
    runtime: Handle,
    endpoints: RwLock<HashMap<ServerAddress, [Arc<Endpoint>; LANE_COUNT]>>,
    upload_window: BulkWindow,
    download_window: BulkWindow,
    hedge_gates: [HedgeGate; LANE_COUNT],
}

impl Connections {
    /// Creates an empty pool that authenticates with `identity`.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn new(identity: &TlsIdentity) -> Result<Self, TlsError> {
        Ok(Self::with_connector(identity.build_client_config()?.into(), Callee::Server))
    }

    /// Like [`Self::new`], for calls to gateways. Their certificates have no number, so only
    /// [`Self::require_keys`] tells them apart.
    pub fn to_gateways(identity: &TlsIdentity) -> Result<Self, TlsError> {
        Ok(Self::with_connector(identity.build_gateway_client_config()?.into(), Callee::Gateway))
    }

    fn with_connector(connector: TlsConnector, callee: Callee) -> Self {
        Self(Arc::new(Pool {
            connector,
            callee,
            key_lookup: OnceLock::new(),
            runtime: Handle::current(),
            endpoints: RwLock::default(),
            upload_window: BulkWindow::default(),
            download_window: BulkWindow::default(),
            hedge_gates: Default::default(),
        }))
    }

    /// Returns the window of large requests on [`Lane::Bulk`].
    pub fn get_upload_window(&self) -> &BulkWindow {
        &self.0.upload_window
    }

    /// Returns the window of large responses on [`Lane::Bulk`].
    pub fn get_download_window(&self) -> &BulkWindow {
        &self.0.download_window
    }

    /// Returns the gate of the large reads on `lane`.
    pub fn get_hedge_gate(&self, lane: Lane) -> &HedgeGate {
        &self.0.hedge_gates[lane as usize]
    }

    /// Makes each later handshake require the key that `lookup` returns for the server's number.
    /// Only the first call has an effect.
    pub fn require_keys(
        &self,
        lookup: impl Fn(u16) -> Option<KeyFingerprint> + Send + Sync + 'static,
    ) {
        _ = self.0.key_lookup.set(Box::new(lookup));
    }

    /// Connects to `server` and returns the key in its certificate.
    pub async fn fetch_server_key(
        &self,
        server: &ServerAddress,
    ) -> Result<KeyFingerprint, CallError> {
        Ok(self.get_caller(server, Lane::Interactive).await?.server_key)
    }

    /// Sends `request` at most once and waits up to `timeout`, connecting included, for a response.
    ///
    /// Dropping the future affects no other call. The server may still execute the request.
    pub async fn call(
        &self,
        server: &ServerAddress,
        lane: Lane,
        request: &Request,
        timeout: Duration,
    ) -> Result<Response, CallError> {
        let mut is_queued = false;
        let exchange = async {
            let caller = self.get_caller(server, lane).await?;
            exchange_messages(&caller, request, None, &mut is_queued).await
        };
        let result = tokio::time::timeout(timeout, exchange).await;
        result.unwrap_or_else(|_| Err(describe_timeout(server, timeout, is_queued)))
    }

    /// Like [`Self::call`], for a large request or response. It takes as long as the link needs, and
    /// fails when the connection carries nothing, or the server withholds the reply, for `idle_timeout`.
    pub fn run_transfer<'a>(
        &'a self,
        server: &'a ServerAddress,
        lane: Lane,
        request: &'a Request,
        idle_timeout: Duration,
    ) -> BoxFuture<'a, Result<Response, CallError>> {
        Box::pin(async move {
            let caller = tokio::time::timeout(idle_timeout, self.get_caller(server, lane)).await;
            let caller = caller.map_err(|_| describe_timeout(server, idle_timeout, false))??;
            let mut is_queued = false;
            let exchange = exchange_messages(&caller, request, Some(idle_timeout), &mut is_queued);
            let count_bytes = || caller.count_progress_bytes();
            let result = run_while_progressing(idle_timeout, count_bytes, exchange).await;
            result.unwrap_or_else(|_| Err(describe_timeout(server, idle_timeout, is_queued)))
        })
    }

    async fn get_caller(
        &self,
        server: &ServerAddress,
        lane: Lane,
    ) -> Result<Arc<RpcCaller>, CallError> {
        if let Some(endpoints) = self.0.endpoints.read().get(server)
            && let ConnectionState::Open(caller) = &*endpoints[lane as usize].borrow()
        {
            return Ok(caller.clone());
        }
        // Boxing keeps the future of a call on an open connection small.
        Box::pin(self.wait_for_connection(server, lane)).await
    }

    async fn wait_for_connection(
        &self,
        server: &ServerAddress,
        lane: Lane,
    ) -> Result<Arc<RpcCaller>, CallError> {
        let endpoint =
            self.0.endpoints.write().entry(server.clone()).or_default()[lane as usize].clone();
        if endpoint.send_if_modified(begin_attempt) {
            let (connector, endpoint) = (self.0.connector.clone(), Arc::downgrade(&endpoint));
            let runtime = lane.get_runtime().unwrap_or(&self.0.runtime);
            let key = self.0.key_lookup.get().and_then(|lookup| lookup(server.number));
            let (callee, server) = (self.0.callee, server.clone());
            let connection = run_connection(connector, callee, server, key, lane, endpoint);
            spawn_supervised(runtime, &tokio_util::sync::CancellationToken::new(), connection);
        }
        let mut states = endpoint.subscribe();
        let reason = loop {
            let state = states.borrow_and_update().clone();
            match state {
                ConnectionState::Open(caller) => return Ok(caller),
                ConnectionState::Closed => break "the connection closed".into(),
                ConnectionState::Unreachable { reason, .. } => break reason,
                ConnectionState::Connecting => {
                    states.changed().await.expect("this function holds the sender");
                }
                ConnectionState::Reconnecting { reason, wait_deadline } => {
                    if Instant::now() >= wait_deadline
                        || timeout_at(wait_deadline, states.changed()).await.is_err()
                    {
                        break reason;
                    }
                }
            }
        };
        // A caller that retries without a delay must not starve the connection attempt.
        tokio::task::yield_now().await;
        Err(CallError::NotSent { reason: reason.to_string() })
    }
}

/// Sets `is_queued` once the server may receive `request`.
async fn exchange_messages(
    caller: &RpcCaller,
    request: &Request,
    idle_timeout: Option<Duration>,
    is_queued: &mut bool,
) -> Result<Response, CallError> {
    let limits = request.get_reply_limits();
    let result_receiver = caller.send_request(request, limits.max_bytes, idle_timeout).await?;
    *is_queued = true;
    let payload = result_receiver
        .await
        .map_err(|_| CallError::Disconnected { reason: "the connection closed".into() })??;
    let result: Result<Response, ServerError> =
        codec::decode_untrusted(&payload, limits.max_field_bytes)
            .map_err(|error| CallError::Disconnected { reason: error.to_string() })?;
    Ok(result?)
}

fn describe_timeout(server: &ServerAddress, timeout: Duration, is_queued: bool) -> CallError {
    if is_queued {
        return CallError::Timeout;
    }
    CallError::NotSent { reason: format!("{} accepted no request for {timeout:?}", server.address) }
}

/// Returns whether the caller must start a connection attempt, and records it in `state`.
fn begin_attempt(state: &mut ConnectionState) -> bool {
    *state = match state {
        ConnectionState::Closed => ConnectionState::Connecting,
        ConnectionState::Unreachable { reason, retry_time } if *retry_time <= Instant::now() => {
            let wait_deadline = Instant::now() + RECONNECT_WAIT;
            ConnectionState::Reconnecting { reason: reason.clone(), wait_deadline }
        }
        _ => return false,
    };
    true
}

/// Opens one connection and runs it until it fails or the pool is dropped.
async fn run_connection(
    connector: TlsConnector,
    callee: Callee,
    server: ServerAddress,
    expected_key: Option<KeyFingerprint>,
    lane: Lane,
    endpoint: Weak<Endpoint>,
) {
    let set_state = |state| drop(endpoint.upgrade().map(|endpoint| endpoint.send_replace(state)));
    let describe_error = |error: &io::Error| -> Arc<str> {
        let ServerAddress { number, address } = &server;
        tracing::debug!(number, address, ?lane, %error, "connection failed");
        let name = match callee {
            Callee::Server => format!("server {number} at {address}"),
            Callee::Gateway => format!("the gateway at {address}"),
        };
        match error.kind() {
            io::ErrorKind::UnexpectedEof => format!("{name} disconnected"),
            _ => format!("{name}: {error}"),
        }
        .into()
    };
    let connection = RpcCaller::connect(&connector, callee, &server, expected_key, lane).await;
    let (caller, mut task) = match connection {
        Ok(connection) => connection,
        Err(error) => {
            let (reason, retry_time) = (describe_error(&error), Instant::now() + RECONNECT_BACKOFF);
            return set_state(ConnectionState::Unreachable { reason, retry_time });
        }
    };
    set_state(ConnectionState::Open(Arc::new(caller)));
    if let Err(error) = task.exchange_frames().await {
        let reason = describe_error(&error);
        // The state changes first, so that the retry of a failed call gets a new connection.
        set_state(match error.kind() {
            io::ErrorKind::TimedOut => {
                ConnectionState::Unreachable { reason: reason.clone(), retry_time: Instant::now() }
            }
            _ => ConnectionState::Closed,
        });
        task.fail_calls(&reason);
    }
}
