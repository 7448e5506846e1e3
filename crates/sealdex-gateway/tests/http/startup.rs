//! When a starting gateway begins to accept connections.

use std::sync::Arc;
use std::time::Duration;

use sealdex_client::{Body, Client, Document};
use sealdex_gateway::GatewayConfig;
use sealdex_protocol::message::{Request, ServerError};
use sealdex_protocol::storage_message::StorageRequest;
use serde_json::json;

use crate::harness::{ExpectResponse, TestSystem, wait_until};

/// Starts a cluster without a gateway, in whose only run `a` has the resident keyword `x`.
async fn start_indexed_cluster() -> (TestSystem, GatewayConfig) {
    let system = TestSystem::start(1).await;
    let mut config = system.build_config("gateway");
    config.client.indexer.resident_keyword_count = 16;
    config.client.indexer.enabled = false;
    let client = Client::connect(config.client.clone()).await.unwrap();
    let document = Document { id: "a".into(), keywords: vec!["x".into()], body: Body::Empty };
    client.put_document(document).await.unwrap();
    client.seal().await.unwrap();
    (system, config)
}

fn is_segment_read(request: &Request) -> bool {
    matches!(request, Request::Evaluate(requests) if !requests.is_empty())
}

fn is_object_read(request: &Request) -> bool {
    matches!(request, Request::Storage(StorageRequest::Read { .. }))
}

fn refuse_requests(system: &TestSystem, predicate: fn(&Request) -> bool) {
    system.cluster.set_interceptor(
        0,
        Some(Arc::new(move |request| match predicate(request) {
            true => Box::new(|result| *result = Err(ServerError::Overloaded)),
            false => Box::new(|_| ()),
        })),
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_search_needs_no_load_of_a_table_or_a_resident_index() {
    let (system, config) = start_indexed_cluster().await;
    // Without this delay, a load in the background would also end before the gateway has started.
    system.cluster.set_interceptor(
        0,
        Some(Arc::new(|request| {
            if is_segment_read(request) {
                tokio::task::block_in_place(|| std::thread::sleep(Duration::from_millis(500)));
            }
            Box::new(|_| ())
        })),
    );
    let api = system.start_gateway_with(config).await;
    refuse_requests(&system, |request| is_segment_read(request) || is_object_read(request));
    assert_eq!(api.search_ids("x").await, ["a"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_whose_index_cannot_load_serves_everything_but_searches() {
    let (system, config) = start_indexed_cluster().await;
    refuse_requests(&system, is_segment_read);
    let api = system.start_gateway_with(config).await;
    for route in ["GET /v1/status", "GET /v1/documents/a"] {
        api.request(route).expect_json().await;
    }
    api.put_document("b", json!({"keywords": ["x"]})).await;
    let create_search = || api.request("POST /v1/search").json(&json!({"query": "x"}));
    tokio::join!(
        create_search().expect_error(503, "no replica of segment"),
        api.request("GET /health").expect_error(503, "cannot search")
    );

    system.cluster.set_interceptor(0, None);
    wait_until(async || create_search().send().await.unwrap().status() == 200).await;
    assert_eq!(api.search_ids("x").await, ["a", "b"]);
    api.request("GET /health").expect_json().await;
}
