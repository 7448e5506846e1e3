//! Legal holds, and changes by query.

use serde_json::json;

use crate::harness::{ExpectResponse, start_single_server};

#[tokio::test(flavor = "multi_thread")]
async fn hold_binds_every_route_on_every_gateway_until_released() {
    let (system, admin) = start_single_server().await;
    let api = system.start_gateway("second").await;
    api.put_document("held", json!({"keywords": ["matter:a"], "text": "draft"})).await;
    let backup = api.request("GET /v1/backup").expect_bytes().await;
    let original = json!({"keywords": ["matter:a", "all"], "text": "original"});
    api.put_document("held", original.clone()).await;
    api.put_document("free", json!({"keywords": ["all"]})).await;

    let hold =
        |query| admin.request("POST /v1/holds").json(&json!({"name": "Acme v. B", "query": query}));
    hold("-matter:a").expect_error(400, "query").await;
    hold("matter:a").expect_json().await;
    hold("matter:a").expect_json().await;
    hold("matter:b").expect_error(409, "exists").await;
    assert_eq!(api.request("GET /v1/holds").expect_json().await["holds"][0]["created_by"], "admin");

    let replacement = json!({"id": "held", "keywords": ["matter:a"], "text": "other"});
    let deletes =
        json!({"operations": [{"op": "delete", "id": "free"}, {"op": "delete", "id": "held"}]});
    for request in [
        api.request("DELETE /v1/documents/held"),
        api.request("PUT /v1/documents/held").json(&replacement),
        api.request("PUT /v1/documents/held").json(&json!({"text": "original"})),
        api.upload_file("held", b"other", "matter:a"),
        api.request("PATCH /v1/documents/held").json(&json!({"remove_keywords": ["matter:a"]})),
        api.request("POST /v1/batch").json(&deletes),
        api.request("POST /v1/delete-by-query").json(&json!({"query": "all", "expected_count": 2})),
        api.request("POST /v1/update-by-query")
            .json(&json!({"query": "all", "remove_keywords": ["matter:a"]})),
        api.request("POST /v1/import?atomic=true").json(&replacement),
        api.import_lines([replacement.clone()]),
        api.request("POST /v1/restore").body(backup),
    ] {
        request.expect_error(409, "Acme v. B").await;
    }
    assert_eq!(api.search_ids("all").await, ["free", "held"]);
    assert_eq!(api.request("GET /v1/documents/held/content").expect_bytes().await, b"original");
    api.put_document("held", original).await;
    api.request("PATCH /v1/documents/free")
        .json(&json!({"add_keywords": ["matter:a"]}))
        .expect_json()
        .await;

    let writer = api.create_key(json!({"name": "w", "scope": "write", "deny": ["x:y"]})).await;
    writer.request("DELETE /v1/documents/free").expect_error(409, "is on hold:").await;
    writer.request("DELETE /v1/holds/Acme%20v.%20B").expect_error(403, "admin").await;
    let backup = api.request("GET /v1/backup").expect_bytes().await;
    admin.request("DELETE /v1/holds/Acme%20v.%20B").expect_json().await;
    writer.request("POST /v1/batch").json(&deletes).expect_json().await;

    let (_copy_system, admin) = start_single_server().await;
    let writer = admin.with_key(&writer.key);
    for _ in 0..2 {
        admin.request("POST /v1/restore").body(backup.clone()).expect_json().await;
        writer.request("DELETE /v1/documents/held").expect_error(409, "on hold").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn change_by_query_spans_batches_and_skips_hidden_documents() {
    let (_system, admin) = start_single_server().await;
    let create = |number| json!({"id": format!("d{number}"), "keywords": ["all", format!("part:{}", number % 10), format!("n:{number}")]});
    admin.import_lines((0..5000).map(create)).expect_json().await;
    let api = admin.create_key(json!({"name": "w", "scope": "write", "deny": ["part:0"]})).await;
    for expected in [4500, 0] {
        let request = api.request("POST /v1/update-by-query");
        let reply =
            request.json(&json!({"query": "all", "add_keywords": ["old"]})).expect_json().await;
        assert_eq!(reply, json!({"matched": 4500, "updated": expected}));
    }

    let delete = |count| {
        let body = json!({"query": "old", "expected_count": count});
        api.request("POST /v1/delete-by-query").header("idempotency-key", "key").json(&body)
    };
    delete(4499).expect_error(409, "4500").await;
    for query in ["n:1", "n:2", "n:3", "n:4", "n:4999"] {
        admin
            .request("POST /v1/holds")
            .json(&json!({"name": "h", "query": query}))
            .expect_json()
            .await;
        delete(4500).expect_error(409, "on hold").await;
        admin.request("DELETE /v1/holds/h").expect_json().await;
    }
    assert_eq!(delete(4500).expect_json().await["deleted"], 4500);
    admin.put_document("later", json!({"keywords": ["all", "old"]})).await;
    assert_eq!(delete(4500).expect_json().await["deleted"], 4500);
    assert_eq!(admin.search_ids("all").await.len(), 501);
}

#[tokio::test(flavor = "multi_thread")]
async fn held_file_cannot_be_imported_without_the_word_that_its_hold_matches() {
    let (_system, api) = start_single_server().await;
    let mut line = json!({"id": "scan", "file": {
        "name": "scan.bin", "media_type": "application/octet-stream", "content_base64": "AAEC",
        "words": ["merger"],
    }});
    api.import_lines([line.clone()]).expect_json().await;
    api.request("POST /v1/holds")
        .json(&json!({"name": "h", "query": "merger"}))
        .expect_json()
        .await;
    api.import_lines([line.clone()]).expect_json().await;
    line["file"]["words"] = json!([]);
    for route in ["POST /v1/import", "POST /v1/import?atomic=true"] {
        api.request(route).json(&line).expect_error(409, "is on the hold").await;
    }
    assert_eq!(api.search_ids("merger").await, ["scan"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn hold_on_words_covers_an_unreadable_file_unless_labels_or_dates_exclude_it() {
    let (_system, api) = start_single_server().await;
    let encrypted = include_bytes!("../../../sealdex-extract/tests/fixtures/password.pdf");
    let query = "\"merger plan\" acqui* matter:a date:2020 -reviewed:yes";
    api.request("POST /v1/holds").json(&json!({"name": "h", "query": query})).expect_json().await;
    for is_compacted in [false, true] {
        let cases = [("x:y", true), ("date:2020-05-01", true), ("date:2019-05-01", false)];
        for (id, (label, _)) in cases.iter().enumerate() {
            api.upload_file(&format!("{is_compacted}{id}"), encrypted, label).expect_json().await;
            let request = api.request(&format!("PATCH /v1/documents/{is_compacted}{id}"));
            request.json(&json!({"add_keywords": ["matter:a"]})).expect_json().await;
        }
        api.upload_file("other", encrypted, "matter:b").expect_json().await;
        api.upload_file("readable", b"lease", "matter:a").expect_json().await;
        if is_compacted {
            api.request("POST /v1/compact").expect_json().await;
        }
        for (id, (_, is_held)) in cases.into_iter().enumerate() {
            let id = format!("{is_compacted}{id}");
            let delete = api.request(&format!("DELETE /v1/documents/{id}"));
            if is_held {
                delete.expect_error(409, "not fully indexed").await;
                api.upload_file(&id, b"lease", "matter:a").expect_error(409, "an admin").await;
            } else {
                delete.expect_json().await;
            }
        }
        api.request("DELETE /v1/documents/other").expect_json().await;
        api.request("DELETE /v1/documents/readable").expect_json().await;
    }
    let add_label =
        |label| api.request("PATCH /v1/documents/true0").json(&json!({"add_keywords": [label]}));
    add_label("reviewed:yes").expect_error(409, "not fully indexed").await;
    add_label("exempt:yes").expect_json().await;
    let narrower = json!({"name": "h2", "query": format!("{query} -exempt:yes")});
    api.request("POST /v1/holds").json(&narrower).expect_json().await;
    api.request("DELETE /v1/holds/h").expect_json().await;
    api.request("DELETE /v1/documents/true0").expect_json().await;
}
