//! Divides the servers of a cluster with zones into replica groups that span the zones.
//!
//! The groups are part of the state, so that a change of membership moves as few servers as possible.

use crate::limits::SEGMENT_REPLICAS;
use crate::membership::Member;

/// Updates each `group_index`. None is set without zones, or if they allow fewer than two groups.
pub(crate) fn assign_groups(members: &mut [Member]) {
    let had_groups = members.iter().any(|member| member.group_index.is_some());
    let previous = Vec::from_iter(members.iter_mut().map(|member| match had_groups {
        true => member.group_index.take().map(usize::from),
        // The group of a cluster without zones.
        false => Some(usize::from(member.id.number.saturating_sub(1)) / SEGMENT_REPLICAS),
    }));
    if members.iter().all(|member| member.zone.is_none()) {
        return;
    }
    let Some(mut groups) = ReplicaGroups::new(members) else { return };
    let targets = (0..members.len()).filter(|&index| members[index].state.is_target());
    let mut spares = Vec::from_iter(targets);
    spares.retain(|&index| !previous[index].is_some_and(|group| groups.try_insert(group, index)));
    spares.retain(|&index| !groups.insert_anywhere(index));
    for index in spares {
        if !groups.insert_anywhere(index) {
            groups.insert_by_exchange(index);
        }
    }
    for (group_index, group) in (0..).zip(groups.member_indexes) {
        group.into_iter().for_each(|index| members[index].group_index = Some(group_index));
    }
}

struct ReplicaGroups<'a> {
    members: &'a [Member],
    /// For each group, indexes into `members`.
    member_indexes: Vec<Vec<usize>>,
    /// How many servers of one zone a group may have: one, unless there are too few zones.
    zone_limit: usize,
}

impl<'a> ReplicaGroups<'a> {
    /// Returns as many empty groups as the target set can fill.
    fn new(members: &'a [Member]) -> Option<Self> {
        let mut targets = Vec::from_iter(members.iter().filter(|member| member.state.is_target()));
        targets.sort_by_key(|member| &member.zone);
        let zones = targets.chunk_by(|first, second| first.shares_zone(second));
        let zone_sizes = Vec::from_iter(zones.map(<[_]>::len));
        let zone_limit = SEGMENT_REPLICAS.div_ceil(zone_sizes.len().max(1));
        let group_count = (2..=targets.len() / SEGMENT_REPLICAS).rfind(|group_count| {
            let usable = zone_sizes.iter().map(|&size| size.min(zone_limit * group_count));
            usable.sum::<usize>() >= SEGMENT_REPLICAS * group_count
        })?;
        Some(Self { members, member_indexes: vec![Vec::new(); group_count], zone_limit })
    }

    fn is_full(&self, group: usize) -> bool {
        self.member_indexes[group].len() == SEGMENT_REPLICAS
    }

    fn accepts_zone(&self, group: usize, index: usize) -> bool {
        let shares_zone = |&&other: &&usize| self.members[other].shares_zone(&self.members[index]);
        self.member_indexes[group].iter().filter(shares_zone).count() < self.zone_limit
    }

    fn try_insert(&mut self, group: usize, index: usize) -> bool {
        let fits = group < self.member_indexes.len()
            && !self.is_full(group)
            && self.accepts_zone(group, index);
        if fits {
            self.member_indexes[group].push(index);
        }
        fits
    }

    fn insert_anywhere(&mut self, index: usize) -> bool {
        (0..self.member_indexes.len()).any(|group| self.try_insert(group, index))
    }

    /// Puts the member at `index` into a full group, which gives a member to an incomplete one.
    fn insert_by_exchange(&mut self, index: usize) {
        let mut groups = 0..self.member_indexes.len();
        let Some(donor) = groups.rfind(|&group| self.accepts_zone(group, index)) else { return };
        for position in 0..self.member_indexes[donor].len() {
            if self.insert_anywhere(self.member_indexes[donor][position]) {
                self.member_indexes[donor][position] = index;
                return;
            }
        }
    }
}
