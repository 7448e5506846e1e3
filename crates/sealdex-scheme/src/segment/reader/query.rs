//! Queries, and the choice of the s-terms for a segment.

use std::ops::Range;

use sealdex_index::format::list::MatrixKind;
use sealdex_index::format::wire::MAX_SCAN_CLAUSES;
use smallvec::SmallVec;

use super::SegmentReader;
use crate::keys::KeywordDigest;
use crate::segment::ciphers::Keyword;
use crate::segment::counts::Estimate;

/// Rough costs in nanoseconds, client and server together (`journal/search-kernels.md`).
const SCAN_NANOSECONDS: f64 = 2000.0;
const POSTING_NANOSECONDS: f64 = 0.5;
const CANDIDATE_NANOSECONDS: f64 = 100.0;

/// Matches the documents that have a keyword of every group and no excluded keyword.
///
/// A query without groups, or with an empty group, matches nothing. Servers see the order of the
/// groups and keywords, so it must not depend on the plaintext: sort by digest.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Query {
    /// A conjunction of disjunctions.
    pub groups: SmallVec<[SmallVec<[KeywordDigest; 1]>; 4]>,
    /// Keywords that a match must not have.
    pub excluded: Vec<KeywordDigest>,
}

impl Query {
    /// Creates the conjunction of `keywords`.
    pub fn from_keywords(keywords: impl IntoIterator<Item = KeywordDigest>) -> Self {
        let groups = keywords.into_iter().map(|keyword| SmallVec::from_buf([keyword])).collect();
        Self { groups, excluded: Vec::new() }
    }
}

/// An x-term. A *clause* is a group other than the scanned one, or one excluded keyword.
#[derive(Clone, Copy)]
pub(super) struct Term {
    pub keyword: Keyword,
    /// Saturates, far above the clauses that a scan can apply.
    pub clause: u8,
    pub is_excluded: bool,
    /// Whether the preceding term is in the same clause.
    pub is_alternative: bool,
}

/// X-terms by ascending clause. They keep the order of the query: an order by count would reveal
/// which x-term is the more frequent outside the s-term's documents.
pub(super) type Terms = SmallVec<[Term; 3]>;

/// Every term of a query with its count in one segment.
#[derive(Default)]
pub(super) struct Plan {
    terms: SmallVec<[(Term, Estimate); 8]>,
    /// The indexes in `terms` of the group with the fewest postings.
    scanned: Range<usize>,
}

impl Plan {
    #[inline]
    pub fn get_s_terms(&self) -> &[(Term, Estimate)] {
        &self.terms[self.scanned.clone()]
    }

    /// Calls `visit` with the terms of each clause.
    #[inline]
    pub fn visit_clauses<'a>(&'a self, mut visit: impl FnMut(&'a [(Term, Estimate)])) {
        for terms in [&self.terms[..self.scanned.start], &self.terms[self.scanned.end..]] {
            terms.chunk_by(|_, (next, _)| next.is_alternative).for_each(&mut visit);
        }
    }
}

impl SegmentReader {
    /// Estimates the CPU time of `query` in nanoseconds, client and server together.
    pub fn estimate_cost(&self, query: &Query) -> u64 {
        let plan = &mut Plan::default();
        self.plan_query(query, plan);
        let estimate_scan = |&(_, s_term): &(Term, Estimate)| {
            let mut candidate_count = f64::from(s_term.count);
            plan.visit_clauses(|clause| {
                if self.has_pair_lists(s_term, clause) && !clause[0].0.is_excluded {
                    let count: f64 = clause.iter().map(|(_, x_term)| f64::from(x_term.count)).sum();
                    candidate_count *= (count / f64::from(self.document_count())).min(1.0);
                }
            });
            SCAN_NANOSECONDS
                + POSTING_NANOSECONDS * f64::from(s_term.count)
                + CANDIDATE_NANOSECONDS * candidate_count
        };
        plan.get_s_terms().iter().map(estimate_scan).sum::<f64>() as u64
    }

    /// Starts loading what [`Self::begin_scan`] reads for `query` into the CPU cache.
    #[inline]
    pub fn prefetch_counts(&self, query: &Query) {
        for &digest in query.groups.iter().flatten() {
            self.summary.counts.prefetch_count(digest.into());
        }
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

    /// Fills the empty `plan`, which is too large to return cheaply.
    #[inline]
    pub(super) fn plan_query(&self, query: &Query, plan: &mut Plan) {
        self.prefetch_counts(query);
        let mut next_clause = 0_u8;
        let mut add_clause = |terms: &mut SmallVec<_>, digests: &[KeywordDigest], is_excluded| {
            let (clause, mut posting_count) = (next_clause, 0);
            next_clause = clause.saturating_add(1);
            for (index, keyword) in digests.iter().copied().map(Keyword::from).enumerate() {
                let estimate = self.summary.counts.estimate_count(keyword);
                terms.push((
                    Term { keyword, clause, is_excluded, is_alternative: index > 0 },
                    estimate,
                ));
                posting_count += u64::from(estimate.count);
            }
            posting_count
        };
        let mut min_cost = (u64::MAX, None);
        for (index, group) in query.groups.iter().enumerate() {
            // A repeated cross-tag would multiply the ambiguous prefixes that the server must try.
            if query.groups[..index].iter().any(|earlier| earlier.iter().eq(group)) {
                continue;
            }
            let posting_count = add_clause(&mut plan.terms, group, false);
            // The digest breaks ties as it does in the builder's ranking.
            let cost = (posting_count, group.first().copied().map(Keyword::from));
            if cost < min_cost {
                min_cost = cost;
                plan.scanned = plan.terms.len() - group.len()..plan.terms.len();
            }
        }
        for digest in query.excluded.chunks(1) {
            add_clause(&mut plan.terms, digest, true);
        }
        // A gap in the clause numbers would reveal the s-term's index in the query.
        plan.terms[plan.scanned.end..]
            .iter_mut()
            .for_each(|(term, _)| term.clause = term.clause.saturating_sub(1));
    }
}
