//! Requests that wait in a paused gateway while their retries are acknowledged.

use std::time::Duration;

use anyhow::Result;
use reqwest::Method;
use sealdex_faults::cluster::{Cluster, NodeId};
use sealdex_faults::gateway_client::send_request;
use sealdex_protocol::limits::SESSION_TIMEOUT;
use serde_json::json;

use crate::support::{build_options, search_ids};

#[tokio::test(flavor = "multi_thread")]
async fn request_in_the_socket_buffer_of_a_paused_gateway_does_not_undo_a_delete() -> Result<()> {
    let mut cluster = Cluster::start(build_options(1)).await?;
    let [paused, other] = [0, 1].map(|index| cluster.gateways[index].clone());
    let routes = [
        (Method::PUT, "/v1/documents/a"),
        (Method::POST, "/v1/import?atomic=true"),
        (Method::POST, "/v1/import"),
    ];
    for pause in [Duration::ZERO, Duration::from_secs(1), SESSION_TIMEOUT] {
        let document = json!({"id": "a", "keywords": ["lease"]});
        // The first request uses this connection, and the others wait in the listen backlog.
        paused.get_status().await?;
        cluster.get_node(NodeId::Gateway(1)).pause_process()?;
        let mut first_attempts = tokio::task::JoinSet::new();
        for (method, path) in routes.clone() {
            first_attempts
                .spawn(send_request(paused.build_request(method.clone(), path).json(&document)));
            tokio::time::sleep(Duration::from_millis(200)).await;
            send_request(other.build_request(method, path).json(&document)).await?;
        }
        send_request(other.build_request(Method::DELETE, "/v1/documents/a")).await?;
        other.post_json("/v1/compact", &json!({})).await?;
        tokio::time::sleep(pause).await;
        cluster.get_node(NodeId::Gateway(1)).resume_process()?;
        for result in first_attempts.join_all().await {
            assert_eq!(result.err().and_then(|error| error.status), Some(503), "after {pause:?}");
        }
        assert!(search_ids(&paused, &["lease"]).await?.is_empty());
    }
    send_request(paused.build_request(Method::PUT, "/v1/documents/b").json(&json!({}))).await?;
    Ok(())
}
