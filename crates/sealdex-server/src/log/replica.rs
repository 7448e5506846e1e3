//! The Raft node of one incarnation of a server.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::UNIX_EPOCH;

use openraft::async_runtime::WatchReceiver;
use openraft::raft::VoteRequest;
use openraft::{EntryPayload, SnapshotPolicy};
use parking_lot::Mutex;
use sealdex_protocol::membership::Membership;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::recovery::RecoveryWait;
use sealdex_protocol::{EntryId, KeyFingerprint, ServerAddress, ServerId, codec};
use sealdex_transport::Connections;
use sealdex_transport::pacing::Pacer;
use sealdex_transport::panics::spawn_supervised;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::applied_marker::AppliedMarker;
use super::chunks::{EncodedStates, PartialSnapshot};
use super::disk::{LogDirectory, LogStore, create_corruption_error};
use super::election_timer::ElectionTimer;
use super::machine::StateMachine;
use super::network::Network;
use super::proposal_queue::ProposalQueue;
use super::recovery::gateway_heads::GatewayHeads;
use super::recovery::required_log::RequiredLog;
use super::removal_check::RemovalCheck;
use super::repair_sessions::RepairSessions;
use super::rpc::{NodeWriteCount, RaftCall};
use super::types::{
    Configuration, LogId, Metrics, NodeId, RaftSnapshot, Types, Vote, to_entry_id, to_node_id,
    to_server_id,
};
use super::wire::{RaftReply, WireFormat};
use crate::LogOptions;

const SKIPPED_TERMS: u64 = 1 << 20;
/// Servers are numbered from 1.
const NO_NODE: NodeId = 0;

type Raft = openraft::Raft<Types, Arc<StateMachine>>;

/// The open files of a replica. Dropping them blocks until they are closed.
pub(super) struct ReplicaFiles {
    store: Arc<LogStore>,
    machine: Arc<StateMachine>,
    marker: Arc<AppliedMarker>,
}

impl ReplicaFiles {
    /// Loads and checks the snapshot and the entries. Blocks.
    pub fn open(directory: &LogDirectory) -> io::Result<Self> {
        let machine = StateMachine::open(directory.get_snapshot_path())?;
        let store = LogStore::open(directory.get_wal_path())?;
        store.align_with_snapshot(machine.applied.read().meta.last_log_id);
        // PeerWriteCounts is valid whether or not its entry is committed.
        store.visit_entries(|entry| {
            if let EntryPayload::Normal(data) = &entry.payload {
                machine.evidence.record_counts(&data.write_counts);
            }
        });
        Ok(Self {
            store,
            machine,
            marker: Arc::new(AppliedMarker::open(directory.get_marker_path())),
        })
    }

    /// Returns the key that the snapshot records for server `number`.
    pub fn get_pinned_key(&self, number: u16) -> Option<KeyFingerprint> {
        self.machine.applied.read().state.membership.get_member_by_number(number)?.key
    }
}

impl Drop for ReplicaFiles {
    fn drop(&mut self) {
        self.store.close();
        self.machine.close();
    }
}

pub(super) struct Replica {
    pub node: NodeId,
    pub options: LogOptions,
    pub raft: Raft,
    pub store: Arc<LogStore>,
    pub machine: Arc<StateMachine>,
    pub marker: Arc<AppliedMarker>,
    pub network: Arc<Network>,
    pub proposals: ProposalQueue,
    pub removal_check: RemovalCheck,
    pub repair_sessions: RepairSessions,
    pub timer: ElectionTimer,
    /// Paces the background work of the storage.
    pub pacer: Pacer,
    pub gateway_heads: Arc<GatewayHeads>,
    pub required_log: RequiredLog,
    /// The finding of the last verification.
    pub recovery_wait: Mutex<Option<RecoveryWait>>,
    /// The number of a server whose calls are refused, and until when.
    pub deposed_leader: parking_lot::Mutex<Option<(u16, std::time::Instant)>>,
    /// When a leader last announced a transfer of its leadership.
    pub transfer_time: Mutex<Option<std::time::Instant>>,
    /// Set on a leader that cannot commit because the disks of too many voters are full.
    pub is_quorum_full: AtomicBool,
    /// Set if no quorum of servers that can vote answered the last request for reports.
    pub is_cut_off: AtomicBool,
    /// Cancelled when the replica must stop: at shutdown, or on proof that it has lost writes.
    pub stop: CancellationToken,
    /// The newest configuration that a peer has reported.
    pub reported_configuration: Mutex<Arc<Configuration>>,
    /// The longest log in the cluster at the start, or a later entry that a leader has committed.
    expected_entry: Mutex<EntryId>,
    /// The last vote that this process has granted. The disk's vote may have been rolled back since.
    granted_vote: Mutex<Option<Vote>>,
    pub encoded_states: EncodedStates,
    partial_snapshot: Mutex<PartialSnapshot>,
    is_verified: AtomicBool,
    /// The stored term at the start. Leadership of that term ended with the previous process.
    initial_term: u64,
    tasks: TaskTracker,
}

