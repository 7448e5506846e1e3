//! Gives searches one snapshot, and the replies for each of its runs.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use sealdex_protocol::limits::MAX_POSTINGS_IN_FLIGHT;
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_scheme::search::{FetchedLists, Formula};
use sealdex_text::query::Query;
use sealdex_transport::Lane;
use tokio::sync::Semaphore;

use super::execute::{Executor, RunReplies};
use super::plan::{PlannedSearch, SearchPlan};
use super::request::{PreparedSearch, SearchRequest};
use super::scope::Scope;
use super::tail::find_tail_candidates;
use super::trace::TraceMessage;
use crate::Result;
use crate::formula::{Condition, convert_query};
use crate::snapshot::{CatalogView, HashedRecord, Snapshots};

/// What all searches of a client share.
pub(crate) struct SearchContext {
    pub snapshots: Arc<Snapshots>,
    posting_permits: Arc<Semaphore>,
}

/// What one search keeps of its snapshot.
pub(super) struct SnapshotView {
    pub catalog: Arc<CatalogView>,
    pub hidden: Arc<Vec<Arc<FixedBitSet>>>,
    pub tail: Vec<HashedRecord>,
    /// By run index. It ends with the last run that returned a posting.
    pub fetched: Vec<FetchedLists>,
}

/// A search whose rounds are complete.
pub(super) struct ExecutedSearch {
    pub plan: Arc<SearchPlan>,
    pub snapshot: SnapshotView,
    pub trace: Vec<TraceMessage>,
}

/// Gives each of `views` its part of `replies`.
fn distribute_replies(views: &mut [SnapshotView], replies: RunReplies) {
    for (view, fetched) in views.iter_mut().zip(replies.fetched) {
        if !fetched.is_empty() {
            view.fetched.resize_with(view.catalog.runs.len(), FetchedLists::default);
            view.fetched[replies.run_index] = fetched;
        }
    }
}

impl SearchContext {
    pub fn new(snapshots: Arc<Snapshots>) -> Self {
        Self { snapshots, posting_permits: Arc::new(Semaphore::new(MAX_POSTINGS_IN_FLIGHT)) }
    }

    /// Executes `searches`, which must have started before the call. The outcome of one that is too
    /// large for a batch is `None`.
    pub(super) async fn execute_batch(
        &self,
        searches: &[PlannedSearch],
    ) -> Result<Vec<Option<ExecutedSearch>>> {
        let plans = searches.iter().map(|(_, plan)| plan.clone()).collect();
        let executor = self.create_executor(plans, Lane::Interactive, false);

        // Both rounds run beside the barrier, on the runs that the snapshot will probably have.
        let expected = self.snapshots.get_cached_catalog();
        let run_count = if expected.is_loaded() { expected.runs.len() } else { 0 };
        let groups = executor.partition_runs(&expected, 0..run_count);
        let contacted = Vec::from_iter(groups.iter().filter_map(|group| group.server));
        let (witness_sender, barrier) = self.snapshots.cluster.begin_read_barrier(&contacted);
        let early =
            executor.search_groups(&expected, groups, Some(witness_sender)).collect::<Vec<_>>();
        let take_snapshot = async {
            barrier.await?;
            self.read_snapshot(searches.iter().map(|(search, _)| &**search).collect()).await
        };
        let (early, mut views) = tokio::try_join!(biased; early.map(Ok), take_snapshot)?;

        // A group that failed is repeated here, as its segments may have been merged or moved. So is
        // a run whose segment was rebuilt, because other keywords may be resident in that one.
        let catalog = views[0].catalog.clone();
        let mut answered = FixedBitSet::with_capacity(catalog.runs.len());
        for replies in early.into_iter().flatten().flatten() {
            let run = &expected.runs[replies.run_index].run;
            if let Some(run_index) = catalog.get_run_index(run.id)
                && catalog.runs[run_index].run.segment.id == run.segment.id
            {
                answered.insert(run_index);
                distribute_replies(&mut views, RunReplies { run_index, ..replies });
            }
        }
        for replies in executor.search_runs(&catalog, Vec::from_iter(answered.zeroes())).await? {
            distribute_replies(&mut views, replies);
        }
        let outcomes = searches.iter().zip(views).map(|((_, plan), snapshot)| {
            let is_too_large = plan.is_too_large.load(std::sync::atomic::Ordering::Relaxed);
            (!is_too_large).then(|| ExecutedSearch {
                plan: plan.clone(),
                snapshot,
                trace: Vec::new(),
            })
        });
        Ok(outcomes.collect())
    }

