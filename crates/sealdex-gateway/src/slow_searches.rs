//! Logs the stages of slow searches. A line has only names of this program and numbers.

use std::fmt::Write;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sealdex_transport::waits::{Timeline, WaitReason, record_wait};

/// In a stall every search is slow, so lines are at least this far apart.
const MIN_LINE_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct SlowSearchLog {
    threshold: Duration,
    /// The earliest time of the next line, and the slow searches since the last one.
    limiter: Mutex<(Instant, u64)>,
}

impl SlowSearchLog {
    pub fn new(threshold: Duration) -> Self {
        Self { threshold, limiter: Mutex::new((Instant::now(), 0)) }
    }

    /// Records a search that has had its reply's head after `duration`.
    pub fn record_search(
        &self,
        (operation, status): (&'static str, u16),
        duration: Duration,
        timeline: &Timeline,
    ) {
        let other_time = duration.saturating_sub(timeline.get_total_time());
        record_wait(WaitReason::Other, other_time);
        if duration < self.threshold {
            return;
        }
        let Some(omitted_count) = self.reserve_line(Instant::now()) else { return };
        let mut times = format!("total_ms={:.1}", 1e3 * duration.as_secs_f64());
        for (reason, time) in
            timeline.list_times().into_iter().chain([(WaitReason::Other, other_time)])
        {
            _ = write!(times, " {}_ms={:.1}", reason.get_name(), 1e3 * time.as_secs_f64());
        }
        tracing::warn!(operation, status, omitted_count, "slow search: {times}");
    }

    /// Returns the number of omitted searches since the last line, unless this one is omitted too.
    fn reserve_line(&self, now: Instant) -> Option<u64> {
        let (next_time, omitted_count) = &mut *self.limiter.lock();
        if now < *next_time {
            *omitted_count += 1;
            return None;
        }
        *next_time = now + MIN_LINE_INTERVAL;
        Some(std::mem::take(omitted_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_are_spaced_and_count_the_omitted_searches() {
        let (log, now) = (SlowSearchLog::new(Duration::ZERO), Instant::now());
        let counts = [0, 0, 0, 1, 2].map(|step| log.reserve_line(now + step * MIN_LINE_INTERVAL));
        assert_eq!(counts, [Some(0), None, None, Some(2), Some(0)]);
    }
}
