//! The proposals that wait for the leader's next round, bounded in bytes.

use std::collections::VecDeque;

use parking_lot::Mutex;
use sealdex_protocol::chain::HashedProposal;
use sealdex_protocol::command::Command;
use sealdex_protocol::limits::MAX_FRAME_BYTES;
use sealdex_protocol::message::ServerError;
use tokio::sync::{Notify, oneshot};

const MAX_PROPOSAL_BYTES: usize = 32 << 20;
/// Updates are refused above this. Other commands have as much again, so that overload cannot
/// block the seal or the membership change that ends it.
const MAX_QUEUED_UPDATE_BYTES: usize = 16 << 20;
/// What a small proposal counts toward the queue's limit.
const MIN_PROPOSAL_BYTES: usize = 512;

#[derive(Default)]
pub(super) struct ProposalQueue {
    state: Mutex<QueueState>,
    pub has_proposals: Notify,
}

#[derive(Default)]
struct QueueState {
    proposals: VecDeque<QueuedProposal>,
    bytes: usize,
}

pub(super) struct QueuedProposal {
    pub proposal: HashedProposal,
    bytes: usize,
    pub reply: oneshot::Sender<Result<u64, ServerError>>,
}

impl ProposalQueue {
    pub fn push_proposal(
        &self,
        proposal: HashedProposal,
    ) -> Result<oneshot::Receiver<Result<u64, ServerError>>, ServerError> {
        let bytes = proposal.count_bytes().max(MIN_PROPOSAL_BYTES);
        let max_bytes = match *proposal.command {
            // It holds a whole state, and must fit in a frame with the other entries of its message.
            Command::Restore { .. } => MAX_FRAME_BYTES - 2 * MAX_PROPOSAL_BYTES,
            _ => MAX_PROPOSAL_BYTES,
        };
        if bytes > max_bytes {
            let reason = format!("the proposal has {bytes} bytes; the limit is {max_bytes}");
            return Err(ServerError::InvalidRequest { reason });
        }
        let limit = match *proposal.command {
            Command::Update(_) | Command::ReserveUpdate(_) => MAX_QUEUED_UPDATE_BYTES,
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

    /// Returns the number and the bytes of the proposals.
    pub fn get_size(&self) -> (usize, usize) {
        let state = self.state.lock();
        (state.proposals.len(), state.bytes)
    }

    /// Removes proposals until they have `max_bytes` or the queue is empty.
    pub fn pop_proposals(&self, max_bytes: usize) -> Vec<QueuedProposal> {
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

#[cfg(test)]
mod tests {
    use sealdex_protocol::catalog::Envelope;
    use sealdex_protocol::command::{Task, Update};
    use sealdex_protocol::proposal::Proposal;

    use super::*;

    fn create_update(length: usize) -> HashedProposal {
        let records = Envelope { ciphertext: vec![0; length].into(), objects: Vec::new() };
        let update = Update { records, record_bytes: 0, uploads: Vec::new(), read_index: None };
        Proposal::new(Command::Update(update), 0).into()
    }

    #[test]
    fn full_queue_refuses_updates_but_accepts_a_seal() {
        let queue = ProposalQueue::default();
        let update = create_update(MAX_QUEUED_UPDATE_BYTES / 4);
        for _ in 0..4 {
            queue.push_proposal(update.clone()).unwrap();
        }
        assert_eq!(queue.push_proposal(update.clone()).err(), Some(ServerError::Overloaded));
        queue.push_proposal(Proposal::new(Command::OpenSession(Task::Seal), 0).into()).unwrap();

        assert_eq!(queue.pop_proposals(1).len(), 1);
        queue.push_proposal(update).unwrap();
        let oversized = queue.push_proposal(create_update(MAX_PROPOSAL_BYTES));
        assert!(matches!(oversized, Err(ServerError::InvalidRequest { .. })));
    }
}
