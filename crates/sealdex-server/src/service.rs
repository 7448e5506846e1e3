//! Runs the log and the storage, and dispatches requests to them.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use sealdex_protocol::message::{
    Request, Response, Role, SegmentRequest, ServerError, ServerStatus, StateDescription,
};
use sealdex_protocol::storage_message::{StorageRequest, StorageResponse};
use sealdex_protocol::version::Release;
use sealdex_transport::process::{get_cpu_seconds, get_memory_bytes};
use sealdex_transport::waits::list_long_waits;
use sealdex_transport::{Connections, Handler, Lane, Peer};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::gateway_contacts::GatewayContacts;
use crate::log::{CheckDepth, Log, LogHandle};
use crate::storage::{HeadDeposits, Storage};
use crate::{Error, ServerConfig};

/// A disk on which an operation takes this long counts as slow.
const DISK_CHECK_TIMEOUT: Duration = Duration::from_millis(1500);

/// Runs a server until `shutdown` is cancelled. On return its port and its files are released.
pub async fn run_server(config: ServerConfig, shutdown: CancellationToken) -> Result<(), Error> {
    run_wrapped_server(config, shutdown, |service| service).await
}

/// Like [`run_server`], but requests go to the handler that `wrap` returns.
pub async fn run_wrapped_server<H: Handler>(
    config: ServerConfig,
    shutdown: CancellationToken,
    wrap: impl FnOnce(Arc<Service>) -> Arc<H>,
) -> Result<(), Error> {
    let connections = Connections::new(&config.tls)?;
    let log = Log::new(config.clone(), connections.clone())?;
    let address = config.listen_address.clone();
    let listener =
        TcpListener::bind(&address).await.map_err(|error| Error::Listen { address, error })?;
    let service = Arc::new(Service {
        log,
        memory_budget_bytes: config.memory_budget_bytes,
        file_directory: config.data_directory.join("files"),
        storage: watch::Sender::default(),
        gateway_contacts: GatewayContacts::default(),
        search_reply_bytes: AtomicU64::new(0),
    });
    let weak_service = Arc::downgrade(&service);
    connections.require_keys(move |number| weak_service.upgrade()?.log.get_server_key(number));
    let shutdown = shutdown.child_token();
    let serving = async {
        let _cancel_on_return = shutdown.drop_guard_ref();
        sealdex_transport::serve(listener, &config.tls, wrap(service.clone()), shutdown.clone())
            .await
    };
    let incarnations = async {
        let _cancel_on_return = shutdown.drop_guard_ref();
        let running = service.run_incarnations(&connections);
        let result = shutdown.run_until_cancelled(running).await;
        service.log.stop_replica().await;
        service.wait_for_storage().await;
        result.unwrap_or(Ok(()))
    };
    let (serve_result, result) = tokio::join!(serving, incarnations);
    serve_result?;
    result
}

/// Answers the requests to one server.
pub struct Service {
    log: Log,
    file_directory: PathBuf,
    memory_budget_bytes: Option<u64>,
    /// `None` until the log has verified the disk.
    storage: watch::Sender<Option<Arc<Storage>>>,
    search_reply_bytes: AtomicU64,
    gateway_contacts: GatewayContacts,
}

impl Service {
    /// Runs the storage beside each incarnation of the server. Returns only on an error.
    async fn run_incarnations(&self, connections: &Connections) -> Result<(), Error> {
        loop {
            let log = self.log.start_replica().await?;
            let stop = CancellationToken::new();
            let _cancel_on_drop = stop.drop_guard_ref();
            let path = self.file_directory.clone();
            let storage = Storage::start(
                &path,
                self.memory_budget_bytes,
                log.clone(),
                connections.clone(),
                stop.clone(),
            )
            .map_err(|error| Error::DataDirectory { path, error })?;
            self.storage.send_replace(Some(storage));
            self.log.monitor_replica(&log).await?;
            stop.cancel();
            self.wait_for_storage().await;
        }
    }

