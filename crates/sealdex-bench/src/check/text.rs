//! Checks the first pages of the `text` mix, which have no count.

use std::hash::BuildHasher;
use std::ops::Range;
use std::time::Instant;

use foldhash::quality::FixedState;
use parking_lot::Mutex;
use rayon::prelude::*;

use super::answer::{Answer, CheckSummary, Violation, check_id_list};
use super::history::{History, UpdateLog};
use crate::workload::{Corpus, Passages, TEXT_LIMIT, TextClause};

/// A successful search of the `text` mix.
pub(crate) struct RecordedTextSearch {
    pub clauses: Vec<TextClause>,
    pub is_sorted: bool,
    pub period: Range<Instant>,
    pub answer: Answer,
}

/// Requires that each returned document matches, that a short page has every match, and that a
/// sorted page has every match that is newer than its last.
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
    let title_pairs = index_title_pairs(&history, passages);
    let check_search = |search: &mut RecordedTextSearch| {
        let RecordedTextSearch { ref clauses, is_sorted, ref period, ref mut answer } = *search;
        let days =
            Vec::from_iter(answer.numbers.iter().rev().map(|&number| corpus.get_day(number)));
        answer.numbers.sort_unstable();
        check_id_list(&answer.numbers, answer.numbers.len() as u64, Some(TEXT_LIMIT))?;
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
        if is_sorted && !days.is_sorted() {
            return Err(Violation::Order);
        }
        let is_full = answer.numbers.len() == TEXT_LIMIT;
        if is_full && !is_sorted {
            return Ok(());
        }
        let is_on_page = |number: &&u32| !is_full || corpus.get_day(**number) > days[0];
        let pair_hash = match &clauses[0] {
            TextClause::Phrase(words) if words.len() > 1 => Some(hash_pair(&words[0], &words[1])),
            TextClause::Near(first, second) => Some(hash_pair(first, second)),
            _ => None,
        };
        let start = title_pairs.partition_point(|pair| Some(pair.0) < pair_hash);
        let pairs = title_pairs[start..].iter().take_while(|pair| Some(pair.0) == pair_hash);
        let mut candidates = passages
            .find_candidates(clauses)
            .flat_map(|index| numbers_by_passage[index].iter().rev().take_while(is_on_page))
            .chain(pairs.map(|pair| &pair.1));
        let missing = candidates.find(|&number| {
            !answer.numbers.contains(number) && list_outcomes(*number).all(|is_match| is_match)
        });
        missing.map_or(Ok(()), |&number| Err(Violation::Missing(number)))
    };
    let summary = Mutex::new(CheckSummary::default());
    searches.for_each(|mut search| {
        let result = check_search(&mut search);
        summary.lock().record_result(&search.clauses, result);
    });
    summary.into_inner()
}

/// Returns the [`hash_pair`] of any two words of a title with the document's number, sorted.
fn index_title_pairs(history: &History, passages: &Passages) -> Vec<(u64, u32)> {
    let list_pairs = |number| {
        history.list_versions(number).flat_map(move |version| {
            let title = passages.generate_title(number, version);
            [(0, 1), (0, 2), (1, 2)]
                .map(|(first, second)| (hash_pair(&title[first], &title[second]), number))
        })
    };
    let mut pairs: Vec<_> =
        (0..history.get_number_limit()).into_par_iter().flat_map_iter(list_pairs).collect();
    pairs.par_sort_unstable();
    pairs
}

/// Hashes two words, in either order.
fn hash_pair(first: &str, second: &str) -> u64 {
    FixedState::default().hash_one((first.min(second), first.max(second)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const CORPUS: Corpus = Corpus::new(1, 1000);

    fn create_passages() -> Passages {
        let text = String::from_iter((0..20_000).map(|index| format!("word{index} ")));
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, serde_json::json!({ "text": text }).to_string()).unwrap();
        Passages::read_file(file.path()).unwrap()
    }

    fn is_accepted(words: &[Box<str>], is_sorted: bool, numbers: &[u32]) -> bool {
        let search = RecordedTextSearch {
            clauses: vec![TextClause::Phrase(words.into())],
            is_sorted,
            period: Instant::now()..Instant::now(),
            answer: Answer { numbers: numbers.into(), ..Answer::default() },
        };
        let log = UpdateLog { first_sequence: 0, windows: Vec::new() };
        check_text_searches(CORPUS, &create_passages(), &log, [search].into_par_iter())
            .wrong_answers
            == 0
    }

    #[test]
    fn rare_phrase_must_return_its_document() {
        let title = create_passages().generate_title(7, 0);
        assert!(is_accepted(&title, false, &[7]));
        assert!(!is_accepted(&title, false, &[]));
        assert!(!is_accepted(&title, false, &[7, 8]));
    }

    #[test]
    fn sorted_page_must_have_the_newest_matches_in_order() {
        let passages = create_passages();
        let is_match = |&number: &u32| passages.generate_text(number, 0).contains("word12345");
        let mut numbers = Vec::from_iter((0..1000).rev().filter(is_match).take(TEXT_LIMIT + 1));
        let words = ["word12345".into()];
        assert!(is_accepted(&words, true, &numbers[..TEXT_LIMIT]));
        assert!(!is_accepted(&words, true, &numbers[1..]));
        numbers.swap(3, 4);
        assert!(!is_accepted(&words, true, &numbers[..TEXT_LIMIT]));
    }
}
