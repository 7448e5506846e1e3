//! Conditions on the current version of a document, as in HTTP.

use serde::Serialize;

use crate::error::{Error, Result};
use crate::record::Record;

/// The default always holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Condition {
    /// The document must have one of these versions.
    pub if_match: Option<VersionSet>,
    /// The document must be absent or have another version.
    pub if_none_match: Option<VersionSet>,
}

/// Values of [`StoredDocument::get_version`](crate::StoredDocument::get_version).
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum VersionSet {
    /// Every version.
    Any,
    /// These versions.
    Listed(Vec<String>),
}

impl VersionSet {
    /// Whether `version` is in the set.
    pub fn contains_version(&self, version: &str) -> bool {
        match self {
            Self::Any => true,
            Self::Listed(versions) => versions.iter().any(|listed| listed == version),
        }
    }
}

impl Condition {
    pub(super) fn check_record(&self, id: &str, record: Option<&Record>) -> Result<()> {
        let is_in = |set: &VersionSet| {
            record.is_some_and(|record| set.contains_version(&record.compute_version()))
        };
        if self.if_match.as_ref().is_none_or(is_in)
            && !self.if_none_match.as_ref().is_some_and(is_in)
        {
            return Ok(());
        }
        Err(Error::PreconditionFailed { id: id.to_owned(), exists: record.is_some() })
    }
}
