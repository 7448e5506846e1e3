//! For generated labels, texts and queries, a search finds what a model does, a wall hides and a hold
//! covers at least that, and a deletion takes at most that.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use rand::prelude::*;
use sealdex_client::{Client, Hold, Restriction, SearchRequest};
use sealdex_text::normalize_keyword;
use sealdex_text::query::{Grammar, parse_stored_query};
use serde_json::{Value, json};

use crate::harness::{Api, ExpectResponse, start_single_server};

const DOCUMENT_COUNT: usize = 90;
const QUERY_COUNT: usize = 60;
const FIELDS: [&str; 4] = ["fee", "fee/hour", "p&l", "_amount"];
const VALUES: [f64; 6] = [-3.0, 1.7, 2.0, 12.5, 20.0, 250.0];
const PATHS: [&str; 3] = [r"\\files\cases", "//files/cases", r"g:\cases"];
/// Each text as written, as a query, and as the model's words.
const PHRASES: [[&str; 3]; 9] = [
    ["Falcon™", "Falcon™", "falcon"],
    ["Project Eagle℠", "\"Project Eagle℠\"", "project eagle"],
    ["CO₂ deal", "\"CO₂ deal\"", "co 2 deal"],
    ["40 m²", "m²", "40 m 2"],
    ["Herr Müller", "\"herr müll?r\"", "herr muller"],
    ["Smith liable?", "\"sm?th liable?\"", "smith liable"],
    ["this notice", "\"this notice\"", "this notice"],
    ["privileged", "privileged", "privileged"],
    ["this notice is privileged", "\"notice is privileged\"", "this notice is privileged"],
];

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Text,
    /// A file with a footer between two pages.
    Paginated,
    /// A file whose end is unreadable.
    Truncated,
}

