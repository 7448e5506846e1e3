//! Put, get, delete, batch, upload and search.

use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::harness::{
    ExpectResponse, TestSystem, generate_bytes, read_audit_records, start_single_server, wait_until,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn updates_through_one_gateway_are_visible_through_another() {
    let system = TestSystem::start(3).await;
    let (writer, reader) = (system.start_gateway("a").await, system.start_gateway("b").await);
    let (id, path) = ("a/b é?\"\\%", "a%2Fb%20%C3%A9%3F%22%5C%25");
    writer.put_document(path, json!({"keywords": ["client:acme"], "text": "The Lease."})).await;
    assert_eq!(reader.search_ids("CLIENT:Acme lease").await, [id]);
    let document = reader.request(&format!("GET /v1/documents/{path}")).expect_json().await;
    assert_eq!((&document["id"], &document["keywords"]), (&json!(id), &json!(["client:acme"])));
    let content = reader.request(&format!("GET /v1/documents/{path}/content"));
    assert_eq!(content.expect_bytes().await, b"The Lease.");

    let batch = json!({"operations": [
        {"op": "put", "id": "b", "keywords": ["client:acme", "draft"]},
        {"op": "put", "id": "c", "keywords": ["client:acme"]},
        {"op": "delete", "id": "c"},
        {"op": "put", "id": id, "keywords": ["client:beta"]},
    ]});
    writer.request("POST /v1/batch").json(&batch).expect_json().await;
    assert_eq!(reader.search_ids("client:acme").await, ["b"]);
    let search = json!({"any_of": [["client:acme", "client:beta"]], "exclude": ["draft"]});
    let result = reader.request("POST /v1/search").json(&search).expect_json().await;
    assert_eq!(result, json!({"ids": [id], "count": 1, "cursor": null}));

    for _ in 0..2 {
        writer.request("DELETE /v1/documents/b").expect_json().await;
    }
    reader.request("GET /v1/documents/b").expect_error(404, "no document").await;
    reader.request("GET /v1/documents/b/content").expect_error(404, "no document").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_result_is_the_same_streamed_and_paged() {
    let (_system, api) = start_single_server().await;
    let expected: Vec<_> = (0..100_000).map(|number| format!("document-{number:06}")).collect();
    let lines = expected.iter().map(|id| json!({"id": id, "keywords": ["all"]}));
    assert_eq!(api.import_lines(lines).expect_json().await["imported"], expected.len());
    assert!(api.search_ids("all").await == expected);

    let (mut paged, mut cursor) = (Vec::new(), Value::Null);
    for _ in 0..4 {
        let search = json!({"keywords": ["all"], "limit": 30_000, "cursor": cursor});
        let mut page = api.request("POST /v1/search").json(&search).expect_json().await;
        assert_eq!(page["count"], expected.len());
        paged.extend(serde_json::from_value::<Vec<String>>(page["ids"].take()).unwrap());
        cursor = page["cursor"].take();
    }
    paged.sort();
    assert!(cursor.is_null() && paged == expected);

    let search = json!({"keywords": ["all"], "limit": 1, "trace": true});
    let traced = api.request("POST /v1/search").json(&search).expect_json().await;
    assert!(!traced["trace"].as_array().unwrap().is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idempotency_key_applies_once_across_gateways_and_is_scoped_by_api_key() {
    let (system, first) = start_single_server().await;
    let second = system.start_gateway("second").await;
    let other_user = first.create_key(json!({"name": "other", "scope": "write"})).await;
    let put = |api: &crate::harness::Api, keyword: &str| {
        let request = api.request("PUT /v1/documents/a").header("Idempotency-Key", "1");
        request.json(&json!({ "keywords": [keyword] }))
    };
    put(&first, "x").expect_json().await;
    first.request("DELETE /v1/documents/a").expect_json().await;
    put(&second, "x").expect_json().await;
    put(&second, "y").expect_error(409, "").await;
    assert!(first.search_ids("x|y").await.is_empty());
    put(&other_user, "x").expect_json().await;
    assert_eq!(first.search_ids("x").await, ["a"]);

    let upload = |content| first.upload_file("b.txt", content, "z").header("Idempotency-Key", "2");
    upload(b"one").expect_json().await;
    first.request("DELETE /v1/documents/b.txt").expect_json().await;
    upload(b"one").expect_json().await;
    upload(b"ONE").expect_error(409, "idempotency key").await;
    assert!(first.search_ids("z").await.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn uploaded_files_are_indexed_and_returned_unchanged() {
    let (system, api) = start_single_server().await;
    let html = b"<html><body><p>Force majeure</p><script>alert(1)</script></body></html>";
    let reply = api.upload_file("a.html", html, "client:acme").expect_json().await;
    assert_eq!(reply, json!({"id": "a.html", "word_count": 2, "warning": null}));
    assert_eq!(api.search_ids("majeure client:acme").await, ["a.html"]);
    let response = api.request("GET /v1/documents/a.html/content").send().await.unwrap();
    assert_eq!(response.headers()["content-disposition"], "attachment; filename*=UTF-8''a.html");
    assert_eq!(response.headers()["content-security-policy"], "sandbox");
    assert_eq!(response.bytes().await.unwrap(), &html[..]);

    // Larger than an object, and than the limit of a form without its file.
    let binary = generate_bytes(70 << 20);
    assert!(api.upload_file("b.bin", &binary, "scan").expect_json().await["warning"].is_string());
    assert!(api.request("GET /v1/documents/b.bin/content").expect_bytes().await == binary);
    let spool_directory = system.directory.path().join("gateway/upload-spool");
    assert_eq!(std::fs::read_dir(spool_directory).unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn update_is_completed_and_audited_after_the_client_disconnects() {
    let (system, api) = start_single_server().await;
    let puts = ["a", "b"].map(|id| json!({"op": "put", "id": id, "keywords": ["x"]}));
    let body = json!({ "operations": puts }).to_string();
    let mut stream = api.send_raw("POST /v1/batch", body.len(), "").await;
    let mut interim_response = [0; 25];
    stream.read_exact(&mut interim_response).await.unwrap();
    assert_eq!(&interim_response, b"HTTP/1.1 100 Continue\r\n\r\n");
    stream.write_all(body.as_bytes()).await.unwrap();
    drop(stream);

    wait_until(async || !read_audit_records(&system).is_empty()).await;
    assert_eq!(read_audit_records(&system)[0]["status"], 200);
    assert_eq!(api.search_ids("x").await, ["a", "b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn excerpt_of_a_large_text_has_its_only_match() {
    let (_system, api) = start_single_server().await;
    let filler = "notice of late rent ".repeat(125_000);
    api.put_document("d", json!({ "text": format!("{filler}late notice {filler}") })).await;
    let body = json!({ "query": "\"late notice\"", "excerpt_only": true });
    let reply = api.request("POST /v1/documents/d/text").json(&body).expect_json().await;
    assert_eq!(reply["excerpt"][1], "late notice");
}
