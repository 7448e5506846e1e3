//! `?` and `NOT w/5`, which lists of search terms have.

use sealdex_text::Analyzer;
use sealdex_text::query::{DocumentText, Grammar, Query, parse_query, parse_stored_query};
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
    for (text, matching, others) in cases {
        let query = parse_query(text).unwrap();
        assert_eq!(parse_stored_query(text, Grammar::V5), Ok(vec![query.clone()]), "{text}");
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
fn the_fourth_grammar_has_neither() {
    for text in ["wom?n", "apple NOT w/2 pie"] {
        assert!(parse_stored_query(text, Grammar::V4).is_err(), "{text}");
    }
}
