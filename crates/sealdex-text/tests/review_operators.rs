//! `?`, `~1` and `NOT w/5`, which lists of search terms have.

use sealdex_text::Analyzer;
use sealdex_text::query::{
    DocumentText, Grammar, Query, QueryHint, list_hints, parse_hold_coverage, parse_query,
    parse_stored_query,
};
use sealdex_text::term::{Field, HAS_TEXT};

fn matches_text(query: &Query, field: Field, text: &str) -> bool {
    let mut analyzer = Analyzer::default();
    analyzer.add_text(field, text);
    let words = &Vec::from_iter(analyzer.iter_words().map(str::as_bytes));
    let document =
        DocumentText { words, stream: analyzer.get_stream(), dates: &[], file_dates: &[] };
    let outcome = query.evaluate(&mut |leaf| match leaf {
        Query::Term(term) => Some(term == HAS_TEXT || analyzer.contains_word(term)),
        Query::Prefix(prefix) => Some(words.iter().any(|word| word.starts_with(prefix.as_bytes()))),
        Query::Check(check) => check.evaluate_document(document),
        _ => Some(false),
    });
    outcome == Some(true)
}

fn assert_matches(field: Field, cases: &[(&str, &str, &str)]) {
    for (text, ..) in cases {
        let [stored] = &parse_stored_query(text, Grammar::V5).unwrap()[..] else {
            panic!("{text}")
        };
        // Only the frozen meaning of a wildcard differs, because it has fewer letters.
        assert!(text.contains('?') || *stored == parse_query(text).unwrap(), "{text}");
    }
    assert_parsed_matches(field, cases, |text| parse_hold_coverage(text, Grammar::V5).unwrap());
    assert_parsed_matches(field, cases, |text| {
        Query::any(parse_stored_query(text, Grammar::V5).unwrap())
    });
    assert_search_matches(field, cases);
}

fn assert_search_matches(field: Field, cases: &[(&str, &str, &str)]) {
    assert_parsed_matches(field, cases, |text| parse_query(text).unwrap());
}

fn assert_parsed_matches(field: Field, cases: &[(&str, &str, &str)], parse: fn(&str) -> Query) {
    for (text, matching, others) in cases {
        let query = parse(text);
        for (texts, expected) in [(matching, true), (others, false)] {
            for content in texts.split('|') {
                assert_eq!(matches_text(&query, field, content), expected, "{text} in {content}");
            }
        }
    }
}

#[test]
fn a_question_mark_stands_for_one_character() {
    assert_matches(
        Field::Text,
        &[
            ("wom?n", "a Woman|women|womén", "womn|womaan|wom n|womans"),
            ("appl?", "apple|apply", "appl|apples"),
            ("?ent", "rent|lent", "ent|spent"),
            ("20??", "2019|20ab", "201|20190"),
            ("organi?at*", "organisations|organization", "organic"),
            ("дог?вор", "Договор", "догвор"),
            ("co-own?r", "co-owner|co owner", "owner"),
            ("sm?th w/2 j?nes", "Smyth and Jones", "Smith a b Jones"),
            ("\"wom?n rights\"", "women rights|wom?n rights", "rights women"),
            ("\"is he liable?\"", "Is he liable?", "is he"),
        ],
    );
    assert_matches(Field::From, &[("from:sm?th", "Ann Smyth|smith@a.example", "Smth")]);
    assert_matches(Field::Subject, &[("subject:wom?n", "Women", "man")]);
    for text in ["client:ac?e", "法?", "???", "a?? b?? c?? d??"] {
        assert!(!parse_query(text).is_ok_and(|query| query.count_leaves() > 2), "{text}");
    }
}

#[test]
fn a_negated_proximity_needs_one_occurrence_that_is_far_from_all_others() {
    assert_matches(
        Field::Text,
        &[
            (
                "apple NOT w/2 pie",
                "apple|apple a b pie|apple pie a b apple|pie\u{1e}apple",
                "pie|apple a pie|pie a apple",
            ),
            ("apple NOT pre/2 pie", "pie apple|apple a b pie", "apple a pie"),
            (
                "privileged NOT w/1 \"privileged and confidential\"",
                "privileged and confidential, so it is privileged",
                "privileged and confidential",
            ),
            (
                "(appl* OR pear) NOT /1 (pie OR \"a b c\")",
                "apples|pear x pie",
                "a b c pear|apples pie",
            ),
        ],
    );
}

