//! The CPU time and the memory of this process, on Linux.

use rustix::time::{ClockId, clock_gettime};

/// Returns the CPU time of the calling thread if `is_thread`, or else that of the process.
pub fn read_cpu_seconds(is_thread: bool) -> f64 {
    let time =
        clock_gettime(if is_thread { ClockId::ThreadCPUTime } else { ClockId::ProcessCPUTime });
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Returns the bytes of the `field` of `/proc/self/status`.
pub fn read_memory(field: &str) -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with(field)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<f64>().unwrap() * 1024.0
}

pub fn reset_peak_memory() {
    std::fs::write("/proc/self/clear_refs", "5").unwrap();
}
