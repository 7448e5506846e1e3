//! The targets of the public decoders.

use sealdex_fuzz::fuzz_decoder;
use sealdex_protocol::codec;
use sealdex_protocol::command::Command;
use sealdex_protocol::message::{Request, Response};
use sealdex_protocol::state::ClusterState;
use sealdex_scheme::keys::{Keys, MasterKey};
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_scheme::search::InProcessSearcher;
use sealdex_scheme::segment::{
    BuildOptions, Clause, Operation, PendingOperation, SegmentSource, build_segment,
};
use sealdex_text::query::{parse_denied_keyword, parse_query};

const DOCUMENT_COUNT: u32 = 600;
const DIVISORS: [u8; 6] = [2, 3, 5, 7, 50, 199];
/// Postcard reads zeros as first variants and empty lists, so one changed byte selects any variant.
const POSTCARD_SEEDS: [&[u8]; 2] = [&[0; 8], &[0; 96]];

/// A document has a one-byte keyword for each of `DIVISORS` that divides its ordinal.
struct Multiples;

impl SegmentSource for Multiples {
    fn document_count(&self) -> u32 {
        DOCUMENT_COUNT
    }

    fn get_keywords(&self, ordinal: u32) -> impl Iterator<Item = &[u8]> {
        DIVISORS.chunks(1).filter(move |divisor| ordinal.is_multiple_of(divisor[0].into()))
    }
}

type Searcher = InProcessSearcher<Vec<u8>>;

fn create_keys() -> Keys {
    Keys::new(&MasterKey::from_bytes([1; 32]), [2; 16])
}

fn open_segment() -> Searcher {
    let file = build_segment(
        &create_keys(),
        [3; 16],
        &Multiples,
        &BuildOptions { resident_keyword_count: 0, ..BuildOptions::default() },
    );
    InProcessSearcher::open(&create_keys(), file).unwrap()
}

/// Returns a request that scans `divisor` for the multiples of 3, and probes 3 and 4 for that too.
fn create_request(searcher: &Searcher, divisor: u8) -> (Vec<u8>, [PendingOperation; 2]) {
    let [s_term, keyword] = [divisor, 3].map(|divisor| create_keys().digest_keyword(&[divisor]));
    let candidates = &OrdinalSet::from_ordinals(&[3, 4], DOCUMENT_COUNT);
    let mut request = Vec::new();
    let pending = [
        Operation::Scan {
            s_term,
            clauses: &[Clause { keywords: &[keyword], has_resident_keyword: false }],
        },
        Operation::Probe { keyword, candidates },
    ]
    .map(|operation| {
        searcher.reader.begin_operation(&searcher.index, operation, None, &mut request)
    });
    (request, pending)
}

#[test]
fn fuzz_segment_requests() {
    let searcher = open_segment();
    let seeds = [2, 4, 7, 50, 199].map(|divisor| {
        [create_request(&searcher, divisor).0, searcher.reader.create_resident_request(0)].concat()
    });
    fuzz_decoder(&seeds, move |request| _ = searcher.segment.evaluate(request, &mut Vec::new()));
}

#[test]
fn fuzz_segment_replies() {
    let searcher = open_segment();
    let mut seeds = Vec::new();
    let rounds = [4, 7, 50, 199].map(|divisor| {
        let (request, [scan, probe]) = create_request(&searcher, divisor);
        searcher.segment.evaluate(&request, seeds.push_mut(Vec::new())).unwrap();
        (divisor, scan, probe)
    });
    fuzz_decoder(&seeds, move |input| {
        for (divisor, scan, probe) in &rounds {
            let mut reply = input;
            let Ok(Some(postings)) =
                searcher.reader.read_postings(&searcher.index, scan, &mut reply)
            else {
                continue;
            };
            let mut matches = postings.members().to_vec();
            matches.retain(|ordinal| ordinal % 3 == 0);
            matches.sort_unstable();
            let expected = (0..DOCUMENT_COUNT).step_by(3 * usize::from(*divisor));
            assert_eq!(matches, Vec::from_iter(expected.filter(|_| DIVISORS.contains(divisor))));
            if let Ok(Some(outcomes)) =
                searcher.reader.read_postings(&searcher.index, probe, &mut reply)
            {
                assert_eq!(outcomes.members(), [3]);
            }
        }
    });
}

#[test]
fn fuzz_messages() {
    fuzz_decoder(&POSTCARD_SEEDS, |input| {
        _ = codec::decode::<Request>(input);
        _ = codec::decode::<Response>(input);
    });
}

#[test]
fn fuzz_commands() {
    fuzz_decoder(&POSTCARD_SEEDS, |mut input| {
        let mut state = ClusterState::default();
        while let Ok(command) = codec::decode_next::<Command>(&mut input) {
            let previous_state = codec::encode(&state);
            if state.apply(&command).is_err() {
                assert!(
                    codec::encode(&state) == previous_state,
                    "a rejection changed the state: {command:?}"
                );
            }
        }
    });
}

#[test]
fn fuzz_queries() {
    let seeds = [
        r#"(lease OR rent|let) AND NOT "force majeure" -draft indemn* terminat!"#,
        r#"client:"Acme, Inc." year:1950..2000 date:2002-08-01..2002-08-31 from:a@b.c"#,
        "terminate w/5 convenience §1983 12(b)(6) “Nestlé’s” 契約書 L.L.C.",
    ];
    fuzz_decoder(&seeds, |input| {
        let text = String::from_utf8_lossy(input);
        _ = parse_query(&text).map_err(|error| error.to_string());
        _ = parse_denied_keyword(&sealdex_text::normalize_keyword(&text), Default::default());
    });
}
