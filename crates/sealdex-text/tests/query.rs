//! The typed query syntax. What queries match is tested on records, in `sealdex-client`.

use rand::prelude::*;
use sealdex_text::limits;
use sealdex_text::query::SyntaxProblem::*;
use sealdex_text::query::{
    Grammar, Query, QueryError, QueryHint, check_query_argument, join_arguments, list_hints,
    list_required_operands, parse_denied_keyword, parse_query, parse_stored_query,
};

fn build_terms<const N: usize>(terms: [&str; N]) -> [Query; N] {
    terms.map(Query::from_term)
}

#[test]
fn plain_keywords_are_one_term_each() {
    let query = parse_query(" Client:Acme a|b | c -draft|old month:1820-09..10 client:“Acme Inc” ");
    let expected = Query::all([
        Query::from_term("client:acme"),
        Query::any(build_terms(["a", "b", "c"])),
        !Query::any(build_terms(["draft", "old"])),
        Query::any(build_terms([
            "month:1820-09",
            "month:1820-10",
            "Rmonth:1820-09",
            "Rmonth:1820-10",
        ])),
        Query::from_term("client:acme inc"),
    ]);
    assert_eq!(query, Ok(expected));
}

#[test]
fn range_of_recent_months_adds_only_their_compact_days() {
    let days = [(9, 30), (10, 31)].into_iter().flat_map(|(month, day_count)| {
        (1..=day_count).map(move |day| Query::from_term(format!("month:2020{month:02}{day:02}")))
    });
    let months =
        build_terms(["month:2020-09", "month:2020-10", "Rmonth:2020-09", "Rmonth:2020-10"]);
    assert_eq!(parse_query("month:2020-09..10"), Ok(Query::any(months.into_iter().chain(days))));
}

#[test]
fn equivalent_spellings_give_one_tree() {
    for spellings in [
        &["a b", "a AND b", "a && b", "(a) AND(b)", "a & b", "§ a b", "\u{feff}a\r\n\tb"][..],
        &["a|b", "a OR b", "a || b", "((a) OR (b))"],
        &["a -b", "a NOT b", "a AND NOT b", "a BUT NOT b", "a NOT(b)", "a -(b)"],
        &["\"a\"|\"b\"", "\"a\"OR\"b\"", "“a” OR“b”", "\"a\"OR \"b\"", "\"a\"OR(b)"],
        &["\"a b\" \"c\"", "\"a b\"AND c"],
        &["\"a b\", \"c\"", "\"a b\",\"c\""],
        &["a -\"b c\"", "a NOT\"b c\""],
        &["\"a b\" w/5 c", "\"a b\"w/5 c", "\"a b\"/5\"c\""],
        &["a -365", "a NOT § 365", "a -§§ 365"],
        &["a -\"$ 365\"", "a AND NOT $ 365"],
        &["42 \"U. S. C.\" 1983", "42 U. S. C. § 1983"],
        &["a b", "a and b", "a And b", "(a)and(b)"],
        &["a -b", "a and not b", "a AND not b", "a and NOT b", "a And Not(b)", "a and -b"],
        &["\"and\" a \"and\"", "and a and"],
        &["a \"without\" b", "a without b", "A WITHOUT B"],
        &["\"not-for-profit\" \"or.gov\" \"not\"*", "not-for-profit or.gov not*"],
        &["a 4 -.", "a \u{97} 4 -."],
        &["a AND -. AND 4", "a -\".\" 4"],
        &["\"wit:——\"", "wit:——"],
        &["a|365 w/5 2", "a|§ 365 w/5 ¶ 2"],
        &["year:1950..1952", "year: 1950..1952"],
        &["a|b -c", "a OR b NOT c", "(a OR b) -c"],
        &["(a b) OR c", "a AND b OR c"],
        &["a w/5 b", "a /5 b", "a W/5 b", "a NEAR/5 b", "(a) w/5(b)"],
        &["12(b)(6)|x", "(12(b)(6) OR x)", "\"12(b)(6)\"|x"],
        &["\"force majeure\"", "“Force Majeure”", "„force majeure“"],
        &["signed:2004-02-28..2004-02-29", "signed:2004-02-28..29"],
    ] {
        let expected = parse_query(spellings[0]).unwrap();
        for spelling in spellings {
            assert_eq!(parse_query(spelling).as_ref(), Ok(&expected), "{spelling}");
        }
    }
}

