//! Keyword rules that limit which documents a caller may access.

use serde::{Deserialize, Serialize};

use crate::document::validate_keywords;
use crate::record::Record;
use crate::{Error, Result, StoredDocument};

/// Allows the documents that have every required keyword and no denied one. The default allows all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restriction {
    require: Vec<String>,
    deny: Vec<String>,
}

impl Restriction {
    /// Normalizes and validates the keywords.
    pub fn new(require: &[String], deny: &[String]) -> Result<Self> {
        let require = validate_keywords("require", require)?;
        Ok(Self { require, deny: validate_keywords("deny", deny)? })
    }

    /// Whether every document is allowed.
    pub fn is_empty(&self) -> bool {
        self.require.is_empty() && self.deny.is_empty()
    }

    /// Whether `document` is allowed.
    pub fn allows_document(&self, document: &StoredDocument) -> bool {
        self.allows_record(&document.record)
    }

    /// Fails with [`Error::Forbidden`] unless all `records` are allowed.
    pub(crate) fn check_records<'a>(
        &self,
        records: impl IntoIterator<Item = &'a Record>,
    ) -> Result<()> {
        match records.into_iter().find(|record| !self.allows_record(record)) {
            Some(record) => Err(Error::Forbidden {
                id: Some(String::from_utf8_lossy(record.get_header().id).into()),
            }),
            None => Ok(()),
        }
    }

    pub(crate) fn allows_record(&self, record: &Record) -> bool {
        let header = record.get_header();
        let has_keyword =
            |keyword: &String| header.iter_keywords().any(|stored| stored == keyword.as_bytes());
        self.require.iter().all(has_keyword) && !self.deny.iter().any(has_keyword)
    }
}
