//! Text lists give the answers of the documents' token streams, and no false block passes.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_scheme::segment::{
    BlockRequest, BuildOptions, SegmentSource, SourceText, SpillOptions, TextQuery, TextSearch,
    build_segment,
};
use sealdex_segment::IndexError::Corrupt;
use sealdex_segment::Segment;
use sealdex_segment::format::layout::Layout;
use sealdex_segment::format::text_blocks::{FILE_BLOCK_BYTES, TEXT_BLOCK_BYTES};
use sealdex_segment::format::wire::{opcode, take_varint};
use sealdex_text::Analyzer;
use sealdex_text::query::{Condition, DocumentText, Query, parse_query};
use sealdex_text::term::{Field, can_match_prefix};

use crate::corpus::{Searcher, create_keys, draw_keyword};

/// From the commonest. Many are several tokens that also read as one word.
const WORDS: [&str; 27] = [
    "the",
    "of",
    "court",
    "the-\nof",
    "court's",
    "of\u{ad}court",
    "of-court",
    "in\u{200b}dem-\nnity",
    "courts",
    "U.S.C.",
    "U. S. C.",
    "usc",
    "u",
    "$1,500",
    "500",
    "合同",
    "合",
    "同意",
    "indemnify",
    "indemnity",
    "indemnification",
    "non-compete",
    "s",
    "5%",
    "café",
    "R. A. V.",
    "o'neil's",
];

struct Texts(Vec<Option<Analyzer>>);

impl SegmentSource for Texts {
    fn document_count(&self) -> u32 {
        self.0.len() as u32
    }

    fn get_keywords(&self, ordinal: u32) -> impl Iterator<Item = &[u8]> {
        let words = self.0[ordinal as usize].iter().flat_map(Analyzer::iter_words);
        // These documents have a label that is also a word, whether or not they have that word.
        let is_labeled = ordinal.is_multiple_of(5)
            && self.0[ordinal as usize].as_ref().is_some_and(|text| text.contains_word("court"));
        words.chain(["indemnlabel"]).chain(is_labeled.then_some("indemn300")).map(str::as_bytes)
    }

    fn get_text(&self, ordinal: u32) -> Option<SourceText<'_>> {
        let analyzer = self.0[ordinal as usize].as_ref()?;
        let word_count = analyzer.iter_words().len() as u32;
        Some(SourceText { word_count, stream: analyzer.get_stream(), ..SourceText::default() })
    }
}

impl Texts {
    fn new(texts: impl IntoIterator<Item = String>) -> Self {
        let analyze_text = |text: String| {
            let mut analyzer = Analyzer::default();
            analyzer.add_text(Field::Text, &text);
            Some(analyzer)
        };
        Self(texts.into_iter().map(analyze_text).collect())
    }

    fn generate(rng: &mut StdRng, document_count: usize) -> Self {
        let documents = (0..document_count).map(|_| {
            let mut analyzer =
                Analyzer::with_limits([30, usize::MAX][rng.random_range(0..2)], usize::MAX);
            for _ in 0..rng.random_range(0..4) {
                let word_count = rng.random_range(0..400);
                analyzer.add_text(Field::Text, &generate_words(rng, word_count, 0.0));
            }
            analyzer.add_file_fields(&generate_words(rng, 3, 0.0), &[], &[]);
            analyzer.add_unordered_word(&format!("indemnify{}", rng.random_range(0..100)));
            rng.random_ratio(9, 10).then_some(analyzer)
        });
        Self(documents.collect())
    }

    fn open_searcher(&self, segment_number: u8, min_common_phrase_count: u32) -> Searcher {
        let options = BuildOptions { min_common_phrase_count, ..BuildOptions::default() };
        let file = build_segment(&create_keys(), [segment_number; 16], self, &options);
        Searcher::open(&create_keys(), file).unwrap()
    }

