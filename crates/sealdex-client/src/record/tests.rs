//! What queries and access rules match, on single records.

use bytes::Bytes;
use rand::prelude::*;
use sealdex_protocol::codec;
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::query::{Grammar, Query, parse_query, parse_stored_query};
use sealdex_text::{ExtractedText, FileDate, FileFields, Member};

use super::{ContentLocation, Record, build_source_query};
use crate::snapshot::{DateStamp, LoggedOperation, LoggedUpdate, UpdatedDates};
use crate::{Body, BodyKind, Document, Restriction};

fn encode_record(labels: &[&str], body: Body) -> Record {
    let keywords = labels.iter().map(|&label| label.to_owned()).collect();
    Record::encode(&Document { id: "a".into(), keywords, body }).unwrap()
}

fn encode_text(text: &str) -> Record {
    encode_record(&[], Body::Text(text.into()))
}

/// Encodes a record of format 1, whose first `label_count` terms are labels.
fn encode_format_1(terms: &[&str], label_count: u32, kind: BodyKind) -> Record {
    let packed = terms.iter().flat_map(|term| [&[term.len() as u8 - 1], term.as_bytes()].concat());
    let header = ("a", 1u8, label_count, terms.len() as u32, Bytes::from_iter(packed));
    Record(codec::encode(&(header, kind, ContentLocation::Inline(Bytes::new()))).into())
}

/// Both lists of queries are separated by semicolons.
fn assert_matches(record: &Record, matching: &str, others: &str) {
    for (queries, expected) in [(matching, true), (others, false)] {
        for query in queries.split_terminator(';') {
            assert_eq!(record.matches(&parse_query(query).unwrap()), expected, "{query}");
        }
    }
}

fn is_denied(record: &Record, keyword: &str) -> bool {
    !Restriction::new(&[], &[keyword.into()]).unwrap().allows_record(record)
}

