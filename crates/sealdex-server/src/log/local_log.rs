//! What a server keeps across its incarnations: its directory, and its current replica.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use sealdex_protocol::membership::Membership;
use sealdex_protocol::message::{Role, ServerError};
use sealdex_protocol::{KeyFingerprint, ServerAddress, ServerId};
use sealdex_transport::{Connections, Peer};
use tokio::time::sleep;
use tokio_util::task::TaskTracker;

use super::admission;
use super::announced_peers::AnnouncedPeers;
use super::disk::{Identity, LogDirectory, is_disk_full};
use super::handle::LogHandle;
use super::recovery::gateway_heads::GatewayHeads;
use super::replica::Replica;
use crate::{Error, ServerConfig};

pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(100);
pub(super) const NOT_A_MEMBER: &str = "it has not been added to the cluster, or has been removed";

/// A server's part of the log, across its incarnations.
pub(crate) struct Log {
    pub(super) config: ServerConfig,
    pub(super) connections: Connections,
    pub(super) directory: Arc<LogDirectory>,
    /// Operations on `directory`, which outlive a cancelled caller.
    blocking_tasks: TaskTracker,
    pub(super) replica: RwLock<Option<Arc<Replica>>>,
    pub(super) gateway_heads: Arc<GatewayHeads>,
    /// Held during a scrub. Says that the last one left damage unrepaired.
    pub(super) is_damaged: tokio::sync::Mutex<bool>,
    pub(super) announced_peers: AnnouncedPeers,
    /// Set once this process has found its log missing, corrupt or stale.
    pub(super) has_lost_log: AtomicBool,
    /// Why there is no active replica.
    wait_reason: Mutex<String>,
}

impl Log {
    /// Locks the data directory.
    pub fn new(config: ServerConfig, connections: Connections) -> Result<Self, Error> {
        let timeout = config.log.election_timeout_milliseconds;
        if !(50..=60_000).contains(&timeout) {
            return Err(Error::InvalidElectionTimeout(timeout));
        }
        let directory = Arc::new(LogDirectory::lock(&config.data_directory)?);
        let wait_reason = Mutex::new("it is starting".to_owned());
        Ok(Self {
            announced_peers: AnnouncedPeers::default(),
            config,
            connections,
            directory,
            blocking_tasks: TaskTracker::new(),
            replica: RwLock::default(),
            gateway_heads: Arc::new(GatewayHeads::new()),
            is_damaged: Default::default(),
            has_lost_log: AtomicBool::new(false),
            wait_reason,
        })
    }

    /// Stops the replica, if there is one, and closes its files.
    pub async fn stop_replica(&self) {
        if let Ok(replica) = self.get_replica() {
            replica.shut_down().await;
        }
        *self.replica.write() = None;
        self.blocking_tasks.close();
        self.blocking_tasks.wait().await;
    }

    /// Returns the active replica.
    pub fn get_handle(&self) -> Result<LogHandle, ServerError> {
        let replica = Some(self.get_replica()?).filter(|replica| replica.is_active());
        replica.map(LogHandle).ok_or_else(|| self.describe_unavailability())
    }

    pub fn describe_unavailability(&self) -> ServerError {
        ServerError::NotReady { reason: self.wait_reason.lock().clone() }
    }

    /// Fails if the membership excludes `peer`. Without a log, the server has nothing to protect.
    pub fn admit_peer(&self, peer: &Peer) -> Result<(), ServerError> {
        let replica = self.replica.read().clone();
        replica.map_or(Ok(()), |replica| admission::check_peer(&replica, peer))
    }

    /// Fails for a server that [`Self::admit_peer`] has admitted only to announce itself.
    pub fn require_member(&self, peer: Role) -> Result<(), ServerError> {
        match (peer, self.get_replica()) {
            (Role::Server(number), Ok(replica)) if !admission::is_member(&replica, number) => {
                Err(ServerError::Forbidden)
            }
            _ => Ok(()),
        }
    }

    /// Returns the key that the membership records for server `number`.
    pub fn get_server_key(&self, number: u16) -> Option<KeyFingerprint> {
        self.get_replica().ok()?.get_membership().get_member_by_number(number)?.key
    }

    pub(super) fn get_replica(&self) -> Result<Arc<Replica>, ServerError> {
        self.replica.read().clone().ok_or_else(|| self.describe_unavailability())
    }

    /// Returns the announced addresses, and the seeds that `membership` has not removed.
    pub(super) fn list_contacts(&self, membership: &Membership) -> Vec<ServerAddress> {
        let seeds = self.config.seeds.iter().filter(|seed| !membership.is_removed(seed.number));
        seeds.cloned().chain(self.announced_peers.list_addresses()).collect()
    }

    pub(super) fn create_identity(&self, server: ServerId, is_stale: bool) -> Identity {
        Identity { cluster_id: self.config.cluster_id, server, is_stale }
    }

    /// Runs `operation` on a blocking thread, and repeats it while the disk is full.
    pub(super) async fn access_directory<T: Send + 'static>(
        &self,
        operation: impl Fn(&LogDirectory) -> io::Result<T> + Copy + Send + 'static,
    ) -> Result<T, Error> {
        loop {
            let directory = self.directory.clone();
            let task = self.blocking_tasks.spawn_blocking(move || operation(&directory));
            match task.await.map_err(io::Error::from).flatten() {
                Err(error) if is_disk_full(&error) => self.wait_for_retry("its disk is full").await,
                result => return result.map_err(|error| self.directory.wrap_error(error)),
            }
        }
    }

    pub(super) async fn wait_for_retry(&self, reason: &str) {
        if std::mem::replace(&mut *self.wait_reason.lock(), reason.to_owned()) != reason {
            tracing::info!("server {} is not ready: {reason}", self.config.number);
        }
        sleep(RETRY_INTERVAL).await;
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        if let Some(replica) = self.replica.get_mut() {
            replica.stop.cancel();
        }
    }
}
