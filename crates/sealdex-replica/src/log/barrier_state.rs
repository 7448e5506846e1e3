//! The decisions of a barrier, which brings the replica up to date. No I/O.
//!
//! The leader of term T returns its applied commands. At the same time a majority of the servers
//! state that they have voted in no later term. So no later leader existed when the barrier began,
//! and the reply contains every command committed before then. No clock is involved.
//!
//! The same statements carry each server's head. New commands are applied only when a majority has
//! applied them, so the leader alone can neither invent nor withhold one. It follows that a read can
//! do without the leader: if a majority has applied nothing beyond the replica, neither has any gateway.

use std::sync::Arc;

use sealdex_protocol::EntryId;
use sealdex_protocol::KeyFingerprint;
use sealdex_protocol::chain::LogState;
use sealdex_protocol::membership::Membership;
use sealdex_protocol::message::{DigestReply, Witness};

use super::heads::{GatewayHead, PeerHeads};
use super::quorum::{Witnesses, has_majority, supports_leader};
use super::verified_sync::VerifiedSync;

/// What a barrier does next.
#[derive(Debug, PartialEq)]
pub(super) enum Step {
    /// More replies are needed.
    Wait,
    /// A witness has applied a command that the leader committed after its reply.
    RepeatSync,
    /// Too few servers are known to have applied the leader's head, which has `index`.
    RequestDigests { index: u64 },
    /// The leader's reply is confirmed, and ends at `entry` or later.
    Apply { entry: EntryId },
    /// The replica includes every command that was committed before the barrier began.
    Finish,
    /// The servers' chain, which ends at `server_index`, lacks the head of a gateway.
    Diverge { seen_index: u64, server_index: u64 },
}

/// The replies to requests that were all sent after the barrier began.
pub(super) struct BarrierState {
    /// The heads of this gateway and of the others when the barrier began.
    required_heads: Vec<(Option<KeyFingerprint>, GatewayHead)>,
    /// The members after the commands of `sync`.
    pub membership: Arc<Membership>,
    /// The last reply of a leader.
    pub sync: Option<VerifiedSync>,
    witnesses: Witnesses,
    /// The servers that have applied the head of `sync`.
    confirming: Witnesses,
}

impl BarrierState {
    pub fn new(replica: &LogState, own_head: GatewayHead, peer_heads: &PeerHeads) -> Self {
        Self {
            required_heads: peer_heads
                .iter_heads_by_sender()
                .map(|(sender, head)| (Some(sender), head))
                .chain([(None, own_head)])
                .collect(),
            membership: replica.membership.clone(),
            sync: None,
            witnesses: Witnesses::default(),
            confirming: Witnesses::default(),
        }
    }

    pub fn add_sync(&mut self, sync: VerifiedSync, replica: &LogState) {
        self.membership = sync.predict_membership(replica);
        self.witnesses.add_witness(sync.leader);
        self.confirming = self.witnesses.select_by_head(sync.leader.head);
        self.sync = Some(sync);
    }

    pub fn add_witness(&mut self, witness: Witness) {
        if self.sync.as_ref().is_some_and(|sync| sync.leader.head == witness.head) {
            self.confirming.add_witness(witness);
        }
        if !self.is_supporter(witness.server.number) {
            self.witnesses.add_witness(witness);
        }
    }

    /// Adds the reply to a request of [`Step::RequestDigests`], and returns whether it confirms.
    pub fn add_digest(&mut self, reply: DigestReply) -> bool {
        let is_confirming =
            self.sync.as_ref().is_some_and(|sync| reply.digest == Some(sync.leader.head.digest));
        if is_confirming {
            self.confirming.add_witness(reply.witness);
        }
        is_confirming
    }

    /// Whether a new witness of server `number` could help. One that is ahead of the leader's reply
    /// calls for a new sync instead, until the barrier `is_overdue`.
    pub fn needs_witness(&self, number: u16, is_overdue: bool) -> bool {
        let Some(witness) = self.witnesses.get_witness(number) else { return true };
        // A follower is not caught up for a moment after each commit.
        let Some(sync) = &self.sync else { return !witness.is_caught_up };
        !supports_leader(witness, &sync.leader)
            && (is_overdue || witness.head.index <= sync.leader.head.index)
    }

