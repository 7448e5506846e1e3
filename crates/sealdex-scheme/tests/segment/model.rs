//! Searches equal a plaintext model.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::SeedableRng;
use rand::rngs::StdRng;
use sealdex_scheme::segment::{BuildOptions, SchemeError};

use crate::corpus::{Corpus, PlainQuery, begin_probe, digest_keyword, exchange_messages};

fn check_random_queries(
    corpus: &Corpus,
    seed: u64,
    vocabulary_size: u32,
    resident_count: usize,
    count: u32,
) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut searcher = corpus.open_searcher(seed, resident_count);
    for _ in 0..count {
        let query = PlainQuery::generate(rng, vocabulary_size);
        assert_eq!(query.find_matches(&mut searcher), Ok(corpus.find_matches(&query)), "{query:?}");
    }
}

fn check_query(corpus: &Corpus, query: &PlainQuery, expected_count: usize) {
    let expected = corpus.find_matches(query);
    assert_eq!(expected.len(), expected_count);
    for resident_count in [0, 10] {
        assert_eq!(
            query.find_matches(&mut corpus.open_searcher(1, resident_count)).unwrap(),
            expected
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 96,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn searches_equal_the_model(
        seed: u64,
        document_count in prop_oneof![0..20_u32, 20..700_u32],
        vocabulary_size in prop_oneof![1..12_u32, 12..3000_u32],
        max_length in 0..80_u32,
        resident_count in prop::sample::select(vec![0, 1, 10, 60]),
    ) {
        let corpus = Corpus::generate(seed, document_count, vocabulary_size, max_length);
        check_random_queries(&corpus, seed, vocabulary_size, resident_count, 30);
    }
}

#[test]
fn large_segment_equals_the_model_on_any_thread_count() {
    let corpus = Corpus::generate(2, 40_000, 20_000, 24);
    for thread_count in [1, 5] {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| check_random_queries(&corpus, thread_count as u64, 500, 10, 60));
    }
}

#[test]
fn all_distinct_keywords_fill_the_dictionary_exactly() {
    let corpus = Corpus::from_fn(1024, |number| (4 * number..4 * number + 4).collect());
    let mut searcher = corpus.open_searcher(1, 0);
    assert_eq!(searcher.segment.header().entry_count, 4096);
    for keyword in 0..4096 {
        assert_eq!(
            PlainQuery::from_keywords([keyword]).find_matches(&mut searcher),
            Ok(vec![keyword / 4])
        );
    }
}

#[test]
fn tokens_of_absent_keywords_find_no_list_despite_fingerprint_collisions() {
    // About one token in 60 matches the dictionary fingerprint of an unrelated cell.
    let mut searcher = Corpus::generate(1, 100, 10, 10).open_searcher(1, 5);
    for keyword in 10..100_000 {
        let query = PlainQuery::from_keywords([keyword]);
        assert_eq!(query.find_matches(&mut searcher), Ok(vec![]));
        assert_eq!(query.exchange_scan(&searcher).2, [0]);
    }
}

#[test]
fn queries_may_have_more_clauses_than_a_scan() {
    let corpus = Corpus::from_fn(300, |number| (0..100).filter(|&n| n != number).collect());
    check_query(&corpus, &PlainQuery::from_keywords(0..90), 210);
    check_query(&corpus, &PlainQuery::from_keywords([1, 2].repeat(100)), 298);
    let corpus = Corpus::from_fn(1000, |number| vec![0, 1 + number % 50]);
    check_query(
        &corpus,
        &PlainQuery { s_term: 0, groups: vec![], excluded: (1..=45).collect() },
        100,
    );
}

#[test]
fn documents_may_share_ten_thousand_keywords() {
    let corpus = Corpus::from_fn(20, |number| (number..number + 10_000).collect());
    check_query(&corpus, &PlainQuery::from_keywords([10, 5000, 10_004]), 6);
}

#[test]
fn file_has_at_most_77_bytes_a_pair_and_long_documents_equal_the_model() {
    for (document_count, max_length) in [(10_000, 120), (400, 6000)] {
        let corpus = Corpus::generate(1, document_count, 30_000, max_length);
        let pair_count: usize = corpus.0.iter().map(|document| document.numbers.len()).sum();
        for (resident_count, max_bytes) in
            [(0, 154), (BuildOptions::default().resident_keyword_count, 77)]
        {
            let file_bytes = corpus.build_file(1, resident_count).len();
            assert!(
                file_bytes <= max_bytes * pair_count,
                "{max_length}, {resident_count}: {file_bytes} bytes for {pair_count} pairs"
            );
            check_random_queries(&corpus, 1, 30_000, resident_count, 100);
        }
    }
}

#[test]
fn probes_of_a_table_with_several_partitions_equal_the_model() {
    let corpus = Corpus::from_fn(240, |number| (0..10_000).filter(|&n| n != number).collect());
    let mut searcher = corpus.open_searcher(1, 0);
    for keywords in [0..20, 0..2, 0..5, 200..10_000] {
        let query = PlainQuery::from_keywords(keywords);
        assert_eq!(query.find_matches(&mut searcher), Ok(corpus.find_matches(&query)));
    }
}

#[test]
fn full_cross_tag_tables_of_every_small_size_hold_each_pair() {
    for document_count in (16..1024).step_by(16) {
        let mut searcher =
            Corpus::from_fn(document_count, |_| (0..16).collect()).open_searcher(1, 0);
        let expected = Vec::from_iter(0..document_count);
        assert_eq!(PlainQuery::from_keywords(0..16).find_matches(&mut searcher), Ok(expected));
    }
}

#[test]
fn each_column_removes_most_mismatches_and_no_match() {
    let corpus = Corpus::generate(1, 4000, 5000, 30);
    let searcher = corpus.open_searcher(1, 5);
    let list_length = PlainQuery::from_keywords([5]).find_survivors(&searcher).survivors().len();
    for (x_term_count, max_share) in [(1, 0.35), (2, 0.15)] {
        let survivor_counts = (100..200).map(|first| {
            let query =
                PlainQuery::from_keywords([5].into_iter().chain(first..first + x_term_count));
            let postings = query.find_survivors(&searcher);
            assert!(
                corpus
                    .find_matches(&query)
                    .iter()
                    .all(|ordinal| postings.members().contains(ordinal))
            );
            postings.survivors().len()
        });
        assert!((survivor_counts.sum::<usize>() as f64) < max_share * 100.0 * list_length as f64);
    }
}

#[test]
fn estimated_count_is_an_upper_bound() {
    let corpus = Corpus::generate(4, 2000, 3000, 200);
    let searcher = corpus.open_searcher(1, 10);
    for keyword in 0..3000 {
        let count = corpus.find_matches(&PlainQuery::from_keywords([keyword])).len() as u32;
        let estimate = searcher.index.estimate_count(digest_keyword(keyword));
        assert!(estimate >= count && (keyword >= 5 || estimate == count), "{estimate} for {count}");
    }
}

#[test]
fn scan_is_declined_only_if_its_reply_exceeds_the_limit() {
    let searcher = Corpus::generate(3, 3000, 200, 30).open_searcher(1, 0);
    let (reader, rng) = (&searcher.reader, &mut StdRng::seed_from_u64(1));
    let mut declined_count = 0;
    for query in std::iter::repeat_with(|| PlainQuery::generate(rng, 198)).take(300) {
        let (unlimited, _, full_reply) = query.exchange_scan(&searcher);
        let (scan, _, reply) = exchange_messages(&searcher.segment, |request| {
            query.begin_scan(&searcher, Some(1024), request)
        });
        if reader.read_postings(&searcher.index, &scan, &mut &*reply).unwrap().is_some() {
            assert!(reply == full_reply && reply.len() < 1040, "{query:?}");
        } else {
            assert!(full_reply.len() > 1024, "{query:?}");
            let result = reader.read_postings(&searcher.index, &unlimited, &mut &*reply);
            assert!(matches!(result, Err(SchemeError::MalformedReply(_))));
            declined_count += 1;
        }
    }
    assert!((30..270).contains(&declined_count), "{declined_count} scans were declined");
}

#[test]
fn concatenated_and_split_requests_equal_the_model() {
    let corpus = Corpus::generate(3, 3000, 200, 30);
    let searcher = corpus.open_searcher(1, 0);
    let (reader, segment) = (&searcher.reader, &searcher.segment);
    let keywords = Vec::from_iter((0..100).map(|index| [index * 3 % 199, index % 7]));
    let queries = Vec::from_iter(keywords.iter().copied().map(PlainQuery::from_keywords));

    let (scans, _, reply) = exchange_messages(segment, |request| {
        Vec::from_iter(queries.iter().map(|query| query.begin_scan(&searcher, None, request)))
    });
    let (mut input, mut probes) = (reply.as_slice(), Vec::new());
    let ((), _, reply) = exchange_messages(segment, |request| {
        for (index, scan) in scans.iter().enumerate() {
            let candidates =
                reader.read_postings(&searcher.index, scan, &mut input).unwrap().unwrap();
            for part in candidates.members().chunks(100).chain([&[][..]]) {
                let probe = begin_probe(&searcher, part.to_vec(), keywords[index][1], request);
                probes.push((index, probe));
            }
        }
    });
    assert!(input.is_empty());

    let (mut input, mut matches) = (reply.as_slice(), vec![Vec::new(); queries.len()]);
    for (index, probe) in probes {
        let outcomes = reader.read_postings(&searcher.index, &probe, &mut input).unwrap().unwrap();
        matches[index].extend_from_slice(outcomes.members());
    }
    assert!(input.is_empty());
    for (query, mut ordinals) in queries.iter().zip(matches) {
        ordinals.sort_unstable();
        assert_eq!(ordinals, corpus.find_matches(query), "{query:?}");
    }
}

#[test]
fn probes_find_the_pairs_that_overflow_their_buckets() {
    // So many distinct keywords need 20 bits an entry, and about 800 pairs overflow.
    let corpus = Corpus::from_fn(60_000, |ordinal| vec![2 * ordinal, 2 * ordinal + 1]);
    let searcher = corpus.open_searcher(1, 0);
    for keyword in 0..120_000 {
        let ordinal = keyword / 2;
        let (probe, _, reply) = exchange_messages(&searcher.segment, |request| {
            begin_probe(&searcher, [ordinal, ordinal ^ 1], keyword, request)
        });
        let hits = searcher.reader.read_postings(&searcher.index, &probe, &mut &*reply);
        assert_eq!(hits.unwrap().unwrap().members(), [ordinal]);
    }
}
