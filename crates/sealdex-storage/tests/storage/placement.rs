use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;
use std::sync::Arc;

use rand::prelude::*;
use sealdex_protocol::catalog::{Envelope, ObjectLayout, Run, SegmentLayout};
use sealdex_protocol::command::{Command, MembershipCommand};
use sealdex_protocol::membership::{MemberState, Membership};
use sealdex_protocol::placement::{PlacementKey, get_preferred_replicas};
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::version::Version;
use sealdex_protocol::{ObjectId, RunId, SegmentId, ServerAddress, Shard};
use sealdex_storage::rebalancing::{RebalancingPlan, RebuiltFragments};
use sealdex_storage::repair_plan::{
    ObjectDefect, ObjectPlanner, ReplicaAction, count_pending_repairs, plan_replica,
};

fn create_key(shard: Shard) -> PlacementKey {
    PlacementKey { segment: SegmentId([0; 16]), shard, version: Version::V11 }
}

fn create_membership(numbers: impl Iterator<Item = u16>) -> Membership {
    let addresses: Vec<_> =
        numbers.map(|number| ServerAddress { number, address: String::new() }).collect();
    Arc::unwrap_or_clone(ClusterState::new(&addresses).membership)
}

/// Returns the server numbers of the replicas of each shard at `depth`.
fn assign_shards(membership: &Membership, depth: u8) -> Vec<BTreeSet<u16>> {
    let replicas = (0..1 << depth)
        .map(|prefix| get_preferred_replicas(membership, create_key(Shard { depth, prefix })));
    replicas.map(|servers| servers.iter().map(|server| server.number).collect()).collect()
}

/// Counts, for each server, the shards that it holds in `after` but not in `before`.
fn count_copies(before: &Membership, after: &Membership, depth: u8) -> BTreeMap<u16, usize> {
    let mut counts = BTreeMap::new();
    for (before, after) in assign_shards(before, depth).iter().zip(assign_shards(after, depth)) {
        after.difference(before).for_each(|&number| *counts.entry(number).or_default() += 1);
    }
    counts
}

#[test]
fn groups_are_disjoint_and_balanced_and_shallow_shards_add_no_group() {
    for server_count in [6, 9, 21, 39, 99] {
        let membership = create_membership(1..=server_count);
        let mut shallower_groups = Vec::new();
        for depth in 1..8 {
            let mut counts: BTreeMap<_, usize> = BTreeMap::new();
            for group in assign_shards(&membership, depth) {
                *counts.entry(group).or_default() += 1;
            }
            assert_eq!(counts.len(), usize::from(server_count / 3).min(1 << depth));
            assert_eq!(counts.keys().flatten().collect::<BTreeSet<_>>().len(), counts.len() * 3);
            assert!(counts.values().max().unwrap() - counts.values().min().unwrap() <= 1);
            assert!(shallower_groups.iter().all(|group| counts.contains_key(group)));
            shallower_groups = counts.into_keys().collect();
        }
    }
}

#[test]
fn every_server_holds_segments_and_a_spare_takes_from_one_group() {
    for server_count in 6..=41 {
        let zones = String::from_iter("abcd".chars().cycle().take(server_count.into()));
        let zoned = Arc::unwrap_or_clone(create_zoned_state(&zones).membership);
        for membership in [create_membership(1..=server_count), zoned] {
            let group_count = usize::from(server_count / 3);
            let counts = count_copies(&Membership::default(), &membership, 7);
            assert_eq!(counts.len(), usize::from(server_count));
            assert!(counts.values().all(|&count| count <= 128_usize.div_ceil(group_count)));
            let replica_sets = BTreeSet::from_iter(assign_shards(&membership, 7));
            assert!(replica_sets.len() <= group_count + 3 * usize::from(server_count % 3));
        }
    }
    // 48 replicas leave at least 8 of 40 servers with two.
    let counts = count_copies(&Membership::default(), &create_membership(1..=40), 4);
    assert_eq!((counts.len(), counts.values().filter(|&&count| count > 1).count()), (40, 8));
}

