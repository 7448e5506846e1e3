//! Runs the [`Planner`], [`Liveness`] and routing of several gateways against a seeded model of the
//! network, the log and the loads.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::prelude::*;
use sealdex_protocol::{KeyFingerprint, SegmentId};

use super::liveness::{
    EVICTION_TIMEOUT, Liveness, OUTAGE_TIMEOUT, ProbeReply, ProbeRound, Report, SLOW_ROUND_COUNT,
};
use super::planner::{Holdings, Planner, TAKEOVER_TIMEOUT, UNSERVED_TIMEOUT};
use super::routing::rank_holders;
use super::table::{OwnerTable, SAMPLE_SLOT};
use crate::snapshot::LocalShards;

const STEP: Duration = Duration::from_millis(200);
const LEAF_DEPTH: u8 = 3;
const SLOT_COUNT: usize = 1 << LEAF_DEPTH;
const MAX_GATEWAY_COUNT: usize = 8;
/// A gateway probes and reads the log in each step with the probability 1/2, and at least this often.
const MAX_STALE_STEPS: u32 = 3;
/// How long a gateway goes on serving an index that it no longer requires.
const GRACE_STEPS: u32 = 15;
const SLOW_LOAD_STEPS: u32 = 5;

/// What a gateway reads from the log.
#[derive(Clone)]
struct LogState {
    table: OwnerTable,
    table_version: u32,
    registered: Vec<KeyFingerprint>,
    /// One for each slot.
    segments: Vec<SegmentId>,
}

struct Process {
    planner: Planner,
    liveness: Liveness,
    replica: LogState,
    local: LocalShards,
    /// The last step in which each loaded segment was required.
    loaded: BTreeMap<SegmentId, u32>,
    load_progress: u32,
    probe_step: u32,
    read_step: u32,
}

struct Gateway {
    process: Option<Process>,
    has_servers: bool,
    /// The steps that one load takes, or `None` if none ends.
    load_steps: Option<u32>,
    latency: Duration,
}

struct Simulation {
    seed: u64,
    random: StdRng,
    step: u32,
    /// That of the last fault or merge. Reports may predate it for [`MAX_STALE_STEPS`].
    event_step: u32,
    log: LogState,
    gateways: Vec<Gateway>,
    /// Calls from the first gateway to the second fail.
    cut_links: BTreeSet<(usize, usize)>,
}

fn get_key(index: usize) -> KeyFingerprint {
    KeyFingerprint([index as u8; _])
}

fn get_index(key: KeyFingerprint) -> usize {
    key.0[0].into()
}

fn count_steps(duration: Duration) -> u32 {
    duration.div_duration_f64(STEP).ceil() as u32
}

