//! Checks the answers of the `archive` mix. Each core regenerates one chunk of texts at a time and
//! adds its matches to a tally for each search, so memory does not grow with the corpus.

mod index;
mod ranking;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::time::Instant;

use foldhash::HashMap;
use index::{ChunkIndex, ClauseTable, Row};
use parking_lot::Mutex;
use ranking::check_ranking;
use rayon::prelude::*;

use super::answer::{Answer, CheckSummary, Violation, check_id_list};
use super::history::{History, UpdateLog};
use crate::workload::Corpus;
use crate::workload::archive::{ARCHIVE_LIMIT, Clause, FACET_FIELDS, Field, Label};

/// The number of values that a search requests of each facet.
pub(crate) const FACET_LIMIT: usize = 10;
const CHUNK_LENGTH: u32 = 16_384;
/// About this many searches of a run have their ranking checked, which regenerates up to 200 texts.
const RANKING_CHECK_COUNT: usize = 1000;

/// A successful search of the `archive` mix.
pub(crate) struct RecordedArchiveSearch {
    pub clauses: Vec<Clause>,
    pub has_count: bool,
    pub has_facets: bool,
    pub is_ranked: bool,
    pub period: Range<Instant>,
    pub answer: Answer,
}

/// The numbers of texts that a search must and may count. They differ by concurrent updates.
#[derive(Clone, Copy, Default)]
struct Bounds {
    minimum: u64,
    maximum: u64,
}

#[derive(Default)]
struct Tally {
    matches: Bounds,
    /// The matches that the search returned.
    returned_matches: Bounds,
    facets: HashMap<Label, Bounds>,
    /// The returned texts that the run did not update, in the answer's order. Empty unless the
    /// ranking is checked.
    ranking: Vec<u32>,
    /// Up to as many such matches that the search did not return.
    omitted_matches: Vec<u32>,
}

pub(crate) fn check_archive_searches(
    corpus: Corpus,
    log: &UpdateLog,
    searches: Vec<RecordedArchiveSearch>,
) -> CheckSummary {
    check_in_chunks(corpus, log, searches, CHUNK_LENGTH)
}

fn check_in_chunks(
    corpus: Corpus,
    log: &UpdateLog,
    mut searches: Vec<RecordedArchiveSearch>,
    chunk_length: u32,
) -> CheckSummary {
    let history = History::new(corpus, log);
    let mut tallies = Vec::from_iter(searches.iter().map(|_| Tally::default()));
    let ranked = searches.iter().zip(&mut tallies).filter(|(search, _)| search.is_ranked);
    let ranked = Vec::from_iter(ranked);
    let stride = ranked.len().div_ceil(RANKING_CHECK_COUNT).max(1);
    for (search, tally) in ranked.into_iter().step_by(stride) {
        let numbers = search.answer.numbers.iter().copied();
        tally.ranking.extend(numbers.filter(|&number| !history.is_updated(number)));
    }
    searches.par_iter_mut().for_each(|search| search.answer.numbers.sort_unstable());
    let mut clauses = ClauseTable::default();
    let states = Vec::from_iter(searches.iter().zip(tallies).map(|(search, tally)| {
        let indexes =
            Vec::from_iter(search.clauses.iter().map(|&clause| clauses.add_clause(clause)));
        (indexes, Mutex::new(tally))
    }));
    let number_limit = history.get_number_limit();
    (0..number_limit).into_par_iter().step_by(chunk_length as usize).for_each(|start| {
        let numbers = start..start.saturating_add(chunk_length).min(number_limit);
        let index = ChunkIndex::build(&history, numbers, &clauses);
        for (search, (indexes, tally)) in searches.iter().zip(&states) {
            let matches = index.find_matches(indexes);
            if !matches.is_empty() {
                tally.lock().add_matches(&history, search, &matches);
            }
        }
    });
    let results = searches.par_iter().zip(states);
    let results = results.map(|(search, (_, tally))| {
        let tally = tally.into_inner();
        tally.check_search(search)?;
        check_ranking(&history, &search.clauses, &tally.ranking, &tally.omitted_matches)
    });
    let mut summary = CheckSummary::default();
    for (search, result) in searches.iter().zip(results.collect::<Vec<_>>()) {
        summary.record_result(&search.clauses, result);
    }
    summary
}

