//! The checker accepts every legal answer and rejects planted wrong ones.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use smallvec::smallvec;

use super::*;

/// More than one evaluation chunk.
const CORPUS: Corpus = Corpus::new(3, 17_000);
/// Updates before this one were acknowledged before the run.
const FIRST_SEQUENCE: u64 = 200;
const ADD_SEQUENCE: u64 = 220;
const DELETE_SEQUENCE: u64 = 221;
const REPLACE_SEQUENCE: u64 = 238;
/// The last update of the run, an add, is never acknowledged.
const UNACKNOWLEDGED_SEQUENCE: u64 = 300;

/// Returns the matches of `query` after the first `update_count` updates, by a full scan.
fn scan_corpus(query: &Query, update_count: u64) -> Vec<u32> {
    let mut versions: BTreeMap<_, _> =
        (0..CORPUS.document_count).map(|number| (number, Some(0))).collect();
    for update in (0..update_count).filter_map(|sequence| CORPUS.get_update(sequence)) {
        versions.insert(update.number, update.version);
    }
    let documents = versions
        .into_iter()
        .filter_map(|(number, version)| Some(CORPUS.generate_version(number, version?)));
    documents
        .filter(|document| document.matches_query(query))
        .map(|document| document.number)
        .collect()
}

/// Checks one search that ran during `seconds`, in a run where update `s` lasts from second
/// `10 * s` to `10 * s + 5`. Returns the description of the violation.
fn find_violation(
    query: &Query,
    limit: Option<usize>,
    seconds: Range<u64>,
    count: usize,
    numbers: &[u32],
) -> Option<String> {
    let origin = Instant::now();
    let get_time = |second| origin + Duration::from_secs(second);
    let windows = (FIRST_SEQUENCE..=UNACKNOWLEDGED_SEQUENCE).map(|sequence| UpdateWindow {
        start: get_time(10 * sequence),
        end: (sequence != UNACKNOWLEDGED_SEQUENCE).then(|| get_time(10 * sequence + 5)),
    });
    let log = UpdateLog { first_sequence: FIRST_SEQUENCE, windows: windows.collect() };
    let answer = Answer { count: count as u64, numbers: numbers.into(), ..Answer::default() };
    let (start, end) = (get_time(seconds.start), get_time(seconds.end));
    let search =
        RecordedSearch { query: query.clone(), walls: Walls::default(), limit, start, end, answer };
    let mut summary = check_searches(CORPUS, &log, vec![search]);
    assert_eq!(
        (summary.checked_answers, summary.wrong_answers),
        (1, summary.examples.len() as u64)
    );
    summary.examples.pop()
}

fn is_accepted(query: &Query, seconds: Range<u64>, numbers: &[u32]) -> bool {
    find_violation(query, None, seconds, numbers.len(), numbers).is_none()
}

fn list_update_queries(sequence: u64) -> impl Iterator<Item = Query> {
    CORPUS.generate_updated_versions(sequence).map(|document| document.keywords[..4].into())
}

#[test]
fn update_is_invisible_before_it_is_sent_and_visible_after_it_is_acknowledged() {
    for sequence in [ADD_SEQUENCE, DELETE_SEQUENCE, REPLACE_SEQUENCE] {
        for query in list_update_queries(sequence) {
            let answers = [scan_corpus(&query, sequence), scan_corpus(&query, sequence + 1)];
            let check_answers = |seconds: Range<u64>| {
                answers.each_ref().map(|numbers| is_accepted(&query, seconds.clone(), numbers))
            };
            let sent = 10 * sequence;
            assert_eq!(check_answers(sent - 2..sent - 1), [true, false]);
            assert_eq!(check_answers(sent - 1..sent + 1), [true, true]);
            assert_eq!(check_answers(sent + 4..sent + 6), [true, true]);
            assert_eq!(check_answers(sent + 6..sent + 7), [false, true]);
        }
    }
}

#[test]
fn unacknowledged_update_stays_optional() {
    let query = list_update_queries(UNACKNOWLEDGED_SEQUENCE).next().unwrap();
    for update_count in [UNACKNOWLEDGED_SEQUENCE, UNACKNOWLEDGED_SEQUENCE + 1] {
        assert!(is_accepted(&query, 9000..9001, &scan_corpus(&query, update_count)));
    }
}

#[test]
fn update_of_an_earlier_run_must_stay_visible() {
    for query in [0, 1, 18].into_iter().flat_map(list_update_queries) {
        assert!(is_accepted(&query, 0..1, &scan_corpus(&query, FIRST_SEQUENCE)));
        assert!(!is_accepted(&query, 0..1, &scan_corpus(&query, 0)));
    }
}

#[test]
fn planted_errors_are_rejected() {
    let query: Query = smallvec![Keyword::from_term(0)];
    let correct = scan_corpus(&query, FIRST_SEQUENCE);
    let count = correct.len();
    let non_match = (0..).find(|number| !correct.contains(number)).unwrap();
    let replace_first = |number| [&[number], &correct[1..]].concat();
    assert_eq!(find_violation(&query, None, 0..1, count, &correct), None);
    assert_eq!(find_violation(&query, Some(10), 0..1, count, &correct[5..15]), None);
    let cases: [(_, _, &[u32], _); 10] = [
        (None, count - 1, &correct[1..], "count is"),
        (None, 0, &[], "is missing"),
        (None, count, &correct[1..], "count and limit require"),
        (None, count, &replace_first(non_match), "no visible version"),
        (None, count, &replace_first(correct[1]), "twice"),
        (None, count, &replace_first(UNKNOWN_DOCUMENT), "outside the corpus"),
        (None, count, &replace_first(1_000_000), "no visible version"),
        (Some(10), count + 1, &correct[..10], "count is"),
        (Some(10), count, &correct[..9], "count and limit require"),
        (Some(10), count, &replace_first(non_match)[..10], "no visible version"),
    ];
    for (limit, count, numbers, expected) in cases {
        let violation = find_violation(&query, limit, 0..1, count, numbers).expect(expected);
        assert!(violation.contains(expected), "{violation:?} lacks {expected:?}");
    }
}

#[test]
fn concurrent_updates_do_not_hide_a_missing_stable_document() {
    let query: Query = smallvec![Keyword::from_term(0)];
    let mut numbers = scan_corpus(&query, FIRST_SEQUENCE);
    assert!(is_accepted(&query, 0..9000, &numbers));
    numbers.remove(0);
    let violation = find_violation(&query, None, 0..9000, numbers.len(), &numbers).unwrap();
    assert!(violation.contains("did not update is missing"), "{violation}");
}

#[test]
fn document_behind_a_wall_is_neither_returned_nor_counted() {
    let query: Query = smallvec![Keyword::from_term(0)];
    let client = Keyword::from_client(0);
    let all_matches = scan_corpus(&query, 0);
    let (hidden, visible): (Vec<_>, Vec<_>) =
        all_matches.iter().partition(|&&number| CORPUS.get_client(number) == client);
    for (count, number, wrong_answers) in [
        (visible.len(), visible[0], 0),
        (visible.len(), hidden[0], 1),
        (all_matches.len(), visible[0], 1),
    ] {
        let answer = Answer { count: count as u64, numbers: [number].into(), ..Answer::default() };
        let start = Instant::now();
        let search = RecordedSearch {
            query: query.clone(),
            walls: [client].into(),
            limit: Some(1),
            start,
            end: start,
            answer,
        };
        let log = UpdateLog { first_sequence: 0, windows: Vec::new() };
        assert_eq!(check_searches(CORPUS, &log, vec![search]).wrong_answers, wrong_answers);
    }
}
