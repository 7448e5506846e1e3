//! Stage 2: chooses the s-terms of a search, once for all runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use sealdex_scheme::keys::{Keys, KeywordDigest};
use sealdex_scheme::segment::{Role, SegmentReader, XTerm};
use sealdex_text::query::Query;
use smallvec::SmallVec;

use super::formula::{Conjunction, Digests, Formula, Terms};
use super::request::PreparedSearch;
use crate::snapshot::{CatalogView, RunView};

/// The most pair tokens that one branch sends to a segment, unless it has only one x-term.
const MAX_PAIR_TOKENS: usize = 4096;
/// With fewer postings in the mean segment, a conjunction does not look for its lists in the cache.
const MIN_COMMON_POSTINGS: u64 = 512;

/// A search whose matches are the union of those of its branches. That of a plain conjunction owns
/// no heap memory, so the thread of its batch reads and frees none (`journal/staged-search.md`).
pub(super) struct Plan {
    pub search: Arc<PreparedSearch>,
    pub branches: SmallVec<[Branch; 1]>,
    /// Whether the lists of the s-terms may be long enough to be cached.
    pub has_common_s_terms: bool,
    is_too_large: AtomicBool,
}

/// Matches the documents that have one of `s_terms` and satisfy `rest`.
pub(super) struct Branch {
    /// `None` if every document is a candidate, as for a range of dates by itself.
    pub s_terms: Option<SmallVec<[KeywordDigest; 1]>>,
    pub rest: Conjunction,
    /// The first `clause_count` terms and then parts of `rest`, in the form that a scan may apply.
    pub x_terms: SmallVec<[XTerm; 4]>,
    pub clause_count: usize,
}

/// The postings that scans would read in all segments, and a value that breaks ties.
type Cost = (u64, Option<KeywordDigest>);

/// Runs in memory cost little, and counting their postings would cost every search more.
struct Estimator<'a>(SmallVec<[&'a SegmentReader; 16]>);

impl Plan {
    /// Plans `query`, which is that of `search` without prefixes. `catalog` must be loaded, and
    /// affects only the cost: the plan is right for any other.
    pub fn new(
        keys: &Keys,
        search: &Arc<PreparedSearch>,
        query: &Query,
        catalog: &CatalogView,
    ) -> Self {
        let formula = Formula::new(keys, query, false);
        let mut rest = Conjunction::default();
        if let denied @ [_, ..] = &*Vec::from_iter(search.restriction.iter_denied().cloned()) {
            let wall = Formula::from_alternatives(keys, denied, true);
            rest.parts.push(Arc::new(Formula::Not(Box::new(wall))));
        }
        let mut plan = Self {
            search: search.clone(),
            branches: SmallVec::new(),
            has_common_s_terms: true,
            is_too_large: false.into(),
        };
        if has_s_terms(&formula) {
            let estimator =
                Estimator(catalog.runs.iter().filter_map(RunView::get_reader).collect());
            plan.has_common_s_terms = !matches!(formula, Formula::All(_));
            plan.add_branches(&estimator, &formula, rest);
        } else {
            rest.parts.push(Arc::new(formula));
            plan.branches.push(Branch::new(None, rest));
        }
        plan
    }

    /// Whether the search has turned out to be too large for a batch.
    pub fn is_too_large(&self) -> bool {
        self.is_too_large.load(Ordering::Relaxed)
    }

    pub fn mark_too_large(&self) {
        self.is_too_large.store(true, Ordering::Relaxed);
    }

    /// Adds branches for the documents that satisfy `rest` and `formula`, which has s-terms.
    fn add_branches(&mut self, estimator: &Estimator, formula: &Formula, mut rest: Conjunction) {
        match formula {
            Formula::Terms(terms) => self.branches.push(Branch::new(Some(&terms.digests), rest)),
            Formula::Any(parts) => {
                parts.iter().for_each(|part| self.add_branches(estimator, part, rest.clone()))
            }
            Formula::All(conjunction) => {
                let ((posting_count, _), index) = estimator.find_rarest(conjunction);
                self.has_common_s_terms |=
                    posting_count >= MIN_COMMON_POSTINGS * estimator.0.len() as u64;
                rest.terms.insert_from_slice(0, &conjunction.terms);
                rest.parts.splice(..0, conjunction.parts.iter().cloned());
                if let Some(part_index) = index.checked_sub(conjunction.terms.len()) {
                    let rarest = rest.parts.remove(part_index);
                    self.add_branches(estimator, &rarest, rest);
                } else {
                    let s_term = rest.terms.remove(index);
                    self.branches.push(Branch::new(Some(&[s_term]), rest));
                }
            }
            Formula::Days(_) | Formula::Unknown | Formula::Not(_) => {
                unreachable!("the formula has no s-terms")
            }
        }
    }
}

