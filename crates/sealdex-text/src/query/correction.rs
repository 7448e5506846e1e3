//! Replaces the words of a typed query that may be misspelled.

use std::ops::Range;

use super::lexer::{LexemeKind, Syntax};
use super::parser::{parse_stemmed_query, read_lexemes};
use super::stemming::Stemming;
use super::word_operators::replace_spans;
use crate::fold::{fold_words, is_letter};
use crate::label::QUOTES;
use crate::spelling::list_close_spellings;
use crate::term::Term;

/// Nearly every shorter word is within one edit of an unrelated one.
const MIN_WORD_CHARACTERS: usize = 3;
/// Further words of a query are not corrected.
const MAX_CORRECTED_WORDS: usize = 4;

/// Some words of a query, and the spellings that could replace each.
pub struct Correction<'a> {
    query: &'a str,
    /// The ascending spans of the words. The first spelling of each is its own.
    words: Vec<(Range<usize>, Vec<Term>)>,
}

impl<'a> Correction<'a> {
    /// Takes the words in the `spans` of `query` that have only letters, also those of phrases.
    pub fn new(query: &'a str, spans: &[Range<usize>]) -> Self {
        let lexemes = read_lexemes(query, Syntax::Current).unwrap_or_default().into_iter();
        let operands = lexemes.filter(|lexeme| {
            lexeme.kind == LexemeKind::Operand
                && spans.iter().any(|span| span.contains(&lexeme.span.start))
                && !query[lexeme.span.clone()].contains(':')
        });
        let is_separator = |next: char| next.is_whitespace() || QUOTES.contains(&next);
        let words = operands.flat_map(|operand| {
            let parts = query[operand.span.clone()].split_inclusive(is_separator);
            parts.scan(operand.span.start, move |end, part| {
                let start = std::mem::replace(end, *end + part.len());
                Some(start..start + part.trim_end_matches(is_separator).len())
            })
        });
        let words = words.filter_map(|span| {
            let word = fold_words(&query[span.clone()]);
            let has_only_letters = |word: &str| word.chars().all(is_letter);
            if word.chars().count() < MIN_WORD_CHARACTERS || !has_only_letters(&word) {
                return None;
            }
            let mut spellings = list_close_spellings(&word)?;
            spellings.retain(|spelling| has_only_letters(spelling));
            Some((span, spellings))
        });
        Self { query, words: words.take(MAX_CORRECTED_WORDS).collect() }
    }

    /// Returns the spellings of all words, for [`Self::correct_query`].
    pub fn list_spellings(&self) -> Vec<Term> {
        self.words.iter().flat_map(|(_, spellings)| spellings).cloned().collect()
    }

    /// Replaces each word that no text has by its commonest spelling. `text_counts` has an entry for
    /// each of [`Self::list_spellings`]. Returns `None` if no word changes, or the result is refused.
    pub fn correct_query(&self, mut text_counts: &[u64], stemming: Stemming) -> Option<String> {
        let replacements = Vec::from_iter(self.words.iter().filter_map(|(span, spellings)| {
            let counts = text_counts.split_off(..spellings.len())?;
            let (&count, spelling) = counts.iter().zip(spellings).max()?;
            (counts[0] == 0 && count > 0).then(|| (span.clone(), spelling))
        }));
        let is_changed = !replacements.is_empty();
        let corrected = replace_spans(self.query, 0..self.query.len(), replacements.into_iter());
        (is_changed && parse_stemmed_query(&corrected, stemming).is_ok()).then_some(corrected)
    }
}
