//! Stage 2: chooses the s-terms of a search, once for all runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use sealdex_scheme::keys::{Keys, KeywordDigest};
use sealdex_scheme::segment::{Role, SegmentReader, XTerm};
use sealdex_text::query::Query;
use smallvec::SmallVec;

use super::formula::{Formula, Terms};
use super::request::PreparedSearch;
use crate::snapshot::{CatalogView, RunIndex, RunView};

/// The most pair tokens that one branch sends to a segment, unless it has only one x-term.
const MAX_PAIR_TOKENS: usize = 4096;

/// A search whose matches are the union of those of its branches.
pub(super) struct Plan {
    pub search: Arc<PreparedSearch>,
    pub branches: SmallVec<[Branch; 1]>,
    is_too_large: AtomicBool,
}

/// Matches the documents that have one of `s_terms` and satisfy all `conditions`.
pub(super) struct Branch {
    /// `None` if every document is a candidate, as for a range of dates by itself.
    pub s_terms: Option<Terms>,
    pub conditions: Vec<Arc<Formula>>,
    /// The first `clause_count` conditions, in the form that a scan may apply.
    pub x_terms: SmallVec<[XTerm; 3]>,
    pub clause_count: usize,
}

/// The postings that a scan would read in all runs, and a value that breaks ties.
type Cost = (u64, Option<KeywordDigest>);

impl Plan {
    /// Plans `query`, which is that of `search` without prefixes. `catalog` must be loaded, and
    /// affects only the cost: the plan is right for any other.
    pub fn new(
        keys: &Keys,
        search: &Arc<PreparedSearch>,
        query: &Query,
        catalog: &CatalogView,
    ) -> Self {
        let formula = Arc::new(Formula::new(keys, query, false));
        if !search.runs_alone {
            let readers = catalog.runs.iter().filter_map(RunView::get_reader);
            formula.visit_terms(&mut |terms| {
                let prefetch = |reader: &SegmentReader| reader.prefetch_count(terms.key);
                readers.clone().for_each(prefetch);
            });
        }
        let denied = Some(search.restriction.get_denied()).filter(|denied| !denied.is_empty());
        let wall = denied.map(|denied| {
            Arc::new(Formula::Not(Box::new(Formula::from_alternatives(keys, denied, true))))
        });
        let mut plan =
            Self { search: search.clone(), branches: SmallVec::new(), is_too_large: false.into() };
        plan.add_branches(catalog, &formula, Vec::from_iter(wall));
        plan
    }

    /// Whether the search has turned out to be too large for a batch.
    pub fn is_too_large(&self) -> bool {
        self.is_too_large.load(Ordering::Relaxed)
    }

    pub fn mark_too_large(&self) {
        self.is_too_large.store(true, Ordering::Relaxed);
    }

    /// Adds branches for the documents that satisfy `formula` and `conditions`.
    fn add_branches(
        &mut self,
        catalog: &CatalogView,
        formula: &Arc<Formula>,
        mut conditions: Vec<Arc<Formula>>,
    ) {
        match &**formula {
            Formula::Terms(terms) => {
                return self.branches.push(Branch::new(Some(terms.clone()), conditions));
            }
            Formula::Any(parts) if estimate_cost(catalog, formula).is_some() => {
                return parts
                    .iter()
                    .for_each(|part| self.add_branches(catalog, part, conditions.clone()));
            }
            Formula::All(parts) => {
                if let Some((_, rarest)) = find_rarest(catalog, parts) {
                    conditions
                        .extend(parts.iter().filter(|part| !Arc::ptr_eq(part, rarest)).cloned());
                    return self.add_branches(catalog, rarest, conditions);
                }
            }
            _ => {}
        }
        conditions.push(formula.clone());
        self.branches.push(Branch::new(None, conditions));
    }
}

/// Returns the cost of the s-terms that `formula` would get, or `None` if it can have none.
fn estimate_cost(catalog: &CatalogView, formula: &Formula) -> Option<Cost> {
    match formula {
        Formula::Terms(terms) => {
            let pairs = itertools::iproduct!(&terms.digests, &catalog.runs);
            let counts = pairs.map(|(&digest, run)| match run.get_index() {
                RunIndex::Segment(reader) => u64::from(reader.estimate_count(digest)),
                // Its lists cost little, and counting them would cost every search more.
                RunIndex::Memory(_) => 0,
            });
            Some((counts.sum(), Some(terms.key)))
        }
        Formula::All(parts) => find_rarest(catalog, parts).map(|(cost, _)| cost),
        Formula::Any(parts) => {
            let counts = parts.iter().map(|part| Some(estimate_cost(catalog, part)?.0));
            Some((counts.sum::<Option<u64>>()?, None))
        }
        Formula::Days(_) | Formula::Unknown | Formula::Not(_) => None,
    }
}

fn find_rarest<'a>(
    catalog: &CatalogView,
    parts: &'a [Arc<Formula>],
) -> Option<(Cost, &'a Arc<Formula>)> {
    let costs = parts.iter().filter_map(|part| Some((estimate_cost(catalog, part)?, part)));
    costs.min_by_key(|&(cost, _)| cost)
}

impl Branch {
    fn new(s_terms: Option<Terms>, mut conditions: Vec<Arc<Formula>>) -> Self {
        // With exclusions alone nearly the whole list survives. A scan without them can be cached.
        let has_required_clause = conditions.iter().any(|part| matches!(**part, Formula::Terms(_)));
        let max_x_terms = match &s_terms {
            Some(terms) if has_required_clause => {
                (MAX_PAIR_TOKENS / terms.digests.len().max(1)).max(1)
            }
            _ => 0,
        };
        let mut x_terms = SmallVec::new();
        let mut clause_count = 0;
        for index in 0..conditions.len() {
            let Some((role, digests)) = get_clause(&conditions[index]) else { continue };
            if !digests.is_empty() && x_terms.len() + digests.len() <= max_x_terms {
                let roles = std::iter::once(role).chain(std::iter::repeat(Role::Alternative));
                x_terms.extend(
                    digests.iter().zip(roles).map(|(&keyword, role)| XTerm { keyword, role }),
                );
                conditions.swap(clause_count, index);
                clause_count += 1;
            }
        }
        Self { s_terms, conditions, x_terms, clause_count }
    }
}

/// Returns the role and the alternatives of `condition`, if a scan can apply it.
fn get_clause(condition: &Formula) -> Option<(Role, &[KeywordDigest])> {
    let (role, positive) = match condition {
        Formula::Not(part) => (Role::Excluded, &**part),
        _ => (Role::Required, condition),
    };
    match positive {
        Formula::Terms(terms) if !terms.is_wall => Some((role, &terms.digests)),
        _ => None,
    }
}
