//! Passes each logged update to subscribers, even if the same sync also applies its seal.

use std::sync::{Arc, Weak};

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use sealdex_protocol::ObjectId;
use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::state::{ClusterState, StoredSetting, TailEntry};

use crate::attempt::proposal::HOLDS_SETTING;

#[derive(Default)]
pub(crate) struct UpdateFeed(Mutex<Vec<Weak<Mutex<Backlog>>>>);

/// The updates that one subscriber has not removed yet.
#[derive(Default)]
pub(crate) struct Backlog {
    /// In ascending order of index, each with the setting of the holds at that index.
    pub entries: Vec<(Arc<TailEntry>, Option<StoredSetting>)>,
    /// The objects of `entries`, which their seal removes from the catalog.
    pub layouts: HashMap<ObjectId, Arc<ObjectLayout>>,
    /// Updates up to this index may be missing or have later holds, because a whole state replaced
    /// the replica.
    pub gap_index: u64,
    observed_index: u64,
    observed_holds_version: u64,
}

impl Backlog {
    /// Removes the first `count` entries.
    pub fn remove_entries(&mut self, count: usize) {
        self.entries.drain(..count);
        let objects =
            HashSet::from_iter(self.entries.iter().flat_map(|(entry, _)| &entry.records.objects));
        self.layouts.retain(|object, _| objects.contains(object));
    }
}

impl UpdateFeed {
    /// Returns a backlog that receives the updates after `state`, which the caller has locked.
    pub fn subscribe(&self, state: &ClusterState) -> Arc<Mutex<Backlog>> {
        let backlog = Backlog {
            observed_index: state.index,
            observed_holds_version: state.get_setting_version(HOLDS_SETTING),
            ..Backlog::default()
        };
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
            let holds_version = state.get_setting_version(HOLDS_SETTING);
            for entry in state.get_tail_after(backlog.observed_index) {
                if holds_version != backlog.observed_holds_version {
                    backlog.gap_index = entry.index;
                }
                let get_layout = |&id| Some((id, state.objects.get_layout(id)?.clone()));
                backlog.layouts.extend(entry.records.objects.iter().filter_map(get_layout));
                backlog.entries.push((entry.clone(), state.settings.get(HOLDS_SETTING).cloned()));
            }
            backlog.observed_index = state.index;
            backlog.observed_holds_version = holds_version;
            true
        });
    }
}
