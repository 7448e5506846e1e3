//! A damaged file or message causes an error, never a panic or a wrong answer.

use std::cell::Cell;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sealdex_scheme::keys::{Keys, MasterKey};
use sealdex_scheme::search::{InProcessError, InProcessSearcher};
use sealdex_scheme::segment::{SchemeError, SegmentReader};
use sealdex_segment::format::blocks::{BLOCK_BYTES, insert_checksums};
use sealdex_segment::{IndexError, Segment};

use crate::corpus::{Corpus, PlainQuery, begin_probe, create_keys, exchange_messages};

/// A file whose content can change after it was opened, as a mapped file's can.
struct ChangingFile<'a>(&'a Cell<&'a [u8]>);

impl AsRef<[u8]> for ChangingFile<'_> {
    fn as_ref(&self) -> &[u8] {
        self.0.get()
    }
}

fn flip_bit(bytes: &[u8], index: usize) -> Vec<u8> {
    let mut damaged = bytes.to_vec();
    damaged[index] ^= 1 << (index % 8);
    damaged
}

#[test]
fn verification_detects_every_flipped_byte_and_misplaced_block() {
    let file = Corpus::generate(1, 20, 10, 5).build_file(1, 10);
    let verify_file = |bytes: &[u8]| Segment::open(bytes)?.verify();
    assert_eq!(verify_file(&file), Ok(()));
    let mut swapped = file.clone();
    swapped.as_chunks_mut::<BLOCK_BYTES>().0.swap(5, 6);
    let truncated =
        [0, 10, file.len() - BLOCK_BYTES, file.len() - 1].map(|end| file[..end].to_vec());
    let flipped = (0..file.len()).map(|index| flip_bit(&file, index));
    for damaged in flipped.chain(truncated).chain([swapped, vec![0; file.len()]]) {
        assert!(matches!(verify_file(&damaged), Err(IndexError::Corrupt { .. })));
    }
}

#[test]
fn unknown_format_version_is_not_reported_as_corruption() {
    let mut file = Corpus::generate(1, 20, 10, 5).build_file(1, 10);
    file[8] = 99;
    insert_checksums(&mut file[..BLOCK_BYTES], 0);
    assert_eq!(Segment::open(file).err(), Some(IndexError::UnsupportedVersion(99)));
}

#[test]
fn damage_after_open_gives_the_right_answer_or_a_corruption_error() {
    let corpus = Corpus::generate(2, 100, 30, 12);
    let file = corpus.build_file(1, 1);
    let rng = &mut StdRng::seed_from_u64(1);
    let cases: Vec<_> = std::iter::repeat_with(|| PlainQuery::generate(rng, 30))
        .map(|query| (corpus.find_matches(&query), query))
        .take(20)
        .collect();
    let damaged_files: Vec<_> =
        (0..file.len()).step_by(29).map(|index| flip_bit(&file, index)).collect();
    let content = Cell::new(file.as_slice());
    let mut searcher = InProcessSearcher::open(&create_keys(), ChangingFile(&content)).unwrap();
    let mut error_count = 0;
    for damaged in &damaged_files {
        content.set(damaged);
        for (expected, query) in &cases {
            match query.find_matches(&mut searcher) {
                Err(InProcessError::Index(IndexError::Corrupt { .. })) => error_count += 1,
                result => assert_eq!(result.as_ref(), Ok(expected)),
            }
        }
    }
    assert!(error_count > 100, "only {error_count} searches read damaged blocks");
}

#[test]
fn modified_summaries_are_rejected() {
    let corpus = Corpus::from_fn(3, |_| vec![0]);
    let searcher = corpus.open_searcher(1, 10);
    let (segment, keys) = (&searcher.segment, create_keys());
    let is_forgery = |error| matches!(error, Some(SchemeError::Authentication(_)));

    let ((), _, reply) = exchange_messages(segment, |request| {
        request.extend(SegmentReader::create_summary_request())
    });
    let segment_id = segment.header().segment_id;
    let other_keys = Keys::new(&MasterKey::from_bytes([0; 32]), [6; 16]);
    assert!(is_forgery(SegmentReader::open(&other_keys, segment_id, &reply).err()));
    assert!(is_forgery(SegmentReader::open(&keys, [9; 16], &reply).err()));
    for index in 0..reply.len() {
        assert!(SegmentReader::open(&keys, segment_id, &flip_bit(&reply, index)).is_err());
    }
}

fn mutate_message(rng: &mut StdRng, message: &[u8]) -> Vec<u8> {
    let mut mutated = [message, &[0]].concat();
    for _ in 0..rng.random_range(1..4) {
        // The counts and flags are near the start.
        let end = if rng.random() { mutated.len().min(24) } else { mutated.len() };
        mutated[rng.random_range(0..end)] = rng.random();
    }
    mutated.truncate(if rng.random() { message.len() } else { rng.random_range(0..mutated.len()) });
    mutated
}

#[test]
fn malformed_requests_neither_panic_nor_blame_the_file() {
    let searcher = Corpus::generate(3, 500, 100, 20).open_searcher(1, 2);
    let rng = &mut StdRng::seed_from_u64(1);
    let mut rejected_count = 0;
    for _ in 0..3000 {
        let (_, scan_request, _) = PlainQuery::generate(rng, 100).exchange_scan(&searcher);
        let segment = &searcher.segment;
        let (_, probe_request, _) = exchange_messages(segment, |request| {
            begin_probe(&searcher, 1..=3, rng.random_range(0..100), request)
        });
        for request in [scan_request, probe_request, searcher.reader.create_resident_request(0)] {
            let mut reply = vec![7];
            if let Err(error) = segment.evaluate(&mutate_message(rng, &request), &mut reply) {
                assert!(matches!(error, IndexError::MalformedRequest(_)), "{error}");
                assert_eq!(reply, [7]);
                rejected_count += 1;
            }
        }
    }
    assert!(rejected_count > 1000, "only {rejected_count} requests were rejected");
}
