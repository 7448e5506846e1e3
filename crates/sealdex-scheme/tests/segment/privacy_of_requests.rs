//! Requests reveal no more than `docs/scheme.md` states. Each check is also run on a planted leak.

use std::collections::BTreeSet;
use std::ops::Range;

use fixedbitset::FixedBitSet;
use sealdex_scheme::keys::DocumentHash;
use sealdex_scheme::segment::{InProcessSearcher, SegmentSource};
use sealdex_segment::format::bits::read_bits;
use sealdex_segment::format::table::count_buckets;
use sealdex_segment::format::wire::{CandidateFormat, opcode, probe_flag, take_varint};

use crate::corpus::{
    Corpus, PlainQuery, contains_plaintext, create_keys, exchange_messages, format_keyword,
};

const DOCUMENT_COUNT: u32 = 4000;
const SLOT_BITS: u32 = 13;

type Searcher = InProcessSearcher<Vec<u8>>;

/// Keywords 0 and 1 are in every document, 2 in one of 3, and each of 3 to 5 in one of 2.
fn create_corpus() -> Corpus {
    Corpus::from_fn(DOCUMENT_COUNT, |number| {
        let halves = (3..6).filter(|keyword| number >> (keyword - 3) & 1 == 1);
        [0, 1].into_iter().chain((number % 3 == 0).then_some(2)).chain(halves).collect()
    })
}

/// Returns the candidates of the last round, and the slot field that the server receives for each.
fn record_slot_fields(
    searcher: &mut Searcher,
    query: &PlainQuery,
    hidden: &FixedBitSet,
    id_window: Range<u32>,
) -> (Vec<u32>, Vec<u32>) {
    let candidates = searcher.find_candidates(&query.to_query(), hidden).unwrap();
    let (ordinals, mut request) = (candidates.ordinals().to_vec(), Vec::new());
    searcher.reader().begin_probe(candidates, id_window, &mut request);
    let (mut fields, mut tag_bits, mut nonce_bytes) = (&request[1..], 0, 0);
    let mut candidate_bits = SLOT_BITS as usize;
    if request[0] == opcode::PROBE {
        nonce_bytes =
            if fields.split_off_first().unwrap() & probe_flag::HAS_NONCE != 0 { 8 } else { 0 };
        let term_count = take_varint(&mut fields).unwrap();
        let bucket_count = count_buckets(searcher.segment().header().pair_count);
        let format = CandidateFormat::new(bucket_count, term_count as usize, SLOT_BITS);
        (tag_bits, candidate_bits) = (8 * format.slot_offset, 8 * format.candidate_bytes);
    }
    let offsets = (0..take_varint(&mut fields).unwrap() as usize)
        .map(|index| index * candidate_bits + tag_bits);
    let slots = offsets.map(|offset| read_bits(&fields[nonce_bytes..], offset, SLOT_BITS) as u32);
    (ordinals, slots.collect())
}

