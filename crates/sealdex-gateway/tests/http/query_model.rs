//! Random queries of every form against a plaintext model that shares no code with the product.

use std::collections::BTreeMap;

use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::{Api, ExpectResponse, TestSystem};

const WORDS: [&str; 12] = [
    "the", "of", "lease", "leases", "least", "rent", "rental", "cafe", "term", "12", "120", "rare",
];
const SEPARATORS: [&str; 6] = [" ", " ", ",\n", "-", " (", "; "];

#[derive(Clone)]
struct ModelDocument {
    labels: Vec<String>,
    words: Vec<&'static str>,
    /// Days of August 2002, which are also in `labels`. The first orders the document.
    days: Vec<u32>,
    /// Makes the document a message.
    sender: Option<&'static str>,
}

/// A phrase whose last word may be a prefix.
struct Phrase {
    words: Vec<&'static str>,
    is_prefix: bool,
}

enum Expression {
    Phrase(Phrase),
    Near { left: Vec<Phrase>, right: Phrase, distance: usize, is_ordered: bool, is_negated: bool },
    Years(u32, u32),
    Days(u32, u32),
    Sender(&'static str),
    And(Box<[Expression; 2]>),
    Or(Box<[Expression; 2]>),
    Not(Box<[Expression; 2]>),
}

fn draw_word(random: &mut StdRng) -> &'static str {
    WORDS[(random.random::<f64>().powi(2) * WORDS.len() as f64) as usize]
}

fn matches_word(pattern: &str, word: &str) -> bool {
    pattern.len() == word.len()
        && pattern.bytes().zip(word.bytes()).all(|(left, right)| left == right || left == b'?')
}

impl ModelDocument {
    fn generate(random: &mut StdRng) -> Self {
        let days =
            Vec::from_iter((0..random.random_range(0..3)).map(|_| random.random_range(1..=31)));
        let mut labels = Vec::from_iter(days.iter().map(|day| format!("date:2002-08-{day:02}")));
        labels.push(format!("year:{}", random.random_range(1990..2000)));
        labels.extend(random.random_bool(0.3).then(|| WORDS.choose(random).unwrap().to_string()));
        let word_count = if random.random_bool(0.1) { 0 } else { random.random_range(1..25) };
        let words = Vec::from_iter((0..word_count).map(|_| draw_word(random)));
        let sender = (word_count > 0 && random.random_bool(0.3)).then(|| draw_word(random));
        Self { labels, words, days, sender }
    }

    fn format_line(&self, id: &str, random: &mut StdRng) -> Value {
        let mut text = String::from_iter(self.words.iter().map(|word| {
            let spellings = [word.to_string(), word.to_uppercase(), word.replace('e', "é")];
            spellings.choose(random).unwrap().clone() + SEPARATORS.choose(random).unwrap()
        }));
        // Only a longer text has a pair filter. No query has these words.
        let filler_count = if text.is_empty() { 0 } else { random.random_range(0..600) };
        text.extend((0..filler_count).map(|number| format!("z{number} ")));
        let mut line = json!({"id": id, "keywords": self.labels});
        if let Some(sender) = self.sender {
            let extracted = json!({"text": text, "fields": {"from": [sender]}});
            line["file"] = json!({"name": "m", "media_type": "", "extracted": extracted, "content_base64": ""});
        } else if !text.is_empty() {
            line["text"] = text.into();
        }
        line
    }
}

impl Phrase {
    fn generate(random: &mut StdRng) -> Self {
        let word_count = *[1, 1, 1, 2, 2, 3].choose(random).unwrap();
        let mut words = Vec::from_iter((0..word_count).map(|_| draw_word(random)));
        let is_prefix = random.random_bool(0.25);
        if let Some(last) = words.last_mut().filter(|_| is_prefix) {
            *last = &last[..random.random_range(1..=last.len())];
        }
        Self { words, is_prefix }
    }

    fn format(&self, random: &mut StdRng) -> String {
        match (self.is_prefix, random.random()) {
            (true, has_star) => self.words.join("-") + if has_star { "*" } else { "!" },
            (false, true) => format!("\"{}\"", self.words.join(" ")),
            (false, false) => self.words.join("-"),
        }
    }

