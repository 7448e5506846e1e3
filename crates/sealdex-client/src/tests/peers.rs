//! Calls between gateways.

use std::sync::Arc;

use sealdex_protocol::KeyFingerprint;
use sealdex_transport::Lane;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::gateways::Gateways;
use super::*;
use crate::peers::{PeerCall, PeerRequest};

const TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Serialize, Deserialize)]
enum TestRequest {
    Describe,
    Refuse,
    /// Holds the only permit until the handler is dropped.
    Block,
}

impl PeerRequest for TestRequest {
    const METHOD: &'static str = "test";
    type Reply = (KeyFingerprint, u8);
}

fn get_fingerprint(client: &Client) -> KeyFingerprint {
    client.0.cluster.context.fingerprint
}

fn register_test_handler(client: &Client) -> Arc<Semaphore> {
    let permits = Arc::new(Semaphore::new(1));
    let handler = async |permits: Arc<Semaphore>, call: PeerCall, request| match request {
        TestRequest::Describe => Ok((call.caller, call.lane as u8)),
        TestRequest::Refuse => Err(Error::Overloaded { reason: "full".into() }),
        TestRequest::Block => {
            let _permit = permits.acquire().await;
            std::future::pending().await
        }
    };
    client.0.cluster.peers.service.register_handler(&permits, handler);
    permits
}

async fn call_peer(
    caller: &Client,
    callee: &Client,
    request: TestRequest,
) -> Result<(KeyFingerprint, u8)> {
    caller.0.cluster.peers.call(get_fingerprint(callee), Lane::Large, &request, TIMEOUT).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_gets_the_reply_or_the_refusal_and_cancels_by_dropping() {
    let (servers, gateways) = (InProcessCluster::start(1).await, Gateways::new());
    let callee = gateways.start_peer(create_config(&servers), "callee").await;
    let permits = register_test_handler(&callee);
    let caller = connect_client(&servers).await;

    let reply = call_peer(&caller, &callee, TestRequest::Describe).await.unwrap();
    assert_eq!(reply, (get_fingerprint(&caller), Lane::Large as u8));
    let refusal = call_peer(&caller, &callee, TestRequest::Refuse).await;
    assert!(matches!(refusal, Err(Error::Overloaded { reason }) if reason == "full"));

    tokio::select! {
        _ = call_peer(&caller, &callee, TestRequest::Block) => panic!("the handler ended"),
        () = wait_until(async || permits.available_permits() == 0) => {}
    }
    wait_until(async || permits.available_permits() == 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revoked_gateway_neither_calls_nor_is_called_on_an_open_connection() {
    let (servers, gateways) = (InProcessCluster::start(1).await, Gateways::new());
    let kept = gateways.start_peer(create_config(&servers), "kept").await;
    let revoked = gateways.start_peer(create_config(&servers), "revoked").await;
    let _permits = [&kept, &revoked].map(register_test_handler);
    kept.synchronize().await.unwrap();
    call_peer(&kept, &revoked, TestRequest::Describe).await.unwrap();
    call_peer(&revoked, &kept, TestRequest::Describe).await.unwrap();

    kept.revoke_gateway(get_fingerprint(&revoked)).await.unwrap();
    kept.synchronize().await.unwrap();
    for (caller, callee) in [(&kept, &revoked), (&revoked, &kept)] {
        let error = call_peer(caller, callee, TestRequest::Describe).await.unwrap_err();
        assert!(error.to_string().contains("is revoked"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_with_only_the_previous_master_key_is_refused() {
    let (servers, gateways) = (InProcessCluster::start(1).await, Gateways::new());
    let mut config = create_config(&servers);
    config.master_key = config.master_key.with_next(MasterKey::from_bytes([2; 32]));
    let callee = gateways.start_peer(config.clone(), "callee").await;
    let _permits = register_test_handler(&callee);
    config.tls = servers.gateway_identity();
    let with_next_key = Client::connect(config).await.unwrap();
    let without_next_key = connect_client(&servers).await;
    call_peer(&without_next_key, &callee, TestRequest::Describe).await.unwrap();

    with_next_key.start_key_rotation().await.unwrap();
    with_next_key.synchronize().await.unwrap();
    call_peer(&with_next_key, &callee, TestRequest::Describe).await.unwrap();
    let error = call_peer(&without_next_key, &callee, TestRequest::Describe).await.unwrap_err();
    assert!(error.to_string().contains("under the current key"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writer_and_gateway_search_a_large_update_without_reading_its_object() {
    let (servers, gateways) = (InProcessCluster::start(1).await, Gateways::new());
    let gateway = gateways.start_peer(create_config(&servers), "gateway").await;
    let writer = create_passive_client(&servers);
    writer.synchronize().await.unwrap();
    let paused_snapshots = gateway.0.snapshots.advancing.lock().await;
    let keywords = (0..5000).map(|index| format!("label-{index}")).collect();
    writer.put_document(Document { keywords, ..create_document("large", "") }).await.unwrap();
    wait_until(async || gateway.0.cluster.update_cache.count_bytes() > 0).await;
    for file in servers.data_directory(0).join("files").read_dir().unwrap() {
        std::fs::write(file.unwrap().path(), "").unwrap();
    }
    drop(paused_snapshots);
    for client in [&writer, &gateway] {
        assert_eq!(search_ids(client, "label-7").await, ["large"]);
        assert_eq!(client.0.cluster.update_cache.count_bytes(), 0);
    }
}
