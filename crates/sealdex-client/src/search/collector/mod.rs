//! Stage 6: reduces the matches to what the caller asked for.
//!
//! Everything that is computed from the matches is a [`Collector`]. A pair of collectors is one too.

mod count;
mod facets;
mod field_order;
mod hits;
mod page;
mod relevance;

use std::ops::Range;

pub(super) use count::CountCollector;
pub(super) use facets::FacetCollector;
pub use facets::{FacetCount, FacetRequest, Facets};
pub(super) use field_order::FieldOrderCollector;
pub(super) use page::PageCollector;
pub(super) use relevance::RelevanceCollector;

use super::matches::Matches;
use crate::Result;

/// Computes one output from the matches of a snapshot, which may be divided into disjoint parts.
pub(super) trait Collector {
    /// The result for one part. It refers to no run, and its size depends on the request, not on the
    /// number of matches.
    type Partial;
    type Output;

    /// Reads the matches of `sources`. They come together, so that a bound that one source
    /// establishes can skip candidates of the others.
    fn collect_sources(&self, matches: &Matches, sources: Range<usize>) -> Result<Self::Partial>;

    /// Returns what [`Self::collect_sources`] would give for both parts, in any order and grouping.
    fn merge_partials(&self, left: Self::Partial, right: Self::Partial) -> Self::Partial;

    /// Takes the decisions that need all parts.
    fn build_output(&self, partial: Self::Partial) -> Result<Self::Output>;
}

/// Runs `collector` on the two parts of `matches`: the runs and the tail.
pub(super) fn collect_matches<C: Collector>(
    collector: &C,
    matches: &mut Matches,
) -> Result<C::Output> {
    let tail_source = matches.runs.len();
    let mut partial = collector.collect_sources(matches, 0..tail_source)?;
    if !matches.tail.is_empty() {
        // The ordinals of every source ascend with the hash.
        matches.tail.sort_unstable_by_key(|hashed| hashed.hash);
        let tail = collector.collect_sources(matches, tail_source..tail_source + 1)?;
        partial = collector.merge_partials(partial, tail);
    }
    collector.build_output(partial)
}

impl<A: Collector, B: Collector> Collector for (A, B) {
    type Partial = (A::Partial, B::Partial);
    type Output = (A::Output, B::Output);

    fn collect_sources(&self, matches: &Matches, sources: Range<usize>) -> Result<Self::Partial> {
        let first = self.0.collect_sources(matches, sources.clone())?;
        Ok((first, self.1.collect_sources(matches, sources)?))
    }

    fn merge_partials(&self, left: Self::Partial, right: Self::Partial) -> Self::Partial {
        (self.0.merge_partials(left.0, right.0), self.1.merge_partials(left.1, right.1))
    }

    fn build_output(&self, partial: Self::Partial) -> Result<Self::Output> {
        Ok((self.0.build_output(partial.0)?, self.1.build_output(partial.1)?))
    }
}
