//! Records this gateway and the servers' keys in the membership.
//!
//! The authority issues one certificate for each server number, so the first key that a gateway
//! sees is that server's. The same step covers founders, added servers and upgraded clusters.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;

use crate::attempt::proposal::Maintenance;
use crate::cluster::Cluster;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Cluster {
    pub async fn run_registration(self: Arc<Self>, url: String) {
        let key = self.fingerprint;
        loop {
            if self.get_membership().get_gateway(key).is_none_or(|gateway| gateway.url != url) {
                self.try_command(Maintenance::RegisterGateway { key, url: url.clone() }).await;
            }
            self.pin_server_keys().await;
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    async fn pin_server_keys(&self) {
        let membership = self.get_membership();
        let unpinned = membership.members.iter().filter(|member| member.key.is_none());
        let handshakes = unpinned.map(|member| async {
            Some((member.id.number, self.connections.fetch_server_key(&member.address).await.ok()?))
        });
        let keys = Vec::from_iter(join_all(handshakes).await.into_iter().flatten());
        if !keys.is_empty() {
            self.try_command(Maintenance::PinServerKeys(keys)).await;
        }
    }

    async fn try_command(&self, command: Maintenance) {
        let result = self.propose_command(command).await;
        if let Err(error) = result.and_then(|outcome| Ok(outcome?)) {
            tracing::debug!(%error, "cannot record a key in the membership");
        }
    }
}
