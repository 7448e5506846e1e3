//! Passes each logged update to subscribers, even if the same sync also applies its seal.

use std::sync::{Arc, Weak};

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use sealdex_protocol::ObjectId;
use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::state::{ClusterState, StoredSetting, TailEntry};

/// The subscriptions to the updates of the log.
#[derive(Default)]
pub struct UpdateFeed(Mutex<Vec<Weak<Mutex<Backlog>>>>);

/// The updates that one subscriber has not removed yet.
#[derive(Default)]
pub struct Backlog {
    /// In ascending order of index, each with the subscriber's setting at that index.
    pub entries: Vec<(Arc<TailEntry>, Option<StoredSetting>)>,
    /// The objects of `entries`, which their seal removes from the catalog.
    pub layouts: HashMap<ObjectId, Arc<ObjectLayout>>,
    /// Updates up to this index may be missing or have a later setting, because a whole state replaced
    /// the replica.
    pub gap_index: u64,
    setting_name: &'static str,
    observed_index: u64,
    observed_setting_version: u64,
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
    /// Each comes with the value that the setting `setting_name` had at its index.
    pub fn subscribe(
        &self,
        state: &ClusterState,
        setting_name: &'static str,
    ) -> Arc<Mutex<Backlog>> {
        let backlog = Backlog {
            observed_index: state.index,
            observed_setting_version: state.get_setting_version(setting_name),
            setting_name,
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
            let setting_version = state.get_setting_version(backlog.setting_name);
            for entry in state.get_tail_after(backlog.observed_index) {
                if setting_version != backlog.observed_setting_version {
                    backlog.gap_index = entry.index;
                }
                let get_layout = |&id| Some((id, state.objects.get_layout(id)?));
                backlog.layouts.extend(entry.records.objects.iter().filter_map(get_layout));
                backlog
                    .entries
                    .push((entry.clone(), state.settings.get(backlog.setting_name).cloned()));
            }
            backlog.observed_index = state.index;
            backlog.observed_setting_version = setting_version;
            true
        });
    }
}