/// Returns the slot of each ordinal, from a search that every document matches.
fn find_slots(searcher: &mut Searcher) -> Vec<u32> {
    let query = PlainQuery::from_keywords([0]);
    let (ordinals, slots) = record_slot_fields(searcher, &query, &FixedBitSet::new(), 0..u32::MAX);
    let by_ordinal: BTreeSet<_> = ordinals.into_iter().zip(slots).collect();
    by_ordinal.into_iter().map(|(_, slot)| slot).collect()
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
fn positions_ordinals_and_slots_are_independent() {
    let corpus = create_corpus();
    let mut orders = vec![(0..DOCUMENT_COUNT).collect()];
    for segment_number in [1, 2] {
        let mut searcher = corpus.open_searcher(segment_number, 10);
        orders.push(find_slots(&mut searcher));
        for query in [0, 1].map(|keyword| PlainQuery::from_keywords([keyword]).to_query()) {
            orders.push(
                searcher.find_candidates(&query, &FixedBitSet::new()).unwrap().ordinals().to_vec(),
            );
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
fn requests_for_one_segment_find_nothing_in_another() {
    let corpus = create_corpus();
    let searcher = corpus.open_searcher(1, 0);
    let (reader, segment) = (searcher.reader(), searcher.segment());
    let query = PlainQuery::from_keywords([2, 0, 1]).to_query();
    let (scan, scan_request, reply) =
        exchange_messages(segment, |request| reader.begin_scan(&query, request));
    let candidates = reader.read_candidates(scan, &mut &*reply).unwrap();
    let (_, probe_request, _) =
        exchange_messages(segment, |request| reader.begin_probe(candidates, 0..0, request));

    let replay_requests = |segment_number| {
        let other = corpus.open_searcher(segment_number, 0);
        let [scan_reply, probe_reply] = [&scan_request, &probe_request].map(|recorded| {
            exchange_messages(other.segment(), |request| request.extend(recorded)).2
        });
        // A hit takes 9 bytes. Of 1,334 candidates, about one hits a prefix by chance.
        (scan_reply != [0], probe_reply.len() / 9 > 12)
    };
    assert_eq!(replay_requests(2), (false, false));
    // Planted leak: a second build under the same segment ID.
    assert_eq!(replay_requests(1), (true, true));
}

#[test]
fn slot_of_a_non_result_stays_masked_across_requests() {
    let corpus = create_corpus();
    let searcher = &mut corpus.open_searcher(1, 0);
    let slots = find_slots(searcher);
    let mut record_fields = |keywords: &[u32], id_window| {
        let query = PlainQuery::from_keywords(keywords.iter().copied());
        record_slot_fields(searcher, &query, &FixedBitSet::new(), id_window)
    };
    // Keyword 2 is the s-term of each request, so their candidates are the same.
    let (ordinals, unmasked) = record_fields(&[2], 0..u32::MAX);
    let mut observed = vec![
        record_fields(&[2, 3], 0..u32::MAX).1,
        record_fields(&[2, 4], 0..u32::MAX).1,
        record_fields(&[2, 3, 4], 0..u32::MAX).1,
        record_fields(&[2, 3], 0..2000).1,
        record_fields(&[2, 3], 2000..4000).1,
        vec![(1 << SLOT_BITS) - 1; ordinals.len()],
    ];
    let non_results =
        corpus.find_matches(&PlainQuery { groups: vec![vec![2]], excluded: vec![3, 4] });
    // A linear or a reused mask would cancel in the XOR of some subset of the fields.
    let reveals_slots = |observed: &[Vec<u32>]| {
        (1..1 << observed.len()).any(|subset| {
            let is_revealed = |&(index, ordinal): &(usize, &u32)| {
                let chosen = observed.iter().enumerate().filter(|(bit, _)| subset >> bit & 1 == 1);
                let combined = chosen.fold(0, |combined, (_, fields)| combined ^ fields[index]);
                combined == slots[*ordinal as usize] && non_results.contains(ordinal)
            };
            ordinals.iter().enumerate().filter(is_revealed).count() > 4
        })
    };
    assert!(!reveals_slots(&observed));
    // Planted leak: the mask of the first request is used again.
    observed.push(observed[0].iter().zip(unmasked).map(|(field, slot)| field ^ slot).collect());
    assert!(reveals_slots(&observed));
}

#[test]
fn alternatives_and_exclusions_reveal_the_slots_of_visible_results_only() {
    let corpus = create_corpus();
    let hidden: FixedBitSet = (0..DOCUMENT_COUNT as usize).step_by(5).collect();
    let query = PlainQuery { groups: vec![vec![2], vec![3, 4]], excluded: vec![5] };
    for budget in [0, 10] {
        let searcher = &mut corpus.open_searcher(1, budget);
        let slots = find_slots(searcher);
        let results = corpus.find_matches(&query).into_iter().map(|ordinal| ordinal as usize);
        let expected: BTreeSet<_> = results
            .filter(|&ordinal| !hidden.contains(ordinal))
            .map(|ordinal| slots[ordinal])
            .collect();
        let mut record_slots = |query| {
            BTreeSet::from_iter(record_slot_fields(searcher, query, &hidden, 0..u32::MAX).1)
        };
        assert_eq!(record_slots(&query), expected);
        // Planted leak: a client that applies the exclusion after fetching the IDs.
        let leaky_query = PlainQuery { excluded: vec![], ..query.clone() };
        assert_ne!(record_slots(&leaky_query), expected);
    }
}

#[test]
fn scan_does_not_reveal_the_index_of_its_s_term_in_the_query() {
    let searcher = create_corpus().open_searcher(1, 0);
    let requests = [[2, 0, 1], [0, 2, 1], [0, 1, 2]].map(|keywords| {
        let mut request = Vec::new();
        searcher.reader().begin_scan(&PlainQuery::from_keywords(keywords).to_query(), &mut request);
        request
    });
    assert_eq!(BTreeSet::from(requests).len(), 1);
}

#[test]
fn messages_hold_no_keyword_id_or_keyed_hash() {
    let corpus = create_corpus();
    let searcher = corpus.open_searcher(1, 0);
    let (reader, segment) = (searcher.reader(), searcher.segment());
    let query = PlainQuery::from_keywords([2, 3]).to_query();
    let (scan, scan_request, scan_reply) =
        exchange_messages(segment, |request| reader.begin_scan(&query, request));
    let candidates = reader.read_candidates(scan, &mut &*scan_reply).unwrap();
    let (_, request, reply) = exchange_messages(segment, |request| {
        reader.begin_probe(candidates, 0..u32::MAX, request);
        reader.begin_lookup(&[corpus.get_hash(0)], request)
    });
    let mut transcript = [scan_request, scan_reply, request, reply].concat();
    assert!(!contains_plaintext(&corpus, &transcript));
    // Planted leak: a keyword's digest as its token.
    transcript.extend(create_keys().digest_keyword(format_keyword(2).as_bytes()).0);
    assert!(contains_plaintext(&corpus, &transcript));
}

#[test]
fn lookup_sizes_do_not_depend_on_whether_the_document_exists() {
    let corpus = create_corpus();
    let searcher = corpus.open_searcher(1, 0);
    let measure_lookup = |hashes: &[DocumentHash]| {
        let (_, request, reply) = exchange_messages(searcher.segment(), |request| {
            searcher.reader().begin_lookup(hashes, request)
        });
        (request.len(), reply.len())
    };
    let hashes =
        (0..200).flat_map(|ordinal| [corpus.get_hash(ordinal), DocumentHash(ordinal.into())]);
    let sizes: BTreeSet<_> = hashes.map(|hash| measure_lookup(&[hash])).collect();
    assert_eq!(sizes.len(), 1);
    // Planted leak: a client that omits a hash that it knows to be absent.
    assert!(!sizes.contains(&measure_lookup(&[])));
}