    fn list_spans(&self, text: &[&str]) -> Vec<(usize, usize)> {
        let (last, others) = self.words.split_last().unwrap();
        let windows = text.windows(self.words.len()).enumerate().filter(|(_, window)| {
            let word = window[others.len()];
            others.iter().zip(*window).all(|(pattern, word)| matches_word(pattern, word))
                && (matches_word(last, word) || self.is_prefix && word.starts_with(last))
        });
        windows.map(|(start, window)| (start, start + window.len())).collect()
    }
}

impl Expression {
    fn generate(random: &mut StdRng, depth: usize) -> Self {
        let generate_pair =
            |random: &mut StdRng| Box::new([(); 2].map(|()| Self::generate(random, depth - 1)));
        let first = random.random_range(0..10);
        match random.random_range(0..if depth == 0 { 8 } else { 14 }) {
            0..3 => Self::Phrase(Phrase::generate(random)),
            3..5 => Self::Near {
                left: (0..random.random_range(1..3)).map(|_| Phrase::generate(random)).collect(),
                right: Phrase::generate(random),
                distance: random.random_range(1..6),
                is_ordered: random.random_bool(0.3),
                is_negated: false,
            },
            5 => Self::Years(1990 + first, 1990 + first + random.random_range(0..60)),
            6 => Self::Days(1 + 2 * first, 1 + 2 * first + random.random_range(0..12)),
            7 => Self::Sender(draw_word(random)),
            8..10 => Self::And(generate_pair(random)),
            10..12 => Self::Or(generate_pair(random)),
            _ => Self::Not(generate_pair(random)),
        }
    }

    /// Negates most proximities, and gives some phrases a word with `?`.
    fn add_review_operators(&mut self, random: &mut StdRng) {
        let phrase = match self {
            Self::Phrase(phrase) => phrase,
            Self::Near { right, is_negated, .. } => {
                *is_negated = random.random_bool(0.8);
                right
            }
            Self::And(pair) | Self::Or(pair) | Self::Not(pair) => {
                return pair.iter_mut().for_each(|part| part.add_review_operators(random));
            }
            Self::Years(..) | Self::Days(..) | Self::Sender(_) => return,
        };
        if !phrase.is_prefix && random.random_bool(0.3) {
            phrase.words[0] = ["l?ase", "1?0", "t?e", "r?re"].choose(random).unwrap();
        }
    }

    fn format(&self, random: &mut StdRng) -> String {
        let (pair, operators) = match self {
            Self::Phrase(phrase) => return phrase.format(random),
            Self::Near { left, right, distance, is_ordered, is_negated } => {
                let not = if *is_negated { "NOT " } else { "" };
                let left = Vec::from_iter(left.iter().map(|phrase| phrase.format(random)));
                let name = if *is_ordered { "pre" } else { ["w", ""].choose(random).unwrap() };
                return format!(
                    "(({}) {not}{name}/{distance} {})",
                    left.join(" OR "),
                    right.format(random)
                );
            }
            Self::Years(first, last) => return format!("year:{first}..{last}"),
            Self::Days(first, last) => return format!("date:2002-08-{first}..2002-08-{last:02}"),
            Self::Sender(word) => return format!("from:{word}"),
            Self::And(pair) => (pair, [" ", " AND "]),
            Self::Or(pair) => (pair, ["|", " OR "]),
            Self::Not(pair) => (pair, [" -", " NOT "]),
        };
        let operator = operators.choose(random).unwrap();
        format!("({}{operator}{})", pair[0].format(random), pair[1].format(random))
    }

    fn matches(&self, document: &ModelDocument) -> bool {
        match self {
            Self::Phrase(phrase) => {
                !phrase.list_spans(&document.words).is_empty()
                    || !phrase.is_prefix
                        && document
                            .labels
                            .iter()
                            .any(|label| matches_word(&phrase.words.join(" "), label))
            }
            Self::Near { left, right, distance, is_ordered, is_negated } => {
                let precedes = |(_, end): (usize, usize), (start, _): (usize, usize)| {
                    (end..end + distance).contains(&start)
                };
                left.iter().flat_map(|phrase| phrase.list_spans(&document.words)).any(|left| {
                    let mut spans = right.list_spans(&document.words).into_iter();
                    let is_near = spans.any(|right| {
                        let overlaps = *is_negated && left.0 < right.1 && right.0 < left.1;
                        precedes(left, right) || !is_ordered && (precedes(right, left) || overlaps)
                    });
                    is_near != *is_negated
                })
            }
            Self::Years(first, last) => {
                (*first..=*last).any(|year| document.labels.contains(&format!("year:{year}")))
            }
            Self::Days(first, last) => {
                document.days.iter().any(|day| (first..=last).contains(&day))
            }
            Self::Sender(word) => document.sender == Some(word),
            Self::And(pair) => pair[0].matches(document) && pair[1].matches(document),
            Self::Or(pair) => pair[0].matches(document) || pair[1].matches(document),
            Self::Not(pair) => pair[0].matches(document) && !pair[1].matches(document),
        }
    }
}

