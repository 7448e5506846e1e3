//! A document as readable text, with the matches of a query marked.

use axum::extract::Request;
use sealdex_client::{Condition, StoredDocument};
use sealdex_text::query::{Excerpter, Query, find_matches, split_spans};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::documents::find_permitted_content;
use crate::admission::RequestClass;
use crate::conditions::{check_read_condition, read_condition};
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::limits::{MAX_DISPLAYED_TEXT_BYTES, MEMORY_PER_TEXT_BYTE};
use crate::readable_text::{
    ReadableText, TextPurpose, estimate_read_memory, read_readable_text, select_excerpts,
};
use crate::request::read_json;
use crate::reservation::resize_reservation;
use crate::response::respond_with_json;
use crate::search::query_parsing::{QueryParser, parse_query_field, parse_stemming};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct TextRequest {
    /// The search whose matches are marked.
    query: Option<String>,
    /// As in the search.
    stemming: Option<bool>,
    /// As in the search.
    language: Option<String>,
    /// Leaves `text` empty. This is quick, because it runs no OCR and parses no large file.
    #[serde(default)]
    excerpt_only: bool,
}

#[derive(Serialize, ToSchema)]
struct TextResponse {
    /// The passage with the most distinct matches, as unmatched and matched strings in turn.
    excerpt: Vec<String>,
    /// The text, in the same form.
    text: Vec<String>,
    /// The text is the indexed words, without case or punctuation, because the file gave less.
    from_index: bool,
    /// Part of the indexed text may be missing, because of its size or the time that OCR takes.
    truncated: bool,
}

/// Get a document's readable text, with the matches of a query
#[utoipa::path(post, path = "/v1/documents/{id}/text", params(("id" = String, Path), ("If-Match" = Option<String>, Header)),
    request_body = TextRequest,
    responses((status = 200, description = "The text", body = TextResponse)))]
pub(crate) async fn get_text(context: &mut RequestContext, mut request: Request) -> HandlerResult {
    let body = std::mem::take(request.body_mut());
    let TextRequest { query, stemming, language, excerpt_only } = read_json(context, body).await?;
    let stemming = parse_stemming(stemming, language.as_deref())?;
    let text_bytes = query.as_ref().map_or(0, String::len);
    let parse =
        move || Ok(parse_query_field(query.as_deref(), stemming)?.unwrap_or(Query::any([])));
    let query = QueryParser::new(context)
        .parse_and_charge(context, text_bytes, parse, |query| Some(query))
        .await?;
    // `If-None-Match` cannot apply, because the reply also depends on the request's body.
    let condition = Condition { if_none_match: None, ..read_condition(request.headers())? };
    let document = find_permitted_content(context, request).await?;
    check_read_condition(&condition, &document)?;

    // Like an upload, this may spool a file and run a parser.
    context.get_permit().reclassify_read(RequestClass::Upload).await?;
    let user = context.get_user_share();
    let restore_text = move || (document.get_extracted_text().unwrap_or_default().text, document);
    let (indexed, document) = user.run_blocking(restore_text).await?;
    let purpose = if excerpt_only { TextPurpose::Excerpts } else { TextPurpose::Display };
    let marked_bytes = indexed.len().min(2 * MAX_DISPLAYED_TEXT_BYTES);
    let memory_bytes = 2 * indexed.len()
        + marked_bytes * MEMORY_PER_TEXT_BYTE
        + estimate_read_memory(&user, &document, purpose);
    let mut reservation = user.get_memory_account().try_reserve(indexed.len())?;
    resize_reservation(&mut reservation, memory_bytes).await?;
    let readable = read_readable_text(&context.state, &user, &document, purpose).await?;
    let build_response =
        move || respond_with_json(&mark_matches(&query, &document, &readable, &indexed, purpose));
    user.run_blocking(build_response).await
}

/// `indexed` is the text that the tokens of `document` give.
fn mark_matches(
    query: &Query,
    document: &StoredDocument,
    readable: &ReadableText,
    indexed: &str,
    purpose: TextPurpose,
) -> TextResponse {
    let from_index = (readable.text.is_empty() || readable.has_new_warning)
        && readable.text.len() <= MAX_DISPLAYED_TEXT_BYTES
        && readable.text.len() * 2 < indexed.len();
    let text = if from_index { indexed } else { &readable.text };
    let excerpt = select_excerpts(&Excerpter::new(query), document, text, || indexed, 1).pop();
    let excerpt = excerpt.unwrap_or_else(|| vec![String::new()]);
    if purpose == TextPurpose::Excerpts {
        return TextResponse { excerpt, text: Vec::new(), from_index, truncated: false };
    }
    let displayed_bytes = text.floor_char_boundary(MAX_DISPLAYED_TEXT_BYTES);
    let matches = find_matches(query, &text[..displayed_bytes]);
    TextResponse {
        excerpt,
        text: split_spans(text, 0..displayed_bytes, &matches),
        from_index,
        truncated: displayed_bytes < text.len()
            || readable.has_new_warning && !from_index && !text.is_empty(),
    }
}
