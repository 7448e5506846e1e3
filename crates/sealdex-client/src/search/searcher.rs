//! Takes a search through its stages. What is expensive runs on the threads of large searches.

use std::mem::take;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use futures::FutureExt;
use sealdex_scheme::ranking::Weights;
use sealdex_text::query::Query;
use sealdex_transport::Lane;
use sealdex_transport::runtimes::get_large_runtime;
use sealdex_transport::waits::inherit_timeline;
use smallvec::SmallVec;
use tokio_util::task::AbortOnDropHandle;

use super::batch::{ExecutedSearch, SearchContext, SnapshotView};
use super::collector::{PageBasis, PartialResults, ResultCollector};
use super::dispatch::BatchQueue;
use super::evaluate::Evaluator;
use super::mask::Mask;
use super::permits::{LargeSearchLimit, MAX_CONCURRENT_LARGE_SEARCHES, MAX_WEIGHT};
use super::plan::{PlannedSearch, SearchPlan};
use super::ranking::{MIN_SAMPLE_TEXTS, SampleSums, sum_sample};
use super::request::PreparedSearch;
use super::results::SearchResults;
use super::scatter::{AskPart, Division, PartService, Scatter, ScatteredSearch};
use super::scope::Scope;
use super::workload::Workload;
use crate::Result;
use crate::formula::get_pattern;
use crate::snapshot::{CatalogView, HashedRecord, RunView, Snapshots};

/// A search that has yet to get its results in `scope`.
pub(super) struct PendingSearch {
    scope: Scope,
    /// Its outcome in a batch, unless it is too large for one.
    batched: Option<ExecutedSearch>,
    /// The parts that were prefetched beside that batch.
    prefetched: Option<Arc<Division>>,
}

/// What a search has found in one scope.
struct ScopeOutcome {
    results: SearchResults,
    /// Set if the page is not full and more shards follow.
    next_scope: Option<Scope>,
    has_used_servers: bool,
}

/// The results of a search, or where it continues.
pub(super) type SearchProgress = ControlFlow<SearchResults, PendingSearch>;

pub(crate) struct Searcher {
    context: Arc<SearchContext>,
    evaluator: Arc<Evaluator>,
    scatter: Arc<Scatter>,
    queue: BatchQueue<PlannedSearch, PendingSearch>,
    large_searches: LargeSearchLimit,
    /// The searches that have sent a scan or a probe.
    pub server_search_count: AtomicU64,
    /// Answers other gateways while it exists.
    _service: Arc<PartService>,
}

impl Searcher {
    pub fn start(snapshots: Arc<Snapshots>) -> Arc<Self> {
        let context = Arc::new(SearchContext::new(snapshots.clone()));
        let evaluator = Arc::new(Evaluator::start(context.clone()));
        let scatter = Arc::new(Scatter::new(snapshots.clone()));
        let (shared_evaluator, shared_scatter) = (evaluator.clone(), scatter.clone());
        let queue = BatchQueue::start(&snapshots, move |searches: Vec<PlannedSearch>| {
            let context = shared_evaluator.context.clone();
            // The rounds of all parts run beside the barrier, on the runs that the snapshot will probably have.
            let expected = context.snapshots.get_cached_catalog();
            let (start_time, mut prefetched) = (Instant::now(), None);
            if expected.is_partitioned()
                && expected.is_loaded()
                && context.snapshots.has_recent_barrier()
            {
                prefetched = Some(shared_scatter.prefetch_parts(&searches, &expected));
                let parts = searches.iter().map(|(search, plan)| (&**search, plan.id, plan.scope));
                shared_evaluator.prefetch_parts(parts, expected.get_local_view());
            }
            async move {
                let outcomes = context
                    .snapshots
                    .retry_search(false, || context.execute_batch(&searches))
                    .await?;
                context.snapshots.record_barrier(start_time);
                let pending = searches.iter().zip(outcomes).map(|((_, plan), batched)| {
                    PendingSearch { scope: plan.scope, batched, prefetched: prefetched.clone() }
                });
                Ok(pending.collect())
            }
        });
        Arc::new(Self {
            context,
            _service: PartService::start(evaluator.clone()),
            evaluator,
            scatter,
            queue,
            large_searches: LargeSearchLimit::new(MAX_CONCURRENT_LARGE_SEARCHES),
            server_search_count: AtomicU64::new(0),
        })
    }

