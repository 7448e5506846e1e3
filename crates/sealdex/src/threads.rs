//! Default sizes of the async runtime.
//!
//! Worker threads handle sockets and small requests; other pools do the heavy work. An idle worker
//! is not free, because a busy one wakes it for each new task. `journal/transport.md` has the
//! measurements behind these limits.

use std::num::NonZeroUsize;

const MAX_SERVER_THREADS: usize = 4;
const MAX_GATEWAY_THREADS: usize = 8;
const MAX_CLIENT_THREADS: usize = 4;

/// Returns the worker threads of each of `process_count` servers on this machine.
pub fn choose_server_threads(process_count: usize) -> NonZeroUsize {
    divide_cores(process_count, MAX_SERVER_THREADS)
}

/// Returns the worker threads of each of `process_count` gateways on this machine.
pub fn choose_gateway_threads(process_count: usize) -> NonZeroUsize {
    divide_cores(process_count, MAX_GATEWAY_THREADS)
}

/// Returns the worker threads of a command that only sends requests.
pub fn choose_client_threads() -> NonZeroUsize {
    divide_cores(1, MAX_CLIENT_THREADS)
}

pub fn get_core_count() -> NonZeroUsize {
    std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

fn divide_cores(process_count: usize, max_threads: usize) -> NonZeroUsize {
    let thread_count = (get_core_count().get() / process_count).min(max_threads);
    NonZeroUsize::new(thread_count).unwrap_or(NonZeroUsize::MIN)
}
