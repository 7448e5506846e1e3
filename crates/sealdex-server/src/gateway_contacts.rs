//! Which gateway certificates are in use, whether or not their holders have registered.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Instant;

use parking_lot::Mutex;
use sealdex_protocol::KeyFingerprint;
use sealdex_protocol::message::GatewayContact;
use sealdex_transport::Peer;

/// Bounded by the number of certificates that the cluster's authority has issued.
#[derive(Default)]
pub(crate) struct GatewayContacts(Mutex<BTreeMap<KeyFingerprint, (IpAddr, Instant)>>);

impl GatewayContacts {
    pub fn record_contact(&self, gateway: &Peer) {
        let contact = (gateway.source_ip, Instant::now());
        self.0.lock().insert(gateway.key, contact);
    }

    pub fn list_contacts(&self) -> Vec<GatewayContact> {
        let contacts = self.0.lock();
        Vec::from_iter(contacts.iter().map(|(&key, &(source_ip, time))| GatewayContact {
            key,
            source_ip,
            idle_seconds: time.elapsed().as_secs(),
        }))
    }
}
