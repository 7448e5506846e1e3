//! Delays a small batch for the searches that are likely to follow.
//!
//! A batch costs the cluster more than a search does. A fixed delay would slow callers that wait for
//! each answer, so a batch waits only for as many searches as have recently been concurrent
//! (`journal/decisions/search/batch-pacing.md`).

use std::time::Duration;

use sealdex_transport::PreciseTimer;
use tokio::sync::mpsc;
use tokio::time::Instant;

/// A batch waits until at most this long after the start of the previous one.
const MAX_SPACING: Duration = Duration::from_millis(1);
/// A batch of this many searches waits for no more.
pub(super) const BUSY_BATCH_SEARCHES: usize = 8;
/// By how much each batch lowers the estimate of concurrent searches.
const CONCURRENCY_DECAY: f32 = 1.0 / 8.0;

pub(super) struct BatchPacer {
    timer: PreciseTimer,
    deadline: Instant,
    previous_search_count: usize,
    /// A decaying maximum of the searches that were in progress at once.
    concurrency: f32,
}

impl BatchPacer {
    pub fn new(timer: PreciseTimer) -> Self {
        Self { timer, deadline: Instant::now(), previous_search_count: 0, concurrency: 0.0 }
    }

    /// Records that a search arrived while the previous batch was running.
    pub fn record_overlap(&mut self) {
        self.raise_concurrency(self.previous_search_count + 1);
    }

    /// Returns the next call for a batch that has `search_count` searches, or `None` if it must start.
    pub async fn receive_call<T>(
        &mut self,
        queue: &mut mpsc::Receiver<T>,
        search_count: usize,
    ) -> Option<T> {
        match queue.try_recv() {
            Ok(call) => Some(call),
            Err(_)
                if (search_count as f32) < self.concurrency && Instant::now() < self.deadline =>
            {
                tokio::select! {
                    biased;
                    call = queue.recv() => call,
                    () = self.timer.sleep_until(self.deadline) => None,
                }
            }
            Err(_) => None,
        }
    }

    /// Records the start of a batch of `search_count` searches.
    pub fn record_start(&mut self, search_count: usize) {
        self.deadline = Instant::now() + MAX_SPACING;
        self.previous_search_count = search_count;
        self.concurrency -= CONCURRENCY_DECAY;
        self.raise_concurrency(search_count);
    }

    fn raise_concurrency(&mut self, search_count: usize) {
        self.concurrency = self.concurrency.max(search_count.min(BUSY_BATCH_SEARCHES) as f32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Starts a batch that has one search and `queued_count` more queued. Returns whether it waited.
    async fn start_batch(pacer: &mut BatchPacer, queued_count: usize) -> bool {
        let (sender, mut queue) = mpsc::channel(100);
        (0..queued_count).for_each(|_| sender.try_send(()).unwrap());
        let (start_time, mut search_count) = (Instant::now(), 1);
        while pacer.receive_call(&mut queue, search_count).await.is_some() {
            search_count += 1;
        }
        assert_eq!(search_count, 1 + queued_count);
        assert!(start_time.elapsed() <= MAX_SPACING);
        pacer.record_start(search_count);
        !start_time.elapsed().is_zero()
    }

    #[tokio::test(start_paused = true)]
    async fn batch_waits_only_for_searches_that_were_concurrent() {
        let pacer = &mut BatchPacer::new(PreciseTimer::default());
        assert!(!start_batch(pacer, 0).await && !start_batch(pacer, 0).await);
        pacer.record_overlap();
        assert!(start_batch(pacer, 0).await);
        assert!(!start_batch(pacer, 1).await && !start_batch(pacer, 3).await);
        assert!(start_batch(pacer, 2).await);
        assert!(!start_batch(pacer, 50).await);
        assert!(!start_batch(pacer, BUSY_BATCH_SEARCHES - 1).await);
    }

    #[tokio::test(start_paused = true)]
    async fn search_after_an_idle_period_does_not_wait() {
        let pacer = &mut BatchPacer::new(PreciseTimer::default());
        start_batch(pacer, 5).await;
        tokio::time::advance(MAX_SPACING).await;
        assert!(!start_batch(pacer, 0).await);
    }

    #[tokio::test(start_paused = true)]
    async fn sequential_caller_stops_waiting_after_the_others_have_left() {
        let pacer = &mut BatchPacer::new(PreciseTimer::default());
        start_batch(pacer, 50).await;
        let mut wait_count = 0;
        for _ in 0..100 {
            wait_count += usize::from(start_batch(pacer, 0).await);
        }
        assert!((1..60).contains(&wait_count), "wait_count = {wait_count}");
    }
}
