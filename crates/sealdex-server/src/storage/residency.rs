//! Locks segments in memory while they fit.
//!
//! A search touches a few random pages of each segment, so most pages look idle. The kernel would
//! evict them in favor of the files that merges write, and searches would then wait for the disk.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sealdex_protocol::storage_message::FileKey;
use sysinfo::{MemoryRefreshKind, System};

use super::Storage;

const MAPPING_INTERVAL: Duration = Duration::from_secs(1);

impl Storage {
    /// Maps and locks the assigned segments: after a restart, and when memory becomes free.
    pub(super) async fn keep_segments_resident(self: &Arc<Self>) {
        loop {
            let (server, catalog) =
                (self.log.server_id(), self.log.read_state(|state| state.catalog.clone()));
            for run in
                catalog.runs.iter().rev().filter(|run| run.segment.replicas.contains(&server))
            {
                let key = FileKey::for_segment(run.segment.id);
                let entry = self.directory.get_entry(key).filter(|entry| !entry.is_partial);
                if let Some(state) =
                    entry.and_then(|entry| entry.segment).filter(|state| !state.is_locked())
                {
                    // The scrubber reports a file that cannot be mapped.
                    _ = self
                        .access_files(move |directory| state.lock_mapping(directory, key))
                        .await;
                }
            }
            tokio::time::sleep(MAPPING_INTERVAL).await;
        }
    }
}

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
