//! The retry of an import or a restore skips what an attempt with the same key has stored.

use futures::StreamExt;
use sealdex_protocol::limits::DEDUPLICATION_WINDOW;
use serde_json::json;

use crate::harness::{ExpectResponse, TestSystem, generate_bytes, start_single_server};

#[tokio::test(flavor = "multi_thread")]
async fn retry_keeps_later_changes_although_the_first_wall_was_created_or_removed() {
    const LINE_COUNT: usize = 3000;
    for has_wall_first in [false, true] {
        let system = TestSystem::start(1).await;
        let mut config = system.build_config("gateway");
        config.client.indexer.import_chunk_bytes = 1;
        let admin = system.start_gateway_with(config).await;
        let writer = admin.create_key(json!({"name": "writer", "scope": "write"})).await;
        let wall = json!({"deny": ["matter:z"], "people": ["p"]});
        let create_wall = || admin.request("PUT /v1/walls/w").json(&wall).expect_json();
        let import_lines = |last_line| {
            let padding = " ".repeat(1000);
            let create_line = |number: usize| json!({"id": number.to_string(), "keywords": ["all"], "text": padding});
            let lines = (1..LINE_COUNT).map(create_line).chain([last_line]);
            writer.import_lines(lines).header("idempotency-key", "key")
        };

        if has_wall_first {
            create_wall().await;
        }
        assert_eq!(import_lines(json!("invalid")).send().await.unwrap().status(), 400);
        let change = json!({"add_keywords": ["privileged"]});
        admin.request("PATCH /v1/documents/1").json(&change).expect_json().await;
        admin.request("DELETE /v1/documents/2").expect_json().await;
        match has_wall_first {
            true => admin.request("DELETE /v1/walls/w").expect_json().await,
            false => create_wall().await,
        };

        import_lines(json!({"id": "last", "keywords": ["all"]})).expect_json().await;
        assert_eq!(admin.search_ids("privileged").await, ["1"]);
        assert_eq!(admin.search_ids("all").await.len(), LINE_COUNT - 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_of_a_restore_does_not_install_a_wall_again() {
    let (_source_system, source) = start_single_server().await;
    let wall = json!({"deny": ["matter:z"], "people": ["p"]});
    for name in ["kept", "removed", "present"] {
        source.request(&format!("PUT /v1/walls/{name}")).json(&wall).expect_json().await;
    }
    source.upload_file("a.bin", &generate_bytes(5 << 20), "all").expect_json().await;
    let backup = source.request("GET /v1/backup").expect_bytes().await;
    let (_system, api) = start_single_server().await;
    api.request("PUT /v1/walls/present").json(&wall).expect_json().await;
    let restore_prefix = |length: usize, key: &str| {
        api.request("POST /v1/restore")
            .header("idempotency-key", key)
            .body(backup[..length].to_vec())
    };
    let count_walls = async || {
        api.request("GET /v1/walls").expect_json().await["walls"].as_array().unwrap().len()
    };

    assert!(!restore_prefix(backup.len() - 1, "key").send().await.unwrap().status().is_success());
    for name in ["removed", "present"] {
        api.request(&format!("DELETE /v1/walls/{name}")).expect_json().await;
    }
    restore_prefix(backup.len(), "key").expect_json().await;
    assert_eq!(count_walls().await, 1);
    restore_prefix(backup.len(), "other").expect_json().await;
    assert_eq!(count_walls().await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_accepts_a_line_without_content_only_if_an_earlier_attempt_has_stored_it() {
    for (is_batched, was_stored) in [(false, true), (false, false), (true, true), (true, false)] {
        let system = TestSystem::start(1).await;
        let mut config = system.build_config("gateway");
        config.client.indexer.import_chunk_bytes = 1;
        let api = system.start_gateway_with(config).await;
        let writer = match is_batched {
            true => api.create_key(json!({"name": "w", "scope": "write", "deny": ["a:b"]})).await,
            false => api.clone(),
        };
        let import_lines = async |filler_count: usize, last_line| {
            let filler = (0..filler_count)
                .map(|number| json!({"id": number.to_string(), "text": " ".repeat(1000)}));
            let lines = [json!({"id": "memo"})].into_iter().chain(filler).chain([last_line]);
            writer
                .import_lines(lines)
                .header("idempotency-key", "key")
                .send()
                .await
                .unwrap()
                .status()
        };
        let put_text = || api.put_document("memo", json!({"text": "lease"}));
        if !was_stored {
            put_text().await;
        }
        // The second attempt skips the line in either case, and stores further ones.
        for (filler_count, new_id) in [(3000, 0), (6000, 3000)] {
            assert_eq!(import_lines(filler_count, json!("invalid")).await, 400);
            api.request(&format!("GET /v1/documents/{new_id}")).expect_json().await;
            put_text().await;
        }
        let status = import_lines(6000, json!({"id": "last"})).await;
        assert_eq!(status, if was_stored { 200 } else { 400 }, "in batches: {is_batched}");
        assert_eq!(api.search_ids("lease").await, ["memo"]);
        if !was_stored {
            // The line would no longer erase anything, but it is still not stored.
            api.request("DELETE /v1/documents/memo").expect_json().await;
            assert_eq!(import_lines(6000, json!({"id": "last"})).await, 400);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_of_a_long_restore_does_not_install_a_wall_that_the_log_has_forgotten() {
    let (_source_system, source) = start_single_server().await;
    let wall = json!({"deny": ["matter:z"], "people": ["p"]});
    source.request("PUT /v1/walls/w").json(&wall).expect_json().await;
    // A restore stores nothing until about a third of these documents have arrived.
    let create_line = |number: usize| json!({"id": number.to_string(), "keywords": ["all"], "text": " ".repeat(100_000)});
    source.import_lines((0..300).map(create_line)).expect_json().await;
    let backup = source.request("GET /v1/backup").expect_bytes().await;
    let system = TestSystem::start(1).await;
    let mut config = system.build_config("gateway");
    config.client.indexer.import_chunk_bytes = 1;
    let api = system.start_gateway_with(config).await;
    let client =
        sealdex_client::Client::connect(system.build_config("other").client).await.unwrap();
    let restore_prefix = async |length: usize| {
        let request = api.request("POST /v1/restore").header("idempotency-key", "key");
        request.body(backup[..length].to_vec()).send().await.unwrap().status().is_success()
    };
    let fill_half_window = async || {
        let step = client.begin_attempt(Some("other"), None).begin_step(None);
        let commit = |_| async { step.commit_noop().await.unwrap() };
        futures::stream::iter(0..DEDUPLICATION_WINDOW / 2).for_each_concurrent(2048, commit).await;
    };
    let count_walls = async || {
        api.request("GET /v1/walls").expect_json().await["walls"].as_array().unwrap().len()
    };

    assert!(!restore_prefix(backup.len() / 20).await);
    assert_eq!((count_walls().await, api.search_ids("all").await.len()), (1, 0));
    fill_half_window().await;
    assert!(!restore_prefix(backup.len() - 1).await);
    assert!(!api.search_ids("all").await.is_empty());
    fill_half_window().await;
    api.request("DELETE /v1/walls/w").expect_json().await;
    assert!(restore_prefix(backup.len()).await);
    assert_eq!((count_walls().await, api.search_ids("all").await.len()), (0, 300));
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_succeeds_if_a_line_with_content_follows_the_skipped_one() {
    let (_system, api) = start_single_server().await;
    let writer = api.create_key(json!({"name": "w", "scope": "write", "deny": ["a:b"]})).await;
    api.put_document("memo", json!({"text": "lease"})).await;
    let import_lines = |last_line| {
        let filler =
            (0..3000).map(|number| json!({"id": number.to_string(), "text": " ".repeat(1000)}));
        let lines = [json!({"id": "memo"}), json!({"id": "empty"})].into_iter().chain(filler);
        writer.import_lines(lines.chain([last_line])).header("idempotency-key", "key")
    };
    assert_eq!(import_lines(json!("invalid")).send().await.unwrap().status(), 400);
    import_lines(json!({"id": "memo", "text": "deed"})).expect_json().await;
}
