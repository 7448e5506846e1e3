//! `POST /v1/search`.

use axum::body::Body;
use axum::extract::Request;
use sealdex_client::{IdBatch, SearchRequest, SearchResults};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::ApiError;
use crate::request::read_json;
use crate::response::{BodyWriter, JSON_MEDIA_TYPE, append_json, respond_with_body, stream_body};

/// A search needs a keyword in `keywords`, `any_of` or `query`. All given conditions must hold.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SearchBody {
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

/// The result of a search.
#[derive(ToSchema)]
#[expect(dead_code, reason = "describes the JSON that `ResultEncoder` writes incrementally")]
struct SearchResponse {
    ids: Vec<String>,
    /// The exact number of matches on all pages.
    count: u64,
    /// Requests the next page; null on the last one.
    #[schema(required)]
    cursor: Option<String>,
    /// Present if the request set `trace`.
    trace: Option<Vec<serde_json::Value>>,
}

/// Find the documents that match all conditions
#[utoipa::path(post, path = "/v1/search", request_body = SearchBody,
    responses((status = 200, description = "The matching IDs", body = SearchResponse)))]
pub(crate) async fn search_documents(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let body: SearchBody = read_json(&context.state.admission, request.into_body()).await?;
    context.set_audit_target(&body);
    let mut search = body.into_search_request()?;
    if search.trace {
        context.api_key.check_unrestricted("trace")?;
    }
    context.api_key.rule.restrict_search(&mut search);

    let mut encoder = ResultEncoder { has_ids: false, includes_trace: search.trace };
    let mut results = context.state.client.search(search).await?;
    let body = if results.is_complete() {
        let mut json = Vec::with_capacity(1024);
        encoder.append_start(&mut json);
        while let Some(ids) = results.next_ids().await? {
            encoder.append_ids(&mut json, &ids);
        }
        encoder.append_end(&mut json, &results);
        Body::from(json)
    } else {
        let produce = async move |mut writer: BodyWriter| {
            encoder.append_start(&mut writer.buffer);
            while let Some(ids) = results.next_ids().await? {
                encoder.append_ids(&mut writer.buffer, &ids);
                writer.flush_if_full().await?;
            }
            encoder.append_end(&mut writer.buffer, &results);
            Ok(writer)
        };
        Box::pin(stream_body(context.permit.take(), produce)).await?
    };
    Ok(respond_with_body(JSON_MEDIA_TYPE, body))
}

impl SearchBody {
    fn into_search_request(self) -> Result<SearchRequest, ApiError> {
        let mut search = SearchRequest {
            keywords: self.keywords.unwrap_or_default(),
            any_of: self.any_of.unwrap_or_default(),
            exclude: self.exclude.unwrap_or_default(),
            limit: self.limit,
            cursor: self.cursor,
            trace: self.trace.unwrap_or_default(),
        };
        if let Some(query) = self.query {
            let parsed = sealdex_text::query::parse_query(&query)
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
        Ok(search)
    }
}

/// Writes a [`SearchResponse`]. The count comes last, since a streamed result knows it only then.
struct ResultEncoder {
    has_ids: bool,
    includes_trace: bool,
}

impl ResultEncoder {
    fn append_start(&self, json: &mut Vec<u8>) {
        json.extend_from_slice(br#"{"ids":["#);
    }

    fn append_ids(&mut self, json: &mut Vec<u8>, ids: &IdBatch) {
        for id in ids.iter() {
            if std::mem::replace(&mut self.has_ids, true) {
                json.push(b',');
            }
            append_id(json, id);
        }
    }

    fn append_end(&self, json: &mut Vec<u8>, results: &SearchResults) {
        json.extend_from_slice(br#"],"count":"#);
        append_json(json, &results.count());
        json.extend_from_slice(br#","cursor":"#);
        append_json(json, &results.cursor());
        if self.includes_trace {
            json.extend_from_slice(br#","trace":"#);
            append_json(json, results.trace());
        }
        json.push(b'}');
    }
}

/// Appends `id` as a JSON string. Few IDs need an escape, and the test for one vectorizes.
fn append_id(json: &mut Vec<u8>, id: &str) {
    let needs_escape = |byte| (byte < b' ') | (byte == b'"') | (byte == b'\\');
    if id.bytes().fold(false, |found, byte| found | needs_escape(byte)) {
        return append_json(json, id);
    }
    json.push(b'"');
    json.extend_from_slice(id.as_bytes());
    json.push(b'"');
}
