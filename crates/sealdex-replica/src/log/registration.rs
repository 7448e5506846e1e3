//! Records this gateway and the servers' keys in the membership.
//!
//! The authority issues one certificate for each server number, so the first key that a gateway
//! sees is that server's. The same step covers founders, added servers and upgraded clusters.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;

use super::Log;
use crate::proposal::Maintenance;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Log {
    /// Requires that a barrier has finished.
    pub async fn run_registration(self: Arc<Self>, url: String) {
        loop {
            self.register_gateway(&url).await;
            self.pin_server_keys().await;
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    /// A new gateway registers without its URL first, and becomes a witness once that command is
    /// safe. Otherwise an old disk could forget the gateway along with the updates that it witnesses.
    async fn register_gateway(&self, url: &str) {
        let key = self.context.fingerprint;
        let get_url = || self.get_membership().get_gateway(key).map(|gateway| gateway.url.clone());
        if get_url().is_none() {
            self.try_command(Maintenance::RegisterGateway { key, url: String::new() }).await;
        }
        let Some(listed_url) = get_url() else { return };
        if listed_url.is_empty()
            && !self.is_registration_accepted.load(Ordering::Relaxed)
            && let Err(error) = self.secure_index(self.get_index()).await
        {
            return tracing::warn!(%error, "this gateway is not registered yet");
        }
        if listed_url != url {
            let command = Maintenance::RegisterGateway { key, url: url.into() };
            self.challenges.confirm_with(self.try_command(command)).await;
        }
        if self.is_listed_witness(key) {
            self.head_file.mark_as_witness();
        }
    }

    async fn pin_server_keys(&self) {
        let membership = self.get_membership();
        let unpinned = membership.members.iter().filter(|member| member.key.is_none());
        let handshakes = unpinned.map(|member| async {
            Some((
                member.id.number,
                self.context.connections.fetch_server_key(&member.address).await.ok()?,
            ))
        });
        let keys = Vec::from_iter(join_all(handshakes).await.into_iter().flatten());
        if !keys.is_empty() {
            self.try_command(Maintenance::PinServerKeys(keys)).await;
        }
    }

    /// Returns whether `command` has applied.
    async fn try_command(&self, command: Maintenance) -> bool {
        let result = self.propose_command(command).await;
        let result = result.and_then(|outcome| Ok(outcome?));
        result
            .inspect_err(|error| tracing::debug!(%error, "cannot record a key in the membership"))
            .is_ok()
    }
}
