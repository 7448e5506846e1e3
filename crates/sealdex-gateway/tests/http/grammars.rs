//! Mail fields and finer labels in ranges, in searches, deletes, walls and holds.

mod coverage_model;

use serde_json::{Value, json};

use crate::harness::{Api, ExpectResponse, TestSystem, start_single_server};

const MESSAGE: &[u8] =
    b"From: ann@example.com\nTo: bob@example.com\nCc: Nia Holt <nia@example.com>\n\
    Bcc: eve@example.com\nSubject: Tax forecast\n\nThe margin is low.\n";

/// Starts a cluster in which the fourth release has stored `holds`, and a write key that denies `deny`.
async fn start_upgraded_cluster(holds: &[&str], deny: &[&str]) -> (TestSystem, Api, Api) {
    let system = store_released_rules(holds, deny).await;
    let mut config = system.build_config("gateway");
    config.client.indexer.min_segment_pairs = 0;
    let admin = system.start_gateway_with(config).await;
    let clerk = admin.with_key("clerk");
    (system, admin, clerk)
}

/// Like [`start_upgraded_cluster`], without a gateway. The key is `clerk`.
pub async fn store_released_rules(holds: &[&str], deny: &[&str]) -> TestSystem {
    let system = TestSystem::start(1).await;
    let client = sealdex_client::Client::connect(system.build_config("old").client).await.unwrap();
    let holds = Vec::from_iter(holds.iter().map(|query| (query, query, "", "", 2_u8)));
    let description = json!({ "name": "clerk", "scope": "write", "require": [], "deny": deny });
    let secret_hash = blake3::hash(b"clerk").to_hex().to_string();
    let key = json!([{ "api_key": { "secret_hash": secret_hash, "description": description } }]);
    let holds = postcard::to_stdvec(&(3_u8, holds)).unwrap();
    for (name, value) in [("holds", holds), ("directory/7", format!("\x05{key}").into_bytes())] {
        assert!(client.begin_attempt(None, None).put_setting(b"", name, 0, &value).await.unwrap());
    }
    system
}

async fn store_documents(api: &Api) {
    api.upload_file("mail.eml", MESSAGE, "all").expect_json().await;
    for (id, label) in [
        ("label", "subject:tax"),
        ("whole", "rate:12"),
        ("decimal", "rate:12.50"),
        ("variant", "rate: 12.50"),
        ("above", "rate:20.5"),
        ("timestamp", "sent:2024-03-01T10:00:00Z"),
    ] {
        api.put_document(id, json!({ "keywords": ["all", label] })).await;
    }
}

