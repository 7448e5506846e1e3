//! Starts the barriers of a client. Searches, authorization and writers share them.

use std::sync::Arc;
use std::time::Duration;

use sealdex_protocol::ServerId;
use sealdex_protocol::message::Witness;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use super::barrier_calls::{BarrierOptions, Freshness};
use crate::Result;
use crate::cluster::Cluster;

/// A barrier calls most servers, so its start follows the previous one's by this long for each
/// server beyond five. Searches that come more often leave no need for any other barrier.
const INTERVAL_PER_SERVER: Duration = Duration::from_micros(250);
/// In a cluster of any size, a barrier waits up to this long for the end of the previous one, plus
/// a quarter of the age of the oldest running barrier. That bounds their number during an outage.
const OVERLAP_DELAY: Duration = Duration::from_millis(1);

impl Cluster {
    /// Applies every command that was committed before the call.
    pub async fn run_barrier(&self) -> Result<()> {
        self.run_until_shutdown(self.log.barriers.add_waiter(None)).await??
    }

    /// Like [`Self::run_barrier`], but also returns once the replica has reached `index`.
    pub(super) async fn wait_for_index(&self, index: u64) -> Result<()> {
        let receiver = {
            let replica = self.log.replica.read();
            if replica.index >= index {
                return Ok(());
            }
            self.log.barriers.add_waiter(Some(index))
        };
        receiver.await?
    }

    /// Returns a barrier that applies every update which was acknowledged before the call, and that
    /// does not wait for a failed leader. It takes the witnesses of the servers `contacted` through
    /// the sender, from the replies to requests that are sent after the call.
    pub fn begin_read_barrier<'a>(
        &'a self,
        contacted: &'a [u16],
    ) -> (mpsc::Sender<Witness>, impl Future<Output = Result<()>> + use<'a>) {
        let (sender, replies) = mpsc::channel(2 * contacted.len() + 1);
        let running = self.log.barriers.begin_barrier();
        let options = BarrierOptions {
            contacted,
            replies,
            awaited_index: None,
            freshness: Freshness::Acknowledged,
        };
        let barrier = async move {
            if self.retry_barrier(options).await? == Freshness::Committed {
                running.publish_result(&Ok(()));
            }
            Ok(())
        };
        (sender, barrier)
    }

    /// Like [`Self::begin_read_barrier`], for a read that brings no witnesses.
    pub async fn run_read_barrier(&self) -> Result<()> {
        let mut shared = self.log.barriers.add_waiter(None);
        if let Ok(result) =
            timeout(self.get_barrier_interval() + self.get_retry_delay(), &mut shared).await
        {
            return result?;
        }
        tokio::select! {
            result = shared => result?,
            result = Box::pin(self.begin_read_barrier(&[]).1) => result,
        }
    }

    /// Returns the voters that confirmed the last barrier: two sets during a change.
    pub fn get_voter_sets(&self) -> Arc<Vec<Vec<ServerId>>> {
        self.log.voter_sets.lock().clone()
    }

    /// Returns the number of the server that last answered as the leader.
    pub fn get_leader_number(&self) -> Option<u16> {
        self.log.leader.get_leader_number()
    }

    /// Starts barriers for the waiters that no search's barrier serves.
    pub async fn run_shared_barriers(self: Arc<Self>) {
        loop {
            let Some(demand) = self.log.barriers.find_demand() else {
                self.log.barriers.requested.notified().await;
                continue;
            };
            let due_time = demand.last_start_time.map(|time| time + self.get_barrier_interval());
            if let Some(due_time) = due_time.filter(|&time| Instant::now() < time) {
                sleep_until(due_time).await;
                continue;
            }
            self.log.barriers.mark_served();
            let (end_sender, end) = oneshot::channel::<()>();
            let cluster = self.clone();
            self.spawn_task(async move {
                let running = cluster.log.barriers.begin_barrier();
                let options = BarrierOptions {
                    contacted: &[],
                    replies: mpsc::channel(1).1,
                    awaited_index: demand.index,
                    freshness: Freshness::Committed,
                };
                running.publish_result(&cluster.retry_barrier(options).await.map(drop));
                drop(end_sender);
            });
            _ = timeout(OVERLAP_DELAY + demand.running_time / 4, end).await;
        }
    }

    fn get_barrier_interval(&self) -> Duration {
        INTERVAL_PER_SERVER * (self.count_scaling_servers() - 5)
    }
}
