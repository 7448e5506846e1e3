//! Takes a server from the files on its disk to an active replica.
//!
//! An intact log resumes its incarnation. A missing, corrupt or stale log is replaced by an empty
//! one under a new incarnation, but only after a quorum has committed that replacement: until
//! then the files may be the last copy.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use sealdex_protocol::command::{Command, MembershipCommand};
use sealdex_protocol::membership::Membership;
use sealdex_protocol::message::{Response, Role, ServerError, StateDescription};
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::{EntryId, KeyFingerprint, ServerAddress, ServerId, codec};
use sealdex_transport::{Connections, Peer};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::TaskTracker;

use super::announced_peers::AnnouncedPeers;
use super::announcements::{ANNOUNCEMENT_INTERVAL, run_announcements};
use super::disk::{
    CheckDepth, Identity, LogDirectory, create_corruption_error, is_corruption, is_disk_full,
};
use super::gateway_heads::GatewayHeads;
use super::handle::LogHandle;
use super::leader::measure_latency;
use super::replica::{Replica, ReplicaFiles};
use super::rpc::{Message, forward_proposal};
use super::types::{list_addresses, to_entry_id, to_server_id};
use super::verification::{RecoveryDecision, Report, Reports};
use super::{
    admission, election, entry_relay, failure_detector, integrity, leader, marker_updates,
    truncation,
};
use crate::{Error, ServerConfig};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// How long a restarted server listens for the announcements of servers that its log lacks, before
/// it lets the servers in that log vouch for it without a leader.
const LISTENING_PERIOD: Duration = ANNOUNCEMENT_INTERVAL.saturating_mul(4);
/// A replica that hears from no leader asks this often whether it has been replaced.
const REVERIFICATION_INTERVAL: Duration = Duration::from_secs(2);
/// Raft reads the files only at the start. Without a periodic check of their checksums, damage
/// could accumulate unnoticed on a majority of the servers.
const SCRUB_INTERVAL: Duration = Duration::from_secs(600);
const NOT_A_MEMBER: &str = "it has not been added to the cluster, or has been removed";
const REPAIR_TIMEOUT: Duration = Duration::from_secs(10);

/// A server's part of the log, across its incarnations.
pub(crate) struct Log {
    config: ServerConfig,
    connections: Connections,
    directory: Arc<LogDirectory>,
    /// Operations on `directory`, which outlive a cancelled caller.
    blocking_tasks: TaskTracker,
    replica: RwLock<Option<Arc<Replica>>>,
    gateway_heads: Arc<GatewayHeads>,
    /// Held during a scrub. Says that the last one left damage unrepaired.
    is_damaged: tokio::sync::Mutex<bool>,
    announced_peers: AnnouncedPeers,
    /// Why there is no active replica.
    wait_reason: Mutex<&'static str>,
}

impl Log {
    /// Locks the data directory.
    pub fn new(config: ServerConfig, connections: Connections) -> Result<Self, Error> {
        let timeout = config.log.election_timeout_milliseconds;
        if !(50..=60_000).contains(&timeout) {
            return Err(Error::InvalidElectionTimeout(timeout));
        }
        let directory = Arc::new(LogDirectory::lock(&config.data_directory)?);
        let wait_reason = Mutex::new("it is starting");
        Ok(Self {
            announced_peers: AnnouncedPeers::default(),
            config,
            connections,
            directory,
            blocking_tasks: TaskTracker::new(),
            replica: RwLock::default(),
            gateway_heads: Arc::default(),
            is_damaged: Default::default(),
            wait_reason,
        })
    }

    /// Returns once the server has an active replica, however long that takes.
    pub async fn start_replica(&self) -> Result<LogHandle, Error> {
        loop {
            match self.open_replica().await {
                Ok(replica) if self.verify_replica(&replica).await => {
                    tracing::info!(server = %to_server_id(replica.node), "the log is verified");
                    return Ok(LogHandle(replica));
                }
                Ok(replica) => self.retire_replica(&replica).await?,
                Err(Error::DataDirectory { error, .. }) if is_corruption(&error) => {
                    tracing::warn!(%error, "the log is missing or corrupt; joining as a learner");
                }
                Err(error) => return Err(error),
            }
            let identity = self.create_identity(self.obtain_incarnation().await, false);
            self.access_directory(move |directory| {
                directory.clear_log()?;
                directory.write_identity(&identity)
            })
            .await?;
        }
    }

