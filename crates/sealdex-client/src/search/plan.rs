//! Stage 2: orders the terms of a search once for all runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use sealdex_scheme::keys::LookupKeys;
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_scheme::search::{FetchedLists, Formula, LeafVisitor, Plan, RunSearch};

use super::request::PreparedSearch;
use super::scope::Scope;
use super::text_plan::TextPlan;
use crate::formula::Condition;
use crate::snapshot::{CatalogView, RunView, get_hash_prefix};

/// Evaluating more candidates takes so long that it would delay small searches.
pub(super) const MAX_FOREGROUND_CANDIDATES: u64 = 1 << 17;

/// What the runs in `scope` are searched for.
pub(super) struct SearchPlan {
    /// Random. Parts are prefetched under it.
    pub id: u128,
    pub formula: Plan<Condition>,
    pub text: TextPlan,
    pub scope: Scope,
    /// Set once the search has turned out to be too large for a batch.
    pub is_too_large: AtomicBool,
    /// Set once a server has been asked.
    pub has_used_servers: AtomicBool,
    /// The size of the servers' replies in its two rounds so far.
    pub reply_bytes: AtomicUsize,
}

/// A search with its plan.
pub(super) type PlannedSearch = (Arc<PreparedSearch>, Arc<SearchPlan>);

impl SearchPlan {
    /// `catalog` must be loaded. It affects only the cost: the plan is right for any other.
    pub fn new(
        keys: &LookupKeys,
        mut formula: Formula<Condition>,
        scope: Scope,
        catalog: &CatalogView,
    ) -> Arc<Self> {
        let text = TextPlan::new(keys, &mut formula);
        let mut formula = Plan::new(formula, |keyword| catalog.estimate_count(keyword));
        formula.resolve_residency(|keyword| catalog.is_resident(keyword));
        Arc::new(Self {
            id: rand::random(),
            text,
            formula,
            scope,
            is_too_large: false.into(),
            has_used_servers: false.into(),
            reply_bytes: 0.into(),
        })
    }

    pub fn is_too_large(&self) -> bool {
        self.is_too_large.load(Ordering::Relaxed)
    }

    pub fn estimate_candidates(&self, catalog: &CatalogView) -> u64 {
        self.scope.scale_count(
            self.formula.estimate_candidates().unwrap_or(catalog.stored_document_count),
        )
    }

    pub fn has_many_candidates(&self, catalog: &CatalogView) -> bool {
        self.estimate_candidates(catalog) > MAX_FOREGROUND_CANDIDATES
    }

    /// Returns the matches in `run`, deleted and undecided documents included.
    #[inline]
    pub fn evaluate_run(&self, run: &RunView, fetched: Option<&FetchedLists>) -> OrdinalSet {
        self.list_matches(run, fetched, true)
    }

    /// Returns those `possible` matches in `run` that depend on an undecided pattern.
    pub fn list_undecided(
        &self,
        run: &RunView,
        fetched: Option<&FetchedLists>,
        possible: &OrdinalSet,
    ) -> OrdinalSet {
        let mut undecided = possible.clone();
        undecided.remove_set(&self.list_matches(run, fetched, false));
        undecided
    }

    #[inline]
    fn list_matches(
        &self,
        run: &RunView,
        fetched: Option<&FetchedLists>,
        includes_undecided: bool,
    ) -> OrdinalSet {
        let no_lists = FetchedLists::default();
        let search = RunSearch {
            plan: &self.formula,
            index: &run.get_index().resident,
            fetched: fetched.unwrap_or(&no_lists),
        };
        search.list_matches(|condition, set| {
            retain_condition(run, search.fetched, includes_undecided, condition, set)
        })
    }

    /// See [`RunSearch::visit_matched_leaves`]. An undecided pattern is not satisfied.
    pub fn visit_matched_leaves(
        &self,
        run: &RunView,
        fetched: Option<&FetchedLists>,
        matches: &OrdinalSet,
        visitor: &mut impl LeafVisitor<Condition>,
    ) {
        let no_lists = FetchedLists::default();
        let fetched = fetched.unwrap_or(&no_lists);
        let search = RunSearch { plan: &self.formula, index: &run.get_index().resident, fetched };
        let retain =
            |condition: &_, set: &mut _| retain_condition(run, fetched, false, condition, set);
        search.visit_matched_leaves(matches, retain, visitor);
    }
}

/// Removes the ordinals of `set` that fail `condition` in `run`.
#[inline]
fn retain_condition(
    run: &RunView,
    fetched: &FetchedLists,
    includes_undecided: bool,
    condition: &Condition,
    set: &mut OrdinalSet,
) {
    match condition {
        Condition::Days(days) => {
            let table = run.get_table();
            set.retain_ordinals(|ordinal| {
                table.get_date(ordinal).is_some_and(|date| days.contains(&date.get_day()))
            });
        }
        Condition::FurtherDays(leaf, kind, days) => match run.get_text_index() {
            Some(index) => set.intersect_with(&index.list_dated_documents(*kind, days)),
            None => set.retain_ordinals(|ordinal| {
                run.get_resident_records()[ordinal as usize].matches(leaf)
            }),
        },
        Condition::Field(test) => {
            // A search fails without these indexes before it uses the matches.
            let Ok(index) = run.get_index().get_facet_index() else { return };
            let Some(range) = &test.range else { return index.retain_with_field(&test.name, set) };
            let test_values =
                index.convert_values(&test.name, set, |value| range.contains_value(value));
            set.retain_ordinals(|ordinal| test_values(ordinal).contains(&true));
        }
        Condition::Ids(ids) => {
            let (table, document_count) = (run.get_table(), run.descriptor.document_count);
            let mut ordinals = Vec::new();
            let Some(last) = document_count.checked_sub(1) else { return };
            let start =
                ids.partition_point(|(hash, _)| get_hash_prefix(*hash) < table.get_hash_prefix(0));
            let later_ids = ids[start..].iter().map(|(hash, id)| (get_hash_prefix(*hash), id));
            for (prefix, id) in
                later_ids.take_while(|&(prefix, _)| prefix <= table.get_hash_prefix(last))
            {
                let later = table.count_prefixes_below(u64::from(prefix))..document_count;
                let equal = later.take_while(|&ordinal| table.get_hash_prefix(ordinal) == prefix);
                ordinals.extend(equal.filter(|&ordinal| *table.get_id(ordinal) == *id.as_bytes()));
            }
            set.intersect_with(&OrdinalSet::from_ordinals(&ordinals, document_count));
        }
        Condition::Text { query_index, is_positive, .. } => {
            let text = fetched.text.as_ref().expect("the text of the run was searched");
            match *is_positive == includes_undecided {
                true => set.intersect_with(&text.list_possible_matches(*query_index)),
                false => set.intersect_with(text.get_matches(*query_index)),
            }
        }
    }
}
