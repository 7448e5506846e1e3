//! Lists the files of a directory from their records, while the index is rebuilt after an upgrade.
//!
//! `sealdex add` is an update, so it must work then, and it needs that list to find moved files.

use std::collections::HashMap;

use futures::TryStreamExt;
use sealdex_api::{ReplySummary, SearchBody, SearchResponse};
use sealdex_client::{DocumentRole, build_source_query};

use crate::context::RequestContext;
use crate::error::ApiError;
use crate::search::request::{build_search_request, complete_directory};

/// With more pairs, a scan for each directory would delay the rebuild that it replaces.
const MAX_SCANNED_PAIRS: u64 = 1_000_000;

/// Returns the directory, with its last `/`, if `body` has no other condition, and no cursor or order.
pub(crate) fn get_listed_directory(body: &SearchBody) -> Option<String> {
    let is_listing = matches!(
        body,
        SearchBody {
            source: Some(_),
            allow_outdated: _,
            container_id: None,
            family_id: None,
            include_family: None,
            deduplicate: None,
            ids: None,
            keywords: None,
            labels: None,
            any_of: None,
            exclude: None,
            query: None,
            stemming: _,
            language: None,
            limit: _,
            cursor: None,
            count: _,
            sort: None,
            include: None,
            excerpt_count: None,
            facets: None,
            facet_limit: None,
            list_fields: None,
            explain: None,
            trace: None,
        }
    );
    body.source.as_deref().filter(|_| is_listing).map(complete_directory)
}

/// Lists the caller's files under `directory`, unless the index is usable, the cluster is large,
/// or `body` would need a cursor. Like a search, it omits a container whose members are all hidden.
pub(crate) async fn scan_source(
    context: &mut RequestContext,
    directory: &str,
    body: &SearchBody,
) -> Result<Option<SearchResponse>, ApiError> {
    let client = context.state.client.clone();
    if client.count_pairs_during_upgrade().is_none_or(|count| count > MAX_SCANNED_PAIRS) {
        return Ok(None);
    }
    let files = Some(build_source_query(directory));
    let search = build_search_request(body.clone(), files, &context.caller)?;
    let permit = context.get_permit();
    permit.reserve_memory(permit.get_reserved_bytes() + client.estimate_scan_memory())?;
    let (mut ids, mut documents) = (Vec::new(), client.scan_documents());
    let mut has_allowed_member = HashMap::<String, bool>::new();
    while let Some(document) = documents.try_next().await? {
        let is_allowed = || search.restriction.allows_document(&document);
        match document.get_role() {
            DocumentRole::Deleted => {}
            DocumentRole::Member { container_id } => {
                *has_allowed_member.entry(container_id).or_default() |= is_allowed()?;
            }
            _ if document.source.as_ref().is_some_and(|source| source.starts_with(directory)) => {
                ids.extend(is_allowed()?.then_some(document.id));
            }
            _ => {}
        }
    }
    ids.retain(|id| has_allowed_member.get(id) != Some(&false));
    if search.limit.is_some_and(|limit| ids.len() > limit) {
        return Ok(None);
    }
    let summary = ReplySummary {
        count: (!search.skip_count).then_some(ids.len() as u64),
        ..ReplySummary::default()
    };
    Ok(Some(SearchResponse { ids, summary }))
}
