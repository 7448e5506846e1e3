//! Finds all matches of a query, for a request that then acts on each.

use sealdex_api::SearchBody;
use sealdex_text::query::{Query, parse_query};

use super::search_request::build_search_request;
use crate::context::RequestContext;
use crate::error::ApiError;
use crate::limits::MEMORY_PER_QUERY_REQUEST;

/// Returns the parsed `query_text`, and the IDs of the matches that the caller may read. Charges the
/// request `estimate_memory` for each ID.
pub(super) async fn find_matches(
    context: &mut RequestContext,
    query_text: &str,
    estimate_memory: fn(&str) -> usize,
) -> Result<(Query, Vec<String>), ApiError> {
    let body = SearchBody { query: Some(query_text.to_owned()), ..SearchBody::default() };
    let mut search = build_search_request(body, &context.caller)?;
    context.admit_search(&mut search).await?;
    let query = parse_query(query_text).map_err(ApiError::invalid_input)?;
    let mut results = context.state.client.search(search).await?;
    let mut ids = Vec::new();
    let mut memory_bytes = MEMORY_PER_QUERY_REQUEST;
    while let Some(batch) = results.next_ids().await? {
        memory_bytes += batch.iter().map(estimate_memory).sum::<usize>();
        context.get_permit().reserve_memory(memory_bytes)?;
        ids.extend(batch.iter().map(str::to_owned));
    }
    Ok((query, ids))
}
