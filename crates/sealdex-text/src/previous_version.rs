//! What is known of a document that an earlier version of the analyzer indexed. Its labels are, but
//! reindexing may find any word, position, field or date.

use foldhash::HashSet;

use crate::PART_SEPARATOR;
use crate::amount::is_currency_symbol;
use crate::fold::is_unspaced;
use crate::query::Query;
use crate::stream::{Symbol, iter_symbols};
use crate::term::{HAS_MEMBERS, HAS_PREVIOUS_ANALYSIS, IS_OUTDATED, can_be_word, is_extracted};
use crate::tokenizer::is_single_letter;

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
        Self::any([IS_OUTDATED, HAS_PREVIOUS_ANALYSIS].map(Self::from_term))
    }

    /// Returns a query for the documents that match `self`, or may do so once they are reindexed.
    pub fn include_outdated_documents(&self) -> Self {
        Self::any([self.clone(), self.select_affected_documents()])
    }

    /// Returns the query for the outdated documents that may match `self` once they are reindexed.
    pub fn select_affected_documents(&self) -> Self {
        Self::all([
            Self::select_outdated_documents(),
            self.remove_leaves(Self::depends_on_analysis),
        ])
    }

    /// Whether reindexing can change the value of this leaf.
    pub fn depends_on_analysis(&self) -> bool {
        let Self::Term(term) = self else { return true };
        can_be_word(term) || is_extracted(term) || term == HAS_MEMBERS
    }
}
