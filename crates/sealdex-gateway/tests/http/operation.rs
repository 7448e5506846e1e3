//! Start-up, TLS, monitoring, overload and an unavailable cluster.

use sealdex_gateway::limits::MAX_CONCURRENT_TRANSFERS;
use sealdex_gateway::{Gateway, GatewayError, HttpsConfig};
use sealdex_scheme::keys::MasterKey;
use serde_json::json;

use crate::harness::{ExpectResponse, TestSystem, start_single_server, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn insecure_or_wrong_configuration_is_refused() {
    let (system, api) = start_single_server().await;
    api.put_document("a", json!({})).await;
    let [mut exposed, mut short_key, mut wrong_key] =
        [(); 3].map(|()| system.build_config("other"));
    exposed.listen_address = "0.0.0.0:0".to_owned();
    assert!(matches!(Gateway::start(exposed).await, Err(GatewayError::HttpsRequired(_))));
    short_key.admin_api_key = String::new();
    assert!(matches!(Gateway::start(short_key).await, Err(GatewayError::AdminApiKeyTooShort)));
    wrong_key.client.master_key = MasterKey::from_bytes([8; 32]);
    let error = Gateway::start(wrong_key).await.err();
    assert!(matches!(error, Some(GatewayError::Client(sealdex_client::Error::WrongMasterKey))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn https_gateway_serves_only_tls() {
    let system = TestSystem::start(1).await;
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let mut config = system.build_config("gateway");
    config.https = Some(HttpsConfig {
        certificate_pem: identity.cert.pem(),
        private_key_pem: identity.signing_key.serialize_pem(),
    });
    let api = system.start_gateway_with(config).await;
    let certificate = reqwest::Certificate::from_der(identity.cert.der()).unwrap();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([certificate]).build();
    client.unwrap().get(format!("https://{}/health", api.address)).expect_json().await;
    assert!(api.request("GET /health").send().await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_metrics_and_web_page_are_served() {
    let (_system, api) = start_single_server().await;
    api.put_document("a", json!({"keywords": ["x"]})).await;
    api.request("POST /v1/compact").expect_json().await;
    assert_eq!(api.request("GET /v1/status").expect_json().await["document_count"], 1);
    assert_eq!(api.request("POST /v1/verify").expect_json().await["problems"], json!([]));
    let metrics = String::from_utf8(api.request("GET /metrics").expect_bytes().await).unwrap();
    let put_count =
        r#"sealdex_request_duration_seconds_count{operation="put_document",status="200"} 1"#;
    for expected in [put_count, "sealdex_document_count 1", "sealdex_reachable_server_count 1"] {
        assert!(metrics.contains(expected), "{expected} is not in {metrics}");
    }
    for route in ["GET /", "GET /app.js", "GET /style.css"] {
        let response = api.with_key("").request(route).send().await.unwrap();
        assert_eq!(response.status(), 200);
        let policy = response.headers()["content-security-policy"].to_str().unwrap();
        assert!(policy.starts_with("default-src 'none'") && !policy.contains("unsafe"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_imports_cause_429_for_their_class_only_until_they_disconnect() {
    let (_system, api) = start_single_server().await;
    let get_export_status = async || api.request("GET /v1/export").send().await.unwrap().status();
    let mut stalled_imports = Vec::new();
    wait_until(async || {
        stalled_imports.push(api.send_raw("POST /v1/import", 1000, "").await);
        get_export_status().await == 429
    })
    .await;
    assert!(stalled_imports.len() >= MAX_CONCURRENT_TRANSFERS);
    api.put_document("a", json!({"keywords": ["x"]})).await;
    assert_eq!(api.search_ids("x").await, ["a"]);
    drop(stalled_imports);
    wait_until(async || get_export_status().await == 200).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unreachable_cluster_is_an_error_and_never_an_empty_result() {
    let (mut system, api) = start_single_server().await;
    api.put_document("a", json!({"keywords": ["x"]})).await;
    system.cluster.stop_server(0).await;
    let routes = [
        "POST /v1/search",
        "GET /v1/documents/a",
        "GET /v1/export",
        "GET /v1/backup",
        "GET /health",
    ];
    let requests = routes.map(|route| api.build_request(route, &json!({"keywords": ["x"]})));
    futures::future::join_all(requests.map(|request| request.expect_error(503, ""))).await;
    system.cluster.start_server(0).await;
    wait_until(async || api.request("GET /health").send().await.unwrap().status() == 200).await;
    assert_eq!(api.search_ids("x").await, ["a"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn server_is_added_and_removed() {
    let mut system = TestSystem::start(3).await;
    let api = system.start_gateway("gateway").await;
    let wait_for_server_count = async |expected: usize| {
        wait_until(async || {
            let status = api.request("GET /v1/status").expect_json().await;
            status["membership_change_pending"] == false
                && status["servers"].as_array().unwrap().len() == expected
        })
        .await;
    };
    let server = system.cluster.add_server().await;
    api.request("POST /v1/nodes").json(&server).expect_json().await;
    wait_for_server_count(4).await;
    api.request(&format!("DELETE /v1/nodes/{}", server.number)).expect_json().await;
    wait_for_server_count(3).await;
}
