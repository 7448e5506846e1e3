//! What a hold or a denied keyword covers: all that it did when it was stored, and all that a search
//! for its text finds now.
//!
//! The first meaning is frozen, so that no upgrade releases a document. The second is that of the
//! search's own parser, so that each fix of a search applies to stored holds and rules too. Only a
//! name that has since become a field, such as `subject:`, remains a label.

use indexmap::IndexSet;

use super::dialect::Dialect;
use super::error::QueryError;
use super::grammar::Grammar;
use super::lost_symbols::{list_symbol_spellings, separate_symbols};
use super::migration::{list_later_meanings, parse_stored_query};
use super::parser::parse_in_dialect;
use super::rule::{
    RuleError, add_alternatives, list_denied_queries, parse_denied_keyword, parse_typed_keyword,
};
use super::tree::Query;
use crate::normalize::normalize_keyword;

/// Returns the query for the documents that a hold on `query`, stored in `grammar`, covers.
pub fn parse_hold_coverage(query: &str, grammar: Grammar) -> Result<Query, QueryError> {
    let mut meanings = parse_stored_query(query, grammar)?;
    let dialect = Dialect::Coverage(grammar);
    match grammar {
        Grammar::V2 | Grammar::V3 => meanings.extend(list_later_meanings(query, dialect)),
        // If a search refuses the whole text, it finds nothing that could be added.
        _ => meanings.extend(parse_in_dialect(query, dialect).ok().filter(Query::is_bounded)),
    }
    let alternatives = meanings.into_iter().flat_map(|meaning| match meaning {
        Query::Any(parts) => parts,
        meaning => vec![meaning],
    });
    Ok(Query::any(IndexSet::<_>::from_iter(alternatives)))
}

/// Returns the queries for the documents that the denied `keyword`, stored in `grammar`, hides.
pub fn parse_rule_coverage(keyword: &str, grammar: Grammar) -> Result<Vec<Query>, RuleError> {
    let mut queries = IndexSet::from_iter(parse_denied_keyword(keyword, grammar)?);
    let dialect = Dialect::Coverage(grammar);
    // A rule's own readings are those of the normalized keyword, but a search reads the typed one.
    let readings = list_denied_queries(keyword, dialect).unwrap_or_default();
    let searched = readings.into_iter().chain(parse_typed_keyword(keyword, dialect));
    searched.for_each(|query| add_alternatives(&mut queries, query));
    let mut spellings = Vec::from_iter(separate_symbols(keyword));
    if grammar != Grammar::V6 {
        spellings.extend(list_lost_spellings(keyword));
    }
    add_symbol_spellings(&mut queries, &spellings, dialect);
    Ok(Vec::from_iter(queries))
}

/// Whether the stored `keyword` hides more in [`Grammar::V5`] than in [`Grammar::V6`], which differ
/// only in the spellings with lost symbols. Most keywords have none, and are not parsed.
pub fn may_have_lost_symbols(keyword: &str) -> bool {
    let spellings = list_lost_spellings(keyword);
    !spellings.is_empty()
        && parse_rule_coverage(keyword, Grammar::V6).is_ok_and(|queries| {
            let (kept_count, mut queries) = (queries.len(), IndexSet::from_iter(queries));
            add_symbol_spellings(&mut queries, &spellings, Dialect::Coverage(Grammar::V5));
            queries.len() > kept_count
        })
}

fn list_lost_spellings(keyword: &str) -> Vec<String> {
    if normalize_keyword(keyword) == keyword { list_symbol_spellings(keyword) } else { Vec::new() }
}

/// A label has its symbols normalized, so only text differs in these `spellings`.
fn add_symbol_spellings(queries: &mut IndexSet<Query>, spellings: &[String], dialect: Dialect) {
    let texts =
        spellings.iter().flat_map(|next| list_denied_queries(next, dialect).unwrap_or_default());
    let texts = texts.filter(|query| query.has_leaf(Query::depends_on_analysis));
    texts.for_each(|query| add_alternatives(queries, query));
}

/// Returns the form in which to store the denied `keyword`, which
/// [`check_denied_keyword`](super::check_denied_keyword) has accepted: normalized, unless that would hide less.
pub fn spell_denied_keyword(keyword: &str) -> String {
    let (typed, normalized) = (keyword.trim(), normalize_keyword(keyword));
    // All other parts of the coverage come from the normalized keyword.
    let parse_typed_parts = |keyword: &str| {
        (parse_typed_keyword(keyword, Dialect::Coverage(Grammar::V6)), separate_symbols(keyword))
    };
    let is_equivalent = typed == normalized
        || parse_typed_parts(typed) == parse_typed_parts(&normalized)
        || parse_rule_coverage(typed, Grammar::V6) == parse_rule_coverage(&normalized, Grammar::V6);
    if is_equivalent { normalized.into_owned() } else { typed.to_owned() }
}
