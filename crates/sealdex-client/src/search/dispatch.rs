//! Divides the queued searches into batches, and decides when each batch starts.

use std::sync::Arc;
use std::time::Duration;

use sealdex_protocol::transport::Lane;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::timeout;

use super::request::PreparedSearch;
use super::{SearchResults, batch};
use crate::Result;
use crate::snapshot::Snapshots;

const MAX_BATCH_SEARCHES: usize = 256;
/// With this many searches queued, a batch starts although more are arriving.
const MAX_AWAITED_SEARCHES: usize = 128;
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

pub(super) struct QueuedSearch {
    pub search: PreparedSearch,
    pub cost: u64,
    pub reply: oneshot::Sender<Result<SearchResults>>,
}

pub(super) async fn dispatch_batches(
    snapshots: Arc<Snapshots>,
    mut queue: mpsc::Receiver<QueuedSearch>,
) {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_BATCHES));
    while let Ok(permit) = permits.clone().acquire_owned().await
        && let Some(first) = queue.recv().await
    {
        wait_for_ready_searches(&queue).await;
        let (mut searches, mut replies, mut cost) =
            (vec![first.search], vec![first.reply], first.cost);
        let server_count = snapshots.cluster.count_scaling_servers();
        let max_cost = MAX_BATCH_COST_PER_SERVER * u64::from(server_count);
        while searches.len() < MAX_BATCH_SEARCHES
            && cost < max_cost
            && let Ok(next) = queue.try_recv()
        {
            searches.push(next.search);
            replies.push(next.reply);
            cost += next.cost;
        }
        let interval = BATCH_INTERVAL_PER_SERVER
            * server_count
            * if searches.len() < BUSY_BATCH_SEARCHES { 1 } else { 2 };
        let is_full = searches.len() == MAX_BATCH_SEARCHES || cost >= max_cost;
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
                    replies.into_iter().zip(all).for_each(|(reply, one)| _ = reply.send(Ok(one)))
                }
                Err(error) => {
                    replies.into_iter().for_each(|reply| _ = reply.send(Err(error.clone())))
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
async fn wait_for_ready_searches(queue: &mpsc::Receiver<QueuedSearch>) {
    let mut previous_length = None;
    while queue.len() < MAX_AWAITED_SEARCHES && previous_length != Some(queue.len()) {
        previous_length = Some(queue.len());
        tokio::task::yield_now().await;
    }
}
