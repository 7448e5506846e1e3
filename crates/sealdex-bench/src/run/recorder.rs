//! Collects the latencies of one step.

use std::ops::Range;
use std::time::{Duration, Instant, UNIX_EPOCH};

use parking_lot::Mutex;

use crate::RequestError;
use crate::report::{Measurements, RequestKind};

pub(super) struct Recorder {
    /// Requests scheduled before this instant are warm-up.
    start: Instant,
    start_since_epoch: Duration,
    timeout: Duration,
    measurements: Mutex<Measurements>,
}

impl Recorder {
    /// Creates a recorder that ignores the requests scheduled before `start`.
    pub fn new(start: Instant, timeout: Duration) -> Self {
        let start_since_epoch = get_unix_time() + start.saturating_duration_since(Instant::now());
        Self { start, start_since_epoch, timeout, measurements: Mutex::default() }
    }

    /// Records a request under each of `kinds`. `period` begins at its scheduled start.
    ///
    /// A failed request is a miss: its latency is recorded as at least the timeout.
    pub fn record_request(
        &self,
        kinds: &[RequestKind],
        period: Range<Instant>,
        error: Option<&RequestError>,
    ) {
        let Some(offset) = period.start.checked_duration_since(self.start) else { return };
        let second = (self.start_since_epoch + offset).as_secs();
        let latency =
            (period.end - period.start).max(error.map_or(Duration::ZERO, |_| self.timeout));
        let measurements = &mut *self.measurements.lock();
        for table in [&mut measurements.latencies, measurements.timeline.entry(second).or_default()]
        {
            for &kind in kinds {
                let latencies = table.entry(kind).or_default();
                latencies.record_latency(latency);
                latencies.error_count += u64::from(error.is_some());
            }
        }
        if let Some(error) = error {
            measurements.add_errors(error.get_category(), 1, error.to_string());
        }
    }

    /// Records how late a search of the mix started and how many IDs it returned.
    pub fn record_search_details(&self, scheduled: Instant, started: Instant, id_count: usize) {
        if scheduled >= self.start {
            let mut measurements = self.measurements.lock();
            measurements.start_delays.record_latency(started - scheduled);
            measurements.returned_ids += id_count as u64;
        }
    }

    pub fn take_measurements(&self) -> Measurements {
        std::mem::take(&mut self.measurements.lock())
    }
}

pub(super) fn get_unix_time() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn warmup_is_ignored_and_a_fast_error_counts_as_a_timeout() {
        let warmup_start = Instant::now();
        let start = warmup_start + Duration::from_secs(1);
        let end = start + Duration::from_millis(2);
        let recorder = Recorder::new(start, Duration::from_secs(30));
        let kinds = [RequestKind::Firm];
        recorder.record_request(&kinds, warmup_start..end, None);
        recorder.record_request(&kinds, start..end, None);
        recorder.record_request(
            &kinds,
            start..end,
            Some(&RequestError::Status(503, String::new())),
        );
        let measurements = recorder.take_measurements();
        let latencies = &measurements.latencies[&RequestKind::Firm];
        let [p50, p99, ..] = latencies.compute_percentiles();
        assert!((2.0..2.1).contains(&p50) && p99 >= 30_000.0, "{p50} {p99}");
        assert_eq!((latencies.count_successes(), measurements.errors["http_503"].count), (1, 1));
    }
}