impl Replica {
    /// Starts a node that takes no part in Raft until [`Self::activate`].
    pub async fn start(
        server: ServerId,
        files: ReplicaFiles,
        options: LogOptions,
        connections: Connections,
        gateway_heads: Arc<GatewayHeads>,
    ) -> io::Result<Arc<Self>> {
        let (node, store, machine) =
            (to_node_id(server), files.store.clone(), files.machine.clone());
        let network = Arc::new(Network {
            node,
            connections,
            store: store.clone(),
            evidence: machine.evidence.clone(),
            call_timeout: options.get_call_timeout(),
            is_isolated: AtomicBool::new(false),
            reply_times: Default::default(),
            full_nodes: Default::default(),
            campaign: Default::default(),
        });
        let (initial_term, marker) = (store.get_term(), files.marker.clone());
        let config = Arc::new(create_raft_config(&options));
        // The stores return no I/O errors, so a failure means that log and snapshot do not match.
        let raft = Raft::new(node, config, network.clone(), store.clone(), machine.clone());
        let raft = raft.await.map_err(create_corruption_error)?;
        // The metrics have an empty configuration until the core runs, which precedes any reply.
        raft.with_raft_state(|_| ()).await.map_err(create_corruption_error)?;
        let (stop, tasks) = (CancellationToken::new(), TaskTracker::new());
        tasks.spawn(close_on_stop(stop.clone(), raft.clone(), files));
        Ok(Arc::new(Self {
            node,
            options,
            raft,
            store,
            machine,
            marker,
            network,
            proposals: ProposalQueue::default(),
            removal_check: RemovalCheck::default(),
            repair_sessions: RepairSessions::default(),
            timer: ElectionTimer::new(),
            pacer: Pacer::default(),
            gateway_heads,
            required_log: RequiredLog::default(),
            recovery_wait: Mutex::default(),
            deposed_leader: Default::default(),
            transfer_time: Mutex::default(),
            is_quorum_full: AtomicBool::new(false),
            is_cut_off: AtomicBool::new(false),
            stop,
            reported_configuration: Mutex::default(),
            expected_entry: Mutex::default(),
            granted_vote: Mutex::default(),
            encoded_states: EncodedStates::default(),
            partial_snapshot: Mutex::default(),
            is_verified: AtomicBool::new(false),
            initial_term,
            tasks,
        }))
    }

    /// Lets the replica vote, acknowledge and witness. Its disk must have been verified.
    pub fn activate(&self, longest_log: EntryId) {
        self.store.count_start();
        self.timer.record_start();
        self.required_log.require_entry(longest_log);
        self.raise_expected_entry(longest_log.max(to_entry_id(self.store.get_last_log_id())));
        self.is_verified.store(true, Ordering::SeqCst);
    }

    /// Returns the entry from which on this server's witness is caught up.
    pub fn get_expected_entry(&self) -> EntryId {
        (*self.expected_entry.lock()).max(self.gateway_heads.get_highest())
    }

    fn raise_expected_entry(&self, entry: EntryId) {
        let mut expected = self.expected_entry.lock();
        *expected = entry.max(*expected);
    }