impl Simulation {
    /// Returns `gateway_count` gateways that have divided the indexes.
    fn start(seed: u64, gateway_count: usize) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let registered = Vec::from_iter((0..gateway_count).map(get_key));
        let log = LogState {
            table: OwnerTable::new(registered.clone(), LEAF_DEPTH),
            table_version: 0,
            registered,
            segments: (0..SLOT_COUNT).map(|_| SegmentId(random.random())).collect(),
        };
        let (gateways, cut_links) = Default::default();
        let mut simulation =
            Self { seed, random, step: 0, event_step: 0, log, gateways, cut_links };
        (0..gateway_count).for_each(|_| simulation.add_gateway(1));
        simulation.run_steps(2 * SLOT_COUNT as u32);
        simulation
    }

    fn add_gateway(&mut self, load_steps: u32) {
        let index = self.gateways.len();
        self.gateways.push(Gateway {
            process: None,
            has_servers: true,
            load_steps: Some(load_steps),
            latency: Duration::from_millis(20),
        });
        if !self.is_registered(index) {
            self.log.registered.push(get_key(index));
        }
        self.start_process(index);
    }

    fn start_process(&mut self, index: usize) {
        let is_owned = |slot| self.log.table.iter_owners(slot).any(|key| key == get_key(index));
        self.gateways[index].process = self.is_registered(index).then(|| Process {
            planner: Planner::new(get_key(index), None),
            liveness: Liveness::default(),
            replica: self.log.clone(),
            local: LocalShards::new(SLOT_COUNT, is_owned),
            loaded: BTreeMap::new(),
            load_progress: 0,
            probe_step: self.step,
            read_step: self.step,
        });
    }

    fn is_registered(&self, index: usize) -> bool {
        self.log.registered.contains(&get_key(index))
    }

    fn revoke_gateway(&mut self, index: usize) {
        self.log.registered.retain(|&key| key != get_key(index));
        self.gateways[index].process = None;
    }

    /// Returns the process at `callee`, if a call of `caller` reaches it.
    fn call_gateway(&self, caller: usize, callee: usize) -> Option<&Process> {
        self.gateways[callee]
            .process
            .as_ref()
            .filter(|_| !self.cut_links.contains(&(caller, callee)))
    }

    /// Whether `callee` would answer a search of `segment` for `caller`.
    fn is_serving(&self, caller: usize, callee: usize, segment: SegmentId) -> bool {
        self.gateways[callee].has_servers
            && self
                .call_gateway(caller, callee)
                .is_some_and(|own| own.loaded.contains_key(&segment))
    }

    /// Whether a search through the gateway at `index` would be answered.
    fn can_search(&self, index: usize) -> bool {
        let Process { liveness, replica, local, loaded, .. } =
            self.gateways[index].process.as_ref().expect("the gateway is running");
        self.log.segments.iter().enumerate().all(|(slot, &segment)| {
            if local.contains_slot(slot) {
                return loaded.contains_key(&segment);
            }
            let holders = rank_holders(&replica.table, liveness, (slot, segment), get_key(index));
            holders.iter().any(|&(_, key)| self.is_serving(index, get_index(key), segment))
        })
    }

    fn probe_gateways(&self, index: usize, process: &Process) -> Liveness {
        let keys = process.replica.registered.iter().chain(process.replica.table.get_members());
        let replies = keys.filter(|&&key| key != get_key(index)).map(|&key| {
            let reply = self.call_gateway(index, get_index(key)).map(|peer| ProbeReply {
                report: Report {
                    outages: peer.liveness.list_outages(key),
                    lacks_servers: peer.liveness.lacks_servers,
                    ..Report::default()
                },
                served_segments: Some(peer.loaded.keys().copied().collect()),
                latency: self.gateways[get_index(key)].latency,
            });
            (key, reply)
        });
        process.liveness.apply_round(ProbeRound {
            replies: replies.collect(),
            barrier_latency: self.gateways[index].has_servers.then_some(Duration::ZERO),
            elapsed: STEP * (self.step - process.probe_step),
            segments: process.replica.segments.iter().copied().collect(),
        })
    }

    fn run_steps(&mut self, step_count: u32) {
        for _ in 0..step_count {
            self.step += 1;
            for index in 0..self.gateways.len() {
                if let Some(mut process) = self.gateways[index].process.take() {
                    self.run_tick(index, &mut process);
                    self.gateways[index].process = Some(process);
                }
            }
        }
    }

    fn run_tick(&mut self, index: usize, process: &mut Process) {
        let (Gateway { has_servers, load_steps, .. }, step) = (&self.gateways[index], self.step);
        let (has_servers, load_steps) = (*has_servers, *load_steps);
        if has_servers && (self.random.random() || step >= process.read_step + MAX_STALE_STEPS) {
            (process.replica, process.read_step) = (self.log.clone(), step);
        }
        if self.random.random() || step >= process.probe_step + MAX_STALE_STEPS {
            (process.liveness, process.probe_step) = (self.probe_gateways(index, process), step);
        }
        let Process { planner, liveness, replica, local, loaded, load_progress, .. } = process;
        let runs = Vec::from_iter(replica.segments.iter().copied().enumerate());
        let (mut table, holdings) =
            (replica.table.clone(), Holdings { can_hold_all: false, local, runs: &runs });
        let is_loaded = |run_index: usize| loaded.contains_key(&runs[run_index].1);
        let plan = planner.plan_slots(&mut table, liveness, holdings, STEP, is_loaded);
        let table = planner.plan_members(table, liveness, &replica.registered, LEAF_DEPTH);
        if has_servers && table != replica.table && replica.table_version == self.log.table_version
        {
            (self.log.table, self.log.table_version) = (table, replica.table_version + 1);
        }

        let is_quiet = step > self.event_step + 2 * MAX_STALE_STEPS;
        for (slot, &segment) in self.log.segments.iter().enumerate() {
            let is_dropped = local.contains_slot(slot) && !plan.local.contains_slot(slot);
            assert!(
                !(is_dropped && is_quiet && has_servers && loaded.contains_key(&segment))
                    || (0..self.gateways.len()).any(|peer| self.is_serving(index, peer, segment)),
                "seed {}: gateway {index} dropped slot {slot}, which it gets from nobody",
                self.seed
            );
        }
        *local = plan.local;
        for (_, segment) in runs.iter().filter(|&&(slot, _)| plan.required.contains_slot(slot)) {
            loaded.entry(*segment).and_modify(|required_step| *required_step = step);
        }
        loaded.retain(|_, required_step| step < *required_step + GRACE_STEPS);
        let local_runs = runs.iter().filter(|&&(slot, _)| local.contains_slot(slot));
        let mut queue = local_runs.chain(plan.load_indexes.iter().map(|&index| &runs[index]));
        if let Some(&(_, segment)) = queue.find(|(_, segment)| !loaded.contains_key(segment))
            && let Some(load_steps) = load_steps.filter(|_| has_servers)
        {
            *load_progress = (*load_progress + 1) % load_steps;
            loaded.extend((*load_progress == 0).then_some((segment, step)));
        }
    }

    fn inject_event(&mut self) {
        self.event_step = self.step;
        let (random, count) = (&mut self.random, self.gateways.len());
        let (index, other) = (random.random_range(0..count), random.random_range(0..count));
        let load_steps = *[1, SLOW_LOAD_STEPS].choose(random).unwrap();
        match random.random_range(0..12) {
            0 => self.gateways[index].process = None,
            1 => self.start_process(index),
            2 if count < MAX_GATEWAY_COUNT => self.add_gateway(load_steps),
            3 if self.log.registered.len() > 2 => self.revoke_gateway(index),
            4 => self.gateways[index].has_servers ^= true,
            5 => self.gateways[index].load_steps = random.random::<bool>().then_some(load_steps),
            6 => self.cut_links.extend((0..count).map(|peer| (index, peer))),
            7 => self.cut_links.extend((0..count).map(|peer| (peer, index))),
            8 => self.cut_links.retain(|&(caller, callee)| caller != index && callee != index),
            9 => self.merge_runs(),
            _ => _ = self.cut_links.insert((index, other)),
        }
    }

    fn merge_runs(&mut self) {
        self.event_step = self.step;
        for segment in &mut self.log.segments {
            *segment = SegmentId(self.random.random());
        }
    }

    /// Runs until every timeout and load has ended, and requires that the table then stays the same.
    fn run_until_stable(&mut self) {
        let load_steps = 2 * SLOT_COUNT as u32 * SLOW_LOAD_STEPS;
        self.run_steps(count_steps(EVICTION_TIMEOUT + UNSERVED_TIMEOUT) + 2 * load_steps);
        let table_version = self.log.table_version;
        self.run_steps(count_steps(EVICTION_TIMEOUT));
        assert_eq!(
            self.log.table_version, table_version,
            "seed {}: the table keeps changing",
            self.seed
        );
    }

    /// Requires that searches through each of `indexes` are answered in each of `step_count` steps.
    fn check_searches(&mut self, indexes: &[usize], step_count: u32) {
        for _ in 0..step_count {
            self.run_steps(1);
            for &index in indexes {
                assert!(
                    self.can_search(index),
                    "seed {}: gateway {index} cannot search",
                    self.seed
                );
            }
        }
    }

    /// Whether another gateway would first ask that at `callee` for some slot.
    fn is_asked_first(&self, callee: usize) -> bool {
        let callers = (0..self.gateways.len()).filter(|&index| index != callee);
        itertools::iproduct!(callers, 0..SLOT_COUNT).any(|(index, slot)| {
            let Process { liveness, local, .. } = self.gateways[index].process.as_ref().unwrap();
            let run = (slot, self.log.segments[slot]);
            !local.contains_slot(slot)
                && rank_holders(&self.log.table, liveness, run, get_key(index))[0].1
                    == get_key(callee)
        })
    }

    /// Returns the gateways that run, reach the servers and can load.
    fn list_healthy(&self) -> Vec<usize> {
        let is_healthy = |gateway: &Gateway| {
            gateway.process.is_some() && gateway.has_servers && gateway.load_steps.is_some()
        };
        (0..self.gateways.len()).filter(|&index| is_healthy(&self.gateways[index])).collect()
    }

    /// Requires that the registered gateways are the members, and that each holds only its own slots.
    fn check_division(&self) {
        let (table, seed) = (&self.log.table, self.seed);
        let members = BTreeSet::from_iter(table.get_members());
        assert_eq!(members, BTreeSet::from_iter(&self.log.registered), "seed {seed}");
        assert_eq!(table.count_pending_moves(), 0, "seed {seed}");
        for &member in members {
            let loaded = &self.gateways[get_index(member)].process.as_ref().unwrap().loaded;
            for (slot, segment) in self.log.segments.iter().enumerate().skip(SAMPLE_SLOT + 1) {
                let is_owner = table.iter_owners(slot).any(|key| key == member);
                assert_eq!(loaded.contains_key(segment), is_owner, "seed {seed}, slot {slot}");
            }
        }
    }
}

