//! Timeouts, retries and blocking work.

use std::time::Duration;

use tokio::time::{Instant, sleep};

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
