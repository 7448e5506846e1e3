//! Measures how long a runnable task waits for a thread, which tells load from waiting for others.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(5);

/// Samples one runtime, but only while it is asked.
pub(super) struct SchedulingProbe {
    runtime: Handle,
    state: Mutex<ProbeState>,
}

#[derive(Default)]
struct ProbeState {
    delay: Duration,
    is_sampling: bool,
}

impl SchedulingProbe {
    pub fn new(runtime: Handle) -> Arc<Self> {
        Arc::new(Self { runtime, state: Mutex::default() })
    }

    /// Returns the last sample, and starts the next one.
    pub fn sample_delay(self: &Arc<Self>) -> Duration {
        let mut state = self.state.lock();
        if !std::mem::replace(&mut state.is_sampling, true) {
            self.runtime.spawn(self.clone().take_sample());
        }
        state.delay
    }

    async fn take_sample(self: Arc<Self>) {
        // The time until the first poll would include the wakeup of an idle thread.
        let start_time = Instant::now();
        tokio::task::yield_now().await;
        self.state.lock().delay = start_time.elapsed();
        sleep(SAMPLE_INTERVAL).await;
        self.state.lock().is_sampling = false;
    }
}
