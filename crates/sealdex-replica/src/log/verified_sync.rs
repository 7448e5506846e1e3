//! Checks a leader's reply to a sync, and applies it to the replica. No I/O.

use std::sync::Arc;

use parking_lot::RwLock;
use sealdex_protocol::ServerId;
use sealdex_protocol::chain::{ChainHead, CheckpointedLog, Digest, HashedProposal, LogState};
use sealdex_protocol::command::{Command, Rejection};
use sealdex_protocol::membership::Membership;
use sealdex_protocol::message::{Changes, SyncReply, Witness};
use sealdex_protocol::state::KeyRotation;

use super::heads::GatewayHead;
use crate::keyring::Keyring;

/// What no honest server sends from an honest log.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Violation {
    #[error("its reply to a sync is malformed")]
    MalformedReply,
    #[error("its commands do not lead to its digest at index {index}")]
    BrokenChain { index: u64 },
    #[error("its state at index {index} has no authentic checkpoint")]
    NoCheckpoint { index: u64 },
    #[error("its state at index {index} differs from the checkpoint")]
    AlteredState { index: u64 },
    #[error("its log has a command that no gateway created at index {}", head.index)]
    Forged { head: ChainHead },
    #[error("its log repeats the command of index {original_index} at index {}", head.index)]
    Replayed { head: ChainHead, original_index: u64 },
    #[error("its log has an invalid command at index {}: {rejection}", head.index)]
    Invalid { head: ChainHead, rejection: Rejection },
    #[error("it reported a commit at index {index} that is not in the log")]
    FalseCommit { index: u64 },
    #[error("a majority of the servers contradicts its log at index {index} or its leadership")]
    Contradicted { index: u64 },
    /// The one exception: this is no fault of the server.
    #[error("its log needs a master key that is not installed")]
    MissingKey,
}

impl Violation {
    /// Returns the head after the command that no gateway will ever apply, if there is one.
    pub fn get_invalid_head(&self) -> Option<ChainHead> {
        match *self {
            Self::Forged { head } | Self::Replayed { head, .. } | Self::Invalid { head, .. } => {
                Some(head)
            }
            _ => None,
        }
    }
}

/// Why a confirmed reply was not applied to its end.
#[derive(Debug)]
pub enum Refusal {
    /// Its chain lacks what the client has seen.
    Diverged,
    Violation(Violation),
}

/// A reply whose chain is consistent and whose state, if any, matches a gateway's checkpoint.
pub struct VerifiedSync {
    pub leader: Witness,
    pub voter_sets: Arc<Vec<Vec<ServerId>>>,
    /// The head that precedes `proposals`.
    start: ChainHead,
    /// The state at `start`, if the reply had a whole state.
    base: Option<Box<LogState>>,
    /// The commands up to the first one that is not authentic.
    proposals: Vec<HashedProposal>,
    /// For each of `proposals`, the ID of a key under which it is authentic.
    signers: Vec<Digest>,
    forgery: Option<Violation>,
    /// The indexes before the end whose states need a key that is not installed.
    keyless_indexes: Vec<u64>,
}

impl VerifiedSync {
    /// Checks the `reply` of server `number` to a sync after `after_index`. Blocks for a whole state.
    pub fn verify_reply(
        keys: &Keyring,
        number: u16,
        after_index: Option<u64>,
        reply: SyncReply,
    ) -> Result<Self, Violation> {
        Self::verify_hashed_reply(keys, number, after_index, reply, None)
    }

    /// Like [`Self::verify_reply`]. `state_hash` is set if this process has hashed the state in `reply`.
    pub(super) fn verify_hashed_reply(
        keys: &Keyring,
        number: u16,
        after_index: Option<u64>,
        reply: SyncReply,
        state_hash: Option<Digest>,
    ) -> Result<Self, Violation> {
        let SyncReply { leader, voter_sets, changes } = reply;
        if leader.server.number != number {
            return Err(Violation::MalformedReply);
        }
        let (start, base, mut proposals) = match changes {
            Changes::Commands { previous, proposals } => {
                let index = after_index.ok_or(Violation::MalformedReply)?.min(leader.head.index);
                (ChainHead { index, digest: previous }, None, proposals)
            }
            Changes::State(log) => {
                let CheckpointedLog { base, proposals } = *log;
                (base.get_head(), Some(Box::new(base)), proposals)
            }
            Changes::Chunked { .. } => return Err(Violation::MalformedReply),
        };
        if let Some(base) = &base {
            check_checkpoint(keys, base, state_hash, &proposals)?;
            if after_index >= Some(base.index) {
                return Err(Violation::MalformedReply);
            }
        }
        let mut head = start;
        let mut forgery = None;
        let mut signers = Vec::with_capacity(proposals.len());
        proposals.retain(|hashed| {
            head = hashed.extend_chain(head);
            if forgery.is_none() {
                let signer = keys.find_signer(hashed);
                signers.extend(signer);
                forgery = signer.is_none().then_some(Violation::Forged { head });
            }
            forgery.is_none()
        });
        if head != leader.head {
            return Err(Violation::BrokenChain { index: leader.head.index });
        }
        let keyless_indexes = list_keyless_indexes(keys, start.index, base.as_deref(), &proposals);
        // The commands after such a rotation would otherwise pass for forgeries, and be removed.
        if keyless_indexes.last() == Some(&(start.index + proposals.len() as u64)) {
            return Err(Violation::MissingKey);
        }
        Ok(Self { leader, voter_sets, start, base, proposals, signers, forgery, keyless_indexes })
    }

