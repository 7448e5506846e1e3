//! The words that a text is indexed under.

use rand::prelude::*;
use sealdex_text::limits::{MAX_FILE_WORDS, MAX_TERM_BYTES};
use sealdex_text::query::Query;
use sealdex_text::term::{Field, HAS_TEXT};
use sealdex_text::{Analyzer, ExtractedText, extract_words, normalize_keyword, restore_text};

#[test]
fn words_are_found_as_people_type_them() {
    for (text, typed_words) in [
        ("(“Lease”), ‘rent’; «café»…end—dash", "LEASE rent café end dash"),
        ("Cafe\u{301} STRASSE ﬁling", "café Straße filing"),
        ("O’Brien-Smith’s lawyers’", "O'Brien O’Brien Smith smith's o'brien-smith lawyers"),
        ("non\u{2011}compete/non-solicit", "non-compete non-solicit compete"),
        ("<bob.lee@acme.com>", "bob.lee@acme.com acme.com lee"),
        ("the U.S. and AT&T's $1,250.50, §12.3.", "U.S. u.s AT&T 1,250.50 12.3"),
        ("Acme™ damages² in\u{ad}demnity _stressed_", "acme damages indemnity stressed"),
        ("com\u{ad}\npany’s Wash\u{ad}\r\n ington", "company washington"),
        ("defen-\n  dant Fed- \r\n\r\neral", "defendant federal"),
        ("2018–2021 a,b", "2018-2021 2021 b"),
        ("本合同适用法律。東京で契約した", "合同 法律 東京 契約"),
        ("हिन्दी अनुबंध। Договор", "हिन्दी अनुबंध договор"),
    ] {
        let words = extract_words(text);
        for typed_word in typed_words.split(' ') {
            let is_found = Query::from_keyword(typed_word).evaluate(&mut |leaf| {
                let Query::Term(term) = leaf else { return None };
                Some(term == HAS_TEXT || words.iter().any(|word| word == term))
            });
            assert_eq!(is_found, Some(true), "{typed_word} is not in {words:?}");
        }
    }
}

#[test]
fn units_and_page_numbers_give_no_further_reading() {
    for (text, absent_word) in [("($50,000U.S.)", "$50"), ("end\n-9-\n\n11 more", "9-11")] {
        let words = extract_words(text);
        assert!(!words.iter().any(|word| word == absent_word), "{words:?}");
    }
}

#[test]
fn text_cannot_produce_a_label_that_access_rules_use() {
    assert_eq!(extract_words("client:acme client：acme"), ["client", "acme"]);
}

#[test]
fn oversized_words_have_distinct_terms_within_the_limit() {
    let longest = "a".repeat(MAX_TERM_BYTES);
    let words = extract_words(&format!("{longest} {longest}b {longest}d-c"));
    assert_eq!(Vec::from_iter(words.iter().map(String::len)), [256, 256, 256, 1]);
    assert_eq!([&words[0], &words[3]], [&longest, "c"]);
    assert_eq!(std::collections::BTreeSet::from_iter(&words).len(), 4);
    assert_eq!(extract_words(&"a's".repeat(100_000)), ["a", "sa", "s"]);
}

#[test]
fn words_are_normalized_distinct_and_independent_of_context() {
    let alphabet: Vec<char> =
        "asS1 '’-–./@,_:éßİς合ก™½\u{301}\u{345}\u{ad}\u{200c}".chars().collect();
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..20_000 {
        let [left, right]: [String; 2] =
            [(); 2].map(|()| (0..6).map(|_| alphabet.choose(&mut random).unwrap()).collect());
        let mut expected = [extract_words(&left), extract_words(&right)].concat();
        expected.sort();
        expected.dedup();
        let mut words = extract_words(&format!("{left} ; {right}"));
        words.sort();
        assert_eq!(words, expected, "{left:?} {right:?}");
        assert!(words.iter().all(|word| !word.is_empty() && normalize_keyword(word) == *word));
    }
}

