//! Queries, and the choice of the s-terms for a segment.

use smallvec::SmallVec;

use super::SegmentReader;
use crate::keys::KeywordDigest;
use crate::segment::ciphers::Keyword;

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
    pub clause: usize,
    pub is_excluded: bool,
    /// Whether the preceding term is in the same clause.
    pub is_alternative: bool,
}

/// X-terms by ascending clause. They keep the order of the query: an order by count would reveal
/// which x-term is the more frequent outside the s-term's documents.
pub(super) type Terms = SmallVec<[Term; 3]>;

impl SegmentReader {
    /// Estimates the CPU time of `query` in nanoseconds, client and server together.
    pub fn estimate_cost(&self, query: &Query) -> u64 {
        let metadata = &self.summary.metadata;
        let (s_terms, _, x_terms) = self.plan_query(query);
        let estimate_scan = |&s_term: &KeywordDigest| {
            let list_length = self.summary.estimate_count(s_term.into());
            let mut candidate_count = f64::from(list_length);
            for clause in x_terms.chunk_by(|_, next| next.is_alternative) {
                let counts = clause.iter().map(|term| self.summary.estimate_count(term.keyword));
                let has_list =
                    |count| count >= list_length && metadata.pair_rule.has_list(list_length, count);
                if !clause[0].is_excluded && counts.clone().all(has_list) {
                    let selectivity =
                        counts.map(f64::from).sum::<f64>() / f64::from(metadata.document_count);
                    candidate_count *= selectivity.min(1.0);
                }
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
            self.summary.prefetch_count(digest.into());
        }
    }

    /// Returns the group with the fewest postings, their estimated number, and all other terms.
    #[inline]
    pub(super) fn plan_query<'a>(&self, query: &'a Query) -> (&'a [KeywordDigest], u64, Terms) {
        self.prefetch_counts(query);
        let mut x_terms = Terms::new();
        // The digest breaks ties as it does in the builder's ranking.
        let costs = query.groups.iter().map(|group| {
            let counts = group.iter().map(|&digest| self.summary.estimate_count(digest.into()));
            (counts.map(u64::from).sum::<u64>(), group.first().copied().map(Keyword::from), group)
        });
        let Some((count, _, s_terms)) = costs.min_by_key(|&(count, keyword, _)| (count, keyword))
        else {
            return (&[], 0, x_terms);
        };
        // A repeated cross-tag would multiply the ambiguous prefixes that the server must try.
        let is_new = |&(index, group): &(usize, _)| {
            group != s_terms && !query.groups[..index].contains(group)
        };
        let groups = query.groups.iter().enumerate().filter(is_new);
        let groups = groups.map(|(_, group)| (group.as_slice(), false));
        let exclusions = query.excluded.chunks(1).map(|keyword| (keyword, true));
        for (clause, (digests, is_excluded)) in groups.chain(exclusions).enumerate() {
            for (index, &digest) in digests.iter().enumerate() {
                let is_alternative = index > 0;
                x_terms.push(Term { keyword: digest.into(), clause, is_excluded, is_alternative });
            }
        }
        (s_terms, count, x_terms)
    }
}
