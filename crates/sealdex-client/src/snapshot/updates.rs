//! The plaintext of an update in the log, and the document versions that a sequence of them leaves.

use foldhash::HashMap;
use sealdex_protocol::RunId;
use sealdex_scheme::keys::DocumentHash;
use serde::{Deserialize, Serialize};

use crate::Restriction;
use crate::record::Record;

/// The operations of one batch.
#[derive(Serialize, Deserialize)]
pub(crate) struct LoggedUpdate {
    /// Empty once a reader has refused the update.
    pub operations: Vec<LoggedOperation>,
    /// The catalog version at which the writer looked for earlier versions, or 0 if it could not.
    pub resolved_version: u64,
    /// The index at which the writer read the documents. See [`super::refusals`].
    pub guard: Option<(u64, Restriction)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LoggedOperation {
    /// The document's hash. Like `superseded`, it has a fixed size when encoded.
    hash: [u8; 16],
    /// The run and ordinal of the live version at `resolved_version`; all zeros if there was none.
    /// With it, readers apply the update without a round trip.
    superseded: (RunId, [u8; 4]),
    /// `None` for a delete.
    pub record: Option<Record>,
}

impl LoggedOperation {
    pub fn new(hash: DocumentHash, record: Option<Record>) -> Self {
        Self { hash: hash.0.to_le_bytes(), superseded: (RunId([0; 16]), [0; 4]), record }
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
