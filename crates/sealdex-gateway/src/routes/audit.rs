//! The audit log of all gateways, and its retention.

use axum::extract::Request;
use sealdex_api::{AuditRetentionBody, AuditRetentionResponse, AuditSummary};

use crate::audit::{Day, Retention, write_cluster_log};
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::ApiError;
use crate::request::{read_json, read_query_parameters};
use crate::response::{BodyWriter, respond_with_body, respond_with_json, stream_body};

const FEATURE: &str = "the audit log";

fn parse_day(name: &str, date: Option<&String>, default: Day) -> Result<Day, ApiError> {
    let Some(date) = date else { return Ok(default) };
    date.parse().map_err(|_| {
        ApiError::invalid_input(format!("{name} must be a UTC date as YYYY-MM-DD, not {date:?}"))
    })
}

/// Get the audit records of all gateways in order of time, and whether any is missing
#[utoipa::path(get, path = "/v1/audit",
    params(("since" = Option<String>, Query, description = "The first UTC date, as YYYY-MM-DD"),
        ("until" = Option<String>, Query, description = "The last UTC date")),
    responses((status = 200, description = "A line for each record. The last line has only the field `summary`, with this object",
        body = AuditSummary, content_type = "application/x-ndjson")))]
pub(crate) async fn read_audit_log(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let [since, until] = read_query_parameters(&request, ["since", "until"])?;
    context.set_audit_target(&serde_json::json!({ "since": since, "until": until }));
    context.caller.check_unrestricted(FEATURE)?;
    let days = parse_day("since", since.as_ref(), Day(0))?
        ..=parse_day("until", until.as_ref(), Day(u32::MAX))?;
    if days.is_empty() {
        return Err(ApiError::invalid_input("since must not be after until"));
    }
    let client = context.state.client.clone();
    let produce = async move |mut writer: BodyWriter| {
        write_cluster_log(&client, days, &mut writer).await?;
        Ok(writer)
    };
    let body = stream_body(context.permit.take(), produce).await?;
    Ok(respond_with_body("application/x-ndjson", body))
}

/// Get how long audit records are kept
#[utoipa::path(get, path = "/v1/audit/retention",
    responses((status = 200, description = "The retention", body = AuditRetentionResponse)))]
pub(crate) async fn get_audit_retention(context: &mut RequestContext, _: Request) -> HandlerResult {
    Ok(respond_with_json(&describe_retention(Retention::read(&context.state.client)?)))
}

/// Set how long audit records are kept. Every gateway then deletes the older ones
#[utoipa::path(put, path = "/v1/audit/retention", request_body = AuditRetentionBody,
    responses((status = 200, description = "The new retention", body = AuditRetentionResponse)))]
pub(crate) async fn put_audit_retention(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let body: AuditRetentionBody = read_json(context, request.into_body()).await?;
    context.set_audit_target(&body);
    context.caller.check_unrestricted(FEATURE)?;
    if body.days == Some(0) {
        return Err(ApiError::invalid_input(
            "days must be at least 1, or null to keep all records",
        ));
    }
    let retention =
        Retention::write(&context.state.client, context.get_attempt(), body.days).await?;
    Ok(respond_with_json(&describe_retention(retention)))
}

fn describe_retention(retention: Retention) -> AuditRetentionResponse {
    let days = retention.day_count;
    AuditRetentionResponse { days, first_date: days.map(|_| retention.get_first_day().to_string()) }
}
