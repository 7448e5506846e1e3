//! What a follower has heard from leaders and candidates, and when it campaigns next.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::types::LogId;

/// The minimum time after its start for which a replica requires the longest known log.
const LONGEST_LOG_PERIOD: Duration = Duration::from_secs(3);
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
    has_granted_pre_vote: bool,
    /// The leader has failed a ping, and no campaign or vote has followed yet.
    is_leader_suspected: bool,
    /// The longest log among the peers at the start, and the end of [`LONGEST_LOG_PERIOD`].
    longest_log: Option<(LogId, Instant)>,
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

    /// Prefers a candidate whose log reaches `log_id`.
    ///
    /// If all servers stop at once, evidence of the last writes is lost with their memory, and a
    /// rollback of just those writes cannot be proved. The longest log still has their entries.
    pub fn prefer_log(&self, log_id: Option<LogId>) {
        self.state.lock().longest_log = log_id.map(|id| (id, Instant::now() + LONGEST_LOG_PERIOD));
    }

    /// Returns the argument of [`Self::prefer_log`] until a leader is heard. Its last entries may be
    /// uncommitted and on a failed server only, so the gateways' heads replace it after a timeout.
    pub fn get_preferred_log(&self, has_gateway_heads: impl Fn() -> bool) -> Option<LogId> {
        let (longest, deadline) = self.state.lock().longest_log?;
        (Instant::now() < deadline || !has_gateway_heads()).then_some(longest)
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
        state.start_time + first_delay + timeout / STEPS_PER_TIMEOUT * ((rank + 1) * backoff - 1)
    }

    pub fn record_campaign(&self) {
        let mut state = self.state.lock();
        state.start_time = Instant::now();
        state.campaign_count = state.campaign_count.saturating_add(1);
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
            has_granted_pre_vote: false,
            is_leader_suspected: false,
            longest_log: None,
        }
    }
}