    /// Waits until the storage, which has been cancelled, no longer uses its files.
    async fn wait_for_storage(&self) {
        if let Some(storage) = self.storage.send_replace(None) {
            storage.wait_for_shutdown().await;
        }
    }

    fn get_storage(&self) -> Result<Arc<Storage>, ServerError> {
        self.storage.borrow().clone().ok_or_else(|| self.log.describe_unavailability())
    }

    async fn evaluate_requests(&self, lane: Lane, requests: Vec<SegmentRequest>) -> Response {
        sealdex_transport::priority::record_read();
        let witness = self.log.get_handle().ok().map(|log| log.get_witness());
        let replies = match self.get_storage() {
            _ if requests.is_empty() => Vec::new(),
            Ok(storage) => storage.evaluate(lane, requests).await,
            Err(error) => vec![Err(error); requests.len()],
        };
        let reply_bytes: usize = replies.iter().flatten().map(Bytes::len).sum();
        self.search_reply_bytes.fetch_add(reply_bytes as u64, Ordering::Relaxed);
        Response::Evaluated { witness, replies }
    }

    /// Adds the log's files to the storage's report.
    async fn verify_files(&self, request: StorageRequest) -> Result<StorageResponse, ServerError> {
        let log_result = self.log.scrub_files(CheckDepth::Checksums).await;
        let mut response = self.get_storage()?.handle(request).await?;
        if let StorageResponse::Verified { problems, .. } = &mut response {
            problems.extend(log_result.err().map(|damage| damage.to_string()));
        }
        Ok(response)
    }

    async fn describe_state(&self) -> StateDescription {
        let deposits = match self.get_storage() {
            Ok(storage) => storage.list_head_deposits(),
            Err(_) => {
                let directory = self.file_directory.clone();
                let read = move || HeadDeposits::open(&directory).list_deposits();
                tokio::task::spawn_blocking(read).await.unwrap_or_default()
            }
        };
        StateDescription { deposits, ..self.log.describe_state() }
    }

    async fn get_status(&self) -> ServerStatus {
        let check_space = async { self.get_storage()?.handle(StorageRequest::CheckSpace).await };
        let read_disk_space = async { self.get_storage()?.read_disk_space().await };
        let (is_log_intact, space, disk_space) = tokio::join!(
            timeout(DISK_CHECK_TIMEOUT, self.log.is_intact()),
            timeout(DISK_CHECK_TIMEOUT, check_space),
            timeout(DISK_CHECK_TIMEOUT, read_disk_space)
        );
        let (log, storage) = self.log.get_handle().ok().zip(self.get_storage().ok()).unzip();
        ServerStatus {
            server: log.as_ref().map(LogHandle::server_id),
            applied_index: log.as_ref().map_or(0, |log| log.read_state(|state| state.index)),
            is_disk_slow: is_log_intact.is_err()
                || space.is_err()
                || matches!(space, Ok(Err(ServerError::Overloaded))),
            is_writable: matches!(space, Err(_) | Ok(Ok(_) | Err(ServerError::Overloaded)))
                && log.as_ref().is_some_and(LogHandle::is_writable),
            can_access_files: storage.as_ref().is_some_and(|storage| storage.can_access_files()),
            has_leader: log.as_ref().is_some_and(LogHandle::has_leader),
            disk_space: disk_space.ok().and_then(Result::ok),
            memory_bytes: get_memory_bytes(),
            log_syncs: log.as_ref().map(LogHandle::get_sync_counters).unwrap_or_default(),
            long_waits: list_long_waits(),
            disk_bytes: log.map_or(0, |log| log.get_disk_bytes())
                + storage.map_or(0, |storage| storage.get_disk_bytes()),
            is_log_intact: is_log_intact.unwrap_or(true),
            gateway_contacts: self.gateway_contacts.list_contacts(),
            release: Release::default(),
            cpu_seconds: get_cpu_seconds(),
            search_reply_bytes: self.search_reply_bytes.load(Ordering::Relaxed),
        }
    }
}

