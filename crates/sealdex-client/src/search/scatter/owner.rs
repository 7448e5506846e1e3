//! What a coordinator knows about one owner, and when it prefers the others.
//!
//! An owner is *avoided* after an error, while most of its small calls are late, and once it is
//! *silent*: it answers no call and no ping. A late large call says little, as those differ in cost.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use sealdex_protocol::KeyFingerprint;
use sealdex_transport::Lane;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::hidden_sets::SentSets;
use super::latency::{HedgePolicy, MeanLatency, MedianLatency, TaskSize};
use super::message::Ping;
use crate::Result;
use crate::cluster::{Cluster, OPERATION_TIMEOUT};

/// A new call has this weight in the share of late calls.
const LATE_SAMPLE_WEIGHT: f32 = 1.0 / 8.0;
const MAX_LATE_SHARE: f32 = 0.5;
/// An avoided owner is asked this often whether it can search again.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// An owner that gets no searches is measured this often, while others do.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A gateway that has failed this many probes has probably lost its runs to others.
const MAX_PROBES: usize = 600;
/// How long a timer that has fired waits for the replies that a stall of this gateway has left unread.
const READ_DELAY: Duration = Duration::from_millis(2);

/// What the owners of one coordinator share.
#[derive(Default)]
pub(super) struct OwnerGroup {
    /// By [`TaskSize`].
    pub hedging: [Mutex<HedgePolicy>; 3],
    /// Rises whenever the avoidance of an owner begins or ends.
    pub generation: AtomicU64,
}

pub(super) struct Owner {
    pub cluster: Arc<Cluster>,
    pub key: KeyFingerprint,
    pub sent_sets: Mutex<SentSets>,
    group: Arc<OwnerGroup>,
    replies: Mutex<ReplyTimes>,
    /// Held during a ping, whose reply serves all searches that wait.
    pinging: tokio::sync::Mutex<()>,
    is_avoided: watch::Sender<bool>,
}

struct ReplyTimes {
    last_time: Instant,
    /// Of the calls that the owner answers without any work.
    round_trip: MedianLatency,
    mean_round_trip: MeanLatency,
    /// When the last of those calls ended.
    sample_time: Instant,
    is_sampling: bool,
    /// A moving average over the calls with small tasks.
    late_share: f32,
}

impl Owner {
    pub fn new(cluster: Arc<Cluster>, key: KeyFingerprint, group: Arc<OwnerGroup>) -> Self {
        let (last_time, round_trip) = (Instant::now(), MedianLatency::default());
        Self {
            cluster,
            key,
            sent_sets: Mutex::default(),
            group,
            replies: Mutex::new(ReplyTimes {
                last_time,
                round_trip,
                mean_round_trip: MeanLatency::default(),
                sample_time: last_time,
                is_sampling: false,
                late_share: 0.0,
            }),
            pinging: tokio::sync::Mutex::default(),
            is_avoided: watch::Sender::new(false),
        }
    }

    pub fn record_reply(&self) {
        self.replies.lock().last_time = Instant::now();
    }

    /// Records a call with small tasks. Unless it `is_answered`, `latency` is only a lower bound.
    pub fn record_small_call(
        self: &Arc<Self>,
        size: TaskSize,
        latency: Duration,
        is_answered: bool,
    ) {
        let mut hedging = self.group.hedging[size as usize].lock();
        let is_late = latency >= hedging.latency.get_late_delay();
        hedging.latency.record_latency(latency, is_answered);
        drop(hedging);
        if is_late || is_answered {
            let late_share = &mut self.replies.lock().late_share;
            *late_share += LATE_SAMPLE_WEIGHT * (f32::from(is_late) - *late_share);
            if is_late && *late_share > MAX_LATE_SHARE {
                self.avoid_owner(PROBE_INTERVAL);
            }
        }
    }

