//! The lists that decide the proximity of two of a segment's commonest words without positions.
//!
//! For each order of the two words, a document has a posting with the fewest words between them:
//!
//! ```text
//! value = (2 * ordinal + is_reversed) * MAX_DISTANCE + token_count
//! ```

use sealdex_text::query::Pattern;
use sealdex_text::term::Term;

/// A longer proximity reads the positions of its words.
pub const MAX_DISTANCE: u32 = 64;
pub const VALUES_PER_DOCUMENT: u32 = 2 * MAX_DISTANCE;

/// The proximity of two words within [`MAX_DISTANCE`].
pub(super) struct WordProximity {
    /// Ascending, as in the name of their list.
    pub words: [Term; 2],
    /// The distance if the words are in that order, and if they are reversed.
    distances: [u32; 2],
}

impl WordProximity {
    pub fn from_pattern(pattern: &Pattern) -> Option<Self> {
        let &Pattern::Near {
            ref operands, distance: distance @ ..=MAX_DISTANCE, is_ordered, ..
        } = pattern
        else {
            return None;
        };
        let [Pattern::Word(left), Pattern::Word(right)] = &**operands else { return None };
        let mut words = [left.clone(), right.clone()];
        let mut distances = [distance, if is_ordered { 0 } else { distance }];
        if left > right {
            words.reverse();
            distances.reverse();
        }
        Some(Self { words, distances })
    }

    /// Returns the ordinal of the posting with `value`, if that is a match.
    pub fn match_value(&self, value: u32) -> Option<u32> {
        let distance = self.distances[(value / MAX_DISTANCE % 2) as usize];
        (value % MAX_DISTANCE < distance).then_some(value / VALUES_PER_DOCUMENT)
    }
}
