//! Searches and lookups equal a plaintext model.

use fixedbitset::FixedBitSet;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sealdex_scheme::keys::DocumentHash;
use sealdex_scheme::segment::{BuildOptions, FENCE_INTERVAL, PaddedId, SegmentSource};
use sealdex_segment::format::table::count_buckets;
use sealdex_segment::format::wire::CandidateFormat;

use crate::corpus::{Corpus, PlainQuery, format_id, search_ids};

fn check_random_queries(corpus: &Corpus, seed: u64, vocabulary_size: u32, budget: u8, count: u32) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut searcher = corpus.open_searcher(seed, budget);
    let document_count = corpus.document_count();
    for _ in 0..count {
        let query = PlainQuery::generate(rng, vocabulary_size);
        let hidden_fraction = if rng.random() { 0.0 } else { 0.3 };
        let hidden: FixedBitSet =
            (0..document_count as usize).filter(|_| rng.random_bool(hidden_fraction)).collect();
        let id_window = match rng.random() {
            true => 0..document_count,
            false => rng.random_range(0..=document_count / 2)..rng.random_range(0..=document_count),
        };
        let mut ids = Vec::new();
        let on_id = |id: PaddedId| ids.push(id.to_vec());
        let count = searcher.search_documents(&query.to_query(), &hidden, id_window.clone(), on_id);
        ids.sort();

        let mut expected = corpus.find_matches(&query);
        expected.retain(|&ordinal| !hidden.contains(ordinal as usize));
        assert_eq!(count, Ok(expected.len() as u64), "{query:?}");
        expected.retain(|ordinal| id_window.contains(ordinal));
        assert_eq!(ids, corpus.get_sorted_ids(&expected), "{query:?}");
    }
}

