//! Divides the queued searches into batches, and decides when each batch starts.

use std::sync::Arc;
use std::time::Duration;

use sealdex_transport::Lane;
use smallvec::SmallVec;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::timeout;

use super::request::PreparedSearch;
use super::{SearchResults, batch};
use crate::Result;
use crate::snapshot::Snapshots;

/// A batch takes no further group once it has this many searches.
const MAX_BATCH_SEARCHES: usize = 256;
/// With this many groups queued, a batch starts although more are arriving.
const MAX_AWAITED_GROUPS: usize = 128;
const MAX_CONCURRENT_BATCHES: usize = 128;
/// A batch takes no more searches above this estimated cost in nanoseconds for each server.
const MAX_BATCH_COST_PER_SERVER: u64 = 800_000;
/// A batch starts when the previous one ends, or after this long for each server in the cluster.
/// That bounds the message rate of a gateway at any cluster size.
const BATCH_INTERVAL_PER_SERVER: Duration = Duration::from_micros(100);

/// After a batch of this many searches, the interval doubles: under load, fewer messages gain more
/// than an earlier start.
const BUSY_BATCH_SEARCHES: usize = 8;
/// After a batch of at most this many searches, waiting would save few messages, so the next batch
/// starts at once (`journal/batch-pipelining.md`).
const SPARSE_BATCH_SEARCHES: usize = 2;
/// That applies only while the running batches times the servers are fewer than this.
const MAX_SPARSE_SERVER_BATCHES: usize = 30;

/// Searches of one caller that are in the same batch. Usually there is one.
pub(super) struct SearchGroup {
    pub searches: SmallVec<[PreparedSearch; 1]>,
    /// The sum of their estimated costs.
    pub cost: u64,
}

/// The results of each search of a group.
pub(super) type GroupResults = SmallVec<[SearchResults; 1]>;

pub(super) struct QueuedGroup {
    pub group: SearchGroup,
    pub reply: oneshot::Sender<Result<GroupResults>>,
}

impl SearchGroup {
    pub fn new(search: PreparedSearch, cost: u64) -> Self {
        Self { searches: SmallVec::from_buf([search]), cost }
    }

    pub fn is_full(&self, server_count: u32) -> bool {
        fills_batch(self.searches.len(), self.cost, server_count)
    }

    pub fn add_search(&mut self, search: PreparedSearch, cost: u64) {
        self.searches.push(search);
        self.cost += cost;
    }
}

fn fills_batch(search_count: usize, cost: u64, server_count: u32) -> bool {
    search_count >= MAX_BATCH_SEARCHES
        || cost >= MAX_BATCH_COST_PER_SERVER * u64::from(server_count)
}

pub(super) async fn dispatch_batches(
    snapshots: Arc<Snapshots>,
    mut queue: mpsc::Receiver<QueuedGroup>,
) {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_BATCHES));
    while let Ok(permit) = permits.clone().acquire_owned().await
        && let Some(first) = queue.recv().await
    {
        wait_for_ready_searches(&queue).await;
        let server_count = snapshots.cluster.count_scaling_servers();
        let capacity = MAX_BATCH_SEARCHES.min(queue.len() + 1);
        let (mut searches, mut replies) =
            (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        let (mut next, mut cost, mut is_full) = (Some(first), 0, false);
        while let Some(QueuedGroup { group, reply }) = next {
            replies.push((reply, group.searches.len()));
            searches.extend(group.searches);
            cost += group.cost;
            is_full = fills_batch(searches.len(), cost, server_count);
            next = if is_full { None } else { queue.try_recv().ok() };
        }
        let interval = BATCH_INTERVAL_PER_SERVER
            * server_count
            * if searches.len() < BUSY_BATCH_SEARCHES { 1 } else { 2 };
        let running_count = MAX_CONCURRENT_BATCHES - permits.available_permits();
        let is_sparse = searches.len() <= SPARSE_BATCH_SEARCHES
            && running_count * (server_count as usize) < MAX_SPARSE_SERVER_BATCHES;
        let (snapshots, searches) = (snapshots.clone(), Arc::from(searches));
        let batch = tokio::spawn(async move {
            let run_batch = || batch::run_batch(&snapshots, &searches, Lane::Interactive);
            let results = snapshots.retry_read(run_batch).await;
            drop(searches);
            match results {
                Ok(all) => {
                    snapshots.search_activity.record_batch();
                    let mut all = all.into_iter();
                    for (reply, search_count) in replies {
                        _ = reply.send(Ok(all.by_ref().take(search_count).collect()));
                    }
                }
                Err(error) => {
                    replies.into_iter().for_each(|(reply, _)| _ = reply.send(Err(error.clone())))
                }
            }
            drop(permit);
        });
        if !is_full && !is_sparse {
            _ = timeout(interval, batch).await;
        }
    }
}

/// Lets the runnable tasks queue their searches. An idle runtime returns at once.
async fn wait_for_ready_searches(queue: &mpsc::Receiver<QueuedGroup>) {
    let mut previous_length = None;
    while queue.len() < MAX_AWAITED_GROUPS && previous_length != Some(queue.len()) {
        previous_length = Some(queue.len());
        tokio::task::yield_now().await;
    }
}
