//! What an operator sees of the head exchange and of a lying leader.

use std::sync::Arc;

use sealdex_gateway::HttpsConfig;
use sealdex_protocol::message::Response;
use serde_json::json;

use crate::harness::{ExpectResponse, TestSystem, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateways_exchange_heads_over_http_and_https() {
    let system = TestSystem::start(1).await;
    let api = system.start_gateway("first").await;
    system.start_gateway("second").await;
    let identity = rcgen::generate_simple_self_signed(["search.example".to_owned()]).unwrap();
    let (certificate_pem, private_key_pem) =
        (identity.cert.pem(), identity.signing_key.serialize_pem());
    let mut config = system.build_config("third");
    config.https = Some(HttpsConfig { certificate_pem, private_key_pem });
    system.start_gateway_with(config).await;
    wait_until(async || {
        let status = api.request("GET /v1/status").expect_json().await;
        let gateways = status["gateways"].as_array().unwrap().iter();
        gateways.filter(|gateway| gateway["reachable"] == true).count() == 2
    })
    .await;
    for length in [0, 289, 2000] {
        let response = api.request("POST /internal/head").body(vec![2; length]).send().await;
        assert_eq!(response.unwrap().status(), 403);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lying_leader_is_replaced_and_named_in_the_status_and_the_metrics() {
    let system = TestSystem::start(3).await;
    let api = system.start_gateway("gateway").await;
    let liar = api.request("GET /v1/status").expect_json().await["leader"].as_u64().unwrap();
    system.cluster.set_interceptor(
        liar as usize - 1,
        Some(Arc::new(|_| {
            Box::new(|result| {
                if let Ok(Response::Synced(reply)) = result {
                    reply.leader.head.index += 1;
                }
            })
        })),
    );
    wait_until(async || {
        let status = api.request("GET /v1/status").expect_json().await;
        status["servers"][liar as usize - 1]["quarantined"] == true
            && status["leader"].as_u64().is_some_and(|leader| leader != liar)
    })
    .await;
    api.put_document("letter", json!({"keywords": ["lease"]})).await;
    let metrics = String::from_utf8(api.request("GET /metrics").expect_bytes().await).unwrap();
    assert!(
        metrics.contains(&format!("sealdex_server_quarantined{{server=\"{liar}\"}} 1")),
        "{metrics}"
    );
    assert!(metrics.contains("sealdex_quarantined_server_count 1"), "{metrics}");
}
