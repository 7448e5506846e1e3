//! The cluster's time zone.

use std::time::Duration;

use axum::extract::Request;
use sealdex_api::{TimeZoneBody, TimeZoneResponse};
use sealdex_client::Client;
use sealdex_text::TimeZone;
use tokio::time::{Instant, sleep};

use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::ApiError;
use crate::request::read_json;
use crate::response::respond_with_json;

/// How long a change waits for the stored documents.
const REDATING_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Get the time zone of the dates that state none
#[utoipa::path(get, path = "/v1/time-zone",
    responses((status = 200, description = "The time zone", body = TimeZoneResponse)))]
pub(crate) async fn get_time_zone(context: &mut RequestContext, _: Request) -> HandlerResult {
    let client = &context.state.client;
    client.synchronize().await?;
    Ok(respond_with_json(
        &describe_time_zone(client, &client.get_time_zone()?.unwrap_or_default()).await,
    ))
}

/// Set the time zone of the dates that state none, also for the stored documents
#[utoipa::path(put, path = "/v1/time-zone", request_body = TimeZoneBody,
    responses((status = 200, description = "The new time zone", body = TimeZoneResponse)))]
pub(crate) async fn put_time_zone(context: &mut RequestContext, request: Request) -> HandlerResult {
    let body: TimeZoneBody = read_json(context, request.into_body()).await?;
    context.set_audit_target(&body);
    let time_zone: TimeZone = body.time_zone.parse().map_err(ApiError::invalid_input)?;
    let client = &context.state.client;
    client.set_time_zone(&time_zone, context.get_attempt()).await?;
    let deadline = Instant::now() + REDATING_TIMEOUT;
    loop {
        let response = describe_time_zone(client, &time_zone).await;
        if matches!(response.pending_count, None | Some(0)) || Instant::now() >= deadline {
            return Ok(respond_with_json(&response));
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// A failed search does not fail the request, whose change has applied.
async fn describe_time_zone(client: &Client, time_zone: &TimeZone) -> TimeZoneResponse {
    let results = client.search_other_time_zones(time_zone, 0).await;
    let pending_count = results.ok().map(|results| results.count());
    TimeZoneResponse { time_zone: time_zone.get_name().to_owned(), pending_count }
}
