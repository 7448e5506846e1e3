//! Each message of a mailbox and each member of an archive is a document.

use std::io::Write;

use base64::prelude::{BASE64_STANDARD, Engine};
use reqwest::RequestBuilder;
use reqwest::multipart::{Form, Part};
use sealdex_client::{Body, Client, Document, EncodedDocuments, JobKind};
use serde_json::{Value, json};

use crate::harness::{Api, ExpectResponse, TestSystem, start_single_server, wait_until};

pub fn build_mailbox(bodies: &[&str]) -> Vec<u8> {
    let build_message = |body: &&str| {
        let name = body.split(' ').next().unwrap();
        format!(
            "From ann@a.example Tue Mar  4 10:00:00 2031\nFrom: ann@a.example\nTo: bob@a.example\n\
             Date: Tue, 4 Mar 2031 10:00:00 +0000\nMessage-ID: <{name}@a.example>\nSubject: Note\n\n\
             {body}\n\n"
        )
    };
    bodies.iter().map(build_message).collect::<String>().into()
}

pub fn build_archive(members: &[(&str, &str)]) -> Vec<u8> {
    let mut archive = rawzip::ZipArchiveWriter::new(Vec::new());
    for (name, text) in members {
        let (mut entry, config) = archive.new_file(name).start().unwrap();
        let mut file = config.wrap(&mut entry);
        file.write_all(text.as_bytes()).unwrap();
        let (_, descriptor) = file.finish().unwrap();
        entry.finish(descriptor).unwrap();
    }
    archive.finish().unwrap()
}

/// `a.txt` has `text`, and is marked as encrypted in its local header and in the central directory.
fn build_archive_with_encrypted_member(text: &str) -> Vec<u8> {
    let mut archive = build_archive(&[("a.txt", text), ("b.txt", "rent")]);
    let directory_offset = archive.windows(4).position(|bytes| bytes == b"PK\x01\x02").unwrap();
    archive[6] |= 1;
    archive[directory_offset + 8] |= 1;
    archive
}

/// Returns a mailbox as the releases before its expansion exported it.
pub fn build_stored_mailbox_line(id: &str, bodies: &[&str]) -> Value {
    let members = Vec::from_iter((0..bodies.len()).map(|index| {
        json!({"parts": {"start": index, "end": index + 1}, "from": [], "to": [], "date": null})
    }));
    let extracted = json!({"text": bodies.join("\u{1e}"), "members": members});
    let content = BASE64_STANDARD.encode(build_mailbox(bodies));
    let file = json!({"name": "a.mbox", "media_type": "application/mbox", "words": [],
        "extracted": extracted, "content_base64": content});
    json!({"id": id, "keywords": ["client:acme"], "file": file})
}

impl Api {
    pub fn request_document(&self, method: &str, id: &str, suffix: &str) -> RequestBuilder {
        let id = percent_encoding::utf8_percent_encode(id, percent_encoding::NON_ALPHANUMERIC);
        self.request(&format!("{method} /v1/documents/{id}{suffix}"))
    }

    pub fn upload_mailbox(&self, bodies: &[&str]) -> RequestBuilder {
        self.upload_file("a.mbox", &build_mailbox(bodies), "client:acme")
    }

    pub async fn find_only_id(&self, query: &str) -> String {
        let [id] = self.search_ids(query).await.try_into().unwrap();
        id
    }

    pub fn change_labels(&self, id: &str, added: &[&str], removed: &[&str]) -> RequestBuilder {
        let change = json!({"add_keywords": added, "remove_keywords": removed});
        self.request_document("PATCH", id, "").json(&change)
    }

    pub async fn place_hold(&self, query: &str) {
        let hold = json!({"name": "suit", "query": query});
        self.request("POST /v1/holds").json(&hold).expect_json().await;
    }

    async fn count_documents(&self) -> Value {
        self.request("GET /v1/status").expect_json().await["document_count"].take()
    }

