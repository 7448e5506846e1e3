//! Which owner is asked, when a call counts as late, and how many late tasks are hedged. No I/O.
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

/// After this long without a sample, the next one has most of the weight in a mean.
const MEAN_DECAY_TIME: Duration = Duration::from_millis(250);
const MIN_SAMPLE_WEIGHT: f32 = 1.0 / 32.0;
/// Is added to each mean round trip, so that differences within one machine or rack do not count.
const BASE_COST: Duration = Duration::from_millis(2);
/// A later owner is asked if its cost is lower by this factor. Each move costs hidden sets and parts.
const PREFERENCE_FACTOR: f32 = 2.5;
/// Each cost is multiplied by up to this, so that two owners share the searches over a range of latencies.
const MAX_COST_FACTOR: f32 = 1.6;

/// A call ends with its last task, so only tasks of one size share it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum TaskSize {
    /// It needs at most one round with the servers.
    OneRound,
    TwoRounds,
    /// It has a call of its own, whose duration is unknown.
    Large,
}

/// The recent mean of an owner's round trips. It rises with the owner's load, pauses and distance.
#[derive(Default)]
pub(super) struct MeanLatency(Option<Duration>);

impl MeanLatency {
    /// `interval` is the time since the previous sample.
    pub fn record_latency(&mut self, latency: Duration, interval: Duration) {
        let weight =
            (1.0 - (-interval.div_duration_f32(MEAN_DECAY_TIME)).exp()).max(MIN_SAMPLE_WEIGHT);
        let mean = self.0.unwrap_or(latency);
        self.0 = Some(mean.mul_f32(1.0 - weight) + latency.mul_f32(weight));
    }

    /// Returns a cost by which owners compete for one division. `fraction` is uniform from 0 to 1,
    /// so that the coordinators do not all move to one owner at once.
    pub fn compute_cost(&self, fraction: f32) -> Option<Duration> {
        Some((self.0? + BASE_COST).mul_f32(MAX_COST_FACTOR.powf(fraction)))
    }
}

/// Returns the index of the owner to ask, among some in their order of preference with these `costs`.
/// The preferred ones of all runs are few, so a search that keeps to them has few parts.
pub(super) fn select_owner(costs: &[Option<Duration>]) -> usize {
    let Some(&Some(first_cost)) = costs.first() else { return 0 };
    let later = (1..costs.len()).filter_map(|index| Some((costs[index]?, index))).min();
    later
        .filter(|(cost, _)| cost.mul_f32(PREFERENCE_FACTOR) < first_cost)
        .map_or(0, |(_, index)| index)
}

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

/// For the tasks of one size and one coordinator, on all owners.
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

    /// Returns the share of the divisions in which the second of two owners with these means is asked.
    fn measure_second_share(millis: [u64; 2]) -> f32 {
        let means = millis.map(|millis| MeanLatency(Some(Duration::from_millis(millis))));
        let fractions = itertools::iproduct!(0..50_u8, 0..50_u8);
        let choices = fractions.map(|(left, right)| {
            let costs = [(0, left), (1, right)];
            select_owner(
                &costs.map(|(index, step)| means[index].compute_cost(f32::from(step) / 50.0)),
            )
        });
        choices.sum::<usize>() as f32 / 2500.0
    }

    #[test]
    fn share_of_the_other_owner_rises_with_the_latency_of_the_preferred_one() {
        let shares = [1, 5, 8, 10, 14, 19, 400].map(|millis| measure_second_share([millis, 3]));
        assert!(shares.is_sorted(), "{shares:?}");
        assert_eq!((shares[1], shares[5]), (0.0, 1.0));
        assert!((0.3..0.7).contains(&shares[3]), "{shares:?}");
        assert_eq!(select_owner(&[None, Some(Duration::ZERO)]), 0);
    }

    #[test]
    fn mean_of_an_unused_owner_recovers_within_a_second_of_probes() {
        let mut mean = MeanLatency(Some(Duration::from_millis(50)));
        (0..10).for_each(|_| mean.record_latency(Duration::ZERO, Duration::from_millis(100)));
        assert!(mean.0 < Some(Duration::from_millis(1)), "{:?}", mean.0);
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
