//! What a server knows about the disks of its peers.
//!
//! Each replica counts the fsyncs that changed its vote or its entries, stores that *write count*
//! in the same fsync, and reports it in every Raft message. A disk whose count is below one that
//! it reported earlier has lost writes.

use parking_lot::Mutex;

use super::types::{NodeId, WriteCounts};

/// Keeps replaced incarnations too, so that their disks are refused if they reappear.
#[derive(Default)]
pub(super) struct PeerWriteCounts(Mutex<WriteCounts>);

impl PeerWriteCounts {
    pub fn record_count(&self, node: NodeId, write_count: u64) {
        let mut counts = self.0.lock();
        let highest = counts.entry(node).or_default();
        *highest = write_count.max(*highest);
    }

    pub fn record_counts(&self, counts: &WriteCounts) {
        counts.iter().for_each(|(&node, &write_count)| self.record_count(node, write_count));
    }

    pub fn get_count(&self, node: NodeId) -> u64 {
        self.0.lock().get(&node).copied().unwrap_or(0)
    }

    pub fn get_counts(&self) -> WriteCounts {
        self.0.lock().clone()
    }
}
