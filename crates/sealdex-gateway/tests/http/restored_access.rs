//! A restore into a cluster that has its own state, or that of an earlier backup.

use serde_json::{Value, json};

use crate::harness::{Api, ExpectResponse, start_single_server};
use crate::provider::{sign_in_as, start_provider};

async fn create_backup(api: &Api) -> Vec<u8> {
    api.request("GET /v1/backup").expect_bytes().await
}

/// Returns the warnings.
async fn restore_backup(api: &Api, backup: &[u8]) -> String {
    api.request("POST /v1/restore").body(backup.to_vec()).expect_json().await["warnings"]
        .to_string()
}

async fn send_json(api: &Api, route: &str, body: &Value) -> Value {
    api.request(route).json(body).expect_json().await
}

async fn delete_entry(api: &Api, path: &str) {
    api.request(&format!("DELETE /v1/{path}")).expect_json().await;
}

async fn list_names(api: &Api, kind: &str) -> Vec<String> {
    let entries = api.request(&format!("GET /v1/{kind}")).expect_json().await[kind].take();
    entries.as_array().unwrap().iter().map(|entry| entry["name"].as_str().unwrap().into()).collect()
}

fn build_group() -> Value {
    json!({"scope": "read", "all_documents": true})
}

#[tokio::test(flavor = "multi_thread")]
async fn removal_in_an_older_backup_does_not_block_a_later_creation() {
    let (_source_system, source) = start_single_server().await;
    let provider = start_provider().await;
    let mut backups = Vec::new();
    for is_removed in [true, false] {
        send_json(&source, "PUT /v1/sign-on", &provider).await;
        send_json(&source, "PUT /v1/groups/staff", &build_group()).await;
        if is_removed {
            delete_entry(&source, "sign-on").await;
            delete_entry(&source, "groups/staff").await;
        }
        backups.push(create_backup(&source).await);
    }
    let (_system, standby) = start_single_server().await;
    for index in [0, 1, 0] {
        assert_eq!(restore_backup(&standby, &backups[index]).await, "null");
    }
    assert_eq!(list_names(&standby, "groups").await, ["staff"]);
    standby.request("GET /v1/sign-on").expect_json().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn key_of_a_person_is_not_restored_without_the_provider() {
    let (_source_system, source) = start_single_server().await;
    send_json(&source, "PUT /v1/sign-on", &start_provider().await).await;
    let older = create_backup(&source).await;
    let key = source.create_key(json!({"name": "laptop", "scope": "read", "person": "new"})).await;
    let newer = create_backup(&source).await;
    let (_system, standby) = start_single_server().await;
    restore_backup(&standby, &older).await;
    delete_entry(&standby, "sign-on").await;
    let warnings = restore_backup(&standby, &newer).await;
    assert!(warnings.contains("provider was not restored") && warnings.contains("laptop"));
    standby.with_key(&key.key).request("GET /v1/identity").expect_error(401, "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn newer_backup_removes_the_access_that_an_older_one_gave() {
    let (_source_system, source) = start_single_server().await;
    let description = json!({"name": "laptop", "scope": "read"});
    let revoked = source.create_key(description.clone()).await;
    send_json(&source, "PUT /v1/sign-on", &start_provider().await).await;
    send_json(&source, "PUT /v1/groups/staff", &build_group()).await;
    send_json(&source, "POST /v1/holds", &json!({"name": "h", "query": "matter:a"})).await;
    let older = create_backup(&source).await;
    // An edit keeps the group's identity.
    send_json(&source, "PUT /v1/groups/staff", &json!({"scope": "read", "grant": ["a:b"]})).await;
    for path in ["api-keys/laptop", "sign-on", "groups/staff", "holds/h"] {
        delete_entry(&source, path).await;
    }
    let successor = source.create_key(description).await;
    let newer = create_backup(&source).await;

    let (_system, standby) = start_single_server().await;
    restore_backup(&standby, &older).await;
    let warnings = restore_backup(&standby, &newer).await;
    standby.with_key(&revoked.key).request("GET /v1/identity").expect_error(401, "").await;
    standby.with_key(&successor.key).request("GET /v1/identity").expect_json().await;
    standby.request("GET /v1/sign-on").expect_error(404, "").await;
    assert!(list_names(&standby, "groups").await.is_empty());
    assert_eq!(list_names(&standby, "holds").await, ["h"]);
    assert!(warnings.contains("stays in force"), "{warnings}");
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_directory_rule_stays_removed() {
    let (_system, admin) = start_single_server().await;
    let rule = json!({"directory": "host:/drive/", "keywords": ["client:acme"]});
    let rule = send_json(&admin, "POST /v1/directory-rules", &rule).await;
    let backup = create_backup(&admin).await;
    delete_entry(&admin, &format!("directory-rules/{}", rule["id"].as_str().unwrap())).await;
    let warnings = restore_backup(&admin, &backup).await;
    assert_eq!(admin.request("GET /v1/directory-rules").expect_json().await["rules"], json!([]));
    assert!(warnings.contains("an admin has removed it"), "{warnings}");
}

#[tokio::test(flavor = "multi_thread")]
async fn sign_in_before_a_restore_escapes_no_wall_and_gains_no_exception() {
    let (_source_system, source) = start_single_server().await;
    let provider = start_provider().await;
    send_json(&source, "PUT /v1/sign-on", &provider).await;
    send_json(&source, "PUT /v1/groups/staff", &build_group()).await;
    for (subject, name) in [("1", "former"), ("1", "current"), ("2", "partner")] {
        sign_in_as(&source, subject, name).await;
    }
    for (matter, mut wall) in [
        ("a", json!({"people": ["former"]})),
        ("b", json!({"everyone": true, "except": ["partner"]})),
    ] {
        wall["deny"] = json!([format!("matter:{matter}")]);
        source.put_document(matter, json!({"keywords": wall["deny"], "text": "lease"})).await;
        send_json(&source, &format!("PUT /v1/walls/{matter}"), &wall).await;
    }
    let backup = create_backup(&source).await;

    let (_system, target) = start_single_server().await;
    send_json(&target, "PUT /v1/sign-on", &provider).await;
    let renamed = sign_in_as(&target, "1", "current").await;
    let later_holder = sign_in_as(&target, "3", "partner").await;
    restore_backup(&target, &backup).await;
    assert!(renamed.search_ids("lease").await.is_empty());
    assert_eq!(later_holder.search_ids("lease").await, ["a"]);
    assert_eq!(sign_in_as(&target, "2", "partner").await.search_ids("lease").await, ["a", "b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn admin_behind_a_wall_cannot_restore() {
    let (_system, admin) = start_single_server().await;
    let walled = admin.create_key(json!({"name": "operator", "scope": "admin"})).await;
    send_json(&admin, "PUT /v1/walls/w", &json!({"deny": ["a:b"], "people": ["operator"]})).await;
    let backup = create_backup(&admin).await;
    walled.request("POST /v1/restore").body(backup).expect_error(403, "a wall").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn hold_of_a_backup_binds_restores_only_after_its_documents_are_published() {
    let (_source_system, source) = start_single_server().await;
    let build_document = |text| json!({"keywords": ["client:acme"], "text": text});
    source.put_document("lease", build_document("draft")).await;
    let older = create_backup(&source).await;
    source.put_document("lease", build_document("signed")).await;
    source.put_document("memo", json!({"text": "first"})).await;
    send_json(&source, "POST /v1/holds", &json!({"name": "h", "query": "client:acme"})).await;
    let newer = create_backup(&source).await;

    let (_system, standby) = start_single_server().await;
    restore_backup(&standby, &older).await;
    let truncated = newer[..newer.len() - 40].to_vec();
    standby.request("POST /v1/restore").body(truncated).expect_error(400, "truncated").await;
    assert_eq!(list_names(&standby, "holds").await, ["h"]);
    standby.request("POST /v1/restore").body(older.clone()).expect_json().await;
    restore_backup(&standby, &newer).await;
    assert_eq!(standby.search_ids("signed").await, ["lease"]);

    standby.request("POST /v1/restore").body(older).expect_error(409, "hold").await;
    standby.put_document("memo", build_document("second")).await;
    standby.request("POST /v1/restore").body(newer.clone()).expect_error(409, "hold").await;
    assert_eq!(standby.search_ids("second").await, ["memo"]);
    delete_entry(&standby, "holds/h").await;
    assert!(restore_backup(&standby, &newer).await.contains("an admin has released it"));
}

#[tokio::test(flavor = "multi_thread")]
async fn hold_of_a_failed_restore_protects_a_version_that_is_written_under_it() {
    let (_source_system, source) = start_single_server().await;
    let build_document = |text| json!({"keywords": ["client:acme"], "text": text});
    source.put_document("lease", build_document("draft")).await;
    source.put_document("memo", build_document("second")).await;
    send_json(&source, "POST /v1/holds", &json!({"name": "h", "query": "client:acme"})).await;
    let backup = create_backup(&source).await;

    let (_system, target) = start_single_server().await;
    target.put_document("memo", build_document("first")).await;
    target.put_document("lease", json!({"text": "unheld"})).await;
    let truncated = backup[..backup.len() - 40].to_vec();
    target.request("POST /v1/restore").body(truncated).expect_error(400, "truncated").await;
    target.put_document("lease", build_document("signed")).await;
    target.request("POST /v1/restore").body(backup).expect_error(409, "lease").await;
    assert_eq!(target.search_ids("signed").await, ["lease"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn version_is_exempt_only_from_the_holds_that_covered_it_before_the_restore() {
    let (_source_system, source) = start_single_server().await;
    source.put_document("lease", json!({"text": "draft"})).await;
    for name in ["acme", "bolt"] {
        let hold = json!({"name": name, "query": format!("client:{name}")});
        send_json(&source, "POST /v1/holds", &hold).await;
    }
    let backup = create_backup(&source).await;

    let (_system, target) = start_single_server().await;
    target.put_document("lease", json!({"keywords": ["client:acme"], "text": "signed"})).await;
    let truncated = backup[..backup.len() - 40].to_vec();
    target.request("POST /v1/restore").body(truncated).expect_error(400, "truncated").await;
    let change = json!({"add_keywords": ["client:bolt"]});
    send_json(&target, "PATCH /v1/documents/lease", &change).await;
    target.request("POST /v1/restore").body(backup).expect_error(409, "bolt").await;
    assert_eq!(target.search_ids("signed").await, ["lease"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn hold_that_was_placed_again_is_not_reported_as_released() {
    let ((_source_system, source), (_system, standby)) =
        tokio::join!(start_single_server(), start_single_server());
    for _ in 0..2 {
        send_json(&source, "POST /v1/holds", &json!({"name": "h", "query": "client:acme"})).await;
        let warnings = restore_backup(&standby, &create_backup(&source).await).await;
        assert!(!warnings.contains("release"), "{warnings}");
        delete_entry(&source, "holds/h").await;
        // The ID of a hold includes its creation time in seconds.
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
    let warnings = restore_backup(&standby, &create_backup(&source).await).await;
    assert!(warnings.contains("records the release"), "{warnings}");
}

/// Stores a document, and gives it `label` after the returned backup.
async fn add_label_after_backup(admin: &Api, label: &str) -> Vec<u8> {
    admin.put_document("brief", json!({"text": "lease"})).await;
    let backup = create_backup(admin).await;
    admin.put_document("brief", json!({"keywords": [label], "text": "lease"})).await;
    backup
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_keeps_a_label_that_only_an_api_key_denies() {
    let (_system, admin) = start_single_server().await;
    let key = admin.create_key(json!({"name": "k", "scope": "read", "deny": ["a:b"]})).await;
    restore_backup(&admin, &add_label_after_backup(&admin, "a:b").await).await;
    assert!(key.search_ids("lease").await.is_empty());
}

const QUARANTINE_LABEL: &str = "restored:unreviewed";

/// Returns a writer behind a wall on `a:b`.
async fn create_walled_key(admin: &Api) -> Api {
    send_json(admin, "PUT /v1/walls/w", &json!({"deny": ["a:b"], "people": ["ann"]})).await;
    admin.create_key(json!({"name": "ann", "scope": "write"})).await
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_document_returns_quarantined_until_an_admin_releases_it() {
    for is_purged in [false, true] {
        let (_system, admin) = start_single_server().await;
        let ann = create_walled_key(&admin).await;
        let denied = admin.create_key(json!({"name": "k", "scope": "read", "deny": ["a:b"]})).await;
        let writer = admin.create_key(json!({"name": "bob", "scope": "write"})).await;
        admin.put_document("kept", json!({"text": "lease"})).await;
        let backup = add_label_after_backup(&admin, "a:b").await;
        delete_entry(&admin, "documents/brief").await;
        if is_purged {
            admin.request("POST /v1/compact").expect_json().await;
        }
        // The second restore finds the document, and must keep its quarantine.
        for _ in 0..2 {
            let warnings = restore_backup(&admin, &backup).await;
            for caller in [&ann, &denied] {
                assert_eq!(caller.search_ids("lease").await, ["kept"]);
                caller.request("GET /v1/documents/brief").expect_error(404, "brief").await;
            }
            assert!(warnings.contains("restored:unreviewed (1 in all)"), "{warnings}");
            assert_eq!(writer.search_ids("lease").await, ["brief", "kept"]);
        }
        let mut release = json!({"remove_keywords": [QUARANTINE_LABEL]});
        let request = writer.request("PATCH /v1/documents/brief").json(&release);
        request.expect_error(403, QUARANTINE_LABEL).await;
        release["query"] = QUARANTINE_LABEL.into();
        send_json(&admin, "POST /v1/update-by-query", &release).await;
        assert_eq!(restore_backup(&admin, &backup).await, "null");
        assert_eq!(ann.search_ids("lease").await, ["brief", "kept"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_cluster_that_has_had_the_documents_quarantines_them() {
    let (_source_system, source) = start_single_server().await;
    let ann = create_walled_key(&source).await;
    let backup = add_label_after_backup(&source, "a:b").await;
    let (_target_system, target) = start_single_server().await;
    send_json(&target, "PUT /v1/walls/other", &json!({"deny": ["c:d"], "people": ["ann"]})).await;
    restore_backup(&target, &backup).await;
    let target_ann = target.with_key(&ann.key);
    assert_eq!(target_ann.search_ids("lease").await, ["brief"]);

    delete_entry(&source, "documents/brief").await;
    restore_backup(&source, &create_backup(&target).await).await;
    assert_eq!(source.search_ids(QUARANTINE_LABEL).await, ["brief"]);

    for (trusts_labels, visible_count) in [(false, 0), (true, 1)] {
        delete_entry(&target, "documents/brief").await;
        let request = target.request(&format!("POST /v1/restore?trust_labels={trusts_labels}"));
        request.body(backup.clone()).expect_json().await;
        assert_eq!(target_ann.search_ids("lease").await.len(), visible_count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_without_a_denial_quarantines_nothing() {
    let (_system, admin) = start_single_server().await;
    let backup = add_label_after_backup(&admin, "a:b").await;
    delete_entry(&admin, "documents/brief").await;
    assert_eq!(restore_backup(&admin, &backup).await, "null");
    assert_eq!(admin.export_documents().await["brief"]["keywords"], json!([]));
}
