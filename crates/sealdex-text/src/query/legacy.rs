//! Queries that an earlier release stored, such as those of holds.

use super::error::QueryError;
use super::label_lists::spell_label_lists;
use super::lexer::Syntax;
use super::parser::{parse_with_syntax, read_lexemes};
use super::tree::Query;
use super::word_operators::spell_operators;

/// Returns what `query` meant in earlier releases, and then what it means now if that differs. A
/// word that is now refused as ambiguous counts as the operator, and such a label as a list.
pub fn parse_legacy_query(query: &str) -> Result<Vec<Query>, QueryError> {
    let former = parse_with_syntax(query, Syntax::Legacy)?;
    let spelled = spell_operators(query, &read_lexemes(query)?);
    let spelled = read_lexemes(&spelled)
        .map(|lexemes| spell_label_lists(&spelled, &lexemes))
        .unwrap_or(spelled);
    let current = parse_with_syntax(&spelled, Syntax::WidestOr).ok().filter(Query::is_bounded);
    let mut meanings = vec![former];
    meanings.extend(current);
    meanings.dedup();
    Ok(meanings)
}
