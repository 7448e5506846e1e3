//! Turns a token stream back into text.

use std::ops::Range;

use crate::PART_SEPARATOR;
use crate::amount::{iter_amount_tokens, restore_amount};
use crate::fold::{SOFT_HYPHEN, SUPERSCRIPT_DIGITS, is_unspaced};
use crate::stream::{Symbol, iter_symbols};
use crate::term::WORD_BREAK;

/// Returns a text whose token stream is `stream`, which is the result of one
/// [`Analyzer::add_text`](crate::Analyzer::add_text). Case, accents and punctuation are lost.
pub fn restore_text(words: &[&str], stream: &[u8]) -> String {
    let mut text = String::with_capacity(stream.len() * 4);
    // The separators inside a joined word give these again.
    let symbols = iter_symbols(stream).filter(|symbol| {
        !matches!(*symbol, Symbol::JoinedWord { word_index, .. } if words[word_index as usize] == WORD_BREAK)
    });
    let footnotes = list_footnotes(words, symbols.clone());
    // Superscripts give the words that span them again.
    let is_in_footnote = |position: usize| {
        let index = footnotes.partition_point(|footnote| footnote.end <= position);
        footnotes.get(index).is_some_and(|footnote| footnote.contains(&position))
    };
    let mut symbols = locate_symbols(symbols).filter(|&(position, symbol)| {
        !matches!(symbol, Symbol::JoinedWord { token_count, .. } if is_in_footnote(position + token_count as usize - 1))
    });
    while let Some((position, symbol)) = symbols.next() {
        match symbol {
            Symbol::Word(word_index)
                if is_in_footnote(position)
                    && let Some(digit) = find_superscript(words[word_index as usize]) =>
            {
                text.push(digit);
            }
            Symbol::Word(word_index) => {
                let word = words[word_index as usize];
                text.push_str(word);
                text.extend((!word.starts_with(is_unspaced)).then_some(' '));
            }
            Symbol::JoinedWord { word_index, token_count } => {
                let word = words[word_index as usize];
                let mut tokens = symbols.by_ref().map(|(_, symbol)| symbol);
                text += &restore_joined_word(word, token_count as usize, words, &mut tokens);
            }
            Symbol::Gap => text.push(';'),
            Symbol::PartEnd => text.push(PART_SEPARATOR),
        }
    }
    text.truncate(text.strip_suffix(PART_SEPARATOR).unwrap_or(&text).len());
    text
}

/// Pairs each of `symbols` with the number of tokens before it.
fn locate_symbols(symbols: impl Iterator<Item = Symbol>) -> impl Iterator<Item = (usize, Symbol)> {
    symbols.scan(0, |token_count, symbol| {
        let position = *token_count;
        *token_count += usize::from(matches!(symbol, Symbol::Word(_)));
        Some((position, symbol))
    })
}

/// Returns the positions of each footnote number, ascending. A joined word that equals its own first
/// token spans it.
fn list_footnotes(words: &[&str], symbols: impl Iterator<Item = Symbol>) -> Vec<Range<usize>> {
    let mut footnotes = Vec::new();
    let mut joined_words = Vec::new();
    for (position, symbol) in locate_symbols(symbols) {
        match symbol {
            Symbol::JoinedWord { word_index, token_count } => {
                joined_words.push((words[word_index as usize], token_count as usize));
            }
            Symbol::Word(word_index) => {
                let extension =
                    joined_words.drain(..).find(|(word, _)| *word == words[word_index as usize]);
                footnotes.extend(extension.map(|(_, count)| position + 1..position + count));
            }
            Symbol::Gap | Symbol::PartEnd => {}
        }
    }
    footnotes
}

fn find_superscript(word: &str) -> Option<char> {
    SUPERSCRIPT_DIGITS.get(word.parse::<usize>().ok().filter(|_| word.len() == 1)?).copied()
}

/// Returns the token that `joined_word` spells, if it is a compound. Only soft hyphens give one.
fn restore_soft_hyphens(joined_word: &str) -> Option<String> {
    joined_word
        .contains('-')
        .then(|| joined_word.replace('-', SOFT_HYPHEN.encode_utf8(&mut [0; 2])))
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
    let mut compound = restore_soft_hyphens(joined_word);
    while tokens.len() < token_count {
        match symbols.next() {
            Some(Symbol::JoinedWord { word_index, token_count }) => {
                nested_end = tokens.len() + token_count as usize;
                compound = restore_soft_hyphens(words[word_index as usize]);
            }
            Some(Symbol::Word(word_index)) => {
                let token = words[word_index as usize];
                tokens.push(compound.take().unwrap_or_else(|| token.to_owned()));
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
