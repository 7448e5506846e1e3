//! Limits hold for concurrent input, and refuse nothing that a cluster has stored.

use std::io::Write;

use base64::prelude::{BASE64_STANDARD, Engine};
use flate2::Compression;
use flate2::write::GzEncoder;
use futures::future::join_all;
use serde_json::{Value, json};

use crate::harness::{
    Api, ExpectResponse, TestSystem, start_single_server, start_with_memory_budget, wait_until,
};

async fn wait_for_reindexing(api: &Api) {
    let get_status = async || api.request("GET /v1/status").expect_json().await;
    wait_until(async || get_status().await["outdated_document_count"] == 0).await;
}

/// Returns strings whose JSON has about 1 MB.
fn build_megabyte_list(prefix: &str) -> Vec<String> {
    Vec::from_iter((0..7700).map(|index| format!("{prefix}{index:0120}")))
}

/// Sends the `requests` at once, in turn through `gateways`, and returns how many were accepted.
async fn count_accepted(gateways: &[Api], requests: Vec<(String, Value)>) -> usize {
    let requests = requests.iter().zip(gateways.iter().cycle());
    let replies =
        join_all(requests.map(|((route, body), api)| api.request(route).json(body).send()));
    let statuses = Vec::from_iter(replies.await.into_iter().map(|reply| reply.unwrap().status()));
    assert!(statuses.iter().all(|status| [200, 413].contains(&status.as_u16())), "{statuses:?}");
    statuses.iter().filter(|status| status.is_success()).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_rules_stay_within_their_limit() {
    let system = TestSystem::start(1).await;
    let gateways = [system.start_gateway("first").await, system.start_gateway("second").await];
    let keywords = Vec::from_iter((0..4000).map(|index| format!("{index:0250}")));
    let requests = (0..20).map(|index| {
        let rule = json!({"directory": format!("host:/{index}/"), "keywords": keywords});
        ("POST /v1/directory-rules".to_owned(), rule)
    });
    assert_eq!(count_accepted(&gateways, requests.collect()).await, 8);
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_walls_stay_within_their_limit_which_stops_no_restore() {
    let build_request = |index| {
        let wall = json!({"deny": ["matter:a"], "people": build_megabyte_list("person")});
        (format!("PUT /v1/walls/w{index}"), wall)
    };
    let (_source_system, source) = start_single_server().await;
    assert_eq!(count_accepted(std::slice::from_ref(&source), vec![build_request(100)]).await, 1);
    source.put_document("memo", json!({"text": "lease"})).await;
    let backup = source.request("GET /v1/backup").expect_bytes().await;

    let system = TestSystem::start(1).await;
    let gateways = [system.start_gateway("first").await, system.start_gateway("second").await];
    for index in 0..65 {
        assert_eq!(count_accepted(&gateways, vec![build_request(index)]).await, 1);
    }
    assert_eq!(count_accepted(&gateways, (65..75).map(build_request).collect()).await, 2);
    gateways[0].request("POST /v1/restore").body(backup).expect_json().await;
    assert_eq!(gateways[0].search_ids("lease").await, ["memo"]);
    gateways[0].request("DELETE /v1/walls/w100").expect_json().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn largest_text_of_a_memory_budget_is_restored_with_that_budget() {
    let (_system, api) = start_with_memory_budget(256 << 20).await;
    for id in ["first", "second"] {
        api.put_document(id, json!({"text": "lease ".repeat(1_040_000)})).await;
    }
    let backup = api.request("GET /v1/backup").expect_bytes().await;
    api.request("DELETE /v1/documents/first").expect_json().await;
    api.request("POST /v1/restore").body(backup).expect_json().await;
    assert_eq!(api.search_ids("lease").await, ["first", "second"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn small_files_whose_records_exceed_one_update_are_indexed_again() {
    let (_system, api) = start_single_server().await;
    let mut compressed = GzEncoder::new(Vec::new(), Compression::fast());
    (0..47_000).for_each(|index| writeln!(compressed, "w{index:0250}").unwrap());
    // An export of the second release, whose parsers found no text.
    let file = json!({"name": "words.txt.gz", "media_type": "application/gzip", "words": ["words"],
        "extracted": {"text": ""},
        "content_base64": BASE64_STANDARD.encode(compressed.finish().unwrap())});
    let lines = (0..12).map(|index| json!({"id": index.to_string(), "file": file}));
    api.import_lines(lines).expect_json().await;
    wait_for_reindexing(&api).await;
    assert_eq!(api.search_ids(&format!("w{:0250}", 46_999)).await.len(), 12);
}

#[tokio::test(flavor = "multi_thread")]
async fn record_above_the_limit_of_a_batch_is_indexed_again() {
    let (_system, api) = start_with_memory_budget(16 << 30).await;
    // A record with content has each label as a term, as a marked term and in its details.
    let keywords = Vec::from_iter((0..180_000).map(|number| format!("k{number:0249}")));
    let file = json!({"name": "a.txt", "media_type": "text/plain", "words": ["a"],
        "extracted": {"text": ""}, "content_base64": BASE64_STANDARD.encode("lease")});
    api.import_lines([json!({"id": "a", "keywords": keywords, "file": file})]).expect_json().await;
    wait_for_reindexing(&api).await;
    assert_eq!(api.search_ids("lease").await, ["a"]);
}
