//! Delays a search whose answer depends on documents that are not indexed again yet.

use std::sync::Arc;

use sealdex_protocol::limits::REINDEXING_TIMEOUT;
use sealdex_text::query::Query;
use sealdex_text::term::IS_OUTDATED;
use tokio::time::{Instant, sleep};

use super::request::{PreparedSearch, SearchRequest};
use super::results::SearchResults;
use crate::cluster::POLL_INTERVAL;
use crate::{Client, Error, Result};

/// Returns the results of `first_attempt` unless they may depend on an outdated document. Otherwise
/// waits until none could match, and searches again. `epoch` was read before that attempt began.
pub(super) async fn search_current_documents(
    client: &Client,
    search: &Arc<PreparedSearch>,
    epoch: Option<u64>,
    first_attempt: impl Future<Output = Result<SearchResults>>,
) -> Result<SearchResults> {
    let is_independent = || {
        !search.query.has_leaf(|leaf| is_unknown(search, leaf))
            && !search.restriction.depends_on_analysis()
    };
    if epoch.is_some() || is_independent() {
        let results = first_attempt.await;
        if client.0.snapshots.get_current_epoch() == epoch || is_independent() {
            return results;
        }
    }
    Box::pin(wait_for_reindexing(client, search)).await?;
    Box::pin(client.0.searcher.run_search(search)).await
}

/// Whether `search` must not take the value of `leaf` from an earlier analysis.
fn is_unknown(search: &PreparedSearch, leaf: &Query) -> bool {
    leaf.depends_on_analysis() && (!search.allows_outdated || leaf.needs_current_analyzer())
}

async fn wait_for_reindexing(client: &Client, search: &PreparedSearch) -> Result<()> {
    let deadline = Instant::now() + REINDEXING_TIMEOUT;
    while Box::pin(has_outdated_candidate(client, search)).await? {
        if Instant::now() >= deadline {
            let reason = "the query depends on documents that are being indexed again; retry \
                          later, or search for whole words and labels with allow_outdated";
            let reason = match search.restriction.depends_on_analysis() {
                true => {
                    "a denied word may hide documents that are being indexed again; retry later"
                }
                false => reason,
            };
            return Err(Error::Unavailable { reason: reason.into() });
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn has_outdated_candidate(client: &Client, search: &PreparedSearch) -> Result<bool> {
    let snapshots = &client.0.snapshots;
    let outdated_version = snapshots.retry_read(|| async {
        snapshots.cluster.run_barrier().await?;
        Ok(snapshots.lock_snapshot().await?.get_outdated_version())
    });
    if outdated_version.await?.is_none() {
        return Ok(false);
    }
    let outdated = match search.allows_outdated && !search.restriction.depends_on_analysis() {
        true => Query::from_term(IS_OUTDATED),
        false => Query::select_outdated_documents(),
    };
    let possible = search.query.remove_leaves(|leaf| is_unknown(search, leaf));
    let request = SearchRequest {
        query: Some(Query::all([outdated, possible])),
        restriction: search.restriction.clone(),
        limit: Some(1),
        skip_count: true,
        ..SearchRequest::default()
    };
    let search = Arc::new(PreparedSearch::new(&snapshots.cluster.keys, request)?);
    Ok(client.0.searcher.run_search(&search).await?.count() > 0)
}
