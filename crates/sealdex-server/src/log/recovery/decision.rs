//! Decides whether a restarted server may take part in the log. No I/O, and no clock.
//!
//! A starting server checks the checksums of its log and snapshot, and asks every server that it
//! knows of for its count. It neither votes, acknowledges, witnesses nor serves files until each
//! has answered or timed out, and it has heard from one of these:
//!
//! | Heard from | It then supports |
//! |---|---|
//! | a leader that a majority confirms without this server | that leader |
//! | every other server, of which a minority may answer that its log is lost | only the longest log among them |
//! | a majority, itself included, and as a witness every gateway that any of their logs registers and no applied state revokes, at least one | only a log with all those heads and applied entries, which one of them must have, in a far higher term than any that it may have forgotten |
//!
//! No timeout replaces these. Until then it still answers with its evidence, and `status` names
//! whom it waits for. `decide_recovery` is this table, and `model_tests` checks the following
//! claim.
//!
//! **Claim.** If only a minority has lost writes, every log that a restarted server supports has
//! every safe command.
//!
//! **Proof.** A command is on a majority, so on one intact server. That settles the first two rows:
//! a confirmed leader has every committed entry, and the longest of all logs does. In the third,
//! the answering majority includes an intact server, and so does every election.
//!
//! 1. If every server had applied the command, that intact server votes for no log without it.
//! 2. Every witness is asked, or is revoked by an entry that the server requires. Use induction
//!    over the order of registrations. A witness's key was committed safely: on every server, so an
//!    answering log has it; or in the head of an earlier witness, which an answering log must
//!    reach; or before any witness existed, so that every witness's head follows it.
//! 3. So a command that a witness has stored precedes a required entry, as does one from before the
//!    first witness.
//! 4. A report counts only if it repeats a random *challenge* of the server's process, so it
//!    follows the server's start. The previous process may still have confirmed a command that the
//!    witness sees after its report. So a witness that has answered a new challenge makes nothing
//!    safe until it has committed a new command, in which that process had no part.
//!
//! A majority that confirms a leader includes a voter of each election that has ended. An election
//! that is still open cannot use a forgotten vote either: before a candidate counts a vote, it asks
//! that voter and all earlier ones whether they are still the processes that granted theirs.
//!
//! A server requires the longest log that answered until it has caught up with it, and asks again
//! every 2 s while it has no leader. It stops requiring a voter's longer log only once all
//! witnesses have reported and that voter has failed: it does not answer, cannot write its log or
//! reaches no majority. It then skips terms too. If only the gateways do not reach it, its peers
//! relay its challenge and their heads, and it transfers leadership after its election.
//!
//! "Every other server" and "a majority" refer to the newest configuration that anyone reports. To
//! learn of it, a restarted server without a leader first listens for 1 s. The leader, and any
//! server without one, announces itself to silent members every 250 ms, and gateways send the
//! members' addresses with their heads. A server whose number is higher than any in the log may
//! send nothing else. A running server that gets such an announcement verifies its log again.
//!
//! | Finding | Result |
//! |---|---|
//! | No peer knows a higher count | The server resumes. |
//! | A peer knows a higher count, the directory is empty, a checksum fails or a file is unreadable | The server rejoins. |
//! | The log lacks the addition of a server, and has continued beyond it: a former majority with old disks has elected its own leader | The server rejoins. |
//! | A leader lacks a change that the server has applied, as `log/applied` records | The server keeps its log and does not follow, until an admin accepts the loss. |
//! | Another incarnation has replaced this one, which is intact and still a voter | The server resumes, and takes its number back. |
//! | The directory belongs to another server or cluster, is in use, or has a valid checksum over data that this release cannot read | The server exits with an error. |
//!
//! To rejoin, the server waits until the leader no longer hears from its number, picks a new
//! *incarnation* and has the leader commit it. Only then does it delete its log. It copies the
//! state as a learner, and one joint-consensus change swaps the new incarnation for the old one.
//! Until then it counts as a failed server. No operator is needed.
//!
//! A write that a power failure interrupted is not corruption: any sectors of the last record may
//! be missing, and entries that conflict with a newer snapshot are discarded.
//!
//! # Limits
//!
//! - The claim counts a minority of each membership that a running server's disk names, and counts
//!   a removed server that runs again as an old disk. So the only founder of a grown cluster is
//!   beyond it. Announcements, heads and deposits still detect such a rollback if one server or
//!   gateway that knows of it is reachable.
//! - A witness's own disk must not be old at the same time as a server's. Each gateway needs its
//!   own bundle.
//! - When an admin accepts a loss of updates that a gateway has seen, the heads get a new
//!   *generation*. Gateways learn it from each other and from deposits, discard their heads and
//!   restart. Servers and gateways ignore the heads of earlier generations.
//! - A sector of the log's last record that is overwritten with zeros looks like an interrupted
//!   write. It then counts as a rollback.
//! - If half of the servers or more have empty, old or corrupt logs at once, the cluster stops and
//!   deletes nothing. Put the original disks back, or restore a backup. Copies of data directories
//!   that were taken at different times are not a backup.
//! - A disk that loses fsynced writes counts as rolled back.
//! - A server that breaks the Raft protocol itself can stop the cluster.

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
