//! The gateways in the cluster's status.

use std::collections::BTreeMap;
use std::net::IpAddr;

use sealdex_protocol::limits::MAX_GATEWAYS;
use sealdex_protocol::membership::{GatewayMember, Membership};
use sealdex_protocol::message::{GatewayContact, ServerStatus};
use sealdex_protocol::zone::Zone;
use serde::Serialize;
use utoipa::ToSchema;

use crate::ownership::{count_owned_segments, get_held_bytes};
use crate::snapshot::{CatalogView, Snapshots};

/// A running gateway follows the log much more often than this.
const MAX_IDLE_SECONDS: u64 = 3;

/// One gateway certificate.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct GatewaySummary {
    /// The fingerprint of its key.
    pub id: String,
    /// `None` until its holder has registered as a gateway.
    pub url: Option<String>,
    /// Whether its registration is complete, so that its head can replace an absent server's answer.
    pub witness: bool,
    /// Whether this status comes from it.
    pub current: bool,
    /// Whether the servers refuse it.
    pub revoked: bool,
    /// Whether it has contacted a server in the last seconds, even if it was refused.
    pub active: bool,
    /// Whether the gateway that reports this status reaches it, to exchange the heads of the log.
    /// `None` if it does not try.
    pub reachable: Option<bool>,
    /// Where a server last saw it.
    #[schema(value_type = Option<String>)]
    pub source_ip: Option<IpAddr>,
    /// `None` unless it has one, and is among the gateways that divide the indexes.
    #[schema(value_type = Option<String>)]
    pub zone: Option<Zone>,
    /// The segments whose indexes it owns. `None` unless it is among the gateways that divide them.
    pub owned_segment_count: Option<usize>,
    /// The tables and indexes that it holds. `None` for another gateway that was not asked or did not answer.
    pub index_bytes: Option<u64>,
}

/// Lists the registered gateways, then other gateway certificates that `servers` have seen.
pub(crate) fn list_gateways(
    membership: &Membership,
    servers: &[ServerStatus],
    snapshots: &Snapshots,
    catalog: &CatalogView,
) -> Vec<GatewaySummary> {
    let cluster = &snapshots.cluster;
    let mut latest: BTreeMap<_, &GatewayContact> = BTreeMap::new();
    for contact in
        servers.iter().flat_map(|server| server.gateway_contacts.iter().take(MAX_GATEWAYS))
    {
        let known = latest.entry(contact.key).or_insert(contact);
        *known = std::cmp::min_by_key(*known, contact, |contact| contact.idle_seconds);
    }
    let unregistered = latest.keys().copied().filter(|&key| membership.get_gateway(key).is_none());
    let keys = membership.gateways.iter().map(|gateway| gateway.key).chain(unregistered);
    Vec::from_iter(keys.map(|key| {
        let member = membership.get_gateway(key);
        let contact = latest.get(&key);
        GatewaySummary {
            id: key.to_string(),
            url: member.map(|member| member.url.clone()).filter(|url| !url.is_empty()),
            witness: member.is_some_and(GatewayMember::is_witness),
            current: key == cluster.context.fingerprint,
            reachable: cluster.log.peers.is_reachable(key),
            revoked: member.is_some_and(|member| member.is_revoked),
            active: contact.is_some_and(|contact| contact.idle_seconds < MAX_IDLE_SECONDS),
            source_ip: contact.map(|contact| contact.source_ip),
            zone: snapshots.routing.get_table().and_then(|table| table.get_zone(key).cloned()),
            owned_segment_count: count_owned_segments(snapshots, catalog, key),
            index_bytes: get_held_bytes(snapshots, key),
        }
    }))
}
