//! Process-wide runtimes for the work that must not delay small searches.
//!
//! tokio does not preempt a task, so each large copy, decryption or drop delays all requests on
//! its thread. `journal/decisions/search/search-path-tuning.md` has the measurements.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Handle, Runtime};

use crate::priority::{ThreadPriority, get_core_count, set_thread_priority};

const MAX_LARGE_THREADS: usize = 8;
const MAX_BULK_THREADS: usize = 4;

/// Returns the runtime of expensive searches and streamed results.
pub fn get_large_runtime() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> =
        LazyLock::new(|| build_runtime("large-worker", MAX_LARGE_THREADS, ThreadPriority::Large));
    RUNTIME.handle()
}

/// Returns the low-priority runtime of file transfers, imports and merges.
pub fn get_bulk_runtime() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        // Threads inherit their creator's priority, so a bulk thread must not start that runtime.
        get_large_runtime();
        build_runtime("bulk-worker", MAX_BULK_THREADS, ThreadPriority::Bulk)
    });
    RUNTIME.handle()
}

fn build_runtime(thread_name: &str, max_threads: usize, priority: ThreadPriority) -> Runtime {
    Builder::new_multi_thread()
        .worker_threads(get_core_count().min(max_threads))
        .thread_name(thread_name)
        .on_thread_start(move || set_thread_priority(priority))
        .enable_all()
        .build()
        .unwrap_or_else(|error| panic!("failed to start the {thread_name} threads: {error}"))
}
