//! Estimates the work of a search, which decides where it runs and how many permits it needs.

use sealdex_scheme::keys::LookupKeys;
use sealdex_text::query::Pattern;

use super::cursor::SortOrder;
use super::permits::MAX_WEIGHT;
use super::plan::{MAX_FOREGROUND_CANDIDATES, SearchPlan};
use super::request::PreparedSearch;
use crate::formula::get_pattern;
use crate::snapshot::CatalogView;

/// Sorting a candidate, or counting its facets, costs as much as evaluating this many.
const SORTING_COST: u64 = 8;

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
        let total_count = total_count.unwrap_or(self.catalog.stored_document_count);
        self.estimate_cost(total_count) <= MAX_FOREGROUND_CANDIDATES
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
        let cost = match self.plan.formula.estimate_candidates() {
            _ if !self.search.is_batchable => u64::MAX,
            Some(total_count) => self.estimate_cost(total_count),
            None if self.plan.text.is_empty() => self.estimate_cost(stored_count),
            None => self.estimate_cost(posting_count),
        };
        cost.div_ceil(MAX_FOREGROUND_CANDIDATES).clamp(1, MAX_WEIGHT.into()) as u32
    }

    /// Converts `total_count` candidates in the collection to evaluated candidates on this gateway.
    fn estimate_cost(&self, total_count: u64) -> u64 {
        let Self { search, plan, catalog, document_count } = *self;
        let share = document_count as f64 / catalog.stored_document_count.max(1) as f64;
        let count = plan.scope.scale_count(total_count).min((total_count as f64 * share) as u64);
        let sorted_count = match search.page {
            _ if search.facets.is_some() => count,
            None => 0,
            Some(page) => match page.order {
                SortOrder::Hash => page.limit as u64,
                SortOrder::Relevance if plan.text.is_empty() => page.limit as u64,
                SortOrder::Date | SortOrder::Relevance | SortOrder::Field => count,
            },
        };
        count.max(sorted_count.min(count) * SORTING_COST)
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
