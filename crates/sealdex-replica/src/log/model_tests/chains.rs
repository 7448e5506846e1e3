//! The true chain of a scenario, and the branches that lying servers can build from it.

use sealdex_protocol::chain::{ChainHead, CheckpointedLog, Digest, HashedProposal, LogState};
use sealdex_protocol::command::{Command, MembershipCommand};
use sealdex_protocol::membership::MemberState;
use sealdex_protocol::message::Changes;
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::{ServerAddress, ServerId};
use sealdex_scheme::keys::MasterKey;

use crate::keyring::Keyring;
use crate::log_key::LogKey;

/// An index into [`Chains::points`]. The true chain comes first, in order, from its adoption.
pub type PointIndex = usize;

pub struct Point {
    parent: PointIndex,
    proposals: Vec<HashedProposal>,
    pub head: ChainHead,
    /// The state after the valid commands.
    pub state: LogState,
}

pub struct Chains {
    pub keys: Keyring,
    pub key: LogKey,
    founded: LogState,
    pub points: Vec<Point>,
    pub true_count: usize,
}

pub fn create_address(number: u16) -> ServerAddress {
    ServerAddress { number, address: String::new() }
}

impl Chains {
    /// Builds the true chain of `commands` on three founders. Gateway 0 is the author.
    pub fn new(commands: Vec<Command>) -> Self {
        let keys =
            Keyring::new(&MasterKey::from_bytes([1; 32]), sealdex_protocol::ClusterId([0; 16]), 0);
        let key = keys.installed[0].log_key.clone();
        let founded = LogState::from(ClusterState::new(&[1, 2, 3].map(create_address)));
        let adoption = key.create_checkpoint(&founded);
        let mut state = founded.clone();
        state.append_proposal(&adoption).unwrap();
        let root = Point { parent: 0, proposals: vec![adoption], head: state.get_head(), state };
        let mut chains =
            Self { keys, key, founded, points: vec![root], true_count: commands.len() + 1 };
        for (parent, command) in commands.into_iter().enumerate() {
            chains.add_point(
                parent,
                chains.authenticate_command(command, chains.points[parent].head),
            );
        }
        chains.add_branches();
        chains
    }

    fn add_branches(&mut self) {
        let liveness = Command::Membership(MembershipCommand::SetLiveness { down: Vec::new() });
        let fork = self.add_point(0, Proposal::new(liveness.clone(), 0).into());
        // A longer fork, with the checkpoint of a client that is cut off.
        let longer = self.add_point(fork, Proposal::new(liveness, 0).into());
        let mut other_key = self.key.clone();
        other_key.author = u64::MAX;
        self.add_point(longer, other_key.create_checkpoint(&self.points[longer].state));
        // Removals of the honest servers: untagged, or tagged for a head that the chain lacks.
        let expired_head = ChainHead { index: 1, digest: Digest([9; 32]) };
        for is_tagged in [true, false] {
            [2, 3].into_iter().fold(fork, |parent, number| {
                let removal = Command::Membership(MembershipCommand::RemoveServer(number));
                let proposal = match is_tagged {
                    true => self.authenticate_command(removal, expired_head),
                    false => Proposal::new(removal, 0).into(),
                };
                self.add_point(parent, proposal)
            });
        }
    }

    fn authenticate_command(&self, command: Command, seen: ChainHead) -> HashedProposal {
        self.key.authenticate_proposal(&Proposal::new(command, 0).into(), seen)
    }

    fn add_point(&mut self, parent: PointIndex, proposal: HashedProposal) -> PointIndex {
        let previous = &self.points[parent];
        let hashed = proposal.clone();
        let mut state = previous.state.clone();
        if self.key.is_authentic(&hashed) {
            _ = state.append_proposal(&hashed);
        }
        let proposals = [&previous.proposals[..], &[proposal]].concat();
        self.points.push(Point {
            parent,
            proposals,
            head: hashed.extend_chain(previous.head),
            state,
        });
        self.points.len() - 1
    }

    pub fn find_point(&self, head: ChainHead) -> Option<PointIndex> {
        self.points.iter().position(|point| point.head == head)
    }

    pub fn includes_point(&self, end: PointIndex, point: PointIndex) -> bool {
        end == point || (end > 0 && self.includes_point(self.points[end].parent, point))
    }

    /// Returns Raft's voters at `point` of the true chain.
    pub fn list_voters(&self, point: PointIndex) -> Vec<ServerId> {
        let members = self.points[point].state.membership.members.iter();
        members
            .filter(|member| member.state != MemberState::Learner)
            .map(|member| member.id)
            .collect()
    }

    /// Returns the commands from `after_index` to `end`, or for `None` the whole state.
    pub fn get_changes(&self, end: PointIndex, after_index: Option<u64>) -> Changes {
        let Point { proposals, state, head, .. } = &self.points[end];
        let find_ancestor = |index| {
            let mut points = self.points.iter().enumerate();
            let found = points.find(|(other, point)| {
                point.head.index == index && self.includes_point(end, *other)
            });
            found.map(|(_, point)| point)
        };
        let index = after_index.unwrap_or(state.get_checkpoint().unwrap().index).min(head.index);
        let proposals = proposals[index as usize..].to_vec();
        if after_index.is_some() {
            return Changes::Commands {
                previous: find_ancestor(index).unwrap().head.digest,
                proposals,
            };
        }
        let base = find_ancestor(index).map_or(&self.founded, |point| &point.state).clone();
        Changes::State(Box::new(CheckpointedLog { base, proposals }))
    }
}
