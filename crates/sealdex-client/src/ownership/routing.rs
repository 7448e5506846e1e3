//! Tells every search and question which gateways to ask for a run.

use std::sync::Arc;

use parking_lot::RwLock;
use sealdex_protocol::catalog::Run;
use sealdex_protocol::{KeyFingerprint, SegmentId};

use super::liveness::Liveness;
use super::table::{OwnerTable, get_slot_index};
use super::waits::OwnerWaits;

/// What this gateway has last learned. Stale values cost a retry, and change no answer.
#[derive(Default)]
pub(crate) struct Routing {
    table: RwLock<Option<Arc<OwnerTable>>>,
    liveness: RwLock<Arc<Liveness>>,
    pub waits: OwnerWaits,
}

/// How well a gateway can answer for one run. The least is asked first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum HolderRank {
    /// An owner that has loaded the run, or that reports no segments.
    ServingOwner,
    /// It has loaded the run without owning it.
    ServingPeer,
    /// It has loaded the run, but is much slower than the other gateways.
    SlowHolder,
    /// An owner whose last report lacks the run.
    LoadingOwner,
    /// An owner that does not answer, or that lacks the servers.
    UnavailableOwner,
}

impl Routing {
    pub fn get_table(&self) -> Option<Arc<OwnerTable>> {
        self.table.read().clone()
    }

    pub fn set_table(&self, table: Arc<OwnerTable>) {
        *self.table.write() = Some(table);
    }

    pub(super) fn get_liveness(&self) -> Arc<Liveness> {
        self.liveness.read().clone()
    }

    pub(super) fn set_liveness(&self, liveness: Liveness) {
        *self.liveness.write() = Arc::new(liveness);
    }

    /// Returns `false` if the last probe of `gateway` has failed.
    pub fn is_reachable(&self, gateway: KeyFingerprint) -> bool {
        self.liveness.read().get_outage(gateway).is_none()
    }

    /// See [`rank_holders`].
    pub fn rank_holders(
        &self,
        run: &Run,
        caller: KeyFingerprint,
    ) -> Vec<(HolderRank, KeyFingerprint)> {
        let Some(table) = self.get_table() else { return Vec::new() };
        let index = get_slot_index(run.shard, table.count_slots());
        rank_holders(&table, &self.get_liveness(), (index, run.segment.id), caller)
    }

    /// Returns the ranks of the other gateways that serve `run`, in order. An available owner counts
    /// for a run that is newer than its report.
    pub(super) fn list_serving_ranks(&self, run: &Run, caller: KeyFingerprint) -> Vec<HolderRank> {
        let max_rank = match self.liveness.read().is_report_due(run.segment.id) {
            true => HolderRank::SlowHolder,
            false => HolderRank::LoadingOwner,
        };
        let ranks = self.rank_holders(run, caller).into_iter().map(|(rank, _)| rank);
        ranks.filter(|&rank| rank <= max_rank).collect()
    }
}

/// Returns the gateways other than `caller` that hold or own `segment` of the slot at `index`, in
/// the order in which `caller` asks them.
pub(super) fn rank_holders(
    table: &OwnerTable,
    liveness: &Liveness,
    (index, segment): (usize, SegmentId),
    caller: KeyFingerprint,
) -> Vec<(HolderRank, KeyFingerprint)> {
    let mut owners = table.list_preferred_owners(index, caller);
    owners.retain(|&owner| owner != caller);
    let ranked_owners = owners.iter().map(|&key| match liveness.is_serving(key, segment) {
        _ if liveness.get_outage(key).is_some() => (HolderRank::UnavailableOwner, key),
        Some(false) => (HolderRank::LoadingOwner, key),
        _ => (HolderRank::ServingOwner, key),
    });
    let mut peers =
        Vec::from_iter(liveness.iter_holders(segment).filter(|key| !owners.contains(key)));
    // Each peer comes first for some slots.
    let rotation = index % peers.len().max(1);
    peers.rotate_left(rotation);
    let ranked_peers = peers.into_iter().map(|key| (HolderRank::ServingPeer, key));
    let mut holders = Vec::from_iter(ranked_owners.chain(ranked_peers));
    for (rank, _) in holders.iter_mut().filter(|(_, key)| liveness.is_slow(*key)) {
        *rank = HolderRank::SlowHolder.max(*rank);
    }
    holders.sort_by_key(|&(rank, _)| rank);
    holders
}