#[test]
fn segments_of_the_root_shard_are_spread_over_the_groups() {
    let (membership, mut random) = (create_membership(1..=39), StdRng::seed_from_u64(1));
    let mut counts: BTreeMap<_, usize> = BTreeMap::new();
    for _ in 0..1300 {
        let replicas = get_preferred_replicas(
            &membership,
            PlacementKey { segment: SegmentId(random.random()), ..create_key(Shard::ROOT) },
        );
        *counts.entry(BTreeSet::from_iter(replicas.iter().map(|id| id.number))).or_default() += 1;
    }
    assert!(counts.keys().eq(&BTreeSet::from_iter(assign_shards(&membership, 4))));
    assert!(counts.values().all(|count| (60..140).contains(count)), "{counts:?}");
}

#[test]
fn unfinalized_cluster_keeps_the_placement_of_the_previous_release() {
    let (membership, mut random) = (create_membership(1..=8), StdRng::seed_from_u64(1));
    let leaves = (0..8).map(|prefix| (Shard { depth: 3, prefix }, prefix as u16 / 4));
    for (shard, group) in leaves.chain([(Shard::ROOT, 1); 20]) {
        let key =
            PlacementKey { segment: SegmentId(random.random()), shard, version: Version::V10 };
        let replicas = get_preferred_replicas(&membership, key);
        let numbers = BTreeSet::from_iter(replicas.iter().map(|id| id.number));
        assert!(numbers.into_iter().eq(3 * group + 1..=3 * group + 3), "{shard:?}");
    }
}

#[test]
fn substitute_for_a_server_without_space_is_no_pending_repair() {
    let mut state = create_zoned_state("abcde");
    let servers = Vec::from_iter(state.membership.members.iter().map(|member| member.id));
    for (replicas, has_space, expected) in [(1..4, true, 1), (1..4, false, 0), (1..3, false, 1)] {
        let segment =
            SegmentLayout { id: SegmentId([1; 16]), length: 1, replicas: servers[replicas].into() };
        let (id, shard) = (RunId([0; 16]), Shard::ROOT);
        let run = Run { id, shard, version: 1, descriptor: Envelope::default(), segment };
        Arc::make_mut(&mut state.catalog).runs = vec![run.into()];
        assert_eq!(count_pending_repairs(&state, |_, _| has_space), (expected, 0));
    }
}

#[test]
fn no_server_of_four_or_five_holds_all_four_shards() {
    for server_count in [4, 5] {
        let counts = count_copies(&Membership::default(), &create_membership(1..=server_count), 2);
        assert_eq!(counts.values().sum::<usize>(), 12);
        assert_eq!(counts.values().max(), Some(&3));
    }
}

#[test]
fn growth_copies_shards_only_to_the_new_servers() {
    for server_count in (6..60).step_by(3) {
        let (before, after) =
            (create_membership(1..=server_count), create_membership(1..=server_count + 3));
        assert!(
            count_copies(&before, &after, 7).into_keys().eq(server_count + 1..=server_count + 3)
        );
    }
}

#[test]
fn a_removal_moves_at_most_one_group_and_one_server() {
    // Each server that becomes a spare, or ceases to be one, moves up to 9 more.
    for (server_count, max_copies) in [(40, 10 + 9), (39, 40 + 2 * 9)] {
        let before = create_membership(1..=server_count);
        for removed in 1..=server_count {
            let after = create_membership((1..=server_count).filter(|&number| number != removed));
            assert!(count_copies(&before, &after, 7).values().sum::<usize>() <= max_copies);
        }
    }
}

#[test]
fn substitutes_for_a_down_server_are_spread() {
    let before = create_membership(1..=40);
    let mut after = before.clone();
    after.members[4].is_down = true;
    let counts = count_copies(&before, &after, 10);
    assert_eq!(counts.values().sum::<usize>(), 79);
    assert!(counts.len() >= 30, "{counts:?}");
}