#[test]
fn every_healthy_gateway_searches_under_lasting_faults_and_holds_only_its_share_afterwards() {
    for seed in 0..100 {
        let mut simulation = Simulation::start(seed, 3 + seed as usize % 4);
        for _ in 0..4 {
            for _ in 0..simulation.random.random_range(1..6) {
                simulation.inject_event();
                let step_count = simulation.random.random_range(0..count_steps(EVICTION_TIMEOUT));
                simulation.run_steps(step_count);
            }
            simulation.run_until_stable();
            simulation.check_searches(&simulation.list_healthy(), MAX_STALE_STEPS);
        }
        simulation.event_step = simulation.step;
        simulation.cut_links.clear();
        for index in 0..simulation.gateways.len() {
            let gateway = &mut simulation.gateways[index];
            (gateway.has_servers, gateway.load_steps) = (true, Some(1));
            if gateway.process.is_none() {
                simulation.start_process(index);
            }
        }
        simulation.run_until_stable();
        simulation.check_division();
    }
}

/// The steps from a fault until a gateway with fast loads has taken over after `timeout`.
fn count_recovery_steps(timeout: Duration) -> u32 {
    count_steps(timeout) + 4 * MAX_STALE_STEPS + SLOT_COUNT as u32
}

#[test]
fn survivor_keeps_searching_while_gateways_join_return_or_are_revoked() {
    for seed in 0..20 {
        let mut simulation = Simulation::start(seed, 3);
        (1..3).for_each(|index| simulation.gateways[index].process = None);
        simulation.run_steps(count_recovery_steps(TAKEOVER_TIMEOUT));
        let step_count = 2 * SLOT_COUNT as u32 * SLOW_LOAD_STEPS;
        simulation.add_gateway(SLOW_LOAD_STEPS);
        simulation.check_searches(&[0], step_count);
        simulation.gateways[1].load_steps = Some(SLOW_LOAD_STEPS);
        simulation.start_process(1);
        simulation.check_searches(&[0], step_count);
        simulation.revoke_gateway(2);
        simulation.check_searches(&[0, 1, 3], step_count);
        simulation.check_division();
    }
}

