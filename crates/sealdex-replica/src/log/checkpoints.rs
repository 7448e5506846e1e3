//! Commits checkpoints, which let servers discard commands and new gateways verify a state.

use std::sync::Arc;
use std::time::Duration;

use sealdex_protocol::chain::{ChainHead, CheckpointedLog, LogState};
use sealdex_protocol::codec;
use sealdex_protocol::command::Rejection;
use tokio::time::{Instant, sleep};

use super::Log;
use crate::proposal::{FencedProposal, Maintenance};
use crate::tasks::{OPERATION_TIMEOUT, retry_operation, run_blocking};
use crate::{Error, Result};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A checkpoint is due after this many bytes of commands, plus half the size of the settings and of
/// the object table. That keeps the cost of hashing proportional to the commands.
const INTERVAL_BYTES: u64 = 4 << 20;
const BYTES_PER_OBJECT: usize = 40;
/// Below that size, servers keep commands for about this long.
const MAX_AGE: Duration = Duration::from_secs(60);

impl Log {
    /// Makes the last checkpoint include every command that the replica has.
    pub async fn commit_checkpoint(self: &Arc<Self>) -> Result<()> {
        retry_operation(Error::is_transient, || async {
            let (base, checkpoint) = self.export_replica().await?;
            match self.submit_proposal(checkpoint).await? {
                Err(Rejection::Conflict) => self.require_checkpoint(base.index).await,
                result => Ok(result.map(drop)?),
            }
        })
        .await
    }

    /// Fails unless another gateway has committed a checkpoint at `index` or later.
    async fn require_checkpoint(&self, index: u64) -> Result<()> {
        self.run_barrier().await?;
        match self.replica.read().get_checkpoint() {
            Some(checkpoint) if checkpoint.index >= index => Ok(()),
            _ => Err(Error::Unavailable {
                reason: format!("the leader refuses the checkpoint at index {index}"),
            }),
        }
    }

    pub(crate) async fn run_checkpoints(self: Arc<Self>) {
        let mut last_index = None;
        let mut start_time = Instant::now();
        loop {
            sleep(CHECK_INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await;
            let (index, byte_count, table_bytes) = {
                let state = self.replica.read();
                let index = state.get_checkpoint().map(|checkpoint| checkpoint.index);
                let settings = state.settings.values().map(|stored| stored.value.ciphertext.len());
                let table_bytes =
                    settings.sum::<usize>() + BYTES_PER_OBJECT * state.objects.count_objects();
                (index, state.count_bytes_since_checkpoint(), table_bytes as u64)
            };
            if std::mem::replace(&mut last_index, index) != index || byte_count == 0 {
                start_time = Instant::now();
            }
            let is_due =
                byte_count >= INTERVAL_BYTES + table_bytes / 2 || start_time.elapsed() >= MAX_AGE;
            if is_due && let Err(error) = self.commit_checkpoint().await {
                tracing::debug!(%error, "the checkpoint was not committed");
            }
        }
    }

    /// Replaces the state of the servers whose chain has `invalid` with the replica, which must end
    /// just before it. No gateway has applied or acknowledged anything later in that chain.
    pub(super) async fn restore_log(self: &Arc<Self>, invalid: ChainHead) -> Result<()> {
        let (base, checkpoint) = self.export_replica().await?;
        if base.index + 1 != invalid.index {
            return Ok(());
        }
        let key = self.context.keys.select_log_key(&base);
        let proposals =
            vec![key.authenticate_proposal(&checkpoint.select_version(&base), base.get_head())];
        let log = CheckpointedLog { base, proposals };
        let log = run_blocking(usize::MAX, move || codec::encode(&log).into()).await?;
        let proposal =
            FencedProposal::from_maintenance(Maintenance::Restore { invalid, log }, invalid.index);
        if self.send_proposal(&proposal, false, Instant::now() + OPERATION_TIMEOUT).await?.is_ok() {
            let index = invalid.index;
            tracing::warn!(index, "removed an invalid command from the servers' log");
        }
        Ok(())
    }

    /// Returns a copy of the replica with its checkpoint.
    async fn export_replica(self: &Arc<Self>) -> Result<(LogState, FencedProposal)> {
        let log = self.clone();
        self.context
            .spawn_in_foreground(run_blocking(usize::MAX, move || {
                let base = log.replica.read().clone();
                let checkpoint = log.context.keys.select_log_key(&base).compute_checkpoint(&base);
                (base, checkpoint)
            }))
            .await?
    }
}
