//! Which servers should hold the segments of a shard.
//!
//! Placement is a pure function of the membership and a [`PlacementKey`], so gateways that upload and
//! servers that repair agree without coordination. The catalog records where replicas really are.
//!
//! | Servers | Placement |
//! |---|---|
//! | 1 to 3 | Every server holds every segment. |
//! | 4 or 5 | Shards rotate over the servers. With 4 or more shards, no server holds them all. |
//! | 6 or more | Servers 1 to 3 form a group, 4 to 6 the next, and so on. A search needs one server of each group. |
//! | with zones | Each group takes its servers from different zones, and so do substitutes. The groups are stored in the membership, so a change moves few servers. |
//!
//! The shard counts of any two groups differ by at most one at each shard depth. A new group takes
//! shards from the others, and none moves between existing groups. The servers that fill no
//! further group are spares. Each shares the shards of one of the first groups, which have the most,
//! until it takes the position of a removed server.
//!
//! Every seal writes a segment of the root shard, so the segment's ID chooses the group of those.

use std::cmp::Reverse;

use crate::catalog::Run;
use crate::limits::SEGMENT_REPLICAS;
use crate::membership::{Member, MemberState, Membership};
use crate::version::Version;
use crate::{SegmentId, ServerId, Shard, codec};

/// A segment of the root shard is placed like the shard of this depth that contains its ID.
const SPREADING_DEPTH: u8 = 12;

/// What the servers of a segment depend on, besides the membership.
#[derive(Clone, Copy, Debug)]
pub struct PlacementKey {
    pub segment: SegmentId,
    pub shard: Shard,
    /// That of the cluster. Before version 11 spares hold nothing, and the last group has the root shard.
    pub version: Version,
}

impl PlacementKey {
    /// Returns the key of the segment of `run`, in a cluster of `version`.
    pub fn from_run(run: &Run, version: Version) -> Self {
        Self { segment: run.segment.id, shard: run.shard, version }
    }
}

/// Returns the servers that should hold the segment of `key`: at most [`SEGMENT_REPLICAS`]
/// members of the target set that are up.
pub fn get_preferred_replicas(membership: &Membership, key: PlacementKey) -> Vec<ServerId> {
    let ranking = rank_servers(membership, key).into_iter();
    let eligible = ranking.filter(|member| member.state.is_target() && !member.is_down);
    eligible.take(SEGMENT_REPLICAS).map(|member| member.id).collect()
}

/// Orders all members except learners by their suitability for `key`: its replica group, then
/// substitutes in an order that differs between shards, then leaving members, then down members.
pub fn rank_servers(membership: &Membership, key: PlacementKey) -> Vec<&Member> {
    let targets =
        Vec::from_iter(membership.members.iter().filter(|member| member.state.is_target()));
    let is_spread = key.version >= Version::V11 && targets.len() >= 2 * SEGMENT_REPLICAS;
    let shard = match key.shard {
        Shard::ROOT if is_spread => {
            Shard::from_hash(u128::from_be_bytes(key.segment.0), SPREADING_DEPTH)
        }
        shard => shard,
    };
    let group = choose_replicas(&targets, shard, is_spread);
    let mut ranking: Vec<&Member> =
        membership.members.iter().filter(|member| member.state != MemberState::Learner).collect();
    ranking.sort_by_cached_key(|member| {
        let number = member.id.number;
        let weight = *blake3::hash(&codec::encode(&(shard, number))).as_bytes();
        (member.is_down, !member.state.is_target(), Reverse(group.contains(&number)), weight)
    });
    spread_over_zones(&mut ranking);
    ranking
}

/// Moves servers that are up to the front of `ranking` until its replicas span the most zones.
pub fn spread_over_zones(ranking: &mut [&Member]) {
    let live_count = ranking.partition_point(|member| member.state.is_target() && !member.is_down);
    prefer_distinct_zones(&mut ranking[..live_count]);
}

