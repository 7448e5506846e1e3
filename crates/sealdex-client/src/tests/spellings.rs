//! The spellings of words, amounts and addresses that a query matches, on single records.

use bytes::Bytes;
use sealdex_text::query::{Grammar, Query, parse_query, parse_stored_query};
use sealdex_text::{ExtractedText, FileFields};

use crate::record::Record;
use crate::{Body, Document, Restriction};

fn encode_body(labels: &[&str], body: Body) -> Record {
    let keywords = labels.iter().map(|&label| label.to_owned()).collect();
    Record::encode(&Document { id: "a".into(), keywords, body }).unwrap()
}

fn encode_text(text: &str) -> Record {
    encode_body(&[], Body::Text(text.into()))
}

fn encode_mail(name: &str, mailbox: &str) -> Record {
    let mailboxes = vec![mailbox.to_owned()];
    let fields = FileFields { from: mailboxes.clone(), to: mailboxes, ..FileFields::default() };
    let body = Body::File {
        name: name.into(),
        media_type: String::new(),
        words: Vec::new(),
        content: Bytes::new().into(),
        source: None,
        extracted: Some(ExtractedText { fields, ..ExtractedText::default() }),
    };
    encode_body(&[], body)
}

/// Both lists are separated by semicolons. `lower` turns each item into a query.
#[track_caller]
fn assert_lowered(record: &Record, lists: [&str; 2], lower: impl Fn(&str) -> Query) {
    for (items, expected) in lists.into_iter().zip([true, false]) {
        for item in items.split_terminator(';') {
            assert_eq!(record.matches(&lower(item)), expected, "{item}");
        }
    }
}

/// Each case is a text, the queries that match it, and those that do not.
#[track_caller]
fn assert_queries(cases: &[[&str; 3]]) {
    for &[text, matching, others] in cases {
        assert_lowered(&encode_text(text), [matching, others], |query| parse_query(query).unwrap());
    }
}

fn parse_stored(query: &str, grammar: Grammar) -> Query {
    Query::any(parse_stored_query(query, grammar).unwrap())
}

#[test]
fn keywords_match_the_spellings_of_compounds_and_abbreviations() {
    for [text, matching, others] in [
        ["an attorney-\nclient memo", "attorney-client;attorneyclient", "client-memo"],
        ["an attorney client memo", "", "attorney-client"],
        ["non-com-\r\n pete 3:24-cv-\n01877", "non-compete;24-cv-01877", ""],
        ["28 USC 1", "U.S.C.;u.s.c", ""],
        ["28 U. S. C. 1, the U. S. court", "U.S.C.;USC;U.S.", "U.K."],
        ["tell us", "", "U.S."],
        ["she led them to bed", "", "L.Ed.;B.Ed.;l.ed"],
        ["20 L.Ed. 1, 40 Fed. Reg. 2", "L.Ed.;l.ed;Fed.Reg.", ""],
        ["Acme Inc. and", "Inc.;Acme™;Acme®", "and++"],
        ["401k 2019, 3fa 17, 2A:14-1, 151B:4", "2A:14-1;151B:4", "401k:2019;3fa:17"],
        ["10k 2019, 8K: 2019-03, 4Q:2001, 1H:2002", "4Q:2001;1h:2002", "10k:2019;8K:2019-03"],
    ] {
        assert_lowered(&encode_text(text), [matching, others], Query::from_keyword_or_phrase);
    }
    let wall = Restriction::new(&[], &["attorney-client".into()]).unwrap();
    assert!(!wall.allows_record(&encode_text("attorney-\nclient")));
}

#[test]
fn a_broken_word_counts_once_in_a_proximity() {
    for separator in ["-\n", "-\r", "-\u{2028}", "\u{ad}\n", "\u{200b}"] {
        let text = ["terminate this a", "gree", "ment for convenience"].join(separator);
        assert_queries(&[[
            &text,
            "agreement;terminate w/4 convenience;convenience w/4 (terminate pre/1 this) w/1 for",
            "terminate w/3 convenience;a w/1 ment;this w/1 gree",
        ]]);
    }
}

