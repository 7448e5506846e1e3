//! Resource usage of the current process.

use rustix::time::{ClockId, clock_gettime};

/// Returns the user and system time of all threads.
pub fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Returns the resident set size, or 0 if the operating system does not report it.
pub fn get_memory_bytes() -> u64 {
    memory_stats::memory_stats().map_or(0, |usage| usage.physical_mem as u64)
}
