//! What holds and rules cover beside their frozen meanings, and what new ones may not have.

use sealdex_text::query::{
    DocumentText, ExtraSteps, Grammar, Query, check_and_compare_grammars, check_denied_keyword,
    check_storable_forms, join_arguments, may_have_lost_symbols, parse_denied_keyword,
    parse_hold_coverage, parse_query, parse_rule_coverage, spell_denied_keyword,
};
use sealdex_text::term::{CUT_MARK, Field, HAS_TEXT};
use sealdex_text::{Analyzer, PART_SEPARATOR, normalize_keyword};

fn matches_text(query: &Query, text: &str) -> bool {
    let mut analyzer = Analyzer::default();
    analyzer.add_text(Field::Text, text);
    let words = Vec::from_iter(analyzer.iter_words().map(str::as_bytes));
    let document =
        DocumentText { words: &words, stream: analyzer.get_stream(), dates: &[], file_dates: &[] };
    query.evaluate(&mut |leaf| match leaf {
        Query::Term(term) => Some(term == HAS_TEXT || analyzer.contains_word(term)),
        Query::Check(check) => check.evaluate_with_steps(document, ExtraSteps::PerPart),
        _ => Some(false),
    }) == Some(true)
}

fn hides_text(keyword: &str, grammar: Grammar, text: &str) -> bool {
    matches_text(&Query::any(parse_rule_coverage(keyword, grammar).unwrap()), text)
}

#[test]
fn a_new_rule_hides_the_text_that_it_was_copied_from() {
    let symbols = ('\u{a0}'..='\u{33ff}').chain(['🅪', '🅫']).filter(|symbol| {
        !symbol.is_whitespace() && normalize_keyword(&symbol.to_string()) != symbol.to_string()
    });
    for symbol in symbols.filter(|symbol| !symbol.is_alphabetic()) {
        for keyword in [format!("Falcon{symbol}"), format!("Project X{symbol} deal")] {
            let search = join_arguments(std::slice::from_ref(&keyword));
            let search = search.and_then(|query| parse_query(&query));
            if search.is_ok_and(|query| matches_text(&query, &keyword))
                && check_denied_keyword(&keyword).is_ok()
            {
                let stored = spell_denied_keyword(&keyword);
                assert!(hides_text(&stored, Grammar::V6, &keyword), "{keyword}");
            }
        }
    }
    assert!(hides_text(&spell_denied_keyword("Falcon™, Eagle℠"), Grammar::V6, "Eagle℠"));
    assert_eq!(spell_denied_keyword(" Client:Acme™ "), "client:acmetm");
    assert_eq!(spell_denied_keyword("Project Falcon"), "project falcon");
}

#[test]
fn only_a_normalized_rule_of_an_earlier_release_hides_its_possible_symbols() {
    for text in ["Falcon™", "Prism Falcon℠", "H₂O rights", "Unit 4½", "area m²"] {
        let stored = normalize_keyword(text);
        assert!(hides_text(&stored, Grammar::V4, text) && hides_text(&stored, Grammar::V5, text));
        assert!(!hides_text(&stored, Grammar::V6, text), "{text}");
    }
    for (keyword, text) in [("atm", "a bank"), ("itsm", "it is"), ("bates:ab10..20", "ab 1 0 20")] {
        assert!(!hides_text(keyword, Grammar::V5, text), "{keyword}");
    }
}

#[test]
fn a_stored_hold_covers_both_meanings_of_a_quoted_wildcard() {
    for (query, text) in [
        ("\"müll?r\"", "Herr Müller"),
        ("\"j??n sm??h m??y\"", "John Smith, Mary"),
        ("herr -\"müll?r\"", "Herr Müller"),
    ] {
        assert!(matches_text(&parse_hold_coverage(query, Grammar::V5).unwrap(), text), "{query}");
    }
}

