//! The threads and the memory that segment builds may use.

use std::sync::Arc;

use rayon::{ThreadPool, ThreadPoolBuilder};
use sealdex_scheme::segment::MAX_DOCUMENT_COUNT;
use sealdex_transport::priority::{ThreadPriority, get_core_count, set_thread_priority};
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};

use super::footprint::BUILD_BYTES_PER_WEIGHT;
use crate::{Error, MemoryBudget, MemoryShare, Result};

/// Work up to this weight has its own threads and queue, so that it never waits for a large merge.
pub(super) const MAX_SMALL_WEIGHT: u64 = 2_000_000;
/// The most weight of one build.
const MAX_WEIGHT_IN_MEMORY: u64 = 128_000_000;

// A heavier run is split before it is built, so the merge policy's estimates cannot exceed a segment.
const _: () = assert!(MAX_WEIGHT_IN_MEMORY <= 16 * MAX_DOCUMENT_COUNT as u64);

const MAX_LARGE_UPLOADS: usize = 8;
/// Each thread of a build has buffers and pages of the allocator, so a small budget allows fewer.
const BACKGROUND_BYTES_PER_THREAD: usize = 16 << 20;

pub(super) struct BuildWorkers {
    /// Updates wait for seals, so those share their threads with no merge, and have a higher priority.
    seal_pool: ThreadPool,
    small_pool: ThreadPool,
    large_pool: ThreadPool,
    /// Replaces `large_pool` while the client answers searches. Even at a low priority, more build
    /// threads raise their p99 (`journal/decisions/search/search-path-tuning.md`).
    throttled_pool: ThreadPool,
    /// Keeps the builds of a task that is larger than the memory budget from running at once.
    memory: Semaphore,
    max_weight: u64,
    uploads: Semaphore,
    /// Each queued or running build holds a clone.
    build_token: Arc<()>,
}

/// Returns the weight above which a run is split before it is built within `budget`.
pub(super) fn compute_max_build_weight(budget: &MemoryBudget) -> u64 {
    compute_total_build_weight(budget).min(MAX_WEIGHT_IN_MEMORY)
}

fn compute_total_build_weight(budget: &MemoryBudget) -> u64 {
    (budget.get_share_bytes(MemoryShare::Background) as u64 / BUILD_BYTES_PER_WEIGHT).max(1)
}

/// Reduces the `permit` of a finished build to the `buffer_bytes` that its upload holds, so that
/// another build can start.
pub(super) fn release_build_memory(permit: &mut Option<SemaphorePermit>, buffer_bytes: u64) {
    if let Some(permit) = permit {
        let kept_count = buffer_bytes.div_ceil(BUILD_BYTES_PER_WEIGHT) as usize;
        drop(permit.split(permit.num_permits().saturating_sub(kept_count)));
    }
}

/// Returns the weight up to which work reserves no memory. At most four such builds run at once.
pub(super) fn compute_unreserved_weight(max_build_weight: u64) -> u64 {
    MAX_SMALL_WEIGHT.min(max_build_weight / 4)
}

impl BuildWorkers {
    pub fn new(budget: &MemoryBudget) -> Result<Self> {
        let max_weight = compute_max_build_weight(budget);
        let core_count = get_core_count();
        let max_thread_count =
            (budget.get_share_bytes(MemoryShare::Background) / BACKGROUND_BYTES_PER_THREAD).max(1);
        let create_pool = |thread_count: usize, priority| {
            ThreadPoolBuilder::new()
                .num_threads(thread_count.min(max_thread_count))
                .thread_name(|_| "segment-build".into())
                .start_handler(move |_| set_thread_priority(priority))
                .panic_handler(|_| tracing::error!("a segment build panicked"))
                .build()
                .map_err(|error| Error::Unavailable {
                    reason: format!("failed to start build threads: {error}"),
                })
        };
        let small_thread_count = (core_count / 2).clamp(1, 4);
        let throttled_thread_count = (core_count / 4).max(4).min((core_count * 3 / 4).max(1));
        Ok(Self {
            seal_pool: create_pool(small_thread_count, ThreadPriority::Large)?,
            small_pool: create_pool(small_thread_count, ThreadPriority::Bulk)?,
            large_pool: create_pool(core_count, ThreadPriority::Bulk)?,
            throttled_pool: create_pool(throttled_thread_count, ThreadPriority::Bulk)?,
            build_token: Arc::default(),
            uploads: Semaphore::new(MAX_LARGE_UPLOADS),
            memory: Semaphore::new(compute_total_build_weight(budget) as usize),
            max_weight,
        })
    }

    /// Returns the weight above which a run is split before it is built.
    pub fn get_max_build_weight(&self) -> u64 {
        self.max_weight
    }

    /// Waits until a segment of `weight` may be held in memory.
    pub async fn reserve_memory(&self, weight: u64) -> Result<Option<SemaphorePermit<'_>>> {
        if weight <= compute_unreserved_weight(self.max_weight) {
            return Ok(None);
        }
        Ok(Some(self.memory.acquire_many(weight.min(self.max_weight) as u32).await?))
    }

    /// Waits until a segment of `weight` may be uploaded.
    pub async fn reserve_upload(&self, weight: u64) -> Result<SemaphorePermit<'_>> {
        Ok(self.uploads.acquire_many((weight > MAX_SMALL_WEIGHT).into()).await?)
    }

    pub fn is_building(&self) -> bool {
        Arc::strong_count(&self.build_token) > 1
    }

    pub async fn run_build<T: Send + 'static>(
        &self,
        weight: u64,
        is_seal: bool,
        is_throttled: bool,
        build: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let pool = match weight {
            _ if is_seal => &self.seal_pool,
            ..=MAX_SMALL_WEIGHT => &self.small_pool,
            _ if is_throttled => &self.throttled_pool,
            _ => &self.large_pool,
        };
        let (sender, receiver) = oneshot::channel();
        let token = self.build_token.clone();
        pool.spawn(move || {
            _ = sender.send(build());
            drop(token);
        });
        Ok(receiver.await?)
    }
}
