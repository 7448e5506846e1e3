//! The commands of the replicated log.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use crate::catalog::Upload;
use crate::catalog::{Envelope, ObjectLayout, Run, SegmentLayout};
use crate::chain::{ChainHead, Digest};
use crate::ids::Role;
use crate::job::JobCommand;
pub use crate::membership::MembershipCommand;
use crate::membership::MembershipError;
use crate::pack::{Address, PackReplacement};
use crate::version::Version;
use crate::{ObjectId, RunId, SegmentId, ServerId, SessionId};

/// One atomic change to the [`ClusterState`](crate::state::ClusterState).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Appends a batch of puts and deletes to the tail.
    Update(Update),
    /// Commits a seal, a merge or an import.
    Publish(Publication),
    /// Replaces the lost segment `previous` with one that was rebuilt from the run's records.
    ReplaceSegment { session: SessionId, previous: SegmentId, segment: SegmentLayout },
    /// Opens a session, whose ID is this command's index.
    OpenSession(Task),
    /// Restarts the session's timeout.
    RenewSession(SessionId),
    /// Ends a session. Its uncommitted uploads become garbage.
    CloseSession(SessionId),
    /// Writes a setting if its version is `expected_version`, which is 0 for an absent setting.
    PutSetting { name: String, expected_version: u64, value: Envelope },
    /// Changes the servers.
    Membership(MembershipCommand),
    /// Records that files were copied, re-encoded or lost.
    Repair(RepairCommand),
    /// Makes each server delete its earlier log entries, also a server that is down now.
    RequestPurge,
    /// Vouches for an earlier state, which servers then send instead of the commands before it.
    Checkpoint(Checkpoint),
    /// Discards a chain that contains `invalid`, and continues from `log`, an encoded
    /// [`CheckpointedLog`](crate::chain::CheckpointedLog). It is never part of a chain itself.
    Restore { invalid: ChainHead, log: Bytes },
    /// Lets servers delete the fragments of an object's earlier layouts.
    VerifyLayout(LayoutVerification),
    /// Changes the task of an import's session to [`Task::PublishImport`].
    BeginImportPublication(SessionId),
    /// Like [`Self::PutSetting`], for a setting whose values may reference objects.
    PutLargeSetting { name: String, expected_version: u64, value: Envelope, uploads: Vec<Upload> },
    /// Switches to another master key. Later commands and envelopes must be under that key.
    RotateKey(KeyEpoch),
    /// States that no data needs the key that preceded this epoch.
    FinishKeyRotation(u32),
    /// Records only its request ID, which can be the [`Proposal::cancellation_id`](crate::proposal::Proposal::cancellation_id) of another.
    Noop,
    /// Like [`Self::Update`], but may use the reserve of a full tail.
    ReserveUpdate(Update),
    /// Raises the cluster version. Processes that do not support it can then no longer connect.
    SetClusterVersion(Version),
    /// Creates, joins or ends a job. Its steps travel in [`Proposal::job`](crate::proposal::Proposal::job).
    Job(JobCommand),
    /// For tests: replaces [`DEDUPLICATION_WINDOW`](crate::limits::DEDUPLICATION_WINDOW) with a smaller number.
    SetDeduplicationWindow(u64),
    /// Replaces adjacent packs with one.
    ReplacePacks(PackReplacement),
    /// States that a [`Task::Scan`] has its snapshot, so that it keeps no later object.
    FixScan(SessionId),
}

/// A gateway's statement that it has checked or written every fragment of `layout`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LayoutVerification {
    /// The object that was checked.
    pub object: ObjectId,
    /// Must be the object's current layout.
    pub expected: Arc<ObjectLayout>,
    /// Must be the index at which a server last changed that layout, or `None` if it is verified.
    pub change_index: Option<u64>,
    /// Replaces `expected`.
    pub layout: Arc<ObjectLayout>,
    /// The session under which the gateway wrote the fragments. It must still be open.
    pub session: Option<SessionId>,
}

