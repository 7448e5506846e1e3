//! Decides when a follower campaigns.
//!
//! Random timeouts that are short enough for a fast failover lie closer together than one fsync
//! when there are 40 voters, which can split the vote. So followers campaign in a fixed order that
//! starts after the last leader, one step apart. Only a repeated campaign has a random delay.
//!
//! # Leader failure
//!
//! | The leader | Reaction | With default settings |
//! |---|---|---|
//! | exits, so that its connections end | followers ping it, and campaign when that fails | after 5 ms |
//! | is paused or unreachable while a read waits | the gateway tells the followers, which ping it and then campaign | after 80 ms, or longer on a slow network |
//! | is silent for any other reason | followers campaign | after 250 ms |
//! | hears from no majority | refuses reads and updates, and stops its heartbeats so that the others can elect | after 1 s |
//! | cannot write its log, or knows the gateways' heads only from its peers | transfers leadership | at its next check, every 100 ms |
//! | needs over 30 ms for an fsync and a round trip, and 4 times as long as its successor | transfers leadership | after 4 consecutive checks, but not within 60 s of the last transfer |
//!
//! Followers campaign in a fixed order, 25 ms apart. A repeated campaign also waits a random time
//! of up to 250 ms. A candidate first asks whether it would win, so a server that returns from a
//! partition does not depose a working leader. A follower that hears from no leader for 1 s fetches
//! committed entries from another follower.

use std::sync::Arc;

use tokio::time::{Instant, timeout_at};

use super::election_timer::STEPS_PER_TIMEOUT;
use super::log_summary::LogSummary;
use super::replica::Replica;
use super::types::to_server_id;

/// With `must_skip_terms`, a campaign that precedes every contact with a leader uses a term that no
/// other log has.
pub(super) async fn run_elections(replica: Arc<Replica>, mut must_skip_terms: bool) {
    let Replica { timer, raft, store, .. } = &*replica;
    let timeout = replica.options.get_election_timeout();
    loop {
        // Only openraft's timer can end a leadership transfer whose target never campaigns.
        let is_leader = raft.is_leader();
        if raft.runtime_config().is_elect_enabled() != is_leader {
            raft.runtime_config().elect(is_leader);
        }
        let now = Instant::now();
        let deadline = timer.get_deadline(timeout, get_rank(&replica));
        if now < deadline {
            let wake_time = deadline.min(now + timeout);
            _ = timeout_at(wake_time, timer.deadline_changed.notified()).await;
            // If this process was stalled, the leader's messages may be waiting in its sockets.
            let stall = wake_time.elapsed();
            if stall > timeout / STEPS_PER_TIMEOUT {
                tokio::time::sleep(stall.min(timeout)).await;
            }
        } else if is_leader
            || store.is_flushing()
            || replica.check_candidate(store.get_last_log_id()).is_err()
            || LogSummary::new(&replica).lacks_server_of(&replica.get_newest_configuration())
        {
            timer.restart();
        } else {
            if std::mem::take(&mut must_skip_terms) && timer.is_before_first_leader() {
                replica.skip_terms().await;
            }
            timer.record_campaign();
            _ = raft.trigger().elect(true).await;
        }
    }
}

/// Counts the voters that campaign before this one and are not marked as down.
fn get_rank(replica: &Replica) -> u32 {
    let first = replica.store.get_vote().map_or(0, |vote| vote.leader_id.voted_for + 1);
    let configuration = replica.get_configuration();
    let membership = replica.get_membership();
    let predecessors = configuration.voter_ids().filter(|&voter| {
        voter.wrapping_sub(first) < replica.node.wrapping_sub(first)
            && membership.get_member(to_server_id(voter)).is_some_and(|member| !member.is_down)
    });
    predecessors.count() as u32
}
