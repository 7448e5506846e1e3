//! The assignment of shards to gateways, and how it is balanced. No I/O.
//!
//! The table has one slot for each leaf. A run belongs to the slot of its shard's first hash.

use std::collections::BTreeMap;

use sealdex_protocol::zone::Zone;
use sealdex_protocol::{KeyFingerprint, Shard};
use serde::{Deserialize, Serialize};

use super::balance::{Owners, Slot, are_in_one_half, balance_targets};

/// Every gateway holds this slot, because counts are estimated from it.
pub(crate) const SAMPLE_SLOT: usize = 0;
/// Deeper leaves share a slot.
const MAX_DEPTH: u8 = 12;

/// The zone of each gateway that has one.
pub(crate) type Zones = BTreeMap<KeyFingerprint, Zone>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OwnerTable {
    /// By zone. See [`are_in_one_half`] for their order.
    members: Vec<KeyFingerprint>,
    zones: Zones,
    /// Their number is a power of two, and [`get_slot_index`] gives their order.
    slots: Vec<Slot>,
}

/// Returns the slot of `shard` among `slot_count`. The index is the reversed prefix, so a split
/// appends the second half of each slot, and the first half keeps its index.
pub(crate) fn get_slot_index(shard: Shard, slot_count: usize) -> usize {
    shard.prefix.reverse_bits().unbounded_shr(u32::BITS - u32::from(shard.depth)) as usize
        % slot_count
}

impl OwnerTable {
    /// Divides the leaves at `leaf_depth` among `members`, each of which holds all of them so far.
    pub fn new(members: Vec<KeyFingerprint>, leaf_depth: u8) -> Self {
        let empty = Self { slots: vec![Slot::default()], ..Self::default() };
        empty.plan_moves(members, Zones::new(), leaf_depth)
    }

    pub fn get_members(&self) -> &[KeyFingerprint] {
        &self.members
    }

    /// Returns the owners of the slot at `index`, in the order in which `caller` prefers them. Each
    /// comes first for half of the other members.
    pub fn list_preferred_owners(
        &self,
        index: usize,
        caller: KeyFingerprint,
    ) -> Vec<KeyFingerprint> {
        let mut owners =
            Vec::from_iter(self.slots[index].owners.into_iter().flatten().map(usize::from));
        let caller_index = self.members.iter().position(|&member| member == caller).unwrap_or(0);
        let rank = (0..caller_index).filter(|member| !owners.contains(member)).count();
        if (rank + index) % 2 == 1 {
            owners.reverse();
        }
        owners.sort_by_key(|&owner| !are_in_one_half(self.members.len(), owner, caller_index));
        owners.into_iter().map(|owner| self.members[owner]).collect()
    }

    pub fn get_zone(&self, member: KeyFingerprint) -> Option<&Zone> {
        self.zones.get(&member)
    }

    /// Whether the loss of one zone would leave the slot at `index` without an owner.
    pub fn is_in_one_zone(&self, index: usize) -> bool {
        let mut zones = self.iter_owners(index).map(|owner| self.get_zone(owner));
        let first = zones.next().flatten();
        index != SAMPLE_SLOT && first.is_some() && zones.all(|zone| zone == first)
    }

    pub fn count_slots(&self) -> usize {
        self.slots.len()
    }

    /// Iterates over the members that have loaded the slot at `index`.
    pub fn iter_owners(&self, index: usize) -> impl Iterator<Item = KeyFingerprint> {
        self.iter_keys(self.slots[index].owners)
    }

    /// Iterates over the members that own the slot at `index` once its moves are complete.
    pub fn iter_targets(&self, index: usize) -> impl Iterator<Item = KeyFingerprint> {
        self.iter_keys(self.slots[index].targets)
    }

    /// Returns the number of indexes that a member has yet to load.
    pub fn count_pending_moves(&self) -> usize {
        let pairs = self.slots.iter().flat_map(|slot| slot.owners.iter().zip(&slot.targets));
        pairs.filter(|(owner, target)| owner != target).count()
    }

    fn iter_keys(&self, owners: Owners) -> impl Iterator<Item = KeyFingerprint> {
        owners.into_iter().flatten().map(|index| self.members[usize::from(index)])
    }

    /// Records that `member` has loaded the slot at `index`, if it is one of its targets.
    pub fn complete_move(&mut self, index: usize, member: KeyFingerprint) {
        let Slot { owners, targets } = &mut self.slots[index];
        for (owner, target) in owners.iter_mut().zip(*targets) {
            if target.is_some_and(|target| self.members[usize::from(target)] == member) {
                *owner = target;
            }
        }
    }

