//! The separation of cores. It is process-wide, so this test has its own executable.
#![cfg(target_os = "linux")]

use std::thread;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use sealdex_transport::priority::{
    ThreadPriority, get_core_count, set_thread_priority, share_read_activity,
};

fn count_thread_cores() -> u32 {
    sched_getaffinity(None).unwrap().count()
}

fn wait_for_core_count(is_expected: impl Fn(u32) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_expected(count_thread_cores()) {
        assert!(Instant::now() < deadline, "the thread still has {} cores", count_thread_cores());
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn only_registered_threads_are_restricted_and_only_while_another_process_has_reads() {
    let process_core_count = count_thread_cores();
    let parallelism = thread::available_parallelism().unwrap().get();
    // With four cores or fewer, bulk threads keep all of them.
    let is_bulk_count = move |count| count < process_core_count.max(5);
    let own_file = tempfile::NamedTempFile::new().unwrap();
    let other_file = own_file.reopen().unwrap();
    other_file.lock_shared().unwrap();
    share_read_activity(own_file.into_file());
    let bulk_thread = thread::spawn(move || {
        set_thread_priority(ThreadPriority::Bulk);
        wait_for_core_count(is_bulk_count);
        assert_eq!(get_core_count(), parallelism);
        assert!(is_bulk_count(count_thread_cores()));
        drop(other_file);
        wait_for_core_count(|count| count == process_core_count);
    });
    let pinned_thread = thread::spawn(|| {
        let mut cores = CpuSet::new();
        let allowed = sched_getaffinity(None).unwrap();
        cores.set((0..CpuSet::MAX_CPU).rfind(|&core| allowed.is_set(core)).unwrap());
        sched_setaffinity(None, &cores).unwrap();
        bulk_thread.join().unwrap();
        assert_eq!(count_thread_cores(), 1);
    });
    pinned_thread.join().unwrap();
}
