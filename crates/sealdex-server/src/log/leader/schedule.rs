//! When the leader's periodic duties run.

use std::sync::LazyLock;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep_until};

use crate::log::replica::Replica;

const DUTY_INTERVAL: Duration = Duration::from_millis(100);

/// Waits until this server leads, and then for the next multiple of [`DUTY_INTERVAL`].
/// All duties thus share one wakeup, and followers have none.
pub(super) async fn wait_for_duty(replica: &Replica) {
    wait_for_leadership(replica).await;
    wait_for_tick().await;
}

pub(super) async fn wait_for_tick() {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    let tick_count = ORIGIN.elapsed().div_duration_f64(DUTY_INTERVAL).floor() + 1.0;
    sleep_until(*ORIGIN + DUTY_INTERVAL.mul_f64(tick_count)).await;
}

pub(super) async fn wait_for_leadership(replica: &Replica) {
    let mut metrics = replica.raft.server_metrics();
    while !metrics.borrow_watched().state.is_leader() {
        if metrics.changed().await.is_err() {
            return std::future::pending().await;
        }
    }
}
