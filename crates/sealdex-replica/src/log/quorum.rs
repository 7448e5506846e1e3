//! Decides whether enough servers agree with a leader. No I/O.

use foldhash::HashMap;
use sealdex_protocol::chain::ChainHead;
use sealdex_protocol::membership::{MemberState, Membership};
use sealdex_protocol::message::Witness;
use sealdex_protocol::{EntryId, ServerId};

/// The statements of servers, by the number in the sender's certificate.
#[derive(Default)]
pub(super) struct Witnesses(HashMap<u16, Witness>);

impl Witnesses {
    pub fn add_witness(&mut self, witness: Witness) {
        self.0.insert(witness.server.number, witness);
    }

    pub fn get_witness(&self, number: u16) -> Option<&Witness> {
        self.0.get(&number)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Witness> {
        self.0.values()
    }

    /// Returns the witnesses whose chain ends at `head`.
    pub fn select_by_head(&self, head: ChainHead) -> Self {
        let selected = self.iter().filter(|witness| witness.head == head);
        Self(selected.map(|&witness| (witness.server.number, witness)).collect())
    }

    /// If the witnesses are a quorum, returns an entry that all have applied. One honest witness bounds it.
    pub fn find_confirmed_entry(
        &self,
        voter_sets: &[Vec<ServerId>],
        membership: &Membership,
    ) -> Option<EntryId> {
        let entry = self.iter().map(|witness| witness.entry).min();
        entry.filter(|_| self.has_quorum(voter_sets, membership, |_| true))
    }

    /// Whether the witnesses that satisfy `predicate` are a quorum.
    ///
    /// A majority of each of Raft's `voter_sets` overlaps every election. Only the leader vouches for
    /// those sets, so a majority of the verified `membership` must agree too.
    pub fn has_quorum(
        &self,
        voter_sets: &[Vec<ServerId>],
        membership: &Membership,
        predicate: impl Fn(&Witness) -> bool,
    ) -> bool {
        let find_witness = |number| self.get_witness(number).filter(|witness| predicate(witness));
        let agrees = |voter: &&ServerId| {
            find_witness(voter.number).is_some_and(|witness| witness.server == **voter)
        };
        !voter_sets.is_empty()
            && voter_sets.iter().all(|set| {
                self.0.len() > set.len() / 2 && set.iter().filter(agrees).count() > set.len() / 2
            })
            && has_majority(membership, |number| find_witness(number).is_some())
    }
}

/// Whether the server numbers that satisfy `predicate` include an honest one: they are a majority
/// of the members before a pending change, after it, or of both together.
pub(super) fn has_majority(membership: &Membership, predicate: impl Fn(u16) -> bool) -> bool {
    let sets: [fn(MemberState) -> bool; 3] =
        [MemberState::is_current, MemberState::is_target, |state| state != MemberState::Learner];
    sets.into_iter().any(|in_set| {
        let members = membership.members.iter().filter(|member| in_set(member.state));
        2 * members.clone().filter(|member| predicate(member.id.number)).count() > members.count()
    })
}

/// Whether `witness` knows of no other leader and of no later command than `leader` does.
pub(super) fn supports_leader(witness: &Witness, leader: &Witness) -> bool {
    witness.term <= leader.term
        && witness.head.index <= leader.head.index
        && witness.leader.is_none_or(|number| number == leader.server.number)
}

#[cfg(test)]
mod tests {
    use sealdex_protocol::ServerAddress;
    use sealdex_protocol::state::ClusterState;

    use super::*;

    fn create_witness(number: u16, incarnation: u32, term: u64) -> Witness {
        Witness { server: ServerId { number, incarnation }, term, ..Witness::default() }
    }

    #[test]
    fn term_needs_a_majority_of_the_members_and_of_each_voter_set_with_no_later_term() {
        let founders = [0, 1, 2].map(|number| ServerAddress { number, address: String::new() });
        let membership = ClusterState::new(&founders).membership;
        let server = |number| ServerId { number, incarnation: 0 };
        let joint: [Vec<_>; 2] = [[0, 1, 2].map(server).into(), [2, 3, 4].map(server).into()];
        let leader = create_witness(0, 0, 5);
        let is_confirmed = |witnesses: &Witnesses, voter_sets: &[Vec<ServerId>]| {
            witnesses.has_quorum(voter_sets, &membership, |other| supports_leader(other, &leader))
        };
        let mut witnesses = Witnesses::default();
        witnesses.add_witness(leader);
        assert!(!is_confirmed(&witnesses, &[vec![server(0)]]));
        witnesses.add_witness(create_witness(1, 0, 6));
        witnesses.add_witness(create_witness(2, 1, 5));
        assert!(!is_confirmed(&witnesses, &joint[..1]));
        witnesses.add_witness(create_witness(2, 0, 4));
        assert!(is_confirmed(&witnesses, &joint[..1]));
        assert!(!is_confirmed(&witnesses, &joint));
        witnesses.add_witness(create_witness(4, 0, 5));
        assert!(is_confirmed(&witnesses, &joint));
    }
}
