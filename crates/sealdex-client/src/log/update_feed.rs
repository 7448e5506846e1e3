//! Passes each logged update to subscribers, even if the same sync also applies its seal.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use sealdex_protocol::state::{ClusterState, TailEntry};

#[derive(Default)]
pub(crate) struct UpdateFeed(Mutex<Vec<Weak<Mutex<Backlog>>>>);

/// The updates that one subscriber has not removed yet.
#[derive(Default)]
pub(crate) struct Backlog {
    /// In ascending order of index.
    pub entries: Vec<Arc<TailEntry>>,
    /// Updates up to this index may be missing, because a whole state replaced the replica.
    pub gap_index: u64,
    observed_index: u64,
}

impl UpdateFeed {
    /// Returns a backlog that receives the updates after `state`, which the caller has locked.
    pub fn subscribe(&self, state: &ClusterState) -> Arc<Mutex<Backlog>> {
        let backlog = Backlog { observed_index: state.index, ..Backlog::default() };
        let backlog = Arc::new(Mutex::new(backlog));
        self.0.lock().push(Arc::downgrade(&backlog));
        backlog
    }

    /// Call this after each change of the replica's `state`.
    pub(super) fn observe_state(&self, state: &ClusterState) {
        self.0.lock().retain(|backlog| {
            let Some(backlog) = backlog.upgrade() else { return false };
            let backlog = &mut *backlog.lock();
            if state.catalog.sealed_index > backlog.observed_index {
                backlog.gap_index = state.catalog.sealed_index;
            }
            backlog.entries.extend(state.get_tail_after(backlog.observed_index).cloned());
            backlog.observed_index = state.index;
            true
        });
    }
}
