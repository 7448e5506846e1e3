//! Labels whose name is in quotes, in ranges and in access rules.

use sealdex_text::query::{
    Grammar, Query, RuleError, check_denied_keyword, parse_denied_keyword, parse_query,
    parse_required_keyword, parse_stored_query,
};
use sealdex_text::term::is_range_term;

fn matches_label(queries: &[Query], label: &str) -> bool {
    let expected = Query::from_term(label);
    queries.iter().any(|query| query.evaluate(&mut |leaf| Some(*leaf == expected)) == Some(true))
}

#[test]
fn required_keyword_loses_the_quotes_of_its_name() {
    for (keyword, expected) in [
        ("\"401k\":2019", "401k:2019"),
        ("“matter no”:1042", "matter no:1042"),
        ("\"matter no\":\"1..3, 5\"", "matter no:1..3, 5"),
        ("\"a|b\":acme, inc.", "a|b:acme, inc."),
    ] {
        assert_eq!(parse_required_keyword(keyword).as_deref(), Ok(expected));
    }
}

#[test]
fn required_keyword_with_a_quoted_name_is_one_label() {
    for keyword in ["\"401k\":2018..2020", "\"401k\":a,b", "\"401k\":1 \"m&a\":2"] {
        let expected = RuleError::SeveralKeywords { keyword: keyword.into() };
        assert_eq!(parse_required_keyword(keyword), Err(expected));
    }
    let keyword = "\"401k\": 2019";
    let expected =
        RuleError::AmbiguousKeyword { keyword: keyword.into(), label: "401k:2019".into() };
    assert_eq!(parse_required_keyword(keyword), Err(expected));
}

#[test]
fn range_after_a_quoted_name_lists_its_labels() {
    for [range, expected] in [
        [r#""Matter No":09..10"#, r#""matter no":09|"matter no":10"#],
        [r#"+"401k":2018..2019"#, r#""401k":2018|"401k":2019"#],
        [r#"a -"m&a":x1..2"#, "a -(m&a:x1|m&a:x2|m&a:x01|m&a:x02)"],
        [
            r#""due on":2002-08-31..2002-09-01"#,
            r#""due on":2002-08-31|"due on":2002-09-01|"due on":20020831|"due on":20020901"#,
        ],
    ] {
        let labels = parse_query(range).unwrap().replace_leaves(&|leaf, _| match leaf {
            Query::Term(term) if is_range_term(term) => Query::from_constant(false),
            _ => leaf.clone(),
        });
        assert_eq!(Ok(labels), parse_query(expected), "{range}");
    }
    assert_eq!(parse_query(r#""m&a":"1..9""#), Ok(Query::from_term("m&a:1..9")));
}

#[test]
fn invalid_range_after_a_quoted_name_is_refused_and_a_wide_one_in_a_rule() {
    for value in ["9..1", "1..", "1..999999", "1.5..10", "2002-08-01..2003"] {
        let range = format!("\"matter no\":{value}");
        let is_wide = ["1..", "1..999999", "1.5..10"].contains(&value);
        assert_eq!(parse_query(&range).is_ok(), is_wide, "{range}");
        assert!(check_denied_keyword(&range).is_err(), "{range}");
        // A stored wall keeps hiding the literal label.
        let queries = parse_denied_keyword(&range, Grammar::V4).unwrap();
        assert!(matches_label(&queries, &format!("matter no:{value}")), "{range}");
    }
}

#[test]
fn walls_and_stored_holds_cover_the_range_and_the_literal_label() {
    let range = "\"matter no\":1040..1050";
    assert_eq!(check_denied_keyword(range), Ok(()));
    for queries in [
        parse_denied_keyword(range, Grammar::V4).unwrap(),
        parse_stored_query(range, Grammar::V3).unwrap(),
        parse_stored_query(range, Grammar::V2).unwrap(),
    ] {
        assert!(matches_label(&queries, "matter no:1042"));
        assert!(matches_label(&queries, "matter no:1040..1050"));
        assert!(!matches_label(&queries, "matter no:1051"));
    }
}
