//! Transfers, which may take any time and fail only when they make no progress.
//!
//! A timeout cannot protect a reader from a source that sends slowly, because the reader's own link
//! may be the cause. A reader that has another source therefore hedges, and keeps both transfers.
//! `journal/decisions/storage/transfers-by-progress.md` has the alternatives.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, Sleep, sleep, timeout};

/// How long a large transfer may make no progress.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// Fewer bytes than one TLS record are no progress.
const MIN_PROGRESS_BYTES: u64 = 16 << 10;
/// The checks of progress in one idle timeout.
const CHECKS_PER_TIMEOUT: u32 = 8;

/// The delay of a hedge, without the time for its bytes.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// Each further hedge of one read waits this many times longer.
const HEDGE_BACKOFF_FACTOR: u32 = 4;
/// One read closes a [`HedgeGate`] for at most this many times its first hedge delay.
const MAX_CLOSED_FACTOR: u32 = 50;

/// A transfer has made no progress for its idle timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the transfer made no progress for {0:?}")]
pub struct IdleTimeout(pub Duration);

/// Runs `transfer` until it ends, or until `count_bytes` has not grown for `idle_timeout`.
pub async fn run_while_progressing<T>(
    idle_timeout: Duration,
    count_bytes: impl Fn() -> u64,
    transfer: impl Future<Output = T>,
) -> Result<T, IdleTimeout> {
    let mut transfer = pin!(transfer);
    // Counts checks instead of elapsed time, so that a pause of this process is no stall.
    let (mut byte_count, mut idle_count) = (count_bytes(), 0);
    while idle_count < CHECKS_PER_TIMEOUT {
        if let Ok(output) = timeout(idle_timeout / CHECKS_PER_TIMEOUT, &mut transfer).await {
            return Ok(output);
        }
        match count_bytes() {
            latest if latest >= byte_count + MIN_PROGRESS_BYTES => {
                (byte_count, idle_count) = (latest, 0);
            }
            _ => idle_count += 1,
        }
    }
    Err(IdleTimeout(idle_timeout))
}

/// Returns the time to transfer `byte_count` bytes at 25 MB/s, the rate of a busy connection.
pub fn estimate_transfer_time(byte_count: u64) -> Duration {
    Duration::from_micros(byte_count / 25)
}

/// Lets one large read at a time hedge. A hedge that does not end its read quickly shows that the
/// reader's own link is full, so the gate then stays closed for a multiple of that read's duration.
pub struct HedgeGate(Arc<Semaphore>);

impl Default for HedgeGate {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(1)))
    }
}

impl HedgeGate {
    /// Waits until a read with `hedge_delay` may hedge. When it ends, it drops the result, or sends
    /// on it if a hedge has won quickly.
    async fn acquire_turn(&self, read_time: Instant, hedge_delay: Duration) -> oneshot::Sender<()> {
        let permit = self.0.clone().acquire_owned().await;
        let (turn, read_end) = oneshot::channel();
        tokio::spawn(timeout(hedge_delay * MAX_CLOSED_FACTOR, async move {
            if read_end.await.is_err() {
                sleep(read_time.elapsed() * HEDGE_BACKOFF_FACTOR).await;
            }
            drop(permit);
        }));
        turn
    }
}

/// Tells one read when to ask a further source.
pub struct HedgeTimer<'a> {
    first_delay: Duration,
    delay: Duration,
    /// The last hedge is quick if it ends by then.
    win_deadline: Instant,
    timer: Pin<Box<Sleep>>,
    /// Is first polled when `timer` expires, and keeps its position in the gate's queue.
    pending_turn: Option<BoxFuture<'a, oneshot::Sender<()>>>,
    turn: Option<oneshot::Sender<()>>,
}

impl<'a> HedgeTimer<'a> {
    /// Starts the timer of a read whose hedge has `byte_count` bytes. A small one needs no `gate`.
    pub fn start(gate: Option<&'a HedgeGate>, byte_count: u64) -> Self {
        let delay = MIN_HEDGE_DELAY + 2 * estimate_transfer_time(byte_count);
        let pending_turn = gate.map(|gate| gate.acquire_turn(Instant::now(), delay).boxed());
        Self {
            first_delay: delay,
            delay,
            win_deadline: Instant::now(),
            timer: Box::pin(sleep(delay)),
            pending_turn,
            turn: None,
        }
    }

