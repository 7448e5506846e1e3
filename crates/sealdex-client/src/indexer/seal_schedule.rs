//! Decides when a seal is due, and when one is so late that another client should seal beside it.
//!
//! Every client times the seals of all others from the log, so a hedge needs no message.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use sealdex_protocol::SessionId;
use sealdex_protocol::command::Task;
use sealdex_protocol::limits::MAX_TAIL_BYTES;
use sealdex_protocol::state::ClusterState;
use tokio::time::{Instant, sleep};

/// The tail is sealed at this size, which is about 2,000 texts or 20,000 documents of labels.
pub(super) const SEAL_BYTES: u64 = 16 << 20;
/// Replaces it where [`prefers_segments`]: texts of this size have the pairs for a segment.
const SEGMENT_SEAL_BYTES: u64 = 28 << 20;
/// Two gateways' indexes of a text in memory cost about as much as its part of a segment.
const MIN_SEGMENT_GATEWAYS: usize = 4;
/// A seal stops waiting for its segment when the tail has this size.
pub(super) const LATE_SEGMENT_TAIL_BYTES: u64 = MAX_TAIL_BYTES - SEAL_BYTES / 2;
/// A seal that may be waiting for its segment is hedged only a further seal's bytes later, or at this age.
const LATE_SEAL_AGE: Duration = Duration::from_secs(6);
/// The tail is sealed when its oldest update has this age.
const SEAL_AGE: Duration = Duration::from_secs(10);
/// A seal is overdue after this multiple of the median duration of recent ones.
const HEDGE_FACTOR: f64 = 1.5;
const MIN_HEDGE_DELAY: Duration = Duration::from_secs(1);
const MAX_DURATION_SAMPLES: usize = 5;
/// A client whose last seal was hedged claims tasks this much later than the others.
const CLAIM_DELAY: Duration = Duration::from_millis(500);
const CLAIM_DELAY_PERIOD: Duration = Duration::from_secs(120);

/// Whether so many gateways would index a run in memory that a large seal should try to build its
/// segment, although that leaves less of the tail for a hedge.
pub(super) fn prefers_segments(state: &ClusterState) -> bool {
    let gateways = state.membership.gateways.iter().filter(|gateway| !gateway.is_revoked);
    gateways.count() >= MIN_SEGMENT_GATEWAYS
}

pub(super) struct SealSchedule {
    seal_bytes: u64,
    max_age: Duration,
    /// The index of the oldest update in the tail, and when it was first seen there.
    oldest: (Option<u64>, Instant),
    /// The seals that were seen open since the last publication of one, oldest first.
    attempts: Vec<SealAttempt>,
    /// Those of the latest large seals, each divided by its cost.
    durations: VecDeque<Duration>,
}

struct SealAttempt {
    session: SessionId,
    start_time: Instant,
    /// Its expected duration, relative to that of a seal of `seal_bytes`, of which half is fixed.
    cost: f64,
}

impl SealSchedule {
    /// The tail is sealed at `seal_bytes`, and at the latest when an update has `max_age`.
    pub fn new(seal_bytes: u64, max_age: Duration, now: Instant) -> Self {
        let (attempts, durations) = Default::default();
        Self {
            seal_bytes,
            max_age: max_age.min(SEAL_AGE),
            oldest: (None, now),
            attempts,
            durations,
        }
    }