fn prefer_distinct_zones(members: &mut [&Member]) {
    for index in 1..members.len().min(SEGMENT_REPLICAS) {
        let (chosen, others) = members.split_at_mut(index);
        let count_shared = |&offset: &usize| count_in_zone(others[offset], chosen.iter().copied());
        let offset = (0..others.len()).min_by_key(count_shared).unwrap_or(0);
        others[..=offset].rotate_right(1);
    }
}

/// Counts those of `others` that can fail together with `member`.
pub fn count_in_zone<'a>(member: &Member, others: impl Iterator<Item = &'a Member>) -> usize {
    others.filter(|other| other.shares_zone(member)).count()
}

/// Returns the numbers of those of the `targets` that hold `shard` while all are up.
fn choose_replicas(targets: &[&Member], shard: Shard, uses_spares: bool) -> Vec<u16> {
    let (groups, spares) = list_groups(targets);
    let is_grouped = groups.len() >= 2;
    let (mut members, rank) = match is_grouped {
        true => {
            let (index, rank) = find_group(shard, groups.len() as u64);
            let spares =
                spares.iter().skip(index as usize).step_by(groups.len()).filter(|_| uses_spares);
            (Vec::from_iter(groups[index as usize].iter().chain(spares).copied()), rank as usize)
        }
        false => (targets.to_vec(), shard.prefix as usize),
    };
    let start = rank * SEGMENT_REPLICAS % members.len().max(1);
    members.rotate_left(start);
    if is_grouped {
        prefer_distinct_zones(&mut members);
    }
    members.iter().take(SEGMENT_REPLICAS).map(|member| member.id.number).collect()
}

/// Divides `targets`, which ascend by number, into the replica groups and the spares.
fn list_groups<'a>(targets: &[&'a Member]) -> (Vec<Vec<&'a Member>>, Vec<&'a Member>) {
    if let Some(last_index) = targets.iter().filter_map(|member| member.group_index).max() {
        let (mut groups, mut spares) = (vec![Vec::new(); usize::from(last_index) + 1], Vec::new());
        for &member in targets {
            member
                .group_index
                .map_or(&mut spares, |index| &mut groups[usize::from(index)])
                .push(member);
        }
        return (groups, spares);
    }
    // Servers 1 to 3 are the first group, and so on. A number that is not in use is filled by a
    // server outside the groups, so that a removal does not shift the later groups.
    let numbers = 1..=(targets.len() / SEGMENT_REPLICAS * SEGMENT_REPLICAS) as u16;
    let mut spares = targets.to_vec();
    spares.retain(|member| !numbers.contains(&member.id.number));
    let grouped = Vec::from_iter(numbers.filter_map(|number| {
        let index = targets.binary_search_by_key(&number, |member| member.id.number);
        index.ok().map(|index| targets[index]).or_else(|| spares.pop())
    }));
    (grouped.chunks(SEGMENT_REPLICAS).map(<[_]>::to_vec).collect(), spares)
}

/// Assigns the shards of one depth to groups, whose shard counts then differ by at most 1. Returns
/// the index of the group of `shard`, and the rank of `shard` among the shards of that group.
///
/// It replays the growth from 1 group to `group_count`. In each step every group gives its shards
/// above the new quota to the new group, so no shard moves between two existing groups.
fn find_group(shard: Shard, group_count: u64) -> (u64, u64) {
    let shard_count = 1u64 << shard.depth;
    if shard_count < group_count {
        // The last groups have the fewest deep shards, so they take the shallow ones.
        return (group_count - 1 - u64::from(shard.prefix), 0);
    }
    let count_shards_before = |group: u64, group_count: u64| {
        group * (shard_count / group_count) + group.min(shard_count % group_count)
    };
    let (mut group, mut rank) = (0, u64::from(shard.prefix));
    for count in 2..=group_count {
        let quota = count_shards_before(group + 1, count) - count_shards_before(group, count);
        if rank >= quota {
            let moved = count_shards_before(group, count - 1) - count_shards_before(group, count);
            (group, rank) = (count - 1, moved + rank - quota);
        }
    }
    (group, rank)
}
