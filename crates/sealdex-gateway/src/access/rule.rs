//! The keyword rule that decides which documents a caller can access.

use std::sync::OnceLock;

use sealdex_client::Restriction;
use sealdex_protocol::limits::MAX_KEYWORD_BYTES;
use sealdex_text::normalize_keyword;
use sealdex_text::query::parse_required_keyword;

use crate::error::{ApiError, ErrorCode};
use crate::limits::MAX_RULE_KEYWORDS;

/// Permits the documents that match every keyword of `require` and none of `deny`. As in a
/// search, the words of a document's content count as its keywords.
#[derive(Debug, Default, Clone)]
pub(crate) struct AccessRule {
    pub require: Vec<String>,
    pub deny: Vec<String>,
    /// Unless it is empty, a document also needs one of these.
    pub grant: Vec<String>,
    restriction: OnceLock<sealdex_client::Result<Restriction>>,
}

impl PartialEq for AccessRule {
    fn eq(&self, other: &Self) -> bool {
        self.require == other.require && self.deny == other.deny && self.grant == other.grant
    }
}

impl AccessRule {
    pub fn new(require: &[String], deny: &[String]) -> Result<Self, ApiError> {
        let count = require.len() + deny.len();
        if count > MAX_RULE_KEYWORDS {
            let message =
                format!("require and deny have {count} keywords; the limit is {MAX_RULE_KEYWORDS}");
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
        let require = Self::parse_single_keywords("require", require)?;
        let deny = normalize_keywords("deny", deny)?;
        if let Some(keyword) = require.iter().find(|keyword| deny.contains(keyword)) {
            return Err(ApiError::invalid_input(format!(
                "{keyword:?} is in both require and deny"
            )));
        }
        let restriction = Ok(Restriction::new(&require, &deny)?).into();
        Ok(Self { require, deny, grant: Vec::new(), restriction })
    }

    /// Wraps keywords that were validated when they were stored.
    pub fn from_stored(require: Vec<String>, deny: Vec<String>) -> Self {
        Self { require, deny, ..Self::default() }
    }

    /// Returns the one keyword that each of `keywords` evidently means.
    pub fn parse_single_keywords(
        field: &str,
        keywords: &[String],
    ) -> Result<Vec<String>, ApiError> {
        let keywords = normalize_keywords(field, keywords)?;
        let parsed: Result<_, _> =
            keywords.iter().map(|keyword| parse_required_keyword(keyword)).collect();
        parsed.map_err(|error| ApiError::invalid_input(format!("{field} {error}")))
    }

    pub fn is_restricted(&self) -> bool {
        !self.require.is_empty() || !self.deny.is_empty() || !self.grant.is_empty()
    }

    /// Returns the form in which the client checks documents against the rule.
    ///
    /// An older version accepted rules that have no safe reading. Such a rule permits nothing.
    pub fn to_restriction(&self) -> Result<Restriction, ApiError> {
        let restriction = self
            .restriction
            .get_or_init(|| Restriction::with_grants(&self.require, &self.deny, &self.grant));
        restriction.clone().map_err(|error| {
            let message = format!("an administrator must correct this API key's rule: {error}");
            ApiError::new(ErrorCode::Forbidden, message)
        })
    }
}

fn normalize_keywords(field: &str, keywords: &[String]) -> Result<Vec<String>, ApiError> {
    let normalized = keywords.iter().map(|keyword| normalize_keyword(keyword));
    let checked = normalized.map(|keyword| match keyword.len() {
        0 => Err(ApiError::invalid_input(format!("{field} has an empty keyword"))),
        1..=MAX_KEYWORD_BYTES => Ok(keyword.into_owned()),
        _ => Err(ApiError::too_large(&format!("a keyword in {field}"), MAX_KEYWORD_BYTES)),
    });
    checked.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_rule_with_a_wildcard_permits_nothing() {
        let rule = AccessRule::from_stored(Vec::new(), vec!["matter:a*".into()]);
        assert!(matches!(rule.to_restriction(), Err(ApiError { code: ErrorCode::Forbidden, .. })));
    }
}
