//! Health, status, metrics and cluster operations.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use sealdex_protocol::ServerAddress;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::timeout;
use utoipa::ToSchema;

use crate::context::{GatewayState, RequestContext};
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::metrics::METRICS_MEDIA_TYPE;
use crate::request::{read_json, read_path_parameter};
use crate::response::{respond_with_body, respond_with_json};

/// Monitoring must get its answer even while requests wait for the cluster.
const MONITORING_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NodeBody {
    /// The server number in the new server's certificate.
    number: u16,
    /// `host:port`.
    address: String,
}

/// Check that this gateway reaches a majority of the servers
#[utoipa::path(get, path = "/health", security(()),
    responses((status = 200, description = "The gateway can serve", body = Object)))]
pub(crate) async fn get_health(State(state): State<Arc<GatewayState>>) -> HandlerResult {
    match timeout(MONITORING_TIMEOUT, state.health_barrier.synchronize(&state.client)).await {
        Ok(Ok(_)) => Ok(respond_with_json(&json!({ "status": "ok" }))),
        // The caller is not authenticated, so the cause, which can name servers, is left out.
        _ => {
            Err(ApiError::new(ErrorCode::Unavailable, "the gateway cannot read the cluster's log"))
        }
    }
}

/// Get the state of the cluster and of each server
#[utoipa::path(get, path = "/v1/status",
    responses((status = 200, description = "The cluster status", body = Object)))]
pub(crate) async fn get_status(context: &mut RequestContext, _: Request) -> HandlerResult {
    context.api_key.check_unrestricted("/v1/status")?;
    Ok(respond_with_json(&context.state.client.get_status().await?))
}

/// Get Prometheus metrics
#[utoipa::path(get, path = "/metrics", responses((status = 200, body = String,
    description = "Request and cluster metrics", content_type = "application/openmetrics-text")))]
pub(crate) async fn get_metrics(context: &mut RequestContext, _: Request) -> HandlerResult {
    context.api_key.check_unrestricted("/metrics")?;
    let status = timeout(MONITORING_TIMEOUT, context.state.client.get_status()).await;
    let text = context.state.metrics.encode_text(status.ok().and_then(Result::ok).as_ref());
    Ok(respond_with_body(METRICS_MEDIA_TYPE, text))
}

/// Seal the tail, merge, and remove deleted documents from the servers' files
#[utoipa::path(post, path = "/v1/compact",
    responses((status = 200, description = "The compaction is finished", body = Object)))]
pub(crate) async fn compact_cluster(context: &mut RequestContext, _: Request) -> HandlerResult {
    context.state.client.compact().await?;
    Ok(respond_with_json(&json!({})))
}

/// Check every object and segment
#[utoipa::path(post, path = "/v1/verify",
    responses((status = 200, description = "A report with a list of `problems`", body = Object)))]
pub(crate) async fn verify_cluster(context: &mut RequestContext, _: Request) -> HandlerResult {
    Ok(respond_with_json(&context.state.client.verify().await?))
}

/// Add a server
#[utoipa::path(post, path = "/v1/nodes", request_body = NodeBody,
    responses((status = 200, description = "The change is recorded", body = Object)))]
pub(crate) async fn add_node(context: &mut RequestContext, request: Request) -> HandlerResult {
    let node = read_json(context, request.into_body()).await?;
    context.set_audit_target(&node);
    let NodeBody { number, address } = node;
    let authority = address.parse::<axum::http::uri::Authority>();
    if !authority.is_ok_and(|parsed| !parsed.host().is_empty() && parsed.port_u16() > Some(0)) {
        return Err(ApiError::invalid_input(format!("address {address:?} is not host:port")));
    }
    context.state.client.add_server(ServerAddress { number, address }).await?;
    Ok(respond_with_json(&json!({ "number": number })))
}

/// Remove a server
#[utoipa::path(delete, path = "/v1/nodes/{number}", params(("number" = u16, Path)),
    responses((status = 200, description = "The change is recorded", body = Object)))]
pub(crate) async fn remove_node(
    context: &mut RequestContext,
    mut request: Request,
) -> HandlerResult {
    let number = read_path_parameter(&mut request).await?;
    let number: u16 = number.parse().map_err(|_| {
        ApiError::invalid_input(format!("number {number:?} is not an integer from 0 to 65535"))
    })?;
    context.set_audit_target(&number);
    context.state.client.remove_server(number).await?;
    Ok(respond_with_json(&json!({ "number": number })))
}
