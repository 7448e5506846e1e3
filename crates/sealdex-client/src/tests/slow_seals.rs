//! The tail is sealed although a gateway or the servers of a segment make no progress.

use std::sync::Arc;

use sealdex_protocol::KeyFingerprint;
use sealdex_protocol::command::Task;
use sealdex_protocol::limits::MAX_TAIL_BYTES;
use sealdex_protocol::message::{Request, ServerError};
use sealdex_protocol::storage_message::StorageRequest;
use sealdex_replica::Maintenance;
use sealdex_testkit::Interceptor;

use super::*;

/// Puts `megabytes` of labels, in as many documents.
async fn put_large_documents(client: &Client, prefix: &str, megabytes: usize) {
    for number in 0..megabytes {
        let keywords = (0..4200).map(|index| format!("k{index:x<249}")).chain(["all".into()]);
        let (id, keywords) = (format!("{prefix}{number}"), keywords.collect());
        client.put_document(Document { id, keywords, body: Body::Empty }).await.unwrap();
    }
}

async fn connect_with_budget(
    servers: &InProcessCluster,
    mebibytes: usize,
    enabled: bool,
) -> Client {
    let mut config = create_config(servers);
    (config.memory_budget_bytes, config.indexer.enabled) = (Some(mebibytes << 20), enabled);
    Client::connect(config).await.unwrap()
}

async fn list_segment_flags(client: &Client) -> Vec<bool> {
    let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
    catalog.runs.iter().map(|view| view.run.has_segment()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_seals_instead_of_one_that_only_renews_its_session() {
    for servers in
        [InProcessCluster::start(1).await, InProcessCluster::start_at_previous_version(1).await]
    {
        let slow = connect_client(&servers).await;
        put_large_documents(&slow, "a", 1).await;
        let pending = slow.0.indexer.prepare_seal().await.unwrap();
        slow.delete_document("a0").await.unwrap();
        // Its seals are due at 4 MiB.
        let healthy = connect_with_budget(&servers, 128, true).await;
        put_large_documents(&slow, "b", 8).await;
        wait_until(async || healthy.0.cluster.read_state(|state| state.catalog.sealed_index > 0))
            .await;
        assert!(slow.0.indexer.publish_if_claimed(pending).await.is_err());
        assert_eq!(search_ids(&slow, "all").await.len(), 8);
        assert!(slow.0.cluster.read_state(|state| !state.has_task(&Task::Seal)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_seals_need_no_segment_until_their_runs_fill_the_memory() {
    let servers = InProcessCluster::start(1).await;
    // Beside the tail, this leaves space for 40 MiB of records.
    let client = connect_with_budget(&servers, (96 + 80) * 8, false).await;
    let refuse_segments: Interceptor = Arc::new(|request| {
        let is_chunk = matches!(request, Request::Storage(StorageRequest::WriteChunk { .. }));
        Box::new(move |result| {
            if is_chunk {
                *result = Err(ServerError::Overloaded);
            }
        })
    });
    servers.set_interceptor(0, Some(refuse_segments));
    for prefix in ["a", "b", "c"] {
        put_large_documents(&client, prefix, 16).await;
        if prefix == "c" {
            servers.set_interceptor(0, None);
        }
        client.seal().await.unwrap();
        client.0.snapshots.wait_for_transition().await.unwrap();
    }
    assert_eq!(list_segment_flags(&client).await[..3], [false, false, true]);
    assert_eq!(search_ids(&client, "all").await.len(), 48);

    let _indexer = connect_with_budget(&servers, 2048, true).await;
    wait_until(async || !list_segment_flags(&client).await.contains(&false)).await;
    assert_eq!(search_ids(&client, "all").await.len(), 48);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn seal_among_many_gateways_builds_its_segment_unless_the_tail_is_almost_full() {
    let servers = InProcessCluster::start(1).await;
    let client = connect_with_budget(&servers, 2048, false).await;
    let (cluster, indexer) = (&client.0.cluster, &client.0.indexer);
    for number in 1..=4 {
        let (key, url) = (KeyFingerprint([number; 16]), format!("http://gateway-{number}.invalid"));
        cluster.propose_command(Maintenance::RegisterGateway { key, url }).await.unwrap().unwrap();
    }
    for (prefix, later_bytes) in [("a", 1), ("b", MAX_TAIL_BYTES)] {
        put_large_documents(&client, prefix, 16).await;
        let session = indexer.claim_seal(Task::Seal).await.unwrap().unwrap();
        full_tails::fill_tail(&client, later_bytes).await;
        let pending = indexer.build_seal(session).await.unwrap();
        assert!(indexer.publish_if_claimed(Some(pending)).await.unwrap());
    }
    assert_eq!(list_segment_flags(&client).await, [true, false]);
    assert_eq!(search_ids(&client, "all").await.len(), 32);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn import_does_not_wait_for_the_seal_of_a_slow_gateway() {
    let (servers, slow) = start_cluster(1).await;
    slow.put_document(create_document("a", "old")).await.unwrap();
    let pending = slow.0.indexer.prepare_seal().await.unwrap();
    let healthy = connect_client(&servers).await;
    let import = import_documents(&healthy, vec![create_document("a", "new")]);
    tokio::time::timeout(Duration::from_secs(120), import).await.unwrap();
    assert!(slow.0.indexer.publish_if_claimed(pending).await.is_err());
    assert_eq!(search_ids(&slow, "new").await, ["a"]);
    assert!(search_ids(&slow, "old").await.is_empty());
}
