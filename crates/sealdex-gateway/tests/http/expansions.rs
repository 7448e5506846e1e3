//! Small requests that expand to much memory.

use serde_json::{Value, json};

use crate::harness::{Api, ExpectResponse, TestSystem};

async fn start_small_gateway() -> (TestSystem, Api) {
    let system = TestSystem::start(1).await;
    let mut config = system.build_config("gateway");
    config.client.memory_budget_bytes = Some(128 << 20);
    let api = system.start_gateway_with(config).await;
    (system, api)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ranges_of_a_multi_search_are_charged_to_its_user() {
    let (_system, api) = start_small_gateway().await;
    let name = "a".repeat(240);
    api.put_document("a", json!({"keywords": [format!("{name}:2")]})).await;
    let search = |last: u32, search_count: usize| {
        let searches = vec![json!({"query": format!("{name}:1..{last}")}); search_count];
        api.request("POST /v1/multi-search").json(&json!({ "searches": searches }))
    };
    search(4096, 32).expect_error(413, "memory_budget_bytes").await;
    for (last, search_count) in [(4096, 2), (10, 256)] {
        let reply = search(last, search_count).expect_json().await;
        assert_eq!(reply["results"][search_count - 1]["ids"], json!(["a"]));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn labels_of_directories_are_limited_and_charged() {
    let (_system, api) = start_small_gateway().await;
    let find_labels = |directory_count: usize, rule_count: usize| {
        let directories = (0..directory_count).map(|index| {
            json!({"directory": format!("h:/{index}{}/", "x".repeat(200)), "find_required": false})
        });
        let rules = (0..rule_count).map(|index| {
            json!({"directory": "h:/", "keywords": [], "path_labels": format!("{{a{index}}}")})
        });
        api.request("POST /v1/directory-labels").json(&json!({
            "directories": Value::from_iter(directories),
            "rules": Value::from_iter(rules),
            "labels": [],
            "label_hashes": [],
        }))
    };
    find_labels(1, 6000).expect_error(413, "labels that the rules give").await;
    find_labels(100, 1000).expect_error(413, "memory_budget_bytes").await;
    let reply = find_labels(256, 10).expect_json().await;
    assert_eq!(reply["directories"][255]["labels"][9], format!("a9:255{}", "x".repeat(200)));
}
