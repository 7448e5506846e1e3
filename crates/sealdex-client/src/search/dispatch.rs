//! Divides the queued searches into batches, and decides when each batch starts.

use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use super::batch::{ExecutedSearch, SearchContext};
use super::pacing::{BUSY_BATCH_SEARCHES, BatchPacer};
use super::plan::PlannedSearch;
use crate::Result;

/// A batch takes no further call once it has this many searches.
pub(super) const MAX_BATCH_SEARCHES: usize = 256;
/// With this many calls queued, a batch starts although more are arriving.
const MAX_AWAITED_CALLS: usize = 128;
const MAX_CONCURRENT_BATCHES: usize = 128;
/// A batch starts when the previous one ends, or after this long for each server in the cluster.
/// That bounds the message rate of a gateway at any cluster size.
const BATCH_INTERVAL_PER_SERVER: Duration = Duration::from_micros(100);
/// A batch calls most servers, so on a fast network the next one waits although it has ended
/// (`journal/decisions/log/shared-barriers.md`).
const MIN_SPACING_PER_20_SERVERS: Duration = Duration::from_millis(1);

/// After a small batch the next one need not wait for its end, while the running batches times the
/// servers are fewer than this (`journal/decisions/search/batch-pipelining.md`).
const MAX_SPARSE_SERVER_BATCHES: usize = 30;

/// A search is `None` if it is too large for a batch.
pub(super) type BatchOutcomes = SmallVec<[Option<ExecutedSearch>; 1]>;

/// The searches of one call, which join the same batch. Usually there is one.
pub(super) struct QueuedSearches {
    pub searches: SmallVec<[PlannedSearch; 1]>,
    pub reply: oneshot::Sender<Result<BatchOutcomes>>,
}

pub(super) async fn dispatch_batches(
    context: Arc<SearchContext>,
    mut queue: mpsc::Receiver<QueuedSearches>,
) {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_BATCHES));
    let mut pacer = BatchPacer::new();
    while let Ok(permit) = permits.clone().acquire_owned().await
        && let Some(first) = queue.recv().await
    {
        let running_count = MAX_CONCURRENT_BATCHES - permits.available_permits();
        if running_count > 1 {
            pacer.record_overlap();
        }
        wait_for_ready_searches(&queue).await;
        let server_count = context.snapshots.cluster.log.count_scaling_servers();
        let capacity = MAX_BATCH_SEARCHES.min(queue.len() + 1);
        let (mut searches, mut replies) =
            (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        let mut next = Some(first);
        while let Some(QueuedSearches { searches: queued, reply }) = next {
            if !reply.is_closed() {
                replies.push((reply, queued.len()));
                searches.extend(queued);
            }
            next = match searches.len() {
                MAX_BATCH_SEARCHES.. => None,
                search_count => pacer.receive_call(&mut queue, search_count).await,
            };
        }
        if searches.is_empty() {
            continue;
        }
        let is_full = searches.len() >= MAX_BATCH_SEARCHES;
        pacer.record_start(searches.len());
        let is_small = searches.len() < BUSY_BATCH_SEARCHES;
        // Under load, fewer messages gain more than an earlier start.
        let interval = BATCH_INTERVAL_PER_SERVER * server_count * if is_small { 1 } else { 2 };
        let is_sparse =
            is_small && running_count * (server_count as usize) < MAX_SPARSE_SERVER_BATCHES;
        let context = context.clone();

        let batch = tokio::spawn(async move {
            let abandonment = async {
                for (reply, _) in &mut replies {
                    reply.closed().await;
                }
            };
            let results = tokio::select! {
                biased;
                results = context.snapshots.retry_read(|| context.execute_batch(&searches)) => results,
                () = abandonment => return,
            };
            drop(searches);
            // The next search of one of these callers must not count as an overlap.
            drop(permit);
            match results {
                Ok(all) => {
                    context.snapshots.record_search();
                    let mut all = all.into_iter();
                    for (reply, search_count) in replies {
                        _ = reply.send(Ok(all.by_ref().take(search_count).collect()));
                    }
                }
                Err(error) => {
                    replies.into_iter().for_each(|(reply, _)| _ = reply.send(Err(error.clone())))
                }
            }
        });
        let spacing = MIN_SPACING_PER_20_SERVERS * (server_count / 20);
        let next_start_time = Instant::now() + spacing;
        if !is_full && !is_sparse {
            _ = timeout(interval, batch).await;
        }
        if !is_full && !spacing.is_zero() && Instant::now() < next_start_time {
            sleep_until(next_start_time).await;
        }
    }
}

/// Lets the runnable tasks queue their searches. An idle runtime returns at once.
async fn wait_for_ready_searches(queue: &mpsc::Receiver<QueuedSearches>) {
    let mut previous_length = None;
    while queue.len() < MAX_AWAITED_CALLS && previous_length != Some(queue.len()) {
        previous_length = Some(queue.len());
        tokio::task::yield_now().await;
    }
}
