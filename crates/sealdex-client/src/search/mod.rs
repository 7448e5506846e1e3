//! Searches. Concurrent searches run in batches that share a barrier and all messages.

mod batch;
mod chunks;
mod deferred;
mod dispatch;
mod group;
mod hash_order;
mod many;
mod matches;
mod paging;
mod request;
mod results;
mod rounds;
mod trace;

use std::sync::Arc;
use std::time::{Duration, Instant};

use dispatch::{GroupResults, QueuedGroup, SearchGroup, dispatch_batches};
use request::PreparedSearch;
pub use request::SearchRequest;
pub use results::{IdBatch, SearchResults};
use sealdex_transport::Lane;
use sealdex_transport::runtimes::get_large_runtime;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
pub use trace::TraceMessage;

use crate::cluster::OPERATION_TIMEOUT;
use crate::snapshot::Snapshots;
use crate::{Client, Error, Result};

const MAX_QUEUED_GROUPS: usize = 4096;
const MAX_CONCURRENT_LARGE_SEARCHES: usize = 32;

pub(crate) struct Searcher {
    queue: mpsc::Sender<QueuedGroup>,
    large_search_permits: Arc<Semaphore>,
}

/// When a batch last succeeded. Failed searches do not count, because they may need a rebuild.
#[derive(Default)]
pub(crate) struct SearchActivity(parking_lot::Mutex<Option<Instant>>);

impl SearchActivity {
    const RECENT_PERIOD: Duration = Duration::from_millis(50);

    pub fn is_recent(&self) -> bool {
        self.0.lock().is_some_and(|time| time.elapsed() < Self::RECENT_PERIOD)
    }

    fn record_batch(&self) {
        *self.0.lock() = Some(Instant::now());
    }
}

impl Searcher {
    pub fn start(snapshots: Arc<Snapshots>) -> Self {
        let (queue, receiver) = mpsc::channel(MAX_QUEUED_GROUPS);
        snapshots.cluster.spawn_task(dispatch_batches(snapshots.clone(), receiver));
        Self {
            queue,
            large_search_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_LARGE_SEARCHES)),
        }
    }

    /// Queues `group` for the next batch.
    fn queue_group(&self, group: SearchGroup) -> Result<oneshot::Receiver<Result<GroupResults>>> {
        let (reply, receiver) = oneshot::channel();
        match self.queue.try_send(QueuedGroup { group, reply }) {
            Ok(()) => Ok(receiver),
            Err(_) => Err(Error::Overloaded(format!("{MAX_QUEUED_GROUPS} searches are waiting"))),
        }
    }
}

impl Client {
    /// Finds exactly the documents that match `request` after every update that was acknowledged
    /// before the call.
    pub async fn search(&self, request: SearchRequest) -> Result<SearchResults> {
        let cluster = &self.0.cluster;
        let search = PreparedSearch::new(&cluster.keys, request)?;
        let server_count = cluster.count_scaling_servers();
        let cost =
            search.estimate_batched_cost(&self.0.snapshots.get_cached_catalog(), server_count);
        if let Some(cost) = cost {
            let receiver = self.0.searcher.queue_group(SearchGroup::new(search, cost))?;
            return Ok(receiver.await??.swap_remove(0));
        }
        Box::pin(self.run_large_search(search)).await
    }

    async fn run_large_search(&self, search: PreparedSearch) -> Result<SearchResults> {
        let (searcher, snapshots) = (&self.0.searcher, &self.0.snapshots);
        let permit =
            timeout(OPERATION_TIMEOUT, searcher.large_search_permits.clone().acquire_owned());
        let permit = permit.await.map_err(|_| {
            Error::Overloaded(format!("{MAX_CONCURRENT_LARGE_SEARCHES} large searches are running"))
        })??;
        let (snapshots, searches) = (snapshots.clone(), Arc::from([search]));
        let results = AbortOnDropHandle::new(get_large_runtime().spawn(async move {
            snapshots.retry_read(|| batch::run_batch(&snapshots, &searches, Lane::Large)).await
        }));
        Ok(results.await??.remove(0).hold_permit(permit))
    }
}
