//! The typed query syntax.

use sealdex_text::query::{QueryError, parse_query, parse_terms};

#[test]
fn parses_every_kind_of_term() {
    let query =
        parse_query(" Client:Acme “Force Majeure” a|b | c -draft|old year:2019..2021 ").unwrap();
    assert_eq!(query.keywords, ["client:acme", "force majeure"]);
    assert_eq!(query.any_of, [["a", "b", "c"], ["year:2019", "year:2020", "year:2021"]]);
    assert_eq!(query.exclude, ["draft", "old"]);
}

#[test]
fn quotes_turn_operators_off() {
    let query = parse_query(r#""-5" "a|b" "1..3" client:"Acme Inc" non-compete -"x y""#).unwrap();
    assert_eq!(query.keywords, ["-5", "a|b", "1..3", "client:acme inc", "non-compete"]);
    assert_eq!(query.exclude, ["x y"]);
}

#[test]
fn an_argument_with_spaces_is_one_keyword() {
    assert_eq!(parse_terms(&["force majeure".into()]).unwrap().keywords, ["force majeure"]);
}

#[test]
fn expands_padded_ranges_and_curly_apostrophes() {
    let query = parse_query("month:2020-09..10 O’Brien").unwrap();
    assert_eq!(query.any_of, [["month:2020-09", "month:2020-10"], ["o'brien", "o’brien"]]);
}

#[test]
fn rejects_invalid_queries() {
    for (query, expected) in [
        (" ", QueryError::NoPositiveTerm),
        ("-draft", QueryError::NoPositiveTerm),
        ("a \"b", QueryError::UnclosedQuote("a \"b".into())),
        ("a|", QueryError::EmptyKeyword("a|".into())),
        ("a - b", QueryError::EmptyKeyword("-".into())),
        ("9..1", QueryError::InvalidRange("9..1".into())),
        ("1..33", QueryError::InvalidRange("1..33".into())),
    ] {
        assert_eq!(parse_query(query), Err(expected));
    }
}
