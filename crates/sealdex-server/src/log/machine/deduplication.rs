//! Remembers recent proposals, so that a retry is not applied twice.

use std::collections::VecDeque;

use foldhash::HashMap;
use sealdex_protocol::command::Rejection;
use sealdex_protocol::ids::RequestId;
use sealdex_protocol::limits::DEDUPLICATION_WINDOW;
use sealdex_protocol::proposal::Proposal;

/// The request IDs and fingerprints of the last accepted commands, oldest first.
pub(super) type Requests = VecDeque<(RequestId, u64)>;

#[derive(Default)]
pub(super) struct DeduplicationWindow {
    requests: Requests,
    indexes: HashMap<RequestId, u64>,
    /// The index of the last command that has left the window.
    evicted_index: u64,
}

impl DeduplicationWindow {
    /// Restores a window whose last request has `last_index`.
    pub fn new(requests: Requests, last_index: u64) -> Self {
        let evicted_index = last_index - requests.len() as u64;
        let indexes = requests.iter().map(|&(id, _)| id).zip(evicted_index + 1..).collect();
        Self { requests, indexes, evicted_index }
    }

    pub fn get_requests(&self) -> &Requests {
        &self.requests
    }

    /// Returns the index at which `proposal` was applied, or `None` if it certainly was not.
    pub fn find_index(&self, proposal: &Proposal) -> Result<Option<u64>, Rejection> {
        let Some(&index) = self.indexes.get(&proposal.request_id) else {
            let may_be_evicted = proposal.first_index < self.evicted_index;
            return if may_be_evicted { Err(Rejection::Expired) } else { Ok(None) };
        };
        let (_, fingerprint) = self.requests[(index - self.evicted_index - 1) as usize];
        if fingerprint != proposal.fingerprint {
            return Err(Rejection::RequestIdReused);
        }
        Ok(Some(index))
    }

    /// Records `proposal` at the next index.
    pub fn record_proposal(&mut self, proposal: &Proposal) {
        if self.requests.len() as u64 == DEDUPLICATION_WINDOW
            && let Some((oldest, _)) = self.requests.pop_front()
        {
            self.indexes.remove(&oldest);
            self.evicted_index += 1;
        }
        self.requests.push_back((proposal.request_id, proposal.fingerprint));
        self.indexes.insert(proposal.request_id, self.evicted_index + self.requests.len() as u64);
    }
}

#[cfg(test)]
mod tests {
    use sealdex_protocol::command::{Command, Task};

    use super::*;

    fn create_proposal(first_index: u64) -> Proposal {
        let request_id = RequestId(u128::from(first_index).to_le_bytes());
        let command = Command::OpenSession(Task::Upload);
        Proposal::with_request_id(command, first_index, request_id, first_index)
    }

    #[test]
    fn late_retry_returns_its_first_index_until_it_expires() {
        let mut window = DeduplicationWindow::default();
        (0..DEDUPLICATION_WINDOW).for_each(|index| window.record_proposal(&create_proposal(index)));
        assert_eq!(window.find_index(&create_proposal(0)), Ok(Some(1)));

        window.record_proposal(&create_proposal(DEDUPLICATION_WINDOW));
        let restored = DeduplicationWindow::new(window.requests.clone(), DEDUPLICATION_WINDOW + 1);
        for window in [window, restored] {
            assert_eq!(window.find_index(&create_proposal(0)), Err(Rejection::Expired));
            assert_eq!(window.find_index(&create_proposal(1)), Ok(Some(2)));
            let unseen = Proposal { first_index: 1, ..create_proposal(u64::MAX) };
            assert_eq!(window.find_index(&unseen), Ok(None));
            let reused = Proposal { fingerprint: 0, ..create_proposal(1) };
            assert_eq!(window.find_index(&reused), Err(Rejection::RequestIdReused));
        }
    }
}
