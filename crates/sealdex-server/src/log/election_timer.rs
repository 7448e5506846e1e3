//! What a follower has heard from leaders and candidates, and when it campaigns next.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::types::LogId;

/// The minimum time after its start for which a replica requires the longest known log.
const LONGEST_LOG_PERIOD: Duration = Duration::from_secs(3);
pub(super) const STEPS_PER_TIMEOUT: u32 = 10;
const MAX_BACKOFF_EXPONENT: u32 = 3;

pub(super) struct ElectionTimer(Mutex<TimerState>);

struct TimerState {
    start_time: Instant,
    leader_contact_time: Instant,
    /// Campaigns since the last message from a leader.
    campaign_count: u32,
    has_granted_pre_vote: bool,
    /// The longest log among the peers at the start, and the end of [`LONGEST_LOG_PERIOD`].
    longest_log: Option<(LogId, Instant)>,
}

impl ElectionTimer {
    pub fn new() -> Self {
        Self(Mutex::new(TimerState::new()))
    }

    pub fn record_leader_contact(&self) {
        *self.0.lock() = TimerState::new();
    }

    pub fn get_time_without_leader(&self) -> Duration {
        self.0.lock().leader_contact_time.elapsed()
    }

    pub fn restart(&self) {
        self.0.lock().start_time = Instant::now();
    }

    /// Gives the candidate time to win. Only once, because it may be unable to receive replies.
    pub fn record_pre_vote(&self) {
        let mut state = self.0.lock();
        if !std::mem::replace(&mut state.has_granted_pre_vote, true) {
            state.start_time = Instant::now();
        }
    }

    /// Prefers a candidate whose log reaches `log_id`.
    ///
    /// If all servers stop at once, evidence of the last writes is lost with their memory, and a
    /// rollback of just those writes cannot be proved. The longest log still has their entries.
    pub fn prefer_log(&self, log_id: Option<LogId>) {
        self.0.lock().longest_log = log_id.map(|id| (id, Instant::now() + LONGEST_LOG_PERIOD));
    }

    /// Returns the argument of [`Self::prefer_log`] until a leader is heard. Its last entries may be
    /// uncommitted and on a failed server only, so the gateways' heads replace it after a timeout.
    pub fn get_preferred_log(&self, has_gateway_heads: impl Fn() -> bool) -> Option<LogId> {
        let (longest, deadline) = self.0.lock().longest_log?;
        (Instant::now() < deadline || !has_gateway_heads()).then_some(longest)
    }

    pub fn get_deadline(&self, timeout: Duration, rank: u32) -> Instant {
        let state = self.0.lock();
        let backoff = 1 << state.campaign_count.min(MAX_BACKOFF_EXPONENT);
        state.start_time + timeout + timeout / STEPS_PER_TIMEOUT * ((rank + 1) * backoff - 1)
    }

    pub fn record_campaign(&self) {
        let mut state = self.0.lock();
        state.start_time = Instant::now();
        state.campaign_count = state.campaign_count.saturating_add(1);
        state.has_granted_pre_vote = false;
    }
}

impl TimerState {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            start_time: now,
            leader_contact_time: now,
            campaign_count: 0,
            has_granted_pre_vote: false,
            longest_log: None,
        }
    }
}
