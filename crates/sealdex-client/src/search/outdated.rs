//! Delays a search whose answer depends on documents that are not indexed for it yet.

use std::sync::Arc;

use sealdex_protocol::limits::REINDEXING_TIMEOUT;
use sealdex_text::ANALYZER_VERSION;
use sealdex_text::query::Query;
use sealdex_text::term::IS_OUTDATED;
use tokio::time::{Instant, sleep};

use super::request::{PreparedSearch, SearchRequest};
use super::results::SearchResults;
use crate::cluster::POLL_INTERVAL;
use crate::snapshot::{MigrationEpoch, MigrationState, get_active_analyzer};
use crate::{Client, Error, Result};

/// Returns the results of `first_attempt` unless they may depend on an outdated document. Otherwise
/// waits until none could match, and searches again. `epoch` was read before that attempt began.
pub(super) async fn search_current_documents(
    client: &Client,
    search: &Arc<PreparedSearch>,
    epoch: MigrationEpoch,
    first_attempt: impl Future<Output = Result<SearchResults>>,
) -> Result<SearchResults> {
    let suffices = |state: MigrationState| {
        state == MigrationState::COMPLETE
            || (get_required_analyzer(client, search) <= state.min_analyzer_version
                && !(state.has_previous_runs && needs_current_runs(search)))
    };
    if suffices(epoch.get_state()) {
        let results = first_attempt.await;
        let is_unchanged = client.0.snapshots.get_migration_epoch() == epoch;
        // The attempt's barrier may have shown a switch of the active version.
        if suffices(if is_unchanged { epoch.get_state() } else { MigrationState::UNKNOWN }) {
            return results;
        }
    }
    Box::pin(wait_for_migration(client, search)).await?;
    Box::pin(client.0.searcher.run_search(search)).await
}

/// Whether `search` must not take the value of `leaf` from an earlier analysis.
fn is_unknown(search: &PreparedSearch, leaf: &Query) -> bool {
    leaf.depends_on_analysis() && (!search.allows_outdated || leaf.needs_current_analyzer())
}

/// Returns the version that each document which may match must have, or 0 if any suffices.
fn get_required_analyzer(client: &Client, search: &PreparedSearch) -> u8 {
    let has_unknown_leaf = search.query.has_leaf(|leaf| is_unknown(search, leaf));
    let query_version = if has_unknown_leaf { search.query.get_min_analyzer() } else { 0 };
    match query_version.max(search.restriction.get_min_analyzer()) {
        0 => 0,
        version => version.max(get_active_analyzer(&client.0.cluster)),
    }
}

/// A search may find a label as the previous release did, but no wall or change may rely on that.
fn needs_current_runs(search: &PreparedSearch) -> bool {
    (search.requires_current_runs && search.query.needs_current_runs())
        || search.restriction.needs_current_runs()
}

pub(super) async fn wait_for_migration(client: &Client, search: &PreparedSearch) -> Result<()> {
    let deadline = Instant::now() + REINDEXING_TIMEOUT;
    while let Some(reason) = Box::pin(find_obstacle(client, search)).await? {
        if Instant::now() >= deadline {
            return Err(Error::Unavailable { reason: reason.into() });
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Returns why `search` cannot be answered yet.
async fn find_obstacle(client: &Client, search: &PreparedSearch) -> Result<Option<&'static str>> {
    let snapshots = &client.0.snapshots;
    let state = snapshots.load_migration_state().await?;
    if state.has_previous_runs && needs_current_runs(search) {
        return Ok(Some(
            "a wall, a change or an export by a range or a date needs the segments that are being \
             rewritten after an upgrade; retry later",
        ));
    }
    let version = get_required_analyzer(client, search);
    if version <= state.min_analyzer_version {
        return Ok(None);
    }
    let has_denied_word = search.restriction.get_min_analyzer() > 0;
    let has_new_field = search.query.get_min_analyzer() == ANALYZER_VERSION;
    let outdated = match search.allows_outdated && !has_denied_word && !has_new_field {
        true => Query::from_term(IS_OUTDATED),
        false => Query::select_documents_before(version),
    };
    let possible = search.query.remove_leaves(|leaf| is_unknown(search, leaf));
    let request = SearchRequest {
        query: Some(Query::all([outdated, possible])),
        restriction: search.restriction.clone(),
        limit: Some(1),
        skip_count: true,
        ..SearchRequest::default()
    };
    let candidates = Arc::new(PreparedSearch::new(&snapshots.cluster.keys, request)?);
    let has_candidate = client.0.searcher.run_search(&candidates).await?.count() > 0;
    Ok(has_candidate.then_some(match (has_denied_word, has_new_field) {
        (true, _) => "a denied word may hide documents that are being indexed again; retry later",
        (_, true) => {
            "subject:, cc:, bcc: and has:ocr depend on documents that are being indexed again; \
             retry later, or search without them"
        }
        _ => {
            "the query depends on documents that are being indexed again; retry later, or search \
             for whole words and labels with allow_outdated"
        }
    }))
}
