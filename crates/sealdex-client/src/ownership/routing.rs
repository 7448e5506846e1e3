//! Tells a search which gateways to ask for a run.

use std::sync::Arc;

use parking_lot::RwLock;
use sealdex_protocol::{KeyFingerprint, Shard};

use super::liveness::Liveness;
use super::table::{OwnerTable, get_slot_index};

/// What this gateway has last learned. Stale values cost a retry, and change no answer.
#[derive(Default)]
pub(crate) struct Routing {
    table: RwLock<Option<Arc<OwnerTable>>>,
    liveness: RwLock<Arc<Liveness>>,
}

impl Routing {
    pub fn get_table(&self) -> Option<Arc<OwnerTable>> {
        self.table.read().clone()
    }

    pub fn set_table(&self, table: Arc<OwnerTable>) {
        *self.table.write() = Some(table);
    }

    pub(super) fn get_liveness(&self) -> Arc<Liveness> {
        self.liveness.read().clone()
    }

    pub(super) fn set_liveness(&self, liveness: Liveness) {
        *self.liveness.write() = Arc::new(liveness);
    }

    /// Returns `false` if the last probe of `gateway` has failed.
    pub fn is_reachable(&self, gateway: KeyFingerprint) -> bool {
        self.liveness.read().get_outage(gateway).is_none()
    }

    /// Returns the gateways that hold the runs of `shard`, in the order in which `caller` asks them.
    /// Reachable ones come first, and `caller` itself is omitted.
    pub fn list_owners(&self, shard: Shard, caller: KeyFingerprint) -> Vec<KeyFingerprint> {
        let Some(table) = self.get_table() else { return Vec::new() };
        let index = get_slot_index(shard, table.count_slots());
        let mut owners = table.list_preferred_owners(index, caller);
        owners.retain(|&owner| owner != caller);
        owners.sort_by_key(|&owner| !self.is_reachable(owner));
        owners
    }
}
