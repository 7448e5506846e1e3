//! Checks freshness on every sequence of events, up to a length, of three gateways and their servers.
//!
//! The gateways run the real verification, barrier decisions and head tables. An event is a step of
//! the servers, a message between gateways, a restart, or one barrier with any subset of the servers
//! and any reply that one of them can send. A failure prints a shortest sequence.

mod chains;
mod gateway;
mod missing_keys;
mod servers;

use std::collections::BTreeSet;

use chains::{Chains, PointIndex, create_address};
use foldhash::{HashMap, HashSet};
use gateway::{Gateway, Replies, SyncChoice, SyncKind};
use itertools::{Itertools, iproduct};
use sealdex_protocol::ServerId;
use sealdex_protocol::command::{Command, MembershipCommand};
use servers::Servers;

use super::heads::GatewayHead;

const GATEWAY_COUNT: usize = 3;
/// Any command of a gateway stands for an update.
const UPDATE: Command = Command::RequestPurge;

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    servers: Servers,
    gateways: [Gateway; GATEWAY_COUNT],
    /// For each gateway, the points that it has stored, or has been sent since its start.
    known_points: [BTreeSet<PointIndex>; GATEWAY_COUNT],
    /// The last point of the true chain that a gateway has applied, and so may have acknowledged.
    acknowledged: PointIndex,
}

struct Outcome {
    gateway: Gateway,
    is_successful: bool,
    replies: Replies,
}

struct Model {
    chains: Chains,
    liar_count: u16,
    /// The distinct results of a barrier.
    outcomes: HashMap<(Servers, Gateway), Vec<Outcome>>,
    /// The points at which a read was allowed, and whether a server had sent commands.
    read_points: HashSet<(PointIndex, bool)>,
}

/// Returns every combination of replies that `servers` can send.
fn list_replies(chains: &Chains, servers: &Servers) -> Vec<Replies> {
    use SyncKind::{FollowerCommands, LeaderCommands, LeaderState};
    let mut all = Vec::new();
    for witnesses in servers.servers.iter().copied().powerset() {
        let choices = iproduct!(
            witnesses.clone(),
            0..chains.points.len(),
            [LeaderCommands, LeaderState, FollowerCommands]
        );
        let syncs = choices.filter_map(|(sender, end, kind)| {
            let is_honest =
                end == sender.applied && (kind == FollowerCommands || sender.claims_leadership());
            (sender.is_lying || is_honest).then_some(Some(SyncChoice { sender, end, kind }))
        });
        all.extend(
            [None]
                .into_iter()
                .chain(syncs)
                .map(|sync| Replies { witnesses: witnesses.clone(), sync }),
        );
    }
    all
}

/// Returns the last point that all honest servers among `replies` have applied.
fn find_honest_point(replies: &Replies) -> Option<PointIndex> {
    replies.witnesses.iter().filter(|server| !server.is_lying).map(|server| server.applied).min()
}

impl Model {
    /// Passes the states after each barrier of the gateway at `index` to `visit`, with their events.
    fn visit_barriers(
        &mut self,
        state: &State,
        index: usize,
        visit: &mut Visitor,
    ) -> Result<(), String> {
        let chains = &self.chains;
        let key = (state.servers.clone(), state.gateways[index].clone());
        let outcomes = self.outcomes.entry(key).or_insert_with(|| {
            let outcomes = list_replies(chains, &state.servers).into_iter().map(|replies| {
                let mut gateway = state.gateways[index].clone();
                Outcome { is_successful: gateway.run_barrier(chains, &replies), gateway, replies }
            });
            let get_key = |outcome: &Outcome| {
                (
                    outcome.gateway.clone(),
                    outcome.is_successful,
                    find_honest_point(&outcome.replies),
                )
            };
            outcomes.unique_by(get_key).collect()
        });
        for Outcome { gateway, is_successful, replies } in &*outcomes {
            let Some(point) = gateway.point else { continue };
            let describe_event =
                || format!("gateway {index} reaches point {point} with {replies:?}");
            let is_stale = |expected| *is_successful && !chains.includes_point(point, expected);
            let is_minority = self.liar_count <= 1;
            let violations = [
                (
                    state.known_points[index].iter().copied().any(is_stale),
                    "a read lacks a head that its gateway knew",
                ),
                (is_minority && point >= chains.true_count, "a minority has forked a gateway"),
                (
                    is_minority && find_honest_point(replies).map_or(*is_successful, is_stale),
                    "no honest server supports a read",
                ),
                (
                    self.liar_count == 0 && is_stale(state.acknowledged),
                    "a read lacks an acknowledged update",
                ),
            ];
            if let Some((_, violation)) = violations.iter().find(|(is_violated, _)| *is_violated) {
                return Err(format!("{}\n{violation}", describe_event()));
            }
            self.read_points.extend(is_successful.then_some((point, replies.sync.is_some())));
            let mut next = state.clone();
            next.gateways[index] = gateway.clone();
            next.known_points[index].retain(|&known| !chains.includes_point(point, known));
            next.known_points[index].insert(point);
            if point < chains.true_count {
                next.acknowledged = next.acknowledged.max(point);
            }
            visit(next, &describe_event);
        }
        Ok(())
    }

