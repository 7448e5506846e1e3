//! What the rest of the server can do with an active replica.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use sealdex_protocol::ServerId;
use sealdex_protocol::catalog::FileId;
use sealdex_protocol::chain::{ChainHead, CheckpointedLog, HashedProposal};
use sealdex_protocol::command::{Command, Rejection};
use sealdex_protocol::limits::{CHUNK_BYTES, DEPOSITION_PERIOD, DIGEST_WAIT};
use sealdex_protocol::message::{
    Changes, DigestReply, LogSyncs, Response, Role, ServerError, SyncReply, Witness,
};
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::removal::{ObjectRanges, Removal};
use sealdex_protocol::state::ClusterState;
use sealdex_transport::pacing::Pacer;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::chunks::slice_chunk;
use super::machine::Applied;
use super::replica::Replica;
use super::rpc::forward_proposal;
use super::types::{to_entry_id, to_server_id};
use super::{leader, truncation};

const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const PURGE_TIMEOUT: Duration = Duration::from_secs(30);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

/// The replicated log, as one incarnation of a server sees it.
#[derive(Clone)]
pub struct LogHandle(pub(super) Arc<Replica>);

impl LogHandle {
    /// Returns the server's ID, which is constant for this handle.
    pub fn server_id(&self) -> ServerId {
        to_server_id(self.0.node)
    }

    /// Whether this server considers itself the leader. Another server may already have replaced it.
    pub fn is_leader(&self) -> bool {
        self.0.get_leader_term().is_some()
    }

    /// Reads the applied state, which may lag behind the leader's and is empty on a new learner.
    ///
    /// `read` delays the application of commands, so it must be brief and must not use this handle.
    pub fn read_state<T>(&self, read: impl FnOnce(&ClusterState) -> T) -> T {
        read(&self.0.machine.applied.read().state)
    }

    /// Returns the pacer of this server's background work, which follows the latency of the log.
    pub(crate) fn get_pacer(&self) -> &Pacer {
        &self.0.pacer
    }

    /// Returns a receiver of [`ClusterState::index`].
    pub fn subscribe(&self) -> watch::Receiver<u64> {
        self.0.machine.index.subscribe()
    }

    /// Returns the files that commands have removed since the last call. Commands that arrive
    /// inside a snapshot report none.
    pub fn take_removed_files(&self) -> Vec<FileId> {
        std::mem::take(&mut self.0.machine.applied.write().removed_files)
    }

    /// Commits `command` through the leader, at most once, and returns its index.
    ///
    /// Retries across elections, and then waits until this server has applied the command. After
    /// any error but [`ServerError::Rejected`], the command may still apply.
    pub async fn propose(&self, command: Command) -> Result<u64, ServerError> {
        let proposal = HashedProposal::new(Proposal::from_server(
            command,
            self.read_state(|state| state.index),
        ));
        let attempts = async {
            loop {
                let result = match self.0.find_leader() {
                    Some(leader) => {
                        forward_proposal(&self.0.network.connections, &leader, proposal.clone())
                            .await
                    }
                    None => {
                        let number = self.server_id().number;
                        self.commit_server_proposal(number, proposal.clone()).await
                    }
                };
                match result {
                    Ok(index) => {
                        self.wait_for_index(index).await;
                        return result;
                    }
                    Err(ServerError::Rejected(_) | ServerError::Forbidden) => return result,
                    Err(_) => sleep(RETRY_INTERVAL).await,
                }
            }
        };
        timeout(PROPOSAL_TIMEOUT, attempts).await.unwrap_or(Err(ServerError::OutcomeUnknown))
    }

    /// Answers this server's part of a read barrier.
    pub(crate) fn get_witness(&self) -> Witness {
        let (term, leader) = self.0.get_followed_leader();
        self.create_witness(term, leader, &self.0.machine.applied.read())
    }

    fn create_witness(&self, term: u64, leader: Option<u16>, applied: &Applied) -> Witness {
        let entry = to_entry_id(applied.meta.last_log_id);
        let is_caught_up = entry >= self.0.get_expected_entry();
        Witness {
            server: self.server_id(),
            term,
            leader,
            entry,
            head: applied.state.get_head(),
            is_caught_up,
        }
    }

