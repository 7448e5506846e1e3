//! Lets each barrier serve every caller that arrived before it began.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::Result;

/// A shorter delay would save few calls.
const MIN_BACKOFF: Duration = Duration::from_millis(5);
/// Bounds what the backoff adds to a read while a leader is being replaced.
const MAX_BACKOFF: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(super) struct BarrierQueue {
    state: Mutex<QueueState>,
    /// Notified when a waiter may be left without a running barrier.
    requested: Notify,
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

/// What the replica must include, of the commands that preceded a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Freshness {
    /// Those that any gateway had applied. This needs no leader.
    Acknowledged,
    /// All that a leader had committed.
    Committed,
    /// The same, or those up to this index.
    Index(u64),
}

pub(super) type BarrierReceiver = oneshot::Receiver<Result<()>>;

struct Waiter {
    /// The first barrier that began after the caller arrived.
    first_sequence: u64,
    freshness: Freshness,
    sender: oneshot::Sender<Result<()>>,
}

/// A barrier in progress. If it is dropped without a result, its waiters get another.
pub(super) struct RunningBarrier<'a> {
    queue: &'a BarrierQueue,
    sequence: u64,
}

impl QueueState {
    fn add_waiter(&mut self, freshness: Freshness) -> BarrierReceiver {
        let (sender, receiver) = oneshot::channel();
        self.waiters.push(Waiter { first_sequence: self.next_sequence, freshness, sender });
        receiver
    }

    /// Returns the time for which the next barrier must wait, if any. Slow barriers lengthen `interval`:
    /// each further one would fetch the same commands and call the same servers again.
    fn find_start_time(&self, interval: Duration) -> Option<Instant> {
        let now = Instant::now();
        let backoff = self.running.values().next().map(|&oldest| (now - oldest) / 4);
        let backoff = backoff.filter(|&backoff| backoff >= MIN_BACKOFF).unwrap_or_default();
        Some(self.last_start_time? + interval.max(backoff.min(MAX_BACKOFF)))
            .filter(|&time| now < time)
    }
}

impl BarrierQueue {
    /// Returns the result of a barrier that begins after this call. For [`Freshness::Index`], call it
    /// under the replica's lock.
    pub fn add_waiter(&self, freshness: Freshness) -> BarrierReceiver {
        let receiver = self.state.lock().add_waiter(freshness);
        self.requested.notify_one();
        receiver
    }

    /// Waits until some waiters need a barrier of their own, at least `interval` after the last start.
    /// The caller must begin one, and publish its result. Returns their highest freshness.
    pub async fn wait_for_demand(&self, interval: Duration) -> Freshness {
        loop {
            match self.take_demand(interval) {
                Ok(freshness) => return freshness,
                Err(Some(start_time)) => sleep_until(start_time).await,
                Err(None) => self.requested.notified().await,
            }
        }
    }

    /// Fails with the time of the next check, or with `None` if every waiter is served.
    fn take_demand(&self, interval: Duration) -> Result<Freshness, Option<Instant>> {
        let mut state = self.state.lock();
        let last_running = state.running.keys().next_back();
        let is_abandoned = |waiter: &Waiter| waiter.first_sequence < state.abandoned_sequence;
        let mut unserved = state.waiters.iter().filter(|waiter| {
            waiter.first_sequence >= state.served_sequence
                && (last_running < Some(&waiter.first_sequence) || is_abandoned(waiter))
        });
        let freshness = unserved.clone().map(|waiter| waiter.freshness).max().ok_or(None)?;
        if !unserved.any(is_abandoned)
            && let Some(start_time) = state.find_start_time(interval)
        {
            return Err(Some(start_time));
        }
        state.next_sequence += 1;
        state.served_sequence = state.next_sequence;
        Ok(freshness)
    }

    pub fn has_running_barrier(&self) -> bool {
        !self.state.lock().running.is_empty()
    }

    /// Whether a search should wait for a later barrier instead of beginning one.
    pub fn is_backing_off(&self) -> bool {
        self.state.lock().find_start_time(Duration::ZERO).is_some()
    }