#[test]
fn refusals_give_the_position_and_the_problem() {
    for (query, expected_position, expected_problem) in [
        ("é \"b", 3, UnclosedQuote),
        ("a (b OR c", 3, UnbalancedParenthesis),
        ("a b)", 4, UnbalancedParenthesis),
        ("a|", 2, MissingOperand),
        ("OR a", 1, MissingOperand),
        ("a AND", 3, MissingOperand),
        ("a \"\"", 3, MissingOperand),
        ("a - b", 3, AmbiguousDash),
        ("a –draft", 3, AmbiguousDash),
        ("client:a b OR c", 12, AmbiguousOr),
        ("a NOT b OR c", 9, AmbiguousOr),
        ("a /s b", 3, UnsupportedScope),
        ("a w/p b", 3, UnsupportedScope),
        ("a % b", 3, UnsupportedOperator),
        ("a +5 b", 3, UnsupportedOperator),
        ("a !b", 3, UnsupportedOperator),
        ("a NEAR b", 3, UnsupportedOperator),
        ("a NEAR5 b", 3, UnsupportedOperator),
        ("a NEAR(5) b", 3, UnsupportedOperator),
        ("a adj/5 b", 3, UnsupportedOperator),
        ("a n/5 b", 3, UnsupportedOperator),
        ("a w\\5 b", 3, UnsupportedOperator),
        ("a AND/OR b", 3, UnsupportedOperator),
        ("a w/5 xfirstword", 7, UnsupportedOperator),
        ("ATLEAST5(a)", 1, UnsupportedOperator),
        ("a w/sentence b", 3, UnsupportedScope),
        ("a –\"b c\"", 3, AmbiguousDash),
        ("a \u{2011}b", 3, AmbiguousDash),
        ("1.5..10", 1, InexactRange),
        ("year:1950 .. 2000", 11, InvalidRange),
        ("leas!/5 b", 1, UnsupportedWildcard),
        ("l?c?n?e", 1, UnsupportedWildcard),
        ("who is liable?", 8, QuestionMark),
        ("a *tion", 3, UnsupportedWildcard),
        ("wom*n", 1, UnsupportedWildcard),
        ("from:*", 1, UnsupportedWildcard),
        ("lease~2", 1, UnsupportedEditDistance),
        ("\"a b\"~5", 1, UnsupportedFuzziness),
        ("a^2", 1, UnsupportedBoost),
        ("client:ac*", 1, InexactLabel),
        ("client:(a OR b)", 1, InexactLabel),
        ("client:a,client:b", 1, InexactLabel),
        ("year:>2000", 1, InexactLabel),
        ("year:[1950 TO 2000]", 1, InexactLabel),
        ("a w/0 b", 3, InvalidDistance),
        ("a w/ 5 b", 3, InvalidDistance),
        ("a AND NOT w/5 b", 11, MissingOperand),
        ("a w/2 b NOT w/5 c", 13, InvalidNegatedProximity),
        ("a NOT w/5 b w/2 c", 13, InvalidNegatedProximity),
        ("a w/5 client:b", 3, InvalidProximityOperand),
        ("(a b) w/5 c", 7, InvalidProximityOperand),
        ("9..1", 1, InvalidRange),
        ("year:2018..x", 1, InvalidRange),
        ("1..99999", 1, InvalidRange),
        ("date:8/1/2002", 1, InvalidDate),
        ("date:2002-02-30", 1, InvalidDate),
        ("date:2003..2002", 1, InvalidDate),
        (&"a ".repeat(limits::MAX_QUERY_WORDS + 1), 2 * limits::MAX_QUERY_WORDS + 1, TooManyWords),
        (&"(".repeat(10_000), limits::MAX_QUERY_DEPTH + 2, TooDeep),
        (&"a".repeat(1 << 20), limits::MAX_QUERY_BYTES + 1, TooLong),
        (&["a"; 10].join(" /1 "), 43, ProximityTooDeep),
    ] {
        let Err(QueryError::Syntax { position, problem, .. }) = parse_query(query) else {
            panic!("{query} is accepted")
        };
        assert_eq!((position, problem), (expected_position, expected_problem), "{query:.40}");
    }
    assert_eq!(parse_query(" "), Err(QueryError::Empty));
}

