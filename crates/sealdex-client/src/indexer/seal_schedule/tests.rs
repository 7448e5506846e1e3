//! Simulates gateways that seal the real state machine's tail, in virtual time.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sealdex_protocol::command::{Command, Publication, Update};
use tokio::task::{JoinHandle, JoinSet};

use super::*;
use crate::cluster::POLL_INTERVAL;

/// 2,000 texts.
const UPDATE_BYTES_PER_SECOND: u64 = 16_000_000;
const UPDATE_INTERVAL: Duration = Duration::from_millis(50);

struct Simulation {
    state: ClusterState,
    random: StdRng,
    /// The factor by which each gateway's seals take longer than usual.
    slowdowns: Vec<f64>,
    /// Whether a hedge closes the overdue seal, as before cluster version 11.
    replaces_seal: bool,
    seal_count: usize,
    hedge_count: usize,
}

type SharedSimulation = Arc<Mutex<Simulation>>;

impl Simulation {
    /// Returns the session, and the time until its publication.
    fn claim_seal(&mut self, gateway: usize, mut task: Task) -> Option<(SessionId, Duration)> {
        let is_hedge = task != Task::Seal;
        if let (Task::HedgeSeal(overdue), true) = (&task, self.replaces_seal) {
            self.state.apply(&Command::CloseSession(*overdue)).ok()?;
            task = Task::Seal;
        }
        self.state.apply(&Command::OpenSession(task)).ok()?;
        self.hedge_count += usize::from(is_hedge);
        let seconds = 0.3 + self.state.tail_bytes as f64 / 50e6;
        let factor = self.slowdowns[gateway] * self.random.random_range(0.8..1.2);
        Some((SessionId(self.state.index), Duration::from_secs_f64(seconds * factor)))
    }

    fn publish_seal(&mut self, session: SessionId) {
        let (runs, deletions, uploads) = Default::default();
        let (version, is_cumulative) = (self.state.catalog.version + 1, true);
        let publication = Publication { session, version, runs, deletions, is_cumulative, uploads };
        self.state.apply(&Command::Publish(publication)).unwrap();
        self.seal_count += 1;
    }
}

async fn run_seal(simulation: SharedSimulation, gateway: usize, task: Task, delay: &ClaimDelay) {
    delay.wait_before_claim().await;
    let latency = Duration::from_millis(simulation.lock().random.random_range(10..150));
    sleep(latency).await;
    let Some((session, duration)) = simulation.lock().claim_seal(gateway, task) else { return };
    delay.reset();
    let end_time = Instant::now() + duration;
    let sealed_index = simulation.lock().state.catalog.sealed_index;
    while !delay.observe_seal(&simulation.lock().state, session, sealed_index) {
        if Instant::now() >= end_time {
            return simulation.lock().publish_seal(session);
        }
        sleep(UPDATE_INTERVAL).await;
    }
}

async fn run_gateway(simulation: SharedSimulation, gateway: usize) {
    let mut schedule = SealSchedule::new(SEAL_BYTES, SEAL_AGE, Instant::now());
    let (delay, mut seal) = (Arc::new(ClaimDelay::default()), None::<JoinHandle<()>>);
    loop {
        sleep(POLL_INTERVAL).await;
        let task = schedule.select_task(&simulation.lock().state, Instant::now(), false);
        if let Some(task) = task.filter(|_| seal.as_ref().is_none_or(JoinHandle::is_finished)) {
            let (simulation, delay) = (simulation.clone(), delay.clone());
            let run = async move { run_seal(simulation, gateway, task, &delay).await };
            seal = Some(tokio::spawn(run));
        }
    }
}

/// Sends updates for four periods of 30 s, each with the slowdowns that `create_slowdowns` returns
/// for a number of gateways. Returns the numbers of refused updates, of seals and of hedges.
async fn simulate_updates(
    seed: u64,
    create_slowdowns: impl Fn(&mut StdRng, usize) -> Vec<f64>,
) -> (usize, usize, usize) {
    let mut random = StdRng::seed_from_u64(seed);
    let gateway_count = random.random_range(2..=8);
    let simulation = Arc::new(Mutex::new(Simulation {
        state: ClusterState::default(),
        replaces_seal: seed % 2 == 1,
        random,
        slowdowns: Vec::new(),
        seal_count: 0,
        hedge_count: 0,
    }));
    let gateways = (0..gateway_count).map(|gateway| run_gateway(simulation.clone(), gateway));
    let _gateways = JoinSet::from_iter(gateways);
    let record_bytes = UPDATE_BYTES_PER_SECOND * UPDATE_INTERVAL.as_millis() as u64 / 1000;
    let (records, uploads, read_index) = Default::default();
    let update = Command::Update(Update { records, record_bytes, uploads, read_index });
    let (period_length, mut refusal_count) = (600, 0);
    for index in 0..4 * period_length {
        {
            let simulation = &mut *simulation.lock();
            if index % period_length == 0 {
                simulation.slowdowns = create_slowdowns(&mut simulation.random, gateway_count);
            }
            refusal_count += usize::from(simulation.state.apply(&update).is_err());
        }
        sleep(UPDATE_INTERVAL).await;
    }
    let simulation = simulation.lock();
    (refusal_count, simulation.seal_count, simulation.hedge_count)
}

#[tokio::test(start_paused = true)]
async fn no_update_is_refused_while_any_one_gateway_is_slow() {
    for seed in 0..60 {
        let create_slowdowns = |random: &mut StdRng, gateway_count| {
            let mut slowdowns = vec![1.0; gateway_count];
            let slowdown = [2.0, 3.0, 5.0, 20.0, 1e6][random.random_range(0..5)];
            slowdowns[seed as usize % gateway_count] = slowdown;
            slowdowns
        };
        assert_eq!(simulate_updates(seed, create_slowdowns).await.0, 0, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn seals_are_seldom_hedged_if_all_gateways_are_equally_slow() {
    for (seed, slowdown) in (0..).zip([1.0, 1.0, 2.0, 2.0, 5.0, 5.0, 10.0, 10.0]) {
        let (_, seal_count, hedge_count) =
            simulate_updates(seed, |_, gateway_count| vec![slowdown; gateway_count]).await;
        let counts = format!("seed {seed}: {seal_count} seals, {hedge_count} hedges");
        assert!(seal_count >= 4 && hedge_count <= 3 + seal_count / 10, "{counts}");
    }
}