/// A gateway's statement about the state that it had verified at `index`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Must exceed the index of the previous checkpoint.
    pub index: u64,
    /// The result of [`LogState::compute_hash`](crate::chain::LogState::compute_hash).
    pub state_hash: Digest,
    /// Identifies the master key. Must be the one in use.
    pub key_id: Digest,
    /// Whether the state had no checkpoint, so that the gateway could not verify it.
    pub is_adoption: bool,
}

/// A master key that replaces another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyEpoch {
    /// The number of rotations so far, with this one.
    pub number: u32,
    /// Identifies the key.
    pub key_id: Digest,
    /// Those of all earlier epochs, in order.
    pub earlier_key_ids: Vec<Digest>,
    /// The first byte of this epoch's envelopes.
    pub envelope_version: u8,
    /// The keys that outlast a rotation, encrypted under this one.
    pub lookup_keys: Bytes,
}

impl Command {
    /// Returns the first version that has this command.
    pub fn get_min_version(&self) -> Version {
        match self {
            Self::OpenSession(Task::HedgeSeal(_)) => Version::V11,
            Self::OpenSession(Task::Job | Task::Repack(_) | Task::Rebalance)
            | Self::ReplacePacks(_) => Version::V10,
            Self::Update(_)
            | Self::Publish(_)
            | Self::ReplaceSegment { .. }
            | Self::OpenSession(_)
            | Self::RenewSession(_)
            | Self::CloseSession(_)
            | Self::PutSetting { .. }
            | Self::Membership(_)
            | Self::Repair(_)
            | Self::RequestPurge
            | Self::Checkpoint(_)
            | Self::Restore { .. }
            | Self::VerifyLayout(_)
            | Self::BeginImportPublication(_)
            | Self::PutLargeSetting { .. }
            | Self::RotateKey(_)
            | Self::FinishKeyRotation(_)
            | Self::Noop
            | Self::ReserveUpdate(_) => Version::V9,
            Self::Job(_) | Self::SetDeduplicationWindow(_) | Self::FixScan(_) => Version::V10,
            Self::SetClusterVersion(version) => Version::V10.max(*version),
        }
    }

    /// Whether a peer with `role` may propose this command.
    pub fn is_allowed_for(&self, role: Role) -> bool {
        let is_gateway = role == Role::Gateway;
        match self {
            Self::Update(_)
            | Self::ReserveUpdate(_)
            | Self::Publish(_)
            | Self::ReplaceSegment { .. }
            | Self::RequestPurge
            | Self::Noop
            | Self::Checkpoint(_)
            | Self::VerifyLayout(_)
            | Self::BeginImportPublication(_)
            | Self::Restore { .. }
            | Self::PutLargeSetting { .. }
            | Self::RotateKey(_)
            | Self::SetClusterVersion(_)
            | Self::Job(_)
            | Self::SetDeduplicationWindow(_)
            | Self::FixScan(_)
            | Self::FinishKeyRotation(_)
            | Self::ReplacePacks(_)
            | Self::PutSetting { .. } => is_gateway,
            Self::OpenSession(task) => is_gateway != (*task == Task::Repair),
            Self::RenewSession(_) | Self::CloseSession(_) => true,
            Self::Membership(command) => is_gateway == command.is_operator_request(),
            Self::Repair(_) => !is_gateway,
        }
    }
}

/// A change to where files are stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RepairCommand {
    /// Replaces the layout of `object` if it equals `expected`. The new layout must be durable.
    SetObjectLayout {
        session: SessionId,
        object: ObjectId,
        expected: Arc<ObjectLayout>,
        layout: Arc<ObjectLayout>,
    },
    /// Records that `server` has no intact fragment of this generation.
    DropFragment { object: ObjectId, generation: u64, server: ServerId },
    /// Records that `server` has fsynced a copy of `segment`.
    AddReplica { session: SessionId, segment: SegmentId, server: ServerId },
    /// Removes a replica if at least `min_remaining` others are on members that are up.
    DropReplica { segment: SegmentId, server: ServerId, min_remaining: u8 },
}

