//! Turns command-line arguments into one query.

use super::error::{QueryError, SyntaxProblem};
use super::lexer::{Lexeme, LexemeKind, split_lexemes};
use super::operand::strip_wildcard;
use super::parser::{parse_query, read_lexemes};
use super::range::expand_range;
use super::word_operators::{check_ambiguities, spell_operators};
use crate::label::{QUOTES, split_label};

/// Joins `arguments` into a query. The shell has removed their quotes, so an argument with spaces
/// and no operator is one phrase or label.
pub fn join_arguments(arguments: &[String]) -> String {
    let is_alone = arguments.len() == 1;
    let parts = arguments.iter().map(|argument| convert_argument(argument.trim(), is_alone));
    Vec::from_iter(parts).join(" ")
}

/// Refuses a whole query that [`join_arguments`] would read as a phrase, and a search field as
/// separate words.
pub fn check_query_argument(query: &str) -> Result<(), QueryError> {
    let query = query.trim();
    let lexemes = read_lexemes(query)?;
    if lexemes.len() < 2 || !is_single_term(query) || split_spaced_label(query).is_some() {
        return Ok(());
    }
    let spelled = spell_operators(query, &lexemes);
    let mut words = Vec::new();
    let mut follows_operand = false;
    for Lexeme { kind, span } in read_lexemes(&spelled)? {
        if follows_operand && matches!(kind, LexemeKind::Operand | LexemeKind::Open) {
            words.push("AND");
        }
        words.push(match kind {
            LexemeKind::And => "AND",
            LexemeKind::Not => "NOT",
            _ => &spelled[span],
        });
        follows_operand = matches!(kind, LexemeKind::Operand | LexemeKind::Close);
    }
    Err(QueryError::AmbiguousPhrase {
        as_phrase: format!("\"{query}\""),
        as_words: words.join(" "),
    })
}

fn convert_argument(argument: &str, is_alone: bool) -> String {
    let (sign, term) = match argument.strip_prefix('-') {
        Some(term) if !is_alone && !term.is_empty() => ("-", term),
        _ => ("", argument),
    };
    if is_single_term(term) {
        return match split_spaced_label(term) {
            Some((name, value)) => format!("{sign}{name}:\"{value}\""),
            None => format!("{sign}\"{term}\""),
        };
    }
    let lexemes = split_lexemes(term).unwrap_or_default();
    let has_or = lexemes.iter().any(|lexeme| lexeme.kind == LexemeKind::Or);
    if has_or && !is_alone && parse_query(argument).is_ok() {
        return format!("({argument})");
    }
    argument.to_owned()
}

fn split_spaced_label(term: &str) -> Option<(&str, &str)> {
    split_label(term).filter(|(_, value)| !value.starts_with(' '))
}

/// Whether `term` has spaces and no operator. Among plain words, `and`, `or` and `not` are words.
fn is_single_term(term: &str) -> bool {
    let Ok(lexemes) = split_lexemes(term) else { return false };
    let is_label = split_spaced_label(term).is_some();
    let has_operator = lexemes.iter().enumerate().any(|(index, lexeme)| {
        let source = &term[lexeme.span.clone()];
        match lexeme.kind {
            LexemeKind::Operand => {
                // A phrase can have prefixes, but a label cannot.
                let source = strip_wildcard(source).filter(|_| !is_label).unwrap_or(source);
                source.contains(QUOTES)
                    || source.trim_end_matches('?').contains(['*', '?', '~', '^'])
                        && source.contains(char::is_alphanumeric)
                    || strip_wildcard(source).is_some()
                    || expand_range(source) != Ok(None)
                    || index > 0 && split_label(source).is_some_and(|(_, value)| !value.is_empty())
            }
            LexemeKind::Open | LexemeKind::Close | LexemeKind::OperatorOrWord => false,
            LexemeKind::Unsupported(SyntaxProblem::AmbiguousDash) => source != "-",
            _ => true,
        }
    });
    let has_word_operator = is_label && check_ambiguities(term, &lexemes).is_err();
    (term.is_empty() || term.contains(char::is_whitespace)) && !has_operator && !has_word_operator
}
