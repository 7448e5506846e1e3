//! Bounds the size of the log with snapshots.

use std::sync::Arc;
use std::time::Duration;

use sealdex_protocol::message::ServerError;
use tokio::time::sleep;

use super::replica::Replica;
use super::types::LogId;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const PURGE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Keeps the entries since the previous snapshot, from which a slow follower can catch up.
pub(super) async fn run_truncation(replica: Arc<Replica>) {
    let mut indexes = replica.machine.index.subscribe();
    loop {
        // The threshold grows with the snapshot, which bounds write amplification. Its random part
        // keeps the servers from writing their snapshots at the same time.
        let snapshot_bytes = replica.machine.get_snapshot_bytes();
        let threshold = replica.options.snapshot_interval_bytes.max(snapshot_bytes);
        let threshold = threshold.saturating_add(rand::random_range(0..=threshold / 4));
        while replica.machine.applied.read().bytes_since_snapshot <= threshold {
            _ = indexes.changed().await;
            sleep(CHECK_INTERVAL).await;
        }
        let previous = replica.get_metrics().snapshot;
        let last_applied = replica.machine.applied.read().meta.last_log_id;
        take_snapshot(&replica, last_applied).await;
        purge_entries(&replica, previous, get_applied_term(&replica)).await;
        sleep(POLL_INTERVAL).await;
    }
}

/// Runs the purges that gateways have recorded in the log for servers that they could not reach.
/// The last one is repeated after each start, because a crash may have interrupted it.
pub(super) async fn run_requested_purges(replica: Arc<Replica>) {
    let mut purged_index = 0;
    let mut indexes = replica.machine.index.subscribe();
    loop {
        sleep(PURGE_CHECK_INTERVAL).await;
        let requested_index = replica.machine.applied.read().state.purge_index;
        if requested_index > purged_index {
            match purge_history(&replica).await {
                Ok(()) => purged_index = requested_index,
                Err(error) => tracing::debug!(%error, "cannot purge the log"),
            }
        } else {
            _ = indexes.changed().await;
        }
    }
}

/// Deletes every file that holds an applied entry or an earlier state. What remains is written from
/// memory or compared with it, so this also repairs damaged files.
pub(super) async fn purge_history(replica: &Replica) -> Result<(), ServerError> {
    let describe_error =
        |error: std::io::Error| ServerError::Internal { reason: error.to_string() };
    loop {
        replica.store.check_writable()?;
        let term = get_applied_term(replica);
        replica.store.rotate_chunk().await.map_err(describe_error)?;
        let last_log_id = replica.store.get_last_log_id();
        take_snapshot(replica, last_log_id).await;
        let machine = replica.machine.clone();
        let repair = tokio::task::spawn_blocking(move || machine.repair_snapshot());
        repair.await.map_err(Into::into).flatten().map_err(describe_error)?;
        if purge_entries(replica, last_log_id, term).await {
            return replica.store.wait_for_writes().await.map_err(describe_error);
        }
    }
}

/// Returns when the snapshot file includes `log_id`.
async fn take_snapshot(replica: &Replica, log_id: Option<LogId>) {
    loop {
        let metrics = replica.get_metrics();
        if metrics.snapshot >= log_id {
            return;
        }
        // openraft ignores the trigger while it builds a snapshot.
        if metrics.last_applied >= log_id {
            _ = replica.raft.trigger().snapshot().await;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns `true` when the entries up to `log_id`, which a snapshot includes, have left the store.
///
/// Returns `false` once a later term than `term` is applied. Its leader may have removed `log_id`,
/// and openraft resumes a purge that a former leader had postponed only after another snapshot.
async fn purge_entries(replica: &Replica, log_id: Option<LogId>, term: Option<u64>) -> bool {
    let Some(LogId { index, .. }) = log_id else { return true };
    while replica.get_metrics().purged.is_none_or(|purged| purged.index < index) {
        if get_applied_term(replica) != term {
            return false;
        }
        _ = replica.raft.trigger().purge_log(index).await;
        sleep(POLL_INTERVAL).await;
    }
    true
}

fn get_applied_term(replica: &Replica) -> Option<u64> {
    Some(replica.machine.applied.read().meta.last_log_id?.leader_id.term)
}