    fn matches_leaf(&self, ordinal: u32, leaf: &Query) -> bool {
        let Some(analyzer) = &self.0[ordinal as usize] else { return false };
        let words = &Vec::from_iter(analyzer.iter_words().map(str::as_bytes));
        let stream = analyzer.get_stream();
        match leaf {
            Query::Check(check) => {
                let document = DocumentText { words, stream, dates: &[], file_dates: &[] };
                check.evaluate_document(document).unwrap()
            }
            Query::Prefix(prefix) => words
                .iter()
                .any(|word| word.starts_with(prefix.as_bytes()) && can_match_prefix(word)),
            _ => unreachable!("text lists decide only checks and prefixes"),
        }
    }
}

fn generate_words(rng: &mut StdRng, count: usize, prefix_probability: f64) -> String {
    let words = (0..count).map(|_| {
        let number = draw_keyword(rng, 400) as usize;
        let word = WORDS.get(number).map_or_else(|| format!("indemn{number}"), |&word| word.into());
        match word.bytes().all(|byte| byte.is_ascii_alphanumeric())
            && rng.random_bool(prefix_probability)
        {
            true => format!("{}*", &word[..rng.random_range(1..=word.len())]),
            false => word,
        }
    });
    Vec::from_iter(words).join(" ")
}

fn generate_query(rng: &mut StdRng, depth: u32) -> String {
    if depth == 0 || rng.random() {
        let word_count = *[1, 1, 1, 2, 2, 2, 3, 3, 4, 5].choose(rng).unwrap();
        return format!("\"{}\"", generate_words(rng, word_count, 0.2));
    }
    let operator = ["w/1", "w/7", "pre/3", "w/1000", "OR"].choose(rng).unwrap();
    format!("({} {operator} {})", generate_query(rng, depth - 1), generate_query(rng, depth - 1))
}

/// Returns the proximity of two common words, of which some also occur as several tokens.
fn generate_word_proximity(rng: &mut StdRng) -> String {
    let words = ["the", "of", "court", "courts", "usc", "u", "s", "c", "500", "合", "indemn30"];
    let [left, right] = [(); 2].map(|()| words.choose(rng).unwrap());
    let operator = ["w", "pre"].choose(rng).unwrap();
    format!("{left} {operator}/{} {right}", [1, 2, 3, 9, 63, 64, 65].choose(rng).unwrap())
}

/// Returns the prefixes and checks of `query`, its last check last.
fn list_text_leaves(query: &str) -> Vec<(Query, TextQuery)> {
    let mut leaves = Vec::new();
    parse_query(query).unwrap().visit_leaves(&mut |leaf| match leaf {
        Query::Prefix(prefix) => leaves.push((leaf.clone(), TextQuery::from_prefix(prefix))),
        Query::Check(check) if let Condition::Pattern(pattern) = &check.0 => {
            leaves.push((leaf.clone(), TextQuery::from_pattern(pattern)));
        }
        _ => {}
    });
    leaves
}

fn evaluate_request(searcher: &Searcher, request: &BlockRequest) -> Vec<u8> {
    let [mut message, mut reply] = [Vec::new(), Vec::new()];
    request.write_request(&mut message);
    searcher.segment.evaluate(&message, &mut reply).unwrap();
    reply
}

/// Searches `ordinals`, and returns the request of each round.
fn run_rounds(
    searcher: &Searcher,
    search: &mut TextSearch,
    queries: &[TextQuery],
    ordinals: Range<u32>,
    max_round_bytes: usize,
) -> Vec<BlockRequest> {
    let mut requests = Vec::new();
    while !search.search_documents(&searcher.text, queries, ordinals.clone()) {
        let request = search.take_request(max_round_bytes).unwrap();
        let reply = evaluate_request(searcher, &request);
        search.add_blocks(searcher.text.read_blocks(&request, &mut &reply[..]).unwrap());
        requests.push(request);
    }
    requests
}

/// Returns the number of matches of `query`, and the request of each round.
fn count_matches(searcher: &Searcher, query: &str) -> (usize, Vec<BlockRequest>) {
    let document_count = searcher.index.document_count();
    let queries = [list_text_leaves(query).pop().unwrap().1];
    let search = &mut TextSearch::new(1, document_count);
    let requests = run_rounds(searcher, search, &queries, 0..document_count, usize::MAX);
    (search.get_matches(0).count_ordinals(), requests)
}

