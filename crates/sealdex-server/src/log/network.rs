//! Sends openraft's calls.

use std::cmp;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::future::try_join_all;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use sealdex_protocol::ServerAddress;
use sealdex_protocol::message::ServerError;
use sealdex_transport::{CallError, Connections};

use super::chunks::SnapshotChunk;
use super::disk::LogStore;
use super::peer_write_counts::PeerWriteCounts;
use super::rpc::{Message, NodeWriteCount, RaftCall};
use super::types::{NodeId, RaftSnapshot, Types, Vote};
use super::wire::{RaftReply, WireFormat};

/// What the clients of all peers share.
pub(super) struct Network {
    pub node: NodeId,
    pub connections: Connections,
    pub store: Arc<LogStore>,
    pub evidence: Arc<PeerWriteCounts>,
    /// Several election timeouts. A follower has one heartbeat in flight, so a leader that can
    /// send but not receive is silent for this long, and is replaced.
    pub call_timeout: Duration,
    /// Set on a leader to which no quorum has replied for a call timeout.
    pub is_isolated: AtomicBool,
    /// When each node last answered a call.
    pub reply_times: Mutex<HashMap<NodeId, Instant>>,
    /// The nodes whose last answer was that their disk is full.
    pub full_nodes: Mutex<HashSet<NodeId>>,
    /// The term of this server's last campaign, and the voters that have granted it.
    pub campaign: Mutex<(u64, Vec<(NodeId, ServerAddress)>)>,
}

impl Network {
    pub fn get_reply_time(&self, node: NodeId) -> Option<Instant> {
        if node == self.node {
            return Some(Instant::now());
        }
        self.reply_times.lock().get(&node).copied()
    }

    /// Whether `node` has answered within half a call timeout.
    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.get_reply_time(node).is_some_and(|time| time.elapsed() < self.call_timeout / 2)
    }

    /// Whether `node` is reachable and accepts entries.
    pub fn is_responsive(&self, node: NodeId) -> bool {
        self.is_reachable(node) && !self.has_full_disk(node)
    }

    pub fn has_full_disk(&self, node: NodeId) -> bool {
        self.full_nodes.lock().contains(&node)
    }
}

impl RaftNetworkFactory<Types> for Arc<Network> {
    type Network = PeerClient;

    async fn new_client(&mut self, node: NodeId, address: &ServerAddress) -> PeerClient {
        PeerClient { network: self.clone(), node, address: address.clone() }
    }
}

/// Calls one peer. openraft uses separate clients for replication and for heartbeats.
pub(super) struct PeerClient {
    network: Arc<Network>,
    node: NodeId,
    address: ServerAddress,
}

impl PeerClient {
    async fn send_call<T: WireFormat>(&self, call: RaftCall) -> Result<T, Unreachable<Types>> {
        let Self { network, node, address, .. } = self;
        let sender =
            NodeWriteCount { node: network.node, write_count: network.store.get_write_count() };
        let receiver =
            NodeWriteCount { node: *node, write_count: network.evidence.get_count(*node) };
        let result = Message::Raft { sender, receiver, call }
            .send_to(&network.connections, address, network.call_timeout)
            .await;
        if let Err(CallError::Server(ServerError::DiskFull)) = result {
            network.full_nodes.lock().insert(*node);
            network.reply_times.lock().insert(*node, Instant::now());
        }
        let RaftReply { write_count, response } =
            result.map_err(|error| Unreachable::new(&error))?;
        network.full_nodes.lock().remove(node);
        network.evidence.record_count(*node, write_count);
        network.reply_times.lock().insert(*node, Instant::now());
        Ok(response)
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        snapshot: &RaftSnapshot,
    ) -> Result<SnapshotResponse<Types>, Unreachable<Types>> {
        let mut offset = 0;
        loop {
            let chunk = SnapshotChunk::new(self.network.node, snapshot, offset);
            let next_offset = chunk.get_next_offset();
            let call = RaftCall::InstallSnapshot { vote, meta: snapshot.meta.clone(), chunk };
            let Some(next_offset) = next_offset else { return self.send_call(call).await };
            self.send_call::<()>(call).await?;
            offset = next_offset;
        }
    }

    /// Records that this peer has granted `vote`, and fails unless each voter so far, asked only now,
    /// is still the process that granted it.
    ///
    /// A voter can return with an old disk and help the previous leader to commit, as long as no
    /// quorum knows of the campaign. So a grant counts only with those that were held at one moment.
    async fn confirm_voters(&self, vote: Vote) -> Result<(), Unreachable<Types>> {
        let voters = {
            let (term, voters) = &mut *self.network.campaign.lock();
            match vote.leader_id.term.cmp(term) {
                cmp::Ordering::Less => return Err(Unreachable::from_string("the campaign ended")),
                cmp::Ordering::Equal => {}
                cmp::Ordering::Greater => (*term, *voters) = (vote.leader_id.term, Vec::new()),
            }
            voters.push((self.node, self.address.clone()));
            voters.clone()
        };
        let confirmations = voters.into_iter().map(async |(node, address)| {
            let voter = Self { network: self.network.clone(), node, address };
            match voter.send_call(RaftCall::ConfirmVote(vote)).await? {
                true => Ok(()),
                false => Err(Unreachable::from_string("a voter has restarted or voted again")),
            }
        });
        try_join_all(confirmations).await.map(drop)
    }
}

impl RaftNetworkV2<Types> for PeerClient {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        // A follower that hears from a leader supports no candidate, and the majority may need it.
        if self.network.is_isolated.load(Ordering::Relaxed) {
            self.send_call::<()>(RaftCall::Probe).await?;
            return Err(Unreachable::from_string("no quorum answers this leader").into());
        }
        Ok(self.send_call(RaftCall::Append(request)).await?)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let vote = request.vote;
        let response: VoteResponse<Types> = self.send_call(RaftCall::Vote(request)).await?;
        if response.vote_granted {
            self.confirm_voters(vote).await?;
        }
        Ok(response)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.send_call(RaftCall::PreVote(request)).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.send_call(RaftCall::TransferLeader(request)).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: RaftSnapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        // Heartbeats show when the peer is back. Until then each retry would copy the snapshot.
        if !self.network.is_responsive(self.node) {
            return Err(Unreachable::from_string("the peer answers no heartbeat").into());
        }
        tokio::select! {
            result = self.send_snapshot(vote, &snapshot) => Ok(result?),
            closed = cancel => Err(closed.into()),
        }
    }
}