pub fn check_query(corpus: &Corpus, query: &PlainQuery, expected_count: usize) {
    let expected = corpus.get_sorted_ids(&corpus.find_matches(query));
    assert_eq!(expected.len(), expected_count);
    for budget in [0, 10] {
        assert_eq!(search_ids(&mut corpus.open_searcher(1, budget), query).unwrap(), expected);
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
        budget in prop::sample::select(vec![0, 1, 10, 60]),
    ) {
        let corpus = Corpus::generate(seed, document_count, vocabulary_size, max_length);
        check_random_queries(&corpus, seed, vocabulary_size, budget, 30);
    }

    #[test]
    fn lookups_and_fences_equal_the_model(seed: u64, document_count in 0..600_u32) {
        let corpus = Corpus::generate(seed, document_count, 5, 2);
        let mut searcher = corpus.open_searcher(seed, 10);
        let ordinals = 0..document_count;
        let present = ordinals.clone().map(|ordinal| corpus.get_hash(ordinal));
        let absent = present.clone().map(|hash| DocumentHash(hash.0 ^ 1)).chain([DocumentHash(0)]);
        let hashes: Vec<_> = present.clone().chain(absent).collect();
        let mut expected: Vec<_> =
            ordinals.map(|ordinal| Some((ordinal, corpus.get_location(ordinal)))).collect();
        expected.resize(hashes.len(), None);
        prop_assert_eq!(searcher.look_up_documents(&hashes).unwrap(), expected);

        let fences = present.step_by(FENCE_INTERVAL as usize).map(|hash| (hash.0 >> 64) as u64);
        prop_assert_eq!(searcher.reader().fences(), fences.collect::<Vec<_>>());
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
    assert_eq!(searcher.segment().header().pair_count, 4096);
    for keyword in 0..4096 {
        let ids = search_ids(&mut searcher, &PlainQuery::from_keywords([keyword])).unwrap();
        assert_eq!(ids, [format_id(keyword as usize / 4)]);
    }
}

#[test]
fn absent_keywords_match_nothing_despite_fingerprint_collisions() {
    // About one token in 8,000 matches the dictionary fingerprint of an unrelated cell.
    let mut searcher = Corpus::generate(1, 100, 10, 10).open_searcher(1, 10);
    for keyword in 10..100_000 {
        assert_eq!(search_ids(&mut searcher, &PlainQuery::from_keywords([keyword])), Ok(vec![]));
    }
}

#[test]
fn queries_may_have_more_clauses_than_a_scan() {
    let corpus = Corpus::from_fn(300, |number| (0..100).filter(|&n| n != number).collect());
    check_query(&corpus, &PlainQuery::from_keywords(0..90), 210);
    check_query(&corpus, &PlainQuery::from_keywords([1, 2].repeat(100)), 298);
    let corpus = Corpus::from_fn(1000, |number| vec![0, 1 + number % 50]);
    check_query(&corpus, &PlainQuery { groups: vec![vec![0]], excluded: (1..=45).collect() }, 100);
}

#[test]
fn documents_may_share_ten_thousand_keywords() {
    let corpus = Corpus::from_fn(20, |number| (number..number + 10_000).collect());
    check_query(&corpus, &PlainQuery::from_keywords([10, 5000, 10_004]), 6);
}

#[test]
fn long_documents_get_a_larger_budget_within_50_bytes_a_pair() {
    // Both have the pair count with the most padding: one above a power of two.
    let pair_count = (1 << 17) + 1;
    let [short, long] = [60, 2000].map(|length| {
        let corpus = Corpus::from_fn(u32::div_ceil(pair_count, length), |number| {
            (number * length..pair_count.min((number + 1) * length))
                .map(|pair| pair % 5000)
                .collect()
        });
        let searcher = corpus.open_searcher(1, BuildOptions::default().pair_list_bytes_per_pair);
        assert!(searcher.segment().as_bytes().len() <= 50 * pair_count as usize);
        searcher.segment().header().heap_bytes
    });
    assert!(long > short);
}

#[test]
fn probes_with_five_byte_addresses_or_short_prefixes_equal_the_model() {
    let corpus = Corpus::from_fn(240, |number| (0..10_000).filter(|&n| n != number).collect());
    let mut searcher = corpus.open_searcher(1, 0);
    let bucket_count = count_buckets(searcher.segment().header().pair_count);
    for (keyword_count, expected_format) in [(20, (5, 16)), (2, (4, 15)), (5, (4, 15))] {
        let format = CandidateFormat::new(bucket_count, keyword_count as usize - 1, 0);
        assert_eq!((format.address_bytes, format.prefix_bits), expected_format);
        let query = PlainQuery::from_keywords(0..keyword_count);
        let expected = corpus.get_sorted_ids(&corpus.find_matches(&query));
        assert_eq!(search_ids(&mut searcher, &query), Ok(expected));
    }
}

#[test]
fn dense_pair_lists_settle_conjunctions_alternatives_and_exclusions() {
    // Keyword `n` is missing from one document in `2^(n + 1)`, so most lists store a complement.
    let rng = &mut StdRng::seed_from_u64(1);
    let corpus =
        Corpus::from_fn(3000, |_| (0..14).filter(|n| !rng.random_ratio(1, 2 << n)).collect());
    let mut searcher = corpus.open_searcher(1, 10);
    for (first, second) in (1..14).flat_map(|first| (1..first).map(move |second| (first, second))) {
        let alternatives =
            PlainQuery { groups: vec![vec![0], vec![first, second]], excluded: vec![] };
        let exclusion = PlainQuery { groups: vec![vec![0], vec![first]], excluded: vec![second] };
        for query in [PlainQuery::from_keywords([0, first, second]), alternatives, exclusion] {
            let candidates =
                searcher.find_candidates(&query.to_query(), &FixedBitSet::new()).unwrap();
            let mut ordinals = candidates.ordinals().to_vec();
            ordinals.sort_unstable();
            assert!(candidates.is_exact(), "{query:?}");
            assert_eq!(ordinals, corpus.find_matches(&query), "{query:?}");
        }
    }
}

#[test]
fn query_without_a_required_keyword_matches_nothing() {
    let mut searcher = Corpus::from_fn(10, |_| vec![0]).open_searcher(1, 10);
    for groups in [vec![], vec![vec![0], vec![]]] {
        let query = PlainQuery { groups, excluded: vec![1] };
        assert_eq!(search_ids(&mut searcher, &query), Ok(vec![]));
    }
}

#[test]
fn ids_of_every_length_and_byte_value_are_returned() {
    let ids = (1..=1024).flat_map(|length| [0, 1, 255].map(|byte| vec![byte; length]));
    let corpus = Corpus::new(ids.map(|id| (id, vec![0, 1])));
    check_query(&corpus, &PlainQuery::from_keywords([0, 1]), 3072);
}

#[test]
fn ids_are_returned_from_cells_of_every_small_size() {
    for length in (4..=68).step_by(4) {
        let ids = (0..70).map(|number| format!("{number:0length$}").into_bytes());
        check_query(
            &Corpus::new(ids.map(|id| (id, vec![0, 1]))),
            &PlainQuery::from_keywords([0, 1]),
            70,
        );
    }
}

#[test]
fn one_long_id_does_not_enlarge_the_file() {
    let create_corpus =
        |last_id| Corpus::new((0..999).map(format_id).chain([last_id]).map(|id| (id, vec![0, 1])));
    let (uniform, mixed) = (create_corpus(format_id(999)), create_corpus(vec![b'x'; 1024]));
    assert_eq!(mixed.build_file(1, 10).len(), uniform.build_file(2, 10).len());
    check_query(&mixed, &PlainQuery::from_keywords([0, 1]), 1000);
}

#[test]
fn pair_lists_settle_common_keywords_in_the_first_round() {
    // Keywords 0 to 5 have equal counts, so reader and builder must break the tie alike.
    let corpus =
        Corpus::from_fn(4096, |number| (0..6).filter(|bit| number >> bit & 1 == 1).collect());
    for keywords in [[0, 1, 2], [5, 3, 1], [2, 4, 0]] {
        let query = PlainQuery::from_keywords(keywords).to_query();
        let [(unpaired_cost, unpaired), (paired_cost, paired)] = [0, 10].map(|budget| {
            let mut searcher = corpus.open_searcher(1, budget);
            let candidates = searcher.find_candidates(&query, &FixedBitSet::new()).unwrap();
            (searcher.reader().estimate_cost(&query, u32::MAX), candidates)
        });
        assert_eq!((unpaired.is_exact(), unpaired.ordinals().len()), (false, 2048));
        assert_eq!((paired.is_exact(), paired.ordinals().len()), (true, 512));
        assert!(paired_cost < unpaired_cost / 2);
    }
}

#[test]
fn concatenated_and_split_requests_equal_the_model() {
    let corpus = Corpus::generate(3, 3000, 200, 30);
    let searcher = corpus.open_searcher(1, 1);
    let (reader, segment) = (searcher.reader(), searcher.segment());
    let queries: Vec<_> = (0..100)
        .map(|index| PlainQuery::from_keywords([index * 3, index % 7, index % 3]))
        .collect();

    let (mut request, mut reply) = (Vec::new(), Vec::new());
    let scans: Vec<_> =
        queries.iter().map(|query| reader.begin_scan(&query.to_query(), &mut request)).collect();
    segment.evaluate(&request, &mut reply).unwrap();
    request.clear();
    let (mut input, mut probes) = (reply.as_slice(), Vec::new());
    for (index, scan) in scans.into_iter().enumerate() {
        let mut candidates = reader.read_candidates(scan, &mut input).unwrap();
        while !candidates.ordinals().is_empty() {
            let part = candidates.split_off(100);
            probes.push((index, reader.begin_probe(part, 0..3000, &mut request)));
        }
    }
    assert!(input.is_empty());

    reply.clear();
    segment.evaluate(&request, &mut reply).unwrap();
    let (mut input, mut ids) = (reply.as_slice(), vec![Vec::new(); queries.len()]);
    for (index, probe) in probes {
        reader.read_matches(probe, &mut input, |_, id| ids[index].push(id.to_vec())).unwrap();
    }
    assert!(input.is_empty());
    for (query, mut ids) in queries.iter().zip(ids) {
        ids.sort();
        assert_eq!(ids, corpus.get_sorted_ids(&corpus.find_matches(query)), "{query:?}");
    }
}
