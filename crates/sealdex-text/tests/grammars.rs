//! What the fifth grammar adds, and what stored queries keep.

use sealdex_text::list_range_terms;
use sealdex_text::query::{
    Grammar, Query, RuleError, check_denied_keyword, parse_denied_keyword, parse_label_meaning,
    parse_query, parse_stored_query,
};

fn matches_label(query: &Query, label: &str) -> bool {
    let range_terms = list_range_terms(label);
    let has_term = |leaf: &Query| matches!(leaf, Query::Term(term) if term == label || range_terms.contains(term));
    query.evaluate(&mut |leaf| Some(has_term(leaf))) == Some(true)
}

fn parse_in_grammar(query: &str, grammar: Grammar) -> Query {
    Query::any(parse_stored_query(query, grammar).unwrap())
}

#[test]
fn a_range_covers_finer_labels_unless_it_was_stored_earlier() {
    for (range, inside, outside) in [
        ("rate:10..20", "10.0|10.01|12.50|12,50|19.999|20.00", "9.99|20.01|120.5|-12.5|12.5.1"),
        ("rate:0..1", "0.5|.5|00.5|1.0", "1.5"),
        ("amt:1000..2000", "1,000|1,200.50|1.200,50|2,000", "2,000.01|1.200|1,20"),
        ("amt:$10..20", "$12.50", "12.50"),
        ("\"matter no\":1040..1050", "1042.001|1042-01", "1050.001|1042-13"),
        (
            "sent:2024-03-01..2024-03-02",
            "2024-03-01t10:00:00z|2024-03-02 23:59|2024-03-02t23:00-08:00|2024/03/01",
            "2024-02-29t23:59z|2024-03-03t00:00z|2024-03-01 draft",
        ),
        ("sent:2024-03-01..02", "2024-03-02t10:00z", "2024-03-03t10:00z"),
        ("sent:2024-02..03", "2024-02-01|2024-03-31t10:00z", "2024-04-01"),
        ("sent:2023..2024", "2023-01-01|2024-12-31t10:00z", "2022-12-31|2025-01-01"),
        ("signed:2000..2005", "2000-01|2005-12|2003/5|2003-5-1", "1999-12|2006-01|2005.12"),
        ("signed:2003-01..12", "2003|2003/05", "2004|2002-12"),
        ("signed:2003-01-02..2004-12-31", "2003-02|2003/2|2004", "2003-01|2003|2004.5"),
        ("date:2003", "2003-01|2003.12|2003/5", "2002-12|2004"),
        ("date:2000..", "2000|2003-05|9999", "1999|1999-12"),
        ("date:2003-02-01..2004-06-29", "2003-02|2004-05", "2003|2004|2003-01|2004-06"),
        ("date:2024", "2024-01-01t00:00z|2024-12-31t10:00z", "2025-01-01t00:00z"),
        ("date:2024-03-02..", "2024-03-02t10:00z|9999-12-31t10:00z", "2024-03-01t10:00z"),
        ("date:..2024-03", "0001-01-01t10:00z|2024-03-31t10:00z", "2024-04-01t10:00z"),
    ] {
        let name = range.split(':').next().unwrap().replace('"', "");
        let denied = |grammar| Query::any(parse_denied_keyword(range, grammar).unwrap_or_default());
        let new = [parse_query(range).unwrap(), parse_query(&format!("{range},")).unwrap()];
        for (values, is_inside) in [(inside, true), (outside, false)] {
            for label in values.split('|').map(|value| format!("{name}:{value}")) {
                for query in &new {
                    assert_eq!(matches_label(query, &label), is_inside, "{range} {label}");
                }
                if check_denied_keyword(range).is_ok() {
                    assert_eq!(matches_label(&denied(Grammar::V5), &label), is_inside, "{label}");
                }
                for stored in [parse_in_grammar(range, Grammar::V4), denied(Grammar::V4)] {
                    assert!(!matches_label(&stored, &label), "{range} {label}");
                }
            }
        }
    }
    assert_eq!(check_denied_keyword("rate:10..20"), Ok(()));
}

#[test]
fn a_period_finds_exactly_the_timestamps_on_its_days() {
    let days = [1989, 1990, 1999, 2000, 2001, 2100]
        .map(|year| ["01-01", "02-28", "03-01", "12-31"].map(|day| format!("{year}-{day}")))
        .concat();
    for (index, first) in days.iter().enumerate() {
        for last in &days[index..] {
            let query = parse_query(&format!("date:{first}..{last}")).unwrap();
            for day in &days {
                let is_match = matches_label(&query, &format!("date:{day}t12:00z"));
                assert_eq!(is_match, (first..=last).contains(&day), "{first}..{last} {day}");
            }
        }
    }
}

#[test]
fn a_new_field_still_finds_its_label_and_a_stored_one_only_that() {
    for (text, label) in [
        ("subject:tax", "subject:tax"),
        ("Subject:\"Tax Law\"", "subject:tax law"),
        ("+cc:ann@acme.com,", "cc:ann@acme.com"),
        ("bcc:ann", "bcc:ann"),
        ("has:ocr", "has:ocr"),
    ] {
        let (new, stored) = (parse_query(text).unwrap(), parse_in_grammar(text, Grammar::V4));
        assert!(matches_label(&new, label) && new.has_leaf(Query::depends_on_analysis), "{text}");
        assert!(matches_label(&stored, label) && !stored.has_leaf(Query::depends_on_analysis));
        assert_eq!(parse_label_meaning(text), Some(stored));
        for (grammar, is_field) in [(Grammar::V4, false), (Grammar::V5, true)] {
            let denied = Query::any(parse_denied_keyword(label, grammar).unwrap());
            assert!(matches_label(&denied, label), "{label}");
            assert_eq!(denied.has_leaf(Query::depends_on_analysis), is_field, "{label}");
        }
        assert_eq!(check_denied_keyword(label), Ok(()));
    }
    assert_eq!(parse_query("\"subject\":tax"), Ok(Query::from_term("subject:tax")));
    assert!(parse_query("subject:merg*").is_ok() && parse_label_meaning("subject:merg*").is_none());
    assert!(parse_query("subject:(tax OR fee)").is_err() && parse_query("subject:(tax)").is_err());
}

#[test]
fn only_a_new_rule_on_a_nested_proximity_is_refused() {
    let keyword = "notice w/5 written w/5 days";
    assert!(matches!(check_denied_keyword(keyword), Err(RuleError::NestedProximity { .. })));
    let stored = Query::any(parse_denied_keyword(keyword, Grammar::V4).unwrap());
    assert!(stored.check_proximity_depth().is_err());
    assert_eq!(check_denied_keyword("notice w/5 written"), Ok(()));
}
