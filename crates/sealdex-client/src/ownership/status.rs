//! The indexes of gateways in the cluster's status.

use sealdex_protocol::KeyFingerprint;
use serde::Serialize;
use utoipa::ToSchema;

use super::balance::OWNER_COUNT;
use super::table::{OwnerTable, SAMPLE_SLOT, get_slot_index};
use crate::snapshot::{CatalogView, RunView, Snapshots};

/// The tables and indexes that the reporting gateway holds, and how gateways divide them.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct GatewayIndexStatus {
    /// Whether it asks other gateways for some segments.
    pub partitioned: bool,
    /// An estimate of what it would need to hold all. `None` until it has loaded an index.
    pub required_bytes: Option<u64>,
    /// Their share of its memory budget. Above it, three or more gateways divide the indexes.
    pub limit_bytes: u64,
    /// What it holds in memory.
    pub memory_bytes: u64,
    /// What it holds in temporary files, because it exceeds `limit_bytes`.
    pub file_bytes: u64,
    /// The segments whose indexes it holds.
    pub local_segment_count: usize,
    /// The gateways that divide the indexes, or 0 if they have always fit.
    pub owner_count: usize,
    /// The shards that a new owner has yet to load.
    pub pending_move_count: usize,
    /// The segments that it does not hold, and of which it reaches only one owner.
    pub degraded_segment_count: usize,
    /// Those of which it reaches none. Searches fail until a gateway has loaded them.
    pub ownerless_segment_count: usize,
    /// The segments whose owners are all in one zone.
    pub single_zone_segment_count: usize,
}

pub(crate) fn get_index_status(snapshots: &Snapshots, catalog: &CatalogView) -> GatewayIndexStatus {
    let (routing, store) = (&snapshots.routing, &snapshots.table_store);
    let (table, [memory_bytes, file_bytes]) = (routing.get_table(), store.count_bytes());
    let segment_runs = catalog.runs.iter().filter(|view| view.run.has_segment());
    let owner_counts =
        Vec::from_iter(segment_runs.clone().filter(|view| !view.is_local()).map(|view| {
            routing.list_serving_ranks(&view.run, snapshots.cluster.context.fingerprint).len()
        }));
    let is_in_one_zone = |view: &&RunView| {
        table.as_ref().is_some_and(|table| {
            table.is_in_one_zone(get_slot_index(view.run.shard, table.count_slots()))
        })
    };
    GatewayIndexStatus {
        single_zone_segment_count: segment_runs.clone().filter(is_in_one_zone).count(),
        partitioned: catalog.is_partitioned(),
        required_bytes: catalog.estimate_index_size().map(|size| size.min_bytes),
        limit_bytes: store.max_resident_bytes as u64,
        memory_bytes,
        file_bytes,
        local_segment_count: segment_runs.count() - owner_counts.len(),
        owner_count: table.as_ref().map_or(0, |table| table.get_members().len()),
        pending_move_count: table.as_deref().map_or(0, OwnerTable::count_pending_moves),
        degraded_segment_count: owner_counts
            .iter()
            .filter(|count| (1..OWNER_COUNT).contains(*count))
            .count(),
        ownerless_segment_count: owner_counts.iter().filter(|&&count| count == 0).count(),
    }
}

/// Returns the number of segments that `gateway` owns, if it is among those that divide the indexes.
pub(crate) fn count_owned_segments(
    snapshots: &Snapshots,
    catalog: &CatalogView,
    gateway: KeyFingerprint,
) -> Option<usize> {
    let table =
        snapshots.routing.get_table().filter(|table| table.get_members().contains(&gateway))?;
    let is_owned = |view: &&RunView| {
        let index = get_slot_index(view.run.shard, table.count_slots());
        view.run.has_segment()
            && (index == SAMPLE_SLOT || table.iter_owners(index).any(|key| key == gateway))
    };
    Some(catalog.runs.iter().filter(is_owned).count())
}

/// Returns the bytes of tables and indexes that `gateway` holds, if it has reported them.
pub(crate) fn get_held_bytes(snapshots: &Snapshots, gateway: KeyFingerprint) -> Option<u64> {
    match gateway == snapshots.cluster.context.fingerprint {
        true => Some(snapshots.table_store.count_bytes().iter().sum()),
        false => Some(snapshots.routing.get_liveness().get_report(gateway)?.index_bytes),
    }
}
