//! A server that holds the tiers of a request in memory reads nothing from its disk.

use sealdex_segment::format::layout::Layout;
use sealdex_segment::{MemoryTier, Segment};

use crate::corpus::{Corpus, PlainQuery, begin_probe, exchange_messages};

#[test]
fn request_needs_its_tier_and_no_later_one() {
    let searcher = Corpus::generate(1, 3000, 200, 30).open_searcher(1, 3);
    let (segment, layout) = (&searcher.segment, Layout::new(searcher.segment.header()));
    let probe = exchange_messages(segment, |request| begin_probe(&searcher, 0..500, 9, request)).1;
    let scan = PlainQuery::from_keywords([20, 9]).exchange_scan(&searcher).1;
    let read = searcher.reader.create_resident_request(0);
    let requests = [probe.clone(), [&scan[..], &probe].concat(), [read, scan].concat()];

    let mut file = vec![0; segment.as_bytes().len()];
    for tier in MemoryTier::ALL {
        for range in tier.list_file_ranges(&layout) {
            file[range.clone()].copy_from_slice(&segment.as_bytes()[range]);
        }
        // A read of a later tier fails its checksum.
        let partial = Segment::open(&file).unwrap();
        for (request, expected_tier) in requests.iter().zip(MemoryTier::ALL) {
            assert_eq!(MemoryTier::from_requests(request), expected_tier);
            let is_answered = partial.evaluate(request, &mut Vec::new()).is_ok();
            assert_eq!(is_answered, expected_tier <= tier, "{expected_tier:?} with {tier:?}");
        }
    }
    assert!(file == segment.as_bytes());
}
