//! Attachments as documents, and requests that include whole families.

use reqwest::RequestBuilder;
use reqwest::multipart::{Form, Part};
use sealdex_client::MasterKey;
use sealdex_testkit::InProcessCluster;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{Api, ExpectResponse, TestSystem, start_single_server};

/// Returns a message of a mailbox, with one text file for each of `attachments`.
pub fn build_message(sender: &str, body: &str, attachments: &[&str]) -> String {
    let parts = attachments.iter().enumerate().map(|(index, text)| {
        format!("--b\nContent-Disposition: attachment; filename=file{index}.txt\n\n{text}\n")
    });
    format!(
        "From {sender}@a.example Tue Mar  4 10:00:00 2031\nFrom: {sender}@a.example\n\
         Date: Tue, 4 Mar 2031 10:00:00 +0000\nX-Gmail-Labels: Inbox,\"client:acme, inc\"\n\
         Received: by b.example\n\
         Content-Type: multipart/mixed; boundary=b\n\n--b\n\n{body}\n{}--b--\n\n",
        String::from_iter(parts)
    )
}

impl Api {
    pub fn upload_families(&self, name: &str, content: &str, keyword: &str) -> RequestBuilder {
        let file = Part::text(content.to_owned()).file_name(name.to_owned());
        let form = Form::new().part("file", file).text("keyword", keyword.to_owned());
        self.request(&format!("PUT /v1/documents/{name}"))
            .multipart(form.text("expand_attachments", "true"))
    }

    async fn search_families(&self, query: &str) -> Vec<String> {
        let body =
            json!({"query": query, "include_family": true, "sort": "relevance", "limit": 100});
        let reply = self.request("POST /v1/search").json(&body).expect_json().await;
        let mut ids: Vec<String> = serde_json::from_value(reply["ids"].clone()).unwrap();
        assert_eq!(reply["count"], ids.len());
        ids.sort();
        ids
    }

    async fn get_metadata(&self, id: &str) -> Value {
        self.request_document("GET", id, "").expect_json().await
    }
}

fn build_mailbox() -> String {
    build_message("ann", "cover", &["rebate", "advice"]) + &build_message("bob", "lunch", &[])
}