    /// Returns when the active replica has turned out to be stale, and has been stopped.
    pub async fn monitor_replica(&self, handle: &LogHandle) -> Result<(), Error> {
        let replica = &handle.0;
        let mut scrub_time = Instant::now();
        let wait_for_request = async || {
            sleep(RETRY_INTERVAL).await;
            let requested = self.announced_peers.verification_requested.notified();
            timeout(REVERIFICATION_INTERVAL - RETRY_INTERVAL, requested).await.is_ok()
        };
        while let Some(is_requested) = replica.stop.run_until_cancelled(wait_for_request()).await {
            if let Err(error) = replica.get_metrics().running_state
                && replica.is_active()
            {
                return Err(Error::Consensus { reason: error.to_string() });
            }
            let mut depth = CheckDepth::Lengths;
            if scrub_time.elapsed() >= SCRUB_INTERVAL {
                depth = CheckDepth::Checksums;
                scrub_time = Instant::now();
            }
            _ = self.scrub_files(depth).await;
            if replica.get_leader_term().is_some() {
                replica.timer.record_leader_contact();
            }
            let member = replica.get_membership().get_member_by_number(self.config.number).cloned();
            if is_requested
                || replica.timer.get_time_without_leader() > REVERIFICATION_INTERVAL
                || member.is_some_and(|member| member.id != handle.server_id())
            {
                let (reports, verdict) = self.collect_reports(replica).await;
                if verdict == RecoveryDecision::Stale {
                    break;
                }
                replica.timer.record_longest_log(reports.find_longest_log(Report::can_campaign));
                // Another data directory has replaced this incarnation, which is intact and still votes.
                if let Some((leader, report)) = reports.find_leader() {
                    _ = self.propose_incarnation(leader, report, handle.server_id()).await;
                }
            } else {
                self.announced_peers.clear();
            }
        }
        self.retire_replica(replica).await
    }

    /// Whether the log would survive a restart, judging by the last scrub and the files' lengths.
    pub async fn is_intact(&self) -> bool {
        let Ok(LogHandle(replica)) = self.get_handle() else { return false };
        let is_damaged = self.is_damaged.lock().await;
        !*is_damaged && self.check_files(replica, CheckDepth::Lengths).await.is_ok()
    }

