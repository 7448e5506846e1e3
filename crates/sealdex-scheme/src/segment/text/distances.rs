//! The lists that decide the proximity of two of a segment's commonest words without positions.
//!
//! For each order of the two words, a document has a posting with the fewest words between them:
//!
//! ```text
//! value = (2 * ordinal + is_reversed) * MAX_DISTANCE + token_count
//! ```
//!
//! Most documents have both orders of most pairs. Then each *slot* of [`MAX_DISTANCE`] values has one
//! code: 0 if it has no posting, or else `token_count + 1`.

use sealdex_text::query::Pattern;
use sealdex_text::term::Term;

use super::gap_code::GapDecoder;

/// A longer proximity reads the positions of its words.
pub const MAX_DISTANCE: u32 = 64;
pub const VALUES_PER_DOCUMENT: u32 = 2 * MAX_DISTANCE;

/// Calls `visit` with the code of each slot from the value `start` to the last of the ascending `values`.
#[inline(always)]
pub fn visit_slots(start: u32, values: &[u32], mut visit: impl FnMut(u32)) {
    let (mut slot, mut index) = (start / MAX_DISTANCE, 0);
    while let Some(value) = values.get(index) {
        let is_present = value / MAX_DISTANCE == slot;
        visit(std::hint::select_unpredictable(is_present, value % MAX_DISTANCE + 1, 0));
        index += usize::from(is_present);
        slot += 1;
    }
}

/// Appends the `count` values of the slots with which `bytes` starts, the first at the value `start`.
pub(super) fn decode_slots(
    decoder: &GapDecoder,
    bytes: &[u8],
    mut start: u32,
    count: usize,
    output: &mut Vec<u32>,
) {
    let (mut index, mut bit_offset) = (output.len(), 0);
    output.resize(index + count, 0);
    while let Some(value) = output.get_mut(index) {
        let code = decoder.read_gap(bytes, &mut bit_offset);
        *value = (start + code).wrapping_sub(1);
        index += usize::from(code > 0);
        start += MAX_DISTANCE;
    }
}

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
