//! Forms of a query that have one reading, and those that are refused with both spellings.

use sealdex_text::query::{
    Grammar, Query, check_query_argument, join_arguments, parse_query, parse_stored_query,
    read_spaced_name,
};

#[track_caller]
fn assert_equivalent(pairs: &[[&str; 2]]) {
    for [query, expected] in pairs {
        assert_eq!(parse_query(query), Ok(parse_query(expected).unwrap()), "{query}");
    }
}

/// Each case is a query, its ambiguous part, and the two spellings of that part.
#[track_caller]
fn assert_ambiguous(cases: &[[&str; 4]]) {
    for [query, part, first, second] in cases {
        let message = parse_query(query).expect_err(query).to_string();
        assert!(message.starts_with(&format!("`{part}` at position")), "{message}");
        assert!(message.ends_with(&format!("write `{first}` or `{second}`")), "{message}");
        for spelling in [first, second] {
            let rewritten = query.replacen(part, spelling, 1);
            parse_query(&rewritten).expect(&rewritten);
        }
    }
}

#[track_caller]
fn assert_refused(queries: &[&str], expected: &str) {
    for query in queries {
        let message = parse_query(query).expect_err(query).to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn a_final_exclusion_after_or_and_and_is_refused() {
    for exclusion in ["AND NOT c", "and not c", "BUT NOT c", "AND -c", "AND (-c)", "AND -c AND -d"]
    {
        let query = format!("a OR b {exclusion}");
        let spellings = [format!("(a OR b) {exclusion}"), format!("a OR (b {exclusion})")];
        assert_ambiguous(&[[&query, &query, &spellings[0], &spellings[1]]]);
    }
    assert_ambiguous(&[
        ["x (a OR b AND -c -d)", "a OR b AND -c", "(a OR b) AND -c", "a OR (b AND -c)"],
        ["a but NOT b", "but", "AND", "\"but\""],
    ]);
    assert_equivalent(&[["a OR b NOT c", "a|b -c"], ["a AND NOT c OR b", "(a -c) OR b"]]);
}

#[test]
fn final_punctuation_changes_no_label_or_field() {
    for term in
        ["has:warning", "from:ann", "to:ann", "name:a*", "date:2002..", "year:1..3", "tag:b", "b"]
    {
        let mut expected = Vec::new();
        let plain = parse_query(term).unwrap();
        plain.visit_leaves(&mut |leaf| expected.push(leaf.clone()));
        let period = (term.contains(':') && !term.ends_with('.')).then_some(".");
        for punctuation in [",", ";", "，", "\u{200e}"].into_iter().chain(period) {
            let source = format!("{term}{punctuation}");
            let label = Query::from_term(&*sealdex_text::normalize_keyword(&source));
            assert_eq!(parse_query(&source), Ok(Query::any([label, plain.clone()])), "{source}");
        }
    }
    assert_equivalent(&[["client:inc.,", r#"client:"inc.,"|client:"inc."|client:inc"#]]);
}

#[test]
fn the_second_end_of_a_range_is_completed_or_refused() {
    let get_dates = |query| {
        let mut dates = Vec::new();
        parse_query(query).unwrap().visit_leaves(&mut |leaf| {
            if let Query::Date(days) = leaf {
                dates.push(days.clone());
            }
        });
        dates
    };
    assert_eq!(get_dates("date:2002-08-01..15"), get_dates("date:2002-08-01..2002-08-15"));
    assert_eq!(get_dates("date:2002-08..12"), get_dates("date:2002-08-01..2002-12-31"));
    assert_refused(&["date:2002-08..13", "date:2002-08-01..45", "date:1..5"], "write `date:2002`");
    let mixed = ["signed:2002-08-01..2003", "signed:2002-08..2003", "signed:1.8.2002..2003"];
    assert_refused(&mixed, "write both in full");
    parse_query("date:2017-03..2019 OR date:2007-03..2009 OR date:1997-03..1999").unwrap();
    let labels = parse_query("no:2019-01-0999|no:2019-01-1000").unwrap();
    assert_eq!(parse_stored_query("no:2019-01-0999..1000", Grammar::V4), Ok(vec![labels]));
}

#[test]
fn a_label_with_a_space_at_its_colon_is_refused() {
    assert_ambiguous(&[
        ["client: acme", "client: acme", "client:acme", "\"client: acme\""],
        ["a -client : acme", "client : acme", "client:acme", "\"client : acme\""],
        ["client :acme", "client :acme", "client:acme", "\"client :acme\""],
        ["a date: 2002", "date: 2002", "date:2002", "\"date: 2002\""],
        ["to: \"Ann Lee\"", "to: \"Ann Lee\"", "to:\"Ann Lee\"", "\"to: Ann Lee\""],
        ["401k: closed", "401k: closed", "401k:closed", "\"401k: closed\""],
    ]);
    assert_refused(&["client: (a OR b)", "amt: -5"], "a label matches whole");
}

#[test]
fn other_brackets_around_an_operator_are_refused() {
    for [opening, closing] in [["[", "]"], ["{", "}"], ["（", "）"], ["【", "】"]] {
        for (before, inner) in
            [("x AND ", "a OR b"), ("x -", "a b"), ("x ", "a tag:b"), ("x|", "a b")]
        {
            let part = [opening, inner, closing].concat();
            let spellings = [format!("({inner})"), format!("\"{part}\"")];
            assert_ambiguous(&[[&[before, &part].concat(), &part, &spellings[0], &spellings[1]]]);
        }
    }
    assert_ambiguous(&[["x -'a b'", "'a b'", "(a b)", "\"'a b'\""]]);
    assert_equivalent(&[["see [Exhibit A] -[x]", r#"see "[Exhibit" "A]" -"[x]""#]]);
}

#[test]
fn an_operator_or_label_inside_an_operand_is_refused() {
    for [source, spelled] in [
        ["－draft", "-draft"],
        ["–2019", "-2019"],
        ["--draft", "NOT draft"],
        ["--2019", "NOT 2019"],
        ["-tag:x-", "NOT tag:x-"],
        ["[-draft]", "-draft"],
        ["a,-draft", "a -draft"],
        ["tag:a，-tag:b", "tag:a -tag:b"],
        ["\"a b\"-draft", "\"a b\" -draft"],
        ["a｜b", "a|b"],
        ["ＮＯＴ", "NOT"],
        ["client：acme", "client:acme"],
        ["client\u{200e}:acme", "client:acme"],
        ["[client:acme]", "client:acme"],
        ["a,client:acme", "a client:acme"],
    ] {
        let quoted = format!("\"{}\"", source.replace('"', ""));
        assert_ambiguous(&[[&format!("x {source} y"), source, spelled, &quoted]]);
    }
    assert_ambiguous(&[
        ["(a OR b)-draft", "-draft", "NOT draft", "\"-draft\""],
        ["a,-(b OR c)", "a,-", "a, -", "\"a,-\""],
    ]);
    assert_equivalent(&[
        ["a \u{200b}-b \u{200e}NOT \u{feff}tag:c", "a -b -tag:c"],
        ["thirty (30)-day -2- 500,-", r#"thirty 30 "-day" "-2-" "500,-""#],
    ]);
}

#[test]
fn an_operator_applies_to_the_term_after_a_section_sign() {
    assert_equivalent(&[
        ["a NOT § IV", "a -IV"],
        ["a -§ IV", "a -IV"],
        ["a NOT © 2019", "a -2019"],
        ["a|§ IV", "a|IV"],
        ["a NOT ¶ (b OR c)", "a -b|c"],
    ]);
    assert_ambiguous(&[
        ["a NOT – draft", "– draft", "\"–\" draft", "draft"],
        ["a -. 4", ". 4", "\".\" 4", "4"],
    ]);
}

#[test]
fn a_symbol_is_a_label_or_a_separator_or_refused() {
    assert_equivalent(&[
        ["a AND €", "a \"€\""],
        ["a -$$$ -b", "a -\"$$$\" -b"],
        ["a $$$|b", "a \"$$$\"|b"],
        ["Smith & Jones — a . . . b .", "Smith Jones a b"],
    ]);
    assert_ambiguous(&[
        ["tag:a $$$", "tag:a $$$", "tag:a \"$$$\"", "tag:a"],
        ["tag:a [***] b", "[***] b", "\"[***]\" b", "b"],
        ["a ! b", "! b", "\"!\" b", "b"],
    ]);
}

#[test]
fn text_matches_no_label_of_any_name() {
    for label in ["401k:closed", "m&a:pending", "#tag:x"] {
        assert_eq!(parse_query(label), Ok(Query::from_term(label)));
    }
    assert_eq!(parse_query("\"401k\":2019"), Ok(Query::from_term("401k:2019")));
    for label in ["m&a:pending", "matter no:1042"] {
        assert_eq!(Query::from_keyword_or_phrase(label), Query::from_term(label));
    }
    assert_eq!(parse_query("\"matter no\":1042"), Ok(Query::from_term("matter no:1042")));
    for text in ["10:45", "2019-01-01T10:45", "3:24-cv-01877", "(see)http://a.example"] {
        let is_check = |leaf: &Query| matches!(leaf, Query::Check(_));
        assert!(parse_query(text).unwrap().has_leaf(is_check), "{text}");
    }
}

#[test]
fn a_citation_with_a_colon_is_not_taken_for_a_label() {
    let is_check = |leaf: &Query| matches!(leaf, Query::Check(_));
    for text in
        ["2A:14-1", "§2A:14", "401k:2019", "ann@acme.com:lease", "12(b)(6):dismissal", "3条:违约"]
    {
        let (name, value) = text.split_once(':').unwrap();
        let spellings = [format!("\"{name}\":{value}"), format!("\"{text}\"")];
        assert_ambiguous(&[[&format!("a NOT {text}"), text, &spellings[0], &spellings[1]]]);
        let citation = format!("N.J.S.A. {text}");
        let is_citation = text != "401k:2019";
        assert_eq!(Query::from_keyword_or_phrase(text).has_leaf(is_check), is_citation, "{text}");
        assert!(Query::from_keyword_or_phrase(&citation).has_leaf(is_check), "{citation}");
        assert_eq!(join_arguments(std::slice::from_ref(&citation)), Ok(format!("\"{citation}\"")));
    }
    assert_equivalent(&[["401k:2018..2019", "\"401k\":2018..2019"]]);
}

#[test]
fn a_stored_query_has_both_meanings_of_a_refused_label() {
    for (query, label) in [("client:Acme Corp", "client:acme corp"), ("401k:a,b", "401k:b")] {
        for grammar in [Grammar::V2, Grammar::V3] {
            let meanings = parse_stored_query(query, grammar).unwrap();
            let mut has_label = |leaf: &Query| Some(*leaf == Query::from_term(label));
            let is_covered = Query::any(meanings).evaluate(&mut has_label);
            assert_eq!(is_covered, Some(true), "{query} in {grammar:?}");
        }
    }
    assert_eq!(parse_stored_query("client:acme AND corp", Grammar::V3).unwrap().len(), 1);
}

#[test]
fn adjacent_abbreviations_are_separate_terms() {
    assert_equivalent(&[
        ["S.E.C. F.T.C.", "S.E.C. AND F.T.C."],
        ["a -U.S. U.K.", "a -U.S. AND U.K."],
        ["S.E.C. U. S. C.", "S.E.C. \"U. S. C.\""],
        ["U.S. C.", "\"U.S. C.\""],
    ]);
}

#[test]
fn a_query_argument_that_may_be_one_label_is_refused() {
    for (query, expected) in [
        ("client:Acme Corp", "`client:\"Acme Corp\"` or `client:Acme AND Corp`"),
        ("client:Smith and Jones", "`client:\"Smith and Jones\"` or `client:Smith AND Jones`"),
        ("client:Yahoo! Inc", "`client:\"Yahoo! Inc\"` or `client:Yahoo! AND Inc`"),
        ("client:Smith & Jones", "`client:\"Smith & Jones\"` or `client:Smith AND & Jones`"),
    ] {
        let message = check_query_argument(query).expect_err(query).to_string();
        assert!(message.ends_with(expected), "{message}");
    }
}

#[test]
fn a_conjunction_without_spaces_is_refused() {
    assert_ambiguous(&[
        [r#""a"&"b""#, r#""a"&"b""#, r#""a" AND "b""#, r#""a&b""#],
        [r#""a"+"b""#, r#""a"+"b""#, r#""a" AND "b""#, r#""a+b""#],
        ["x a&&b", "a&&b", "a AND b", r#""a&&b""#],
        ["tag:a&&tag:b", "tag:a&&tag:b", "tag:a AND tag:b", r#""tag:a&&tag:b""#],
    ]);
    assert_equivalent(&[["AT&T", r#""AT&T""#]]);
}

#[test]
fn a_currency_between_two_numbers_is_refused() {
    assert_ambiguous(&[["a 30 € 100", "30 € 100", "30€ 100", "30 €100"]]);
    assert_equivalent(&[["2019 $ 100", r#"2019 "$ 100""#]]);
}

#[test]
fn a_range_after_a_quoted_name_is_read_or_refused() {
    assert_equivalent(&[[r#""matter no":１０４０．．１０５０"#, r#""matter no":1040..1050"#]]);
    for value in ["1040..1050", "1042"] {
        let query = format!(r#""matter no": {value}"#);
        let spellings = [format!(r#""matter no":{value}"#), format!(r#""matter no: {value}""#)];
        assert_ambiguous(&[[&query, &query, &spellings[0], &spellings[1]]]);
    }
}

#[test]
fn an_operator_takes_a_whole_argument() {
    for (arguments, expected) in [
        (&["a", "NOT", "b AND c"][..], "a NOT (b AND c)"),
        (&["a", "OR", "b NOT c"], "a OR (b NOT c)"),
        (&["tag:a tag:b", "|", "c"], "(tag:a tag:b) | c"),
        (&["a", "w/5", "b w/2 c"], "a w/5 (b w/2 c)"),
        (&["a", "OR", "b", "NOT c"], "a OR b NOT c"),
    ] {
        let arguments = Vec::from_iter(arguments.iter().map(|&argument| argument.to_owned()));
        assert_eq!(join_arguments(&arguments).unwrap(), expected);
    }
}

#[test]
fn an_argument_that_may_be_a_label_with_an_unusual_name_has_both_spellings() {
    let message = join_arguments(&["party(s):Acme Corp".into()]).unwrap_err().to_string();
    assert!(
        message.ends_with(r#"`"party(s)":"Acme Corp"` or `"party(s):Acme Corp"`"#),
        "{message}"
    );
    assert_eq!(
        parse_query(r#""party(s)":"Acme Corp""#),
        Ok(Query::from_term("party(s):acme corp"))
    );
    let label = r#""matter no":1042"#.to_owned();
    let spellings = [label.clone(), "matter AND no:1042".into()];
    assert_eq!(read_spaced_name("matter no:1042"), Some((label, spellings)));
    for argument in ["client:acme lease", "a AND no:1042", "\"matter no\":1042", "meet at 10:45"] {
        assert_eq!(read_spaced_name(argument), None, "{argument}");
    }
}

#[test]
fn a_stored_query_keeps_its_meaning() {
    for (query, expected) in [
        ("a OR b AND NOT c", "a OR (b -c)"),
        ("client: acme", "client:acme OR (\"client:\" acme)"),
        ("a $$$", "a"),
        ("a NOT § IV", "a -\"§\" IV"),
        ("401k:closed", "\"401k:closed\""),
        ("a －b", "a \"－b\""),
    ] {
        for grammar in [Grammar::V2, Grammar::V3] {
            let meanings = parse_stored_query(query, grammar).unwrap();
            assert_eq!(meanings[0], parse_query(expected).unwrap(), "{query} in {grammar:?}");
        }
    }
}

#[test]
fn short_range_of_days_or_months_finds_a_day_without_separators() {
    for range in ["signed:2003-05-01..2003-05-31", "signed:2003-04..06", "signed:2003-05-01..09"] {
        let query = parse_query(range).unwrap();
        for (label, expected) in [("signed:20030506", true), ("signed:20030706", false)] {
            let has_label = query.has_leaf(|leaf| *leaf == Query::from_term(label));
            assert_eq!(has_label, expected, "{label} in {range}");
        }
    }
}
