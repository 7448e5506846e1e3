//! Paces the background work of a process by the latency that its requests see.
//!
//! All of that work shares one rate. While there is any, the process samples the latency of its disk
//! and its link ten times a second. The rate falls while the latency is over twice what it is with the
//! least background work, and rises otherwise. It never falls below [`MIN_BYTES_PER_SECOND`], so
//! the work always ends. `journal/decisions/resources/background-pacing.md` has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// The rate that background work gets whatever the latency.
pub const MIN_BYTES_PER_SECOND: f64 = 16e6;
const INITIAL_BYTES_PER_SECOND: f64 = 256e6;
const MAX_BYTES_PER_SECOND: f64 = 2e9;
/// The rate settles where about a fifth of the samples exceed the target.
const INCREASE_FACTOR: f64 = 1.15;
const DECREASE_FACTOR: f64 = 0.6;
/// A smaller operation costs a disk as much as this.
const MIN_OPERATION_BYTES: u64 = 128 << 10;
/// The longest wait of a request whose sender has a timeout.
const MAX_REQUEST_DELAY: Duration = Duration::from_secs(1);

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Sampling stops this long after the last background work.
const IDLE_TIME: Duration = Duration::from_millis(500);
/// What the target adds to twice the baseline while reads are frequent.
const BUSY_MARGIN: Duration = Duration::from_millis(1);
/// What it adds otherwise. A leader counts as slow from 30 ms.
const IDLE_MARGIN: Duration = Duration::from_millis(20);
/// A delay makes batches of reads larger and so less frequent, so reads count as frequent for this long.
const BUSY_TIME: Duration = Duration::from_secs(10);
/// While reads are frequent, the first samples of each cycle are taken at the least rate.
const CYCLE_SAMPLE_COUNT: u32 = 50;
const BASELINE_SAMPLE_COUNT: u32 = 3;
/// The baseline is the median of this many of the last samples at the least rate.
const BASELINE_HISTORY_LENGTH: usize = 15;

/// One measurement of a process.
#[derive(Clone, Copy)]
pub struct LatencySample {
    /// What a request has waited for the disk and the link.
    pub latency: Duration,
    pub has_frequent_reads: bool,
}

/// The rate of the background work of one server or client. [`Self::run_control`] must be running.
#[derive(Default)]
pub struct Pacer {
    state: Mutex<PacerState>,
    /// Its holder is the next to start. The others wait in the order of their arrival.
    turn: tokio::sync::Mutex<()>,
    has_work: Notify,
}

struct PacerState {
    bytes_per_second: f64,
    /// The bytes that had started by `debt_time`, beyond what the rate allowed.
    debt_bytes: f64,
    debt_time: Instant,
    /// Whether the rate has delayed work since the last sample. Only then may it rise.
    was_limiting: bool,
    last_work_time: Option<Instant>,
    last_busy_time: Option<Instant>,
    /// This many of the next samples are taken at the least rate.
    throttled_sample_count: u32,
    cycle_index: u32,
    baseline_samples: VecDeque<Duration>,
}

impl Default for PacerState {
    fn default() -> Self {
        Self {
            bytes_per_second: INITIAL_BYTES_PER_SECOND,
            debt_bytes: 0.0,
            debt_time: Instant::now(),
            was_limiting: false,
            last_work_time: None,
            last_busy_time: None,
            throttled_sample_count: 0,
            cycle_index: 0,
            baseline_samples: VecDeque::new(),
        }
    }
}

impl PacerState {
    fn get_current_rate(&self) -> f64 {
        if self.throttled_sample_count > 0 { MIN_BYTES_PER_SECOND } else { self.bytes_per_second }
    }

    /// Returns the time until the rate has paid for all work that has started.
    fn settle_debt(&mut self) -> Duration {
        let (now, rate) = (Instant::now(), self.get_current_rate());
        let elapsed = now - std::mem::replace(&mut self.debt_time, now);
        self.debt_bytes = (self.debt_bytes - rate * elapsed.as_secs_f64()).max(0.0);
        Duration::from_secs_f64(self.debt_bytes / rate)
    }

