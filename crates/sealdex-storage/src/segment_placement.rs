//! Adapts the [`placement`] of a new segment to the servers' free space.

use std::time::Duration;

use futures::future::join_all;
use sealdex_protocol::limits::SEGMENT_REPLICAS;
use sealdex_protocol::membership::{Member, Membership};
use sealdex_protocol::message::{Request, Response};
use sealdex_protocol::placement::{self, PlacementKey};
use sealdex_protocol::storage_message::DiskReserve;
use sealdex_transport::{Connections, Lane};

/// A server that does not answer in this time counts as having space. It still enforces its reserve.
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);

/// Returns the bytes of a segment of `length` that would make a disk nearly full. A server copies a
/// segment only if there are none, so repair does not undo the choice of a substitute.
pub fn count_excess_bytes((free_bytes, total_bytes): (u64, u64), length: u64) -> u64 {
    (length + DiskReserve::Redistribution.count_bytes(total_bytes)).saturating_sub(free_bytes)
}

/// Like [`placement::rank_servers`], but the servers that `length` more bytes would leave nearly full
/// follow the others that are up, in the order of their free space.
pub async fn rank_servers_by_space<'a>(
    connections: &Connections,
    membership: &'a Membership,
    key: PlacementKey,
    length: u64,
) -> Vec<&'a Member> {
    let mut ranking = placement::rank_servers(membership, key);
    let live_count = ranking.partition_point(|member| member.state.is_target() && !member.is_down);
    let probe_server = async |member: &'a Member| {
        let call =
            connections.call(&member.address, Lane::Large, &Request::GetStatus, PROBE_TIMEOUT);
        let disk_space = match call.await {
            Ok(Response::Status(status)) => status.disk_space,
            _ => None,
        };
        (disk_space.map_or(0, |disk_space| count_excess_bytes(disk_space, length)), member)
    };
    if live_count <= SEGMENT_REPLICAS {
        return ranking;
    }
    let (preferred, substitutes) = ranking[..live_count].split_at(SEGMENT_REPLICAS);
    let mut probed =
        join_all(Vec::from_iter(preferred.iter().map(|&member| probe_server(member)))).await;
    if probed.iter().any(|&(excess_bytes, _)| excess_bytes > 0) {
        probed.extend(
            join_all(Vec::from_iter(substitutes.iter().map(|&member| probe_server(member)))).await,
        );
        probed.sort_by_key(|&(excess_bytes, _)| excess_bytes);
        ranking.splice(..live_count, probed.into_iter().map(|(_, member)| member));
    }
    ranking
}