fn count_bytes(requests: &[BlockRequest]) -> usize {
    requests.iter().map(BlockRequest::count_reply_bytes).sum()
}

/// Returns the number of conditions that hold for some but not all candidates.
fn check_random_queries(rng: &mut StdRng, texts: &Texts, searcher: &Searcher) -> usize {
    let (document_count, mut selective_count) = (texts.document_count(), 0);
    let fixed =
        ["name:\"the court\"", "name:cour*", "indemnify1*", "\"court's court's court's court's\""];
    let mut sources = Vec::from_iter(fixed.map(String::from));
    sources.extend((0..300).map(|_| generate_query(rng, 2)));
    sources.extend((0..150).map(|_| generate_word_proximity(rng)));
    for query in sources {
        let (leaves, queries): (Vec<_>, Vec<_>) = list_text_leaves(&query).into_iter().unzip();
        let search = &mut TextSearch::new(queries.len(), document_count);
        let start = [0, rng.random_range(0..document_count)][rng.random_range(0..2)];
        let spacing = *[1, 1, 9, 200].choose(rng).unwrap();
        let candidates = Vec::from_iter((start..document_count).step_by(spacing));
        search.set_candidates(OrdinalSet::from_ordinals(&candidates, document_count));
        for end in [rng.random_range(start..=document_count), document_count] {
            run_rounds(
                searcher,
                search,
                &queries,
                start..end,
                *[4096, usize::MAX].choose(rng).unwrap(),
            );
        }
        for (index, leaf) in leaves.iter().enumerate() {
            let outcomes = candidates.iter().map(|&ordinal| {
                let expected = texts.matches_leaf(ordinal, leaf);
                assert_eq!(
                    search.get_matches(index).contains(ordinal),
                    expected,
                    "{query}: {leaf:?}"
                );
                expected
            });
            selective_count += usize::from(BTreeSet::from_iter(outcomes).len() == 2);
        }
    }
    selective_count
}

#[test]
fn random_queries_equal_the_check_of_each_document() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut selective_count = 0;
    for (document_count, min_common_phrase_count) in [(1, 1), (30, 2), (600, 40), (600, u32::MAX)] {
        let texts = Texts::generate(rng, document_count as usize);
        let searcher = &texts.open_searcher(1, min_common_phrase_count);
        selective_count += check_random_queries(rng, &texts, searcher);
    }
    assert!(selective_count > 500, "selective_count = {selective_count}");
}

/// The texts without their labels.
struct Unlabeled<'a>(&'a Texts);

impl SegmentSource for Unlabeled<'_> {
    fn document_count(&self) -> u32 {
        self.0.document_count()
    }

    fn get_keywords(&self, ordinal: u32) -> impl Iterator<Item = &[u8]> {
        let word_count = self.get_text(ordinal).map_or(0, |text| text.word_count);
        self.0.get_keywords(ordinal).take(word_count as usize)
    }

    fn get_text(&self, ordinal: u32) -> Option<SourceText<'_>> {
        self.0.get_text(ordinal)
    }
}

