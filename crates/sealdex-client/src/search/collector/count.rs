//! Counts the matches.

use std::ops::Range;

use super::Collector;
use crate::Result;
use crate::search::matches::Matches;

pub(in crate::search) struct CountCollector;

impl Collector for CountCollector {
    type Partial = usize;
    type Output = usize;

    fn collect_sources(&self, matches: &Matches, sources: Range<usize>) -> Result<usize> {
        Ok(matches.count_in_sources(sources))
    }

    fn merge_partials(&self, left: usize, right: usize) -> usize {
        left + right
    }

    fn build_output(&self, count: usize) -> Result<usize> {
        Ok(count)
    }
}
