//! Requests to a server and their responses.

use std::net::IpAddr;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::chain::{ChainHead, CheckpointedLog, Digest, HashedProposal};
use crate::command::Rejection;
pub use crate::ids::Role;
use crate::limits::MAX_SYNC_BYTES;
use crate::membership::Membership;
use crate::proposal::Origin;
use crate::recovery::{Challenge, HeadReport, RecoveryWait};
use crate::removal::{ObjectRanges, Removal};
use crate::storage_message::{StorageRequest, StorageResponse, StoredHead};
use crate::version::{Release, Version};
use crate::wait::LongWaits;
use crate::{EntryId, KeyFingerprint, SegmentId, ServerAddress, ServerId};

/// A request to a server. It has no `Debug`, so that tokens cannot be logged.
#[derive(Clone, Serialize, Deserialize)]
pub enum Request {
    /// Evaluates tokens against segments. Without segments it only asks for the [`Witness`].
    Evaluate(Vec<SegmentRequest>),
    /// Asks the leader for the commands after `after_index`, or for the whole state if `None`.
    /// A server answers once it has applied an entry of its own term as leader. It does not
    /// confirm that it still leads: the caller does that with witnesses.
    Sync { after_index: Option<u64> },
    /// Asks the leader to commit and apply a command.
    Propose(HashedProposal),
    /// Asks for the server's counters.
    GetStatus,
    /// Waits until the server has applied `index`, then makes it delete the log entries and
    /// snapshots that precede its current state.
    Purge { index: u64 },
    /// Stores or reads fragments and segments.
    Storage(StorageRequest),
    /// A message between the log modules of two servers.
    Consensus(Bytes),
    /// States the last committed entry that the client has seen.
    ReportHead(HeadReport),
    /// Asks for the digest at `index`, for which the server waits up to
    /// [`DIGEST_WAIT`](crate::limits::DIGEST_WAIT).
    GetDigest { index: u64 },
    /// Makes the server refuse the Raft calls of the server with this number for
    /// [`DEPOSITION_PERIOD`](crate::limits::DEPOSITION_PERIOD).
    DeposeLeader(u16),
    /// Like `Sync`, but any server answers, for its own applied state. It sends no whole state.
    GetCommands { after_index: u64 },
    /// Like `Sync`, for changes of any size. A gateway sends one at a time.
    DownloadBacklog { after_index: u64 },
    /// Asks for a [`StateDescription`], which a server gives before its log is verified too.
    DescribeState { includes_deposits: bool },
    /// Tells the leader that the objects in `checked` are safe without the servers that `removal` takes.
    ReportCheckedObjects { removal: Removal, checked: ObjectRanges },
    /// Leaves the encrypted head that a witness has stored, or with `None` asks for all of those.
    ExchangePublishedHeads(Option<(KeyFingerprint, Bytes)>),
    /// Ends the server's [`RecoveryWait`] if a majority answers, which can lose updates.
    AcceptLoss,
    /// Asks any server for the encoded [`LogState`](crate::chain::LogState) at `head`, which its last
    /// checkpoint covers, from `offset`.
    GetStateChunk { head: ChainHead, offset: u64 },
    /// Asks any server for the commands that follow this head.
    GetCommandChunk(ChainHead),
    /// An encrypted message from one gateway to another. Servers refuse it.
    Peer(Bytes),
}

impl Request {
    /// Whether a peer with `role` may send this request.
    pub fn is_allowed_for(&self, role: Role) -> bool {
        match self {
            Self::Evaluate(_)
            | Self::Sync { .. }
            | Self::GetCommands { .. }
            | Self::DownloadBacklog { .. }
            | Self::Purge { .. }
            | Self::ReportHead(_)
            | Self::ExchangePublishedHeads(_)
            | Self::AcceptLoss
            | Self::GetStateChunk { .. }
            | Self::GetCommandChunk(_)
            | Self::Peer(_)
            | Self::DescribeState { .. }
            | Self::ReportCheckedObjects { .. }
            | Self::GetDigest { .. }
            | Self::DeposeLeader(_)
            | Self::Storage(
                StorageRequest::ListGarbage { .. }
                | StorageRequest::DeleteFiles(_)
                | StorageRequest::Verify { .. }
                | StorageRequest::ScrubSegment { .. }
                | StorageRequest::KeepReplicas(_)
                | StorageRequest::SetReadLease { .. }
                | StorageRequest::ListLeasedVersions
                | StorageRequest::ListGarbageAfter { .. }
                | StorageRequest::WriteChunk { .. }
                | StorageRequest::FinishSegment(_),
            ) => role == Role::Gateway,
            Self::Propose(proposal) => {
                let is_origin_allowed = match proposal.origin {
                    Origin::Format5 => false,
                    Origin::Unauthenticated => {
                        role == Role::Gateway || proposal.needs_no_authenticator()
                    }
                    Origin::Gateway(_) => role == Role::Gateway,
                };
                is_origin_allowed && proposal.command.is_allowed_for(role)
            }
            Self::GetStatus | Self::Storage(_) => true,
            Self::Consensus(_) => role != Role::Gateway,
        }
    }
}

