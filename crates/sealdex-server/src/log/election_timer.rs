//! What a follower has heard from leaders and candidates, and when it campaigns next.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

pub(super) const STEPS_PER_TIMEOUT: u32 = 10;
const MAX_BACKOFF_EXPONENT: u32 = 3;

pub(super) struct ElectionTimer {
    state: Mutex<TimerState>,
    /// Notified on a sign that the leader has failed.
    pub check_requested: Notify,
    /// Notified when the deadline has become earlier.
    pub deadline_changed: Notify,
}

struct TimerState {
    start_time: Instant,
    leader_contact_time: Instant,
    /// Campaigns since the last message from a leader.
    campaign_count: u32,
    /// The fraction of a timeout by which the next campaign is delayed. It is random after a campaign,
    /// because rivals that have each voted for themselves can have the same rank.
    jitter: f64,
    has_granted_pre_vote: bool,
    /// The leader has failed a ping, and no campaign or vote has followed yet.
    is_leader_suspected: bool,
    /// Set from the start until a leader is heard.
    is_before_first_leader: bool,
}

impl ElectionTimer {
    pub fn new() -> Self {
        Self {
            state: Mutex::new(TimerState::new()),
            check_requested: Notify::new(),
            deadline_changed: Notify::new(),
        }
    }

    pub fn record_leader_contact(&self) {
        *self.state.lock() = TimerState::new();
    }

    pub fn get_time_without_leader(&self) -> Duration {
        self.state.lock().leader_contact_time.elapsed()
    }

    /// Whether a leader has been heard within the last `period`.
    pub fn has_heard_leader(&self, period: Duration) -> bool {
        !self.is_before_first_leader() && self.get_time_without_leader() < period
    }

    pub fn restart(&self) {
        self.state.lock().start_time = Instant::now();
    }

    /// Shortens the timeout and returns `true`, unless the leader was heard after `silence_start` or
    /// an election is under way.
    pub fn suspect_leader(&self, silence_start: Instant) -> bool {
        let mut state = self.state.lock();
        if state.leader_contact_time > silence_start
            || state.is_leader_suspected
            || state.campaign_count > 0
        {
            return false;
        }
        state.is_leader_suspected = true;
        state.start_time = Instant::now();
        self.deadline_changed.notify_one();
        true
    }

    pub fn record_vote(&self) {
        let mut state = self.state.lock();
        state.start_time = Instant::now();
        state.is_leader_suspected = false;
    }

    /// Gives the candidate time to win. Only once, because it may be unable to receive replies.
    pub fn record_pre_vote(&self) {
        let mut state = self.state.lock();
        if !std::mem::replace(&mut state.has_granted_pre_vote, true) {
            state.start_time = Instant::now();
        }
    }

    /// Starts the first timeout, when the replica becomes active.
    pub fn record_start(&self) {
        *self.state.lock() = TimerState { is_before_first_leader: true, ..TimerState::new() };
    }

    /// Whether no leader has been heard since [`Self::record_start`].
    pub fn is_before_first_leader(&self) -> bool {
        self.state.lock().is_before_first_leader
    }

    pub fn get_deadline(&self, timeout: Duration, rank: u32) -> Instant {
        let state = self.state.lock();
        let backoff = 1 << state.campaign_count.min(MAX_BACKOFF_EXPONENT);
        let first_delay = match (state.is_leader_suspected, state.has_granted_pre_vote) {
            (false, _) => timeout,
            (true, true) => timeout / 5,
            // The other followers need this long to suspect the leader too.
            (true, false) => timeout / 50,
        };
        let rank_delay = timeout / STEPS_PER_TIMEOUT * ((rank + 1) * backoff - 1);
        state.start_time + first_delay + rank_delay + timeout.mul_f64(state.jitter)
    }

    pub fn record_campaign(&self) {
        let mut state = self.state.lock();
        state.start_time = Instant::now();
        state.campaign_count = state.campaign_count.saturating_add(1);
        state.jitter = rand::random();
        state.has_granted_pre_vote = false;
        state.is_leader_suspected = false;
    }
}

impl TimerState {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            start_time: now,
            leader_contact_time: now,
            campaign_count: 0,
            jitter: 0.0,
            has_granted_pre_vote: false,
            is_leader_suspected: false,
            is_before_first_leader: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rivals_of_equal_rank_drift_apart_by_the_longest_allowed_round_trip() {
        let timeout = Duration::from_secs(3600);
        let rivals = [ElectionTimer::new(), ElectionTimer::new()];
        // A quarter of the rounds separates them.
        assert!((0..200).any(|_| {
            rivals.iter().for_each(ElectionTimer::record_campaign);
            let [first, second] = rivals.each_ref().map(|timer| timer.get_deadline(timeout, 1));
            first.max(second) - first.min(second) > timeout / 2
        }));
    }
}
