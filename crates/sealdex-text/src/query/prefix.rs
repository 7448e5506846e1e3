//! Expands prefixes into the words that the runs hold.

use std::collections::BTreeSet;

use super::error::QueryError;
use super::tree::Query;
use crate::limits::MAX_PREFIX_EXPANSIONS;
use crate::term::{HAS_TEXT, Term, build_label_only_term};
use crate::vocabulary::Vocabulary;

/// Servers see the number of a prefix's expansions rounded up to a power of two, at least this.
const MIN_PADDED_EXPANSIONS: usize = 4;
/// A rough model of the distinct words of a collection, and of how each character divides them.
const BASE_WORD_COUNT: u64 = 100_000;
const NEW_WORDS_PER_DOCUMENT: u64 = 2;
const BRANCHING_FACTOR: u64 = 16;
const MAX_ESTIMATED_EXPANSIONS: u64 = 4 * MAX_PREFIX_EXPANSIONS as u64;

impl Query {
    /// Replaces each prefix by its words in `vocabularies`. The result is equivalent for the
    /// documents that those were built from.
    ///
    /// The vocabularies include words behind walls. So if the caller `is_restricted`, their number
    /// is not limited, and only [`Self::check_prefix_lengths`] bounds the work.
    pub fn expand_prefixes(
        &self,
        vocabularies: &[&Vocabulary],
        is_restricted: bool,
    ) -> Result<Self, QueryError> {
        let remaining_count = if is_restricted { usize::MAX } else { MAX_PREFIX_EXPANSIONS };
        Expander { vocabularies, remaining_count }.expand_query(self)
    }

    /// Refuses prefixes that would probably stand for too many words of `document_count` documents.
    /// Unlike [`Self::expand_prefixes`], this depends on no stored word.
    pub fn check_prefix_lengths(&self, document_count: u64) -> Result<(), QueryError> {
        let mut prefixes = Vec::new();
        self.visit_leaves(&mut |leaf| {
            if let Self::Prefix(prefix) = leaf {
                prefixes.push(strip_field_tag(prefix));
            }
        });
        let word_count = BASE_WORD_COUNT + document_count * NEW_WORDS_PER_DOCUMENT;
        let estimate_words = |prefix: &&str| {
            word_count / BRANCHING_FACTOR.saturating_pow(prefix.chars().count() as u32)
        };
        match prefixes.iter().copied().max_by_key(estimate_words) {
            Some(prefix)
                if prefixes.iter().map(estimate_words).sum::<u64>() > MAX_ESTIMATED_EXPANSIONS =>
            {
                Err(QueryError::ShortPrefix { prefix: prefix.to_owned() })
            }
            _ => Ok(()),
        }
    }
}

fn strip_field_tag(term: &str) -> &str {
    term.trim_start_matches(|tag: char| tag.is_ascii_uppercase())
}

struct Expander<'a> {
    vocabularies: &'a [&'a Vocabulary],
    remaining_count: usize,
}

impl Expander<'_> {
    fn expand_query(&mut self, query: &Query) -> Result<Query, QueryError> {
        Ok(match query {
            Query::All(parts) => Query::all(self.expand_parts(parts)?),
            Query::Any(parts) => Query::any(self.expand_parts(parts)?),
            Query::Not(part) => !self.expand_query(part)?,
            Query::Prefix(prefix) => self.expand_prefix(prefix)?,
            leaf => leaf.clone(),
        })
    }

    fn expand_parts(&mut self, parts: &[Query]) -> Result<Vec<Query>, QueryError> {
        parts.iter().map(|part| self.expand_query(part)).collect()
    }

    fn expand_prefix(&mut self, prefix: &str) -> Result<Query, QueryError> {
        let mut words = BTreeSet::new();
        for word in self.vocabularies.iter().flat_map(|words| words.iter_prefixed(prefix)) {
            if words.insert(word) && words.len() > self.remaining_count {
                let prefix = strip_field_tag(prefix).to_owned();
                return Err(QueryError::TooManyExpansions { prefix });
            }
        }
        self.remaining_count -= words.len();
        // A padding term matches nothing, and repeats with its prefix as a real expansion does.
        let padded_count = words.len().next_power_of_two().max(MIN_PADDED_EXPANSIONS);
        let padding = (words.len()..padded_count)
            .map(|index| Query::from_term(format!("P:{index}:{prefix}")));
        let alternatives = words.into_iter().map(|word| self.exclude_label(word));
        Ok(Query::all([Query::any(alternatives.chain(padding)), Query::from_term(HAS_TEXT)]))
    }

    fn exclude_label(&self, word: Term) -> Query {
        let label_only = build_label_only_term(&word);
        if self.vocabularies.iter().any(|words| words.contains_term(&label_only)) {
            Query::all([Query::Term(word), !Query::Term(label_only)])
        } else {
            Query::Term(word)
        }
    }
}
