//! The queue in front of one user's running requests of one class.
//!
//! A burst or a change of leader fills it briefly, and those requests should wait. A queue that
//! does not drain means overload: waiting longer would only add latency. The number of running
//! requests follows their latency, because their cost is unknown (`journal/fairness.md`).

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::limits::{BURST_QUEUE_TIMEOUT, OVERLOAD_QUEUE_TIMEOUT, TARGET_RUN_DURATION};

pub(super) struct RunQueue {
    min_running: usize,
    max_running: usize,
    permits: Semaphore,
    state: Mutex<QueueState>,
}

struct QueueState {
    /// The number of permits, held or free.
    limit: usize,
    /// Every request that arrived since this time had to wait.
    busy_since: Option<Instant>,
}

pub(super) struct RunPermit {
    queue: Arc<RunQueue>,
    start_time: Instant,
}

impl RunQueue {
    /// The limit starts at four times `min_running`.
    pub fn new(min_running: usize, max_running: usize) -> Arc<Self> {
        let limit = max_running.min(4 * min_running);
        let state = Mutex::new(QueueState { limit, busy_since: None });
        Arc::new(Self { min_running, max_running, permits: Semaphore::new(limit), state })
    }

    /// Returns `None` if the request must be shed.
    pub async fn acquire_permit(self: &Arc<Self>) -> Option<RunPermit> {
        if let Ok(permit) = self.permits.try_acquire() {
            self.state.lock().busy_since = None;
            permit.forget();
        } else {
            let now = Instant::now();
            let busy_since = *self.state.lock().busy_since.get_or_insert(now);
            let deadline = (busy_since + BURST_QUEUE_TIMEOUT).max(now + OVERLOAD_QUEUE_TIMEOUT);
            Box::pin(timeout_at(deadline, self.permits.acquire())).await.ok()?.ok()?.forget();
        }
        Some(RunPermit { queue: self.clone(), start_time: Instant::now() })
    }
}

impl Drop for RunPermit {
    /// A quick request raises the limit by one, and a slow one lowers it while others wait.
    fn drop(&mut self) {
        let RunQueue { min_running, max_running, permits, state } = &*self.queue;
        let is_quick = self.start_time.elapsed() < TARGET_RUN_DURATION;
        let mut state = state.lock();
        let other_count = state.limit - 1;
        if is_quick {
            state.limit = (state.limit + 1).min(*max_running);
        } else if state.busy_since.is_some() {
            state.limit = other_count.max(*min_running);
        }
        permits.add_permits(state.limit - other_count);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn timeout_shortens_under_overload_and_recovers() {
        let queue = RunQueue::new(1, 1);
        for _ in 0..2 {
            let _running = queue.acquire_permit().await.unwrap();
            for expected in [BURST_QUEUE_TIMEOUT, OVERLOAD_QUEUE_TIMEOUT, OVERLOAD_QUEUE_TIMEOUT] {
                let start_time = Instant::now();
                assert!(queue.acquire_permit().await.is_none());
                assert_eq!(start_time.elapsed(), expected);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn limit_falls_while_requests_are_slow_and_recovers() {
        let queue = RunQueue::new(2, 12);
        let (quick, slow) = (Duration::ZERO, TARGET_RUN_DURATION);
        for (expected_count, duration) in
            [(8, quick), (12, slow), (2, slow), (2, quick), (4, quick)]
        {
            let running =
                Vec::from_iter(std::iter::from_fn(|| queue.acquire_permit().now_or_never()));
            assert_eq!(running.len(), expected_count);
            tokio::time::advance(duration).await;
        }
    }
}
