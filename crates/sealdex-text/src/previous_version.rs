//! What version 2 of the analyzer left out: amounts, abbreviations with spaces such as `U. S. C.`,
//! and which of a file's dates are those of attachments. Only queries for those wait for reindexing.

use foldhash::HashSet;

use crate::amount::iter_amount_tokens;
use crate::fold::is_unspaced;
use crate::query::Query;
use crate::stream::{Symbol, iter_symbols};
use crate::term::{
    HAS_PREVIOUS_ANALYSIS, HAS_SEVERAL_DATES, IS_OUTDATED, Term, build_possible_term, is_internal,
};
use crate::tokenizer::is_single_letter;

/// The last version before [`ANALYZER_VERSION`](crate::ANALYZER_VERSION).
pub const PREVIOUS_ANALYZER_VERSION: u8 = 2;
const MAX_ABBREVIATION_LETTERS: usize = 6;
/// Single letters spell these by chance, as in `A's` or `W I T N E S S`, and queries mean the word.
const FUNCTION_WORDS: [&str; 24] = [
    "an", "and", "any", "are", "as", "at", "be", "by", "do", "for", "he", "if", "in", "is", "it",
    "me", "no", "not", "of", "on", "or", "so", "the", "to",
];

/// Returns a term for each abbreviation that consecutive single letters of `stream` may be, ascending.
///
/// A search could instead look for the letters, but their tokens would spell its word to the servers.
pub fn list_possible_abbreviations(words: &[&str], stream: &[u8]) -> Vec<Term> {
    let mut terms = HashSet::default();
    let mut letters = Vec::new();
    for symbol in iter_symbols(stream) {
        match symbol {
            Symbol::Word(index) if is_single_letter(words[index as usize]) => {
                letters.push(words[index as usize]);
                for letter_count in 2..=letters.len().min(MAX_ABBREVIATION_LETTERS) {
                    let word = letters[letters.len() - letter_count..].concat();
                    if !FUNCTION_WORDS.contains(&word.as_str()) {
                        terms.insert(build_possible_term(&word));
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
    let mut terms = Vec::from_iter(terms);
    terms.sort_unstable();
    terms
}

/// Whether `text` has the normalized form in which that version exported and backed up a file.
/// This version ends that form with a [`PART_SEPARATOR`](crate::PART_SEPARATOR).
pub fn is_exported_by_previous_version(text: &str) -> bool {
    let is_normalized = |byte: u8| {
        !byte.is_ascii() || matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b' ' | b';' | 0x1e)
    };
    (text.is_empty() || text.ends_with(|last| last == ' ' || is_unspaced(last)))
        && text.bytes().all(is_normalized)
}

impl Query {
    /// Returns a query for the documents that match `self`, or may do so once they are reindexed.
    pub fn include_outdated_documents(&self) -> Self {
        Self::any([self.clone(), Self::from_term(IS_OUTDATED), self.select_affected_documents()])
    }

    /// Returns a query that each document of that version matches if reindexing may change whether
    /// it matches `self`.
    pub fn select_affected_documents(&self) -> Self {
        let has_checks = self.has_leaf(|leaf| matches!(leaf, Self::Check(_)));
        let mut changes = Vec::new();
        let mut dates = Vec::new();
        self.visit_leaves(&mut |leaf| match leaf {
            // A further position of a word that a document has can only change a check.
            Self::Term(word) if !has_checks => {
                changes.push(Self::all([select_possible_word(word), !leaf.clone()]))
            }
            Self::Term(word) | Self::Prefix(word) => changes.push(select_possible_word(word)),
            Self::Date(days) => dates.push(days.clone()),
            _ => {}
        });
        changes.extend(dates.into_iter().map(|days| {
            let later_date = Self::from_any_date(days.clone());
            Self::all([Self::from_term(HAS_SEVERAL_DATES), !Self::Date(days), later_date])
        }));
        let possible = self.replace_leaves(&|leaf, is_positive| match leaf {
            Self::Check(_) => Self::from_constant(is_positive),
            Self::Term(word) | Self::Prefix(word) if is_positive => {
                Self::any([leaf.clone(), select_possible_word(word)])
            }
            _ => leaf.clone(),
        });
        Self::all([Self::from_term(HAS_PREVIOUS_ANALYSIS), Self::any(changes), possible])
    }
}

/// Returns the query for the documents in which this version may find `word` at further positions.
fn select_possible_word(word: &str) -> Query {
    let tokens = Vec::from_iter(iter_amount_tokens(word).map(Query::from_term));
    if !tokens.is_empty() {
        Query::all(tokens)
    } else if is_internal(word.as_bytes()) || word.contains([':', ' ']) {
        Query::from_constant(false)
    } else {
        // Long words have this term too, so that servers do not learn the length of a word.
        Query::Term(build_possible_term(word))
    }
}