    /// Raises the term beyond any in which an old disk may have voted. Otherwise an absent server's
    /// entries of such a term would equal or outrank those of the next leader. Returns whether
    /// the term is stored.
    pub async fn skip_terms(&self) -> bool {
        let term = self.store.get_term();
        // The clock usually outranks a forgotten skip too. The random part keeps skips distinct.
        let seconds = UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs());
        let term = term
            .max(seconds * SKIPPED_TERMS)
            .saturating_add(rand::random_range(SKIPPED_TERMS / 2..SKIPPED_TERMS));
        let request = VoteRequest::new(Vote::new(term, NO_NODE), self.store.get_last_log_id());
        _ = tokio::time::timeout(self.network.call_timeout, self.raft.vote(request)).await;
        self.store.get_term() >= term
    }

    /// Runs `task` until the replica stops. See [`spawn_supervised`] for a panic.
    #[track_caller]
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        spawn_supervised(
            &tokio::runtime::Handle::current(),
            &self.stop,
            self.tasks.track_future(task),
        );
    }

    /// Runs `operation` on a blocking thread, which [`Self::shut_down`] waits for.
    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let replica = self.clone();
        let task = self.tasks.spawn_blocking(move || match replica.stop.is_cancelled() {
            true => Err(io::Error::other("the replica is stopped")),
            false => operation(&replica),
        });
        task.await?
    }

    /// Stops the replica and waits until its files are closed.
    pub async fn shut_down(&self) {
        self.stop.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }

    pub fn is_active(&self) -> bool {
        self.is_verified.load(Ordering::SeqCst) && !self.stop.is_cancelled()
    }

    /// Returns the current term if this process won it and has applied an entry of it. From then
    /// on, the applied state includes every command that was acknowledged in that term or before.
    pub fn get_leader_term(&self) -> Option<u64> {
        let vote = self.store.get_vote()?;
        let term = vote.leader_id.term;
        let is_leader = vote.committed
            && vote.leader_id.voted_for == self.node
            && term > self.initial_term
            && term >= self.gateway_heads.get_term()
            && !self.network.is_isolated.load(Ordering::Relaxed)
            && self.machine.applied.read().meta.last_log_id?.leader_id.term == term;
        is_leader.then_some(term)
    }

    /// Returns a term that is at least that of every vote of this server. A vote that its disk has
    /// lost matters only if the winner committed an entry, whose term the gateways then report.
    ///
    /// Also returns the number of that term's leader, if this server stores its entries.
    pub fn get_followed_leader(&self) -> (u64, Option<u16>) {
        let term = self.store.get_term().max(self.gateway_heads.get_term());
        let vote = self.store.get_vote().filter(|vote| {
            vote.committed && vote.leader_id.term == term && self.store.check_writable().is_ok()
        });
        (term, vote.map(|vote| to_server_id(vote.leader_id.voted_for).number))
    }

    /// Whether this server has not caught up with the longest log at its start.
    pub fn lacks_required_log(&self) -> bool {
        to_entry_id(self.store.get_last_log_id()) < self.required_log.get_entry()
    }

    /// Returns why this server follows no leader, if a missing piece of evidence is the reason.
    pub fn get_recovery_wait(&self) -> Option<RecoveryWait> {
        let has_leader = self.is_active()
            && (self.get_leader_term().is_some()
                || self.timer.has_heard_leader(self.network.call_timeout));
        let refusal = self.marker.get_refused_index();
        let refusal = refusal.map(|index| RecoveryWait::LeaderLacksCommands { index });
        refusal.or_else(|| self.recovery_wait.lock().clone().filter(|_| !has_leader))
    }

    /// Fails if a log that ends at `last_log_id` may lack an acknowledged entry.
    pub fn check_candidate(&self, last_log_id: Option<LogId>) -> Result<(), ServerError> {
        let required = self.get_required_entry();
        if to_entry_id(last_log_id) < required {
            return Err(ServerError::LogTooOld { required });
        }
        Ok(())
    }

    /// Fails if the leader with `vote` is deposed, or was replaced in an election that this disk has lost.
    fn check_leader(&self, vote: &Vote) -> Result<(), ServerError> {
        if self.is_deposed(to_server_id(vote.leader_id.voted_for).number) {
            return Err(ServerError::Forbidden);
        }
        let required = self.get_required_entry();
        // Raft itself refuses a term below the stored one, and thereby tells the sender to step down.
        if (self.store.get_term()..required.term).contains(&vote.leader_id.term) {
            return Err(ServerError::LogTooOld { required });
        }
        Ok(())
    }

    fn get_required_entry(&self) -> EntryId {
        self.required_log.get_entry().max(self.gateway_heads.get_highest())
    }

    /// Returns the address of the last known leader, unless that is this server.
    pub fn find_leader(&self) -> Option<ServerAddress> {
        let leader = self.store.get_vote().filter(|vote| vote.committed)?.leader_id.voted_for;
        self.get_configuration().get_node(&leader).filter(|_| leader != self.node).cloned()
    }

    pub fn create_redirect(&self) -> ServerError {
        ServerError::NotLeader { leader: self.find_leader() }
    }

    /// Returns a copy, because a borrow of the metrics blocks the Raft core.
    pub fn get_metrics(&self) -> Metrics {
        self.raft.metrics().borrow_watched().clone()
    }

    /// Returns the latest configuration in the log.
    pub fn get_configuration(&self) -> Arc<Configuration> {
        self.raft.metrics().borrow_watched().membership_config.clone()
    }

    /// Returns the configuration in the log, or a newer one that a peer has reported.
    pub fn get_newest_configuration(&self) -> Arc<Configuration> {
        let reported = self.reported_configuration.lock().clone();
        std::cmp::max_by_key(reported, self.get_configuration(), |known| *known.log_id())
    }

    /// Whether the newest known configuration has an incarnation of server `number`.
    pub fn has_node_with_number(&self, number: u16) -> bool {
        self.get_newest_configuration().nodes().any(|(_, address)| address.number == number)
    }

    /// Returns the membership in the applied state.
    pub fn get_membership(&self) -> Arc<Membership> {
        self.machine.applied.read().state.membership.clone()
    }

    /// Passes `call` to Raft and returns the encoded reply.
    pub async fn answer_call(
        self: &Arc<Self>,
        sender: NodeWriteCount,
        receiver: NodeWriteCount,
        call: RaftCall,
    ) -> Result<Vec<u8>, ServerError> {
        self.machine.evidence.record_count(sender.node, sender.write_count);
        if receiver.node != self.node {
            let (actual, expected) = (to_server_id(self.node), to_server_id(receiver.node));
            return Err(ServerError::WrongIncarnation { actual, expected });
        }
        let actual = self.store.get_write_count();
        if receiver.write_count > actual {
            self.stop.cancel();
            return Err(ServerError::LostWrites { actual, expected: receiver.write_count });
        }
        if self.is_deposed(to_server_id(sender.node).number) {
            return Err(ServerError::Forbidden);
        }
        self.run_call(call, true).await
    }

    /// Whether a gateway has asked to ignore server `number`.
    pub fn is_deposed(&self, number: u16) -> bool {
        self.deposed_leader.lock().is_some_and(|(deposed, end_time)| {
            deposed == number && std::time::Instant::now() < end_time
        })
    }

    /// A call that a follower has relayed, and so not `is_direct`, postpones no campaign. It renews
    /// openraft's lease, but only new commits are relayed, so that ends soon after their leader.
    pub async fn run_call(
        self: &Arc<Self>,
        call: RaftCall,
        is_direct: bool,
    ) -> Result<Vec<u8>, ServerError> {
        self.store.check_writable()?;
        match call {
            RaftCall::Append(request) => {
                self.check_leader(&request.vote)?;
                self.raise_expected_entry(to_entry_id(request.leader_commit));
                let is_current = request.vote.leader_id.term >= self.store.get_term();
                if is_current {
                    let log_ids = request.entries.iter().map(|entry| entry.log_id);
                    self.marker.check_entries(
                        &self.machine,
                        &self.store,
                        log_ids.chain(request.prev_log_id),
                    )?;
                }
                let is_contact = is_current && is_direct;
                is_contact.then(|| self.timer.record_leader_contact());
                let previous = request.prev_log_id;
                let result = self.raft.append_entries(request).await;
                if matches!(result, Ok(Ok(_))) {
                    self.marker.record_match(&self.machine, previous);
                }
                // The leader sends nothing while it waits for this server's fsync.
                is_contact.then(|| self.timer.restart());
                self.encode_reply(result)
            }
            RaftCall::Probe => self.encode_reply(Ok::<_, ServerError>(())),
            RaftCall::PreVote(request) => {
                self.check_candidate(request.last_log_id)?;
                let result = self.raft.pre_vote(request).await;
                if result.as_ref().is_ok_and(|response| response.vote_granted) {
                    self.timer.record_pre_vote();
                }
                self.encode_reply(result)
            }
            RaftCall::Vote(request) => {
                self.check_candidate(request.last_log_id)?;
                let vote = request.vote;
                let result = self.raft.vote(request).await;
                if result.as_ref().is_ok_and(|response| response.vote_granted) {
                    self.timer.record_vote();
                    *self.granted_vote.lock() = Some(vote);
                }
                self.encode_reply(result)
            }
            RaftCall::ConfirmVote(vote) => {
                let is_confirmed = *self.granted_vote.lock() == Some(vote);
                is_confirmed.then(|| self.timer.record_vote());
                self.encode_reply(Ok::<_, ServerError>(is_confirmed))
            }
            RaftCall::TransferLeader(request) => {
                *self.transfer_time.lock() = Some(std::time::Instant::now());
                self.encode_reply(self.raft.handle_transfer_leader(request).await)
            }
            RaftCall::InstallSnapshot { vote, meta, chunk } => {
                self.check_leader(&vote)?;
                let Some(snapshot) = self.partial_snapshot.lock().add_chunk(chunk)? else {
                    return self.encode_reply(Ok::<_, ServerError>(()));
                };
                let snapshot = RaftSnapshot { meta, snapshot };
                if vote.leader_id.term >= self.store.get_term() {
                    let RaftSnapshot { meta, snapshot } = snapshot.clone();
                    let check = self.run_blocking(move |replica| {
                        Ok(replica.marker.check_snapshot(
                            &replica.machine,
                            &replica.store,
                            &meta,
                            &snapshot,
                        ))
                    });
                    check
                        .await
                        .map_err(|error| ServerError::Internal { reason: error.to_string() })??;
                }
                self.encode_reply(self.raft.install_full_snapshot(vote, snapshot).await)
            }
        }
    }

    fn encode_reply(
        &self,
        result: Result<impl WireFormat, impl ToString>,
    ) -> Result<Vec<u8>, ServerError> {
        let response =
            result.map_err(|error| ServerError::Internal { reason: error.to_string() })?;
        Ok(codec::encode(&RaftReply { write_count: self.store.get_write_count(), response }))
    }
}

