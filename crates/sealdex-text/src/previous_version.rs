//! What is known of a document that an earlier version of the analyzer indexed. Its labels are, but
//! reindexing may find any word, position, field or date.

use foldhash::HashSet;

use crate::PART_SEPARATOR;
use crate::amount::is_currency_symbol;
use crate::analyzer::ANALYZER_VERSION;
use crate::fold::is_unspaced;
use crate::query::{Condition, Query};
use crate::stream::{Symbol, iter_symbols};
use crate::term::{
    HAS_ANALYSIS_5, HAS_MEMBERS, HAS_OCR, HAS_PREVIOUS_ANALYSIS, HAS_TEXT, IS_OUTDATED,
    can_be_word, is_extracted, is_range_term, is_subject_or_copy,
};
use crate::tokenizer::is_single_letter;

/// The oldest version whose documents are searched while they wait to be indexed again.
pub const FIRST_ACTIVE_VERSION: u8 = 4;
/// The version that did not join abbreviations with spaces, such as `U. S. C.`.
pub const PREVIOUS_ANALYZER_VERSION: u8 = 2;
const MAX_ABBREVIATION_LETTERS: usize = 6;
/// Single letters spell these by chance, as in `A's` or `W I T N E S S`, and queries mean the word.
const FUNCTION_WORDS: [&str; 24] = [
    "an", "and", "any", "are", "as", "at", "be", "by", "do", "for", "he", "if", "in", "is", "it",
    "me", "no", "not", "of", "on", "or", "so", "the", "to",
];

/// Returns each abbreviation that consecutive single letters of `stream` may be, so that a wall on
/// one hides the document before it is reindexed.
pub fn list_possible_abbreviations(words: &[&str], stream: &[u8]) -> HashSet<String> {
    let mut terms = HashSet::default();
    let mut letters = Vec::new();
    for symbol in iter_symbols(stream) {
        match symbol {
            Symbol::Word(index) if is_single_letter(words[index as usize]) => {
                letters.push(words[index as usize]);
                for letter_count in 2..=letters.len().min(MAX_ABBREVIATION_LETTERS) {
                    let word = letters[letters.len() - letter_count..].concat();
                    if !FUNCTION_WORDS.contains(&word.as_str()) {
                        terms.insert(word);
                    }
                }
            }
            Symbol::JoinedWord { .. } => {}
            _ => letters.clear(),
        }
        if terms.len() >= crate::limits::MAX_FIELD_WORDS {
            break;
        }
    }
    terms
}

/// Whether `text` has the form in which an export rebuilds a file's text from its tokens. Since
/// version 3 that has the punctuation of amounts, and ends with a [`PART_SEPARATOR`].
pub fn is_rebuilt_text(text: &str) -> bool {
    if text.ends_with(PART_SEPARATOR) {
        return !text.bytes().any(|byte| byte.is_ascii_uppercase() || byte == b'\n');
    }
    let is_normalized = |byte: u8| {
        !byte.is_ascii() || matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b' ' | b';' | 0x1e)
    };
    (text.is_empty() || text.ends_with(|last| last == ' ' || is_unspaced(last)))
        && text.bytes().all(is_normalized)
}

/// Whether a rebuilt text can give `word` although the original text did not: an amount, a compound,
/// or the zeros that complete an amount.
pub fn may_be_artifact(word: &str) -> bool {
    word.contains(|next: char| next.is_ascii_punctuation() || is_currency_symbol(next))
        || word.bytes().all(|byte| byte == b'0')
}

impl Query {
    /// Returns the query for the documents that are waiting to be indexed again.
    pub fn select_outdated_documents() -> Self {
        Self::select_documents_before(ANALYZER_VERSION)
    }

    /// Returns the query for the texts and files that lack the terms of `analyzer_version`, which is
    /// at least [`FIRST_ACTIVE_VERSION`].
    pub fn select_documents_before(analyzer_version: u8) -> Self {
        match analyzer_version {
            ..=FIRST_ACTIVE_VERSION => {
                Self::any([IS_OUTDATED, HAS_PREVIOUS_ANALYSIS].map(Self::from_term))
            }
            _ => Self::all([Self::from_term(HAS_TEXT), !Self::from_term(HAS_ANALYSIS_5)]),
        }
    }

    /// Returns a query for the documents that match `self`, or may do so once they have the terms of
    /// `analyzer_version`.
    pub fn include_documents_before(&self, analyzer_version: u8) -> Self {
        let possible = self.remove_leaves(Self::depends_on_analysis);
        let affected = Self::all([Self::select_documents_before(analyzer_version), possible]);
        Self::any([self.clone(), affected])
    }

    /// Returns the first analyzer version that can be active and has the terms of this query, or 0 if
    /// it has only labels.
    pub fn get_min_analyzer(&self) -> u8 {
        let is_new_term = |term: &str| term == HAS_OCR || is_subject_or_copy(term);
        let is_new_leaf = |leaf: &Self| match leaf {
            Self::Term(term) | Self::Prefix(term) => is_new_term(term),
            Self::Check(check) => matches!(&check.0, Condition::Pattern(pattern)
                if pattern.has_leaf(&|leaf| leaf.get_term().is_some_and(|term| is_new_term(term)))),
            _ => false,
        };
        match self.has_leaf(Self::depends_on_analysis) {
            false => 0,
            true if self.has_leaf(is_new_leaf) => 5,
            true => FIRST_ACTIVE_VERSION,
        }
    }

    /// Whether the query has a term that record format 4 derives from labels, which earlier runs lack.
    pub fn needs_current_runs(&self) -> bool {
        self.has_leaf(|leaf| matches!(leaf, Self::Term(term) if is_range_term(term)))
    }

    /// Whether reindexing can change the value of this leaf.
    pub fn depends_on_analysis(&self) -> bool {
        let Self::Term(term) = self else { return self.depends_on_text() };
        can_be_word(term) || is_extracted(term) || term == HAS_MEMBERS
    }
}
