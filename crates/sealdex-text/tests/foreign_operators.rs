//! The operators of other search tools.

use sealdex_text::query::{
    Grammar, check_denied_keyword, check_query_argument, check_storable_forms, join_arguments,
    parse_denied_keyword, parse_query, parse_stored_query,
};

/// Each was read as text or as a label until the fifth grammar, and has a part of its refusal.
const OPERATORS: [(&str, &str); 44] = [
    // dtSearch
    ("indem%nify", "indemn*"),
    ("lease NOT ba%%nana", "indemn*"),
    ("#smith", "smith|smyth"),
    ("fast&", "synonym"),
    ("N===", "comparisons"),
    ("\"##appl.\"", "regular expressions"),
    ("subject contains merger", "subject:"),
    ("date(jan 10 2006)", "functions"),
    ("mail(sales@acme.com)", "functions"),
    ("from:%smith", "fuzzy"),
    // Lucene
    ("/[mb]oat/", "regular expressions"),
    ("client:acme^2", "takes no weight"),
    ("_exists_:title", "field is not supported"),
    // Westlaw and Lexis
    ("#damage /5 award", "phonic"),
    ("TI(smith)", "segments"),
    ("lease DA(aft 2000)", "segments"),
    ("allcaps(era)", "functions"),
    ("written-by(posner)", "segments"),
    ("lease date aft 2000", "date:2018-03.."),
    ("lease date>2000", "date:2018-03.."),
    // Gmail
    ("lease AROUND 5 rent", "w/5"),
    ("lease AROUND(5) rent", "w/5"),
    ("{lease rent}", "(a OR b)"),
    ("lease after:2004/04/16", "date:2018-03.."),
    ("lease -before:2004/04/16", "date:..2021"),
    ("older_than:2d", "date:..2021"),
    ("lease -has:attachment", "field is not supported"),
    ("in:inbox", "field is not supported"),
    ("is:unread", "field is not supported"),
    ("larger:10M", "field is not supported"),
    ("deliveredto:ann@acme.com", "to:"),
    // Outlook and KQL
    ("hasattachments:yes", "field is not supported"),
    ("body:lease", "only the word"),
    ("participants:ann@acme.com", "from:"),
    ("year:=2000", "comparisons"),
    ("size>5000", "comparisons"),
    ("sent>=2020-01-01", "comparisons"),
    ("author=\"Ann Lee\"", "client:acme"),
    ("from=ann@acme.com", "client:acme"),
    ("filetype<>pdf", "comparisons"),
    ("ANY(lease rent)", "a OR b"),
    ("WORDS(lease, rent)", "a OR b"),
    ("lease XRANK(cb=100) rent", "not supported"),
    ("lease (c:c) rent", "field is not supported"),
];

#[test]
fn an_operator_of_another_tool_is_refused_with_an_alternative() {
    for (query, expected) in OPERATORS {
        let error = parse_query(query).expect_err(query).to_string();
        assert!(error.contains(expected), "{query}: {error}");
        // No quotes that a command adds make it a phrase.
        let argument = join_arguments(&[query.to_owned()]).and_then(|query| parse_query(&query));
        assert!(argument.is_err() && check_query_argument(query).is_err(), "{query}");
    }
}

#[test]
fn a_stored_query_with_such_an_operator_stays_valid() {
    for (query, _) in OPERATORS {
        for grammar in [Grammar::V4, Grammar::V5] {
            assert!(parse_stored_query(query, grammar).is_ok(), "{query}");
        }
    }
    for keyword in ["indem%nify", "#smith", "allcaps(era)"] {
        assert!(!parse_denied_keyword(keyword, Grammar::V4).unwrap().is_empty());
        assert!(check_denied_keyword(keyword).is_err(), "{keyword}");
    }
}

/// Each would otherwise be a label that no document has.
#[test]
fn facet_of_dates_and_wildcard_after_has_are_refused() {
    for (query, expected) in [
        ("date.year:2020", "write `date:2002`"),
        ("Date.Month:2020-08", "write `date:2002`"),
        ("date.year:2018..2021", "write `date:2002`"),
        ("has:*", "field is not supported"),
    ] {
        let error = parse_query(query).expect_err(query).to_string();
        assert!(error.contains(expected), "{query}: {error}");
        assert!(check_denied_keyword(query).is_err(), "{query}");
    }
    assert!(parse_stored_query("date.year:2020", Grammar::V5).is_ok());
    assert!(parse_query("\"date.year\":2020 \"has\":* date.filed:2020").is_ok());
}

#[test]
fn new_hold_or_rule_with_a_form_of_searches_is_refused() {
    for query in [
        "lease~",
        "lease~1",
        "rent name:lease~1",
        "trade secret~",
        "\"trade secret~\"",
        "\"a lease\"~",
        "subject:lease~",
        "(rent|lease~)",
        "*:*",
        "+*",
        "amt:-5..5",
        "amt:1.5..10|tag:a",
        "+amt:1..",
    ] {
        assert!(check_storable_forms(query).is_err(), "{query}");
        assert!(check_denied_keyword(query).is_err(), "{query}");
    }
    assert!(parse_stored_query("\"trade secret~\"", Grammar::V5).is_ok());
    for query in [
        "lease",
        "amt:1..9",
        "date:2002..2003",
        "\"progra~1\"",
        "\"about ~5 days\"",
        "client:\"old lease~\"",
    ] {
        assert!(check_storable_forms(query).and(parse_query(query)).is_ok(), "{query}");
        assert_eq!(check_denied_keyword(query), Ok(()), "{query}");
    }
}

#[test]
fn ordinary_text_and_labels_are_accepted() {
    for query in [
        "5% 100%, 5%-10% $500 US$",
        "AT&T R&D c# #5 no.#12 c++",
        "<ann@acme.com> Ann<ann@acme.com> <b> prvs=12=ann@acme.com",
        "party(s) lessee(ies) child(ren) section(viii) rule(12) 401(k) 12(b)(6)",
        "https://example.com/a%20b?c=d#top /usr/bin/ and/or/nor",
        "NOT(draft) AND(lease)",
        "/s/ Ann Lee /Signed/ invoice #A-17 apt. #B",
        "THE SAME PROPERTY WITHIN THE CITY",
        "the lease contains a date after which rent is due",
        "filetype:pdf sent:2024 author:lee in:review after:closing rate:5%a tag:#x env:a=b",
        "\"indem%nify\" \"#smith\" \"env=prod\" \"allcaps(era)\" \"body\":senate \"after\":2004",
    ] {
        assert_eq!(parse_query(query).err(), None, "{query}");
    }
    assert!(join_arguments(&["client:Acme #east".to_owned()]).is_ok());
}
