//! Tracks which servers are slow or failing, to choose replicas and hedge delays.

mod quarantine;

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use sealdex_protocol::membership::Member;
use sealdex_transport::Lane;
use smallvec::SmallVec;
use tokio::time::Instant;

pub use self::quarantine::FailedChecks;
use self::quarantine::{InvalidReplicas, Quarantine};

/// How long a server is used only as a last resort after it failed.
const AVOIDANCE_PERIOD: Duration = Duration::from_millis(500);
/// A server that has not been used for this long counts as twice as fast, so it is tried again.
const EXPLORATION_SECONDS: f32 = 2.0;
/// The fraction of calls that take longer than the hedge delay.
const HEDGED_FRACTION: f32 = 0.02;
/// The relative step by which one call moves the estimate of that quantile.
const QUANTILE_STEP: f32 = 0.04;

/// The hedges that each answered call pays for. On full links every call is late, and more hedges
/// would only add traffic.
const HEDGES_PER_CALL: f32 = 0.1;
/// The hedges that can be saved up for a failure, on the interactive lane and on the others.
const MAX_HEDGE_BUDGETS: [f32; 2] = [128.0, 16.0];

#[derive(Default)]
pub(crate) struct ServerHealth {
    measurements: Mutex<Measurements>,
    pub quarantine: Quarantine,
    pub invalid_replicas: InvalidReplicas,
}

struct Measurements {
    servers: HashMap<u16, ServerLoad>,
    /// Estimates of the hedged quantile of latency on the interactive lane, and on the others.
    hedge_delays: [Duration; 2],
    hedge_budgets: [f32; 2],
}

const MIN_HEDGE_DELAYS: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(20)];

impl Default for Measurements {
    fn default() -> Self {
        Self {
            servers: HashMap::default(),
            hedge_delays: MIN_HEDGE_DELAYS.map(|delay| 5 * delay),
            hedge_budgets: MAX_HEDGE_BUDGETS,
        }
    }
}

#[derive(Clone, Copy)]
struct ServerLoad {
    pending_calls: u16,
    /// A moving average of the latency on the interactive lane.
    mean_seconds: f32,
    last_call: Instant,
    last_reply: Instant,
    avoided_until: Instant,
}

/// Orders servers from the most to the least suitable.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    pub is_avoided: bool,
    is_quarantined: bool,
    cost: u64,
}

/// One call in flight. If it is dropped unanswered, its age is a lower bound of its latency.
pub(crate) struct PendingCall<'a> {
    health: &'a ServerHealth,
    number: u16,
    lane: Lane,
    started: Instant,
    pub succeeded: Option<bool>,
}

impl ServerLoad {
    fn get_rank(&self, lane: Lane, now: Instant) -> Rank {
        let queue_length = f32::from(self.pending_calls);
        let seconds = if lane == Lane::Interactive {
            let idle_seconds = (now - self.last_call).as_secs_f32();
            self.mean_seconds * (1.0 + queue_length / 4.0)
                / (1.0 + idle_seconds / EXPLORATION_SECONDS)
        } else {
            // Large replies are limited by bandwidth, so they spread over all replicas.
            1.0 + queue_length
        };
        let cost = seconds * 1e9 * rand::random_range(1.0..1.1);
        Rank { is_avoided: now < self.avoided_until, is_quarantined: false, cost: cost as u64 }
    }
}

impl ServerHealth {
    /// Returns each of `members` with its rank.
    pub fn rank_members<'a>(
        &self,
        members: impl Iterator<Item = &'a Member>,
        lane: Lane,
    ) -> SmallVec<[(Rank, &'a Member); 4]> {
        let now = Instant::now();
        let measurements = self.measurements.lock();
        let ranks = members.map(|member| {
            let load = measurements.servers.get(&member.id.number);
            let rank = load.map_or(Rank::default(), |load| load.get_rank(lane, now));
            let is_quarantined = self.quarantine.contains_server(member.id.number);
            let is_avoided = rank.is_avoided || member.is_down || is_quarantined;
            (Rank { is_avoided, is_quarantined, ..rank }, member)
        });
        ranks.collect()
    }

    /// Returns how long to wait for a reply before asking another server.
    pub fn get_hedge_delay(&self, lane: Lane) -> Duration {
        self.measurements.lock().hedge_delays[get_lane_index(lane)]
    }

    /// Returns whether the budget allows another hedged call, and charges it.
    pub fn try_hedge(&self, lane: Lane) -> bool {
        let budget = &mut self.measurements.lock().hedge_budgets[get_lane_index(lane)];
        (*budget >= 1.0).then(|| *budget -= 1.0).is_some()
    }

    pub fn begin_call(&self, number: u16, lane: Lane) -> PendingCall<'_> {
        let started = Instant::now();
        let unused = ServerLoad {
            pending_calls: 0,
            mean_seconds: 0.0,
            last_call: started,
            last_reply: started,
            avoided_until: started,
        };
        let mut measurements = self.measurements.lock();
        let load = measurements.servers.entry(number).or_insert(unused);
        (load.pending_calls, load.last_call) = (load.pending_calls.saturating_add(1), started);
        PendingCall { health: self, number, lane, started, succeeded: None }
    }
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        let now = Instant::now();
        let latency = now - self.started;
        let lane_index = get_lane_index(self.lane);
        let Measurements { servers, hedge_delays, hedge_budgets } =
            &mut *self.health.measurements.lock();
        let load = servers.get_mut(&self.number).expect("the call has begun");
        load.pending_calls = load.pending_calls.saturating_sub(1);
        let is_late = latency > hedge_delays[lane_index];
        if self.succeeded == Some(true) {
            load.last_reply = now;
            hedge_budgets[lane_index] =
                (hedge_budgets[lane_index] + HEDGES_PER_CALL).min(MAX_HEDGE_BUDGETS[lane_index]);
        } else if is_late && self.lane != Lane::Interactive && load.last_reply <= self.started {
            // These lanes do not rank by latency, so a paused server would use up the budget.
            load.avoided_until = now + AVOIDANCE_PERIOD;
        }
        let estimated_latency = match self.succeeded {
            Some(false) => return load.avoided_until = now + AVOIDANCE_PERIOD,
            Some(true) => latency,
            None if is_late => 2 * latency,
            None => latency.max(Duration::from_secs_f32(load.mean_seconds)),
        };
        if self.lane == Lane::Interactive {
            load.mean_seconds += (estimated_latency.as_secs_f32() - load.mean_seconds) / 8.0;
        }
        let factor = 1.0 + QUANTILE_STEP * (f32::from(is_late) - HEDGED_FRACTION);
        hedge_delays[lane_index] = hedge_delays[lane_index]
            .mul_f32(factor)
            .clamp(MIN_HEDGE_DELAYS[lane_index], 50 * MIN_HEDGE_DELAYS[lane_index]);
    }
}

fn get_lane_index(lane: Lane) -> usize {
    usize::from(lane != Lane::Interactive)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hedges_stay_a_tenth_of_the_calls_when_every_call_is_late() {
        let health = ServerHealth::default();
        let mut hedge_count = 0;
        for _ in 0..1000 {
            let mut call = health.begin_call(1, Lane::Large);
            hedge_count += usize::from(health.try_hedge(Lane::Large));
            call.succeeded = Some(true);
        }
        assert!((100..=116).contains(&hedge_count), "hedge_count = {hedge_count}");
        assert!(health.try_hedge(Lane::Interactive));
    }
}
