//! Splits an address header at its addresses, wherever its commas are.

use std::sync::LazyLock;

use regex::Regex;

/// A quoted name, a comment or an encoded word, which are skipped; an address; or a semicolon.
static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
    let address = r#"<[^<>]*>|[^\s<>,;:"()]+@[^\s<>,;:"()]+"#;
    Regex::new(&format!(r#""[^"]*"|\([^()]*\)|=\?\S*?\?.\?[^?]*\?=|({address})|(;)"#))
        .expect("the pattern is valid")
});

/// Returns the addresses that a list archive has written as `ida at firm.example` in `value`.
pub(super) fn list_obscured_addresses(value: &str) -> Vec<String> {
    static OBSCURED_ADDRESS: LazyLock<Regex> = LazyLock::new(|| {
        let pattern =
            r"(?i-u)([\w.+'-]+)(?:\s+at\s+|\s*[(\[]at[)\]]\s*)((?:[\w-]+\.)+[a-z]{2,})\b(@?)";
        Regex::new(pattern).expect("the pattern is valid")
    });
    let matches = OBSCURED_ADDRESS.captures_iter(value).filter(|address| address[3].is_empty());
    matches.map(|address| format!("{}@{}", &address[1], &address[2])).collect()
}

/// Returns each mailbox of the header `value` as it is written, and the number of addresses.
pub(super) fn split_mailboxes(value: &str) -> (Vec<&str>, usize) {
    let mut segments = Vec::new();
    let mut address_count = 0;
    let mut start = 0;
    for token in TOKEN.captures_iter(value) {
        address_count += usize::from(token.get(1).is_some());
        if let Some(last) = token.get(1).or(token.get(2)) {
            segments.push(&value[start..last.end()]);
            start = last.end();
        }
    }
    segments.push(&value[start..]);
    let is_separator = |character: char| character.is_whitespace() || ",;".contains(character);
    (
        segments.into_iter().map(|segment| segment.trim_matches(is_separator)).collect(),
        address_count,
    )
}