impl Bounds {
    fn add_bounds(&mut self, other: Self) {
        self.minimum += other.minimum;
        self.maximum += other.maximum;
    }

    fn contains_count(self, count: u64) -> bool {
        (self.minimum..=self.maximum).contains(&count)
    }
}

impl Tally {
    fn add_matches(&mut self, history: &History, search: &RecordedArchiveSearch, rows: &[&Row]) {
        let numbers = &search.answer.numbers;
        let returned = &numbers[numbers.partition_point(|&number| number < rows[0].number)
            ..numbers.partition_point(|&number| number <= rows[rows.len() - 1].number)];
        for versions in rows.chunk_by(|left, right| left.number == right.number) {
            let Row { number, is_updated, labels, .. } = *versions[0];
            let Range { start, end } = search.period;
            let list_states = || history.list_visible_states(number, start, end);
            let is_match = |state| versions.iter().any(|row| state == Some(row.version));
            let bounds = Bounds {
                minimum: u64::from(!is_updated || list_states().all(is_match)),
                maximum: u64::from(!is_updated || list_states().any(is_match)),
            };
            self.matches.add_bounds(bounds);
            if returned.binary_search(&number).is_ok() {
                self.returned_matches.add_bounds(bounds);
            } else if !is_updated && self.omitted_matches.len() < self.ranking.len() {
                self.omitted_matches.push(number);
            }
            for field in FACET_FIELDS.into_iter().filter(|_| search.has_facets) {
                self.facets.entry(labels[field as usize]).or_default().add_bounds(bounds);
            }
        }
    }

    fn check_search(&self, search: &RecordedArchiveSearch) -> Result<(), Violation> {
        let id_count = search.answer.numbers.len() as u64;
        // Without a count, a full page says only that there are at least that many matches.
        let count = match search.has_count {
            true => search.answer.count,
            false if id_count < ARCHIVE_LIMIT as u64 => id_count,
            false => self.matches.maximum.max(id_count),
        };
        check_id_list(&search.answer.numbers, count, Some(ARCHIVE_LIMIT))?;
        if self.returned_matches.maximum != id_count {
            return Err(Violation::ExtraCount(id_count - self.returned_matches.maximum));
        }
        let Bounds { minimum, maximum } = self.matches;
        if !self.matches.contains_count(count) {
            return Err(Violation::Count { actual: count, minimum, maximum });
        }
        if count == id_count && self.returned_matches.minimum != minimum {
            return Err(Violation::MissingCount(minimum - self.returned_matches.minimum));
        }
        let mut fields = FACET_FIELDS.into_iter().filter(|_| search.has_facets);
        fields.try_for_each(|field| self.check_facet(field, &search.answer))
    }

    /// Requires the counts of the commonest values of `field`, in descending order.
    fn check_facet(&self, field: Field, answer: &Answer) -> Result<(), Violation> {
        let labels = self.facets.iter().filter(|(label, _)| label.field == field);
        let mut unlisted: HashMap<_, _> =
            labels.map(|(label, &bounds)| (label.to_string(), bounds)).collect();
        let prefix = format!("{}:", field.get_name());
        let (mut listed_count, mut lowest_count) = (0, u64::MAX);
        for (label, count) in answer.facets.iter().filter(|facet| facet.0.starts_with(&prefix)) {
            let is_right =
                unlisted.remove(label).is_some_and(|bounds| bounds.contains_count(*count));
            if !is_right || *count > lowest_count || listed_count == FACET_LIMIT {
                return Err(Violation::Facet(label.clone()));
            }
            (listed_count, lowest_count) = (listed_count + 1, *count);
        }
        let threshold = if listed_count == FACET_LIMIT { lowest_count } else { 0 };
        let omitted = unlisted.into_iter().find(|(_, bounds)| bounds.minimum > threshold);
        omitted.map_or(Ok(()), |(label, _)| Err(Violation::Facet(label)))
    }
}