#[test]
fn restored_text_gives_the_same_token_stream() {
    let analyze_text = |text: &str| {
        let mut analyzer = Analyzer::default();
        analyzer.add_text(Field::Text, text);
        restore_text(&Vec::from_iter(analyzer.iter_words()), analyzer.get_stream())
    };
    let restored = analyze_text("Acmé, L.L.C.\u{1e}合同，法律x 관계 약속");
    assert_eq!(restored, "acme l\u{200b}l\u{200b}c \u{1e}合同;法律x 관계;약속");
    assert_eq!(analyze_text(&restored), restored);
    for (text, expected) in [
        ("$ 1,500.00 and 7", "$1,500.00; and 7 "),
        ("0.5 %, (.5%), 20 €", "0.5%; .5%; €20; "),
        ("fees¹² of $5.³ 4", "fees ¹²of $5; ³4 "),
        (
            "Third\u{ad}party² of mis-\nstate\u{ad}ment",
            "third\u{ad}party ²of mis\u{200b}state\u{ad}ment ",
        ),
        ("U.S. C. x", "u.s. c. x. ;"),
    ] {
        assert_eq!([analyze_text(text), analyze_text(expected)], [expected; 2]);
    }
}

/// Stored indexes depend on this. If new Unicode data changes it, raise `ANALYZER_VERSION`.
#[test]
fn terms_of_every_character_are_pinned() {
    let mut hash = 0xcbf2_9ce4_8422_2325_u64;
    for character in char::MIN..=char::MAX {
        let text = format!("{character}a{character}{character}1");
        let terms = extract_words(&text).join(" ") + &normalize_keyword(&text);
        terms
            .bytes()
            .for_each(|byte| hash = (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3));
    }
    assert_eq!((sealdex_text::ANALYZER_VERSION, hash), (5, 14_499_480_011_297_919_005));
}

/// The hash is that of an analyzer that read every token, compound and character one at a time.
#[test]
fn terms_and_streams_of_random_texts_are_pinned() {
    const PIECES: &str = "a|b|v|V|V.|U|S|I|s|'s|of|the|Word|abcdefghijklmno|abcdefghijklmnop|0|00|1|\
        25|500|.|.|,|-|-|'|’|‘|/|@|_|&|(|)|[|*|$|%|€|£| | | | | | |  |\n|\r\n|\t|\x0b|\x0c|\0|\x1e|;|:|§|\
        ¶|–|—|“|”|•|…|²|¹|\u{1680}|\u{ad}|\u{200b}|\u{200c}|\u{2010}|\u{2028}|\u{a0}|\u{301}|\u{338}|=|\
        é|ß|合|관|ก|™|½|⁄|٣|д";
    let pieces = Vec::from_iter(PIECES.split('|'));
    // Unlike those of `rand`, these numbers are the same in every release.
    let mut numbers = blake3::Hasher::new().finalize_xof();
    let mut choose_index = |count: usize| {
        let mut byte = [0];
        numbers.fill(&mut byte);
        usize::from(byte[0]) % count
    };
    let mut hasher = blake3::Hasher::new();
    for index in 0..50_000 {
        let mut alphabet = Vec::from([" ", " ", "ab", "1", "."]);
        alphabet.truncate(index % 2 * 5);
        alphabet.extend((0..3 + choose_index(25)).map(|_| pieces[choose_index(pieces.len())]));
        let text = String::from_iter(
            (0..choose_index(90)).map(|_| alphabet[choose_index(alphabet.len())]),
        );
        let max_words = if index % 11 == 0 { 5 } else { usize::MAX };
        let version = [5, 5, 5, 3, 2][index % 5];
        let mut analyzer = Analyzer::with_limits(max_words, usize::MAX).with_version(version);
        analyzer.add_text(if index % 7 == 0 { Field::From } else { Field::Text }, &text);
        hasher.update(Vec::from_iter(analyzer.iter_words()).join(" ").as_bytes());
        hasher.update(analyzer.get_stream());
    }
    assert_eq!(
        (sealdex_text::ANALYZER_VERSION, &hasher.finalize().to_hex()[..16]),
        (5, "17f622087cdf2028")
    );
}

#[test]
fn words_beyond_the_limit_of_a_file_are_reported() {
    let text = String::from_iter((0..=MAX_FILE_WORDS).map(|number| format!("{number} ")));
    let extracted = ExtractedText { text, warning: Some("damaged".into()), ..Default::default() };
    let (mut analyzer, warning) = extracted.analyze_text();
    assert_eq!(warning.unwrap(), "damaged; only the first 900000 distinct words are indexed");
    analyzer.add_file_fields("ledger", &[], &[]);
    assert_eq!(analyzer.iter_words().nth(MAX_FILE_WORDS), Some("ledger"));
}
