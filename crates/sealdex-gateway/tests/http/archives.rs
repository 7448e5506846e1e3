//! An export by query has the documents of one snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::sync::Arc;

use flate2::read::DeflateDecoder;
use parking_lot::Mutex;
use sealdex_protocol::catalog::FileId;
use sealdex_protocol::message::Request;
use sealdex_protocol::storage_message::StorageRequest;
use serde_json::json;

use crate::harness::{Api, ExpectResponse, generate_bytes, start_single_server};

/// In any order, half of these exceed what an export reads ahead and what the socket's buffers hold.
const DOCUMENT_COUNT: usize = 96;
const TEXT_BYTES: usize = 512 << 10;

/// Stores texts that start with their ID, and returns those by ID. Each has the label `set:0`, `set:1` or `set:2`.
async fn store_documents(api: &Api) -> BTreeMap<String, String> {
    let create_text = |index| (format!("d{index}"), format!("d{index}{}", " ".repeat(TEXT_BYTES)));
    let texts = Vec::from_iter((0..DOCUMENT_COUNT).map(create_text));
    let lines = texts.iter().enumerate().map(|(index, (id, text))| {
        json!({"id": id, "keywords": ["matter:1", format!("set:{}", index % 3)], "text": text})
    });
    api.import_lines(lines).expect_json().await;
    texts.into_iter().collect()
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
    let expected = store_documents(&api).await;
    let texts = export_during(&api, async {
        let deletion = json!({"query": "set:0", "expected_count": DOCUMENT_COUNT / 3});
        api.request("POST /v1/delete-by-query").json(&deletion).expect_json().await;
        let change = json!({"query": "set:1", "remove_keywords": ["matter:1"]});
        api.request("POST /v1/update-by-query").json(&change).expect_json().await;
        // The last one is new.
        let lines = (2..DOCUMENT_COUNT + 3).step_by(3).map(
            |index| json!({"id": format!("d{index}"), "keywords": ["matter:1"], "text": "later"}),
        );
        api.import_lines(lines).expect_json().await;
    })
    .await;
    assert!(texts == expected, "{:?}", texts.keys());
}

#[tokio::test(flavor = "multi_thread")]
async fn export_by_query_omits_a_document_that_is_hidden_meanwhile() {
    let (_system, api) = start_single_server().await;
    store_documents(&api).await;
    let key = json!({"name": "r", "scope": "read", "export": true, "deny": ["client:acme"]});
    let texts = export_during(&api.create_key(key).await, async {
        let change = json!({"query": "matter:1 -set:0", "add_keywords": ["client:acme"]});
        api.request("POST /v1/update-by-query").json(&change).expect_json().await;
    })
    .await;
    assert!((0..DOCUMENT_COUNT).step_by(3).all(|index| texts.contains_key(&format!("d{index}"))));
    // Only the first half can precede the change, and the second has at least 16 hidden documents.
    assert!(texts.len() <= DOCUMENT_COUNT - 16, "{:?}", texts.keys());
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_of_an_export_show_neither_the_order_of_ids_nor_the_copies() {
    const FILE_COUNT: usize = 40;
    let (system, api) = start_single_server().await;
    let accesses = Arc::new(Mutex::new(Vec::<FileId>::new()));
    let recorded = accesses.clone();
    system.cluster.set_interceptor(
        0,
        Some(Arc::new(move |request| {
            match request {
                Request::Storage(StorageRequest::Read { key, .. }) => recorded.lock().push(key.id),
                Request::Storage(StorageRequest::WriteFragment { file, data })
                    if data.len() > 100_000 =>
                {
                    recorded.lock().push(file.key.id)
                }
                _ => {}
            }
            Box::new(|_| ())
        })),
    );
    // Each file has its own pack, and one copy.
    let mut packs = Vec::new();
    for index in 0..FILE_COUNT {
        let content = generate_bytes(200_000 + index / 2);
        api.upload_file(&format!("{index:02}.bin"), &content, "matter:1").expect_json().await;
        packs.push(std::mem::take(&mut *accesses.lock()));
    }
    for concordance in [json!(null), json!({"bates_prefix": "A"})] {
        let body = json!({"query": "matter:1", "deduplicate": true, "concordance": concordance});
        let archive = api.request("POST /v1/export-by-query").json(&body).expect_bytes().await;
        assert!(archive.len() < (FILE_COUNT / 2 + 1) * 201_000);
        let (reads, mut seen) = (std::mem::take(&mut *accesses.lock()), BTreeSet::new());
        let indexes = reads.iter().filter_map(|id| packs.iter().rposition(|ids| ids.contains(id)));
        let indexes = Vec::from_iter(indexes.filter(|&index| seen.insert(index)));
        assert_eq!(indexes.len(), FILE_COUNT, "{indexes:?}");
        // In the order of the IDs, the reads ahead of the archive would move no file further.
        let is_displaced = |(position, &index): (usize, &usize)| position.abs_diff(index) > 16;
        assert!(indexes.iter().enumerate().any(is_displaced), "{indexes:?}");
    }
}
