//! Takes a search through its stages. What is expensive runs on the threads of large searches.

use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use sealdex_transport::Lane;
use sealdex_transport::runtimes::get_large_runtime;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc, oneshot};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::batch::{ExecutedSearch, SearchContext};
use super::collector::{
    CountCollector, FieldOrderCollector, PageCollector, RelevanceCollector, collect_matches,
};
use super::cursor::SortOrder;
use super::dispatch::{BatchOutcomes, QueuedSearches, dispatch_batches};
use super::mask::{Mask, WallCache, mask_matches};
use super::matches::Matches;
use super::plan::SearchPlan;
use super::ranking::Ranking;
use super::request::PreparedSearch;
use super::results::SearchResults;
use super::scope::Scope;
use super::tail::check_tail_candidates;
use super::text::count_matches;
use crate::cluster::OPERATION_TIMEOUT;
use crate::formula::convert_query;
use crate::snapshot::Snapshots;
use crate::{Error, Result};

const MAX_QUEUED_CALLS: usize = 4096;
const MAX_CONCURRENT_LARGE_SEARCHES: usize = 32;
/// A page that may sort more candidates is not selected on the threads of small searches.
const MAX_FOREGROUND_SORTED_CANDIDATES: u64 = 16_384;

/// What a search has found in one scope.
struct ScopeOutcome {
    results: SearchResults,
    /// Set if the page is not full and more shards follow.
    next_scope: Option<Scope>,
    has_used_servers: bool,
}

pub(crate) struct Searcher {
    context: Arc<SearchContext>,
    walls: WallCache,
    queue: mpsc::Sender<QueuedSearches>,
    large_search_permits: Semaphore,
    /// The searches that have sent a scan or a probe.
    pub server_search_count: AtomicU64,
}

impl Searcher {
    pub fn start(snapshots: Arc<Snapshots>) -> Arc<Self> {
        let walls =
            WallCache::new(snapshots.cluster.memory.get_share_bytes(crate::MemoryShare::Walls));
        let context = Arc::new(SearchContext::new(snapshots));
        let (queue, receiver) = mpsc::channel(MAX_QUEUED_CALLS);
        context.snapshots.cluster.spawn_task(dispatch_batches(context.clone(), receiver));
        Arc::new(Self {
            context,
            walls,
            queue,
            large_search_permits: Semaphore::new(MAX_CONCURRENT_LARGE_SEARCHES),
            server_search_count: AtomicU64::new(0),
        })
    }

    pub(super) async fn run_search(
        self: &Arc<Self>,
        search: &Arc<PreparedSearch>,
    ) -> Result<SearchResults> {
        let batched = self.try_batch(search, None).await?;
        self.finish_search(search, batched).await
    }

    /// Executes `searches` in the next batch: in `scope`, or else each in its first scope.
    pub(super) async fn join_batch(
        &self,
        searches: &[Arc<PreparedSearch>],
        scope: Option<Scope>,
    ) -> Result<BatchOutcomes> {
        let catalog = self.context.snapshots.get_searchable_catalog().await?;
        let searches = searches.iter().map(|search| {
            let keys = &self.context.snapshots.cluster.keys;
            let formula = convert_query(keys, &search.query);
            let scope = scope.unwrap_or_else(|| Scope::new(search, &catalog));
            (search.clone(), SearchPlan::new(keys, formula, scope, &catalog))
        });
        let (reply, outcomes) = oneshot::channel();
        if self.queue.try_send(QueuedSearches { searches: searches.collect(), reply }).is_err() {
            return Err(Error::Overloaded {
                reason: format!("{MAX_QUEUED_CALLS} searches are waiting"),
            });
        }
        drop(catalog);
        outcomes.await?
    }

