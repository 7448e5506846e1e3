//! A concurrency limit that follows latency, because the cost of a request is unknown.

use std::time::Duration;

use super::class::ClassLimits;
use crate::limits::{MAX_TARGET_LATENCY, MIN_TARGET_LATENCY};

/// A request waits for a thread about ten times. So below this ratio of its latency to one such
/// wait, those are half of it.
const MAX_LOADED_RATIO: u32 = 20;
/// A slow request lowers the limit by less than it frees, so a falling limit still admits some.
const LIMIT_STEP: f64 = 0.25;
/// The limit starts at this multiple of the minimum. It grows further only while it is used.
const HEADROOM: usize = 8;

pub(super) struct AdaptiveLimit {
    pub class: ClassLimits,
    /// How many requests of a lone user may run.
    current: f64,
}

impl AdaptiveLimit {
    pub fn new(class: ClassLimits) -> Self {
        let current = class.max_running.min(HEADROOM * class.min_running) as f64;
        Self { class, current }
    }

    pub fn get_current(&self) -> usize {
        self.current as usize
    }

    /// Records the `latency` of one of `running_count` requests. The limit settles where half of
    /// the requests meet the target.
    ///
    /// A short `scheduling_delay` shows that the request has waited for other machines. A lower limit
    /// shortens that only if they are overloaded, so it then has the greatest target.
    pub fn record_latency(
        &mut self,
        latency: Duration,
        scheduling_delay: Duration,
        running_count: usize,
    ) {
        let ClassLimits { min_running, max_running, .. } = self.class;
        let is_loaded = MAX_LOADED_RATIO * scheduling_delay >= latency;
        if latency >= if is_loaded { MIN_TARGET_LATENCY } else { MAX_TARGET_LATENCY } {
            self.current = (self.current - LIMIT_STEP).max(min_running as f64);
        } else if self.get_current() < (2 * running_count).max(HEADROOM * min_running) {
            self.current = (self.current + LIMIT_STEP).min(max_running as f64);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_falls_with_queueing_delay_but_not_with_distance() {
        let class = ClassLimits { name: "", max_admitted: 0, max_running: 512, min_running: 8 };
        // The time of a request on the network, on this gateway's threads, and on other machines.
        for (distance_millis, own_millis, remote_millis, expected) in [
            (0, 0, 0, 512..=512),
            (0, 1, 0, 90..=110),
            (0, 100, 0, 8..=8),
            (150, 0, 0, 512..=512),
            (100, 1, 0, 90..=110),
            (300, 0, 0, 512..=512),
            (0, 0, 5, 90..=110),
            (0, 0, 100, 8..=8),
        ] {
            let mut limit = AdaptiveLimit::new(class);
            for _ in 0..20_000 {
                let count = limit.get_current();
                let [own, remote] = [own_millis, remote_millis]
                    .map(|millis| Duration::from_millis(millis * count as u64));
                limit.record_latency(
                    Duration::from_millis(distance_millis) + own + remote,
                    own / 10,
                    count,
                );
            }
            assert!(
                expected.contains(&limit.get_current()),
                "{} is not in {expected:?}",
                limit.get_current()
            );
        }
    }
}
