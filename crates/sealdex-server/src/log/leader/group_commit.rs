//! Paced group commit: all waiting proposals share one Raft entry, with one entry in flight.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::errors::{ClientWriteError, ForwardReason, RaftError};
use sealdex_protocol::chain::HashedProposal;
use sealdex_protocol::command::{Command, Rejection};
use sealdex_protocol::message::ServerError;
use sealdex_protocol::proposal::Proposal;
use sealdex_transport::waits::{WaitReason, begin_wait};
use tokio::time::{Instant, sleep, sleep_until};

use super::round_pacing::{Round, RoundPacer};
use super::schedule::wait_for_leadership;
use crate::log::replica::Replica;
use crate::log::types::{EntryData, WriteCounts};

/// Bytes that one round sends to all followers together, unless a single proposal is larger.
const MAX_ROUND_BYTES: usize = 8 << 20;
const EVIDENCE_INTERVAL: Duration = Duration::from_millis(250);
const LEADERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Commits and applies `proposal` if this server is the leader, and returns its index.
pub(in crate::log) async fn commit_proposal(
    replica: &Replica,
    proposal: HashedProposal,
) -> Result<u64, ServerError> {
    check_leadership(replica)?;
    let receiver = replica.proposals.push_proposal(proposal)?;
    let result = replica.stop.run_until_cancelled(receiver).await;
    result.and_then(Result::ok).unwrap_or(Err(ServerError::OutcomeUnknown))
}

/// Commits a decision of this leader. It is never forwarded: the next leader decides for itself.
pub(super) async fn commit_command(replica: &Replica, command: Command) {
    let proposal = Proposal::from_server(command, replica.machine.applied.read().state.index);
    if let Err(error) = commit_proposal(replica, proposal.into()).await {
        tracing::debug!(%error, "a command of the leader was not committed");
    }
}

pub(super) async fn run_rounds(replica: Arc<Replica>) {
    let mut replicated_counts = WriteCounts::new();
    let mut pacer = RoundPacer::default();
    let mut evidence_time = Instant::now();
    loop {
        let node_count = replica.get_configuration().nodes().count().max(1);
        let max_bytes = MAX_ROUND_BYTES / node_count;
        let queued = replica.proposals.pop_proposals(max_bytes);
        let start_time = Instant::now();
        let mut write_counts = WriteCounts::new();
        if start_time >= evidence_time {
            evidence_time = start_time + EVIDENCE_INTERVAL;
            write_counts = collect_new_evidence(&replica, &replicated_counts).unwrap_or_default();
        }
        if queued.is_empty() && write_counts.is_empty() {
            let wait_for_evidence = async {
                wait_for_leadership(&replica).await;
                sleep_until(evidence_time).await
            };
            tokio::select! {
                () = replica.proposals.has_proposals.notified() => {}
                () = wait_for_evidence => {}
            }
            continue;
        }
        let proposal_count = queued.len();
        let (proposals, replies): (Vec<_>, Vec<_>) =
            queued.into_iter().map(|queued| (queued.proposal, queued.reply)).unzip();
        let data = EntryData { proposals: proposals.into(), write_counts: write_counts.clone() };
        let results = commit_entry(&replica, data).await;
        if results.is_ok() && !write_counts.is_empty() {
            replicated_counts = write_counts;
        }
        for (index, reply) in replies.into_iter().enumerate() {
            _ = reply.send(match &results {
                Ok(results) => results[index].clone().map_err(ServerError::Rejected),
                Err(error) => Err(error.clone()),
            });
        }
        let follower_count = node_count as u32 - 1;
        let round = Round { start_time, proposal_count, follower_count, max_bytes };
        pacer.wait_for_next_round(&replica.proposals, round).await;
    }
}

/// Returns the leader's evidence if it exceeds `replicated`. In an entry it outlives this process.
fn collect_new_evidence(replica: &Replica, replicated: &WriteCounts) -> Option<WriteCounts> {
    replica.get_leader_term()?;
    let mut write_counts = replica.machine.evidence.get_counts();
    write_counts.insert(replica.node, replica.store.get_write_count());
    // The entry itself adds one write on each server, which must not cause another entry.
    let is_new = |(node, &count): (_, &u64)| count > replicated.get(node).map_or(0, |old| old + 1);
    write_counts.iter().any(is_new).then_some(write_counts)
}

pub(super) async fn commit_entry(
    replica: &Replica,
    data: EntryData,
) -> Result<Vec<Result<u64, Rejection>>, ServerError> {
    let _wait = begin_wait(WaitReason::Replication);
    loop {
        let term = check_leadership(replica)?;
        let result = tokio::select! {
            biased;
            result = replica.raft.client_write(data.clone()) => result,
            () = wait_for_leadership_loss(replica, term) => return Err(ServerError::OutcomeUnknown),
        };
        match result {
            Ok(response) => return Ok(response.data),
            // openraft returns this error only for an entry that it has not appended.
            Err(RaftError::APIError(ClientWriteError::ForwardToLeader(redirect))) => {
                if redirect.reason != ForwardReason::LeaseExpired {
                    return Err(ServerError::NotLeader { leader: redirect.leader_node });
                }
                sleep(LEADERSHIP_POLL_INTERVAL).await;
            }
            Err(_) => return Err(ServerError::OutcomeUnknown),
        }
    }
}

/// Returns the term in which this server leads and can write.
fn check_leadership(replica: &Replica) -> Result<u64, ServerError> {
    let term = replica.get_leader_term().ok_or_else(|| replica.create_redirect())?;
    replica.store.check_writable()?;
    if replica.is_quorum_full.load(Ordering::Relaxed) {
        return Err(ServerError::DiskFull);
    }
    Ok(term)
}

async fn wait_for_leadership_loss(replica: &Replica, term: u64) {
    while check_leadership(replica) == Ok(term) {
        sleep(LEADERSHIP_POLL_INTERVAL).await;
    }
}