/// A list has one padding factor in all segments, so the ratio of two encodings would have no padding.
#[test]
fn reads_depend_neither_on_the_resident_set_nor_on_a_label_that_spells_a_word() {
    const DOCUMENT_COUNT: u32 = 12_000;
    fn open_searcher(source: &impl SegmentSource, resident_keyword_count: usize) -> Searcher {
        let options = BuildOptions { resident_keyword_count, ..BuildOptions::default() };
        Searcher::open(&create_keys(), build_segment(&create_keys(), [1; 16], source, &options))
            .unwrap()
    }
    let rng = &mut StdRng::seed_from_u64(2);
    let mut texts = Texts::new((0..DOCUMENT_COUNT).map(|_| {
        let word_count = 1 << rng.random_range(0..7);
        generate_words(rng, word_count, 0.0)
    }));
    texts.0.iter_mut().step_by(13).for_each(|text| *text = None);
    let searchers = [
        open_searcher(&texts, 250),
        open_searcher(&texts, 0),
        open_searcher(&Unlabeled(&texts), 400),
    ];
    let digest = create_keys().digest_keyword(b"indemn300");
    assert!(searchers[0].index.is_resident(digest) && searchers[2].index.is_resident(digest));
    for number in (27..400).step_by(12).chain([300]) {
        let word = format!("indemn{number}");
        for query in [
            format!("{word} w/3 indemn{}", number + 1),
            format!("\"the {word}\" pre/9 of"),
            format!("\"{word} the\""),
            format!("{}*", &word[..word.len() - 1]),
        ] {
            let (leaf, text_query) = list_text_leaves(&query).pop().unwrap();
            let queries = &[text_query];
            let ordinals = rng.random_range(0..DOCUMENT_COUNT / 2)..DOCUMENT_COUNT;
            let expected = ordinals.clone().filter(|&ordinal| texts.matches_leaf(ordinal, &leaf));
            let expected = Vec::from_iter(expected);
            let [first, others @ ..] = searchers.each_ref().map(|searcher| {
                let search = &mut TextSearch::new(1, DOCUMENT_COUNT);
                let [lookups, reads] = [0..0, ordinals.clone()].map(|ordinals| {
                    list_blocks(&run_rounds(searcher, search, queries, ordinals, usize::MAX))
                });
                assert_eq!(Vec::from_iter(search.get_matches(0).iter_from(0)), expected, "{query}");
                (search.estimate_bytes(), lookups, reads)
            });
            for (byte_count, lookups, reads) in others {
                assert_eq!(byte_count, first.0, "{query}");
                // The dictionary has a random size, and a block that a lookup has read is not read again.
                assert!((&reads ^ &first.2).is_subset(&(&lookups | &first.1)), "{query}");
            }
        }
    }
}

/// The builder sorts the tokens of rare words, and divides the entries into groups and stripes.
#[test]
fn segment_with_millions_of_tokens_and_many_rare_words_has_every_list() {
    const DOCUMENT_COUNT: u32 = 2200;
    let rng = &mut StdRng::seed_from_u64(3);
    let documents =
        Vec::from_iter((0..DOCUMENT_COUNT).map(|_| {
            Vec::from_iter((0..1000).map(|_| format!("w{}", draw_keyword(rng, 300_000))))
        }));
    let searcher = Texts::new(documents.iter().map(|words| words.join(" "))).open_searcher(1, 500);
    assert!(BTreeSet::from_iter(documents.iter().flatten()).len() > 100_000);
    for (ordinal, words) in (0..).zip(&documents).step_by(20) {
        for window in words.chunks(4).take(50) {
            let [first, second, third, _] = window else { unreachable!() };
            for query in [
                format!("\"{}\"", window.join(" ")),
                format!("\"{first} {second}\""),
                format!("{third} w/2 {first}"),
            ] {
                let queries = [list_text_leaves(&query).pop().unwrap().1];
                let search = &mut TextSearch::new(1, DOCUMENT_COUNT);
                run_rounds(&searcher, search, &queries, ordinal..ordinal + 1, usize::MAX);
                assert!(search.get_matches(0).contains(ordinal), "{query}");
            }
        }
    }
}

/// Returns the texts of `fixtures/format-8.segment`, which depend on no random number generator.
fn create_fixture_texts() -> Texts {
    Texts::new((0..120_u64).map(|ordinal| {
        let words = (0..ordinal * 4).map(|index| {
            let hash = blake3::hash(&(ordinal << 32 | index).to_le_bytes());
            let [first, second, third, ..] = hash.as_bytes().map(usize::from);
            match first {
                0..110 => "the ".to_owned(),
                110..250 => format!("{} ", WORDS[(second * second * WORDS.len()) >> 16]),
                _ => format!("indemn{third} "),
            }
        });
        words.collect()
    }))
}

/// The release `d5e956bc` has built the fixture, with a `min_common_phrase_count` of 400.
#[test]
fn segment_of_format_8_gives_the_answers_of_the_token_streams() {
    let file = include_bytes!("fixtures/format-8.segment").to_vec();
    let searcher = &Searcher::open(&create_keys(), file).unwrap();
    assert_eq!(searcher.reader.get_format(), 8);
    let rng = &mut StdRng::seed_from_u64(1);
    let selective_count = check_random_queries(rng, &create_fixture_texts(), searcher);
    assert!(selective_count > 100, "selective_count = {selective_count}");
}

