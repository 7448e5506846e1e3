//! The hits of a search: metadata and excerpts in one request.

use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::{Value, json};

use crate::harness::{Api, ExpectResponse, read_audit_records, start_single_server};

const PARTS: [&str; 2] = ["metadata", "excerpts"];
const FILLER: &str = "The parties agree to the following terms and to no others. ";

async fn search_documents(api: &Api, body: &Value) -> Value {
    api.request("POST /v1/search").json(body).expect_json().await
}

fn get_hits(reply: &Value) -> &[Value] {
    let hits = reply["hits"].as_array().unwrap();
    assert!(hits.iter().map(|hit| &hit["id"]).eq(reply["ids"].as_array().unwrap()), "{reply}");
    hits
}

/// Returns the matched strings of each excerpt of `hit`.
fn list_marks(hit: &Value) -> Vec<Vec<String>> {
    let excerpts: Vec<Vec<String>> = serde_json::from_value(hit["excerpts"].clone()).unwrap();
    excerpts.into_iter().map(|spans| spans.into_iter().skip(1).step_by(2).collect()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn hit_has_the_metadata_and_the_best_passages_in_the_tail_and_in_a_segment() {
    let (_system, api) = start_single_server().await;
    let filler = FILLER.repeat(30);
    let mail = format!(
        "From: Ann <ann@firm.example>\r\nTo: bob@firm.example\r\nCc: cy@firm.example\r\n\
         Subject: Notice\r\nDate: 2 Aug 2002 10:00 +0000\r\n\r\n{filler}A Lease. {filler}\
         The Lease excuses Force Majeure. {filler}"
    );
    api.upload_file("a.eml", mail.as_bytes(), "client:acme").expect_json().await;
    api.put_document("labels", json!({ "keywords": ["client:acme"] })).await;
    for _ in 0..2 {
        let body = json!({ "keywords": ["lease"], "query": "\"force majeure\"", "include": PARTS });
        let reply = search_documents(&api, &body).await;
        let [hit] = get_hits(&reply) else { panic!("{reply}") };
        assert_eq!(list_marks(hit), [&["Lease", "Force Majeure"][..], &["Lease"]]);
        let stored = api.request("GET /v1/documents/a.eml").expect_json().await;
        let expected = json!({ "id": "a.eml", "score": null, "labels": ["client:acme"],
            "date": "2002-08-02", "name": "a.eml", "subject": "Notice", "from": stored["from"],
            "to": stored["to"], "cc": ["cy@firm.example"], "kind": "file", "etag": stored["etag"],
            "media_type": stored["media_type"], "content_length": mail.len(),
            "excerpts": hit["excerpts"] });
        assert_eq!(*hit, expected);

        let searches = [
            json!({ "query": "leas*", "include": ["excerpts"], "excerpt_count": 1, "sort": "relevance" }),
            json!({ "query": "client:acme", "include": PARTS, "sort": "date" }),
            json!({ "query": "lease", "include": ["metadata"] }),
        ];
        let request = api.request("POST /v1/multi-search").json(&json!({ "searches": searches }));
        let reply = request.expect_json().await;
        let [ranked, labeled, described] =
            [0, 1, 2].map(|index| get_hits(&reply["results"][index]));
        assert!(ranked[0]["score"].is_number() && ranked[0].get("labels").is_none());
        assert_eq!(list_marks(&ranked[0]), [["Lease"]]);
        assert!(labeled[0]["excerpts"][0][0].as_str().unwrap().contains("Notice"), "{reply}");
        assert_eq!(labeled[1]["excerpts"], json!([]));
        assert!(described[0].get("excerpts").is_none());
        api.request("POST /v1/compact").expect_json().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn hits_are_the_versions_that_matched() {
    let (_system, api) = start_single_server().await;
    let create_document = |number: usize, color: &str| {
        let text = format!("{color} {number} {}", FILLER.repeat(10));
        json!({ "id": format!("d{number}"), "keywords": [format!("color:{color}")], "text": text })
    };
    api.import_lines((0..40).map(|number| create_document(number, "red"))).expect_json().await;
    let is_done = AtomicBool::new(false);
    let write_versions = async {
        for step in (0..).take_while(|_| !is_done.load(Ordering::Relaxed)) {
            let color = ["blue", "red"][step / 20 % 2];
            let operations = [0, 20].map(|offset| {
                let mut operation = create_document(step % 20 + offset / 2, color);
                operation["op"] = json!("put");
                operation
            });
            api.request("POST /v1/batch")
                .json(&json!({ "operations": operations }))
                .expect_json()
                .await;
        }
    };
    let check_hits = async {
        for sort in [json!(null), json!("date"), json!("relevance")].iter().cycle().take(45) {
            let reply =
                search_documents(&api, &json!({ "query": "red", "include": PARTS, "sort": sort }))
                    .await;
            assert!(get_hits(&reply).len() >= 10);
            for hit in get_hits(&reply) {
                assert_eq!(hit["labels"], json!(["color:red"]));
                assert_eq!(list_marks(hit), [["red"]]);
                let number = &hit["id"].as_str().unwrap()[1..];
                assert!(
                    hit["excerpts"][0][2].as_str().unwrap().starts_with(&format!(" {number} "))
                );
            }
        }
        is_done.store(true, Ordering::Relaxed);
    };
    tokio::join!(write_versions, check_hits);
}

#[tokio::test(flavor = "multi_thread")]
async fn walled_documents_change_no_hit_and_each_hit_is_audited() {
    let (system, admin) = start_single_server().await;
    let create_document = |id: String, label: &str| json!({ "id": id, "keywords": [label], "text": format!("Lease {}", "rent ".repeat(id.len())) });
    let visible = (5..15).map(|number| create_document(format!("v{number}"), "matter:open"));
    admin.import_lines(visible).expect_json().await;
    let user = admin.create_key(json!({ "name": "user", "scope": "read" })).await;
    let wall = json!({ "deny": ["matter:sealed"], "everyone": true });
    admin.request("PUT /v1/walls/sealed").json(&wall).expect_json().await;
    let body = json!({ "query": "lease rent", "include": PARTS, "sort": "relevance" });
    let expected = search_documents(&user, &body).await;

    let records = read_audit_records(&system).into_iter();
    let reads =
        records.filter(|record| record["operation"] == "get_text" && record["api_key"] == "user");
    assert_eq!(Value::from_iter(reads.map(|record| record["target"].clone())), expected["ids"]);
    assert_eq!(get_hits(&expected).len(), 10);

    let walled = (0..30).map(|number| create_document(format!("walled{number}"), "matter:sealed"));
    admin.import_lines(walled).expect_json().await;
    admin.put_document("w", create_document("w".into(), "matter:sealed")).await;
    assert_eq!(search_documents(&user, &body).await, expected);
    let deletion = json!({ "query": "matter:sealed", "expected_count": 31 });
    admin.request("POST /v1/delete-by-query").json(&deletion).expect_json().await;
    assert_eq!(search_documents(&user, &body).await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn malformed_requests_are_refused_with_their_cause() {
    let (_system, api) = start_single_server().await;
    let documents = (0..1001).map(|number| json!({ "id": number.to_string(), "keywords": ["a"] }));
    api.import_lines(documents).expect_json().await;
    for (mut body, fragment) in [
        (json!({ "include": ["snippets"] }), "`metadata` or `excerpts`"),
        (json!({ "include": "metadata" }), "include"),
        (json!({ "include": PARTS }), "at most 1000 hits"),
        (json!({ "include": PARTS, "limit": 1001 }), "at most 1000 hits"),
        (json!({ "include": PARTS, "excerpt_count": 11 }), "from 1 to 10"),
        (json!({ "include": ["metadata"], "excerpt_count": 1 }), "needs \"excerpts\""),
    ] {
        body["query"] = json!("a");
        api.request("POST /v1/search").json(&body).expect_error(400, fragment).await;
    }
    let reply =
        search_documents(&api, &json!({ "query": "a", "include": PARTS, "limit": 1000 })).await;
    assert_eq!(get_hits(&reply).len(), 1000);
}

#[tokio::test(flavor = "multi_thread")]
async fn export_with_etags_has_exactly_the_versions_of_the_hits() {
    let (_system, api) = start_single_server().await;
    for (id, label) in [("a", "hot"), ("b", "hot"), ("c", "cold")] {
        api.put_document(id, json!({"keywords": [label], "text": "A hot lease"})).await;
    }
    let search = json!({"labels": ["HOT"], "ids": ["a", "c"], "include": ["metadata"]});
    let reply = search_documents(&api, &search).await;
    assert_eq!(reply["ids"], json!(["a"]));
    let etag = &reply["hits"][0]["etag"];
    let export = |ids: &[&str], etags: Value| {
        let body = json!({"query": "lease", "labels": ["hot"], "ids": ids, "etags": etags});
        api.request("POST /v1/export-by-query").json(&body)
    };
    export(&["a"], json!({"a": etag})).expect_bytes().await;
    export(&["a", "b"], json!({"a": etag})).expect_error(412, r#""b" would be exported"#).await;
    export(&["a"], json!({"a": etag, "b": etag})).expect_error(412, r#""b" is in etags"#).await;
    export(&["c"], json!({"c": etag})).expect_error(404, r#""c""#).await;
    api.put_document("a", json!({"keywords": ["hot"], "text": "Another lease"})).await;
    export(&["a"], json!({"a": etag})).expect_error(412, r#""a" has another version"#).await;
    let search = api.request("POST /v1/search").json(&json!({"labels": [" "]}));
    search.expect_error(400, "empty label").await;
}
