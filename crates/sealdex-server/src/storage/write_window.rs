//! Bounds the bytes that background work has in the disk's queue.

use tokio::sync::{Semaphore, SemaphorePermit};

/// Background work writes this much between two fsyncs, and other work a whole chunk.
pub(super) const BACKGROUND_STEP_BYTES: usize = 1 << 20;
/// Concurrent fsyncs of small files share a commit of the file system, so this many may overlap.
const MAX_CONCURRENT_WRITES: u32 = 16;

/// Admits one large background write at a time, or several small ones.
pub(super) struct WriteWindow(Semaphore);

impl Default for WriteWindow {
    fn default() -> Self {
        Self(Semaphore::new(MAX_CONCURRENT_WRITES as usize))
    }
}

impl WriteWindow {
    pub async fn admit_write(&self, byte_count: u64) -> SemaphorePermit<'_> {
        let share = byte_count
            .div_ceil(2 * BACKGROUND_STEP_BYTES as u64 / u64::from(MAX_CONCURRENT_WRITES));
        let permits = self.0.acquire_many(share.clamp(1, MAX_CONCURRENT_WRITES.into()) as u32);
        permits.await.expect("the semaphore is never closed")
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use sealdex_protocol::storage_message::CHUNK_BYTES;

    use super::*;

    #[tokio::test]
    async fn window_admits_one_chunk_or_several_small_files() {
        let window = WriteWindow::default();
        for (byte_count, expected_count) in [(CHUNK_BYTES, 1), (1 << 20, 2), (0, 16)] {
            let permits = (0..100).map_while(|_| window.admit_write(byte_count).now_or_never());
            assert_eq!(Vec::from_iter(permits).len(), expected_count);
        }
    }
}
