//! Requests reveal no more than the leakage function in `sealdex_scheme::segment`.
//! Each check is also run on a planted leak.

use std::collections::BTreeSet;
use std::convert::Infallible;

use sealdex_scheme::keys::KeywordDigest;
use sealdex_scheme::search::{FetchedLists, Formula, Plan, RunSearch};
use sealdex_scheme::segment::{FailedCheck, Operation, PendingOperation};
use sealdex_segment::format::bits::decode_integer;
use sealdex_segment::format::cross_tags::{ADDRESS_BYTES, BUCKET_BYTES};
use sealdex_segment::format::modular::TAG_BYTES;
use sealdex_segment::format::wire::take_varint;

use crate::corpus::{
    Corpus, PlainQuery, Searcher, begin_probe, contains_plaintext, digest_keyword,
    exchange_messages, match_any,
};

const DOCUMENT_COUNT: u32 = 4000;

/// Keywords 0 and 1 are in every document, 2 in one of 3, and each of 3 to 5 in one of 2.
fn create_corpus() -> Corpus {
    Corpus::from_fn(DOCUMENT_COUNT, |number| {
        let halves = (3..6).filter(|keyword| number >> (keyword - 3) & 1 == 1);
        [0, 1].into_iter().chain((number % 3 == 0).then_some(2)).chain(halves).collect()
    })
}

/// Returns the state, the request and the reply of a probe of every document for `keyword`.
fn exchange_probe(searcher: &Searcher, keyword: u32) -> (PendingOperation, Vec<u8>, Vec<u8>) {
    exchange_messages(&searcher.segment, |request| {
        begin_probe(searcher, 0..DOCUMENT_COUNT, keyword, request)
    })
}

/// Returns the address and the tagged bucket of each document for `keyword`, by ordinal.
fn probe_singly(searcher: &Searcher, keyword: u32) -> (Vec<u8>, Vec<u8>) {
    let ((), requests, buckets) = exchange_messages(&searcher.segment, |request| {
        (0..DOCUMENT_COUNT)
            .for_each(|ordinal| _ = begin_probe(searcher, [ordinal], keyword, request));
    });
    let addresses = requests.chunks(2 + ADDRESS_BYTES).flat_map(|request| &request[2..]);
    (addresses.copied().collect(), buckets)
}

fn decode_addresses(bytes: &[u8]) -> Vec<u32> {
    let addresses = bytes.as_chunks::<ADDRESS_BYTES>().0.iter();
    addresses.map(|&address| decode_integer(address) as u32).collect()
}

/// Tests Pearson's correlation coefficient at 5 standard deviations.
fn are_correlated(left: &[u32], right: &[u32]) -> bool {
    let length = left.len() as f64;
    let [left, right] = [left, right].map(|values| {
        let mean = values.iter().copied().map(f64::from).sum::<f64>() / length;
        values.iter().map(|&value| f64::from(value) - mean).collect::<Vec<_>>()
    });
    let multiply = |x: &[f64], y: &[f64]| x.iter().zip(y).map(|(x, y)| x * y).sum::<f64>();
    multiply(&left, &right).powi(2) * length
        > 25.0 * multiply(&left, &left) * multiply(&right, &right)
}

#[test]
fn positions_and_ordinals_are_independent() {
    let corpus = create_corpus();
    let mut orders = vec![(0..DOCUMENT_COUNT).collect()];
    for segment_number in [1, 2] {
        let searcher = corpus.open_searcher(segment_number, 0);
        for query in [0, 1].map(|keyword| PlainQuery::from_keywords([keyword])) {
            orders.push(query.find_survivors(&searcher).members().to_vec());
        }
    }
    for (index, order) in orders.iter().enumerate() {
        assert!(!orders[..index].iter().any(|other| are_correlated(order, other)), "order {index}");
    }
    // Planted leak: a list made of four sorted runs.
    orders[2].chunks_mut(1000).for_each(<[u32]>::sort);
    assert!(are_correlated(&orders[0], &orders[2]));
}

