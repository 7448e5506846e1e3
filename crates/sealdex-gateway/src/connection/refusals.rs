//! Limits the rate of responses with status 429.
//!
//! Refusing a small search costs a third as much as answering it, so at three times capacity the
//! refusals would take the whole CPU. A delayed one holds its connection, and so slows its client
//! (`journal/decisions/resources/refusal-rate.md`).

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use crate::limits::{MAX_REFUSAL_DELAY, REFUSALS_PER_CORE_SECOND};

/// The refusals of this period may be sent at once.
const BURST_PERIOD: Duration = Duration::from_secs(1);
/// A connection that must close waits at most this much longer. If it closed at once, its client
/// would open another, for which the next oldest one would close.
const CLOSING_DELAY: Duration = Duration::from_millis(500);

pub(crate) struct RefusalLimiter {
    interval: Duration,
    /// When the refusals so far would have been sent without a burst.
    end_time: Mutex<Instant>,
}

impl RefusalLimiter {
    pub fn new(core_count: usize) -> Self {
        let interval = Duration::from_secs(1) / (REFUSALS_PER_CORE_SECOND * core_count as u32);
        Self { interval, end_time: Instant::now().into() }
    }

    /// Waits until one more refusal may be sent, or for [`MAX_REFUSAL_DELAY`]. `closing` shortens that.
    pub async fn wait_for_turn(&self, closing: &CancellationToken) {
        let now = Instant::now();
        let delay = {
            let mut end_time = self.end_time.lock();
            let backlog = (*end_time - now + self.interval).min(BURST_PERIOD + MAX_REFUSAL_DELAY);
            *end_time = now + backlog;
            backlog.saturating_sub(BURST_PERIOD)
        };
        let wait = || sleep_until(now + delay);
        if !delay.is_zero() && closing.run_until_cancelled(wait()).await.is_none() {
            _ = timeout(CLOSING_DELAY, wait()).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// Returns the time that `count` simultaneous refusals take.
    async fn time_refusals(limiter: &RefusalLimiter, count: u32) -> Duration {
        let (start_time, closing) = (Instant::now(), CancellationToken::new());
        join_all((0..count).map(|_| limiter.wait_for_turn(&closing))).await;
        start_time.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn only_refusals_beyond_the_rate_are_delayed_and_the_delay_is_bounded() {
        let (limiter, rate) = (&RefusalLimiter::new(2), 2 * REFUSALS_PER_CORE_SECOND);
        assert_eq!(time_refusals(limiter, rate).await, Duration::ZERO);
        assert_eq!(time_refusals(limiter, 2 * rate).await, Duration::from_secs(2));
        assert_eq!(time_refusals(limiter, 9 * rate).await, MAX_REFUSAL_DELAY);
        tokio::time::advance(BURST_PERIOD).await;
        assert_eq!(time_refusals(limiter, rate).await, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn closing_connection_waits_briefly() {
        let (limiter, closing) = (RefusalLimiter::new(1), CancellationToken::new());
        closing.cancel();
        let start_time = Instant::now();
        join_all((0..9 * REFUSALS_PER_CORE_SECOND).map(|_| limiter.wait_for_turn(&closing))).await;
        assert_eq!(start_time.elapsed(), CLOSING_DELAY);
    }
}
