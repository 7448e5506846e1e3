//! Decides which slots one gateway holds, and which table it proposes. No I/O and no clock.
//!
//! A gateway gives up a slot only while an owner reports that it serves all runs of that slot.

use std::time::Duration;

use sealdex_protocol::zone::Zone;
use sealdex_protocol::{KeyFingerprint, SegmentId};

use super::liveness::{Liveness, OUTAGE_TIMEOUT};
use super::table::{OwnerTable, SAMPLE_SLOT};
use crate::snapshot::LocalShards;

/// A gateway loads a slot whose owners and targets have all been unavailable this long, because no
/// majority has reassigned it.
pub(super) const TAKEOVER_TIMEOUT: Duration = OUTAGE_TIMEOUT.saturating_mul(2);
/// A gateway that has loaded its own slots also loads one that nobody has served for this long.
pub(super) const UNSERVED_TIMEOUT: Duration = TAKEOVER_TIMEOUT.saturating_mul(3);

pub(super) struct Planner {
    own_key: KeyFingerprint,
    zone: Option<Zone>,
    takeovers: Vec<Takeover>,
    /// Those of the last table.
    members: Vec<KeyFingerprint>,
    /// The former members that have been available to this gateway ever since their removal.
    evicted: Vec<KeyFingerprint>,
}

/// The state of one slot since an owner last served it.
#[derive(Clone, Copy, Default)]
struct Takeover {
    unserved_time: Duration,
    has_begun: bool,
}

/// What a gateway holds when it plans.
pub(super) struct Holdings<'a> {
    /// Whether all indexes fit in its memory.
    pub can_hold_all: bool,
    pub local: &'a LocalShards,
    /// The slot and the segment of each run of the latest catalog.
    pub runs: &'a [(usize, SegmentId)],
}

pub(super) struct SlotPlan {
    /// The slots that it holds or loads.
    pub required: LocalShards,
    /// Those that its searches take from itself.
    pub local: LocalShards,
    /// The runs to load next, as indexes into [`Holdings::runs`].
    pub load_indexes: Vec<usize>,
    /// Whether searches fail until those are loaded.
    pub is_load_urgent: bool,
}

impl Planner {
    pub fn new(own_key: KeyFingerprint, zone: Option<Zone>) -> Self {
        let takeovers = vec![Takeover::default()];
        Self { own_key, zone, takeovers, members: Vec::new(), evicted: Vec::new() }
    }

    /// Makes a required slot local once it is loaded, so that a move stalls no search, and records
    /// that in `table`. `hold_index` is called for each required run, and returns whether it is loaded.
    pub fn plan_slots(
        &mut self,
        table: &mut OwnerTable,
        liveness: &Liveness,
        Holdings { can_hold_all, local, runs }: Holdings,
        elapsed: Duration,
        mut hold_index: impl FnMut(usize) -> bool,
    ) -> SlotPlan {
        let (own_key, slot_count) = (self.own_key, table.count_slots());
        let mut segments = vec![Vec::new(); slot_count];
        runs.iter().for_each(|&(index, segment)| segments[index].push(segment));
        let is_served_by_owner = |index: usize| {
            table.iter_owners(index).any(|key| {
                let mut reported = segments[index].iter().map(|&id| liveness.is_serving(key, id));
                liveness.get_report(key).is_some() && reported.all(|state| state != Some(false))
            })
        };
        let is_served = |index: usize| {
            is_served_by_owner(index)
                || segments[index].iter().all(|&id| liveness.iter_holders(id).next().is_some())
        };
        let iter_assignees = |index| table.iter_owners(index).chain(table.iter_targets(index));
        let is_assigned = |index| iter_assignees(index).any(|key| key == own_key);
        let has_loaded_share = runs.iter().enumerate().all(|(run_index, &(index, _))| {
            !(index == SAMPLE_SLOT || is_assigned(index)) || hold_index(run_index)
        });

        self.takeovers = self.takeovers.iter().copied().cycle().take(slot_count).collect();
        for (index, takeover) in self.takeovers.iter_mut().enumerate().skip(SAMPLE_SLOT + 1) {
            if is_served_by_owner(index) {
                *takeover = Takeover::default();
                continue;
            }
            if is_served(index) || is_assigned(index) {
                takeover.unserved_time = Duration::ZERO;
            } else if has_loaded_share && !liveness.lacks_servers {
                takeover.unserved_time += elapsed;
            }
            takeover.has_begun |= takeover.unserved_time >= UNSERVED_TIMEOUT
                || iter_assignees(index).all(|key| {
                    liveness.get_outage(key).is_some_and(|outage| outage >= TAKEOVER_TIMEOUT)
                });
        }
        let required = LocalShards::new(slot_count, |index| {
            can_hold_all
                || is_assigned(index)
                || self.takeovers[index].has_begun
                || (local.contains_slot(index) && !is_served_by_owner(index))
        });

        let mut load_indexes = Vec::from_iter((0..runs.len()).filter(|&run_index| {
            required.contains_slot(runs[run_index].0) && !hold_index(run_index)
        }));
        let mut is_loaded = vec![true; slot_count];
        load_indexes.iter().for_each(|&run_index| is_loaded[runs[run_index].0] = false);
        let next_local = LocalShards::new(slot_count, |index| {
            let is_owned = table.iter_owners(index).any(|key| key == own_key);
            required.contains_slot(index)
                && (local.contains_slot(index) || is_owned || is_loaded[index])
        });
        // Snapshots load the runs of local slots.
        load_indexes.retain(|&run_index| !next_local.contains_slot(runs[run_index].0));
        let is_urgent = |&run_index: &usize| !is_served(runs[run_index].0);
        let is_load_urgent = load_indexes.iter().any(is_urgent);
        load_indexes.retain(|run_index| !is_load_urgent || is_urgent(run_index));
        load_indexes.sort_by_key(|&run_index| runs[run_index].0);

        // A slot is recorded one step after it has become local, when this gateway serves it.
        for index in (0..slot_count).filter(|&index| local.contains_slot(index) && is_loaded[index])
        {
            table.complete_move(index, own_key);
        }
        SlotPlan { required, local: next_local, load_indexes, is_load_urgent }
    }

    /// Returns `table` with the members that this gateway elects among the `registered` ones, and
    /// with a slot for each leaf at `leaf_depth`.
    pub fn plan_members(
        &mut self,
        table: OwnerTable,
        liveness: &Liveness,
        registered: &[KeyFingerprint],
        leaf_depth: u8,
    ) -> OwnerTable {
        let previous = std::mem::replace(&mut self.members, table.get_members().to_vec());
        self.evicted.extend(previous);
        self.evicted
            .retain(|key| !self.members.contains(key) && liveness.get_outage(*key).is_none());
        let Some(members) = liveness.elect_members(&table, registered, &self.evicted, self.own_key)
        else {
            return table;
        };
        let zones = members.iter().filter_map(|&key| {
            let zone = match liveness.get_report(key) {
                Some(report) => report.zone.as_ref(),
                None if key == self.own_key => self.zone.as_ref(),
                None => table.get_zone(key),
            };
            Some((key, zone?.clone()))
        });
        let zones = zones.collect();
        table.plan_moves(members, zones, leaf_depth)
    }
}
