//! The plaintext of an update in the log, and the document versions that a sequence of them leaves.

use foldhash::HashMap;
use sealdex_protocol::RunId;
use sealdex_scheme::keys::DocumentHash;
use serde::{Deserialize, Serialize};

use crate::record::{Record, VersionId};

/// The operations of one batch.
#[derive(Serialize, Deserialize)]
pub(crate) struct LoggedUpdate {
    /// Empty once a reader has refused the update.
    pub operations: Vec<LoggedOperation>,
    /// The catalog version at which the writer looked for earlier versions, or 0 if it could not.
    pub resolved_version: u64,
    /// The index at which the writer read the documents. See [`super::refusals`].
    pub guard: Option<(u64, LoggedRule)>,
}

/// The rule of the API key that logged an update. Only 0.1.0 wrote one that is not empty.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LoggedRule {
    pub require: Vec<String>,
    pub deny: Vec<String>,
}

impl LoggedRule {
    /// Whether the update applies although another one wrote `record` after its guard.
    ///
    /// 0.1.0 has acknowledged or refused the update by comparing the keywords with the logged terms
    /// literally, so no later meaning of a rule or of a record may enter here.
    pub fn tolerates_write(&self, record: Option<&Record>) -> bool {
        let is_allowed = |record: &Record| {
            let has_term = |keyword: &String| {
                record.get_header().iter_keywords().any(|term| term == keyword.as_bytes())
            };
            self.require.iter().all(has_term) && !self.deny.iter().any(has_term)
        };
        !(self.require.is_empty() && self.deny.is_empty()) && record.is_none_or(is_allowed)
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "EncodedOperation", into = "EncodedOperation")]
pub(crate) struct LoggedOperation {
    /// The document's hash. Like `superseded`, it has a fixed size when encoded.
    hash: [u8; 16],
    /// The run and ordinal of the live version at `resolved_version`; all zeros if there was none.
    /// With it, readers apply the update without a round trip.
    superseded: (RunId, [u8; 4]),
    /// `None` for a delete.
    pub record: Option<Record>,
    /// Set for a delete that depends on the stored version. All zeros if it read none.
    pub deleted_version: Option<VersionId>,
}

#[derive(Serialize, Deserialize)]
struct EncodedOperation([u8; 16], (RunId, [u8; 4]), EncodedChange);

/// The first two variants encode like the `Option<Record>` of earlier releases.
#[derive(Serialize, Deserialize)]
enum EncodedChange {
    Delete,
    Put(Record),
    DeleteVersion(VersionId),
}

impl From<EncodedOperation> for LoggedOperation {
    fn from(EncodedOperation(hash, superseded, change): EncodedOperation) -> Self {
        let (record, deleted_version) = match change {
            EncodedChange::Delete => (None, None),
            EncodedChange::Put(record) => (Some(record), None),
            EncodedChange::DeleteVersion(version) => (None, Some(version)),
        };
        Self { hash, superseded, record, deleted_version }
    }
}

impl From<LoggedOperation> for EncodedOperation {
    fn from(operation: LoggedOperation) -> Self {
        let change = match (operation.record, operation.deleted_version) {
            (Some(record), _) => EncodedChange::Put(record),
            (None, Some(version)) => EncodedChange::DeleteVersion(version),
            (None, None) => EncodedChange::Delete,
        };
        Self(operation.hash, operation.superseded, change)
    }
}

impl LoggedOperation {
    pub fn new(hash: DocumentHash, record: Option<Record>) -> Self {
        Self {
            hash: hash.0.to_le_bytes(),
            superseded: (RunId([0; 16]), [0; 4]),
            record,
            deleted_version: None,
        }
    }

    pub fn get_hash(&self) -> DocumentHash {
        DocumentHash(u128::from_le_bytes(self.hash))
    }

    pub fn get_superseded(&self) -> (RunId, u32) {
        (self.superseded.0, u32::from_le_bytes(self.superseded.1))
    }

    pub fn set_superseded(&mut self, run: RunId, ordinal: u32) {
        self.superseded = (run, ordinal.to_le_bytes());
    }
}

/// For each updated document, the index of its last update and its record unless it is deleted.
#[derive(Default)]
pub(crate) struct LatestVersions(pub HashMap<DocumentHash, (u64, Option<Record>)>);

impl LatestVersions {
    pub fn apply_update(&mut self, index: u64, update: &LoggedUpdate) {
        for operation in &update.operations {
            self.0.insert(operation.get_hash(), (index, operation.record.clone()));
        }
    }
}
