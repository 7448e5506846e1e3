//! Streamed search replies and their compression.

use sealdex_api::Decompressor;
use serde_json::{Value, json};

use crate::harness::{ExpectResponse, start_single_server};

#[tokio::test(flavor = "multi_thread")]
async fn only_a_large_reply_is_compressed_and_only_on_request() {
    let (_system, api) = start_single_server().await;
    let all_ids = Vec::from_iter((0..70_000).map(|number| format!("document-{number:08}")));
    let documents = all_ids.iter().map(|id| json!({"id": id, "keywords": ["all"]}));
    api.import_lines(documents).expect_json().await;

    for (accept_encoding, limit, is_compressed) in [
        ("zstd", None, true),
        ("zstd, gzip", Some(30_000), true),
        ("zstd", Some(9000), false),
        ("zstd", Some(10), false),
        ("gzip, deflate, br, zstd", None, false),
    ] {
        let request = api.request("POST /v1/search").header("accept-encoding", accept_encoding);
        let request = request.json(&json!({"keywords": ["all"], "limit": limit}));
        let response = request.send().await.unwrap();
        let content_encoding = response.headers().get("content-encoding");
        assert_eq!(content_encoding.is_some(), is_compressed, "{accept_encoding} {limit:?}");
        let mut decompressor = Decompressor::new(content_encoding).unwrap();
        let body = response.bytes().await.unwrap();
        let json = decompressor.decompress_chunk(body.clone()).unwrap();
        assert_eq!(2 * body.len() < json.len(), is_compressed);

        let mut reply: Value = serde_json::from_slice(&json).unwrap();
        let mut ids: Vec<String> = serde_json::from_value(reply["ids"].take()).unwrap();
        assert_eq!(reply["count"], all_ids.len());
        assert_eq!(ids.len(), limit.unwrap_or(all_ids.len()));
        ids.sort_unstable();
        assert!(ids.is_sorted_by(|left, right| left < right));
        assert!(ids.iter().all(|id| all_ids.binary_search(id).is_ok()));
    }
}
