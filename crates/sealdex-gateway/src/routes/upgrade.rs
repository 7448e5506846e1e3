//! Rolling upgrades.

use axum::extract::Request;
use sealdex_api::UpgradeStatus;

use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::response::respond_with_json;

/// Get the release of each server and gateway, and whether it is ready
#[utoipa::path(get, path = "/v1/upgrade",
    responses((status = 200, description = "The processes", body = UpgradeStatus)))]
pub(crate) async fn get_upgrade_status(context: &mut RequestContext, _: Request) -> HandlerResult {
    Ok(respond_with_json(&context.state.client.get_upgrade_status().await?))
}

/// Switch to the formats of the release that every process runs. No earlier release can run afterwards
#[utoipa::path(post, path = "/v1/upgrade/finalize",
    responses((status = 200, description = "The processes and the new version", body = UpgradeStatus)))]
pub(crate) async fn finalize_upgrade(context: &mut RequestContext, _: Request) -> HandlerResult {
    let status = context.state.client.finalize_upgrade().await?;
    context.set_audit_target(&status.cluster_version);
    Ok(respond_with_json(&status))
}
