//! A command as the log stores it.

mod encoding;

use std::sync::Arc;

pub(crate) use encoding::EncodedProposal;
use serde::{Deserialize, Serialize};

use crate::chain::{ChainHead, Digest};
use crate::command::Command;
use crate::ids::{RequestId, Role};
use crate::job::JobCondition;
use crate::pack::ContentUploads;
use crate::version::Version;

/// A command with what the servers need to apply it at most once.
///
/// Servers remember `(request_id, fingerprint, index)` of the last
/// [`DEDUPLICATION_WINDOW`](crate::limits::DEDUPLICATION_WINDOW) accepted commands. A remembered
/// `request_id` returns its first index, or `RequestIdReused` if `fingerprint` differs. Otherwise a
/// `first_index` older than the window gives `Expired`.
#[derive(Clone, Debug)]
pub struct Proposal {
    /// The same in every retry.
    pub request_id: RequestId,
    /// A keyed hash of the operations if the user chose `request_id`.
    pub fingerprint: u64,
    /// Selects the encoding. A process that does not support it cannot decode the proposal.
    pub version: Version,
    /// An index that the state had reached before the first attempt.
    pub first_index: u64,
    /// What to apply.
    pub command: Arc<Command>,
    /// The command is rejected with `Conflict` unless this setting has this version.
    pub required_setting: Option<SettingVersion>,
    /// The command is rejected with `Superseded` if a gateway's command with this ID has applied.
    pub fence: Option<RequestId>,
    /// Like `fence`, but no other proposal has this ID. Its author can so make a refusal final.
    pub cancellation_id: Option<RequestId>,
    /// The command is rejected with `JobChanged` unless this holds.
    pub job: Option<Arc<JobCondition>>,
    /// Applies together with the command.
    pub contents: Option<Arc<ContentUploads>>,
    /// Who created the proposal.
    pub origin: Origin,
}

/// One version of a setting. An absent setting has version 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SettingVersion {
    pub name: String,
    pub version: u64,
}

impl SettingVersion {
    /// The name whose version is the number of writes to all settings.
    pub const ALL_SETTINGS: &str = "";
}

/// Who created a [`Proposal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// A process that wrote log format 5.
    Format5,
    /// A server. Gateways accept only changes to placement, liveness and sessions from those.
    Unauthenticated,
    /// A holder of the master key.
    Gateway(Authenticator),
}

/// Proves to gateways that one of them created a proposal, and for which chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authenticator {
    /// A random number that a gateway keeps as long as it remembers its head.
    pub author: u64,
    /// The author's head. The command is valid only in a chain that contains it.
    pub seen: ChainHead,
    /// A MAC of all other fields of the proposal.
    pub tag: Digest,
}

impl Proposal {
    /// Wraps `command` with a random request ID.
    pub fn new(command: Command, first_index: u64) -> Self {
        Self::with_request_id(command, first_index, RequestId::generate(), rand::random())
    }

    /// Wraps a server's `command` in the earliest encoding that has it, so that only a gateway
    /// decides the first version of a cluster.
    pub fn from_server(command: Command, first_index: u64) -> Self {
        Self { version: command.get_min_version(), ..Self::new(command, first_index) }
    }

    /// Whether a server may have created this without the master key. Gateways accept such a
    /// proposal unauthenticated, so the pattern names every field, and a new one must be classified.
    pub fn needs_no_authenticator(&self) -> bool {
        let Self {
            // These select only a server's own entry in the deduplication window.
            request_id: _,
            fingerprint: _,
            first_index: _,
            version,
            command,
            required_setting: None,
            fence: None,
            cancellation_id: None,
            job: None,
            contents: None,
            origin: Origin::Unauthenticated,
        } = self
        else {
            return false;
        };
        // Servers of version 10 have written that version.
        *version <= command.get_min_version().max(Version::V10)
            && command.is_allowed_for(Role::Server(0))
    }

    /// Wraps `command` with the identity of a user's request.
    pub fn with_request_id(
        command: Command,
        first_index: u64,
        request_id: RequestId,
        fingerprint: u64,
    ) -> Self {
        let version = command.get_min_version().max(*Version::SUPPORTED.start());
        let command = Arc::new(command);
        let origin = Origin::Unauthenticated;
        Self {
            request_id,
            fingerprint,
            version,
            first_index,
            command,
            required_setting: None,
            fence: None,
            cancellation_id: None,
            job: None,
            contents: None,
            origin,
        }
    }

    /// Iterates over the request IDs after which the command is rejected with `Superseded`.
    pub fn iter_fences(&self) -> impl Iterator<Item = RequestId> {
        self.fence.into_iter().chain(self.cancellation_id)
    }

    /// Returns the authenticator of a gateway's proposal.
    pub fn get_authenticator(&self) -> Option<&Authenticator> {
        match &self.origin {
            Origin::Gateway(authenticator) => Some(authenticator),
            Origin::Format5 | Origin::Unauthenticated => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SessionId;
    use crate::command::Task;
    use crate::message::Request;

    #[test]
    fn server_may_send_only_a_bare_command() {
        let bare = Proposal::from_server(Command::OpenSession(Task::Repair), 0);
        let is_allowed = |proposal: Proposal| {
            let is_allowed = proposal.needs_no_authenticator();
            assert_eq!(
                Request::Propose(proposal.into()).is_allowed_for(Role::Server(1)),
                is_allowed
            );
            is_allowed
        };
        assert!(is_allowed(bare.clone()));
        assert!(is_allowed(Proposal::new(Command::CloseSession(SessionId(1)), 0)));

        let id = Some(RequestId::generate());
        let required_setting = Some(SettingVersion { name: String::new(), version: 0 });
        let job = Some(crate::codec::decode(&[0; 64]).unwrap());
        let version_10 = Proposal { version: Version::V10, ..bare.clone() };
        for forged in [
            Proposal { version: Version::V11, ..bare.clone() },
            Proposal { command: Command::RequestPurge.into(), ..bare.clone() },
            Proposal { required_setting, ..bare.clone() },
            Proposal { fence: id, ..bare.clone() },
            Proposal { cancellation_id: id, ..bare.clone() },
            Proposal { job, ..version_10.clone() },
            Proposal { contents: Some(Default::default()), ..version_10 },
            Proposal { origin: Origin::Format5, ..bare },
        ] {
            assert!(!is_allowed(forged.clone()), "{forged:?}");
        }
    }
}
