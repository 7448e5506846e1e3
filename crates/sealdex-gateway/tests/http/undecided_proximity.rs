//! A nested proximity that exceeds its step limit is neither a match nor a miss.

use serde_json::json;

use crate::grammars::store_released_rules;
use crate::harness::{ExpectResponse, TestSystem};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn undecided_proximity_is_refused_only_if_it_decides_about_a_visible_document() {
    // The query needs 12 occurrences of `aa`. The search tries the permutations of these 11.
    let undecided_text = "aa ".repeat(11);
    let chain = ["aa"; 6].join(" w/99 ");
    let query = format!("({chain}) w/99 ({chain})");
    for min_segment_pairs in [0, 1 << 20] {
        let system = store_released_rules(&[&format!("all -({query})")], &[]).await;
        let mut config = system.build_config("gateway");
        config.client.indexer.min_segment_pairs = min_segment_pairs;
        let api = system.start_gateway_with(config).await;
        let keywords = ["all", "walled"];
        api.put_document("undecided", json!({"text": undecided_text, "keywords": keywords})).await;
        let matching_text = "aa ".repeat(12);
        api.put_document("match", json!({"text": matching_text, "keywords": ["all", "open"]}))
            .await;
        let clerk = json!({"name": "reader", "scope": "read", "deny": ["walled"]});
        let clerk = api.create_key(clerk).await;
        for _ in ["tail", "run"] {
            for query in [query.clone(), format!("all -({query})")] {
                let search = api.request("POST /v1/search").json(&json!({"query": query}));
                search.expect_error(400, "step limit").await;
            }
            assert_eq!(clerk.search_ids(&query).await, ["match"]);
            assert_eq!(api.search_ids(&format!("open ({query})")).await, ["match"]);
            api.request("POST /v1/compact").expect_json().await;
        }
        let delete = json!({"query": query, "expected_count": 2});
        api.request("POST /v1/delete-by-query").json(&delete).expect_error(400, "step limit").await;
        api.request("DELETE /v1/documents/undecided").expect_error(409, "hold").await;
        api.request("DELETE /v1/documents/match").expect_json().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expensive_texts_share_a_step_limit_that_hidden_ones_do_not_use() {
    // Each text of 8 occurrences is decided by itself, after the permutations of these.
    let query = format!("({}) w/99 ({})", ["aa"; 5].join(" w/99 "), ["aa"; 4].join(" w/99 "));
    for min_segment_pairs in [0, 1 << 20] {
        let system = TestSystem::start(1).await;
        let mut config = system.build_config("gateway");
        config.client.indexer.min_segment_pairs = min_segment_pairs;
        let api = system.start_gateway_with(config).await;
        for index in 0..200 {
            let label = if index < 3 { "open" } else { "walled" };
            let document = json!({"text": "aa ".repeat(8), "keywords": ["all", label]});
            api.put_document(&format!("miss-{index:03}"), document).await;
        }
        api.put_document("match", json!({"text": "aa ".repeat(9), "keywords": ["all"]})).await;
        let clerk = json!({"name": "reader", "scope": "read", "deny": ["walled"]});
        let clerk = api.create_key(clerk).await;
        for _ in ["tail", "run"] {
            let search = api.request("POST /v1/search").json(&json!({"query": query}));
            search.expect_error(400, "step limit").await;
            assert_eq!(clerk.search_ids(&query).await, ["match"]);
            let mut others = clerk.search_ids(&format!("all -({query})")).await;
            others.sort();
            assert_eq!(others, ["miss-000", "miss-001", "miss-002"]);
            api.request("POST /v1/compact").expect_json().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stored_walls_and_holds_cover_each_text_that_needs_extra_steps() {
    let chain = ["aa"; 6].join(" w/99 ");
    let query = format!("({chain}) w/99 ({chain})");
    // The search exhausts any step limit in the first passage, and so misses the match in the last.
    let late_match = ["aa ".repeat(11), "bb ".repeat(2000), "aa ".repeat(12)].concat();
    let texts = [
        ("late-match", late_match),
        ("match", "aa ".repeat(12)),
        ("expensive-miss", "aa ".repeat(8)),
        ("miss", "aa ".repeat(4)),
    ];
    for min_segment_pairs in [0, 1 << 20] {
        let system = store_released_rules(&[&query], &[&query]).await;
        let mut config = system.build_config("gateway");
        config.client.indexer.min_segment_pairs = min_segment_pairs;
        let api = system.start_gateway_with(config).await;
        for (id, text) in &texts {
            api.put_document(id, json!({"text": text})).await;
        }
        let clerk = api.with_key("clerk");
        for _ in ["tail", "run"] {
            for (id, _) in &texts[..3] {
                let [get, delete] =
                    ["GET", "DELETE"].map(|method| format!("{method} /v1/documents/{id}"));
                clerk.request(&get).expect_error(404, "").await;
                clerk.request(&delete).expect_error(403, "").await;
                api.request(&delete).expect_error(409, "hold").await;
            }
            assert_eq!(clerk.search_ids("aa").await, ["miss"]);
            assert_eq!(Vec::from_iter(clerk.export_documents().await.keys()), ["miss"]);
            api.request("POST /v1/compact").expect_json().await;
        }
        clerk.request("DELETE /v1/documents/miss").expect_json().await;
    }
}
