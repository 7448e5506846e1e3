//! Which servers should hold the segments of a shard.
//!
//! Placement is a pure function of the membership and the shard, so gateways that upload and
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
//! shards from the others, and none moves between existing groups. Up to two servers belong to no
//! group: they hold fragments, act as substitutes, and take the position of a removed server.

use std::cmp::Reverse;

use crate::limits::SEGMENT_REPLICAS;
use crate::membership::{Member, MemberState, Membership};
use crate::{ServerId, Shard, codec};

/// Returns the servers that should hold the segments of `shard`: at most [`SEGMENT_REPLICAS`]
/// members of the target set that are up.
pub fn get_preferred_replicas(membership: &Membership, shard: Shard) -> Vec<ServerId> {
    let ranking = rank_servers(membership, shard).into_iter();
    let eligible = ranking.filter(|member| member.state.is_target() && !member.is_down);
    eligible.take(SEGMENT_REPLICAS).map(|member| member.id).collect()
}

/// Orders all members except learners by their suitability for `shard`: its replica group, then
/// substitutes in an order that differs between shards, then leaving members, then down members.
pub fn rank_servers(membership: &Membership, shard: Shard) -> Vec<&Member> {
    let group = get_replica_group(membership, shard);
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
    for index in 1..live_count.min(SEGMENT_REPLICAS) {
        let (chosen, others) = ranking[..live_count].split_at_mut(index);
        let count_shared = |&offset: &usize| count_in_zone(others[offset], chosen.iter().copied());
        let offset = (0..others.len()).min_by_key(count_shared).unwrap_or(0);
        others[..=offset].rotate_right(1);
    }
}

/// Counts those of `others` that can fail together with `member`.
pub fn count_in_zone<'a>(member: &Member, others: impl Iterator<Item = &'a Member>) -> usize {
    others.filter(|other| other.shares_zone(member)).count()
}

/// Returns the numbers of the servers that hold `shard` while all are up.
fn get_replica_group(membership: &Membership, shard: Shard) -> Vec<u16> {
    let targets = membership.members.iter().filter(|member| member.state.is_target());
    let get_number = |member: &Member| member.id.number;
    match targets.clone().filter_map(|member| member.group_index).max() {
        Some(last_index) => {
            let index = get_group_index(shard, u64::from(last_index) + 1) as u16;
            targets.filter(|member| member.group_index == Some(index)).map(get_number).collect()
        }
        None => get_group_by_number(&Vec::from_iter(targets.map(get_number)), shard),
    }
}

/// Returns those of the ascending server `numbers` that hold `shard` in a cluster without zones.
fn get_group_by_number(numbers: &[u16], shard: Shard) -> Vec<u16> {
    let group_count = numbers.len() / SEGMENT_REPLICAS;
    if group_count < 2 {
        let start = shard.prefix as usize * SEGMENT_REPLICAS % numbers.len().max(1);
        return numbers.iter().copied().cycle().skip(start).take(SEGMENT_REPLICAS).collect();
    }
    // Servers 1 to 3 are the first group, and so on. A number that is not in use is filled by a
    // server outside the groups, so that a removal does not shift the later groups.
    let grouped = 1..=(group_count * SEGMENT_REPLICAS) as u16;
    let mut ungrouped = numbers.iter().copied().rev().filter(|number| !grouped.contains(number));
    let members = grouped.clone().filter_map(|number| match numbers.binary_search(&number) {
        Ok(_) => Some(number),
        Err(_) => ungrouped.next(),
    });
    let group_index = get_group_index(shard, group_count as u64) as usize;
    members.skip(group_index * SEGMENT_REPLICAS).take(SEGMENT_REPLICAS).collect()
}

/// Assigns the shards of one depth to groups, whose shard counts then differ by at most 1.
///
/// It replays the growth from 1 group to `group_count`. In each step every group gives its shards
/// above the new quota to the new group, so no shard moves between two existing groups.
fn get_group_index(shard: Shard, group_count: u64) -> u64 {
    let shard_count = 1u64 << shard.depth;
    if shard_count < group_count {
        // The last groups have the fewest deep shards, so they take the shallow ones.
        return group_count - 1 - u64::from(shard.prefix);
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
    group
}
