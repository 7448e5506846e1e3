//! Which pairs of keywords have a pair list. `journal/pair-list-budget.md` compares other rules.

use serde::{Deserialize, Serialize};

/// A shorter posting list has no pair lists, and a search of it sends no pair tokens.
pub(super) const MIN_PAIRED_LIST_LENGTH: u32 = 8;

/// Returns the priority of the pair list of an s-term and an x-term with these document counts.
pub(super) fn compute_score(s_count: u32, x_count: u32) -> f32 {
    s_count as f32 * x_count as f32
}

/// Selects the pairs whose score is at least `min_score`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct PairRule {
    pub min_score: f32,
}

impl PairRule {
    pub fn has_list(self, s_count: u32, x_count: u32) -> bool {
        s_count >= MIN_PAIRED_LIST_LENGTH && compute_score(s_count, x_count) >= self.min_score
    }

    /// Returns the count below which a keyword is the x-term of no pair list. Any two keywords
    /// above it have a pair list, so it also bounds the candidates that a conjunction probes.
    pub fn get_min_x_count(self) -> u32 {
        (self.min_score.sqrt() as u32).max(MIN_PAIRED_LIST_LENGTH)
    }
}
