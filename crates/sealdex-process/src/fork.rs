//! `fork` for a process with one thread.

use std::io;

/// Duplicates this process. Returns the ID of the child in the parent, and `None` in the child.
///
/// Fails if the process has a second thread, whose locks would stay held in the child.
pub fn fork_process() -> io::Result<Option<u32>> {
    let thread_count = std::fs::read_dir("/proc/self/task")?.count();
    if thread_count != 1 {
        return Err(io::Error::other(format!("cannot fork a process with {thread_count} threads")));
    }
    // SAFETY: this is the only thread, so the child's copy of the memory is consistent.
    match unsafe { libc::fork() } {
        -1 => Err(io::Error::last_os_error()),
        0 => Ok(None),
        process_id => Ok(Some(process_id.cast_unsigned())),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    #[test]
    fn process_with_two_threads_is_not_forked() {
        let result = std::thread::spawn(super::fork_process).join().unwrap();
        assert!(result.unwrap_err().to_string().contains("threads"));
    }
}
