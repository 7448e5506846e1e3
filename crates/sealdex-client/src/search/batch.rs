//! Gives searches one snapshot, and the replies for each of its runs.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use sealdex_protocol::limits::MAX_POSTINGS_IN_FLIGHT;
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_scheme::search::{FetchedLists, Formula};
use sealdex_transport::Lane;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::execute::Executor;
use super::matches::RunMatches;
use super::plan::{PlannedSearch, SearchPlan};
use super::replies::{RunReplies, store_lists};
use super::request::PreparedSearch;
use super::scope::Scope;
use super::tail::TailSearch;
use super::text::{count_matches, search_text, select_step};
use super::trace::{TraceMessage, append_later_rounds};
use crate::Result;
use crate::formula::{Condition, convert_query, retain_possible};
use crate::snapshot::{CapturedSnapshot, CatalogView, RunView, Snapshots, TailTexts, UpdatedDates};

/// What all searches of a client share.
pub(crate) struct SearchContext {
    pub snapshots: Arc<Snapshots>,
    posting_permits: Arc<Semaphore>,
}

/// What one search keeps of its snapshot, or of a part of it.
pub(super) struct SnapshotView {
    pub index: u64,
    /// See [`Snapshot::operation_count`](crate::snapshot::Snapshot::operation_count).
    pub operation_count: u64,
    /// Only for a page in date order, with the catalog of the whole snapshot.
    pub tail_dates: Option<Box<(Arc<CatalogView>, UpdatedDates)>>,
    /// Only for a page in order of relevance.
    pub tail_texts: Option<TailTexts>,
    pub catalog: Arc<CatalogView>,
    pub hidden: Arc<Vec<Arc<FixedBitSet>>>,
    pub tail: TailSearch,
}

impl SnapshotView {
    /// Takes constant time.
    fn new(snapshot: &CapturedSnapshot, search: &PreparedSearch) -> Self {
        let CapturedSnapshot { catalog, tail_dates, .. } = snapshot;
        Self {
            index: snapshot.index,
            operation_count: snapshot.operation_count,
            tail_dates: search
                .needs_tail_dates()
                .then(|| Box::new((catalog.clone(), tail_dates.clone()))),
            tail_texts: search.ranked.as_ref().map(|_| snapshot.tail_texts.clone()),
            catalog: catalog.clone(),
            hidden: snapshot.hidden.clone(),
            tail: TailSearch::new(snapshot.tail.clone()),
        }
    }

    /// Returns a part of another gateway's snapshot.
    pub fn from_runs(catalog: Arc<CatalogView>, hidden: Arc<Vec<Arc<FixedBitSet>>>) -> Self {
        let (tail_dates, tail_texts, tail) = Default::default();
        Self { index: 0, operation_count: 0, tail_dates, tail_texts, catalog, hidden, tail }
    }

    /// Returns the part that has the local runs, and moves the tail to it.
    pub fn take_local_part(&mut self) -> Self {
        let runs = self.catalog.runs.iter().zip(self.hidden.iter());
        let hidden = runs.filter(|(run, _)| run.is_local()).map(|(_, hidden)| hidden.clone());
        Self {
            tail_dates: self.tail_dates.take(),
            tail_texts: self.tail_texts.take(),
            catalog: self.catalog.get_local_view().clone(),
            hidden: Arc::new(hidden.collect()),
            tail: std::mem::take(&mut self.tail),
            ..*self
        }
    }
}

/// A search whose rounds are complete. If its catalog is partitioned, its parts have yet to run them.
pub(super) struct ExecutedSearch {
    pub plan: Arc<SearchPlan>,
    pub snapshot: SnapshotView,
    /// By run index. It is empty if no run returned a posting.
    pub fetched: Vec<FetchedLists>,
    pub trace: Vec<TraceMessage>,
    /// Whether the limits of a batch apply to its rounds.
    pub is_batched: bool,
}

impl ExecutedSearch {
    pub fn new(plan: Arc<SearchPlan>, snapshot: SnapshotView, is_batched: bool) -> Self {
        Self { plan, snapshot, fetched: Vec::new(), trace: Vec::new(), is_batched }
    }
}

/// What narrows the candidates of a query.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum CandidateSource {
    /// Only the resident indexes, so servers see nothing. Any document may have another term.
    ResidentIndexes,
    /// Those, and the segments on the servers.
    Segments,
}

/// Gives each of `searches` its part of `replies`.
fn distribute_replies(searches: &mut [ExecutedSearch], replies: RunReplies) {
    for (search, lists) in searches.iter_mut().zip(replies.fetched) {
        store_lists(&mut search.fetched, &search.snapshot.catalog, replies.run_index, lists);
    }
}

impl SearchContext {
    pub fn new(snapshots: Arc<Snapshots>) -> Self {
        Self { snapshots, posting_permits: Arc::new(Semaphore::new(MAX_POSTINGS_IN_FLIGHT)) }
    }