async fn close_on_stop(stop: CancellationToken, raft: Raft, files: ReplicaFiles) {
    stop.cancelled().await;
    // With a full disk, the core can wait for a write that fails only when the files are closed.
    _ = tokio::time::timeout(std::time::Duration::from_secs(1), raft.shutdown()).await;
    _ = tokio::task::spawn_blocking(move || drop(files)).await;
}

fn create_raft_config(options: &LogOptions) -> openraft::Config {
    let timeout = options.election_timeout_milliseconds;
    openraft::Config {
        heartbeat_interval: timeout * 2 / 5,
        heartbeat_min_interval: Some(timeout / 8),
        // `election` starts the campaigns. The maximum is also the lease during which a follower
        // refuses other candidates, so it must end before the first campaign.
        enable_elect: false,
        election_timeout_min: timeout * 3 / 5,
        election_timeout_max: timeout * 4 / 5,
        enable_pre_vote: Some(true),
        // A former leader must not campaign before its disk is verified.
        enable_leader_restore: Some(false),
        // A rollback that no reachable peer could prove must not stop the leader.
        allow_log_reversion: Some(true),
        // `truncation` counts bytes instead of entries.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        max_payload_entries: 4096,
        install_snapshot_timeout: 300_000,
        backoff: Some(format!("{0}ms {0}ms {0}ms", timeout / 2)),
        ..openraft::Config::default()
    }
}
