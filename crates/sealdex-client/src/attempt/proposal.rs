//! The only proposals that the log accepts from this client.
//!
//! A command either belongs to a request, and then only its [`Attempt`](crate::Attempt) can wrap it,
//! or is [`Maintenance`], which changes no document, hold, access rule or server list.

use sealdex_protocol::catalog::{Envelope, SegmentLayout};
use sealdex_protocol::command::{
    Command, LayoutVerification, MembershipCommand, Publication, Task,
};
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::{KeyFingerprint, SegmentId, SessionId};

/// Lists the indexes of the sealed updates that readers refused.
pub(crate) const REFUSALS_SETTING: &str = "refused-updates";

/// A command that is harmless however late it applies. See the [`Command`] of the same name.
pub(crate) enum Maintenance {
    OpenSession(Task),
    RenewSession(SessionId),
    CloseSession(SessionId),
    BeginImportPublication(SessionId),
    /// Publishes a seal or a merge.
    Reorganize(Publication),
    ReplaceSegment {
        session: SessionId,
        previous: SegmentId,
        segment: SegmentLayout,
    },
    /// Writes [`REFUSALS_SETTING`].
    RecordRefusals {
        expected_version: u64,
        value: Envelope,
    },
    RequestPurge,
    VerifyLayout(LayoutVerification),
    RegisterGateway {
        key: KeyFingerprint,
        url: String,
    },
    PinServerKeys(Vec<(u16, KeyFingerprint)>),
    #[cfg(test)]
    Unfenced(Command),
}

/// A proposal that carries its request's fence, or needs none.
pub(crate) struct FencedProposal(pub(super) Proposal);

impl FencedProposal {
    /// Wraps `maintenance` with a random request ID, when the log has reached `index`.
    pub fn from_maintenance(maintenance: Maintenance, index: u64) -> Self {
        let command = match maintenance {
            Maintenance::OpenSession(task) => Command::OpenSession(task),
            Maintenance::RenewSession(id) => Command::RenewSession(id),
            Maintenance::CloseSession(id) => Command::CloseSession(id),
            Maintenance::BeginImportPublication(id) => Command::BeginImportPublication(id),
            Maintenance::Reorganize(publication) => Command::Publish(publication),
            Maintenance::ReplaceSegment { session, previous, segment } => {
                Command::ReplaceSegment { session, previous, segment }
            }
            Maintenance::RecordRefusals { expected_version, value } => {
                Command::PutSetting { name: REFUSALS_SETTING.into(), expected_version, value }
            }
            Maintenance::RequestPurge => Command::RequestPurge,
            Maintenance::VerifyLayout(verification) => Command::VerifyLayout(verification),
            Maintenance::RegisterGateway { key, url } => {
                Command::Membership(MembershipCommand::RegisterGateway { key, url })
            }
            Maintenance::PinServerKeys(keys) => {
                Command::Membership(MembershipCommand::PinServerKeys(keys))
            }
            #[cfg(test)]
            Maintenance::Unfenced(command) => command,
        };
        Self(Proposal::new(command, index))
    }

    /// Wraps the proposal of a [`Command::Checkpoint`].
    pub fn from_checkpoint(proposal: Proposal) -> Self {
        assert!(matches!(*proposal.command, Command::Checkpoint(_)), "`proposal` is no checkpoint");
        Self(proposal)
    }

    pub fn into_inner(self) -> Proposal {
        self.0
    }
}

#[cfg(test)]
impl From<Command> for Maintenance {
    fn from(command: Command) -> Self {
        Self::Unfenced(command)
    }
}