    /// Restarts the current delay, unless it has passed.
    pub fn postpone_hedge(&mut self) {
        if !self.timer.is_elapsed() {
            self.timer.as_mut().reset(Instant::now() + self.delay);
        }
    }

    /// Records that the read has ended without its first source.
    pub fn record_win(self) {
        if Instant::now() <= self.win_deadline {
            _ = self.turn.map(|turn| turn.send(()));
        }
    }

    /// Waits until the next hedge is due. It is cancel-safe.
    pub async fn wait_for_hedge(&mut self) {
        self.timer.as_mut().await;
        if let Some(pending_turn) = &mut self.pending_turn {
            self.turn = Some(pending_turn.await);
            self.pending_turn = None;
        }
        self.win_deadline = Instant::now() + self.first_delay;
        self.delay *= HEDGE_BACKOFF_FACTOR;
        self.timer.as_mut().reset(Instant::now() + self.delay);
    }
}

/// Returns the first success among `reads`, which have `byte_count` bytes each. The next one starts
/// when one fails or a hedge is due. Returns the last error, or `None` if there is no read.
pub async fn read_from_any<T, E>(
    gate: &HedgeGate,
    byte_count: u64,
    reads: impl IntoIterator<Item = impl Future<Output = Result<T, E>>>,
) -> Result<T, Option<E>> {
    let mut reads = reads.into_iter().enumerate().peekable();
    let (mut running, mut last_error) = (FuturesUnordered::new(), None);
    let mut hedges = HedgeTimer::start(Some(gate), byte_count);
    loop {
        running.extend(reads.next().map(|(index, read)| read.map(move |result| (index, result))));
        let has_alternative = reads.peek().is_some();
        tokio::select! {
            biased;
            result = running.next() => match result {
                Some((0, Ok(value))) => return Ok(value),
                Some((_, Ok(value))) => {
                    hedges.record_win();
                    return Ok(value);
                }
                Some((_, Err(error))) => last_error = Some(error),
                None => return Err(last_error),
            },
            () = hedges.wait_for_hedge(), if has_alternative => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::sync::Mutex;

    use super::*;

    const PART_BYTES: u64 = 1 << 20;

    #[tokio::test(start_paused = true)]
    async fn transfer_fails_only_without_progress() {
        for (bytes_per_second, expected) in [
            (1000, Ok(())),
            (10, Err(IdleTimeout(IDLE_TIMEOUT))),
            (0, Err(IdleTimeout(IDLE_TIMEOUT))),
        ] {
            let start_time = Instant::now();
            let count_bytes = || start_time.elapsed().as_secs() * bytes_per_second;
            let transfer = sleep(100 * IDLE_TIMEOUT);
            assert_eq!(run_while_progressing(IDLE_TIMEOUT, count_bytes, transfer).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn two_sources_that_never_finish_do_not_hold_concurrent_reads() {
        let gate = HedgeGate::default();
        let read_part = |source| async move {
            sleep(Duration::from_millis(if source < 2 { 1 << 30 } else { 10 })).await;
            Ok::<_, ()>(source)
        };
        for first_source in [0, 1] {
            let reads =
                (0..4).map(|_| read_from_any(&gate, PART_BYTES, (first_source..3).map(read_part)));
            assert_eq!(timeout(IDLE_TIMEOUT, join_all(reads)).await.unwrap(), [Ok(2); 4]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn hedges_add_few_bytes_to_a_full_link() {
        let (gate, link, started_count) = (HedgeGate::default(), Mutex::new(()), Cell::new(0));
        let read_part = |_| async {
            started_count.set(started_count.get() + 1);
            let _link = link.lock().await;
            sleep(Duration::from_millis(400)).await;
            Ok::<_, ()>(())
        };
        let reads = (0..160).map(|_| read_from_any(&gate, PART_BYTES, (0..3).map(read_part)));
        assert_eq!(futures::stream::iter(reads).buffer_unordered(16).count().await, 160);
        assert!(started_count.get() <= 184, "started_count = {}", started_count.get());
    }
}
