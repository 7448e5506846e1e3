//! Lets a follower that is cut off from the leader fetch committed entries from another follower.
//!
//! A gateway accepts a command only from a majority that it reaches, which may need that follower.
//! The call is one that the leader could have sent. A peer that lies gains nothing by it, since it
//! could as well claim to be the leader.

use std::sync::Arc;
use std::time::Duration;

use openraft::RaftLogReader;
use openraft::raft::AppendEntriesRequest;
use openraft::storage::RaftStateMachine;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::chunks::SnapshotChunk;
use super::replica::Replica;
use super::rpc::{Message, RaftCall};
use super::types::LogId;

/// How long a follower is without a leader before it asks its peers.
const RELAY_DELAY: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// How long a peer waits for a new command before it answers.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// The chunk of a snapshot gets this much time from a peer that has just answered.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(10);

/// The answer to [`Message::GetCommittedEntries`].
#[derive(Serialize, Deserialize)]
pub(super) enum RelayReply {
    Call(RaftCall),
    /// The peer has no later entry, or hears from no leader either.
    Nothing,
    /// The peer has purged the entries.
    NeedsSnapshot,
}

pub(super) async fn run_relayed_replication(replica: Arc<Replica>) {
    let is_cut_off = || {
        !replica.raft.is_leader()
            && replica.timer.get_time_without_leader() >= RELAY_DELAY
            && replica.store.check_writable().is_ok()
    };
    loop {
        sleep(RETRY_INTERVAL).await;
        if !is_cut_off() {
            continue;
        }
        let configuration = replica.get_configuration();
        let peers = configuration.nodes().filter(|(node, _)| **node != replica.node);
        let Some((_, peer)) = peers.choose(&mut rand::rng()) else { continue };
        let mut snapshot_offset = None;
        while is_cut_off() {
            let applied = get_applied(&replica);
            let message = Message::GetCommittedEntries { applied, snapshot_offset };
            let wait = if snapshot_offset.is_some() { SNAPSHOT_TIMEOUT } else { POLL_TIMEOUT };
            let (network, start_time) = (&replica.network, Instant::now());
            let reply = message.send_to(&network.connections, peer, wait + network.call_timeout);
            match reply.await {
                Ok(RelayReply::NeedsSnapshot) if snapshot_offset.is_none() => {
                    snapshot_offset = Some(0)
                }
                Ok(RelayReply::Call(
                    call @ (RaftCall::Append(_) | RaftCall::InstallSnapshot { .. }),
                )) if is_cut_off() && !replica.is_deposed(peer.number) => {
                    snapshot_offset = match &call {
                        RaftCall::InstallSnapshot { chunk, .. } => chunk.get_next_offset(),
                        _ => None,
                    };
                    let mut indexes = replica.machine.index.subscribe();
                    if replica.run_call(call, false).await.is_err() {
                        break;
                    }
                    // Raft applies the entries after it has stored them.
                    _ = timeout(RETRY_INTERVAL / 10, indexes.changed()).await;
                }
                // A long poll that has ended is repeated at once.
                Ok(RelayReply::Nothing) if start_time.elapsed() >= POLL_TIMEOUT => {}
                _ => break,
            }
        }
    }
}

/// Returns what brings a follower from `applied` closer to the state of `replica`.
pub(super) async fn create_reply(
    replica: &Replica,
    applied: Option<LogId>,
    snapshot_offset: Option<u64>,
) -> RelayReply {
    let has_leader = || replica.timer.has_heard_leader(RELAY_DELAY);
    let mut indexes = replica.machine.index.subscribe();
    if has_leader() && get_applied(replica) <= applied {
        _ = timeout(POLL_TIMEOUT, indexes.changed()).await;
    }
    // The vote is read last, so that its leader has every entry up to `leader_commit`.
    let leader_commit = get_applied(replica);
    let Some(vote) = replica.store.get_vote().filter(|vote| vote.committed && has_leader()) else {
        return RelayReply::Nothing;
    };
    let [start, end] = [applied, leader_commit].map(|id| id.map_or(0, |id| id.index + 1));
    if start >= end {
        return RelayReply::Nothing;
    }
    let mut store = replica.store.clone();
    let entries = store.limited_get_log_entries(start, end).await.unwrap_or_default();
    // The receiver compares this with its own entry, which is on another branch if updates were lost.
    let prev_log_id = applied.and_then(|applied| store.find_log_id(applied.index));
    if prev_log_id.is_some() && entries.first().is_some_and(|entry| entry.log_id.index == start) {
        let leader_commit = entries.last().map(|entry| entry.log_id);
        let request = AppendEntriesRequest { vote, prev_log_id, entries, leader_commit };
        return RelayReply::Call(RaftCall::Append(request));
    }
    match (replica.machine.clone().get_current_snapshot().await, snapshot_offset) {
        (Ok(Some(saved)), Some(offset)) => {
            let chunk = SnapshotChunk::new(replica.node, &saved, offset);
            RelayReply::Call(RaftCall::InstallSnapshot { vote, meta: saved.meta, chunk })
        }
        _ => RelayReply::NeedsSnapshot,
    }
}

fn get_applied(replica: &Replica) -> Option<LogId> {
    replica.machine.applied.read().get_position().log_id
}
