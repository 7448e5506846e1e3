//! Pair matrices give exact answers, and a column's index does not identify its x-term.

use std::collections::HashSet;
use std::ops::Range;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::index::sample;
use sealdex_scheme::keys::Purpose;
use sealdex_scheme::segment::SegmentReader;
use sealdex_segment::format::cipher::{BlockCipher, PublicHash};
use sealdex_segment::format::matrix::{NO_COLUMN, mask_selector};
use sealdex_segment::format::wire::PairTerm;

use crate::corpus::{Corpus, PlainQuery, create_keys, digest_keyword, exchange_messages};

pub const X_TERMS: Range<u32> = 0..256;
const OTHER_TERMS: Range<u32> = 1000..1300;
pub const S_TERMS: Range<u32> = 256..296;
/// The first three get folded columns. The others are around the sizes of a word and an AES block.
const S_TERM_COUNTS: [usize; 9] = [9, 24, 40, 63, 64, 65, 127, 128, 129];
pub const BUDGET: u8 = 70;

/// Each of `X_TERMS` is in 256 documents.
pub fn create_corpus() -> Corpus {
    let rng = &mut StdRng::seed_from_u64(1);
    let x_terms = X_TERMS.map(|keyword| (keyword, 256));
    let s_terms = S_TERMS.zip(S_TERM_COUNTS.into_iter().cycle());
    // These keywords use up the budget, which keeps the threshold above the scores of `S_TERMS`.
    let other_terms = OTHER_TERMS.zip((200..250).cycle());
    let mut documents = vec![Vec::new(); 2048];
    for (keyword, count) in x_terms.chain(s_terms).chain(other_terms) {
        sample(rng, 2048, count).iter().for_each(|number| documents[number].push(keyword));
    }
    Corpus::from_fn(2048, |number| documents[number as usize].clone())
}

/// Returns the pair term that a server receives for a search of the two keywords, if any.
fn record_term(reader: &SegmentReader, s_term: u32, x_term: u32) -> Option<PairTerm> {
    record_first_term(reader, &PlainQuery::from_keywords([s_term, x_term]))
}

fn record_first_term(reader: &SegmentReader, query: &PlainQuery) -> Option<PairTerm> {
    let mut request = Vec::new();
    query.begin_scan(reader, &mut request);
    request[19..].first_chunk().map(PairTerm::decode)
}

/// Returns the selector that a server unmasks with the salt in the list of `s_term`.
fn unmask_selector(term: PairTerm, s_term: u32) -> u16 {
    let (keys, segment_id) = (create_keys(), 1_u128.to_le_bytes());
    let token_key = keys.derive_key(Purpose::ListToken, &segment_id);
    let digest = u128::from_le_bytes(digest_keyword(s_term).0);
    let salt =
        BlockCipher::new(token_key.as_bytes().first_chunk().unwrap()).encrypt_block(digest ^ 1);
    let mut mask = [0];
    PublicHash::new(&segment_id).hash_blocks(&mut mask, |_| term.token ^ salt);
    mask_selector(term.selector, mask[0])
}

fn record_column(reader: &SegmentReader, s_term: u32, x_term: u32) -> u8 {
    let selector = record_term(reader, s_term, x_term).map(|term| unmask_selector(term, s_term));
    let column = selector.and_then(|selector| selector.try_into().ok());
    column.unwrap_or_else(|| panic!("keyword {s_term} has no column for {x_term} in {reader:?}"))
}

#[test]
fn scan_of_an_absent_s_term_does_not_show_which_x_terms_have_a_column() {
    let searcher = create_corpus().open_searcher(1, BUDGET);
    let reader = searcher.reader();
    let has_column = |&s_term: &u32| {
        record_term(reader, s_term, 0).is_some_and(|term| unmask_selector(term, s_term) < NO_COLUMN)
    };
    let absent = (10_000..1_000_000).find(has_column).expect("the sketch has a collision");
    let get_column_fraction = |x_terms: Range<u32>, get_selector: &dyn Fn(PairTerm) -> u16| {
        let terms = x_terms.clone().map(|x_term| record_term(reader, absent, x_term).unwrap());
        let columns = terms.map(get_selector).filter(|&selector| selector < NO_COLUMN);
        columns.count() as f64 / x_terms.len() as f64
    };
    for x_terms in [X_TERMS, OTHER_TERMS] {
        assert!(
            (0.35..0.65).contains(&get_column_fraction(x_terms.clone(), &|term| term.selector))
        );
        // Planted leak: selectors without their mask.
        assert!(
            !(0.35..0.65)
                .contains(&get_column_fraction(x_terms, &|term| unmask_selector(term, absent)))
        );
    }
}

