//! Turns command-line arguments into one query.

use super::error::{AmbiguityKind, QueryError, SyntaxProblem};
use super::lexer::{Lexeme, LexemeKind, Syntax, split_lexemes};
use super::operand::{is_punctuation, strip_wildcard};
use super::parser::{check_foreign_operators, parse_query, read_lexemes};
use super::range::expand_range;
use super::typed_label::{quote_range_name, split_ambiguous_label, split_typed_label};
use super::word_operators::{check_ambiguities, spell_operators};
use crate::label::QUOTES;

/// Joins `arguments` into a query. The shell has removed their quotes, so an argument with spaces
/// and no operator is one phrase or label.
pub fn join_arguments(arguments: &[String]) -> Result<String, QueryError> {
    // The quotes that an argument gets would make such an operator text.
    for argument in arguments.iter().map(|argument| argument.trim()) {
        if split_spaced_label(argument.trim_start_matches('-')).is_none()
            && is_single_term(argument)
        {
            check_foreign_operators(argument)?;
        }
    }
    join_unchecked_arguments(&Vec::from_iter(arguments.iter().map(|next| mark_leading_range(next))))
}

/// Quotes the name of the range that starts `fee/hour:100.. invoice`, so that it is not one label.
fn mark_leading_range(argument: &str) -> String {
    let term = argument.trim().trim_start_matches('-');
    match term.split_once(char::is_whitespace) {
        Some((first, _)) if is_single_term(term) => {
            argument.replacen(first, &quote_range_name(first), 1)
        }
        _ => argument.to_owned(),
    }
}

/// Like [`join_arguments`], for the keyword of a stored rule.
pub(super) fn join_unchecked_arguments(arguments: &[String]) -> Result<String, QueryError> {
    let is_alone = arguments.len() == 1;
    let parts = arguments.iter().map(|argument| convert_argument(argument.trim(), is_alone));
    let parts = parts.collect::<Result<Vec<_>, _>>()?;
    let list_kinds = |index: usize| {
        let lexemes = parts.get(index).and_then(|part| split_lexemes(part, Syntax::Current).ok());
        Vec::from_iter(lexemes.into_iter().flatten().map(|lexeme| lexeme.kind))
    };
    let operands = parts.iter().enumerate().map(|(index, part)| {
        let [previous, own, next] = [index.wrapping_sub(1), index, index + 1].map(list_kinds);
        let is_or = |kind: &LexemeKind| *kind == LexemeKind::Or;
        // An operator in another argument takes all of this one.
        let is_bound = previous.last().is_some_and(|last| is_or(last) || last.binds_next_operand())
            || next.first().is_some_and(|first| is_or(first) || first.binds_previous_operand());
        let needs_group = !is_alone && own.iter().any(is_or) || is_bound && own.len() > 1;
        if needs_group && parse_query(part).is_ok() { format!("({part})") } else { part.clone() }
    });
    Ok(Vec::from_iter(operands).join(" "))
}

/// Returns the label that `argument` spells if that has a space in its name, and the two spellings
/// of the argument. A query reads `matter no:1042` as a word and a label.
pub fn read_spaced_name(argument: &str) -> Option<(String, [String; 2])> {
    let argument = argument.trim();
    let (sign, term) = argument.strip_prefix('-').map_or(("", argument), |term| ("-", term));
    let (name, value) = term.split_once(':')?;
    let is_plain =
        name.contains(char::is_whitespace) && is_single_term(name) && !is_single_term(term);
    let value = match value.contains(char::is_whitespace) && !value.contains(QUOTES) {
        true => format!("\"{value}\""),
        false => value.to_owned(),
    };
    let label = format!("\"{name}\":{value}");
    let is_label = is_plain && split_lexemes(&label, Syntax::Current).ok()?.len() == 1;
    let spellings = [[sign, &label].concat(), spell_separate_terms(argument).ok()?];
    (is_label && parse_query(&label).is_ok()).then_some((label, spellings))
}

/// Refuses a whole query that [`join_arguments`] would read as one phrase or label, and a search
/// field as separate terms.
pub fn check_query_argument(query: &str) -> Result<(), QueryError> {
    check_foreign_operators(query).and_then(|()| check_argument_readings(query))
}

/// Like [`check_query_argument`], for the query of a stored hold.
pub(super) fn check_argument_readings(query: &str) -> Result<(), QueryError> {
    let query = query.trim();
    if read_lexemes(query, Syntax::Current)?.len() < 2 || !is_single_term(query) {
        return Ok(());
    }
    let [as_phrase, as_words] = [quote_term(query), spell_separate_terms(query)?];
    Err(match split_spaced_label(query) {
        Some(_) => {
            AmbiguityKind::LabelOrTerms.locate_in(query, 0..query.len(), [as_phrase, as_words])
        }
        None => QueryError::AmbiguousPhrase { as_phrase, as_words },
    })
}

