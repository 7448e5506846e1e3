//! The report on search terms, against a model.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rand::prelude::*;
use serde_json::{Value, json};

use crate::families::build_message;
use crate::harness::{Api, ExpectResponse, TestSystem, start_single_server};

const WORDS: [&str; 5] = ["lease", "rent", "rebate", "audit", "secret"];
const CUSTODIANS: [&str; 3] = ["custodian:ann", "custodian:bob", "office:paris"];

struct ModelDocument {
    family: usize,
    words: Vec<&'static str>,
    custodians: Vec<&'static str>,
}

async fn report_terms(api: &Api, body: &Value) -> Value {
    api.request("POST /v1/term-report").json(body).expect_json().await
}

/// Returns the counts of the documents that have any of `terms`, in the group with `value` if that is set.
fn count_hits(visible: &[&ModelDocument], terms: &[&str], value: Option<Option<&str>>) -> Value {
    let is_in_group = |document: &ModelDocument| match value {
        None => true,
        Some(None) => document.custodians.is_empty(),
        Some(Some(value)) => document.custodians.contains(&value),
    };
    let searched = Vec::from_iter(
        visible.iter().filter(|next| !next.words.contains(&"audit") && is_in_group(next)),
    );
    let count_terms = |document: &ModelDocument, terms: &[&str]| {
        terms.iter().filter(|term| document.words.contains(term)).count()
    };
    let hits = Vec::from_iter(searched.iter().filter(|next| count_terms(next, terms) > 0));
    let families = BTreeSet::from_iter(hits.iter().map(|hit| hit.family));
    let mut counts = json!({
        "document_count": searched.len(),
        "hits": hits.len(),
        "unique_hits": hits.iter().filter(|hit| count_terms(hit, &WORDS[..3]) == 1).count(),
        "hits_with_families": visible.iter().filter(|next| families.contains(&next.family)).count(),
    });
    match value {
        Some(value) => counts["value"] = json!(value),
        None => {
            counts["groups"] = [Some("ann"), Some("bob"), None]
                .map(|value| count_hits(visible, terms, Some(value)))
                .into()
        }
    }
    counts
}

#[tokio::test(flavor = "multi_thread")]
async fn counts_equal_the_model_in_segments_and_in_the_tail() {
    let system = TestSystem::start(1).await;
    let mut config = system.build_config("gateway");
    config.client.indexer.min_segment_pairs = 0;
    let admin = system.start_gateway_with(config).await;
    let walled = admin.create_key(json!({"name": "w", "scope": "read", "deny": ["secret"]})).await;
    let (random, mut model) = (&mut StdRng::seed_from_u64(1), Vec::new());
    for (index, label) in CUSTODIANS.iter().cycle().take(4).enumerate() {
        let mut mailbox = String::new();
        for _ in 0..25 {
            let family = model.len();
            let texts = Vec::from_iter((0..random.random_range(1..4)).map(|_| {
                let words = Vec::from_iter(WORDS.into_iter().filter(|_| random.random_bool(0.3)));
                let text = format!("{} number{}", words.join(" "), model.len());
                let custodians = label
                    .strip_prefix("custodian:")
                    .into_iter()
                    .chain((index == 3).then_some("bob"));
                model.push(ModelDocument { family, words, custodians: custodians.collect() });
                text
            }));
            mailbox += &build_message(
                "ann",
                &texts[0],
                &Vec::from_iter(texts[1..].iter().map(String::as_str)),
            );
        }
        admin.upload_families(&format!("{index}.mbox"), &mailbox, label).expect_json().await;
        if index == 2 {
            admin.request("POST /v1/compact").expect_json().await;
        }
    }
    admin.change_labels("3.mbox", &["custodian:bob"], &[]).expect_json().await;

    let terms = ["lease", "rent", "a or b", "reb?te", "Lease"];
    let body = json!({"terms": terms, "query": "* -audit", "group_by": "Custodian"});
    for (api, hidden_word) in [(&admin, ""), (&walled, "secret")] {
        let visible =
            Vec::from_iter(model.iter().filter(|next| !next.words.contains(&hidden_word)));
        let report = report_terms(api, &body).await;
        assert_eq!(report["total"], count_hits(&visible, &WORDS[..3], None));
        for (index, word) in [(0, "lease"), (1, "rent"), (3, "rebate"), (4, "lease")] {
            let mut expected = count_hits(&visible, &[word], None);
            expected["term"] = terms[index].into();
            assert_eq!(report["terms"][index], expected);
        }
        let row = report["terms"][2].as_object().unwrap();
        assert!(row.len() == 2 && row["error"].as_str().unwrap().contains("a OR b"), "{row:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn all_terms_see_one_snapshot_during_updates_and_merges() {
    let (_system, api) = start_single_server().await;
    let terms = Vec::from_iter((0..40).map(|number| format!("word{number}")));
    let is_finished = AtomicBool::new(false);
    let write = async {
        for number in (0..).take_while(|_| !is_finished.load(Relaxed)) {
            let document =
                json!({"text": terms.join(" "), "keywords": [format!("batch:{}", number % 3)]});
            api.put_document(&number.to_string(), document).await;
            if number % 8 == 7 {
                api.request("POST /v1/compact").expect_json().await;
            }
        }
    };
    let read = async {
        let mut totals = BTreeSet::new();
        while totals.len() < 12 {
            let report = report_terms(&api, &json!({"terms": terms, "group_by": "batch"})).await;
            let total = &report["total"]["document_count"];
            for row in report["terms"].as_array().unwrap() {
                assert_eq!((&row["hits"], &row["unique_hits"]), (total, &json!(0)), "{report}");
            }
            totals.insert(total.as_u64());
        }
        is_finished.store(true, Relaxed);
    };
    tokio::join!(write, read);
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_request_names_its_field() {
    let (_system, api) = start_single_server().await;
    let lines = (0..1001)
        .map(|number| json!({"id": number.to_string(), "keywords": [format!("no:{number}")]}));
    api.import_lines(lines).expect_json().await;
    for (body, status, fragment) in [
        (json!({"terms": vec!["a"; 1001]}), 413, "terms"),
        (json!({"terms": ["a"], "query": "a OR"}), 400, "query"),
        (json!({"terms": ["a"], "group_by": "custodian:*"}), 400, "group_by"),
        (json!({"terms": ["a"], "group_by": "no"}), 400, "over 1000 values"),
    ] {
        api.request("POST /v1/term-report").json(&body).expect_error(status, fragment).await;
    }
}
