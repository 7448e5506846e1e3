//! One link of the chain.

use std::ops::Deref;

use serde::{Deserialize, Serialize, Serializer};

use super::head::{ChainHead, Digest};
use crate::proposal::{EncodedProposal, Proposal};

/// A proposal with the hash of its bytes, which both the chain and the authenticator use.
///
/// It is stored and sent as the bytes that its author encoded, so every release computes the same hash.
#[derive(Clone, Debug, Deserialize)]
#[serde(from = "EncodedProposal")]
pub struct HashedProposal {
    encoded: EncodedProposal,
    hash: Digest,
    byte_count: usize,
}

impl From<EncodedProposal> for HashedProposal {
    fn from(encoded: EncodedProposal) -> Self {
        let (hash, byte_count) = encoded.hash_bytes();
        Self { encoded, hash, byte_count }
    }
}

impl From<Proposal> for HashedProposal {
    fn from(proposal: Proposal) -> Self {
        Self::new(proposal)
    }
}

impl Serialize for HashedProposal {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.encoded.serialize(serializer)
    }
}

impl Deref for HashedProposal {
    type Target = Proposal;

    fn deref(&self) -> &Proposal {
        self.get_proposal()
    }
}

impl HashedProposal {
    /// Encodes `proposal`, and hashes every field except the tag of its authenticator.
    pub fn new(proposal: Proposal) -> Self {
        EncodedProposal::from(proposal).into()
    }

    /// Returns the proposal.
    pub fn get_proposal(&self) -> &Proposal {
        &self.encoded.proposal
    }

    /// Returns the hash that the authenticator's tag covers.
    pub fn get_hash(&self) -> Digest {
        self.hash
    }

    /// Replaces the tag of the authenticator, if there is one.
    pub fn set_tag(&mut self, tag: Digest) {
        self.encoded.set_tag(tag);
    }

    /// Returns the number of hashed bytes.
    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }

    /// Returns the head of the chain that has this proposal after `previous`.
    pub fn extend_chain(&self, previous: ChainHead) -> ChainHead {
        let tag = self.get_authenticator().map(|authenticator| authenticator.tag);
        let link = [previous.digest.0, self.hash.0, tag.unwrap_or_default().0];
        let digest = blake3::hash(link.as_flattened()).into();
        ChainHead { index: previous.index.saturating_add(1), digest }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{self, VERSION_MARKER};
    use crate::command::Command;
    use crate::ids::RequestId;
    use crate::version::Version;

    #[test]
    fn proposal_is_hashed_and_forwarded_as_it_was_received() {
        type Fields = ((RequestId, u64, u64, Version), Vec<u8>, Option<Digest>);
        let sent = HashedProposal::new(Proposal::new(Command::Noop, 0));
        let (prefix, body, tag): Fields = codec::decode(&codec::encode(&sent)).unwrap();
        assert_eq!(prefix.2, VERSION_MARKER);
        // The decoder ignores this byte, so a hash of the decoded fields would not cover it.
        let extended = codec::encode(&(prefix, [&body[..], &[7]].concat(), tag));
        let received: HashedProposal = codec::decode(&extended).unwrap();
        assert_eq!(codec::encode(received.get_proposal()), codec::encode(&sent));
        assert_ne!(received.get_hash(), sent.get_hash());
        assert_eq!(codec::encode(&received), extended);
    }
}
