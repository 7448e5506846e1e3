//! Words that may be operators or text: `and`, `or` and `not` in lower case or with adjacent
//! punctuation, synonyms of `NOT`, and `to` in a range.

use std::ops::Range;

use super::error::QueryError;
use super::lexer::{Lexeme, LexemeKind, split_outside_quotes};
use crate::fold::is_letter_or_digit;
use crate::label::{QUOTES, split_label};

/// A refusal shows this many bytes of the query on either side of the word.
const CONTEXT_BYTES: usize = 60;
/// Punctuation that separates words without a space. A hyphen or a period joins them.
const WORD_SEPARATORS: [char; 4] = [',', ';', '—', '…'];

/// A word with two readings.
struct Ambiguity {
    span: Range<usize>,
    /// The bytes that `operator` replaces.
    operator_span: Range<usize>,
    operator: &'static str,
}

/// Turns an `and` between two operands, and a `not` after it, into operators.
pub(super) fn resolve_conjunctions(query: &str, lexemes: &mut [Lexeme]) {
    use LexemeKind::{And, Close, Minus, Not, Open, Operand, OperatorOrWord};
    for index in 0..lexemes.len() {
        if lexemes[index].kind != OperatorOrWord {
            continue;
        }
        let is_word = |lexeme: &Lexeme, word| query[lexeme.span.clone()].eq_ignore_ascii_case(word);
        let previous = lexemes[..index].last();
        let neighbors = [previous, lexemes.get(index + 1)].map(|lexeme| Some(lexeme?.kind));
        if is_word(&lexemes[index], "and") {
            lexemes[index].kind = match neighbors {
                [Some(Operand | Close), Some(Operand | Open | Not | Minus | OperatorOrWord)] => And,
                _ => Operand,
            };
        } else if is_word(&lexemes[index], "not")
            && previous.is_some_and(|lexeme| lexeme.kind == And && is_word(lexeme, "and"))
        {
            lexemes[index].kind = Not;
        }
    }
}

/// Refuses `query` with both spellings if a word of it has two readings.
pub(super) fn check_ambiguities(query: &str, lexemes: &[Lexeme]) -> Result<(), QueryError> {
    let mut ambiguities = list_ambiguities(query, lexemes);
    let Some(span) = ambiguities.first().map(|first| first.span.clone()) else { return Ok(()) };
    let first = lexemes.partition_point(|lexeme| lexeme.span.start + CONTEXT_BYTES < span.start);
    let count = lexemes.partition_point(|lexeme| lexeme.span.end <= span.end + CONTEXT_BYTES);
    // The word can be inside a lexeme that is longer than the context.
    let Range { start, end } = ambiguities[0].operator_span;
    let start = lexemes.get(first).map_or(start, |lexeme| lexeme.span.start.min(start));
    let end = lexemes[..count].last().map_or(end, |lexeme| lexeme.span.end.max(end));
    ambiguities.retain(|ambiguity| ambiguity.operator_span.end <= end);
    let quoted = ambiguities
        .iter()
        .map(|Ambiguity { span, .. }| (span.clone(), format!("\"{}\"", &query[span.clone()])));
    Err(QueryError::AmbiguousWord {
        position: query[..span.start].chars().count() + 1,
        word: query[span].to_owned(),
        as_operator: write_operators(query, start..end, &ambiguities),
        as_word: replace_spans(query, start..end, quoted),
    })
}

/// Returns `query` with each word that has two readings written as the operator.
pub(super) fn spell_operators(query: &str, lexemes: &[Lexeme]) -> String {
    write_operators(query, 0..query.len(), &list_ambiguities(query, lexemes))
}

