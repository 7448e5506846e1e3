//! Takes a search through its stages: in a batch if it is small, and otherwise by itself.

use std::sync::Arc;

use sealdex_transport::runtimes::get_large_runtime;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc, oneshot};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::batch::SearchContext;
use super::cursor::SortOrder;
use super::dispatch::{BatchOutcomes, QueuedPlans, dispatch_batches};
use super::matches::Matches;
use super::page::select_page;
use super::plan::Plan;
use super::prefilter::apply_pair_filters;
use super::request::{Page, PreparedSearch};
use super::results::{MAX_BATCH_IDS, SearchResults};
use super::tail::{check_tail_candidates, needs_tail_checks};
use crate::cluster::{Cluster, OPERATION_TIMEOUT};
use crate::snapshot::{CatalogView, Snapshots};
use crate::{Error, Result};

const MAX_QUEUED_CALLS: usize = 4096;
const MAX_CONCURRENT_LARGE_SEARCHES: usize = 32;
/// A page that may visit more candidates is not selected on the threads of small searches.
const MAX_FOREGROUND_CANDIDATES: usize = 16_384;

pub(crate) struct Searcher {
    context: Arc<SearchContext>,
    queue: mpsc::Sender<QueuedPlans>,
    large_search_permits: Semaphore,
}

impl Searcher {
    pub fn start(snapshots: Arc<Snapshots>) -> Self {
        let context = Arc::new(SearchContext::new(snapshots));
        let (queue, receiver) = mpsc::channel(MAX_QUEUED_CALLS);
        context.snapshots.cluster.spawn_task(dispatch_batches(context.clone(), receiver));
        Self { context, queue, large_search_permits: Semaphore::new(MAX_CONCURRENT_LARGE_SEARCHES) }
    }

    pub(super) async fn run_search(&self, search: &Arc<PreparedSearch>) -> Result<SearchResults> {
        let batched = match search.runs_alone {
            true => None,
            false => self.join_batch(std::slice::from_ref(search)).await?.swap_remove(0),
        };
        self.finish_search(search, batched).await
    }

    /// Runs `searches` in the next batch.
    pub(super) async fn join_batch(
        &self,
        searches: &[Arc<PreparedSearch>],
    ) -> Result<BatchOutcomes> {
        let catalog = self.context.snapshots.get_searchable_catalog().await?;
        let outcomes = self.queue_plans(searches, catalog)?;
        outcomes.await?
    }

    fn queue_plans(
        &self,
        searches: &[Arc<PreparedSearch>],
        catalog: Arc<CatalogView>,
    ) -> Result<oneshot::Receiver<Result<BatchOutcomes>>> {
        let keys = &self.context.snapshots.cluster.keys;
        let plans = searches
            .iter()
            .map(|search| Plan::new(keys, search, &search.query, &catalog))
            .collect();
        let (reply, receiver) = oneshot::channel();
        if self.queue.try_send(QueuedPlans { plans, reply }).is_err() {
            return Err(Error::Overloaded {
                reason: format!("{MAX_QUEUED_CALLS} searches are waiting"),
            });
        }
        Ok(receiver)
    }

    /// Returns the results of `search`. Unless it runs alone, `batched` is its outcome in a batch.
    pub(super) async fn finish_search(
        &self,
        search: &Arc<PreparedSearch>,
        batched: Option<Matches>,
    ) -> Result<SearchResults> {
        let cluster = &self.context.snapshots.cluster;
        match batched {
            Some(matches) if is_quick(search, &matches) => match search.page {
                Some(page) => Box::pin(select_page(cluster, &search.query, page, matches)).await,
                None => SearchResults::from_matches(cluster, search, matches),
            },
            _ => Box::pin(self.finish_large_search(search.clone(), batched)).await,
        }
    }

    async fn finish_large_search(
        &self,
        search: Arc<PreparedSearch>,
        mut batched: Option<Matches>,
    ) -> Result<SearchResults> {
        let caller_permits = search.caller_permits.clone();
        let _caller_permit = match &caller_permits {
            Some(permits) => Some(acquire_permit(permits, "this caller").await?),
            None => None,
        };
        let _permit = acquire_permit(&self.large_search_permits, "this gateway").await?;
        let context = self.context.clone();
        let task = get_large_runtime().spawn(async move {
            let (context, search, cluster) = (&context, &search, &context.snapshots.cluster);
            let mut has_barrier = !search.runs_alone;
            let attempts = context.snapshots.retry_read(|| {
                let batched = batched.take();
                let needs_barrier = !std::mem::take(&mut has_barrier);
                async move {
                    if needs_barrier {
                        cluster.run_read_barrier().await?;
                    }
                    let matches = match batched {
                        Some(matches) => matches,
                        None => context.run_alone(search).await?,
                    };
                    build_results(cluster, search, matches).await
                }
            });
            attempts.await
        });
        AbortOnDropHandle::new(task).await?
    }
}

async fn acquire_permit<'a>(permits: &'a Semaphore, owner: &str) -> Result<SemaphorePermit<'a>> {
    match timeout(OPERATION_TIMEOUT, permits.acquire()).await {
        Ok(permit) => Ok(permit?),
        Err(_) => Err(Error::Overloaded {
            reason: format!("{owner} has too many large searches running"),
        }),
    }
}

/// Whether the results of `matches` need no I/O and little time.
fn is_quick(search: &PreparedSearch, matches: &Matches) -> bool {
    let is_small = |page: Page| {
        (page.order == SortOrder::Hash && page.limit <= MAX_FOREGROUND_CANDIDATES)
            || matches.count_candidates() <= MAX_FOREGROUND_CANDIDATES
    };
    matches.count_unchecked() == 0
        && (matches.tail.is_empty() || !needs_tail_checks(search))
        && search.page.is_none_or(is_small)
}

async fn build_results(
    cluster: &Arc<Cluster>,
    search: &Arc<PreparedSearch>,
    mut matches: Matches,
) -> Result<SearchResults> {
    check_tail_candidates(search, &mut matches.tail).await?;
    if search.needs_checks {
        Box::pin(apply_pair_filters(cluster, &search.query, &mut matches)).await?;
    }
    if let Some(page) = search.page {
        return select_page(cluster, &search.query, page, matches).await;
    } else if matches.count_unchecked() <= MAX_BATCH_IDS {
        // A failed read is retried here, but ends a stream.
        matches.check_all(cluster, &search.query).await?;
    }
    SearchResults::from_matches(cluster, search, matches)
}