#[test]
fn a_wildcard_is_expanded_or_refused() {
    for (query, text) in [
        ("müll?r", "Müller"),
        ("\"Müll?r\"", "Muller"),
        ("\"is sm?th liable?\"", "Is Smith liable?"),
        ("\"sm??h? really???\"", "Smith? Really???"),
        ("\"sm?th at https://a.com/b?c\"", "Smith at https://a.com/b?c"),
        ("\"你好?\"", "你好?"),
    ] {
        assert!(matches_text(&parse_query(query).unwrap(), text), "{query}");
    }
    for query in ["\"j??n sm??h m??y\"", "\"b???k\"", "\"张?明\"", "name:张?明"] {
        assert!(parse_query(query).is_err() && check_storable_forms(query).is_err(), "{query}");
        assert!(check_denied_keyword(query).is_err(), "{query}");
    }
}

#[test]
fn a_range_has_one_meaning_whatever_its_name() {
    for name in ["fee/hour", "p&l", "_amount", "#units", "a/b2"] {
        for range in ["100..", "..50", "-5..5", "1.5..10", "1..12", "2024-03-01..2024-03-02"] {
            let [plain, quoted] = [format!("{name}:{range}"), format!("\"{name}\":{range}")];
            assert_eq!(parse_query(&plain).unwrap(), parse_query(&quoted).unwrap(), "{plain}");
            let is_storable = check_storable_forms(&quoted).is_ok();
            assert_eq!(check_storable_forms(&plain).is_ok(), is_storable, "{plain}");
            let argument = join_arguments(&[format!("{plain} invoice")]).unwrap();
            assert_eq!(parse_query(&argument), parse_query(&format!("{quoted} invoice")));
        }
    }
}

#[test]
fn a_word_at_a_cut_counts_only_if_no_occurrence_has_the_neighbor() {
    let query = parse_query("privileged NOT w/3 \"this notice\"").unwrap();
    for (text, passage, expected) in [
        ("this notice is privileged", "is privileged a b c d", false),
        ("this notice a b privileged", "notice a b privileged a b c d", false),
        ("this notice is privileged", "a b c d privileged a b c d", true),
        ("this notice", "privileged a b c d", true),
    ] {
        let text = format!("{text}{PART_SEPARATOR}{CUT_MARK} {passage} {CUT_MARK}");
        assert_eq!(matches_text(&query, &text), expected, "{text}");
    }
}

/// The checks of a new rule skip parses. Their results must be those of comparing whole coverages.
#[test]
fn shortcuts_of_a_new_rule_equal_their_definitions() {
    let parts = [
        "matter:1001",
        "Client:Acme™",
        "co2",
        "CO₂",
        "falcontm",
        "Project Falcon",
        "subject:Sale",
        "cc:ann@a.example",
        "has:ocr",
        "Year:2018..2021",
        "\"Force Majeure\"",
        "İstanbul",
        "1½",
        "x2y3",
    ];
    let mut outcomes = std::collections::BTreeSet::new();
    for (first, second) in parts.iter().flat_map(|first| parts.map(|second| (first, second))) {
        let joined = [" ", ", ", " OR ", " or ", " w/5 ", "|"]
            .map(|separator| format!("{first}{separator}{second}"));
        for typed in joined.into_iter().chain([format!(" {first} ")]) {
            let Ok(hides_more) = check_and_compare_grammars(&typed) else { continue };
            let (stored, normalized) = (spell_denied_keyword(&typed), normalize_keyword(&typed));
            let is_equivalent = parse_rule_coverage(typed.trim(), Grammar::V6)
                == parse_rule_coverage(&normalized, Grammar::V6);
            assert_eq!(stored, if is_equivalent { &normalized } else { typed.trim() });
            let [earlier, later] =
                [Grammar::V4, Grammar::V5].map(|grammar| parse_denied_keyword(&stored, grammar));
            assert_eq!(hides_more, earlier != later, "{typed}");
            let [lost, kept] =
                [Grammar::V5, Grammar::V6].map(|grammar| parse_rule_coverage(&stored, grammar));
            assert_eq!(may_have_lost_symbols(&stored), lost != kept, "{typed}");
            outcomes.extend([is_equivalent, hides_more, lost != kept].into_iter().enumerate());
        }
    }
    assert_eq!(outcomes.len(), 6, "{outcomes:?}");
    assert!(check_denied_keyword("a NOT ").is_err());
}
