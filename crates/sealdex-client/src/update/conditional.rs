//! The commit loop of every update.
//!
//! If an update depends on the stored versions, the writer reads them at one index and logs that
//! index as the update's *guard*. Every reader refuses the update if one of its documents was written
//! in between, and the writer then starts another round. Each round has its own request ID, so a
//! retry of the request follows the same rounds.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use sealdex_protocol::command::{Rejection, Task};
use sealdex_protocol::limits::{
    CONTENTION_TIMEOUT, MAX_BATCH_RECORD_BYTES, MAX_MATCH_BATCH_BYTES, MIN_UPDATE_BYTES_PER_SECOND,
    UPDATE_TIMEOUT,
};
use tokio::time::{Instant, sleep, timeout};

use super::commit::{Commit, ReadVersions};
use super::preconditions::DecisionBasis;
use super::request::{Dependency, Records, UpdateRequest};
use super::versions::Versions;
use crate::cluster::{POLL_INTERVAL, retry_operation, run_blocking};
use crate::containers::{
    ContainerRequest, HistoryRecorder, RelatedRecords, set_container_preconditions,
};
use crate::holds::HoldTable;
use crate::memory::RecordCharge;
use crate::record::Record;
use crate::snapshot::{LoggedOperation, Resolution, Snapshot};
use crate::{Attempt, Client, Error, Restriction, Result};

/// An update locks the containers that it checks after this many failed rounds, or after one this slow.
const MAX_UNLOCKED_ROUNDS: u32 = 3;
const MAX_UNLOCKED_ROUND_DURATION: Duration = Duration::from_millis(250);
/// A divisible step that checks more containers is divided instead.
const MAX_LOCKED_STEP_CONTAINERS: usize = 16;

/// The result of one round.
struct Round<T> {
    /// The index of an update that readers may have refused.
    guarded_index: Option<u64>,
    /// `None` if another attempt logged the round.
    output: Option<T>,
}

enum RoundOutcome<T> {
    Ended(Round<T>),
    /// The container with this ID has a pending change.
    Busy(String),
    /// A seal has outdated the read while the round checked the members of containers.
    Outdated,
    /// The round would store a document, and the servers were full at their last probe.
    Full,
}

