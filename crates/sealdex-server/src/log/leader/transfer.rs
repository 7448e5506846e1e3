//! Ends the leadership of a server that is isolated, cannot write, or is much slower than a peer.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::seq::SliceRandom;
use sealdex_protocol::ServerAddress;
use sealdex_protocol::membership::Member;
use tokio::time::{Instant, sleep};

use super::schedule::{wait_for_duty, wait_for_leadership, wait_for_tick};
use crate::log::latency::measure_latency;
use crate::log::replica::Replica;
use crate::log::rpc::Message;
use crate::log::types::{has_quorum, to_node_id};

/// A leader with a lower latency is never replaced for being slow.
const MAX_HEALTHY_LATENCY: Duration = Duration::from_millis(30);
/// A slow leader's latency is at least this multiple of its successor's.
const SLOWDOWN_FACTOR: u32 = 4;
/// Consecutive checks that must find the leader slow.
const SLOW_CHECK_COUNT: u32 = 4;
/// The same during background work, which yields at the first of them and needs time to drain.
const THROTTLED_CHECK_COUNT: u32 = 30;
/// A leader that is slow this soon after a transfer is probably slowed by the leader's load, which
/// would follow another transfer too. Each one pauses updates.
const MIN_TRANSFER_INTERVAL: Duration = Duration::from_secs(60);

/// Makes a leader without a quorum refuse requests. openraft itself would keep them waiting.
pub(super) async fn run_quorum_checks(replica: Arc<Replica>) {
    let mut quorum_time = Instant::now();
    loop {
        if !replica.raft.is_leader() {
            replica.network.is_isolated.store(false, Ordering::Relaxed);
            replica.is_quorum_full.store(false, Ordering::Relaxed);
            wait_for_leadership(&replica).await;
            quorum_time = Instant::now();
        }
        wait_for_tick().await;
        let (configuration, network) = (replica.get_configuration(), &replica.network);
        let is_quorum_full = !has_quorum(&configuration, |node| !network.has_full_disk(node));
        replica.is_quorum_full.store(is_quorum_full, Ordering::Relaxed);
        if !replica.raft.is_leader()
            || has_quorum(&configuration, |node| network.is_reachable(node))
        {
            quorum_time = Instant::now();
        }
        let is_isolated = quorum_time.elapsed() > replica.network.call_timeout / 2;
        if !network.is_isolated.swap(is_isolated, Ordering::Relaxed) && is_isolated {
            tracing::warn!("no majority answers this leader; refusing requests");
        }
    }
}

pub(super) async fn run_health_checks(replica: Arc<Replica>) {
    let mut slow_count = 0;
    let mut previous_term = None;
    loop {
        wait_for_duty(&replica).await;
        let Some(term) = replica.get_leader_term() else { continue };
        if previous_term.replace(term) != Some(term) {
            tracing::info!(term, "this server is the leader");
            slow_count = 0;
        }
        let Some(successor) = choose_successor(&replica) else { continue };
        if replica.store.check_writable().is_err() {
            // If no server can write, none can be elected, and this leader still serves reads.
            if has_latency_below(&replica, &successor.address, Duration::MAX).await
                && is_dispensable(&replica)
            {
                transfer_leadership(&replica, &successor, "the log is not writable").await;
            }
        } else if replica.gateway_heads.is_unreached_by_gateways() {
            transfer_leadership(&replica, &successor, "no gateway reaches this server").await;
        } else if has_recent_transfer(&replica)
            || !is_dispensable(&replica)
            || !is_slower_than(&replica, &successor.address).await
        {
            slow_count = 0;
        } else {
            slow_count += 1;
            let has_work = replica.pacer.throttle_work();
            if slow_count >= if has_work { THROTTLED_CHECK_COUNT } else { SLOW_CHECK_COUNT } {
                transfer_leadership(&replica, &successor, "this server is slow").await;
            }
        }
    }
}

/// Whether the other servers have a quorum. If not, another leader would wait for this server too.
fn is_dispensable(replica: &Replica) -> bool {
    has_quorum(&replica.get_configuration(), |node| {
        node != replica.node && replica.network.is_responsive(node)
    })
}

fn has_recent_transfer(replica: &Replica) -> bool {
    replica.transfer_time.lock().is_some_and(|time| time.elapsed() < MIN_TRANSFER_INTERVAL)
}

/// Returns a responsive voter that is not leaving and has the longest log among those.
pub(super) fn choose_successor(replica: &Replica) -> Option<Member> {
    let metrics = replica.get_metrics();
    let progress = metrics.replication?;
    let voters = metrics.membership_config.get_joint_config().last()?;
    let membership = replica.get_membership();
    let is_eligible = |member: &&Member| {
        let node = to_node_id(member.id);
        node != replica.node
            && member.state.is_target()
            && voters.contains(&node)
            && replica.network.is_responsive(node)
    };
    let mut members: Vec<_> = membership.members.iter().filter(is_eligible).collect();
    members.shuffle(&mut rand::rng());
    members.into_iter().max_by_key(|member| progress.get(&to_node_id(member.id))).cloned()
}

pub(super) async fn transfer_leadership(replica: &Replica, successor: &Member, reason: &str) {
    tracing::info!(successor = %successor.id, reason, "transferring leadership");
    _ = replica.raft.trigger().transfer_leader(to_node_id(successor.id)).await;
    sleep(replica.network.call_timeout).await;
}

async fn is_slower_than(replica: &Replica, peer: &ServerAddress) -> bool {
    let latency = measure_latency(replica).await;
    latency > MAX_HEALTHY_LATENCY
        && has_latency_below(replica, peer, latency / SLOWDOWN_FACTOR).await
}

/// Also `false` if `peer` cannot write its log.
async fn has_latency_below(replica: &Replica, peer: &ServerAddress, limit: Duration) -> bool {
    let (connections, timeout) = (&replica.network.connections, replica.network.call_timeout);
    let latency = Message::MeasureLatency.send_to::<Duration>(connections, peer, timeout).await;
    latency.is_ok_and(|latency| latency < limit)
}
