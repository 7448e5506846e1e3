//! Turns words into prose, with capitals and punctuation that leave the words as they are.

use super::random::KeyedRng;
use super::word::Word;
use crate::workload::hash_integer;

/// Formats `words` as sentences and paragraphs. A third of the texts have non-ASCII punctuation.
pub(super) fn format_words(words: &[Word], rng: &mut KeyedRng) -> String {
    let (quotes, dash) = match rng.sample_chance(333) {
        true => (["“", "”"], " — "),
        false => (["\"", "\""], " - "),
    };
    let mut text = Vec::with_capacity(words.len() * 7 + 32);
    let mut is_sentence_start = true;
    for word in words {
        let (mut bytes, length) = (word.to_bytes(), word.get_length());
        // Most punctuation depends on the word, as in a repeated phrase, and the rest on the text.
        let word_hash = hash_integer(word.get_key());
        if is_sentence_start || length > 4 && word_hash.is_multiple_of(4) {
            bytes[0].make_ascii_uppercase();
        }
        let may_end_clause = length > 4 && word_hash >> 63 == 0 || bytes[0].is_ascii_digit();
        let choice = if may_end_clause { rng.sample_below(100) } else { 100 };
        let ([opening, closing], separator) = match choice {
            0..24 => (["", ""], ", "),
            24..37 => (["", ""], ". "),
            37..41 => (["", ""], ".\n\n"),
            41..43 => (["", ""], "; "),
            43..46 => (["(", ")"], " "),
            46..48 => (quotes, " "),
            48 => (["", ""], dash),
            _ => (["", ""], " "),
        };
        for part in [opening.as_bytes(), &bytes[..length], closing.as_bytes(), separator.as_bytes()]
        {
            text.extend_from_slice(part);
        }
        is_sentence_start = separator.starts_with('.');
    }
    String::from_utf8(text).expect("words are ASCII")
}
