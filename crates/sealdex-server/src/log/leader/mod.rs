//! The duties of the leader. They run on every replica, and are idle on followers.

mod group_commit;
mod membership;
mod schedule;
mod timeouts;
mod transfer;

use std::sync::Arc;

use futures::future::join_all;

pub(super) use self::group_commit::commit_proposal;
pub(super) use self::transfer::measure_latency;
use super::network::Network;
use super::replica::Replica;
use super::rpc::Message;

pub(super) fn spawn_duties(replica: &Arc<Replica>) {
    replica.spawn_task(group_commit::run_rounds(replica.clone()));
    replica.spawn_task(membership::run_reconciliation(replica.clone()));
    replica.spawn_task(timeouts::run_timeouts(replica.clone()));
    replica.spawn_task(transfer::run_quorum_checks(replica.clone()));
    replica.spawn_task(transfer::run_health_checks(replica.clone()));
    replica.spawn_task(announce_leadership(replica.clone()));
}

/// Tells silent members where the leader is. One without a log knows only its configured seeds.
async fn announce_leadership(replica: Arc<Replica>) {
    let Network { connections, call_timeout, .. } = &*replica.network;
    loop {
        schedule::wait_for_leadership(&replica).await;
        tokio::time::sleep(*call_timeout).await;
        let configuration = replica.get_configuration();
        let Some(address) = replica.get_leader_term().and(configuration.get_node(&replica.node))
        else {
            continue;
        };
        let message = Message::AnnounceLeader(address.clone());
        let silent =
            configuration.nodes().filter(|(node, _)| !replica.network.is_reachable(**node));
        join_all(silent.map(|(_, peer)| message.send_to::<()>(connections, peer, *call_timeout)))
            .await;
    }
}
