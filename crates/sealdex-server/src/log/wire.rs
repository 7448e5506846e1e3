//! The encodings of openraft's types in messages, so that a new openraft changes no message.
//!
//! A field uses them through `#[serde(with = "wire")]`. `wire_tests` pins the bytes.

use std::collections::{BTreeMap, BTreeSet};

use openraft::raft::{
    AppendEntriesRequest, AppendError, ConflictHint, SnapshotResponse, TransferLeaderError,
    TransferLeaderRequest, VoteRequest, VoteResponse,
};
use openraft::vote::leader_id_std::CommittedLeaderId;
use openraft::{EntryPayload, Membership};
use sealdex_protocol::{EntryId, ServerAddress};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::types::{
    Configuration, Entry, EntryData, LogId, NodeId, SnapshotMeta, Types, Vote, to_entry_id,
};

/// A type that messages carry as a `Wire`, which contains no type of openraft.
pub(super) trait WireFormat: Sized {
    type Wire: Serialize + DeserializeOwned;

    fn to_wire(&self) -> Self::Wire;

    /// Returns `None` for a configuration in which a voter has no address.
    fn from_wire(wire: Self::Wire) -> Option<Self>;
}

pub(super) fn serialize<S: Serializer>(
    value: &impl WireFormat,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    value.to_wire().serialize(serializer)
}

pub(super) fn deserialize<'a, T: WireFormat, D: Deserializer<'a>>(
    deserializer: D,
) -> Result<T, D::Error> {
    T::from_wire(T::Wire::deserialize(deserializer)?)
        .ok_or_else(|| D::Error::custom("a voter has no address"))
}

/// The reply to a Raft call.
#[derive(Serialize, Deserialize)]
#[serde(bound = "T: WireFormat")]
pub(super) struct RaftReply<T> {
    /// That of the server which replies.
    pub write_count: u64,
    #[serde(with = "self")]
    pub response: T,
}

/// Encodes a struct as the tuple of the given fields.
macro_rules! encode_fields {
    ($type:ty { $($field:ident: $field_type:ty),* }) => {
        impl WireFormat for $type {
            type Wire = ($(<$field_type as WireFormat>::Wire,)*);

            fn to_wire(&self) -> Self::Wire {
                ($(self.$field.to_wire(),)*)
            }

            fn from_wire(($($field,)*): Self::Wire) -> Option<Self> {
                Some(Self { $($field: WireFormat::from_wire($field)?),* })
            }
        }
    };
}

macro_rules! encode_unchanged {
    ($($type:ty),*) => {$(
        impl WireFormat for $type {
            type Wire = Self;

            fn to_wire(&self) -> Self {
                *self
            }

            fn from_wire(wire: Self) -> Option<Self> {
                Some(wire)
            }
        }
    )*};
}

encode_unchanged!((), bool);
encode_fields!(Entry { log_id: LogId, payload: Payload });
encode_fields!(SnapshotMeta { last_log_id: Option<LogId>, last_membership: Configuration });
encode_fields!(SnapshotResponse<Types> { vote: Vote });
encode_fields!(VoteResponse<Types> { vote: Vote, vote_granted: bool, last_log_id: Option<LogId> });
encode_fields!(VoteRequest<Types> {
    vote: Vote,
    last_log_id: Option<LogId>,
    leadership_transfer_from: Option<Vote>
});
encode_fields!(AppendEntriesRequest<Types> {
    vote: Vote,
    prev_log_id: Option<LogId>,
    entries: Vec<Entry>,
    leader_commit: Option<LogId>
});

impl<T: WireFormat> WireFormat for Option<T> {
    type Wire = Option<T::Wire>;

    fn to_wire(&self) -> Self::Wire {
        self.as_ref().map(T::to_wire)
    }

    fn from_wire(wire: Self::Wire) -> Option<Self> {
        wire.map_or(Some(None), |wire| T::from_wire(wire).map(Some))
    }
}

impl<T: WireFormat> WireFormat for Vec<T> {
    type Wire = Vec<T::Wire>;

    fn to_wire(&self) -> Self::Wire {
        self.iter().map(T::to_wire).collect()
    }

    fn from_wire(wire: Self::Wire) -> Option<Self> {
        wire.into_iter().map(T::from_wire).collect()
    }
}

impl<T: WireFormat, E: WireFormat> WireFormat for Result<T, E> {
    type Wire = Result<T::Wire, E::Wire>;

    fn to_wire(&self) -> Self::Wire {
        self.as_ref().map(T::to_wire).map_err(E::to_wire)
    }

    fn from_wire(wire: Self::Wire) -> Option<Self> {
        wire.map_or_else(|error| E::from_wire(error).map(Err), |value| T::from_wire(value).map(Ok))
    }
}

impl WireFormat for LogId {
    type Wire = EntryId;

    fn to_wire(&self) -> EntryId {
        to_entry_id(Some(*self))
    }

    fn from_wire(EntryId { term, index }: EntryId) -> Option<Self> {
        Some(Self::new(CommittedLeaderId::new(term), index))
    }
}

/// The term, the candidate, and whether it has won.
type WireVote = (u64, NodeId, bool);