impl Client {
    /// Applies the operations that `decide` derives from the current records, atomically with the
    /// read. Returns `None` if an earlier attempt applied and `decide` now fails. A divisible step of
    /// several documents also returns `None` if readers refuse it, so that its caller can divide it.
    pub(crate) async fn modify_records<T: Send + 'static>(
        &self,
        update: UpdateRequest<'_>,
        decide: impl Fn(&Records) -> Result<(Vec<LoggedOperation>, T)> + Send + Sync + 'static,
    ) -> Result<Option<T>> {
        let byte_count = match update.dependency {
            Dependency::Request(operations) => {
                let records = operations.iter().flat_map(|operation| &operation.record);
                records.map(|record| record.0.len()).sum()
            }
            Dependency::Records | Dependency::Rows(_) => MAX_MATCH_BATCH_BYTES,
            Dependency::Analysis => MAX_BATCH_RECORD_BYTES,
        };
        let size_seconds = byte_count / MIN_UPDATE_BYTES_PER_SECOND;
        let limit = UPDATE_TIMEOUT + Duration::from_secs(size_seconds as u64);
        let (hashes, is_analysis) =
            (update.hashes, matches!(update.dependency, Dependency::Analysis));
        let (containers, is_step) = (ContainerRequest::default(), update.attempt.is_step());
        let result = timeout(limit, self.repeat_rounds(update, &containers, decide)).await;
        containers.release_lock(self).await;
        let output = result.unwrap_or_else(|_| {
            Err(Error::OutcomeUnknown { reason: format!("it did not finish within {limit:?}") })
        })?;
        if !is_analysis {
            self.apply_pending_changes(hashes).await?;
            let completion = self.check_changes_complete(&containers, output.is_none() && !is_step);
            completion.await.map_err(Error::qualify_after_change)?;
        }
        Ok(output)
    }

    async fn repeat_rounds<T: Send + 'static>(
        &self,
        update: UpdateRequest<'_>,
        containers: &ContainerRequest,
        decide: impl Fn(&Records) -> Result<(Vec<LoggedOperation>, T)> + Send + Sync + 'static,
    ) -> Result<Option<T>> {
        let decide = Arc::new(decide);
        let start_time = Instant::now();
        let mut round = update.attempt.clone();
        let (mut turn, mut failure_count) = (None, 0);
        loop {
            let (has_conflict, round_time) = (AtomicBool::new(false), Instant::now());
            let run_round = || {
                Box::pin(self.run_round(
                    &update,
                    (&round, containers),
                    decide.clone(),
                    &has_conflict,
                ))
            };
            let get_min_read_index = || self.0.cluster.read_state(|state| state.min_read_index);
            let min_read_index = get_min_read_index();
            let result = match round.is_optimistic() {
                true => Ok(run_round().await?),
                false => retry_operation(|| self.run_between_imports(start_time, run_round)).await,
            };
            let ended = match result {
                Ok(RoundOutcome::Ended(round)) => Some(round),
                Ok(RoundOutcome::Outdated) => None,
                Ok(RoundOutcome::Busy(_) | RoundOutcome::Full) if round.is_optimistic() => {
                    return Err(Rejection::Conflict.into());
                }
                // An earlier attempt may have stored the pending change, or have filled the servers.
                Ok(RoundOutcome::Busy(_) | RoundOutcome::Full)
                    if !round.is_step()
                        && let Some(index) = round.find_applied_index(update.digest).await? =>
                {
                    Some(Round { guarded_index: Some(index), output: None })
                }
                Ok(RoundOutcome::Full) => {
                    self.0.cluster.servers.require_free_space().await?;
                    continue;
                }
                Ok(RoundOutcome::Busy(id)) if start_time.elapsed() > CONTENTION_TIMEOUT => {
                    return Err(Error::from_busy_container(&id));
                }
                Ok(RoundOutcome::Busy(id)) => {
                    turn = None;
                    containers.release_lock(self).await;
                    Box::pin(self.wait_for_container(&id)).await?;
                    continue;
                }
                // A seal has outdated the read of a round that was too slow to be retried.
                Err(_)
                    if has_conflict.load(Relaxed)
                        && !round.is_optimistic()
                        && get_min_read_index() > min_read_index
                        && start_time.elapsed() < CONTENTION_TIMEOUT =>
                {
                    continue;
                }
                Err(error @ (Error::OutcomeUnknown { .. } | Error::Unavailable { .. })) => {
                    return Err(error);
                }
                Err(error) if round.is_step() => return Err(error),
                Err(error) => {
                    let index = round.find_applied_index(update.digest).await?.ok_or(error)?;
                    Some(Round { guarded_index: Some(index), output: None })
                }
            };
            let is_refused = ended.is_some();
            if let Some(Round { guarded_index, output }) = ended {
                match guarded_index {
                    Some(index) if self.is_update_refused(index).await? => {}
                    _ => return Ok(output),
                }
            }
            if round.is_divisible_step()
                && update.hashes.len() > 1
                && (is_refused || containers.list_checked_ids().len() > MAX_LOCKED_STEP_CONTAINERS)
            {
                return Ok(None);
            } else if round.is_optimistic() {
                return Err(Rejection::Conflict.into());
            } else if start_time.elapsed() > CONTENTION_TIMEOUT {
                return Err(Error::Overloaded {
                    reason: "other updates keep changing the documents".into(),
                });
            }
            failure_count += 1;
            if failure_count >= MAX_UNLOCKED_ROUNDS
                || round_time.elapsed() > MAX_UNLOCKED_ROUND_DURATION
            {
                Box::pin(containers.lock_checked_containers(self))
                    .await
                    .map_err(Error::into_unapplied)?;
            }
            if !is_refused {
                continue;
            } else if let (&[hash], None) = (update.hashes, &turn) {
                // The record that it has read is not charged while it waits.
                update.cache.lock().retain(|_, record| !RecordCharge::is_required(record.0.len()));
                turn = Some(self.0.contended_documents.lock_document(hash).await);
            } else if rand::random() {
                // Only an immediate round can overtake a writer that never pauses. A backoff thins
                // out many writers, and leaves the replica behind.
                sleep(start_time.elapsed().min(POLL_INTERVAL).mul_f64(rand::random())).await;
                self.synchronize().await?;
            }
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

    /// Sets `has_conflict` to whether the error is the conversion of [`Rejection::Conflict`].
    async fn run_round<T: Send + 'static>(
        &self,
        update: &UpdateRequest<'_>,
        (round, containers): (&Attempt, &ContainerRequest),
        decide: Arc<impl Fn(&Records) -> Result<(Vec<LoggedOperation>, T)> + Send + Sync + 'static>,
        has_conflict: &AtomicBool,
    ) -> Result<RoundOutcome<T>> {
        let end_round =
            |guarded_index, output| Ok(RoundOutcome::Ended(Round { guarded_index, output }));
        has_conflict.store(false, Relaxed);
        let &UpdateRequest { digest, streamed, dependency, .. } = update;
        let commit = |operations, holds: Arc<HoldTable>, read, is_input| async move {
            let result = self
                .commit_update(Commit {
                    operations,
                    streamed,
                    attempt: round,
                    digest,
                    holds: Some(&holds),
                    read,
                    is_input,
                })
                .await?;
            has_conflict.store(result == Err(Rejection::Conflict), Relaxed);
            result.map_err(Error::from)
        };
        let holds = self.0.holds.load_table(&self.0.cluster)?;
        if matches!(dependency, Dependency::Request(_))
            && !update.restriction.needs_records()
            && !holds.requires_guards()
            && !round.needs_guard()
        {
            let (mut operations, output) = decide(&Records::default())?;
            operations.extend(self.derive_rows(update, &Records::default(), &operations).await?);
            commit(operations, holds, None, true).await?;
            return end_round(None, Some(output));
        }
        if !round.is_optimistic() {
            round.synchronize().await?;
        }
        let read_versions = || async {
            let result = self.read_versions(update).await;
            if result.is_err() {
                // A merge may have replaced the run.
                self.synchronize().await?;
            }
            result
        };
        let Versions { index, mut records, mut resolution, holds, memory: _memory } =
            self.0.snapshots.retry_read(read_versions).await?;
        containers.begin_round(&mut records, &holds);
        let byte_count: usize = records.values().map(|record| record.0.len()).sum();
        let addresses = records.values().flat_map(Record::iter_addresses);
        let addresses = addresses.map(|range| range.start).collect();
        let is_input = match dependency {
            Dependency::Request(_) => true,
            Dependency::Records | Dependency::Rows(_) => {
                records.values().all(|record| record.0.len() <= MAX_BATCH_RECORD_BYTES)
            }
            Dependency::Analysis => false,
        };
        let is_analysis = matches!(dependency, Dependency::Analysis);
        let import_job =
            round.get_job_id().filter(|_| matches!(dependency, Dependency::Request(_)));
        let import_job = import_job.map(|id| (id, self.get_import_start_index(id)));
        let (mut operations, output, records, related) =
            run_blocking(8 * byte_count + 256 * update.hashes.len(), {
                let restriction = update.restriction.clone();
                let holds = (!is_analysis).then(|| holds.clone());
                let basis = DecisionBasis::new(self, dependency);
                let recorder = HistoryRecorder::new(&self.0.cluster, index);
                move || {
                    let related = (!is_analysis).then(|| RelatedRecords::extract(&mut records));
                    let (mut operations, output) = decide(&records)?;
                    related.iter().try_for_each(|related| match import_job {
                        Some(job) => related.copy_lines(&mut operations, job),
                        None => related.adapt_puts(&mut operations, recorder),
                    })?;
                    basis.set_preconditions(&mut operations, &records, &restriction);
                    check_operations(&operations, &records, &restriction, holds.as_deref())?;
                    Ok::<_, Error>((operations, output, records, related))
                }
            })
            .await??;
        // A label change rewrites whole records, so it takes the space that deletions need, like a put.
        if !is_analysis
            && self.0.cluster.servers.is_full()
            && operations.iter().any(|operation| operation.record.is_some())
        {
            return Ok(RoundOutcome::Full);
        }
        let rules = (update.restriction, &*holds);
        // Without an operation on documents, a writer of rows only reads them.
        if let Some(related) = &related
            && !(operations.is_empty() && matches!(dependency, Dependency::Rows(_)))
            && let Some(id) = self
                .find_busy_container(
                    (&operations, related),
                    rules,
                    import_job.is_some(),
                    containers,
                )
                .await?
        {
            return Ok(RoundOutcome::Busy(id));
        }
        let rows = self.derive_rows(update, &records, &operations).await?;
        if let (Some(related), Dependency::Request(_)) = (&related, dependency)
            && holds.requires_guards()
        {
            let is_stored =
                |hash: &_| records.contains_key(hash) || resolution.ordinals.contains_key(hash);
            Box::pin(self.complete_orphan_deletions(&mut operations, related, is_stored)).await?;
        }
        // Only a synchronization writes the entries of its deletes itself.
        let is_user_deletion = !matches!(dependency, Dependency::Rows(_));
        if let Some(related) = &related
            && Box::pin(self.complete_container_operations(
                &mut operations,
                (related, containers),
                (is_user_deletion, round.get_job_id()),
                rules,
            ))
            .await?
        {
            resolution = Resolution::default();
        }
        set_container_preconditions(&mut operations, related.as_ref());
        if let Some(related) = related.as_ref().filter(|_| !operations.is_empty()) {
            let guards = self.list_container_guards(&operations, related, containers);
            operations.extend(guards);
        }
        // A later write of one of its rows also supersedes a delayed update.
        let row_hashes = rows.iter().map(LoggedOperation::get_hash);
        let hashes = &Vec::from_iter(update.hashes.iter().copied().chain(row_hashes));
        let update = &UpdateRequest { hashes, ..*update };
        operations.extend(rows);
        if operations.is_empty() {
            self.record_completion(round, digest).await?;
            return end_round(None, Some(output));
        }
        if self.adopt_repeat(update, round).await? {
            if round.has_key() {
                self.record_completion(round, digest).await?;
            }
            return end_round(None, Some(output));
        }
        self.check_stalled_update(update, round).await?;
        let read = ReadVersions { index, resolution, addresses };
        let guarded_index = match commit(operations, holds, Some(read), is_input).await {
            Err(_)
                if has_conflict.load(Relaxed)
                    && self.0.cluster.read_state(|state| state.min_read_index > index)
                    && !containers.list_checked_ids().is_empty() =>
            {
                return Ok(RoundOutcome::Outdated);
            }
            result => result?,
        };
        // With a key, that may be the index of another attempt's command.
        let is_output_valid = round.is_step()
            || !round.has_key()
            || self.has_read_index(guarded_index, index).await?;
        end_round(Some(guarded_index), is_output_valid.then_some(output))
    }

    /// Whether the update at `index` is known to derive from the versions at `read_index`.
    async fn has_read_index(&self, index: u64, read_index: u64) -> Result<bool> {
        self.inspect_snapshot(index, |snapshot| {
            Ok(snapshot.get_read_index(index) == Some(read_index))
        })
        .await
    }

    /// Fails if this process has stalled, unless the documents of `update` were certainly
    /// not written since its arrival. The guard extends that from their read to the commit.
    async fn check_stalled_update(
        &self,
        update: &UpdateRequest<'_>,
        round: &Attempt,
    ) -> Result<()> {
        if round.is_step() || !round.detects_repeats() || round.count_stalls() == 0 {
            return Ok(());
        }
        let index = round.load_min_arrival_index().await?;
        let snapshot = self.0.snapshots.lock_snapshot().await?;
        // The tail shows neither the updates that a seal has removed nor the documents of an import.
        let is_tail_complete = self.0.cluster.read_state(|state| state.min_read_index <= index);
        if is_tail_complete && !snapshot.has_write_after(update.hashes, index) {
            return Ok(());
        }
        Err(Error::Superseded)
    }

    /// Keeps `update` from undoing a write that followed its repeat. Returns whether the repeat
    /// stands for it, and fails with [`Error::Superseded`] if it can neither apply nor be skipped.
    async fn adopt_repeat(&self, update: &UpdateRequest<'_>, round: &Attempt) -> Result<bool> {
        if round.is_step() {
            return Ok(false);
        }
        for index in round.list_repeats(update.digest, 0).await?.into_iter().rev() {
            let snapshot = self.0.snapshots.lock_snapshot().await?;
            if snapshot.is_update_refused(&self.0.cluster, index)? {
                continue;
            }
            if index > snapshot.catalog.source.sealed_index
                && !snapshot.has_write_after(update.hashes, index)
            {
                return Ok(false);
            }
            drop(snapshot);
            return match update.dependency {
                Dependency::Request(_) => round.adopt_repeat(index).await.map(|()| true),
                _ => Err(Error::Superseded),
            };
        }
        Ok(false)
    }

    pub(crate) async fn is_update_refused(&self, index: u64) -> Result<bool> {
        self.inspect_snapshot(index, |snapshot| snapshot.is_update_refused(&self.0.cluster, index))
            .await
    }

    /// Calls `inspect` with a snapshot that includes the committed update at `index`.
    async fn inspect_snapshot(
        &self,
        index: u64,
        inspect: impl Fn(&Snapshot) -> Result<bool>,
    ) -> Result<bool> {
        let cluster = &self.0.cluster;
        let result = retry_operation(|| async {
            if cluster.get_index() < index {
                cluster.run_barrier().await?;
            }
            inspect(&*self.0.snapshots.lock_snapshot().await?)
        });
        result.await.map_err(|error| Error::OutcomeUnknown { reason: error.to_string() })
    }
}

pub(super) fn check_operations(
    operations: &[LoggedOperation],
    records: &Records,
    restriction: &Restriction,
    holds: Option<&HoldTable>,
) -> Result<()> {
    operations.iter().try_for_each(|operation| {
        let old = records.get(&operation.get_hash());
        restriction.check_operation(old, operation.record.as_ref(), holds)
    })
}
