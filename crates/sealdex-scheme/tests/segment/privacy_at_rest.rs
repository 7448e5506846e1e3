//! A stored segment reveals its padded sizes only. Each check is also run on a planted leak.

use std::collections::HashSet;

use sealdex_scheme::segment::{BuildOptions, LabelBound, SegmentSource, build_segment};
use sealdex_segment::Segment;
use sealdex_segment::format::blocks::{BLOCK_BYTES, PAYLOAD_BYTES};
use sealdex_segment::format::layout::{Header, Layout};
use sealdex_segment::format::table::{BUCKET_BYTES, encode_bucket};

use crate::corpus::{Corpus, Searcher, contains_plaintext, create_keys, format_keyword};

fn build_payload(corpus: &Corpus, segment_number: u64) -> (Header, Vec<u8>) {
    split_file(corpus.build_file(segment_number, 10))
}

/// Returns the header without its random ID, and the payload.
fn split_file(file: Vec<u8>) -> (Header, Vec<u8>) {
    let payload = file.chunks(BLOCK_BYTES).flat_map(|block| &block[..PAYLOAD_BYTES]).copied();
    (Header { segment_id: [0; 16], ..*Segment::open(&file).unwrap().header() }, payload.collect())
}

/// Corpora whose counts pad to 2,048 documents and 32,768 pairs.
fn create_corpora() -> [Corpus; 5] {
    [
        Corpus::from_fn(2048, |_| (0..16).collect()),
        Corpus::from_fn(2048, |number| (16 * number..16 * number + 16).collect()),
        Corpus::from_fn(2000, |number| {
            (0..16).map(|bit| (1 << bit) + number % (1 << bit)).collect()
        }),
        Corpus::from_fn(2010, |number| {
            (0..16).map(|index| (number + index * index) % 211).collect()
        }),
        Corpus::from_fn(1990, |number| (0..if number < 8 { 4000 } else { 0 }).collect()),
    ]
}

/// Returns the first way in which `payload` differs from random data in the layout of `header`.
fn find_structure(header: &Header, payload: &[u8]) -> Option<&'static str> {
    let Layout { summary, dictionary, heap, cross_tags, attachment, .. } = Layout::new(header);
    let mut buckets = payload[dictionary.buckets]
        .chunks(PAYLOAD_BYTES)
        .map(|bucket| bucket[..BUCKET_BYTES - 4].split_last_chunk::<8>().unwrap());
    if !is_uniform(&buckets.clone().map(|(_, &[.., count])| count.into()).collect::<Vec<_>>()) {
        return Some("uneven buckets");
    } else if !buckets.all(|(low_bytes, group_ends)| {
        let get_group = |index| group_ends.iter().position(|&end| index < end);
        (0..).map_while(get_group).zip(low_bytes).is_sorted()
    }) {
        return Some("insertion order");
    }
    let regions =
        [summary, dictionary.cells, heap, cross_tags, attachment].map(|range| &payload[range]);
    let mut words = HashSet::new();
    for region in regions {
        for window in region.chunks_exact(2048) {
            let mut counts = [0; 256];
            window.iter().for_each(|&byte| counts[usize::from(byte)] += 1);
            if !is_uniform(&counts) {
                return Some("biased bytes");
            }
        }
        if !region.windows(7).all(|word| words.insert(word)) {
            return Some("repeated bytes");
        }
    }
    None
}

/// A chi-squared test at 7 standard deviations.
fn is_uniform(counts: &[u32]) -> bool {
    let length = counts.len() as f64;
    let mean = f64::from(counts.iter().sum::<u32>()) / length;
    let statistic: f64 = counts.iter().map(|&count| (f64::from(count) - mean).powi(2) / mean).sum();
    (statistic - length).abs() < 7.0 * (2.0 * length).sqrt()
}

#[test]
fn equal_padded_sizes_give_indistinguishable_files() {
    for resident_count in [0, 10, BuildOptions::default().resident_keyword_count] {
        let files: Vec<_> = (1..)
            .zip(&create_corpora())
            .map(|(number, corpus)| split_file(corpus.build_file(number, resident_count)))
            .collect();
        for (header, payload) in &files {
            assert_eq!((header, payload.len()), (&files[0].0, files[0].1.len()));
            if resident_count > 0 {
                assert_eq!(find_structure(header, payload), None);
            }
        }
    }
}

#[test]
fn sizes_do_not_depend_on_the_length_of_the_lists() {
    for resident_count in [0, BuildOptions::default().resident_keyword_count] {
        let headers = [1, 2, 3, 4, 5, 8, 64, 1024].map(|length| {
            let corpus = Corpus::from_fn(1024, |number| {
                (0..64).map(|index| number / length * 64 + index).collect()
            });
            split_file(corpus.build_file(1, resident_count)).0
        });
        assert_eq!(headers, [headers[0]; 8]);
    }
}

/// Documents without content. Their labels with a colon are facets.
struct Labels(Vec<Vec<String>>);

impl SegmentSource for Labels {
    fn document_count(&self) -> u32 {
        self.0.len() as u32
    }

