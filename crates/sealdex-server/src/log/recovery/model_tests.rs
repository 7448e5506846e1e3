//! Checks on every sequence of events, up to a length, that no old disk undoes an acknowledged update.
//!
//! Three servers run [`decide_recovery`] beside an abstract Raft, with two gateways and a client
//! without a head. The first server can lose any suffix of its log and its vote, and no write count
//! shows that. Any message can be lost, and a commit's confirmation can be delayed. Terms are
//! unique, as skipping them makes them. A failure prints a shortest sequence.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashSet;
use sealdex_protocol::recovery::RecoveryWait;
use sealdex_protocol::{EntryId, KeyFingerprint};

use super::decision::{Evidence, LeaderClaim, RecoveryDecision, ServerEvidence, decide_recovery};

const SERVER_COUNT: usize = 3;
const GATEWAY_COUNT: usize = 2;
const MAX_EVENT_COUNT: usize = 6;
const MAX_LOG_LENGTH: usize = 2 * GATEWAY_COUNT + MAX_EVENT_COUNT;

/// A departure from the protocol, which the checker must notice.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    /// The server resumes with the gateways that have reported, as after a timeout.
    SilentGatewayIsIgnored,
    ClientAcknowledgesOnMajority,
    GatewayRegistersInOneStep,
    EmptiedGatewayStaysWitness,
    DelayedConfirmationCounts,
    ShorterLogKeepsTerm,
}

/// Each of these counts as an update too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Command {
    #[default]
    Update,
    Register(u8),
    BecomeWitness(u8),
}

/// Terms and commands. The entries from `length` on have the default value.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Log {
    entries: [(u8, Command); MAX_LOG_LENGTH],
    length: u8,
}

impl FromIterator<(u8, Command)> for Log {
    fn from_iter<T: IntoIterator<Item = (u8, Command)>>(entries: T) -> Self {
        let mut log = Self::default();
        entries.into_iter().for_each(|entry| log.push_entry(entry));
        log
    }
}

impl Log {
    fn get_entries(&self) -> &[(u8, Command)] {
        &self.entries[..self.length.into()]
    }

    fn push_entry(&mut self, entry: (u8, Command)) {
        self.entries[usize::from(self.length)] = entry;
        self.length += 1;
    }

    fn get_last_entry(&self) -> EntryId {
        let term = self.get_entries().last().map_or(0, |entry| entry.0.into());
        EntryId { term, index: self.length.into() }
    }

    fn includes(&self, prefix: &Self) -> bool {
        self.get_entries().starts_with(prefix.get_entries())
    }

