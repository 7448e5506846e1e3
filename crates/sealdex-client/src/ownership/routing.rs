//! Tells a search which gateways to ask for a run.

use std::sync::Arc;

use parking_lot::RwLock;
use sealdex_protocol::{KeyFingerprint, Shard};

use super::table::{OwnerTable, get_slot_index};

/// The last table that this gateway has read. A stale one costs a retry, and changes no answer.
#[derive(Default)]
pub(crate) struct Routing(RwLock<Option<Arc<OwnerTable>>>);

impl Routing {
    pub fn get_table(&self) -> Option<Arc<OwnerTable>> {
        self.0.read().clone()
    }

    pub fn set_table(&self, table: Arc<OwnerTable>) {
        *self.0.write() = Some(table);
    }

    /// Returns the gateways that hold the runs of `shard`, in the order in which `caller` asks them.
    /// Half of the other gateways prefer each owner. `caller` itself is omitted.
    pub fn list_owners(&self, shard: Shard, caller: KeyFingerprint) -> Vec<KeyFingerprint> {
        let Some(table) = self.get_table() else { return Vec::new() };
        let index = get_slot_index(shard, table.count_slots());
        let mut owners = Vec::from_iter(table.iter_owners(index).filter(|&key| key != caller));
        let others = table.get_members().iter().filter(|member| !owners.contains(member));
        let rank = others.take_while(|&&member| member != caller).count();
        if (rank + index) % 2 == 1 {
            owners.reverse();
        }
        owners
    }
}
