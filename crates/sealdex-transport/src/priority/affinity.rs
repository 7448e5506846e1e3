//! Keeps interactive threads and threads of lower priority on separate cores.
//!
//! A low priority is not enough. Linux often wakes a thread on a busy core although others are
//! idle, and a bulk thread that is zeroing a huge page may not be preempted for milliseconds.
//! `journal/decisions/search/search-pauses.md` and `journal/decisions/resources/core-separation.md` have the measurements.

use std::sync::Once;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};

use super::restriction::{Restriction, RestrictionPolicy};
use super::workload::{ThreadPriority, sample_read_activity};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

static REGISTRY: Mutex<Registry> =
    Mutex::new(Registry { threads: Vec::new(), restriction: Restriction::NONE });

struct Registry {
    threads: Vec<(Pid, ThreadPriority)>,
    restriction: Restriction,
}

/// Unregisters its thread before the operating system can reuse the thread's ID.
struct Registration(Pid);

impl Drop for Registration {
    fn drop(&mut self) {
        REGISTRY.lock().threads.retain(|&(thread_id, _)| thread_id != self.0);
    }
}

/// Subjects the calling thread to the restriction until it exits.
pub(super) fn register_thread(priority: ThreadPriority) {
    static MONITOR: Once = Once::new();
    thread_local!(static REGISTRATION: Registration = Registration(gettid()));

    MONITOR.call_once(|| _ = std::thread::spawn(monitor_load));
    let thread = (REGISTRATION.with(|registration| registration.0), priority);
    let mut registry = REGISTRY.lock();
    registry.threads.push(thread);
    set_affinities(&[thread], registry.restriction);
}

fn monitor_load() {
    let mut policy = RestrictionPolicy::default();
    loop {
        std::thread::sleep(SAMPLE_INTERVAL);
        let restriction = if sample_read_activity() {
            let read_statistics = || std::fs::read_to_string("/proc/stat").unwrap_or_default();
            policy.choose_restriction(&list_allowed_cores(), read_statistics)
        } else {
            policy = RestrictionPolicy::default();
            Restriction::NONE
        };
        let mut registry = REGISTRY.lock();
        if std::mem::replace(&mut registry.restriction, restriction) != restriction {
            set_affinities(&registry.threads, restriction);
        }
    }
}

/// Returns the cores of the main thread, which is never restricted, or none after a failure.
fn list_allowed_cores() -> Vec<usize> {
    let allowed = sched_getaffinity(Some(getpid())).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
}

/// A failure affects only latency.
fn set_affinities(threads: &[(Pid, ThreadPriority)], restriction: Restriction) {
    let allowed_cores = list_allowed_cores();
    for &(thread_id, priority) in threads {
        let cores = restriction.select_cores(&allowed_cores, priority);
        _ = sched_setaffinity(Some(thread_id), &create_core_set(cores));
    }
}

fn create_core_set(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}
