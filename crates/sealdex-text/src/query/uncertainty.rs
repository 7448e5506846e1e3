//! What the other readings of a file leave unknown.
//!
//! A file with a hyphenated line end, a page break or a tracked change has a second reading, of which
//! only a passage is indexed. So a proximity that is longer than the passage may be missed, and a
//! word at its cut end seems to have no neighbor.

use foldhash::HashMap;

use super::check::{Check, Condition};
use super::pattern::Pattern;
use super::text::lower_pattern;
use super::tree::Query;
use crate::limits::PASSAGE_CONTEXT_WORDS;
use crate::stream::{Symbol, iter_symbols};
use crate::term::{CUT_MARK, HAS_ONE_READING};

/// A passage shares at least this many consecutive words with the text that it is a reading of.
const MIN_SHARED_WORDS: usize = 4;

impl Query {
    /// Extends `self` to the documents whose negated proximities may match in some reading.
    pub fn include_cut_passages(&self) -> Self {
        self.replace_leaves(&|leaf, is_positive| bound_negated_proximity(leaf, is_positive))
    }

    /// Restricts `self` to the documents that match it whatever the rest of each passage is.
    pub fn exclude_cut_passages(&self) -> Self {
        self.replace_leaves(&|leaf, is_positive| match get_pattern(leaf) {
            Some(pattern) if !is_positive && pattern.count_max_words() > PASSAGE_CONTEXT_WORDS => {
                Self::any([leaf.clone(), !Self::from_term(HAS_ONE_READING)])
            }
            _ => bound_negated_proximity(leaf, !is_positive),
        })
    }

    /// Whether this leaf is a pattern whose match further words can end.
    pub fn is_negated_proximity(&self) -> bool {
        matches!(get_pattern(self), Some(Pattern::NotNear { .. }))
    }
}

fn get_pattern(leaf: &Query) -> Option<&Pattern> {
    let Query::Check(check) = leaf else { return None };
    if let Check(Condition::Pattern(pattern)) = &**check { Some(pattern) } else { None }
}

/// Returns the query for the documents that may match `leaf` if `is_upper`, or else that certainly do.
fn bound_negated_proximity(leaf: &Query, is_upper: bool) -> Query {
    let Some(Pattern::NotNear { operands, .. }) = get_pattern(leaf) else { return leaf.clone() };
    if is_upper {
        let has_word = Query::all([lower_pattern(&operands[0]), Query::from_term(CUT_MARK)]);
        return Query::any([leaf.clone(), has_word]);
    }
    let is_decided = Query::any([Query::from_term(HAS_ONE_READING), !lower_pattern(&operands[1])]);
    Query::all([leaf.clone(), is_decided])
}

/// Whether two parts of the token `stream` of a file may be readings of one passage. It needs no
/// [`CUT_MARK`], which the files of earlier releases lack.
pub fn has_repeated_passage(stream: &[u8]) -> bool {
    let mut first_parts = HashMap::default();
    let (mut window, mut word_count, mut part_index) = ([0; MIN_SHARED_WORDS], 0, 0_u32);
    iter_symbols(stream).any(|symbol| match symbol {
        Symbol::Word(word_index) => {
            window.rotate_left(1);
            window[MIN_SHARED_WORDS - 1] = word_index;
            word_count += 1;
            word_count >= MIN_SHARED_WORDS
                && *first_parts.entry(window).or_insert(part_index) != part_index
        }
        Symbol::PartEnd => {
            (word_count, part_index) = (0, part_index + 1);
            false
        }
        Symbol::JoinedWord { .. } | Symbol::Gap => false,
    })
}
