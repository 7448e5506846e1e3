//! Which pairs of keywords have a pair list. `journal/pair-list-budget.md` and
//! `journal/pair-matrices.md` compare other rules.
//!
//! The rule takes the summary's estimates, so a reader knows which s-terms have a pair matrix.

use std::ops::Range;

use sealdex_segment::format::list::{MATRIX_COLUMNS, MatrixKind};
use serde::{Deserialize, Serialize};

use super::counts::Estimate;

/// An s-term with a lower estimated count has no pair lists.
pub(super) const MIN_PAIRED_LIST_LENGTH: u32 = 8;
/// From this estimated count, separate pair lists are much smaller than a pair matrix.
pub(super) const MATRIX_COUNT_LIMIT: u32 = 512;
/// The ratio of the highest to the lowest estimated count of the s-terms with a pair matrix.
const MATRIX_COUNT_RATIO: u32 = 32;
/// The same ratio for the s-terms whose matrix is not folded.
const EXACT_MATRIX_COUNT_RATIO: u32 = 4;
/// The keyword of a matrix's rarest column is in at most one of this many documents. Commoner
/// columns would remove too few candidates for their size.
const MIN_COLUMN_SELECTIVITY: u32 = 8;

/// Returns the priority of the pair list of an s-term and an x-term with these document counts.
pub(super) fn compute_score(s_count: u32, x_count: u32) -> f32 {
    s_count as f32 * x_count as f32
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PairRule {
    /// Pairs with at least this score have a pair list.
    min_score: f32,
    /// The estimated counts of the s-terms that have a pair matrix, and so a pair list with each of
    /// the [`MATRIX_COLUMNS`] commonest keywords, whatever its score.
    pub matrix_counts: Range<u32>,
    /// The matrix of an s-term with a lower estimated count is folded.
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
            matrix_counts: start..end.min(MATRIX_COUNT_LIMIT),
            min_exact_matrix_count: end / EXACT_MATRIX_COUNT_RATIO,
        }
    }

    #[inline]
    pub fn get_matrix_kind(&self, estimated_count: u32) -> MatrixKind {
        match self.matrix_counts.contains(&estimated_count) {
            false => MatrixKind::Absent,
            true if estimated_count < self.min_exact_matrix_count => MatrixKind::Folded,
            true => MatrixKind::Exact,
        }
    }

    #[inline]
    pub fn has_matrix(&self, s_term: Estimate) -> bool {
        self.get_matrix_kind(s_term.count) != MatrixKind::Absent
    }

    /// Returns whether the pair has a list, in the s-term's matrix or else in the dictionary.
    #[inline]
    pub fn has_list(&self, s_term: Estimate, x_term: Estimate) -> bool {
        if self.has_matrix(s_term) {
            return (x_term.rank as usize) < MATRIX_COLUMNS;
        }
        s_term.count >= MIN_PAIRED_LIST_LENGTH
            && x_term.rank < s_term.rank
            && compute_score(s_term.count, x_term.count) >= self.min_score
    }

    /// Returns the count above which any two keywords have a pair list. It bounds the candidates
    /// that a conjunction probes, unless lists were dropped to fit the budget.
    pub fn get_max_probed_candidates(&self) -> u32 {
        (self.min_score.sqrt() as u32).max(MIN_PAIRED_LIST_LENGTH)
    }
}
