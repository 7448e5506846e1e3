//! Invalid input gets an error that names the cause, and changes nothing.

use reqwest::multipart::Form;
use sealdex_gateway::limits::{MAX_DOCUMENT_JSON_BYTES, MAX_REQUEST_JSON_BYTES};
use sealdex_protocol::limits::{
    MAX_BATCH_OPERATIONS, MAX_ID_BYTES, MAX_KEYWORD_BYTES, MAX_SEARCH_KEYWORDS,
};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::harness::{ExpectResponse, read_audit_records, start_single_server, wait_until};

const PUT: &str = "PUT /v1/documents/a";
const BATCH: &str = "POST /v1/batch";
const SEARCH: &str = "POST /v1/search";
const IMPORT: &str = "POST /v1/import";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn malformed_requests_change_nothing() {
    let (_system, api) = start_single_server().await;
    api.put_document("a", json!({"keywords": ["kept"]})).await;
    let expected = api.export_documents().await;
    let deep_nesting = format!(r#"{{"keywords":{}"#, "[".repeat(100_000));
    let cases = [
        (PUT, "", "expected an object"),
        (PUT, "[null,null,null]", "expected an object"),
        (PUT, r#"{"keywords":["x"]"#, "EOF"),
        (PUT, r#"{"keywords":["x"]}}"#, "trailing"),
        (PUT, r#"{"keyword":["x"]}"#, "unknown field `keyword`"),
        (PUT, r#"{"keywords":["x",2020]}"#, "keywords[1]"),
        (PUT, r#"{"keywords":["x"," "]}"#, "keyword"),
        (PUT, r#"{"text":"x","text":"y"}"#, "duplicate field `text`"),
        (PUT, r#"{"id":"b"}"#, "id in the body"),
        (PUT, &deep_nesting, "keywords[0]"),
        ("PUT /v1/documents/", "{}", "id"),
        ("PUT /v1/documents/%FF", "{}", "UTF-8"),
        (BATCH, "{}", "missing field `operations`"),
        (BATCH, r#"{"operations":[{"op":"delete","id":"a"},{"op":"add"}]}"#, "operations[1].op"),
        (BATCH, r#"{"operations":[{"op":"delete","id":"a"},{"op":"put","id":""}]}"#, "id"),
        (BATCH, r#"{"operations":[{"op":"delete","id":"a","text":""}]}"#, "operations[0]"),
        (SEARCH, "{}", "at least one keyword"),
        (SEARCH, r#"{"keywords":[],"exclude":["x"]}"#, "at least one keyword"),
        (SEARCH, r#"{"keywords":[" "]}"#, "keyword"),
        (SEARCH, r#"{"any_of":[[]]}"#, "any_of"),
        (SEARCH, r#"{"query":"\"x"}"#, "query"),
        (SEARCH, r#"{"keywords":["x"],"limit":-1}"#, "limit"),
        (SEARCH, r#"{"keywords":["x"],"limit":1,"cursor":"x"}"#, "cursor"),
        (IMPORT, "{\"id\":\"a\"}\n\n{\"id\":\"b\",}", "line 3: invalid JSON"),
        (IMPORT, "{\"id\":\"a\"}\n{\"id\":\"\"}", "line 2: "),
        (IMPORT, "{\"id\":\"a\"}\r{\"id\":\"b\"}", "CR alone"),
        ("POST /v1/restore", "{\"id\":\"a\"}", "not a Sealdex backup"),
        ("POST /v1/nodes", r#"{"number":9,"address":""}"#, "host:port"),
        ("DELETE /v1/nodes/x", "", "number"),
        ("POST /v1/api-keys", r#"{"name":"","scope":"read"}"#, "name"),
        ("POST /v1/api-keys", r#"{"name":"k","scope":"read","deny":[" "]}"#, "deny"),
        ("POST /v1/api-keys", r#"{"name":"k","scope":"admin","deny":["x"]}"#, "scope admin"),
    ];
    for (route, body, fragment) in cases {
        api.request(route).body(body.to_owned()).expect_error(400, fragment).await;
    }
    api.request(PUT).body(&b"{\"text\":\"\xE9\"}"[..]).expect_error(400, "UTF-8").await;
    api.request(PUT).multipart(Form::new().text("keyword", "x")).expect_error(400, "`file`").await;
    let form = Form::new().text("file", "x").text("tag", "y");
    api.request(PUT).multipart(form).expect_error(400, "\"tag\"").await;
    let unterminated = "--b\r\nContent-Disposition: form-data; name=\"file\"\r\n\r\npartial";
    let request = api.request(PUT).header("Content-Type", "multipart/form-data; boundary=b");
    request.body(unterminated).expect_error(400, "multipart").await;
    api.request("GET /v1/documents/a/b").expect_error(404, "%2F").await;
    api.request("GET /v1/search").expect_error(405, "GET").await;
    assert_eq!(api.export_documents().await, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn oversize_requests_name_the_limit_and_change_nothing() {
    let (_system, api) = start_single_server().await;
    api.put_document("a", json!({"keywords": ["k".repeat(MAX_KEYWORD_BYTES)]})).await;
    api.put_document(&"%C3%A9".repeat(MAX_ID_BYTES / 2), json!({})).await;
    let expected = api.export_documents().await;

    let long_id_route = format!("PUT /v1/documents/{}", "i".repeat(MAX_ID_BYTES + 1));
    let long_keyword = json!({"keywords": ["k".repeat(MAX_KEYWORD_BYTES + 1)]});
    let keywords: Vec<_> = (0..=MAX_SEARCH_KEYWORDS).map(|number| number.to_string()).collect();
    let operations = vec![json!({"op": "delete", "id": "a"}); MAX_BATCH_OPERATIONS + 1];
    let cases = [
        (long_id_route.as_str(), json!({}), MAX_ID_BYTES),
        (PUT, long_keyword.clone(), MAX_KEYWORD_BYTES),
        (SEARCH, long_keyword, MAX_KEYWORD_BYTES),
        (SEARCH, json!({ "keywords": keywords }), MAX_SEARCH_KEYWORDS),
        (BATCH, json!({ "operations": operations }), MAX_BATCH_OPERATIONS),
    ];
    for (route, body, limit) in cases {
        api.request(route).json(&body).expect_error(413, &limit.to_string()).await;
    }
    let chunks = (0..3).map(|_| std::io::Result::Ok(vec![b' '; MAX_REQUEST_JSON_BYTES / 2]));
    let chunked = reqwest::Body::wrap_stream(futures::stream::iter(chunks));
    api.request(SEARCH).body(chunked).expect_error(413, "request body").await;

    // The first client has sent no body yet. The second reads only after it has sent everything.
    let large_body = " ".repeat(32 << 20);
    let raw_cases = [(PUT, MAX_DOCUMENT_JSON_BYTES + 1, ""), (SEARCH, 32 << 20, &large_body)];
    for (route, content_length, body) in raw_cases {
        let mut response = String::new();
        api.send_raw(route, content_length, body)
            .await
            .read_to_string(&mut response)
            .await
            .unwrap();
        assert!(response.starts_with("HTTP/1.1 413"), "{response}");
    }
    assert_eq!(api.export_documents().await, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn body_that_is_cut_off_after_valid_json_is_not_applied() {
    let (system, api) = start_single_server().await;
    for route in [PUT, IMPORT] {
        let mut stream = api.send_raw(route, 1000, "{\"id\":\"a\"}\n").await;
        stream.shutdown().await.unwrap();
        let _ = stream.read_to_end(&mut Vec::new()).await;
    }
    wait_until(async || read_audit_records(&system).len() == 2).await;
    assert!(read_audit_records(&system).iter().all(|record| record["status"] == 400));
    assert!(api.export_documents().await.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unpaired_surrogate_is_replaced_in_a_text_and_refused_in_a_name() {
    let (_system, api) = start_single_server().await;
    let text = r#""text" : "\ude00 \"\\ud83d \ud83d\ud83d\uDE00 \uD83D""#;
    for (route, body) in [
        (PUT, format!("{{{text}}}")),
        (BATCH, format!(r#"{{"operations":[{{"op":"put","id":"b",{text}}}]}}"#)),
        (IMPORT, format!(r#"{{"id":"c",{text}}}"#)),
    ] {
        api.request(route).body(body).expect_json().await;
    }
    for names in [r#""id":"d\ud83d""#, r#""id":"d","keywords":["text","\udc00"]"#] {
        let request = api.request(IMPORT).body(format!("{{{text},{names}}}"));
        request.expect_error(400, "unpaired UTF-16 surrogate").await;
    }
    let documents = api.export_documents().await;
    let texts = Vec::from_iter(documents.values().map(|line| line["text"].as_str().unwrap()));
    assert_eq!(texts, ["\u{fffd} \"\\ud83d \u{fffd}😀 \u{fffd}"; 3]);
}