    pub fn get_forgery(&self) -> Option<&Violation> {
        self.forgery.as_ref()
    }

    pub fn has_whole_state(&self) -> bool {
        self.base.is_some()
    }

    /// Whether the reply's chain and that of `replica` differ at an index that both have.
    pub fn conflicts_with(&self, replica: &LogState) -> bool {
        let heads = [self.start, self.leader.head];
        heads.iter().any(|&head| head.index <= replica.index && replica.lacks_head(head))
    }

    /// Returns the members that `replica` will have after the reply is applied.
    pub fn predict_membership(&self, replica: &LogState) -> Arc<Membership> {
        let state = self.base.as_deref().unwrap_or(replica);
        let missing = self.list_missing(state).iter().map(HashedProposal::get_proposal);
        if !missing.clone().any(|proposal| matches!(*proposal.command, Command::Membership(_))) {
            return state.membership.clone();
        }
        // The result defines the quorum, so it must pass every check of the replica's own commands.
        let mut copy = state.clone();
        _ = self.apply_commands(&mut copy);
        copy.membership.clone()
    }

    /// Returns the state at the end of a reply that has a whole state.
    pub fn predict_whole_state(&self) -> Option<Box<LogState>> {
        let mut state = self.base.clone()?;
        _ = self.apply_commands(&mut state);
        Some(state)
    }

    /// Applies the reply, whose head a quorum has confirmed, to the `replica` of a client that has seen
    /// `own_head`. Calls `observe_state` after each change of `replica`, and `record_state` before any
    /// reader sees the result.
    pub fn apply_to_replica(
        &mut self,
        replica: &RwLock<LogState>,
        own_head: impl FnOnce() -> GatewayHead,
        observe_state: impl Fn(&LogState),
        record_state: impl FnOnce(&LogState),
    ) -> Result<(), Refusal> {
        let base = self.take_base(&replica.read());
        // Whoever has a replaced key could vouch for any such state.
        if base.as_ref().is_some_and(|base| base.get_key_epoch() < replica.read().get_key_epoch()) {
            return Err(Refusal::Diverged);
        }
        if !self.keyless_indexes.is_empty() {
            // An invalid command must not leave the replica in a state that it cannot decrypt.
            let mut copy = base.clone().unwrap_or_else(|| Box::new(replica.read().clone()));
            if let Err(violation) = self.apply_commands(&mut copy)
                && self.keyless_indexes.contains(&copy.index)
            {
                return Err(Refusal::Violation(violation));
            }
        }
        // Declared before the lock, so that the previous state is freed after its release.
        let mut replacement = base.map(|mut base| (self.apply_commands(&mut base), base));
        let mut state = replica.write();
        let result = match &mut replacement {
            Some((result, newer)) if !state.contains_head(newer.get_head()) => {
                if !may_replace(&state, own_head(), newer) {
                    return Err(Refusal::Diverged);
                }
                std::mem::swap(&mut *state, newer);
                observe_state(&state);
                result.clone()
            }
            _ if state.get_adoption().is_some() && self.is_on_chain(&state) => {
                self.apply_and_observe(&mut state, observe_state)
            }
            _ => return Err(Refusal::Diverged),
        };
        record_state(&state);
        result.map_err(Refusal::Violation)
    }

    /// Removes and returns the reply's state, unless its commands alone can update `replica`.
    pub fn take_base(&mut self, replica: &LogState) -> Option<Box<LogState>> {
        self.base.take_if(|base| replica.get_checkpoint().is_none() || replica.index < base.index)
    }

    /// Applies the commands that `state` lacks, up to the first invalid one. `state` must contain
    /// the start of the reply's chain, and not have left that chain.
    pub fn apply_commands(&self, state: &mut LogState) -> Result<(), Violation> {
        self.apply_and_observe(state, |_| {})
    }