    /// Awaits a `call` that takes only a round trip, and avoids the owner if that fails or it is silent.
    pub async fn watch_round_trip<T>(self: &Arc<Self>, call: impl Future<Output = Result<T>>) {
        let start_time = Instant::now();
        let detect_silence = async {
            let delay = self.get_silence_delay();
            sleep(delay + delay / 2).await;
            sleep(READ_DELAY).await;
            if self.replies.lock().last_time <= start_time {
                self.avoid_owner(Duration::ZERO);
            }
            std::future::pending().await
        };
        let result = tokio::select! {
            biased;
            result = call => result,
            result = detect_silence => result,
        };
        match result {
            Ok(_) => self.record_round_trip(start_time),
            Err(_) => self.avoid_owner(PROBE_INTERVAL),
        }
    }

    fn record_round_trip(&self, start_time: Instant) {
        let (replies, now) = (&mut *self.replies.lock(), Instant::now());
        replies.round_trip.record_latency(now - start_time, true);
        replies.mean_round_trip.record_latency(now - start_time, now - replies.sample_time);
        replies.sample_time = now;
    }

    /// See [`MeanLatency::compute_cost`]. If searches have not measured the owner lately, a ping does.
    pub fn draw_cost(self: &Arc<Self>) -> Option<Duration> {
        let replies = &mut *self.replies.lock();
        if replies.sample_time.elapsed() >= SAMPLE_INTERVAL && !replies.is_sampling {
            replies.is_sampling = true;
            let owner = self.clone();
            self.cluster.spawn_task(async move {
                _ = owner.send_ping(false).await.inspect_err(|_| owner.avoid_owner(PROBE_INTERVAL));
                owner.replies.lock().is_sampling = false;
            });
        }
        replies.mean_round_trip.compute_cost(rand::random())
    }

    pub fn get_silence_delay(&self) -> Duration {
        self.replies.lock().round_trip.get_late_delay()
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
        let (ping, start_time) = (Ping { runs_barrier }, Instant::now());
        // A ping that its caller abandons must raise the estimate, or none would ever be awaited.
        let _sample = (!runs_barrier)
            .then(|| scopeguard::guard(start_time, |time| self.record_round_trip(time)));
        self.cluster
            .peers
            .call(self.key, Lane::Interactive, &ping, OPERATION_TIMEOUT)
            .boxed()
            .await?;
        self.record_reply();
        Ok(())
    }

    pub fn is_avoided(&self) -> bool {
        *self.is_avoided.borrow()
    }

    pub async fn wait_until_avoided(&self) {
        _ = self.is_avoided.subscribe().wait_for(|&is_avoided| is_avoided).await;
    }

    /// Returns whether that is a change.
    fn set_avoided(&self, is_avoided: bool) -> bool {
        let replace = |old: &mut bool| std::mem::replace(old, is_avoided) != is_avoided;
        let is_changed = self.is_avoided.send_if_modified(replace);
        self.group.generation.fetch_add(is_changed.into(), Ordering::Release);
        is_changed
    }

    /// Makes searches prefer other owners for `min_duration`, and then until this one shows that it
    /// reaches the servers.
    pub fn avoid_owner(self: &Arc<Self>, min_duration: Duration) {
        if !self.set_avoided(true) {
            return;
        }
        let owner = self.clone();
        self.cluster.spawn_task(async move {
            sleep(min_duration).await;
            for _ in 0..MAX_PROBES {
                if Arc::strong_count(&owner) == 1 || owner.send_ping(true).await.is_ok() {
                    break;
                }
                sleep(PROBE_INTERVAL).await;
            }
            owner.set_avoided(false);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::start_cluster;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn owner_is_avoided_only_once_most_of_its_small_calls_are_late() {
        let (_servers, client) = start_cluster(1).await;
        // This key has no registered address, so no probe ends the avoidance.
        let (cluster, key) = (client.0.cluster.clone(), client.get_fingerprint());
        let owner = Arc::new(Owner::new(cluster, key, Arc::default()));
        for millis in [10, 10, 900].into_iter().cycle().take(90) {
            owner.record_small_call(TaskSize::OneRound, Duration::from_millis(millis), true);
            assert!(!owner.is_avoided());
        }
        (0..4).for_each(|_| {
            owner.record_small_call(TaskSize::OneRound, Duration::from_millis(900), false)
        });
        assert!(owner.is_avoided());
    }
}
