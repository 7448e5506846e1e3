//! Labels as people type them for a document.

use sealdex_text::parse_typed_label;

#[test]
fn an_ambiguous_label_is_refused_with_its_readings() {
    for (label, expected) in [
        ("client: omega", &["client:omega"][..]),
        ("Client :Omega Corp", &["client:omega corp"]),
        ("matter no: 1042", &["matter no:1042"]),
        ("client：\u{3000}omega", &["client:omega"]),
        ("[client:omega]", &["client:omega"]),
        ("client:om\u{200b}ega", &["client:omega"]),
        ("client:omega year:2024", &["client:omega", "year:2024"]),
        ("client: omega year: 2024", &["client:omega", "year:2024"]),
        ("client:omega; year:2024", &["client:omega", "year:2024"]),
        ("client:omega,year:2024", &["client:omega", "year:2024"]),
        ("client:omega\nyear:2024", &["client:omega", "year:2024"]),
        ("client:\"omega corp\" year:2024", &["client:omega corp", "year:2024"]),
        ("draft, client:omega", &["client:omega", "draft"]),
        ("tag:a,b", &["tag:a", "tag:b"]),
        ("tag:a|b", &["tag:a", "tag:b"]),
    ] {
        let mut error = parse_typed_label(label).expect_err(label);
        error.readings.sort();
        assert_eq!(error.readings, expected, "{label}");
        for reading in &error.readings {
            assert_eq!(parse_typed_label(reading).as_ref(), Ok(reading));
        }
    }
    assert_eq!(
        parse_typed_label("client: omega").unwrap_err().to_string(),
        "the label `client: omega` is ambiguous; write `client:omega`, or `\"client: omega\"` \
         with the quotes for exactly that label"
    );
}

#[test]
fn an_unambiguous_label_is_unchanged() {
    for label in [
        "draft",
        "Force Majeure",
        "Lee, Ann",
        "client:Acme Corp",
        "client:Acme, Inc.",
        "client:Smith and Jones",
        "client:\"acme\"",
        "client:O'Brien (UK)",
        "matter no:1042",
        "401k:2019",
        "amt:1,000.50",
        "sent:2024-03-01 10:00",
        "url:https://example.com/a",
        "todo:",
        "subject:New hearing date: 2003-05-06",
    ] {
        assert_eq!(parse_typed_label(label).as_deref(), Ok(label));
    }
}

#[test]
fn quotes_select_the_literal_label() {
    for (typed, expected) in [
        ("custodian:\"Lee, Ann\"", "custodian:lee, ann"),
        ("\"client: omega\"", "client: omega"),
        ("title:“memo re:lease”", "title:memo re:lease"),
    ] {
        assert_eq!(parse_typed_label(typed).as_deref(), Ok(expected));
    }
}
