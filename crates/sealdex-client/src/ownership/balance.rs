//! Chooses the targets of slots: in two zones, evenly, and with few moves. No I/O.

use std::hash::BuildHasher;

use sealdex_protocol::zone::Zone;
use serde::{Deserialize, Serialize};

/// The number of gateways that hold each slot.
pub(crate) const OWNER_COUNT: usize = 2;
/// Zones yield once a member would hold this many times the mean. So the first gateway that returns
/// to an empty zone does not get every slot.
const MAX_LOAD_RATIO: usize = 2;

/// Indexes of members.
pub(super) type Owners = [Option<u16>; OWNER_COUNT];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Slot {
    /// The members that have loaded the slot.
    pub owners: Owners,
    /// Each replaces the owner at its index once it has loaded the slot.
    pub targets: Owners,
}

/// What a target adds to the cost of an assignment, in falling priority: whether it is overloaded,
/// whether it shares the zone of the other target, whether it shares its half, and its other slots.
type Cost = [isize; 4];

struct Balancer<'a> {
    zones: &'a [Option<&'a Zone>],
    /// The number of slots of which each member is a target.
    loads: Vec<usize>,
    max_load: usize,
}

/// An even number of members forms two halves, each of which holds every slot. So a search asks only
/// half of them. An odd number has no halves, because the smaller one would hold too much.
pub(super) fn are_in_one_half(
    member_count: usize,
    first_index: usize,
    second_index: usize,
) -> bool {
    member_count.is_multiple_of(2)
        && (2 * first_index < member_count) == (2 * second_index < member_count)
}

/// Changes the targets of `slots` until no single move lowers the cost. `zones` has each member's.
pub(super) fn balance_targets(slots: &mut [Slot], zones: &[Option<&Zone>]) {
    let max_load = (MAX_LOAD_RATIO * OWNER_COUNT * slots.len()).div_ceil(zones.len().max(1));
    let mut balancer = Balancer { zones, loads: vec![0; zones.len()], max_load };
    for target in slots.iter().flat_map(|slot| slot.targets).flatten() {
        balancer.loads[usize::from(target)] += 1;
    }
    for (index, slot) in slots.iter_mut().enumerate() {
        while let Some(vacancy) = slot.targets.iter().position(Option::is_none)
            && let Some((_, member)) = balancer.choose_target(index, slot, vacancy)
        {
            balancer.set_target(&mut slot.targets[vacancy], member);
        }
    }
    while let Some((index, target_index, member)) = balancer.find_move(slots) {
        balancer.set_target(&mut slots[index].targets[target_index], member);
    }
    for Slot { owners, targets } in slots {
        // An owner that stays must not be replaced by the other target.
        if (0..OWNER_COUNT)
            .any(|index| owners[index].is_some() && owners[index] == targets[1 - index])
        {
            targets.reverse();
        }
    }
}

impl Balancer<'_> {
    /// Returns the cost of `member` as the target of `slot` at `target_index`.
    fn compute_cost(&self, slot: &Slot, target_index: usize, member: u16) -> Cost {
        let load = self.loads[usize::from(member)]
            - usize::from(slot.targets[target_index] == Some(member));
        let zone = self.zones[usize::from(member)];
        let other = slot.targets[1 - target_index];
        let other_zone = other.and_then(|other| self.zones[usize::from(other)]);
        [
            (load >= self.max_load).into(),
            (zone.is_some() && zone == other_zone).into(),
            other
                .is_some_and(|other| are_in_one_half(self.zones.len(), member.into(), other.into()))
                .into(),
            load as isize,
        ]
    }

    /// Returns the cheapest member that is no target of `slot`, which has `index`.
    fn choose_target(&self, index: usize, slot: &Slot, target_index: usize) -> Option<(Cost, u16)> {
        let members =
            (0..self.zones.len() as u16).filter(|&member| !slot.targets.contains(&Some(member)));
        members.map(|member| (self.compute_cost(slot, target_index, member), member)).min_by_key(
            |&(cost, member)| {
                (cost, !slot.owners.contains(&Some(member)), break_tie(index, member))
            },
        )
    }

    /// Returns the slot, the target and its replacement that lower the cost most.
    fn find_move(&self, slots: &[Slot]) -> Option<(usize, usize, u16)> {
        let targets =
            (0..slots.len()).flat_map(|index| (0..OWNER_COUNT).map(move |target| (index, target)));
        let moves = targets.filter_map(|(index, target_index)| {
            let slot = &slots[index];
            let old = slot.targets[target_index]?;
            let (new_cost, new) = self.choose_target(index, slot, target_index)?;
            let old_cost = self.compute_cost(slot, target_index, old);
            let change: Cost = std::array::from_fn(|part| new_cost[part] - old_cost[part]);
            let is_owner = |member| slot.owners.contains(&Some(member));
            let rank = (change, !is_owner(new), is_owner(old), break_tie(index, new));
            (new_cost < old_cost).then_some((rank, (index, target_index, new)))
        });
        moves.min().map(|(_, best)| best)
    }

    fn set_target(&mut self, target: &mut Option<u16>, member: u16) {
        if let Some(old) = target.replace(member) {
            self.loads[usize::from(old)] -= 1;
        }
        self.loads[usize::from(member)] += 1;
    }
}

/// Varies the pairs of owners, so that the load of a failed member spreads over all the others.
fn break_tie(slot_index: usize, member: u16) -> u64 {
    foldhash::quality::FixedState::default().hash_one((slot_index, member))
}
