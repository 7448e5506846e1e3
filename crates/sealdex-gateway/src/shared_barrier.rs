//! A read barrier for callers without credentials, who must not multiply the servers' work.

use sealdex_client::{Client, Result};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::limits::SHARED_BARRIER_INTERVAL;

#[derive(Default)]
pub(crate) struct SharedBarrier {
    /// The start time and the result of the last barrier.
    latest: Mutex<Option<(Instant, Result<()>)>>,
}

impl SharedBarrier {
    /// Like [`Client::synchronize`], with one barrier in each [`SHARED_BARRIER_INTERVAL`] at most.
    pub async fn synchronize(&self, client: &Client) -> Result<()> {
        self.join_barrier(client.synchronize()).await
    }

    async fn join_barrier(&self, barrier: impl Future<Output = Result<()>>) -> Result<()> {
        let arrival_time = Instant::now();
        let mut latest = self.latest.lock().await;
        if let Some((start_time, result)) = &*latest {
            if *start_time > arrival_time {
                return result.clone();
            }
            sleep_until(*start_time + SHARED_BARRIER_INTERVAL).await;
        }
        latest.insert((Instant::now(), barrier.await)).1.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_share_a_barrier_that_began_after_they_arrived() {
        let (shared, barrier_count) = (SharedBarrier::default(), Cell::new(0));
        let run_barrier = async || {
            barrier_count.update(|count| count + 1);
            tokio::task::yield_now().await;
            Ok(())
        };
        let calls = (0..1000).map(|_| shared.join_barrier(run_barrier()));
        futures::future::try_join_all(calls).await.unwrap();
        assert_eq!(barrier_count.get(), 2);
    }
}
