//! Finds all matches of a query, for a request that then acts on each.

use sealdex_api::SearchBody;
use sealdex_client::{SearchRequest, build_relative_query};
use sealdex_text::query::{Query, parse_label_meaning, parse_single_letter_meaning};

use crate::context::RequestContext;
use crate::error::ApiError;
use crate::limits::MEMORY_PER_QUERY_REQUEST;
use crate::search::query_parsing::QueryParser;
use crate::search::request::build_search_request;

/// Returns the parsed `query_text`, and the IDs of the matches that the caller may read. Charges the
/// request `estimate_memory` for each ID.
pub(crate) async fn find_matches(
    context: &mut RequestContext,
    (query_text, includes_family): (&str, bool),
    estimate_memory: fn(&str) -> usize,
) -> Result<(Query, Vec<String>), ApiError> {
    let mut search = prepare_search(context, query_text).await?;
    select_idle_matches(context, &mut search, includes_family).await?;
    let query = search.query.clone().expect("a search without keywords has a query");
    let mut results = context.state.client.search(search).await?;
    let mut ids = Vec::new();
    let mut memory_bytes = MEMORY_PER_QUERY_REQUEST.max(context.get_permit().get_reserved_bytes());
    while let Some(batch) = results.next_ids().await? {
        memory_bytes += batch.iter().map(estimate_memory).sum::<usize>();
        context.get_permit().reserve_memory(memory_bytes)?;
        ids.extend(batch.iter().map(str::to_owned));
    }
    Ok((query, ids))
}

/// Refuses a delete by `query_text`, which is parsed as `query`, if it selects other documents for the
/// caller than it does with `subject:`, `cc:`, `bcc:` and `has:ocr` as labels.
pub(crate) async fn check_one_meaning(
    context: &mut RequestContext,
    query_text: &str,
    query: &Query,
) -> Result<(), ApiError> {
    let text = query_text.to_owned();
    let labels = context.get_user_share().run_blocking(move || parse_label_meaning(&text)).await?;
    let Some(labels) = labels.filter(|labels| labels != query) else { return Ok(()) };
    let subtract = |kept: &Query, removed: &Query| Query::all([kept.clone(), !removed.clone()]);
    let search = SearchRequest {
        query: Some(Query::any([subtract(query, &labels), subtract(&labels, query)])),
        restriction: context.caller.restriction.clone(),
        limit: Some(1),
        skip_count: true,
        ..SearchRequest::default()
    };
    match context.state.client.search(search).await?.collect_ids().await?.pop() {
        None => Ok(()),
        Some(id) => Err(ApiError::invalid_input(format!(
            "query has subject:, cc:, bcc: or has:ocr, which may be a label or a field, and these \
             differ for {id:?}; write `\"subject\":value` for the label, or give the matches of \
             the field a label and delete by that"
        ))),
    }
}

/// Restricts `query`, which is the parsed `query_text`, to the documents that also match if each `?`
/// and each edit adds one letter. Returns the IDs of the other matches that the caller may read.
pub(crate) async fn require_single_letters(
    context: &mut RequestContext,
    query_text: &str,
    query: &mut Query,
) -> Result<Vec<String>, ApiError> {
    let text = query_text.to_owned();
    let parse = move || parse_single_letter_meaning(&text);
    let single = context.get_user_share().run_blocking(parse).await?;
    let single = single.map_err(ApiError::invalid_input)?;
    if single == *query {
        return Ok(Vec::new());
    }
    let search = SearchRequest {
        query: Some(Query::all([query.clone(), !single.clone()])),
        restriction: context.caller.restriction.clone(),
        ..SearchRequest::default()
    };
    *query = Query::all([query.clone(), single]);
    Ok(context.state.client.search(search).await?.collect_ids().await?)
}

/// Returns the admitted search for the matches of `query_text` that the caller may read.
pub(crate) async fn prepare_search(
    context: &mut RequestContext,
    query_text: &str,
) -> Result<SearchRequest, ApiError> {
    let body = SearchBody { query: Some(query_text.to_owned()), ..SearchBody::default() };
    prepare_selection(context, body).await
}

/// Like [`prepare_search`], for the conditions of `body`.
pub(crate) async fn prepare_selection(
    context: &mut RequestContext,
    body: SearchBody,
) -> Result<SearchRequest, ApiError> {
    let text_bytes = body.query.as_ref().map_or(0, String::len);
    let caller = context.caller.clone();
    let parse = move || build_search_request(body, None, &caller);
    let mut search = QueryParser::new(context)
        .parse_and_charge(context, text_bytes, parse, |search| search.query.as_ref())
        .await?;
    search.requires_current_runs = true;
    context.admit_search(&mut search).await?;
    Ok(search)
}

/// Pins the snapshot of the admitted `search`, for a request that changes or exports its matches.
/// Fails if they depend on a container that is being changed in that snapshot.
pub(crate) async fn select_idle_matches(
    context: &mut RequestContext,
    search: &mut SearchRequest,
    includes_family: bool,
) -> Result<(), ApiError> {
    // A family is in one container, so the relatives of the matches need no test of their own.
    Box::pin(context.state.client.check_idle_matches(search)).await?;
    if includes_family {
        include_families(context, search).await?;
    }
    Ok(())
}

/// Extends the admitted `search` to the families of its matches, and charges the request for their IDs.
pub(crate) async fn include_families(
    context: &mut RequestContext,
    search: &mut SearchRequest,
) -> Result<(), ApiError> {
    let client = context.state.client.clone();
    let permit = context.get_permit();
    let base_bytes = permit.get_reserved_bytes();
    Box::pin(client.include_families(search, |bytes| permit.reserve_memory(base_bytes + bytes)))
        .await
}

/// Returns the query for the family of the document `id`. It is empty unless the caller may read that.
pub(crate) async fn resolve_family(
    context: &mut RequestContext,
    id: &str,
) -> Result<Option<Query>, ApiError> {
    let (query, restriction) = (Some(build_relative_query(id)), context.caller.restriction.clone());
    let mut search = SearchRequest { query, restriction, ..SearchRequest::default() };
    context.admit_search(&mut search).await?;
    include_families(context, &mut search).await?;
    Ok(search.query)
}