    /// Like [`Self::visit_barriers`], for the gateway's messages and restarts.
    fn visit_head_events(&self, state: &State, index: usize, visit: &mut Visitor) {
        let head = state.gateways[index].head;
        for receiver in (0..GATEWAY_COUNT).filter(|&receiver| receiver != index) {
            let mut next = state.clone();
            next.gateways[receiver].receive_head(&self.chains, index, head);
            let is_new = |&point: &PointIndex| {
                !state.known_points[receiver]
                    .iter()
                    .any(|&known| self.chains.includes_point(known, point))
            };
            next.known_points[receiver].extend(self.chains.find_point(head.seen).filter(is_new));
            visit(next, &|| format!("gateway {index} sends its head to gateway {receiver}"));
        }
        let empty_head =
            GatewayHead { author: head.author + GATEWAY_COUNT as u64, ..GatewayHead::default() };
        for (head, disk) in [(head, "its disk"), (empty_head, "an empty disk")] {
            if state.gateways[index].point.is_some() {
                let mut next = state.clone();
                next.gateways[index] = Gateway::from_head(head);
                next.known_points[index] = self.chains.find_point(head.seen).into_iter().collect();
                visit(next, &|| format!("gateway {index} restarts with {disk}"));
            }
        }
    }
}

type Visitor<'a> = dyn FnMut(State, &dyn Fn() -> String) + 'a;

/// Checks every barrier that follows up to `event_count` events, breadth first.
fn check_model(commands: Vec<Command>, server_count: u16, liar_count: u16, event_count: usize) {
    let chains = Chains::new(commands);
    let initial = State {
        servers: Servers::new(server_count, liar_count),
        gateways: std::array::from_fn(|index| Gateway::new(&chains, index as u64)),
        known_points: std::array::from_fn(|_| [0].into()),
        acknowledged: 0,
    };
    let mut model =
        Model { chains, liar_count, outcomes: HashMap::default(), read_points: HashSet::default() };
    let mut visited = HashSet::from_iter([initial.clone()]);
    let mut frontier = vec![(initial, String::new())];
    for depth in 0..=event_count {
        for (state, trace) in std::mem::take(&mut frontier) {
            let visit: &mut Visitor = &mut |next, describe_event| {
                if depth < event_count && visited.insert(next.clone()) {
                    frontier.push((next, format!("{trace}{}\n", describe_event())));
                }
            };
            for index in 0..GATEWAY_COUNT {
                model
                    .visit_barriers(&state, index, visit)
                    .unwrap_or_else(|violation| panic!("{trace}{violation}"));
            }
            if depth < event_count {
                (0..GATEWAY_COUNT).for_each(|index| model.visit_head_events(&state, index, visit));
                for servers in state.servers.list_successors(&model.chains) {
                    visit(State { servers: servers.clone(), ..state.clone() }, &|| {
                        format!("{servers:?}")
                    });
                }
            }
        }
    }
    println!("{} states", visited.len());
    // A gateway that refuses every read would satisfy the properties.
    for (point, has_sync) in iproduct!(1..model.chains.true_count, [false, true]) {
        let is_expected = has_sync || !model.chains.points[point].state.membership.is_changing();
        assert_eq!(model.read_points.contains(&(point, has_sync)), is_expected, "point {point}");
    }
}

/// Returns the commands that replace server 1 with server 4, and then an update.
fn create_replacement() -> Vec<Command> {
    let change = [
        MembershipCommand::AddServer(create_address(4)),
        MembershipCommand::PromoteLearner(ServerId { number: 4, incarnation: 0 }),
        MembershipCommand::RemoveServer(1),
        MembershipCommand::FinishChange,
    ];
    change.map(Command::Membership).into_iter().chain([UPDATE]).collect()
}

#[test]
fn reads_include_acknowledged_updates_across_elections_and_restarts() {
    check_model(vec![UPDATE, UPDATE], 3, 0, 5);
}

#[test]
fn reads_include_acknowledged_updates_across_a_membership_change() {
    check_model(create_replacement(), 4, 0, 3);
}

#[test]
fn lying_minority_forms_no_quorum_during_a_membership_change() {
    check_model(create_replacement(), 4, 1, 3);
}

#[test]
fn reads_include_every_known_head_when_all_servers_lie() {
    check_model(vec![UPDATE, UPDATE], 3, 3, 5);
}
