//! Searches. Concurrent searches run in batches that share a barrier and all messages.

mod batch;
mod deferred;
mod dispatch;
mod group;
mod hash_order;
mod matches;
mod paging;
mod request;
mod results;
mod rounds;
mod trace;

use std::sync::Arc;
use std::time::{Duration, Instant};

use dispatch::{QueuedSearch, dispatch_batches};
use request::PreparedSearch;
pub use request::SearchRequest;
pub use results::{IdBatch, SearchResults};
use sealdex_protocol::runtimes::get_large_runtime;
use sealdex_protocol::transport::Lane;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
pub use trace::TraceMessage;

use crate::cluster::OPERATION_TIMEOUT;
use crate::snapshot::Snapshots;
use crate::{Client, Error, Result};

const MAX_QUEUED_SEARCHES: usize = 4096;
const MAX_CONCURRENT_LARGE_SEARCHES: usize = 32;
/// A search whose estimated cost in nanoseconds is higher, for each server in the cluster, runs by
/// itself on its own connections. The messages that this adds grow with the cluster.
const MAX_BATCHED_COST_PER_SERVER: u64 = 200_000;
pub(crate) struct Searcher {
    queue: mpsc::Sender<QueuedSearch>,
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
        let (queue, receiver) = mpsc::channel(MAX_QUEUED_SEARCHES);
        snapshots.cluster.spawn_task(dispatch_batches(snapshots.clone(), receiver));
        Self {
            queue,
            large_search_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_LARGE_SEARCHES)),
        }
    }
}

impl Client {
    /// Finds exactly the documents that match `request` after every update that was acknowledged
    /// before the call.
    pub async fn search(&self, request: SearchRequest) -> Result<SearchResults> {
        let (searcher, snapshots) = (&self.0.searcher, &self.0.snapshots);
        let search = PreparedSearch::new(&self.0.cluster.keys, request)?;
        let cost = search.estimate_cost(&snapshots.get_cached_catalog());
        let server_count = self.0.cluster.count_scaling_servers();
        if cost <= MAX_BATCHED_COST_PER_SERVER * u64::from(server_count) && !search.is_traced {
            let (reply, receiver) = oneshot::channel();
            let queued = searcher.queue.try_send(QueuedSearch { search, cost, reply });
            queued.map_err(|_| {
                Error::Overloaded(format!("{MAX_QUEUED_SEARCHES} searches are waiting"))
            })?;
            return receiver.await?;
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
