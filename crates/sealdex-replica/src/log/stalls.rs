//! Notices that this process was paused, also while it has no state and no client.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// After a pause of this length, a caller may have given up and sent its request elsewhere.
const MIN_STALL: Duration = Duration::from_secs(2);

pub(super) struct StallDetector(Mutex<Samples>);

struct Samples {
    last_instant: Instant,
    /// The monotonic clock omits the time for which the machine was suspended.
    last_system_time: SystemTime,
    last_stall_end: Option<Instant>,
}

impl StallDetector {
    pub fn new() -> Arc<Self> {
        let (last_instant, last_system_time) = (Instant::now(), SystemTime::now());
        Arc::new(Self(Samples { last_instant, last_system_time, last_stall_end: None }.into()))
    }

    pub async fn run_sampling(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            self.find_last_stall_end();
        }
    }

    /// Takes a sample, and returns when this process last resumed after a stall.
    pub fn find_last_stall_end(&self) -> Option<Instant> {
        let samples = &mut *self.0.lock();
        let (instant, system_time) = (Instant::now(), SystemTime::now());
        let system_gap = system_time.duration_since(samples.last_system_time).unwrap_or_default();
        if system_gap.max(instant - samples.last_instant) >= MIN_STALL {
            samples.last_stall_end = Some(instant);
        }
        (samples.last_instant, samples.last_system_time) = (instant, system_time);
        samples.last_stall_end
    }
}
