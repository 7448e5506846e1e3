//! Email addresses. Each is one term of its field, so that it matches no longer address.

use crate::fold::{is_letter_or_digit, is_mark};

/// Returns each `local@domain.tld` of `folded`. Gateways append further parts, as in `a@b.com@NOTES`.
pub(crate) fn list_addresses(folded: &str) -> Vec<String> {
    let is_word_character = |next| is_letter_or_digit(next) || is_mark(next);
    let is_separator = |next| !is_word_character(next) && !"@.-_+'&".contains(next);
    let mut addresses = Vec::new();
    for chunk in folded.split(is_separator) {
        for (local, rest) in chunk.split('@').zip(chunk.split('@').skip(1)) {
            let local = local.trim_start_matches(['\'', '.']);
            let domain = rest.split(['\'', '&', '+']).next().unwrap_or_default();
            let domain = domain.trim_end_matches(|last| !is_word_character(last));
            if !local.is_empty() && domain.contains('.') {
                addresses.push(format!("{local}@{domain}"));
            }
        }
    }
    addresses
}
