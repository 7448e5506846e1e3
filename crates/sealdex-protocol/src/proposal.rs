//! A command as the log stores it.

use std::fmt;
use std::sync::Arc;

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::chain::{ChainHead, Digest};
use crate::command::Command;
use crate::ids::RequestId;

/// Is encoded where log format 5 has `first_index`, which never has this value.
const FORMAT_6_MARKER: u64 = u64::MAX;
/// Replaces [`FORMAT_6_MARKER`] if a fence follows the command.
const FENCE_MARKER: u64 = u64::MAX - 1;
/// Replaces it if an optional fence and a cancellation ID follow the command.
const CANCELLATION_MARKER: u64 = u64::MAX - 2;
const MAX_FIELD_COUNT: usize = 9;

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

    /// Wraps `command` with the identity of a user's request.
    pub fn with_request_id(
        command: Command,
        first_index: u64,
        request_id: RequestId,
        fingerprint: u64,
    ) -> Self {
        let command = Arc::new(command);
        let origin = Origin::Unauthenticated;
        Self {
            request_id,
            fingerprint,
            first_index,
            command,
            required_setting: None,
            fence: None,
            cancellation_id: None,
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

impl Serialize for Proposal {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self {
            request_id,
            fingerprint,
            first_index,
            command,
            required_setting,
            fence,
            cancellation_id,
            origin,
        } = self;
        let fields = (required_setting, origin, first_index, command);
        match (fence, cancellation_id) {
            (None, None) => {
                (request_id, fingerprint, FORMAT_6_MARKER, fields).serialize(serializer)
            }
            (Some(id), None) => {
                (request_id, fingerprint, FENCE_MARKER, fields, id).serialize(serializer)
            }
            (_, Some(id)) => (request_id, fingerprint, CANCELLATION_MARKER, fields, fence, id)
                .serialize(serializer),
        }
    }
}

/// Decodes log formats 5 to 7, so that a write-ahead log needs no rewrite.
impl<'de> Deserialize<'de> for Proposal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(MAX_FIELD_COUNT, ProposalVisitor)
    }
}

struct ProposalVisitor;

impl<'de> Visitor<'de> for ProposalVisitor {
    type Value = Proposal;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a proposal")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Proposal, A::Error> {
        let request_id = read_field(&mut fields)?;
        let fingerprint = read_field(&mut fields)?;
        let marker = read_field(&mut fields)?;
        let (required_setting, origin, first_index) = match marker {
            FORMAT_6_MARKER | FENCE_MARKER | CANCELLATION_MARKER => {
                (read_field(&mut fields)?, read_field(&mut fields)?, read_field(&mut fields)?)
            }
            first_index => (None, Origin::Format5, first_index),
        };
        let command = read_field(&mut fields)?;
        let (fence, cancellation_id) = match marker {
            FENCE_MARKER => (Some(read_field(&mut fields)?), None),
            CANCELLATION_MARKER => (read_field(&mut fields)?, Some(read_field(&mut fields)?)),
            _ => (None, None),
        };
        Ok(Proposal {
            request_id,
            fingerprint,
            first_index,
            command,
            required_setting,
            fence,
            cancellation_id,
            origin,
        })
    }
}

fn read_field<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| de::Error::custom("the proposal has too few fields"))
}