async fn delete_matches(api: &Api, query: &str, expected_count: usize) -> Value {
    let body = json!({ "query": query, "expected_count": expected_count });
    api.request("POST /v1/delete-by-query").json(&body).expect_json().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_search_finds_fields_and_finer_labels() {
    let (_system, api, _) = start_upgraded_cluster(&[], &[]).await;
    store_documents(&api).await;
    for _ in ["tail", "run"] {
        for (query, expected) in [
            ("subject:tax", &["label", "mail.eml"][..]),
            ("\"subject\":tax", &["label"]),
            ("subject:\"tax forecast\" subject:fore*", &["mail.eml"]),
            ("subject:margin OR (margin -subject:tax)", &[]),
            ("cc:nia@example.com cc:\"Nia Holt\" bcc:eve to:nia", &["mail.eml"]),
            ("cc:eve OR bcc:nia OR cc:bob OR cc:holt@example.com OR has:ocr", &[]),
            ("rate:10..20", &["decimal", "whole"]),
            ("rate:10..30 NOT rate:10..20", &["above"]),
            ("sent:2024-03-01..2024-03-02", &["timestamp"]),
        ] {
            assert_eq!(api.search_ids(query).await, expected, "{query}");
        }
        api.request("POST /v1/compact").expect_json().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_delete_is_refused_only_where_a_field_and_its_label_differ() {
    let (_system, api) = start_single_server().await;
    store_documents(&api).await;
    for query in ["subject:tax", "all -subject:tax", "cc:nia"] {
        for mut body in [json!({ "dry_run": true }), json!({ "expected_count": 2 })] {
            body["query"] = query.into();
            let request = api.request("POST /v1/delete-by-query").json(&body);
            request.expect_error(400, "a label or a field").await;
        }
    }
    assert_eq!(delete_matches(&api, "subject:tax -margin", 1).await["deleted"], 1);
    assert_eq!(delete_matches(&api, "subject:fore*", 1).await["deleted"], 1);
    delete_matches(&api, "all NOT rate:10..20 NOT sent:2024..2025", 2).await;
    assert_eq!(api.search_ids("all").await, ["decimal", "timestamp", "whole"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_rules_and_holds_cover_finer_labels_and_only_new_ones_fields() {
    let queries = ["subject:tax", "rate:10..20", "sent:2024-03-01..2024-03-02"];
    let (_system, admin, old_clerk) = start_upgraded_cluster(&queries, &queries).await;
    store_documents(&admin).await;
    let key_clerk =
        admin.create_key(json!({"name": "key", "scope": "read", "deny": queries})).await;
    let wall_clerk = admin.create_key(json!({ "name": "walled", "scope": "read" })).await;
    let wall = json!({ "deny": queries, "people": ["walled"] });
    admin.request("PUT /v1/walls/new").json(&wall).expect_json().await;

    // A backup keeps the grammar of each.
    let (_other_system, restored) = start_single_server().await;
    let backup = admin.request("GET /v1/backup").expect_bytes().await;
    restored.request("POST /v1/restore").body(backup).expect_json().await;
    admin.request("POST /v1/compact").expect_json().await;
    for api in [&admin, &restored] {
        let visible_ids = api.with_key(&old_clerk.key).search_ids("all").await;
        assert_eq!(visible_ids, ["above", "mail.eml"]);
        for clerk in [&key_clerk, &wall_clerk] {
            assert_eq!(api.with_key(&clerk.key).search_ids("all").await, ["above"]);
        }
    }
    let writer = admin.create_key(json!({ "name": "writer", "scope": "write" })).await;
    let removal = json!({ "remove_keywords": ["rate:12.50"] });
    let request = writer.request("PATCH /v1/documents/decimal").json(&removal);
    request.expect_error(403, "removing the label \"rate:12.50\"").await;

    let hold = json!({ "name": "new", "query": queries.join(" OR ") });
    admin.request("POST /v1/holds").json(&hold).expect_json().await;
    admin.request("DELETE /v1/documents/mail.eml").expect_error(409, "hold").await;
    restored.request("DELETE /v1/documents/mail.eml").expect_json().await;
    for id in ["label", "whole", "decimal", "timestamp", "variant"] {
        restored.request(&format!("DELETE /v1/documents/{id}")).expect_error(409, "hold").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stored_hold_does_not_exclude_by_a_field_or_a_finer_label() {
    let (_system, admin, _) = start_upgraded_cluster(&["all -subject:tax -rate:10..20"], &[]).await;
    store_documents(&admin).await;
    for id in ["mail.eml", "decimal"] {
        admin.request(&format!("DELETE /v1/documents/{id}")).expect_error(409, "hold").await;
    }
    assert_eq!(delete_matches(&admin, "\"subject\":tax OR rate:12", 2).await["deleted"], 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_rule_or_hold_is_refused_in_a_form_that_only_stored_ones_have() {
    let (_system, admin) = start_single_server().await;
    for (query, message) in [("a w/5 b w/5 c", "a proximity inside another"), ("#smith", "phonic")]
    {
        for (route, body) in [
            ("POST /v1/holds", json!({ "name": "hold", "query": query })),
            ("PUT /v1/walls/wall", json!({ "deny": [query], "everyone": true })),
            ("POST /v1/api-keys", json!({ "name": "key", "scope": "read", "deny": [query] })),
        ] {
            admin.request(route).json(&body).expect_error(400, message).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_edit_of_an_earlier_wall_keeps_hiding_the_symbol_that_it_lost() {
    let system = TestSystem::start(1).await;
    let client = sealdex_client::Client::connect(system.build_config("old").client).await.unwrap();
    let wall = json!({ "name": "falcon", "deny": ["falcontm"], "people": ["clerk"] });
    let value = format!("\x05{}", json!([{ "wall": wall }])).into_bytes();
    let attempt = client.begin_attempt(None, None);
    assert!(attempt.put_setting(b"", "directory/7", 0, &value).await.unwrap());
    let admin = system.start_gateway("gateway").await;
    let clerk = admin.create_key(json!({ "name": "clerk", "scope": "read" })).await;
    admin.put_document("memo", json!({ "text": "The license of Falcon™" })).await;
    assert!(clerk.search_ids("license").await.is_empty());
    admin.request("PUT /v1/walls/falcon").json(&wall).expect_json().await;
    assert!(clerk.search_ids("license").await.is_empty());
    admin.request("DELETE /v1/walls/falcon").expect_json().await;
    admin.request("PUT /v1/walls/falcon").json(&wall).expect_json().await;
    assert_eq!(clerk.search_ids("license").await, ["memo"]);
}
