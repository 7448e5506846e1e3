//! Keeps the [`AppliedMarker`](super::applied_marker::AppliedMarker) up to date, beside Raft.

use std::sync::Arc;
use std::time::Duration;

use super::replica::Replica;

const WRITE_INTERVAL: Duration = Duration::from_millis(20);

pub(super) async fn run_marker_updates(replica: Arc<Replica>) {
    let mut indexes = replica.machine.index.subscribe();
    let mut written = replica.marker.stored;
    while indexes.changed().await.is_ok() {
        let position = replica.machine.applied.read().last_change;
        if position.log_id > written.log_id {
            match replica.run_blocking(move |replica| replica.marker.write_position(position)).await
            {
                Ok(()) => written = position,
                Err(error) => tracing::debug!(%error, "cannot write log/applied"),
            }
        }
        tokio::time::sleep(WRITE_INTERVAL).await;
    }
}
