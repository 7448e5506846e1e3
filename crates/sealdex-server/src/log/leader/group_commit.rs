//! Paced group commit: all waiting proposals share one Raft entry, with one entry in flight.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::errors::{ClientWriteError, ForwardReason, RaftError};
use parking_lot::Mutex;
use sealdex_protocol::command::{Command, Rejection};
use sealdex_protocol::message::ServerError;
use sealdex_protocol::proposal::Proposal;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

use crate::log::replica::Replica;
use crate::log::types::{Batch, measure_bytes};

/// Rounds are this far apart for each follower, which caps the leader at 4,000 calls a second.
const ROUND_INTERVAL_PER_FOLLOWER: Duration = Duration::from_micros(250);
/// Rounds are at least this far apart while proposals are concurrent, because each round costs an
/// fsync on every server. A single sequential writer does not wait for it.
const MIN_SHARED_ROUND_INTERVAL: Duration = Duration::from_millis(5);
/// Bytes that one round sends to all followers together, unless a single proposal is larger.
const MAX_ROUND_BYTES: usize = 8 << 20;
const MAX_PROPOSAL_BYTES: usize = 32 << 20;
/// Updates are refused above this. Other commands have as much again, so that overload cannot
/// block the seal or the membership change that ends it.
const MAX_QUEUED_UPDATE_BYTES: usize = 16 << 20;
/// What a small proposal counts toward the queue's limit.
const MIN_PROPOSAL_BYTES: usize = 512;
const LEADERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(in crate::log) struct ProposalQueue {
    state: Mutex<QueueState>,
    has_proposals: Notify,
}

#[derive(Default)]
struct QueueState {
    proposals: VecDeque<QueuedProposal>,
    bytes: usize,
}

struct QueuedProposal {
    proposal: Proposal,
    bytes: usize,
    reply: oneshot::Sender<Result<u64, ServerError>>,
}

impl ProposalQueue {
    fn push_proposal(
        &self,
        proposal: Proposal,
    ) -> Result<oneshot::Receiver<Result<u64, ServerError>>, ServerError> {
        let bytes = measure_bytes(&proposal).max(MIN_PROPOSAL_BYTES);
        if bytes > MAX_PROPOSAL_BYTES {
            let reason =
                format!("the proposal has {bytes} bytes; the limit is {MAX_PROPOSAL_BYTES}");
            return Err(ServerError::InvalidRequest(reason));
        }
        let limit = match *proposal.command {
            Command::Update(_) => MAX_QUEUED_UPDATE_BYTES,
            _ => 2 * MAX_QUEUED_UPDATE_BYTES,
        };
        let mut state = self.state.lock();
        if state.bytes >= limit {
            return Err(ServerError::Overloaded);
        }
        let (reply, receiver) = oneshot::channel();
        state.bytes += bytes;
        state.proposals.push_back(QueuedProposal { proposal, bytes, reply });
        self.has_proposals.notify_one();
        Ok(receiver)
    }

    /// Removes proposals until they have `max_bytes` or the queue is empty.
    fn pop_proposals(&self, max_bytes: usize) -> Vec<QueuedProposal> {
        let mut state = self.state.lock();
        let remaining_bytes = state.bytes.saturating_sub(max_bytes);
        let mut proposals = Vec::new();
        while state.bytes > remaining_bytes
            && let Some(queued) = state.proposals.pop_front()
        {
            state.bytes -= queued.bytes;
            proposals.push(queued);
        }
        proposals
    }
}

/// Commits and applies `proposal` if this server is the leader, and returns its index.
pub(in crate::log) async fn commit_proposal(
    replica: &Replica,
    proposal: Proposal,
) -> Result<u64, ServerError> {
    check_leadership(replica)?;
    let receiver = replica.proposals.push_proposal(proposal)?;
    let result = replica.stop.run_until_cancelled(receiver).await;
    result.and_then(Result::ok).unwrap_or(Err(ServerError::OutcomeUnknown))
}

pub(super) async fn run_rounds(replica: Arc<Replica>) {
    loop {
        let node_count = replica.get_configuration().nodes().count().max(1);
        let queued = replica.proposals.pop_proposals(MAX_ROUND_BYTES / node_count);
        if queued.is_empty() {
            replica.proposals.has_proposals.notified().await;
            continue;
        }
        let (start_time, proposal_count) = (Instant::now(), queued.len());
        let (proposals, replies): (Vec<_>, Vec<_>) =
            queued.into_iter().map(|queued| (queued.proposal, queued.reply)).unzip();
        let batch = Batch { proposals: proposals.into(), ..Batch::default() };
        let results = commit_batch(&replica, batch).await;
        for (index, reply) in replies.into_iter().enumerate() {
            _ = reply.send(match &results {
                Ok(results) => results[index].clone().map_err(ServerError::Rejected),
                Err(error) => Err(error.clone()),
            });
        }
        let mut interval = ROUND_INTERVAL_PER_FOLLOWER * (node_count as u32 - 1);
        if proposal_count > 1 || replica.proposals.state.lock().bytes > 0 {
            interval = interval.max(MIN_SHARED_ROUND_INTERVAL);
        }
        if start_time.elapsed() < interval {
            sleep_until(start_time + interval).await;
        }
    }
}

async fn commit_batch(
    replica: &Replica,
    batch: Batch,
) -> Result<Vec<Result<u64, Rejection>>, ServerError> {
    loop {
        let term = check_leadership(replica)?;
        let result = tokio::select! {
            biased;
            result = replica.raft.client_write(batch.clone()) => result,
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

#[cfg(test)]
mod tests {
    use sealdex_protocol::catalog::Envelope;
    use sealdex_protocol::command::{Task, Update};

    use super::*;

    fn create_update(length: usize) -> Proposal {
        let records = Envelope { ciphertext: vec![0; length].into(), objects: Vec::new() };
        let update = Update { records, record_bytes: 0, uploads: Vec::new(), read_index: None };
        Proposal::new(Command::Update(update), 0)
    }

    #[test]
    fn full_queue_refuses_updates_but_accepts_a_seal() {
        let queue = ProposalQueue::default();
        let update = create_update(MAX_QUEUED_UPDATE_BYTES / 4);
        for _ in 0..4 {
            queue.push_proposal(update.clone()).unwrap();
        }
        assert_eq!(queue.push_proposal(update.clone()).err(), Some(ServerError::Overloaded));
        queue.push_proposal(Proposal::new(Command::OpenSession(Task::Seal), 0)).unwrap();

        assert_eq!(queue.pop_proposals(1).len(), 1);
        queue.push_proposal(update).unwrap();
        let oversized = queue.push_proposal(create_update(MAX_PROPOSAL_BYTES));
        assert!(matches!(oversized, Err(ServerError::InvalidRequest(_))));
    }
}
