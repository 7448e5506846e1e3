//! Estimates the work of a search, which decides where it runs and how many permits it needs.

use sealdex_scheme::keys::LookupKeys;
use sealdex_text::query::Pattern;

use super::cursor::SortOrder;
use super::permits::MAX_WEIGHT;
use super::plan::{MAX_FOREGROUND_CANDIDATES, SearchPlan};
use super::request::PreparedSearch;
use crate::formula::get_pattern;
use crate::snapshot::CatalogView;

/// A page that may sort more candidates is not selected on the threads of small searches.
const MAX_FOREGROUND_SORTED_CANDIDATES: u64 = 16_384;

/// The work of a search on one gateway.
pub(super) struct Workload<'a> {
    pub search: &'a PreparedSearch,
    pub plan: &'a SearchPlan,
    pub catalog: &'a CatalogView,
    /// The stored documents of the runs that this gateway searches.
    pub document_count: u64,
}

impl Workload<'_> {
    /// Whether the results need so little time that they do not delay small searches.
    pub fn fits_foreground(&self) -> bool {
        let total_count = self.plan.formula.estimate_candidates();
        let count = self.scale_count(total_count.unwrap_or(self.catalog.stored_document_count));
        let sorted_count = match self.search.page {
            // Counting a match costs about as much as sorting it.
            _ if self.search.facets.is_some() => count,
            None => 0,
            Some(page) => match page.order {
                SortOrder::Hash => page.limit as u64,
                SortOrder::Relevance if self.plan.text.is_empty() => page.limit as u64,
                SortOrder::Date | SortOrder::Relevance | SortOrder::Field => count,
            },
        };
        count <= MAX_FOREGROUND_CANDIDATES
            && sorted_count.min(count) <= MAX_FOREGROUND_SORTED_CANDIDATES
    }

    /// Returns a weight from 1 to [`MAX_WEIGHT`].
    pub fn estimate_weight(&self, keys: &LookupKeys) -> u32 {
        let stored_count = self.catalog.stored_document_count;
        let mut posting_count = 0;
        for check in &self.plan.text.record_checks {
            posting_count += match get_pattern(&check.leaf) {
                Some(pattern) if get_proximity_depth(pattern) > 1 => return MAX_WEIGHT,
                Some(pattern) => estimate_postings(keys, self.catalog, pattern),
                None => stored_count,
            };
        }
        let count = self.scale_count(match self.plan.formula.estimate_candidates() {
            _ if !self.search.is_batchable => return MAX_WEIGHT,
            Some(total_count) => total_count,
            None if self.plan.text.is_empty() => stored_count,
            None => posting_count,
        });
        count.div_ceil(MAX_FOREGROUND_CANDIDATES).clamp(1, MAX_WEIGHT.into()) as u32
    }

    /// Returns how many of `total_count` candidates in the collection this gateway evaluates.
    fn scale_count(&self, total_count: u64) -> u64 {
        let share = self.document_count as f64 / self.catalog.stored_document_count.max(1) as f64;
        self.plan.scope.scale_count(total_count).min((total_count as f64 * share) as u64)
    }
}

fn estimate_postings(keys: &LookupKeys, catalog: &CatalogView, pattern: &Pattern) -> u64 {
    match pattern.get_term() {
        _ if matches!(pattern, Pattern::Prefix(_)) => catalog.stored_document_count,
        Some(word) => catalog.estimate_count(keys.digest_keyword(word.as_bytes())),
        None => pattern.get_parts().iter().map(|part| estimate_postings(keys, catalog, part)).sum(),
    }
}

/// A nested proximity may take many steps in each text.
fn get_proximity_depth(pattern: &Pattern) -> usize {
    let inner_depth = pattern.get_parts().iter().map(get_proximity_depth).max().unwrap_or(0);
    inner_depth + usize::from(matches!(pattern, Pattern::Near { .. }))
}
