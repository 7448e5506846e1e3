//! Waiting for a cluster to reach a state.

use std::time::{Duration, Instant};

use anyhow::Result;

/// How long a cluster without faults may take to recover before that counts as a failure.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Calls `attempt` until it succeeds. After [`RECOVERY_TIMEOUT`], returns its last error with `goal`.
pub async fn retry_until_success<T, F: Future<Output = Result<T>>>(
    goal: &str,
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    loop {
        match attempt().await {
            Ok(value) => return Ok(value),
            Err(error) if Instant::now() >= deadline => {
                return Err(error
                    .context(format!("timed out after {RECOVERY_TIMEOUT:?} waiting for {goal}")));
            }
            Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
        }
    }
}
