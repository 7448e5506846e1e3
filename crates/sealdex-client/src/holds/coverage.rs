//! The ordinals that a hold may cover in each run.
//!
//! Without them an update would read every version that it replaces, and so show the servers which
//! record is deleted (`journal/decisions/access/holds.md`).

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use sealdex_protocol::RunId;
use sealdex_protocol::limits::HOLD_COVERAGE_TIMEOUT;
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_text::query::Query;
use sealdex_transport::runtimes::get_large_runtime;
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::table::HoldTable;
use crate::formula::{get_pattern, retain_possible};
use crate::search::{CandidateSource, SearchContext};
use crate::snapshot::{CatalogView, RunView, Snapshots};

/// A search that failed is repeated after this long.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct CoverageCache(Mutex<Searches>);

#[derive(Default)]
struct Searches {
    holds_version: u64,
    by_run: HashMap<(RunId, CandidateSource), Search>,
}

type Candidates = Arc<HashMap<RunId, OrdinalSet>>;

/// One search for the holds in several runs.
#[derive(Clone)]
struct Search {
    start_time: Instant,
    /// `None` after a failure.
    result: Shared<BoxFuture<'static, Option<Candidates>>>,
}

impl CoverageCache {
    /// Removes from `ordinals` those of `run` that certainly no hold covers. It removes fewer if a
    /// search fails or is slow, because an update must not need the segments.
    pub async fn retain_covered(
        &self,
        snapshots: &Arc<Snapshots>,
        holds: &HoldTable,
        (catalog, run): (&Arc<CatalogView>, &RunView),
        ordinals: &mut OrdinalSet,
    ) {
        if holds.is_empty() {
            *ordinals = OrdinalSet::default();
        } else if !run.has_current_format() && holds.union.needs_current_runs() {
            return;
        } else if let Some(index) = run.get_resident_index()
            && run.descriptor.format.get_min_analyzer() >= holds.get_required_analyzer()
        {
            retain_possible(holds.get_formula(&snapshots.cluster.keys), index, ordinals, true);
        }
        let start_time = Instant::now();
        for source in [CandidateSource::ResidentIndexes, CandidateSource::Segments] {
            if ordinals.is_empty() || !needs_search(run, source) {
                continue;
            }
            let key = (run.run.id, source);
            let Some(search) = self.start_search(snapshots, holds, catalog, key) else { return };
            let deadline = search.start_time.min(start_time) + HOLD_COVERAGE_TIMEOUT;
            if let Ok(Some(candidates)) = timeout_at(deadline, search.result).await {
                ordinals.intersect_with(&candidates[&run.run.id]);
            }
        }
    }

    /// Returns the search of `run`, unless `holds` is out of date. A new search includes every run
    /// that has none, so that servers do not learn which one the caller needs.
    fn start_search(
        &self,
        snapshots: &Arc<Snapshots>,
        holds: &HoldTable,
        catalog: &Arc<CatalogView>,
        (run, source): (RunId, CandidateSource),
    ) -> Option<Search> {
        let searches = &mut *self.0.lock();
        if holds.version < searches.holds_version {
            return None;
        } else if holds.version > searches.holds_version {
            *searches = Searches { holds_version: holds.version, by_run: HashMap::default() };
        }
        if let Some(search) =
            searches.by_run.get(&(run, source)).filter(|search| !search.needs_retry())
        {
            return Some(search.clone());
        }
        searches
            .by_run
            .retain(|&(id, _), search| catalog.get_run(id).is_some() && !search.needs_retry());
        let run_indexes = Vec::from_iter((0..catalog.runs.len()).filter(|&index| {
            let view = &catalog.runs[index];
            needs_search(view, source) && !searches.by_run.contains_key(&(view.run.id, source))
        }));
        let query = (holds.union.clone(), holds.get_required_analyzer());
        let task =
            find_candidates(snapshots.clone(), query, catalog.clone(), run_indexes.clone(), source);
        let task = AbortOnDropHandle::new(get_large_runtime().spawn(task));
        let result = task.map(|result| result.ok().flatten()).boxed().shared();
        let search = Search { start_time: Instant::now(), result };
        let ids = run_indexes.into_iter().map(|index| catalog.runs[index].run.id);
        searches.by_run.extend(ids.map(|id| ((id, source), search.clone())));
        Some(search)
    }
}

impl Search {
    fn needs_retry(&self) -> bool {
        matches!(self.result.peek(), Some(None)) && self.start_time.elapsed() > RETRY_INTERVAL
    }
}

/// The records of a run without a segment are in memory, and a local resident index is tested directly.
fn needs_search(view: &RunView, source: CandidateSource) -> bool {
    view.run.has_segment() && (source == CandidateSource::Segments || !view.is_local())
}

async fn find_candidates(
    snapshots: Arc<Snapshots>,
    (mut query, analyzer_version): (Query, u8),
    catalog: Arc<CatalogView>,
    run_indexes: Vec<usize>,
    source: CandidateSource,
) -> Option<Candidates> {
    let runs = Vec::from_iter(run_indexes.iter().map(|&index| &catalog.runs[index]));
    if runs.iter().any(|run| run.descriptor.format.get_min_analyzer() < analyzer_version) {
        query = query.include_documents_before(analyzer_version);
    }
    if query.check_prefix_lengths(catalog.stored_document_count).is_err() {
        // The words and prefixes of each pattern remain.
        query = query.remove_leaves(|leaf| get_pattern(leaf).is_some());
    }
    let context = Arc::new(SearchContext::new(snapshots));
    let sets = context.find_candidates(query, catalog.clone(), run_indexes, source).await.ok()?;
    Some(Arc::new(runs.iter().map(|run| run.run.id).zip(sets).collect()))
}
