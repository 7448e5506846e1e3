//! Detects a failed leader before the election timeout, while someone waits for it.
//!
//! When a connection from the leader ends or a gateway reports a stalled barrier, each follower
//! pings the leader. One that then hears nothing stops waiting for the election timeout. An election
//! still needs a majority of such followers.

use std::sync::Arc;
use std::time::Duration;

use openraft::raft::TransferLeaderRequest;
use tokio::time::{Instant, timeout};

use super::replica::Replica;
use super::rpc::Message;
use super::types::Vote;

/// Pings at this interval measure the round trip and keep the connection open.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// A ping's timeout is this multiple of the longest recent round trip.
const ROUND_TRIP_FACTOR: u32 = 4;
/// The shortest timeout of a ping, as a fraction of the election timeout.
const MIN_TIMEOUT_DIVISOR: u32 = 5;

pub(super) async fn run_failure_detection(replica: Arc<Replica>) {
    let election_timeout = replica.options.get_election_timeout();
    let mut longest_round_trip: Option<Duration> = None;
    loop {
        let interval = longest_round_trip.map_or(election_timeout, |_| SAMPLE_INTERVAL);
        let is_requested =
            timeout(interval, replica.timer.check_requested.notified()).await.is_ok();
        let Some((vote, leader)) = replica.store.get_vote().zip(replica.find_leader()) else {
            continue;
        };
        let ping_timeout = match longest_round_trip {
            Some(round_trip) if is_requested => {
                (round_trip * ROUND_TRIP_FACTOR).max(election_timeout / MIN_TIMEOUT_DIVISOR)
            }
            _ => election_timeout,
        };
        let start_time = Instant::now();
        let network = &replica.network;
        let mut ping = std::pin::pin!(Message::Ping.send_to::<()>(
            &network.connections,
            &leader,
            network.call_timeout
        ));
        match timeout(ping_timeout, &mut ping).await {
            Ok(Ok(())) => {}
            Ok(Err(_)) => {
                suspect_leader(&replica, vote, start_time).await;
                continue;
            }
            // If this process was stalled, the reply may be waiting in its socket.
            Err(_) if start_time.elapsed() > ping_timeout * 3 / 2 => {}
            Err(_) => {
                suspect_leader(&replica, vote, start_time).await;
                // A late reply means a slow leader or network, and lengthens the next timeouts.
                if ping.await.is_err() || replica.store.get_vote() != Some(vote) {
                    continue;
                }
            }
        }
        let decayed = longest_round_trip.unwrap_or_default() * 7 / 8;
        longest_round_trip = Some(start_time.elapsed().max(decayed).min(election_timeout / 2));
    }
}

async fn suspect_leader(replica: &Replica, vote: Vote, ping_time: Instant) {
    // A message that the leader sent just before its failure may arrive after the ping started.
    let silence_start = ping_time + ping_time.elapsed() / 4;
    if replica.store.get_vote() == Some(vote) && replica.timer.suspect_leader(silence_start) {
        // A transfer that names the leader itself only ends the lease in which openraft refuses votes.
        let request = TransferLeaderRequest::new(vote, vote.leader_id.voted_for, None);
        _ = replica.raft.handle_transfer_leader(request).await;
    }
}
