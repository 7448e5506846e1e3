//! Which pairs of keywords have a pair list. `journal/decisions/index/pair-list-budget.md` and
//! `journal/decisions/index/pair-matrices.md` compare other rules.
//!
//! The rule takes the s-term's list length and the x-term's exact count. So a reader that has
//! verified a list length knows which pair lists a scan must apply.

use std::ops::Range;

use sealdex_segment::format::matrix::{MATRIX_COLUMNS, MATRIX_LENGTH_LIMIT, MatrixKind};
use serde::{Deserialize, Serialize};

use super::counts::MIN_PAIRED_LIST_LENGTH;
use super::exact_counts::Estimate;

/// The ratio of the highest to the lowest count of the s-terms with a pair matrix.
const MATRIX_COUNT_RATIO: u32 = 32;
/// The same ratio for the s-terms whose matrix is not folded.
const EXACT_MATRIX_COUNT_RATIO: u32 = 4;
/// The keyword of a matrix's rarest column is in at most one of this many documents. Commoner
/// columns would remove too few candidates for their size.
const MIN_COLUMN_SELECTIVITY: u32 = 8;
/// All segments scan the same s-term, so in one segment it can be commoner than an x-term by chance.
/// A pair list exists up to this many standard deviations of the s-term's count.
const MAX_COUNT_DEVIATIONS: u32 = 6;

/// Returns the priority of the pair list of an s-term and an x-term with these document counts.
pub(super) fn compute_score(s_count: u32, x_count: u32) -> f32 {
    s_count as f32 * x_count as f32
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PairRule {
    /// Pairs with at least this score have a pair list.
    min_score: f32,
    /// The counts of the s-terms that have a pair matrix, and so a pair list with each of
    /// the [`MATRIX_COLUMNS`] commonest keywords, whatever its score.
    pub matrix_counts: Range<u32>,
    /// The matrix of an s-term with a lower count is folded.
    min_exact_matrix_count: u32,
}

impl PairRule {
    pub const NO_PAIRS: Self =
        Self { min_score: f32::INFINITY, matrix_counts: 0..0, min_exact_matrix_count: 0 };

    /// Creates the rule for `min_score`, given the descending counts of the possible x-terms.
    pub fn new(min_score: f32, x_counts: &[u32], document_count: u32) -> Self {
        let last_column_count = x_counts.get(MATRIX_COLUMNS - 1).filter(|&&count| {
            count <= document_count / MIN_COLUMN_SELECTIVITY
                && compute_score(count, count) >= min_score
        });
        // From this count, the score gives an s-term a list with the keyword of every column.
        let end = last_column_count.map_or(0, |&count| (min_score / count as f32) as u32);
        let start = (end / MATRIX_COUNT_RATIO).max(MIN_PAIRED_LIST_LENGTH);
        Self {
            min_score,
            matrix_counts: start..end.min(MATRIX_LENGTH_LIMIT),
            min_exact_matrix_count: end / EXACT_MATRIX_COUNT_RATIO,
        }
    }

    #[inline]
    pub fn get_matrix_kind(&self, list_length: u32) -> MatrixKind {
        match self.matrix_counts.contains(&list_length) {
            false => MatrixKind::Absent,
            true if list_length < self.min_exact_matrix_count => MatrixKind::Folded,
            true => MatrixKind::Exact,
        }
    }

    /// Returns whether a list length that `s_term` allows has a matrix.
    #[inline]
    pub fn may_have_matrix(&self, s_term: Estimate) -> bool {
        let min_count = if s_term.is_exact() { s_term.count } else { 0 };
        min_count.max(self.matrix_counts.start) < self.matrix_counts.end.min(s_term.count + 1)
    }

    /// Returns whether an s-term of `list_length` postings has a list with `x_term`, in its matrix
    /// or else in the dictionary.
    #[inline]
    pub fn has_list(&self, list_length: u32, x_term: Estimate) -> bool {
        if self.matrix_counts.contains(&list_length) {
            return (x_term.rank as usize) < MATRIX_COLUMNS;
        }
        list_length >= MIN_PAIRED_LIST_LENGTH
            && x_term.is_exact()
            && compute_score(list_length, x_term.count) >= self.min_score
            && x_term.count + MAX_COUNT_DEVIATIONS * list_length.isqrt() >= list_length
    }

    /// Returns the number of pair lists that an s-term of `list_length` postings has in the
    /// dictionary. They are those of the first of the descending `x_counts`.
    pub fn count_separate_lists(&self, list_length: u32, x_counts: &[u32]) -> usize {
        if list_length < MIN_PAIRED_LIST_LENGTH || self.matrix_counts.contains(&list_length) {
            return 0;
        }
        x_counts.partition_point(|&count| self.has_list(list_length, Estimate { count, rank: 0 }))
    }

    /// Narrows the rule, because a list with `score` did not fit the segment.
    pub fn exclude_score(&mut self, score: f32) {
        self.min_score = self.min_score.max(score.next_up());
    }

    /// Returns the count above which any two keywords have a pair list. It bounds the candidates
    /// that a conjunction probes.
    pub fn get_max_probed_candidates(&self) -> u32 {
        (self.min_score.sqrt() as u32).max(MIN_PAIRED_LIST_LENGTH)
    }
}
