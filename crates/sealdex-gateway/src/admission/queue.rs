//! The queue in front of one user's running requests of one class.
//!
//! A burst or a change of leader fills it briefly, and those requests should wait. A queue that
//! does not drain means overload: waiting longer would only add latency (`journal/fairness.md`).

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::limits::{BURST_QUEUE_TIMEOUT, OVERLOAD_QUEUE_TIMEOUT};

pub(super) struct RunQueue {
    permits: Arc<Semaphore>,
    /// Every request that arrived since this time had to wait.
    busy_since: Mutex<Option<Instant>>,
}

impl RunQueue {
    pub fn new(max_running: usize) -> Self {
        Self { permits: Arc::new(Semaphore::new(max_running)), busy_since: Mutex::default() }
    }

    /// Returns `None` if the request must be shed.
    pub async fn acquire_permit(&self) -> Option<OwnedSemaphorePermit> {
        if let Ok(permit) = self.permits.clone().try_acquire_owned() {
            *self.busy_since.lock() = None;
            return Some(permit);
        }
        let now = Instant::now();
        let busy_since = *self.busy_since.lock().get_or_insert(now);
        let deadline = (busy_since + BURST_QUEUE_TIMEOUT).max(now + OVERLOAD_QUEUE_TIMEOUT);
        Box::pin(timeout_at(deadline, self.permits.clone().acquire_owned())).await.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn timeout_shortens_under_overload_and_recovers() {
        let queue = RunQueue::new(1);
        for _ in 0..2 {
            let _running = queue.acquire_permit().await.unwrap();
            for expected in [BURST_QUEUE_TIMEOUT, OVERLOAD_QUEUE_TIMEOUT, OVERLOAD_QUEUE_TIMEOUT] {
                let start_time = Instant::now();
                assert!(queue.acquire_permit().await.is_none());
                assert_eq!(start_time.elapsed(), expected);
            }
        }
    }
}
