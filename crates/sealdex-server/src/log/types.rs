//! The types with which openraft is instantiated.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use openraft::type_config::alias;
use sealdex_protocol::chain::HashedProposal;
use sealdex_protocol::command::Rejection;
use sealdex_protocol::{EntryId, ServerAddress, ServerId};
use serde::{Deserialize, Serialize};

openraft::declare_raft_types!(
    /// Standard Raft: the read barrier relies on at most one leader in each term.
    pub(super) Types:
        D = EntryData,
        R = Vec<Result<u64, Rejection>>,
        Node = ServerAddress,
        LeaderId = openraft::impls::leader_id_std::LeaderId<u64, NodeId>,
);

/// A [`ServerId`] as an integer. Each incarnation is a different Raft node.
pub(super) type NodeId = u64;
/// The highest write count that each node has reported.
pub(super) type WriteCounts = BTreeMap<NodeId, u64>;
pub(super) type Metrics = openraft::RaftMetrics<Types>;
pub(super) type Entry = alias::EntryOf<Types>;
pub(super) type LogId = alias::LogIdOf<Types>;
pub(super) type Vote = alias::VoteOf<Types>;
pub(super) type RaftSnapshot = alias::SnapshotOf<Types, Bytes>;
pub(super) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
/// Raft's voters and learners. The leader makes them follow the state's `Membership`.
pub(super) type Configuration = alias::StoredMembershipOf<Types>;

pub(super) fn to_node_id(server: ServerId) -> NodeId {
    u64::from(server.number) << 32 | u64::from(server.incarnation)
}

pub(super) fn to_server_id(node: NodeId) -> ServerId {
    ServerId { number: (node >> 32) as u16, incarnation: node as u32 }
}

/// Returns the lowest ID for an empty log.
pub(super) fn to_entry_id(log_id: Option<LogId>) -> EntryId {
    log_id.map_or_else(EntryId::default, |id| EntryId { term: id.leader_id.term, index: id.index })
}

pub(super) fn list_addresses(configuration: &Configuration) -> Vec<ServerAddress> {
    configuration.nodes().map(|(_, address)| address.clone()).collect()
}

/// Whether more than half of `voters` satisfy `predicate`.
pub(super) fn has_majority(voters: &BTreeSet<NodeId>, predicate: impl Fn(NodeId) -> bool) -> bool {
    2 * voters.iter().filter(|&&voter| predicate(voter)).count() > voters.len()
}

/// Whether a majority of each voter set of `configuration` satisfies `predicate`.
pub(super) fn has_quorum(
    configuration: &Configuration,
    predicate: impl Fn(NodeId) -> bool,
) -> bool {
    has_joint_majority(configuration.get_joint_config(), predicate)
}

pub(super) fn has_joint_majority(
    voter_sets: &[BTreeSet<NodeId>],
    predicate: impl Fn(NodeId) -> bool,
) -> bool {
    !voter_sets.is_empty() && voter_sets.iter().all(|voters| has_majority(voters, &predicate))
}

/// The application data of one Raft entry.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct EntryData {
    pub proposals: Arc<[HashedProposal]>,
    /// The leader's evidence, which becomes durable on every server this way.
    pub write_counts: WriteCounts,
}

// openraft logs entries, so neither format may print a command.
impl fmt::Display for EntryData {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} proposals", self.proposals.len())
    }
}

impl fmt::Debug for EntryData {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
