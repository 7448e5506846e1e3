//! Starts the barriers of a client. Searches, authorization and writers share them.

use std::sync::Arc;
use std::time::Duration;

use sealdex_protocol::ServerId;
use sealdex_protocol::message::Witness;
use sealdex_transport::waits::{WaitReason, begin_wait};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::Log;
use super::barrier_calls::BarrierOptions;
use super::barrier_queue::Freshness;
use crate::Result;

/// A barrier calls most servers, so its start follows the previous one's by this long for each
/// server beyond five. Searches that come more often leave no need for any other barrier.
const INTERVAL_PER_SERVER: Duration = Duration::from_micros(250);
/// In a cluster of any size, a barrier waits up to this long for the end of the previous one.
const OVERLAP_DELAY: Duration = Duration::from_millis(1);

impl Log {
    /// Applies every command that was committed before the call.
    pub async fn run_barrier(&self) -> Result<()> {
        let _wait = begin_wait(WaitReason::Barrier);
        self.context.run_until_shutdown(self.barriers.add_waiter(Freshness::Committed)).await??
    }

    /// Like [`Self::run_barrier`], but also returns once the replica has reached `index`.
    pub(super) async fn wait_for_index(&self, index: u64) -> Result<()> {
        let receiver = {
            let replica = self.replica.read();
            if replica.index >= index {
                return Ok(());
            }
            self.barriers.add_waiter(Freshness::Index(index))
        };
        let _wait = begin_wait(WaitReason::Barrier);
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
        let queue = &self.barriers;
        let started =
            (!queue.is_backing_off()).then(|| queue.begin_barrier(Freshness::Acknowledged));
        let barrier = async move {
            let Some((running, result)) = started else { return self.run_read_barrier().await };
            let _wait = begin_wait(WaitReason::Barrier);
            self.drive_barrier(
                BarrierOptions {
                    running,
                    contacted,
                    replies,
                    awaited_index: None,
                    is_download: false,
                },
                result,
            )
            .await
        };
        (sender, barrier)
    }

    /// Like [`Self::begin_read_barrier`], for a read that brings no witnesses.
    pub async fn run_read_barrier(&self) -> Result<()> {
        let _wait = begin_wait(WaitReason::Barrier);
        self.context.run_until_shutdown(self.barriers.add_waiter(Freshness::Acknowledged)).await??
    }

    /// Returns the voters that confirmed the last barrier: two sets during a change.
    pub fn get_voter_sets(&self) -> Arc<Vec<Vec<ServerId>>> {
        self.voter_sets.lock().clone()
    }

    /// Returns the number of the server that last answered as the leader.
    pub fn get_leader_number(&self) -> Option<u16> {
        self.leader.get_leader_number()
    }

    /// Starts barriers for the waiters that no search's barrier serves.
    pub(crate) async fn run_shared_barriers(self: Arc<Self>) {
        loop {
            let interval = INTERVAL_PER_SERVER * (self.count_scaling_servers() - 5);
            let awaited_index = match self.barriers.wait_for_demand(interval).await {
                Freshness::Index(index) => Some(index),
                Freshness::Acknowledged | Freshness::Committed => None,
            };
            let (end_sender, end) = oneshot::channel::<()>();
            let log = self.clone();
            self.context.spawn_task(async move {
                let (running, result) = log.barriers.begin_barrier(Freshness::Committed);
                let options = BarrierOptions { awaited_index, ..BarrierOptions::new(running) };
                _ = log.drive_barrier(options, result).await;
                drop(end_sender);
            });
            _ = timeout(OVERLAP_DELAY, end).await;
        }
    }
}
