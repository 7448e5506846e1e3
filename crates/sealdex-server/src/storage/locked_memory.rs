//! How much memory may be locked for segments.

use parking_lot::Mutex;
use sysinfo::{MemoryRefreshKind, System};

/// Bytes of the locks in progress, which the system does not count yet.
static PENDING_BYTES: Mutex<u64> = Mutex::new(0);

/// Memory for a mapping that is being locked.
pub(super) struct MemoryReservation(u64);

impl MemoryReservation {
    /// Reserves `length` bytes if a fifth of the memory stays available.
    pub fn try_new(length: u64) -> Option<Self> {
        let mut pending_bytes = PENDING_BYTES.lock();
        (*pending_bytes + length <= get_lockable_bytes()).then(|| {
            *pending_bytes += length;
            Self(length)
        })
    }
}

impl Drop for MemoryReservation {
    fn drop(&mut self) {
        *PENDING_BYTES.lock() -= self.0;
    }
}

fn get_lockable_bytes() -> u64 {
    let Ok(mut system) = System::new() else { return 0 };
    system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
    // Under a container's lower limit, locked pages could get the process killed.
    let process = sysinfo::get_current_pid().ok().and_then(|pid| {
        let (processes, fields) =
            (sysinfo::ProcessesToUpdate::Some(&[pid]), sysinfo::ProcessRefreshKind::nothing());
        system.refresh_processes_specifics(processes, false, fields.without_tasks());
        system.process(pid)?.cgroup_limits()
    });
    if process.is_some_and(|limits| limits.total_memory < system.total_memory()) {
        return 0;
    }
    system.available_memory().saturating_sub(system.total_memory() / 5)
}
