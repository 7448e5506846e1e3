//! The blocking threads of the storage.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use sealdex_protocol::message::ServerError;
use sealdex_transport::priority::get_core_count;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// Reads, or evaluations, that may wait for a thread.
pub const MAX_QUEUED_READS: usize = 4096;
/// Evaluations that wait for the disk at once, which is the queue depth of their reads.
const PAGING_THREADS: usize = 128;

/// A bounded share of the runtime's blocking threads.
pub struct BlockingPool {
    threads: Arc<Semaphore>,
    queue: Semaphore,
}

impl BlockingPool {
    pub fn new(thread_count: usize, queue_length: usize) -> Self {
        let threads = Arc::new(Semaphore::new(thread_count));
        Self { threads, queue: Semaphore::new(queue_length) }
    }

    pub async fn reserve_thread(&self) -> Result<OwnedSemaphorePermit, ServerError> {
        let _queue_permit = self.queue.try_acquire().map_err(|_| ServerError::Overloaded)?;
        Ok(self.threads.clone().acquire_owned().await.expect("the semaphore is never closed"))
    }
}

/// The threads for evaluations that must not run on the runtime's own.
pub struct EvaluationPools {
    /// For expensive requests while segments are in memory.
    pub compute_pool: BlockingPool,
    /// For all requests while they are not.
    pub paging_pool: BlockingPool,
    pub is_paging: AtomicBool,
    /// Keeps an idle server from sampling its page faults.
    pub has_evaluated: Notify,
}

impl EvaluationPools {
    pub fn new() -> Self {
        let core_count = get_core_count();
        Self {
            compute_pool: BlockingPool::new(core_count.div_ceil(2), MAX_QUEUED_READS),
            paging_pool: BlockingPool::new(PAGING_THREADS, MAX_QUEUED_READS),
            is_paging: AtomicBool::new(false),
            has_evaluated: Notify::new(),
        }
    }
}