#[tokio::test(flavor = "multi_thread")]
async fn attachment_is_a_document_with_the_envelope_of_its_message() {
    let (_system, api) = start_single_server().await;
    let reply =
        api.upload_families("a.mbox", &build_mailbox(), "custodian:ann").expect_json().await;
    assert_eq!((&reply["member_count"], &reply["warning"]), (&json!(4), &Value::Null));
    let (message, attachment) = (api.find_only_id("cover").await, api.find_only_id("rebate").await);
    assert_eq!(attachment, format!("{message}!/file0.txt"));
    let content = api.request_document("GET", &message, "/content").expect_bytes().await;
    assert!(!String::from_utf8(content).unwrap().contains("rebate"));
    assert_eq!(
        api.request_document("GET", &attachment, "/content").expect_bytes().await,
        b"rebate"
    );
    for (id, family_id, parent_id) in [
        (&message, json!(message), Value::Null),
        (&attachment, json!(message), json!(message)),
        (&api.find_only_id("lunch").await, Value::Null, Value::Null),
    ] {
        let metadata = api.get_metadata(id).await;
        assert_eq!((&metadata["family_id"], &metadata["parent_id"]), (&family_id, &parent_id));
        let mut labels: Vec<String> = serde_json::from_value(metadata["keywords"].clone()).unwrap();
        labels.sort();
        assert_eq!(labels, ["custodian:ann", "folder:client:acme, inc", "folder:inbox"]);
    }
    assert_eq!(api.search_ids("from:ann date:2031-03-04").await.len(), 3);
    for (body, expected_count) in [
        (json!({"family_id": message}), 3),
        (json!({"family_id": attachment, "query": "* -cover"}), 2),
        (json!({"family_id": "a.mbox"}), 0),
    ] {
        let reply = api.request("POST /v1/search").json(&body).expect_json().await;
        assert_eq!(reply["count"], expected_count, "{body}");
    }
    let walled =
        api.create_key(json!({"name": "w", "scope": "read", "deny": ["from:ann@a.example"]})).await;
    assert_eq!(walled.search_ids("custodian:ann").await.len(), 1);
    let client =
        api.create_key(json!({"name": "c", "scope": "read", "require": ["client:acme"]})).await;
    assert_eq!(client.search_ids("*").await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn families_are_included_only_within_the_walls() {
    let (_system, api) = start_single_server().await;
    api.upload_families("a.mbox", &build_mailbox(), "custodian:ann").expect_json().await;
    let advice = api.find_only_id("advice").await;
    api.change_labels(&advice, &["tag:privileged"], &[]).expect_json().await;
    let walled =
        api.create_key(json!({"name": "w", "scope": "write", "deny": ["tag:privileged"]})).await;
    let family = api.search_ids("from:ann").await;
    for is_sealed in [false, true] {
        if is_sealed {
            api.request("POST /v1/compact").expect_json().await;
        }
        for query in ["cover", "rebate"] {
            assert_eq!(api.search_families(query).await, family);
            assert_eq!(walled.search_families(query).await, family[..2]);
        }
        assert_eq!(walled.search_families("advice").await, [""; 0]);
        assert_eq!(api.search_families("lunch").await.len(), 1);
    }

    let change =
        |query: &str| json!({"query": query, "add_keywords": ["tag:hot"], "include_family": true});
    walled.request("POST /v1/update-by-query").json(&change("rebate")).expect_json().await;
    assert_eq!(api.search_ids("tag:hot").await, family[..2]);
    let request = api.request("POST /v1/update-by-query").json(&change("rebate -tag:hot"));
    request.expect_error(400, "another label").await;

    let export = json!({"query": "rebate", "include_family": true});
    let archive = api.request("POST /v1/export-by-query").json(&export).expect_bytes().await;
    let manifest_row = format!(",{0},{0}\n", family[0]);
    assert_eq!(String::from_utf8_lossy(&archive).matches(&manifest_row).count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn later_expansion_keeps_the_labels_and_deletions_of_messages() {
    let (_system, api) = start_single_server().await;
    let mailbox = build_mailbox() + &build_message("eve", "expunged", &["residue"]);
    api.upload_file("a.mbox", mailbox.as_bytes(), "custodian:ann").expect_json().await;
    let message = api.find_only_id("cover rebate").await;
    api.change_labels(&message, &["tag:privileged"], &[]).expect_json().await;
    api.request_document("DELETE", &api.find_only_id("expunged").await, "").expect_json().await;
    api.upload_families("a.mbox", &mailbox, "custodian:ann").expect_json().await;
    assert_eq!(api.search_ids("tag:privileged").await.len(), 3);
    assert_eq!(api.search_ids("residue OR (cover rebate)").await, [""; 0]);
    // An upload without the field neither joins the family again nor drops a member.
    api.upload_file("a.mbox", mailbox.as_bytes(), "custodian:ann").expect_json().await;
    assert_eq!(api.search_families("rebate").await.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn message_file_is_a_container_only_with_attachments_and_not_under_a_hold() {
    let (_system, api) = start_single_server().await;
    let build_file = |body, attachments: &[&str]| {
        build_message("ann", body, attachments).split_once('\n').unwrap().1.to_owned()
    };
    api.upload_families("plain.eml", &build_file("lunch", &[]), "matter:1").expect_json().await;
    assert_eq!(api.search_ids("lunch").await, ["plain.eml"]);
    api.upload_families("a.eml", &build_file("cover", &["rebate"]), "matter:1").expect_json().await;
    let edited = build_file("cover", &["rebate", "advice"]);
    api.upload_file("a.eml", edited.as_bytes(), "matter:1").expect_json().await;
    assert_eq!(api.search_families("advice").await.len(), 3);
    assert_eq!(
        api.request_document("GET", "a.eml", "/content").expect_bytes().await,
        edited.as_bytes()
    );

    api.upload_file("a.mbox", build_mailbox().as_bytes(), "matter:2").expect_json().await;
    api.place_hold("matter:2").await;
    api.upload_families("a.mbox", &build_mailbox(), "matter:2").expect_error(409, "suit").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn search_with_families_is_saved_only_after_the_upgrade_is_finalized() {
    let system = TestSystem {
        cluster: InProcessCluster::start_at_previous_version(1).await,
        master_key: MasterKey::from_bytes([7; 32]),
        directory: TempDir::new().unwrap(),
        shutdown: Default::default(),
    };
    let api = system.start_gateway("gateway").await;
    let save_search = |includes_family: bool| {
        let body = json!({"query": "lease", "include_family": includes_family});
        api.request("PUT /v1/saved-searches/leases").json(&body)
    };
    save_search(true).expect_error(400, "upgrade finalize").await;
    assert_eq!(save_search(false).expect_json().await["include_family"], Value::Null);
}

#[tokio::test(flavor = "multi_thread")]
async fn export_refuses_a_copy_and_an_unverified_holder_of_a_withheld_label() {
    let (_system, api) = start_single_server().await;
    for name in ["a.txt", "b.txt"] {
        api.upload_file(name, b"advice", &format!("custodian:{name}")).expect_json().await;
    }
    api.change_labels("a.txt", &["tag:privileged"], &[]).expect_json().await;
    let export = |query: &str, deduplicate: bool| {
        let body = json!({"query": query, "deduplicate": deduplicate});
        api.request("POST /v1/export-by-query").json(&body)
    };
    export("advice NOT tag:privileged", true).expect_error(400, "matches its copy").await;
    export("advice NOT tag:privileged", false).expect_bytes().await;
    export("advice NOT custodian:a.txt", true).expect_bytes().await;
    api.change_labels("b.txt", &["unverified tag:privileged"], &[]).expect_json().await;
    export("advice NOT tag:privileged", false).expect_error(400, "unverified LABEL").await;
    api.change_labels("b.txt", &["tag:privileged"], &[]).expect_json().await;
    export("* NOT tag:privileged", true).expect_bytes().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn container_is_hidden_if_all_its_members_are() {
    let (_system, api) = start_single_server().await;
    for name in ["falcon.mbox", "open.mbox"] {
        let file = Part::text(build_mailbox()).file_name(name);
        let form = Form::new().part("file", file).text("source", format!("host:/d/{name}"));
        api.request(&format!("PUT /v1/documents/{name}")).multipart(form).expect_json().await;
    }
    let walled = api.create_key(json!({"name": "w", "scope": "read", "deny": ["falcon"]})).await;
    walled.request_document("GET", "falcon.mbox", "").expect_error(404, "falcon.mbox").await;
    walled.get_metadata("open.mbox").await;
    let listing = walled.request("POST /v1/search").json(&json!({"source": "host:/d/"}));
    assert_eq!(listing.expect_json().await["ids"], json!(["open.mbox"]));
}
