//! Bounds the documents that a transfer has read ahead by their memory, and not only by their number.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The transfer has reserved its size. Clones share it.
#[derive(Clone)]
pub(crate) struct ReadWindow {
    free_bytes: Arc<Semaphore>,
    total_bytes: u32,
}

impl ReadWindow {
    pub fn new(total_bytes: usize) -> Self {
        let total_bytes = u32::try_from(total_bytes).unwrap_or(u32::MAX);
        Self { free_bytes: Arc::new(Semaphore::new(total_bytes as usize)), total_bytes }
    }

    /// Waits until `byte_count` is free, or the whole window if that is less. A transfer that
    /// consumes its documents in order must call this in that order.
    pub async fn acquire_bytes(&self, byte_count: usize) -> OwnedSemaphorePermit {
        let byte_count = byte_count.min(self.total_bytes as usize) as u32;
        self.free_bytes.clone().acquire_many_owned(byte_count).await.expect("it is never closed")
    }
}