#[test]
fn replacement_of_all_members_keeps_searching_while_they_are_revoked() {
    let mut simulation = Simulation::start(0, 3);
    (0..3).for_each(|index| simulation.gateways[index].process = None);
    simulation.add_gateway(1);
    simulation.run_steps(count_recovery_steps(TAKEOVER_TIMEOUT));
    for index in 0..3 {
        simulation.revoke_gateway(index);
        simulation.check_searches(&[3], count_steps(TAKEOVER_TIMEOUT));
    }
    simulation.check_division();
}

#[test]
fn minority_with_servers_replaces_a_majority_without_them() {
    for seed in 0..20 {
        let mut simulation = Simulation::start(seed, 5);
        simulation.event_step = simulation.step;
        (2..5).for_each(|index| simulation.gateways[index].has_servers = false);
        simulation.run_steps(count_recovery_steps(OUTAGE_TIMEOUT));
        assert!(simulation.log.table.get_members().len() < 5, "seed {seed}");
        simulation.check_searches(&[0, 1], count_steps(EVICTION_TIMEOUT));
    }
}

#[test]
fn member_that_hears_only_a_minority_does_not_readmit_an_evicted_gateway() {
    // Gateway 0 reaches only the last one, or only gateways 1 and 2, which alone reach the last one.
    for (reached, reaching) in [(&[6][..], &[0][..]), (&[1, 2], &[1, 2])] {
        let mut simulation = Simulation::start(0, 7);
        simulation.event_step = simulation.step;
        simulation
            .cut_links
            .extend((1..7).filter(|peer| !reached.contains(peer)).map(|peer| (0, peer)));
        simulation
            .cut_links
            .extend((0..6).filter(|peer| !reaching.contains(peer)).map(|peer| (peer, 6)));
        simulation.run_until_stable();
        assert!(!simulation.log.table.get_members().contains(&get_key(6)));
    }
}