/// A second size of a list would narrow its padding, for each query that is repeated after an upgrade.
#[test]
fn lists_have_their_padded_sizes_of_format_8() {
    let file = include_bytes!("fixtures/format-8.segment").to_vec();
    let released = Searcher::open(&create_keys(), file).unwrap();
    // Half of the padding of a word's copy depends on the segment's ID.
    let segment_id = released.segment.header().segment_id;
    let options = BuildOptions { min_common_phrase_count: 400, ..BuildOptions::default() };
    let file = build_segment(&create_keys(), segment_id, &create_fixture_texts(), &options);
    let searchers = [released, Searcher::open(&create_keys(), file).unwrap()];
    let rng = &mut StdRng::seed_from_u64(6);
    let mut sizes = BTreeSet::new();
    let mut sources = Vec::from_iter((0..300).map(|_| generate_query(rng, 1)));
    sources.extend((0..100).map(|_| generate_word_proximity(rng)));
    sources.extend(["t*", "cou*", "indemn*", "indemn1*", "indemnif*"].map(String::from));
    for query in sources {
        for (_, text_query) in list_text_leaves(&query) {
            let queries = &[text_query];
            let [expected, actual] = searchers.each_ref().map(|searcher| {
                let search = &mut TextSearch::new(1, searcher.index.document_count());
                run_rounds(searcher, search, queries, 0..0, usize::MAX);
                search.estimate_bytes()
            });
            assert_eq!(actual, expected, "{query}");
            sizes.insert(actual);
        }
    }
    assert!(sizes.len() > 100 && sizes.last() > Some(&4096), "sizes = {sizes:?}");
}

/// Has 2,000 documents with 200 times `of the court`. Every 500th ends with `of the rare`.
fn open_repetitive_searcher(segment_number: u8) -> Searcher {
    let get_ending = |number| if number % 500 == 0 { "of the rare" } else { "" };
    let texts = (0..2000).map(|number| "of the court ".repeat(200) + get_ending(number));
    Texts::new(texts).open_searcher(segment_number, 1000)
}

#[test]
fn long_lists_are_read_only_where_a_short_one_selects() {
    const LOOKUP_BYTES: usize = 2 * TEXT_BLOCK_BYTES;
    let searcher = &open_repetitive_searcher(1);
    assert!(count_bytes(&count_matches(searcher, "of w/65 the").1) > 100_000);
    for (query, expected_count, max_round_count, max_bytes) in [
        ("\"of the\"", 2000, 2, 3000),
        ("\"of the court of\"", 2000, 2, 3000),
        ("\"of the rare\"", 4, 1, LOOKUP_BYTES),
        ("\"rare of the\"", 0, 1, LOOKUP_BYTES),
        ("of w/64 the", 2000, 2, 10_000),
        ("the pre/1 of", 0, 2, 10_000),
        ("cou*", 2000, 2, 3000),
        ("rare w/2 of", 4, 3, 20_000),
        ("absent w/2 of", 0, 1, 3 * LOOKUP_BYTES),
    ] {
        let (count, requests) = count_matches(searcher, query);
        assert_eq!(count, expected_count, "{query}");
        assert!(requests.len() <= max_round_count, "{query}: {} rounds", requests.len());
        assert!(count_bytes(&requests) <= max_bytes, "{query}: {} bytes", count_bytes(&requests));
    }
}

#[test]
fn false_blocks_of_the_dictionary_the_offsets_and_the_postings_are_rejected() {
    let [searcher, other] = &[1, 2].map(open_repetitive_searcher);
    let requests = count_matches(searcher, "rare w/2 of").1;
    assert_eq!(requests.len(), 3);
    for (index, request) in requests.iter().enumerate() {
        let reply = evaluate_request(searcher, request);
        let flipped = (0..reply.len()).map(|offset| {
            let mut bytes = reply.clone();
            bytes[offset] ^= 1 << (offset % 8);
            bytes
        });
        let misplaced = evaluate_request(searcher, &requests[(index + 1) % requests.len()]);
        let misplaced = [&misplaced[..TEXT_BLOCK_BYTES], &reply[TEXT_BLOCK_BYTES..]].concat();
        let truncated = reply[..reply.len() - TEXT_BLOCK_BYTES].to_vec();
        for lie in flipped.chain([misplaced, truncated, evaluate_request(other, request)]) {
            assert!(searcher.text.read_blocks(request, &mut &lie[..]).is_err());
        }
    }
}

