//! Measures the latency of this server's disk and link, for its leadership and its background work.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::IteratorRandom;
use sealdex_protocol::message::LogSyncs;
use sealdex_transport::pacing::LatencySample;
use sealdex_transport::priority::has_frequent_reads;
use tokio::time::Instant;

use super::replica::Replica;
use super::rpc::Message;
use super::types::to_node_id;

const PING_COUNT: usize = 3;

/// Returns the latency of this server's disk plus the shortest round trip to a few random peers.
pub(super) async fn measure_latency(replica: &Replica) -> Duration {
    measure_round_trip(replica).await + replica.store.get_flush_latency()
}

/// Runs the control of [`Replica::pacer`].
pub(super) async fn control_pacer(replica: Arc<Replica>) {
    let (replica, mut syncs) = (&*replica, LogSyncs::default());
    let take_sample = |is_consecutive| {
        let previous = std::mem::replace(&mut syncs, replica.store.get_sync_counters());
        let sync_micros = match (syncs.count - previous.count, is_consecutive) {
            (count @ 1.., true) => (syncs.total_micros - previous.total_micros) / count,
            // An fsync has been running since before the previous sample.
            (0, true) if syncs.last_micros > previous.last_micros => syncs.last_micros,
            (0, true) => 0,
            (_, false) => syncs.last_micros,
        };
        async move {
            let latency = measure_round_trip(replica).await + Duration::from_micros(sync_micros);
            LatencySample { latency, has_frequent_reads: has_frequent_reads() }
        }
    };
    replica.pacer.run_control(take_sample).await
}

/// It includes the queues of this server's link in both directions, and of its request threads.
async fn measure_round_trip(replica: &Replica) -> Duration {
    let membership = replica.get_membership();
    let is_leader = replica.get_leader_term().is_some();
    let peers = membership.members.iter().filter(|member| {
        let node = to_node_id(member.id);
        node != replica.node
            && !member.is_down
            && (!is_leader || replica.network.is_responsive(node))
    });
    let peers = peers.choose_multiple(&mut rand::rng(), PING_COUNT);
    let (connections, timeout) =
        (&replica.network.connections, replica.options.get_election_timeout());
    let start_time = Instant::now();
    let mut pings = FuturesUnordered::new();
    for peer in peers {
        pings
            .push(async { Message::Ping.send_to::<()>(connections, &peer.address, timeout).await });
    }
    while let Some(Err(_)) = pings.next().await {}
    start_time.elapsed()
}
