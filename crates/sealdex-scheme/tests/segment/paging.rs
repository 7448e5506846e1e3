//! A page prefetcher learns of every page that a search reads.

use std::cell::RefCell;
use std::ops::Range;

use sealdex_segment::Segment;

use crate::corpus::{Corpus, PlainQuery, exchange_messages};

#[test]
fn prefetched_pages_suffice_for_a_search() {
    let searcher = Corpus::generate(1, 10_000, 2000, 20).open_searcher(1, 2);
    let (reader, segment) = (searcher.reader(), searcher.segment());
    let check_pages = |request: &[u8], expected_reply: &[u8]| {
        let file = segment.as_bytes();
        let sparse_file = RefCell::new([&file[..64], &vec![0; file.len() - 64]].concat());
        let copy_pages = |range: Range<usize>| {
            sparse_file.borrow_mut()[range.clone()].copy_from_slice(&file[range]);
        };
        segment.evaluate_paged(request, &mut Vec::new(), Some(&copy_pages)).unwrap();
        let sparse = Segment::open(sparse_file.into_inner()).unwrap();
        assert!(sparse.verify().is_err(), "the whole file was prefetched");
        assert_eq!(exchange_messages(&sparse, |copy| copy.extend(request)).2, expected_reply);
    };
    for keywords in [&[0, 1][..], &[3], &[300, 0, 40], &[1000, 2], &[50, 60]] {
        let query = PlainQuery::from_keywords(keywords.iter().copied()).to_query();
        let (scan, request, reply) =
            exchange_messages(segment, |request| reader.begin_scan(&query, request));
        check_pages(&request, &reply);
        let candidates = reader.read_candidates(scan, &mut &*reply).unwrap();
        let (_, request, reply) = exchange_messages(segment, |request| {
            reader.begin_probe(candidates, 0..u32::MAX, request)
        });
        check_pages(&request, &reply);
    }
}
