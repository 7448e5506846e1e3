//! `POST /v1/search`.

use axum::extract::Request;
use axum::http::header::ACCEPT_ENCODING;
use sealdex_api::{SearchBody, SearchResponse, prefers_zstd};

use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::ApiError;
use crate::request::read_json;
use crate::response::{
    BodyWriter, JSON_MEDIA_TYPE, compress_streamed_response, respond_with_body, respond_with_json,
    stream_body,
};
use crate::search::query_parsing::QueryParser;
use crate::search::reply::{MAX_INLINE_IDS, SearchReply, prepare_search};
use crate::search::source_scan::{get_listed_directory, scan_source};

/// Find the documents that match all conditions
#[utoipa::path(post, path = "/v1/search", request_body = SearchBody,
    responses((status = 200, description = "The matching IDs", body = SearchResponse)))]
pub(crate) async fn search_documents(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let (head, body) = request.into_parts();
    let body: SearchBody = read_json(context, body).await?;
    context.set_audit_target(&body);
    if let Some(directory) = get_listed_directory(&body)
        && let Some(reply) = Box::pin(scan_source(context, &directory, &body)).await?
    {
        return Ok(respond_with_json(&reply));
    }
    let deduplicates = body.deduplicate == Some(true);
    let mut parser = QueryParser::new(context);
    let (mut search, options) = prepare_search(context, &mut parser, body).await?;
    context.admit_search(&mut search).await?;
    context.begin_audit_record();
    let mut reply = if deduplicates {
        Box::pin(SearchReply::from_distinct_matches(context, search, options)).await?
    } else {
        let client = &context.state.client;
        let results = client.search(search).await;
        let results =
            results.map_err(|error| ApiError::from(error).with_segment_migration(client))?;
        SearchReply::new(client, results, options).await?
    };
    if reply.count_ids() <= MAX_INLINE_IDS {
        let mut json = Vec::with_capacity(1024);
        reply.append_json(&mut json).await?;
        return Ok(respond_with_body(JSON_MEDIA_TYPE, json));
    }
    let produce = async move |mut writer: BodyWriter| {
        reply.stream_json(&mut writer).await?;
        Ok(writer)
    };
    let body = Box::pin(stream_body(context.permit.take(), produce)).await?;
    let response = respond_with_body(JSON_MEDIA_TYPE, body);
    let accept_encoding = head.headers.get(ACCEPT_ENCODING);
    let is_compressed = accept_encoding.is_some_and(|value| value.to_str().is_ok_and(prefers_zstd));
    Ok(if is_compressed { compress_streamed_response(response) } else { response })
}
