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
        }))
    };
    find_labels(1, 6000).expect_error(413, "labels that the rules give").await;
    find_labels(100, 1000).expect_error(413, "memory_budget_bytes").await;
    let reply = find_labels(256, 10).expect_json().await;
    assert_eq!(reply["directories"][255]["labels"][9], format!("a9:255{}", "x".repeat(200)));
}

fn list_ranges(prefix: &str, range_count: usize) -> Vec<String> {
    (0..range_count).map(|index| format!("{prefix}{index}:1000..4999")).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn range_values_of_walls_and_keys_are_limited() {
    let (_system, api) = start_small_gateway().await;
    let put_wall = |name: &str, range_count: usize| {
        let wall = json!({"deny": list_ranges(name, range_count), "people": ["ann"]});
        api.request(&format!("PUT /v1/walls/{name}")).json(&wall)
    };
    let create_key = |range_count: usize| {
        let key = json!({"name": "key", "scope": "read", "deny": list_ranges("k", range_count)});
        api.request("POST /v1/api-keys").json(&key)
    };
    put_wall("a", 512).expect_error(413, "100000 values").await;
    create_key(512).expect_error(413, "100000 values").await;
    for name in ["a", "b", "c", "d", "e"] {
        put_wall(name, 24).expect_json().await;
    }
    put_wall("f", 6).expect_error(413, "500000 values").await;
    create_key(6).expect_error(413, "500000 values").await;
    put_wall("a", 18).expect_json().await;
    create_key(6).expect_json().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn range_values_of_holds_are_limited() {
    let (_system, api) = start_small_gateway().await;
    let add_hold = |name: &str, query: &str| {
        api.request("POST /v1/holds").json(&json!({"name": name, "query": query}))
    };
    for (index, range) in list_ranges("m", 50).iter().enumerate() {
        add_hold(&index.to_string(), range).expect_json().await;
    }
    add_hold("excess", "n:1000..4999").expect_error(413, "range values of all holds").await;
    api.request("DELETE /v1/holds/0").expect_json().await;
    add_hold("excess", "n:1000..4999").expect_json().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nested_proximities_of_one_word_are_limited() {
    let (_system, api) = start_small_gateway().await;
    api.put_document("a", json!({"text": "the a1 b1 contract"})).await;
    let join_alternatives = |count: usize, build: fn(usize) -> String| {
        Vec::from_iter((1..=count).map(build)).join(" OR ")
    };
    let nest = |count, build| format!("({}) w/5 contract", join_alternatives(count, build));
    for query in [
        nest(100, |index| format!("(the w/5 a{index})")),
        nest(16, |index| format!("(the w/{index} a1)")),
        join_alternatives(256, |index| format!("(the w/{index} a1)")),
        join_alternatives(200, |index| format!("((c{index} OR the) w/10 (a1 OR priv*))")),
        join_alternatives(81, |index| {
            format!("(\"a{} b{}\" w/10 the w/20 contract)", index / 9 + 1, index % 9)
        }),
        join_alternatives(100, |index| format!("(the w/3 a1 w/9 b{index})")),
        join_alternatives(1600, |index| format!("(a{} w/5 b{})", index / 40, index % 40)),
        nest(500, |index| format!("(a{index} w/5 b{index})")),
        join_alternatives(500, |index| format!("(the w/5 a{index})")),
    ] {
        assert_eq!(api.search_ids(&query).await, ["a"]);
    }
    for (query, limit) in [
        (nest(101, |index| format!("(the w/5 a{index})")), 100),
        (nest(17, |index| format!("(the w/{index} a1)")), 256),
        (join_alternatives(257, |index| format!("(the w/{index} the)")), 256),
        (join_alternatives(257, |index| format!("(the w/9 (the|a{index}))")), 256),
    ] {
        for (route, body) in [
            ("POST /v1/search", json!({"query": query})),
            ("POST /v1/documents/a/text", json!({"query": query})),
            ("POST /v1/holds", json!({"name": "h", "query": query})),
        ] {
            api.request(route)
                .json(&body)
                .expect_error(400, &format!("more than {limit} proximities"))
                .await;
        }
    }
}
