//! The entries of files: their puts, moves and deletes, and what restricted writers get.

use base64::prelude::{BASE64_STANDARD, Engine};
use reqwest::RequestBuilder;
use reqwest::multipart::{Form, Part};
use sealdex_api::{
    EntryDocument, FileEntry, FileStatus, FindEntriesResponse, FoundEntry, ListEntriesResponse,
    digest_path, hash_label,
};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::harness::*;

const ROOT: &str = "host:/drive/";

fn build_query(path: &str, content: &str) -> Value {
    let sha256 = hex::encode(Sha256::digest(content));
    json!({ "source": format!("{ROOT}{path}"), "id": path, "sha256": sha256, "birth_time": 0 })
}

impl Api {
    /// Puts the file at `path` of the drive, under that ID.
    pub fn put_file(
        &self,
        path: &str,
        content: &str,
        labels: &str,
        entry: Value,
    ) -> RequestBuilder {
        let name = path.rsplit('/').next().unwrap().to_owned();
        let file = Part::text(content.to_owned()).file_name(name);
        let mut form = Form::new().part("file", file).text("source", format!("{ROOT}{path}"));
        if !entry.is_null() {
            form = form.text("entry", entry.to_string());
        }
        let form = labels
            .split_whitespace()
            .fold(form, |form, label| form.text("keyword", label.to_owned()));
        self.request(&format!("PUT /v1/documents/-?id={path}")).multipart(form)
    }

    pub async fn add_file(&self, path: &str, content: &str, labels: &str) {
        self.put_file(path, content, labels, json!({ "state": { "stamp": 7 } }))
            .expect_json()
            .await;
    }

    /// Follows the pages, which are short at first.
    pub async fn list_entries(&self) -> Vec<FileEntry> {
        let (mut entries, mut after) = (Vec::new(), None);
        loop {
            let body = json!({ "prefix": digest_path(ROOT), "after": after, "limit": 2 + entries.len() / 8 });
            let page = self.request("POST /v1/file-entries/list").json(&body).expect_json().await;
            let page: ListEntriesResponse = serde_json::from_value(page).unwrap();
            assert!(
                page.next.is_none()
                    || page.next.as_ref() == page.entries.last().map(|last| &last.key)
            );
            entries.extend(page.entries);
            after = page.next;
            if after.is_none() {
                assert!(entries.is_sorted_by(|left, right| left.key < right.key));
                return entries;
            }
        }
    }

    pub async fn find_entries(&self, path: &str, content: &str) -> Vec<FoundEntry> {
        let body = json!({ "files": [build_query(path, content)] });
        let found = self.request("POST /v1/file-entries/find").json(&body).expect_json().await;
        serde_json::from_value::<FindEntriesResponse>(found).unwrap().entries
    }

    async fn get_entry_document(&self, path: &str) -> EntryDocument {
        let documents =
            self.find_entries(path, "").await.into_iter().flat_map(|found| found.document);
        documents.into_iter().find(|document| document.id == path).unwrap()
    }

    pub async fn build_move(&self, path: &str, new_path: &str) -> Value {
        let EntryDocument { etag, keywords, .. } = self.get_entry_document(path).await;
        json!({ "op": "move", "id": path, "etag": etag, "new_id": new_path,
            "source": format!("{ROOT}{new_path}"), "keywords": keywords, "state": { "stamp": 8 } })
    }

    pub async fn build_delete(&self, path: &str) -> Value {
        json!({ "op": "delete", "id": path, "etag": self.get_entry_document(path).await.etag })
    }

    pub fn commit_entries(&self, operations: Value) -> RequestBuilder {
        self.request("POST /v1/file-entries/commit").json(&json!({ "operations": operations }))
    }

    pub async fn delete_file(&self, path: &str) {
        self.request(&format!("DELETE /v1/documents/-?id={path}")).expect_json().await;
    }

    /// Returns a writer behind a wall on `client:acme`.
    async fn create_walled_writer(&self) -> Self {
        let wall = json!({ "deny": ["client:acme"], "people": ["walled"] });
        let writer = self
            .create_key(json!({ "name": "walled", "scope": "write", "person": "walled" }))
            .await;
        self.request("PUT /v1/walls/acme").json(&wall).expect_json().await;
        writer
    }
}