#[test]
fn a_line_end_hides_no_amount_and_no_korean_word() {
    assert_queries(&[
        ["pay $\n500 at 5\r\n% or 20\n€ now", r#""pay $ 500 at 5 % or 20 € now";$500;5%;€20"#, ""],
        ["a fee of $\u{200b}700", "$700", ""],
        ["2019\n$\n500\n20 €\n30\n€40", "$500;€20;€40", "$2019;€30"],
        ["손해\n배상 책임\n\n관계", "손해배상;\"손해 배상\"", "배상책임;책임관계"],
        ["손해 배상", "\"손해\n배상\"", "손해배상"],
    ]);
}

#[test]
fn trademark_signs_are_punctuation() {
    let matching = r#""acme widget";acme w/1 widget;"Acme™ Widget";Acme™"#;
    for text in ["Acme™ Widget", "Acme℠Widget", "Acme Widget"] {
        assert_queries(&[[text, matching, "tm;sm"]]);
    }
}

#[test]
fn zero_and_redacted_amounts_are_read() {
    assert_queries(&[
        ["a payment of $0.00.", "$0;$0.00", ""],
        ["a payment of $0.", "$0;$0.00", ""],
        ["Year 2 $[***], 3 $ [●], 4 $____, 5 €[*], 6 $.50", "$.50", "$2;$3;$4;€5;$6"],
        ["**2 €** or 3 €[1] or 4 $ each", "€2;€3;$4", ""],
    ]);
}

#[test]
fn a_comma_between_fields_hides_no_amount() {
    assert_queries(&[
        ["Acme,$500,2031-03-04", "$500", "$2031"],
        ["$1250.75,2031 $1,500,2031 £7,03/04/2031", "$1250.75;$1,500;£7", "$1"],
        ["Acme,36,5%,x $40,2.5%", "5%;36,5%;$40;2.5%", "36%"],
        ["2,5 %, 1.250,75 €, Total,$1,500,000,x", "2,5%;$1,500,000", "5%;€75;$1;$1,500"],
    ]);
}

#[test]
fn a_capital_v_is_an_initial_or_separates_parties() {
    let matching = r#"RAV;R.A.V.;R. A. V.;"R. A. V.";"r. a. v.";"R. A. V. v. St. Paul""#;
    for text in ["R. A. V. v. St. Paul", "R.A.V. v. St. Paul", "RAV v. St. Paul"] {
        assert_queries(&[[text, matching, "ravv"]]);
    }
    assert_queries(&[
        ["N. L. R. B. V. A. B. C. CO.", r#"NLRB;ABC;"NLRB v. ABC Co""#, ""],
        ["NLRB v. Jones", r#""N. L. R. B. V. JONES";"n. l. r. b. v. jones""#, ""],
        ["U. S. v. A. T. Co.", "US", "usv;vat"],
    ]);
}

#[test]
fn soft_hyphens_and_modifier_letters_hide_no_word() {
    assert_queries(&[
        [
            "out\u{ad}of\u{ad}pocket third\u{ad}party in\u{ad}demnity mis-\nstate\u{ad}ment",
            r#"pocket;out-of-pocket;"third party";indemnity;statement;misstatement"#,
            "",
        ],
        ["a 30\u{ad}day re\u{ad}lease", "30-day;release", ""],
        ["a re\u{ad}lease", "release", "lease"],
        ["Hawai\u{2bb}i Qur\u{2be}an", "Hawai'i;Hawai\u{2bb}i;Qur’an", ""],
    ]);
    let record = encode_text("out\u{ad}of\u{ad}pocket non-com\u{ad}pete");
    assert_lowered(&record, ["out-of-pocket;non-compete", ""], Query::from_keyword_or_phrase);
}

#[test]
fn a_lone_soft_hyphen_may_join_a_compound() {
    let text = "a third\u{ad}party re\u{ad}lease";
    assert_queries(&[[text, r#"third-party;thirdparty;"thirdparty release""#, "lease;party"]]);
    assert_lowered(&encode_text(text), ["third-party", "party"], Query::from_keyword_or_phrase);
}

#[test]
fn a_phrase_or_proximity_finds_a_compound_with_a_soft_hyphen() {
    assert_queries(&[
        [
            "all third\u{ad}party claims",
            r#""third-party claims";"all third-part*";third-par*;third-party w/1 claims;"all thirdparty""#,
            r#""third party claims";"all third-party all";claims pre/3 third-party"#,
        ],
        ["É\u{ad}tat\u{ad}major² of covid\u{ad}19 law", r#""e-tat-major of covid-19 law""#, ""],
        ["a non-third\u{ad}party fee", r#""a non-third-party fee";"third-party fee""#, ""],
        ["resign the post, re\u{ad}sign it", r#""re-sign it""#, r#""re-sign the";"re-si* the""#],
    ]);
    let record = encode_text("all third\u{ad}party claims");
    assert_lowered(&record, ["third-party claims", ""], Query::from_keyword_or_phrase);
    assert!(record.matches(&parse_stored("all NOT \"third-party claims\"", Grammar::V3)));
}

#[test]
fn a_phrase_skips_a_footnote_number() {
    assert_queries(&[
        [
            "damages² and",
            r#""damages and";"damages² and";damages w/1 and;2"#,
            "damages w/1 damages",
        ],
        ["costs.¹²,¹³ The end", r#""costs the end";"cost* the""#, r#""costs end""#],
        ["pay $500⁴ to L.L.C.⁵ now", r#""pay $500 to llc now""#, r#""pay to""#],
        ["mis-\nstated³ facts", r#""misstated facts";"stated facts""#, r#""mis facts""#],
        ["40 m² of 2 lots", r#""40 m² of";"m 2 of""#, r#""of lots""#],
        ["秘密¹保持", "秘密保持", "秘保"],
    ]);
}

#[test]
fn long_words_are_compared_whole() {
    let [start, prefix] = [256, 200].map(|length| "a".repeat(length));
    let matching = format!("{start}x;\"{start}x b\";{prefix}*");
    assert_queries(&[[&format!("{start}x b"), &matching, &format!("{start};{start}y")]]);
    assert!(parse_query(&format!("{start}*")).is_err());
    let hold = parse_stored(&format!("{start}y"), Grammar::V3);
    assert!(encode_text(&format!("{start}x")).matches(&hold));
}

#[test]
fn an_address_matches_only_its_mailbox() {
    for (mailbox, expected) in [
        ("Ann Lee <Ann@Example.com>", true),
        ("'ann@example.com'", true),
        ("SMTP:ann@example.com@NOTES", true),
        ("<bob@example.net><ann@example.com>", true),
        ("mary.ann@example.com", false),
        ("mary-ann@example.com", false),
        ("ann@example.com.au", false),
    ] {
        let record = encode_mail("a.eml", mailbox);
        for query in ["from:ann@example.com", "to:\"ann@example.com\"", "to:<ann@example.com>"] {
            assert_eq!(record.matches(&parse_query(query).unwrap()), expected, "{query} {mailbox}");
            assert!(record.matches(&parse_stored(query, Grammar::V3)), "{query} {mailbox}");
        }
        let words = "from:ann;from:example.com;from:*@example.com;from:ann@example.co*";
        assert_lowered(&record, [words, ""], |query| parse_query(query).unwrap());
    }
}

#[test]
fn a_prefix_of_an_amount_matches_in_a_field() {
    let lists = ["name:$5*;name:\"invoice $5*\"", "name:$6*"];
    assert_lowered(&encode_mail("Invoice $500.txt", ""), lists, |query| {
        parse_query(query).unwrap()
    });
}

#[test]
fn a_range_matches_padded_numbers() {
    let record = encode_body(&["month:08", "no:007", "day:5"], Body::Empty);
    let lists = ["month:8..11;month:1..9;month:01..12;no:1..100", "month:9..11;day:01..31"];
    assert_lowered(&record, lists, |query| parse_query(query).unwrap());
}

#[test]
fn a_stored_hold_covers_what_its_release_matched() {
    for (query, grammar, text) in [
        ("memo NOT \"S. E. C.\"", Grammar::V2, "memo of the SEC"),
        ("memo NOT \"R. A. V.\"", Grammar::V3, "memo on RAV"),
        ("memo NOT \"Acme™ Widget\"", Grammar::V3, "memo on Acme Widget"),
        ("notice w/5 written w/5 notice", Grammar::V3, "written notice"),
    ] {
        let record = encode_text(text);
        assert!(record.matches(&parse_stored(query, grammar)), "{query}");
        assert!(!record.matches(&parse_query(query).unwrap()), "{query}");
    }
}

#[test]
fn the_analysis_of_the_third_release_is_reproduced() {
    let text = "Acme™ Widget, Year 2 $[***], $0.00, R. A. V., a b-\nc d, 손해\n배상, $\n7";
    let record = encode_text(text).analyze_by_version(text, 3);
    let lists = ["\"acme tm widget\";$2", "\"acme widget\";$0;rav;a w/2 d;손해배상;$7"];
    assert_lowered(&record, lists, |query| parse_query(query).unwrap());
    assert!(record.is_outdated());
}
