//! Asks every other gateway for its [`Report`], while the indexes are divided or should be.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use sealdex_protocol::KeyFingerprint;
use sealdex_protocol::zone::Zone;
use sealdex_transport::Lane;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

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
    snapshots.cluster.peers.service.register_handler(snapshots, move |snapshots, _, GetReport| {
        let liveness = snapshots.routing.get_liveness();
        std::future::ready(Ok(Report {
            outages: liveness.list_outages(snapshots.cluster.context.fingerprint),
            lacks_servers: liveness.lacks_servers,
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
    let calls = gateways
        .iter()
        .map(|&key| cluster.peers.call(key, Lane::Interactive, &GetReport, PROBE_TIMEOUT));
    let (replies, barrier) =
        tokio::join!(join_all(calls), timeout(PROBE_TIMEOUT, cluster.run_barrier()));
    let lacks_servers = !matches!(barrier, Ok(Ok(())));
    let probes = gateways.iter().zip(replies).map(|(&key, reply)| {
        let error = match reply {
            // It cannot search. An outage of the servers counts against nobody.
            Ok(report) if report.lacks_servers && !lacks_servers => "it reaches no servers".into(),
            Ok(report) => return (key, Probe::Answered(report)),
            Err(error) => error.to_string(),
        };
        if let Some(failed @ Probe::FailedSince(_)) = previous.probes.get(&key) {
            return (key, failed.clone());
        }
        tracing::warn!(gateway = %key, error, "a gateway that could hold indexes is unavailable");
        (key, Probe::FailedSince(Instant::now()))
    });
    routing.set_liveness(Liveness { probes: probes.collect(), lacks_servers });
    interval.await;
}
