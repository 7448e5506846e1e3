//! Runs that are too small for a segment.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use sealdex_protocol::message::Request;
use sealdex_protocol::storage_message::StorageRequest;
use sealdex_testkit::Interceptor;
use sealdex_text::query::parse_query;

use super::*;

async fn start_with_min_segment_pairs(min_segment_pairs: u64) -> (InProcessCluster, Client) {
    let servers = InProcessCluster::start(1).await;
    let mut config = create_config(&servers);
    config.indexer.min_segment_pairs = min_segment_pairs;
    (servers, Client::connect(config).await.unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn phrase_reads_nothing_of_a_run_without_a_segment() {
    let (servers, client) = start_with_min_segment_pairs(1_000_000).await;
    let add_text =
        |document| Document { body: Body::Text("project falcon closes".into()), ..document };
    import_documents(&client, create_corpus(50).into_iter().map(add_text).collect()).await;
    assert_eq!(search_ids(&client, "falcon").await.len(), 50);
    let has_read = Arc::new(AtomicBool::new(false));
    let shared = has_read.clone();
    let interceptor: Interceptor = Arc::new(move |request| {
        let is_read = matches!(request, Request::Storage(StorageRequest::Read { .. }));
        shared.fetch_or(is_read, Ordering::Relaxed);
        Box::new(|_| {})
    });
    servers.set_interceptor(0, Some(interceptor));
    for (phrase, expected_count) in [("\"falcon project\"", 0), ("\"project falcon\"", 50)] {
        let request = SearchRequest { query: parse_query(phrase).ok(), ..Default::default() };
        assert_eq!(collect_matches(&client, request).await.len(), expected_count);
    }
    assert!(!has_read.load(Ordering::Relaxed));
}

#[tokio::test(flavor = "multi_thread")]
async fn small_runs_below_the_root_get_segments_once_memory_holds_enough() {
    let (_servers, client) = start_with_min_segment_pairs(100).await;
    for documents in create_corpus(360).chunks(30) {
        import_documents(&client, documents.to_vec()).await;
        let mut plan = plan_full_merge(&client, 1).await;
        plan.inputs.drain(..plan.inputs.len() - 1);
        assert!(client.0.indexer.merge_runs(&plan).await.unwrap());
    }
    let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
    let in_memory = catalog.runs.iter().filter(|run| !run.run.has_segment());
    let pair_count: u64 = in_memory.map(|run| run.descriptor.pair_count).sum();
    assert!((400..=800).contains(&pair_count), "pair_count = {pair_count}");
    assert_eq!(search_ids(&client, "all").await.len(), 360);
}

#[tokio::test(flavor = "multi_thread")]
async fn runs_without_a_segment_are_merged_while_the_snapshot_is_behind() {
    let (servers, writer) = start_with_min_segment_pairs(1_000_000).await;
    let mut config = create_config(&servers);
    (config.indexer.enabled, config.indexer.min_segment_pairs) = (true, 1_000_000);
    let merger = Client::connect(config).await.unwrap();
    let _advancing = merger.0.snapshots.advancing.lock().await;
    for version in 0..4 {
        writer.put_document(create_document("ledger", &format!("v{version}"))).await.unwrap();
        writer.seal().await.unwrap();
    }
    wait_until(async || merger.0.indexer.load_latest_catalog().await.unwrap().runs.len() == 1)
        .await;
    assert_eq!(search_ids(&writer, "v3").await, ["ledger"]);
}
