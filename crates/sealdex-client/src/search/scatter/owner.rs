//! What a coordinator knows about one owner, and how it notices that the owner has failed.
//!
//! A slow reply says little, because searches differ in cost, and repeating them under load would
//! double the load. So an owner counts as failed once it is *silent*: it answers no call and no ping.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use sealdex_protocol::KeyFingerprint;
use sealdex_transport::Lane;
use tokio::time::{Instant, sleep, timeout};

use super::hidden_sets::SentSets;
use super::message::Ping;
use crate::Result;
use crate::cluster::{Cluster, OPERATION_TIMEOUT};

const MIN_HEDGE_DELAY: Duration = Duration::from_millis(20);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(1);
const INITIAL_LATENCY: Duration = Duration::from_millis(50);
/// A new latency has the reciprocal of this as its weight in the mean.
const LATENCY_SAMPLE_COUNT: u32 = 8;
/// An avoided owner is asked this often whether it can search again.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A gateway that has failed this many probes has probably lost its runs to others.
const MAX_PROBES: usize = 600;

pub(super) struct Owner {
    pub cluster: Arc<Cluster>,
    pub key: KeyFingerprint,
    pub sent_sets: Mutex<SentSets>,
    replies: Mutex<ReplyTimes>,
    /// Held during a ping, whose reply serves all searches that wait.
    pinging: tokio::sync::Mutex<()>,
    is_avoided: AtomicBool,
}

struct ReplyTimes {
    last_time: Instant,
    /// Of the calls with small searches.
    mean_latency: Duration,
}

impl Owner {
    pub fn new(cluster: Arc<Cluster>, key: KeyFingerprint) -> Self {
        let replies = ReplyTimes { last_time: Instant::now(), mean_latency: INITIAL_LATENCY };
        Self {
            cluster,
            key,
            sent_sets: Mutex::default(),
            replies: Mutex::new(replies),
            pinging: tokio::sync::Mutex::default(),
            is_avoided: AtomicBool::new(false),
        }
    }

    /// Records a reply, with its `latency` if its cost was small.
    pub fn record_reply(&self, latency: Option<Duration>) {
        let replies = &mut *self.replies.lock();
        replies.last_time = Instant::now();
        if let Some(latency) = latency {
            replies.mean_latency = (replies.mean_latency * (LATENCY_SAMPLE_COUNT - 1) + latency)
                / LATENCY_SAMPLE_COUNT;
        }
    }

    pub fn get_hedge_delay(&self) -> Duration {
        (2 * self.replies.lock().mean_latency).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }

    /// Returns once the owner has been silent for `delay`, and then has left a ping unanswered as long.
    pub async fn wait_for_silence(&self, delay: Duration) {
        loop {
            let start_time = Instant::now();
            sleep(delay).await;
            let wait_for_reply = async {
                let _guard = self.pinging.lock().await;
                self.replies.lock().last_time > start_time || self.send_ping(false).await.is_ok()
            };
            if timeout(delay, wait_for_reply).await != Ok(true)
                && self.replies.lock().last_time <= start_time
            {
                return;
            }
        }
    }

    async fn send_ping(&self, runs_barrier: bool) -> Result<()> {
        let ping = Ping { runs_barrier };
        self.cluster
            .peers
            .call(self.key, Lane::Interactive, &ping, OPERATION_TIMEOUT)
            .boxed()
            .await?;
        self.record_reply(None);
        Ok(())
    }

    pub fn is_avoided(&self) -> bool {
        self.is_avoided.load(Ordering::Relaxed)
    }

    /// Makes searches prefer other owners until this one shows that it reaches the servers.
    pub fn avoid_owner(self: &Arc<Self>) {
        if self.is_avoided.swap(true, Ordering::Relaxed) {
            return;
        }
        let owner = self.clone();
        self.cluster.spawn_task(async move {
            for _ in 0..MAX_PROBES {
                sleep(PROBE_INTERVAL).await;
                if Arc::strong_count(&owner) == 1 || owner.send_ping(true).await.is_ok() {
                    break;
                }
            }
            owner.is_avoided.store(false, Ordering::Relaxed);
        });
    }
}