#[tokio::test]
async fn entry_of_a_deleted_document_has_its_last_labels_and_outlives_the_purge() {
    let (_system, api) = start_single_server().await;
    api.create_walled_writer().await;
    api.add_file("a/memo.txt", "merger terms", "draft").await;
    api.add_file("a/other.txt", "lunch", "").await;
    let update = json!({ "query": "merger", "add_keywords": ["client:acme"] });
    api.request("POST /v1/update-by-query").json(&update).expect_json().await;
    api.delete_file("a/memo.txt").await;
    api.request("POST /v1/compact").expect_json().await;

    let [found] = &api.find_entries("b/renamed.txt", "merger terms").await[..] else { panic!() };
    assert_eq!(found.entry.key.path, digest_path("host:/drive/a/memo.txt"));
    assert_eq!((found.entry.has_document, found.entry.state.stamp), (false, 7));
    assert_eq!(found.protected_labels[0].name.as_deref(), Some("client:acme"));
    assert_eq!(api.list_entries().await.len(), 2);
    assert_eq!(Vec::from_iter(api.export_documents().await.into_keys()), ["a/other.txt"]);
    assert_eq!(api.request("GET /v1/status").expect_json().await["document_count"], 1);

    let sync = |removes: Value| json!({ "is_sync": true, "removes": removes });
    let put = api.put_file("a/memo.txt", "merger terms", "", sync(json!([])));
    put.expect_error(412, "deleted document").await;
    api.put_file("a/memo.txt", "merger terms", "", sync(json!([found.entry.key])))
        .expect_json()
        .await;
    assert!(api.list_entries().await.iter().all(|entry| entry.has_document));
}

#[tokio::test]
async fn edit_replaces_its_entry_and_a_new_document_leaves_the_deletion() {
    let (_system, api) = start_single_server().await;
    api.add_file("memo.txt", "first", "").await;
    api.add_file("memo.txt", "second", "").await;
    assert_eq!(api.list_entries().await.len(), 1);
    api.delete_file("memo.txt").await;
    api.add_file("memo.txt", "third", "").await;
    let deleted = api.find_entries("copy.txt", "second").await.remove(0).entry;
    let live = api.find_entries("copy.txt", "third").await.remove(0).entry;
    assert_eq!((deleted.has_document, live.has_document), (false, true));
    let listed = api.list_entries().await;
    assert!(listed.len() == 2 && listed.contains(&deleted) && listed.contains(&live));

    let removals = [&deleted, &live].map(|entry| json!({ "op": "remove", "key": entry.key }));
    api.commit_entries(json!(removals)).expect_json().await;
    assert_eq!(api.list_entries().await, [live]);
}

#[tokio::test]
async fn swap_renames_both_documents_or_neither() {
    let (_system, api) = start_single_server().await;
    api.add_file("lease.txt", "alpha lease terms", "matter:1").await;
    api.add_file("x/report-2024.txt", "beta", "matter:2").await;
    let forward = api.build_move("lease.txt", "x/report-2024.txt").await;
    let backward = api.build_move("x/report-2024.txt", "lease.txt").await;
    api.commit_entries(json!([forward])).expect_error(412, "exists").await;
    let mut outdated = backward.clone();
    outdated["etag"] = "0".into();
    api.commit_entries(json!([forward, outdated])).expect_error(412, "").await;
    assert_eq!(api.search_ids("alpha").await, ["lease.txt"]);

    api.commit_entries(json!([forward, backward])).expect_json().await;
    for query in ["matter:1 \"alpha lease terms\"", "name:report", "\"report 2024\"", "report-2024"]
    {
        assert_eq!(api.search_ids(query).await, ["x/report-2024.txt"], "{query}");
    }
    assert_eq!(api.search_ids("beta matter:2 name:lease").await, ["lease.txt"]);
    assert_eq!(api.search_ids("name:lease").await, ["lease.txt"]);
    assert_eq!(api.request("GET /v1/documents/lease.txt/content").expect_bytes().await, b"beta");
    let entries = api.list_entries().await;
    assert!(
        entries.len() == 2
            && entries.iter().all(|entry| entry.has_document && entry.state.stamp == 8)
    );
    assert_eq!(
        api.find_entries("copy", "beta").await[0].entry.key.path,
        digest_path("host:/drive/lease.txt")
    );
}