    /// Returns the results of `search`, given its outcome in a batch if it has one.
    pub(super) async fn finish_search(
        self: &Arc<Self>,
        search: &Arc<PreparedSearch>,
        mut batched: Option<ExecutedSearch>,
    ) -> Result<SearchResults> {
        let mut scope = match &batched {
            Some(executed) => executed.plan.scope,
            None => Scope::new(search, &self.context.snapshots.get_cached_catalog()),
        };
        // Each wider scope includes the previous one, so that a page comes from one snapshot.
        loop {
            let foreground_outcome =
                match batched.take_if(|executed| fits_foreground(search, executed)) {
                    Some(executed) => self.build_results(search, executed).await.ok(),
                    None => None,
                };
            // If the search of a wall has failed, a large search retries it.
            let outcome = match foreground_outcome {
                Some(outcome) => outcome,
                None => Box::pin(self.finish_large_search(search.clone(), scope, batched)).await?,
            };
            let Some(next_scope) = outcome.next_scope else { return Ok(outcome.results) };
            scope = next_scope;
            batched = match search.is_batchable && !outcome.has_used_servers {
                // Resident keywords share no message with a batch, and its barrier has already run.
                true => {
                    let execution =
                        self.context.execute_unbatched(search, scope, Lane::Interactive);
                    let executed = Box::pin(execution).await.ok();
                    executed.filter(|executed| !executed.plan.is_too_large.load(Ordering::Relaxed))
                }
                false => Box::pin(self.try_batch(search, Some(scope))).await?,
            };
        }
    }

    async fn try_batch(
        &self,
        search: &Arc<PreparedSearch>,
        scope: Option<Scope>,
    ) -> Result<Option<ExecutedSearch>> {
        match search.is_batchable {
            true => Ok(self.join_batch(std::slice::from_ref(search), scope).await?.swap_remove(0)),
            false => Ok(None),
        }
    }

