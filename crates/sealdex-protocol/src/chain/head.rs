//! Hashes, and points of the chain.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A BLAKE3 hash or keyed hash. `==` takes variable time.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; blake3::OUT_LEN]);

impl From<blake3::Hash> for Digest {
    fn from(hash: blake3::Hash) -> Self {
        Self(hash.into())
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// Identifies the commands up to an index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChainHead {
    /// The number of commands.
    pub index: u64,
    /// The hash of the previous digest and of the last command's proposal.
    pub digest: Digest,
}
