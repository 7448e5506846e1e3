//! When a call to an owner counts as late, and how many late tasks are hedged. No I/O.
//! `journal/decisions/search/slow-owners.md` has the measurements.

use std::time::Duration;

const INITIAL_MEDIAN: Duration = Duration::from_millis(25);
/// The factor by which one sample moves the estimate of a median. It doubles in 15 samples.
const MEDIAN_STEP: f32 = 1.05;
/// A call is late after this multiple of the median. A high quantile would be that of the slowest owner.
const LATE_FACTOR: u32 = 2;
/// Shorter delays are those of a thread that waits for a core.
const MIN_LATE_DELAY: Duration = Duration::from_millis(20);
const MAX_LATE_DELAY: Duration = Duration::from_secs(1);
/// The hedges that each task pays for. When all owners are late, more would only add load.
const HEDGES_PER_TASK: f32 = 0.1;
/// The hedges that can be saved up for a stall.
const MAX_HEDGE_BUDGET: f32 = 256.0;

/// Estimates the median latency of some calls.
pub(super) struct MedianLatency(Duration);

impl Default for MedianLatency {
    fn default() -> Self {
        Self(INITIAL_MEDIAN)
    }
}

impl MedianLatency {
    /// Unless the call `is_answered`, `latency` is only a lower bound.
    pub fn record_latency(&mut self, latency: Duration, is_answered: bool) {
        if latency > self.0 {
            self.0 = self.0.mul_f32(MEDIAN_STEP).min(MAX_LATE_DELAY / LATE_FACTOR);
        } else if is_answered {
            self.0 = self.0.div_f32(MEDIAN_STEP).max(MIN_LATE_DELAY / LATE_FACTOR);
        }
    }

    pub fn get_late_delay(&self) -> Duration {
        LATE_FACTOR * self.0
    }
}

/// For the small tasks of one coordinator, on all owners.
#[derive(Default)]
pub(super) struct HedgePolicy {
    pub latency: MedianLatency,
    spent_budget: f32,
}

impl HedgePolicy {
    /// Returns after how long a new task is late.
    pub fn begin_task(&mut self) -> Duration {
        self.spent_budget = (self.spent_budget - HEDGES_PER_TASK).max(0.0);
        self.latency.get_late_delay()
    }

    /// Returns whether the budget allows another hedge, and charges it.
    pub fn try_hedge(&mut self) -> bool {
        (self.spent_budget + 1.0 <= MAX_HEDGE_BUDGET).then(|| self.spent_budget += 1.0).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_owner_of_three_does_not_raise_the_delay_but_all_three_do() {
        let mut latency = MedianLatency::default();
        for (millis, expected) in [([30, 30, 900], 54..70), ([200, 200, 200], 360..440)] {
            for &millis in millis.iter().cycle().take(300) {
                latency.record_latency(Duration::from_millis(millis), true);
                latency.record_latency(Duration::ZERO, false);
            }
            let delay = latency.get_late_delay();
            assert!(expected.contains(&delay.as_millis()), "{delay:?} is not in {expected:?}");
        }
    }

    #[test]
    fn hedges_stay_a_tenth_of_the_tasks_when_every_task_is_late() {
        let mut policy = HedgePolicy::default();
        let hedged = (0..10_000).filter(|_| {
            policy.begin_task();
            policy.try_hedge()
        });
        assert!((1250..=1260).contains(&hedged.count()));
    }
}
