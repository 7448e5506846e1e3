//! Has the owners of new runs load their indexes before the publication, so that no search waits.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sealdex_protocol::catalog::Run;
use sealdex_transport::Lane;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::table::{SAMPLE_SLOT, get_slot_index};
use crate::Result;
use crate::cluster::POLL_INTERVAL;
use crate::peers::PeerRequest;
use crate::snapshot::Snapshots;

/// A publication waits at most this long for the owners of its runs.
const PRELOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// Once one owner has loaded each run, a publication waits as long again for the others, and at least this long.
const MIN_STRAGGLER_WAIT: Duration = Duration::from_secs(if cfg!(test) { 5 } else { 2 });
/// Searches go on during a preload, and each load needs twice its index for a moment.
pub(super) const MAX_CONCURRENT_PRELOADS: usize = 2;

/// Each run with the epoch of its keys. Only its ID, shard and segment are valid.
#[derive(Serialize, Deserialize)]
struct Preload(Vec<(Arc<Run>, u32)>);

impl PeerRequest for Preload {
    const METHOD: &'static str = "preload-indexes";
    type Reply = ();
}

pub(super) fn register_handler(snapshots: &Arc<Snapshots>) {
    snapshots
        .cluster
        .peers
        .service
        .register_handler(snapshots, async |snapshots, _, request: Preload| {
            load_local_runs(&snapshots, &request).await
        });
}

async fn load_local_runs(snapshots: &Snapshots, request: &Preload) -> Result<()> {
    let (shards, mut runs) = (snapshots.get_local_shards(), request.0.clone());
    runs.retain(|(run, _)| shards.contains_run(run));
    // The publication may wait for slower gateways.
    snapshots.preload_indexes(&runs, 2 * PRELOAD_TIMEOUT, MAX_CONCURRENT_PRELOADS).await
}

/// Returns once the reachable gateways have loaded those of `runs` that they will hold, apart from slow
/// ones whose runs another owner serves.
/// Runs at the root are small, so a seal waits for no other gateway.
pub(crate) async fn preload_runs(snapshots: &Snapshots, mut runs: Vec<(Arc<Run>, u32)>) {
    runs.retain(|(run, _)| run.has_segment() && run.shard.depth > 0);
    let Some(table) = snapshots.routing.get_table().filter(|_| !runs.is_empty()) else { return };
    let (cluster, request) = (&snapshots.cluster, &Preload(runs));
    let calls = table.get_members().iter().map(|&member| async move {
        let load = async {
            match member == cluster.context.fingerprint {
                true => load_local_runs(snapshots, request).await,
                false => cluster.peers.call(member, Lane::Large, request, PRELOAD_TIMEOUT).await,
            }
        };
        let wait_for_outage = async {
            while snapshots.routing.is_reachable(member) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let result = tokio::select! {
            biased;
            () = wait_for_outage => return None,
            result = load => result,
        };
        result
            .inspect_err(|error| tracing::debug!(%member, %error, "a preload has failed"))
            .ok()?;
        Some(member)
    });
    let mut calls = FuturesUnordered::from_iter(calls);
    let slots = request.0.iter().map(|(run, _)| get_slot_index(run.shard, table.count_slots()));
    let (mut unserved_slots, start_time) = (Vec::from_iter(slots), Instant::now());
    let mut deadline = start_time + PRELOAD_TIMEOUT;
    while let Ok(Some(loaded_member)) = timeout_at(deadline, calls.next()).await {
        let Some(member) = loaded_member else { continue };
        unserved_slots.retain(|&index| {
            index != SAMPLE_SLOT && table.iter_owners(index).all(|owner| owner != member)
        });
        if unserved_slots.is_empty() {
            deadline = deadline.min(Instant::now() + start_time.elapsed().max(MIN_STRAGGLER_WAIT));
        }
    }
}
