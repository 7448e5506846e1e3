//! Turns a token stream back into text.

use crate::PART_SEPARATOR;
use crate::amount::{iter_amount_tokens, restore_amount};
use crate::fold::is_unspaced;
use crate::stream::{Symbol, iter_symbols};
use crate::term::WORD_BREAK;

/// Returns a text whose token stream is `stream`, which is the result of one
/// [`Analyzer::add_text`](crate::Analyzer::add_text). Case, accents and punctuation are lost.
pub fn restore_text(words: &[&str], stream: &[u8]) -> String {
    let mut text = String::with_capacity(stream.len() * 4);
    // The separators inside a joined word give these again.
    let mut symbols = iter_symbols(stream).filter(|symbol| {
        !matches!(*symbol, Symbol::JoinedWord { word_index, .. } if words[word_index as usize] == WORD_BREAK)
    });
    while let Some(symbol) = symbols.next() {
        match symbol {
            Symbol::Word(word_index) => {
                let word = words[word_index as usize];
                text.push_str(word);
                text.extend((!word.starts_with(is_unspaced)).then_some(' '));
            }
            Symbol::JoinedWord { word_index, token_count } => {
                let word = words[word_index as usize];
                text += &restore_joined_word(word, token_count as usize, words, &mut symbols);
            }
            Symbol::Gap => text.push(';'),
            Symbol::PartEnd => text.push(PART_SEPARATOR),
        }
    }
    text.truncate(text.strip_suffix(PART_SEPARATOR).unwrap_or(&text).len());
    text
}

/// Consumes the `token_count` tokens of `joined_word` from `symbols`, and returns their text. It
/// ends with a separator that joins it to no other word.
fn restore_joined_word(
    joined_word: &str,
    token_count: usize,
    words: &[&str],
    symbols: &mut impl Iterator<Item = Symbol>,
) -> String {
    let mut tokens = Vec::new();
    let mut abbreviation = String::new();
    let mut nested_end = 0;
    while tokens.len() < token_count {
        match symbols.next() {
            Some(Symbol::JoinedWord { token_count, .. }) => {
                nested_end = tokens.len() + token_count as usize;
            }
            Some(Symbol::Word(word_index)) => {
                let token = words[word_index as usize];
                tokens.push(token);
                abbreviation.extend([token, if tokens.len() < nested_end { "." } else { ". " }]);
            }
            _ => return format!("{}{PART_SEPARATOR}", tokens.join(" ")),
        }
    }
    if nested_end > 0 && joined_word.chars().count() == token_count {
        abbreviation + ";"
    } else if iter_amount_tokens(joined_word).next().is_some() {
        restore_amount(joined_word, token_count) + "; "
    } else {
        tokens.join("\u{200b}") + " "
    }
}