#[test]
fn selector_of_a_pair_is_the_same_in_every_query() {
    let searcher = create_corpus().open_searcher(1, BUDGET);
    for (s_term, x_term) in S_TERMS.zip(X_TERMS) {
        let expected = record_term(searcher.reader(), s_term, x_term).unwrap();
        let groups = vec![vec![x_term, OTHER_TERMS.start]];
        let exclusion = PlainQuery { s_term, groups: vec![], excluded: vec![x_term] };
        for query in [PlainQuery { s_term, groups, excluded: vec![] }, exclusion] {
            let term = record_first_term(searcher.reader(), &query).unwrap();
            assert_eq!(term.token, expected.token, "{query:?}");
            assert_eq!(term.selector, expected.selector, "{query:?}");
        }
    }
}

#[test]
fn columns_filter_conjunctions_alternatives_and_exclusions() {
    let corpus = create_corpus();
    let mut searcher = corpus.open_searcher(1, BUDGET);
    let s_terms = S_TERMS.zip(S_TERM_COUNTS.into_iter().cycle());
    let (mut folded_postings, mut folded_candidates) = (0, 0);
    for ((s_term, count), x_term) in s_terms.cycle().zip(X_TERMS) {
        record_column(searcher.reader(), s_term, x_term);
        let conjunction = PlainQuery::from_keywords([s_term, x_term]);
        let candidates = conjunction.find_candidates(&mut searcher);
        if count > S_TERM_COUNTS[2] {
            assert!(candidates.is_exact(), "{conjunction:?}");
        } else if !candidates.is_exact() {
            folded_postings += count;
            folded_candidates += candidates.ordinals().len();
        }
        let groups = vec![vec![x_term, x_term ^ 1]];
        let with_exclusion = PlainQuery { s_term, groups, excluded: vec![x_term ^ 2] };
        for query in [conjunction, with_exclusion] {
            let expected = corpus.find_matches(&query);
            assert_eq!(query.find_matches(&mut searcher), Ok(expected), "{query:?}");
        }
    }
    assert!(folded_candidates < folded_postings / 2, "{folded_candidates} of {folded_postings}");
}

#[test]
fn replies_to_scans_do_not_depend_on_the_size_of_their_batch() {
    let searcher = create_corpus().open_searcher(1, BUDGET);
    // Lists with a matrix, lists with dictionary entries and absent lists alternate.
    let s_terms = S_TERMS.flat_map(|s_term| [s_term, s_term - 100, s_term + 10_000]);
    let queries = s_terms
        .zip(X_TERMS)
        .map(|(s_term, x_term)| PlainQuery::from_keywords([s_term, x_term, x_term + 1]));
    let queries = Vec::from_iter(queries);
    let collect_replies = |batch_size| {
        Vec::from_iter(queries.chunks(batch_size).flat_map(|batch| {
            let write_scans = |request: &mut Vec<u8>| {
                batch.iter().for_each(|query| _ = query.begin_scan(searcher.reader(), request));
            };
            exchange_messages(searcher.segment(), write_scans).2
        }))
    };
    for batch_size in [2, 3, queries.len()] {
        assert_eq!(collect_replies(batch_size), collect_replies(1), "batches of {batch_size}");
    }
}

#[test]
fn column_orders_of_different_s_terms_are_independent() {
    let searcher = create_corpus().open_searcher(1, BUDGET);
    let record_order =
        |s_term| X_TERMS.map(|x_term| record_column(searcher.reader(), s_term, x_term)).collect();
    let orders: Vec<Vec<u8>> = S_TERMS.map(record_order).collect();
    // Between independent orders, the 256 differences have 162 distinct values, give or take 5.
    let are_related = |left: &[u8], right: &[u8]| {
        [u8::wrapping_sub, |left, right| left ^ right].iter().any(|subtract| {
            let differences = left.iter().zip(right).map(|(&left, &right)| subtract(left, right));
            HashSet::<u8>::from_iter(differences).len() < 125
        })
    };
    for (index, order) in orders.iter().enumerate() {
        assert!(!orders[..index].iter().any(|other| are_related(order, other)), "order {index}");
    }
    // Planted leak: one order, under a different offset for each s-term.
    let shifted = Vec::from_iter(orders[0].iter().map(|column| column.wrapping_add(77)));
    assert!(are_related(&orders[0], &shifted));
}