    pub fn has_confirmation(&self, number: u16) -> bool {
        self.confirming.get_witness(number).is_some()
    }

    /// Omits those of the gateways that the verified sync revokes.
    fn iter_required_heads(&self) -> impl Iterator<Item = GatewayHead> {
        let is_revoked = |sender| self.membership.is_gateway_revoked(sender);
        let heads =
            self.required_heads.iter().filter(move |(sender, _)| !sender.is_some_and(is_revoked));
        heads.map(|&(_, head)| head)
    }

    pub fn choose_step(&self, replica: &LogState, peer_heads: &PeerHeads) -> Step {
        let Some(sync @ VerifiedSync { leader, voter_sets, .. }) = &self.sync else {
            return Step::Wait;
        };
        let has_quorum = |predicate: &dyn Fn(&Witness) -> bool| {
            self.witnesses.has_quorum(voter_sets, &self.membership, predicate)
        };
        let is_applied = replica.contains_head(leader.head);
        // The log can grow faster than a whole state is transferred. So that state needs only a
        // confirmed head, and a later sync is the one to be supported.
        if (is_applied || !sync.has_whole_state())
            && !has_quorum(&|witness| supports_leader(witness, leader))
        {
            let is_leader = has_quorum(&|witness| witness.term <= leader.term);
            return if is_leader { Step::RepeatSync } else { Step::Wait };
        }
        let is_conflicting = sync.conflicts_with(replica);
        let missing = self.iter_required_heads().filter(|head| {
            is_conflicting
                || head.seen.index > leader.head.index
                || (is_applied && head.is_missing_from(replica))
        });
        let missing = missing.chain(peer_heads.find_fork(replica));
        if let Some(seen_index) = missing.map(|head| head.seen.index).max() {
            return Step::Diverge { seen_index, server_index: leader.head.index };
        }
        if is_applied {
            return Step::Finish;
        }
        // A gateway has had such a head confirmed before, which matters if disks have filled since.
        let mut known = self.iter_required_heads().chain(peer_heads.iter_heads());
        let known_entry = known.find(|head| head.seen == leader.head).map(|head| head.entry);
        match self.confirming.find_confirmed_entry(voter_sets, &self.membership).or(known_entry) {
            Some(entry) => Step::Apply { entry },
            None => Step::RequestDigests { index: leader.head.index },
        }
    }

    /// Whether the witnesses alone show that `replica` includes every command that a gateway had
    /// applied, and so every acknowledged update, when the barrier began.
    pub fn is_current_without_leader(&self, replica: &LogState, peer_heads: &PeerHeads) -> bool {
        let membership = &replica.membership;
        let is_covered = |witness: &Witness| {
            witness.is_caught_up
                && membership.get_member(witness.server).is_some()
                && replica.contains_head(witness.head)
        };
        // During a change the voters can be replaced without a further command.
        self.sync.is_none()
            && !membership.is_changing()
            && has_majority(membership, |number| {
                self.witnesses.get_witness(number).is_some_and(is_covered)
            })
            && !self.iter_required_heads().any(|head| head.is_missing_from(replica))
            && peer_heads.find_fork(replica).is_none()
    }

    /// Returns the witnesses that have more commands than `replica`.
    pub fn list_witnesses_ahead(&self, replica: &LogState) -> Vec<Witness> {
        self.witnesses
            .iter()
            .filter(|witness| witness.head.index > replica.index)
            .copied()
            .collect()
    }

    /// Like [`Step::Apply`], for the commands that a follower has sent.
    pub fn confirm_follower_sync(
        &self,
        sync: &VerifiedSync,
        replica: &LogState,
    ) -> Option<EntryId> {
        let confirming = self.witnesses.select_by_head(sync.leader.head);
        confirming.find_confirmed_entry(&sync.voter_sets, &sync.predict_membership(replica))
    }

    fn is_supporter(&self, number: u16) -> bool {
        let statements = self.witnesses.get_witness(number).zip(self.sync.as_ref());
        statements.is_some_and(|(witness, sync)| supports_leader(witness, &sync.leader))
    }
}
