//! Scheduling priorities of threads. Only Linux has a priority for each thread.
//!
//! A nice value lowers a thread's share of the CPU, but the thread may still finish its time slice
//! while a search waits. Since Linux 6.12, a waking thread can preempt one with a longer slice.
//! `journal/decisions/search/search-path-tuning.md` has the measurements.

#[cfg(target_os = "linux")]
mod affinity;
#[cfg(target_os = "linux")]
mod restriction;
mod workload;

use std::sync::LazyLock;

pub use workload::{ThreadPriority, has_frequent_reads, record_read, share_read_activity};

/// Returns the number of cores of the process, even on a thread that is restricted to fewer.
pub fn get_core_count() -> usize {
    static CORE_COUNT: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    *CORE_COUNT
}

/// Gives `priority` to the calling thread. It never lowers an inherited nice value, and keeps a
/// scheduling policy that the operator has chosen. A failure affects only latency.
#[cfg(target_os = "linux")]
pub fn set_thread_priority(priority: ThreadPriority) {
    // The cores must be counted before any thread is restricted.
    get_core_count();
    affinity::register_thread(priority);
    let (nice_value, slice_microseconds) = match priority {
        ThreadPriority::Interactive => (i32::MIN, 300),
        ThreadPriority::Large => (5, 5_000),
        ThreadPriority::Bulk => (10, 20_000),
    };
    // SAFETY: the call has no preconditions.
    if unsafe { libc::sched_getscheduler(0) } != libc::SCHED_OTHER {
        return;
    }
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0).max(nice_value),
        sched_priority: 0,
        sched_runtime: 1000 * slice_microseconds,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads `attributes`, whose size is in its first field.
    if unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } != 0 {
        let error = std::io::Error::last_os_error();
        tracing::debug!(%error, ?priority, "failed to set the priority of a thread");
    }
}

/// Does nothing on this operating system.
#[cfg(not(target_os = "linux"))]
pub fn set_thread_priority(_priority: ThreadPriority) {}
