//! The cluster state together with its chain.

use std::collections::VecDeque;
use std::io::BufWriter;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use super::authors::Authors;
use super::deduplication::DeduplicationWindow;
use super::head::{ChainHead, Digest};
use super::link::HashedProposal;
use crate::catalog::FileId;
use crate::command::{Checkpoint, Command, Rejection};
use crate::ids::RequestId;
use crate::limits::DIGEST_WINDOW;
use crate::proposal::{Origin, Proposal};
use crate::state::ClusterState;

/// Everything that decides whether the next proposal is accepted. A checkpoint covers all of it,
/// so its encoding is the same on every server and gateway.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogState {
    cluster: ClusterState,
    /// The digest of the head. It is zero until the first command of log format 6.
    digest: Digest,
    /// The digests of the preceding indexes, latest first.
    earlier_digests: VecDeque<Digest>,
    requests: DeduplicationWindow,
    authors: Authors,
    checkpoint: Option<Checkpoint>,
    bytes_since_checkpoint: u64,
    /// The digest after the first checkpoint.
    adoption: Option<Digest>,
}

/// A whole state as servers store and send it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CheckpointedLog {
    /// The state at the index of the last checkpoint.
    pub base: LogState,
    /// The later commands. One of them is that checkpoint, unless the log has none yet.
    pub proposals: Vec<HashedProposal>,
}

impl CheckpointedLog {
    /// Returns the state after `proposals`, without checking any authenticator.
    pub fn replay_unverified(self) -> Result<LogState, Rejection> {
        let mut state = self.base;
        for proposal in self.proposals {
            state.append_proposal(&proposal)?;
        }
        Ok(state)
    }
}

impl From<ClusterState> for LogState {
    fn from(cluster: ClusterState) -> Self {
        Self::from_format5(cluster, Vec::new())
    }
}

impl Deref for LogState {
    type Target = ClusterState;

    fn deref(&self) -> &ClusterState {
        &self.cluster
    }
}

impl LogState {
    /// Starts the chain at `cluster`, whose last commands had these request IDs and fingerprints.
    pub fn from_format5(cluster: ClusterState, requests: Vec<(RequestId, u64)>) -> Self {
        let requests = DeduplicationWindow::from_format5(requests, cluster.index);
        Self { cluster, requests, ..Self::default() }
    }

    /// Returns the end of the chain.
    pub fn get_head(&self) -> ChainHead {
        ChainHead { index: self.index, digest: self.digest }
    }

    /// Returns the digest at `index`, unless it is in the future or older than [`DIGEST_WINDOW`].
    pub fn get_digest(&self, index: u64) -> Option<Digest> {
        match self.index.checked_sub(index)? {
            0 => Some(self.digest),
            age => self.earlier_digests.get(usize::try_from(age - 1).ok()?).copied(),
        }
    }

    /// Whether `head` is one of the last [`DIGEST_WINDOW`] points of the chain.
    pub fn contains_head(&self, head: ChainHead) -> bool {
        self.get_digest(head.index) == Some(head.digest)
    }

    /// Whether the chain certainly lacks `head`: it is shorter, or has another digest there.
    pub fn lacks_head(&self, head: ChainHead) -> bool {
        self.index < head.index
            || self.get_digest(head.index).is_some_and(|digest| digest != head.digest)
    }

    /// Whether the chain certainly lacks the command of `author` that led to `head`, however old.
    pub fn lacks_command(&self, author: u64, head: ChainHead) -> bool {
        self.authors.lacks_command(author, head)
    }

    /// Returns the last checkpoint. There is none until a gateway has adopted the cluster.
    pub fn get_checkpoint(&self) -> Option<&Checkpoint> {
        self.checkpoint.as_ref()
    }

    /// Identifies the master key of the commands that follow. There is none before the adoption.
    pub fn get_key_id(&self) -> Option<Digest> {
        let rotated = self.get_key_rotation().map(|rotation| rotation.epoch.key_id);
        rotated.or(self.checkpoint.map(|checkpoint| checkpoint.key_id))
    }

