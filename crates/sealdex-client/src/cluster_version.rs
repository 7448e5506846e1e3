//! Keeps every write within the cluster version, so that the previous release can serve beside this
//! one, and replace it again, until `sealdex upgrade finalize`.
//!
//! The log checks the commands. It cannot check what they encrypt, so this module checks each
//! record of an update or a run, and the writer of any other new format asks
//! [`Client::has_cluster_version`] first. The version never decreases, so the answer `true` stays valid.

use sealdex_protocol::version::Version;

use crate::cluster::Cluster;
use crate::record::Record;
use crate::{Client, Error, Result};

/// The analyzer of cluster version 10.
const VERSION_10_ANALYZER: u8 = 5;

/// Returns the first cluster version whose processes all know `analyzer_version`.
pub(crate) fn get_analyzer_min_version(analyzer_version: u8) -> Version {
    if analyzer_version > VERSION_10_ANALYZER { Version::V11 } else { Version::V10 }
}

impl Cluster {
    /// Whether every process, now and later, supports `version`.
    pub fn has_version(&self, version: Version) -> bool {
        version <= *Version::SUPPORTED.start() || self.read_state(|state| state.version >= version)
    }

    /// Refuses `operation` unless the cluster has `version`.
    pub fn require_version(&self, version: Version, operation: &str) -> Result<()> {
        if self.has_version(version) {
            return Ok(());
        }
        let reason = format!(
            "needs cluster version {version}: upgrade every process, and run `sealdex upgrade finalize`"
        );
        Err(Error::from_input(operation, reason))
    }

    /// Fails if a process that may be running would misread one of `records`, or rewrite it wrongly.
    pub fn check_record_versions<'a>(
        &self,
        records: impl Iterator<Item = &'a Record>,
    ) -> Result<()> {
        if self.has_version(*Version::SUPPORTED.end()) {
            return Ok(());
        }
        let required = records.map(Record::get_min_version).max().unwrap_or_default();
        self.require_version(required, "storing this document")
    }
}

impl Client {
    /// Whether every process, now and later, supports `version`. It sends no message, so it can
    /// answer `false` for a moment after `finalize`.
    pub fn has_cluster_version(&self, version: Version) -> bool {
        self.0.cluster.has_version(version)
    }

    /// Refuses `operation` unless [`Self::has_cluster_version`], and says how to go on.
    pub fn require_cluster_version(&self, version: Version, operation: &str) -> Result<()> {
        self.0.cluster.require_version(version, operation)
    }
}