#[test]
fn a_word_that_may_be_an_operator_is_refused_with_both_spellings() {
    for (query, expected) in [
        (r#""a b" or "c d""#, [r#""a b" OR "c d""#, r#""a b" "or" "c d""#]),
        ("(a Or b) not c", ["(a OR b) NOT c", r#"(a "Or" b) "not" c"#]),
        ("one, or, two", ["one, OR two", r#"one, "or", two"#]),
        ("one,or,two;or three", ["one OR two OR three", r#"one,"or",two;"or" three"#]),
        (r#""a, or, b",or c"#, [r#""a, or, b" OR c"#, r#""a, or, b","or" c"#]),
        ("a OR, b", ["a OR b", r#"a "OR", b"#]),
        ("a [not] b", ["a NOT b", r#"a ["not"] b"#]),
        ("a—not b", ["a NOT b", r#"a—"not" b"#]),
        ("a and, not: b", ["a AND NOT b", r#"a "and", "not": b"#]),
        ("a but not b", ["a BUT NOT b", r#"a but "not" b"#]),
        ("a and/or b", ["a OR b", r#"a "and/or" b"#]),
        ("tag:a except tag:b", ["tag:a NOT tag:b", r#"tag:a "except" tag:b"#]),
        ("a without (tag:b|tag:c)", ["a NOT (tag:b|tag:c)", r#"a "without" (tag:b|tag:c)"#]),
        (r#"a excluding "b c""#, [r#"a NOT "b c""#, r#"a "excluding" "b c""#]),
        ("a EXCEPT b", ["a NOT b", r#"a "EXCEPT" b"#]),
        ("a andnot b", ["a NOT b", r#"a "andnot" b"#]),
        ("a AND-NOT B", ["a NOT B", r#"a "AND-NOT" B"#]),
        ("date:2010 to 2015", ["date:2010..2015", r#"date:2010 "to" 2015"#]),
        ("year:1950 TO 2000", ["year:1950..2000", r#"year:1950 "TO" 2000"#]),
    ] {
        let Err(QueryError::AmbiguousWord { as_operator, as_word, .. }) = parse_query(query) else {
            panic!("{query} is not refused as ambiguous")
        };
        assert_eq!([as_operator, as_word], expected);
        assert!(expected.iter().all(|spelling| parse_query(spelling).is_ok()), "{query}");
    }
    let message = parse_query("year: 1950 TO 2000").unwrap_err().to_string();
    assert!(message.contains("`year: 1950..2000` for the operator"), "{message}");
    let result = parse_query(&format!("{0},or,{0}", "a".repeat(100)));
    assert!(matches!(result, Err(QueryError::AmbiguousWord { position: 102, .. })), "{result:?}");
}

#[test]
fn a_label_that_may_be_a_list_is_refused_with_both_spellings() {
    for (query, expected) in [
        ("a -tag:b,c", ["tag:b|tag:c", r#"tag:"b,c""#]),
        ("a -tag:b, c, d e", ["tag:b|tag:c|tag:d", r#"tag:"b, c, d""#]),
        ("(matter:101;102)", ["matter:101|matter:102", r#"matter:"101;102""#]),
        (r#"tag:"a, b","c d""#, [r#"tag:"a, b"|tag:"c d""#, r#"tag:"a, b,c d""#]),
        ("to:ann,bob", ["to:ann|to:bob", r#"to:"ann,bob""#]),
    ] {
        let Err(QueryError::AmbiguousLabel { as_list, as_label, .. }) = parse_query(query) else {
            panic!("{query} is not refused as ambiguous")
        };
        assert_eq!([as_list, as_label], expected);
        assert!(expected.iter().all(|spelling| parse_query(spelling).is_ok()), "{query}");
    }
    assert_eq!(parse_query(r#"tag:"b,c""#), Ok(Query::from_term("tag:b,c")));
}

#[test]
fn a_stored_query_with_ambiguous_punctuation_keeps_its_former_meaning() {
    for (query, expected) in [
        ("tag:b,c", [r#"tag:"b,c""#, "tag:b|tag:c"]),
        ("a -tag:b,c", [r#"a -tag:"b,c""#, "a -tag:b|tag:c"]),
        ("one or, two", [r#"one "or," two"#, "one OR two"]),
    ] {
        let expected = expected.map(|meaning| parse_query(meaning).unwrap());
        assert_eq!(parse_stored_query(query, Grammar::V2).unwrap(), expected, "{query}");
    }
}

#[test]
fn a_query_argument_of_only_words_is_refused_with_both_readings() {
    for (query, expected_words) in [
        ("change of control", "change AND of AND control"),
        ("a and not b", "a AND NOT b"),
        ("trade secret*", "trade AND secret*"),
    ] {
        let expected = QueryError::AmbiguousPhrase {
            as_phrase: format!("\"{query}\""),
            as_words: expected_words.into(),
        };
        assert_eq!(check_query_argument(query), Err(expected));
    }
    for query in ["a", "\"a b\"", "a AND b", "a -b", "client:acme AND lease", "tag:a and not tag:b"]
    {
        assert_eq!(check_query_argument(query), Ok(()), "{query}");
    }
}

#[test]
fn text_that_resembles_an_operator_gets_a_hint() {
    for (query, expected) in [
        ("\"licen*e fee\"", &[QueryHint::QuotedWildcard][..]),
        ("‘force majeure’", &[QueryHint::UnsupportedQuotes]),
        ("a OR \"b or c\" OR \"forc! maj\"* OR '90s", &[]),
    ] {
        assert_eq!(list_hints(query), expected, "{query}");
    }
}

#[test]
fn punctuation_after_a_label_may_or_may_not_be_part_of_it() {
    for (query, expected) in [
        ("a -tag:b, -tag:c", r#"a -tag:"b,"|tag:b -tag:c"#),
        ("a and not tag:b.", r#"a -tag:"b."|tag:b"#),
        (r#"client:"Acme, Inc.";"#, r#"client:"Acme, Inc.;"|client:"Acme, Inc.""#),
    ] {
        assert_eq!(parse_query(query).unwrap(), parse_query(expected).unwrap(), "{query}");
    }
}

#[test]
fn labels_match_and_are_denied_with_either_apostrophe() {
    let spellings = ["client:o'brien", "client:o’brien"];
    for keyword in spellings {
        let denied = Query::any(parse_denied_keyword(keyword, Default::default()).unwrap());
        for query in [parse_query(keyword).unwrap(), denied] {
            let mut leaves = Vec::new();
            query.visit_leaves(&mut |leaf| leaves.push(leaf.clone()));
            assert!(build_terms(spellings).iter().all(|term| leaves.contains(term)), "{query:?}");
        }
    }
}

#[test]
fn the_days_of_a_date_range_do_not_count_as_words() {
    parse_query("date:1980-01-01..1989-12-31 OR date:2000-01-01..2009-12-31").unwrap();
}

#[test]
fn exclusions_alone_are_unbounded() {
    for (query, expected) in
        [("-a", false), ("a OR NOT b", false), ("a -b", true), ("date:2002", true)]
    {
        assert_eq!(parse_query(query).unwrap().is_bounded(), expected, "{query}");
    }
    let query = "a (b OR c) -d e w/2 f";
    let operands = list_required_operands(query, Default::default()).unwrap();
    assert_eq!(
        Vec::from_iter(operands.into_iter().map(|(span, _)| &query[span])),
        ["a", "(b OR c)", "e w/2 f"]
    );
}

#[test]
fn an_argument_with_spaces_and_no_operator_is_one_term() {
    for (arguments, expected) in [
        (&["force majeure", " -work product"][..], r#""force majeure" -"work product""#),
        (&["client:Acme (UK) Ltd"], r#"client:"Acme (UK) Ltd""#),
        (&["Smith - Jones & Co"], r#""Smith - Jones & Co""#),
        (&["terms and conditions", "whether or not"], r#""terms and conditions" "whether or not""#),
        (&["tag:responsive and not draft"], "tag:responsive and not draft"),
        (&["client:Yahoo! Inc", "-401k:big deal"], r#"client:"Yahoo! Inc" -401k:"big deal""#),
        (&["trade secret~", "lease~"], r#""trade secret~" lease~"#),
        (&["trade secret*", "-forc! majeure"], r#""trade secret*" -"forc! majeure""#),
        (&["client:acme indemn*"], "client:acme indemn*"),
        (&["a", "OR", "b"], "a OR b"),
        (&["x", "a OR b"], "x (a OR b)"),
        (&["x", "(a", "OR", "b", ")"], "x (a OR b )"),
        (&["a w/5 b"], "a w/5 b"),
        (&[" -draft lease"], "-draft lease"),
        (&["client:acme year:2019"], "client:acme year:2019"),
        (&["lease licen?e"], "lease licen?e"),
    ] {
        let arguments = Vec::from_iter(arguments.iter().map(|&argument| argument.to_owned()));
        assert_eq!(join_arguments(&arguments).unwrap(), expected);
    }
    for (argument, expected) in [
        ("date:2010 to 2015", [r#"date:"2010 to 2015""#, "date:2010..2015"]),
        ("-client:Smith and Jones", [r#"-client:"Smith and Jones""#, "-client:Smith AND Jones"]),
    ] {
        let result = join_arguments(&["memo".into(), argument.into()]);
        let Err(QueryError::Ambiguous { spellings, .. }) = result else { panic!("{result:?}") };
        assert_eq!(*spellings, expected);
    }
}

#[test]
fn only_prefixes_that_need_positions_are_limited() {
    assert_eq!(parse_query("w* indemn*").unwrap().check_prefix_lengths(50_000_000), Ok(()));
    let broad = parse_query("w* w/5 indemn*").unwrap();
    assert_eq!(broad.check_prefix_lengths(100_000), Ok(()));
    assert_eq!(
        broad.check_prefix_lengths(50_000_000),
        Err(QueryError::ShortPrefix { prefix: "w".into() })
    );
}

#[test]
fn random_input_is_parsed_or_refused_inside_the_query() {
    let pieces = "a é 合 9 date: from: x: : [ ] ' § ， ： － \" “ ( ) | - + * ! .. / w/2 AND OR NOT and not to $ % \u{200b} . ,";
    let pieces = Vec::from_iter(pieces.split(' ').chain([" "; 8]));
    let mut random = StdRng::seed_from_u64(1);
    let mut accepted_count = 0;
    for _ in 0..50_000 {
        let query = String::from_iter((0..7).map(|_| *pieces.choose(&mut random).unwrap()));
        _ = join_arguments(std::slice::from_ref(&query));
        _ = (check_query_argument(&query), parse_stored_query(&query, Grammar::V2));
        match parse_query(&query) {
            Err(
                QueryError::Syntax { position, excerpt, .. }
                | QueryError::Ambiguous { position, excerpt, .. },
            ) => {
                assert!(String::from_iter(query.chars().skip(position - 1)).starts_with(&excerpt));
            }
            result => accepted_count += usize::from(result.is_ok()),
        }
    }
    assert!(accepted_count > 5000, "accepted_count = {accepted_count}");
}
