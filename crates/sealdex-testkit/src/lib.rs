//! Runs real Sealdex servers, with loopback sockets and temporary disks, inside a test process.
//!
//! The server at `index` has the number `index + 1`. Every function panics on failure.

#![forbid(unsafe_code)]

mod chunks;
mod interception;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

pub use chunks::read_chunks;
use interception::InterceptedService;
pub use interception::{Interceptor, ResultEditor};
use sealdex_protocol::KeyFingerprint;
use sealdex_protocol::command::{Command, Task};
use sealdex_protocol::message::{Request, Response};
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::storage_message::StorageRequest;
use sealdex_protocol::{ClusterId, ServerAddress, SessionId};
pub use sealdex_server::LogOptions;
use sealdex_server::{ServerConfig, format_data_directory, run_wrapped_server};
use sealdex_transport::tls::{CertificateAuthority, TlsIdentity};
use sealdex_transport::{Connections, Lane, ReservedPort};
use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// Servers without a gateway. Dropping the cluster stops them and deletes their files.
pub struct InProcessCluster {
    cluster_id: ClusterId,
    authority: CertificateAuthority,
    log_options: LogOptions,
    refused_key: watch::Sender<Option<KeyFingerprint>>,
    /// Declared before `directory`, so that the servers stop before their files are deleted.
    servers: Vec<Server>,
    directory: TempDir,
}

struct Server {
    address: ServerAddress,
    identity: TlsIdentity,
    interceptor: watch::Sender<Option<Interceptor>>,
    thread: Option<ServerThread>,
    _port: ReservedPort,
}

/// A server with its own runtime, so that none of its tasks outlives it.
struct ServerThread {
    shutdown: CancellationToken,
    handle: Option<std::thread::JoinHandle<()>>,
}

impl ServerThread {
    fn spawn(
        config: ServerConfig,
        interceptor: watch::Receiver<Option<Interceptor>>,
        refused_key: watch::Receiver<Option<KeyFingerprint>>,
    ) -> Self {
        let shutdown = CancellationToken::new();
        let server_shutdown = shutdown.clone();
        let handle = std::thread::spawn(move || {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            let runtime =
                builder.worker_threads(2).enable_all().build().expect("cannot build a runtime");
            let wrap = |service| Arc::new(InterceptedService { service, interceptor, refused_key });
            runtime
                .block_on(run_wrapped_server(config, server_shutdown, wrap))
                .expect("the server failed");
        });
        Self { shutdown, handle: Some(handle) }
    }

    fn is_finished(&self) -> bool {
        self.handle.as_ref().is_none_or(|handle| handle.is_finished())
    }
}

impl Drop for ServerThread {
    fn drop(&mut self) {
        self.shutdown.cancel();
        let has_failed = self.handle.take().is_some_and(|handle| handle.join().is_err());
        assert!(!has_failed || std::thread::panicking(), "a server failed");
    }
}

impl InProcessCluster {
    /// Founds a cluster of `server_count` servers. Returns when all are ready and one leads.
    pub async fn start(server_count: usize) -> Self {
        Self::start_with_options(server_count, LogOptions::default()).await
    }

    /// Like [`Self::start`], with other timeouts and sizes for the replicated log.
    pub async fn start_with_options(server_count: usize, log_options: LogOptions) -> Self {
        let mut cluster = Self {
            log_options,
            refused_key: watch::Sender::default(),
            cluster_id: ClusterId::generate(),
            authority: CertificateAuthority::generate().expect("cannot generate the authority"),
            servers: Vec::new(),
            directory: TempDir::new().expect("cannot create a temporary directory"),
        };
        let founders: Vec<_> = (0..server_count).map(|_| cluster.register_server()).collect();
        for (index, server) in founders.iter().enumerate() {
            let directory = cluster.data_directory(index);
            format_data_directory(
                &directory,
                cluster.cluster_id,
                server.number,
                ClusterState::new(&founders),
            )
            .expect("cannot format the data directory");
            cluster.start_server(index).await;
        }
        let startup = tokio::time::timeout(START_TIMEOUT, cluster.wait_until_ready());
        startup.await.expect("the cluster was not ready before START_TIMEOUT");
        cluster
    }

