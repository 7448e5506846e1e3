//! Bounds how often a query has the occurrences of one word joined.
//!
//! A proximity inside another lists all its matches, so its time is linear in the occurrences of its
//! words. With each word in a bounded number of them, the total is linear in the text.

use foldhash::{HashMap, HashSet};

use super::check::Condition;
use super::pattern::Pattern;
use super::tree::Query;
use crate::limits::{
    MAX_NESTED_PROXIMITIES_PER_WORD, MAX_REPEATED_PROXIMITIES_PER_WORD, NESTED_PROXIMITY_WEIGHT,
};
use crate::term::Term;

/// A query has a word in too many proximities.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RepetitionError {
    /// It exceeds [`MAX_NESTED_PROXIMITIES_PER_WORD`].
    #[error(
        "has {0:?} in more than {MAX_NESTED_PROXIMITIES_PER_WORD} proximities that are inside \
         another; write `a w/5 (b OR c)` for `(a w/5 b) OR (a w/5 c)`, or divide the query"
    )]
    Nested(Term),
    /// It exceeds [`MAX_REPEATED_PROXIMITIES_PER_WORD`].
    #[error(
        "has {0:?} in more than {MAX_REPEATED_PROXIMITIES_PER_WORD} proximities with words that it \
         repeats as often, where a nested one counts {NESTED_PROXIMITY_WEIGHT} times; keep only \
         the largest distance of each pair, write `(a OR b) w/5 c` for `(a w/5 c) OR (b w/5 c)`, or \
         divide the query"
    )]
    Repeated(Term),
}

/// A new wall or hold has a proximity inside another.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "has a proximity inside another, so it could also cover texts that do not match; write \
     `(a w/5 b) AND (b w/5 c)` for `a w/5 b w/5 c`, or label the matches and use that label"
)]
pub struct NestedProximityError;

type WordCounts<'a> = HashMap<&'a Term, usize>;
type OperandCounts<'a> = HashMap<&'a Pattern, usize>;

impl Query {
    /// Refuses the query of a new wall or hold if a step limit could leave a match undecided.
    pub fn check_proximity_depth(&self) -> Result<(), NestedProximityError> {
        let is_nested = |leaf: &Self| {
            matches!(leaf, Self::Check(check)
                if matches!(&check.0, Condition::Pattern(pattern) if pattern.get_proximity_depth() > 1))
        };
        if self.has_leaf(is_nested) { Err(NestedProximityError) } else { Ok(()) }
    }

    /// Refuses a new query that repeats a word too often. This depends on no stored word, so it
    /// reveals none behind a wall. Stored holds are not checked.
    pub fn check_repetitions(&self) -> Result<(), RepetitionError> {
        let mut nested_counts = HashMap::default();
        let mut proximities = HashSet::default();
        self.visit_leaves(&mut |leaf| {
            if let Self::Check(check) = leaf
                && let Condition::Pattern(pattern) = &check.0
            {
                count_nested_proximities(pattern, false, &mut nested_counts);
                collect_proximities(pattern, false, &mut proximities);
            }
        });
        check_counts(nested_counts, MAX_NESTED_PROXIMITIES_PER_WORD, RepetitionError::Nested)?;
        let charges = charge_proximities(&proximities);
        check_counts(charges, MAX_REPEATED_PROXIMITIES_PER_WORD, RepetitionError::Repeated)
    }
}

fn check_counts(
    counts: WordCounts,
    max_count: usize,
    create_error: fn(Term) -> RepetitionError,
) -> Result<(), RepetitionError> {
    let excessive = counts.into_iter().filter(|&(_, count)| count > max_count);
    excessive.map(|(word, _)| word).min().map_or(Ok(()), |word| Err(create_error(word.clone())))
}

/// Adds each proximity in `pattern` to `proximities`, with whether it is inside another.
fn collect_proximities<'a>(
    pattern: &'a Pattern,
    is_nested: bool,
    proximities: &mut HashSet<(&'a Pattern, bool)>,
) {
    let is_proximity = matches!(pattern, Pattern::Near { .. } | Pattern::NotNear { .. });
    proximities.extend(is_proximity.then_some((pattern, is_nested)));
    for part in pattern.get_parts() {
        collect_proximities(part, is_nested || is_proximity, proximities);
    }
}

/// Charges each proximity to its least repeated word or phrase. A proximity is joined only near its
/// rarer operand, so a name may be near any number of other words.
fn charge_proximities<'a>(proximities: &HashSet<(&'a Pattern, bool)>) -> WordCounts<'a> {
    let [mut counts, mut charges] = <[OperandCounts; 2]>::default();
    for (proximity, _) in proximities {
        let mut operands = HashSet::default();
        collect_operands(proximity, &mut operands);
        operands.into_iter().for_each(|operand| *counts.entry(operand).or_default() += 1);
    }
    for &(proximity, is_nested) in proximities {
        if let Some(operand) = select_charged_operand(proximity, &counts) {
            *charges.entry(operand).or_default() +=
                if is_nested { NESTED_PROXIMITY_WEIGHT } else { 1 };
        }
    }
    // An error names a phrase by its first word.
    let mut word_charges = WordCounts::default();
    for (operand, charge) in charges {
        if let Some(word) = find_first_word(operand) {
            let max_charge = word_charges.entry(word).or_default();
            *max_charge = charge.max(*max_charge);
        }
    }
    word_charges
}

/// Returns the least repeated word or phrase of the most repeated alternative of `pattern`.
fn select_charged_operand<'a>(pattern: &'a Pattern, counts: &OperandCounts) -> Option<&'a Pattern> {
    let operands =
        pattern.get_parts().iter().filter_map(|part| select_charged_operand(part, counts));
    let get_rank = |operand: &&'a Pattern| (counts[operand], find_first_word(operand));
    match pattern {
        Pattern::Any(_) => operands.max_by_key(get_rank),
        Pattern::Near { .. } => operands.min_by_key(get_rank),
        // Every occurrence of the first operand is tested.
        Pattern::NotNear { operands, .. } => select_charged_operand(&operands[0], counts),
        operand => Some(operand),
    }
}

/// Adds the words and whole phrases of the proximities and alternatives in `pattern` to `operands`.
fn collect_operands<'a>(pattern: &'a Pattern, operands: &mut HashSet<&'a Pattern>) {
    match pattern {
        Pattern::Any(_) | Pattern::Near { .. } | Pattern::NotNear { .. } => {
            pattern.get_parts().iter().for_each(|part| collect_operands(part, operands));
        }
        operand => _ = operands.insert(operand),
    }
}

fn find_first_word(pattern: &Pattern) -> Option<&Term> {
    pattern.get_term().or_else(|| find_first_word(pattern.get_parts().first()?))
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