    /// Checks the files of the active replica. On damage, writes them again from memory and
    /// returns what was wrong.
    pub async fn scrub_files(&self, depth: CheckDepth) -> io::Result<()> {
        let Ok(LogHandle(replica)) = self.get_handle() else { return Ok(()) };
        let mut is_damaged = self.is_damaged.lock().await;
        let depth = if *is_damaged { CheckDepth::Checksums } else { depth };
        let result = self.check_files(replica.clone(), depth).await;
        let was_damaged = std::mem::replace(&mut *is_damaged, result.is_err());
        let Err(damage) = &result else { return result };
        let repair = timeout(REPAIR_TIMEOUT, self.rewrite_files(replica)).await;
        match repair.map_err(io::Error::from).flatten() {
            Ok(()) => {
                *is_damaged = false;
                tracing::warn!(%damage, "the log's files were damaged and are rewritten");
            }
            Err(_) if was_damaged => {}
            Err(error) => {
                tracing::error!(%damage, %error, "cannot rewrite the log's damaged files")
            }
        }
        result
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
        ServerError::NotReady { reason: self.wait_reason.lock().to_string() }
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

    /// Checks the leader if it is server `number`, whose connection has ended.
    pub fn record_disconnection(&self, number: u16) {
        if let Ok(replica) = self.get_replica()
            && replica.find_leader().is_some_and(|leader| leader.number == number)
        {
            replica.timer.check_requested.notify_one();
        }
    }

    /// Returns the key that the membership records for server `number`.
    pub fn get_server_key(&self, number: u16) -> Option<KeyFingerprint> {
        self.get_replica().ok()?.get_membership().get_member_by_number(number)?.key
    }

    /// Answers `Request::ReportHead`, also before the log is verified.
    pub fn record_gateway_head(
        &self,
        head: EntryId,
        members: Vec<ServerAddress>,
    ) -> Result<Response, ServerError> {
        self.gateway_heads.record_head(head);
        for address in members.into_iter().filter(|address| !self.has_address(address)) {
            if self.announced_peers.record_address(address) {
                self.announced_peers.verification_requested.notify_one();
            }
        }
        let replica = self.get_replica()?;
        replica.timer.check_requested.notify_one();
        Ok(Response::HeadRecorded {
            last_entry: to_entry_id(replica.store.get_last_log_id()),
            peers: list_addresses(&replica.get_configuration()),
        })
    }

    /// Returns the log's part of the answer to `Request::DescribeState`.
    pub fn describe_state(&self) -> StateDescription {
        let Ok(replica) = self.get_replica() else { return StateDescription::default() };
        let addresses = list_addresses(&replica.get_newest_configuration());
        let state = &replica.machine.applied.read().state;
        let (head, membership) = (state.get_head(), state.membership.clone());
        StateDescription { head, membership, addresses, deposits: Vec::new() }
    }

    /// Answers a message from the log of the server `peer`.
    pub async fn handle_message(&self, peer: Role, message: &[u8]) -> Result<Bytes, ServerError> {
        let reply = match Message::decode(message)? {
            Message::Raft { sender, receiver, call } => {
                if peer != Role::Server(to_server_id(sender.node).number) {
                    return Err(ServerError::Forbidden);
                }
                self.require_member(peer)?;
                // Boxing keeps the future of every other request small.
                Box::pin(self.get_handle()?.0.answer_call(sender, receiver, call)).await?
            }
            // An unverified replica reports too, so that a whole cluster can restart.
            Message::GetReport { subject, address } => {
                if let Some(address) = address.filter(|address| !self.has_address(address)) {
                    self.record_announcement(peer, address)?;
                }
                codec::encode(&Report::new(&*self.get_replica()?, subject))
            }
            Message::Announce { address, is_leader } => {
                if is_leader || !self.has_address(&address) {
                    self.record_announcement(peer, address)?;
                }
                codec::encode(&())
            }
            Message::GetCommittedEntries { applied, accepts_snapshot } => {
                self.require_member(peer)?;
                let LogHandle(replica) = self.get_handle()?;
                let reply = entry_relay::create_reply(&replica, applied, accepts_snapshot);
                codec::encode(&Box::pin(reply).await)
            }
            Message::Ping => codec::encode(&()),
            Message::MeasureLatency => {
                self.require_member(peer)?;
                let LogHandle(replica) = self.get_handle()?;
                replica.store.check_writable()?;
                codec::encode(&Box::pin(measure_latency(&replica)).await)
            }
        };
        Ok(reply.into())
    }

    /// Whether the configuration in the local log has `address`.
    fn has_address(&self, address: &ServerAddress) -> bool {
        let configuration = self.get_replica().map(|replica| replica.get_configuration());
        configuration.is_ok_and(|found| found.nodes().any(|(_, known)| known == address))
    }

    fn record_announcement(&self, peer: Role, address: ServerAddress) -> Result<(), ServerError> {
        if peer != Role::Server(address.number) {
            return Err(ServerError::Forbidden);
        }
        self.announced_peers.record_address(address);
        self.announced_peers.verification_requested.notify_one();
        Ok(())
    }

    /// Returns the announced addresses, and the seeds that `membership` has not removed.
    fn list_contacts(&self, membership: &Membership) -> Vec<ServerAddress> {
        let seeds = self.config.seeds.iter().filter(|seed| !membership.is_removed(seed.number));
        seeds.cloned().chain(self.announced_peers.list_addresses()).collect()
    }

    async fn collect_reports(&self, replica: &Replica) -> (Reports, RecoveryDecision) {
        Reports::verify_replica(replica, self.list_contacts(&replica.get_membership())).await
    }

    fn get_replica(&self) -> Result<Arc<Replica>, ServerError> {
        self.replica.read().clone().ok_or_else(|| self.describe_unavailability())
    }

    async fn open_replica(&self) -> Result<Arc<Replica>, Error> {
        let identity @ Identity { server, is_stale, .. } =
            self.access_directory(LogDirectory::read_identity).await?;
        identity.check_owner(&self.config)?;
        if is_stale {
            let error = io::Error::new(io::ErrorKind::InvalidData, "it is marked as stale");
            return Err(self.directory.wrap_error(error));
        }
        self.access_directory(LogDirectory::upgrade_identity).await?;
        let files = self.access_directory(ReplicaFiles::open).await?;
        let pinned_key = files.get_pinned_key(server.number);
        if pinned_key.is_some() && pinned_key != self.config.tls.compute_fingerprint().ok() {
            let error = create_corruption_error("its snapshot has another key for this server");
            return Err(self.directory.wrap_error(error));
        }
        let replica = Replica::start(
            server,
            files,
            self.config.log.clone(),
            self.connections.clone(),
            self.gateway_heads.clone(),
        );
        let replica = replica.await.map_err(|error| self.directory.wrap_error(error))?;
        replica.spawn_task(run_announcements(replica.clone()));
        *self.replica.write() = Some(replica.clone());
        Ok(replica)
    }

    /// Activates `replica` and returns `true`, unless it is stale.
    async fn verify_replica(&self, replica: &Arc<Replica>) -> bool {
        let start_time = Instant::now();
        let is_first_start = replica.store.get_write_count() == 0;
        loop {
            let has_listened = is_first_start || start_time.elapsed() >= LISTENING_PERIOD;
            let (reports, verdict) = self.collect_reports(replica).await;
            match verdict {
                RecoveryDecision::IntactWithoutLeader | RecoveryDecision::IntactExceptVotes
                    if !has_listened =>
                {
                    self.wait_for_retry("it listens for servers that its log lacks").await
                }
                RecoveryDecision::Intact
                | RecoveryDecision::IntactWithoutLeader
                | RecoveryDecision::IntactExceptVotes => {
                    if verdict == RecoveryDecision::IntactExceptVotes {
                        replica.skip_terms().await;
                    }
                    replica.activate(reports.find_longest_log(|_| true));
                    let must_skip_terms =
                        verdict == RecoveryDecision::IntactWithoutLeader && !is_first_start;
                    replica.spawn_task(election::run_elections(replica.clone(), must_skip_terms));
                    replica.spawn_task(failure_detector::run_failure_detection(replica.clone()));
                    replica.spawn_task(truncation::run_truncation(replica.clone()));
                    replica.spawn_task(truncation::run_requested_purges(replica.clone()));
                    replica.spawn_task(marker_updates::run_marker_updates(replica.clone()));
                    replica.spawn_task(entry_relay::run_relayed_replication(replica.clone()));
                    leader::spawn_leader_tasks(replica);
                    return true;
                }
                RecoveryDecision::Stale => return false,
                RecoveryDecision::Unknown if reports.is_refused => {
                    self.wait_for_retry(NOT_A_MEMBER).await
                }
                RecoveryDecision::Unknown => {
                    let reason = "it must verify its log with a leader, with all other servers, \
                                  or with a majority of the servers and a gateway";
                    self.wait_for_retry(reason).await;
                }
            }
        }
    }

    async fn check_files(&self, replica: Arc<Replica>, depth: CheckDepth) -> io::Result<()> {
        let directory = self.directory.clone();
        let identity = self.create_identity(to_server_id(replica.node), false);
        replica
            .run_blocking(move |replica| {
                integrity::check_files(replica, &directory, identity, depth)
            })
            .await
    }

    async fn rewrite_files(&self, replica: Arc<Replica>) -> io::Result<()> {
        let identity = self.create_identity(to_server_id(replica.node), false);
        integrity::rewrite_files(&replica, self.directory.clone(), identity).await
    }

    async fn retire_replica(&self, replica: &Replica) -> Result<(), Error> {
        let server = to_server_id(replica.node);
        tracing::warn!(%server, "the log is older than its peers have seen; joining as a learner");
        self.stop_replica().await;
        let identity = self.create_identity(server, true);
        self.access_directory(move |directory| directory.write_identity(&identity)).await
    }

    /// Returns a new ID once the cluster has committed it as this server's.
    async fn obtain_incarnation(&self) -> ServerId {
        let timeout = self.config.log.get_call_timeout();
        loop {
            // A counter could repeat after the server is removed and added again.
            let incarnation = rand::random_range(1..=u32::MAX);
            let server = ServerId { number: self.config.number, incarnation };
            let contacts = self.list_contacts(&Membership::default());
            let reports =
                Reports::collect(&self.connections, (server, None), contacts, timeout).await;
            let reason = match reports.find_leader() {
                Some((_, report)) if report.is_member_running => {
                    "the leader still hears from another process with its number"
                }
                Some((leader, report @ Report { member: Some(_), .. })) => {
                    if self.propose_incarnation(leader, report, server).await {
                        return server;
                    }
                    "the leader has not committed its new incarnation"
                }
                None if !reports.is_refused => {
                    "its log is missing, corrupt or stale, and it finds no leader to copy from"
                }
                _ => NOT_A_MEMBER,
            };
            self.wait_for_retry(reason).await;
        }
    }

    /// Returns whether `leader` has committed `server` in place of another member in its `report`.
    async fn propose_incarnation(
        &self,
        leader: &ServerAddress,
        report: &Report,
        server: ServerId,
    ) -> bool {
        let Some(previous) = report.member.filter(|&member| member != server) else { return false };
        let command =
            MembershipCommand::ReplaceServer { previous, incarnation: server.incarnation };
        let proposal = Proposal::new(Command::Membership(command), report.index);
        forward_proposal(&self.connections, leader, proposal.into()).await.is_ok()
    }

    fn create_identity(&self, server: ServerId, is_stale: bool) -> Identity {
        Identity { cluster_id: self.config.cluster_id, server, is_stale }
    }

    /// Runs `operation` on a blocking thread, and repeats it while the disk is full.
    async fn access_directory<T: Send + 'static>(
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

    async fn wait_for_retry(&self, reason: &'static str) {
        if std::mem::replace(&mut *self.wait_reason.lock(), reason) != reason {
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