/// The concatenated requests of several searches or lookups for one segment.
#[derive(Clone, Serialize, Deserialize)]
pub struct SegmentRequest {
    /// The segment to evaluate them against.
    pub segment: SegmentId,
    /// In the request format of `sealdex-segment`.
    pub body: Bytes,
}

/// The successful response to a [`Request`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    /// Has one reply for each [`SegmentRequest`], in order.
    Evaluated { witness: Option<Witness>, replies: Vec<Result<Bytes, ServerError>> },
    /// Answers [`Request::Sync`].
    Synced(SyncReply),
    /// The command was applied at `index`, and every later `Sync` of this leader includes it.
    Committed { index: u64 },
    /// Answers [`Request::GetStatus`].
    Status(ServerStatus),
    /// Answers [`Request::Purge`].
    Purged,
    /// Answers [`Request::Storage`].
    Storage(StorageResponse),
    /// Answers [`Request::Consensus`].
    Consensus(Bytes),
    /// Answers [`Request::ReportHead`]. `peers` lets a starting gateway reach the servers that are
    /// not among its seeds.
    HeadRecorded { challenges: Vec<Challenge>, peers: Vec<ServerAddress> },
    /// Answers [`Request::GetDigest`].
    Digest(DigestReply),
    /// Answers [`Request::DeposeLeader`].
    LeaderDeposed,
    /// Answers [`Request::DescribeState`].
    StateDescribed(StateDescription),
    /// Answers [`Request::ReportCheckedObjects`], with the ranges that any gateway has reported.
    CheckedObjects(ObjectRanges),
    /// Answers [`Request::ExchangePublishedHeads`].
    PublishedHeads(Vec<Bytes>),
    /// Answers [`Request::AcceptLoss`].
    LossAccepted,
    /// Answers [`Request::GetStateChunk`] with up to [`CHUNK_BYTES`](crate::limits::CHUNK_BYTES).
    StateChunk(Bytes),
    /// Answers [`Request::GetCommandChunk`] with about as many bytes of commands.
    CommandChunk(Vec<HashedProposal>),
    /// Answers [`Request::Peer`].
    Peer(Bytes),
}

/// What a server knows that can contradict the state of a leader.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StateDescription {
    /// The end of its chain.
    pub head: ChainHead,
    /// The membership at `head`.
    pub membership: Arc<Membership>,
    /// The servers of the newest configuration that it knows, which may follow `head`.
    pub addresses: Vec<ServerAddress>,
    /// The heads that gateways have deposited with it.
    pub deposits: Vec<StoredHead>,
    /// Why it follows no leader, if it lacks evidence.
    pub wait: Option<RecoveryWait>,
}

/// The state of a server when it received a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    /// Counts only if its number is that of the sender's certificate.
    pub server: ServerId,
    /// It had voted in no later term.
    pub term: u64,
    /// The number of the leader of `term`, if the server knows it and can store its entries.
    pub leader: Option<u16>,
    /// The last applied entry.
    pub entry: EntryId,
    /// The end of its chain.
    pub head: ChainHead,
    /// Whether `head` is at or after every entry that the server knows to be committed, or may have
    /// applied before its start.
    pub is_caught_up: bool,
}

/// A point of a server's chain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DigestReply {
    /// The state of the server after the wait.
    pub witness: Witness,
    /// `None` if the index is not applied yet, or too old.
    pub digest: Option<Digest>,
    /// The key ID of its last checkpoint.
    pub key_id: Option<Digest>,
}