#[test]
fn order_of_a_probe_links_its_addresses_to_no_position_and_no_other_probe() {
    let searcher = create_corpus().open_searcher(1, 0);
    for keyword in [3, 4, 100] {
        let by_ordinal = decode_addresses(&probe_singly(&searcher, keyword).0);
        assert!(
            !are_correlated(&by_ordinal, &Vec::from_iter(0..DOCUMENT_COUNT)),
            "keyword {keyword}"
        );
        assert!(!are_correlated(&by_ordinal, &decode_addresses(&probe_singly(&searcher, 5).0)));
        let mut expected = by_ordinal;
        expected.sort_unstable();
        assert_eq!(decode_addresses(&exchange_probe(&searcher, keyword).1[3..]), expected);
    }
}

#[test]
fn address_is_shared_by_many_stored_pairs_and_is_as_repeatable_for_an_absent_keyword() {
    let corpus = create_corpus();
    let searcher = corpus.open_searcher(1, 0);
    let pair_count: usize = corpus.0.iter().map(|document| document.numbers.len()).sum();
    let list_addresses = |keyword| decode_addresses(&probe_singly(&searcher, keyword).0);
    let addresses =
        BTreeSet::from_iter([0, 1, 2, 3, 4, 5, 100].into_iter().flat_map(list_addresses));
    assert!(12 * addresses.len() < pair_count, "{} addresses", addresses.len());
    assert_eq!(list_addresses(100), list_addresses(100));
    assert!(!are_correlated(&list_addresses(100), &list_addresses(101)));
}

#[test]
fn addresses_of_the_only_stored_keyword_show_neither_ordinals_nor_that_it_is_stored() {
    // Keywords 0 to 63 are resident, 64 is stored, and 100 is absent.
    let corpus = Corpus::from_fn(DOCUMENT_COUNT, |number| (0..64 + number % 2).collect());
    let searcher = corpus.open_searcher(1, 64);
    // The stored pairs pad to a sixteenth of all pairs, and the other buckets are filler.
    let bucket_count = searcher.segment.header().bucket_count.div_ceil(16);
    let expected_collisions = (DOCUMENT_COUNT.pow(2) / 2 / bucket_count) as usize;
    for keyword in [100, 64] {
        let mut addresses = decode_addresses(&probe_singly(&searcher, keyword).0);
        let successor_count = addresses.windows(2).filter(|pair| pair[0] + 1 == pair[1]).count();
        addresses.sort_unstable();
        let buckets = addresses.chunk_by(PartialEq::eq);
        let collisions: usize = buckets.map(|equal| equal.len() * (equal.len() - 1) / 2).sum();
        // Random addresses have 3.4 successors, and their collisions vary by 1.2%.
        assert!(
            successor_count < 15 && collisions.abs_diff(expected_collisions) < collisions / 16,
            "keyword {keyword}: {successor_count} successors, {collisions} collisions instead of \
             {expected_collisions}"
        );
    }
}

#[test]
fn requests_for_one_segment_find_nothing_in_another() {
    let corpus = create_corpus();
    let searcher = corpus.open_searcher(1, 0);
    let (_, scan_request, _) = PlainQuery::from_keywords([2, 0, 1]).exchange_scan(&searcher);
    let (probe, probe_request, _) = exchange_probe(&searcher, 0);
    let replay_requests = |segment_number| {
        let other = corpus.open_searcher(segment_number, 0);
        let [scan_reply, probe_reply] = [&scan_request, &probe_request].map(|recorded| {
            exchange_messages(&other.segment, |request| request.extend(recorded)).2
        });
        (
            scan_reply[0] != 0,
            searcher.reader.read_postings(&searcher.index, &probe, &mut &*probe_reply).err(),
        )
    };
    assert_eq!(replay_requests(2), (false, Some(FailedCheck::ProbeTag.into())));
    // Planted leak: a second build under the same segment ID.
    assert_eq!(replay_requests(1), (true, None));
}

