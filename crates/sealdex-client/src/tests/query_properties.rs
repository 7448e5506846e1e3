//! Properties of typed queries in random spellings, on random records.

use rand::prelude::*;
use sealdex_text::query::{check_query_argument, join_arguments, parse_query};

use crate::record::Record;
use crate::{Body, Document};

const QUERY_COUNT: usize = 6000;
const LABELS: [&str; 9] = [
    "tag:a",
    "client:acme",
    "client:acme corp",
    "client:acme and rent",
    "from:ann",
    "401k:closed",
    "$$$",
    "keep",
    "date:2002-09-01",
];
const PASSAGES: [&str; 10] = [
    "lease",
    "rent",
    "Corp",
    "work product",
    "§ IV",
    "the S.E.C. said",
    "the F.T.C. said",
    "client Acme",
    "401k closed",
    "$ 500",
];
/// Each spelling, and the plain query for what it stands for.
const TERMS: [[&str; 2]; 22] = [
    ["lease", "lease"],
    ["rent", "rent"],
    ["Corp", "corp"],
    ["keep", "keep"],
    ["tag:a", "tag:a"],
    ["tag: a", "tag:a"],
    ["tag：a", "tag:a"],
    ["[tag:a]", "tag:a"],
    ["client:acme", "client:acme"],
    ["from:ann", "from:ann"],
    ["401k:closed", "401k:closed"],
    ["$$$", "\"$$$\""],
    ["$ 500", "$500"],
    ["§ IV", "IV"],
    ["– rent", "rent"],
    ["S.E.C.", "SEC"],
    ["F.T.C.", "FTC"],
    ["\"work product\"", "\"work product\""],
    ["'work product'", "\"work product\""],
    ["[lease OR rent]", "lease|rent"],
    ["(lease OR rent)", "lease|rent"],
    ["date:2002-08..12", "date:2002-09"],
];
const CONNECTORS: [&str; 10] =
    [" ", " ", " AND ", " and ", " OR ", " OR ", "|", ", ", " NOT ", " AND NOT "];
const EXCLUSIONS: [&str; 15] = [
    " NOT ",
    " -",
    " AND NOT ",
    " and not ",
    " BUT NOT ",
    " but NOT ",
    " AND -",
    ", -",
    ",-",
    " \u{200b}-",
    " －",
    " –",
    " --",
    ",--",
    " NOT\u{200e} ",
];
const ENDINGS: [&str; 6] = ["", "", "", ",", ";", "\u{200e}"];

struct Corpus {
    random: StdRng,
    records: Vec<Record>,
}

impl Corpus {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let records = (0..64).map(|_| {
            let mut select = |items: &[&str]| -> Vec<String> {
                items.iter().filter(|_| random.random()).map(|&item| item.into()).collect()
            };
            let [keywords, passages] = [&LABELS[..], &PASSAGES].map(&mut select);
            let body = Body::Text(passages.join(" then "));
            Record::encode(&Document { id: "a".into(), keywords, body }).unwrap()
        });
        Self { records: records.collect(), random }
    }

    fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.random).unwrap()
    }

    fn generate_query(&mut self) -> String {
        let mut query = self.choose_item(&TERMS)[0].to_owned();
        for _ in 0..self.random.random_range(0..3) {
            query.extend([self.choose_item(&CONNECTORS), self.choose_item(&TERMS)[0]]);
        }
        query
    }

    /// Returns a bit for each matching record, or `None` if `query` is refused.
    fn find_matches(&self, query: &str) -> Option<u64> {
        let query = parse_query(query).ok().filter(|query| query.is_bounded())?;
        let bits = self.records.iter().map(|record| u64::from(record.matches(&query)));
        Some(bits.fold(0, |matches, bit| matches << 1 | bit))
    }
}

#[test]
fn no_match_of_a_final_exclusion_is_in_the_result() {
    let mut corpus = Corpus::new(1);
    let mut checked_count = 0;
    for _ in 0..QUERY_COUNT {
        let [term, meaning] = corpus.choose_item(&TERMS);
        let [exclusion, ending] = [&EXCLUSIONS[..], &ENDINGS].map(|all| corpus.choose_item(all));
        let query = [&corpus.generate_query(), exclusion, term, ending].concat();
        let Some(matches) = corpus.find_matches(&query) else { continue };
        assert_eq!(matches & corpus.find_matches(meaning).unwrap(), 0, "{query:?}");
        checked_count += usize::from(matches != 0);
    }
    assert!(checked_count > QUERY_COUNT / 20, "checked_count = {checked_count}");
}

#[test]
fn a_further_required_term_adds_no_result() {
    let mut corpus = Corpus::new(2);
    let mut checked_count = 0;
    for _ in 0..QUERY_COUNT {
        let query = corpus.generate_query();
        let Some(matches) = corpus.find_matches(&query) else { continue };
        let connector = corpus.choose_item(&[" ", " AND ", " and "]);
        let longer = [&query, connector, corpus.choose_item(&TERMS)[0]].concat();
        let Some(remaining) = corpus.find_matches(&longer) else { continue };
        assert_eq!(remaining & !matches, 0, "{longer:?}");
        checked_count += usize::from(remaining != 0);
    }
    assert!(checked_count > QUERY_COUNT / 20, "checked_count = {checked_count}");
}

#[test]
fn an_argument_selects_the_same_documents_in_every_command() {
    let mut corpus = Corpus::new(3);
    let mut checked_count = 0;
    for _ in 0..QUERY_COUNT {
        let argument = corpus.generate_query();
        let as_term = join_arguments(std::slice::from_ref(&argument)).ok();
        let as_query = check_query_argument(&argument).ok().map(|()| argument.clone());
        let results = [as_term, as_query].map(|query| corpus.find_matches(&query?));
        let [Some(first), Some(second)] = results else { continue };
        assert_eq!(first, second, "{argument:?}");
        checked_count += usize::from(first != 0);
    }
    assert!(checked_count > QUERY_COUNT / 20, "checked_count = {checked_count}");
}