#[test]
fn failed_barrier_neither_ends_nor_lengthens_the_outage_of_a_peer() {
    let mut simulation = Simulation::start(0, 5);
    let get_outage = |simulation: &Simulation| {
        simulation.gateways[0].process.as_ref().unwrap().liveness.get_outage(get_key(1))
    };
    simulation.gateways[1].has_servers = false;
    simulation.run_steps(2 * MAX_STALE_STEPS);
    let outage = get_outage(&simulation).expect("gateway 1 lacks the servers");
    simulation.gateways.iter_mut().for_each(|gateway| gateway.has_servers = false);
    simulation.run_steps(count_steps(2 * EVICTION_TIMEOUT));
    assert_eq!(get_outage(&simulation), Some(outage));
    simulation.gateways.iter_mut().for_each(|gateway| gateway.has_servers = true);
    simulation.run_steps(count_steps(EVICTION_TIMEOUT));
    assert_eq!(simulation.log.table_version, 0);
}

#[test]
fn owner_that_has_not_loaded_a_merged_run_is_asked_last() {
    let mut simulation = Simulation::start(0, 4);
    assert!(simulation.is_asked_first(3));
    simulation.gateways[3].load_steps = None;
    simulation.merge_runs();
    simulation.run_steps(count_recovery_steps(Duration::ZERO));
    assert!(!simulation.is_asked_first(3));
}

#[test]
fn slow_owner_is_asked_last_unless_it_was_late_once_or_all_are_slow() {
    let mut simulation = Simulation::start(0, 4);
    let mut run_with_latencies = |millis: [u64; 4], step_count| {
        for (gateway, millis) in simulation.gateways.iter_mut().zip(millis) {
            gateway.latency = Duration::from_millis(millis);
        }
        simulation.run_steps(step_count);
        simulation.is_asked_first(3)
    };
    assert!(run_with_latencies([20, 20, 20, 400], 1));
    assert!(run_with_latencies([300, 300, 300, 400], 4 * MAX_STALE_STEPS));
    assert!(!run_with_latencies([20, 20, 20, 400], 2 * MAX_STALE_STEPS));
    assert!(!run_with_latencies([20; 4], u32::from(SLOW_ROUND_COUNT) - 1));
    assert!(run_with_latencies([20; 4], u32::from(SLOW_ROUND_COUNT) * MAX_STALE_STEPS));
}
