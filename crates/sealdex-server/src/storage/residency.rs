//! Locks segments in memory while they fit.
//!
//! A search touches a few random pages of each segment, so most pages look idle. The kernel would
//! evict them in favor of the files that merges write, and searches would then wait for the disk.

use std::sync::Arc;
use std::time::Duration;

use sealdex_protocol::storage_message::FileKey;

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
