//! Queries, and the choice of the s-terms for a segment.

use sealdex_index::format::wire::MAX_SCAN_CLAUSES;
use smallvec::SmallVec;

use super::{Scan, SegmentReader};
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
    pub estimate: Estimate,
    pub clause: u32,
    pub is_excluded: bool,
    /// Whether the preceding term is in the same clause.
    pub is_alternative: bool,
}

/// X-terms by ascending clause. They keep the order of the query: an order by count would reveal
/// which x-term is the more frequent outside the s-term's documents.
pub(super) type Terms = SmallVec<[Term; 3]>;

/// The keywords of the scanned group.
pub(super) type ScannedTerms = SmallVec<[ScannedTerm; 1]>;

/// An s-term.
#[derive(Clone, Copy)]
pub(super) struct ScannedTerm {
    pub keyword: Keyword,
    pub estimate: Estimate,
}

impl SegmentReader {
    /// Estimates the CPU time of `query` in nanoseconds, client and server together.
    pub fn estimate_cost(&self, query: &Query) -> u64 {
        let Scan { s_terms, x_terms } = self.plan_query(query);
        let estimate_scan = |s_term: &ScannedTerm| {
            let list_length = s_term.estimate.count;
            let mut candidate_count = f64::from(list_length);
            let clauses = self.list_paired_clauses(s_term.estimate, &x_terms);
            for clause in clauses.filter(|clause| !clause[0].is_excluded) {
                let count: f64 = clause.iter().map(|term| f64::from(term.estimate.count)).sum();
                candidate_count *= (count / f64::from(self.document_count())).min(1.0);
            }
            SCAN_NANOSECONDS
                + POSTING_NANOSECONDS * f64::from(list_length)
                + CANDIDATE_NANOSECONDS * candidate_count
        };
        s_terms.iter().map(estimate_scan).sum::<f64>() as u64
    }

    /// Starts loading what [`Self::begin_scan`] reads for `query` into the CPU cache.
    #[inline]
    pub fn prefetch_counts(&self, query: &Query) {
        for &digest in query.groups.iter().flatten() {
            self.summary.counts.prefetch_count(digest.into());
        }
    }

    /// Returns the clauses of `x_terms` that a scan of `s_term` can apply through pair lists.
    #[inline]
    pub(super) fn list_paired_clauses<'a>(
        &self,
        s_term: Estimate,
        x_terms: &'a [Term],
    ) -> impl Iterator<Item = &'a [Term]> {
        let has_list = move |term: &Term| self.summary.pair_rule.has_list(s_term, term.estimate);
        let clauses = x_terms.chunk_by(|_, next| next.is_alternative).take(MAX_SCAN_CLAUSES);
        clauses.filter(move |clause| clause.iter().all(has_list))
    }

    /// Divides `query` into the group with the fewest postings, and all other terms.
    #[inline]
    pub(super) fn plan_query(&self, query: &Query) -> Scan {
        self.prefetch_counts(query);
        let estimate_count =
            |digest: KeywordDigest| self.summary.counts.estimate_count(digest.into());
        let mut estimates = SmallVec::<[Estimate; 8]>::new();
        let (mut min_cost, mut scanned_index) = ((u64::MAX, None), 0);
        for (index, group) in query.groups.iter().enumerate() {
            let mut posting_count = 0;
            for estimate in group.iter().copied().map(estimate_count) {
                posting_count += u64::from(estimate.count);
                estimates.push(estimate);
            }
            // The digest breaks ties as it does in the builder's ranking.
            let cost = (posting_count, group.first().copied().map(Keyword::from));
            if cost < min_cost {
                (min_cost, scanned_index) = (cost, index);
            }
        }

        let mut scan = Scan { s_terms: ScannedTerms::new(), x_terms: Terms::new() };
        let (mut estimates, mut clause) = (estimates.as_slice(), 0);
        for (index, group) in query.groups.iter().enumerate() {
            let estimates = estimates.split_off(..group.len()).expect("each keyword has one");
            let terms = group.iter().copied().map(Keyword::from).zip(estimates.iter().copied());
            if index == scanned_index {
                terms.for_each(|(keyword, estimate)| {
                    scan.s_terms.push(ScannedTerm { keyword, estimate })
                });
            } else if !query.groups[..index].contains(group) {
                // A repeated cross-tag would multiply the ambiguous prefixes that a server must try.
                for (index, (keyword, estimate)) in terms.enumerate() {
                    let (is_excluded, is_alternative) = (false, index > 0);
                    scan.x_terms.push(Term {
                        keyword,
                        estimate,
                        clause,
                        is_excluded,
                        is_alternative,
                    });
                }
                clause += 1;
            }
        }
        for (clause, &digest) in (clause..).zip(&query.excluded) {
            let (keyword, estimate) = (digest.into(), estimate_count(digest));
            let (is_excluded, is_alternative) = (true, false);
            scan.x_terms.push(Term { keyword, estimate, clause, is_excluded, is_alternative });
        }
        scan
    }
}