#[test]
fn replica_actions_converge_to_the_preferred_replicas() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..300 {
        let mut membership = create_membership(1..=random.random_range(1..12));
        for member in &mut membership.members[1..] {
            use MemberState::{Active, Joining, Leaving};
            member.state = *[Active, Joining, Leaving].choose(&mut random).unwrap();
            member.is_down = random.random_bool(0.2);
        }
        let live_members = membership.members.iter().filter(|member| !member.is_down);
        let mut servers: Vec<_> = live_members.map(|member| member.id).collect();
        let replica_count = random.random_range(1..5);
        let replicas = servers.choose_multiple(&mut random, replica_count).copied().collect();
        let mut run = Run {
            id: RunId([0; 16]),
            shard: Shard { depth: 4, prefix: random.random_range(0..16) },
            version: 1,
            descriptor: Envelope::default(),
            segment: SegmentLayout { id: SegmentId([0; 16]), length: 1, replicas },
        };
        for _ in 0..2 {
            servers.shuffle(&mut random);
            for &server in &servers {
                match plan_replica(&membership, Version::V11, &run, server) {
                    Some(ReplicaAction::Copy { .. }) => run.segment.replicas.push(server),
                    Some(ReplicaAction::Drop { min_remaining }) => {
                        run.segment.replicas.retain(|&replica| replica != server);
                        assert!(run.segment.replicas.len() >= min_remaining);
                    }
                    None => {}
                }
            }
        }
        let expected =
            BTreeSet::from_iter(get_preferred_replicas(&membership, create_key(run.shard)));
        assert_eq!(BTreeSet::from_iter(run.segment.replicas), expected);
    }
}

#[test]
fn replaced_holders_cause_object_repair_and_down_holders_do_not() {
    let mut membership = create_membership(1..=40);
    let holders = membership.members.iter().map(|member| Some(member.id)).collect();
    let layout = ObjectLayout { length: 1 << 20, generation: 0, data_fragments: 14, holders };
    let small = ObjectLayout { length: 8000, data_fragments: 2, ..layout.clone() };
    assert_eq!(ObjectPlanner::new(&membership).find_defect(&small), None);
    let degraded = ObjectLayout { data_fragments: 7, ..layout.clone() };
    assert_eq!(
        ObjectPlanner::new(&membership).find_defect(&degraded),
        Some(ObjectDefect::Degraded)
    );

    membership.members[..19].iter_mut().for_each(|member| member.is_down = true);
    assert_eq!(ObjectPlanner::new(&membership).find_defect(&degraded), None);
    membership.members[..7].iter_mut().for_each(|member| member.id.incarnation = 1);
    assert_eq!(ObjectPlanner::new(&membership).find_defect(&layout), None);
    membership.members[7].id.incarnation = 1;
    assert_eq!(
        ObjectPlanner::new(&membership).find_defect(&layout),
        Some(ObjectDefect::NotDurable)
    );
}

#[test]
fn exactly_one_live_server_repairs_each_object() {
    let mut membership = create_membership(1..=8);
    membership.members[2].is_down = true;
    let planner = ObjectPlanner::new(&membership);
    for object in (0..=255).map(|byte| ObjectId([byte; 16])) {
        let owners = membership.members.iter().filter(|member| {
            planner.get_object_range(member.id).is_some_and(|range| range.contains(&object))
        });
        assert_eq!(owners.map(|member| member.is_down).collect::<Vec<_>>(), [false]);
    }
}

/// Returns a cluster whose server `n` is in the zone with the `n`th letter of `zones`.
fn create_zoned_state(zones: &str) -> ClusterState {
    let zones =
        BTreeMap::from_iter((1..).zip(zones.chars().map(|name| name.to_string().parse().unwrap())));
    let addresses = zones.keys().map(|&number| ServerAddress { number, address: String::new() });
    ClusterState::with_zones(&Vec::from_iter(addresses), &zones)
}

fn change_membership(state: &mut ClusterState, command: MembershipCommand) {
    state.apply_proposal(&Proposal::new(Command::Membership(command), 0)).unwrap();
}

