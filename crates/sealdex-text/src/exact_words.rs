//! Splits text into the words under which it is indexed.
//!
//! A *simple word* is a run of letters, digits and combining marks. A *compound* is several simple
//! words joined by single connectors, such as `non-compete` or `bob@acme.com`. Compounds are
//! indexed whole and in parts, so that a search finds either.

use std::borrow::Cow;

use icu_properties::CodePointMapData;
use icu_properties::props::{
    BinaryProperty, GeneralCategory, GeneralCategoryGroup, Ideographic, LineBreak,
};
use icu_segmenter::WordSegmenter;
use indexmap::IndexSet;

use crate::normalize::fold_text;

/// Words longer than this many bytes are not indexed.
pub const MAX_WORD_BYTES: usize = 256;

/// Connectors in the order in which compounds are split.
const CONNECTOR_LEVELS: [&[char]; 3] =
    [&['/', '@'], &['-', '‐', '–'], &['\'', '’', '.', ',', '_', '&', '\u{200c}']];

/// Returns the normalized, distinct words of `text` in order of first occurrence.
pub fn extract_words(text: &str) -> Vec<String> {
    let folded =
        if text.is_ascii() { fold_text(text) } else { Cow::Owned(fold_non_ascii_text(text)) };
    let capacity = (text.len() / 8).min(4096);
    let mut words = WordSet(IndexSet::with_capacity_and_hasher(capacity, Default::default()));
    let mut remainder = &*folded;
    while let Some(start) = remainder.find(char::is_alphanumeric) {
        let (token, after_token) = split_token(&remainder[start..]);
        words.insert_token(token);
        if after_token.starts_with('.') && is_abbreviation(token) {
            words.insert_word(Cow::Borrowed(&remainder[start..=start + token.len()]));
        }
        remainder = after_token;
    }
    words.0.into_iter().map(Cow::into_owned).collect()
}

/// Folds `text`, calling the Unicode algorithms only on the chunks that need them.
fn fold_non_ascii_text(text: &str) -> String {
    let mut folded = String::with_capacity(text.len());
    for chunk in text.split_ascii_whitespace() {
        if chunk.is_ascii() {
            folded.push_str(chunk);
        } else {
            folded.push_str(&fold_text(&isolate_symbols(chunk)));
        }
        folded.push(' ');
    }
    folded.make_ascii_lowercase();
    folded
}

/// Drops invisible characters, and separates the symbols that NFKC would merge into the preceding
/// word: `Acme™` must not become `acmetm`, nor `damages²` become `damages2`.
fn isolate_symbols(text: &str) -> String {
    let mut output = String::with_capacity(text.len());
    for character in text.chars() {
        match (character, get_category(character)) {
            ('\u{ad}' | '\u{200d}' | '\u{2060}' | '\u{feff}', _) => {}
            ('´' | 'ʼ' | '‘', _) => output.push('\''),
            (_, GeneralCategory::OtherSymbol | GeneralCategory::OtherNumber) => {
                output.extend([' ', character, ' ']);
            }
            _ => output.push(character),
        }
    }
    output
}

fn get_category(character: char) -> GeneralCategory {
    CodePointMapData::<GeneralCategory>::new().get(character)
}

fn is_word_character(character: char) -> bool {
    character.is_alphanumeric()
        || !character.is_ascii() && GeneralCategoryGroup::Mark.contains(get_category(character))
}

/// Whether `character` belongs to a script that is written without spaces, such as Han or Thai.
fn needs_segmentation(character: char) -> bool {
    let class = CodePointMapData::<LineBreak>::new().get(character);
    class == LineBreak::Ideographic || class == LineBreak::ComplexContext
}

/// Splits `text`, which starts with a letter or digit, after its first simple word or compound.
fn split_token(text: &str) -> (&str, &str) {
    let end = text.char_indices().find(|&(index, character)| {
        if is_word_character(character) {
            return false;
        }
        let following = &text[index + character.len_utf8()..];
        let is_connector = match character {
            ' ' => false,
            ',' => {
                text[..index].ends_with(char::is_numeric) && following.starts_with(char::is_numeric)
            }
            _ => {
                following.starts_with(char::is_alphanumeric)
                    && CONNECTOR_LEVELS.iter().any(|level| level.contains(&character))
            }
        };
        !is_connector
    });
    text.split_at(end.map_or(text.len(), |(index, _)| index))
}

/// Whether `token` is like `u.s` or `ph.d`, which people type with a final period.
fn is_abbreviation(token: &str) -> bool {
    token.contains('.')
        && token.split('.').all(|part| part.len() <= 2 && part.chars().all(char::is_alphabetic))
}

struct WordSet<'text>(IndexSet<Cow<'text, str>, foldhash::fast::RandomState>);

impl<'text> WordSet<'text> {
    /// Returns false if `word` was already present.
    fn insert_word(&mut self, word: Cow<'text, str>) -> bool {
        word.len() > MAX_WORD_BYTES || self.0.insert(word)
    }

    /// Inserts `word` as written and with ASCII connectors. Returns false if already present.
    fn insert_spellings(&mut self, word: &'text str) -> bool {
        let is_new = self.insert_word(Cow::Borrowed(word));
        if is_new && !word.is_ascii() && word.contains(['’', '‐', '–']) {
            self.insert_word(Cow::Owned(word.replace('’', "'").replace(['‐', '–'], "-")));
        }
        is_new
    }

    /// Inserts `token` and its parts. Each recursive call removes one level of connectors.
    fn insert_token(&mut self, token: &'text str) {
        if !self.insert_spellings(token) || token.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
            return;
        }
        if let Some(stem) = token.strip_suffix("'s").or_else(|| token.strip_suffix("’s")) {
            self.insert_spellings(stem);
            self.insert_parts(stem);
        }
        self.insert_parts(token);
    }

    fn insert_parts(&mut self, token: &'text str) {
        if let Some(level) = CONNECTOR_LEVELS.into_iter().find(|&level| token.contains(level)) {
            token.split(level).for_each(|part| self.insert_token(part));
        } else if !token.is_ascii() && token.contains(needs_segmentation) {
            self.insert_segments(token);
        }
    }

    /// Inserts the words of `token`, which is written without spaces.
    fn insert_segments(&mut self, token: &'text str) {
        let segmenter = WordSegmenter::new_auto(Default::default());
        let mut start = 0;
        for end in segmenter.segment_str(token).skip(1) {
            self.insert_word(Cow::Borrowed(&token[start..end]));
            start = end;
        }
        // The dictionary sometimes cuts through a word, and most words have two ideographs.
        for ((index, first), second) in token.char_indices().zip(token.chars().skip(1)) {
            if [first, second].into_iter().all(Ideographic::for_char) {
                let end = index + first.len_utf8() + second.len_utf8();
                self.insert_word(Cow::Borrowed(&token[index..end]));
            }
        }
    }
}
