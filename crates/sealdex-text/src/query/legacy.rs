//! Queries that an earlier release stored, such as those of holds.

use indexmap::IndexSet;

use super::error::QueryError;
use super::label_lists::spell_label_lists;
use super::lexer::Syntax;
use super::parser::{parse_query, parse_with_syntax, read_lexemes};
use super::tree::Query;
use super::word_operators::spell_operators;

/// Each ambiguous form of a query doubles its spellings, so only this many are parsed.
const MAX_SPELLINGS: usize = 32;

/// Returns the distinct meanings of a `query` that was stored in `syntax`, the original one first.
pub fn parse_stored_query(query: &str, syntax: Syntax) -> Result<Vec<Query>, QueryError> {
    match syntax {
        Syntax::Legacy => parse_legacy_query(query),
        Syntax::Previous => parse_previous_query(query),
        Syntax::Current => parse_query(query).map(|meaning| vec![meaning]),
    }
}

/// Returns what `query` meant in the second release, and then its distinct later meanings. A word
/// that is now refused as ambiguous counts as the operator, and such a label as a list.
pub fn parse_legacy_query(query: &str) -> Result<Vec<Query>, QueryError> {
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

/// Returns what `query` meant in the third release, and then its distinct current meanings. A form
/// that is now refused with two spellings has the meanings of both.
fn parse_previous_query(query: &str) -> Result<Vec<Query>, QueryError> {
    let mut meanings = IndexSet::from([parse_with_syntax(query, Syntax::Previous)?]);
    let mut pending = vec![query.to_owned()];
    for _ in 0..MAX_SPELLINGS {
        let Some(query) = pending.pop() else { break };
        match parse_query(&query) {
            Ok(meaning) if meaning.is_bounded() => _ = meanings.insert(meaning),
            Err(QueryError::Ambiguous { span, spellings, .. }) => {
                let [before, after] = [&query[..span.start], &query[span.end..]];
                pending.extend(spellings.iter().rev().map(|part| [before, part, after].concat()));
            }
            _ => {}
        }
    }
    Ok(Vec::from_iter(meanings))
}
