//! Measures what this process waits for: the long waits for its status, and all of one request's
//! for its [`Timeline`].

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
pub use sealdex_protocol::wait::{LongWaits, WaitReason};
use slab::Slab;
use tokio::time::Instant;

/// A wait of this duration is reported.
pub const LONG_WAIT: Duration = Duration::from_secs(1);
/// One stall ends many waits. So a shorter wait replaces the reported one only after this long.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(60);
const REASON_COUNT: usize = WaitReason::ALL.len();

static WAITS: [ReasonWaits; REASON_COUNT] = [const { ReasonWaits::new() }; REASON_COUNT];

tokio::task_local! {
    static TIMELINE: Option<Timeline>;
}

/// The alignment gives each lock its own cache line.
#[repr(align(64))]
struct ReasonWaits(Mutex<WaitRecords>);

struct WaitRecords {
    start_times: Slab<Instant>,
    ended_count: u64,
    /// The end time and the duration of a recent long wait.
    reported: Option<(Instant, Duration)>,
}

impl ReasonWaits {
    const fn new() -> Self {
        Self(Mutex::new(WaitRecords { start_times: Slab::new(), ended_count: 0, reported: None }))
    }
}

impl WaitRecords {
    fn record_end(&mut self, end_time: Instant, duration: Duration) {
        if duration >= LONG_WAIT {
            self.ended_count += 1;
            self.reported = self
                .reported
                .filter(|&(time, longest)| {
                    longest > duration && end_time < time + REPLACEMENT_DELAY
                })
                .or(Some((end_time, duration)));
        }
    }

    fn summarize_waits(&self, reason: WaitReason) -> Option<LongWaits> {
        let durations = self.start_times.iter().map(|(_, start_time)| start_time.elapsed());
        let running = Vec::from_iter(durations.filter(|&duration| duration >= LONG_WAIT));
        let oldest = running.iter().max().map(|&duration| (Instant::now(), duration));
        let (end_time, duration) = oldest.or(self.reported)?;
        Some(LongWaits {
            reason,
            ended_count: self.ended_count,
            running_count: running.len() as u64,
            duration_ms: duration.as_millis() as u64,
            age_seconds: end_time.elapsed().as_secs(),
        })
    }
}

/// A wait, which ends when this is dropped.
#[must_use]
pub struct WaitGuard {
    reason: WaitReason,
    key: usize,
    timeline: Option<Timeline>,
}

/// Begins a wait, which also counts for the [`Timeline`] of the current task.
pub fn begin_wait(reason: WaitReason) -> WaitGuard {
    let (start_time, timeline) = (Instant::now(), Timeline::find_current());
    if let Some(timeline) = &timeline {
        let times = &mut *timeline.0.lock();
        times.by_reason[reason as usize].begin_wait(start_time);
        times.any_reason.begin_wait(start_time);
    }
    let key = WAITS[reason as usize].0.lock().start_times.insert(start_time);
    WaitGuard { reason, key, timeline }
}

impl Drop for WaitGuard {
    fn drop(&mut self) {
        let end_time = Instant::now();
        if let Some(timeline) = &self.timeline {
            let times = &mut *timeline.0.lock();
            times.by_reason[self.reason as usize].end_wait(end_time);
            times.any_reason.end_wait(end_time);
        }
        let mut records = WAITS[self.reason as usize].0.lock();
        let duration = end_time - records.start_times.remove(self.key);
        records.record_end(end_time, duration);
    }
}

/// Records a wait of `duration` that has just ended, and whose start could not be observed.
pub fn record_wait(reason: WaitReason, duration: Duration) {
    if duration >= LONG_WAIT {
        WAITS[reason as usize].0.lock().record_end(Instant::now(), duration);
    }
}

/// Returns an entry for each reason for which this process has had a long wait.
pub fn list_long_waits() -> Vec<LongWaits> {
    let reasons = WaitReason::ALL.iter().zip(&WAITS);
    reasons.filter_map(|(&reason, waits)| waits.0.lock().summarize_waits(reason)).collect()
}

/// For how long one request or batch has waited for each reason.
#[derive(Clone, Default)]
pub struct Timeline(Arc<Mutex<WaitTimes>>);

#[derive(Default)]
struct WaitTimes {
    by_reason: [WaitTime; REASON_COUNT],
    any_reason: WaitTime,
}

/// The time during which at least one of some waits was running.
#[derive(Default)]
struct WaitTime {
    running_count: u32,
    /// In microseconds, which keeps a timeline small. It saturates after 71 minutes.
    total_micros: u32,
    start_time: Option<Instant>,
}