#[test]
fn no_bit_of_an_address_or_a_bucket_shows_whether_a_probe_hit() {
    let searcher = create_corpus().open_searcher(1, 0);
    let (request, mut reply) = probe_singly(&searcher, 3);
    let hits = Vec::from_iter((0..DOCUMENT_COUNT).map(|ordinal| ordinal % 2));
    let shows_hits = |fields: &[u8], field_bytes: usize| {
        (0..8 * field_bytes).any(|bit| {
            let fields = fields.chunks(field_bytes);
            let bits = fields.map(|field| u32::from(field[bit / 8] >> (bit % 8) & 1));
            are_correlated(&Vec::from_iter(bits), &hits)
        })
    };
    assert!(!shows_hits(&request, ADDRESS_BYTES));
    assert!(!shows_hits(&reply, BUCKET_BYTES + TAG_BYTES));
    // Planted leak: a bit that is clear in each bucket with a hit.
    reply
        .chunks_mut(BUCKET_BYTES + TAG_BYTES)
        .zip(&hits)
        .for_each(|(bucket, &hit)| bucket[7] &= !(8 * hit as u8));
    assert!(shows_hits(&reply, BUCKET_BYTES + TAG_BYTES));
}

#[test]
fn message_sizes_do_not_depend_on_estimated_counts_or_outcomes() {
    let searcher = create_corpus().open_searcher(1, 10);
    // No document holds keyword 100.
    let sizes = [[0, 1], [2, 100], [100, 0], [100, 101]].map(|keywords| {
        let (_, scan_request, _) = PlainQuery::from_keywords(keywords).exchange_scan(&searcher);
        let (_, probe_request, probe_reply) = exchange_probe(&searcher, keywords[1]);
        [scan_request, probe_request, probe_reply].map(|message| message.len())
    });
    assert_eq!(sizes, [sizes[0]; 4]);
    // Planted leak: a client that omits the selector of a keyword that is absent.
    assert_ne!(PlainQuery::from_keywords([100]).exchange_scan(&searcher).1.len(), sizes[0][0]);
}

#[test]
fn messages_hold_no_keyword_or_digest() {
    let corpus = create_corpus();
    let searcher = corpus.open_searcher(1, 0);
    let (_, scan_request, scan_reply) = PlainQuery::from_keywords([2, 3]).exchange_scan(&searcher);
    let (_, request, reply) = exchange_probe(&searcher, 3);
    let mut transcript = [scan_request, scan_reply, request, reply].concat();
    assert!(!contains_plaintext(&corpus, &transcript));
    // Planted leak: a keyword's digest as its token.
    transcript.extend(digest_keyword(2).0);
    assert!(contains_plaintext(&corpus, &transcript));
}

#[test]
fn order_of_selectors_does_not_depend_on_that_of_the_x_terms() {
    let searcher = Corpus::generate(1, 300, 500, 200).open_searcher(1, 0);
    let [first, second] = [[9, 3, 4, 5], [9, 5, 3, 4]]
        .map(|keywords| PlainQuery::from_keywords(keywords).exchange_scan(&searcher).1);
    assert_eq!(first, second);
}

#[test]
fn padded_lengths_of_many_segments_do_not_converge_to_the_count() {
    let corpus = Corpus::from_fn(2000, |ordinal| {
        Vec::from_iter((0..10).map(|index| 10 * index + ordinal % 10))
    });
    let mut length_sums = [0; 100];
    for segment_number in 0..16 {
        let searcher = corpus.open_searcher(segment_number, 0);
        for (keyword, sum) in (0..).zip(&mut length_sums) {
            *sum +=
                take_varint(&mut &*PlainQuery::from_keywords([keyword]).exchange_scan(&searcher).2)
                    .unwrap();
        }
    }
    // Each keyword is in 200 documents of each segment.
    length_sums.sort_unstable();
    assert!(2 * length_sums[95] > 3 * length_sums[5], "{length_sums:?}");
}

#[test]
fn probes_cover_the_padding_and_the_survivors_that_resident_lists_would_remove() {
    let mut searcher = Corpus::generate(1, 6000, 300, 40).open_searcher(1, 10);
    let query = PlainQuery::from_keywords([60, 12, 7]);
    let postings = query.find_survivors(&searcher);
    assert!(postings.survivors().len() > postings.members().len());
    let (_, request, reply) = query.exchange_scan(&searcher);
    query.find_matches(&mut searcher).unwrap();
    let probe_bytes = searcher.traffic.byte_count as usize - request.len() - reply.len();
    assert_eq!(probe_bytes / (ADDRESS_BYTES + BUCKET_BYTES), postings.survivors().len());
}