    pub fn get_snapshots(&self) -> &Arc<Snapshots> {
        &self.context.snapshots
    }

    /// See [`Scatter::ask_parts`].
    pub async fn ask_parts<'a>(&self, runs: Vec<RunView>, ask_part: &'a AskPart<'a>) {
        self.scatter.ask_parts(runs, ask_part).await
    }

    pub(super) async fn run_search(
        self: &Arc<Self>,
        search: &Arc<PreparedSearch>,
    ) -> Result<SearchResults> {
        let pending = self.try_batch(search, None).await?;
        self.finish_search(search, ControlFlow::Continue(pending)).await
    }

    /// Executes `searches` in the next batch: in `scope`, or else each in its first scope.
    pub(super) async fn join_batch(
        &self,
        searches: &[Arc<PreparedSearch>],
        scope: Option<Scope>,
    ) -> Result<SmallVec<[PendingSearch; 1]>> {
        let catalog = self.context.snapshots.get_searchable_catalog().await?;
        let planned = SmallVec::<[_; 1]>::from_iter(searches.iter().map(|search| {
            let scope = scope.unwrap_or_else(|| Scope::new(search, &catalog));
            (search.clone(), self.context.plan_search(search, scope, &catalog))
        }));
        drop(catalog);
        self.queue.join_batch(planned).await
    }

    async fn try_batch(
        &self,
        search: &Arc<PreparedSearch>,
        scope: Option<Scope>,
    ) -> Result<PendingSearch> {
        if search.is_batchable {
            return Ok(self.join_batch(std::slice::from_ref(search), scope).await?.swap_remove(0));
        }
        let get_first_scope = || Scope::new(search, &self.context.snapshots.get_cached_catalog());
        Ok(PendingSearch {
            scope: scope.unwrap_or_else(get_first_scope),
            batched: None,
            prefetched: None,
        })
    }

    pub(super) async fn finish_search(
        self: &Arc<Self>,
        search: &Arc<PreparedSearch>,
        mut progress: SearchProgress,
    ) -> Result<SearchResults> {
        loop {
            progress = match progress {
                ControlFlow::Break(results) => return Ok(results),
                ControlFlow::Continue(pending) => {
                    self.search_in_foreground(search, pending).await?
                }
            };
            if let ControlFlow::Continue(pending) = progress {
                let outcome = self.finish_large_search(search.clone(), pending).boxed().await?;
                progress = self.widen_scope(search, outcome).await?;
            }
        }
    }

    /// Continues `search` until it has its results, or turns out to be large.
    pub(super) async fn search_in_foreground(
        &self,
        search: &Arc<PreparedSearch>,
        mut pending: PendingSearch,
    ) -> Result<SearchProgress> {
        let fits_foreground = |executed: &mut ExecutedSearch| {
            let ExecutedSearch { plan, snapshot, .. } = executed;
            snapshot.tail.try_find_candidates(search, plan.scope)
                && self.get_workload(search, plan, &snapshot.catalog).fits_foreground()
        };
        // If the search of a wall or of a part has failed, a large search retries it.
        while let Some(executed) = pending.batched.take_if(fits_foreground)
            && let Ok(outcome) = self
                .build_results(search, executed, pending.prefetched.take(), Lane::Interactive)
                .await
        {
            match self.widen_scope(search, outcome).await? {
                ControlFlow::Continue(next) => pending = next,
                results => return Ok(results),
            }
        }
        Ok(ControlFlow::Continue(pending))
    }

    /// Each wider scope includes the previous one, so that a page comes from one snapshot.
    async fn widen_scope(
        &self,
        search: &Arc<PreparedSearch>,
        outcome: ScopeOutcome,
    ) -> Result<SearchProgress> {
        let Some(scope) = outcome.next_scope else {
            return Ok(ControlFlow::Break(outcome.results));
        };
        Ok(ControlFlow::Continue(match search.is_batchable && !outcome.has_used_servers {
            // Resident keywords share no message with a batch, and its barrier has already run.
            true => {
                let execution = self.context.execute_unbatched(search, scope, Lane::Interactive);
                let executed = execution.boxed().await.ok();
                PendingSearch {
                    scope,
                    batched: executed.filter(|done| !done.plan.is_too_large()),
                    prefetched: None,
                }
            }
            false => self.try_batch(search, Some(scope)).boxed().await?,
        }))
    }

    /// Returns the work of the largest part of `search`.
    fn get_workload<'a>(
        &self,
        search: &'a PreparedSearch,
        plan: &'a SearchPlan,
        catalog: &'a Arc<CatalogView>,
    ) -> Workload<'a> {
        Workload { search, plan, catalog, document_count: self.scatter.count_largest_part(catalog) }
    }

    fn estimate_weight(&self, search: &PreparedSearch, scope: Scope) -> u32 {
        let catalog = &self.context.snapshots.get_cached_catalog();
        if !search.is_batchable || !catalog.is_loaded() {
            return MAX_WEIGHT;
        }
        let plan = &self.context.plan_search(search, scope, catalog);
        self.get_workload(search, plan, catalog)
            .estimate_weight(&self.context.snapshots.cluster.keys)
    }

    async fn finish_large_search(
        self: &Arc<Self>,
        search: Arc<PreparedSearch>,
        PendingSearch { scope, mut batched, mut prefetched }: PendingSearch,
    ) -> Result<ScopeOutcome> {
        let searcher = self.clone();
        let task = get_large_runtime().spawn(inherit_timeline(async move {
            let searcher = &searcher;
            let search = &search;
            let snapshots = &searcher.context.snapshots;
            // A permit that the busy threads of small searches took or returned would be held idle.
            let weight = match &batched {
                Some(executed) if !executed.snapshot.tail.is_complete() => MAX_WEIGHT,
                _ => searcher.estimate_weight(search, scope),
            };
            let mut _caller_permit = None;
            if let Some(limit) = &search.caller_limit {
                _caller_permit = Some(limit.acquire_permit(weight, "this caller").await?);
            }
            let _permit = searcher.large_searches.acquire_permit(weight, "this gateway").await?;
            let mut has_barrier = search.is_batchable;
            let has_text = (search.query)
                .has_leaf(|leaf| matches!(leaf, Query::Prefix(_)) || get_pattern(leaf).is_some());
            let attempts = snapshots.retry_search(has_text, || {
                let (batched, prefetched) = (batched.take(), prefetched.take());
                let needs_barrier = !take(&mut has_barrier);
                async move {
                    if needs_barrier {
                        snapshots.cluster.log.run_read_barrier().await?;
                    }
                    let executed = match batched {
                        Some(executed) => executed,
                        None => {
                            searcher.context.execute_unbatched(search, scope, Lane::Large).await?
                        }
                    };
                    searcher.build_results(search, executed, prefetched, Lane::Large).await
                }
            });
            attempts.await
        }));
        AbortOnDropHandle::new(task).await?
    }

    async fn build_results(
        &self,
        search: &Arc<PreparedSearch>,
        mut executed: ExecutedSearch,
        prefetched: Option<Arc<Division>>,
        lane: Lane,
    ) -> Result<ScopeOutcome> {
        executed.snapshot.tail.find_candidates(search, executed.plan.scope).await?;
        let (keys, catalog) = (&self.context.snapshots.cluster.keys, &executed.snapshot.catalog);
        if !executed.plan.text.is_empty() {
            search.check_prefix_lengths(catalog.stored_document_count)?;
        }
        let walls = search.restriction.get_walls(keys);
        let local_runs = catalog.get_local_view();
        let mask = Mask::load(&self.context, &self.evaluator.walls, search, &*walls, local_runs);
        let mask = &mask.await?;
        let (basis, partial, tail) = if catalog.is_partitioned() {
            let wall_keys = walls.iter().map(|wall| wall.key).collect();
            self.gather_parts(search, mask, wall_keys, &mut executed, prefetched, lane)
                .boxed()
                .await?
        } else {
            let weights = weigh_terms(search, &executed.snapshot, mask, async |_| Ok(Vec::new()));
            let basis = PageBasis::new(search, &executed.snapshot, weights.await?);
            let evaluation = self.evaluator.evaluate_part(search, mask, &basis, &mut executed);
            let (partial, tail) = evaluation.await?;
            (basis, partial, tail)
        };
        let PartialResults { has_used_servers, text_match_count, text_bytes, .. } = partial;
        if has_used_servers {
            self.server_search_count.fetch_add(1, Ordering::Relaxed);
        }
        let collector = ResultCollector::new(keys, search, &basis);
        let results = collector.build_results(partial, &executed.snapshot, tail)?;
        let scope = executed.plan.scope;
        let mut next_scope = scope.widen(results.count(), text_match_count);
        if executed.snapshot.catalog.is_partitioned() {
            next_scope = next_scope
                .map(|next| next.limit_to_first_step(scope, text_match_count, text_bytes));
        }
        let next_scope = next_scope.filter(|_| results.cursor().is_none());
        Ok(ScopeOutcome { results, next_scope, has_used_servers })
    }

    /// Returns, for each term of the ranked `search`, the visible texts in which it is prominent, in
    /// the sample that admits `min_text_count` texts.
    pub(super) async fn count_prominent_texts(
        &self,
        search: &Arc<PreparedSearch>,
        min_text_count: u64,
    ) -> Result<Vec<u64>> {
        let query = &**search.ranked.as_ref().expect("the search is ranked");
        let mut _caller_permit = None;
        if let Some(limit) = &search.caller_limit {
            _caller_permit = Some(limit.acquire_permit(MAX_WEIGHT, "this caller").await?);
        }
        let _permit = self.large_searches.acquire_permit(MAX_WEIGHT, "this gateway").await?;
        let (context, lane) = (&self.context, Lane::Large);
        let snapshot = &mut context.execute_unbatched(search, Scope::ALL, lane).await?.snapshot;
        let local = snapshot.take_local_part();
        let walls = search.restriction.get_walls(&context.snapshots.cluster.keys);
        let mask = Mask::load(context, &self.evaluator.walls, search, &*walls, &local.catalog);
        let wall_keys = walls.iter().map(|wall| wall.key).collect();
        let scattered = ScatteredSearch {
            scatter: &self.scatter,
            search,
            wall_keys,
            snapshot,
            lane,
            prefetched: None,
        };
        let sum_foreign_runs = |bit_count| scattered.sum_samples(bit_count);
        let mask = &mask.await?;
        let sums = sum_sample(search, (query, min_text_count), &local, mask, sum_foreign_runs);
        Ok(sums.await?.into_sums().prominent_counts)
    }

    /// Searches the local runs and the tail, while owners search the other runs.
    async fn gather_parts(
        &self,
        search: &Arc<PreparedSearch>,
        mask: &Mask<'_>,
        wall_keys: Vec<u128>,
        ExecutedSearch { plan, snapshot, is_batched, .. }: &mut ExecutedSearch,
        prefetched: Option<Arc<Division>>,
        lane: Lane,
    ) -> Result<(PageBasis, PartialResults, Vec<HashedRecord>)> {
        let local = snapshot.take_local_part();
        let scattered = ScatteredSearch {
            scatter: &self.scatter,
            search,
            wall_keys,
            snapshot,
            lane,
            prefetched,
        };
        let weights = weigh_terms(search, &local, mask, |bits| scattered.sum_samples(bits)).await?;
        let basis = PageBasis::new(search, snapshot, weights);
        let search_local_part = async {
            let execution = self.evaluator.execute_part(
                search,
                (plan.id, plan.scope),
                local,
                (lane, *is_batched),
            );
            self.evaluator.evaluate_part(search, mask, &basis, &mut execution.await?).await
        };
        let search_other_parts = scattered.collect_results(plan, &basis, *is_batched);
        let (others, (partial, tail)) =
            tokio::try_join!(biased; search_other_parts, search_local_part)?;
        let collector = ResultCollector::new(&self.context.snapshots.cluster.keys, search, &basis);
        let merge = |left, right| collector.merge_partials(left, right);
        let partial = others.into_iter().fold(partial, merge);
        Ok((basis, partial, tail))
    }
}

/// Returns the weights of a ranked search: those in its cursor, or else see [`sum_sample`].
async fn weigh_terms<F: Future<Output = Result<Vec<SampleSums>>>>(
    search: &PreparedSearch,
    local: &SnapshotView,
    mask: &Mask<'_>,
    sum_foreign_runs: impl Fn(u32) -> F,
) -> Result<Option<Weights>> {
    Ok(match (&search.ranked, &search.ranked_after) {
        (None, _) => None,
        (Some(_), Some(after)) => Some(after.weights.clone()),
        (Some(query), None) => {
            let sums = sum_sample(search, (query, MIN_SAMPLE_TEXTS), local, mask, sum_foreign_runs);
            Some(Box::pin(sums).await?.compute_weights())
        }
    })
}
