//! Start-up and the listener.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use sealdex_client::{Arrival, Client, GatewayOptions, StartingGateway};
use sealdex_transport::panics::spawn_supervised;
use sealdex_transport::runtimes::{get_bulk_runtime, get_large_runtime};
use tokio::net::{TcpListener, TcpSocket, lookup_host};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::audit::{AuditLog, run_upkeep, store_audit_state};
use crate::config::{GatewayConfig, GatewayError, HttpsConfig};
use crate::connection::{ArrivalTracker, Connection, ConnectionSlots, RefusalLimiter};
use crate::containers::expander::run_expander;
use crate::context::GatewayState;
use crate::data_directory::create_subdirectory;
use crate::extraction::redating::run_redating;
use crate::extraction::reindexer::run_reindexer;
use crate::head_exchange::HttpHeadTransport;
use crate::jobs::run_jobs;
use crate::limits::{INDEX_LOAD_TIMEOUT, MAX_CONNECTIONS, MIN_API_KEY_BYTES};
use crate::public_url::build_public_url;
use crate::router::Dispatcher;
use crate::startup_listener::StartupListener;

const LISTEN_BACKLOG: u32 = 8192;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// How long a stopping gateway tries to store the end of its audit log in the cluster.
const AUDIT_END_TIMEOUT: Duration = Duration::from_millis(500);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs a gateway until `shutdown` is cancelled. Waits for the cluster if it is unavailable.
pub async fn run_gateway(
    config: GatewayConfig,
    shutdown: CancellationToken,
) -> Result<(), GatewayError> {
    while let Some(gateway) = shutdown.run_until_cancelled(Gateway::start(config.clone())).await {
        let gateway = gateway?;
        let (recovery, stop) = (gateway.state.client.get_recovery(), shutdown.child_token());
        // After an accepted loss of updates, everything that the gateway has in memory is void.
        let stop_on_discard = stop.run_until_cancelled(async {
            recovery.wait_for_discarded_head().await;
            stop.cancel();
        });
        tokio::join!(gateway.serve(stop.clone()), stop_on_discard);
    }
    Ok(())
}

/// A gateway that is connected to its cluster and listens for HTTP connections.
pub struct Gateway {
    listener: TcpListener,
    /// A moment before `listener` existed.
    first_arrival: Arrival,
    local_address: SocketAddr,
    tls: Option<TlsAcceptor>,
    state: Arc<GatewayState>,
}

impl Gateway {
    /// Checks `config`, waits until the cluster answers and the index is loaded, and only then
    /// serves. Until then, a refused connection or status 503 sends clients to another gateway.
    pub async fn start(config: GatewayConfig) -> Result<Self, GatewayError> {
        if config.admin_api_key.trim().len() < MIN_API_KEY_BYTES {
            return Err(GatewayError::AdminApiKeyTooShort);
        }
        let tls = config.https.as_ref().map(build_tls_acceptor).transpose();
        let tls = tls.map_err(GatewayError::InvalidHttpsConfig)?;
        let listen_error = |error| GatewayError::Listen(config.listen_address.clone(), error);
        let address = resolve_address(&config.listen_address).await.map_err(listen_error)?;
        if tls.is_none() && !address.ip().is_loopback() {
            return Err(GatewayError::HttpsRequired(address));
        }
        let socket = bind_socket(address).map_err(listen_error)?;
        let local_address = socket.local_addr().map_err(listen_error)?;
        let url = build_public_url(&config, local_address).await;
        let options = GatewayOptions {
            head_transport: Arc::new(HttpHeadTransport::new()),
            head_file: config.data_directory.join("head"),
            url,
            zone: config.zone.clone(),
        };
        let client = connect_client(&config, &options, local_address, &tls).await?;
        let state = Arc::new(GatewayState::new(client, &config).await?);
        wait_for_index(&state.client).await;
        let first_arrival = *state.client.subscribe_to_arrivals().borrow();
        let listener = socket.listen(LISTEN_BACKLOG).map_err(listen_error)?;
        tracing::info!(%local_address, https = tls.is_some(), "gateway is listening");
        Ok(Self { listener, first_arrival, local_address, tls, state })
    }

    /// The bound address, which has the chosen port if `listen_address` had port 0.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Serves requests until `shutdown` is cancelled, then gives those in progress a few seconds.
    pub async fn serve(self, shutdown: CancellationToken) {
        let (state, large_runtime) = (&self.state, get_large_runtime());
        let _tasks = [
            // Searches for words wait for it, so it does not run at the priority of merges.
            spawn_supervised(large_runtime, &shutdown, run_reindexer(state.clone())),
            spawn_supervised(large_runtime, &shutdown, run_expander(state.clone())),
            spawn_supervised(large_runtime, &shutdown, run_redating(state.clone())),
            spawn_supervised(get_bulk_runtime(), &shutdown, run_jobs(state.clone())),
        ]
        .map(AbortOnDropHandle::new);
        let GatewayState { client, audit_log, .. } = &*self.state;
        // It also covers the requests that finish after `shutdown`.
        let audit_upkeep = run_upkeep(client.clone(), audit_log.clone());
        let audit_upkeep = spawn_supervised(large_runtime, &CancellationToken::new(), audit_upkeep);
        let audit_upkeep = AbortOnDropHandle::new(audit_upkeep);
        let budget_bytes = self.state.client.get_memory_budget().get_total_bytes();
        let mut slots = ConnectionSlots::new(MAX_CONNECTIONS, budget_bytes, shutdown.clone());
        tokio::select! {
            () = shutdown.cancelled() => {}
            () = self.accept_connections(&mut slots) => {}
        }
        drop(self.listener);
        let _ = timeout(SHUTDOWN_TIMEOUT, slots.wait_until_all_closed()).await;
        drop(audit_upkeep);
        audit_log.flush().await;
        let _ = timeout(AUDIT_END_TIMEOUT, store_audit_state(client, audit_log)).await;
    }

