//! Queries, and the choice of the s-terms for a segment.

use std::hint::select_unpredictable;
use std::ops::Range;

use smallvec::SmallVec;

use super::SegmentReader;
use crate::keys::KeywordDigest;
use crate::segment::ciphers::Keyword;
use crate::segment::counts::Estimate;

/// A query of at most this many terms is planned without an allocation.
pub(super) const INLINE_TERMS: usize = 8;

/// Matches the documents that have a keyword of every group and no excluded keyword.
///
/// A query without groups, or with an empty group, matches nothing. Servers see the order of the
/// groups and keywords, so it must not depend on the plaintext: sort by digest.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Query {
    /// The keywords of each distinct group, then the excluded ones. Empty if nothing can match.
    terms: SmallVec<[Term; 4]>,
    has_alternatives: bool,
}

impl Query {
    /// Creates the query for the documents that have a keyword of each of `groups`, and none of
    /// `excluded`.
    pub fn new<G: AsRef<[KeywordDigest]>>(groups: &[G], excluded: &[KeywordDigest]) -> Self {
        let mut query = Self::default();
        let groups = groups.iter().map(G::as_ref);
        if groups.len() == 0 || groups.clone().any(<[_]>::is_empty) {
            return query;
        }
        for (index, group) in groups.clone().enumerate() {
            // A repeated cross-tag would multiply the ambiguous prefixes that the server must try.
            if !groups.clone().take(index).any(|earlier| earlier.iter().eq(group)) {
                query.add_clause(group, false);
            }
        }
        excluded.chunks(1).for_each(|digest| query.add_clause(digest, true));
        query
    }

    /// Creates the conjunction of `keywords`.
    pub fn from_keywords(keywords: impl IntoIterator<Item = KeywordDigest>) -> Self {
        let groups = keywords.into_iter().map(|keyword| [keyword]);
        Self::new(&SmallVec::<[_; INLINE_TERMS]>::from_iter(groups), &[])
    }

    #[inline]
    fn add_clause(&mut self, digests: &[KeywordDigest], is_excluded: bool) {
        let clause = self.terms.last().map_or(0, |term| term.clause.saturating_add(1));
        self.has_alternatives |= digests.len() > 1;
        for (index, &digest) in digests.iter().enumerate() {
            self.terms.push(Term {
                keyword: digest.into(),
                clause,
                is_excluded,
                is_alternative: index > 0,
            });
        }
    }
}

/// A keyword of a query. A *clause* is a group, or one excluded keyword.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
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

/// The counts of a query's terms in one segment, and the group to scan.
pub(super) struct Plan<'a> {
    terms: &'a [Term],
    estimates: &'a [Estimate],
    /// The indexes in `terms` of the s-terms.
    scanned: Range<usize>,
}

impl Plan<'_> {
    /// Returns the indexes of the group whose keywords are each rarer than every keyword of the
    /// other groups, if there is one. Only the rarer keyword of a pair has its pair list, so
    /// scanning another group would need a cross-tag for each posting and each of those keywords.
    ///
    /// Its scans are those of the query's conjunctions. A choice by estimated cost would reveal
    /// more about the counts of the x-terms (`journal/alternatives-and-exclusions.md`).
    #[inline(never)]
    fn find_rarest_group(&self) -> Option<Range<usize>> {
        let Self { terms, estimates, .. } = self;
        let required = 0..terms.partition_point(|term| !term.is_excluded);
        let rarest = required.clone().min_by_key(|&index| estimates[index].count)?;
        let start = terms[..=rarest].iter().rposition(|term| !term.is_alternative)?;
        let group =
            start..start + terms[start..].chunk_by(|_, next| next.is_alternative).next()?.len();
        let max_count = estimates[group.clone()].iter().map(|estimate| estimate.count).max()?;
        let mut others = required.filter(|index| !group.contains(index));
        others.all(|index| estimates[index].count > max_count).then_some(group)
    }

    #[inline(always)]
    pub fn list_s_terms(&self) -> impl Iterator<Item = (Keyword, Estimate)> {
        self.scanned.clone().map(|index| (self.terms[index].keyword, self.estimates[index]))
    }

    #[inline(always)]
    pub fn list_x_terms(&self) -> impl ExactSizeIterator<Item = (Term, Estimate)> {
        (0..self.terms.len() - self.scanned.len()).map(|index| {
            let follows_s_terms = index >= self.scanned.start;
            let index = index + usize::from(follows_s_terms) * self.scanned.len();
            // A gap in the clause numbers would reveal the s-term's index in the query.
            let clause = self.terms[index].clause - u8::from(follows_s_terms);
            (Term { clause, ..self.terms[index] }, self.estimates[index])
        })
    }
}

impl SegmentReader {
    /// Starts loading what [`Self::begin_scan`] reads for `query` into the CPU cache.
    #[inline]
    pub fn prefetch_counts(&self, query: &Query) {
        query.terms.iter().for_each(|term| self.summary.counts.prefetch_count(term.keyword));
    }

    /// Calls `use_plan` with the plan for `query`, which usually scans the group with the fewest
    /// postings.
    #[inline(always)]
    pub(super) fn with_plan<T>(&self, query: &Query, use_plan: impl FnOnce(&Plan) -> T) -> T {
        let terms = &query.terms[..];
        let (mut inline, mut spilled) = ([Estimate::default(); INLINE_TERMS], Vec::new());
        let estimates = inline.get_mut(..terms.len()).unwrap_or_else(|| {
            spilled.resize(terms.len(), Estimate::default());
            &mut spilled
        });
        let (mut scanned, mut min_cost) = (0..0, u128::MAX);
        let (mut start, mut posting_count) = (0, 0);
        for (index, (term, estimate)) in terms.iter().zip(&mut *estimates).enumerate() {
            *estimate = self.summary.counts.estimate_count(term.keyword);
            posting_count += u128::from(estimate.count);
            if terms.get(index + 1).is_some_and(|next| next.is_alternative) {
                continue;
            }
            // The highest bits of the digest break ties, as they do in the builder's ranking.
            let cost = posting_count.min(u32::MAX.into()) << 95 | terms[start].keyword.0 >> 33;
            (scanned, min_cost) = select_unpredictable(
                !term.is_excluded && cost < min_cost,
                (start..index + 1, cost),
                (scanned, min_cost),
            );
            (start, posting_count) = (index + 1, 0);
        }
        let mut plan = Plan { terms, estimates, scanned };
        if query.has_alternatives
            && let Some(group) = plan.find_rarest_group()
        {
            plan.scanned = group;
        }
        use_plan(&plan)
    }
}
