//! One link of the chain.

use super::head::{ChainHead, Digest};
use crate::codec;
use crate::proposal::{Origin, Proposal};

/// A proposal with its hash, which both the chain and the authenticator use.
#[derive(Clone, Debug)]
pub struct HashedProposal {
    proposal: Proposal,
    hash: Digest,
    byte_count: usize,
}

impl HashedProposal {
    /// Hashes every field of `proposal` except the tag of its authenticator.
    pub fn new(mut proposal: Proposal) -> Self {
        let origin = proposal.origin;
        if let Origin::Gateway(authenticator) = &mut proposal.origin {
            authenticator.tag = Digest::default();
        }
        let bytes = codec::encode(&proposal);
        proposal.origin = origin;
        Self { proposal, hash: blake3::hash(&bytes).into(), byte_count: bytes.len() }
    }

    /// Returns the proposal.
    pub fn get_proposal(&self) -> &Proposal {
        &self.proposal
    }

    /// Returns the hash that the authenticator's tag covers.
    pub fn get_hash(&self) -> Digest {
        self.hash
    }

    /// Returns the length of the proposal's encoding.
    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }

    /// Returns the head of the chain that has this proposal after `previous`.
    pub fn extend_chain(&self, previous: ChainHead) -> ChainHead {
        let tag = self.proposal.get_authenticator().map(|authenticator| authenticator.tag);
        let link = [previous.digest.0, self.hash.0, tag.unwrap_or_default().0];
        let digest = blake3::hash(link.as_flattened()).into();
        ChainHead { index: previous.index.saturating_add(1), digest }
    }
}
