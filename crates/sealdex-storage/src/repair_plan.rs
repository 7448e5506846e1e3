//! Decides which files need repair, and which server does it.
//!
//! | Condition | Action | Starts |
//! |---|---|---|
//! | A replica's server is marked down | A substitute copies the segment. | After 3 s plus 40 s per GB; after 3 s if only one replica is up |
//! | Every replica of a segment is down | A gateway rebuilds it, and uploads a large one to one server, or a second if that is slow. Meanwhile, all copies wait 80 s more per GB. | At once |
//! | A preferred server lacks a segment, and has the space for it | It copies the segment, and then the surplus replica is dropped. | At once |
//! | A preferred server is up but makes no copy, and fewer than 3 exist, or they could span another zone | The next server in rank copies the segment. | After 20 s plus 200 s per GB |
//! | A gateway reaches no holder of a segment, although they are up | A server that it reaches copies the segment, and keeps it while the gateway asks. | After about 6 s |
//! | An object is not durable: holders were replaced or removed or lost fragments, or the cluster grew | It is encoded again for the servers that are up. | At once |
//! | An object's `k` is at most two thirds of the present value | It is encoded again, to save space. | When the membership has been stable for 30 s |
//! | A file is missing, or fails a checksum or its hash | Its server removes it from the catalog, and the rows above apply. | On a read, a search, a scrub or `sealdex verify`. Each server also looks for the names of 1,024 files a second, and creates a deleted `files` directory again |
//! | A replica fails a search | The gateway checks the tag on the hash in the file's last 64 bytes, and the server checks that hash. A false file is replaced. If all replicas fail, the segment is rebuilt, and `status --check` fails until then. | At once, or on `sealdex verify` |
//!
//! Servers that are only down cause no object repair: they are part of the minority that every
//! object already tolerates. The servers that are up divide the objects among themselves by ID, and
//! take over from one that makes no progress for 5 s. Each server copies segments at up to 100
//! MB/s, encodes objects at up to 24 MB/s and scrubs at 4 MB/s on average. Copies and encoding slow
//! down while they [delay requests](sealdex_transport::pacing).

use std::ops::Bound;

use sealdex_protocol::catalog::{ObjectLayout, Run, SegmentLayout};
use sealdex_protocol::limits::SEGMENT_REPLICAS;
use sealdex_protocol::membership::{Member, MemberState, Membership};
use sealdex_protocol::placement::PlacementKey;
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::version::Version;
use sealdex_protocol::{ObjectId, ServerId, placement};

use super::object_writer::{get_data_fragment_count, limit_data_count};

/// Counts the segments that lack a replica, and the objects that are not durable or not verified.
/// A substitute stands in for a preferred server unless `has_space` for the segment's bytes there.
/// Visits every object.
pub fn count_pending_repairs(
    state: &ClusterState,
    has_space: impl Fn(ServerId, u64) -> bool,
) -> (usize, usize) {
    let membership = &state.membership;
    let runs = state.catalog.iter_segment_runs().filter(|run| {
        let SegmentLayout { length, replicas, .. } = &run.segment;
        let preferred = placement::get_preferred_replicas(
            membership,
            PlacementKey::from_run(run, state.version),
        );
        let holders = replicas.iter().filter_map(|&server| membership.get_member(server));
        holders.filter(|member| member.state.is_target() && !member.is_down).count()
            < preferred.len()
            || preferred
                .iter()
                .any(|&server| !replicas.contains(&server) && has_space(server, *length))
    });
    let placements = state.objects.iter_placements();
    let not_durable = placements.filter(|(layout, _)| !membership.is_durable(layout));
    let unverified = state.unverified_changes.keys().filter_map(|&id| state.objects.get_layout(id));
    let unverified_count = unverified.filter(|layout| membership.is_durable(layout)).count();
    (runs.count(), not_durable.map(|(_, count)| count).sum::<usize>() + unverified_count)
}

/// What a server should do about a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaAction {
    /// Copy it from another replica.
    Copy {
        /// 0 for a preferred replica. Otherwise the server's rank among those that substitute for
        /// a preferred replica that is up but does not make its copy.
        fallback_rank: usize,
    },
    /// Remove the local replica, provided that `min_remaining` others stay.
    Drop { min_remaining: usize },
}

