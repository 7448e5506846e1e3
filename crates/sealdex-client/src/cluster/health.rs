//! Tracks which servers are slow or failing, to choose replicas and hedge delays.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use sealdex_protocol::membership::Membership;
use sealdex_protocol::transport::Lane;
use tokio::time::Instant;

/// How long a server is used only as a last resort after it failed or was too slow.
const AVOIDANCE_PERIOD: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct ServerHealth(Mutex<Measurements>);

#[derive(Default)]
struct Measurements {
    servers: HashMap<u16, ServerLoad>,
    /// Moving averages of the latency on the interactive lane, and on the others.
    mean_latencies: [Duration; 2],
}

#[derive(Clone, Copy, Default)]
struct ServerLoad {
    pending_calls: u32,
    avoided_until: Option<Instant>,
}

/// Orders servers from the most to the least suitable.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub is_avoided: bool,
    pending_calls: u32,
    tie_breaker: u32,
}

/// One call in flight. If it is dropped after the hedge delay, its server counts as slow.
pub(super) struct PendingCall<'a> {
    health: &'a ServerHealth,
    number: u16,
    lane: Lane,
    started: Instant,
    pub succeeded: Option<bool>,
}

impl Measurements {
    fn get_hedge_delay(&self, lane: Lane) -> Duration {
        let is_large = lane != Lane::Interactive;
        let minimum = Duration::from_millis(if is_large { 50 } else { 2 });
        minimum + 3 * self.mean_latencies[usize::from(is_large)]
    }
}

impl ServerHealth {
    /// Returns one rank for each member.
    pub fn rank_members(&self, membership: &Membership) -> Vec<Rank> {
        let now = Instant::now();
        let measurements = self.0.lock();
        let ranks = membership.members.iter().map(|member| {
            let load = measurements.servers.get(&member.id.number).copied().unwrap_or_default();
            Rank {
                is_avoided: member.is_down || load.avoided_until.is_some_and(|until| now < until),
                pending_calls: load.pending_calls,
                tie_breaker: rand::random(),
            }
        });
        ranks.collect()
    }

    /// Returns how long to wait for a reply before asking another server.
    pub fn get_hedge_delay(&self, lane: Lane) -> Duration {
        self.0.lock().get_hedge_delay(lane)
    }

    pub fn begin_call(&self, number: u16, lane: Lane) -> PendingCall<'_> {
        self.0.lock().servers.entry(number).or_default().pending_calls += 1;
        PendingCall { health: self, number, lane, started: Instant::now(), succeeded: None }
    }
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        let now = Instant::now();
        let latency = now - self.started;
        let mut measurements = self.health.0.lock();
        let hedge_delay = measurements.get_hedge_delay(self.lane);
        if self.succeeded == Some(true) {
            let mean =
                &mut measurements.mean_latencies[usize::from(self.lane != Lane::Interactive)];
            *mean = (*mean * 63 + latency.min(4 * hedge_delay)) / 64;
        }
        let load = measurements.servers.entry(self.number).or_default();
        load.pending_calls -= 1;
        if !self.succeeded.unwrap_or(latency < hedge_delay) {
            load.avoided_until = Some(now + AVOIDANCE_PERIOD);
        }
    }
}
