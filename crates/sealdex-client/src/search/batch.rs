//! Gives searches one snapshot, and the replies for each of its runs.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use sealdex_protocol::limits::MAX_POSTINGS_IN_FLIGHT;
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_scheme::search::{FetchedLists, Formula};
use sealdex_text::query::Query;
use sealdex_transport::Lane;
use tokio::sync::Semaphore;

use super::cursor::SortOrder;
use super::execute::{Executor, RunReplies};
use super::matches::RunMatches;
use super::plan::{PlannedSearch, SearchPlan};
use super::request::{PreparedSearch, SearchRequest};
use super::scope::Scope;
use super::tail::find_tail_candidates;
use super::text::{count_matches, search_text, select_step};
use super::trace::{TraceMessage, append_later_rounds};
use crate::Result;
use crate::formula::{Condition, convert_query};
use crate::snapshot::{CatalogView, HashedRecord, RunView, Snapshots, TailTexts, UpdatedDates};

/// What all searches of a client share.
pub(crate) struct SearchContext {
    pub snapshots: Arc<Snapshots>,
    posting_permits: Arc<Semaphore>,
}

/// What one search keeps of its snapshot.
pub(super) struct SnapshotView {
    pub index: u64,
    /// Only for a page in date order.
    pub tail_dates: Option<UpdatedDates>,
    /// Only for a page in order of relevance.
    pub tail_texts: Option<TailTexts>,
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
        let (witness_sender, barrier) = self.snapshots.cluster.log.begin_read_barrier(&contacted);
        let early =
            executor.search_groups(&expected, groups, Some(witness_sender)).collect::<Vec<_>>();
        let take_snapshot = async {
            barrier.await?;
            self.read_snapshot(
                searches.iter().map(|(search, plan)| (&**search, plan.scope)).collect(),
            )
            .await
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

    /// Executes one search, of any size unless `lane` is interactive. A barrier must have run since
    /// it started.
    pub(super) async fn execute_unbatched(
        self: &Arc<Self>,
        search: &Arc<PreparedSearch>,
        scope: Scope,
        lane: Lane,
    ) -> Result<ExecutedSearch> {
        let context = self.clone();
        let shared_search = search.clone();
        let reading = async move { context.read_snapshot(vec![(&shared_search, scope)]).await };
        let mut views = self.snapshots.cluster.run_in_foreground(reading).await?;
        let catalog = views[0].catalog.clone();
        let keys = &self.snapshots.cluster.keys;
        catalog.load_runs(&self.snapshots.cluster).await?;
        let plan = SearchPlan::new(keys, convert_query(keys, &search.query), scope, &catalog);
        let executor = self.create_executor(vec![plan.clone()], lane, search.is_traced);
        for replies in executor.search_runs(&catalog, 0..catalog.runs.len()).await? {
            distribute_replies(&mut views, replies);
        }
        let mut trace =
            executor.trace.as_ref().map(|trace| trace.lock().split_off(0)).unwrap_or_default();
        trace.sort_by_key(|message| message.round);
        Ok(ExecutedSearch { plan, snapshot: views.remove(0), trace })
    }

    /// Returns the ordinals in each run at `run_indexes` that match `query`, or that need extra steps
    /// to decide that.
    pub async fn find_candidates(
        self: &Arc<Self>,
        query: Query,
        catalog: Arc<CatalogView>,
        run_indexes: Vec<usize>,
    ) -> Result<Vec<OrdinalSet>> {
        let request = SearchRequest { query: Some(query), ..SearchRequest::default() };
        let cluster = &self.snapshots.cluster;
        let search = PreparedSearch::new(&cluster.keys, request)?;
        search.check_prefix_lengths(catalog.stored_document_count)?;
        catalog.load_runs(cluster).await?;
        let formula = convert_query(&cluster.keys, &search.query);
        self.clone().list_candidates(formula, catalog, run_indexes).await
    }

    /// Like [`Self::find_candidates`], for a loaded `catalog`.
    pub(super) async fn list_candidates(
        self: Arc<Self>,
        formula: Formula<Condition>,
        catalog: Arc<CatalogView>,
        run_indexes: Vec<usize>,
    ) -> Result<Vec<OrdinalSet>> {
        let plan = SearchPlan::new(&self.snapshots.cluster.keys, formula, Scope::ALL, &catalog);
        let executor = self.create_executor(vec![plan.clone()], Lane::Large, false);
        let mut fetched = Vec::from_iter(catalog.runs.iter().map(|_| FetchedLists::default()));
        for replies in executor.search_runs(&catalog, run_indexes.clone()).await? {
            fetched[replies.run_index] = replies.fetched.into_iter().next().unwrap_or_default();
        }
        if !plan.text.is_empty() {
            let runs = run_indexes.iter().copied();
            search_text(&executor, &catalog, runs.collect(), Some(Scope::ALL), &mut fetched)
                .await?;
        }
        let evaluate_run = |index| plan.evaluate_run(&catalog.runs[index], fetched.get(index));
        Ok(run_indexes.into_iter().map(evaluate_run).collect())
    }

    /// Searches the text of `executed` in the step that follows `previous`, and returns that step.
    pub(super) async fn search_next_step(
        &self,
        executed: &mut ExecutedSearch,
        previous: Option<Scope>,
    ) -> Result<Scope> {
        let ExecutedSearch { plan, snapshot: SnapshotView { catalog, fetched, .. }, trace } =
            executed;
        fetched.resize_with(catalog.runs.len(), FetchedLists::default);
        let list_runs = |scope: Scope, has_segment| {
            Vec::from_iter(catalog.runs.iter().positions(|RunView { run, .. }| {
                run.has_segment() == has_segment && scope.overlaps_shard(run.shard)
            }))
        };
        loop {
            let (step, lane) = select_step(plan, catalog, fetched, previous);
            let runs = list_runs(step.unwrap_or(plan.scope), true);
            let executor = self.create_executor(vec![plan.clone()], lane, !trace.is_empty());
            search_text(&executor, catalog, runs, step, fetched).await?;
            if let Some(messages) = &executor.trace {
                append_later_rounds(trace, messages.lock().split_off(0));
            }
            if let Some(mut step) = step {
                // A record in memory costs far more than a posting, so as few as possible are checked.
                if previous.is_none() {
                    step = step.shorten_step(count_matches(plan, fetched));
                }
                search_text(&executor, catalog, list_runs(step, false), Some(step), fetched)
                    .await?;
                return Ok(step);
            }
        }
    }

    /// Searches the text of the runs of `undecided` again up to `step`, with extra steps for those
    /// documents. The reads do not depend on which these are, or on whether there are any.
    pub(super) async fn decide_texts(
        &self,
        executed: &mut ExecutedSearch,
        step: Scope,
        undecided: Vec<RunMatches>,
    ) -> Result<()> {
        let ExecutedSearch { plan, snapshot: SnapshotView { catalog, fetched, .. }, trace } =
            executed;
        let budget = Arc::default();
        let run_indexes = Vec::from_iter(undecided.iter().map(|run| run.run_index));
        for RunMatches { run_index, ordinals } in undecided {
            let search = fetched[run_index].text.as_mut().expect("the run has an undecided text");
            search.restart_search(Arc::clone(&budget), ordinals);
        }
        let executor = self.create_executor(vec![plan.clone()], Lane::Large, !trace.is_empty());
        search_text(&executor, catalog, run_indexes, Some(step), fetched).await?;
        if let Some(messages) = &executor.trace {
            append_later_rounds(trace, messages.lock().split_off(0));
        }
        Ok(())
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

    async fn read_snapshot(
        &self,
        searches: Vec<(&PreparedSearch, Scope)>,
    ) -> Result<Vec<SnapshotView>> {
        let snapshot = self.snapshots.lock_snapshot().await?;
        let views = searches.into_iter().map(|(search, scope)| SnapshotView {
            index: snapshot.index,
            tail_dates: search
                .page
                .filter(|page| page.order == SortOrder::Date)
                .map(|_| snapshot.tail.list_updated_dates()),
            tail_texts: search.ranked.as_ref().map(|_| snapshot.tail.texts.clone()),
            catalog: snapshot.catalog.clone(),
            hidden: snapshot.hidden.clone(),
            tail: find_tail_candidates(&snapshot, search, scope),
            fetched: Vec::new(),
        });
        Ok(views.collect())
    }
}
