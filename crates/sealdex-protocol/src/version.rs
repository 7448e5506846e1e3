//! The version of the messages, commands and stored formats that a cluster uses.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// Names a set of messages, commands and stored formats. A released version never changes.
///
/// Two processes negotiate the highest version that both support. The replicated state records the
/// *cluster version*, and a process writes nothing that is newer than that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u32);

impl Version {
    /// Stands for every release whose state and commands record no version.
    pub const V9: Self = Self(9);
    /// The first version that processes negotiate. No process of [`Self::V9`] can connect to one
    /// that supports it, so the first command of a later version raises the cluster version to its own.
    pub const V10: Self = Self(10);
    /// The first version that a running cluster reaches by `sealdex upgrade finalize`.
    pub const V11: Self = Self(11);

    /// The versions with which this release can communicate. It reads stored data of all earlier ones.
    pub const SUPPORTED: RangeInclusive<Self> = Self::V10..=Self::V11;

    /// Whether the version is later than any that this release supports.
    pub fn is_unknown(self) -> bool {
        self > *Self::SUPPORTED.end()
    }
}

/// What one process runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    /// The version number of its executable.
    pub name: String,
    /// The end of its [`Version::SUPPORTED`].
    pub latest_version: Version,
}

/// The release of this process.
impl Default for Release {
    fn default() -> Self {
        Self { name: env!("CARGO_PKG_VERSION").into(), latest_version: *Version::SUPPORTED.end() }
    }
}

/// All founders must start with the same state, whichever release has formatted their directories.
impl Default for Version {
    fn default() -> Self {
        Self::V9
    }
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
