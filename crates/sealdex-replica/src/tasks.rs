//! Timeouts, retries and blocking work.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::Result;

/// How long an operation retries before it fails.
pub const OPERATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How often background tasks look at the log.
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Repeats `attempt` for up to [`OPERATION_TIMEOUT`] while its error satisfies `is_transient`.
pub async fn retry_operation<T, E, F: Future<Output = Result<T, E>>>(
    is_transient: impl Fn(&E) -> bool,
    mut attempt: impl FnMut() -> F,
) -> Result<T, E> {
    let deadline = Instant::now() + OPERATION_TIMEOUT;
    let mut backoff = Duration::from_millis(2);
    loop {
        match attempt().await {
            Err(error) if is_transient(&error) && Instant::now() < deadline => {
                sleep(backoff).await;
                backoff = (backoff * 2).min(POLL_INTERVAL);
            }
            result => return result,
        }
    }
}

/// Runs `work` over `byte_count` bytes: inline if that is quick, otherwise on a blocking thread.
pub async fn run_blocking<T: Send + 'static>(
    byte_count: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    if byte_count <= 64 << 10 { Ok(work()) } else { Ok(tokio::task::spawn_blocking(work).await?) }
}

/// Wakes the tasks that wait for the transfers of other tasks, for as long as those run.
///
/// The indexer cancels a task that is not woken for two minutes, and on a slow link such a wait can
/// take longer. A transfer that is no longer polled wakes nobody, so a deadlock is still cancelled.
#[derive(Default)]
pub(crate) struct TransferActivity(Notify);

impl TransferActivity {
    /// Runs `transfer`, and wakes the waiters each [`OPERATION_TIMEOUT`].
    pub async fn run_transfer<T>(&self, transfer: impl Future<Output = T>) -> T {
        let mut transfer = pin!(transfer);
        loop {
            match timeout(OPERATION_TIMEOUT, &mut transfer).await {
                Ok(output) => return output,
                Err(_) => self.0.notify_waiters(),
            }
        }
    }

    /// Awaits `future`, which depends on the transfers of other tasks.
    pub async fn wait_for_transfers<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        loop {
            tokio::select! {
                biased;
                output = &mut future => return output,
                () = self.0.notified() => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::sync::Arc;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn task_is_woken_while_it_waits_for_a_running_transfer() {
        let activity = Arc::new(TransferActivity::default());
        let (shared, transfer) = (activity.clone(), sleep(100 * OPERATION_TIMEOUT));
        let task = tokio::spawn(async move { shared.run_transfer(transfer).await });
        let (mut waiting, mut poll_count) = (pin!(activity.wait_for_transfers(task)), 0);
        let counted = poll_fn(|context| {
            poll_count += 1;
            waiting.as_mut().poll(context)
        });
        counted.await.unwrap();
        assert!(poll_count >= 99, "poll_count = {poll_count}");
    }
}
