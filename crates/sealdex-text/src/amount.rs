//! Amounts: numbers with a currency symbol or a percent sign, such as `$1,500`, `20 €` or `2.5%`.
//!
//! Each is also an index term, with the currency first and without spaces or zero cents.

use icu_properties::props::GeneralCategoryGroup;

use crate::fold::{Rules, is_digit, is_in_category, is_invisible, is_line_end};

/// What may stand between a number and its symbol, as in `$ (500)`.
const PADDING: [char; 6] = [' ', '\t', '\u{a0}', '\u{202f}', '(', ')'];
const DIGIT_SEPARATORS: [char; 2] = ['.', ','];

pub(crate) fn is_currency_symbol(character: char) -> bool {
    character == '$'
        || !character.is_ascii() && is_in_category(character, GeneralCategoryGroup::CurrencySymbol)
}

pub(crate) fn is_amount_symbol(character: char) -> bool {
    character == '%' || is_currency_symbol(character)
}

/// Returns the symbol of a number that stands between `preceding` and `following`.
pub(crate) fn find_symbol(preceding: &str, following: &str, rules: Rules) -> Option<char> {
    let is_padding =
        |next: char| PADDING.contains(&next) || rules == Rules::Current && is_invisible(next);
    let mut rest = following.trim_start_matches(is_padding).chars();
    let trailing = rest.next().filter(|&symbol| is_amount_symbol(symbol));
    if trailing == Some('%') {
        return trailing;
    }
    let preceding = preceding.strip_suffix('.').unwrap_or(preceding).trim_end_matches(is_padding);
    let leading = preceding.chars().next_back().filter(|&symbol| is_currency_symbol(symbol));
    // The symbol of `2019 $ 500`, `2019 €500` or `2019 $[***]` belongs to the next number.
    leading.or(trailing.filter(|&symbol| {
        let next = rest.as_str().trim_start_matches(is_padding);
        let is_separate = rules == Rules::Current && !following.starts_with(symbol);
        let number = if is_usually_leading(symbol) { next } else { rest.as_str() };
        !(number.starts_with(is_digit) || is_separate && starts_with_placeholder(symbol, next))
    }))
}

/// Returns the symbol that a line end separates from a number. `preceding` is all that follows the
/// previous token, and `follows_number` tells whether that ends with a digit.
pub(crate) fn find_wrapped_symbol(
    preceding: &str,
    following: &str,
    follows_number: bool,
) -> Option<char> {
    let is_padding = |next: char| PADDING.contains(&next) || is_invisible(next);
    let is_space = |next: char| is_padding(next) || is_line_end(next);
    let mut before = preceding.trim_end_matches(is_space).chars();
    let leading = before.next_back().filter(|&symbol| {
        let gap = before.as_str();
        // The symbol of `100$` or `20 €` belongs to the number in its own line.
        let is_trailing = follows_number
            && gap.chars().all(is_padding)
            && (gap.is_empty() || !is_usually_leading(symbol));
        is_currency_symbol(symbol) && !is_trailing
    });
    let rest = following.trim_start_matches(is_space);
    leading.or(rest.chars().next().filter(|&symbol| {
        let next = rest[symbol.len_utf8()..].trim_start_matches(is_space);
        let is_leading = is_usually_leading(symbol)
            || next.starts_with(is_digit)
            || starts_with_placeholder(symbol, next);
        symbol == '%' || is_currency_symbol(symbol) && !is_leading
    }))
}

pub(crate) fn is_usually_leading(symbol: char) -> bool {
    matches!(symbol, '$' | '£')
}

/// Whether `text`, which follows `symbol`, starts with a redacted or blank number, or with cents.
fn starts_with_placeholder(symbol: char, text: &str) -> bool {
    match text.strip_prefix('[') {
        // `20 €[1]` has a footnote.
        Some(inner) if !is_usually_leading(symbol) => {
            inner.trim_start().starts_with(['*', '_', '●', '•', '.', ']'])
        }
        Some(_) => true,
        None => {
            ["***", "___", "xx", "XX", "●"].iter().any(|blank| text.starts_with(blank))
                || text.strip_prefix('.').is_some_and(|cents| cents.starts_with(is_digit))
        }
    }
}

/// Returns the index term of `number` with `symbol`.
pub(crate) fn format_amount(number: &str, symbol: char, rules: Rules) -> String {
    let number = number.strip_prefix('0').filter(|rest| rest.starts_with('.')).unwrap_or(number);
    if symbol == '%' {
        return format!("{number}%");
    }
    let whole = match number.strip_suffix("00").and_then(|rest| rest.strip_suffix(DIGIT_SEPARATORS))
    {
        Some("") if rules == Rules::Current => "0",
        Some("") | None => number,
        Some(whole) => whole,
    };
    format!("{symbol}{whole}")
}

/// Whether `number` is like `1,250.75`, `1250` or `12,34,567`, so that no comma of it ends a field.
pub(crate) fn is_grouped_number(number: &str) -> bool {
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    // A unit may follow the last digits, as in `$50,000U.S.`.
    let count_digits = |group: &str| group.chars().take_while(|&next| is_digit(next)).count();
    let widths = Vec::from_iter(whole.split(',').map(count_digits));
    let is_grouped = match widths[..] {
        [_] => true,
        [1..=3, ref inner @ .., 3] => inner.iter().all(|width| matches!(width, 2 | 3)),
        _ => false,
    };
    is_grouped && !fraction.contains(DIGIT_SEPARATORS)
}

/// Whether `number` is like `1.250,75` or `36,5`, whose comma can be a decimal point.
pub(crate) fn has_decimal_comma(number: &str) -> bool {
    number.split_once(',').is_some_and(|(whole, fraction)| {
        is_grouped_number(&whole.replace('.', ",")) && !fraction.contains(DIGIT_SEPARATORS)
    })
}

/// Inverts [`format_amount`] for a number that was written with `token_count` tokens.
pub(crate) fn restore_amount(term: &str, token_count: usize) -> String {
    let number = term.trim_matches(is_amount_symbol);
    if iter_amount_tokens(term).count() == token_count {
        term.to_owned()
    } else if number.starts_with('.') {
        term.replacen('.', "0.", 1)
    } else {
        format!("{term}.00")
    }
}

/// Returns the tokens that every spelling of `term` has, or none if it is not an amount.
pub(crate) fn iter_amount_tokens(term: &str) -> impl Iterator<Item = &str> {
    let number = term.strip_prefix(is_currency_symbol).or(term.strip_suffix('%'));
    let number = number.filter(|number| number.trim_start_matches('.').starts_with(is_digit));
    number.unwrap_or_default().split(DIGIT_SEPARATORS).filter(|token| !token.is_empty())
}
