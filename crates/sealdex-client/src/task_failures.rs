//! Counts the consecutive failures of each item of background work, delays its next attempt, and
//! lists it for the status. The counts are those of one client, since its start.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::Instant;
use utoipa::ToSchema;

use crate::{Error, Result};

/// The delay after a failure doubles between these.
const MIN_BACKOFF: Duration = Duration::from_millis(500);
const MAX_BACKOFF: Duration = Duration::from_secs(60);
/// Fewer failures are usual after a server or a leader is lost.
const MIN_LISTED_FAILURES: u32 = 3;
const MAX_LISTED_TASKS: usize = 100;

/// Background work whose last attempts have all failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct FailingTask {
    /// The kind of work.
    pub task: &'static str,
    /// The number of consecutive failures.
    pub failure_count: u32,
    /// The ID of its job, run or document, if it has one. Over HTTP, only an admin gets it.
    pub item: Option<String>,
    /// The last error. Over HTTP, only an admin gets it.
    pub error: Option<String>,
}

struct Failure {
    count: u32,
    error: String,
    retry_time: Instant,
}

/// The failures by the kind of task, and by an item that is empty if the task has none.
#[derive(Default)]
pub struct TaskFailures(Mutex<BTreeMap<&'static str, BTreeMap<String, Failure>>>);

impl TaskFailures {
    /// Records an attempt of `task` on `item`. After an error, the item is not due for a while.
    pub fn record_attempt<T>(
        &self,
        task: &'static str,
        item: &str,
        result: &Result<T, impl Display>,
    ) {
        self.record_outcome(
            task,
            item,
            result.as_ref().err().map(|error| (error.to_string(), true)),
        );
    }

    /// Like [`Self::record_attempt`], for work that must resume as soon as an outage has ended. So
    /// only a panic or invalid data delays it.
    pub(crate) fn record_urgent_attempt<T>(
        &self,
        task: &'static str,
        item: &str,
        result: &Result<T>,
    ) {
        let describe_error = |error: &Error| {
            (error.to_string(), matches!(error, Error::Internal { .. } | Error::Corrupt { .. }))
        };
        self.record_outcome(task, item, result.as_ref().err().map(describe_error));
    }

    /// `failure` has the error, and whether to back off.
    fn record_outcome(&self, task: &'static str, item: &str, failure: Option<(String, bool)>) {
        let mut tasks = self.0.lock();
        let items = tasks.entry(task).or_default();
        let previous_count = items.remove(item).map_or(0, |failure| failure.count);
        let Some((error, backs_off)) = failure else { return };
        let backoff =
            MAX_BACKOFF.min(MIN_BACKOFF.saturating_mul(2u32.saturating_pow(previous_count)));
        let retry_time = Instant::now() + if backs_off { backoff } else { Duration::ZERO };
        let count = previous_count.saturating_add(1);
        items.insert(item.into(), Failure { count, error, retry_time });
    }

    /// Whether the last attempt of `task` on `item` has failed.
    pub fn has_failed(&self, task: &str, item: &str) -> bool {
        self.0.lock().get(task).is_some_and(|items| items.contains_key(item))
    }

    /// Whether `task` may be attempted on `item` now.
    pub fn is_due(&self, task: &str, item: &str) -> bool {
        let tasks = self.0.lock();
        let failure = tasks.get(task).and_then(|items| items.get(item));
        failure.is_none_or(|failure| failure.retry_time <= Instant::now())
    }

    /// Forgets each item of `task` unless it `is_pending`, as when another client has done it.
    pub fn retain_items(&self, task: &str, mut is_pending: impl FnMut(&str) -> bool) {
        if let Some(items) = self.0.lock().get_mut(task) {
            items.retain(|item, _| is_pending(item));
        }
    }

    /// Returns up to 100 items that have failed at least three times, most failures first.
    pub fn list_failing_tasks(&self) -> Vec<FailingTask> {
        let tasks = self.0.lock();
        let failures = tasks.iter().flat_map(|(&task, items)| {
            items.iter().map(move |(item, failure)| (task, item, failure))
        });
        let mut failures =
            Vec::from_iter(failures.filter(|(.., failure)| failure.count >= MIN_LISTED_FAILURES));
        failures.sort_by_key(|(.., failure)| Reverse(failure.count));
        Vec::from_iter(failures.into_iter().take(MAX_LISTED_TASKS).map(|(task, item, failure)| {
            FailingTask {
                task,
                failure_count: failure.count,
                item: Some(item.clone()).filter(|item| !item.is_empty()),
                error: Some(failure.error.clone()),
            }
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the attempts of a task that always fails with `error`, if it is polled for ten minutes.
    async fn count_attempts(failures: &TaskFailures, item: &str, error: Error) -> u32 {
        let (result, mut attempt_count) = (Err::<(), _>(error), 0);
        for _ in 0..600 {
            if failures.is_due("merge", item) {
                failures.record_urgent_attempt("merge", item, &result);
                attempt_count += 1;
            }
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        attempt_count
    }

    #[tokio::test(start_paused = true)]
    async fn failing_task_backs_off_and_is_listed_until_it_succeeds_or_is_not_pending() {
        let failures = TaskFailures::default();
        assert_eq!(
            count_attempts(&failures, "a", Error::Internal { cause: "panic".into() }).await,
            16
        );
        assert_eq!(
            count_attempts(&failures, "b", Error::Unavailable { reason: "".into() }).await,
            600
        );
        failures.record_attempt("job", "1", &Err::<(), _>("once"));
        assert!(!failures.is_due("job", "1") && failures.is_due("job", "2"));
        let list_counts =
            || Vec::from_iter(failures.list_failing_tasks().iter().map(|task| task.failure_count));
        assert_eq!(list_counts(), [600, 16]);
        failures.record_urgent_attempt("merge", "b", &Ok(()));
        assert_eq!(list_counts(), [16]);
        failures.retain_items("merge", |item| item != "a");
        assert!(list_counts().is_empty() && failures.is_due("merge", "a"));
    }
}
