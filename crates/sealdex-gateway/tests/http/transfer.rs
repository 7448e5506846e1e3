//! Import, export, backup and restore.

use sealdex_scheme::keys::MasterKey;
use serde_json::json;

use crate::harness::{
    Api, ExpectResponse, TestSystem, generate_bytes, start_single_server, start_with_memory_budget,
    wait_until,
};

const BINARY_LENGTH: usize = (5 << 20) + 1;

/// Stores every kind of document, some in segments and some in the tail.
async fn populate_cluster(api: &Api) {
    let lines = (0..500).map(|number| {
        json!({"id": format!("d{number}"), "keywords": ["all"], "text": format!("word{number}")})
    });
    api.import_lines(lines).expect_json().await;
    api.request("DELETE /v1/documents/d1").expect_json().await;
    api.put_document("d2", json!({"keywords": ["all", "Force Majeure"]})).await;
    api.put_document("no-content", json!({})).await;
    api.put_document("empty-text", json!({"text": ""})).await;
    api.put_document("long-text", json!({"text": "é€𝄞 \"\\\u{0}\r\n".repeat(200_000)})).await;
    api.upload_file("empty.txt", b"", "file").expect_json().await;
    api.upload_file("memo.html", b"<p>Indemnity</p>", "file").expect_json().await;
    api.upload_file("scan.bin", &generate_bytes(BINARY_LENGTH), "file").expect_json().await;
}