/// Returns `query` with an operator in upper case between any two of its terms.
fn spell_separate_terms(query: &str) -> Result<String, QueryError> {
    let spelled = spell_operators(query, &read_lexemes(query, Syntax::Current)?);
    let mut words = Vec::new();
    let mut follows_operand = false;
    for Lexeme { kind, span } in read_lexemes(&spelled, Syntax::Current)? {
        if follows_operand && matches!(kind, LexemeKind::Operand | LexemeKind::Open) {
            words.push("AND");
        }
        let is_dropped = kind == LexemeKind::Operand && is_punctuation(&spelled[span.clone()]);
        words.push(match kind {
            LexemeKind::And => "AND",
            LexemeKind::Not => "NOT",
            _ => &spelled[span],
        });
        // The `&` of `Smith & Jones` is no term of its own.
        follows_operand = matches!(kind, LexemeKind::Operand | LexemeKind::Close) && !is_dropped;
    }
    Ok(words.join(" "))
}

fn quote_term(term: &str) -> String {
    match split_spaced_label(term) {
        Some((name, value)) => format!("{name}:\"{value}\""),
        None => format!("\"{term}\""),
    }
}

fn convert_argument(argument: &str, is_alone: bool) -> Result<String, QueryError> {
    let (sign, term) = match argument.strip_prefix('-') {
        Some(term) if !is_alone && !term.is_empty() => ("-", term),
        _ => ("", argument),
    };
    let lexemes = split_lexemes(term, Syntax::Current).unwrap_or_default();
    if is_single_term(term) {
        // `client:Smith and Jones` is a name, but `client:acme and lease` is a query.
        if split_spaced_label(term).is_some() && check_ambiguities(term, &lexemes).is_err() {
            let spellings = [quote_term(term), spell_separate_terms(term)?];
            let spellings = spellings.map(|spelling| [sign, &spelling].concat());
            return Err(AmbiguityKind::LabelOrTerms.locate_in(
                argument,
                0..argument.len(),
                spellings,
            ));
        }
        if let Some((name, value)) = split_ambiguous_label(term) {
            let spellings = [format!("{sign}\"{name}\":\"{value}\""), format!("{sign}\"{term}\"")];
            return Err(AmbiguityKind::LabelOrText.locate_in(
                argument,
                0..argument.len(),
                spellings,
            ));
        }
        return Ok([sign, &quote_term(term)].concat());
    }
    Ok(argument.to_owned())
}

fn split_spaced_label(term: &str) -> Option<(&str, &str)> {
    split_typed_label(term, Syntax::Current).filter(|(_, value)| !value.starts_with(' '))
}

/// Whether `term` has spaces and no operator. Among plain words, `and`, `or` and `not` are words.
fn is_single_term(term: &str) -> bool {
    let Ok(lexemes) = split_lexemes(term, Syntax::Current) else { return false };
    let is_label = split_spaced_label(term).is_some();
    let has_operator = lexemes.iter().enumerate().any(|(index, lexeme)| {
        let source = &term[lexeme.span.clone()];
        match lexeme.kind {
            LexemeKind::Operand => {
                // A phrase can have prefixes and word forms, but a label cannot.
                let word = strip_wildcard(source).or(source.strip_suffix('~'));
                let source = word.filter(|_| !is_label).unwrap_or(source);
                source.contains(QUOTES)
                    || source.trim_end_matches('?').contains(['*', '?', '~', '^'])
                        && source.contains(char::is_alphanumeric)
                    // The `!` of `client:Yahoo! Inc` is part of the label.
                    || strip_wildcard(source).is_some() && (index > 0 || !is_label)
                    || expand_range(source) != Ok(None)
                    || index > 0 && split_typed_label(source, Syntax::Current).is_some_and(|(_, value)| !value.is_empty())
            }
            LexemeKind::Open | LexemeKind::Close | LexemeKind::OperatorOrWord => false,
            LexemeKind::Unsupported(SyntaxProblem::AmbiguousDash) => source != "-",
            _ => true,
        }
    });
    let is_exclusion = |lexeme: &Lexeme| lexeme.kind == LexemeKind::Not;
    // After a label, `and not` is an operator.
    let has_word_operator = is_label
        && read_lexemes(term, Syntax::Current).is_ok_and(|all| all.iter().any(is_exclusion));
    (term.is_empty() || term.contains(char::is_whitespace)) && !has_operator && !has_word_operator
}
