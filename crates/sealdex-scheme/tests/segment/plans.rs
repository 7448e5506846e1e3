//! The choice of the scanned group, and the estimated cost.

use crate::corpus::{Corpus, PlainQuery, exchange_messages};
use crate::model::check_query;

#[test]
fn alternatives_are_scanned_only_if_each_is_rarer_than_every_other_keyword() {
    // Keyword 0 has fewer postings than keywords 1 to 8 together, but more than each of them.
    // Keyword 100 is the rarest.
    let corpus = Corpus::from_fn(9000, |number| {
        let keywords = [1 + number % 10, 100 + number % 900].into_iter();
        keywords.chain((number % 3 == 0).then_some(0)).collect()
    });
    let searcher = corpus.open_searcher(1, 10);
    // A scan has a token for its s-term and for each x-term.
    for (group, token_count, match_count) in
        [(vec![0], 8 * 2, 2400), (vec![100], 9, 10), (vec![0, 100], 2 * 9, 2400)]
    {
        let mut query = PlainQuery { groups: vec![group, (1..=8).collect()], excluded: vec![] };
        for _ in 0..2 {
            let (_, request, _) = exchange_messages(searcher.segment(), |request| {
                searcher.reader().begin_scan(&query.to_query(), request)
            });
            assert_eq!(request.len(), 18 * token_count, "{query:?}");
            check_query(&corpus, &query, match_count);
            query.groups.reverse();
        }
    }
}

#[test]
fn estimated_cost_grows_with_exclusions_and_with_requested_ids() {
    let searcher = Corpus::from_fn(4096, |number| vec![0, 1 + number]).open_searcher(1, 10);
    let estimate_cost = |excluded_count, max_id_count| {
        let query = PlainQuery { groups: vec![vec![0]], excluded: (1..=excluded_count).collect() };
        searcher.reader().estimate_cost(&query.to_query(), max_id_count)
    };
    assert!(estimate_cost(0, u32::MAX) > 5 * estimate_cost(0, 10));
    assert!(estimate_cost(1, 10) > 5 * estimate_cost(0, 10));
    assert!(estimate_cost(20, 10) > 15 * estimate_cost(1, 10));
}

#[test]
fn estimated_cost_grows_with_the_length_of_the_ids() {
    let [short, long] = [20, 1000].map(|length| {
        let ids = (0..500).map(|number| format!("{number:0length$}").into_bytes());
        let searcher = Corpus::new(ids.map(|id| (id, vec![0]))).open_searcher(1, 10);
        searcher.reader().estimate_cost(&PlainQuery::from_keywords([0]).to_query(), u32::MAX)
    });
    assert!(long > 10 * short, "short = {short}, long = {long}");
}
