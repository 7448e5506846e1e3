//! Legal holds.

use std::time::SystemTime;

use axum::extract::Request;
use sealdex_api::{HoldBody, HoldListResponse, HoldResponse};
use sealdex_client::{Hold, SearchRequest};

use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::request::{read_json, read_path_parameter};
use crate::response::respond_with_json;

/// Protect the present and future matches of a query from deletion and replacement
#[utoipa::path(post, path = "/v1/holds", request_body = HoldBody,
    responses((status = 200, description = "The hold binds every gateway", body = HoldResponse)))]
pub(crate) async fn create_hold(context: &mut RequestContext, request: Request) -> HandlerResult {
    let body: HoldBody = read_json(context, request.into_body()).await?;
    context.set_audit_target(&body);
    let hold = Hold {
        name: body.name,
        query: body.query.clone(),
        created_by: context.caller.name.clone(),
        created_at: humantime::format_rfc3339_seconds(SystemTime::now()).to_string(),
        ..Hold::default()
    };
    let hold = context.state.client.add_hold(hold, context.get_attempt()).await?;
    if hold.query != body.query {
        let message = format!("the hold {:?} exists, with the query {:?}", hold.name, hold.query);
        return Err(ApiError::new(ErrorCode::AlreadyExists, message));
    }
    // The hold is placed, so a failed search must not fail the request.
    let covered_count = if body.count { count_covered(context, &hold).await.ok() } else { None };
    Ok(respond_with_json(&HoldResponse { covered_count, ..describe_hold(hold) }))
}

async fn count_covered(context: &RequestContext, hold: &Hold) -> sealdex_client::Result<u64> {
    let request = SearchRequest {
        query: Some(hold.build_covering_query()?),
        restriction: context.caller.restriction.clone(),
        limit: Some(0),
        ..SearchRequest::default()
    };
    Ok(context.state.client.search(request).await?.count() as u64)
}

/// List the holds
#[utoipa::path(get, path = "/v1/holds",
    responses((status = 200, description = "The holds", body = HoldListResponse)))]
pub(crate) async fn list_holds(context: &mut RequestContext, _: Request) -> HandlerResult {
    let holds = context.state.client.list_holds().await?.into_iter().map(describe_hold).collect();
    Ok(respond_with_json(&HoldListResponse { holds }))
}

/// Release a hold
#[utoipa::path(delete, path = "/v1/holds/{name}", params(("name" = String, Path)),
    responses((status = 200, description = "The released hold", body = HoldResponse)))]
pub(crate) async fn release_hold(
    context: &mut RequestContext,
    mut request: Request,
) -> HandlerResult {
    let name = read_path_parameter(&mut request).await?;
    context.set_audit_target(&name);
    let hold = context.state.client.remove_hold(&name, context.get_attempt()).await?;
    let hold = hold.ok_or_else(|| {
        ApiError::new(ErrorCode::NotFound, format!("no hold has the name {name:?}"))
    })?;
    Ok(respond_with_json(&describe_hold(hold)))
}

fn describe_hold(hold: Hold) -> HoldResponse {
    let has_two_meanings = hold.has_two_meanings();
    let Hold { name, query, created_by, created_at, .. } = hold;
    HoldResponse { name, query, created_by, created_at, has_two_meanings, covered_count: None }
}
