//! Default sizes of the async runtime.
//!
//! Worker threads handle sockets and small requests; other pools do the heavy work.

use std::num::NonZeroUsize;

pub const MAX_SERVER_THREADS: NonZeroUsize = NonZeroUsize::new(4).unwrap();
pub const MAX_GATEWAY_THREADS: NonZeroUsize = NonZeroUsize::new(8).unwrap();
/// For each server of a local cluster, which shares its cores with the others.
pub const MAX_LOCAL_SERVER_THREADS: NonZeroUsize = NonZeroUsize::new(2).unwrap();
/// For a command that manages a cluster, such as `local` or `node`.
pub const MAX_MANAGEMENT_THREADS: NonZeroUsize = NonZeroUsize::new(4).unwrap();

/// The threads that run a process's tasks.
#[derive(Clone, Copy)]
pub enum WorkerThreads {
    CallingThread,
    Fixed(NonZeroUsize),
    /// As many as the load needs, up to this number.
    Scaled(NonZeroUsize),
}

/// Returns `requested`, or else one thread for each core up to `default_limit`.
pub fn choose_thread_count(
    requested: Option<NonZeroUsize>,
    default_limit: NonZeroUsize,
) -> NonZeroUsize {
    let core_count = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
    requested.unwrap_or(core_count.min(default_limit))
}
