//! What a gateway's own services, such as its audit log, need from the cluster.

use std::sync::Arc;
use std::time::Duration;

use sealdex_protocol::KeyFingerprint;
use sealdex_protocol::membership::GatewayMember;
use sealdex_replica::{Maintenance, format_audit_setting_name};
use sealdex_transport::Lane;

use crate::peers::{PeerCall, PeerRequest};
use crate::settings::{Setting, encrypt_setting};
use crate::{Client, Result};

impl Client {
    /// Identifies this client's certificate.
    pub fn get_fingerprint(&self) -> KeyFingerprint {
        self.0.cluster.context.fingerprint
    }

    /// Returns the gateways that have ever registered or were revoked, as of the last read barrier.
    pub fn list_gateway_members(&self) -> Vec<GatewayMember> {
        self.0.cluster.get_membership().gateways.clone()
    }

    /// Makes `handler` answer the other gateways' requests of type `R` while `state` exists. It must
    /// not compute for long before it suspends.
    pub fn register_peer_handler<S, R, F>(
        &self,
        state: &Arc<S>,
        handler: impl Fn(Arc<S>, PeerCall, R) -> F + Send + Sync + 'static,
    ) where
        S: Send + Sync + 'static,
        R: PeerRequest,
        F: Future<Output = Result<R::Reply>> + Send + 'static,
    {
        self.0.cluster.peers.service.register_handler(state, handler);
    }

    /// Sends `request` to `gateway` at most once. Dropping the future cancels its handler.
    pub async fn call_peer<R: PeerRequest>(
        &self,
        gateway: KeyFingerprint,
        lane: Lane,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Reply> {
        self.0.cluster.peers.call(gateway, lane, request, timeout).await
    }

    /// Returns what `gateway` has stored about its audit log, as of the last read barrier.
    pub fn get_audit_state(&self, gateway: KeyFingerprint) -> Result<Option<Setting>> {
        self.get_setting(&format_audit_setting_name(gateway))
    }

    /// Stores `value` for this gateway, unless the stored version is not `expected_version`. Unlike
    /// another setting, it does not advance [`Self::count_setting_writes`].
    pub async fn put_audit_state(&self, expected_version: u64, value: &[u8]) -> Result<()> {
        let (cluster, gateway) = (&self.0.cluster, self.get_fingerprint());
        let name = format_audit_setting_name(gateway);
        let value = encrypt_setting(cluster, &name, expected_version + 1, value);
        let command = Maintenance::RecordAuditState { gateway, expected_version, value };
        Ok(cluster.propose_command(command).await?.map(drop)?)
    }
}
