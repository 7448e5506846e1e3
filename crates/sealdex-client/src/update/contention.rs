//! Orders the updates of one client that compete for a document.

use sealdex_scheme::keys::DocumentHash;
use tokio::sync::{Mutex, MutexGuard};

const QUEUE_COUNT: usize = 256;

/// Without a queue, each round of n concurrent updates would log n commands, and apply one.
pub(crate) struct ContendedDocuments([Mutex<()>; QUEUE_COUNT]);

impl Default for ContendedDocuments {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Mutex::new(())))
    }
}

impl ContendedDocuments {
    /// Waits for the earlier updates that readers have refused for a write to `hash`.
    pub async fn lock_document(&self, hash: DocumentHash) -> MutexGuard<'_, ()> {
        self.0[hash.0 as usize % QUEUE_COUNT].lock().await
    }
}