#[test]
fn lists_in_a_temporary_file_give_the_same_matches() {
    let rng = &mut StdRng::seed_from_u64(4);
    let texts = Texts::generate(rng, 600);
    let spill = Some(SpillOptions { directory: std::env::temp_dir(), max_memory_bytes: 0 });
    let file = build_segment(
        &create_keys(),
        [1; 16],
        &texts,
        &BuildOptions { spill, ..BuildOptions::default() },
    );
    let searcher = &Searcher::open(&create_keys(), file).unwrap();
    assert!(count_bytes(&count_matches(searcher, "the w/5 of").1) > 20_000);
    assert!(check_random_queries(rng, &texts, searcher) > 100);
}

#[test]
fn damaged_or_misplaced_block_is_reported_by_the_server() {
    let file = Texts::new(["a short text".into()]).open_searcher(1, 1).segment.get_ref().clone();
    let region = Layout::new(Segment::open(&file).unwrap().header()).text_blocks;
    let mut swapped = file.clone();
    swapped[region.clone()].as_chunks_mut::<FILE_BLOCK_BYTES>().0.swap(0, 1);
    let flipped = (region.start..region.start + FILE_BLOCK_BYTES).map(|offset| {
        let mut bytes = file.clone();
        bytes[offset] ^= 1;
        bytes
    });
    for damaged in flipped.chain([swapped]) {
        let segment = Segment::open(damaged).unwrap();
        let reply = segment.evaluate(&[opcode::READ_TEXT, 0, 1], &mut Vec::new());
        assert!(matches!([reply, segment.verify()], [Err(Corrupt { .. }), Err(Corrupt { .. })]));
    }
    let past_the_end = [opcode::READ_TEXT, 1, (region.len() / FILE_BLOCK_BYTES) as u8];
    let reply = Segment::open(file).unwrap().evaluate(&past_the_end, &mut Vec::new());
    assert!(!matches!(reply, Ok(()) | Err(Corrupt { .. })), "{reply:?}");
}

#[test]
fn padding_depends_on_the_phrase_and_addresses_depend_on_the_segment() {
    let text = String::from_iter((0..=200).map(|number| format!("w{number} ")));
    let texts = Texts::new(vec![text; 2000]);
    let searchers = [1, 2].map(|number| texts.open_searcher(number, u32::MAX));
    let mut sizes = BTreeSet::new();
    let mut repeated_count = 0;
    for number in 0..200 {
        let query = format!("\"w{number} w{}\"", number + 1);
        let rounds = searchers.each_ref().map(|searcher| count_matches(searcher, &query).1);
        let [first, second] = rounds.each_ref().map(|requests| count_bytes(requests));
        assert!(first.abs_diff(second) <= TEXT_BLOCK_BYTES, "{query}: {first}, {second}");
        sizes.insert(first);
        for (first, second) in rounds[0].iter().zip(&rounds[1]) {
            let mut messages = [Vec::new(), Vec::new()];
            first.write_request(&mut messages[0]);
            second.write_request(&mut messages[1]);
            repeated_count += usize::from(messages[0] == messages[1]);
        }
    }
    assert!(2 * sizes.last().unwrap() > 3 * sizes.first().unwrap(), "sizes = {sizes:?}");
    assert!(repeated_count < 20, "repeated_count = {repeated_count}");
}

/// Returns the indexes of the blocks that `query` reads after the dictionary.
fn list_heap_blocks(searcher: &Searcher, query: &str) -> BTreeSet<u32> {
    list_blocks(&count_matches(searcher, query).1[1..])
}

