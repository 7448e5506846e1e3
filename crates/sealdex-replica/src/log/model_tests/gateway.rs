//! A gateway of the model, which passes replies to the real code without I/O.

use std::sync::Arc;

use parking_lot::RwLock;
use sealdex_protocol::chain::LogState;
use sealdex_protocol::message::{DigestReply, SyncReply, Witness};
use sealdex_protocol::{EntryId, KeyFingerprint};

use super::chains::{Chains, PointIndex};
use super::servers::Server;
use crate::log::barrier_state::{BarrierState, Step};
use crate::log::heads::{GatewayHead, PeerHeads};
use crate::log::verified_sync::VerifiedSync;

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Gateway {
    /// The replica. `None` after a restart.
    pub point: Option<PointIndex>,
    pub head: GatewayHead,
    peer_heads: PeerHeads,
}

/// What the servers send during one barrier.
#[derive(Clone, Debug)]
pub struct Replies {
    /// The servers that answer. Those that lie confirm the sync, or else the gateway's replica.
    pub witnesses: Vec<Server>,
    pub sync: Option<SyncChoice>,
}

#[derive(Clone, Copy, Debug)]
pub struct SyncChoice {
    pub sender: Server,
    pub end: PointIndex,
    pub kind: SyncKind,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SyncKind {
    LeaderCommands,
    LeaderState,
    FollowerCommands,
}

impl Gateway {
    pub fn new(chains: &Chains, author: u64) -> Self {
        let mut head = GatewayHead { author, ..GatewayHead::default() };
        head.record_state(&chains.points[0].state, EntryId::default());
        Self { point: Some(0), ..Self::from_head(head) }
    }

    pub fn from_head(head: GatewayHead) -> Self {
        Self { point: None, head, peer_heads: PeerHeads::default() }
    }

    pub fn receive_head(&mut self, chains: &Chains, sender: usize, head: GatewayHead) {
        self.peer_heads.record_head(
            KeyFingerprint([sender as u8; _]),
            head,
            &self.load_replica(chains),
        );
    }

    /// Returns whether a read may follow.
    pub fn run_barrier(&mut self, chains: &Chains, replies: &Replies) -> bool {
        let replica = RwLock::new(self.load_replica(chains));
        let mut barrier = BarrierState::new(&replica.read(), self.head, &self.peer_heads);
        let claimed_point = replies.sync.map(|sync| sync.end).or(self.point).unwrap_or(0);
        let get_point =
            |server: &Server| if server.is_lying { claimed_point } else { server.applied };
        let create_witness = |server: &Server| Witness {
            head: chains.points[get_point(server)].head,
            ..server.create_witness(chains)
        };
        replies.witnesses.iter().for_each(|server| barrier.add_witness(create_witness(server)));
        if let Some(SyncChoice { sender, end, kind }) = replies.sync {
            let mut leader = create_witness(&sender);
            let mut voters = chains.list_voters(sender.applied);
            if sender.is_lying {
                leader.term = u64::MAX;
                voters = vec![leader.server];
            }
            let after_index = self.point.map(|point| chains.points[point].head.index);
            let changes =
                chains.get_changes(end, after_index.filter(|_| kind != SyncKind::LeaderState));
            let reply = SyncReply { leader, voter_sets: Arc::new(vec![voters]), changes };
            let Ok(mut sync) =
                VerifiedSync::verify_reply(&chains.keys, sender.number, after_index, reply)
            else {
                return false;
            };
            if kind == SyncKind::FollowerCommands {
                let entry = barrier.confirm_follower_sync(&sync, &replica.read());
                entry.map(|entry| self.apply_sync(chains, &replica, &mut sync, entry));
            } else {
                barrier.add_sync(sync, &replica.read());
            }
        }
        let mut has_digests = false;
        loop {
            let step = barrier.choose_step(&replica.read(), &self.peer_heads);
            match step {
                Step::Finish => return true,
                Step::Wait => {
                    return barrier.is_current_without_leader(&replica.read(), &self.peer_heads);
                }
                Step::RequestDigests { index } if !std::mem::replace(&mut has_digests, true) => {
                    for server in &replies.witnesses {
                        let witness = create_witness(server);
                        let digest = match server.is_lying {
                            true => Some(witness.head.digest),
                            false => chains.points[server.applied].state.get_digest(index),
                        };
                        barrier.add_digest(DigestReply { witness, digest, key_id: None });
                    }
                }
                Step::Apply { entry } => {
                    if !self.apply_sync(chains, &replica, barrier.sync.as_mut().unwrap(), entry) {
                        return false;
                    }
                }
                Step::RequestDigests { .. } | Step::RepeatSync | Step::Diverge { .. } => {
                    return false;
                }
            }
        }
    }

    fn apply_sync(
        &mut self,
        chains: &Chains,
        replica: &RwLock<LogState>,
        sync: &mut VerifiedSync,
        entry: EntryId,
    ) -> bool {
        let own_head = self.head;
        let record_state = |state: &LogState| {
            self.point = chains.find_point(state.get_head());
            self.head.record_state(state, entry);
            self.peer_heads.remove_included(state);
        };
        sync.apply_to_replica(replica, || own_head, |_| {}, record_state).is_ok()
    }

    fn load_replica(&self, chains: &Chains) -> LogState {
        self.point.map(|point| chains.points[point].state.clone()).unwrap_or_default()
    }
}
