//! The caller's saved searches, and their new matches.

use std::time::SystemTime;

use axum::extract::Request;
use base64::prelude::{BASE64_STANDARD, Engine};
use sealdex_api::{
    MarkSeenBody, NewMatchesBody, NewMatchesResponse, SaveSearchBody, SavedSearchListResponse,
    SavedSearchResponse,
};
use sealdex_client::{MatchDigest, NewMatches, SavedSearch, SavedSearchName, SearchRequest};

use crate::admission::RequestClass;
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::request::{read_json, read_json_with_limit, read_path_parameter};
use crate::response::respond_with_json;
use crate::search::matches::{include_families, prepare_search};

const DEFAULT_MAX_MATCHES: u32 = 10_000;
/// Enough for the receipt of the largest search.
const MAX_RECEIPT_JSON_BYTES: usize = 2 << 20;
/// Its digests, and an ID of a typical length in the result and in the reply.
const MEMORY_PER_MATCH: usize = 512;

/// Save a search under a name of the caller's own
#[utoipa::path(put, path = "/v1/saved-searches/{name}", params(("name" = String, Path)), request_body = SaveSearchBody,
    responses((status = 200, description = "The saved search", body = SavedSearchResponse)))]
pub(crate) async fn save_search(
    context: &mut RequestContext,
    mut request: Request,
) -> HandlerResult {
    let name = read_name(context, &mut request).await?;
    let body: SaveSearchBody = read_json(context, request.into_body()).await?;
    context.set_audit_target(&(&name.name, &body));
    let search = prepare_saved_search(context, &body.query, body.include_family).await?;
    let (max_matches, attempt) =
        (body.max_matches.unwrap_or(DEFAULT_MAX_MATCHES), context.get_attempt());
    let saved = context.state.client.save_search(
        name,
        (body.query, body.include_family, search),
        max_matches,
        format_time(),
        attempt,
    );
    Ok(respond_with_json(&describe_search(saved.await?)))
}

/// List the caller's saved searches
#[utoipa::path(get, path = "/v1/saved-searches",
    responses((status = 200, description = "The saved searches", body = SavedSearchListResponse)))]
pub(crate) async fn list_saved_searches(context: &mut RequestContext, _: Request) -> HandlerResult {
    let searches =
        context.state.client.list_saved_searches(&context.caller.get_job_owner()).await?;
    let saved_searches = searches.into_iter().map(describe_search).collect();
    Ok(respond_with_json(&SavedSearchListResponse { saved_searches }))
}

/// Remove a saved search
#[utoipa::path(delete, path = "/v1/saved-searches/{name}", params(("name" = String, Path)),
    responses((status = 200, description = "The removed search, or for a retry only its name", body = SavedSearchResponse)))]
pub(crate) async fn remove_saved_search(
    context: &mut RequestContext,
    mut request: Request,
) -> HandlerResult {
    let name = read_name(context, &mut request).await?;
    let attempt = context.get_attempt();
    let removed = match load_search(context, &name).await {
        Err(error) if error.code == ErrorCode::NotFound && attempt.is_applied().await? => {
            SavedSearchResponse { name: name.name.clone(), ..SavedSearchResponse::default() }
        }
        result => describe_search(result?.0),
    };
    context.state.client.remove_saved_search(name, attempt).await?;
    Ok(respond_with_json(&removed))
}

/// List the matches of a saved search that the caller has not seen. This marks none as seen
#[utoipa::path(post, path = "/v1/saved-searches/{name}/new-matches", params(("name" = String, Path)), request_body = NewMatchesBody,
    responses((status = 200, description = "The new matches", body = NewMatchesResponse)))]
pub(crate) async fn list_new_matches(
    context: &mut RequestContext,
    mut request: Request,
) -> HandlerResult {
    let name = read_name(context, &mut request).await?;
    let body: NewMatchesBody = read_json(context, request.into_body()).await?;
    context.get_permit().reclassify_read(RequestClass::TextSearch).await?;
    let (saved, seen_digests) = load_search(context, &name).await?;
    context.set_audit_target(&(&name.name, &saved.query));
    let search = prepare_saved_search(context, &saved.query, saved.includes_family).await?;
    let permit = context.get_permit();
    permit.reserve_memory(permit.get_reserved_bytes() + MEMORY_PER_MATCH * seen_digests.len())?;
    let listing = context.state.client.list_new_matches(
        &saved,
        seen_digests,
        search,
        body.limit.unwrap_or(u32::MAX),
    );
    let NewMatches { ids, new_count, count, digests } = listing.await?;
    let (max_matches, receipt) =
        (saved.max_matches, BASE64_STANDARD.encode(digests.as_flattened()));
    Ok(respond_with_json(&NewMatchesResponse { ids, new_count, count, max_matches, receipt }))
}

/// Mark the matches of one listing as seen
#[utoipa::path(post, path = "/v1/saved-searches/{name}/seen", params(("name" = String, Path)), request_body = MarkSeenBody,
    responses((status = 200, description = "The saved search", body = SavedSearchResponse)))]
pub(crate) async fn mark_matches_seen(
    context: &mut RequestContext,
    mut request: Request,
) -> HandlerResult {
    let name = read_name(context, &mut request).await?;
    let body: MarkSeenBody =
        read_json_with_limit(context, request.into_body(), MAX_RECEIPT_JSON_BYTES).await?;
    let bytes = BASE64_STANDARD.decode(body.receipt).ok();
    let Some((digests, [])) = bytes.as_deref().map(<[u8]>::as_chunks) else {
        return Err(ApiError::invalid_input("receipt is not from a listing of new matches"));
    };
    let client = &context.state.client;
    client
        .mark_matches_seen(name.clone(), digests.to_vec(), format_time(), context.get_attempt())
        .await?;
    Ok(respond_with_json(&describe_search(load_search(context, &name).await?.0)))
}

/// A search belongs to whoever would own a job of the caller: the signed-in person, or the API key.
async fn read_name(
    context: &mut RequestContext,
    request: &mut Request,
) -> Result<SavedSearchName, ApiError> {
    let name = read_path_parameter(request).await?;
    context.set_audit_target(&name);
    Ok(SavedSearchName { owner: context.caller.get_job_owner(), name })
}

async fn prepare_saved_search(
    context: &mut RequestContext,
    query_text: &str,
    includes_family: bool,
) -> Result<SearchRequest, ApiError> {
    let mut search = prepare_search(context, query_text).await?;
    if includes_family {
        include_families(context, &mut search).await?;
    }
    Ok(search)
}

async fn load_search(
    context: &RequestContext,
    name: &SavedSearchName,
) -> Result<(SavedSearch, Vec<MatchDigest>), ApiError> {
    context.state.client.get_saved_search(name).await?.ok_or_else(|| {
        ApiError::new(
            ErrorCode::NotFound,
            format!("the caller has no saved search with the name {:?}", name.name),
        )
    })
}

fn format_time() -> String {
    humantime::format_rfc3339_seconds(SystemTime::now()).to_string()
}

fn describe_search(search: SavedSearch) -> SavedSearchResponse {
    let SavedSearch { name, query, max_matches, seen_at, includes_family, .. } = search;
    SavedSearchResponse { name, query, include_family: includes_family, max_matches, seen_at }
}
