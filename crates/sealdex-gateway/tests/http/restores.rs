//! What a backup and a restore do with holds and access rules.

use bytes::Bytes;
use futures::StreamExt;
use serde_json::json;

use crate::harness::{Api, ExpectResponse, TestSystem, start_single_server, wait_until};

async fn place_hold(api: &Api, name: &str, query: &str) {
    api.request("POST /v1/holds").json(&json!({"name": name, "query": query})).expect_json().await;
}

pub(crate) async fn restore_backup(api: &Api, backup: &[u8]) {
    api.request("POST /v1/restore").body(backup.to_vec()).expect_json().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn walls_and_holds_precede_the_first_restored_document() {
    let (_source_system, source) = start_single_server().await;
    let text = "lease ".repeat(500);
    let create = |id: u32| json!({"id": id.to_string(), "keywords": ["matter:a"], "text": text});
    source.import_lines((0..450).map(create)).expect_json().await;
    place_hold(&source, "h", "matter:a").await;
    let wall = json!({"deny": ["matter:a"], "people": ["ann"]});
    source.request("PUT /v1/walls/w").json(&wall).expect_json().await;
    let backup = Bytes::from(source.request("GET /v1/backup").expect_bytes().await);

    let system = TestSystem::start(1).await;
    let mut config = system.build_config("gateway");
    config.client.indexer.import_chunk_bytes = 1;
    let admin = system.start_gateway_with(config).await;
    let walled = admin.create_key(json!({"name": "k", "scope": "read", "person": "ann"})).await;
    place_hold(&admin, "h", "matter:other").await;
    let other_wall = json!({"deny": ["matter:other"], "people": ["ann"]});
    admin.request("PUT /v1/walls/w").json(&other_wall).expect_json().await;
    // The body never ends, so the restore stays between its last document and its completion.
    let chunks = futures::stream::iter([std::io::Result::Ok(backup)]);
    let body = reqwest::Body::wrap_stream(chunks.chain(futures::stream::pending()));
    let restore = tokio::spawn(admin.request("POST /v1/restore").body(body).send());
    wait_until(async || admin.search_ids("lease").await.len() == 450).await;
    assert!(walled.search_ids("lease").await.is_empty());
    admin.request("DELETE /v1/documents/0").expect_error(409, "h (restored)").await;
    restore.abort();
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_revives_nothing_that_an_admin_removed() {
    let (_system, admin) = start_single_server().await;
    let revoked = admin.create_key(json!({"name": "revoked", "scope": "read"})).await;
    let kept = admin.create_key(json!({"name": "kept", "scope": "read"})).await;
    let group = json!({"scope": "read", "all_documents": true});
    admin.request("PUT /v1/groups/removed").json(&group).expect_json().await;
    place_hold(&admin, "released", "matter:a").await;
    let older = admin.request("GET /v1/backup").expect_bytes().await;
    for path in ["api-keys/revoked", "groups/removed", "holds/released"] {
        admin.request(&format!("DELETE /v1/{path}")).expect_json().await;
    }
    for method in ["PUT", "DELETE", "PUT"] {
        admin.build_request(&format!("{method} /v1/groups/recreated"), &group).expect_json().await;
    }
    let newer = admin.request("GET /v1/backup").expect_bytes().await;

    let (_copy_system, copy) = start_single_server().await;
    restore_backup(&copy, &newer).await;
    for api in [admin, copy] {
        restore_backup(&api, &older).await;
        api.with_key(&revoked.key).request("GET /v1/identity").expect_error(401, "").await;
        api.with_key(&kept.key).request("GET /v1/identity").expect_json().await;
        assert_eq!(api.request("GET /v1/holds").expect_json().await["holds"], json!([]));
        let groups = api.request("GET /v1/groups").expect_json().await["groups"].take();
        assert_eq!(groups.as_array().unwrap().len(), 1);
        assert_eq!(groups[0]["name"], "recreated");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn drives_and_file_entries_are_restored_only_with_their_documents() {
    let (_source_system, source) = start_single_server().await;
    source.request("POST /v1/drives").json(&json!({"name": "host:/drive/"})).expect_json().await;
    for name in ["kept", "deleted", "retired"] {
        source.add_file(name, name, "matter:1").await;
    }
    source.delete_file("deleted").await;
    let skips = (0..600).map(|number| {
        let path = sealdex_api::digest_path(&format!("host:/drive/{number}"));
        json!({"op": "skip", "path": path, "content": "0".repeat(32), "label_hashes": [], "state": {}})
    });
    let operations = skips.chain([source.build_delete("retired").await]);
    source.commit_entries(operations.collect()).expect_json().await;
    let backup = source.request("GET /v1/backup").expect_bytes().await;
    let read_state = async |api: &Api| {
        (api.list_entries().await, api.request("GET /v1/drives").expect_json().await)
    };

    let (_system, target) = start_single_server().await;
    let truncated = backup[..backup.len() - 40].to_vec();
    target.request("POST /v1/restore").body(truncated).expect_error(400, "truncated").await;
    assert_eq!(read_state(&target).await, (Vec::new(), json!({"drives": []})));
    restore_backup(&target, &backup).await;
    let expected = read_state(&source).await;
    assert_eq!(expected.0.iter().filter(|entry| entry.has_document).count(), 1);
    assert!(expected.0.len() == 603 && read_state(&target).await == expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn version_that_a_restore_replaces_does_not_count_as_deleted() {
    let (_system, api) = start_single_server().await;
    api.add_file("memo.txt", "first", "").await;
    let backup = api.request("GET /v1/backup").expect_bytes().await;
    api.add_file("memo.txt", "second", "").await;
    restore_backup(&api, &backup).await;
    let entries = api.list_entries().await;
    assert_eq!(entries.iter().filter(|entry| entry.has_document).count(), 1);
    api.put_file("memo.txt", "second", "", json!({"is_sync": true})).expect_json().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_keeps_the_walled_and_held_labels_that_were_added_after_the_backup() {
    let (_system, admin) = start_single_server().await;
    let ann = admin.create_key(json!({"name": "ann", "scope": "read"})).await;
    let create = |id| json!({"id": id, "keywords": ["old"], "text": "lease"});
    admin
        .import_lines(["free", "walled", "implied", "accented", "held"].map(create))
        .expect_json()
        .await;
    let backup = admin.request("GET /v1/backup").expect_bytes().await;
    let wall = json!({"deny": ["client:acme"], "people": ["ann"]});
    admin.request("PUT /v1/walls/w").json(&wall).expect_json().await;
    place_hold(&admin, "h", "matter:a").await;
    for (id, label, text) in [
        ("free", "client:other", "edited"),
        ("walled", "client:acme", "edited"),
        ("implied", "client: acme", "edited"),
        ("accented", "client:acmé", "edited"),
        ("held", "matter:a", "lease"),
    ] {
        admin.put_document(id, json!({"keywords": [label, "new"], "text": text})).await;
    }
    restore_backup(&admin, &backup).await;
    assert_eq!(ann.search_ids("lease").await, ["held"]);
    assert_eq!(admin.search_ids("restored:unreviewed").await.len(), 4);
    for _ in 0..2 {
        admin
            .request("POST /v1/restore?trust_labels=true")
            .body(backup.to_vec())
            .expect_json()
            .await;
        assert_eq!(ann.search_ids("lease").await, ["free", "held"]);
        admin.request("DELETE /v1/documents/held").expect_error(409, "the hold \"h\"").await;
        let documents = admin.export_documents().await;
        assert_eq!(documents["free"]["keywords"], json!(["old"]));
        assert_eq!(documents["walled"]["keywords"], json!(["old", "client:acme"]));
        assert_eq!(documents["accented"]["keywords"], json!(["old", "client:acmé"]));
        assert_eq!(documents["walled"]["text"], "lease");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_file_has_the_text_that_was_extracted_from_it() {
    let (_source_system, source) = start_single_server().await;
    let text = String::from_iter((0..60_000).map(|number| format!("Lease {number}. ")));
    source.upload_file("a.html", format!("<p>{text}</p>").as_bytes(), "memo").expect_json().await;
    let (_target_system, target) = start_single_server().await;
    restore_backup(&target, &source.request("GET /v1/backup").expect_bytes().await).await;
    let mut sizes = Vec::new();
    for api in [source, target] {
        let reply = api.request("POST /v1/documents/a.html/text").json(&json!({}));
        assert!(reply.expect_json().await["text"][0].as_str().unwrap().trim() == text.trim());
        let status = api.request("GET /v1/status").expect_json().await;
        sizes.push(status["contents"]["stored_bytes"].as_u64().unwrap());
    }
    assert_eq!(sizes[0], sizes[1]);
}