    fn get_keywords(&self, ordinal: u32) -> impl Iterator<Item = &[u8]> {
        self.0[ordinal as usize].iter().map(String::as_bytes)
    }

    fn visit_field_labels(&self, ordinal: u32, visit: &mut dyn FnMut(&str)) {
        self.0[ordinal as usize]
            .iter()
            .filter(|label| label.contains(':'))
            .for_each(|label| visit(label));
    }

    fn get_label_bound(&self, ordinal: u32) -> LabelBound {
        LabelBound::Keywords(
            1 + self.get_keywords(ordinal).map(|label| label.len() + 4).sum::<usize>(),
        )
    }
}

#[test]
fn labels_of_known_length_take_no_room_for_samples_whether_or_not_they_are_distinct_or_facets() {
    const PAIR_COUNT: usize = 4096 * 64;
    let keys = &create_keys();
    for label_bytes in [7, 20] {
        let cases = [1, 2, 64, 4096].into_iter().flat_map(|length| [(length, '-'), (length, ':')]);
        let headers = Vec::from_iter(cases.map(|(list_length, separator)| {
            let format_label = |ordinal: usize, index: usize| {
                format!("f{separator}{:01$x}", ordinal / list_length * 64 + index, label_bytes - 2)
            };
            let documents = (0..4096)
                .map(|ordinal| (0..64).map(|index| format_label(ordinal, index)).collect());
            let file = build_segment(
                keys,
                [1; 16],
                &Labels(documents.collect()),
                &BuildOptions::default(),
            );
            let mut searcher = Searcher::open(keys, file).unwrap();
            for ordinal in (0..4096).step_by(61) {
                let labels = [3, 60].map(|index| format_label(ordinal, index));
                let start = (ordinal / list_length * list_length) as u32;
                let matches = searcher.search_keywords(keys, &labels).unwrap();
                assert!(matches.iter_from(0).eq(start..start + list_length as u32), "{labels:?}");
            }
            *searcher.segment.header()
        }));
        assert_eq!(headers, [headers[0]; 8]);
        let attachment_bytes = headers[0].attachment_bytes as usize;
        assert!(
            attachment_bytes < (label_bytes + 8) * PAIR_COUNT,
            "attachment_bytes = {attachment_bytes}"
        );
    }
}

#[test]
fn sizes_do_not_reveal_the_exact_document_count() {
    // Only in the larger segments does the document count enter the size of the resident index.
    for counts in [[(17, 512), (32, 272)], [(257, 128), (512, 65)]] {
        let [few, many] = counts.map(|(document_count, keyword_count)| {
            build_payload(&Corpus::from_fn(document_count, |_| (0..keyword_count).collect()), 1).0
        });
        assert_eq!(few, many);
    }
}

#[test]
fn keywords_of_one_document_never_change_the_sizes() {
    for seed in 0..30 {
        let [common, unique] = [0..30, 90_000..90_030].map(|injected| {
            let mut corpus = Corpus::generate(seed, 3000 + 100 * seed as u32, 6000, 40);
            corpus.0.extend(Corpus::from_fn(1, |_| injected.clone().collect()).0);
            build_payload(&corpus, 1).0
        });
        assert_eq!(common, unique, "seed = {seed}");
    }
}

#[test]
fn planted_structure_is_detected() {
    let (header, payload) = build_payload(&create_corpora()[2], 1);
    let Layout { dictionary, heap, cross_tags, .. } = Layout::new(&header);
    let plant_leak = |offset: usize, bytes: &[u8]| {
        let mut leaky = payload.clone();
        leaky[offset..][..bytes.len()].copy_from_slice(bytes);
        find_structure(&header, &leaky)
    };
    // Heap without filler, two lists under one mask, dictionary without filler, unsorted bucket.
    assert_eq!(plant_leak(heap.start + 5000, &[0; 100]), Some("biased bytes"));
    assert_eq!(plant_leak(heap.start + 5000, &payload[heap.start..][..7]), Some("repeated bytes"));
    assert_eq!(
        plant_leak(dictionary.buckets.start, &[0; 20 * PAYLOAD_BYTES]),
        Some("uneven buckets")
    );
    let unsorted = encode_bucket(0, (0..36).rev());
    assert_eq!(plant_leak(dictionary.buckets.start, &unsorted), Some("insertion order"));
    // An empty cross-tag bucket without its mask.
    assert_eq!(plant_leak(cross_tags.start, &[0; 15]), Some("repeated bytes"));
}

#[test]
fn file_holds_no_keyword_or_digest() {
    let corpus = Corpus::generate(1, 300, 100, 20);
    let (_, payload) = build_payload(&corpus, 1);
    assert!(!contains_plaintext(&corpus, &payload));

    let keyword = format_keyword(2).into_bytes();
    let digest = create_keys().digest_keyword(&keyword);
    for leak in [&keyword[..], &digest.0] {
        assert!(contains_plaintext(&corpus, &[&payload, leak].concat()));
    }
}
