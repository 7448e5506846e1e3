//! An import or a restore copies the records of containers, and a pending change waits only for the
//! job that has stored it.

use std::collections::BTreeMap;

use sealdex_client::{Body, Client, Document, JobKind, Operation};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::containers::{build_archive, build_mailbox, build_stored_mailbox_line};
use crate::families::build_message;
use crate::harness::{Api, ExpectResponse, TestSystem, start_single_server, wait_until};

impl Api {
    async fn take_backup(&self) -> Vec<u8> {
        self.request("GET /v1/backup").expect_bytes().await
    }

    async fn restore_backup(&self, backup: &[u8]) -> Value {
        self.request("POST /v1/restore").body(backup.to_vec()).expect_json().await
    }

    /// Returns the connection of a restore whose job has begun, and that awaits its body.
    async fn begin_restore(&self, backup: &[u8]) -> TcpStream {
        let mut stream = self.send_raw("POST /v1/restore", backup.len(), "").await;
        stream.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
        stream
    }

    async fn import_export(&self, route: &str, lines: &BTreeMap<String, Value>) {
        let body = Vec::from_iter(lines.values().map(Value::to_string)).join("\n");
        self.request(route).body(body).expect_json().await;
    }
}

async fn finish_restore(mut stream: TcpStream, backup: &[u8]) {
    stream.write_all(backup).await.unwrap();
    let mut status_line = [0; "HTTP/1.1 200".len()];
    stream.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 200");
}

async fn connect_client(system: &TestSystem) -> Client {
    Client::connect(system.build_config("client").client).await.unwrap()
}

/// The put of a container without its split is what a gateway leaves when it crashes.
async fn put_unsplit_container(client: &Client, id: &str, content: Vec<u8>) {
    let mut body =
        Body::from_extracted_file(id.into(), bytes::Bytes::from(content), Default::default());
    body.mark_as_container(None);
    let document = Document { id: id.into(), keywords: Vec::new(), body };
    client.apply_batch(vec![Operation::Put(document)], None).await.unwrap();
}