impl Handler for Service {
    fn admit_peer(&self, peer: &Peer) -> Result<(), ServerError> {
        if peer.role == Role::Gateway {
            self.gateway_contacts.record_contact(peer);
        }
        self.log.admit_peer(peer)
    }

    fn record_disconnection(&self, peer: Role, lane: Lane) {
        if let (Role::Server(number), Lane::Consensus) = (peer, lane) {
            self.log.record_disconnection(number);
        }
    }

    async fn handle(
        self: &Arc<Self>,
        peer: Role,
        lane: Lane,
        request: Request,
    ) -> Result<Response, ServerError> {
        if !matches!(request, Request::Consensus(_)) {
            self.log.require_member(peer)?;
        }
        Ok(match request {
            Request::Evaluate(requests) => self.evaluate_requests(lane, requests).await,
            Request::Sync { after_index: Some(after_index) } => {
                sealdex_transport::priority::record_read();
                Response::Synced(self.log.get_handle()?.get_changes(after_index)?)
            }
            Request::Sync { after_index: None } => {
                Response::Synced(Box::pin(self.log.get_handle()?.get_backlog(None)).await?)
            }
            Request::DownloadBacklog { after_index } => Response::Synced(
                Box::pin(self.log.get_handle()?.get_backlog(Some(after_index))).await?,
            ),
            Request::GetStateChunk { head, offset } => Response::StateChunk(
                Box::pin(self.log.get_handle()?.get_state_chunk(head, offset)).await?,
            ),
            Request::GetCommandChunk(head) => {
                Response::CommandChunk(self.log.get_handle()?.get_command_chunk(head)?)
            }
            Request::Peer(_) => return Err(ServerError::Forbidden),
            Request::GetCommands { after_index } => {
                Response::Synced(self.log.get_handle()?.get_commands(after_index)?)
            }
            Request::Propose(proposal) => {
                self.log.get_handle()?.commit_proposal(peer, proposal).await?
            }
            Request::ReportHead(report) => self.log.record_gateway_head(report)?,
            Request::ExchangePublishedHeads(head) => {
                Response::PublishedHeads(self.log.exchange_published_heads(head))
            }
            Request::AcceptLoss => {
                self.log.accept_loss();
                Response::LossAccepted
            }
            Request::DescribeState { includes_deposits: false } => {
                Response::StateDescribed(self.log.describe_state())
            }
            Request::DescribeState { .. } => Response::StateDescribed(self.describe_state().await),
            Request::ReportCheckedObjects { removal, checked } => {
                let log = self.log.get_handle()?;
                Response::CheckedObjects(log.record_checked_objects(removal, checked)?)
            }
            Request::GetStatus => Response::Status(Box::pin(self.get_status()).await),
            Request::GetDigest { index } => {
                Response::Digest(self.log.get_handle()?.wait_for_digest(index).await)
            }
            Request::DeposeLeader(number) => {
                self.log.get_handle()?.depose_leader(number);
                Response::LeaderDeposed
            }
            Request::Purge { index } => {
                self.log.get_handle()?.purge_history(index).await?;
                Response::Purged
            }
            Request::Storage(request) if matches!(&request, StorageRequest::Verify { ids, .. } if ids.contains(&[0; 16])) => {
                Response::Storage(Box::pin(self.verify_files(request)).await?)
            }
            Request::Storage(request) => {
                let storage = self.get_storage()?;
                if let Role::Server(_) = peer {
                    storage.delay_peer_request(&request).await;
                }
                Response::Storage(storage.handle(request).await?)
            }
            Request::Consensus(message) => {
                Response::Consensus(self.log.handle_message(peer, &message).await?)
            }
        })
    }
}
