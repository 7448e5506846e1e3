//! What a gateway's own services, such as its audit log, need from the cluster.

use std::sync::Arc;
use std::time::Duration;

use sealdex_protocol::KeyFingerprint;
use sealdex_protocol::membership::GatewayMember;
use sealdex_replica::MaintenanceSetting;
use sealdex_transport::Lane;

use crate::peers::{PeerCall, PeerRequest};
use crate::settings::{Setting, record_setting};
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
        self.get_setting(&MaintenanceSetting::AuditState(gateway).get_name())
    }

    /// Stores `value` for this gateway, unless the stored version is not `expected_version`. Unlike
    /// another setting, it does not advance [`Self::count_setting_writes`].
    pub async fn put_audit_state(&self, expected_version: u64, value: &[u8]) -> Result<()> {
        let setting = MaintenanceSetting::AuditState(self.get_fingerprint());
        Ok(record_setting(&self.0.cluster, setting, expected_version, value).await?.map(drop)?)
    }
}