/// What a session is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Task {
    /// Seals the updates that precede the session. Only [`Self::HedgeSeal`] opens another beside it.
    Seal,
    /// Merges these runs. Excludes other tasks on them.
    Merge(Vec<RunId>),
    /// Rebuilds this run's segment. Excludes other tasks on the run.
    Rebuild(RunId),
    /// Imports documents.
    Import,
    /// Uploads objects for updates.
    Upload,
    /// The [`Self::Scan`] of earlier releases, which also keeps the objects that only sessions pin.
    LegacyScan,
    /// Copies or re-encodes files on a server.
    Repair,
    /// An import that is about to be published. Excludes updates that have a `read_index`.
    PublishImport,
    /// An update that [`Task::PublishImport`] excluded. Later publications of imports wait for it.
    ConditionalUpdate,
    /// Keeps every object that an envelope references at any time from its opening to [`Command::FixScan`].
    Scan,
    /// An attempt or a worker of a job that is no import.
    Job,
    /// Rewrites the packs of this interval. Excludes other tasks on them.
    Repack(Range<Address>),
    /// Stores the fragments that servers lack, from a gateway.
    Rebalance,
    /// Opens a further [`Self::Seal`] if this is the latest open one. The first of them to publish
    /// closes the others.
    HedgeSeal(SessionId),
}

impl Task {
    /// Whether its session can have addresses.
    pub fn can_upload_contents(&self) -> bool {
        matches!(
            self,
            Self::Upload | Self::Seal | Self::Merge(_) | Self::Import | Self::PublishImport
        )
    }

    /// Returns the runs on which this task excludes others.
    pub fn get_claimed_runs(&self) -> &[RunId] {
        match self {
            Self::Merge(runs) => runs,
            Self::Rebuild(run) => std::slice::from_ref(run),
            _ => &[],
        }
    }
}

/// An encrypted batch of puts and deletes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    /// The records, or their location in objects.
    pub records: Envelope,
    /// The padded size of the records, which counts toward the tail's limit.
    pub record_bytes: u64,
    /// The objects that `records` references.
    pub uploads: Vec<Upload>,
    /// The index at which the writer checked access rules. The update is rejected if a seal began
    /// or an import committed since then, so every intervening write is sealed together with it.
    pub read_index: Option<u64>,
}

/// A compare-and-swap of the catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Publication {
    /// Uploaded the segments. Its task determines what the publication replaces: a seal removes
    /// updates from the tail, and a merge removes its runs. The publication closes it.
    pub session: SessionId,
    /// One more than the catalog version against which `deletions` was computed.
    pub version: u64,
    /// The runs to add.
    pub runs: Vec<Arc<Run>>,
    /// The ordinals that become deleted.
    pub deletions: Envelope,
    /// Whether `deletions` also contains all earlier deltas.
    pub is_cumulative: bool,
    /// The new objects that `runs` and `deletions` reference.
    pub uploads: Vec<Upload>,
}

/// Why a command changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the tail is full until the next seal")]
    TailFull,
    #[error("too many sessions are open")]
    TooManySessions,
    #[error("session {} is closed", .0.0)]
    SessionClosed(SessionId),
    #[error("another session has claimed the task")]
    TaskClaimed,
    #[error("the state changed since the command was prepared")]
    Conflict,
    #[error("object {0} is not in the catalog")]
    ObjectMissing(ObjectId),
    #[error("object {0} is not durable for the current servers")]
    NotDurable(ObjectId),
    #[error("the first attempt is older than the deduplication window")]
    Expired,
    #[error("the request ID was used for different operations")]
    RequestIdReused,
    #[error("the head that the command's author had seen is not among the recent ones")]
    UnknownHead,
    #[error("{reason}")]
    Invalid { reason: String },
    #[error(transparent)]
    Membership(#[from] MembershipError),
    #[error("another attempt of the request has finished")]
    Superseded,
    #[error(
        "the exports and backups in progress would keep more than {} objects in all",
        crate::limits::MAX_SCAN_OBJECTS
    )]
    TooManyScans,
    #[error("the command needs cluster version {required}, and the cluster has {active}")]
    VersionNotActive { required: Version, active: Version },
    #[error("the job has ended, or has had another step")]
    JobChanged,
}
