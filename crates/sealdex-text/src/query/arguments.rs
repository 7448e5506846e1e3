//! Turns command-line arguments into one query.

use super::error::SyntaxProblem;
use super::lexer::{LexemeKind, split_lexemes};
use super::operand::strip_wildcard;
use super::parser::parse_query;
use super::range::expand_range;
use crate::label::{QUOTES, split_label};

/// Joins `arguments` into a query. The shell has removed their quotes, so an argument with spaces
/// and no operator is one phrase or label.
pub fn join_arguments(arguments: &[String]) -> String {
    let is_alone = arguments.len() == 1;
    let parts = arguments.iter().map(|argument| convert_argument(argument.trim(), is_alone));
    Vec::from_iter(parts).join(" ")
}

fn convert_argument(argument: &str, is_alone: bool) -> String {
    let (sign, term) = match argument.strip_prefix('-') {
        Some(term) if !is_alone && !term.is_empty() => ("-", term),
        _ => ("", argument),
    };
    let Ok(lexemes) = split_lexemes(term) else { return argument.to_owned() };
    let has_operator = lexemes.iter().enumerate().any(|(index, lexeme)| {
        let source = &term[lexeme.span.clone()];
        match lexeme.kind {
            LexemeKind::Operand => {
                source.contains(QUOTES)
                    || source.trim_end_matches('?').contains(['*', '?', '~', '^'])
                        && source.contains(char::is_alphanumeric)
                    || strip_wildcard(source).is_some()
                    || expand_range(source) != Ok(None)
                    || index > 0 && split_label(source).is_some_and(|(_, value)| !value.is_empty())
            }
            LexemeKind::Open | LexemeKind::Close => false,
            LexemeKind::Unsupported(SyntaxProblem::AmbiguousDash) => source != "-",
            _ => true,
        }
    });
    if (term.is_empty() || term.contains(char::is_whitespace)) && !has_operator {
        return match split_label(term).filter(|(_, value)| !value.starts_with(' ')) {
            Some((name, value)) => format!("{sign}{name}:\"{value}\""),
            None => format!("{sign}\"{term}\""),
        };
    }
    let has_or = lexemes.iter().any(|lexeme| lexeme.kind == LexemeKind::Or);
    if has_or && !is_alone && parse_query(argument).is_ok() {
        return format!("({argument})");
    }
    argument.to_owned()
}
