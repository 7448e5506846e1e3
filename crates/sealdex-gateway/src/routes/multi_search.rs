//! `POST /v1/multi-search`.

use axum::body::Body;
use axum::extract::Request;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use sealdex_api::{SearchBody, SearchResponse};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::admission::RequestPermit;
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::limits::MAX_SEARCHES_PER_REQUEST;
use crate::request::read_json;
use crate::response::{BodyWriter, JSON_MEDIA_TYPE, respond_with_body, stream_body};
use crate::search::query_parsing::QueryParser;
use crate::search::reply::{MAX_INLINE_IDS, SearchReply, prepare_search};

const BODY_START: &[u8] = br#"{"results":["#;
const BODY_END: &[u8] = b"]}";

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct MultiSearchBody {
    searches: Vec<SearchBody>,
}

#[derive(ToSchema)]
#[expect(dead_code, reason = "describes the JSON that `build_body` writes incrementally")]
struct MultiSearchResponse {
    /// One result for each search, in order.
    results: Vec<SearchResponse>,
}

/// Run several searches. If one fails, the request fails
#[utoipa::path(post, path = "/v1/multi-search", request_body = MultiSearchBody,
    responses((status = 200, description = "The results", body = MultiSearchResponse)))]
pub(crate) async fn search_many(context: &mut RequestContext, request: Request) -> HandlerResult {
    let (state, caller) = (context.state.clone(), context.caller.clone());
    let body: MultiSearchBody = read_json(context, request.into_body()).await?;
    let search_count = body.searches.len();
    if search_count > MAX_SEARCHES_PER_REQUEST {
        let message = format!(
            "searches has size {search_count}, above the limit of {MAX_SEARCHES_PER_REQUEST}"
        );
        return Err(ApiError::new(ErrorCode::TooLarge, message));
    }
    context.set_audit_target(&body);
    let mut searches = Vec::with_capacity(search_count);
    let mut parser = QueryParser::new(context);
    for (index, search) in body.searches.into_iter().enumerate() {
        let search = match search.deduplicate {
            Some(true) => Err(ApiError::invalid_input(
                "deduplicate needs a request of its own, to /v1/search",
            )),
            _ => prepare_search(context, &mut parser, search).await,
        };
        let (mut search, options) =
            search.map_err(|error| error.with_location(format_args!("searches[{index}]")))?;
        context.admit_search(&mut search).await?;
        searches.push((search, options));
    }
    context.begin_audit_record();
    let (searches, options): (Vec<_>, Vec<_>) = searches.into_iter().unzip();
    let replies = state.client.search_many(searches)?.zip(stream::iter(options));
    let replies = replies.then(move |(results, options)| {
        let state = state.clone();
        let caller = caller.clone();
        async move {
            // A slow reader delays the later searches, possibly until after a revocation.
            state.access.check_not_revoked(&caller)?;
            SearchReply::new(&state.client, results?, options).await
        }
    });
    let body = build_body(replies.boxed(), context.permit.take()).await?;
    Ok(respond_with_body(JSON_MEDIA_TYPE, body))
}

/// Encodes `replies` on this thread up to [`MAX_INLINE_IDS`], and streams the remaining ones.
async fn build_body(
    mut replies: impl Stream<Item = Result<SearchReply, ApiError>> + Send + Unpin + 'static,
    permit: Option<RequestPermit>,
) -> Result<Body, ApiError> {
    let (mut json, mut id_count) = (BODY_START.to_vec(), 0);
    while let Some(mut reply) = replies.try_next().await? {
        json.extend((json.len() > BODY_START.len()).then_some(b','));
        id_count = reply.count_ids().saturating_add(id_count);
        if id_count <= MAX_INLINE_IDS {
            reply.append_json(&mut json).await?;
            continue;
        }
        let produce = async move |mut writer: BodyWriter| {
            writer.buffer = json;
            reply.stream_json(&mut writer).await?;
            while let Some(mut reply) = replies.try_next().await? {
                writer.buffer.push(b',');
                reply.stream_json(&mut writer).await?;
            }
            writer.buffer.extend_from_slice(BODY_END);
            Ok(writer)
        };
        return stream_body(permit, produce).await;
    }
    json.extend_from_slice(BODY_END);
    Ok(json.into())
}
