//! Only an administrator removes a label that a wall denies.

use serde_json::json;

use crate::harness::{ExpectResponse, start_single_server};
use crate::restores::restore_backup;

#[tokio::test(flavor = "multi_thread")]
async fn no_route_lets_a_writer_remove_the_label_of_a_wall() {
    let (system, admin) = start_single_server().await;
    let gateway = system.start_gateway("other").await;
    let writer = admin.create_key(json!({ "name": "writer", "scope": "write" })).await;
    let writer = gateway.with_key(&writer.key);
    let description = json!({ "name": "walled", "scope": "read", "deny": ["tag:own"] });
    let walled = admin.create_key(description).await;
    writer.put_document("a.txt", json!({ "keywords": ["lease", "Client: Acme", "tag:own"] })).await;
    let wall = json!({ "deny": ["client:beta|acme"], "people": ["walled"] });
    for route in ["PUT /v1/walls/first", "PUT /v1/walls/second", "DELETE /v1/walls/first"] {
        admin.build_request(route, &wall).expect_json().await;
    }

    let document = json!({ "id": "a.txt", "keywords": ["lease"] });
    let put = json!({ "op": "put", "id": "a.txt", "keywords": ["lease"] });
    let batch = json!({ "operations": [{ "op": "delete", "id": "a.txt" }, put] });
    let removal = json!({ "remove_keywords": ["client: acme"] });
    let removal_by_query = json!({ "query": "lease", "remove_keywords": ["client: acme"] });
    for _ in 0..2 {
        for request in [
            writer.request("PUT /v1/documents/a.txt").json(&document),
            writer.upload_file("a.txt", b"lease", "client:other"),
            writer.request("POST /v1/batch").json(&batch),
            writer.import_lines([document.clone()]),
            writer.request("POST /v1/import?atomic=true").json(&document),
            writer.request("PATCH /v1/documents/a.txt").json(&removal),
            writer.request("POST /v1/update-by-query").json(&removal_by_query),
        ] {
            request.expect_error(403, "removing the label \"client:acme\"").await;
        }
        admin.request("POST /v1/compact").expect_json().await;
    }

    // A key's own deny protects nothing, and another spelling keeps the label.
    writer.put_document("a.txt", json!({ "keywords": ["lease", "client:acme"] })).await;
    assert!(walled.search_ids("lease").await.is_empty());
    let deputy = admin.create_key(json!({ "name": "deputy", "scope": "admin" })).await;
    let removal = json!({ "remove_keywords": ["client:acme"] });
    deputy.request("PATCH /v1/documents/a.txt").json(&removal).expect_json().await;
    assert_eq!(walled.search_ids("lease").await, ["a.txt"]);
    writer.put_document("a.txt", json!({ "keywords": ["client:acme"] })).await;
    admin.request("DELETE /v1/walls/second").expect_json().await;
    writer.put_document("a.txt", document).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_removal_by_query_changes_no_document() {
    let (_system, admin) = start_single_server().await;
    let writer = admin.create_key(json!({ "name": "writer", "scope": "write" })).await;
    let document_count = 2 * sealdex_protocol::limits::MAX_MATCH_BATCH_DOCUMENTS;
    let lines =
        (0..document_count).map(|id| json!({ "id": id.to_string(), "keywords": ["draft"] }));
    admin.import_lines(lines).expect_json().await;
    let wall = json!({ "deny": ["matter:0..9"], "people": ["walled"] });
    admin.request("PUT /v1/walls/conflict").json(&wall).expect_json().await;
    for id in 0..10 {
        let labels = ["draft".to_owned(), format!("matter:{id}")];
        admin.put_document(&id.to_string(), json!({ "keywords": labels })).await;
        let removal = json!({ "query": "draft", "remove_keywords": labels });
        writer.request("POST /v1/update-by-query").json(&removal).expect_error(403, "a wall").await;
    }
    let search = admin.request("POST /v1/search").json(&json!({ "query": "draft", "limit": 1 }));
    assert_eq!(search.expect_json().await["count"], document_count);
}

#[tokio::test(flavor = "multi_thread")]
async fn denied_label_ignores_accents_and_a_required_one_does_not() {
    let (_system, admin) = start_single_server().await;
    let labels = ["client:cafe", "client:café", "Client: CAFE\u{301}", "client:cafè", "client:x"];
    for (id, label) in labels.iter().enumerate() {
        admin.put_document(&id.to_string(), json!({ "keywords": ["lease", label] })).await;
    }
    let writer = admin.create_key(json!({ "name": "writer", "scope": "write" })).await;
    let walled = admin.create_key(json!({ "name": "walled", "scope": "read" })).await;
    let denied = json!({ "name": "denied", "scope": "read", "deny": ["client:cafe"] });
    let denied = admin.create_key(denied).await;
    let limited = json!({ "name": "limited", "scope": "read", "require": ["client:cafe"] });
    let limited = admin.create_key(limited).await;
    for label in &labels[..4] {
        let wall = json!({ "deny": [label], "people": ["walled"] });
        admin.request("PUT /v1/walls/w").json(&wall).expect_json().await;
        assert_eq!(walled.search_ids("lease").await, ["4"], "{label}");
        assert_eq!(denied.search_ids("lease").await, ["4"]);
        assert_eq!(limited.search_ids("lease").await, ["0"]);
        let put = writer.request("PUT /v1/documents/3").json(&json!({ "keywords": ["lease"] }));
        put.expect_error(403, "removing the label").await;
        admin.request("POST /v1/compact").expect_json().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_change_of_labels_by_a_writer_leaves_a_walled_period() {
    let (_system, admin) = start_single_server().await;
    let writer = admin.create_key(json!({ "name": "writer", "scope": "write" })).await;
    let walled = admin.create_key(json!({ "name": "walled", "scope": "read" })).await;
    writer.put_document("memo", json!({ "keywords": ["lease"] })).await;
    let backup = admin.request("GET /v1/backup").expect_bytes().await;
    writer.put_document("memo", json!({ "keywords": ["lease", "date:2003-05-06"] })).await;
    let message = b"From: ann@example.com\nDate: Tue, 6 May 2003 10:00:00 +0000\n\nlease\n";
    writer.upload_file("mail.eml", message, "tag:a").expect_json().await;
    let wall = json!({ "deny": ["date:2003"], "people": ["walled"] });
    admin.request("PUT /v1/walls/former-firm").json(&wall).expect_json().await;

    let removal = json!({ "remove_keywords": ["date:2003-05-06"] });
    let addition = json!({ "add_keywords": ["date:2010-01-01"] });
    let addition_by_query = json!({ "query": "lease", "add_keywords": ["date:2010-01-01"] });
    let document = json!({ "id": "memo", "keywords": ["lease"] });
    for _ in 0..2 {
        for request in [
            writer.request("PATCH /v1/documents/memo").json(&removal),
            writer.request("PUT /v1/documents/memo").json(&document),
            writer.import_lines([document.clone()]),
            writer.request("PATCH /v1/documents/mail.eml").json(&addition),
            writer.request("POST /v1/update-by-query").json(&addition_by_query),
        ] {
            request.expect_error(403, "a wall would no longer hide it").await;
        }
        admin.request("POST /v1/compact").expect_json().await;
    }

    writer.put_document("memo", json!({ "keywords": ["lease", "date:2003-07-08"] })).await;
    restore_backup(&admin, &backup).await;
    assert!(walled.search_ids("lease").await.is_empty());
    admin.request("PATCH /v1/documents/mail.eml").json(&addition).expect_json().await;
    assert_eq!(walled.search_ids("lease").await, ["mail.eml"]);
    admin.request("DELETE /v1/walls/former-firm").expect_json().await;
    writer.put_document("memo", document).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn wall_on_an_invalid_search_is_refused() {
    let (_system, admin) = start_single_server().await;
    let set_wall = |keyword: &str| {
        admin.request("PUT /v1/walls/w").json(&json!({ "deny": [keyword], "everyone": true }))
    };
    for keyword in ["date:>2004", "falcon NEAR merger", "falcon /s merger", "\"a b\" c OR d"] {
        set_wall(keyword).expect_error(400, "is not a valid search").await;
    }
    for keyword in ["\"date:>2004\"", "amt:>5", "size:5\"", "title:a - b", "to:Smith and Jones"] {
        set_wall(keyword).expect_json().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_a_writer_nor_a_restore_takes_a_document_out_of_a_compound_wall() {
    let (_system, admin) = start_single_server().await;
    let writer = admin.create_key(json!({ "name": "writer", "scope": "write" })).await;
    let walled = admin.create_key(json!({ "name": "walled", "scope": "read" })).await;
    let message = b"From: ann@example.com\nDate: Tue, 6 May 2003 10:00:00 +0000\n\nfalcon\n";
    writer.upload_file("mail.eml", message, "date:2010-01-01").expect_json().await;
    for id in ["field", "plain", "public"] {
        writer.put_document(id, json!({ "text": "project falcon" })).await;
    }
    let backup = admin.request("GET /v1/backup").expect_bytes().await;
    for (id, change) in [
        ("field", json!({ "add_keywords": ["client:acme"] })),
        ("plain", json!({ "add_keywords": ["secret"] })),
        ("mail.eml", json!({ "remove_keywords": ["date:2010-01-01"] })),
    ] {
        writer.request(&format!("PATCH /v1/documents/{id}")).json(&change).expect_json().await;
    }
    let deny = ["client:acme \"project falcon\"", "secret \"project falcon\"", "date:2003"];
    let wall = json!({ "deny": deny, "people": ["walled"] });
    admin.request("PUT /v1/walls/w").json(&wall).expect_json().await;
    for (id, label) in [("field", "client:acme"), ("plain", "secret")] {
        let removal = json!({ "remove_keywords": [label] });
        let request = writer.request(&format!("PATCH /v1/documents/{id}")).json(&removal);
        request.expect_error(403, "a wall would no longer hide it").await;
    }
    restore_backup(&admin, &backup).await;
    assert_eq!(walled.search_ids("falcon").await, ["public"]);
    assert_eq!(admin.search_ids("falcon").await.len(), 4);
}