    fn apply_and_observe(
        &self,
        state: &mut LogState,
        observe_state: impl Fn(&LogState),
    ) -> Result<(), Violation> {
        let missing = self.list_missing(state);
        let signers = &self.signers[self.signers.len() - missing.len()..];
        for (hashed, signer) in missing.iter().zip(signers) {
            let previous = state.get_head();
            let get_head = || hashed.extend_chain(previous);
            if hashed.get_proposal().get_authenticator().is_some()
                && state.get_key_id().is_some_and(|key_id| key_id != *signer)
            {
                return Err(Violation::Forged { head: get_head() });
            }
            let describe_rejection = |rejection| Violation::Invalid { head: get_head(), rejection };
            let earlier_index =
                state.find_index(hashed.get_proposal()).map_err(describe_rejection)?;
            if let Some(original_index) = earlier_index {
                return Err(Violation::Replayed { head: get_head(), original_index });
            }
            state.append_proposal(hashed).map_err(describe_rejection)?;
            observe_state(state);
        }
        self.forgery.clone().map_or(Ok(()), Err)
    }

    /// Whether the head of `state` is a point of the reply's chain, or follows its end.
    pub fn is_on_chain(&self, state: &LogState) -> bool {
        let applied = &self.proposals[..self.proposals.len() - self.list_missing(state).len()];
        state.contains_head(self.leader.head)
            || applied.iter().fold(self.start, |head, hashed| hashed.extend_chain(head))
                == state.get_head()
    }

    fn list_missing(&self, state: &LogState) -> &[HashedProposal] {
        let applied_count = state.index.saturating_sub(self.start.index) as usize;
        self.proposals.get(applied_count..).unwrap_or_default()
    }
}

/// Whether the whole state `newer` can descend from everything that a client has seen, in this
/// process or before a restart.
fn may_replace(replica: &LogState, own_head: GatewayHead, newer: &LogState) -> bool {
    newer.get_adoption().is_some()
        && !own_head.is_missing_from(newer)
        && newer.catalog.version >= replica.catalog.version
        && replica.settings.iter().all(|(name, old)| newer.get_setting_version(name) >= old.version)
}

/// Returns the indexes of those states that need a key which `keys` lack, from the one at
/// `start_index`, which is `base` if that is given, to the one after the authentic `proposals`.
fn list_keyless_indexes(
    keys: &Keyring,
    start_index: u64,
    base: Option<&LogState>,
    proposals: &[HashedProposal],
) -> Vec<u64> {
    let mut rotation = base.and_then(|base| base.get_key_rotation());
    let mut is_keyless = rotation.as_ref().is_some_and(|rotation| !keys.has_keys_for(rotation));
    let mut indexes = Vec::from_iter(is_keyless.then_some(start_index));
    for (index, hashed) in (start_index + 1..).zip(proposals) {
        let changed = match (&*hashed.get_proposal().command, &mut rotation) {
            (Command::RotateKey(epoch), rotation) => {
                let epoch = epoch.clone();
                Some(rotation.insert(KeyRotation { epoch, start_index: 0, is_finished: false }))
            }
            (Command::FinishKeyRotation(_), Some(rotation)) => {
                rotation.is_finished = true;
                Some(rotation)
            }
            _ => None,
        };
        is_keyless = changed.map_or(is_keyless, |rotation| !keys.has_keys_for(rotation));
        indexes.extend(is_keyless.then_some(index));
    }
    indexes
}

fn check_checkpoint(
    keys: &Keyring,
    base: &LogState,
    state_hash: Option<Digest>,
    proposals: &[HashedProposal],
) -> Result<(), Violation> {
    let index = base.index;
    // Servers can get a state of their own adopted, which must not continue with the true adoption.
    let max_count = if base.get_checkpoint().is_none() { 1 } else { usize::MAX };
    let checkpoints = proposals
        .iter()
        .filter(|hashed| matches!(*hashed.get_proposal().command, Command::Checkpoint(_)));
    let checkpoint =
        checkpoints.take(max_count).find_map(|hashed| match &*hashed.get_proposal().command {
            Command::Checkpoint(found)
                if found.index == index
                    && keys.find_signer(hashed)
                        == Some(base.get_key_id().unwrap_or(found.key_id)) =>
            {
                Some(found)
            }
            _ => None,
        });
    if checkpoint.ok_or(Violation::NoCheckpoint { index })?.state_hash
        != state_hash.unwrap_or_else(|| base.compute_hash())
    {
        return Err(Violation::AlteredState { index });
    }
    Ok(())
}
