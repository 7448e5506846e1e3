//! Creates and checks the authenticators of gateways' commands.

use sealdex_protocol::chain::{ChainHead, Digest, HashedProposal, LogState};
use sealdex_protocol::command::Checkpoint;
use sealdex_protocol::proposal::{Authenticator, Origin, Proposal};
use sealdex_scheme::keys::{Keys, Purpose, SecretKey};

use crate::proposal::{FencedProposal, Maintenance};

#[derive(Clone)]
pub struct LogKey {
    key: SecretKey,
    /// Identifies the master key. Servers see it.
    pub id: Digest,
    /// See [`Authenticator::author`].
    pub author: u64,
}

impl LogKey {
    pub fn new(keys: &Keys, author: u64) -> Self {
        let id = Digest(*keys.derive_key(Purpose::KeyId, &[]).as_bytes());
        Self { key: keys.derive_key(Purpose::Command, &[]), id, author }
    }

    /// Makes `proposal` valid in the chains that contain `seen`.
    #[doc(hidden)]
    pub fn authenticate_proposal(
        &self,
        proposal: &FencedProposal,
        seen: ChainHead,
    ) -> HashedProposal {
        let authenticator = Authenticator { author: self.author, seen, tag: Digest::default() };
        let origin = Origin::Gateway(authenticator);
        let mut hashed =
            HashedProposal::new(Proposal { origin, ..proposal.get_proposal().clone() });
        hashed.set_tag(self.compute_tag(&hashed).into());
        hashed
    }

    /// Whether a gateway has created the proposal, or it is one that servers may create.
    pub(crate) fn is_authentic(&self, hashed: &HashedProposal) -> bool {
        let proposal = hashed.get_proposal();
        match proposal.origin {
            // `blake3::Hash` compares in constant time.
            Origin::Gateway(authenticator) => self.compute_tag(hashed) == authenticator.tag.0,
            Origin::Unauthenticated | Origin::Format5 => proposal.needs_no_authenticator(),
        }
    }

    /// Returns the checkpoint of `state`. Blocks.
    pub(crate) fn compute_checkpoint(&self, state: &LogState) -> FencedProposal {
        let checkpoint = Checkpoint {
            index: state.index,
            state_hash: state.compute_hash(),
            key_id: self.id,
            is_adoption: state.get_checkpoint().is_none(),
        };
        FencedProposal::from_maintenance(Maintenance::Checkpoint(checkpoint), state.index)
    }

    /// Like [`Self::compute_checkpoint`], and authenticates it for `state`.
    #[doc(hidden)]
    pub fn create_checkpoint(&self, state: &LogState) -> HashedProposal {
        let checkpoint = self.compute_checkpoint(state);
        self.authenticate_proposal(&checkpoint.select_version(state), state.get_head())
    }

    fn compute_tag(&self, hashed: &HashedProposal) -> blake3::Hash {
        blake3::keyed_hash(self.key.as_bytes(), &hashed.get_hash().0)
    }
}
