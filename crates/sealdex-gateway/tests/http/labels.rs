//! Conditional requests and changes of labels.

use reqwest::RequestBuilder;
use serde_json::json;

use crate::harness::{
    ExpectResponse, generate_bytes, read_audit_records, start_single_server, wait_until,
};

async fn expect_etag(request: RequestBuilder, expected_status: u16) -> String {
    let response = request.send().await.unwrap();
    assert_eq!(response.status(), expected_status);
    response.headers()["etag"].to_str().unwrap().to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn conditions_guard_every_request_for_a_document() {
    let (_system, api) = start_single_server().await;
    let put = |text: &str| api.request("PUT /v1/documents/d").json(&json!({"text": text}));
    put("zero").header("if-match", "*").expect_error(412, "does not exist").await;
    let old = &expect_etag(put("one").header("if-none-match", "*"), 200).await;
    put("two").header("if-none-match", "*").expect_error(412, "exists").await;
    put("two").header("if-match", old.trim_matches('"')).expect_error(400, "double quotes").await;
    put("two").header("if-match", format!("W/{old}")).expect_error(412, "exists").await;
    let new =
        &expect_etag(put(&"two ".repeat(200)).header("if-match", format!("\"x\", {old}")), 200)
            .await;
    api.request("POST /v1/compact").expect_json().await;

    for route in ["GET /v1/documents/d", "GET /v1/documents/d/content"] {
        assert_eq!(&expect_etag(api.request(route), 200).await, new);
        expect_etag(api.request(route).header("if-none-match", new), 304).await;
        api.request(route).header("if-match", old).expect_error(412, "exists").await;
    }
    let patch = api.request("PATCH /v1/documents/d").json(&json!({"add_keywords": ["k"]}));
    for request in [put("three"), patch, api.request("DELETE /v1/documents/d")] {
        request.header("if-match", old).expect_error(412, "exists").await;
    }
    let import = api.import_lines([json!({"id": "d"})]).header("if-none-match", "*");
    import.expect_error(400, "one document").await;
    assert_eq!(api.search_ids("two -k").await, ["d"]);
    api.request("DELETE /v1/documents/d").header("if-match", new).expect_json().await;
    assert!(api.search_ids("two").await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn patch_changes_only_labels_and_respects_walls() {
    let (system, api) = start_single_server().await;
    let content = generate_bytes(5 << 20);
    api.upload_file("a.bin", &content, "Client: Acme").expect_json().await;
    api.put_document("b", json!({"keywords": ["lease", "client:b year:2019"], "text": "a lease"}))
        .await;
    api.request("POST /v1/compact").expect_json().await;
    let patch = |id, body| api.request(&format!("PATCH /v1/documents/{id}")).json(&body);

    let change =
        json!({"add_keywords": ["Matter:X"], "remove_keywords": ["client: acme", "absent"]});
    assert_eq!(patch("a.bin", change.clone()).expect_json().await["keywords"], json!(["matter:x"]));
    patch("b", json!({"remove_keywords": ["lease"]})).expect_json().await;
    let unchanged = patch("b", json!({"remove_keywords": ["client:b"]})).expect_json().await;
    assert_eq!(unchanged["keywords"], json!(["client:b year:2019"]));
    patch("b", json!({"add_keywords": ["k"], "remove_keywords": ["K"]}))
        .expect_error(400, "both")
        .await;
    patch("c", change).expect_error(404, "no document").await;
    api.request("POST /v1/compact").expect_json().await;
    assert_eq!(api.search_ids("matter:x -\"client: acme\"").await, ["a.bin"]);
    assert_eq!(api.search_ids("lease").await, ["b"]);
    assert!(api.request("GET /v1/documents/a.bin/content").expect_bytes().await == content);

    let walled = api.create_key(json!({"name": "w", "scope": "write", "deny": ["matter:x"]})).await;
    for body in [json!({"remove_keywords": ["matter:x"]}), json!({"remove_keywords": ["absent"]})] {
        walled.request("PATCH /v1/documents/a.bin").json(&body).expect_error(403, "outside").await;
    }
    let is_audited = |record: &serde_json::Value| record["target"]["add_keywords"][0] == "Matter:X";
    wait_until(async || read_audit_records(&system).iter().any(is_audited)).await;
}
