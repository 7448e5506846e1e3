//! Remembers recent proposals, so that neither a retry nor a replay applies twice.

use std::collections::VecDeque;
use std::sync::OnceLock;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::command::Rejection;
use crate::ids::RequestId;
use crate::proposal::{Origin, Proposal};

/// A request ID, and whether it is a gateway's. A server's command cannot pass for a gateway's by
/// reusing its ID.
type RequestKey = (RequestId, bool);

/// A gateway's command in a [`DeduplicationWindow`].
#[derive(Clone, Copy, Debug)]
pub struct AppliedRequest {
    pub id: RequestId,
    pub fingerprint: u64,
    pub index: u64,
}

/// The requests of the last [`DEDUPLICATION_WINDOW`](crate::limits::DEDUPLICATION_WINDOW) commands.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct DeduplicationWindow {
    /// The keys and fingerprints of the last accepted commands, oldest first.
    requests: VecDeque<(RequestKey, u64)>,
    /// The index of the last command that has left the window.
    evicted_index: u64,
    /// Built by the first lookup. A copy for a checkpoint or a snapshot never needs it.
    #[serde(skip)]
    indexes: OnceLock<HashMap<RequestKey, u64>>,
}

impl Clone for DeduplicationWindow {
    fn clone(&self) -> Self {
        Self { requests: self.requests.clone(), indexes: OnceLock::new(), ..*self }
    }
}

impl DeduplicationWindow {
    /// Converts the requests of log format 5, the last of which has `last_index`.
    pub fn from_format5(requests: Vec<(RequestId, u64)>, last_index: u64) -> Self {
        Self {
            evicted_index: last_index - requests.len() as u64,
            requests: requests
                .into_iter()
                .map(|(id, fingerprint)| ((id, true), fingerprint))
                .collect(),
            indexes: OnceLock::new(),
        }
    }

    /// Returns the index at which `proposal` was applied, or `None` if it certainly was not.
    pub fn find_index(&self, proposal: &Proposal) -> Result<Option<u64>, Rejection> {
        self.find_key(get_key(proposal), proposal)
    }

    /// Like [`Self::find_index`], as if `proposal` had `key`.
    pub fn find_key(&self, key: RequestKey, proposal: &Proposal) -> Result<Option<u64>, Rejection> {
        match self.look_up_key(key, proposal.first_index)? {
            Some(request) if request.fingerprint != proposal.fingerprint => {
                Err(Rejection::RequestIdReused)
            }
            request => Ok(request.map(|request| request.index)),
        }
    }

    /// Returns the gateway's command with `id`, or `None` if it did not apply after `first_index`.
    pub fn find_request(
        &self,
        id: RequestId,
        first_index: u64,
    ) -> Result<Option<AppliedRequest>, Rejection> {
        self.look_up_key((id, true), first_index)
    }

    /// Returns the index of the last command that has left the window.
    pub fn get_evicted_index(&self) -> u64 {
        self.evicted_index
    }

    /// Returns the gateways' commands that follow `index`, oldest first. Fails with
    /// [`Rejection::Expired`] if some have left the window.
    pub fn list_requests_after(&self, index: u64) -> Result<Vec<AppliedRequest>, Rejection> {
        let offset = index.checked_sub(self.evicted_index).ok_or(Rejection::Expired)?;
        let offset = offset.min(self.requests.len() as u64);
        let requests =
            self.requests.range(offset as usize..).zip(self.evicted_index + offset + 1..);
        let select_request = |(&((id, is_gateway), fingerprint), index): (&(RequestKey, _), _)| {
            is_gateway.then_some(AppliedRequest { id, fingerprint, index })
        };
        Ok(requests.filter_map(select_request).collect())
    }

    fn look_up_key(
        &self,
        key: RequestKey,
        first_index: u64,
    ) -> Result<Option<AppliedRequest>, Rejection> {
        let indexes = self.indexes.get_or_init(|| {
            self.requests.iter().map(|&(key, _)| key).zip(self.evicted_index + 1..).collect()
        });
        let Some(&index) = indexes.get(&key) else {
            let may_be_evicted = first_index < self.evicted_index;
            return if may_be_evicted { Err(Rejection::Expired) } else { Ok(None) };
        };
        let (_, fingerprint) = self.requests[(index - self.evicted_index - 1) as usize];
        Ok(Some(AppliedRequest { id: key.0, fingerprint, index }))
    }

    /// Records `proposal` at the next index, and keeps the last `window_length` requests.
    pub fn record_proposal(&mut self, proposal: &Proposal, window_length: u64) {
        let key = get_key(proposal);
        let evicted_count = (self.requests.len() + 1).saturating_sub(window_length as usize);
        for (evicted, _) in self.requests.drain(..evicted_count) {
            if let Some(indexes) = self.indexes.get_mut() {
                indexes.remove(&evicted);
            }
        }
        self.evicted_index += evicted_count as u64;
        self.requests.push_back((key, proposal.fingerprint));
        if let Some(indexes) = self.indexes.get_mut() {
            indexes.insert(key, self.evicted_index + self.requests.len() as u64);
        }
    }
}

fn get_key(proposal: &Proposal) -> RequestKey {
    (proposal.request_id, proposal.origin != Origin::Unauthenticated)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;
    use crate::command::{Command, Task};
    use crate::limits::DEDUPLICATION_WINDOW;

    fn create_proposal(first_index: u64) -> Proposal {
        let request_id = RequestId(u128::from(first_index).to_le_bytes());
        let command = Command::OpenSession(Task::Upload);
        Proposal::with_request_id(command, first_index, request_id, first_index)
    }

    #[test]
    fn late_retry_returns_its_first_index_until_it_expires() {
        let mut window = DeduplicationWindow::default();
        assert_eq!(window.find_index(&create_proposal(0)), Ok(None));
        (0..DEDUPLICATION_WINDOW).for_each(|index| {
            window.record_proposal(&create_proposal(index), DEDUPLICATION_WINDOW)
        });
        assert_eq!(window.find_index(&create_proposal(0)), Ok(Some(1)));

        window.record_proposal(&create_proposal(DEDUPLICATION_WINDOW), DEDUPLICATION_WINDOW);
        let restored = codec::decode(&codec::encode(&window)).unwrap();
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