struct Document {
    id: String,
    kind: Kind,
    numbers: Vec<(&'static str, f64)>,
    has_path: bool,
    /// The words of each reading.
    readings: Vec<Vec<String>>,
}

#[derive(Clone)]
enum Model {
    Phrase(&'static str),
    Range(&'static str, RangeInclusive<f64>),
    HasPath,
    /// `privileged` is, or is not, within this distance of `this notice`.
    Proximity {
        distance: usize,
        is_near: bool,
    },
    Not(Box<Model>),
    All(Vec<Model>),
    Any(Vec<Model>),
}

fn find_phrase(words: &[String], phrase: &str) -> Vec<usize> {
    let phrase = Vec::from_iter(phrase.split(' '));
    (0..words.len()).filter(|&start| words[start..].iter().take(phrase.len()).eq(&phrase)).collect()
}

impl Model {
    /// Returns `None` if the readings of `document` differ, or if `has_unread_text` and that matters.
    fn evaluate(&self, document: &Document, has_unread_text: bool) -> Option<bool> {
        let test_readings = |test: &dyn Fn(&[String]) -> bool| {
            let values = BTreeSet::from_iter(document.readings.iter().map(|words| test(words)));
            let can_end = matches!(self, Self::Proximity { is_near: false, .. });
            let is_final = |&value: &bool| !has_unread_text || value && !can_end;
            values.first().copied().filter(|_| values.len() == 1).filter(is_final)
        };
        let combine_parts = |parts: &[Self], deciding: bool| {
            let values =
                Vec::from_iter(parts.iter().map(|part| part.evaluate(document, has_unread_text)));
            match values.contains(&Some(deciding)) {
                true => Some(deciding),
                false => (!values.contains(&None)).then_some(!deciding),
            }
        };
        match self {
            Self::Phrase(phrase) => test_readings(&|words| !find_phrase(words, phrase).is_empty()),
            Self::Range(field, range) => Some(
                document.numbers.iter().any(|(name, value)| name == field && range.contains(value)),
            ),
            Self::HasPath => Some(document.has_path),
            &Self::Proximity { distance, is_near } => test_readings(&|words| {
                let others = find_phrase(words, "this notice");
                find_phrase(words, "privileged").into_iter().any(|index| {
                    let reaches = |&start: &usize| {
                        index.abs_diff(start).min(index.abs_diff(start + 1)) <= distance
                    };
                    others.iter().any(reaches) == is_near
                })
            }),
            Self::Not(part) => part.evaluate(document, has_unread_text).map(|value| !value),
            Self::All(parts) => combine_parts(parts, false),
            Self::Any(parts) => combine_parts(parts, true),
        }
    }
}

async fn store_document(api: &Api, index: usize, random: &mut StdRng) -> Document {
    let kind = [Kind::Text, Kind::Paginated, Kind::Paginated, Kind::Truncated][index % 4];
    let filler = ["lorem", "ipsum", "dolor", "amet", "elit", "magna", "veniam", "irure"];
    let mut items = Vec::from_iter((0..100).map(|_| [*filler.choose(random).unwrap(); 3]));
    for _ in 0..3 {
        items[random.random_range(0..100)] = *PHRASES.choose(random).unwrap();
    }
    // The passage around the page break is cut about 25 words from it.
    items[[22, 72].choose(random).unwrap() + random.random_range(0..4)] = PHRASES[8];
    let format_page = |items: &[[&str; 3]]| {
        let lines = items.chunks(10).map(|line| Vec::from_iter(line.iter().map(|item| item[0])));
        Vec::from_iter(lines.map(|line| line.join(" "))).join("\n")
    };
    let footers = if kind == Kind::Paginated { &["", "page 1"][..] } else { &[""] };
    let readings = footers.iter().map(|&footer| {
        let all = [&items[..50], &[[footer; 3]], &items[50..]].concat();
        all.iter().flat_map(|item| item[2].split_whitespace()).map(str::to_owned).collect()
    });
    let separator = if kind == Kind::Paginated { "\n\nPage 1\n\x0c" } else { "\n" };
    let text = [format_page(&items[..50]), format_page(&items[50..])].join(separator);

    let numbers = Vec::from_iter(FIELDS.map(|name| (name, *VALUES.choose(random).unwrap())));
    let path = PATHS.choose(random).filter(|_| random.random());
    let labels = numbers.iter().map(|(name, value)| format!("{name}:{value}"));
    let labels = Vec::from_iter(labels.chain(path.map(|path| format!("path:{path}"))));
    let id = format!("{index}.txt");
    if kind == Kind::Text {
        api.put_document(&id, json!({ "keywords": ["all"], "text": text })).await;
    } else {
        let ending: &[u8] = if kind == Kind::Truncated { b" \xc2\xa7 \xe2\x82" } else { b"" };
        api.upload_file(&id, &[text.as_bytes(), ending].concat(), "all").expect_json().await;
    }
    let change = json!({ "add_keywords": labels });
    api.request(&format!("PATCH /v1/documents/{id}")).json(&change).expect_json().await;
    Document { id, kind, numbers, has_path: path.is_some(), readings: readings.collect() }
}

fn list_operands() -> [Vec<(String, Model)>; 3] {
    let mut phrases =
        Vec::from(PHRASES.map(|[_, typed, words]| (typed.into(), Model::Phrase(words))));
    phrases.push(("mull?r".into(), Model::Phrase("muller")));
    let mut labels = vec![("path:*".to_owned(), Model::HasPath)];
    for field in FIELDS {
        for (typed, range) in [
            ("100..", 100.0..=f64::MAX),
            ("..2", f64::MIN..=2.0),
            ("-5..5", -5.0..=5.0),
            ("1.5..15", 1.5..=15.0),
            ("10..20", 10.0..=20.0),
        ] {
            labels.push((format!("{field}:{typed}"), Model::Range(field, range)));
        }
    }
    let proximities = [2, 5, 40].into_iter().flat_map(|distance| {
        [("", true), ("NOT ", false)].map(|(operator, is_near)| {
            let typed = format!("(privileged {operator}w/{distance} \"this notice\")");
            (typed, Model::Proximity { distance, is_near })
        })
    });
    [phrases, labels, proximities.collect()]
}

/// Returns each operand, and then random combinations.
fn generate_queries(random: &mut StdRng) -> Vec<(String, Model)> {
    let operands = list_operands();
    let combinations = (0..QUERY_COUNT).map(|index| {
        let [(left, left_model), (right, right_model)] =
            [(); 2].map(|()| operands.choose(random).unwrap().choose(random).unwrap().clone());
        let negated = Model::Not(right_model.clone().into());
        match index % 4 {
            0 => (format!("{left} OR {right}"), Model::Any(vec![left_model, right_model])),
            1 => (format!("{left} {right}"), Model::All(vec![left_model, right_model])),
            2 => (format!("{left} -{right}"), Model::All(vec![left_model, negated])),
            _ => (format!("all -{right}"), negated),
        }
    });
    operands.concat().into_iter().chain(combinations).collect()
}

/// Returns whether the request was accepted. Any other status than 200 and 400 fails the test.
async fn try_request(api: &Api, route: &str, body: Value) -> bool {
    let status = api.request(route).json(&body).send().await.unwrap().status().as_u16();
    assert!([200, 400].contains(&status), "{route} {body}: {status}");
    status == 200
}

async fn search_client(client: &Client, request: SearchRequest) -> BTreeSet<String> {
    client.search(request).await.unwrap().collect_ids().await.unwrap().into_iter().collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn walls_and_holds_cover_what_a_search_finds_and_a_deletion_takes_no_more() {
    let random = &mut StdRng::seed_from_u64(1);
    let (system, admin) = start_single_server().await;
    let client = Client::connect(system.build_config("client").client).await.unwrap();
    let clerk = admin.create_key(json!({ "name": "clerk", "scope": "read" })).await;
    let mut documents = Vec::new();
    for index in 0..DOCUMENT_COUNT {
        documents.push(store_document(&admin, index, random).await);
        if index == DOCUMENT_COUNT * 2 / 3 {
            admin.request("POST /v1/compact").expect_json().await;
        }
    }
    let select_ids = |predicate: &dyn Fn(&Document) -> bool| {
        BTreeSet::from_iter(documents.iter().filter(|next| predicate(next)).map(|d| d.id.clone()))
    };
    let warned = BTreeSet::from_iter(admin.search_ids("has:warning").await);
    assert_eq!(warned, select_ids(&|document| document.kind == Kind::Truncated));

    let (mut failures, mut wall_count, mut hold_count) = (Vec::new(), 0, 0);
    for (query, model) in generate_queries(random) {
        let mut check_subset = |name: &str, ids: &BTreeSet<String>, superset: &BTreeSet<String>| {
            let others = Vec::from_iter(ids.difference(superset));
            failures.extend((!others.is_empty()).then(|| format!("{query}: {name} {others:?}")));
        };
        let found = BTreeSet::from_iter(admin.search_ids(&query).await);
        let evaluate_indexed = |document: &Document| model.evaluate(document, false);
        let evaluate_whole = |next: &Document| model.evaluate(next, next.kind == Kind::Truncated);
        check_subset("missed", &select_ids(&|next| evaluate_indexed(next) == Some(true)), &found);
        check_subset("found", &found, &select_ids(&|next| evaluate_indexed(next) != Some(false)));

        let request = admin.request("POST /v1/delete-by-query");
        let plan = request.json(&json!({ "query": query, "dry_run": true })).expect_json().await;
        let deleted: BTreeSet<String> = serde_json::from_value(plan["ids"].clone()).unwrap();
        let certain = select_ids(&|document| evaluate_whole(document) == Some(true));
        check_subset("deleted", &deleted, &(&found & &certain));
        check_subset("kept", &(&found & &select_ids(&|next| next.kind == Kind::Text)), &deleted);

        let unknown = select_ids(&|document| evaluate_whole(document).is_none());
        let protected = &found | &(&unknown & &warned);
        for grammar in [Grammar::V2, Grammar::V3, Grammar::V4, Grammar::V5] {
            if parse_stored_query(&query, grammar).is_ok() {
                let hold = Hold { query: query.clone(), grammar, ..Hold::default() };
                let query = hold.build_covering_query().ok();
                let request = SearchRequest { query, ..SearchRequest::default() };
                check_subset("not held", &protected, &search_client(&client, request).await);
            }
            // Earlier releases stored a denied keyword normalized.
            let stored = [normalize_keyword(&query).into_owned()];
            if Restriction::from_stored(&[], std::slice::from_ref(&query), grammar).is_ok()
                && matches!(grammar, Grammar::V4 | Grammar::V5)
            {
                let restriction = Restriction::from_stored(&[], &stored, grammar).unwrap();
                let query = Some(sealdex_text::query::Query::from_term("all"));
                let request = SearchRequest { query, restriction, ..SearchRequest::default() };
                let hidden = &found - &search_client(&client, request).await;
                check_subset("not hidden by a stored rule", &found, &hidden);
            }
        }
        if try_request(&admin, "POST /v1/holds", json!({ "name": "hold", "query": query })).await {
            for id in protected.iter().choose_multiple(random, 3) {
                let request = admin.request(&format!("DELETE /v1/documents/{id}"));
                request.expect_error(409, "hold").await;
            }
            admin.request("DELETE /v1/holds/hold").expect_json().await;
            hold_count += 1;
        }
        let wall = json!({ "deny": [query], "people": ["clerk"] });
        if try_request(&admin, "PUT /v1/walls/wall", wall).await {
            let hidden = &found - &BTreeSet::from_iter(clerk.search_ids("all").await);
            check_subset("not hidden", &found, &hidden);
            wall_count += 1;
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(wall_count >= 20 && hold_count >= 40, "{wall_count} walls, {hold_count} holds");
}
