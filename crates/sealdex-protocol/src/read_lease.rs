//! What a client tells each server about the catalogs that it still reads.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::SessionId;

/// A server forgets a lease that was not renewed for this long. It also assumes for this long that a
/// file which has left the catalog has a reader whose lease it has not received.
pub const READ_LEASE_TIMEOUT: Duration = Duration::from_secs(15);
/// The most entries of [`ReadLease::replaced`].
pub const MAX_LEASED_CATALOGS: usize = 1024;

/// A catalog, and a log index at which the state had it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeasedCatalog {
    /// The catalog's version.
    pub version: u64,
    /// The log index.
    pub index: u64,
}

/// The catalogs whose files one client may read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadLease {
    /// The earlier catalogs that a reader still references.
    pub replaced: Vec<LeasedCatalog>,
    /// The catalog of the client's replica. The lease also covers every later one.
    pub latest: LeasedCatalog,
}

impl ReadLease {
    /// Whether a covered catalog may list a file that was stored under `session`, and that the state
    /// at `unlisted_index` no longer listed.
    pub fn covers_file(&self, session: SessionId, unlisted_index: u64) -> bool {
        self.latest.index < unlisted_index
            || self
                .replaced
                .iter()
                .any(|leased| (session.0..unlisted_index).contains(&leased.index))
    }

    /// Iterates over the ranges of the covered catalog versions.
    pub fn iter_versions(&self) -> impl Iterator<Item = Range<u64>> {
        let replaced = self.replaced.iter().map(|leased| leased.version);
        let ranges = replaced.map(|version| version..version.saturating_add(1));
        ranges.chain(std::iter::once(self.latest.version..u64::MAX))
    }
}
