//! The addresses that servers and gateways have announced since this process started.
//!
//! A server that missed a membership change, or whose disk precedes one, finds the later members in
//! neither its log nor its seeds.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use sealdex_protocol::ServerAddress;
use tokio::sync::Notify;

#[derive(Default)]
pub(super) struct AnnouncedPeers {
    addresses: Mutex<BTreeMap<u16, ServerAddress>>,
    /// Notified when an announcement suggests that the local log is not the cluster's.
    pub verification_requested: Notify,
}

impl AnnouncedPeers {
    /// Returns whether `address` is new.
    pub fn record_address(&self, address: ServerAddress) -> bool {
        self.addresses.lock().insert(address.number, address.clone()) != Some(address)
    }

    pub fn list_addresses(&self) -> Vec<ServerAddress> {
        self.addresses.lock().values().cloned().collect()
    }

    /// Forgets the addresses, whose servers may be removed later.
    pub fn clear(&self) {
        self.addresses.lock().clear();
    }
}