async fn assert_same_documents(source: &Api, target: &Api) {
    let expected = source.export_documents().await;
    assert_eq!(expected.len(), 505);
    assert!(target.export_documents().await == expected);
    for query in ["all", "word7", "word1", "word2", "\"force majeure\"", "file indemnity"] {
        assert_eq!(target.search_ids(query).await, source.search_ids(query).await, "{query}");
    }
    for id in ["d7", "no-content", "empty-text", "long-text", "empty.txt", "memo.html", "scan.bin"]
    {
        for route in [format!("GET /v1/documents/{id}"), format!("GET /v1/documents/{id}/content")]
        {
            let expected = source.request(&route).expect_bytes().await;
            assert!(target.request(&route).expect_bytes().await == expected, "{route}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn import_keeps_line_order_and_numbers_across_blocks() {
    let (_system, api) = start_single_server().await;
    assert_eq!(api.import_lines([]).expect_json().await["imported"], 0);
    let padding = " ".repeat(1000);
    let lines = (0..5000).map(|number| {
        let (id, keyword) = (format!("d{}", number % 10), format!("version{}", number / 10));
        format!("{}{padding}\r\n\r\n", json!({"id": id, "keywords": ["all", keyword]}))
    });
    let body = format!("\u{feff}{}", lines.collect::<String>());
    let invalid = api.request("POST /v1/import").body(format!("{body}{{\"id\":5}}\n{body}x"));
    invalid.expect_error(400, "line 10001: invalid JSON: id").await;
    assert!(api.search_ids("all").await.is_empty());
    assert_eq!(api.request("POST /v1/import").body(body).expect_json().await["imported"], 5000);
    assert_eq!(api.search_ids("all").await.len(), 10);
    assert_eq!(api.search_ids("version499").await.len(), 10);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_imports_into_another_cluster_without_loss() {
    let ((_source_system, source), (_target_system, target)) =
        tokio::join!(start_single_server(), start_single_server());
    populate_cluster(&source).await;
    let lines = source.request("GET /v1/export").expect_bytes().await;
    assert_eq!(target.request("POST /v1/import").body(lines).expect_json().await["imported"], 505);
    assert_same_documents(&source, &target).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_restores_into_a_cluster_of_another_size_unless_damaged() {
    let (source_system, source) = start_single_server().await;
    populate_cluster(&source).await;
    let user =
        source.create_key(json!({"name": "clerk-1", "scope": "read", "deny": ["all"]})).await;
    let backup = source.request("GET /v1/backup").expect_bytes().await;
    let master_key = source_system.master_key.as_bytes();
    for secret in [&b"memo.html"[..], b"ndemnity", b"clerk-1", user.key.as_bytes(), master_key] {
        assert_eq!(memchr::memmem::find(&backup, secret), None);
    }

    let target_system = TestSystem::start(3).await;
    assert_ne!(target_system.cluster.cluster_id(), source_system.cluster.cluster_id());
    let target = target_system.start_gateway("gateway").await;
    let restore = |file: &[u8]| target.request("POST /v1/restore").body(file.to_vec());
    let mut flipped = backup.clone();
    flipped[backup.len() / 2] ^= 1;
    restore(&flipped).expect_error(400, "damaged at byte").await;
    restore(&backup[..backup.len() - 1]).expect_error(400, "truncated").await;
    assert!(target.export_documents().await.is_empty());
    target.with_key(&user.key).request("GET /v1/export").expect_error(401, "unknown").await;

    let expected = json!({"restored": 505, "api_keys": ["clerk-1"]});
    assert_eq!(restore(&backup).expect_json().await, expected);
    assert_same_documents(&source, &target).await;
    assert_eq!(target.with_key(&user.key).search_ids("all|indemnity").await, ["memo.html"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_with_another_master_key_is_refused() {
    let (_source_system, source) = start_single_server().await;
    let backup = source.request("GET /v1/backup").expect_bytes().await;
    let mut target_system = TestSystem::start(1).await;
    target_system.master_key = MasterKey::from_bytes([8; 32]);
    let target = target_system.start_gateway("gateway").await;
    target.request("POST /v1/restore").body(backup).expect_error(400, "master key").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_is_one_snapshot_despite_deletes_and_compaction() {
    let (_system, api) = start_single_server().await;
    // More than socket buffers and read-ahead hold, so the scan is paused during the deletes.
    let text = format!("all{}", " ".repeat(40_000));
    let lines = (0..2000).map(|number| json!({"id": number.to_string(), "text": text}));
    api.import_lines(lines).expect_json().await;
    let backup = api.request("GET /v1/backup").send().await.unwrap();

    let deletes = (0..2000).map(|number| json!({"op": "delete", "id": number.to_string()}));
    let batch = json!({ "operations": Vec::from_iter(deletes) });
    api.request("POST /v1/batch").json(&batch).expect_json().await;
    // A compaction returns only after the scans in progress, so the download resumes once the
    // merge has dropped every segment.
    let download = async {
        let get_status = || api.request("GET /v1/status").expect_json();
        wait_until(async || get_status().await["segment_count"] == 0).await;
        assert!(get_status().await["active_tasks"].to_string().contains("scan"));
        backup.bytes().await.unwrap()
    };
    let (backup, _) = tokio::join!(download, api.request("POST /v1/compact").expect_json());
    assert!(api.search_ids("all").await.is_empty());

    api.request("POST /v1/restore").body(backup).expect_json().await;
    assert_eq!(api.search_ids("all").await.len(), 2000);
}

#[tokio::test(flavor = "multi_thread")]
async fn atomic_import_applies_all_or_nothing_and_once() {
    let (_system, api) = start_single_server().await;
    let import = |line_count, last_line: &str| {
        let lines = (0..line_count).map(|id| format!("{{\"id\":\"{id}\",\"text\":\"all\"}}\n"));
        let request = api.request("POST /v1/import?atomic=true").header("idempotency-key", "1");
        request.body(String::from_iter(lines) + last_line)
    };
    import(2, "{}").expect_error(400, "line 3").await;
    import(10_001, "").expect_error(413, "10000 documents").await;
    assert!(api.search_ids("all").await.is_empty());

    assert_eq!(import(2, "").expect_json().await["imported"], 2);
    api.request("DELETE /v1/documents/1?id=0").expect_error(400, "requires -").await;
    api.request("DELETE /v1/documents/-?ID=0").expect_error(400, "id=VALUE").await;
    api.request("POST /v1/import?atomic").expect_error(400, "atomic=VALUE").await;
    api.request("DELETE /v1/documents/-?id=%30").expect_json().await;
    import(2, "").expect_json().await;
    assert_eq!(api.search_ids("all").await, ["1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn document_with_140_megabytes_of_keywords_is_restored() {
    let (_system, api) = start_with_memory_budget(16 << 30).await;
    let keywords = Vec::from_iter((0..560_000).map(|number| format!("k{number:0249}")));
    api.import_lines([json!({"id": "large", "keywords": keywords})]).expect_json().await;
    let backup = api.request("GET /v1/backup").expect_bytes().await;
    api.request("DELETE /v1/documents/large").expect_json().await;
    assert_eq!(api.request("POST /v1/restore").body(backup).expect_json().await["restored"], 1);
    assert_eq!(api.search_ids(&keywords[559_999]).await, ["large"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn file_that_exceeds_the_memory_of_a_restore_is_streamed() {
    let (_system, api) = start_with_memory_budget(1 << 30).await;
    let content = generate_bytes(60 << 20);
    api.upload_file("scan.bin", &content, "file").expect_json().await;
    let backup = api.request("GET /v1/backup").expect_bytes().await;
    api.request("DELETE /v1/documents/scan.bin").expect_json().await;
    api.request("POST /v1/restore").body(backup).expect_json().await;
    assert!(api.request("GET /v1/documents/scan.bin/content").expect_bytes().await == content);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_that_fails_after_storing_a_part_does_not_claim_to_have_stored_nothing() {
    let (system, source) = start_single_server().await;
    source.upload_file("scan.bin", &generate_bytes(BINARY_LENGTH), "file").expect_json().await;
    source.request("POST /v1/compact").expect_json().await;
    let full = source.request("GET /v1/backup").expect_bytes().await;
    source.put_document("first", json!({"keywords": ["all"]})).await;
    let incremental = source.request("POST /v1/backup").body(full.clone()).expect_bytes().await;
    source.request("DELETE /v1/documents/first").expect_json().await;

    for (import_chunk_bytes, expected_status, expected_count) in [(u64::MAX, 503, 0), (1, 504, 1)] {
        let mut config = system.build_config(&format!("gateway-{expected_status}"));
        config.client.indexer.import_chunk_bytes = import_chunk_bytes;
        let spool_directory = config.data_directory.join("upload-spool");
        let target = system.start_gateway_with(config).await;
        std::fs::remove_dir(&spool_directory).unwrap();
        std::fs::write(spool_directory, "not a directory").unwrap();
        let restore = target.request("POST /v1/restore").body([&incremental[..], &full].concat());
        restore.expect_error(expected_status, "cannot spool").await;
        assert_eq!(target.search_ids("all").await.len(), expected_count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replayed_restore_and_restricted_import_change_nothing() {
    let (_system, api) = start_single_server().await;
    let clerk = api.create_key(json!({"name": "clerk", "scope": "write", "deny": ["x"]})).await;
    let lines = Vec::from_iter((0..2500).map(|id| json!({"id": id.to_string(), "text": "all"})));
    for expected_count in [2500, 2499] {
        clerk.import_lines(lines.clone()).header("idempotency-key", "1").expect_json().await;
        assert_eq!(api.search_ids("all").await.len(), expected_count);
        api.request("DELETE /v1/documents/1500").expect_json().await;
    }
    let backup = api.request("GET /v1/backup").expect_bytes().await;
    let restore = || api.request("POST /v1/restore").body(backup.clone());
    restore().header("idempotency-key", "2").expect_json().await;
    api.request("DELETE /v1/documents/7").expect_json().await;
    api.request("DELETE /v1/api-keys/clerk").expect_json().await;
    restore().header("idempotency-key", "2").expect_json().await;
    assert_eq!(api.search_ids("all").await.len(), 2498);
    clerk.request("GET /v1/export").expect_error(401, "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn compressed_import_needs_complete_frames() {
    let (_system, api) = start_single_server().await;
    let lines = ["a", "b"].map(|id| format!("{}\n", json!({"id": id, "keywords": ["all"]})));
    let body = lines.map(|line| zstd::bulk::compress(line.as_bytes(), 1).unwrap()).concat();
    let import = |encoding, body: &[u8]| {
        api.request("POST /v1/import").header("content-encoding", encoding).body(body.to_vec())
    };
    import("zstd", &body[..body.len() - 1]).expect_error(400, "incomplete").await;
    import("gzip", &body).expect_error(400, "Content-Encoding").await;
    assert!(api.search_ids("all").await.is_empty());
    import("zstd", &body).expect_json().await;
    assert_eq!(api.search_ids("all").await, ["a", "b"]);
}
