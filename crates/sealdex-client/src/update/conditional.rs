//! Updates that depend on the current versions of their documents.
//!
//! The writer reads at one index and logs that index with its update. Every reader refuses the
//! update if one of its documents was written in between, and the writer then starts another round.
//! Each round has its own request ID, so a retry of the request follows the same rounds.

use std::sync::Arc;

use foldhash::HashMap;
use sealdex_protocol::command::Task;
use sealdex_protocol::limits::CONTENTION_TIMEOUT;
use sealdex_scheme::keys::DocumentHash;
use tokio::time::{Instant, sleep};

use super::commit::Commit;
use super::uploader::Uploaded;
use crate::cluster::{POLL_INTERVAL, retry_operation, run_blocking};
use crate::holds::HoldTable;
use crate::record::Record;
use crate::snapshot::LoggedOperation;
use crate::{Attempt, Client, Error, Restriction, Result};

/// The current records of the documents that exist.
pub(crate) type Records = HashMap<DocumentHash, Record>;

pub(crate) struct ConditionalUpdate<'a> {
    /// The documents to read. The operations may write only these.
    pub hashes: &'a [DocumentHash],
    pub attempt: &'a Attempt,
    pub fingerprint: u64,
    /// Must allow the old and the new version of each written document.
    pub restriction: &'a Restriction,
    /// The contents that were uploaded for the operations.
    pub streamed: &'a [Uploaded],
    pub hold_check: HoldCheck,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum HoldCheck {
    /// For a new analysis of the same labels and content.
    Skipped,
    /// Every record is read, and checked against the holds.
    Included,
    /// Nothing else needs the records, so those that no hold covers may be missing.
    Only,
}

