//! Searches the updates that are not in a run yet.

use std::sync::Arc;

use foldhash::HashSet;
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::query::{ExtraSteps, Query, StepBudget};
use sealdex_transport::runtimes::get_large_runtime;
use tokio::sync::oneshot;

use super::request::PreparedSearch;
use super::scope::Scope;
use crate::record::Record;
use crate::snapshot::{HashedRecord, get_hash_prefix};
use crate::{Error, Result};

/// May run under the snapshot's lock, so it leaves phrases and prefixes to [`check_tail_candidates`].
/// `visit_matches` searches the tail.
pub(super) fn find_tail_candidates(
    visit_matches: impl FnOnce(&Query, &mut dyn FnMut(DocumentHash, &Record)),
    search: &PreparedSearch,
    scope: Scope,
) -> Vec<HashedRecord> {
    let relaxed = needs_tail_checks(search).then(|| search.query.remove_leaves(reads_text));
    let mut matches = Vec::new();
    visit_matches(relaxed.as_ref().unwrap_or(&search.query), &mut |hash, record| {
        if scope.ends_after_prefix(get_hash_prefix(hash)) {
            matches.push(HashedRecord { hash, record: record.clone() });
        }
    });
    let mut denied = search.restriction.iter_denied().peekable();
    if !matches.is_empty() && denied.peek().is_some() {
        let is_denied = create_wall_test(denied);
        matches.retain(|hashed| !is_denied(&hashed.record));
    }
    matches
}

/// Whether a candidate of [`find_tail_candidates`] may fail to match.
pub(super) fn needs_tail_checks(search: &PreparedSearch) -> bool {
    search.query.has_leaf(reads_text)
}

/// Stops the matching within a record, which can take minutes for many patterns and a long text.
struct CancelOnDrop(Arc<StepBudget>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.cancel_matching();
    }
}

/// Removes the `candidates` that do not match.
pub(super) async fn check_tail_candidates(
    search: &Arc<PreparedSearch>,
    candidates: &mut Vec<HashedRecord>,
) -> Result<()> {
    if needs_tail_checks(search) {
        let shared_search = search.clone();
        let matches = map_tail_records(search, std::mem::take(candidates), move |hashed, steps| {
            let is_match = hashed.record.evaluate_with_steps(&shared_search.query, steps);
            Ok(is_match.ok_or_else(Error::from_undecided_query)?.then_some(hashed))
        });
        candidates.extend(matches.await?.into_iter().flatten());
    }
    Ok(())
}

/// Applies `evaluate` to `records`. If `search` reads their texts, it runs on a blocking thread that
/// stops if this is dropped.
pub(super) async fn map_tail_records<T: Send + 'static>(
    search: &PreparedSearch,
    records: Vec<HashedRecord>,
    evaluate: impl Fn(HashedRecord, ExtraSteps) -> Result<T> + Send + 'static,
) -> Result<Vec<T>> {
    if records.is_empty() || !needs_tail_checks(search) {
        return records.into_iter().map(|hashed| evaluate(hashed, ExtraSteps::Zero)).collect();
    }
    let (sender, receiver) = oneshot::channel();
    let budget = Arc::<StepBudget>::default();
    let _cancellation = CancelOnDrop(budget.clone());
    get_large_runtime().spawn_blocking(move || {
        let records = records.into_iter().take_while(|_| !sender.is_closed());
        let extra_steps = ExtraSteps::Shared(&budget, &|_| true);
        let results: Result<_> = records.map(|hashed| evaluate(hashed, extra_steps)).collect();
        _ = sender.send(results);
    });
    receiver.await?
}

fn reads_text(leaf: &Query) -> bool {
    matches!(leaf, Query::Check(_) | Query::Prefix(_))
}

/// Returns a test for any of `denied` whose time does not grow with the number of plain terms.
pub(super) fn create_wall_test<'a>(
    denied: impl Iterator<Item = &'a Query>,
) -> impl Fn(&Record) -> bool {
    let mut terms = HashSet::default();
    let mut others = Vec::new();
    for query in denied {
        match query {
            Query::Term(term) => _ = terms.insert(term.as_bytes()),
            _ => others.push(query),
        }
    }
    move |record| {
        record.get_header().iter_keywords().any(|keyword| terms.contains(keyword))
            || others.iter().any(|query| record.is_covered_by(query))
    }
}
