//! An abstract Raft group: what each honest server has applied, and in which term it is.

use itertools::Itertools;
use sealdex_protocol::ServerId;
use sealdex_protocol::message::Witness;

use super::chains::{Chains, PointIndex};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Server {
    pub number: u16,
    pub is_lying: bool,
    pub applied: PointIndex,
    /// What was committed when it restarted.
    expected: PointIndex,
    /// Server `term + 1` is the leader of `term`.
    term: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Servers {
    pub servers: Vec<Server>,
    committed: PointIndex,
    term: u16,
}

impl Server {
    /// A leader that has been replaced may not know it.
    pub fn claims_leadership(&self) -> bool {
        self.number == self.term + 1
    }

    pub fn create_witness(&self, chains: &Chains) -> Witness {
        Witness {
            server: ServerId { number: self.number, incarnation: 0 },
            term: self.term.into(),
            head: chains.points[self.applied].head,
            is_caught_up: self.applied >= self.expected,
            // Naming no leader, as during an election, contradicts the fewest lies.
            ..Witness::default()
        }
    }
}

impl Servers {
    /// The first `liar_count` servers lie.
    pub fn new(server_count: u16, liar_count: u16) -> Self {
        let create_server =
            |number| Server { number, is_lying: number <= liar_count, ..Server::default() };
        Self { servers: (1..=server_count).map(create_server).collect(), committed: 0, term: 0 }
    }

    /// Returns the states after commits, after an election, or after a follower's restart.
    pub fn list_successors(&self, chains: &Chains) -> Vec<Self> {
        let mut successors = Vec::new();
        for numbers in self.servers.iter().map(|server| server.number).powerset() {
            let is_quorum = |point| {
                let voters = chains.list_voters(point);
                2 * voters.iter().filter(|voter| numbers.contains(&voter.number)).count()
                    > voters.len()
            };
            if numbers.contains(&(self.term + 1)) {
                // The quorum that stores a command learns of the commit of the previous one.
                let points = (self.committed..chains.true_count)
                    .filter(|&point| (self.committed + 1..point).all(is_quorum));
                successors.extend(points.map(|committed| Self {
                    committed,
                    ..self.update_servers(&numbers, |server| Server {
                        applied: committed,
                        term: self.term,
                        ..server
                    })
                }));
            }
            if self.term == 0 && numbers.contains(&2) && is_quorum(self.committed) {
                let voted = self.update_servers(&numbers, |server| Server { term: 1, ..server });
                let elected = voted
                    .update_servers(&[2], |server| Server { applied: self.committed, ..server });
                successors.push(Self { term: 1, ..elected });
            }
        }
        let restart_server = |server| Server { applied: 0, expected: self.committed, ..server };
        let followers = self.servers.iter().filter(|server| !server.claims_leadership());
        successors
            .extend(followers.map(|server| self.update_servers(&[server.number], restart_server)));
        successors
    }

    fn update_servers(&self, numbers: &[u16], update: impl Fn(Server) -> Server) -> Self {
        let mut updated = self.clone();
        for server in &mut updated.servers {
            if !server.is_lying && numbers.contains(&server.number) {
                *server = update(*server);
            }
        }
        updated
    }
}