#[tokio::test]
async fn held_document_follows_its_file_only_under_its_own_id() {
    let (_system, api) = start_single_server().await;
    api.add_file("old.txt", "evidence", "matter:1").await;
    api.request("POST /v1/holds")
        .json(&json!({ "name": "h", "query": "matter:1" }))
        .expect_json()
        .await;
    let mut operation = api.build_move("old.txt", "new.txt").await;
    api.commit_entries(json!([operation])).expect_error(409, "old.txt").await;
    api.commit_entries(json!([api.build_delete("old.txt").await])).expect_error(409, "").await;
    operation["new_id"] = "old.txt".into();
    api.commit_entries(json!([operation])).expect_json().await;
    let [FoundEntry { document: Some(document), .. }] = &api.find_entries("new.txt", "").await[..]
    else {
        panic!()
    };
    assert!(document.id == "old.txt" && document.is_held);
    assert_eq!(api.list_entries().await.len(), 1);
}

#[tokio::test]
async fn retired_files_may_return_and_still_protect_their_directory() {
    let (_system, api) = start_single_server().await;
    api.create_walled_writer().await;
    api.add_file("acme/memo.txt", "terms", "client:acme").await;
    api.commit_entries(json!([api.build_delete("acme/memo.txt").await])).expect_json().await;
    let [entry] = &api.list_entries().await[..] else { panic!() };
    assert_eq!((entry.has_document, entry.state.status), (false, FileStatus::Retired));
    assert!(entry.label_hashes.contains(&hash_label("client:acme")));
    let body =
        json!({ "directories": [{ "directory": "host:/drive/acme/new/", "find_required": true }] });
    let labels = api.request("POST /v1/directory-labels").json(&body).expect_json().await;
    assert_eq!(labels["directories"][0]["required"], json!(["client:acme"]));
    api.put_file("acme/memo.txt", "terms", "client:acme", json!({ "is_sync": true }))
        .expect_json()
        .await;
}

#[tokio::test]
async fn restricted_writer_obeys_hidden_entries_without_seeing_them() {
    let (_system, api) = start_single_server().await;
    let writer = api.create_walled_writer().await;
    api.put_file("acme/1.txt", "secret", "client:acme", json!({ "state": { "birth_time": 5 } }))
        .expect_json()
        .await;
    for (path, content, labels) in
        [("acme/2.txt", "two", "client:acme"), ("open/3.txt", "erased", "client:acme")]
    {
        api.add_file(path, content, labels).await;
    }
    for name in ["4", "5", "6", "7"] {
        api.add_file(&format!("open/{name}.txt"), name, "").await;
    }
    api.delete_file("open/3.txt").await;
    api.delete_file("open/7.txt").await;
    assert_eq!((api.list_entries().await.len(), writer.list_entries().await.len()), (7, 3));
    assert!(writer.find_entries("acme/1.txt", "erased").await.is_empty());

    for (path, content, birth_time) in [
        ("open/copy.txt", "secret", 0),
        ("open/edited.txt", "new", 5),
        ("open/3.txt", "new", 0),
        ("acme/new.txt", "new", 0),
    ] {
        let put =
            writer.put_file(path, content, "", json!({ "state": { "birth_time": birth_time } }));
        let response = put.send().await.unwrap();
        assert_eq!(response.status(), 403, "{path}");
        assert!(!response.text().await.unwrap().contains("client:acme"));
    }
    let into_wall = writer.build_move("open/4.txt", "acme/4.txt").await;
    writer.commit_entries(json!([into_wall])).expect_error(403, "may not see").await;
    let moved = writer.put_file("open/moved.txt", "7", "", json!({ "is_sync": true }));
    moved.expect_error(412, "deleted document").await;
    writer.put_file("open/beta.txt", "secret", "client:beta", json!({})).expect_json().await;
    writer.put_file("open/new.txt", "new", "", json!({ "is_sync": true })).expect_json().await;

    let before = api.list_entries().await;
    let hidden = api.find_entries("acme/2.txt", "two").await.remove(0).entry.key;
    let record = json!({ "op": "record", "key": hidden, "state": { "allows_copies": true } });
    writer.commit_entries(json!([record])).expect_json().await;
    writer.commit_entries(json!([{ "op": "remove", "key": hidden }])).expect_error(403, "").await;
    let delete = json!({ "op": "delete", "id": "acme/2.txt", "etag": "guess" });
    writer.commit_entries(json!([delete])).expect_error(403, "").await;
    assert_eq!(api.list_entries().await, before);
}

