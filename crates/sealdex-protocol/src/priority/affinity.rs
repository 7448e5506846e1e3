//! Restricts bulk threads to a few cores while the process answers many reads.
//!
//! A low priority is not enough. Linux often wakes a thread on a busy core although others are
//! idle, and a bulk thread that is zeroing a huge page may not be preempted for milliseconds.
//! `journal/search-pauses.md` has the measurements.

use std::sync::Once;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};

use super::READ_COUNT;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Fewer reads than this in a sample, such as the polls of idle gateways, end the restriction.
const MIN_READS_PER_SAMPLE: u32 = 40;
/// Bulk threads keep a third of the cores, and at least this many.
const MIN_BULK_CORES: usize = 4;

static BULK_THREADS: Mutex<BulkThreads> =
    Mutex::new(BulkThreads { thread_ids: Vec::new(), is_restricted: false });

struct BulkThreads {
    thread_ids: Vec<Pid>,
    is_restricted: bool,
}

/// Unregisters its thread before the operating system can reuse the thread's ID.
struct Registration(Pid);

impl Drop for Registration {
    fn drop(&mut self) {
        BULK_THREADS.lock().thread_ids.retain(|&thread_id| thread_id != self.0);
    }
}

/// Subjects the calling thread to the restriction until it exits.
pub(super) fn register_bulk_thread() {
    static MONITOR: Once = Once::new();
    thread_local!(static REGISTRATION: Registration = Registration(gettid()));

    MONITOR.call_once(|| _ = std::thread::spawn(monitor_reads));
    let thread_id = REGISTRATION.with(|registration| registration.0);
    let mut threads = BULK_THREADS.lock();
    threads.thread_ids.push(thread_id);
    set_affinities(&[thread_id], threads.is_restricted);
}

fn monitor_reads() {
    loop {
        std::thread::sleep(SAMPLE_INTERVAL);
        let is_restricted = READ_COUNT.swap(0, Ordering::Relaxed) >= MIN_READS_PER_SAMPLE;
        let mut threads = BULK_THREADS.lock();
        if std::mem::replace(&mut threads.is_restricted, is_restricted) != is_restricted {
            set_affinities(&threads.thread_ids, is_restricted);
        }
    }
}

/// Gives each thread the main thread's cores, or the last ones of those, so that all processes on
/// a machine choose the same. A failure affects only latency.
fn set_affinities(thread_ids: &[Pid], is_restricted: bool) {
    let Ok(mut cores) = sched_getaffinity(Some(getpid())) else { return };
    if is_restricted {
        cores = select_bulk_cores(&cores);
    }
    for &thread_id in thread_ids {
        _ = sched_setaffinity(Some(thread_id), &cores);
    }
}

fn select_bulk_cores(allowed: &CpuSet) -> CpuSet {
    let core_count = (allowed.count() as usize / 3).max(MIN_BULK_CORES);
    let cores = (0..CpuSet::MAX_CPU).rev().filter(|&core| allowed.is_set(core));
    let mut selected = CpuSet::new();
    cores.take(core_count).for_each(|core| selected.set(core));
    selected
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_cores_are_the_last_third_of_the_allowed_cores_or_the_last_four() {
        let create_even_cores = |cores: std::ops::Range<usize>| {
            let mut set = CpuSet::new();
            cores.step_by(2).for_each(|core| set.set(core));
            set
        };
        for (allowed, expected) in [(2..6, 2..6), (0..16, 8..16), (10..46, 34..46)] {
            assert_eq!(select_bulk_cores(&create_even_cores(allowed)), create_even_cores(expected));
        }
    }
}