    /// Answers `Request::GetDigest`.
    pub(crate) async fn wait_for_digest(&self, index: u64) -> DigestReply {
        _ = timeout(DIGEST_WAIT, self.wait_for_index(index)).await;
        let (digest, key_id) = {
            let state = &self.0.machine.applied.read().state;
            (state.get_digest(index), state.get_checkpoint().map(|checkpoint| checkpoint.key_id))
        };
        DigestReply { witness: self.get_witness(), digest, key_id }
    }

    /// Answers `Request::DeposeLeader`.
    pub(crate) fn depose_leader(&self, number: u16) {
        tracing::warn!("a gateway has asked to replace server {number} as the leader");
        let period = DEPOSITION_PERIOD.max(4 * self.0.options.get_election_timeout());
        *self.0.deposed_leader.lock() = Some((number, Instant::now() + period));
    }

    /// Answers `Request::Sync` for a gateway that has a state, without a message to the Raft core.
    pub(crate) fn get_changes(&self, after_index: u64) -> Result<SyncReply, ServerError> {
        let term = self.0.get_leader_term().ok_or_else(|| self.0.create_redirect())?;
        let applied = self.0.machine.applied.read();
        let changes = applied.get_commands(after_index)?;
        Ok(self.create_sync_reply(term, Some(self.server_id().number), &applied, changes))
    }

    /// Answers `Request::DownloadBacklog`, or `Request::Sync` for a gateway without a state.
    pub(crate) async fn get_backlog(
        &self,
        after_index: Option<u64>,
    ) -> Result<SyncReply, ServerError> {
        let term = self.0.get_leader_term().ok_or_else(|| self.0.create_redirect())?;
        let leader = Some(self.server_id().number);
        let (mut reply, base) = {
            let applied = self.0.machine.applied.read();
            if let Some(changes) = after_index.and_then(|index| applied.get_backlog(index)) {
                return Ok(self.create_sync_reply(term, leader, &applied, changes));
            }
            let base = applied.get_base();
            let changes =
                applied.get_backlog(base.head.index).expect("the base's commands are kept");
            (self.create_sync_reply(term, leader, &applied, changes), base)
        };
        let base = base.load_state().await?;
        let state_bytes = self.0.encoded_states.encode_state(&base).await?.len();
        reply.changes = match reply.changes {
            Changes::Commands { proposals, .. } if state_bytes <= CHUNK_BYTES => Changes::State(
                CheckpointedLog { base: Arc::unwrap_or_clone(base), proposals }.into(),
            ),
            _ => Changes::Chunked { start: base.get_head(), state_bytes: Some(state_bytes as u64) },
        };
        Ok(reply)
    }

    /// Answers `Request::GetStateChunk`.
    pub(crate) async fn get_state_chunk(
        &self,
        head: ChainHead,
        offset: u64,
    ) -> Result<Bytes, ServerError> {
        let encoded = match self.0.encoded_states.find_state(head).await {
            Some(encoded) => encoded?,
            None => {
                let base = Some(self.0.machine.applied.read().get_base());
                let base = base.filter(|base| base.head == head).ok_or(ServerError::NotFound)?;
                self.0.encoded_states.encode_state(&base.load_state().await?).await?
            }
        };
        Ok(slice_chunk(&encoded, offset))
    }

    /// Answers `Request::GetCommandChunk`.
    pub(crate) fn get_command_chunk(
        &self,
        head: ChainHead,
    ) -> Result<Vec<HashedProposal>, ServerError> {
        self.0.machine.applied.read().get_command_chunk(head).ok_or(ServerError::NotFound)
    }

    /// Answers `Request::GetCommands`.
    pub(crate) fn get_commands(&self, after_index: u64) -> Result<SyncReply, ServerError> {
        let (term, leader) = self.0.get_followed_leader();
        let applied = self.0.machine.applied.read();
        Ok(self.create_sync_reply(term, leader, &applied, applied.get_commands(after_index)?))
    }

    fn create_sync_reply(
        &self,
        term: u64,
        leader: Option<u16>,
        applied: &Applied,
        changes: Changes,
    ) -> SyncReply {
        let leader = self.create_witness(term, leader, applied);
        SyncReply { leader, voter_sets: applied.voter_sets.clone(), changes }
    }