/// Returns what `server` should do about the segment of `run`, in a cluster of `version`.
pub fn plan_replica(
    membership: &Membership,
    version: Version,
    run: &Run,
    server: ServerId,
) -> Option<ReplicaAction> {
    let mut ranking = placement::rank_servers(membership, PlacementKey::from_run(run, version));
    let is_replica =
        |member: &&&Member| !member.is_down && run.segment.replicas.contains(&member.id);
    // Without a source there is nothing to copy. A gateway rebuilds the segment from its records.
    ranking.iter().find(is_replica)?;
    ranking.retain(|member| member.id == server || (member.state.is_target() && !member.is_down));
    let rank = ranking.iter().position(|member| member.id == server && !member.is_down)?;
    let is_target = ranking[rank].state.is_target();
    let required_count = SEGMENT_REPLICAS.min(ranking.len() - usize::from(!is_target)).max(1);
    let mut kept = Vec::from_iter(ranking.iter().filter(is_replica).copied());
    placement::spread_over_zones(&mut kept);
    kept.truncate(required_count);
    if run.segment.replicas.contains(&server) {
        let is_surplus = kept.iter().all(|member| member.id != server);
        return is_surplus.then_some(ReplicaAction::Drop { min_remaining: required_count });
    }
    let fallback_rank = (rank + 1).saturating_sub(required_count);
    let count_in_zone = |member: &Member| placement::count_in_zone(member, kept.iter().copied());
    let adds_zone =
        count_in_zone(ranking[rank]) == 0 && kept.iter().any(|member| count_in_zone(member) > 1);
    let is_needed = fallback_rank == 0 || kept.len() < required_count || adds_zone;
    (is_target && is_needed).then_some(ReplicaAction::Copy { fallback_rank })
}

/// Why an object should be encoded again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectDefect {
    /// It would not survive the loss of every minority. Members that are down are part of that
    /// minority, so this arises only when a holder is replaced or removed or loses its fragment,
    /// or when the cluster grows.
    NotDurable,
    /// It was encoded for fewer servers than are up now, and takes much more space than necessary.
    Degraded,
}

/// The repair of objects under one membership.
pub struct ObjectPlanner<'a> {
    membership: &'a Membership,
    live_servers: Vec<&'a Member>,
    /// The data fragments of an object written now. `None` while no durable layout is possible.
    data_count: Option<usize>,
}

impl<'a> ObjectPlanner<'a> {
    /// Creates the planner for `membership`.
    pub fn new(membership: &'a Membership) -> Self {
        let mut live_servers: Vec<&Member> = membership.members.iter().collect();
        live_servers.retain(|member| member.state != MemberState::Learner && !member.is_down);
        let data_count = get_data_fragment_count(membership, &live_servers);
        Self { membership, live_servers, data_count }
    }

    /// Returns the IDs of the objects that `server` repairs. The servers that are up divide the
    /// IDs evenly.
    pub fn get_object_range(&self, server: ServerId) -> Option<(Bound<ObjectId>, Bound<ObjectId>)> {
        let index = self.live_servers.iter().position(|member| member.id == server)?;
        let width = u128::MAX / self.live_servers.len() as u128;
        let get_start = |index: usize| ObjectId((width * index as u128).to_be_bytes());
        let is_last = index + 1 == self.live_servers.len();
        let end = if is_last { Bound::Unbounded } else { Bound::Excluded(get_start(index + 1)) };
        Some((Bound::Included(get_start(index)), end))
    }

    /// Returns the IDs of another server. Consecutive values of `turn` select each of them, and
    /// different servers select different ones in the same turn.
    pub fn get_other_range(
        &self,
        server: ServerId,
        turn: usize,
    ) -> Option<(Bound<ObjectId>, Bound<ObjectId>)> {
        let index = self.live_servers.iter().position(|member| member.id == server)?;
        let offset = 1 + turn.checked_rem(self.live_servers.len() - 1)?;
        self.get_object_range(self.live_servers[(index + offset) % self.live_servers.len()].id)
    }

    /// Returns the defect of `layout` that the servers that are up can remove.
    pub fn find_defect(&self, layout: &ObjectLayout) -> Option<ObjectDefect> {
        let data_count = limit_data_count(self.data_count?, layout.length);
        if !self.membership.is_durable(layout) {
            return Some(ObjectDefect::NotDurable);
        }
        (usize::from(layout.data_fragments) * 3 <= data_count * 2).then_some(ObjectDefect::Degraded)
    }
}
