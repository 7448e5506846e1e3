//! Checks recorded answers against a plaintext model of the generated corpus.
//!
//! An update acknowledged before a search started must be visible to it, one sent after the search
//! ended must not be, and any other may be either.
//!
//! Recording takes 4 bytes an ID and about 100 bytes a search. The check of the archive regenerates
//! the corpus in every partition, at 50 to 130 µs of CPU time a text. A failed update is counted as
//! an error, and then retried until it applies.

mod answer;
mod archive;
mod evaluate;
mod history;
#[cfg(test)]
mod tests;
mod text;

use std::time::Instant;

use answer::check_id_list;
pub(crate) use answer::{Answer, CheckSummary, UNKNOWN_DOCUMENT, Violation};
pub(crate) use archive::{FACET_LIMIT, RecordedArchiveSearch, check_archive_searches};
use evaluate::{Matches, ModelQuery, compute_digest, evaluate_queries};
use history::History;
pub(crate) use history::{UpdateLog, UpdateWindow};
use parking_lot::Mutex;
use rayon::prelude::*;
pub(crate) use text::{RecordedTextSearch, check_text_searches};

use crate::workload::{Corpus, Keyword, Query, Walls};

/// A successful search of the generated corpus.
#[derive(Clone, Debug)]
pub(crate) struct RecordedSearch {
    pub query: Query,
    pub walls: Walls,
    pub limit: Option<usize>,
    pub start: Instant,
    pub end: Instant,
    pub answer: Answer,
}

/// Checks every one of `searches`, on all cores. Each document is regenerated at most twice.
pub(crate) fn check_searches(
    corpus: Corpus,
    log: &UpdateLog,
    mut searches: Vec<RecordedSearch>,
) -> CheckSummary {
    let history = History::new(corpus, log);
    let all_numbers = 0..history.get_number_limit();
    let mut numbers_by_client: Vec<_> = all_numbers
        .clone()
        .into_par_iter()
        .map(|number| (corpus.get_client(number), number))
        .collect();
    numbers_by_client.par_sort_unstable();
    // Years ascend with numbers, so the documents of one client and year are adjacent.
    let list_candidates = |scope: (Keyword, Option<Keyword>)| {
        let get_key =
            |&(client, number): &(Keyword, u32)| (client, scope.1.map(|_| corpus.get_year(number)));
        let start = numbers_by_client.partition_point(|entry| get_key(entry) < scope);
        let end = numbers_by_client.partition_point(|entry| get_key(entry) <= scope);
        numbers_by_client[start..end].iter().map(|&(_, number)| number).collect()
    };

    searches.par_iter_mut().for_each(|search| search.answer.numbers.sort_unstable());
    searches.par_sort_unstable_by(|left, right| {
        (get_scope(left), &left.query, &left.walls).cmp(&(
            get_scope(right),
            &right.query,
            &right.walls,
        ))
    });
    let summary = Mutex::new(CheckSummary::default());
    searches.par_chunk_by(|left, right| get_scope(left) == get_scope(right)).for_each(|group| {
        let candidates: Vec<u32> =
            get_scope(&group[0]).map_or_else(|| all_numbers.clone().collect(), list_candidates);
        check_group(&history, &candidates, group, &summary);
    });
    summary.into_inner()
}

/// Checks an answer without `limit` against the ascending `expected` numbers of a static corpus.
pub(crate) fn check_static_answer(mut answer: Answer, expected: &[u32]) -> Result<(), Violation> {
    answer.numbers.sort_unstable();
    check_id_list(&answer.numbers, answer.count, None)?;
    if *answer.numbers == *expected {
        return Ok(());
    }
    let extra = answer.numbers.iter().find(|number| expected.binary_search(number).is_err());
    Err(extra.map_or(Violation::MissingStable, |&number| Violation::Extra(number)))
}

/// The client, and the year if any, that confine a search, or `None` if any document may match.
fn get_scope(search: &RecordedSearch) -> Option<(Keyword, Option<Keyword>)> {
    let year = search.query.get(1).copied().filter(|&keyword| keyword >= Keyword::from_year(0));
    (search.query[0] >= Keyword::from_client(0)).then_some((search.query[0], year))
}

/// Checks `searches`, which are sorted by query and match no document outside `candidates`.
fn check_group(
    history: &History,
    candidates: &[u32],
    searches: &[RecordedSearch],
    summary: &Mutex<CheckSummary>,
) {
    let searches_by_query: Vec<_> = searches
        .chunk_by(|left, right| left.query == right.query && left.walls == right.walls)
        .collect();
    let queries = searches_by_query
        .iter()
        .map(|searches| ModelQuery { keywords: &searches[0].query, walls: &searches[0].walls });
    let results = evaluate_queries(history, candidates, &queries.collect::<Vec<_>>());
    searches_by_query.par_iter().zip(&results).for_each(|(searches, matches)| {
        searches.par_iter().for_each(|search| {
            let result = check_search(history, search, matches);
            summary.lock().record_result(&search.query, result);
        });
    });
}

fn check_search(
    history: &History,
    search: &RecordedSearch,
    matches: &Matches,
) -> Result<(), Violation> {
    let Answer { count, ref numbers, .. } = search.answer;
    check_id_list(numbers, count, search.limit)?;
    let has_every_id = numbers.len() as u64 == count;
    let (mut minimum, mut maximum) = (matches.stable_count, matches.stable_count);
    let mut returned_updated = Vec::new();
    for versions in matches.updated.chunk_by(|left, right| left.0 == right.0) {
        let number = versions[0].0;
        let list_states = || history.list_visible_states(number, search.start, search.end);
        let is_match =
            |state: Option<u8>| state.is_some_and(|version| versions.contains(&(number, version)));
        let (is_required, is_allowed) = (list_states().all(is_match), list_states().any(is_match));
        minimum += u64::from(is_required);
        maximum += u64::from(is_allowed);
        if is_allowed && numbers.binary_search(&number).is_ok() {
            returned_updated.push(number);
        } else if is_required && has_every_id {
            return Err(Violation::Missing(number));
        }
    }
    let expected_digest =
        matches.stable_digest.wrapping_add(compute_digest(returned_updated.into_iter()));
    let has_expected_ids =
        has_every_id && compute_digest(numbers.iter().copied()) == expected_digest;
    if !has_expected_ids && let Some(number) = find_extra_document(history, search) {
        return Err(Violation::Extra(number));
    }
    if !(minimum..=maximum).contains(&count) {
        return Err(Violation::Count { actual: count, minimum, maximum });
    }
    if has_every_id && !has_expected_ids { Err(Violation::MissingStable) } else { Ok(()) }
}

/// Regenerates each returned document, to find one without a visible matching version.
fn find_extra_document(history: &History, search: &RecordedSearch) -> Option<u32> {
    search.answer.numbers.iter().copied().find(|&number| {
        let mut versions = history.list_visible_states(number, search.start, search.end).flatten();
        search.walls.binary_search(&history.corpus.get_client(number)).is_ok()
            || !versions.any(|version| {
                history.corpus.generate_version(number, version).matches_query(&search.query)
            })
    })
}