/// Follows the cursors of `body`, and checks the count of each page unless it is skipped.
async fn collect_pages(api: &Api, mut body: Value, expected_count: usize) -> Vec<String> {
    let expected_count = json!((body["count"] == true).then_some(expected_count));
    let mut ids = Vec::new();
    loop {
        let mut page = api.request("POST /v1/search").json(&body).expect_json().await;
        assert_eq!(page["count"], expected_count, "{body}");
        ids.extend(serde_json::from_value::<Vec<String>>(page["ids"].take()).unwrap());
        body["cursor"] = page["cursor"].take();
        if body["cursor"].is_null() {
            return ids;
        }
    }
}

async fn compare_with_model(seed: u64, min_segment_pairs: u64, has_review_operators: bool) {
    let system = TestSystem::start(1).await;
    let mut config = system.build_config("gateway");
    config.client.indexer.min_segment_pairs = min_segment_pairs;
    config.client.indexer.resident_keyword_count = 8;
    let admin = system.start_gateway_with(config).await;
    let walled = admin.create_key(json!({"name": "w", "scope": "read", "deny": ["rare"]})).await;
    let random = &mut StdRng::seed_from_u64(seed);
    let mut model = BTreeMap::new();
    let mut selective_count = 0;
    for round in 0..9 {
        let lines = Vec::from_iter((0..60).map(|_| {
            let id = format!("d{}", random.random_range(0..200));
            let document = ModelDocument::generate(random);
            model.insert(id.clone(), document.clone());
            document.format_line(&id, random).to_string()
        }));
        // An atomic import goes through the tail, and any other builds a run.
        let route = format!("POST /v1/import?replace=true&atomic={}", round % 2 == 1);
        admin.request(&route).body(lines.join("\n")).expect_json().await;
        for id in model.keys().cloned().choose_multiple(random, 5) {
            admin.request(&format!("DELETE /v1/documents/{id}")).expect_json().await;
            model.remove(&id);
        }
        if round % 4 == 2 {
            admin.request("POST /v1/compact").expect_json().await;
        }
        for query_index in 0..80 {
            let mut expression = Expression::generate(random, query_index % 4);
            if has_review_operators {
                expression.add_review_operators(random);
            }
            let is_walled = random.random_bool(0.2);
            let expected = Vec::from_iter(model.iter().filter_map(|(id, document)| {
                let is_denied =
                    document.words.contains(&"rare") || document.labels.contains(&"rare".into());
                (expression.matches(document) && !(is_walled && is_denied)).then(|| id.clone())
            }));
            let body = json!({
                "query": expression.format(random),
                "limit": random.random_bool(0.5).then_some(40),
                "count": random.random_bool(0.5),
                "sort": random.random_bool(0.3).then_some("date"),
            });
            let api = if is_walled { &walled } else { &admin };
            let mut ids = collect_pages(api, body.clone(), expected.len()).await;
            let is_newest_first = ids.iter().rev().map(|id| model[id].days.first()).is_sorted();
            assert!(body["sort"].is_null() || is_newest_first, "{body}");
            ids.sort();
            assert_eq!(ids, expected, "{body}");
            selective_count += usize::from((1..model.len()).contains(&ids.len()));
        }
    }
    assert!(selective_count > 500, "selective_count = {selective_count}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn queries_equal_the_model_in_segments() {
    compare_with_model(1, 0, false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn queries_equal_the_model_in_small_runs() {
    compare_with_model(2, u64::MAX, false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wildcards_and_negated_proximities_equal_the_model() {
    compare_with_model(3, 0, true).await;
}