#[tokio::test]
async fn restricted_writer_finds_drives_but_neither_lists_nor_stores_any() {
    let (_system, api) = start_single_server().await;
    let writer = api.create_walled_writer().await;
    let build_drive = |host: &str| json!({ "name": ROOT, "locations": [{ "host": host, "path": "/mnt/", "has_marker": true }] });
    writer.request("POST /v1/drives").json(&build_drive("first")).expect_json().await;
    assert_eq!(api.request("GET /v1/drives").expect_json().await["drives"], json!([]));
    let stored = api.request("POST /v1/drives").json(&build_drive("first")).expect_json().await;
    assert_eq!(
        writer.request("POST /v1/drives").json(&build_drive("second")).expect_json().await,
        stored
    );
    writer.request("GET /v1/drives").expect_error(403, "").await;
    let third = api.request("POST /v1/drives").json(&build_drive("third")).expect_json().await;
    assert_eq!(third["locations"][0]["host"], "third");
    for (path, expected) in [("/mnt/", json!([third])), ("/other/", json!([]))] {
        let found = writer
            .request("POST /v1/drives/find")
            .json(&json!({ "paths": [path] }))
            .expect_json()
            .await;
        assert_eq!(found["drives"], expected);
    }
}

#[tokio::test]
async fn documents_with_a_source_get_entries_however_they_arrive() {
    let (_system, api) = start_single_server().await;
    api.put_file("memo.txt", "first", "", Value::Null).expect_json().await;
    api.put_file("memo.txt", "second", "draft", Value::Null).expect_json().await;
    let [found] = &api.find_entries("memo.txt", "first").await[..] else { panic!() };
    assert!(found.entry.has_document && found.entry.label_hashes == [hash_label("draft")]);

    let (_other_system, other) = start_single_server().await;
    assert!(other.list_entries().await.is_empty());
    other.import_lines(api.export_documents().await.into_values()).expect_json().await;
    assert_eq!(other.list_entries().await, std::slice::from_ref(&found.entry));
}

#[tokio::test]
async fn routes_of_fingerprints_are_gone() {
    let (_system, api) = start_single_server().await;
    for operation in ["find", "applied", "insert", "remove"] {
        let request = api.request(&format!("POST /v1/added-files/{operation}")).json(&json!({}));
        request.expect_error(410, "upgrade the `sealdex` command").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_text_files_are_stored_together_or_not_at_all() {
    let (_system, api) = start_single_server().await;
    api.add_file("stored", "lease stored", "").await;
    api.add_file("deleted", "lease deleted", "").await;
    api.add_file("hidden/walled", "lease walled", "client:acme").await;
    api.delete_file("deleted").await;
    let writer = api.create_walled_writer().await;
    let build_file = |path: &str, content: &str| {
        let (source, content) = (format!("{ROOT}{path}"), BASE64_STANDARD.encode(content));
        json!({ "id": path, "source": source, "file_name": path, "content_base64": content })
    };
    let add_files = |api: &Api, second: Value| {
        let files = [build_file("first", "lease first"), second];
        api.request("POST /v1/file-entries/add").json(&json!({ "files": files, "is_sync": true }))
    };
    for (caller, (path, content), status, cause) in [
        (&api, ("stored", "other"), 412, "stored"),
        (&api, ("deleted", "lease deleted"), 412, "file of a deleted document"),
        (&api, ("first", "other"), 400, "files[1]: an earlier file has this id"),
        (&api, ("scan.pdf", "%PDF-1.4"), 400, "files[1]: it is not plain text"),
        (&writer, ("copy", "lease walled"), 403, "may belong behind a wall"),
    ] {
        add_files(caller, build_file(path, content)).expect_error(status, cause).await;
        assert!(api.search_ids("first").await.is_empty());
    }
    let reply = add_files(&api, build_file("second", "lease second")).expect_json().await;
    assert_eq!(reply, json!({ "warnings": [null, null] }));
    assert!(api.find_entries("second", "lease second").await[0].entry.has_document);
    assert_eq!(api.search_ids("first OR second").await.len(), 2);
}