/// Returns the keywords that `formula` scans and probes, in the order of the requests.
fn list_requested_keywords(searcher: &Searcher, plan: &Plan<Infallible>) -> Vec<KeywordDigest> {
    let Searcher { segment, reader, index, .. } = searcher;
    let mut keywords = Vec::new();
    let mut add_keyword = |operation: Operation| {
        let (Operation::Scan { s_term: keyword, .. } | Operation::Probe { keyword, .. }) =
            operation;
        keywords.push(keyword);
    };
    let mut fetched = FetchedLists::default();
    RunSearch { plan, index, fetched: &FetchedLists::default() }.visit_scans(|leaf_index, scan| {
        add_keyword(scan);
        let (pending, _, reply) = exchange_messages(segment, |request| {
            reader.begin_operation(index, scan, None, request)
        });
        let postings =
            reader.read_postings(&searcher.index, &pending, &mut &*reply).unwrap().unwrap();
        fetched.add_postings(leaf_index, postings);
    });
    RunSearch { plan, index, fetched: &fetched }.visit_probes(|_, probe| add_keyword(probe));
    keywords
}

#[test]
fn probes_and_the_scans_of_exclusions_and_alternatives_take_every_order() {
    // Only keywords 0 and 1 are resident.
    let searcher = &create_corpus().open_searcher(1, 2);
    let terms = [3, 4, 5].map(|keyword| match_any(&[keyword]));
    let require_keyword =
        |keyword, parts: &[_]| Formula::All([&[match_any(&[keyword])], parts].concat());
    let order_counts = [
        require_keyword(2, &terms),
        require_keyword(0, &terms.clone().map(|term| Formula::Not(Box::new(term)))),
        Formula::Any(terms.map(|term| require_keyword(0, &[term])).to_vec()),
    ]
    .map(|formula| {
        let estimate_count = |keyword| searcher.index.estimate_count(keyword).into();
        let plans = (0..200).map(|_| Plan::new(formula.clone(), estimate_count));
        let orders = plans.map(|plan| list_requested_keywords(searcher, &plan));
        BTreeSet::from_iter(orders).len()
    });
    assert_eq!(order_counts, [6; 3]);
}

/// Plans the conjunction of `keywords`, in their order, in a collection whose `resident` keyword is
/// in other segments.
fn plan_conjunction(keywords: &[u32], resident: u32) -> Plan<Infallible> {
    let parts = keywords.iter().map(|&keyword| match_any(&[keyword]));
    let mut plan = Plan::new(Formula::All(parts.collect()), |digest| {
        keywords.iter().position(|&keyword| digest_keyword(keyword) == digest).unwrap() as u64
    });
    plan.resolve_residency(|digest| digest == digest_keyword(resident));
    plan
}

#[test]
fn only_the_absence_of_an_s_term_changes_the_requests() {
    const ABSENT: u32 = 9999;
    let searcher = &Corpus::generate(1, 6000, 5000, 40).open_searcher(1, 10);
    // Other keywords set bits of the absent one's column.
    assert!(
        !PlainQuery::from_keywords([60, ABSENT]).find_survivors(searcher).survivors().is_empty()
    );
    for (keywords, resident, expected) in [
        ([ABSENT, 60], 0, &[][..]),
        ([60, ABSENT], 0, &[60, ABSENT]),
        ([60, ABSENT], ABSENT, &[60]),
        ([ABSENT, 60], ABSENT, &[60]),
        // A segment that follows an earlier set still stores the keyword.
        ([60, 30], 30, &[60, 30]),
    ] {
        let requested = list_requested_keywords(searcher, &plan_conjunction(&keywords, resident));
        let expected = Vec::from_iter(expected.iter().copied().map(digest_keyword));
        assert_eq!(requested, expected, "{keywords:?}, resident = {resident}");
    }
}
