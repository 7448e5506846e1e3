//! The duties of the leader. They run on every replica, and are idle on followers.

mod group_commit;
mod membership;
mod schedule;
mod timeouts;
mod transfer;

use std::sync::Arc;
use std::time::Duration;

pub(super) use self::group_commit::commit_proposal;
pub(super) use self::transfer::measure_latency;
use super::replica::Replica;
use super::rpc::Message;

pub(super) const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(250);

pub(super) fn spawn_duties(replica: &Arc<Replica>) {
    replica.spawn_task(group_commit::run_rounds(replica.clone()));
    replica.spawn_task(membership::run_reconciliation(replica.clone()));
    replica.spawn_task(timeouts::run_timeouts(replica.clone()));
    replica.spawn_task(transfer::run_quorum_checks(replica.clone()));
    replica.spawn_task(transfer::run_health_checks(replica.clone()));
    replica.spawn_task(announce_leadership(replica.clone()));
}

/// Tells silent members where the leader is. One without a log knows only its configured seeds,
/// and one with an earlier log may not know this server.
async fn announce_leadership(replica: Arc<Replica>) {
    loop {
        schedule::wait_for_leadership(&replica).await;
        tokio::time::sleep(ANNOUNCEMENT_INTERVAL).await;
        let configuration = replica.get_configuration();
        let Some(address) = replica.get_leader_term().and(configuration.get_node(&replica.node))
        else {
            continue;
        };
        let silent =
            configuration.nodes().filter(|(node, _)| !replica.network.is_reachable(**node));
        for (_, peer) in silent {
            let message = Message::AnnounceLeader(address.clone());
            let (network, peer) = (replica.network.clone(), peer.clone());
            replica.spawn_task(async move {
                _ = message.send_to::<()>(&network.connections, &peer, network.call_timeout).await;
            });
        }
    }
}
