//! Bounds how often a query has the occurrences of one word joined.
//!
//! A proximity inside another lists all its matches, so its time is linear in the occurrences of its
//! words. With each word in a bounded number of them, the total is linear in the text.

use foldhash::{HashMap, HashSet};

use super::check::Condition;
use super::pattern::Pattern;
use super::tree::Query;
use crate::limits::MAX_NESTED_PROXIMITIES_PER_WORD;
use crate::term::Term;

/// A query has `word` in more than [`MAX_NESTED_PROXIMITIES_PER_WORD`] nested proximities.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "has {word:?} in more than {MAX_NESTED_PROXIMITIES_PER_WORD} proximities that are inside \
     another; write `a w/5 (b OR c)` for `(a w/5 b) OR (a w/5 c)`, or divide the query"
)]
pub struct RepetitionError {
    word: Term,
}

impl Query {
    /// Refuses a new query that repeats a word too often. This depends on no stored word, so it
    /// reveals none behind a wall. Stored holds are not checked.
    pub fn check_repetitions(&self) -> Result<(), RepetitionError> {
        let mut counts = HashMap::default();
        self.visit_leaves(&mut |leaf| {
            if let Self::Check(check) = leaf
                && let Condition::Pattern(pattern) = &check.0
            {
                count_nested_proximities(pattern, false, &mut counts);
            }
        });
        let excessive =
            counts.into_iter().filter(|&(_, count)| count > MAX_NESTED_PROXIMITIES_PER_WORD);
        match excessive.map(|(word, _)| word).min() {
            Some(word) => Err(RepetitionError { word: word.clone() }),
            None => Ok(()),
        }
    }
}

/// Adds 1 to the count of each word of each nested proximity in `pattern`. Equal alternatives are
/// matched once, and so count once.
fn count_nested_proximities<'a>(
    pattern: &'a Pattern,
    is_nested: bool,
    counts: &mut HashMap<&'a Term, usize>,
) {
    let is_proximity = matches!(pattern, Pattern::Near { .. });
    if is_proximity && is_nested {
        let mut words = HashSet::default();
        collect_words(pattern, &mut words);
        words.into_iter().for_each(|word| *counts.entry(word).or_default() += 1);
    }
    let parts = pattern.get_parts().iter().filter(|part| !part.get_parts().is_empty());
    let mut alternatives = HashSet::default();
    for part in parts.filter(|part| is_proximity || alternatives.insert(*part)) {
        count_nested_proximities(part, is_nested || is_proximity, counts);
    }
}

fn collect_words<'a>(pattern: &'a Pattern, words: &mut HashSet<&'a Term>) {
    words.extend(pattern.get_term());
    pattern.get_parts().iter().for_each(|part| collect_words(part, words));
}