    /// Executes one search of any size. A barrier must have run since it started.
    pub(super) async fn execute_unbatched(
        self: &Arc<Self>,
        search: &Arc<PreparedSearch>,
        scope: Scope,
    ) -> Result<ExecutedSearch> {
        let context = self.clone();
        let shared_search = search.clone();
        let reading = async move { context.read_snapshot(vec![&shared_search]).await };
        let mut views = self.snapshots.cluster.run_in_foreground(reading).await?;
        let catalog = views[0].catalog.clone();
        let plan = SearchPlan::new(self.expand_query(search, &catalog).await?, scope, &catalog);
        let executor = self.create_executor(vec![plan.clone()], Lane::Large, search.is_traced);
        for replies in executor.search_runs(&catalog, 0..catalog.runs.len()).await? {
            distribute_replies(&mut views, replies);
        }
        let mut trace =
            executor.trace.as_ref().map(|trace| trace.lock().split_off(0)).unwrap_or_default();
        trace.sort_by_key(|message| message.round);
        Ok(ExecutedSearch { plan, snapshot: views.remove(0), trace })
    }

    /// Returns a superset of the ordinals that match `query` in each run at `run_indexes`.
    pub async fn find_candidates(
        self: &Arc<Self>,
        query: Query,
        catalog: Arc<CatalogView>,
        run_indexes: Vec<usize>,
    ) -> Result<Vec<OrdinalSet>> {
        let request = SearchRequest { query: Some(query), ..SearchRequest::default() };
        let search = PreparedSearch::new(&self.snapshots.cluster.keys, request)?;
        let formula = self.expand_query(&search, &catalog).await?;
        self.clone().list_candidates(formula, catalog, run_indexes).await
    }

    /// Like [`Self::find_candidates`], for a loaded `catalog`.
    pub(super) async fn list_candidates(
        self: Arc<Self>,
        formula: Formula<Condition>,
        catalog: Arc<CatalogView>,
        run_indexes: Vec<usize>,
    ) -> Result<Vec<OrdinalSet>> {
        let plan = SearchPlan::new(formula, Scope::ALL, &catalog);
        let executor = self.create_executor(vec![plan.clone()], Lane::Large, false);
        let replies = executor.search_runs(&catalog, run_indexes.clone()).await?;
        let sets = run_indexes.iter().map(|&run_index| {
            let replies = replies.iter().find(|replies| replies.run_index == run_index);
            plan.evaluate_run(
                &catalog.runs[run_index],
                replies.map(|replies| &replies.fetched[0]),
                true,
            )
        });
        Ok(sets.collect())
    }

    /// Loads `catalog`, and returns the formula of `search` for its runs.
    async fn expand_query(
        &self,
        search: &PreparedSearch,
        catalog: &CatalogView,
    ) -> Result<Formula<Condition>> {
        let cluster = &self.snapshots.cluster;
        catalog.load_runs(cluster).await?;
        if !search.query.has_prefix() {
            return Ok(convert_query(&cluster.keys, &search.query));
        }
        let vocabularies = catalog.load_vocabularies(cluster).await?;
        Ok(convert_query(&cluster.keys, &search.expand_prefixes(&vocabularies, catalog)?))
    }

    fn create_executor(
        &self,
        plans: Vec<Arc<SearchPlan>>,
        lane: Lane,
        is_traced: bool,
    ) -> Arc<Executor> {
        Arc::new(Executor {
            cluster: self.snapshots.cluster.clone(),
            posting_permits: self.posting_permits.clone(),
            plans,
            lane,
            trace: is_traced.then(Mutex::default),
        })
    }

    async fn read_snapshot(&self, searches: Vec<&PreparedSearch>) -> Result<Vec<SnapshotView>> {
        let snapshot = self.snapshots.lock_snapshot().await?;
        let views = searches.into_iter().map(|search| SnapshotView {
            catalog: snapshot.catalog.clone(),
            hidden: snapshot.hidden.clone(),
            tail: find_tail_candidates(&snapshot, search),
            fetched: Vec::new(),
        });
        Ok(views.collect())
    }
}
