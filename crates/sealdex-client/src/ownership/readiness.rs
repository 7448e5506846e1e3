//! Tells whether this gateway could answer a search now.

use crate::Client;
use crate::snapshot::RunView;

impl Client {
    /// Whether searches wait for other gateways: some run has only slow holders, or none.
    pub fn is_waiting_for_owners(&self) -> bool {
        self.0.snapshots.routing.waits.is_delayed()
    }

    /// Whether this gateway has loaded its tables and indexes, and reaches a gateway that serves each
    /// other run. It sends no message.
    ///
    /// A run that no gateway could load does not count: one whose segment has no usable replica, or
    /// that an upgrade has yet to rewrite.
    pub fn can_search(&self) -> bool {
        let (snapshots, cluster) = (&self.0.snapshots, &self.0.cluster);
        let catalog = snapshots.get_cached_catalog();
        let own_key = cluster.context.fingerprint;
        let is_searchable = |view: &RunView| {
            view.is_searchable()
                && (view.is_local()
                    || !snapshots.routing.list_serving_ranks(&view.run, own_key).is_empty())
        };
        let is_loadable = |view: &RunView| {
            !view.is_outdated()
                && (!view.run.has_segment()
                    || cluster.servers.has_usable_replica(&view.run.segment))
        };
        // The view that precedes the first snapshot has no runs.
        (catalog.is_loaded() || !catalog.runs.is_empty())
            && catalog.runs.iter().all(|view| is_searchable(view) || !is_loadable(view))
    }
}