fn list_blocks(requests: &[BlockRequest]) -> BTreeSet<u32> {
    let mut message = Vec::new();
    requests.iter().for_each(|request| request.write_request(&mut message));
    let mut message = &message[..];
    let mut blocks = BTreeSet::new();
    while message.split_off_first().is_some() {
        let [start, count] = [(); 2].map(|()| take_varint(&mut message).unwrap());
        blocks.extend(start..start + count);
    }
    blocks
}

#[test]
fn words_of_a_proximity_select_one_of_three_copies_in_every_segment() {
    // The partners' lists are inline, so only a copy of `shared` is in the heap.
    let partners = String::from_iter((0..60).map(|number| format!("w{number} ")));
    let texts = Texts::new([partners + &"shared ".repeat(200_000)]);
    let groups = Vec::from_iter((1..=8).map(|segment_number| {
        let searcher = &texts.open_searcher(segment_number, u32::MAX);
        let mut groups = Vec::<(BTreeSet<u32>, Vec<_>)>::new();
        for number in 0..60 {
            let blocks = list_heap_blocks(searcher, &format!("shared w/5 w{number}"));
            assert_eq!(list_heap_blocks(searcher, &format!("w{number} pre/9 shared")), blocks);
            // A block that one of the three lookups has read is not read again.
            let is_same_copy = |other: &BTreeSet<u32>| (other ^ &blocks).len() <= 2 * 6;
            match groups.iter_mut().find(|(other, _)| is_same_copy(other)) {
                Some((_, numbers)) => numbers.push(number),
                None => groups.push((blocks, vec![number])),
            }
        }
        BTreeSet::from_iter(groups.into_iter().map(|(_, numbers)| numbers))
    }));
    assert_eq!(groups[0].len(), 3);
    assert!(groups.iter().all(|other| *other == groups[0]), "groups = {groups:?}");
}

#[test]
fn padding_of_a_copy_varies_between_segments_by_at_most_half_its_range() {
    let texts = Texts::new(vec!["first second ".repeat(400); 1000]);
    let sizes = Vec::from_iter((1..=16).map(|segment_number| {
        count_bytes(
            &count_matches(&texts.open_searcher(segment_number, u32::MAX), "first w/5 first").1,
        )
    }));
    let ratio = *sizes.iter().max().unwrap() as f64 / *sizes.iter().min().unwrap() as f64;
    assert!((1.15..1.42).contains(&ratio), "sizes = {sizes:?}");
}

#[test]
fn segment_without_text_has_no_blocks_and_is_not_asked() {
    let searcher = &Texts(vec![None, None]).open_searcher(1, 1);
    assert_eq!(searcher.segment.header().text_block_count, 0);
    for query in ["\"a b\"", "indemn*", "indemnl*", "a* w/2 b"] {
        let (count, requests) = count_matches(searcher, query);
        assert_eq!((count, requests.len()), (0, 0), "{query}");
    }
}

#[test]
fn long_documents_have_twice_the_resident_keywords_and_half_the_space() {
    let texts = Texts::new((0..200).map(|number| {
        String::from_iter((0..1000).map(|index| format!("w{} ", (number * 100 + index) % 20_000)))
    }));
    let searcher = texts.open_searcher(1, u32::MAX);
    let digests =
        (0..20_000).map(|number| create_keys().digest_keyword(format!("w{number}").as_bytes()));
    // One more is the label of every document.
    assert_eq!(digests.filter(|&digest| searcher.index.is_resident(digest)).count(), 8191);
    let layout = Layout::new(searcher.segment.header());
    let bytes_per_pair = (layout.heap.len() + layout.cross_tags.len()) / 200_000;
    assert!(bytes_per_pair <= 35, "bytes_per_pair = {bytes_per_pair}");
}