    /// Call this before any request of the barrier is sent. The receiver gets a result once this
    /// barrier or a later one has reached `freshness`.
    pub fn begin_barrier(&self, freshness: Freshness) -> (RunningBarrier<'_>, BarrierReceiver) {
        let mut state = self.state.lock();
        let receiver = state.add_waiter(freshness);
        let sequence = state.next_sequence;
        state.next_sequence += 1;
        let now = Instant::now();
        state.running.insert(sequence, now);
        state.last_start_time = Some(now);
        (RunningBarrier { queue: self, sequence }, receiver)
    }

    /// Call this after the replica has reached `index`.
    pub fn record_index(&self, index: u64) {
        self.release_waiters(
            &Ok(()),
            |waiter| matches!(waiter.freshness, Freshness::Index(awaited) if awaited <= index),
        );
    }

    fn release_waiters(&self, result: &Result<()>, predicate: impl Fn(&Waiter) -> bool) {
        for waiter in self.state.lock().waiters.extract_if(.., |waiter| predicate(waiter)) {
            _ = waiter.sender.send(result.clone());
        }
    }
}

impl RunningBarrier<'_> {
    pub fn publish_result(&self, result: &Result<()>) {
        self.queue.release_waiters(result, |waiter| waiter.first_sequence <= self.sequence);
    }

    /// Releases the waiters for [`Freshness::Acknowledged`].
    pub fn release_readers(&self) {
        self.queue.release_waiters(&Ok(()), |waiter| {
            waiter.first_sequence <= self.sequence && waiter.freshness == Freshness::Acknowledged
        });
    }
}

impl Drop for RunningBarrier<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.state.lock();
        state.running.remove(&self.sequence);
        state.waiters.retain(|waiter| !waiter.sender.is_closed());
        if state.waiters.first().is_some_and(|waiter| waiter.first_sequence <= self.sequence) {
            state.abandoned_sequence = state.abandoned_sequence.max(self.sequence + 1);
            self.queue.requested.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use Freshness::{Acknowledged, Committed, Index};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn barrier_serves_only_the_callers_that_arrived_before_it_began() {
        let queue = BarrierQueue::default();
        let mut early = queue.add_waiter(Committed);
        let (barrier, mut reader) = queue.begin_barrier(Acknowledged);
        assert_eq!(queue.take_demand(Duration::ZERO), Err(None));
        let mut late =
            [Acknowledged, Committed, Index(7)].map(|freshness| queue.add_waiter(freshness));
        barrier.release_readers();
        assert!(reader.try_recv().is_ok() && early.try_recv().is_err());
        barrier.publish_result(&Ok(()));
        queue.record_index(6);
        assert!(early.try_recv().is_ok());
        assert!(late.iter_mut().all(|receiver| receiver.try_recv().is_err()));
        assert_eq!(queue.take_demand(Duration::ZERO), Ok(Index(7)));
        queue.record_index(7);
        assert_eq!(late.map(|mut receiver| receiver.try_recv().is_ok()), [false, false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn waiter_of_a_cancelled_search_does_not_wait_for_the_next_search() {
        let queue = BarrierQueue::default();
        let _waiter = queue.add_waiter(Committed);
        drop(queue.begin_barrier(Acknowledged));
        let _next_search = queue.begin_barrier(Acknowledged);
        assert_eq!(queue.take_demand(Duration::from_secs(1)), Ok(Committed));
        assert_eq!(queue.take_demand(Duration::from_secs(1)), Err(None));
    }

    #[tokio::test(start_paused = true)]
    async fn stall_of_a_second_begins_few_barriers() {
        let queue = BarrierQueue::default();
        let mut barriers = Vec::new();
        for _ in 0..1000 {
            if !queue.is_backing_off() {
                barriers.push(queue.begin_barrier(Acknowledged));
            }
            tokio::time::advance(Duration::from_millis(1)).await;
        }
        assert!((40..70).contains(&barriers.len()), "{} barriers", barriers.len());
    }
}