    async fn seal_documents(&self) {
        self.request("POST /v1/compact").expect_json().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn query_matches_within_one_member() {
    let (_system, api) = start_single_server().await;
    let bodies = ["first rebate", "second rebate privileged"];
    assert_eq!(api.upload_mailbox(&bodies).expect_json().await["member_count"], 2);
    let archive = build_archive(&[("dir/a.txt", "lease"), ("b.txt", "rent")]);
    api.upload_file("b.zip", &archive, "client:beta").expect_json().await;
    for _ in ["in the tail", "sealed"] {
        let id = api.find_only_id("rebate NOT privileged").await;
        assert!(id.starts_with("a.mbox!/"), "{id}");
        assert_eq!(api.search_ids("client:acme").await.len(), 2);
        assert_eq!(api.search_ids("client:beta").await, ["b.zip!/b.txt", "b.zip!/dir/a.txt"]);
        assert_eq!(api.search_ids("name:zip dir").await, ["b.zip!/dir/a.txt"]);
        assert!(api.search_ids("(lease rent) OR (first second)").await.is_empty());
        let member = api.request_document("GET", &id, "").expect_json().await;
        assert_eq!(
            (&member["container_id"], &member["date"]),
            (&json!("a.mbox"), &json!("2031-03-04"))
        );
        let search = json!({"container_id": "b.zip", "query": "NOT rent"});
        let members = api.request("POST /v1/search").json(&search).expect_json().await;
        assert_eq!(members["ids"], json!(["b.zip!/dir/a.txt"]));
        let content = api.request_document("GET", "a.mbox", "/content").expect_bytes().await;
        assert_eq!(content, build_mailbox(&bodies));

        let export = api.request("POST /v1/export-by-query").json(&json!({"query": "first"}));
        let exported = String::from_utf8_lossy(&export.expect_bytes().await).into_owned();
        assert!(exported.contains("first rebate") && !exported.contains("privileged"));
        api.seal_documents().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_caller_who_may_read_every_member_can_use_the_container() {
    let (_system, api) = start_single_server().await;
    api.upload_mailbox(&["first", "second omega", "third"]).expect_json().await;
    api.change_labels(&api.find_only_id("third").await, &["status:secret"], &[])
        .expect_json()
        .await;
    api.seal_documents().await;
    for (denied, is_allowed) in [("omega", false), ("status:secret", false), ("other", true)] {
        let name = denied.replace(':', "-");
        let key = json!({"name": name, "scope": "write", "export": true, "deny": [denied]});
        let caller = api.create_key(key).await;
        assert_eq!(caller.export_documents().await.contains_key("a.mbox"), is_allowed);
        let requests = [
            caller.request_document("GET", "a.mbox", "/content"),
            caller.request_document("POST", "a.mbox", "/text").json(&json!({})),
            caller.change_labels("a.mbox", &["team:b"], &[]),
            caller.request_document("DELETE", &api.find_only_id("first").await, ""),
            caller.upload_mailbox(&["first"]),
            caller.request_document("DELETE", "a.mbox", ""),
        ];
        for request in requests {
            match is_allowed {
                true => _ = request.expect_bytes().await,
                false => request.expect_error(403, "has content outside").await,
            }
        }
        assert_eq!(api.search_ids("client:acme").await.len(), if is_allowed { 0 } else { 3 });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replacement_keeps_the_ids_labels_and_deletions_of_surviving_members() {
    let (_system, api) = start_single_server().await;
    api.upload_mailbox(&["kept", "deleted", "compacted"]).expect_json().await;
    let (kept_id, deleted_id) = (api.find_only_id("kept").await, api.find_only_id("deleted").await);
    api.change_labels(&kept_id, &["status:hot"], &[]).expect_json().await;
    api.seal_documents().await;
    api.request_document("DELETE", &deleted_id, "").expect_json().await;
    api.request_document("GET", &deleted_id, "").expect_error(404, "no document").await;
    api.request_document("GET", "a.mbox", "/content").expect_error(404, "were deleted").await;
    assert_eq!(api.count_documents().await, 3);
    api.seal_documents().await;
    assert_eq!(api.count_documents().await, 3);

    let grown = build_mailbox(&["added", "deleted", "kept"]);
    let response = api.upload_file("a.mbox", &grown, "client:beta").expect_json().await;
    assert!(response["warning"].as_str().unwrap().contains("stay deleted: 1"), "{response}");
    assert_eq!(api.search_ids("status:hot client:beta").await, [kept_id]);
    assert_eq!(api.search_ids("client:beta").await, api.search_ids("kept OR added").await);
    assert!(api.search_ids("deleted OR compacted OR client:acme").await.is_empty());
    let lines = api.export_documents().await;
    assert_eq!(lines["a.mbox"]["file"]["content_base64"], "");
    assert!(!lines.contains_key(&deleted_id));

    api.upload_mailbox(&["kept"]).expect_json().await;
    let content = api.request_document("GET", "a.mbox", "/content").expect_bytes().await;
    assert_eq!(content, build_mailbox(&["kept"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn members_follow_every_change_of_their_container() {
    let (_system, api) = start_single_server().await;
    let text = json!({"id": "a.mbox", "text": "memo"});
    let batch = json!({"operations": [{"op": "delete", "id": "a.mbox"}]});
    let changes = [
        (api.request("DELETE /v1/documents/a.mbox").header("Idempotency-Key", "1"), 0),
        (api.request("POST /v1/batch").json(&batch).header("Idempotency-Key", "2"), 0),
        (api.request("PUT /v1/documents/a.mbox").json(&text), 1),
    ];
    for (change, document_count) in changes {
        api.upload_mailbox(&["first", "second", "third"]).expect_json().await;
        api.change_labels("a.mbox", &["team:b"], &["client:acme"]).expect_json().await;
        assert_eq!(api.search_ids("team:b -client:acme").await.len(), 3);
        let member_id = api.find_only_id("first").await;
        let edit = api.request_document("PUT", &member_id, "").json(&json!({"text": "edited"}));
        edit.expect_error(400, "cannot be edited").await;
        let deletion = json!({"query": "first", "expected_count": 1});
        api.request("POST /v1/delete-by-query").json(&deletion).expect_json().await;
        api.seal_documents().await;
        change.expect_json().await;
        assert!(api.search_ids("team:b").await.is_empty());
        assert_eq!(api.count_documents().await, document_count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn held_member_protects_its_container_and_the_other_members() {
    let (_system, api) = start_single_server().await;
    api.upload_mailbox(&["first rebate", "second"]).expect_json().await;
    api.seal_documents().await;
    api.place_hold("client:acme rebate").await;
    let other_id = api.find_only_id("second").await;
    let refused = [
        api.request_document("DELETE", &other_id, ""),
        api.request("POST /v1/delete-by-query")
            .json(&json!({"query": "second", "expected_count": 1})),
        api.request_document("DELETE", "a.mbox", ""),
        api.change_labels("a.mbox", &[], &["client:acme"]),
        api.upload_mailbox(&["second"]),
        api.request_document("PUT", "a.mbox", "").json(&json!({"text": "memo"})),
        api.import_lines([build_stored_mailbox_line("a.mbox", &["second", "third"])]),
    ];
    for request in refused {
        request.expect_error(409, "hold \"suit\"").await;
    }
    api.upload_mailbox(&["first rebate", "second", "third"]).expect_json().await;
    assert_eq!(api.search_ids("client:acme").await.len(), 3);
    api.request("DELETE /v1/holds/suit").expect_json().await;
    api.request_document("DELETE", &other_id, "").expect_json().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unreadable_member_is_reported_and_keeps_the_bytes_of_its_container() {
    let (_system, api) = start_single_server().await;
    let archive = build_archive_with_encrypted_member("lease");
    let response = api.upload_file("b.zip", &archive, "client:acme").expect_json().await;
    assert!(response["warning"].as_str().unwrap().contains("b.zip!/a.txt"), "{response}");
    assert_eq!(api.search_ids("has:warning").await, ["b.zip!/a.txt"]);
    api.request_document("DELETE", "b.zip!/b.txt", "").expect_error(400, "only copy").await;
    api.request_document("DELETE", "b.zip!/a.txt", "").expect_json().await;
    api.request_document("DELETE", "b.zip!/b.txt", "").expect_json().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn member_does_not_replace_another_document_with_its_id() {
    let (_system, api) = start_single_server().await;
    api.request_document("PUT", "b.zip!/a.txt", "")
        .json(&json!({"text": "memo"}))
        .expect_json()
        .await;
    api.upload_file("b.zip", &build_archive(&[("a.txt", "lease")]), "client:acme")
        .expect_json()
        .await;
    assert!(api.find_only_id("lease").await.starts_with("b.zip!/"));
    api.request_document("DELETE", "b.zip", "").expect_json().await;
    assert_eq!(api.search_ids("memo OR lease").await, ["b.zip!/a.txt"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_and_export_keep_members_with_their_labels_and_deletions() {
    let (_system, api) = start_single_server().await;
    let bodies = ["kept", "deleted"];
    api.upload_mailbox(&bodies).expect_json().await;
    api.upload_file("b.zip", &build_archive(&[("a.txt", "lease")]), "client:beta")
        .expect_json()
        .await;
    api.change_labels("b.zip!/a.txt", &["status:secret"], &[]).expect_json().await;
    api.request_document("DELETE", &api.find_only_id("deleted").await, "").expect_json().await;
    let (lines, backup) =
        (api.export_documents().await, api.request("GET /v1/backup").expect_bytes().await);
    let etag = api.request_document("GET", "a.mbox", "").expect_json().await["etag"].take();
    for is_backup in [true, false] {
        let (_system, copy) = start_single_server().await;
        for _ in ["into an empty cluster", "over the same documents"] {
            match is_backup {
                true => copy.request("POST /v1/restore").body(backup.clone()).expect_json().await,
                false => copy.import_lines(lines.values().cloned()).expect_json().await,
            };
            assert_eq!(copy.export_documents().await, lines);
        }
        assert_eq!(copy.request_document("GET", "a.mbox", "").expect_json().await["etag"], etag);
        let key = json!({"name": "r", "scope": "read", "deny": ["status:secret"]});
        let request = copy.create_key(key).await.request_document("GET", "b.zip", "/content");
        request.expect_error(404, "no document has the ID").await;
        copy.request("DELETE /v1/documents/b.zip")
            .header("Idempotency-Key", "1")
            .expect_json()
            .await;
        assert!(copy.search_ids("lease").await.is_empty());
        if is_backup {
            copy.upload_mailbox(&bodies).expect_json().await;
            assert!(copy.search_ids("deleted").await.is_empty());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn import_expands_a_container_before_it_is_acknowledged() {
    let (_system, api) = start_single_server().await;
    let writer = api.create_key(json!({"name": "w", "scope": "write", "deny": ["team:x"]})).await;
    for (id, caller) in [("bulk", &api), ("checked", &writer)] {
        let stored = build_stored_mailbox_line(&format!("{id}-stored"), &["first", "second"]);
        let mut raw = build_stored_mailbox_line(id, &["first", "second"]);
        raw["file"].as_object_mut().unwrap().remove("extracted");
        caller.import_lines([raw, stored]).expect_json().await;
    }
    assert_eq!(api.search_ids("first NOT second").await.len(), 4);
    assert_eq!(api.search_ids("client:acme").await.len(), 8);
}

#[tokio::test(flavor = "multi_thread")]
async fn walls_and_holds_of_a_stored_container_cover_all_its_members() {
    let (_system, api) = start_single_server().await;
    let reader = api.create_key(json!({"name": "r", "scope": "read"})).await;
    let wall = json!({"deny": ["omega"], "everyone": true});
    api.request("PUT /v1/walls/omega").json(&wall).expect_json().await;
    api.place_hold("\"signed rebate\"").await;
    let bodies = ["first omega", "second signed rebate", "third"];
    api.import_lines([build_stored_mailbox_line("a.mbox", &bodies)]).expect_json().await;
    wait_until(async || api.search_ids("third NOT omega").await.len() == 1).await;
    api.upload_mailbox(&bodies).expect_json().await;
    let member_id = api.find_only_id("third").await;
    let wider_wall = json!({"deny": ["omega|sigma"], "everyone": true});
    api.request("PUT /v1/walls/omega").json(&wider_wall).expect_json().await;
    for _ in ["in the tail", "sealed"] {
        assert!(reader.search_ids("client:acme").await.is_empty());
        reader.request_document("GET", &member_id, "").expect_error(404, "no document").await;
        reader.request_document("GET", "a.mbox", "").expect_error(404, "no document").await;
        let error = format!("{member_id:?} is on the hold");
        api.request_document("DELETE", &member_id, "").expect_error(409, &error).await;
        api.seal_documents().await;
    }
    reader.request("POST /v1/documents/a.mbox/release").expect_error(403, "admin").await;
    api.request("POST /v1/documents/a.mbox/release").expect_json().await;
    assert_eq!(reader.search_ids("client:acme").await.len(), 2);
    api.upload_mailbox(&bodies[..2]).expect_json().await;
    api.upload_mailbox(&bodies[..1]).expect_error(409, "hold \"suit\"").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn held_mailbox_can_only_be_appended_to() {
    let (_system, api) = start_single_server().await;
    api.upload_mailbox(&["first", "second"]).expect_json().await;
    api.place_hold("client:acme").await;
    api.upload_mailbox(&["second", "first", "third"]).expect_error(409, "hold \"suit\"").await;
    let grown = ["first", "second", "third"];
    api.upload_file("a.mbox", &build_mailbox(&grown), "client:beta")
        .expect_error(409, "hold")
        .await;
    api.upload_mailbox(&grown).expect_json().await;
    assert_eq!(api.search_ids("client:acme").await.len(), 3);
    let content = api.request_document("GET", "a.mbox", "/content").expect_bytes().await;
    assert_eq!(content, build_mailbox(&grown));
    api.upload_mailbox(&grown[..2]).expect_error(409, "hold \"suit\"").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replacement_loses_nothing_that_cannot_be_read() {
    let (_system, api) = start_single_server().await;
    let upload = |content: &[u8]| api.upload_file("b.zip", content, "client:acme");
    let archive = build_archive(&[("b.txt", "rent"), ("c.txt", "fee")]);
    upload(&archive).expect_json().await;
    upload(&archive[..archive.len() - 30]).expect_error(400, "damaged copy").await;
    upload(b"").expect_error(400, "damaged copy").await;
    api.request_document("DELETE", "b.zip!/b.txt", "").expect_json().await;

    let encrypted = build_archive_with_encrypted_member("lease");
    upload(&encrypted).expect_json().await;
    assert!(api.search_ids("rent").await.is_empty());
    // The bytes stay for the encrypted member, but they also have the deleted one.
    let container = api.request_document("GET", "b.zip", "").expect_json().await;
    assert_eq!(container["content_length"], encrypted.len());
    api.request_document("GET", "b.zip", "/content").expect_error(404, "kept only for").await;
    assert_eq!(api.export_documents().await["b.zip"]["file"]["content_base64"], "");
    api.place_hold("lease").await;
    upload(&build_archive_with_encrypted_member("other")).expect_error(409, "hold").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn import_with_prefixed_ids_keeps_members_in_their_container() {
    let (_system, api) = start_single_server().await;
    api.upload_mailbox(&["first", "second"]).expect_json().await;
    let lines = api.export_documents().await.into_iter().map(|(id, mut line)| {
        line["id"] = format!("copy/{id}").into();
        line
    });
    api.import_lines(lines).expect_json().await;
    api.change_labels("copy/a.mbox", &["team:b"], &[]).expect_json().await;
    assert_eq!(api.search_ids("team:b").await.len(), 2);
    let mut line = api.export_documents().await.remove("a.mbox").unwrap();
    line.as_object_mut().unwrap().remove("analysis");
    api.import_lines([line]).expect_error(400, "exported container").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn label_change_of_a_container_reaches_members_whose_labels_differ() {
    let (_system, api) = start_single_server().await;
    let writer = api.create_key(json!({"name": "w", "scope": "write"})).await;
    let wall = json!({"deny": ["team:hr"], "people": ["ann"]});
    api.request("PUT /v1/walls/hr").json(&wall).expect_json().await;
    api.upload_mailbox(&["first", "second"]).expect_json().await;
    let member_id = api.find_only_id("first").await;
    api.change_labels(&member_id, &["team:hr"], &["client:acme"]).expect_json().await;
    writer.change_labels("a.mbox", &[], &["team:hr"]).expect_error(403, "admin").await;
    api.change_labels("a.mbox", &["client:acme"], &["team:hr"]).expect_json().await;
    assert_eq!(api.search_ids("client:acme -team:hr").await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn split_adopts_an_equal_document_and_follows_a_new_file_name() {
    let (_system, api) = start_single_server().await;
    let member = json!({"keywords": ["team:hr"], "text": "lease"});
    api.request_document("PUT", "b!/a.txt", "").json(&member).expect_json().await;
    for name in ["kestrel", "falcon"] {
        let file =
            Part::bytes(build_archive(&[("a.txt", "lease")])).file_name(format!("{name}.zip"));
        api.request("PUT /v1/documents/b")
            .multipart(Form::new().part("file", file))
            .expect_json()
            .await;
        assert_eq!(api.search_ids(&format!("{name} team:hr")).await, ["b!/a.txt"]);
        assert_eq!(api.search_ids("lease").await.len(), 1);
    }
    assert!(api.search_ids("kestrel").await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_split_is_refused_by_queries_and_then_finished() {
    let system = TestSystem::start(1).await;
    let api = system.start_gateway("gateway").await;
    let client = Client::connect(system.build_config("client").client).await.unwrap();
    let reader = api.create_key(json!({"name": "r", "scope": "read", "deny": ["team:x"]})).await;
    let content = bytes::Bytes::from(build_mailbox(&["first", "second"]));
    let mut body = Body::from_extracted_file("a.mbox".into(), content, Default::default());
    body.mark_as_container(None);
    let mut documents = EncodedDocuments::default();
    let keywords = vec!["client:acme".into()];
    documents.push(Document { id: "a.mbox".into(), keywords, body }).unwrap();
    // No gateway takes the split over while its import is running.
    let mut importer = client.begin_import().await.unwrap();
    importer.add_documents(documents).await.unwrap();
    importer.publish_documents().await.unwrap();

    let refused = [
        api.request("POST /v1/export-by-query").json(&json!({"query": "first"})),
        api.request("POST /v1/delete-by-query").json(&json!({"query": "first", "dry_run": true})),
        reader.request_document("GET", "a.mbox", "/content"),
    ];
    for request in refused {
        request.expect_error(503, "\"a.mbox\" is being expanded").await;
    }
    let unrelated = json!({"query": "client:beta first", "dry_run": true});
    api.request("POST /v1/delete-by-query").json(&unrelated).expect_json().await;
    let get_status = async || api.request("GET /v1/status").expect_json().await;
    wait_until(async || get_status().await["unexpanded_container_count"] == 1).await;
    drop(importer);
    let get_container = async || api.request_document("GET", "a.mbox", "").expect_json().await;
    wait_until(async || get_container().await["container"] == "complete").await;
    assert_eq!(api.search_ids("client:acme").await.len(), 2);
    wait_until(async || get_status().await["unexpanded_container_count"] == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_quarantines_a_deleted_member_and_the_members_of_a_deleted_container() {
    let (_system, admin) = start_single_server().await;
    let ann = admin.create_key(json!({"name": "ann", "scope": "read", "deny": ["a:b"]})).await;
    let archive = build_archive(&[("a.txt", "lease one"), ("b.txt", "lease two")]);
    admin.upload_file("x.zip", &archive, "k:v").expect_json().await;
    let backup = admin.request("GET /v1/backup").expect_bytes().await;
    for (id, expected_ids) in [("x.zip!%2Fa.txt", &["x.zip!/b.txt"][..]), ("x.zip", &[])] {
        admin.request(&format!("DELETE /v1/documents/{id}")).expect_json().await;
        admin.request("POST /v1/restore").body(backup.clone()).expect_json().await;
        assert_eq!(admin.search_ids("lease").await.len(), 2);
        assert_eq!(ann.search_ids("lease").await, expected_ids);
    }
    let release = json!({"remove_keywords": ["restored:unreviewed"]});
    admin.request("PATCH /v1/documents/x.zip").json(&release).expect_json().await;
    assert_eq!(ann.search_ids("lease").await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn search_in_a_directory_finds_the_members_of_its_containers() {
    let (_system, api) = start_single_server().await;
    for directory in ["inside", "outside"] {
        let mut line = build_stored_mailbox_line(directory, &["first rebate", "second"]);
        line["file"].as_object_mut().unwrap().remove("extracted");
        line["file"]["source"] = format!("host:/{directory}/a.mbox").into();
        api.import_lines([line]).expect_json().await;
    }
    let search = async |body: Value| {
        api.request("POST /v1/search").json(&body).expect_json().await["ids"].take()
    };
    let expected_ids = search(json!({"container_id": "inside", "query": "rebate"})).await;
    assert_eq!(expected_ids.as_array().unwrap().len(), 1);
    for _ in ["in the tail", "sealed"] {
        assert_eq!(
            search(json!({"source": "host:/inside", "query": "rebate"})).await,
            expected_ids
        );
        assert_eq!(search(json!({"source": "host:/inside"})).await, json!(["inside"]));
        api.seal_documents().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn deletion_of_several_batches_takes_all_members_or_nothing() {
    let (_system, api) = start_single_server().await;
    let document_count = 4 * sealdex_protocol::limits::MAX_MATCH_BATCH_DOCUMENTS;
    let build_line = |index| json!({"id": format!("{index}"), "keywords": ["client:acme"]});
    api.import_lines((0..document_count).map(build_line)).expect_json().await;
    let names = Vec::from_iter((0..12).map(|index| format!("{index}.txt")));
    let mut archive = build_archive(&Vec::from_iter(names.iter().map(|name| (&**name, "rent"))));
    // Marks each member as encrypted, in its local header and in the central directory.
    for offset in 0..archive.len() - 4 {
        match &archive[offset..][..4] {
            b"PK\x03\x04" => archive[offset + 6] |= 1,
            b"PK\x01\x02" => archive[offset + 8] |= 1,
            _ => {}
        }
    }
    api.upload_file("b.zip", &archive, "client:acme").expect_json().await;
    api.upload_mailbox(&["first", "second"]).expect_json().await;
    let held_id = api.find_only_id("second").await;
    api.change_labels(&held_id, &["matter:1"], &["client:acme"]).expect_json().await;
    api.place_hold("matter:1").await;

    let match_count = document_count + names.len() + 1;
    let deletion = json!({"query": "client:acme", "expected_count": match_count});
    let delete_matches = || api.request("POST /v1/delete-by-query").json(&deletion);
    delete_matches().expect_error(409, "hold \"suit\"").await;
    assert_eq!(api.search_ids("client:acme").await.len(), match_count);
    api.request("DELETE /v1/holds/suit").expect_json().await;
    assert_eq!(delete_matches().expect_json().await["deleted"], match_count);
    assert_eq!(api.search_ids("client:acme OR matter:1").await, [held_id]);
}

#[tokio::test(flavor = "multi_thread")]
async fn further_copy_of_a_message_has_its_labels_or_stays_deleted() {
    let (_system, api) = start_single_server().await;
    api.upload_mailbox(&["deleted", "labeled"]).expect_json().await;
    api.change_labels(&api.find_only_id("labeled").await, &["team:hr"], &[]).expect_json().await;
    api.request_document("DELETE", &api.find_only_id("deleted").await, "").expect_json().await;
    api.upload_mailbox(&["deleted", "labeled", "deleted", "labeled"]).expect_json().await;
    assert!(api.search_ids("deleted").await.is_empty());
    assert_eq!(api.search_ids("labeled team:hr client:acme").await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_container_takes_no_label_from_another_with_an_equal_message() {
    let (_system, api) = start_single_server().await;
    let wall = json!({"deny": ["team:hr"], "everyone": true});
    api.request("PUT /v1/walls/hr").json(&wall).expect_json().await;
    api.upload_file("hr.mbox", &build_mailbox(&["circular"]), "team:hr").expect_json().await;
    let line = build_stored_mailbox_line("a.mbox", &["circular", "other"]);
    api.import_lines([line]).expect_json().await;
    assert_eq!(api.search_ids("client:acme NOT team:hr").await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_container_brings_a_member_back_with_its_walled_label() {
    let (_system, api) = start_single_server().await;
    let reader = api.create_key(json!({"name": "r", "scope": "read", "deny": ["team:hr"]})).await;
    let line = build_stored_mailbox_line("a.mbox", &["walled", "other"]);
    api.import_lines([line.clone()]).expect_json().await;
    api.change_labels(&api.find_only_id("walled").await, &["team:hr"], &[]).expect_json().await;
    for removal in [api.upload_mailbox(&["other"]), api.request_document("DELETE", "a.mbox", "")] {
        removal.expect_json().await;
        api.import_lines([line.clone()]).expect_json().await;
        assert_eq!(api.search_ids("client:acme").await.len(), 2);
        assert_eq!(reader.search_ids("client:acme").await, [api.find_only_id("other").await]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn container_cannot_change_while_an_import_may_store_a_part_of_it() {
    let (_source_system, source) = start_single_server().await;
    source.upload_mailbox(&["first", "second"]).expect_json().await;
    let lines = source.export_documents().await;
    let first_id = &*source.find_only_id("first").await;
    let second_id = &*source.find_only_id("second").await;

    // The open job stands for an import that has published only some of its lines.
    let (system, api) = start_single_server().await;
    let client = Client::connect(system.build_config("client").client).await.unwrap();
    let attempt = client.begin_attempt(Some("import"), None);
    let _job =
        client.begin_job(&attempt, JobKind::Import, attempt.hash_request(b"")).await.unwrap();
    let publish_line = async |id: &str| api.import_lines([lines[id].clone()]).expect_json().await;
    let cause = "may still store a part of the container";
    publish_line(first_id).await;
    api.request_document("DELETE", first_id, "").expect_error(503, cause).await;
    publish_line("a.mbox").await;
    tokio::join!(
        api.change_labels("a.mbox", &["walled"], &[]).expect_error(503, cause),
        api.request("DELETE /v1/documents/a.mbox").expect_error(503, cause),
        api.upload_mailbox(&["first"]).expect_error(503, cause),
    );
    publish_line(second_id).await;
    api.change_labels("a.mbox", &["walled"], &[]).expect_json().await;
    assert_eq!(api.search_ids("walled").await.len(), 2);

    // The gateway lacks the arguments of this job, so it stays open.
    let attempt = client.begin_attempt(None, None);
    let id = client.start_background_job(&attempt, JobKind::Restore, &()).await.unwrap();
    api.request("DELETE /v1/documents/a.mbox").expect_error(503, &format!("job {id},")).await;
    api.request(&format!("POST /v1/jobs/{id}/cancel")).expect_json().await;
    api.request("DELETE /v1/documents/a.mbox").expect_json().await;
    assert_eq!(api.count_documents().await, 0);
}
