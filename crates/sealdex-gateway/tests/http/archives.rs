//! An export by query has the documents of one snapshot.

use std::collections::BTreeMap;
use std::io::Read;

use flate2::read::DeflateDecoder;
use serde_json::json;

use crate::harness::{Api, ExpectResponse, generate_bytes, start_single_server};

/// More than an export reads ahead.
const FILLER_COUNT: usize = 40;

/// Stores a file that fills the socket's buffers, and fillers. Their IDs precede all letters.
async fn store_leading_documents(api: &Api) {
    api.upload_file("0.bin", &generate_bytes(24 << 20), "matter:1").expect_json().await;
    let fillers =
        (0..FILLER_COUNT).map(|index| json!({"id": format!("1{index}"), "keywords": ["matter:1"]}));
    api.import_lines(fillers).expect_json().await;
}

/// Runs `change` while the export of `matter:1` is stalled. Returns its text files by document ID.
async fn export_during(api: &Api, change: impl Future<Output = ()>) -> BTreeMap<String, String> {
    let request = api.request("POST /v1/export-by-query").json(&json!({"query": "matter:1"}));
    let response = request.send().await.unwrap().error_for_status().unwrap();
    change.await;
    let archive = rawzip::ZipArchive::from_slice(response.bytes().await.unwrap()).unwrap();
    let (mut texts, mut headers) = (BTreeMap::new(), archive.entries());
    while let Some(header) = headers.next_entry().unwrap() {
        let path = String::from_utf8(header.file_path().as_bytes().into()).unwrap();
        if let Some((_, id)) = path.strip_suffix(".txt").and_then(|stem| stem.split_once('-')) {
            let (entry, mut text) = (archive.get_entry(header.wayfinder()).unwrap(), String::new());
            DeflateDecoder::new(entry.data()).read_to_string(&mut text).unwrap();
            texts.insert(id.to_owned(), text);
        }
    }
    texts
}

#[tokio::test(flavor = "multi_thread")]
async fn export_by_query_has_the_versions_that_matched() {
    let (_system, api) = start_single_server().await;
    store_leading_documents(&api).await;
    let create_document = |text: &str| json!({"keywords": ["matter:1"], "text": text});
    let ids = ["deleted", "relabeled", "replaced"];
    for id in ids {
        api.put_document(id, create_document(id)).await;
    }
    let texts = export_during(&api, async {
        api.request("DELETE /v1/documents/deleted").expect_json().await;
        let change = json!({"remove_keywords": ["matter:1"]});
        api.request("PATCH /v1/documents/relabeled").json(&change).expect_json().await;
        api.put_document("replaced", create_document("later")).await;
        api.put_document("added", create_document("later")).await;
    })
    .await;
    assert_eq!(texts, ids.map(|id| (id.to_owned(), id.to_owned())).into());
}

#[tokio::test(flavor = "multi_thread")]
async fn export_by_query_omits_a_document_that_is_hidden_meanwhile() {
    let (_system, api) = start_single_server().await;
    store_leading_documents(&api).await;
    for id in ["hidden", "visible"] {
        api.put_document(id, json!({"keywords": ["matter:1"], "text": id})).await;
    }
    let key = json!({"name": "r", "scope": "read", "export": true, "deny": ["client:acme"]});
    let texts = export_during(&api.create_key(key).await, async {
        let change = json!({"add_keywords": ["client:acme"]});
        api.request("PATCH /v1/documents/hidden").json(&change).expect_json().await;
    })
    .await;
    assert_eq!(Vec::from_iter(texts.into_keys()), ["visible"]);
}
