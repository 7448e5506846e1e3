//! Intersects pair lists as bitmaps over the positions of one posting list.

use std::ops::Range;

use crate::IndexError;
use crate::pair_lists::{INVALID_PAIR_LIST, OpenTerm, PairListReader};
use crate::segment::SegmentView;

/// The fields are buffers that are reused between scans.
#[derive(Default)]
pub(crate) struct PositionFilter {
    reader: PairListReader,
    survivors: Vec<u128>,
    /// All zeros between two clauses.
    clause: Vec<u128>,
    complement: Vec<u128>,
}

impl PositionFilter {
    /// Discards the state of the previous batch of terms.
    pub fn clear(&mut self) {
        self.reader.clear();
        self.clause.clear();
    }

    /// Applies the clauses of `terms[indexes]` whose pair lists all exist. If there are any, appends
    /// the survivors to `positions` and returns the mask of the clauses without a folded column.
    #[inline(never)]
    pub fn apply_clauses(
        &mut self,
        view: &mut SegmentView,
        terms: &[OpenTerm],
        indexes: Range<usize>,
        list_length: u32,
        positions: &mut Vec<u32>,
    ) -> Result<Option<u32>, IndexError> {
        let word_count = (list_length / u128::BITS) as usize + 1;
        if self.clause.len() < word_count {
            self.clause.resize(word_count, 0);
            self.survivors.resize(word_count, 0);
        }
        let (survivors, clause) =
            (&mut self.survivors[..word_count], &mut self.clause[..word_count]);
        let (mut settled_clauses, mut end) = (None, indexes.start);
        for alternatives in
            terms[indexes].chunk_by(|(left, _), (right, _)| left.clause == right.clause)
        {
            let start = end;
            end += alternatives.len();
            if alternatives.iter().any(|(_, list)| list.is_none()) {
                continue;
            }
            let mut is_settled = true;
            for (index, list) in
                (start..).zip(alternatives.iter().filter_map(|(_, list)| list.as_ref()))
            {
                is_settled &= !list.is_folded;
                let mut bitmap = &mut *clause;
                if list.is_complement {
                    self.complement.clear();
                    self.complement.resize(word_count, 0);
                    bitmap = &mut self.complement;
                }
                if !list.codec.add_to_bitmap(self.reader.read_list(view, terms, index)?, bitmap) {
                    return Err(INVALID_PAIR_LIST);
                } else if list.is_complement {
                    clause
                        .iter_mut()
                        .zip(&self.complement)
                        .for_each(|(word, missing)| *word |= !missing);
                }
            }
            let (first_term, _) = &alternatives[0];
            let initial = if settled_clauses.is_none() { u128::MAX } else { 0 };
            let inversion = if first_term.is_excluded { u128::MAX } else { 0 };
            for (word, bits) in survivors.iter_mut().zip(&mut *clause) {
                *word = (*word | initial) & (std::mem::take(bits) ^ inversion);
            }
            *settled_clauses.get_or_insert(0) |= u32::from(is_settled) << first_term.clause;
        }
        if settled_clauses.is_some() {
            survivors[word_count - 1] &= (1 << (list_length % u128::BITS)) - 1;
            append_set_bits(bytemuck::cast_slice(survivors), positions);
        }
        Ok(settled_clauses)
    }
}

fn append_set_bits(bitmap: &[u64], positions: &mut Vec<u32>) {
    for (index, mut word) in bitmap.iter().copied().enumerate() {
        while word != 0 {
            positions.push(64 * index as u32 + word.trailing_zeros());
            word &= word - 1;
        }
    }
}
