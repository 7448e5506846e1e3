//! A document as readable text, with the matches of a query marked.
//!
//! The index keeps only folded words, so the text is extracted again from the stored content.

use std::cmp::Reverse;
use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::time::Duration;

use axum::extract::Request;
use sealdex_client::{BodyKind, Condition, StoredDocument};
use sealdex_extract::ExtractOptions;
use sealdex_text::PART_SEPARATOR;
use sealdex_text::query::{Query, find_matches};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::documents::find_permitted_content;
use crate::admission::RequestClass;
use crate::conditions::{check_read_condition, read_condition};
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::ApiError;
use crate::extraction::parsing::{estimate_parser_memory, extract_spooled_file, spool_content};
use crate::limits::{
    MAX_CONTENT_READ_MEMORY_BYTES, MAX_DISPLAYED_TEXT_BYTES, MAX_EXCERPTED_FILE_BYTES,
    MEMORY_PER_TEXT_BYTE, READING_OCR_TIMEOUT,
};
use crate::request::read_json;
use crate::reservation::resize_reservation;
use crate::response::respond_with_json;
use crate::search::query_parsing::{QueryParser, parse_query_field};

const EXCERPT_BYTES: usize = 280;
const EXCERPT_LEADING_BYTES: usize = 90;
/// The indexed text is searched for an excerpt in windows of this size, plus the overlap.
const WINDOW_BYTES: usize = 256 << 10;
const WINDOW_OVERLAP_BYTES: usize = 16 << 10;
const MAX_RANKED_TERMS: usize = 16;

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
#[utoipa::path(post, path = "/v1/documents/{id}/text", params(("id" = String, Path), ("If-Match" = Option<String>, Header)),
    request_body = TextRequest,
    responses((status = 200, description = "The text", body = TextResponse)))]
pub(crate) async fn get_text(context: &mut RequestContext, mut request: Request) -> HandlerResult {
    let body = std::mem::take(request.body_mut());
    let TextRequest { query, excerpt_only } = read_json(context, body).await?;
    let text_bytes = query.as_ref().map_or(0, String::len);
    let parse = move || Ok(parse_query_field(query.as_deref())?.unwrap_or(Query::any([])));
    let query = QueryParser::new(context)
        .parse_and_charge(context, text_bytes, parse, |query| Some(query))
        .await?;
    // `If-None-Match` cannot apply, because the reply also depends on the request's body.
    let condition = Condition { if_none_match: None, ..read_condition(request.headers())? };
    let document = find_permitted_content(context, request).await?;
    check_read_condition(&condition, &document)?;

    // Like an upload, this spools a file and runs a parser.
    context.get_permit().reclassify_read(RequestClass::Upload).await?;
    let user = context.get_user_share();
    let restore_text = move || (document.get_extracted_text().unwrap_or_default(), document);
    let (indexed, document) = user.run_blocking(restore_text).await?;
    let is_parsed = !excerpt_only
        || document.content_length.max(indexed.text.len() as u64) <= MAX_EXCERPTED_FILE_BYTES;
    let account = user.get_memory_account();
    let marked_bytes = indexed.text.len().min(2 * MAX_DISPLAYED_TEXT_BYTES);
    let mut memory_bytes = 2 * indexed.text.len() + marked_bytes * MEMORY_PER_TEXT_BYTE;
    if is_parsed {
        let file_bytes = document.content_length as usize;
        memory_bytes += MAX_CONTENT_READ_MEMORY_BYTES.min(2 * file_bytes);
        memory_bytes += estimate_parser_memory(file_bytes).min(account.get_max_bytes() / 16);
    }
    let mut reservation = account.try_reserve(indexed.text.len())?;
    resize_reservation(&mut reservation, memory_bytes).await?;
    let (readable, warning) = match is_parsed {
        true => extract_readable_text(context, &document, excerpt_only).await?,
        false => Default::default(),
    };
    let may_be_incomplete = readable.is_empty() || warning != indexed.warning;
    let mark_matches = move || {
        let from_index = may_be_incomplete
            && readable.len() <= MAX_DISPLAYED_TEXT_BYTES
            && readable.len() * 2 < indexed.text.len();
        let text = if from_index { &indexed.text } else { &readable };
        let displayed_bytes = text.floor_char_boundary(MAX_DISPLAYED_TEXT_BYTES);
        let matches = match excerpt_only && from_index {
            true => Vec::new(),
            false => find_matches(&query, &text[..displayed_bytes]),
        };
        let indexed_matches = if matches.is_empty() {
            find_window_matches(&query, &indexed.text)
        } else {
            Vec::new()
        };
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
    user.run_blocking(mark_matches).await
}

/// Returns the matches in one window of the folded `text`. Windows with more terms are tried first.
fn find_window_matches(query: &Query, text: &str) -> Vec<Range<usize>> {
    let mut finders = Vec::new();
    query.visit_leaves(&mut |leaf| {
        if let (Query::Term(term) | Query::Prefix(term), ..MAX_RANKED_TERMS) = (leaf, finders.len())
        {
            finders.push(memchr::memmem::Finder::new(term.as_bytes()));
        }
    });
    let find_word_boundary = |offset| {
        let offset = text.ceil_char_boundary(offset);
        offset
            + text[offset..].bytes().take(EXCERPT_BYTES).position(|byte| byte == b' ').unwrap_or(0)
    };
    let mut windows = Vec::from_iter((0..text.len()).step_by(WINDOW_BYTES).map(|offset| {
        let start = if offset == 0 { 0 } else { find_word_boundary(offset) };
        (start, &text[start..find_word_boundary(offset + WINDOW_BYTES + WINDOW_OVERLAP_BYTES)])
    }));
    windows.sort_by_cached_key(|(_, window)| {
        Reverse(finders.iter().filter_map(|finder| finder.find(window.as_bytes())).count())
    });
    let mut results = windows.into_iter().map(|(start, window)| {
        let matches = find_matches(query, window).into_iter();
        Vec::from_iter(matches.map(|range| start + range.start..start + range.end))
    });
    results.find(|matches| !matches.is_empty()).unwrap_or_default()
}

/// Returns the text for display, and the warning of its extraction.
async fn extract_readable_text(
    context: &RequestContext,
    document: &StoredDocument,
    excerpt_only: bool,
) -> Result<(String, Option<String>), ApiError> {
    let name = match &document.kind {
        BodyKind::Empty => return Ok(Default::default()),
        BodyKind::Text => None,
        BodyKind::File { name, .. } => Some(name.clone()),
    };
    let state = &context.state;
    let options = ExtractOptions {
        ocr_timeout: if excerpt_only { Duration::ZERO } else { READING_OCR_TIMEOUT },
        max_text_bytes: 2 * MAX_DISPLAYED_TEXT_BYTES,
        reads_redline_versions: false,
        keeps_overflow: false,
        ..state.extract_options.clone()
    };
    let spool =
        spool_content(state, document, |_| {}).await.map_err(ApiError::from_spool_error)??;
    let Some(name) = name else {
        let read_text = move || {
            let mut bytes = Vec::new();
            File::open(spool.path())?
                .take(options.max_text_bytes as u64)
                .read_to_end(&mut bytes)?;
            Ok(String::from_utf8_lossy(&bytes).into_owned())
        };
        let text = context.get_user_share().run_blocking(read_text).await?;
        return Ok((text.map_err(ApiError::from_spool_error)?, None));
    };
    let mut extraction = extract_spooled_file(
        &context.get_user_share(),
        RequestClass::Display,
        spool.path(),
        name,
        options,
    )
    .await?;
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
