//! Ends a read at its deadline, or when its client has disconnected.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;

use axum::http::Version;
use tokio::time::{Instant, timeout_at};

use crate::error::{ApiError, ErrorCode};
use crate::limits::READ_TIMEOUT;

/// The read, if any, that a connection has not begun to answer. Both run in one task.
#[derive(Default)]
pub(crate) struct PendingRead {
    is_running: AtomicBool,
    is_abandoned: AtomicBool,
    accepts_interim_responses: AtomicBool,
}

impl PendingRead {
    pub fn is_running(&self) -> bool {
        self.is_running.load(Relaxed)
    }

    pub fn is_abandoned(&self) -> bool {
        self.is_abandoned.load(Relaxed)
    }

    pub fn mark_abandoned(&self) {
        self.is_abandoned.store(true, Relaxed);
    }

    /// Call this with the `version` of each request.
    pub fn set_http_version(&self, version: Version) {
        self.accepts_interim_responses.store(version == Version::HTTP_11, Relaxed);
    }

    pub fn accepts_interim_responses(&self) -> bool {
        self.accepts_interim_responses.load(Relaxed)
    }

    /// Polls `handler`, whose request arrived at `start_time`, for as long as it is awaited.
    pub async fn run_handler<T>(
        &self,
        start_time: Instant,
        mut handler: Pin<&mut impl Future<Output = Result<T, ApiError>>>,
    ) -> Result<T, ApiError> {
        let awaited = poll_fn(|context| match self.is_abandoned.load(Relaxed) {
            true => Poll::Ready(Err(ApiError::new(
                ErrorCode::RequestTimeout,
                "the client disconnected",
            ))),
            false => handler.as_mut().poll(context),
        });
        self.is_running.store(true, Relaxed);
        let result = timeout_at(start_time + READ_TIMEOUT, awaited).await;
        self.is_running.store(false, Relaxed);
        result.unwrap_or_else(|_| {
            Err(ApiError::new(
                ErrorCode::Unavailable,
                format!("the read exceeded its timeout of {READ_TIMEOUT:?}"),
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn deadline_counts_from_the_arrival() {
        let start_time = Instant::now();
        tokio::time::advance(READ_TIMEOUT / 2).await;
        let handler = std::pin::pin!(std::future::pending());
        let result = PendingRead::default().run_handler::<()>(start_time, handler).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
        assert_eq!(start_time.elapsed(), READ_TIMEOUT);
    }
}
