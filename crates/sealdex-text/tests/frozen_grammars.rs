//! The meanings of stored holds and rules do not change.

use sealdex_text::query::{Grammar, parse_denied_keyword, parse_stored_query};

const OPERANDS: &str = "lease;\"third-party claims\";indemn*;U. S. C.;$ 500;§ iv;12(b)(6);client:acme;\
    client: acme;client:Acme Corp;tag:a,b;401k:2019;\"matter no\":1..3;rate:10..12;sent:2024-03-01..02;\
    date:2002-08;date:2002..;from:ann@acme.com;name:settle*;subject:tax;cc:\"Ann Lee\";bcc:eve,;\
    has:ocr;has:warning;#smith;indem%nify;caps(era);size>5;after:2004/04/16;(a w/2 b)";
const FIFTH_OPERANDS: &str = "wom?n;\"sm?th liable?\";\"müll?r\";müll?r;\"a?b?c?d\";name:张?明;\
    fee/hour:1.5..10;p&l:100..;rate:10..12;subject:ta?;(a NOT w/2 b);falcon™";
const CONNECTORS: [&str; 10] =
    [" ", " OR ", " or ", " and ", " NOT ", " -", "|", ", ", " w/5 ", " OR x AND NOT "];

/// The expected value is what the fourth release computes. A change that alters it changes what a
/// stored hold or wall covers, and belongs in an extension of a new grammar instead.
#[test]
fn stored_queries_have_the_meanings_of_the_fourth_release() {
    let mut hasher = blake3::Hasher::new();
    for first in OPERANDS.split(';') {
        let rests = OPERANDS.split(';').flat_map(|second| CONNECTORS.map(|next| [next, second]));
        for query in rests.chain([["", ""]]).map(|rest| first.to_owned() + &rest.concat()) {
            let holds = [Grammar::V2, Grammar::V3, Grammar::V4]
                .map(|grammar| parse_stored_query(&query, grammar).ok());
            let rule = parse_denied_keyword(&query.to_lowercase(), Grammar::V4).ok();
            hasher.update(format!("{holds:?} {rule:?}").as_bytes());
        }
    }
    assert_eq!(&hasher.finalize().to_hex()[..16], "c4a752d17d10fc3c");
}

/// The expected value is what the fifth release computes.
#[test]
fn stored_queries_have_the_meanings_of_the_fifth_release() {
    let mut hasher = blake3::Hasher::new();
    for first in FIFTH_OPERANDS.split(';') {
        let rests = FIFTH_OPERANDS.split(';').flat_map(|second| [[" OR ", second], [" -", second]]);
        for query in rests.chain([["", ""]]).map(|rest| first.to_owned() + &rest.concat()) {
            let hold = parse_stored_query(&query, Grammar::V5).ok();
            let rule = parse_denied_keyword(&query.to_lowercase(), Grammar::V5).ok();
            hasher.update(format!("{hold:?} {rule:?}").as_bytes());
        }
    }
    assert_eq!(&hasher.finalize().to_hex()[..16], "b3a37c9e89162956");
}