    /// Like [`Self::start`], for a cluster that the previous release has used and that is not finalized.
    pub async fn start_at_previous_version(server_count: usize) -> Self {
        let cluster = Self::start(server_count).await;
        let connections =
            Connections::new(&cluster.server_identity(0)).expect("invalid certificate");
        let proposal = Proposal::new(Command::OpenSession(Task::Repair), 0);
        let mut request = Request::Propose(proposal.into());
        for server in cluster.servers.iter().cycle() {
            let call =
                connections.call(&server.address, Lane::Interactive, &request, START_TIMEOUT);
            match (call.await, &request) {
                (Ok(Response::Committed { index }), Request::Propose(sent))
                    if matches!(*sent.command, Command::OpenSession(_)) =>
                {
                    let close = Command::CloseSession(SessionId(index));
                    request = Request::Propose(Proposal::new(close, index).into());
                }
                (Ok(_), _) => break,
                (Err(_), _) => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
        cluster
    }

    /// The ID of the cluster.
    pub fn cluster_id(&self) -> ClusterId {
        self.cluster_id
    }

    /// The address of every server, running or not, by index.
    pub fn seeds(&self) -> Vec<ServerAddress> {
        self.servers.iter().map(|server| server.address.clone()).collect()
    }

    /// Issues a new gateway certificate.
    pub fn gateway_identity(&self) -> TlsIdentity {
        self.authority.issue_gateway().expect("cannot issue a gateway certificate")
    }

    /// The certificate and key of the server at `index`.
    pub fn server_identity(&self, index: usize) -> TlsIdentity {
        self.servers[index].identity.clone()
    }

    /// Issues a certificate with the number of the server at `index` and another key.
    pub fn issue_server_identity(&self, index: usize) -> TlsIdentity {
        let number = self.servers[index].address.number;
        self.authority.issue_server(number).expect("cannot issue a server certificate")
    }

    /// The data directory of the server at `index`.
    pub fn data_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("server-{}", self.servers[index].address.number))
    }

    /// Makes the server at `index` lie to gateways, or with `None` stop lying.
    pub fn set_interceptor(&self, index: usize, interceptor: Option<Interceptor>) {
        self.servers[index].interceptor.send_replace(interceptor);
    }

    /// Makes all servers refuse the calls of the gateway with `identity`, or with `None` of no gateway.
    pub fn set_refused_gateway(&self, identity: Option<&TlsIdentity>) {
        let compute_key =
            |identity: &TlsIdentity| identity.compute_fingerprint().expect("invalid certificate");
        self.refused_key.send_replace(identity.map(compute_key));
    }

    /// Stops the server at `index`. On return it has released its port and its files.
    pub async fn stop_server(&mut self, index: usize) {
        let thread = self.servers[index].thread.take().expect("the server is not running");
        tokio::task::spawn_blocking(|| drop(thread)).await.expect("the server failed");
    }

    /// Starts the stopped server at `index` and waits until it listens.
    pub async fn start_server(&mut self, index: usize) {
        self.start_server_with_seeds(index, self.seeds()).await;
    }

    /// Like [`Self::start_server`], for a server whose settings name only `seeds`.
    pub async fn start_server_with_seeds(&mut self, index: usize, seeds: Vec<ServerAddress>) {
        assert!(self.servers[index].thread.is_none(), "the server at index {index} is running");
        let ServerAddress { number, address } = self.servers[index].address.clone();
        let config = ServerConfig {
            cluster_id: self.cluster_id,
            number,
            listen_address: address.clone(),
            seeds,
            tls: self.server_identity(index),
            data_directory: self.data_directory(index),
            log: self.log_options.clone(),
            memory_budget_bytes: None,
        };
        let thread = ServerThread::spawn(
            config,
            self.servers[index].interceptor.subscribe(),
            self.refused_key.subscribe(),
        );
        while TcpStream::connect(&address).await.is_err() {
            assert!(!thread.is_finished(), "server {number} stopped before it listened");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.servers[index].thread = Some(thread);
    }

    /// Starts a server with an empty disk at the next index. The caller adds it to the membership.
    pub async fn add_server(&mut self) -> ServerAddress {
        let address = self.register_server();
        self.start_server(self.servers.len() - 1).await;
        address
    }

    /// Waits until the server at `index` considers itself the leader.
    pub async fn wait_for_leader(&self, index: usize) {
        let connections = Connections::new(&self.gateway_identity()).expect("invalid certificate");
        let (address, request) =
            (&self.servers[index].address, Request::Sync { after_index: None });
        let poll = async {
            while connections
                .call(address, Lane::Interactive, &request, START_TIMEOUT)
                .await
                .is_err()
            {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let result = tokio::time::timeout(START_TIMEOUT, poll).await;
        result.expect("the server did not lead before START_TIMEOUT");
    }

    /// A write skips the servers that are not ready, and repair would then move its files.
    async fn wait_until_ready(&self) {
        let connections = Connections::new(&self.gateway_identity()).expect("invalid certificate");
        let is_accepted = async |server: &Server, request: Request| {
            let call =
                connections.call(&server.address, Lane::Interactive, &request, START_TIMEOUT);
            call.await.is_ok()
        };
        for server in &self.servers {
            while !is_accepted(server, Request::Storage(StorageRequest::CheckSpace)).await {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        for server in self.servers.iter().cycle() {
            if is_accepted(server, Request::Sync { after_index: None }).await {
                return;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn register_server(&mut self) -> ServerAddress {
        let number = u16::try_from(self.servers.len() + 1).expect("too many servers");
        let port = ReservedPort::reserve_any().expect("cannot find a free port");
        let address = ServerAddress { number, address: port.address.to_string() };
        let identity = self.authority.issue_server(number).expect("cannot issue a certificate");
        self.servers.push(Server {
            address: address.clone(),
            identity,
            interceptor: watch::Sender::default(),
            thread: None,
            _port: port,
        });
        address
    }
}
