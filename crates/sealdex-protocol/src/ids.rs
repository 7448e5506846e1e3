//! Identifiers.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_random_id {
    ($(#[$documentation:meta] $name:ident),*) => {$(
        #[$documentation]
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub [u8; 16]);

        impl $name {
            /// Generates a random identifier.
            pub fn generate() -> Self {
                // The system generator stays unique when a virtual machine is cloned or resumed.
                let mut generator = rand::TryRngCore::unwrap_err(rand::rngs::OsRng);
                // `random` would make a system call for each byte.
                let mut bytes = [0; 16];
                rand::RngCore::fill_bytes(&mut generator, &mut bytes);
                Self(bytes)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    )*};
}

define_random_id! {
    /// Identifies a cluster.
    ClusterId,
    /// Identifies one build attempt of a segment.
    SegmentId,
    /// Identifies an object.
    ObjectId,
    /// Identifies a run.
    RunId,
    /// Identifies a proposal across its retries.
    RequestId,
    /// Identifies a certificate by the hash of its public key.
    KeyFingerprint
}

/// Identifies a session by the index of the command that opened it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub u64);

/// Identifies an entry of the Raft log, which holds any number of commands. A log contains a
/// committed entry exactly if the ID of its last entry is not lower.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct EntryId {
    /// The term of the leader that appended the entry.
    pub term: u64,
    /// The number of entries before it.
    pub index: u64,
}

impl fmt::Display for EntryId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "entry {} of term {}", self.index, self.term)
    }
}

/// Identifies a server together with the history of its disk.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ServerId {
    /// The number in the server's certificate.
    pub number: u16,
    /// Changes when the server rejoins with an empty, old or corrupt disk.
    pub incarnation: u32,
}

impl fmt::Display for ServerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.number, self.incarnation)
    }
}

/// The identity in a peer's certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A holder of the master key.
    Gateway,
    /// The server with this number.
    Server(u16),
}

/// Where a server listens.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ServerAddress {
    /// The number in the server's certificate.
    pub number: u16,
    /// `host:port`.
    pub address: String,
}

/// The document hashes whose first `depth` bits equal `prefix`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shard {
    /// At most 31.
    pub depth: u8,
    /// Less than `2^depth`.
    pub prefix: u32,
}

impl Shard {
    /// The shard of all documents.
    pub const ROOT: Self = Self { depth: 0, prefix: 0 };

    /// Returns the shard at `depth` that contains `hash`.
    pub fn from_hash(hash: u128, depth: u8) -> Self {
        Self { depth, prefix: hash.unbounded_shr(128 - u32::from(depth)) as u32 }
    }

    /// Whether `hash` is in this shard.
    pub fn contains_hash(self, hash: u128) -> bool {
        Self::from_hash(hash, self.depth) == self
    }

    /// Whether every hash of `other` is in this shard.
    pub fn contains_shard(self, other: Self) -> bool {
        self.depth <= other.depth && other.prefix >> (other.depth - self.depth) == self.prefix
    }
}
