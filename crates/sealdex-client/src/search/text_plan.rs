//! The prefixes and patterns of a plan, and their reads in the two rounds of its keywords.

use foldhash::HashMap;
use sealdex_scheme::keys::LookupKeys;
use sealdex_scheme::search::{FetchedLists, Formula, Plan, RunSearch};
use sealdex_scheme::segment::{BlockRequest, TextQuery, TextSearch};
use sealdex_text::query::Query;

use super::scope::Scope;
use crate::formula::{Condition, convert_query, get_pattern};
use crate::snapshot::{CatalogView, RunView};

/// A search reads at most about this much in one round on the interactive lane.
pub(super) const MAX_INTERACTIVE_BYTES: u64 = 128 << 10;
/// It can read this much from a run, however many runs there are.
const MIN_BYTES_PER_RUN: u64 = 2 << 10;

/// Both vectors are by query index.
#[derive(Default)]
pub(super) struct TextPlan {
    /// For the runs with a segment.
    pub queries: Vec<TextQuery>,
    /// For the others.
    pub record_checks: Vec<RecordCheck>,
}

pub(super) struct RecordCheck {
    pub leaf: Query,
    /// Matches every record that `leaf` does, if its conditions are taken to hold.
    pub candidates: Plan<Condition>,
}

impl TextPlan {
    /// Numbers the distinct text conditions of `formula`.
    #[inline]
    pub fn new(keys: &LookupKeys, formula: &mut Formula<Condition>) -> Self {
        let mut plan = Self::default();
        plan.add_conditions(keys, formula, true, &mut HashMap::default());
        plan
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.queries.is_empty()
    }

    /// Returns the read of `run` for the next of the two rounds of `formula`. The first looks up the
    /// lists. The second begins the first step of `scope`, if that is small.
    #[inline]
    pub fn request_batched_blocks(
        &self,
        formula: &Plan<Condition>,
        scope: Scope,
        catalog: &CatalogView,
        run: &RunView,
        fetched: &mut FetchedLists,
    ) -> Option<BlockRequest> {
        if self.is_empty() {
            return None;
        }
        let index = run.get_text_index()?;
        let is_first_round = fetched.text.is_none();
        let mut search = fetched.text.take().unwrap_or_else(|| self.create_search(run));
        let has_lists = search.find_lists(index, &self.queries);
        if !is_first_round {
            let keywords = RunSearch { plan: formula, index: &run.get_index().resident, fetched };
            if let Some(survivors) = keywords.list_survivors() {
                search.set_candidates(survivors);
            }
            let total_bytes = (search.estimate_bytes() as u64) << run.run.shard.depth;
            let step = scope.select_first_step(total_bytes);
            if has_lists && step.scale_count(total_bytes) <= MAX_INTERACTIVE_BYTES {
                search.search_documents(
                    index,
                    &self.queries,
                    step.locate_documents(run.get_table()),
                );
            }
        }
        let run_count = scope.scale_count(catalog.runs.len() as u64).max(1);
        let max_bytes = (MAX_INTERACTIVE_BYTES / run_count).max(MIN_BYTES_PER_RUN);
        fetched.text.insert(search).take_request(max_bytes as usize)
    }

    pub fn create_search(&self, run: &RunView) -> Box<TextSearch> {
        Box::new(TextSearch::new(self.queries.len(), run.descriptor.document_count))
    }

    fn add_conditions(
        &mut self,
        keys: &LookupKeys,
        formula: &mut Formula<Condition>,
        is_positive: bool,
        indexes: &mut HashMap<Query, usize>,
    ) {
        match formula {
            Formula::Condition(Condition::Text { leaf, query_index, is_positive: polarity }) => {
                *polarity = is_positive;
                *query_index =
                    *indexes.entry(Query::clone(leaf)).or_insert_with(|| self.add_leaf(keys, leaf));
            }
            Formula::Terms(_) | Formula::Condition(_) => {}
            Formula::Not(part) => self.add_conditions(keys, part, !is_positive, indexes),
            Formula::All(parts) | Formula::Any(parts) => {
                parts
                    .iter_mut()
                    .for_each(|part| self.add_conditions(keys, part, is_positive, indexes));
            }
        }
    }

    /// Returns the query index of the new `leaf`.
    fn add_leaf(&mut self, keys: &LookupKeys, leaf: &Query) -> usize {
        let (query, candidates) = match (leaf, get_pattern(leaf)) {
            (_, Some(pattern)) => {
                (TextQuery::from_pattern(pattern), pattern.build_candidate_query())
            }
            (Query::Prefix(prefix), _) => {
                (TextQuery::from_prefix(prefix), Query::from_term(sealdex_text::term::HAS_TEXT))
            }
            _ => unreachable!("a text condition is a prefix or a pattern"),
        };
        let candidates = Plan::new(convert_query(keys, &candidates), |_| 0);
        self.record_checks.push(RecordCheck { leaf: leaf.clone(), candidates });
        self.queries.push(query);
        self.queries.len() - 1
    }
}
