//! Parts of a valid query that are text here, but operators in other search tools.
//!
//! They are not refused, because pasted text has them too.

use super::lexer::{LexemeKind, Syntax, split_lexemes};
use crate::fold::is_letter;
use crate::label::QUOTES;

/// A probable difference between a query and its intent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum QueryHint {
    #[error("* inside a word is not a wildcard; write \"licen* fee\"")]
    QuotedWildcard,
    #[error("~1 inside quotes is text; for a phrase, write trade pre/1 secret~1")]
    QuotedEditDistance,
    #[error("only double quotes make a phrase, as in \"force majeure\"")]
    UnsupportedQuotes,
    #[error("a range has two dots, as in year:2005..2010")]
    HyphenatedRange,
}

/// Returns the distinct hints for `query`.
pub fn list_hints(query: &str) -> Vec<QueryHint> {
    let lexemes = split_lexemes(query, Syntax::Current).unwrap_or_default();
    let mut hints = indexmap::IndexSet::new();
    for (index, lexeme) in lexemes.iter().enumerate() {
        if lexeme.kind != LexemeKind::Operand {
            continue;
        }
        let source = &query[lexeme.span.clone()];
        let has_successor = index + 1 < lexemes.len();
        let quoted_parts = source.split(QUOTES).skip(1).step_by(2);
        for word in quoted_parts.flat_map(str::split_whitespace) {
            hints.extend(has_inner_wildcard(word).then_some(QueryHint::QuotedWildcard));
            hints.extend(has_edit_distance(word).then_some(QueryHint::QuotedEditDistance));
        }
        if source.split_once(':').is_some_and(|(_, value)| is_year_span(value)) {
            hints.insert(QueryHint::HyphenatedRange);
        }
        let unquoted = source.trim_start_matches(['\'', '‘', '`', '«', '»', '＂']);
        if has_successor && unquoted.len() < source.len() && unquoted.starts_with(is_letter) {
            hints.insert(QueryHint::UnsupportedQuotes);
        }
    }
    hints.into_iter().collect()
}

fn has_edit_distance(word: &str) -> bool {
    matches!(word.rsplit_once('~'), Some((start, "1" | "2")) if start.ends_with(is_letter))
}

/// Whether `value` is like `2005-2010`. Other pairs of numbers are common in matter numbers.
fn is_year_span(value: &str) -> bool {
    let parse_year = |text: &str| text.parse().ok().filter(|year| (1700..2200u16).contains(year));
    let ends = value.split_once(['-', '–']).map(|(first, last)| [first, last].map(parse_year));
    matches!(ends, Some([Some(first), Some(last)]) if first < last)
}

fn has_inner_wildcard(word: &str) -> bool {
    word.split('*').skip(1).any(|rest| rest.starts_with(is_letter)) && !word.contains("://")
}
