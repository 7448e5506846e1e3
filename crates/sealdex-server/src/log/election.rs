//! Decides when a follower campaigns.
//!
//! Random timeouts that are short enough for a fast failover lie closer together than one fsync
//! when there are 40 voters, which can split the vote. So followers campaign in a fixed order that
//! starts after the last leader, one step apart.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::replica::Replica;
use super::types::{LogId, to_server_id};

/// The minimum time after its start for which a replica requires the longest known log.
const LONGEST_LOG_PERIOD: Duration = Duration::from_secs(3);
const STEPS_PER_TIMEOUT: u32 = 10;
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

    fn get_deadline(&self, timeout: Duration, rank: u32) -> Instant {
        let state = self.0.lock();
        let backoff = 1 << state.campaign_count.min(MAX_BACKOFF_EXPONENT);
        state.start_time + timeout + timeout / STEPS_PER_TIMEOUT * ((rank + 1) * backoff - 1)
    }

    fn record_campaign(&self) {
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

pub(super) async fn run_elections(replica: Arc<Replica>) {
    let Replica { timer, raft, store, .. } = &*replica;
    let timeout = replica.options.get_election_timeout();
    loop {
        // Only openraft's timer can end a leadership transfer whose target never campaigns.
        let is_leader = raft.is_leader();
        if raft.runtime_config().is_elect_enabled() != is_leader {
            raft.runtime_config().elect(is_leader);
        }
        let now = Instant::now();
        let deadline = timer.get_deadline(timeout, get_rank(&replica));
        if now < deadline {
            let wake_time = deadline.min(now + timeout);
            sleep_until(wake_time).await;
            // If this process was stalled, the leader's messages may be waiting in its sockets.
            let stall = wake_time.elapsed();
            if stall > timeout / STEPS_PER_TIMEOUT {
                tokio::time::sleep(stall.min(timeout)).await;
            }
        } else if is_leader
            || store.is_flushing()
            || replica.check_candidate(store.get_last_log_id()).is_err()
        {
            timer.restart();
        } else {
            timer.record_campaign();
            _ = raft.trigger().elect(true).await;
        }
    }
}

/// Counts the voters that campaign before this one and are not marked as down.
fn get_rank(replica: &Replica) -> u32 {
    let first = replica.store.get_vote().map_or(0, |vote| vote.leader_id.voted_for + 1);
    let configuration = replica.get_configuration();
    let membership = replica.machine.applied.read().state.membership.clone();
    let predecessors = configuration.voter_ids().filter(|&voter| {
        voter.wrapping_sub(first) < replica.node.wrapping_sub(first)
            && membership.get_member(to_server_id(voter)).is_some_and(|member| !member.is_down)
    });
    predecessors.count() as u32
}