#[test]
fn wildcards_and_edits_stand_for_every_letter_of_their_alphabet() {
    assert_search_matches(
        Field::Text,
        &[
            ("stra?e", "Straße|strafe", "strae"),
            ("bo?", "box|boß|boss|boæ|boœ|boĳ", "bo|book|both|boþ|boue|bosss"),
            ("?алаган", "Ґалаган|Галаган", "алаган"),
            ("?аза?", "Қазақ", "аза"),
            ("?liyev", "Əliyev", "liyev"),
            ("grob~1", "Groß|grab", "grosse"),
        ],
    );
}

#[test]
fn the_fourth_grammar_has_neither() {
    for text in ["wom?n", "apple NOT w/2 pie"] {
        assert!(parse_stored_query(text, Grammar::V4).is_err(), "{text}");
    }
}

/// The optimal string alignment distance.
fn compute_edit_distance(left: &[u8], right: &[u8]) -> usize {
    let ([left_first, left_rest @ ..], [right_first, right_rest @ ..]) = (left, right) else {
        return left.len() + right.len();
    };
    let mut distance = (1 + compute_edit_distance(left_rest, right))
        .min(1 + compute_edit_distance(left, right_rest))
        .min(usize::from(left_first != right_first) + compute_edit_distance(left_rest, right_rest));
    if left_rest.first() == Some(right_first) && right_rest.first() == Some(left_first) {
        distance = distance.min(1 + compute_edit_distance(&left[2..], &right[2..]));
    }
    distance
}

#[test]
fn edit_distance_of_all_short_words_equals_the_reference() {
    let (mut words, mut longest) = (Vec::new(), vec![String::new()]);
    for _ in 0..4 {
        longest = longest
            .iter()
            .flat_map(|word| ["a", "z", "0"].map(|last| word.clone() + last))
            .collect();
        words.extend(longest.clone());
    }
    for word in &words {
        let query = parse_query(&format!("{word}~1")).unwrap();
        for other in &words {
            let expected = compute_edit_distance(word.as_bytes(), other.as_bytes()) <= 1;
            assert_eq!(matches_text(&query, Field::Text, other), expected, "{word}~1 in {other}");
        }
    }
}

#[test]
fn edit_distance_applies_to_folded_words_fields_and_proximity() {
    assert_search_matches(
        Field::Text,
        &[
            ("Smith~1", "smith|Smyth|smiht|smit|O'Smiths|sm1th", "smythe|sm ith|smi"),
            ("Müller~1,", "Mueller|muller|Möller|Mœller", "Moehler"),
            ("straße~1", "Strase|Strassen", "Stras"),
            ("договор~1", "Договора|догвор", "договорами"),
            ("ганок~1 ґанок~1", "Ґанок|ганок", "ґанки"),
            ("aliyev~1 Əliyev~1", "Əliyev|Aliyev", "Əliyeva"),
            ("казак~1", "Қазак|казақ", "қазақ"),
            ("λόγος~1", "λογοσ|λόγους", "λόγια"),
            ("lease -draft~1", "lease|lease drafted", "lease darft"),
            ("trade pre/1 secret~1", "trade secert", "secert trade|trade a secret"),
            ("smith~1 NOT w/2 jones~1", "Smyth a b Janes", "Smyth and Janes"),
            ("\"progra~1\"", "PROGRA~1", "program"),
        ],
    );
    assert_search_matches(Field::From, &[("from:smith~1", "Ann Smyth", "Smythe")]);
    assert_search_matches(Field::Subject, &[("Subject:lease~1", "Laese", "lessee")]);
    assert!(list_hints("\"trade secret~1\"") == [QueryHint::QuotedEditDistance]);
}

#[test]
fn edit_distance_that_cannot_be_exact_is_refused() {
    let long_word = "ab".repeat(16);
    assert!(parse_query(&format!("{long_word}~1")).is_ok());
    for (text, expected) in [
        ("lease~2", "the only edit distance is 1"),
        ("lease~0.8", "the only edit distance is 1"),
        ("o'brien~1", "the only edit distance is 1"),
        ("leas*~1", "the only edit distance is 1"),
        ("smith～1", "write `smith~1`"),
        ("東京~1", "the only edit distance is 1"),
        ("leaseд~1", "the only edit distance is 1"),
        (&format!("{long_word}a~1"), "at most 32 letters"),
        (&format!("{long_word}~1 {long_word}~1"), "more than 4096 words"),
        ("\"trade secret\"~1", "a w/5 b"),
        ("client:acme~1", "a label matches whole"),
    ] {
        let message = parse_query(text).unwrap_err().to_string();
        assert!(message.contains(expected), "{text}: {message}");
    }
}
