//! Lets each barrier serve every caller that arrived before it began.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use crate::Result;

#[derive(Default)]
pub(super) struct BarrierQueue {
    state: Mutex<QueueState>,
    /// Notified when a waiter may be left without a running barrier.
    pub requested: Notify,
}

#[derive(Default)]
struct QueueState {
    next_sequence: u64,
    /// The sequence numbers and start times of the barriers in progress.
    running: BTreeMap<u64, Instant>,
    last_start_time: Option<Instant>,
    /// Waiters whose first sequence is lower have a barrier that was started for them.
    served_sequence: u64,
    /// Waiters whose first sequence is lower have seen a search's barrier end without a result.
    abandoned_sequence: u64,
    waiters: Vec<Waiter>,
}

struct Waiter {
    /// The first barrier that began after the caller arrived.
    first_sequence: u64,
    /// A replica with this index ends the wait too.
    index: Option<u64>,
    sender: oneshot::Sender<Result<()>>,
}

/// What the waiters without a running barrier need.
pub(super) struct Demand {
    /// The highest index that a writer waits for.
    pub index: Option<u64>,
    /// The age of the oldest barrier in progress.
    pub running_time: Duration,
    /// `None` if a waiter has already waited for a barrier in vain.
    pub last_start_time: Option<Instant>,
}

/// A barrier in progress. If it is dropped without a result, its waiters get another.
pub(super) struct RunningBarrier<'a> {
    queue: &'a BarrierQueue,
    sequence: u64,
}

impl BarrierQueue {
    /// Returns the result of a barrier that begins after this call, or success once the replica has
    /// reached `index`. Call it under the replica's lock if there is an `index`.
    pub fn add_waiter(&self, index: Option<u64>) -> oneshot::Receiver<Result<()>> {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.state.lock();
        let first_sequence = state.next_sequence;
        state.waiters.push(Waiter { first_sequence, index, sender });
        self.requested.notify_one();
        receiver
    }

    pub fn find_demand(&self) -> Option<Demand> {
        let state = self.state.lock();
        let last_running = state.running.keys().next_back();
        let is_abandoned = |waiter: &Waiter| waiter.first_sequence < state.abandoned_sequence;
        let mut unserved = state.waiters.iter().filter(|waiter| {
            waiter.first_sequence >= state.served_sequence
                && (last_running < Some(&waiter.first_sequence) || is_abandoned(waiter))
        });
        Some(Demand {
            index: unserved.clone().map(|waiter| waiter.index).max()?,
            running_time: state.running.values().next().map_or(Duration::ZERO, Instant::elapsed),
            last_start_time: state.last_start_time.filter(|_| !unserved.any(is_abandoned)),
        })
    }

    /// Records that a barrier with a result will begin for the current waiters.
    pub fn mark_served(&self) {
        let mut state = self.state.lock();
        state.next_sequence += 1;
        state.served_sequence = state.next_sequence;
    }

    /// Call this before any request of the barrier is sent.
    pub fn begin_barrier(&self) -> RunningBarrier<'_> {
        let mut state = self.state.lock();
        let sequence = state.next_sequence;
        state.next_sequence += 1;
        let now = Instant::now();
        state.running.insert(sequence, now);
        state.last_start_time = Some(now);
        RunningBarrier { queue: self, sequence }
    }

    /// Call this after the replica has reached `index`.
    pub fn record_index(&self, index: u64) {
        self.release_waiters(&Ok(()), |waiter| {
            waiter.index.is_some_and(|awaited| awaited <= index)
        });
    }

    fn release_waiters(&self, result: &Result<()>, predicate: impl Fn(&Waiter) -> bool) {
        for waiter in self.state.lock().waiters.extract_if(.., |waiter| predicate(waiter)) {
            _ = waiter.sender.send(result.clone());
        }
    }
}

impl RunningBarrier<'_> {
    pub fn publish_result(self, result: &Result<()>) {
        self.queue.release_waiters(result, |waiter| waiter.first_sequence <= self.sequence);
    }
}

impl Drop for RunningBarrier<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.state.lock();
        state.running.remove(&self.sequence);
        if state.waiters.first().is_some_and(|waiter| waiter.first_sequence <= self.sequence) {
            state.abandoned_sequence = state.abandoned_sequence.max(self.sequence + 1);
            self.queue.requested.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn barrier_serves_only_the_callers_that_arrived_before_it_began() {
        let queue = BarrierQueue::default();
        let mut early = queue.add_waiter(None);
        let barrier = queue.begin_barrier();
        assert!(queue.find_demand().is_none());
        let mut late = queue.add_waiter(None);
        let mut writer = queue.add_waiter(Some(7));
        barrier.publish_result(&Ok(()));
        queue.record_index(6);
        assert!(early.try_recv().is_ok() && writer.try_recv().is_err());
        assert_eq!(queue.find_demand().unwrap().index, Some(7));
        queue.record_index(7);
        assert!(writer.try_recv().is_ok());

        drop(queue.begin_barrier());
        let _next_search = queue.begin_barrier();
        assert!(late.try_recv().is_err() && queue.find_demand().is_some());
        queue.mark_served();
        assert!(queue.find_demand().is_none());
    }
}
