//! Keyword rules that limit which documents a caller may access.

use std::sync::Arc;

use sealdex_text::query::{Query, parse_denied_keyword};
use serde::{Deserialize, Serialize};

use crate::document::validate_keywords;
use crate::record::Record;
use crate::{Error, Result};

/// Allows the documents that have every required keyword and no denied one. The default allows all.
/// A clone is cheap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Keywords", into = "Keywords")]
pub struct Restriction(Option<Arc<Rule>>);

/// The form in which updates in the log store a restriction.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Keywords {
    /// The required keywords, and then an empty string and the grants if there are any.
    require: Vec<String>,
    deny: Vec<String>,
}

#[derive(Debug)]
struct Rule {
    keywords: Keywords,
    required: Vec<Query>,
    denied: Vec<Query>,
    /// All of `required` and none of `denied`.
    allowed: Query,
}

impl Restriction {
    /// Normalizes and validates the keywords. A denied one covers everything that it may have been
    /// meant as, such as both labels of `matter:a|matter:b`, and is refused if that is unknown.
    pub fn new(require: &[String], deny: &[String]) -> Result<Self> {
        Self::with_grants(require, deny, &[])
    }

    /// Like [`Self::new`], but a document also needs one of `grants`, unless there are none.
    pub fn with_grants(require: &[String], deny: &[String], grants: &[String]) -> Result<Self> {
        let mut require = validate_keywords("require", require)?;
        if !grants.is_empty() {
            require.push(String::new());
            require.extend(validate_keywords("grant", grants)?);
        }
        let deny = validate_keywords("deny", deny)?;
        if let Some(error) = deny.iter().find_map(|keyword| parse_denied_keyword(keyword).err()) {
            return Err(Error::from_input("deny", error.to_string()));
        }
        Ok(Keywords { require, deny }.into())
    }

    /// Whether every document is allowed.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Returns the queries that an allowed document matches.
    pub fn get_required(&self) -> &[Query] {
        self.0.as_ref().map_or(&[], |rule| &rule.required)
    }

    /// Returns the queries that it does not match. Their leaves are all terms.
    pub fn get_denied(&self) -> &[Query] {
        self.0.as_ref().map_or(&[], |rule| &rule.denied)
    }

    /// Fails with [`Error::Forbidden`] unless all `records` are allowed.
    pub(crate) fn check_records<'a>(
        &self,
        records: impl IntoIterator<Item = &'a Record>,
    ) -> Result<()> {
        match records.into_iter().find(|record| !self.allows_record(record)) {
            Some(record) => Err(Error::Forbidden { id: Some(record.get_id()) }),
            None => Ok(()),
        }
    }

    pub(crate) fn allows_record(&self, record: &Record) -> bool {
        self.0.as_ref().is_none_or(|rule| record.matches(&rule.allowed))
    }
}

impl From<Keywords> for Restriction {
    fn from(keywords: Keywords) -> Self {
        if keywords.require.is_empty() && keywords.deny.is_empty() {
            return Self(None);
        }
        let parts = keywords.require.split(String::is_empty);
        let mut parts = parts.map(|part| part.iter().map(|keyword| Query::from_keyword(keyword)));
        let mut required = Vec::from_iter(parts.next().into_iter().flatten());
        required.extend(parts.map(Query::any));
        // Only an update that an older version logged has an invalid keyword, and took it literally.
        let denied = Vec::from_iter(keywords.deny.iter().flat_map(|keyword| {
            parse_denied_keyword(keyword).unwrap_or_else(|_| vec![Query::from_keyword(keyword)])
        }));
        let allowed = Query::all([Query::all(required.clone()), !Query::any(denied.clone())]);
        Self(Some(Arc::new(Rule { keywords, required, denied, allowed })))
    }
}

impl From<Restriction> for Keywords {
    fn from(restriction: Restriction) -> Self {
        restriction.0.map(|rule| rule.keywords.clone()).unwrap_or_default()
    }
}
