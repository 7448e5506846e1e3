//! Joins the unquoted operands that are one term of a text: `$ 500`, `5 %` or `U. S. C.`.

use super::error::{AmbiguityKind, QueryError};
use super::lexer::{Lexeme, LexemeKind, Syntax};
use super::pattern::MIN_JOINED_CHARACTERS;
use crate::amount::{is_amount_symbol, is_currency_symbol, is_usually_leading};
use crate::fold::{is_digit, is_letter};
use crate::tokenizer::is_single_letter;

pub(super) fn join_spaced_terms(
    query: &str,
    mut lexemes: &[Lexeme],
    syntax: Syntax,
) -> Vec<Lexeme> {
    let mut joined = Vec::with_capacity(lexemes.len());
    while let Some(first) = lexemes.first() {
        let operands = lexemes.iter().take_while(|lexeme| lexeme.kind == LexemeKind::Operand);
        let count =
            count_joined_operands(operands.map(|lexeme| &query[lexeme.span.clone()]), syntax);
        let span = first.span.start..lexemes[count - 1].span.end;
        joined.push(Lexeme { kind: first.kind, span });
        lexemes = &lexemes[count..];
    }
    joined
}

/// Refuses `30 € 100`, whose symbol `lexemes` have joined with the second number.
pub(super) fn check_currency_sides(query: &str, lexemes: &[Lexeme]) -> Result<(), QueryError> {
    for [first, second] in lexemes.array_windows() {
        let [number, amount] = [first, second].map(|lexeme| &query[lexeme.span.clone()]);
        if let Some((symbol, rest)) = amount.split_once(char::is_whitespace)
            && symbol.strip_prefix(|next| is_currency_symbol(next) && !is_usually_leading(next))
                == Some("")
            && number.starts_with(is_digit)
            && number.chars().all(|next| is_digit(next) || ".,".contains(next))
        {
            let rest = rest.trim_start();
            let spellings =
                [format!("{number}{symbol} {rest}"), format!("{number} {symbol}{rest}")];
            let span = first.span.start..second.span.end;
            return Err(AmbiguityKind::CurrencySide.locate_in(query, span, spellings));
        }
    }
    Ok(())
}

/// Returns how many of the first `operands` form one term, which is at least 1.
fn count_joined_operands<'a>(
    operands: impl Iterator<Item = &'a str> + Clone,
    syntax: Syntax,
) -> usize {
    let is_number = |source: &str| source.starts_with(is_digit) && !source.contains("..");
    let is_currency = |source: &str| source.strip_prefix(is_currency_symbol) == Some("");
    let [first, second, third] = [0, 1, 2].map(|index| operands.clone().nth(index).unwrap_or(""));
    let has_trailing_symbol = second.strip_prefix(is_amount_symbol) == Some("")
        && !(is_currency(second) && is_number(third));
    if is_currency(first) && is_number(second) || is_number(first) && has_trailing_symbol {
        return 2;
    }
    let mut has_several_letters = false;
    let initials = operands.take_while(move |source| {
        // `U.S. C.` is one abbreviation, but `S.E.C. F.T.C.` and `U.S. U.K.` are two.
        let is_separate = match source.matches(is_letter).count() {
            0 | 1 => false,
            MIN_JOINED_CHARACTERS.. => true,
            _ => std::mem::replace(&mut has_several_letters, true),
        };
        if is_separate && syntax == Syntax::Current {
            return false;
        }
        let is_versus =
            |letters: &str| letters == "v" || letters == "V" && syntax != Syntax::Current;
        let letters = source.strip_suffix('.').filter(|letters| !is_versus(letters));
        letters.is_some_and(|letters| letters.split('.').all(is_single_letter))
    });
    let letter_count = initials.clone().flat_map(|source| source.matches(is_letter)).count();
    if letter_count >= MIN_JOINED_CHARACTERS { initials.count() } else { 1 }
}