#[test]
fn text_is_found_as_people_type_it() {
    for (text, matching, others) in [
        (
            "Force\r\n(Majeure)",
            r#""force majeure";force-majeure;maj*;maj!;"force maj*";"for! majeure";"fo* ma*""#,
            r#""majeure force";"maj* force";"for maj*""#,
        ),
        (
            "fees of $ 500.00, 5 % or 20 €",
            r#"$500;$ 500;500;$50*;5%;5 %;€20;20€;"of $500, 5% or";"of 500""#,
            "$5;500%;€500",
        ),
        (
            "500 of $500,000, $1,500 or $500.50; 5, 2.5%, .5%, 15%",
            "500;5;$500,000;0.5%;2.5%",
            "$500;5%",
        ),
        ("in 2019 $ 7", "$7", "$2019"),
        ("42 U. S. C. § 1983", r#""42 USC 1983";"42 U.S.C. 1983";42 usc 1983"#, "us;sc"),
        ("42 USC 1983", r#""42 U. S. C. § 1983";42 U. S. C. 1983"#, ""),
        (
            "42 U.S. C. 1983, U. S. v. Roe, the U. S. A court",
            r#""42 USC 1983";"42 US";"US v Roe""#,
            "usa;usv",
        ),
        ("Nestlé, Łódź, Straße, ﬁling", "Nestle;NESTLÉ;lodz;strasse;filing", "nest"),
        ("Acme, L.L.C. of the U.S.", r#"LLC;"acme llc of";L.L.C.;US;U.S."#, "ll"),
        ("Acme LLC told us", r#""Acme L.L.C. told""#, "U.S."),
        (
            "Rule 12(b)(6), § 1983, $1,000,000",
            "12(b)(6);(b)(6);§1983;§ 1983;$1,000,000",
            "12(b)(1)",
        ),
        ("3:24-cv-01877-KLM at 10:45", "3:24-cv-01877;10:45;24‑cv–01877", "3:25-cv-01877"),
        (
            "https://a.example/terms?x=1",
            "https://a.example/terms?x=1;a.example",
            "https://b.example",
        ),
        (
            "day (the “End* OR Date”) ends -2- it",
            r#""day (the "End* OR Date") ends";ends -2- it"#,
            r#""the "End" ends""#,
        ),
        ("thirty (30)-day term", "thirty (30)-day", "thirty -day"),
        (
            "arbi\u{200b}tration Miet\u{ad}vertrag",
            "arbitration;arbi\u{200b}tration;mietvertrag",
            "miet",
        ),
        ("mis-\nstatement third-\nparty", "misstatement;third-party", ""),
        ("İZMİR KADIKÖY ΑΓΩΓΉ", "izmir;kadıköy;αγωγη", ""),
        ("بَيْع שָׁלוֹם हिन्दी", "بيع;שלום;हिन्दी", "हन्द"),
        ("由白云物流\n有限公司，签订", "白云物流;物流有限;云;公司，签订", "云白;司签;公司签"),
        ("합의서를 관계 약속", "합의서;\"관계 약속\"", "계약"),
        ("ทำสัญญาจำนอง", "จำนอง;สัญญา", "จำนำ"),
        (
            "a 1 2 3 4 b",
            "a w/5 b;b /5 a;a pre/5 b;(x OR a) w/2 \"2 3\"",
            "a w/4 b;b pre/5 a;a w/5 a",
        ),
        ("a c b x x d", "a w/2 b w/1 c;a w/2 b w/3 d;a* w/1 c", "a w/2 b w/2 d"),
        ("end\u{1e}start", "end start", "\"end start\";end w/4000000000 start"),
        ("client:acme NOT this", r#""client:acme";"acme NOT this";"client: acme""#, "client:acme"),
    ] {
        assert_matches(&encode_text(text), matching, others);
    }
}

#[test]
fn labels_stay_exact() {
    let labels =
        ["café", "resume", "force majeure", "a|b", "x*", "-5", "client:Acme, Inc.", "o'neil"];
    let matching = r#"CAFÉ;"force majeure";"a|b";x*;"-5";client:"Acme, Inc.";o’neil"#;
    let others = r#"cafe;résumé;resume.;resum*;force-majeure;client:acme;café w/5 resume"#;
    for body in [Body::Empty, Body::Text("other words".into())] {
        assert_matches(&encode_record(&labels, body), matching, others);
    }
    let record = encode_text("A third party café, non‑compete");
    for (keyword, expected) in
        [("CAFÉ", true), ("non-compete", true), ("third-party", false), ("caf*", false)]
    {
        assert_eq!(record.matches(&Query::from_keyword(keyword)), expected, "{keyword}");
    }
}

#[test]
fn fields_survive_a_change_of_labels() {
    let dates = [(1_030_847_400, -5 * 3600), (0, 0)];
    let fields = FileFields {
        from: vec!["Renée Roy <renee@acme.example>".into()],
        to: vec!["Ann Lee".into(), "Bo client:beta".into()],
        dates: dates
            .map(|(unix_seconds, utc_offset_seconds)| FileDate { unix_seconds, utc_offset_seconds })
            .into(),
    };
    let body = Body::File {
        name: "Draft_lease.eml".into(),
        media_type: "message/rfc822".into(),
        words: Vec::new(),
        content: Bytes::new().into(),
        source: Some("host:/cases/a/lease.eml".into()),
        extracted: Some(ExtractedText {
            text: "hot potato".into(),
            fields,
            warning: Some("damaged".into()),
            ..ExtractedText::default()
        }),
    };
    let matching = "from:renee@acme.example;from:\"renee roy\";from:*@acme.example;to:an*;draft;\
        name:lease;name:*.eml;date:2002-08-01..2002-08-31;date:2002-08;date:..1970;has:warning;\
        \"hot potato\";hot";
    let others =
        "from:ann;to:\"lee bo\";client:beta;name:potato;date:2002-09-01..;\"potato draft\"";
    let record = encode_record(&["hot", "old"], body);
    assert_matches(&record, matching, others);
    let relabelled = record.replace_labels(&["New".into()]).unwrap();
    assert_matches(&relabelled, &format!("{matching};new"), &format!("{others};old"));
    assert_eq!(relabelled.list_labels(), ["new"]);
    assert!(relabelled.matches(&build_source_query("host:/cases/")));
    assert!(!relabelled.matches(&build_source_query("host:/cases/b/")));
    assert_matches(&encode_record(&["date:2002-08-15"], Body::Empty), "date:2002", "date:2002-07");
}

#[test]
fn any_copied_passage_finds_its_document() {
    let alphabet = "aabsSUl19    \n'’-–‑./@,_:;()§*!?|éßİıς合同のガｶﾞ계약กำั่שָׁعَकि्™½ﬁ´\u{301}\u{345}\u{ad}\u{200b}\u{200c}";
    let alphabet = Vec::from_iter(alphabet.chars());
    let mut random = StdRng::seed_from_u64(1);
    let mut passage_count = 0;
    for _ in 0..20_000 {
        let text = String::from_iter((0..40).map(|_| alphabet.choose(&mut random).unwrap()));
        let pieces =
            Vec::from_iter(text.split_inclusive([' ', '\n', '-', '.', '/', ',', '(', '合', '계']));
        let start = random.random_range(0..pieces.len());
        let passage = pieces[start..=random.random_range(start..pieces.len())].concat();
        if !sealdex_text::extract_words(&passage).is_empty() {
            // A `?` inside a word is refused if it cannot be expanded, and the error advises a space.
            let result = parse_query(&format!("\"{passage}\""));
            passage_count += usize::from(result.is_ok());
            let query =
                result.or_else(|_| parse_query(&format!("\"{}\"", passage.replace('?', " "))));
            assert!(encode_text(&text).matches(&query.unwrap()), "{passage:?} in {text:?}");
        }
    }
    assert!(passage_count > 15_000, "passage_count = {passage_count}");
}

#[test]
fn denied_keywords_cover_every_evident_reading() {
    let record = encode_record(&["matter:b", "year:2019"], Body::Empty);
    for keyword in [
        "matter:a|matter:b",
        "matter:a,matter:b",
        "matter:a, matter:b",
        "matter:a matter:b",
        "(matter:a OR matter:b)",
        "matter:a;matter:b",
        "matter:a|b",
        "matter:(a|b)",
        "matter:{b,a}",
        "[\"matter:a\", \"matter:b\"]",
        "'matter:b'",
        "\u{feff}matter:b",
        "matter:a,b",
        "matter:a, b",
        "matter: b",
        "matter : b",
        "matter:b,",
        "matter:\"b\"",
        "year:2018..2021",
    ] {
        assert!(is_denied(&record, keyword), "{keyword}");
    }
    for keyword in
        ["matter:a|matter:c", "matter:\"a,b\"", "matter:b c", "matter:b, inc.", "year:2020..2021"]
    {
        assert!(!is_denied(&record, keyword), "{keyword}");
    }
    for keyword in ["matter:b*", "matter:?", "-matter:b", "year:2021..2018"] {
        assert!(Restriction::new(&[], &[keyword.into()]).is_err(), "{keyword}");
    }
}

#[test]
fn mistyped_labels_are_inside_the_wall_in_both_formats() {
    for label in [
        "client: acme",
        "client :acme",
        "client:acme year:2019",
        "year: 2019 client: acme",
        "year:2019,client:acme",
        "draft client:acme",
        "client:acme,",
        "client:acme\u{200b}",
        "'client:acme'",
        "['year:2019', 'client:acme']",
        "client:\"acme\"",
    ] {
        for record in
            [encode_record(&[label], Body::Empty), encode_format_1(&[label], 1, BodyKind::Empty)]
        {
            assert!(is_denied(&record, "client:acme"), "{label}");
            assert_eq!(record.upgrade().list_labels(), [label]);
        }
    }
    assert!(!is_denied(&encode_record(&["client:acme, inc."], Body::Empty), "client:acme"));
}

#[test]
fn reindexing_keeps_the_date_stamp_of_an_unsealed_record_of_format_1() {
    let (hash, label) = (DocumentHash(1), "date:2001-01-01");
    let reindexed = encode_record(&[label], Body::Text("lease".into()));
    let date = reindexed.get_date();
    let records = [(1, encode_format_1(&[label, "lease"], 1, BodyKind::Text)), (2, reindexed)];
    let updates = records.map(|(index, record)| {
        let operations = vec![LoggedOperation::new(hash, Some(record))];
        (index, LoggedUpdate { operations, resolved_version: 0, guard: None })
    });
    let stamp = UpdatedDates::new(&updates).get_stamp(hash, date, None);
    assert!(date.is_some() && stamp == DateStamp { index: 1, ..DateStamp::PUBLICATION });
}

#[test]
fn every_word_of_format_1_still_denies_its_text() {
    let text =
        "Café O’Brien’s bob@acme.com 2018–2021 U.S. $1,250.50 foo\u{200b}bar 秘密保持契約 계약서를";
    let words = "café o’brien’s o'brien bob@acme.com acme.com 2018–2021 u.s. 1,250.50 foo 秘密保持契約 保持 계약서를";
    let words = Vec::from_iter(words.split(' '));
    let outdated = encode_format_1(&words, 0, BodyKind::Text);
    for record in [encode_text(text), outdated.upgrade(), outdated.clone()] {
        for word in &words {
            assert!(
                is_denied(&record, word) && record.matches(&Query::from_keyword(word)),
                "{word}"
            );
        }
    }
    assert!(outdated.upgrade().is_outdated() && !encode_text(text).is_outdated());
    assert_matches(&outdated, "cafe;US", "tea");
}

fn encode_file(labels: &[&str], extracted: ExtractedText) -> Record {
    let body = Body::File {
        name: "mail".into(),
        media_type: "application/mbox".into(),
        words: vec!["imported".into()],
        content: Bytes::new().into(),
        source: None,
        extracted: Some(extracted),
    };
    encode_record(labels, body)
}

/// Returns a file with the dates 2026, 2005 and 2008, whose members have the dates at `date_indexes`.
fn create_mail(date_indexes: &[Option<u32>]) -> ExtractedText {
    let dates = [1_770_000_000, 1_110_000_000, 1_210_000_000];
    let dates = dates.map(|unix_seconds| FileDate { unix_seconds, utc_offset_seconds: 0 });
    let members = (0..).zip(date_indexes).map(|(index, &date)| Member {
        parts: index..index + 1,
        from: vec![index],
        to: Vec::new(),
        date,
    });
    ExtractedText {
        text: "Lease, draft\u{1e}Lease, final".into(),
        fields: FileFields {
            from: vec!["Ann".into(), "Bo".into()],
            to: Vec::new(),
            dates: dates.into(),
        },
        members: members.collect(),
        ..ExtractedText::default()
    }
}

#[test]
fn a_document_has_the_date_of_its_label_or_else_its_own() {
    let message = create_mail(&[Some(0)]);
    assert_matches(&encode_file(&[], message.clone()), "date:2026", "date:..2010");
    assert_matches(&encode_file(&["date:1999-01-02"], message), "date:1999", "date:2000..");
    assert_matches(&encode_file(&[], create_mail(&[None])), "", "date:1900..");
    assert_matches(
        &encode_file(&[], create_mail(&[Some(0), Some(1)])),
        "date:2026;date:2005",
        "date:2008",
    );
}

#[test]
fn a_deletion_takes_a_text_with_several_messages_only_by_its_labels() {
    for (date_indexes, query, expected) in [
        ([Some(1), Some(2)], "client:a", true),
        ([Some(1), Some(2)], "client:a OR draft", true),
        ([Some(1), Some(2)], "client:a NOT rebate", false),
        ([Some(1), Some(0)], "date:..2010", false),
        ([Some(1), None], "date:..2010", false),
        ([Some(1), Some(2)], "draft", false),
        ([Some(1), Some(2)], "from:ann", false),
    ] {
        let record = encode_file(&["client:a"], create_mail(&date_indexes));
        let parsed = parse_query(query).unwrap();
        assert!(record.matches(&parsed), "{query}");
        assert_eq!(record.certainly_matches(&parsed), expected, "{query} {date_indexes:?}");
    }
}

#[test]
fn a_legacy_query_has_its_former_and_its_current_meaning() {
    for (query, record, expected) in [
        (r#""force majeure" or "act of god""#, encode_text("act of God"), &[false, true][..]),
        ("client:a x or y", encode_text("y"), &[false, true]),
        ("a and not b", encode_text("a and not b"), &[true, false]),
        ("a and not b", encode_text("a"), &[false, true]),
        ("$500", encode_text("500"), &[true, false]),
        (r#""trade secret*""#, encode_text("trade secrets"), &[false, true]),
        ("date:2005", encode_file(&[], create_mail(&[Some(0)])), &[true, false]),
        ("date:2020 to 2030", encode_file(&[], create_mail(&[Some(0)])), &[false, true]),
        ("amt:1.5..10", encode_record(&["amt:1.7"], Body::Empty), &[true]),
        (r#"client:a OR "b c" OR indemn*"#, encode_text("indemnity"), &[true]),
    ] {
        let meanings = parse_stored_query(query, Grammar::V2).unwrap();
        assert_eq!(
            Vec::from_iter(meanings.iter().map(|meaning| record.matches(meaning))),
            expected,
            "{query}"
        );
    }
}

#[test]
fn reindexing_keeps_text_and_fields_that_the_new_extraction_lacks() {
    let record = encode_file(&[], create_mail(&[]));
    let extracted = ExtractedText { text: "$5 lease draft".into(), ..ExtractedText::default() };
    assert_matches(
        &record.replace_analysis(extracted, [0; 32]),
        "$5;\"lease final\";from:bo;date:2026",
        "",
    );
}

#[test]
fn denied_label_covers_an_accented_one_that_an_earlier_release_stored() {
    let restriction = crate::Restriction::new(&[], &["client:cafe".into()]).unwrap();
    for format in [1u8, 2] {
        let header = (&b"id"[..], format, 1u32, 1u32, "\u{b}client:café".as_bytes());
        let mut bytes = sealdex_protocol::codec::encode(&header);
        // Format 2 has empty details.
        bytes.extend((format == 2).then_some(0));
        let body = (crate::BodyKind::Empty, super::ContentLocation::Inline(Default::default()));
        sealdex_protocol::codec::encode_into(&body, &mut bytes);
        let record = Record(bytes.into());
        assert!(!restriction.allows_record(&record), "{format}");
        assert_eq!(record.upgrade().list_labels(), ["client:café"]);
    }
}

/// Encodes a text as analyzer 3 did. `terms` are its one word, and then those of `label`.
fn encode_format_2(label: &str, terms: &[&str]) -> Record {
    let packed = terms.iter().flat_map(|term| [&[term.len() as u8 - 1], term.as_bytes()].concat());
    let header = ("a", 2u8, 0u32, terms.len() as u32, Bytes::from_iter(packed));
    let details = super::layout::Details {
        analyzer_version: 3,
        word_count: 1,
        labels: vec![label],
        members: Some(Vec::new()),
        ..Default::default()
    };
    let body = (BodyKind::Text, ContentLocation::Inline(Bytes::new()));
    Record(codec::encode(&(header, Bytes::from(codec::encode(&details)), body)).into())
}

#[test]
fn variants_that_format_2_indexed_as_labels_remain_only_for_walls() {
    let label = "adverse client:acme";
    let record = encode_format_2(label, &["public", label, "client:acme", "M:text"]);
    assert_matches(&record, "public;\"adverse client:acme\"", "client:acme");
    assert!(is_denied(&record, "client:acme") && record.upgrade().is_outdated());
    assert!(record.matches(&Query::select_outdated_documents()));
    assert!(record.may_match(&parse_query("lease").unwrap(), sealdex_text::ANALYZER_VERSION));
    for (required, expected) in [(label, true), ("client:acme", false), ("public", false)] {
        let restriction = Restriction::new(&[required.into()], &[]).unwrap();
        assert_eq!(restriction.allows_record(&record), expected, "{required}");
    }
    let labeled = encode_format_2("public", &["public", "M:text"]);
    assert!(Restriction::new(&["public".into()], &[]).unwrap().allows_record(&labeled));
}
