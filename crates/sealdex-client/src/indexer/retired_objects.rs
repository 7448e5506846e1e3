//! Tracks the objects that a merge has replaced, but that relabeled records still reference.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use sealdex_protocol::catalog::Run;
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::{ObjectId, RunId};

use crate::snapshot::CatalogView;

#[derive(Default)]
pub(super) struct RetiredObjects {
    catalog_version: u64,
    /// The runs at `catalog_version`, each with the `unix_seconds` of its purge point.
    runs: HashMap<RunId, (Arc<Run>, u64)>,
    /// For each object, the earliest time at which one of its contents may have been deleted.
    purge_times: HashMap<ObjectId, u64>,
}

impl RetiredObjects {
    /// Retires the objects of the runs that have left the catalog since the last call.
    pub fn apply_catalog(&mut self, catalog: &CatalogView) {
        if catalog.source.version <= self.catalog_version {
            return;
        }
        self.catalog_version = catalog.source.version;
        let mut removed = std::mem::take(&mut self.runs);
        // A merge keeps a full object that has no deleted content.
        let mut kept = HashSet::<ObjectId>::default();
        for view in &catalog.runs {
            if removed.remove(&view.run.id).is_none() && !view.descriptor.has_foreign_content {
                kept.extend(&view.run.descriptor.objects);
            }
            self.runs.insert(view.run.id, (view.run.clone(), view.descriptor.purged.unix_seconds));
        }
        for (run, time) in removed.into_values() {
            for &object in run.descriptor.objects.iter().filter(|object| !kept.contains(object)) {
                let earliest = self.purge_times.entry(object).or_insert(time);
                *earliest = time.min(*earliest);
            }
        }
    }

    /// Retires `objects`, and makes them overdue.
    pub fn add_overdue(&mut self, objects: impl IntoIterator<Item = ObjectId>) {
        self.purge_times.extend(objects.into_iter().map(|object| (object, 0)));
    }

    /// Forgets the objects that have left `state`.
    pub fn remove_deleted(&mut self, state: &ClusterState) {
        self.purge_times.retain(|&object, _| state.objects.get_layout(object).is_some());
    }

    pub fn get_purge_time(&self, object: ObjectId) -> Option<u64> {
        self.purge_times.get(&object).copied()
    }

    /// Returns the objects whose purge time `is_overdue`.
    pub fn list_overdue(&self, is_overdue: impl Fn(u64) -> bool) -> HashSet<ObjectId> {
        let overdue = self.purge_times.iter().filter(|(_, time)| is_overdue(**time));
        overdue.map(|(&object, _)| object).collect()
    }
}