/// Whether every match of `formula` is in the list of one of its terms.
fn has_s_terms(formula: &Formula) -> bool {
    match formula {
        Formula::Terms(_) => true,
        Formula::All(all) => {
            !all.terms.is_empty() || all.parts.iter().any(|part| has_s_terms(part))
        }
        Formula::Any(parts) => parts.iter().all(|part| has_s_terms(part)),
        Formula::Days(_) | Formula::Unknown | Formula::Not(_) => false,
    }
}

impl Estimator<'_> {
    fn count_postings(&self, digest: KeywordDigest) -> u64 {
        self.0.iter().map(|reader| u64::from(reader.estimate_count(digest))).sum()
    }

    /// Returns the cost of the s-terms of `formula`, which is the highest if it has none.
    fn estimate_cost(&self, formula: &Formula) -> Cost {
        match formula {
            Formula::Terms(terms) => (
                terms.digests.iter().map(|&digest| self.count_postings(digest)).sum(),
                Some(terms.key),
            ),
            Formula::All(conjunction) => self.find_rarest(conjunction).0,
            Formula::Any(parts) => (
                parts.iter().map(|part| self.estimate_cost(part).0).fold(0, u64::saturating_add),
                None,
            ),
            Formula::Days(_) | Formula::Unknown | Formula::Not(_) => (u64::MAX, None),
        }
    }

    /// Returns the lowest cost among the terms and then the parts, and its index.
    fn find_rarest(&self, Conjunction { terms, parts, .. }: &Conjunction) -> (Cost, usize) {
        for reader in &self.0 {
            terms.iter().for_each(|&digest| reader.prefetch_count(digest));
        }
        let term_costs = terms.iter().map(|&digest| (self.count_postings(digest), Some(digest)));
        let costs = term_costs.chain(parts.iter().map(|part| self.estimate_cost(part)));
        costs.zip(0..).min().unwrap_or(((u64::MAX, None), 0))
    }
}

impl Branch {
    fn new(s_terms: Option<&[KeywordDigest]>, mut rest: Conjunction) -> Self {
        // With exclusions alone nearly the whole list survives. A scan without them can be cached.
        let has_required_clause = !rest.terms.is_empty()
            || rest.parts.iter().any(|part| matches!(**part, Formula::Terms(_)));
        let max_x_terms = match s_terms {
            Some(s_terms) if has_required_clause => (MAX_PAIR_TOKENS / s_terms.len().max(1)).max(1),
            _ => 0,
        };
        let required = rest.terms.iter().take(max_x_terms);
        let mut x_terms =
            SmallVec::from_iter(required.map(|&keyword| XTerm { keyword, role: Role::Required }));
        let mut part_count = 0;
        for index in 0..rest.parts.len() {
            let Some((role, Terms { digests, .. })) = get_clause(&rest.parts[index]) else {
                continue;
            };
            if !digests.is_empty() && x_terms.len() + digests.len() <= max_x_terms {
                let roles = std::iter::once(role).chain(std::iter::repeat(Role::Alternative));
                x_terms.extend(
                    digests.iter().zip(roles).map(|(&keyword, role)| XTerm { keyword, role }),
                );
                rest.parts.swap(part_count, index);
                part_count += 1;
            }
        }
        let clause_count = rest.terms.len().min(max_x_terms) + part_count;
        Self { s_terms: s_terms.map(SmallVec::from_slice), rest, x_terms, clause_count }
    }

    /// Returns the required terms whose bit is not set in `settled_clauses`.
    pub fn list_open_terms(&self, settled_clauses: u32) -> Digests {
        skip_settled(&self.rest.terms, settled_clauses).copied().collect()
    }

    /// Iterates over the other conditions whose bit is not set in `settled_clauses`.
    pub fn iter_open_parts(&self, settled_clauses: u32) -> impl Iterator<Item = &Arc<Formula>> {
        skip_settled(&self.rest.parts, settled_clauses.unbounded_shr(self.rest.terms.len() as u32))
    }
}

fn skip_settled<T>(items: &[T], settled: u32) -> impl Iterator<Item = &T> {
    (0..)
        .zip(items)
        .filter_map(move |(index, item)| (settled.unbounded_shr(index) & 1 == 0).then_some(item))
}

/// Returns the role and the alternatives of `part`, if a scan can apply it.
fn get_clause(part: &Formula) -> Option<(Role, &Terms)> {
    let (role, positive) = match part {
        Formula::Not(negated) => (Role::Excluded, &**negated),
        _ => (Role::Required, part),
    };
    match positive {
        Formula::Terms(terms) if !terms.is_wall => Some((role, terms)),
        _ => None,
    }
}
