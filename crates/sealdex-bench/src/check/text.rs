//! Checks the first pages of the `text` mix, which have no count.

use std::ops::Range;
use std::time::Instant;

use parking_lot::Mutex;
use rayon::prelude::*;

use super::history::{History, UpdateLog};
use super::{Answer, CheckSummary, Violation, check_id_list};
use crate::workload::{Corpus, Passages, TEXT_LIMIT, TextClause};

/// A successful search of the `text` mix.
pub(crate) struct RecordedTextSearch {
    pub clauses: Vec<TextClause>,
    pub period: Range<Instant>,
    pub answer: Answer,
}

/// Requires that each returned document matches, and that a short page has every match.
pub(crate) fn check_text_searches(
    corpus: Corpus,
    passages: &Passages,
    log: &UpdateLog,
    searches: impl ParallelIterator<Item = RecordedTextSearch>,
) -> CheckSummary {
    let history = History::new(corpus, log);
    let mut numbers_by_passage = vec![Vec::new(); passages.count_passages()];
    for number in 0..history.get_number_limit() {
        for index in
            history.list_versions(number).flat_map(|version| passages.list_indexes(number, version))
        {
            numbers_by_passage[index].push(number);
        }
    }
    let check_search = |RecordedTextSearch { clauses, period, answer }: &RecordedTextSearch| {
        check_id_list(answer, Some(TEXT_LIMIT))?;
        let list_outcomes = |number| {
            history.list_visible_states(number, period.start, period.end).map(move |state| {
                state.is_some_and(|version| passages.matches_document(clauses, number, version))
            })
        };
        if let Some(&number) =
            answer.numbers.iter().find(|&&number| list_outcomes(number).all(|is_match| !is_match))
        {
            return Err(Violation::Extra(number));
        }
        if answer.numbers.len() == TEXT_LIMIT {
            return Ok(());
        }
        let mut candidates =
            passages.find_candidates(clauses).flat_map(|index| &numbers_by_passage[index]);
        let missing = candidates.find(|&number| {
            !answer.numbers.contains(number) && list_outcomes(*number).all(|is_match| is_match)
        });
        missing.map_or(Ok(()), |&number| Err(Violation::Missing(number)))
    };
    let summary = Mutex::new(CheckSummary::default());
    searches.for_each(|mut search| {
        search.answer.numbers.sort_unstable();
        search.answer.count = search.answer.numbers.len() as u64;
        let result = check_search(&search);
        summary.lock().record_result(&search.clauses, result);
    });
    summary.into_inner()
}
