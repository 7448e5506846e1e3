//! The messages between the logs of two servers.

use std::time::Duration;

use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use sealdex_protocol::chain::HashedProposal;
use sealdex_protocol::message::{Request, Response, ServerError};
use sealdex_protocol::recovery::Challenge;
use sealdex_protocol::{ServerAddress, ServerId, codec};
use sealdex_transport::{CallError, Connections, Lane};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::chunks::SnapshotChunk;
use super::types::{LogId, NodeId, SnapshotMeta, Types, Vote};
use super::wire;

const VERSION: u8 = 2;
const FORWARD_TIMEOUT: Duration = Duration::from_secs(3);
/// Larger messages use another connection, so that they do not delay heartbeats.
const MAX_SMALL_MESSAGE_BYTES: usize = 64 << 10;
/// The timeout of a call grows with its size at this rate.
const MIN_BYTES_PER_SECOND: f64 = 1e6;

#[derive(Serialize, Deserialize)]
pub(super) enum Message {
    /// The reply is a [`RaftReply`](wire::RaftReply) with openraft's response.
    Raft { sender: NodeWriteCount, receiver: NodeWriteCount, call: RaftCall },
    /// The reply is a [`Report`](super::recovery::reports::Report) about the sender, or
    /// `None` if the receiver's log is missing, corrupt or stale.
    GetReport(Subject),
    /// The reply is `()`.
    Ping,
    /// The reply is the `Duration` of a round of replication if the receiver were the leader.
    MeasureLatency,
    /// Gives the sender's address to a member that does not answer its calls. The reply is `()`.
    Announce { address: ServerAddress, is_leader: bool },
    /// The reply is a [`RelayReply`](super::entry_relay::RelayReply) with what follows `applied`.
    GetCommittedEntries {
        #[serde(with = "wire")]
        applied: Option<LogId>,
        /// Set to ask for the chunk of a snapshot, if the entries are purged.
        snapshot_offset: Option<u64>,
    },
}

/// The server that asks for a report.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Subject {
    pub server: ServerId,
    /// Set if its log names it.
    pub address: Option<ServerAddress>,
    /// Set while it needs the heads of the witnesses.
    pub challenge: Option<Challenge>,
}

/// A node, and the highest write count of that node which the sender knows.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct NodeWriteCount {
    pub node: NodeId,
    pub write_count: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) enum RaftCall {
    Append(#[serde(with = "wire")] AppendEntriesRequest<Types>),
    PreVote(#[serde(with = "wire")] VoteRequest<Types>),
    Vote(#[serde(with = "wire")] VoteRequest<Types>),
    TransferLeader(#[serde(with = "wire")] TransferLeaderRequest<Types>),
    /// The response to every chunk but the last is `()`.
    InstallSnapshot {
        #[serde(with = "wire")]
        vote: Vote,
        #[serde(with = "wire")]
        meta: SnapshotMeta,
        chunk: SnapshotChunk,
    },
    /// Replaces the `Append` of an isolated leader. It does not postpone the receiver's election.
    Probe,
    /// The response says whether this is the last vote that the receiver's process has granted.
    ConfirmVote(#[serde(with = "wire")] Vote),
}

impl Message {
    pub fn decode(bytes: &[u8]) -> Result<Self, ServerError> {
        let result = match bytes.split_first() {
            Some((&VERSION, body)) => codec::decode(body).map_err(|error| error.to_string()),
            _ => Err(format!("expected a consensus message of version {VERSION}")),
        };
        result.map_err(|reason| ServerError::InvalidRequest { reason })
    }

    /// Sends this message to `address` and decodes the reply.
    pub async fn send_to<T: DeserializeOwned>(
        &self,
        connections: &Connections,
        address: &ServerAddress,
        timeout: Duration,
    ) -> Result<T, CallError> {
        let bytes = codec::encode(&(VERSION, self));
        let is_large = bytes.len() > MAX_SMALL_MESSAGE_BYTES
            || matches!(self, Self::GetCommittedEntries { .. });
        let lane = if is_large { Lane::Large } else { Lane::Consensus };
        // The reply to the last chunk of a snapshot follows the installation of all.
        let byte_count = match self {
            Self::Raft { call: RaftCall::InstallSnapshot { chunk, .. }, .. }
                if chunk.get_next_offset().is_none() =>
            {
                chunk.source.total_bytes
            }
            _ => bytes.len() as u64,
        };
        let timeout = timeout + Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND);
        let request = Request::Consensus(bytes.into());
        let response = match self {
            Self::Raft { call: RaftCall::InstallSnapshot { .. }, .. } => {
                connections.run_transfer(address, lane, &request, timeout).await
            }
            _ => connections.call(address, lane, &request, timeout).await,
        };
        let reply = match response? {
            Response::Consensus(reply) => codec::decode(&reply).ok(),
            _ => None,
        };
        Ok(reply
            .ok_or_else(|| ServerError::Internal { reason: "malformed consensus reply".into() })?)
    }
}

/// Asks the server at `leader` to commit `proposal`, once, and returns the command's index.
pub(super) async fn forward_proposal(
    connections: &Connections,
    leader: &ServerAddress,
    proposal: HashedProposal,
) -> Result<u64, ServerError> {
    let request = Request::Propose(proposal);
    match connections.call(leader, Lane::Interactive, &request, FORWARD_TIMEOUT).await {
        Ok(Response::Committed { index, .. }) => Ok(index),
        Err(CallError::Server(error)) => Err(error),
        Err(CallError::NotSent { reason }) => Err(ServerError::NotReady { reason }),
        _ => Err(ServerError::OutcomeUnknown),
    }
}
