//! A server that lies in any reply causes an error, never a wrong answer.

use std::collections::BTreeMap;
use std::fmt::Debug;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sealdex_scheme::segment::{BuildOptions, SchemeError, SegmentReader, build_segment};
use sealdex_segment::Segment;
use sealdex_segment::format::cross_tags::{self, ADDRESS_BYTES};
use sealdex_segment::format::modular::TAG_BYTES;
use sealdex_segment::format::wire::{MalformedMessage, Selector, take_varint, write_varint};

use crate::corpus::{
    Corpus, PlainQuery, Searcher, begin_probe, create_keys, digest_keyword, exchange_messages,
};

/// The offset of the first x-term in a scan request without a reply limit.
const TERMS_OFFSET: usize = 19;
const QUERIES_PER_SEGMENT: usize = 1500;
/// The number of random changes of each kind to one reply.
const MUTATION_COUNT: usize = 40;

/// False replies to one request, each with the name of its kind.
type Lies = Vec<(&'static str, Vec<u8>)>;

/// Knows a segment's file and each request, but no key.
struct LyingServer {
    searcher: Searcher,
    /// The same documents under another segment ID.
    twin: Searcher,
    earlier_replies: Vec<Vec<u8>>,
    rng: StdRng,
}

impl LyingServer {
    fn new(corpus: &Corpus, resident_count: usize) -> Self {
        let [searcher, twin] = [1, 2].map(|number| corpus.open_searcher(number, resident_count));
        Self { searcher, twin, earlier_replies: Vec::new(), rng: StdRng::seed_from_u64(1) }
    }

    /// Returns an empty reply to an invalid `request`.
    fn evaluate_request(&self, request: &[u8]) -> Vec<u8> {
        let mut reply = Vec::new();
        _ = self.searcher.segment.evaluate(request, &mut reply);
        reply
    }

    /// Returns the lies that need no knowledge of the grammar of `reply`.
    fn mutate_reply(&mut self, reply: &[u8]) -> Lies {
        let Self { rng, earlier_replies, .. } = self;
        earlier_replies.push(reply.to_vec());
        let mut lies = Lies::new();
        for _ in 0..MUTATION_COUNT {
            // The counts are near the start.
            let end = if rng.random() { reply.len().min(8) } else { reply.len() };
            let index = rng.random_range(0..end);
            let mut altered = reply.to_vec();
            altered[index] ^= 1 << rng.random_range(0..8);
            lies.push(("altered", altered));
            let start = rng.random_range(0..reply.len());
            lies.push(("truncated", reply[..start].to_vec()));
            let end = reply.len().min(start + 2 * rng.random_range(1..=cross_tags::BUCKET_BYTES));
            // In a message, the replies to later requests follow.
            lies.push(("omitted", [&reply[..start], &reply[end..], reply].concat()));
            let mut reordered = reply.to_vec();
            reordered[start..end].rotate_left((end - start) / 2);
            lies.push(("reordered", reordered));
            lies.push(("replayed", earlier_replies.choose(rng).unwrap().clone()));
        }
        lies
    }

    fn forge_scan_replies(&mut self, query: &PlainQuery, request: &[u8], reply: &[u8]) -> Lies {
        let mut lies = self.mutate_reply(reply);
        lies.push(("other segment", query.exchange_scan(&self.twin).2));
        let other_s_term = PlainQuery { s_term: query.s_term + 9, ..query.clone() };
        lies.push(("other query", other_s_term.exchange_scan(&self.searcher).2));
        let mut rest = reply;
        let list_length = take_varint(&mut rest).unwrap();
        for claimed_length in [list_length.saturating_sub(1), list_length + 1] {
            let mut lie = Vec::new();
            write_varint(claimed_length, &mut lie);
            lies.push(("other length", [&lie, rest].concat()));
        }
        let (prefix, terms) = request.split_at(TERMS_OFFSET);
        let terms = Vec::from_iter(terms.as_chunks().0.iter().map(Selector::decode));
        for (index, &term) in terms.iter().enumerate() {
            let Selector { token, column, .. } = terms[(index + 1) % terms.len()];
            let mut withheld = request.to_vec();
            withheld[TERMS_OFFSET - 1] -= 1;
            withheld.drain(
                TERMS_OFFSET + index * Selector::ENCODED_BYTES
                    ..TERMS_OFFSET + (index + 1) * Selector::ENCODED_BYTES,
            );
            lies.push(("withheld column", self.evaluate_request(&withheld)));
            for (kind, replacement) in [
                ("other mask", Selector { token: 0, ..term }),
                ("adjacent column", Selector { column: term.column ^ 1, ..term }),
                ("other chunk", Selector { column: term.column ^ 16, ..term }),
                ("repeated column", Selector { token, column, ..term }),
                ("other clauses", Selector { is_alternative: !term.is_alternative, ..term }),
            ] {
                let mut encoded = Vec::from_iter(terms.iter().map(|term| term.encode()));
                encoded[index] = replacement.encode();
                lies.push((
                    kind,
                    self.evaluate_request(&[prefix, encoded.as_flattened()].concat()),
                ));
            }
        }
        lies.push(("false absence", [&[0], rest].concat()));
        lies
    }

    fn forge_probe_replies(&mut self, request: &[u8], reply: &[u8]) -> Lies {
        let mut lies = self.mutate_reply(reply);
        let twin_reply = exchange_messages(&self.twin.segment, |copy| copy.extend(request)).2;
        lies.push(("other segment", twin_reply));
        let mut other_request = request.to_vec();
        other_request[request.len() - ADDRESS_BYTES] ^= 1;
        lies.push(("other bucket", self.evaluate_request(&other_request)));
        let mut rotated = reply.to_vec();
        rotated[..reply.len() - TAG_BYTES].rotate_left(cross_tags::BUCKET_BYTES);
        lies.push(("other order of buckets", rotated));
        lies
    }
}

/// The number of rejected lies of each kind.
#[derive(Debug, Default)]
struct Rejections(BTreeMap<&'static str, usize>);

impl Rejections {
    /// Checks that `read_reply` accepts `reply`, and none of `lies` that differs from it.
    fn check_lies<T: Debug>(
        &mut self,
        reply: &[u8],
        lies: Lies,
        read_reply: impl Fn(&mut &[u8]) -> Result<T, SchemeError>,
    ) {
        let expected = read_reply(&mut &*reply).unwrap();
        for (kind, lie) in lies.into_iter().filter(|(_, lie)| !lie.starts_with(reply)) {
            let result = read_reply(&mut &*lie);
            assert!(result.is_err(), "the lie '{kind}' gave {result:?} for {expected:?}");
            *self.0.entry(kind).or_default() += 1;
        }
    }

    fn check_search(&mut self, server: &mut LyingServer, query: &PlainQuery) {
        let (scan, request, reply) = query.exchange_scan(&server.searcher);
        let lies = server.forge_scan_replies(query, &request, &reply);
        self.check_lies(&reply, lies, |reply| {
            server.searcher.reader.read_postings(&server.searcher.index, &scan, reply)
        });

        let mut ordinals = query.find_survivors(&server.searcher).survivors().to_vec();
        ordinals.truncate(20);
        let Some(group) = query.groups.last().filter(|_| !ordinals.is_empty()) else {
            return;
        };
        let (probe, request, reply) = exchange_messages(&server.searcher.segment, |request| {
            begin_probe(&server.searcher, ordinals, group[0], request)
        });
        let lies = server.forge_probe_replies(&request, &reply);
        self.check_lies(&reply, lies, |reply| {
            server.searcher.reader.read_postings(&server.searcher.index, &probe, reply)
        });
    }
}

#[test]
fn a_million_false_replies_of_every_kind_are_rejected() {
    let mut rejections = Rejections::default();
    let rng = &mut StdRng::seed_from_u64(2);
    let corpus = Corpus::generate(1, 600, 2000, 30);
    for resident_count in [0, 3] {
        let mut server = LyingServer::new(&corpus, resident_count);
        for _ in 0..QUERIES_PER_SEGMENT {
            let is_stored = |&s_term: &u32| server.searcher.index.is_stored(digest_keyword(s_term));
            let mut s_terms = std::iter::repeat_with(|| PlainQuery::generate(rng, 4000).s_term);
            let s_term = s_terms.find(is_stored).unwrap();
            rejections
                .check_search(&mut server, &PlainQuery { s_term, ..PlainQuery::generate(rng, 30) });
        }
    }
    let mut server = LyingServer::new(&Corpus::generate(2, 3000, 300, 60), 0);
    for s_term in (0..300).cycle().take(QUERIES_PER_SEGMENT) {
        rejections
            .check_search(&mut server, &PlainQuery { s_term, ..PlainQuery::generate(rng, 300) });
    }
    println!("{rejections:?}");
    assert!(rejections.0.values().sum::<usize>() > 1_000_000);
    assert_eq!(rejections.0.values().filter(|&&count| count > 1000).count(), 17);
}

#[test]
fn false_parts_of_the_resident_index_are_rejected() {
    let corpus = Corpus::from_fn(60_000, |ordinal| vec![2 * ordinal, 2 * ordinal + 1]);
    let mut server = LyingServer::new(&corpus, 100_000);
    let requests = [0, 1].map(|index| server.searcher.reader.create_resident_request(index));
    let [reply, next_reply] = requests.each_ref().map(|request| server.evaluate_request(request));
    assert_eq!(reply.len(), next_reply.len());
    let mut lies = server.mutate_reply(&reply);
    lies.push(("other part", next_reply));
    lies.push((
        "other segment",
        exchange_messages(&server.twin.segment, |copy| copy.extend(&requests[0])).2,
    ));
    let mut rejections = Rejections::default();
    rejections.check_lies(&reply, lies, |reply| {
        server
            .searcher
            .reader
            .decrypt_resident_part(&create_keys(), 0, reply)
            .map(|part| part.len())
    });
    assert_eq!(rejections.0.len(), 6);
}

#[test]
fn scan_within_its_limit_cannot_be_declined() {
    let mut server = LyingServer::new(&Corpus::generate(3, 9000, 200, 30), 0);
    let rng = &mut StdRng::seed_from_u64(1);
    let mut rejections = Rejections::default();
    for query in std::iter::repeat_with(|| PlainQuery::generate(rng, 198)).take(200) {
        let exchanges = [1, 4, 64].map(|kibibytes| {
            exchange_messages(&server.searcher.segment, |request| {
                query.begin_scan(&server.searcher, Some(kibibytes << 10), request)
            })
        });
        for (scan, _, reply) in &exchanges {
            let mut lies = server.mutate_reply(reply);
            // In a message, the replies to later requests follow.
            lies.extend(
                exchanges.iter().map(|(.., other)| ("other limit", [other, &reply[..]].concat())),
            );
            let Searcher { reader, index, .. } = &server.searcher;
            rejections.check_lies(reply, lies, |reply| reader.read_postings(index, scan, reply));
        }
    }
    assert!(rejections.0["other limit"] > 200, "{rejections:?}");
}

#[test]
fn length_above_any_padded_list_is_rejected_before_it_sizes_a_buffer() {
    let searcher = Corpus::generate(1, 600, 2000, 30).open_searcher(1, 0);
    let scan = PlainQuery::from_keywords([0, 1]).begin_scan(&searcher, Some(1024), &mut Vec::new());
    let mut reply = Vec::new();
    write_varint(2 * 600 + 9, &mut reply);
    let expected = Err(MalformedMessage("a list length exceeds that of any padded list").into());
    assert_eq!(searcher.reader.read_postings(&searcher.index, &scan, &mut &*reply), expected);
}

#[test]
fn false_summaries_and_the_segment_of_another_run_are_rejected() {
    let corpus = Corpus::generate(1, 100, 200, 10);
    let mut server = LyingServer::new(&corpus, 0);
    let read_summary = |segment| {
        let request = SegmentReader::create_summary_request();
        exchange_messages(segment, |copy| copy.extend(request)).2
    };
    let [keys, other_keys] = [1, 2].map(|run| create_keys().derive_run_keys([run; 16]));
    let segments = [(&keys, 1), (&keys, 2), (&other_keys, 1)].map(|(keys, id)| {
        Segment::open(build_segment(keys, [id; 16], &corpus, &BuildOptions::default())).unwrap()
    });
    let [reply, other_segment, other_run] = segments.each_ref().map(read_summary);
    let mut lies = server.mutate_reply(&reply);
    lies.extend([("other segment", other_segment), ("other run", other_run)]);
    let mut rejections = Rejections::default();
    rejections
        .check_lies(&reply, lies, |reply| SegmentReader::open(&keys, [1; 16], reply).map(drop));
    assert_eq!(rejections.0.len(), 6);
}