fn list_ambiguities(query: &str, lexemes: &[Lexeme]) -> Vec<Ambiguity> {
    let get_source = |index: usize| lexemes.get(index).map_or("", |next| &query[next.span.clone()]);
    let ambiguities = lexemes.iter().enumerate().filter_map(|(index, Lexeme { kind, span })| {
        let [name, previous] = [2, 1].map(|offset| get_source(index.wrapping_sub(offset)));
        let is_range = || {
            (split_label(previous).is_some() || matches!(split_label(name), Some((_, ""))))
                && previous.ends_with(|last: char| last.is_ascii_digit())
                && get_source(index + 1).starts_with(|first: char| first.is_ascii_digit())
        };
        let is_word = |word| get_source(index).eq_ignore_ascii_case(word);
        // In pasted text, a preposition has the letter case of the plain word that follows it.
        let is_exclusion = || {
            let next = get_source(index + 1 + usize::from(get_source(index + 1) == "("));
            let is_upper_case = |word: &str| !word.contains(char::is_lowercase);
            ["andnot", "and-not", "and_not"].into_iter().any(is_word) && !next.is_empty()
                || ["except", "excluding", "without", "minus"].into_iter().any(is_word)
                    && (split_label(next).is_some()
                        || next.starts_with(QUOTES)
                        || is_upper_case(get_source(index)) && !is_upper_case(next))
        };
        let follows_operand = lexemes[..index]
            .last()
            .is_some_and(|last| matches!(last.kind, LexemeKind::Operand | LexemeKind::Close));
        let (operator_span, operator) = match kind {
            LexemeKind::OperatorOrWord if !is_word("not") => (span.clone(), "OR"),
            LexemeKind::OperatorOrWord if previous.eq_ignore_ascii_case("but") => {
                (lexemes[index - 1].span.start..span.end, "BUT NOT")
            }
            LexemeKind::OperatorOrWord => (span.clone(), "NOT"),
            LexemeKind::Operand if follows_operand && is_exclusion() => (span.clone(), "NOT"),
            LexemeKind::Operand
                if ["to", "through", "thru", "until"].into_iter().any(is_word) && is_range() =>
            {
                (lexemes[index - 1].span.end..lexemes[index + 1].span.start, "..")
            }
            _ => return None,
        };
        Some(Ambiguity { span: span.clone(), operator_span, operator })
    });
    let operands = lexemes.iter().filter(|lexeme| lexeme.kind == LexemeKind::Operand);
    let punctuated = operands.flat_map(|operand| list_punctuated_operators(query, &operand.span));
    let mut ambiguities = Vec::from_iter(ambiguities.chain(punctuated));
    ambiguities.sort_by_key(|ambiguity| ambiguity.span.start);
    ambiguities
}

/// Finds the operators that punctuation has made part of `operand`, as in `or,` and `one,or`.
fn list_punctuated_operators(query: &str, operand: &Range<usize>) -> Vec<Ambiguity> {
    let is_punctuation = |character| {
        !is_letter_or_digit(character)
            && !QUOTES.contains(&character)
            && !"*!()@#$%_".contains(character)
    };
    let mut previous_end = operand.start;
    let parts = split_outside_quotes(&query[operand.clone()], &WORD_SEPARATORS);
    let ambiguities = parts.filter_map(|part| {
        let part_end = operand.start + part.end;
        let rest = query[operand.start + part.start..part_end].trim_start_matches(is_punctuation);
        let word = rest.trim_end_matches(is_punctuation);
        let operator = match word.to_ascii_lowercase().as_str() {
            "and" => "AND",
            "or" | "and/or" => "OR",
            "not" => "NOT",
            _ => return None,
        };
        let span = part_end - rest.len()..part_end - rest.len() + word.len();
        let start =
            previous_end + query[previous_end..span.start].trim_end_matches(is_punctuation).len();
        previous_end =
            operand.end - query[span.end..operand.end].trim_start_matches(is_punctuation).len();
        // `resolve_conjunctions` has decided that a bare `and` is a word.
        (span != *operand).then_some(Ambiguity {
            span,
            operator_span: start..previous_end,
            operator,
        })
    });
    ambiguities.collect()
}

fn write_operators(query: &str, range: Range<usize>, ambiguities: &[Ambiguity]) -> String {
    let replacements =
        ambiguities.iter().map(|Ambiguity { operator_span: span, operator, .. }| {
            let neighbors =
                [query[..span.start].chars().next_back(), query[span.end..].chars().next()];
            let needs_space =
                |next: char| *operator != ".." && !next.is_whitespace() && !"()".contains(next);
            let [before, after] =
                neighbors.map(|next| if next.is_some_and(needs_space) { " " } else { "" });
            (span.clone(), [before, operator, after].concat())
        });
    replace_spans(query, range, replacements)
}

/// Returns the `range` of `query`, with the ascending `replacements` applied.
pub(super) fn replace_spans(
    query: &str,
    mut range: Range<usize>,
    replacements: impl Iterator<Item = (Range<usize>, impl AsRef<str>)>,
) -> String {
    let mut text = String::new();
    for (span, replacement) in replacements {
        text.extend([&query[range.start..span.start], replacement.as_ref()]);
        range.start = span.end;
    }
    text + &query[range]
}