    fn has_command(&self, command: Command) -> bool {
        self.get_entries().iter().any(|entry| entry.1 == command)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Server {
    log: Log,
    term: u8,
    is_verified: bool,
    is_leader: bool,
    required_entry: EntryId,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Gateway {
    head: Log,
    is_witness: bool,
    /// It has answered a challenge, and has committed no command since.
    is_challenged: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    servers: [Server; SERVER_COUNT],
    gateways: [Gateway; GATEWAY_COUNT],
    highest_term: u8,
    /// The log that a majority has confirmed last.
    committed: Log,
    acknowledged: Log,
}

/// A set of servers or gateways is a bit mask.
#[derive(Clone, Copy, Debug)]
enum Event {
    Elect {
        candidate: usize,
        voter: usize,
    },
    /// Commits if there are `followers`. The `proposer` then learns of it at once.
    Append {
        leader: usize,
        followers: u8,
        command: Command,
        proposer: Option<usize>,
    },
    /// The gateway receives the last confirmation, however old that is.
    Confirm {
        gateway: usize,
    },
    RestartIntactServers,
    RestoreDisk {
        length: usize,
    },
    /// The `gateways` report, and the server decides.
    Verify {
        server: usize,
        peers: u8,
        gateways: u8,
    },
    EraseGateway {
        gateway: usize,
    },
}

fn list_members(mask: u8) -> impl Iterator<Item = usize> + Clone {
    (0..SERVER_COUNT).filter(move |server| mask >> server & 1 == 1)
}

fn create_key(gateway: usize) -> KeyFingerprint {
    KeyFingerprint([gateway as u8; 16])
}

fn list_events() -> Vec<Event> {
    let mut events =
        Vec::from_iter((0..=MAX_LOG_LENGTH).map(|length| Event::RestoreDisk { length }));
    for gateway in 0..GATEWAY_COUNT {
        events.extend([Event::Confirm { gateway }, Event::EraseGateway { gateway }]);
    }
    events.push(Event::RestartIntactServers);
    for server in 0..SERVER_COUNT {
        let voters = (0..SERVER_COUNT).filter(|&voter| voter != server);
        events.extend(voters.map(|voter| Event::Elect { candidate: server, voter }));
        for peers in (0..1 << SERVER_COUNT).filter(|mask| mask >> server & 1 == 0) {
            events.extend((0..1 << GATEWAY_COUNT).map(|gateways| Event::Verify {
                server,
                peers,
                gateways,
            }));
            let mut append = |command, proposer| {
                events.push(Event::Append { leader: server, followers: peers, command, proposer })
            };
            append(Command::Update, None);
            for gateway in 0..GATEWAY_COUNT {
                let index = gateway as u8;
                [Command::Update, Command::Register(index), Command::BecomeWitness(index)]
                    .into_iter()
                    .for_each(|command| append(command, Some(gateway)));
            }
        }
    }
    events
}

impl State {
    /// Server 1 leads, and the first `witness_count` gateways are witnesses.
    fn new(witness_count: usize) -> Self {
        let commands = (0..witness_count as u8)
            .flat_map(|gateway| [Command::Register(gateway), Command::BecomeWitness(gateway)]);
        let log = Log::from_iter(commands.map(|command| (1, command)));
        let server = Server { log, term: 1, is_verified: true, ..Server::default() };
        let mut state = Self {
            servers: std::array::from_fn(|index| Server { is_leader: index == 1, ..server }),
            highest_term: 1,
            committed: log,
            acknowledged: log,
            ..Self::default()
        };
        state.gateways[..witness_count].fill(Gateway {
            head: log,
            is_witness: true,
            is_challenged: false,
        });
        state
    }

    fn collect_evidence(&self, server: usize, peers: u8, gateways: u8) -> Evidence {
        let answering =
            list_members(peers).chain([server]).map(|index| (index, &self.servers[index]));
        let voter_sets = vec![BTreeSet::from_iter(0..SERVER_COUNT as u64)];
        let get_head =
            |index: usize| (create_key(index), self.gateways[index].head.get_last_entry());
        let witness_heads = BTreeMap::from_iter(list_members(gateways).map(get_head));
        let describe_server = |(index, peer): (usize, &Server)| {
            let gateways = (0..GATEWAY_COUNT)
                .filter(|&gateway| peer.log.has_command(Command::Register(gateway as u8)));
            let evidence = ServerEvidence {
                last_entry: peer.log.get_last_entry(),
                witness_term: peer.is_verified.then_some(peer.term.into()),
                gateways: gateways.map(create_key).collect(),
                witness_heads: witness_heads.clone(),
                ..ServerEvidence::default()
            };
            (index as u64, evidence)
        };
        let terms = answering.clone().filter(|(_, peer)| peer.is_leader).map(|(_, peer)| peer.term);
        Evidence {
            node: server as u64,
            servers: answering.map(describe_server).collect(),
            leader: terms
                .max()
                .map(|term| LeaderClaim { term: term.into(), voter_sets: voter_sets.clone() }),
            voter_sets,
            ..Evidence::default()
        }
    }

    /// Returns `None` if `event` is not possible.
    fn apply_event(&self, event: Event, defect: Option<Defect>) -> Option<Self> {
        let require = |condition: bool| condition.then_some(());
        let mut next;
        match event {
            Event::Elect { candidate, voter } => {
                let last_entry = self.servers[candidate].log.get_last_entry();
                require([candidate, voter].map(|index| &self.servers[index]).iter().all(
                    |server| {
                        server.is_verified
                            && last_entry >= server.required_entry.max(server.log.get_last_entry())
                    },
                ))?;
                next = *self;
                next.highest_term += 1;
                for index in [candidate, voter] {
                    next.servers[index].term = next.highest_term;
                    next.servers[index].is_leader = index == candidate;
                }
                next.servers[candidate].log.push_entry((next.highest_term, Command::Update));
            }
            Event::Append { leader, followers, command, proposer } => {
                let Server { log, term, is_leader, .. } = &self.servers[leader];
                require(*is_leader && self.may_propose(command, proposer, log, defect))?;
                require(list_members(followers).map(|index| &self.servers[index]).all(|server| {
                    server.is_verified
                        && server.term <= *term
                        && server.required_entry.term <= (*term).into()
                }))?;
                next = *self;
                next.servers[leader].log.push_entry((*term, command));
                let log = next.servers[leader].log;
                for index in list_members(followers) {
                    let follower = &mut next.servers[index];
                    (follower.log, follower.term, follower.is_leader) = (log, *term, false);
                    next.committed = log;
                }
                if let Some(index) = proposer.filter(|_| followers != 0) {
                    let is_witness = log.has_command(Command::BecomeWitness(index as u8));
                    next.gateways[index] = Gateway { head: log, is_witness, is_challenged: false };
                }
            }
            Event::Confirm { gateway } => {
                require(self.committed.includes(&self.gateways[gateway].head))?;
                next = *self;
                next.gateways[gateway].head = self.committed;
            }
            Event::RestartIntactServers => {
                next = *self;
                for server in &mut next.servers[1..] {
                    *server = Server { log: server.log, term: server.term, ..Server::default() };
                }
            }
            Event::RestoreDisk { length } => {
                let log = Log::from_iter(
                    self.servers[0].log.get_entries().get(..length)?.iter().copied(),
                );
                next = *self;
                next.servers[0] =
                    Server { term: log.get_last_entry().term as u8, log, ..Server::default() };
            }
            Event::Verify { server, peers, gateways } => {
                require(!self.servers[server].is_verified && peers != 0)?;
                require(list_members(gateways).all(|index| self.gateways[index].is_witness))?;
                next = self.verify_server(
                    server,
                    self.collect_evidence(server, peers, gateways),
                    defect,
                )?;
                for index in list_members(gateways) {
                    next.gateways[index].is_challenged =
                        defect != Some(Defect::DelayedConfirmationCounts);
                }
            }
            Event::EraseGateway { gateway } => {
                let is_witness = self.gateways[gateway].is_witness
                    && defect == Some(Defect::EmptiedGatewayStaysWitness);
                next = *self;
                next.gateways[gateway] = Gateway { is_witness, ..Gateway::default() };
            }
        }
        next.acknowledge_updates(defect);
        Some(next)
    }

    fn may_propose(
        &self,
        command: Command,
        proposer: Option<usize>,
        log: &Log,
        defect: Option<Defect>,
    ) -> bool {
        proposer.is_none_or(|gateway| log.includes(&self.gateways[gateway].head))
            && match command {
                // Otherwise it equals a confirmation of another client's update.
                Command::Update => {
                    proposer.map(|index| self.gateways[index]).is_none_or(|gateway| {
                        gateway.is_challenged
                            || (!gateway.is_witness
                                && log.has_command(Command::BecomeWitness(
                                    proposer.unwrap_or(0) as u8
                                )))
                    })
                }
                _ if log.has_command(command) => false,
                // The gateways are interchangeable.
                Command::Register(gateway) => {
                    gateway == 0 || log.has_command(Command::Register(gateway - 1))
                }
                Command::BecomeWitness(gateway) => {
                    let registration = Command::Register(gateway);
                    log.has_command(registration)
                        && (self.acknowledged.has_command(registration)
                            || defect == Some(Defect::GatewayRegistersInOneStep))
                }
            }
    }

    fn verify_server(
        &self,
        server: usize,
        mut evidence: Evidence,
        defect: Option<Defect>,
    ) -> Option<Self> {
        if defect == Some(Defect::SilentGatewayIsIgnored) {
            for ServerEvidence { gateways, witness_heads, .. } in evidence.servers.values_mut() {
                gateways.retain(|key| witness_heads.contains_key(key));
            }
        }
        let (required_entry, skips_terms) = match decide_recovery(&evidence) {
            RecoveryDecision::Rejoin | RecoveryDecision::Wait(_) => return None,
            RecoveryDecision::ResumeWithAllServers { covering_entry: Some(entry) } => {
                (entry, defect != Some(Defect::ShorterLogKeepsTerm))
            }
            RecoveryDecision::FollowLeader { .. }
            | RecoveryDecision::ResumeWithAllServers { .. } => (evidence.find_longest_log(), false),
            RecoveryDecision::ResumeWithWitnesses { covering_entry } => (covering_entry, true),
        };
        let mut next = *self;
        next.highest_term += u8::from(skips_terms);
        let Server { log, term, .. } = self.servers[server];
        let term = if skips_terms { next.highest_term } else { term };
        next.servers[server] =
            Server { log, term, is_verified: true, required_entry, ..Server::default() };
        Some(next)
    }

    fn has_lost_update(&self) -> bool {
        let leaders = self
            .servers
            .iter()
            .filter(|server| server.is_leader && server.term == self.highest_term);
        leaders
            .map(|leader| &leader.log)
            .chain([&self.committed])
            .any(|log| !log.includes(&self.acknowledged))
    }

    /// Acknowledges everything that `secure_index` of the client would.
    fn acknowledge_updates(&mut self, defect: Option<Defect>) {
        let is_listed = |gateway| self.committed.has_command(Command::BecomeWitness(gateway as u8));
        let is_safe = defect == Some(Defect::ClientAcknowledgesOnMajority)
            || !(0..GATEWAY_COUNT).any(is_listed)
            || self.servers.iter().all(|server| server.log.includes(&self.committed));
        let witnesses =
            self.gateways.iter().filter(|gateway| gateway.is_witness && !gateway.is_challenged);
        for log in witnesses.map(|gateway| &gateway.head).chain(is_safe.then_some(&self.committed))
        {
            if log.includes(&self.acknowledged) {
                self.acknowledged = *log;
            }
        }
    }
}

/// Returns the number of states, or a sequence of events that loses an update.
fn explore_states(defect: Option<Defect>) -> Result<usize, Vec<Event>> {
    let events = list_events();
    let mut states = Vec::from_iter((0..=GATEWAY_COUNT).map(|count| (State::new(count), None)));
    let mut known = HashSet::from_iter(states.iter().map(|(state, _)| *state));
    let mut level = 0..states.len();
    for length in 1..=MAX_EVENT_COUNT {
        for (index, &event) in
            level.clone().flat_map(|index| events.iter().map(move |event| (index, event)))
        {
            let Some(next) = states[index].0.apply_event(event, defect) else { continue };
            if next.has_lost_update() {
                let steps =
                    std::iter::successors(Some((index, event)), |&(index, _)| states[index].1);
                return Err(Vec::from_iter(steps.map(|step| step.1)).into_iter().rev().collect());
            }
            if length < MAX_EVENT_COUNT && known.insert(next) {
                states.push((next, Some((index, event))));
            }
        }
        level = level.end..states.len();
    }
    Ok(states.len())
}

#[test]
fn no_sequence_of_events_undoes_an_acknowledged_update() {
    println!("{} states", explore_states(None).unwrap());
}

#[test]
fn checker_finds_each_planted_defect() {
    for defect in [
        Defect::SilentGatewayIsIgnored,
        Defect::ClientAcknowledgesOnMajority,
        Defect::GatewayRegistersInOneStep,
        Defect::EmptiedGatewayStaysWitness,
        Defect::DelayedConfirmationCounts,
        Defect::ShorterLogKeepsTerm,
    ] {
        let trace = explore_states(Some(defect)).expect_err(&format!("{defect:?} has no effect"));
        println!("{defect:?}: {trace:?}");
    }
}

#[test]
fn wait_names_the_absent_server_and_the_silent_gateways_until_those_report_or_are_revoked() {
    let state = State::new(GATEWAY_COUNT);
    let mut evidence = state.collect_evidence(0, 0b100, 0b01);
    let wait = RecoveryWait::Evidence { servers: vec![0], gateways: vec![create_key(1)] };
    assert_eq!(decide_recovery(&evidence), RecoveryDecision::Wait(wait));

    let head = state.committed.get_last_entry();
    let accepted = Evidence { is_loss_accepted: true, ..evidence.clone() };
    assert_eq!(
        decide_recovery(&accepted),
        RecoveryDecision::ResumeWithWitnesses { covering_entry: head }
    );
    let alone = Evidence { is_loss_accepted: true, ..state.collect_evidence(0, 0, 0b11) };
    assert!(matches!(
        decide_recovery(&alone),
        RecoveryDecision::Wait(RecoveryWait::Majority { .. })
    ));

    let covering_entry = EntryId { index: head.index + 5, ..head };
    let peer = evidence.servers.get_mut(&2).unwrap();
    (peer.last_entry, peer.applied_entry) = (covering_entry, covering_entry);
    peer.revoked_gateways.insert(create_key(1));
    assert_eq!(
        decide_recovery(&evidence),
        RecoveryDecision::ResumeWithWitnesses { covering_entry }
    );
}
