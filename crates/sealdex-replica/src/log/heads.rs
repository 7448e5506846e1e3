//! The points of the log that gateways have seen, and whether a chain includes them. No I/O.

use std::collections::BTreeMap;

use sealdex_protocol::chain::{ChainHead, Digest, LogState};
use sealdex_protocol::{EntryId, KeyFingerprint};
use serde::{Deserialize, Serialize};

/// The latest point of the log that a gateway has seen. A majority of the servers has confirmed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GatewayHead {
    /// The highest committed entry.
    pub entry: EntryId,
    /// The end of the verified chain.
    pub seen: ChainHead,
    /// The adoption from which that chain descends. `None` until the gateway has seen a state.
    pub adoption: Option<Digest>,
    /// Marks the gateway's commands in the chain. It changes when the gateway loses its disk.
    pub author: u64,
    /// The head after the last of those.
    pub last_command: ChainHead,
}

impl Default for GatewayHead {
    fn default() -> Self {
        Self {
            entry: EntryId::default(),
            seen: ChainHead::default(),
            adoption: None,
            author: rand::random(),
            last_command: ChainHead::default(),
        }
    }
}

impl GatewayHead {
    /// Records that `entry` is committed, and that the replica has reached `state`.
    pub fn record_state(&mut self, state: &LogState, entry: EntryId) {
        self.seen = state.get_head();
        self.adoption = state.get_adoption();
        self.last_command = state.get_last_command(self.author).unwrap_or(self.last_command);
        self.entry = self.entry.max(entry);
    }

    /// Whether the chain of `state` ends before this head or differs from it.
    pub fn is_missing_from(&self, state: &LogState) -> bool {
        self.adoption.is_some_and(|adoption| state.get_adoption() != Some(adoption))
            || state.lacks_head(self.seen)
            || state.lacks_command(self.author, self.last_command)
    }
}

/// The heads that other gateways have reported, and that the replica does not include.
///
/// A head replaces only an earlier one of the same gateway and disk, which it extends. Any other
/// may be on a different chain, whatever its index.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct PeerHeads(BTreeMap<(KeyFingerprint, u64), GatewayHead>);

impl PeerHeads {
    pub fn record_head(&mut self, sender: KeyFingerprint, head: GatewayHead, replica: &LogState) {
        if is_required(sender, &head, replica) {
            let known = self.0.entry((sender, head.author)).or_insert(head);
            *known = std::cmp::max_by_key(head, *known, |head| head.seen.index);
        }
    }

    /// Call this after each change of `replica`.
    pub fn remove_included(&mut self, replica: &LogState) {
        self.0.retain(|&(sender, _), head| is_required(sender, head, replica));
    }

    pub fn iter_heads(&self) -> impl Iterator<Item = GatewayHead> {
        self.0.values().copied()
    }

    pub fn iter_heads_by_sender(&self) -> impl Iterator<Item = (KeyFingerprint, GatewayHead)> {
        self.0.iter().map(|(&(sender, _), &head)| (sender, head))
    }

    /// Returns a head that no continuation of `replica` can include.
    pub fn find_fork(&self, replica: &LogState) -> Option<GatewayHead> {
        let adoption = Some(replica.get_adoption()?);
        self.iter_heads().find(|head| head.adoption != adoption || head.seen.index <= replica.index)
    }
}

/// Whether `replica` lacks the `head` of `sender`, and has to reach it.
///
/// A chain that revokes a gateway includes all that this gateway has acknowledged on it. What else it
/// reports is an update whose loss an admin has accepted, or a lie.
fn is_required(sender: KeyFingerprint, head: &GatewayHead, replica: &LogState) -> bool {
    head.is_missing_from(replica) && !replica.membership.is_gateway_revoked(sender)
}

/// A deposit beside which no file may be deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MissingDeposit {
    /// A gateway has seen `seen_index`, which the replica lacks. That proves a rollback.
    Authentic { seen_index: u64 },
    /// It may follow a rotation that the replica lacks, but any server can forge it.
    UnknownEpoch,
}
