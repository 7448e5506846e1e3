//! The plaintext of an update in the log, and the document versions that a sequence of them leaves.

use foldhash::HashMap;
use sealdex_protocol::RunId;
use sealdex_scheme::keys::{DocumentHash, LookupKeys};
use serde::{Deserialize, Serialize};

use super::row_table::{Row, RowVersion, hash_row_key};
use crate::record::{Record, VersionId};
use crate::restriction::{LabelTest, WallDigest};

/// The operations of one batch.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LoggedUpdate {
    /// Empty once a reader has refused the update.
    pub operations: Vec<LoggedOperation>,
    /// The catalog version at which the writer looked for earlier versions, or 0 if it could not.
    pub resolved_version: u64,
    /// The index at which the writer read the documents. See [`super::refusals`].
    pub guard: Option<(u64, LoggedRule)>,
}

/// The rule of the API key that logged an update. Only 0.1.0 wrote one that is not empty.
#[derive(Clone, Default, Serialize, Deserialize)]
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
    pub precondition: Precondition,
    /// Whether it is a put of an import in batches. Like a bulk import, that overrides no job's line.
    pub is_imported: bool,
    /// Set for the write of a row. To documents it is the delete of a hash that none of them has, so
    /// guards cover it like any other write.
    pub row: Option<Box<Row>>,
}

/// Which stored versions an operation would have replaced, apart from holds.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Precondition {
    /// Any.
    #[default]
    None,
    /// The one that it read. All zeros if it read none.
    Version(VersionId),
    /// Those that this put takes out of no wall.
    Walls(WallDigest),
    /// Those that pass this test. It needs cluster version 11.
    Labels(LabelTest),
}

impl Precondition {
    /// Whether it depends on the version that the operation read.
    pub fn is_version(self) -> bool {
        matches!(self, Self::Version(_) | Self::Labels(_))
    }
}

#[derive(Serialize, Deserialize)]
struct EncodedOperation([u8; 16], (RunId, [u8; 4]), EncodedChange);

/// The first two variants encode like the `Option<Record>` of earlier releases.
#[derive(Serialize, Deserialize)]
enum EncodedChange {
    Delete,
    Put(Record),
    DeleteVersion(VersionId),
    PutRow(Box<Row>),
    ReplaceVersion(Record, VersionId),
    Import(Record),
    PutWithinWalls(Record, WallDigest),
    DeleteLabeled(LabelTest),
    ReplaceLabeled(Record, LabelTest),
}

impl From<EncodedOperation> for LoggedOperation {
    fn from(EncodedOperation(hash, superseded, change): EncodedOperation) -> Self {
        let is_imported = matches!(change, EncodedChange::Import(_));
        let (record, precondition, row) = match change {
            EncodedChange::Delete => (None, Precondition::None, None),
            EncodedChange::Put(record) | EncodedChange::Import(record) => {
                (Some(record), Precondition::None, None)
            }
            EncodedChange::ReplaceVersion(record, version) => {
                (Some(record), Precondition::Version(version), None)
            }
            EncodedChange::PutWithinWalls(record, walls) => {
                (Some(record), Precondition::Walls(walls), None)
            }
            EncodedChange::DeleteVersion(version) => (None, Precondition::Version(version), None),
            EncodedChange::DeleteLabeled(test) => (None, Precondition::Labels(test), None),
            EncodedChange::ReplaceLabeled(record, test) => {
                (Some(record), Precondition::Labels(test), None)
            }
            EncodedChange::PutRow(row) => (None, Precondition::None, Some(row)),
        };
        Self { hash, superseded, record, precondition, is_imported, row }
    }
}

impl From<LoggedOperation> for EncodedOperation {
    fn from(operation: LoggedOperation) -> Self {
        let change = match (operation.record, operation.row, operation.precondition) {
            (Some(record), ..) if operation.is_imported => EncodedChange::Import(record),
            (Some(record), _, Precondition::Version(version)) => {
                EncodedChange::ReplaceVersion(record, version)
            }
            (Some(record), _, Precondition::Walls(walls)) => {
                EncodedChange::PutWithinWalls(record, walls)
            }
            (Some(record), _, Precondition::Labels(test)) => {
                EncodedChange::ReplaceLabeled(record, test)
            }
            (Some(record), _, Precondition::None) => EncodedChange::Put(record),
            (None, Some(row), _) => EncodedChange::PutRow(row),
            (None, None, Precondition::Version(version)) => EncodedChange::DeleteVersion(version),
            (None, None, Precondition::Labels(test)) => EncodedChange::DeleteLabeled(test),
            (None, None, _) => EncodedChange::Delete,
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
            precondition: Precondition::None,
            is_imported: false,
            row: None,
        }
    }

    pub fn from_row(keys: &LookupKeys, row: Row) -> Self {
        let hash = hash_row_key(keys, &row.key);
        Self { row: Some(row.into()), ..Self::new(hash, None) }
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

/// Returns the rows that `updates` write, in their order.
pub(crate) fn list_rows(updates: &[(u64, LoggedUpdate)]) -> Vec<RowVersion> {
    let rows = updates.iter().flat_map(|(index, update)| {
        update.operations.iter().flat_map(|next| &next.row).map(|row| (*index, Row::clone(row)))
    });
    rows.collect()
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
