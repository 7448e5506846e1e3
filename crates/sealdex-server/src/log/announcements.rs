//! Tells silent members where this server is. One without a log knows only its configured seeds, and
//! one with an earlier log may not know this server.

use std::sync::Arc;
use std::time::Duration;

use super::replica::Replica;
use super::rpc::Message;

pub(super) const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(250);

/// A follower leaves this to its leader.
pub(super) async fn run_announcements(replica: Arc<Replica>) {
    loop {
        tokio::time::sleep(ANNOUNCEMENT_INTERVAL).await;
        let is_leader = replica.get_leader_term().is_some();
        let has_leader = replica.timer.get_time_without_leader() < ANNOUNCEMENT_INTERVAL;
        let configuration = replica.get_configuration();
        let Some(address) =
            configuration.get_node(&replica.node).filter(|_| is_leader || !has_leader)
        else {
            continue;
        };
        let silent =
            configuration.nodes().filter(|(node, _)| !replica.network.is_reachable(**node));
        for (_, peer) in silent {
            let message = Message::Announce { address: address.clone(), is_leader };
            let (network, peer) = (replica.network.clone(), peer.clone());
            replica.spawn_task(async move {
                _ = message.send_to::<()>(&network.connections, &peer, network.call_timeout).await;
            });
        }
    }
}
