//! Several searches in one request.

use reqwest::RequestBuilder;
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;

use crate::harness::{Api, ExpectResponse, read_audit_records, start_single_server, wait_until};

fn build_request(api: &Api, searches: &[Value]) -> RequestBuilder {
    api.request("POST /v1/multi-search").json(&json!({ "searches": searches }))
}

fn sort_ids(mut result: Value) -> Value {
    result["ids"].as_array_mut().unwrap().sort_by_cached_key(Value::to_string);
    result
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn results_are_exact_and_in_order_for_any_mix_of_sizes() {
    const DOCUMENT_COUNT: usize = 70_000;
    let (_system, api) = start_single_server().await;
    let format_id = |number: usize| format!("document-{number:08}");
    let documents = (0..DOCUMENT_COUNT).map(|number| {
        let keywords = [1, 20, 5000].map(|modulus| format!("{modulus}:{}", number % modulus));
        json!({"id": format_id(number), "keywords": keywords})
    });
    api.import_lines(documents).expect_json().await;

    // Each search is a modulus and a remainder. The modulus 1 is streamed from the servers.
    let small = Vec::from_iter((0..256).map(|remainder| (5000, remainder)));
    let medium = Vec::from_iter((0..60).map(|remainder| (20, remainder % 20)));
    let mixed = [(5000, 7), (20, DOCUMENT_COUNT), (1, 0), (20, 3), (5000, 8), (1, 0)];
    for pairs in [&[], &small[..1], &small, &medium, &mixed, &mixed[2..]] {
        let (searches, expected): (Vec<_>, Vec<_>) = (pairs.iter())
            .map(|&(modulus, remainder)| {
                let numbers = (remainder..DOCUMENT_COUNT).step_by(modulus);
                let ids = Vec::from_iter(numbers.map(format_id));
                let search = json!({"keywords": [format!("{modulus}:{remainder}")]});
                (search, json!({"count": ids.len(), "ids": ids, "cursor": null}))
            })
            .unzip();
        let reply = build_request(&api, &searches).expect_json().await;
        let results = reply["results"].as_array().unwrap().iter().cloned().map(sort_ids);
        assert!(results.eq(expected), "{pairs:?}");
    }

    let page = json!({"query": "20:3 -5000:3", "limit": 5});
    let traced = json!({"query": "5000:3", "trace": true});
    let reply = build_request(&api, &[page.clone(), traced, page.clone()]).expect_json().await;
    let expected_page = api.request("POST /v1/search").json(&page).expect_json().await;
    assert_eq!([&reply["results"][0], &reply["results"][2]], [&expected_page; 2]);
    assert_eq!(reply["results"][1]["count"], DOCUMENT_COUNT / 5000);
    assert!(!reply["results"][1]["trace"].as_array().unwrap().is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn error_names_the_invalid_search() {
    let (_system, api) = start_single_server().await;
    let valid = json!({"keywords": ["a"]});
    for (invalid, status, fragment) in [
        (json!({}), 400, "searches[1]: a search needs"),
        (json!({"keyword": ["a"]}), 400, "searches[1].keyword"),
        (json!({"query": "\"a"}), 400, "searches[1]: query"),
        (json!({"query": "a", "cursor": "b"}), 400, "searches[1]: cursor"),
        (json!({"keywords": ["a".repeat(257)]}), 413, "searches[1]: a keyword"),
    ] {
        build_request(&api, &[valid.clone(), invalid]).expect_error(status, fragment).await;
    }
    build_request(&api, &vec![valid; 257]).expect_error(413, "limit of 256").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_search_is_restricted_and_audited() {
    let (system, admin) = start_single_server().await;
    admin.put_document("permitted", json!({"keywords": ["a", "b"]})).await;
    admin.put_document("denied", json!({"keywords": ["a", "b", "secret"]})).await;
    let user = admin.create_key(json!({"name": "user", "scope": "read", "deny": ["secret"]})).await;
    let searches = [json!({"query": "a"}), json!({"query": "b"})];
    let expected = json!({"ids": ["permitted"], "count": 1, "cursor": null});
    let reply = build_request(&user, &searches).expect_json().await;
    assert_eq!(reply, json!({"results": [expected, expected]}));
    let traced = json!({"query": "a", "trace": true});
    build_request(&user, &[traced]).expect_error(403, "searches[0]").await;

    let is_expected = |record: &Value| {
        record["api_key"] == "user" && record["target"]["searches"] == json!(searches)
    };
    wait_until(async || read_audit_records(&system).iter().any(is_expected)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revocation_aborts_the_searches_that_a_slow_reader_has_delayed() {
    let (_system, admin) = start_single_server().await;
    // Each result has 1 MB, so socket buffers hold only a few of the 256.
    let documents = (0..1000).map(|number| json!({"id": format!("{number:01000}"), "text": "all"}));
    admin.import_lines(documents).expect_json().await;
    let user = admin.create_key(json!({"name": "user", "scope": "read"})).await;
    let body = json!({"searches": vec![json!({"query": "all"}); 256]}).to_string();
    let mut stream = user.send_raw("POST /v1/multi-search", body.len(), &body).await;
    let mut status_line = [0; 15];
    stream.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 200 OK");

    admin.request("DELETE /v1/api-keys/user").expect_json().await;
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.matches("\"count\"").count() < 200);
    assert!(!response.ends_with("\r\n0\r\n\r\n"));
}
