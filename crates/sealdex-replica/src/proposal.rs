//! The only proposals that this client can authenticate.
//!
//! A command either belongs to a request, and then only the code that fences requests may wrap it,
//! or is [`Maintenance`], which changes no document, hold, access rule or server list.

use std::borrow::Cow;

use bytes::Bytes;
use sealdex_protocol::catalog::{Envelope, SegmentLayout};
use sealdex_protocol::chain::ChainHead;
use sealdex_protocol::command::{
    Checkpoint, Command, KeyEpoch, LayoutVerification, MembershipCommand, Publication, Task, Upload,
};
use sealdex_protocol::ids::RequestId;
use sealdex_protocol::job::{JobCommand, JobLifetime};
use sealdex_protocol::pack::{ContentUploads, PackReplacement};
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::state::{AUDIT_SETTING_PREFIX, ClusterState};
use sealdex_protocol::version::Version;
use sealdex_protocol::{KeyFingerprint, SegmentId, SessionId};

use crate::{Error, Result};

/// A setting that no request writes.
#[derive(Clone, Copy)]
pub enum MaintenanceSetting {
    /// Lists the indexes of the sealed updates that readers refused.
    Refusals,
    /// Holds the Unix time in seconds at which the last periodic purge began.
    PurgeTime,
    /// Lists the keywords whose lists new segments leave to the clients.
    ResidentSet,
    /// Assigns the indexes of runs to gateways.
    Owners,
    /// Holds when the last periodic collection of packs began, and the dead bytes that remain.
    Collection,
    /// Has the ends of the audit log of this gateway.
    AuditState(KeyFingerprint),
}

impl MaintenanceSetting {
    /// Returns its name in the state.
    pub fn get_name(self) -> Cow<'static, str> {
        match self {
            Self::Refusals => "refused-updates".into(),
            Self::PurgeTime => "purge-time".into(),
            Self::ResidentSet => "resident-set".into(),
            Self::Owners => "index-owners".into(),
            Self::Collection => "collection".into(),
            Self::AuditState(gateway) => format!("{AUDIT_SETTING_PREFIX}{gateway}").into(),
        }
    }
}

/// A command that needs no fence against a retry. See the [`Command`] of the same name.
pub enum Maintenance {
    OpenSession(Task),
    RenewSession(SessionId),
    CloseSession(SessionId),
    FixScan(SessionId),
    BeginImportPublication(SessionId),
    Reorganize(Reorganization),
    /// Adds packs that no record refers to yet.
    AddPacks(ContentUploads),
    ReplacePacks(PackReplacement),
    Checkpoint(Checkpoint),
    Restore {
        invalid: ChainHead,
        log: Bytes,
    },
    ReplaceSegment {
        session: SessionId,
        previous: SegmentId,
        segment: SegmentLayout,
    },
    RecordSetting {
        setting: MaintenanceSetting,
        expected_version: u64,
        value: Envelope,
    },
    /// Writes a setting's current value under the current key.
    ReencryptSetting {
        name: String,
        expected_version: u64,
        value: Envelope,
        uploads: Vec<Upload>,
    },
    RotateKey(KeyEpoch),
    FinishKeyRotation(u32),
    RequestPurge,
    Noop,
    VerifyLayout(LayoutVerification),
    RegisterGateway {
        key: KeyFingerprint,
        url: String,
    },
    PinServerKeys(Vec<(u16, KeyFingerprint)>),
    /// Neither finishes nor cancels a job.
    Job(JobCommand),
    SetDeduplicationWindow(u64),
    SetClusterVersion(Version),
    #[cfg(any(test, feature = "test-hooks"))]
    Unfenced(Command),
}

impl Maintenance {
    /// Whether an admin waits for this command, and acts on its refusal. That must then be final.
    fn needs_cancellation(&self) -> bool {
        match self {
            Self::RotateKey(_) | Self::SetClusterVersion(_) => true,
            // Only a request's own commands do the work of another job.
            Self::Job(JobCommand::Create { definition, .. }) => {
                definition.lifetime == JobLifetime::Background
            }
            _ => false,
        }
    }
}

/// The publication of a seal or a merge.
pub struct Reorganization(Publication, ContentUploads);

impl Reorganization {
    /// Fails if the session of `publication` has another task in `state`, which includes its opening.
    pub fn new(
        publication: Publication,
        contents: ContentUploads,
        state: &ClusterState,
    ) -> Result<Self> {
        match state.sessions.get(&publication.session).map(|session| &session.task) {
            // The servers reject the publication of a closed session.
            Some(Task::Seal | Task::Merge(_)) | None => Ok(Self(publication, contents)),
            Some(task) => Err(Error::Internal {
                cause: format!("a publication of the task {task:?} needs its request's fence"),
            }),
        }
    }
}

