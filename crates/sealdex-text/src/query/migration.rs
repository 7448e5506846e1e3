//! Queries that an earlier release stored, such as those of holds.

use indexmap::IndexSet;

use super::arguments::check_argument_readings;
use super::dialect::Dialect;
use super::error::QueryError;
use super::grammar::Grammar;
use super::label_lists::spell_label_lists;
use super::lexer::Syntax;
use super::parser::{parse_in_dialect, parse_with_syntax, read_lexemes};
use super::spellings::{list_meanings, list_spellings};
use super::tree::Query;
use super::word_operators::spell_operators;

/// Returns the distinct meanings of a `query` that was stored in `grammar`, the original one first.
pub fn parse_stored_query(query: &str, grammar: Grammar) -> Result<Vec<Query>, QueryError> {
    match grammar {
        Grammar::V2 => parse_legacy_query(query),
        Grammar::V3 => parse_previous_query(query),
        _ => parse_in_dialect(query, Dialect::Frozen(grammar)).map(|meaning| vec![meaning]),
    }
}

/// Returns what `query` meant in the second release, and then its distinct later meanings. A word
/// that is now refused as ambiguous counts as the operator, and such a label as a list.
fn parse_legacy_query(query: &str) -> Result<Vec<Query>, QueryError> {
    let former = parse_with_syntax(query, Syntax::Legacy)?;
    let spelled = spell_operators(query, &read_lexemes(query, Syntax::Previous)?);
    let spelled = read_lexemes(&spelled, Syntax::Previous)
        .map(|lexemes| spell_label_lists(&spelled, &lexemes))
        .unwrap_or(spelled);
    let later = parse_previous_query(&spelled).unwrap_or_default();
    let mut meanings = IndexSet::from([former]);
    meanings.extend(later.into_iter().filter(Query::is_bounded));
    Ok(Vec::from_iter(meanings))
}

/// Returns what `query` meant in the third release, and then its distinct meanings in the fourth. A
/// form that is refused there with two spellings has the meanings of both.
fn parse_previous_query(query: &str) -> Result<Vec<Query>, QueryError> {
    let mut meanings = IndexSet::from([parse_with_syntax(query, Syntax::Previous)?]);
    meanings.extend(list_later_meanings(query, Dialect::Frozen(Grammar::V4)));
    Ok(Vec::from_iter(meanings))
}

/// Returns the meanings in `dialect` of a `query` that was stored before the fourth release.
pub(super) fn list_later_meanings(query: &str, dialect: Dialect) -> Vec<Query> {
    // `hold create` refuses `client:Acme Corp`, although the parser accepts it.
    let argument = query.trim();
    let spellings =
        check_argument_readings(argument).err().map(|error| list_spellings(argument, error));
    let spellings = [query].into_iter().chain(spellings.iter().flatten().map(String::as_str));
    spellings
        .flat_map(|spelling| list_meanings(spelling, dialect))
        .filter(Query::is_bounded)
        .collect()
}