    /// Identifies the adoption from which this state descends.
    pub fn get_adoption(&self) -> Option<Digest> {
        self.checkpoint.and(self.adoption)
    }

    /// Returns the size of the commands that follow the last [`Command::Checkpoint`].
    pub fn count_bytes_since_checkpoint(&self) -> u64 {
        self.bytes_since_checkpoint
    }

    /// Returns the index at which the request of `proposal` was applied, or `None` if it certainly
    /// was not.
    pub fn find_index(&self, proposal: &Proposal) -> Result<Option<u64>, Rejection> {
        self.requests.find_index(proposal)
    }

    /// Like [`Self::find_index`], as if `proposal` had an authenticator.
    pub fn find_gateway_index(&self, proposal: &Proposal) -> Result<Option<u64>, Rejection> {
        self.requests.find_key((proposal.request_id, true), proposal)
    }

    /// Returns the requests of the recent commands.
    pub fn get_requests(&self) -> &DeduplicationWindow {
        &self.requests
    }

    /// Returns the head after the last command of `author`.
    pub fn get_last_command(&self, author: u64) -> Option<ChainHead> {
        self.authors.get_last_command(author)
    }

    /// Applies a proposal that [`Self::find_index`] did not find, and returns the files that left
    /// the catalog. A rejected proposal changes nothing.
    pub fn append_proposal(&mut self, hashed: &HashedProposal) -> Result<Vec<FileId>, Rejection> {
        let proposal = hashed.get_proposal();
        let authenticator = proposal.get_authenticator();
        // An author that had not seen the last rotation has used the previous key.
        let min_index = self.get_key_rotation().map_or(0, |rotation| rotation.start_index);
        let is_known = |head: ChainHead| head.index >= min_index && self.contains_head(head);
        if authenticator.is_some_and(|authenticator| !is_known(authenticator.seen)) {
            return Err(Rejection::UnknownHead);
        }
        for id in proposal.iter_fences() {
            if self.requests.find_request(id, proposal.first_index)?.is_some() {
                return Err(Rejection::Superseded);
            }
        }
        let is_adoption = match (&*proposal.command, &self.checkpoint) {
            (Command::Checkpoint(next), None) if next.is_adoption => true,
            (Command::Checkpoint(next), Some(last))
                if !next.is_adoption
                    && Some(next.key_id) == self.get_key_id()
                    && next.index > last.index =>
            {
                false
            }
            (Command::Checkpoint(_), _) => return Err(Rejection::Conflict),
            _ => false,
        };
        if self.checkpoint.is_none() && authenticator.is_some() && !is_adoption {
            return Err(Rejection::UnknownHead);
        }
        let head = hashed.extend_chain(self.get_head());
        let removed = self.cluster.apply_proposal(proposal)?;
        self.requests.record_proposal(proposal, self.cluster.get_deduplication_window());
        if proposal.origin == Origin::Format5
            && self.checkpoint.is_none()
            && self.earlier_digests.is_empty()
        {
            // Another server may have this command in its snapshot, where it cannot be hashed.
            return Ok(removed);
        }
        self.earlier_digests.truncate(DIGEST_WINDOW - 1);
        self.earlier_digests.push_front(std::mem::replace(&mut self.digest, head.digest));
        if is_adoption {
            // No gateway has verified the adopted chain, so it must vouch for no command or head.
            self.earlier_digests.clear();
            self.authors = Authors::default();
            self.adoption = Some(head.digest);
        } else if let Some(authenticator) = authenticator {
            self.authors.record_command(authenticator, head);
        }
        self.bytes_since_checkpoint += hashed.count_bytes() as u64;
        if let Command::Checkpoint(checkpoint) = &*proposal.command {
            self.checkpoint = Some(*checkpoint);
            self.bytes_since_checkpoint = 0;
        }
        Ok(removed)
    }

    /// Hashes the whole state. Blocks for a time that is linear in its size.
    pub fn compute_hash(&self) -> Digest {
        let writer = BufWriter::with_capacity(64 << 10, blake3::Hasher::new());
        let writer = postcard::to_io(self, writer).expect("a hasher accepts every write");
        writer.into_inner().expect("a hasher accepts every write").finalize().into()
    }
}
