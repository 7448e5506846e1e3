//! A denied keyword hides each term that it names, or is refused with advice that does.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sealdex_text::normalize_keyword;
use sealdex_text::query::{Query, RuleError, check_denied_keyword, parse_denied_keyword};

const NAMES: [&str; 4] = ["client", "401k", "m&a", "matter no"];
const VALUES: [&str; 7] = ["acme", "beta", "1042", "1077", "o'brien", "blue harbor", "müller"];
const ITEM_CONNECTORS: [&str; 10] =
    [",", ", ", "; ", "、", " & ", " and ", ", and ", " && ", " + ", " / "];
const ALTERNATIVE_CONNECTORS: [&str; 7] = [" or ", " OR ", ", or ", " and/or ", "|", " | ", " || "];
/// Only a name after one of these shows that another term starts.
const LABEL_CONNECTORS: [&str; 4] = [" ", " plus ", " as well as ", " AND "];

/// Whether the stored `keywords` hide a document whose only label or word is `term`.
fn is_hidden(keywords: &[String], term: &str) -> bool {
    let term = Query::from_term(term);
    let queries = keywords
        .iter()
        .map(|keyword| parse_denied_keyword(&normalize_keyword(keyword), Default::default()));
    let mut queries = queries.flat_map(Result::unwrap);
    queries.any(|query| query.evaluate(&mut |leaf| Some(*leaf == term)) == Some(true))
}

/// Returns `keyword` if it is accepted, the keywords that its refusal advises, or `None`.
fn follow_advice(keyword: &str) -> Option<Vec<String>> {
    match check_denied_keyword(keyword) {
        Ok(()) => Some(vec![keyword.to_owned()]),
        Err(RuleError::SeveralReadings { terms, .. }) => {
            for term in &terms {
                assert_eq!(check_denied_keyword(term), Ok(()), "advice for {keyword}");
            }
            Some(terms)
        }
        Err(_) => None,
    }
}

/// Returns a random keyword, and the labels and words from which it was built.
fn generate_keyword(random: &mut StdRng) -> (String, Vec<String>) {
    let (mut keyword, mut terms, mut name) = (String::new(), Vec::new(), None);
    let mut follows_word = false;
    for index in 0..random.random_range(2..=4) {
        let has_name = random.random_bool(if index == 0 { 0.85 } else { 0.5 });
        let is_alternative = random.random_bool(0.4);
        let connectors = match is_alternative {
            true => &ALTERNATIVE_CONNECTORS[..],
            // In `a:b or c d:e`, the word only narrows the search for `d:e`.
            false if has_name && !follows_word && random.random_bool(0.3) => &LABEL_CONNECTORS,
            false => &ITEM_CONNECTORS,
        };
        keyword += if index == 0 { "" } else { connectors.choose(random).unwrap() };
        let value = VALUES.choose(random).unwrap();
        if has_name {
            name = NAMES.choose(random);
            keyword += &format!("{}:{}", name.unwrap(), ["", "", " "].choose(random).unwrap());
        }
        keyword +=
            &if random.random_bool(0.15) { format!("\"{value}\"") } else { value.to_string() };
        terms.extend(name.map(|name| format!("{name}:{value}")));
        follows_word = name.is_none() || is_alternative && !has_name;
        if follows_word {
            terms.push(value.to_string());
        }
    }
    keyword += ["", "", "", " not draft", " and not project falcon"].choose(random).unwrap();
    (if random.random_bool(0.2) { format!("({keyword})") } else { keyword }, terms)
}

#[test]
fn a_random_keyword_or_its_advice_hides_each_of_its_terms() {
    let mut random = StdRng::seed_from_u64(29);
    let (mut accepted_count, mut advised_count, mut failures) = (0, 0, Vec::new());
    for _ in 0..2000 {
        let (keyword, terms) = generate_keyword(&mut random);
        let Some(wall) = follow_advice(&keyword) else { continue };
        *(if wall.len() == 1 { &mut accepted_count } else { &mut advised_count }) += 1;
        let visible = terms.iter().filter(|term| !is_hidden(&wall, term));
        failures.extend(visible.map(|term| format!("{keyword} as {wall:?} shows {term}")));
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(accepted_count > 400 && advised_count > 400, "{accepted_count} {advised_count}");
}

#[test]
fn a_keyword_or_its_advice_hides_each_reading() {
    for (keyword, terms) in [
        ("matter:1042 or 1077", &["matter:1042 or 1077", "matter:1042", "matter:1077", "1077"][..]),
        ("client:acme or privileged, client:beta", &["client:acme", "privileged", "client:beta"]),
        ("client:acme and/or matter no:7", &["client:acme", "matter no:7"]),
        ("client:acme & client:beta", &["client:acme", "client:beta"]),
        ("client:acme&client:beta", &["client:acme", "client:beta"]),
        ("(client:acme not project falcon)", &["client:acme"]),
        ("privileged & confidential", &["privileged", "confidential"]),
        ("1042,1077", &["1042", "1077"]),
        ("year:2018..2020 and 2024", &["year:2019", "year:2024"]),
    ] {
        let wall = follow_advice(keyword).expect(keyword);
        for term in terms {
            assert!(is_hidden(&wall, term), "{keyword} as {wall:?} shows {term}");
        }
    }
}

#[test]
fn an_ordinary_label_is_accepted_and_hides_no_word() {
    for label in [
        "client:Smith & Jones",
        "client:Smith and Jones (UK), Ltd.",
        "client:Smith, Jones & Müller LLP",
        "client:AT&T",
        "client:Smith / Jones",
        "matter no:Smith v. Jones",
        "status: not reviewed",
        "subject:Re: Smith and Jones",
        "path:smith/jones",
        "ship:M/V “Jones”",
    ] {
        assert_eq!(check_denied_keyword(label), Ok(()), "{label}");
        assert!(is_hidden(&[label.into()], &normalize_keyword(label)), "{label}");
        for word in ["smith", "jones", "reviewed"] {
            assert!(!is_hidden(&[label.into()], word), "{label} hides {word}");
        }
    }
    assert!(!is_hidden(&["client:acme \"project falcon\"".into()], "client:acme"));
    assert!(!is_hidden(&["client:\"smith & jones\"".into()], "client:smith"));
}

#[test]
fn a_search_that_hides_each_of_its_terms_is_accepted() {
    for search in [
        "project falcon",
        "1,000",
        "to:Smith and Jones",
        "\"date:>2004\"",
        "amt:>5",
        "size:5\"",
        "title:a - b",
        "client:acme \"project falcon\"",
        "secret \"project falcon\"",
        "\"terms and conditions\"",
        "\"project eagle\" OR \"project falcon\"",
        "\"project eagle\", \"project falcon\"",
        "from:\"Ann Lee\" OR to:\"Ann Lee\"",
        "to:\"Bob Ray\", \"Ann Lee\"",
        "to:nobody, to:board",
        "to:smith or jones",
        "to: \"Ann Lee\"",
        "date:2019 OR date:2021",
        "date:2019 or privileged",
        "date:2018 to 2020",
        "price w/3 (eagle OR falcon)",
        "client:acme AND year:2019",
        "matter:(a|b)",
        "['matter:a', 'matter:b']",
        "\"matter no\":1040..1050|1060",
    ] {
        assert_eq!(check_denied_keyword(search), Ok(()), "{search}");
    }
}