impl Client {
    /// Applies the operations that `decide` derives from the current records, atomically with the
    /// read. Returns `None` if an earlier attempt applied and `decide` now fails.
    pub(crate) async fn modify_records<T: Send + 'static>(
        &self,
        update: ConditionalUpdate<'_>,
        decide: impl Fn(&Records) -> Result<(Vec<LoggedOperation>, T)> + Send + Sync + 'static,
    ) -> Result<Option<T>> {
        let decide = Arc::new(decide);
        let start_time = Instant::now();
        let mut round = update.attempt.clone();
        loop {
            let run_round = || self.run_round(&update, &round, decide.clone());
            let result = retry_operation(|| self.run_between_imports(start_time, run_round)).await;
            let (index, output) = match result {
                Ok((index, output)) => (index, Some(output)),
                Err(error @ (Error::OutcomeUnknown { .. } | Error::Unavailable { .. })) => {
                    return Err(error);
                }
                Err(error) => {
                    (Some(find_round(&round, update.fingerprint).await?.ok_or(error)?), None)
                }
            };
            match index {
                Some(index) if self.is_update_refused(index).await? => {}
                _ => return Ok(output),
            }
            if start_time.elapsed() > CONTENTION_TIMEOUT {
                return Err(Error::Overloaded {
                    reason: "other updates keep changing the documents".into(),
                });
            }
            sleep(start_time.elapsed().min(POLL_INTERVAL).mul_f64(rand::random())).await;
            round = round.begin_next_round();
        }
    }

    /// Calls `run_round`. If an import's publication excludes it, this postpones further ones and
    /// calls it again once the current ones have ended.
    async fn run_between_imports<T, F: Future<Output = Result<T>>>(
        &self,
        start_time: Instant,
        run_round: impl Fn() -> F + Copy,
    ) -> Result<T> {
        let cluster = &self.0.cluster;
        let is_excluded = || cluster.read_state(|state| state.has_task(&Task::PublishImport));
        let mut session = None;
        let mut result = run_round().await;
        while matches!(result, Err(Error::Unavailable { .. })) && is_excluded() {
            if session.is_none() {
                session = Some(cluster.open_session(Task::ConditionalUpdate).await?);
            }
            while is_excluded() {
                if start_time.elapsed() > CONTENTION_TIMEOUT {
                    return Err(Error::Overloaded {
                        reason: "an import is being published".into(),
                    });
                }
                sleep(POLL_INTERVAL / 4).await;
                cluster.run_barrier().await?;
            }
            result = retry_operation(run_round).await;
        }
        result
    }

    /// Returns the index of the round's update, if it needed one, and the output of `decide`.
    async fn run_round<T: Send + 'static>(
        &self,
        update: &ConditionalUpdate<'_>,
        round: &Attempt,
        decide: Arc<impl Fn(&Records) -> Result<(Vec<LoggedOperation>, T)> + Send + Sync + 'static>,
    ) -> Result<(Option<u64>, T)> {
        let cluster = &self.0.cluster;
        let (current, holds) = loop {
            let holds = self.0.holds.load_table(cluster)?;
            let filter = (update.hold_check == HoldCheck::Only).then_some(&*holds);
            let current = self
                .0
                .snapshots
                .retry_read(|| self.read_held_records(update.hashes, filter))
                .await?;
            // The read's barrier may have placed or released a hold.
            if Arc::ptr_eq(&holds, &self.0.holds.load_table(cluster)?) {
                break (current, holds);
            }
        };
        let byte_count: usize = current.records.iter().map(|record| record.0.len()).sum();
        let (operations, output) = run_blocking(8 * byte_count + 256 * update.hashes.len(), {
            let cluster = cluster.clone();
            let restriction = update.restriction.clone();
            let holds = (update.hold_check != HoldCheck::Skipped).then(|| holds.clone());
            move || {
                let records = current.records.into_iter();
                let records =
                    Records::from_iter(records.map(|record| {
                        (cluster.keys.hash_document_id(record.get_header().id), record)
                    }));
                let (operations, output) = decide(&records)?;
                check_operations(&operations, &records, &restriction, holds.as_deref())?;
                Ok::<_, Error>((operations, output))
            }
        })
        .await??;
        if operations.is_empty() {
            return Ok((self.record_request(round, !update.fingerprint).await?, output));
        }
        let commit = Commit {
            operations,
            streamed: update.streamed,
            attempt: round,
            // A retry that is not conditional, as after the release of the last hold, must not take
            // a refused round for its success. It gets `IdempotencyKeyReused` instead.
            fingerprint: !update.fingerprint,
            holds: Some(&holds),
            read: Some((current.index, current.resolution)),
        };
        Ok((Some(self.commit_update(commit).await?), output))
    }

    async fn is_update_refused(&self, index: u64) -> Result<bool> {
        let cluster = &self.0.cluster;
        let is_refused = retry_operation(|| async {
            if cluster.get_index() < index {
                cluster.run_barrier().await?;
            }
            self.0.snapshots.lock_snapshot().await?.is_update_refused(cluster, index)
        });
        is_refused.await.map_err(|error| Error::OutcomeUnknown { reason: error.to_string() })
    }
}

/// Returns the index at which an earlier attempt logged `round`, conditionally or not.
async fn find_round(round: &Attempt, fingerprint: u64) -> Result<Option<u64>> {
    match round.find_applied_index(!fingerprint).await {
        Err(Error::IdempotencyKeyReused) => round.find_applied_index(fingerprint).await,
        result => result,
    }
}

pub(super) fn check_operations(
    operations: &[LoggedOperation],
    records: &Records,
    restriction: &Restriction,
    holds: Option<&HoldTable>,
) -> Result<()> {
    for operation in operations {
        let old = records.get(&operation.get_hash());
        restriction.check_replacement(old, operation.record.as_ref())?;
        let Some((old, holds)) = old.zip(holds) else { continue };
        match holds.check_replacement(old, operation.record.as_ref()) {
            // The name of a hold can reveal a matter that is behind the caller's wall.
            Err(Error::OnHold { id, .. }) if !restriction.is_empty() => {
                return Err(Error::OnHold { id, hold: None });
            }
            result => result?,
        }
    }
    Ok(())
}
