//! Asks every other gateway for its [`Report`], while the indexes are divided or should be.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use sealdex_protocol::version::Version;
use sealdex_protocol::zone::Zone;
use sealdex_protocol::{KeyFingerprint, SegmentId};
use sealdex_transport::Lane;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::liveness::{ProbeReply, ProbeRound, Report};
use crate::Result;
use crate::cluster::Cluster;
use crate::peers::PeerRequest;
use crate::snapshot::Snapshots;

const PROBE_INTERVAL: Duration = Duration::from_millis(if cfg!(test) { 200 } else { 1000 });
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The most time that one round adds to an outage. A longer round means that this gateway was paused.
pub(super) const MAX_ROUND_TIME: Duration = PROBE_INTERVAL.saturating_add(PROBE_TIMEOUT);

/// The probe of cluster version 10.
#[derive(Serialize, Deserialize)]
struct GetReport;

impl PeerRequest for GetReport {
    const METHOD: &'static str = "owner-report";
    type Reply = Report;
}

#[derive(Serialize, Deserialize)]
struct GetServedSegments;

impl PeerRequest for GetServedSegments {
    const METHOD: &'static str = "served-segments";
    /// Also has the latency of the gateway's last barrier.
    type Reply = (Report, Vec<SegmentId>, Duration);
}

pub(super) fn register_handlers(snapshots: &Arc<Snapshots>, zone: Option<Zone>) {
    let create_report = move |snapshots: &Snapshots| {
        let liveness = snapshots.routing.get_liveness();
        Report {
            outages: liveness.list_outages(snapshots.cluster.context.fingerprint),
            lacks_servers: liveness.lacks_servers,
            index_bytes: snapshots.table_store.count_bytes().iter().sum(),
            zone: zone.clone(),
        }
    };
    let (service, create_first_report) = (&snapshots.cluster.peers.service, create_report.clone());
    service.register_handler(snapshots, move |snapshots, _, GetReport| {
        std::future::ready(Ok(create_first_report(&snapshots)))
    });
    service.register_handler(snapshots, move |snapshots, _, GetServedSegments| {
        let (report, segments) = (create_report(&snapshots), snapshots.list_served_segments());
        std::future::ready(Ok((report, segments, snapshots.routing.get_liveness().barrier_latency)))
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

async fn send_probe(cluster: &Cluster, gateway: KeyFingerprint) -> Result<ProbeReply> {
    let (peers, lane, start_time) = (&cluster.peers, Lane::Interactive, Instant::now());
    if !cluster.has_version(Version::V11) {
        let report = peers.call(gateway, lane, &GetReport, PROBE_TIMEOUT).await?;
        return Ok(ProbeReply { report, served_segments: None, latency: start_time.elapsed() });
    }
    let (report, segments, barrier_latency) =
        peers.call(gateway, lane, &GetServedSegments, PROBE_TIMEOUT).await?;
    let latency = start_time.elapsed() + barrier_latency;
    Ok(ProbeReply { report, served_segments: Some(segments.into_iter().collect()), latency })
}

/// Returns `None` if the barrier fails.
async fn measure_barrier(cluster: &Cluster) -> Option<Duration> {
    let start_time = Instant::now();
    timeout(PROBE_TIMEOUT, cluster.run_barrier()).await.ok()?.ok()?;
    Some(start_time.elapsed())
}

/// Runs rounds of probes until it is dropped.
pub(super) async fn probe_gateways(snapshots: Arc<Snapshots>) {
    let (cluster, routing) = (&snapshots.cluster, &snapshots.routing);
    let mut previous_end = Instant::now();
    loop {
        let interval = tokio::time::sleep(PROBE_INTERVAL);
        // The probe of a revoked member fails without a message.
        let mut gateways = BTreeSet::from_iter(list_registered(cluster));
        gateways.extend(routing.get_table().iter().flat_map(|table| table.get_members()));
        gateways.remove(&cluster.context.fingerprint);
        let catalog = cluster.read_state(|state| state.catalog.clone());
        let (results, barrier_latency) = tokio::join!(
            join_all(gateways.iter().map(|&key| send_probe(cluster, key))),
            measure_barrier(cluster)
        );
        let errors = results.iter().map(|result| result.as_ref().err().map(ToString::to_string));
        let errors = Vec::from_iter(errors);
        let previous = routing.get_liveness();
        let liveness = previous.apply_round(ProbeRound {
            replies: gateways.iter().copied().zip(results.into_iter().map(Result::ok)).collect(),
            barrier_latency,
            elapsed: previous_end.elapsed().min(MAX_ROUND_TIME),
            segments: catalog.iter_segment_runs().map(|run| run.segment.id).collect(),
        });
        previous_end = Instant::now();
        for (&key, error) in gateways.iter().zip(errors) {
            if liveness.get_outage(key).is_some() && previous.get_outage(key).is_none() {
                let error = error.as_deref().unwrap_or("it reaches no servers");
                tracing::warn!(gateway = %key, error, "a gateway that could hold indexes is unavailable");
            }
        }
        routing.set_liveness(liveness);
        interval.await;
    }
}