impl WireFormat for Vote {
    type Wire = WireVote;

    fn to_wire(&self) -> Self::Wire {
        (self.leader_id.term, self.leader_id.voted_for, self.committed)
    }

    fn from_wire((term, node, committed): Self::Wire) -> Option<Self> {
        Some(Self { committed, ..Self::new(term, node) })
    }
}

type Nodes = Membership<NodeId, ServerAddress>;
/// The voter sets, and the addresses of the voters and the learners.
type WireNodes = (Vec<BTreeSet<NodeId>>, BTreeMap<NodeId, ServerAddress>);

impl WireFormat for Nodes {
    type Wire = WireNodes;

    fn to_wire(&self) -> WireNodes {
        let addresses = self.nodes().map(|(&node, address)| (node, address.clone()));
        (self.get_joint_config().clone(), addresses.collect())
    }

    fn from_wire((voter_sets, addresses): WireNodes) -> Option<Self> {
        Self::new(voter_sets, addresses).ok()
    }
}

impl WireFormat for Configuration {
    type Wire = (Option<EntryId>, WireNodes);

    fn to_wire(&self) -> Self::Wire {
        (self.log_id().to_wire(), self.membership().to_wire())
    }

    fn from_wire((log_id, nodes): Self::Wire) -> Option<Self> {
        Some(Self::new(WireFormat::from_wire(log_id)?, Nodes::from_wire(nodes)?))
    }
}

type Payload = openraft::type_config::alias::EntryPayloadOf<Types>;

#[derive(Serialize, Deserialize)]
pub(super) enum WirePayload {
    Blank,
    Normal(EntryData),
    Membership(WireNodes),
}

impl WireFormat for Payload {
    type Wire = WirePayload;

    fn to_wire(&self) -> WirePayload {
        match self {
            EntryPayload::Blank => WirePayload::Blank,
            EntryPayload::Normal(data) => WirePayload::Normal(data.clone()),
            EntryPayload::Membership(nodes) => WirePayload::Membership(nodes.to_wire()),
        }
    }

    fn from_wire(wire: WirePayload) -> Option<Self> {
        Some(match wire {
            WirePayload::Blank => Self::Blank,
            WirePayload::Normal(data) => Self::Normal(data),
            WirePayload::Membership(nodes) => Self::Membership(Nodes::from_wire(nodes)?),
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum AppendRefusal {
    Conflict { log_id: EntryId, hint: Option<Vec<EntryId>> },
    HigherVote(WireVote),
}

impl WireFormat for AppendError<Types> {
    type Wire = AppendRefusal;

    fn to_wire(&self) -> AppendRefusal {
        match self {
            Self::Conflict { log_id, hint } => {
                let hint = hint.as_ref().map(|hint| hint.log_ids.to_wire());
                AppendRefusal::Conflict { log_id: log_id.to_wire(), hint }
            }
            Self::HigherVote(vote) => AppendRefusal::HigherVote(vote.to_wire()),
        }
    }

    fn from_wire(wire: AppendRefusal) -> Option<Self> {
        Some(match wire {
            AppendRefusal::Conflict { log_id, hint } => {
                let hint = Option::<Vec<LogId>>::from_wire(hint)?.map(ConflictHint::new);
                Self::Conflict { log_id: LogId::from_wire(log_id)?, hint }
            }
            AppendRefusal::HigherVote(vote) => Self::HigherVote(Vote::from_wire(vote)?),
        })
    }
}

impl WireFormat for TransferLeaderRequest<Types> {
    type Wire = (WireVote, NodeId, Option<EntryId>);

    fn to_wire(&self) -> Self::Wire {
        (self.from_leader().to_wire(), *self.to_node_id(), self.last_log_id().copied().to_wire())
    }

    fn from_wire((vote, successor, last_log_id): Self::Wire) -> Option<Self> {
        Some(Self::new(Vote::from_wire(vote)?, successor, WireFormat::from_wire(last_log_id)?))
    }
}

/// Each variant has the expected value and the actual one.
#[derive(Serialize, Deserialize)]
pub(super) enum TransferRefusal {
    VoteChanged(WireVote, WireVote),
    LogNotFlushed(Option<EntryId>, Option<EntryId>),
}

impl WireFormat for TransferLeaderError<Types> {
    type Wire = TransferRefusal;

    fn to_wire(&self) -> TransferRefusal {
        match self {
            Self::VoteChanged { expected, actual } => {
                TransferRefusal::VoteChanged(expected.to_wire(), actual.to_wire())
            }
            Self::LogNotFlushed { expected, actual } => {
                TransferRefusal::LogNotFlushed(expected.to_wire(), actual.to_wire())
            }
        }
    }

    fn from_wire(wire: TransferRefusal) -> Option<Self> {
        Some(match wire {
            TransferRefusal::VoteChanged(expected, actual) => Self::VoteChanged {
                expected: Vote::from_wire(expected)?,
                actual: Vote::from_wire(actual)?,
            },
            TransferRefusal::LogNotFlushed(expected, actual) => Self::LogNotFlushed {
                expected: WireFormat::from_wire(expected)?,
                actual: WireFormat::from_wire(actual)?,
            },
        })
    }
}