    /// Answers `Request::ReportCheckedObjects`.
    pub(crate) fn record_checked_objects(
        &self,
        removal: Removal,
        checked: ObjectRanges,
    ) -> Result<ObjectRanges, ServerError> {
        let term = self.0.get_leader_term().ok_or_else(|| self.0.create_redirect())?;
        if Removal::from_membership(&self.0.get_membership()).as_ref() != Some(&removal) {
            return Err(Rejection::Conflict.into());
        }
        Ok(self.0.removal_check.add_ranges(term, removal, checked))
    }

    /// Whether the last write to the log succeeded.
    pub(crate) fn is_writable(&self) -> bool {
        self.0.store.check_writable().is_ok()
    }

    /// Whether this server leads, or has heard from a leader within a call timeout.
    pub(crate) fn has_leader(&self) -> bool {
        let Replica { timer, network, .. } = &*self.0;
        self.is_leader() || timer.has_heard_leader(network.call_timeout)
    }

    /// Whether this server refuses the leader, whose log lacks a command that it has applied.
    pub(crate) fn is_refusing_leader(&self) -> bool {
        self.0.marker.get_refused_index().is_some()
    }

    /// Answers `Request::Propose` from `peer`.
    pub(crate) async fn commit_proposal(
        &self,
        peer: Role,
        proposal: HashedProposal,
    ) -> Result<Response, ServerError> {
        if let Role::Server(number) = peer {
            // Only the leader's state is recent enough for a refusal.
            self.0.get_leader_term().ok_or_else(|| self.0.create_redirect())?;
            if !self.read_state(|state| state.is_permitted_for_server(number, &proposal.command)) {
                return Err(ServerError::Forbidden);
            }
        }
        // A follower that cannot decode an entry would stop, so this check precedes the log.
        self.read_state(|state| state.check_version(&proposal))?;
        let index = match peer {
            Role::Server(number) => self.commit_server_proposal(number, proposal).await?,
            Role::Gateway => leader::commit_proposal(&self.0, proposal).await?,
        };
        Ok(Response::Committed { index })
    }

    /// Commits a `proposal` that the server `number` is permitted to make.
    async fn commit_server_proposal(
        &self,
        number: u16,
        proposal: HashedProposal,
    ) -> Result<u64, ServerError> {
        let term = self.0.get_leader_term().ok_or_else(|| self.0.create_redirect())?;
        let sessions = &self.0.repair_sessions;
        self.read_state(|state| sessions.admit_proposal(state, term, number, &proposal))?;
        let index = leader::commit_proposal(&self.0, proposal.clone()).await?;
        sessions.record_commit(number, &proposal, index);
        Ok(index)
    }

    /// Fails unless `index` is applied within [`CATCH_UP_TIMEOUT`].
    pub(crate) async fn require_index(&self, index: u64) -> Result<(), ServerError> {
        timeout(CATCH_UP_TIMEOUT, self.wait_for_index(index)).await.map_err(|_| {
            ServerError::NotReady {
                reason: format!("index {index} was not applied in {CATCH_UP_TIMEOUT:?}"),
            }
        })
    }

    /// Waits until `index` is applied, then deletes the entries and the snapshot that precede it.
    pub(crate) async fn purge_history(&self, index: u64) -> Result<(), ServerError> {
        let purge = Box::pin(async {
            self.wait_for_index(index).await;
            truncation::purge_history(&self.0).await
        });
        timeout(PURGE_TIMEOUT, purge).await.map_err(|_| ServerError::NotReady {
            reason: format!("index {index} was not purged in {PURGE_TIMEOUT:?}"),
        })?
    }

    pub(crate) fn get_sync_counters(&self) -> LogSyncs {
        self.0.store.get_sync_counters()
    }

    pub(crate) fn get_disk_bytes(&self) -> u64 {
        self.0.store.get_disk_bytes() + self.0.machine.get_snapshot_bytes()
    }

    async fn wait_for_index(&self, index: u64) {
        _ = self.subscribe().wait_for(|&applied_index| applied_index >= index).await;
    }
}
