//! Tracks the objects that a merge has replaced, but that relabeled records still reference.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use sealdex_protocol::catalog::Run;
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::{ObjectId, RunId};

use crate::cluster::Cluster;
use crate::snapshot::CatalogView;

pub(super) struct RetiredObjects {
    cluster: Arc<Cluster>,
    catalog_version: u64,
    /// The runs at `catalog_version`, each with the `unix_seconds` of its purge point.
    runs: HashMap<RunId, (Arc<Run>, u64)>,
    /// For each object, the earliest time at which one of its contents may have been deleted.
    purge_times: HashMap<ObjectId, u64>,
    /// The objects that only the tail referenced at the first catalog. Each is a recent upload, or
    /// was retired at an unknown time.
    inherited: HashSet<ObjectId>,
}

impl RetiredObjects {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        let (runs, purge_times, inherited) = Default::default();
        Self { cluster, catalog_version: 0, runs, purge_times, inherited }
    }

    /// Retires the objects of the runs that have left the catalog since the last call.
    pub fn apply_catalog(&mut self, catalog: &CatalogView) {
        if catalog.source.version <= self.catalog_version {
            return;
        }
        // The first publication replaces no run.
        if self.catalog_version == 0 && catalog.source.version > 1 {
            self.inherited = self.cluster.read_state(|state| {
                state.tail.iter().flat_map(|entry| &entry.records.objects).copied().collect()
            });
        }
        self.catalog_version = catalog.source.version;
        let mut removed = std::mem::take(&mut self.runs);
        // A merge keeps a full object that has no deleted content.
        let mut kept = HashSet::<ObjectId>::default();
        for view in &catalog.runs {
            if removed.remove(&view.run.id).is_none() && !view.descriptor.has_foreign_content {
                kept.extend(&view.run.descriptor.objects);
            }
            if !self.inherited.is_empty() {
                // A run has the purge time of its objects.
                view.run.descriptor.objects.iter().for_each(|id| _ = self.inherited.remove(id));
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

    /// Returns the earliest time at which a content of `object` may have been deleted.
    pub fn get_purge_time(&self, object: ObjectId) -> Option<u64> {
        let time = self.purge_times.get(&object).copied();
        time.or(self.inherited.contains(&object).then_some(0))
    }

    /// Returns the objects whose purge time `is_overdue`.
    pub fn list_overdue(&self, is_overdue: impl Fn(u64) -> bool) -> HashSet<ObjectId> {
        let overdue = self.purge_times.iter().filter(|(_, time)| is_overdue(**time));
        overdue.map(|(&object, _)| object).collect()
    }
}