#[test]
fn repair_adds_a_zone_and_keeps_it() {
    let membership = create_zoned_state("aaabbbccc").membership;
    let servers = Vec::from_iter(membership.members.iter().map(|member| member.id));
    for prefix in 0..16 {
        let segment =
            SegmentLayout { id: SegmentId([0; 16]), length: 1, replicas: servers[..3].into() };
        let shard = Shard { depth: 4, prefix };
        let mut run =
            Run { id: RunId([0; 16]), shard, version: 1, descriptor: Envelope::default(), segment };
        // The preferred servers have full disks.
        let preferred = get_preferred_replicas(&membership, create_key(shard));
        let mut action_counts = [0; 3];
        for action_count in &mut action_counts {
            for &server in servers.iter().filter(|server| !preferred.contains(server)) {
                match plan_replica(&membership, Version::V11, &run, server) {
                    Some(ReplicaAction::Copy { .. }) => run.segment.replicas.push(server),
                    Some(ReplicaAction::Drop { .. }) => {
                        run.segment.replicas.retain(|&replica| replica != server)
                    }
                    None => continue,
                }
                *action_count += 1;
            }
        }
        let zones = run.segment.replicas.iter().map(|server| (server.number - 1) / 3);
        assert_eq!((BTreeSet::from_iter(zones).len(), action_counts[2]), (3, 0), "{run:?}");
    }
}

#[test]
fn replicas_span_the_most_zones_after_any_changes() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..100 {
        let names = &['a', 'b', 'c', 'd', 'e'][..random.random_range(1..=5)];
        let server_count = random.random_range(1..=40);
        let zones =
            String::from_iter((0..server_count).map(|_| names.choose(&mut random).unwrap()));
        let mut state = create_zoned_state(&zones);
        for _ in 0..10 {
            let membership = state.membership.clone();
            let live = membership.members.iter().filter(|member| !member.is_down);
            let zone_count = BTreeSet::from_iter(live.map(|member| &member.zone)).len();
            let get_zone = |number| &membership.get_member_by_number(number).unwrap().zone;
            for replicas in assign_shards(&membership, 4) {
                assert_eq!(
                    BTreeSet::from_iter(replicas.into_iter().map(get_zone)).len(),
                    zone_count.min(3)
                );
            }
            let mut groups =
                Vec::from_iter(membership.members.iter().filter_map(|member| member.group_index));
            groups.sort();
            assert!(
                groups.len() % 3 == 0
                    && (0..).zip(&groups).all(|(index, &group)| group == index / 3),
                "{membership:?}"
            );

            let id = membership.members.choose(&mut random).unwrap().id;
            let zone = names.choose(&mut random).unwrap().to_string().parse().unwrap();
            change_membership(
                &mut state,
                match random.random() {
                    true => MembershipCommand::SetZone { number: id.number, zone },
                    false => MembershipCommand::SetLiveness { down: vec![id] },
                },
            );
        }
    }
}

#[test]
fn equal_zones_use_every_server_and_a_spare_replaces_a_removed_one() {
    for zones in ["aaabbbccc", "aaabbbcccddd", "aaabbb"] {
        let counts = count_copies(&Membership::default(), &create_zoned_state(zones).membership, 6);
        assert_eq!(counts.len(), zones.len());
        assert!(counts.values().max().unwrap() - counts.values().min().unwrap() <= 1);
    }
    let mut state = create_zoned_state("aaaaabbbbcccc");
    let before = state.membership.clone();
    change_membership(&mut state, MembershipCommand::RemoveServer(1));
    // The spare has shared the 16 shards of that server, and had 12 of them.
    assert_eq!(Vec::from_iter(count_copies(&before, &state.membership, 6).into_values()), [4]);
}

#[tokio::test]
async fn parity_is_added_only_if_the_stored_parity_stays_the_same() {
    for (data_fragments, stored_count, is_compatible) in
        [(14, 40, true), (14, 46, true), (5, 7, false)]
    {
        let membership = create_membership(1..=stored_count + 1);
        let (added, stored) = membership.members.split_last().unwrap();
        let holders = stored.iter().map(|member| Some(member.id)).collect();
        let layout = ObjectLayout { length: 10_000, generation: 1, data_fragments, holders };
        let plan = RebalancingPlan { assignments: vec![(stored.len(), added)], frees_space: false };
        let data = (0..layout.length).map(|offset| (offset % 251) as u8).collect();
        let rebuilt = RebuiltFragments::encode(ObjectId::generate(), data, &layout, &plan).await;
        assert_eq!(rebuilt.unwrap().is_some(), is_compatible, "{data_fragments} of {stored_count}");
    }
}
