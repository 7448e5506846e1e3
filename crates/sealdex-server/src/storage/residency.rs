//! Locks the [tiers](MemoryTier) of segments in memory, as far as they fit.
//!
//! A search touches a few random pages of each segment, so most pages look idle. The kernel would
//! evict them in favor of the files that merges write, and searches would then wait for the disk.

use std::sync::Arc;
use std::time::Duration;

use sealdex_protocol::storage_message::FileKey;
use sealdex_segment::MemoryTier;

use super::Storage;
use super::directory::Directory;
use super::locked_memory::MemoryBudgets;
use super::segment_mapping::lock_segments;

const MAPPING_INTERVAL: Duration = Duration::from_secs(1);

impl Storage {
    /// Locks the assigned segments: after a restart, and when they or the free memory change.
    pub(super) async fn keep_segments_resident(self: &Arc<Self>) {
        loop {
            let (server, catalog) =
                (self.log.server_id(), self.log.read_state(|state| state.catalog.clone()));
            let runs = catalog.runs.iter().rev();
            let runs = runs.filter(|run| run.segment.replicas.contains(&server));
            let segments = Vec::from_iter(runs.filter_map(|run| {
                let key = FileKey::for_segment(run.segment.id);
                let entry = self.directory.get_entry(key).filter(|entry| !entry.is_partial)?;
                Some((key, entry.segment?))
            }));
            drop(catalog);
            if segments.iter().any(|(_, state)| !state.is_locked(MemoryTier::Reads)) {
                let budget_bytes = self.memory_budget_bytes;
                let lock = move |directory: &Directory| {
                    lock_segments(directory, &segments, MemoryBudgets::measure(budget_bytes));
                    Ok(())
                };
                _ = self.access_files(lock).await;
            } else {
                drop(segments);
            }
            tokio::time::sleep(MAPPING_INTERVAL).await;
        }
    }
}
