//! Health, status, metrics and cluster operations.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::header::AUTHORIZATION;
use sealdex_api::access::Permission;
use sealdex_api::{EmptyResponse, HealthResponse, KeyStatusResponse};
use sealdex_client::{AcceptedLoss, Client, ClusterStatus, FailingTask, KeyStatus, VerifyReport};
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use utoipa::ToSchema;

use crate::access::CallerKind;
use crate::context::{GatewayState, RequestContext};
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::metrics::METRICS_MEDIA_TYPE;
use crate::response::{respond_with_body, respond_with_json};

/// Monitoring must get its answer even while requests wait for the cluster.
const MONITORING_TIMEOUT: Duration = Duration::from_secs(3);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Serialize, ToSchema)]
struct StatusResponse {
    #[serde(flatten)]
    cluster: ClusterStatus,
    master_key: KeyStatusResponse,
    /// This gateway's background work that has failed at least three times in a row.
    failing_tasks: Vec<FailingTask>,
}

fn get_key_status(client: &Client) -> KeyStatusResponse {
    let KeyStatus { epoch, key_id, next_key_id, is_rotating, remaining_run_count } =
        client.get_key_status();
    KeyStatusResponse { epoch, key_id, next_key_id, rotating: is_rotating, remaining_run_count }
}

/// Check that this gateway reaches a majority of the servers, and can search
#[utoipa::path(get, path = "/health", security(()),
    responses((status = 200, description = "The gateway can serve", body = HealthResponse)))]
pub(crate) async fn get_health(State(state): State<Arc<GatewayState>>) -> HandlerResult {
    state.audit_log.check_health()?;
    let deadline = Instant::now() + MONITORING_TIMEOUT;
    // The caller is not authenticated, so the cause, which can name servers, is left out.
    let create_error = |message| ApiError::new(ErrorCode::Unavailable, message);
    let barrier = timeout_at(deadline, state.health_barrier.synchronize(&state.client)).await;
    if !matches!(barrier, Ok(Ok(()))) {
        return Err(create_error("the gateway cannot read the cluster's log"));
    }
    // Searches outlast a short load too, such as that after an import.
    while !state.client.can_search() {
        if Instant::now() >= deadline {
            return Err(create_error(
                "the gateway cannot search until it or another gateway has loaded an index",
            ));
        }
        sleep(HEALTH_POLL_INTERVAL).await;
    }
    Ok(respond_with_json(&HealthResponse { status: "ok" }))
}

/// Get the state of the cluster and of each server
#[utoipa::path(get, path = "/v1/status",
    responses((status = 200, description = "The cluster status", body = StatusResponse)))]
pub(crate) async fn get_status(context: &mut RequestContext, request: Request) -> HandlerResult {
    context.caller.check_unrestricted("/v1/status")?;
    let client = &context.state.client;
    let cluster = client.get_status().await?;
    let mut failing_tasks = client.get_task_failures().list_failing_tasks();
    let authorization = request.into_parts().0.headers.remove(AUTHORIZATION);
    let authorization = authorization.as_ref().map(|value| value.as_bytes());
    // An item or an error can name a document, which a monitor may not read.
    if !failing_tasks.is_empty() && !is_unrestricted_admin(&context.state, authorization).await {
        failing_tasks.iter_mut().for_each(|task| (task.item, task.error) = (None, None));
    }
    let master_key = get_key_status(client);
    Ok(respond_with_json(&StatusResponse { cluster, master_key, failing_tasks }))
}

async fn is_unrestricted_admin(state: &GatewayState, authorization: Option<&[u8]>) -> bool {
    let caller = state.access.authenticate_caller(authorization, Permission::Admin).await;
    caller.is_ok_and(|caller| caller.check_permission().is_ok() && caller.restriction.is_empty())
}

/// Get Prometheus metrics
#[utoipa::path(get, path = "/metrics", responses((status = 200, body = String,
    description = "Request and cluster metrics", content_type = "application/openmetrics-text")))]
pub(crate) async fn get_metrics(context: &mut RequestContext, _: Request) -> HandlerResult {
    context.caller.check_unrestricted("/metrics")?;
    let client = &context.state.client;
    let (status, jobs) = tokio::join!(
        timeout(MONITORING_TIMEOUT, client.get_status()),
        timeout(MONITORING_TIMEOUT, client.list_background_jobs())
    );
    let text = context.state.metrics.encode_text(
        status.ok().and_then(Result::ok).as_ref(),
        &jobs.ok().and_then(Result::ok).unwrap_or_default(),
        client.count_server_searches(),
        client.get_key_status().is_rotating,
    );
    Ok(respond_with_body(METRICS_MEDIA_TYPE, text))
}

/// Seal the tail, merge, and remove deleted documents from the servers' files
#[utoipa::path(post, path = "/v1/compact",
    responses((status = 200, description = "The compaction is finished", body = EmptyResponse)))]
pub(crate) async fn compact_cluster(context: &mut RequestContext, _: Request) -> HandlerResult {
    context.state.client.compact().await?;
    Ok(respond_with_json(&EmptyResponse {}))
}

/// Switch the cluster to the key in `next-master.key`, and encrypt its data again in the background
#[utoipa::path(post, path = "/v1/key-rotation", responses(
    (status = 200, description = "The cluster uses the next key", body = KeyStatusResponse)))]
pub(crate) async fn start_key_rotation(context: &mut RequestContext, _: Request) -> HandlerResult {
    // The key in memory may be in no file any more, or not the one that the operator means.
    if let Some(path) = context.state.key_files.find_changed_file() {
        return Err(ApiError::invalid_input(format!(
            "{} has changed since the gateway started: restart the gateways, so that they read it",
            path.display()
        )));
    }
    context.state.client.start_key_rotation().await?;
    let status = get_key_status(&context.state.client);
    context.set_audit_target(&status);
    Ok(respond_with_json(&status))
}

/// Continue without the servers and gateways that the status waits for, and lose what only they know
#[utoipa::path(post, path = "/v1/accept-loss",
    responses((status = 200, description = "The waits that have ended", body = AcceptedLoss)))]
pub(crate) async fn accept_loss(context: &mut RequestContext, _: Request) -> HandlerResult {
    // Without a leader, the gateway cannot tell whether any other key has been revoked.
    if context.caller.kind != CallerKind::BuiltInKey {
        let message = "only the admin key in the gateway's bundle can accept a loss";
        return Err(ApiError::new(ErrorCode::Forbidden, message));
    }
    let recovery = context.state.client.get_recovery();
    let accepted = recovery.accept_loss().await.map_err(sealdex_client::Error::from)?;
    context.set_audit_target(&accepted);
    Ok(respond_with_json(&accepted))
}

/// Check every object and segment
#[utoipa::path(post, path = "/v1/verify",
    responses((status = 200, description = "A report with a list of `problems`", body = VerifyReport)))]
pub(crate) async fn verify_cluster(context: &mut RequestContext, _: Request) -> HandlerResult {
    Ok(respond_with_json(&context.state.client.verify().await?))
}
