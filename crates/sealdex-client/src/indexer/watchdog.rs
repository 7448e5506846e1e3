//! Detects and cancels tasks that make no progress.
//!
//! Every network call has a timeout, so a healthy task is woken every few seconds unless it waits
//! for a segment build. A cancelled task releases its permits and its session, and runs again.
//!
//! A task that retries without end, or whose build never ends, is only reported. To cancel
//! it would not help, and would keep a slow machine from ever finishing a long build.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use sealdex_transport::panics::catch_panic;
use serde::Serialize;
use utoipa::ToSchema;

use crate::{Error, Result};

/// A task that was not woken for this long is listed in the status.
const REPORT_SECONDS: u64 = 15;
/// A task that was not woken for this long is cancelled.
const CANCEL_SECONDS: u64 = 120;
/// A task that has run for this long is listed, even if it is woken or builds a segment.
const OVERDUE_SECONDS: u64 = 600;
/// The seal is listed once an update has been the oldest in the tail for this long.
const OVERDUE_SEAL_SECONDS: u64 = 60;

/// A seal, merge, rebuild or import of this client that makes no progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct StalledTask {
    /// The kind of task.
    pub task: &'static str,
    /// The time since its last progress.
    pub idle_seconds: u64,
}

#[derive(Default)]
pub(crate) struct Watchdog {
    stalled: Mutex<BTreeMap<u64, StalledTask>>,
    /// How long the oldest update in the tail has been that.
    unsealed_seconds: AtomicU64,
    next_id: AtomicU64,
    restart_count: AtomicU64,
}

/// Removes a task from [`Watchdog::stalled`] on drop.
struct Registration<'a> {
    watchdog: &'a Watchdog,
    id: u64,
}

impl Watchdog {
    /// Runs `work`, and fails if it stalls or panics. Time during which `is_building` does not count.
    pub(super) async fn watch_task<T>(
        &self,
        task: &'static str,
        is_building: impl Fn() -> bool,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let registration = Registration { watchdog: self, id: self.next_id.fetch_add(1, Relaxed) };
        let was_woken = AtomicBool::new(false);
        let mut work = Box::pin(catch_panic(work));
        // The set polls `work` only after its own waker was called, and not after the timer's.
        let mut work = FuturesUnordered::from_iter([poll_fn(|context| {
            was_woken.store(true, Relaxed);
            work.as_mut().poll(context)
        })]);
        // Counts timeouts instead of elapsed time, so that a pause of the process is no stall.
        let (mut idle_seconds, mut running_seconds) = (0, 0);
        while idle_seconds < CANCEL_SECONDS {
            if let Ok(result) = tokio::time::timeout(Duration::from_secs(1), work.next()).await {
                return result.expect("the set has one future")?;
            }
            if was_woken.swap(false, Relaxed) {
                idle_seconds = 0;
                self.stalled.lock().remove(&registration.id);
            } else if !is_building() {
                idle_seconds += 1;
            }
            running_seconds += 1;
            if idle_seconds >= REPORT_SECONDS {
                self.stalled.lock().insert(registration.id, StalledTask { task, idle_seconds });
            } else if running_seconds >= OVERDUE_SECONDS {
                let overdue = StalledTask { task, idle_seconds: running_seconds };
                self.stalled.lock().insert(registration.id, overdue);
            }
        }
        self.restart_count.fetch_add(1, Relaxed);
        tracing::error!(task, idle_seconds, "cancelled a task that made no progress");
        Err(Error::Unavailable {
            reason: format!("the {task} made no progress for {idle_seconds} seconds"),
        })
    }

    /// Records for how long the oldest update in the tail has been that, whichever client seals.
    pub(super) fn set_unsealed_time(&self, time: Duration) {
        self.unsealed_seconds.store(time.as_secs(), Relaxed);
    }

    pub(super) fn get_unsealed_seconds(&self) -> u64 {
        self.unsealed_seconds.load(Relaxed)
    }

    pub fn list_stalled_tasks(&self) -> Vec<StalledTask> {
        let mut tasks = Vec::from_iter(self.stalled.lock().values().cloned());
        let idle_seconds = self.get_unsealed_seconds();
        if idle_seconds >= OVERDUE_SEAL_SECONDS && tasks.iter().all(|other| other.task != "seal") {
            tasks.push(StalledTask { task: "seal", idle_seconds });
        }
        tasks
    }

    pub fn count_restarts(&self) -> u64 {
        self.restart_count.load(Relaxed)
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.watchdog.stalled.lock().remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::Semaphore;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn deadlocked_task_is_reported_and_then_releases_its_permit() {
        let watchdog = Watchdog::default();
        let semaphore = Semaphore::new(1);
        let deadlock = async {
            let _first = semaphore.acquire().await?;
            Ok(semaphore.acquire().await.map(drop)?)
        };
        let list_tasks = async {
            sleep(Duration::from_millis(31_500)).await;
            watchdog.list_stalled_tasks()
        };
        let (result, listed) =
            tokio::join!(watchdog.watch_task("merge", || false, deadlock), list_tasks);
        assert_eq!(listed, [StalledTask { task: "merge", idle_seconds: 30 }]);
        assert!(matches!(result, Err(Error::Unavailable { .. })));
        assert_eq!(semaphore.available_permits(), 1);
        assert_eq!(watchdog.count_restarts(), 1);
        assert_eq!(watchdog.list_stalled_tasks(), []);
    }

    #[tokio::test(start_paused = true)]
    async fn endless_retry_and_endless_build_are_reported() {
        for (retry_seconds, is_building) in [(3, false), (100_000, true)] {
            let watchdog = Watchdog::default();
            let work = async {
                for _ in 0..100_000 {
                    sleep(Duration::from_secs(retry_seconds)).await;
                }
                Ok(())
            };
            let list_tasks = async {
                sleep(Duration::from_millis(OVERDUE_SECONDS * 1000 + 500)).await;
                watchdog.list_stalled_tasks()
            };
            let listed = tokio::select! {
                _ = watchdog.watch_task("merge", || is_building, work) => panic!("the task ended"),
                listed = list_tasks => listed,
            };
            assert_eq!(listed, [StalledTask { task: "merge", idle_seconds: OVERDUE_SECONDS }]);
        }
    }

    #[tokio::test]
    async fn panic_is_a_failed_attempt() {
        let result =
            Watchdog::default().watch_task::<()>("merge", || false, async { panic!() }).await;
        assert!(matches!(result, Err(Error::Internal { .. })), "{result:?}");
    }

    #[test]
    fn seal_is_reported_while_the_tail_does_not_advance() {
        let watchdog = Watchdog::default();
        watchdog.set_unsealed_time(Duration::from_secs(61));
        assert_eq!(watchdog.list_stalled_tasks(), [StalledTask { task: "seal", idle_seconds: 61 }]);
        watchdog.set_unsealed_time(Duration::ZERO);
        assert_eq!(watchdog.list_stalled_tasks(), []);
    }

    #[tokio::test(start_paused = true)]
    async fn slow_task_and_long_build_are_not_cancelled() {
        let watchdog = Watchdog::default();
        for (step_seconds, is_building) in [(CANCEL_SECONDS / 2, false), (CANCEL_SECONDS * 2, true)]
        {
            let work = async {
                for _ in 0..5 {
                    sleep(Duration::from_secs(step_seconds)).await;
                }
                Ok(())
            };
            watchdog.watch_task("merge", || is_building, work).await.unwrap();
        }
    }
}