/// Returns `a.mbox` as the releases before its expansion stored it.
fn build_unexpanded_mailbox(bodies: &[&str]) -> Document {
    let line = build_stored_mailbox_line("a.mbox", bodies);
    let body = Body::File {
        name: "a.mbox".into(),
        media_type: "application/mbox".into(),
        words: Vec::new(),
        content: bytes::Bytes::from(build_mailbox(bodies)).into(),
        source: None,
        extracted: serde_json::from_value(line["file"]["extracted"].clone()).unwrap(),
    };
    Document { id: "a.mbox".into(), keywords: vec!["client:acme".into()], body }
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_of_a_container_keeps_newer_members_and_the_labels_of_each_line() {
    for route in ["POST /v1/restore", "POST /v1/import", "POST /v1/import?atomic=true"] {
        let (_system, api) = start_single_server().await;
        api.upload_mailbox(&["first", "second"]).expect_json().await;
        let first_id = api.find_only_id("first").await;
        api.change_labels(&first_id, &["tag:hot"], &[]).expect_json().await;
        let (backup, lines) = (api.take_backup().await, api.export_documents().await);
        api.upload_mailbox(&["first", "second", "third"]).expect_json().await;
        api.change_labels("a.mbox", &["tag:hot"], &[]).expect_json().await;
        match route {
            "POST /v1/restore" => _ = api.restore_backup(&backup).await,
            _ => api.import_export(route, &lines).await,
        }
        let mut expected_ids = [first_id, api.find_only_id("third").await];
        expected_ids.sort();
        assert_eq!(api.search_ids("tag:hot").await, expected_ids, "{route}");
        let content = api.request_document("GET", "a.mbox", "/content").expect_bytes().await;
        assert_eq!(content, build_mailbox(&["first", "second"]));
        api.change_labels("a.mbox", &["tag:seen"], &[]).expect_json().await;
        assert_eq!(api.search_ids("tag:seen").await.len(), 3);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn import_of_a_file_or_a_text_deletes_no_member() {
    let (_system, api) = start_single_server().await;
    api.upload_mailbox(&["first", "second"]).expect_json().await;
    api.import_lines([build_stored_mailbox_line("a.mbox", &["first", "third"])])
        .expect_json()
        .await;
    let text = json!({"id": "a.mbox", "text": "placeholder"});
    api.import_lines([text]).expect_error(400, "an import deletes no members").await;
    assert_eq!(api.search_ids("first OR second OR third").await.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn members_get_the_words_that_an_import_has_supplied_for_their_container() {
    let (_system, api) = start_single_server().await;
    for id in ["stored", "raw"] {
        let mut line = build_stored_mailbox_line(id, &["first U.S.C. $5.00", "second co-op"]);
        line["file"]["words"] = json!(["bates123"]);
        if id == "raw" {
            line["file"].as_object_mut().unwrap().remove("extracted");
        }
        api.import_lines([line]).expect_json().await;
    }
    assert_eq!(api.search_ids("bates123 (first OR second)").await.len(), 4);
    assert!(api.search_ids("(first coop) OR (second usc)").await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_of_an_unexpanded_container_brings_a_deleted_member_back() {
    let (system, api) = start_single_server().await;
    let reader = api.create_key(json!({"name": "r", "scope": "read", "deny": ["team:hr"]})).await;
    api.upload_mailbox(&["first", "second"]).expect_json().await;
    let member_id = api.find_only_id("second").await;
    api.change_labels(&member_id, &["team:hr"], &[]).expect_json().await;
    api.request_document("DELETE", &member_id, "").expect_json().await;

    let client = connect_client(&system).await;
    let (attempt, directory) = (client.begin_attempt(None, None), std::env::temp_dir());
    let mut importer = client.begin_importer(attempt, JobKind::Restore, directory).await.unwrap();
    let documents = vec![build_unexpanded_mailbox(&["first", "second"])];
    importer.add_documents(client.encode_restored_documents(documents, 3).unwrap()).await.unwrap();
    importer.finish().await.unwrap();
    let get_container = async || api.request_document("GET", "a.mbox", "").expect_json().await;
    wait_until(async || get_container().await["container"] != "expanding").await;
    assert_eq!(api.search_ids("second").await, [member_id]);
    assert!(reader.search_ids("second").await.is_empty());
    api.request_document("GET", "a.mbox", "/content").expect_bytes().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn whole_message_does_not_replace_an_expanded_one() {
    let (_system, api) = start_single_server().await;
    let mailbox = build_message("ann", "cover", &["rebate"]) + &build_message("bob", "lunch", &[]);
    api.upload_file("a.mbox", mailbox.as_bytes(), "custodian:ann").expect_json().await;
    let (backup, lines) = (api.take_backup().await, api.export_documents().await);
    api.upload_families("a.mbox", &mailbox, "custodian:ann").expect_json().await;
    let (message_id, attachment_id) =
        (api.find_only_id("cover").await, api.find_only_id("rebate").await);
    for is_message_deleted in [false, true] {
        if is_message_deleted {
            api.request_document("DELETE", &message_id, "").expect_json().await;
        }
        for route in ["POST /v1/import", "POST /v1/import?atomic=true"] {
            let import = api.request(route).body(lines[&message_id].to_string());
            import.expect_error(400, "its attachments are now documents").await;
        }
        let warnings = api.restore_backup(&backup).await["warnings"].to_string();
        assert!(warnings.contains(&message_id), "{warnings}");
        assert_eq!(api.search_ids("rebate").await, [&*attachment_id]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn hold_of_a_backup_does_not_keep_it_from_replacing_an_earlier_mailbox() {
    let (_system, api) = start_single_server().await;
    api.upload_mailbox(&["first", "second"]).expect_json().await;
    let (_standby_system, standby) = start_single_server().await;
    standby.restore_backup(&api.take_backup().await).await;
    api.upload_mailbox(&["first", "second", "third"]).expect_json().await;
    api.place_hold("client:acme").await;
    standby.restore_backup(&api.take_backup().await).await;
    assert_eq!(standby.search_ids("client:acme").await.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn write_during_a_restore_decides_a_container_together_with_its_members() {
    let (_system, api) = start_single_server().await;
    let archive = build_archive(&[("a.txt", "lease"), ("b.txt", "rent")]);
    for id in ["replaced.zip", "reduced.zip", "shrunk.zip"] {
        api.upload_file(id, &archive, "client:acme").expect_json().await;
    }
    let backup = api.take_backup().await;
    let stream = api.begin_restore(&backup).await;
    api.put_document("replaced.zip", json!({"text": "placeholder"})).await;
    api.request_document("DELETE", "reduced.zip!/a.txt", "").expect_json().await;
    let smaller = build_archive(&[("b.txt", "rent"), ("c.txt", "fee")]);
    api.upload_file("shrunk.zip", &smaller, "client:acme").expect_json().await;
    finish_restore(stream, &backup).await;

    assert_eq!(api.search_ids("placeholder").await, ["replaced.zip"]);
    assert_eq!(api.search_ids("lease").await, ["shrunk.zip!/a.txt"]);
    assert_eq!(api.search_ids("rent").await, ["reduced.zip!/b.txt", "shrunk.zip!/b.txt"]);
    api.request_document("GET", "reduced.zip", "/content").expect_error(404, "deleted").await;
    assert_eq!(api.request_document("GET", "shrunk.zip", "/content").expect_bytes().await, archive);
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_split_waits_for_no_unrelated_import() {
    let (system, api) = start_single_server().await;
    let client = connect_client(&system).await;
    let _open_import = client.begin_import().await.unwrap();
    let archive = build_archive(&[("a.txt", "lease"), ("b.txt", "rent")]);
    put_unsplit_container(&client, "other.zip", archive).await;
    let mut line = build_stored_mailbox_line("a.mbox", &["first", "second"]);
    line["file"].as_object_mut().unwrap().remove("extracted");

    api.import_lines([line]).expect_json().await;
    assert_eq!(api.search_ids("first OR second").await.len(), 2);
    wait_until(async || api.search_ids("lease").await.len() == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn split_that_cannot_finish_ends_with_a_warning() {
    let (_system, api) = start_single_server().await;
    let archive = build_archive(&[("a.txt", "lease"), ("b.txt", "rent")]);
    let put_text = async |id: &str| {
        api.request_document("PUT", id, "").json(&json!({"text": "memo"})).expect_json().await
    };
    put_text("first.zip!/a.txt").await;
    api.upload_file("first.zip", &archive, "client:acme").expect_json().await;
    put_text("second.zip!/a.txt").await;
    put_text(&api.find_only_id("lease").await.replace("first", "second")).await;
    let upload = api.upload_file("second.zip", &archive, "client:beta");
    upload.expect_error(400, "belongs to another document").await;

    let warned_id = api.find_only_id("has:warning client:beta").await;
    assert!(warned_id.starts_with("second.zip!/(unread members"), "{warned_id}");
    let deletion = json!({"query": "rent", "dry_run": true});
    api.request("POST /v1/delete-by-query").json(&deletion).expect_json().await;
    assert_eq!(api.request_document("GET", "second.zip", "/content").expect_bytes().await, archive);
}

#[tokio::test(flavor = "multi_thread")]
async fn members_inherit_the_denied_words_of_a_restore_that_fails_before_its_keys() {
    let (_source_system, source) = start_single_server().await;
    let reader = source.create_key(json!({"name": "r", "scope": "read", "deny": ["falcon"]})).await;
    // Each is in a frame of its own, so that the settings precede the end of the truncated backup.
    for id in ["a", "b"] {
        source.upload_file(id, &crate::harness::generate_bytes(300_000), "k:v").expect_json().await;
    }
    let backup = source.take_backup().await;
    let (system, api) = start_single_server().await;
    let failed = api.request("POST /v1/restore").body(backup[..backup.len() * 3 / 4].to_vec());
    failed.expect_error(400, "").await;
    let client = connect_client(&system).await;
    let attempt = client.begin_attempt(Some("restore"), None);
    let _open_job = client.begin_job(&attempt, JobKind::Restore, attempt.hash_request(b"")).await;

    // The container stands for one that the failed restore has published.
    client.put_document(build_unexpanded_mailbox(&["falcon", "sibling"])).await.unwrap();
    wait_until(async || api.search_ids("sibling NOT falcon").await.len() == 1).await;
    api.restore_backup(&backup).await;
    assert!(api.with_key(&reader.key).search_ids("sibling").await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_quarantines_a_document_without_content_whose_id_was_used_again() {
    let (_system, api) = start_single_server().await;
    let reader = api.create_key(json!({"name": "r", "scope": "read", "deny": ["team:hr"]})).await;
    api.put_document("reused", json!({"keywords": ["topic:dismissal"]})).await;
    api.put_document("labeled", json!({"keywords": ["topic:lunch"]})).await;
    let backup = api.take_backup().await;
    api.change_labels("reused", &["team:hr"], &[]).expect_json().await;
    api.request("DELETE /v1/documents/reused").expect_json().await;
    api.put_document("reused", json!({"keywords": ["topic:parking"]})).await;
    api.change_labels("labeled", &["tag:seen"], &[]).expect_json().await;
    api.restore_backup(&backup).await;
    assert_eq!(reader.search_ids("topic:dismissal OR topic:lunch").await, ["labeled"]);
}