impl WaitTime {
    fn begin_wait(&mut self, start_time: Instant) {
        self.running_count += 1;
        self.start_time.get_or_insert(start_time);
    }

    fn end_wait(&mut self, end_time: Instant) {
        self.running_count -= 1;
        if let Some(start_time) = self.start_time.take_if(|_| self.running_count == 0) {
            self.add_duration(end_time - start_time);
        }
    }

    fn add_duration(&mut self, duration: Duration) {
        let micros = duration.as_micros().try_into().unwrap_or(u32::MAX);
        self.total_micros = self.total_micros.saturating_add(micros);
    }

    fn get_duration(&self) -> Duration {
        let running = self.start_time.map(|start_time| start_time.elapsed());
        Duration::from_micros(self.total_micros.into()) + running.unwrap_or_default()
    }
}

impl Timeline {
    fn find_current() -> Option<Self> {
        TIMELINE.try_with(Clone::clone).ok().flatten()
    }

    /// Adds the waits of `future` to this timeline.
    pub fn observe_future<F: Future>(&self, future: F) -> impl Future<Output = F::Output> + use<F> {
        TIMELINE.scope(Some(self.clone()), future)
    }

    /// Adds these waits to the current task's timeline, which has waited for them as a whole.
    pub fn add_to_current(&self) {
        let Some(current) = Self::find_current() else { return };
        let totals = self.0.lock().by_reason.each_ref().map(WaitTime::get_duration);
        let times = &mut current.0.lock().by_reason;
        times.iter_mut().zip(totals).for_each(|(time, duration)| time.add_duration(duration));
    }

    /// Returns the time of each reason that has any. Those of different reasons can overlap.
    pub fn list_times(&self) -> Vec<(WaitReason, Duration)> {
        let times = self.0.lock().by_reason.each_ref().map(WaitTime::get_duration);
        WaitReason::ALL.iter().copied().zip(times).filter(|(_, time)| !time.is_zero()).collect()
    }

    /// Returns the time during which any wait was running.
    pub fn get_total_time(&self) -> Duration {
        self.0.lock().any_reason.get_duration()
    }
}

/// Adds the waits of `future`, which will run in another task, to the current task's timeline.
pub fn inherit_timeline<F: Future>(future: F) -> impl Future<Output = F::Output> {
    TIMELINE.scope(Timeline::find_current(), future)
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, sleep};

    use super::*;

    async fn wait_for(reason: WaitReason, start_ms: u64, end_ms: u64) {
        sleep(Duration::from_millis(start_ms)).await;
        let _wait = begin_wait(reason);
        sleep(Duration::from_millis(end_ms - start_ms)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn long_wait_is_listed_while_it_runs_and_after_its_end() {
        let reason = WaitReason::Paging;
        let summarize_waits = || {
            let waits = list_long_waits().into_iter().find(|waits| waits.reason == reason)?;
            Some([waits.running_count, waits.ended_count, waits.duration_ms, waits.age_seconds])
        };
        wait_for(reason, 0, 999).await;
        let first = begin_wait(reason);
        assert_eq!(summarize_waits(), None);
        advance(2 * LONG_WAIT).await;
        let second = begin_wait(reason);
        assert_eq!(summarize_waits(), Some([1, 0, 2000, 0]));
        drop(first);
        advance(LONG_WAIT).await;
        drop(second);
        assert_eq!(summarize_waits(), Some([0, 2, 2000, 1]));
        advance(REPLACEMENT_DELAY).await;
        record_wait(reason, LONG_WAIT);
        assert_eq!(summarize_waits(), Some([0, 3, 1000, 0]));
    }

    #[tokio::test(start_paused = true)]
    async fn timeline_counts_concurrent_waits_once_and_includes_other_tasks() {
        use WaitReason::{Barrier, Hits, SearchRound};
        let (request, batch) = (Timeline::default(), Timeline::default());
        batch.observe_future(wait_for(Barrier, 0, 7)).await;
        let run_request = async {
            let task = tokio::spawn(inherit_timeline(wait_for(Hits, 40, 50)));
            _ = tokio::join!(wait_for(SearchRound, 0, 30), wait_for(SearchRound, 10, 20), task);
            batch.add_to_current();
        };
        request.observe_future(run_request).await;
        let expected = [(Barrier, 7), (SearchRound, 30), (Hits, 10)];
        let expected = expected.map(|(reason, millis)| (reason, Duration::from_millis(millis)));
        assert_eq!(request.list_times(), expected);
        assert_eq!(request.get_total_time(), Duration::from_millis(40));
    }
}
