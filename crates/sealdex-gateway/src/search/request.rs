//! Turns the body of a search into the client's request.

use std::collections::BTreeSet;

use sealdex_api::{SearchBody, SortKey};
use sealdex_client::{
    Client, FieldOrder, SearchRequest, SortOrder, build_member_query, build_source_query,
};
use sealdex_protocol::limits::{MAX_KEYWORD_BYTES, MAX_SEARCH_KEYWORDS};
use sealdex_text::normalize_keyword;
use sealdex_text::query::{Query, Term};

use crate::access::Caller;
use crate::error::{ApiError, ErrorCode};
use crate::search::facets::build_facet_request;
use crate::search::query_parsing::{parse_query_field, parse_stemming};

/// Returns `directory` with one final `/`.
pub(crate) fn complete_directory(directory: &str) -> String {
    format!("{}/", directory.strip_suffix('/').unwrap_or(directory))
}

/// Returns the condition for the `source` of `body`. Members have no source of their own, so a
/// search of the contents needs those of each container in the directory.
pub(crate) async fn resolve_source(
    client: &Client,
    body: &SearchBody,
    caller: &Caller,
) -> Result<Option<Query>, ApiError> {
    let SearchBody {
        source: Some(directory),
        query,
        keywords,
        labels,
        any_of,
        exclude,
        container_id,
        family_id,
        ..
    } = body
    else {
        return Ok(None);
    };
    let files = build_source_query(&complete_directory(directory));
    Ok(Some(match (query, keywords, labels, any_of, exclude, container_id, family_id) {
        (None, None, None, None, None, None, None) => {
            Box::pin(client.exclude_hidden_containers(files, &caller.restriction)).await?
        }
        _ => Box::pin(client.include_members(files)).await?,
    }))
}

/// Returns the condition for each of the `labels` of `body`.
pub(crate) fn build_label_queries(body: &SearchBody) -> Result<Vec<Query>, ApiError> {
    let labels = body.labels.as_deref().unwrap_or_default();
    if labels.len() > MAX_SEARCH_KEYWORDS {
        let message = format!("labels exceeds the limit of {MAX_SEARCH_KEYWORDS} items");
        return Err(ApiError::new(ErrorCode::TooLarge, message));
    }
    let build_query = |label: &String| match normalize_keyword(label) {
        label if label.is_empty() => {
            Err(ApiError::invalid_input("labels must not contain an empty label"))
        }
        label if label.len() > MAX_KEYWORD_BYTES => {
            Err(ApiError::too_large("a label in labels", MAX_KEYWORD_BYTES))
        }
        label => Ok(Query::from_label(&label)),
    };
    labels.iter().map(build_query).collect()
}

/// Restricts `search` to the documents `ids`.
pub(crate) fn restrict_to_ids(search: &mut SearchRequest, ids: &[String]) {
    let ids = BTreeSet::from_iter(ids.iter().map(|id| Term::from(id.as_str())));
    let condition = Query::Ids(ids.into_iter().collect());
    search.query = Some(Query::all(search.query.take().into_iter().chain([condition])));
}

/// Returns the search, restricted to the documents that `caller` may read. `source` has the result
/// of [`resolve_source`], and the condition for `family_id`.
pub(crate) fn build_search_request(
    body: SearchBody,
    source: Option<Query>,
    caller: &Caller,
) -> Result<SearchRequest, ApiError> {
    let stemming = parse_stemming(body.stemming, body.language.as_deref())?;
    let typed = parse_query_field(body.query.as_deref(), stemming)?;
    let facets = build_facet_request(&body)?;
    let members = body.container_id.as_deref().map(build_member_query);
    let labels = build_label_queries(&body)?;
    let conditions = typed.into_iter().chain(labels).chain(source).chain(members);
    let (sort, field_order) = match body.sort {
        None => (SortOrder::Hash, FieldOrder::default()),
        Some(SortKey::Date) => (SortOrder::Date, FieldOrder::default()),
        Some(SortKey::Relevance) => (SortOrder::Relevance, FieldOrder::default()),
        Some(SortKey::Field { name, is_descending }) => {
            (SortOrder::Field, FieldOrder { field: name, is_descending })
        }
    };
    let search = SearchRequest {
        keywords: body.keywords.unwrap_or_default(),
        any_of: body.any_of.unwrap_or_default(),
        exclude: body.exclude.unwrap_or_default(),
        stemming,
        query: conditions.reduce(|first, second| Query::all([first, second])),
        restriction: caller.restriction.clone(),
        limit: body.limit,
        cursor: body.cursor,
        sort,
        field_order,
        skip_count: body.count == Some(false),
        allow_outdated: body.allow_outdated.unwrap_or_default(),
        requires_current_runs: false,
        facets,
        keeps_hits: false,
        trace: body.trace.unwrap_or_default(),
        caller_limit: None,
        snapshot: None,
    };
    let is_bounded = search.query.as_ref().is_some_and(Query::is_bounded);
    if search.keywords.is_empty() && search.any_of.is_empty() && !is_bounded {
        let fields = if body.query.is_some() { "" } else { " in keywords, any_of or query" };
        return Err(ApiError::invalid_input(format!(
            "a search needs at least one keyword{fields} that is not excluded, and so does each \
             alternative of an OR; write `lease -draft`, or `* -draft` for all other documents"
        )));
    }
    if search.trace {
        caller.check_unrestricted("trace")?;
    }
    Ok(search)
}
