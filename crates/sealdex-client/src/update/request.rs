//! An update with its preconditions.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use sealdex_protocol::RunId;
use sealdex_scheme::keys::DocumentHash;

use crate::packs::Uploaded;
use crate::record::Record;
use crate::snapshot::{LoggedOperation, Row, RowView};
use crate::{Attempt, RequestDigest, Restriction, Result};

/// The current records of the documents that exist.
pub(crate) type Records = HashMap<DocumentHash, Record>;

/// The records that a request has read, by run and ordinal. A run never changes.
pub(crate) type RecordCache = Mutex<HashMap<(RunId, u32), Record>>;

/// Derives the rows of an update from the current rows, and from its records and operations.
pub(crate) type RowWriter =
    Arc<dyn Fn(&RowView, &Records, &[LoggedOperation]) -> Result<Vec<Row>> + Send + Sync>;

pub(crate) struct UpdateRequest<'a> {
    /// The documents to read. The operations may write only these.
    pub hashes: &'a [DocumentHash],
    pub attempt: &'a Attempt,
    pub digest: RequestDigest,
    /// Must allow the old and the new version of each written document.
    pub restriction: &'a Restriction,
    /// The contents that were uploaded for the operations.
    pub streamed: &'a [Uploaded],
    pub dependency: Dependency<'a>,
    pub cache: &'a RecordCache,
}

/// What the operations are derived from.
#[derive(Clone, Copy)]
pub(crate) enum Dependency<'a> {
    /// The request, which has these. A stored record is read only if a rule or a hold needs it.
    Request(&'a [LoggedOperation]),
    /// The stored records.
    Records,
    /// The stored records and rows. This function writes the file entries, which otherwise follow the puts.
    Rows(&'a RowWriter),
    /// The stored records, whose labels and contents stay. No hold forbids that.
    Analysis,
}