    /// Returns the task to claim in `state`, if any. With `is_forced`, any update makes a seal due.
    pub fn select_task(
        &mut self,
        state: &ClusterState,
        now: Instant,
        is_forced: bool,
    ) -> Option<Task> {
        self.record_state(state, now);
        let tries_segment = self.seal_bytes == SEAL_BYTES && prefers_segments(state);
        let due_bytes = if tries_segment { SEGMENT_SEAL_BYTES } else { self.seal_bytes };
        let Some(latest) = state.iter_seals().last() else {
            let is_due = is_forced
                || state.tail_bytes >= due_bytes
                || self.get_unsealed_time(now) >= self.max_age;
            return (is_due && !state.tail.is_empty()).then_some(Task::Seal);
        };
        let may_await_segment = tries_segment
            && state.tail_bytes < LATE_SEGMENT_TAIL_BYTES + SEAL_BYTES
            && self.attempts.first().is_some_and(|first| now - first.start_time < LATE_SEAL_AGE);
        // A hedge repeats work, which pays only if the tail is filling.
        (state.tail_bytes >= 2 * self.seal_bytes && !may_await_segment && self.is_overdue(now))
            .then_some(Task::HedgeSeal(latest))
    }

    /// Returns for how long the oldest update in the tail has been that.
    pub fn get_unsealed_time(&self, now: Instant) -> Duration {
        self.oldest.0.map(|_| now - self.oldest.1).unwrap_or_default()
    }

    fn record_state(&mut self, state: &ClusterState, now: Instant) {
        let first_index = state.tail.front().map(|entry| entry.index);
        if self.oldest.0 != first_index {
            self.oldest = (first_index, now);
        }
        let sealed_index = state.catalog.sealed_index;
        if self.attempts.first().is_some_and(|first| first.session.0 <= sealed_index) {
            let winner = self.attempts.drain(..).find(|attempt| attempt.session.0 == sealed_index);
            if let Some(SealAttempt { start_time, cost: cost @ 1.0.., .. }) = winner {
                self.durations.push_front((now - start_time).div_f64(cost));
                self.durations.truncate(MAX_DURATION_SAMPLES);
            }
        }
        for session in state.iter_seals() {
            if self.attempts.last().is_none_or(|last| last.session < session) {
                let entries = state.tail.iter().take_while(|entry| entry.index < session.0);
                let byte_count: u64 = entries.map(|entry| entry.record_bytes).sum();
                let cost = (1.0 + byte_count as f64 / self.seal_bytes as f64) / 2.0;
                self.attempts.push(SealAttempt { session, start_time: now, cost });
            }
        }
    }

    /// Each further attempt gets twice the time, because then all clients are probably slow.
    fn is_overdue(&self, now: Instant) -> bool {
        let Some(last) = self.attempts.last() else { return false };
        let mut durations = Vec::from_iter(self.durations.iter().copied());
        durations.sort_unstable();
        let median = durations.get(durations.len() / 2).copied().unwrap_or_default();
        let delay = median.mul_f64(HEDGE_FACTOR).max(MIN_HEDGE_DELAY);
        let backoff_factor = f64::from(1 << (self.attempts.len() - 1).min(6));
        now - last.start_time >= delay.mul_f64(last.cost.max(1.0) * backoff_factor)
    }
}

/// Lets the other clients claim tasks first, after a seal of this one was overdue.
#[derive(Default)]
pub(super) struct ClaimDelay {
    expiry: Mutex<Option<Instant>>,
}

impl ClaimDelay {
    /// Returns whether this client's seal `session` is closed in `state`, and notes if it was hedged.
    /// `sealed_index` is that of the catalog when it opened.
    pub fn observe_seal(
        &self,
        state: &ClusterState,
        session: SessionId,
        sealed_index: u64,
    ) -> bool {
        let is_latest = state.iter_seals().last() == Some(session);
        let is_hedged = state.catalog.sealed_index > session.0
            || (state.catalog.sealed_index == sealed_index && !is_latest);
        if is_hedged {
            *self.expiry.lock() = Some(Instant::now() + CLAIM_DELAY_PERIOD);
        }
        state.is_session_closed(session)
    }

    /// Ends the delay, so that all clients cannot keep one.
    pub fn reset(&self) {
        self.expiry.lock().take();
    }

    pub async fn wait_before_claim(&self) {
        if self.expiry.lock().is_some_and(|expiry| Instant::now() < expiry) {
            sleep(CLAIM_DELAY).await;
        }
    }
}

#[cfg(test)]
mod tests;
