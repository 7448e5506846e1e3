//! What a client keeps between the attempts of a download. No I/O.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sealdex_protocol::chain::{Digest, LogState};
use tokio::time::Instant;

use crate::tasks::OPERATION_TIMEOUT;

pub(super) const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(60);

/// The time for which an attempt explains the failures of other barriers, and lets those that waited for it end.
const GRACE_PERIOD: Duration = OPERATION_TIMEOUT.saturating_mul(2);
/// An attempt after this long begins a new download. A leader that is silent in between is deposed.
const MAX_ATTEMPT_INTERVAL: Duration = GRACE_PERIOD.saturating_mul(2);

#[derive(Default)]
pub(super) struct Downloads {
    times: Mutex<AttemptTimes>,
    /// The last state and its hash, until the replica has it. A barrier may need a newer reply of the leader first.
    pub last_state: Mutex<Option<(Arc<LogState>, Digest)>>,
}

#[derive(Default)]
struct AttemptTimes {
    /// The first of the consecutive attempts that have had no success, or its last progress.
    first: Option<Instant>,
    last: Option<Instant>,
    has_failed: bool,
}

impl Downloads {
    /// Records that the leader has named a backlog.
    pub fn record_attempt(&self) {
        let (times, now) = (&mut *self.times.lock(), Instant::now());
        if times.last.is_none_or(|last| now - last >= MAX_ATTEMPT_INTERVAL) {
            *times = AttemptTimes::default();
        }
        times.first.get_or_insert(now);
        times.last = Some(now);
    }

    /// Records a chunk from a follower, for which a slow link is no fault of the leader. That ends
    /// with the first failure, or a leader could have the same chunks read forever.
    pub fn record_progress(&self) {
        self.record_attempt();
        let times = &mut *self.times.lock();
        if !times.has_failed {
            times.first = times.last;
        }
    }

    pub fn record_failure(&self) {
        self.times.lock().has_failed = true;
    }

    pub fn record_success(&self) {
        *self.times.lock() = AttemptTimes { last: Some(Instant::now()), ..Default::default() };
    }

    /// Whether a download explains why the leader's replies do not reach the replica.
    pub fn is_in_progress(&self) -> bool {
        let times = self.times.lock();
        times.last.is_some_and(|time| time.elapsed() < GRACE_PERIOD)
            && times.first.is_none_or(|time| time.elapsed() < DOWNLOAD_TIMEOUT)
    }

    pub fn discard_state(&self) {
        self.last_state.lock().take();
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn download_after_an_abandoned_one_has_its_own_timeout() {
        let downloads = Downloads::default();
        downloads.record_attempt();
        advance(10 * DOWNLOAD_TIMEOUT).await;
        assert!(!downloads.is_in_progress());
        downloads.record_attempt();
        assert!(downloads.is_in_progress());
    }

    #[tokio::test(start_paused = true)]
    async fn slow_download_has_no_timeout_until_it_fails() {
        let downloads = Downloads::default();
        for expected in [true, false] {
            for _ in 0..2 * DOWNLOAD_TIMEOUT.as_secs() {
                downloads.record_progress();
                advance(Duration::from_secs(1)).await;
            }
            assert_eq!(downloads.is_in_progress(), expected);
            downloads.record_failure();
        }
    }

    /// An open bug: journal/bugs/open/large-state-on-a-slow-link.md.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a chunk is still arriving")]
    async fn download_is_in_progress_between_slow_chunks() {
        let downloads = Downloads::default();
        downloads.record_progress();
        // A chunk of the state and one of commands share 5 Mbit/s.
        advance(Duration::from_secs(13)).await;
        assert!(downloads.is_in_progress(), "the download ends while a chunk is still arriving");
    }

    #[tokio::test(start_paused = true)]
    async fn leader_cannot_extend_a_download_without_a_success() {
        let downloads = Downloads::default();
        for seconds in 0..2 * DOWNLOAD_TIMEOUT.as_secs() {
            downloads.record_attempt();
            assert_eq!(downloads.is_in_progress(), seconds < DOWNLOAD_TIMEOUT.as_secs());
            advance(Duration::from_secs(1)).await;
        }
        // Silence shows before it begins a new download.
        downloads.record_success();
        downloads.record_attempt();
        advance(MAX_ATTEMPT_INTERVAL - OPERATION_TIMEOUT).await;
        assert!(!downloads.is_in_progress());
    }
}
