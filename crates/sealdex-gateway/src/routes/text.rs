//! A document as readable text, with the matches of a query marked.
//!
//! The index keeps only folded words, so the text is extracted again from the stored content.

use std::ops::Range;
use std::time::Duration;

use axum::extract::Request;
use sealdex_client::{BodyKind, StoredDocument};
use sealdex_text::query::{Query, find_matches, parse_query};
use sealdex_text::{ExtractOptions, PART_SEPARATOR, extract_file};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::documents::find_permitted_document;
use super::extraction::{run_extraction, spool_content};
use crate::admission::RequestClass;
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::ApiError;
use crate::limits::{
    MAX_CONTENT_READ_MEMORY_BYTES, MAX_DISPLAYED_TEXT_BYTES, MAX_EXCERPTED_FILE_BYTES,
    MEMORY_PER_TEXT_BYTE, READING_OCR_TIMEOUT,
};
use crate::request::read_json;
use crate::response::respond_with_json;

const EXCERPT_BYTES: usize = 280;
const EXCERPT_LEADING_BYTES: usize = 90;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct TextRequest {
    /// The search whose matches are marked.
    query: Option<String>,
    /// Leaves `text` empty. This is quick, because it runs no OCR and reads no large file.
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
#[utoipa::path(post, path = "/v1/documents/{id}/text", params(("id" = String, Path)),
    request_body = TextRequest,
    responses((status = 200, description = "The text", body = TextResponse)))]
pub(crate) async fn get_text(context: &mut RequestContext, mut request: Request) -> HandlerResult {
    let body = std::mem::take(request.body_mut());
    let TextRequest { query, excerpt_only } = read_json(context, body).await?;
    let query = query.as_deref().filter(|query| !query.trim().is_empty()).map(parse_query);
    let query = query.unwrap_or(Ok(Query::any([])));
    let query = query.map_err(|error| ApiError::invalid_input(error).with_location("query"))?;
    let document = find_permitted_document(context, request).await?;

    let state = context.state.clone();
    // Like an upload, this spools a file and runs a parser.
    let mut permit =
        state.admission.admit_request(&context.caller.name, RequestClass::Upload).await?;
    let restore_text = move || (document.get_extracted_text().unwrap_or_default(), document);
    let (indexed, document) = state.admission.run_blocking(restore_text).await?;
    let content_bytes = MAX_CONTENT_READ_MEMORY_BYTES.min(2 * document.content_length as usize);
    permit.reserve_memory(content_bytes + indexed.text.len() * MEMORY_PER_TEXT_BYTE)?;
    let (readable, warning) = extract_readable_text(context, &document, excerpt_only).await?;
    let may_be_incomplete = readable.is_empty() || warning != indexed.warning;
    let mark_matches = move || {
        let from_index = may_be_incomplete
            && readable.len() <= MAX_DISPLAYED_TEXT_BYTES
            && readable.len() * 2 < indexed.text.len();
        let text = if from_index { &indexed.text } else { &readable };
        let matches = find_matches(&query, text);
        let indexed_matches =
            if matches.is_empty() { find_matches(&query, &indexed.text) } else { Vec::new() };
        let displayed_bytes = text.floor_char_boundary(MAX_DISPLAYED_TEXT_BYTES);
        respond_with_json(&TextResponse {
            excerpt: match indexed_matches.is_empty() {
                true => build_excerpt(text, &matches),
                false => build_excerpt(&indexed.text, &indexed_matches),
            },
            text: if excerpt_only {
                Vec::new()
            } else {
                split_spans(text, 0..displayed_bytes, &matches)
            },
            from_index,
            truncated: !excerpt_only
                && (displayed_bytes < text.len()
                    || may_be_incomplete && !from_index && warning.is_some() && !text.is_empty()),
        })
    };
    state.admission.run_blocking(mark_matches).await
}

/// Returns the text for display, and the warning of its extraction.
async fn extract_readable_text(
    context: &RequestContext,
    document: &StoredDocument,
    excerpt_only: bool,
) -> Result<(String, Option<String>), ApiError> {
    let name = match &document.kind {
        _ if excerpt_only && document.content_length > MAX_EXCERPTED_FILE_BYTES => {
            return Ok(Default::default());
        }
        BodyKind::Empty => return Ok(Default::default()),
        BodyKind::Text => "text.txt".to_owned(),
        BodyKind::File { name, .. } => name.clone(),
    };
    let state = &context.state;
    let options = ExtractOptions {
        ocr_timeout: if excerpt_only { Duration::ZERO } else { READING_OCR_TIMEOUT },
        max_text_bytes: 2 * MAX_DISPLAYED_TEXT_BYTES,
        ..state.extract_options.clone()
    };
    let spool =
        spool_content(state, document, |_| {}).await.map_err(ApiError::from_spool_error)??;
    let mut extraction =
        run_extraction(move || extract_file(spool.path(), &name, &options)).await?;
    extraction.text.truncate(extraction.readable_bytes);
    Ok((extraction.text, extraction.warning))
}

/// Splits the `window` of `text` into unmatched and matched strings in turn.
fn split_spans(text: &str, window: Range<usize>, matches: &[Range<usize>]) -> Vec<String> {
    let visible =
        matches.iter().filter(|range| range.end > window.start && range.start < window.end);
    let mut offsets = vec![window.start];
    offsets.extend(
        visible.flat_map(|range| [range.start.max(window.start), range.end.min(window.end)]),
    );
    offsets.push(window.end);
    offsets.windows(2).map(|pair| text[pair[0]..pair[1]].replace(PART_SEPARATOR, "\n\n")).collect()
}

fn build_excerpt(text: &str, matches: &[Range<usize>]) -> Vec<String> {
    const MAX_CANDIDATES: usize = 1000;
    let count_distinct = |index: usize| {
        let end = matches[index].start + EXCERPT_BYTES - EXCERPT_LEADING_BYTES;
        let nearby = matches[index..].iter().take_while(|range| range.start < end);
        nearby
            .map(|range| text[range.clone()].to_lowercase())
            .collect::<std::collections::HashSet<_>>()
            .len()
    };
    let best =
        (0..matches.len().min(MAX_CANDIDATES)).rev().max_by_key(|&index| count_distinct(index));
    let anchor = best.map_or(0, |index| matches[index].start);
    let mut start = text.ceil_char_boundary(anchor.saturating_sub(EXCERPT_LEADING_BYTES));
    let mut end = text.floor_char_boundary(start + EXCERPT_BYTES);
    if start > 0 {
        start += text[start..anchor].find(' ').unwrap_or(0);
    }
    let lookahead = &text[end..text.floor_char_boundary(end + EXCERPT_LEADING_BYTES)];
    end +=
        lookahead.find(|character: char| !character.is_alphanumeric()).unwrap_or(lookahead.len());
    let mut spans = split_spans(text, start..end, matches);
    if start > 0 {
        spans[0].insert(0, '…');
    }
    if let Some(last) = spans.last_mut().filter(|_| !text[end..].trim().is_empty()) {
        last.push('…');
    }
    spans
}
