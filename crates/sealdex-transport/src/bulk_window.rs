//! Bounds the bytes of large transfers in flight, so that searches do not queue behind them on the
//! machine's link (`journal/decisions/storage/bulk-transfers.md`). Unlike a rate, the bound suits a link of any speed.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;

const WINDOW_BYTES: u32 = 8 << 20;
/// Smaller transfers, such as those of seals, do not wait for larger ones.
const MIN_COUNTED_BYTES: u64 = 1 << 20;
/// A transfer leaves the window after this long, so that a stalled server delays no other.
const MAX_HOLD_TIME: Duration = Duration::from_millis(100);

/// Bounds the bytes of the transfers that have started within a hold time and not ended.
pub struct TransferWindow {
    size_bytes: u32,
    max_hold_time: Duration,
    free_bytes: Semaphore,
}

impl TransferWindow {
    /// Creates a window of `size_bytes`, which a transfer leaves after at most `max_hold_time`.
    pub fn new(size_bytes: u32, max_hold_time: Duration) -> Self {
        Self { size_bytes, max_hold_time, free_bytes: Semaphore::new(size_bytes as usize) }
    }

    /// Starts `transfer` when its `byte_count` bytes fit in the window.
    pub async fn run_transfer<T>(&self, byte_count: u64, transfer: impl Future<Output = T>) -> T {
        let mut transfer = std::pin::pin!(transfer);
        let permit_count = byte_count.min(self.size_bytes.into()) as u32;
        let permit = self.free_bytes.acquire_many(permit_count).await;
        if let Ok(output) = timeout(self.max_hold_time, &mut transfer).await {
            return output;
        }
        drop(permit);
        transfer.await
    }
}

/// The window of one direction. It is disabled at first.
pub struct BulkWindow {
    is_enabled: AtomicBool,
    window: TransferWindow,
}

impl Default for BulkWindow {
    fn default() -> Self {
        Self { is_enabled: false.into(), window: TransferWindow::new(WINDOW_BYTES, MAX_HOLD_TIME) }
    }
}

impl BulkWindow {
    /// Sets whether later transfers wait for the window.
    pub fn set_enabled(&self, is_enabled: bool) {
        self.is_enabled.store(is_enabled, Ordering::Relaxed);
    }

    /// Starts `transfer` when its `byte_count` bytes fit in the window.
    pub async fn run_transfer<T>(&self, byte_count: u64, transfer: impl Future<Output = T>) -> T {
        match byte_count >= MIN_COUNTED_BYTES && self.is_enabled.load(Ordering::Relaxed) {
            true => self.window.run_transfer(byte_count, transfer).await,
            false => transfer.await,
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_large_transfers_wait_and_not_for_a_stalled_one() {
        let window = BulkWindow::default();
        for (is_enabled, byte_count, millis, expected_start_millis) in [
            (false, 4 << 20, 10, [0, 0, 0]),
            (true, 4 << 20, 10, [0, 0, 10]),
            (true, 4 << 20, 20_000, [0, 0, 100]),
            (true, 32 << 20, 10, [0, 10, 20]),
            (true, MIN_COUNTED_BYTES - 1, 10, [0, 0, 0]),
        ] {
            window.set_enabled(is_enabled);
            let start_time = Instant::now();
            let transfer = || async {
                let start_millis = start_time.elapsed().as_millis();
                sleep(Duration::from_millis(millis)).await;
                start_millis
            };
            let run = || window.run_transfer(byte_count, transfer());
            assert_eq!(<[_; 3]>::from(tokio::join!(run(), run(), run())), expected_start_millis);
        }
    }
}
