//! Every meaning of an ambiguous query, for the holds and walls that must cover all of them.

use std::ops::Range;

use super::dialect::Dialect;
use super::error::QueryError;
use super::label_lists::spell_first_list;
use super::lexer::Syntax;
use super::parser::{parse_in_dialect, read_lexemes};
use super::tree::Query;
use super::word_operators::spell_operators;

/// Each ambiguous form of a query doubles its spellings, so only this many are parsed.
const MAX_SPELLINGS: usize = 32;

/// Returns the meaning of `query`, or those of the spellings that its refusal offers. A word that
/// may be an operator counts as one.
pub(super) fn list_meanings(query: &str, dialect: Dialect) -> Vec<Query> {
    let mut meanings = Vec::new();
    let mut pending = vec![query.to_owned()];
    for _ in 0..MAX_SPELLINGS {
        let Some(query) = pending.pop() else { break };
        match parse_in_dialect(&query, dialect) {
            Ok(meaning) => meanings.push(meaning),
            Err(error) => pending.extend(list_spellings(&query, error).into_iter().rev()),
        }
    }
    meanings
}

/// Returns `query` in each spelling that resolves `error`.
pub(super) fn list_spellings(query: &str, error: QueryError) -> Vec<String> {
    let replace_span = |(span, parts): (Range<usize>, [String; 2])| {
        Vec::from(parts.map(|part| [&query[..span.start], &part, &query[span.end..]].concat()))
    };
    let lexemes = || read_lexemes(query, Syntax::Current).unwrap_or_default();
    match error {
        QueryError::Ambiguous { span, spellings, .. } => replace_span((span, *spellings)),
        QueryError::AmbiguousLabel { .. } => {
            spell_first_list(query, &lexemes()).map(replace_span).unwrap_or_default()
        }
        QueryError::AmbiguousWord { .. } => vec![spell_operators(query, &lexemes())],
        _ => Vec::new(),
    }
}
