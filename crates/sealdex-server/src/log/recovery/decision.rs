//! Decides whether a restarted server may take part in the log. No I/O, and no clock.
//!
//! `docs/internals/consistency.md` has the proof, and `model_tests` checks it.

use std::collections::{BTreeMap, BTreeSet};

use sealdex_protocol::recovery::RecoveryWait;
use sealdex_protocol::{EntryId, KeyFingerprint};
use serde::{Deserialize, Serialize};

use crate::log::types::{NodeId, has_joint_majority, to_server_id};

/// What one server has stated after the start of the deciding process.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::log) struct ServerEvidence {
    /// The highest write count of the deciding server that this one knows.
    pub write_count: u64,
    pub last_entry: EntryId,
    pub applied_entry: EntryId,
    /// The term that it witnesses, or `None` if its own log is not verified.
    pub witness_term: Option<u64>,
    /// The gateways that its state or any entry of its log registers.
    pub gateways: BTreeSet<KeyFingerprint>,
    /// The gateways that its applied state revokes.
    pub revoked_gateways: BTreeSet<KeyFingerprint>,
    /// The heads of the witnesses that have answered the challenge of the deciding process.
    pub witness_heads: BTreeMap<KeyFingerprint, EntryId>,
}

/// A server that considers itself the leader.
#[derive(Clone, Debug)]
pub(in crate::log) struct LeaderClaim {
    pub term: u64,
    pub voter_sets: Vec<BTreeSet<NodeId>>,
}

/// The input of [`decide_recovery`].
#[derive(Clone, Debug, Default)]
pub(in crate::log) struct Evidence {
    /// The deciding server.
    pub node: NodeId,
    /// The write count on its disk.
    pub write_count: u64,
    /// Of the newest configuration that any of `servers` knows.
    pub voter_sets: Vec<BTreeSet<NodeId>>,
    /// The servers that have answered, and the deciding one.
    pub servers: BTreeMap<NodeId, ServerEvidence>,
    /// A voter whose number has answered, and that is not among `servers`, has lost its log.
    pub answered_numbers: BTreeSet<u16>,
    pub leader: Option<LeaderClaim>,
    /// Whether an admin has stated that those who do not answer are gone.
    pub is_loss_accepted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(in crate::log) enum RecoveryDecision {
    /// The log has lost writes or is not the cluster's, or another incarnation has taken its vote.
    Rejoin,
    /// The leader of `term` has every acknowledged update.
    FollowLeader {
        term: u64,
    },
    /// The longest of the servers' logs has every acknowledged update. So has any log that reaches
    /// `covering_entry`, but to support a shorter one the server must skip terms.
    ResumeWithAllServers {
        covering_entry: Option<EntryId>,
    },
    /// An absent server may know of votes that the log lacks.
    ResumeWithWitnesses {
        covering_entry: EntryId,
    },
    Wait(RecoveryWait),
}

impl RecoveryDecision {
    pub fn get_covering_entry(&self) -> Option<EntryId> {
        match *self {
            Self::ResumeWithAllServers { covering_entry } => covering_entry,
            Self::ResumeWithWitnesses { covering_entry } => Some(covering_entry),
            _ => None,
        }
    }
}

pub(in crate::log) fn decide_recovery(evidence: &Evidence) -> RecoveryDecision {
    if evidence.servers.values().any(|server| server.write_count > evidence.write_count) {
        return RecoveryDecision::Rejoin;
    }
    if let Some(leader) = evidence.leader.as_ref().filter(|leader| evidence.confirms(leader)) {
        return RecoveryDecision::FollowLeader { term: leader.term };
    }
    let servers = evidence.list_absent_servers();
    if !has_joint_majority(&evidence.voter_sets, |node| evidence.servers.contains_key(&node)) {
        return RecoveryDecision::Wait(RecoveryWait::Majority { servers });
    }
    match evidence.find_covering_entry() {
        result if servers.is_empty() => {
            RecoveryDecision::ResumeWithAllServers { covering_entry: result.ok() }
        }
        Ok(covering_entry) => RecoveryDecision::ResumeWithWitnesses { covering_entry },
        Err(wait) => RecoveryDecision::Wait(wait),
    }
}

impl Evidence {
    /// Returns the numbers of the voters that have not answered.
    pub fn list_absent_servers(&self) -> Vec<u16> {
        let absent =
            self.voter_sets.iter().flatten().filter(|node| !self.servers.contains_key(node));
        let numbers = BTreeSet::from_iter(absent.map(|&node| to_server_id(node).number));
        numbers.difference(&self.answered_numbers).copied().collect()
    }

    pub fn find_longest_log(&self) -> EntryId {
        self.servers.values().map(|server| server.last_entry).max().unwrap_or_default()
    }

    /// The read barrier, without the deciding server: it may have lost its vote for a later leader.
    fn confirms(&self, leader: &LeaderClaim) -> bool {
        has_joint_majority(&leader.voter_sets, |node| {
            let term = self.servers.get(&node).and_then(|server| server.witness_term);
            node != self.node && term.is_some_and(|term| term <= leader.term)
        })
    }

    /// Returns an entry at or after every update that was acknowledged on the word of a witness.
    fn find_covering_entry(&self) -> Result<EntryId, RecoveryWait> {
        let servers = self.servers.values();
        let mut gateways = BTreeSet::from_iter(servers.clone().flat_map(|server| &server.gateways));
        gateways.retain(|key| servers.clone().all(|server| !server.revoked_gateways.contains(key)));
        let find_head =
            |key| servers.clone().flat_map(|server| server.witness_heads.get(key)).max();
        let heads = gateways.iter().flat_map(|&key| find_head(key)).copied();
        let longest_log = self.find_longest_log();
        if self.is_loss_accepted {
            return Ok(heads.filter(|&head| head <= longest_log).max().unwrap_or_default());
        }
        // An applied revocation follows everything that its gateway has witnessed.
        let applied_entries = servers.clone().map(|server| server.applied_entry);
        let silent = Vec::from_iter(gateways.iter().filter(|&&key| find_head(key).is_none()));
        let servers = self.list_absent_servers();
        match heads.max() {
            // The entries that are missing may register further gateways.
            Some(head) if head > longest_log => Err(RecoveryWait::MissingEntry { servers }),
            Some(head) if silent.is_empty() => Ok(applied_entries.fold(head, EntryId::max)),
            _ => {
                let gateways = silent.into_iter().map(|&&key| key).collect();
                Err(RecoveryWait::Evidence { servers, gateways })
            }
        }
    }
}
