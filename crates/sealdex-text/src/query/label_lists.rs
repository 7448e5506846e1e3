//! Labels whose value may be a list: `tag:b,c` or `tag:b, c`.

use std::ops::Range;

use super::error::QueryError;
use super::lexer::{Lexeme, LexemeKind, Syntax, split_outside_quotes};
use super::typed_label::split_typed_label;
use super::word_operators::replace_spans;
use crate::label::{QUOTES, split_label};

const SEPARATORS: [char; 2] = [',', ';'];
/// The name is repeated for each value, so a longer one would make the spelling quadratic.
const MAX_NAME_BYTES: usize = 128;

struct LabelList<'a> {
    span: Range<usize>,
    name: &'a str,
    value: &'a str,
}

impl LabelList<'_> {
    fn iter_items(&self) -> impl Iterator<Item = &str> {
        let items = split_outside_quotes(self.value, &SEPARATORS);
        items.map(|span| self.value[span].trim()).filter(|item| !item.is_empty())
    }

    fn format_alternatives(&self) -> String {
        let labels = self.iter_items().map(|item| match split_label(item) {
            Some(_) => item.to_owned(),
            None => format!("{}:{item}", self.name),
        });
        Vec::from_iter(labels).join("|")
    }
}

/// Refuses `query` with both spellings if the value of a label may be a list.
pub(super) fn check_label_lists(query: &str, lexemes: &[Lexeme]) -> Result<(), QueryError> {
    let Some((span, [as_list, as_label])) = spell_first_list(query, lexemes) else {
        return Ok(());
    };
    let position = query[..span.start].chars().count() + 1;
    Err(QueryError::AmbiguousLabel { position, as_list, as_label })
}

/// Returns the span of the first possible list, and its spellings as alternatives and as one label.
pub(super) fn spell_first_list(
    query: &str,
    lexemes: &[Lexeme],
) -> Option<(Range<usize>, [String; 2])> {
    let list = iter_label_lists(query, lexemes, Syntax::Current).next()?;
    let as_label = format!("{}:\"{}\"", list.name, list.value.replace(QUOTES, ""));
    Some((list.span.clone(), [list.format_alternatives(), as_label]))
}

/// Returns the stored `query` with each possible list written as alternatives.
pub(super) fn spell_label_lists(query: &str, lexemes: &[Lexeme]) -> String {
    let lists = iter_label_lists(query, lexemes, Syntax::Previous);
    let replacements = lists.map(|list| (list.span.clone(), list.format_alternatives()));
    replace_spans(query, 0..query.len(), replacements)
}

fn iter_label_lists<'a>(
    query: &'a str,
    lexemes: &[Lexeme],
    syntax: Syntax,
) -> impl Iterator<Item = LabelList<'a>> {
    let continues_list = move |previous: &Lexeme, next: &Lexeme| {
        [previous.kind, next.kind] == [LexemeKind::Operand; 2]
            && query[previous.span.clone()].ends_with(SEPARATORS)
            && split_typed_label(&query[next.span.clone()], syntax).is_none()
    };
    lexemes.chunk_by(continues_list).filter_map(move |chunk| {
        let span = chunk[0].span.start..chunk.last()?.span.end;
        let (name, value) = split_typed_label(query[span.clone()].trim_start_matches('+'), syntax)?;
        let list = LabelList { span, name, value };
        let is_list = list.iter_items().count() > 1 && !value.contains("://");
        (is_list && name.len() <= MAX_NAME_BYTES).then_some(list)
    })
}