/// With one block in each of thousands of rounds, a lookup of all words in each takes many minutes.
#[test]
fn words_of_a_prefix_are_not_looked_up_in_every_round() {
    const DOCUMENT_COUNT: u32 = 1000;
    let texts = Texts::new((0..DOCUMENT_COUNT).map(|ordinal| {
        let word = if ordinal % 2 == 0 { "page" } else { "sheet" };
        (0..100).map(|page| format!("acme{:08} {word} ", ordinal * 100 + page)).collect()
    }));
    let searcher = texts.open_searcher(1, u32::MAX);
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        for query in ["\"acme* page\"", "acme* w/5 page"] {
            let queries = [list_text_leaves(query).pop().unwrap().1];
            let search = &mut TextSearch::new(1, DOCUMENT_COUNT);
            let rounds =
                run_rounds(&searcher, search, &queries, 0..DOCUMENT_COUNT, TEXT_BLOCK_BYTES);
            sender.send((rounds.len(), search.get_matches(0).count_ordinals())).unwrap();
        }
    });
    for _ in 0..2 {
        let outcome = receiver.recv_timeout(std::time::Duration::from_secs(120));
        let (round_count, match_count) = outcome.expect("the search did not end");
        assert!(round_count > 5000, "{round_count}");
        assert_eq!(match_count, 500);
    }
}

#[test]
fn merged_lists_of_a_prefix_give_the_answers_of_the_token_streams() {
    const DOCUMENT_COUNT: u32 = 600;
    let rng = &mut StdRng::seed_from_u64(5);
    let texts = Texts::new((0..DOCUMENT_COUNT).map(|_| {
        let words = (0..60).map(|_| match rng.random_range(0..100) {
            0..45 => format!("acme{}", rng.random_range(0..30_000)),
            45..50 => format!("acme-\n{}", rng.random_range(0..30_000)),
            50..55 => format!("acme{}", rng.random_range(0..3)),
            55 => "acme".to_owned(),
            56 => "privileged".to_owned(),
            // A line end joins only letters, so only these are words of two tokens.
            57..62 => format!("acme-\nx{}", rng.random_range(0..30_000)),
            _ => format!("word{}", rng.random_range(0..200)),
        });
        Vec::from_iter(words).join(" ")
    }));
    let searcher = texts.open_searcher(1, u32::MAX);
    for query in [
        "\"acme* privileged\"",
        "\"word7 acme* acme1*\"",
        "\"acme2* acme acme*\"",
        "acme* pre/1 privileged",
        "acme1* w/1 acme",
        "(acme* pre/1 acme2) pre/1 acme1*",
        "(acme1* w/2 acme1*) w/1 privileged",
        "(acme1* OR word3) w/1 acme0",
    ] {
        let (leaf, text_query) = list_text_leaves(query).pop().unwrap();
        let expected = Vec::from_iter(
            (0..DOCUMENT_COUNT).filter(|&ordinal| texts.matches_leaf(ordinal, &leaf)),
        );
        assert!((1..DOCUMENT_COUNT as usize).contains(&expected.len()), "{query}");
        let queries = [text_query];
        for max_round_bytes in [16 * TEXT_BLOCK_BYTES, usize::MAX] {
            let search = &mut TextSearch::new(1, DOCUMENT_COUNT);
            for ordinals in [0..100, 100..DOCUMENT_COUNT] {
                run_rounds(&searcher, search, &queries, ordinals, max_round_bytes);
            }
            assert_eq!(Vec::from_iter(search.get_matches(0).iter_from(0)), expected, "{query}");
        }
    }
}

#[test]
fn prefix_of_serial_numbers_takes_little_memory_for_each() {
    const DOCUMENT_COUNT: u32 = 1000;
    const WORD_COUNT: u64 = 250_000;
    let texts = Texts::new((0..DOCUMENT_COUNT).map(|ordinal| {
        let word = if ordinal == 7 { "privileged" } else { "page" };
        (0..250).map(|page| format!("acme{:08} {word} ", ordinal * 250 + page)).collect()
    }));
    let searcher = texts.open_searcher(1, u32::MAX);
    for (query, match_count) in [("\"acme* page\"", 999), ("acme* w/5 privileged", 1)] {
        let queries = [list_text_leaves(query).pop().unwrap().1];
        let search = &mut TextSearch::new(1, DOCUMENT_COUNT);
        let usage = allocation_counter::measure(|| {
            run_rounds(&searcher, search, &queries, 0..DOCUMENT_COUNT, 2 << 20);
        });
        assert_eq!(search.get_matches(0).count_ordinals(), match_count);
        assert!(usage.bytes_max < 80 * WORD_COUNT, "{query} took {} bytes", usage.bytes_max);
    }
}