    fn is_active(&self) -> bool {
        self.last_work_time.is_some_and(|time| time.elapsed() < IDLE_TIME)
    }

    fn record_sample(&mut self, LatencySample { latency, has_frequent_reads }: LatencySample) {
        self.settle_debt();
        if self.get_current_rate() <= MIN_BYTES_PER_SECOND {
            self.baseline_samples.push_front(latency);
            self.baseline_samples.truncate(BASELINE_HISTORY_LENGTH);
        }
        self.last_busy_time = has_frequent_reads.then(Instant::now).or(self.last_busy_time);
        let is_busy = self.last_busy_time.is_some_and(|time| time.elapsed() < BUSY_TIME);
        let was_limiting = std::mem::take(&mut self.was_limiting);
        if self.throttled_sample_count > 0 {
            self.throttled_sample_count -= 1;
        } else if is_busy && self.cycle_index == 0 {
            self.throttled_sample_count = BASELINE_SAMPLE_COUNT;
        } else if latency
            > 2 * self.get_baseline() + if is_busy { BUSY_MARGIN } else { IDLE_MARGIN }
        {
            self.bytes_per_second =
                MIN_BYTES_PER_SECOND.max(self.bytes_per_second * DECREASE_FACTOR);
        } else if was_limiting {
            self.bytes_per_second =
                MAX_BYTES_PER_SECOND.min(self.bytes_per_second * INCREASE_FACTOR);
        }
        self.cycle_index = (self.cycle_index + u32::from(is_busy)) % CYCLE_SAMPLE_COUNT;
    }

    fn get_baseline(&self) -> Duration {
        let mut samples = Vec::from(self.baseline_samples.clone());
        samples.sort_unstable();
        samples.get(samples.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }
}

impl Pacer {
    /// Waits until work that moves `byte_count` bytes may start.
    pub async fn wait_for_turn(&self, byte_count: u64) {
        let _turn = self.turn.lock().await;
        loop {
            self.has_work.notify_one();
            let delay = {
                let mut state = self.state.lock();
                state.last_work_time = Some(Instant::now());
                // A timer is no more precise, so less debt is carried over.
                match state.settle_debt() {
                    delay if delay > Duration::from_millis(1) => {
                        state.was_limiting = true;
                        delay
                    }
                    _ => return state.debt_bytes += byte_count.max(MIN_OPERATION_BYTES) as f64,
                }
            };
            // The next sample may change the rate.
            sleep(delay.min(SAMPLE_INTERVAL)).await;
        }
    }

    /// Like [`Self::wait_for_turn`], for the request of another process, which starts after a second at
    /// the latest. Its sender bounds the bytes in flight.
    pub async fn delay_request(&self, byte_count: u64) {
        _ = timeout(MAX_REQUEST_DELAY, self.wait_for_turn(byte_count)).await;
    }

    /// Keeps the least rate for the next samples. Returns whether there is any background work.
    pub fn throttle_work(&self) -> bool {
        let mut state = self.state.lock();
        let is_active = state.is_active();
        if is_active {
            state.settle_debt();
            state.throttled_sample_count = BASELINE_SAMPLE_COUNT;
        }
        is_active
    }

    /// Adapts the rate to the results of `take_sample`, which it calls only during background work. Its
    /// argument is whether the previous call was just before.
    pub async fn run_control<F>(&self, mut take_sample: impl FnMut(bool) -> F)
    where
        F: Future<Output = LatencySample>,
    {
        loop {
            self.has_work.notified().await;
            let mut is_consecutive = false;
            while self.state.lock().is_active() {
                let next_time = Instant::now() + SAMPLE_INTERVAL;
                let sample = take_sample(std::mem::replace(&mut is_consecutive, true)).await;
                self.state.lock().record_sample(sample);
                sleep_until(next_time).await;
            }
        }
    }
}

#[cfg(test)]
mod tests;