    /// Returns the table for `members` and the leaves at `leaf_depth`, with the moves that balance
    /// it. No slot loses an owner that is among `members`.
    pub fn plan_moves(
        &self,
        mut members: Vec<KeyFingerprint>,
        zones: Zones,
        leaf_depth: u8,
    ) -> Self {
        // New members go in the middle, so that the others stay in their halves.
        members.sort_by_cached_key(|member| {
            let index = self.members.iter().position(|old| old == member);
            (zones.get(member), index.map_or(self.members.len() / 2 * 2, |index| 2 * index + 1))
        });
        let slot_count = 1 << leaf_depth.min(MAX_DEPTH);
        if (&members, &zones, slot_count) == (&self.members, &self.zones, self.slots.len()) {
            return self.clone();
        }
        let convert_index = |index: Option<u16>| {
            let key = self.members[usize::from(index?)];
            members.iter().position(|&member| member == key).map(|index| index as u16)
        };
        let slots = self.slots.iter().map(|slot| Slot {
            owners: slot.owners.map(convert_index),
            targets: slot.targets.map(convert_index),
        });
        let mut slots = Vec::from_iter(slots.cycle().take(slot_count));
        let member_zones = Vec::from_iter(members.iter().map(|member| zones.get(member)));
        balance_targets(&mut slots[SAMPLE_SLOT + 1..], &member_zones);
        // Every member holds the parts into which the sample has split.
        for slot in slots.iter_mut().step_by(self.slots.len()) {
            slot.owners = slot.targets;
        }
        Self { members, zones, slots }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ownership::balance::OWNER_COUNT;

    fn list_keys(numbers: impl IntoIterator<Item = u8>) -> Vec<KeyFingerprint> {
        numbers.into_iter().map(|number| KeyFingerprint([number; _])).collect()
    }

    /// Completes the moves one at a time. No slot loses an owner meanwhile, and the result is balanced.
    fn complete_moves(table: &mut OwnerTable) {
        let mut loads = Vec::new();
        for member in table.members.clone() {
            for index in 0..table.count_slots() {
                let owner_count = table.iter_owners(index).count();
                table.complete_move(index, member);
                let owners = std::collections::BTreeSet::from_iter(table.iter_owners(index));
                assert!(owners.len() >= owner_count);
            }
        }
        for member in &table.members {
            let slots = (0..table.count_slots()).flat_map(|index| table.iter_owners(index));
            loads.push(slots.filter(|owner| owner == member).count());
        }
        assert_eq!(table.count_pending_moves(), 0);
        assert_eq!(loads.iter().sum::<usize>(), (table.count_slots() - 1) * OWNER_COUNT);
        assert!(loads.iter().max().unwrap() - loads.iter().min().unwrap() <= 1, "{loads:?}");
    }

    /// Returns the most other members that a search of one member asks.
    fn count_asked_members(table: &OwnerTable) -> usize {
        let count_asked = |&caller: &KeyFingerprint| {
            let owners =
                (1..table.count_slots()).map(|index| table.list_preferred_owners(index, caller));
            let asked = owners.filter(|owners| !owners.contains(&caller)).map(|owners| owners[0]);
            std::collections::BTreeSet::from_iter(asked).len()
        };
        table.members.iter().map(count_asked).max().unwrap()
    }

    #[test]
    fn a_join_or_a_removal_moves_little_and_a_search_asks_half_of_an_even_number() {
        let mut table = OwnerTable::new(list_keys(0..3), 8);
        for members in (4..=10).map(|count| 0..count).chain((1..7).map(|start| start..10)) {
            let member_count = members.len();
            table = table.plan_moves(list_keys(members), Zones::new(), 8);
            let (move_count, share) = (table.count_pending_moves(), 510 / member_count);
            assert!(move_count <= share * 9 / 8, "{move_count} moves for {member_count} members");
            complete_moves(&mut table);
            if member_count.is_multiple_of(2) {
                assert_eq!(count_asked_members(&table), member_count / 2 - 1);
            }
        }
    }

    #[test]
    fn changes_during_moves_keep_each_remaining_owner() {
        use rand::prelude::*;
        let mut random = StdRng::seed_from_u64(1);
        let mut table = OwnerTable::new(list_keys(0..3), 2);
        for _ in 0..2000 {
            let mut members = list_keys((2..9).filter(|_| random.random_bool(0.7)));
            members.extend(list_keys(0..2));
            let next = table.plan_moves(members.clone(), Zones::new(), random.random_range(2..7));
            for index in (0..next.count_slots()).filter(|index| index % table.count_slots() != 0) {
                let kept = table.iter_owners(index % table.count_slots());
                assert!(kept.filter(|key| members.contains(key)).eq(next.iter_owners(index)));
            }
            table = next;
            complete_moves(&mut table.clone());
            for index in 0..table.count_slots() {
                table.complete_move(index, *members.choose(&mut random).unwrap());
            }
        }
    }

    #[test]
    fn owners_are_in_two_zones_unless_that_overloads_a_member() {
        let mut table = OwnerTable::new(list_keys(0..8), 8);
        for (names, expected_count) in
            [("aaabbbcc", 0), ("aaaabbbb", 0), ("aaaaaaab", 127), ("aaaaaabb", 0)]
        {
            let zones = names.chars().map(|name| name.to_string().parse().unwrap());
            table = table.plan_moves(
                list_keys(0..8),
                list_keys(0..8).into_iter().zip(zones).collect(),
                8,
            );
            for (member, index) in itertools::iproduct!(list_keys(0..8), 0..256) {
                table.complete_move(index, member);
            }
            assert_eq!(
                (0..256).filter(|&index| table.is_in_one_zone(index)).count(),
                expected_count
            );
            if names.ends_with("cc") || names.ends_with("bbbb") {
                complete_moves(&mut table);
            }
        }
    }

    #[test]
    fn a_shard_keeps_the_slot_of_its_first_hash() {
        let get_slot = |depth, prefix| get_slot_index(Shard { depth, prefix }, 8);
        assert_eq!([get_slot(0, 0), get_slot(1, 1), get_slot(3, 4), get_slot(5, 19)], [0, 1, 1, 1]);
        assert_eq!([get_slot(2, 1), get_slot(3, 1), get_slot(3, 7)], [2, 4, 7]);
    }
}
