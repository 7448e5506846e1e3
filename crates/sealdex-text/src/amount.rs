//! Amounts: numbers with a currency symbol or a percent sign, such as `$1,500`, `20 €` or `2.5%`.
//!
//! Each is also an index term, with the currency first and without spaces or zero cents.

use icu_properties::props::GeneralCategoryGroup;

use crate::fold::{is_digit, is_in_category};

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
pub(crate) fn find_symbol(preceding: &str, following: &str) -> Option<char> {
    let mut rest = following.trim_start_matches(PADDING).chars();
    let trailing = rest.next().filter(|&symbol| is_amount_symbol(symbol));
    if trailing == Some('%') {
        return trailing;
    }
    let preceding = preceding.strip_suffix('.').unwrap_or(preceding).trim_end_matches(PADDING);
    let leading = preceding.chars().next_back().filter(|&symbol| is_currency_symbol(symbol));
    // The symbol of `2019 $ 500` or `2019 €500` belongs to the next number.
    leading.or(trailing.filter(|symbol| match symbol {
        '$' | '£' => !rest.as_str().trim_start_matches(PADDING).starts_with(is_digit),
        _ => !rest.as_str().starts_with(is_digit),
    }))
}

/// Returns the index term of `number` with `symbol`.
pub(crate) fn format_amount(number: &str, symbol: char) -> String {
    let number = number.strip_prefix('0').filter(|rest| rest.starts_with('.')).unwrap_or(number);
    if symbol == '%' {
        return format!("{number}%");
    }
    let whole = number.strip_suffix("00").and_then(|rest| rest.strip_suffix(DIGIT_SEPARATORS));
    format!("{symbol}{}", whole.filter(|whole| !whole.is_empty()).unwrap_or(number))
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
