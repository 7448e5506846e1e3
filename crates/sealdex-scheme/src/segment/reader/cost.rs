//! Estimates the CPU time of a search in one segment.

use sealdex_segment::format::list::MatrixKind;
use sealdex_segment::format::wire::MAX_SCAN_CLAUSES;
use smallvec::SmallVec;

use super::SegmentReader;
use super::query::{INLINE_TERMS, Plan, Query, Term};
use crate::segment::counts::Estimate;

/// Rough costs in nanoseconds, client and server together (`journal/search-kernels.md`,
/// `journal/alternatives-and-exclusions.md`).
const SCAN_NANOSECONDS: f64 = 1000.0;
const PAIR_TOKEN_NANOSECONDS: f64 = 400.0;
const POSTING_NANOSECONDS: f64 = 0.5;
/// For a candidate that pair lists have settled, and whose ID is not requested.
const COUNT_NANOSECONDS: f64 = 10.0;
/// For an ID, for the probe of a candidate, and for each cross-tag of the filter round.
const LOOKUP_NANOSECONDS: f64 = 100.0;
/// For each byte of an ID cell beyond [`SHORT_ID_BYTES`].
const ID_BYTE_NANOSECONDS: f64 = 3.0;
const SHORT_ID_BYTES: usize = 28;

impl SegmentReader {
    /// Estimates the nanoseconds of CPU time, client and server together, to count the matches of
    /// `query` and to fetch up to `max_id_count` of their IDs.
    pub fn estimate_cost(&self, query: &Query, max_id_count: u32) -> u64 {
        self.with_plan(query, |plan| self.estimate_plan_cost(plan, max_id_count)) as u64
    }

    fn estimate_plan_cost(&self, plan: &Plan, max_id_count: u32) -> f64 {
        let x_terms = SmallVec::<[_; INLINE_TERMS]>::from_iter(plan.list_x_terms());
        let clauses = x_terms.chunk_by(|_, (next, _)| next.is_alternative);
        let (mut cost, mut candidate_count, mut lookups_per_candidate) = (0.0, 0.0, 0);
        for (_, s_term) in plan.list_s_terms() {
            let (mut survivor_count, mut open_count, mut needs_filter) =
                (f64::from(s_term.count), 0, false);
            for clause in clauses.clone() {
                let is_excluded = clause[0].0.is_excluded;
                if !self.has_pair_lists(s_term, clause) {
                    open_count += clause.len();
                    needs_filter |= is_excluded || clause.len() > 1;
                } else if !is_excluded {
                    let count: f64 = clause.iter().map(|(_, x_term)| f64::from(x_term.count)).sum();
                    survivor_count *= (count / f64::from(self.document_count())).min(1.0);
                }
            }
            cost += SCAN_NANOSECONDS + PAIR_TOKEN_NANOSECONDS * x_terms.len() as f64;
            cost += POSTING_NANOSECONDS * f64::from(s_term.count);
            candidate_count += survivor_count;
            // A clause that one s-term leaves open is tested for the candidates of all of them.
            let lookup_count = if needs_filter { open_count } else { open_count.min(1) };
            lookups_per_candidate = lookups_per_candidate.max(lookup_count);
        }
        let id_count = f64::from(max_id_count).min(candidate_count);
        let lookup_count = id_count.max(lookups_per_candidate as f64 * candidate_count);
        let long_id_bytes = self.summary.id_text_bytes.saturating_sub(SHORT_ID_BYTES);
        cost += ID_BYTE_NANOSECONDS * long_id_bytes as f64 * id_count;
        cost + f64::max(LOOKUP_NANOSECONDS * lookup_count, COUNT_NANOSECONDS * candidate_count)
    }

    /// Returns whether a scan of `s_term` can apply `clause`.
    #[inline]
    fn has_pair_lists(&self, s_term: Estimate, clause: &[(Term, Estimate)]) -> bool {
        let (rule, (first, _)) = (&self.summary.pair_rule, clause[0]);
        clause.iter().all(|&(_, x_term)| rule.has_list(s_term, x_term))
            && usize::from(first.clause) < MAX_SCAN_CLAUSES
            // A folded column is a superset, so excluding it would lose matches.
            && !(first.is_excluded && rule.get_matrix_kind(s_term.count) == MatrixKind::Folded)
    }
}
