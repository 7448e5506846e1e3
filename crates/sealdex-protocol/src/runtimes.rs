//! Process-wide runtimes for the work that must not delay small searches.
//!
//! tokio does not preempt a task, so each large copy, decryption or drop delays all requests on
//! its thread. `journal/search-path-tuning.md` has the measurements.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Handle, Runtime};

const MAX_LARGE_THREADS: usize = 8;
const MAX_BULK_THREADS: usize = 4;

/// Returns the runtime of expensive searches and streamed results.
pub fn get_large_runtime() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> =
        LazyLock::new(|| build_runtime("large-worker", MAX_LARGE_THREADS, || {}));
    RUNTIME.handle()
}

/// Returns the low-priority runtime of file transfers, imports and merges.
pub fn get_bulk_runtime() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        // Threads inherit their creator's priority, so a bulk thread must not start that runtime.
        get_large_runtime();
        build_runtime("bulk-worker", MAX_BULK_THREADS, lower_thread_priority)
    });
    RUNTIME.handle()
}

/// Lets searches preempt the calling thread. Only Linux has a priority for each thread.
pub fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::setpriority_process(None, 10) {
        tracing::debug!(%error, "failed to lower the priority of a thread");
    }
}

fn build_runtime(thread_name: &str, max_threads: usize, on_thread_start: fn()) -> Runtime {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    Builder::new_multi_thread()
        .worker_threads(core_count.min(max_threads))
        .thread_name(thread_name)
        .on_thread_start(on_thread_start)
        .enable_all()
        .build()
        .unwrap_or_else(|error| panic!("failed to start the {thread_name} threads: {error}"))
}
