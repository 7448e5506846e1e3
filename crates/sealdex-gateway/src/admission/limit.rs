//! A concurrency limit that follows latency, because the cost of a request is unknown.

use std::time::Duration;

use super::class::ClassLimits;
use crate::limits::{MAX_TARGET_LATENCY, MIN_TARGET_LATENCY};

/// The factor by which one sample moves the estimate of a median. It doubles in 28 samples.
const MEDIAN_STEP: f64 = 1.025;
/// A slow request lowers the limit by less than it frees, so a falling limit still admits some.
const LIMIT_STEP: f64 = 0.25;
/// The limit starts at this multiple of the minimum. It grows further only while it is used.
const HEADROOM: usize = 8;

pub(super) struct AdaptiveLimit {
    pub class: ClassLimits,
    /// How many requests of a lone user may run.
    current: f64,
    /// The median latency at low concurrency, which distant servers raise.
    base_latency: Duration,
}

impl AdaptiveLimit {
    pub fn new(class: ClassLimits) -> Self {
        let current = class.max_running.min(HEADROOM * class.min_running) as f64;
        Self { class, current, base_latency: MIN_TARGET_LATENCY / 2 }
    }

    pub fn get_current(&self) -> usize {
        self.current as usize
    }

    /// Records the `latency` of one of `running_count` requests. The limit settles where half of
    /// the requests meet the target.
    ///
    /// The latency of a gateway that `is_partitioned` includes the stalls and failovers of other
    /// gateways, which a lower limit does not shorten. So it has the greatest target.
    pub fn record_latency(
        &mut self,
        latency: Duration,
        running_count: usize,
        is_partitioned: bool,
    ) {
        let ClassLimits { min_running, max_running, .. } = self.class;
        let previous_base_latency = self.base_latency;
        if running_count <= 2 * min_running {
            let step = if latency > self.base_latency { MEDIAN_STEP } else { MEDIAN_STEP.recip() };
            self.base_latency = self
                .base_latency
                .mul_f64(step)
                .clamp(MIN_TARGET_LATENCY / 2, MAX_TARGET_LATENCY / 2);
        }
        let target = if is_partitioned { MAX_TARGET_LATENCY } else { 2 * self.base_latency };
        if latency >= target {
            self.current = (self.current - LIMIT_STEP).max(min_running as f64);
        } else if self.base_latency <= previous_base_latency
            && self.get_current() < (2 * running_count).max(HEADROOM * min_running)
        {
            // While the estimate rises, the limit must stay in the range in which it is sampled.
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
        for (distance_millis, service_millis, expected) in [
            (0, 0, 512..=512),
            (0, 1, 90..=110),
            (0, 100, 8..=8),
            (150, 0, 512..=512),
            (100, 1, 100..=200),
            (300, 0, 512..=512),
        ] {
            let mut limit = AdaptiveLimit::new(class);
            for _ in 0..20_000 {
                let millis = distance_millis + service_millis * limit.get_current() as u64;
                limit.record_latency(Duration::from_millis(millis), limit.get_current(), false);
            }
            assert!(
                expected.contains(&limit.get_current()),
                "{} is not in {expected:?}",
                limit.get_current()
            );
        }
    }

    #[test]
    fn limit_of_a_partitioned_gateway_still_falls_with_queueing_delay() {
        let class = ClassLimits { name: "", max_admitted: 0, max_running: 512, min_running: 8 };
        for (service_millis, expected) in [(5, 90..=110), (100, 8..=8)] {
            let mut limit = AdaptiveLimit::new(class);
            for _ in 0..20_000 {
                let latency = Duration::from_millis(service_millis * limit.get_current() as u64);
                limit.record_latency(latency, limit.get_current(), true);
            }
            assert!(expected.contains(&limit.get_current()), "{}", limit.get_current());
        }
    }
}