    /// `catalog` must be loaded.
    pub(super) fn plan_search(
        &self,
        search: &PreparedSearch,
        scope: Scope,
        catalog: &CatalogView,
    ) -> Arc<SearchPlan> {
        let keys = &self.snapshots.cluster.keys;
        SearchPlan::new(keys, convert_query(keys, &search.query), scope, catalog)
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
        let is_searchable = expected.is_loaded() && !expected.is_partitioned();
        let run_count = if is_searchable { expected.runs.len() } else { 0 };
        let groups = executor.partition_runs(&expected, 0..run_count);
        let contacted = Vec::from_iter(groups.iter().filter_map(|group| group.server));
        let (witness_sender, barrier) = self.snapshots.cluster.log.begin_read_barrier(&contacted);
        let early =
            executor.search_groups(&expected, groups, Some(witness_sender)).collect::<Vec<_>>();
        let take_snapshot = async {
            barrier.await?;
            self.read_snapshot(searches.iter().map(|(search, _)| &**search).collect()).await
        };
        let (early, views) = tokio::try_join!(biased; early.map(Ok), take_snapshot)?;
        let catalog = views[0].catalog.clone();
        let executed = searches.iter().zip(views);
        let mut executed = Vec::from_iter(
            executed.map(|((_, plan), view)| ExecutedSearch::new(plan.clone(), view, true)),
        );
        if catalog.is_partitioned() {
            if !catalog.is_loaded() {
                Box::pin(catalog.load_runs(&self.snapshots.cluster)).await?;
            }
            return Ok(executed.into_iter().map(Some).collect());
        }

        // A group that failed is repeated here, as its segments may have been merged or moved. So is
        // a run whose segment was rebuilt, because other keywords may be resident in that one.
        let mut answered = FixedBitSet::with_capacity(catalog.runs.len());
        for replies in early.into_iter().flatten().flatten() {
            let run = &expected.runs[replies.run_index].run;
            if let Some(run_index) = catalog.get_run_index(run.id)
                && catalog.runs[run_index].run.segment.id == run.segment.id
            {
                answered.insert(run_index);
                distribute_replies(&mut executed, RunReplies { run_index, ..replies });
            }
        }
        for replies in executor.search_runs(&catalog, Vec::from_iter(answered.zeroes())).await? {
            distribute_replies(&mut executed, replies);
        }
        let outcomes = executed.into_iter();
        Ok(outcomes.map(|search| (!search.plan.is_too_large()).then_some(search)).collect())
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
        let reading = async move { context.read_snapshot(vec![&shared_search]).await };
        let view = self.snapshots.cluster.run_in_foreground(reading).await?.remove(0);
        view.catalog.load_runs(&self.snapshots.cluster).await?;
        self.execute_alone(search, scope, view, lane).await
    }

    /// Like [`Self::execute_unbatched`], on the loaded runs of `view`.
    pub(super) async fn execute_alone(
        &self,
        search: &PreparedSearch,
        scope: Scope,
        view: SnapshotView,
        lane: Lane,
    ) -> Result<ExecutedSearch> {
        let catalog = view.catalog.clone();
        let plan = self.plan_search(search, scope, &catalog);
        let mut executed = ExecutedSearch::new(plan.clone(), view, lane == Lane::Interactive);
        if catalog.is_partitioned() {
            return Ok(executed);
        }
        let executor = self.create_executor(vec![plan], lane, search.is_traced);
        for replies in executor.search_runs(&catalog, 0..catalog.runs.len()).await? {
            distribute_replies(std::slice::from_mut(&mut executed), replies);
        }
        if let Some(messages) = &executor.trace {
            append_later_rounds(&mut executed.trace, messages.lock().split_off(0));
        }
        Ok(executed)
    }

    /// Returns the ordinals in each run at `run_indexes` that match `formula`, or that need extra steps
    /// to decide that. These runs must be local, and `catalog` loaded.
    pub(super) async fn list_candidates(
        self: Arc<Self>,
        formula: Formula<Condition>,
        catalog: Arc<CatalogView>,
        run_indexes: Vec<usize>,
        source: CandidateSource,
    ) -> Result<Vec<OrdinalSet>> {
        if source == CandidateSource::ResidentIndexes {
            let list_possible = |index: usize| {
                let run = &catalog.runs[index];
                let mut ordinals = OrdinalSet::from_all_documents(run.descriptor.document_count);
                retain_possible(&formula, &run.get_index().resident, &mut ordinals, true);
                ordinals
            };
            return Ok(run_indexes.into_iter().map(list_possible).collect());
        }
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
        let ExecutedSearch { plan, snapshot: SnapshotView { catalog, .. }, fetched, trace, .. } =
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
        let ExecutedSearch { plan, snapshot: SnapshotView { catalog, .. }, fetched, trace, .. } =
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

    pub(super) fn create_executor(
        &self,
        plans: Vec<Arc<SearchPlan>>,
        lane: Lane,
        is_traced: bool,
    ) -> Arc<Executor> {
        Arc::new(Executor {
            cluster: self.snapshots.cluster.clone(),
            posting_permits: self.posting_permits.clone(),
            plans,
            parts: None,
            lane,
            trace: is_traced.then(Mutex::default),
        })
    }

    async fn read_snapshot(&self, searches: Vec<&PreparedSearch>) -> Result<Vec<SnapshotView>> {
        if let [search @ PreparedSearch { pinned: Some(pinned), .. }] = searches[..] {
            return Ok(vec![SnapshotView::new(pinned, search)]);
        }
        let snapshot = CapturedSnapshot::new(&*self.snapshots.lock_snapshot().await?);
        Ok(searches.into_iter().map(|search| SnapshotView::new(&snapshot, search)).collect())
    }
}
