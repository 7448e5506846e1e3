//! Bounds the words whose positions a query's prefixes need.

use super::check::Condition;
use super::error::QueryError;
use super::pattern::Pattern;
use super::tree::Query;
use crate::limits::MAX_ESTIMATED_EXPANSIONS;

/// A rough model of the distinct words of a collection, and of how each character divides them.
const BASE_WORD_COUNT: u64 = 100_000;
const NEW_WORDS_PER_DOCUMENT: u64 = 2;
const BRANCHING_FACTOR: u64 = 16;

impl Query {
    /// Refuses prefixes in phrases and proximity that would probably stand for too many words of
    /// `document_count` documents. This depends on no stored word, so it reveals none behind a wall.
    pub fn check_prefix_lengths(&self, document_count: u64) -> Result<(), QueryError> {
        let mut prefixes = Vec::new();
        self.visit_leaves(&mut |leaf| {
            if let Self::Check(check) = leaf
                && let Condition::Pattern(pattern) = &check.0
            {
                collect_prefixes(pattern, &mut prefixes);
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

/// Appends the prefixes of `pattern`, without their field tags.
fn collect_prefixes<'a>(pattern: &'a Pattern, prefixes: &mut Vec<&'a str>) {
    if let Pattern::Prefix(prefix) = pattern {
        prefixes.push(prefix.trim_start_matches(|tag: char| tag.is_ascii_uppercase()));
    }
    pattern.get_parts().iter().for_each(|part| collect_prefixes(part, prefixes));
}
