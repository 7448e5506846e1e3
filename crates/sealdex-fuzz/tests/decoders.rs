//! The targets of the public decoders.

use sealdex_fuzz::fuzz_decoder;
use sealdex_protocol::codec;
use sealdex_protocol::command::Command;
use sealdex_protocol::message::{Request, Response};
use sealdex_protocol::state::ClusterState;
use sealdex_scheme::keys::{Keys, KeywordDigest, MasterKey};
use sealdex_scheme::segment::{InProcessSearcher, Role, SegmentSource, XTerm, build_segment};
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

fn open_segment() -> (InProcessSearcher<Vec<u8>>, impl Fn(u8) -> KeywordDigest) {
    let keys = Keys::new(&MasterKey::from_bytes([1; 32]), [2; 16]);
    let file = build_segment(&keys, [3; 16], &Multiples, &Default::default());
    (InProcessSearcher::open(&keys, file).unwrap(), move |divisor| keys.digest_keyword(&[divisor]))
}

#[test]
fn fuzz_segment_requests() {
    let (searcher, digest) = open_segment();
    let seeds = [2, 4, 7, 50, 199].map(|divisor| {
        let x_terms = [(3, Role::Required), (5, Role::Alternative), (2, Role::Excluded)];
        let x_terms = x_terms.map(|(divisor, role)| XTerm { keyword: digest(divisor), role });
        let mut request = Vec::new();
        searcher.reader().begin_scan(digest(divisor), &x_terms, None, &mut request);
        searcher.reader().begin_probe([0, 1], digest(divisor), &mut request);
        request
    });
    fuzz_decoder(&seeds, move |request| _ = searcher.segment().evaluate(request, &mut Vec::new()));
}

#[test]
fn fuzz_segment_replies() {
    let (searcher, digest) = open_segment();
    let x_terms = [XTerm { keyword: digest(3), role: Role::Required }];
    let mut seeds = Vec::new();
    let rounds = [4, 7, 50, 199].map(|divisor| {
        let mut request = Vec::new();
        let scan = searcher.reader().begin_scan(digest(divisor), &x_terms, None, &mut request);
        let probe = searcher.reader().begin_probe([3, 4], digest(3), &mut request);
        searcher.segment().evaluate(&request, seeds.push_mut(Vec::new())).unwrap();
        (divisor, scan, probe)
    });
    fuzz_decoder(&seeds, move |input| {
        for (divisor, scan, probe) in &rounds {
            let mut reply = input;
            let Ok(Some(candidates)) = searcher.reader().read_candidates(scan, &mut reply) else {
                continue;
            };
            let mut matches = candidates.ordinals().to_vec();
            matches.retain(|ordinal| candidates.is_exact() || ordinal % 3 == 0);
            matches.sort_unstable();
            let expected = (0..DOCUMENT_COUNT).step_by(3 * usize::from(*divisor));
            assert_eq!(matches, Vec::from_iter(expected.filter(|_| DIVISORS.contains(divisor))));
            if let Ok(outcomes) = searcher.reader().read_outcomes(probe, &mut reply) {
                assert_eq!(outcomes.ordinals(), [3]);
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
        _ = parse_denied_keyword(&sealdex_text::normalize_keyword(&text));
    });
}