/// A proposal that carries its request's fence, or needs none.
#[derive(Clone)]
pub struct FencedProposal(Proposal);

impl FencedProposal {
    /// Wraps `maintenance` with a random request ID, when the log has reached `index`.
    pub(crate) fn from_maintenance(maintenance: Maintenance, index: u64) -> Self {
        let mut contents = None;
        let cancellation_id = maintenance.needs_cancellation().then(RequestId::generate);
        let command = match maintenance {
            Maintenance::OpenSession(task) => Command::OpenSession(task),
            Maintenance::RenewSession(id) => Command::RenewSession(id),
            Maintenance::CloseSession(id) => Command::CloseSession(id),
            Maintenance::FixScan(id) => Command::FixScan(id),
            Maintenance::BeginImportPublication(id) => Command::BeginImportPublication(id),
            Maintenance::Reorganize(Reorganization(publication, uploads)) => {
                contents = Some(uploads.into());
                Command::Publish(publication)
            }
            Maintenance::AddPacks(uploads) => {
                contents = Some(uploads.into());
                Command::Noop
            }
            Maintenance::ReplacePacks(replacement) => Command::ReplacePacks(replacement),
            Maintenance::Checkpoint(checkpoint) => Command::Checkpoint(checkpoint),
            Maintenance::Restore { invalid, log } => Command::Restore { invalid, log },
            Maintenance::ReplaceSegment { session, previous, segment } => {
                Command::ReplaceSegment { session, previous, segment }
            }
            Maintenance::RecordSetting { setting, expected_version, value } => {
                Command::PutSetting { name: setting.get_name().into(), expected_version, value }
            }
            Maintenance::ReencryptSetting { name, expected_version, value, uploads } => {
                Command::PutLargeSetting { name, expected_version, value, uploads }
            }
            Maintenance::RotateKey(epoch) => Command::RotateKey(epoch),
            Maintenance::FinishKeyRotation(number) => Command::FinishKeyRotation(number),
            Maintenance::Job(command) => Command::Job(command),
            Maintenance::SetDeduplicationWindow(length) => Command::SetDeduplicationWindow(length),
            Maintenance::SetClusterVersion(version) => Command::SetClusterVersion(version),
            Maintenance::Noop => Command::Noop,
            Maintenance::RequestPurge => Command::RequestPurge,
            Maintenance::VerifyLayout(verification) => Command::VerifyLayout(verification),
            Maintenance::RegisterGateway { key, url } => {
                Command::Membership(MembershipCommand::RegisterGateway { key, url })
            }
            Maintenance::PinServerKeys(keys) => {
                Command::Membership(MembershipCommand::PinServerKeys(keys))
            }
            #[cfg(any(test, feature = "test-hooks"))]
            Maintenance::Unfenced(command) => command,
        };
        Self(Proposal { contents, cancellation_id, ..Proposal::new(command, index) })
    }

    /// Wraps the command of a request, and makes it cancelable. `proposal` must carry that request's
    /// fence, so a crate that calls this bans it everywhere else in its `clippy.toml`.
    pub fn from_request(proposal: Proposal) -> Self {
        Self(Proposal { cancellation_id: Some(RequestId::generate()), ..proposal })
    }

    pub(crate) fn get_proposal(&self) -> &Proposal {
        &self.0
    }

    /// Returns the proposal in the encoding that raises a cluster without a version to the latest.
    pub(crate) fn select_version(&self, state: &ClusterState) -> Cow<'_, Self> {
        match state.version {
            Version::V9 => Cow::Owned(Self(Proposal {
                version: state.get_max_proposal_version(),
                ..self.0.clone()
            })),
            _ => Cow::Borrowed(self),
        }
    }

    /// Whether the command belongs to a request, and so can be canceled.
    pub(crate) fn is_request(&self) -> bool {
        self.0.cancellation_id.is_some()
    }

    /// Returns the proposal that stops a request's command, when the log has reached `index`.
    pub(crate) fn create_cancellation(&self, index: u64) -> Option<Self> {
        let request_id = self.0.cancellation_id?;
        Some(Self(Proposal { request_id, ..Proposal::new(Command::Noop, index) }))
    }
}

#[cfg(any(test, feature = "test-hooks"))]
impl From<Proposal> for FencedProposal {
    fn from(proposal: Proposal) -> Self {
        Self(proposal)
    }
}

#[cfg(any(test, feature = "test-hooks"))]
impl From<Command> for Maintenance {
    fn from(command: Command) -> Self {
        Self::Unfenced(command)
    }
}
