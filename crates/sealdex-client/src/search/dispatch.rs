//! Divides the queued searches into batches, and decides when each batch starts.

use std::sync::Arc;
use std::time::Duration;

use sealdex_transport::PreciseTimer;
use sealdex_transport::waits::{Timeline, WaitReason, begin_wait};
use smallvec::SmallVec;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use super::pacing::{BUSY_BATCH_SEARCHES, BatchPacer};
use crate::snapshot::Snapshots;
use crate::{Error, Result};

const MAX_QUEUED_CALLS: usize = 4096;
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

/// The searches of one call, which join the same batch. Usually there is one.
struct QueuedSearches<S, O> {
    searches: SmallVec<[S; 1]>,
    reply: oneshot::Sender<BatchReply<O>>,
}

/// The outcomes of one call, and the waits of its batch.
type BatchReply<O> = (Result<SmallVec<[O; 1]>>, Timeline);

pub(super) struct PendingOutcomes<O>(pub oneshot::Receiver<BatchReply<O>>);

impl<O> PendingOutcomes<O> {
    pub async fn receive_outcomes(self) -> Result<SmallVec<[O; 1]>> {
        let _wait = begin_wait(WaitReason::Batch);
        let (outcomes, timeline) = self.0.await?;
        timeline.add_to_current();
        outcomes
    }
}

/// Takes searches of type `S`, and returns an outcome `O` for each.
pub(super) struct BatchQueue<S, O>(mpsc::Sender<QueuedSearches<S, O>>);

impl<S: Send + 'static, O: Send + 'static> BatchQueue<S, O> {
    pub fn start<F: Future<Output = Result<Vec<O>>> + Send + 'static>(
        snapshots: &Arc<Snapshots>,
        execute_batch: impl Fn(Vec<S>) -> F + Send + 'static,
    ) -> Self {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_CALLS);
        snapshots.cluster.spawn_task(dispatch_batches(snapshots.clone(), receiver, execute_batch));
        Self(sender)
    }

    /// Queues `searches` for the next batch at once. Dropping the result abandons them.
    pub fn submit_searches(&self, searches: SmallVec<[S; 1]>) -> Result<PendingOutcomes<O>> {
        let (reply, outcomes) = oneshot::channel();
        if self.0.try_send(QueuedSearches { searches, reply }).is_err() {
            let reason = format!("{MAX_QUEUED_CALLS} searches are waiting");
            return Err(Error::Overloaded { reason });
        }
        Ok(PendingOutcomes(outcomes))
    }

    /// Executes `searches` in the next batch.
    pub async fn join_batch(&self, searches: SmallVec<[S; 1]>) -> Result<SmallVec<[O; 1]>> {
        self.submit_searches(searches)?.receive_outcomes().await
    }
}

async fn dispatch_batches<
    S,
    O: Send + 'static,
    F: Future<Output = Result<Vec<O>>> + Send + 'static,
>(
    snapshots: Arc<Snapshots>,
    mut queue: mpsc::Receiver<QueuedSearches<S, O>>,
    execute_batch: impl Fn(Vec<S>) -> F,
) {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_BATCHES));
    let mut pacer = BatchPacer::new(PreciseTimer::open());
    while let Ok(permit) = permits.clone().acquire_owned().await
        && let Some(first) = queue.recv().await
    {
        let running_count = MAX_CONCURRENT_BATCHES - permits.available_permits();
        if running_count > 1 {
            pacer.record_overlap();
        }
        wait_for_ready_searches(|| queue.len()).await;
        let server_count = snapshots.cluster.log.count_scaling_servers();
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
        // Barriers and parts then have a queue each (`journal/decisions/search/scattered-searches.md`).
        let queue_count = if snapshots.get_cached_catalog().is_partitioned() { 2 } else { 1 };
        let spacing = MIN_SPACING_PER_20_SERVERS * (server_count / 20) * queue_count;
        let (snapshots, timeline) = (snapshots.clone(), Timeline::default());
        let execution = timeline.observe_future(execute_batch(searches));

        let batch = tokio::spawn(async move {
            let abandonment = async {
                for (reply, _) in &mut replies {
                    reply.closed().await;
                }
            };
            let results = tokio::select! {
                biased;
                results = execution => results,
                () = abandonment => return,
            };
            // The next search of one of these callers must not count as an overlap.
            drop(permit);
            match results {
                Ok(all) => {
                    snapshots.record_search();
                    let mut all = all.into_iter();
                    for (reply, search_count) in replies {
                        let outcomes = all.by_ref().take(search_count).collect();
                        _ = reply.send((Ok(outcomes), timeline.clone()));
                    }
                }
                Err(error) => {
                    for (reply, _) in replies {
                        _ = reply.send((Err(error.clone()), timeline.clone()));
                    }
                }
            }
        });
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
pub(super) async fn wait_for_ready_searches(count_queued: impl Fn() -> usize) {
    let mut previous_count = None;
    while let count @ ..MAX_AWAITED_CALLS = count_queued()
        && previous_count.replace(count) != Some(count)
    {
        tokio::task::yield_now().await;
    }
}
