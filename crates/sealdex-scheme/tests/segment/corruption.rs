//! A damaged file or message causes an error, never a panic or a wrong answer.

use std::cell::Cell;

use fixedbitset::FixedBitSet;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sealdex_scheme::keys::{DocumentHash, Keys, MasterKey};
use sealdex_scheme::segment::{
    InProcessError, InProcessSearcher, PaddedId, SchemeError, SegmentReader, SegmentSource,
};
use sealdex_segment::format::blocks::{BLOCK_BYTES, insert_checksums};
use sealdex_segment::format::wire::TAG_SUM_BYTES;
use sealdex_segment::{IndexError, Segment};

use crate::corpus::{Corpus, PlainQuery, create_keys, exchange_messages, search_ids};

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
        assert!(matches!(verify_file(&damaged), Err(IndexError::Corrupt(_))));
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
        .map(|query| (corpus.get_sorted_ids(&corpus.find_matches(&query)), query))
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
            match search_ids(&mut searcher, query) {
                Err(InProcessError::Index(IndexError::Corrupt(_))) => error_count += 1,
                result => assert_eq!(result.as_ref(), Ok(expected)),
            }
        }
    }
    assert!(error_count > 100, "only {error_count} searches read damaged blocks");
}

#[test]
fn modified_summaries_ids_and_lookups_are_rejected() {
    let corpus = Corpus::from_fn(3, |_| vec![0]);
    let mut searcher = corpus.open_searcher(1, 10);
    let query = PlainQuery::from_keywords([0]).to_query();
    let candidates = searcher.find_candidates(&query, &FixedBitSet::new()).unwrap();
    let (reader, segment, keys) = (searcher.reader(), searcher.segment(), create_keys());
    let is_forgery = |error| matches!(error, Some(SchemeError::Authentication(_)));

    let ((), _, reply) = exchange_messages(segment, SegmentReader::write_summary_request);
    let segment_id = segment.header().segment_id;
    let other_keys = Keys::new(&MasterKey::from_bytes([0; 32]), [6; 16]);
    assert!(is_forgery(SegmentReader::open(&other_keys, segment_id, &reply).err()));
    assert!(is_forgery(SegmentReader::open(&keys, [9; 16], &reply).err()));
    for index in 0..reply.len() {
        assert!(SegmentReader::open(&keys, segment_id, &flip_bit(&reply, index)).is_err());
    }

    let begin_probe = |request: &mut _| reader.begin_probe(candidates.clone(), 0..3, request);
    let (_, _, reply) = exchange_messages(segment, begin_probe);
    let mut reordered = reply.clone();
    let text_bytes = (reply.len() - TAG_SUM_BYTES) / 3;
    reordered[..3 * text_bytes].rotate_left(text_bytes);
    for forged in (0..reply.len()).map(|index| flip_bit(&reply, index)).chain([reordered]) {
        let on_id = |_, _: PaddedId| panic!("an ID of a forged batch was returned");
        assert!(is_forgery(
            reader.read_matches(begin_probe(&mut Vec::new()), &mut &*forged, on_id).err()
        ));
    }

    let hashes = [corpus.get_hash(1), DocumentHash(1)];
    let (_, _, reply) = exchange_messages(segment, |request| reader.begin_lookup(&hashes, request));
    for index in 0..reply.len() {
        let lookup = reader.begin_lookup(&hashes, &mut Vec::new());
        assert!(is_forgery(reader.read_lookup(lookup, &mut &*flip_bit(&reply, index)).err()));
    }
}

#[test]
fn equal_changes_to_a_repeated_cell_do_not_cancel_in_the_tag_sum() {
    let corpus = Corpus::from_fn(3, |_| vec![0]);
    let searcher = corpus.open_searcher(1, 10);
    let (reader, hashes) = (searcher.reader(), [corpus.get_hash(1); 2]);
    let (lookup, _, reply) =
        exchange_messages(searcher.segment(), |request| reader.begin_lookup(&hashes, request));
    let repeat_offset = (reply.len() - TAG_SUM_BYTES) / 2;
    assert_eq!(reply[..repeat_offset], reply[repeat_offset..][..repeat_offset]);
    let forged = flip_bit(&flip_bit(&reply, 0), repeat_offset);
    assert!(matches!(
        reader.read_lookup(lookup, &mut &*forged),
        Err(SchemeError::Authentication(_))
    ));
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
fn malformed_messages_neither_panic_nor_blame_the_file() {
    let mut searcher = Corpus::generate(3, 500, 100, 20).open_searcher(1, 2);
    let (rng, hidden) = (&mut StdRng::seed_from_u64(1), &FixedBitSet::new());
    let mut rejected_count = 0;
    for _ in 0..3000 {
        let query = PlainQuery::generate(rng, 100).to_query();
        let candidates = searcher.find_candidates(&query, hidden).unwrap();
        let (reader, segment) = (searcher.reader(), searcher.segment());
        let (scan, scan_request, reply) =
            exchange_messages(segment, |request| reader.begin_scan(&query, request));
        if let Ok(forged) = reader.read_candidates(scan, &mut &*mutate_message(rng, &reply)) {
            assert!(forged.ordinals().iter().all(|&ordinal| ordinal < 500));
        }
        let (probe, probe_request, reply) =
            exchange_messages(segment, |request| reader.begin_probe(candidates, 0..400, request));
        let on_id = |_, id: PaddedId| assert!(id.starts_with(b"document-"));
        _ = reader.read_matches(probe, &mut &*mutate_message(rng, &reply), on_id);

        for request in [scan_request, probe_request] {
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