/// The applied state of a server that considers itself the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SyncReply {
    /// The server, the term in which it leads, and its head.
    pub leader: Witness,
    /// The voters of the last applied configuration: two sets during a change. If a majority
    /// of each set witnesses no later term, the head includes every acknowledged command.
    pub voter_sets: Arc<Vec<Vec<ServerId>>>,
    /// What brings the caller to the head of `leader`.
    pub changes: Changes,
}

/// The difference between two states.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Changes {
    /// The accepted commands after `after_index`. Empty if the caller is not behind.
    /// `previous` is the digest that precedes them.
    Commands { previous: Digest, proposals: Vec<HashedProposal> },
    /// The whole state, when those commands are no longer kept.
    State(Box<CheckpointedLog>),
    /// Stands for one of the others if that exceeds a chunk: the commands after `start`, and the
    /// state at `start` if `state_bytes` gives its size.
    Chunked { start: ChainHead, state_bytes: Option<u64> },
}

/// A server's counters.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServerStatus {
    /// `None` while the server verifies its disk or rejoins.
    pub server: Option<ServerId>,
    /// The number of commands that it has applied.
    pub applied_index: u64,
    /// Whether the files of its log would restore it after a restart.
    pub is_log_intact: bool,
    /// Whether it can write its log and new files.
    pub is_writable: bool,
    /// Whether one of those two checks has timed out. It then counts as passed.
    pub is_disk_slow: bool,
    /// Whether it knows of no stored file that it cannot open, read or delete.
    pub can_access_files: bool,
    /// Whether it leads, or has just heard from a leader.
    pub has_leader: bool,
    /// Bytes in the server's files.
    pub disk_bytes: u64,
    /// User and system time of the process.
    pub cpu_seconds: f64,
    /// Bytes of segment replies since the process started.
    pub search_reply_bytes: u64,
    /// Each gateway certificate that was used since the process started.
    pub gateway_contacts: Vec<GatewayContact>,
    /// What the process runs.
    pub release: Release,
    /// The available and the total bytes of the file system of its files, if it can read them.
    pub disk_space: Option<(u64, u64)>,
    /// Resident memory of the process.
    pub memory_bytes: u64,
    pub log_syncs: LogSyncs,
    pub long_waits: Vec<LongWaits>,
}

/// The writes of a server's log with their fsyncs, since it opened that log.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LogSyncs {
    pub count: u64,
    pub total_micros: u64,
    /// The duration of the last one, or of the running one if that is longer.
    pub last_micros: u64,
}

/// The last request that a server received under one gateway certificate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayContact {
    pub key: KeyFingerprint,
    pub source_ip: IpAddr,
    pub idle_seconds: u64,
}

/// Why a server did not complete a request.
///
/// After [`Request::Propose`], only `OutcomeUnknown` and `Internal` mean that the command may
/// still apply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ServerError {
    #[error("the server is not the leader")]
    NotLeader { leader: Option<ServerAddress> },
    #[error("the command was rejected: {0}")]
    Rejected(#[from] Rejection),
    #[error("the leader changed before the command was committed")]
    OutcomeUnknown,
    #[error("the server is overloaded")]
    Overloaded,
    #[error("the server is not ready: {reason}")]
    NotReady { reason: String },
    #[error("this is server {actual}, not {expected}")]
    WrongIncarnation { actual: ServerId, expected: ServerId },
    #[error("the server's log has write count {actual}, but has reported {expected}")]
    LostWrites { actual: u64, expected: u64 },
    #[error("the sender's log lacks {required}")]
    LogTooOld { required: EntryId },
    #[error("the server's disk is full")]
    DiskFull,
    #[error("the file is not on this server")]
    NotFound,
    #[error("the file is corrupt: {reason}")]
    Corrupt { reason: String },
    #[error("the peer's certificate does not allow this request")]
    Forbidden,
    #[error("certificate {key} is revoked or does not belong to a member")]
    CertificateRefused { key: KeyFingerprint },
    #[error("invalid request: {reason}")]
    InvalidRequest { reason: String },
    #[error("internal error: {reason}")]
    Internal { reason: String },
    #[error("the missing commands exceed {MAX_SYNC_BYTES} bytes and must be downloaded first")]
    BacklogTooLarge,
    #[error("the cluster has version {required}, and this release supports only {supported}")]
    VersionRefused { required: Version, supported: Version },
}