    async fn finish_large_search(
        self: &Arc<Self>,
        search: Arc<PreparedSearch>,
        scope: Scope,
        mut batched: Option<ExecutedSearch>,
    ) -> Result<ScopeOutcome> {
        let caller_permits = search.caller_permits.clone();
        let _caller_permit = match &caller_permits {
            Some(permits) => Some(acquire_permit(permits, "this caller").await?),
            None => None,
        };
        let _permit = acquire_permit(&self.large_search_permits, "this gateway").await?;
        let searcher = self.clone();
        let task = get_large_runtime().spawn(async move {
            let searcher = &searcher;
            let search = &search;
            let snapshots = &searcher.context.snapshots;
            let mut has_barrier = search.is_batchable;
            let attempts = snapshots.retry_read(|| {
                let batched = batched.take();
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
                    searcher.build_results(search, executed).await
                }
            });
            attempts.await
        });
        AbortOnDropHandle::new(task).await?
    }

    async fn build_results(
        &self,
        search: &Arc<PreparedSearch>,
        mut executed: ExecutedSearch,
    ) -> Result<ScopeOutcome> {
        let has_used_servers = executed.plan.has_used_servers.load(Ordering::Relaxed);
        if has_used_servers {
            self.server_search_count.fetch_add(1, Ordering::Relaxed);
        }
        search.check_facet_indexes(&executed.snapshot.catalog)?;
        let mut previous_step = None;
        loop {
            let mut step = executed.plan.scope;
            if !executed.plan.text.is_empty() {
                search.check_prefix_lengths(executed.snapshot.catalog.stored_document_count)?;
                step =
                    Box::pin(self.context.search_next_step(&mut executed, previous_step)).await?;
            }
            let mask = Mask::load(&self.context, &self.walls, search, &executed).await?;
            let mut matches = self.decide_matches(&mask, search, &mut executed, step).await?;
            check_tail_candidates(search, &mut matches.tail).await?;
            let facets = search.facets.as_ref();
            let facets = facets.map(|facets| collect_matches(facets, &mut matches)).transpose()?;
            let keys = &self.context.snapshots.cluster.keys;
            let mut results = match search.page {
                Some(page) if let Some(query) = &search.ranked => {
                    let ranking = Ranking::new(search, query, &executed, &mask, &matches);
                    let ranking = &Box::pin(ranking).await?;
                    let (limit, after) = (page.limit, search.ranked_after.as_ref());
                    let collector =
                        (RelevanceCollector { keys, ranking, limit, after }, CountCollector);
                    let ((ids, scores, cursor), match_count) =
                        collect_matches(&collector, &mut matches)?;
                    let count = if page.skip_count { ids.len() } else { match_count };
                    SearchResults::from_page(ids, count, cursor, take(&mut matches.trace))
                        .with_scores(scores)
                        .with_hits(search, keys, matches)
                }
                Some(page) if let Some((order, after)) = search.field_order.as_deref() => {
                    let (limit, after) = (page.limit, after.as_ref());
                    let collector =
                        (FieldOrderCollector { keys, order, limit, after }, CountCollector);
                    let ((ids, cursor), match_count) = collect_matches(&collector, &mut matches)?;
                    let count = if page.skip_count { ids.len() } else { match_count };
                    SearchResults::from_page(ids, count, cursor, take(&mut matches.trace))
                        .with_hits(search, keys, matches)
                }
                Some(page) => {
                    let collector =
                        (PageCollector::new(keys, page, &executed.snapshot), CountCollector);
                    let ((ids, cursor), match_count) = collect_matches(&collector, &mut matches)?;
                    let count = if page.skip_count { ids.len() } else { match_count };
                    SearchResults::from_page(ids, count, cursor, take(&mut matches.trace))
                        .with_hits(search, keys, matches)
                }
                None if search.keeps_matches => SearchResults::keep_matches(matches),
                None => SearchResults::from_matches(matches)?,
            };
            results.facets = facets.map(Box::new);
            let ExecutedSearch { plan, snapshot, .. } = &executed;
            if results.cursor().is_some() {
                return Ok(ScopeOutcome { results, next_scope: None, has_used_servers });
            } else if step.ends_with_scope(plan.scope) {
                let next_scope =
                    plan.scope.widen(results.count(), count_matches(plan, &snapshot.fetched));
                return Ok(ScopeOutcome { results, next_scope, has_used_servers });
            }
            previous_step = Some(step);
        }
    }

    /// Returns the matches in the runs. Only once the walls have left a document does its text get
    /// extra steps, and the search fails if those do not suffice.
    async fn decide_matches(
        &self,
        mask: &Mask<'_>,
        search: &PreparedSearch,
        executed: &mut ExecutedSearch,
        step: Scope,
    ) -> Result<Matches> {
        let (matches, undecided) = mask_matches(mask, search, executed, step).await;
        if undecided.is_empty() {
            return Ok(matches);
        }
        Box::pin(self.context.decide_texts(executed, step, undecided)).await?;
        let (matches, undecided) = Box::pin(mask_matches(mask, search, executed, step)).await;
        match undecided.iter().all(|run| run.ordinals.is_empty()) {
            true => Ok(matches),
            false => Err(Error::from_undecided_query()),
        }
    }
}

/// Whether the results of `executed` need little time.
fn fits_foreground(search: &PreparedSearch, executed: &ExecutedSearch) -> bool {
    let catalog = &executed.snapshot.catalog;
    let sorted_count = search.page.map_or(0, |page| match page.order {
        SortOrder::Hash => page.limit as u64,
        SortOrder::Relevance if executed.plan.text.is_empty() => page.limit as u64,
        SortOrder::Date | SortOrder::Relevance | SortOrder::Field => u64::MAX,
    });
    // Counting a match costs about as much as sorting it.
    let sorted_count = if search.facets.is_some() { u64::MAX } else { sorted_count };
    !executed.plan.has_many_candidates(catalog)
        && sorted_count.min(executed.plan.estimate_candidates(catalog))
            <= MAX_FOREGROUND_SORTED_CANDIDATES
}

async fn acquire_permit<'a>(permits: &'a Semaphore, owner: &str) -> Result<SemaphorePermit<'a>> {
    match timeout(OPERATION_TIMEOUT, permits.acquire()).await {
        Ok(permit) => Ok(permit?),
        Err(_) => Err(Error::Overloaded {
            reason: format!("{owner} has too many large searches running"),
        }),
    }
}
