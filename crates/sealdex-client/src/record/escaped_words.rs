//! Keeps an imported word such as `client:acme` from sharing the term of that label.

use std::borrow::Cow;

use sealdex_text::limits::MAX_TERM_BYTES;
use sealdex_text::term::has_label_term;

const PREFIX: &str = "W:";

/// Returns the term under which a record stores `word`. Distinct words have distinct terms.
pub(super) fn escape_word(word: &str) -> Cow<'_, str> {
    if !has_label_term(word) {
        return word.into();
    } else if PREFIX.len() + word.len() <= MAX_TERM_BYTES {
        return format!("{PREFIX}{word}").into();
    }
    let suffix = format!(":{}", &blake3::hash(word.as_bytes()).to_hex()[..32]);
    let length = word.floor_char_boundary(MAX_TERM_BYTES - PREFIX.len() - suffix.len());
    format!("{PREFIX}{}{suffix}", &word[..length]).into()
}

/// Reverts [`escape_word`], except for the end of a word that had no room for the prefix.
pub(super) fn unescape_word(term: &str) -> &str {
    term.strip_prefix(PREFIX).unwrap_or(term)
}
