//! The scores of the matches of one search in one snapshot.

use std::cmp::Reverse;
use std::sync::Arc;

use foldhash::HashMap;
use sealdex_scheme::keys::DocumentHash;
use sealdex_scheme::ranking::{Score, Scorer, TextCodes, TopSelector, Weights};

use super::presence::list_presences;
use super::query::RankedQuery;
use crate::Result;
use crate::search::batch::ExecutedSearch;
use crate::search::matches::{Matches, RunMatches};
use crate::search::request::PreparedSearch;
use crate::search::tail::map_tail_records;

pub(in crate::search) struct Ranking<'a> {
    query: &'a RankedQuery,
    executed: &'a ExecutedSearch,
    pub scorer: Scorer<'a>,
    pub tail_scores: HashMap<DocumentHash, Score>,
}

impl<'a> Ranking<'a> {
    /// Scores the `matches` in the tail.
    pub async fn new(
        search: &Arc<PreparedSearch>,
        query: &'a Arc<RankedQuery>,
        executed: &'a ExecutedSearch,
        weights: Weights,
        matches: &Matches,
    ) -> Result<Self> {
        let snapshot = &executed.snapshot;
        // Whether a search fails must not depend on the runs that have a match.
        for run in &snapshot.catalog.runs {
            run.get_index().get_ranking_index()?;
        }
        let scorer = Scorer::new(&query.terms, weights);
        let shared_query = query.clone();
        let matched_terms = map_tail_records(search, matches.tail.clone(), move |hashed, steps| {
            let is_satisfied =
                |part: &_| hashed.record.evaluate_with_steps(part, steps) == Some(true);
            Ok((hashed.hash, shared_query.list_matched_terms(is_satisfied)))
        });
        let no_text = TextCodes::default();
        let tail_scores = matched_terms.await?.into_iter().map(|(hash, term_indexes)| {
            let texts = snapshot.tail_texts.as_ref().expect("the search is ranked");
            let codes = texts.find_text(hash).map_or(&no_text, |text| text.get_codes());
            (hash, scorer.score_text(codes, &term_indexes))
        });
        Ok(Self { query, executed, tail_scores: tail_scores.collect(), scorer })
    }

    /// See [`TopSelector::select_in_run`].
    pub fn select_in_run(
        &self,
        selector: &mut TopSelector,
        RunMatches { run_index, ordinals }: &RunMatches,
        start: (Reverse<Score>, u32),
    ) -> Vec<(Reverse<Score>, u32)> {
        let ExecutedSearch { plan, snapshot, fetched, .. } = self.executed;
        let run = &snapshot.catalog.runs[*run_index];
        let index = run.get_index().get_ranking_index().expect("`new` has checked every run");
        let fetched = fetched.get(*run_index);
        let presences = list_presences(self.query, plan, (run, fetched), ordinals);
        selector.select_in_run(index, ordinals, &presences, start)
    }
}