    async fn accept_connections(&self, slots: &mut ConnectionSlots) {
        let dispatcher = Dispatcher::new(self.state.clone());
        let refusals = Arc::new(RefusalLimiter::new(self.state.admission.core_count));
        let mut arrivals =
            ArrivalTracker::new(self.state.client.subscribe_to_arrivals(), self.first_arrival);
        loop {
            let slot = slots.acquire_slot().await;
            match arrivals.accept_connection(&self.listener).await {
                Ok((stream, peer)) => {
                    let connection =
                        Connection::new(dispatcher.clone(), refusals.clone(), peer, slot);
                    let tls = self.tls.clone();
                    tokio::spawn(async move {
                        if let Err(error) = connection.serve_tcp(stream, tls).await {
                            tracing::debug!(%peer, %error, "HTTP connection failed");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an HTTP connection");
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }
}

async fn resolve_address(address: &str) -> io::Result<SocketAddr> {
    lookup_host(address).await?.next().ok_or_else(|| io::Error::other("the host has no address"))
}

fn bind_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

/// Retries until the gateway can read the log. From the first failure on, a [`StartupListener`] has `address`.
async fn connect_client(
    config: &GatewayConfig,
    options: &GatewayOptions,
    address: SocketAddr,
    tls: &Option<TlsAcceptor>,
) -> Result<Client, GatewayError> {
    loop {
        let open = || StartingGateway::open(config.client.clone(), options.clone());
        let starting = retry_while_unavailable(open, || ()).await?;
        let recovery = starting.get_recovery();
        let (has_failed, stop) = (CancellationToken::new(), CancellationToken::new());
        let connect = async {
            let _cancel_on_return = stop.drop_guard_ref();
            tokio::select! {
                biased;
                () = recovery.wait_for_discarded_head() => None,
                result = retry_while_unavailable(|| starting.reach_cluster(), || has_failed.cancel()) => Some(result),
            }
        };
        let listen = async {
            stop.run_until_cancelled(has_failed.cancelled()).await?;
            let listener =
                bind_socket(address).and_then(|socket| socket.listen(LISTEN_BACKLOG)).ok()?;
            let audit_log = AuditLog::start(create_subdirectory(config, "audit").ok()?);
            let (recovery, tls) = (recovery.clone(), tls.clone());
            let admin_api_key = config.admin_api_key.trim().to_owned();
            let startup = Arc::new(StartupListener { recovery, admin_api_key, audit_log, tls });
            startup.serve(listener, stop.clone()).await;
            Some(())
        };
        if let (Some(result), _) = tokio::join!(connect, listen) {
            result?;
            return Ok(starting.into_client()?);
        }
    }
}

async fn retry_while_unavailable<T, F: Future<Output = sealdex_client::Result<T>>>(
    attempt: impl Fn() -> F,
    record_failure: impl Fn(),
) -> sealdex_client::Result<T> {
    use sealdex_client::Error::{LogDiverged, OutcomeUnknown, Overloaded, Unavailable};
    loop {
        match attempt().await {
            Err(error @ (Unavailable { .. } | Overloaded { .. } | OutcomeUnknown { .. })) => {
                tracing::warn!(%error, "waiting for the cluster");
            }
            // Each attempt tells the other gateways, some of which may be down now.
            Err(error @ LogDiverged { .. }) => tracing::error!(
                %error,
                "refusing to serve. Start the servers that have the later log, or run `sealdex node \
                 accept-loss`"
            ),
            result => return result,
        }
        record_failure();
        sleep(RETRY_INTERVAL).await;
    }
}

/// Returns early if the load fails, as it does during an upgrade or while a segment is lost, because
/// status requests, gets and updates need no index.
async fn wait_for_index(client: &Client) {
    tracing::info!("loading the index");
    match timeout(INDEX_LOAD_TIMEOUT, client.load_index()).await {
        Ok(Ok(())) => {}
        Ok(Err(error)) => tracing::warn!(%error, "starting without a loaded index"),
        Err(_) => tracing::warn!("starting with an index that is still loading"),
    }
}

fn build_tls_acceptor(
    https: &HttpsConfig,
) -> Result<TlsAcceptor, Box<dyn std::error::Error + Send + Sync>> {
    let chain = CertificateDer::pem_slice_iter(https.certificate_pem.as_bytes());
    let private_key = PrivateKeyDer::from_pem_slice(https.private_key_pem.as_bytes())?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain.collect::<Result<_, _>>()?, private_key)?;
    Ok(TlsAcceptor::from(Arc::new(config)))
}
