//! Asks every other gateway for its [`Report`], while the indexes are divided or should be.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use sealdex_protocol::KeyFingerprint;
use sealdex_protocol::zone::Zone;
use sealdex_transport::Lane;
use serde::{Deserialize, Serialize};

use super::liveness::{Liveness, Probe, Report};
use crate::cluster::Cluster;
use crate::peers::PeerRequest;
use crate::snapshot::Snapshots;

const PROBE_INTERVAL: Duration = Duration::from_millis(if cfg!(test) { 200 } else { 1000 });
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct GetReport;

impl PeerRequest for GetReport {
    const METHOD: &'static str = "owner-report";
    type Reply = Report;
}

pub(super) fn register_handler(snapshots: &Arc<Snapshots>, zone: Option<Zone>) {
    snapshots.cluster.peers.register_handler(snapshots, move |snapshots, _, GetReport| {
        let own_key = snapshots.cluster.context.fingerprint;
        std::future::ready(Ok(Report {
            outages: snapshots.routing.get_liveness().list_outages(own_key),
            index_bytes: snapshots.table_store.count_bytes().iter().sum(),
            zone: zone.clone(),
        }))
    });
}

/// Returns the gateways that have an address and are not revoked.
pub(super) fn list_registered(cluster: &Cluster) -> Vec<KeyFingerprint> {
    let membership = cluster.get_membership();
    membership
        .gateways
        .iter()
        .filter(|member| member.is_witness())
        .map(|member| member.key)
        .collect()
}

/// Probes each gateway once, and then waits for the rest of the interval.
pub(super) async fn probe_gateways(snapshots: Arc<Snapshots>) {
    let (cluster, routing) = (&snapshots.cluster, &snapshots.routing);
    let interval = tokio::time::sleep(PROBE_INTERVAL);
    let previous = &routing.get_liveness();
    let mut gateways = list_registered(cluster);
    gateways.retain(|&key| key != cluster.context.fingerprint);
    let probes = gateways.into_iter().map(|key| async move {
        let reply = cluster.peers.call(key, Lane::Interactive, &GetReport, PROBE_TIMEOUT).await;
        let probe = match (reply, previous.0.get(&key)) {
            (Ok(report), _) => Probe::Answered(report),
            (Err(_), Some(failed @ Probe::FailedSince(_))) => failed.clone(),
            (Err(error), _) => {
                tracing::warn!(%error, "cannot reach a gateway that could hold indexes");
                Probe::FailedSince(Instant::now())
            }
        };
        (key, probe)
    });
    routing.set_liveness(Liveness(join_all(probes).await.into_iter().collect()));
    interval.await;
}
