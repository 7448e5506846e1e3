//! `POST /v1/search`.

use axum::extract::Request;
use axum::http::header::ACCEPT_ENCODING;
use sealdex_api::prefers_zstd;
use sealdex_client::SearchRequest;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::search_reply::{MAX_INLINE_IDS, ReplyOptions, SearchReply, SearchResponse};
use crate::access::ApiKey;
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::ApiError;
use crate::request::read_json;
use crate::response::{
    BodyWriter, JSON_MEDIA_TYPE, compress_streamed_response, respond_with_body, stream_body,
};

/// A search needs a keyword in `keywords`, `any_of` or `query`. All given conditions must hold.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct SearchBody {
    /// A document must have all of these.
    #[serde(skip_serializing_if = "Option::is_none")]
    keywords: Option<Vec<String>>,
    /// A document must have at least one keyword of each group.
    #[serde(skip_serializing_if = "Option::is_none")]
    any_of: Option<Vec<Vec<String>>>,
    /// A document must have none of these.
    #[serde(skip_serializing_if = "Option::is_none")]
    exclude: Option<Vec<String>>,
    /// The typed syntax: `client:acme lease|rent -draft year:2018..2021 "force majeure"`.
    #[serde(skip_serializing_if = "Option::is_none")]
    query: Option<String>,
    /// The page size. Without it, every ID is returned.
    #[serde(skip_serializing_if = "Option::is_none")]
    limit: Option<usize>,
    /// The cursor of the previous page.
    #[serde(skip_serializing_if = "Option::is_none")]
    cursor: Option<String>,
    /// Also return the messages that the servers saw.
    #[serde(skip_serializing_if = "Option::is_none")]
    trace: Option<bool>,
}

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
    let search = body.into_search_request(&context.api_key)?;
    let options = ReplyOptions::new(&search);
    let results = context.state.client.search(search).await?;
    let mut reply = SearchReply::new(results, options);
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

impl SearchBody {
    /// Returns the search, restricted to the documents that `api_key` may read.
    pub(super) fn into_search_request(self, api_key: &ApiKey) -> Result<SearchRequest, ApiError> {
        let mut search = SearchRequest {
            keywords: self.keywords.unwrap_or_default(),
            any_of: self.any_of.unwrap_or_default(),
            exclude: self.exclude.unwrap_or_default(),
            limit: self.limit,
            cursor: self.cursor,
            trace: self.trace.unwrap_or_default(),
            restriction: api_key.rule.to_restriction()?,
            ..SearchRequest::default()
        };
        if let Some(query) = self.query {
            let parsed = sealdex_text::flat_query::parse_query(&query)
                .map_err(|error| ApiError::invalid_input(error).with_location("query"))?;
            search.keywords.extend(parsed.keywords);
            search.any_of.extend(parsed.any_of);
            search.exclude.extend(parsed.exclude);
        }
        // Checked here, because the keywords that an API key requires would make the query valid.
        if search.keywords.is_empty() && search.any_of.is_empty() {
            let message = "a search needs at least one keyword in keywords, any_of or query";
            return Err(ApiError::invalid_input(message));
        }
        if search.trace {
            api_key.check_unrestricted("trace")?;
        }
        Ok(search)
    }
}
