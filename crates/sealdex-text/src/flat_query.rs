//! The query syntax that people type: `lease -draft ohio|texas year:2018..2021 "force majeure"`.

use crate::normalize_keyword;

/// The most values that one range may expand to.
pub const MAX_RANGE_VALUES: u64 = 32;

const QUOTES: [char; 4] = ['"', '“', '”', '„'];

/// A search in the form that the API takes. All keywords are normalized.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct ParsedQuery {
    /// A document must have all of these.
    pub keywords: Vec<String>,
    /// A document must have at least one keyword of each group.
    pub any_of: Vec<Vec<String>>,
    /// A document must have none of these.
    pub exclude: Vec<String>,
}

/// Why a query was rejected.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum QueryError {
    /// The query is empty or has only exclusions.
    #[error("the query needs at least one keyword that is not excluded")]
    NoPositiveTerm,
    /// A quotation mark has no partner.
    #[error("`{0}` has a quotation mark that is not closed")]
    UnclosedQuote(String),
    /// A term, or one of its alternatives, has no keyword.
    #[error("the term `{0}` has an empty keyword; write `-word` or `a|b`")]
    EmptyKeyword(String),
    /// A range is descending or too long.
    #[error("the range `{0}` must be ascending and have at most {MAX_RANGE_VALUES} values")]
    InvalidRange(String),
}

/// Parses a line in which whitespace separates the terms, except in quotes and beside `|`.
pub fn parse_query(query: &str) -> Result<ParsedQuery, QueryError> {
    let mut terms: Vec<String> = Vec::new();
    for part in split_outside_quotes(query, char::is_whitespace)? {
        match terms.last_mut() {
            Some(term) if term.ends_with('|') || part.starts_with('|') => term.push_str(part),
            _ if part.is_empty() => {}
            _ => terms.push(part.to_owned()),
        }
    }
    parse_terms(&terms)
}

/// Parses terms that are already separate, such as command-line arguments. Whitespace inside a
/// term is part of its keyword.
pub fn parse_terms(terms: &[String]) -> Result<ParsedQuery, QueryError> {
    let mut query = ParsedQuery::default();
    for term in terms {
        let excluded = term.trim_start().strip_prefix('-');
        let mut group = Vec::new();
        for alternative in split_outside_quotes(excluded.unwrap_or(term), |next| next == '|')? {
            group.extend(expand_alternative(alternative.trim())?);
        }
        if group.iter().any(String::is_empty) {
            return Err(QueryError::EmptyKeyword(term.clone()));
        }
        match (excluded, group.len()) {
            (Some(_), _) => query.exclude.extend(group),
            (None, 1) => query.keywords.extend(group),
            (None, _) => query.any_of.push(group),
        }
    }
    if query.keywords.is_empty() && query.any_of.is_empty() {
        return Err(QueryError::NoPositiveTerm);
    }
    Ok(query)
}

fn split_outside_quotes(
    text: &str,
    is_separator: impl Fn(char) -> bool,
) -> Result<Vec<&str>, QueryError> {
    let mut is_quoted = false;
    let parts = text
        .split(|character| {
            is_quoted ^= QUOTES.contains(&character);
            !is_quoted && is_separator(character)
        })
        .collect();
    if is_quoted { Err(QueryError::UnclosedQuote(text.to_owned())) } else { Ok(parts) }
}

/// Returns the keywords that one alternative stands for.
fn expand_alternative(alternative: &str) -> Result<Vec<String>, QueryError> {
    let keyword = normalize_keyword(&alternative.replace(QUOTES, "")).into_owned();
    if alternative.contains(QUOTES) {
        Ok(vec![keyword])
    } else if let Some((prefix, first, last)) = split_range(&keyword) {
        expand_range(prefix, first, last)
            .ok_or_else(|| QueryError::InvalidRange(alternative.to_owned()))
    } else if keyword.contains('’') {
        // Phones and word processors substitute a curly apostrophe for the typed one.
        Ok(vec![keyword.replace('’', "'"), keyword])
    } else {
        Ok(vec![keyword])
    }
}

/// Splits `year:2018..2021` into `year:`, `2018` and `2021`.
fn split_range(keyword: &str) -> Option<(&str, &str, &str)> {
    let (head, last) = keyword.rsplit_once("..")?;
    let prefix = head.trim_end_matches(|character: char| character.is_ascii_digit());
    let first = &head[prefix.len()..];
    let is_number = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    (is_number(first) && is_number(last)).then_some((prefix, first, last))
}

/// Lists the keywords of a range, padded with zeros to the width of `first`.
fn expand_range(prefix: &str, first: &str, last: &str) -> Option<Vec<String>> {
    let width = first.len();
    let (first, last) = (first.parse::<u64>().ok()?, last.parse::<u64>().ok()?);
    (last.checked_sub(first)? < MAX_RANGE_VALUES)
        .then(|| (first..=last).map(|value| format!("{prefix}{value:0width$}")).collect())
}
