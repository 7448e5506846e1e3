//! Seals the tail. Updates are refused once it is full, so a seal depends on no single process.
//!
//! - A large seal needs only objects, which need no particular server, and can
//!   [defer its segment](super::deferred_segments).
//! - It shares neither threads nor a queue with merges.
//! - If it is [overdue](super::seal_schedule), another client seals the same updates beside it.

use sealdex_protocol::SessionId;
use sealdex_protocol::command::{Rejection, Task};
use sealdex_protocol::limits::{MAX_TAIL_BYTES, SESSION_TIMEOUT};
use sealdex_protocol::version::Version;
use sealdex_replica::Maintenance;
use sealdex_transport::Lane;
use tokio::time::{Duration, Instant, sleep};

use super::Indexer;
use super::build::{BuildTarget, SegmentMode, count_weighted_pairs};
use super::policy::get_weight;
use super::publish::PendingPublication;
use super::seal_schedule::{LATE_SEGMENT_TAIL_BYTES, SEAL_BYTES, prefers_segments};
use crate::Result;
use crate::cluster::{POLL_INTERVAL, SessionGuard, retry_operation, run_blocking};
use crate::jobs::record_sealed_writes;
use crate::snapshot::{
    HashedRecord, LatestVersions, UpdatedDates, clear_refused_updates, list_rows, load_updates,
    record_refusals,
};

/// With a small memory budget, the tail is sealed at a quarter of the size that the client admits.
const BUDGET_BYTES_PER_SEAL_BYTE: usize = 32;
/// How long a caller waits for another client's seal. It doubles with each further one.
const WAITER_HEDGE_DELAY: Duration = Duration::from_secs(2);
const MAX_WAITER_HEDGE_DELAY: Duration = Duration::from_secs(300);

impl Indexer {
    /// Returns the size of the tail at which a seal is due.
    pub(super) fn get_seal_bytes(&self) -> u64 {
        SEAL_BYTES.min((self.cluster.memory.get_total_bytes() / BUDGET_BYTES_PER_SEAL_BYTE) as u64)
    }

    /// At a steady rate, the tail has twice the `byte_count` of a seal at its publication. So a seal of
    /// half the limit has no time for a segment.
    fn select_segment_mode(&self, byte_count: u64) -> SegmentMode {
        let tries_segment = self.cluster.read_state(|state| {
            let is_hedge = state.iter_seals().count() > 1;
            prefers_segments(state) && !is_hedge && byte_count < MAX_TAIL_BYTES / 2
        });
        match (self.can_defer_segment(byte_count), tries_segment) {
            (false, _) => SegmentMode::Awaited,
            (true, true) => SegmentMode::AwaitedUnlessLate,
            (true, false) => SegmentMode::Omitted,
        }
    }

    pub(super) async fn wait_for_almost_full_tail(&self) {
        while self.cluster.read_state(|state| state.tail_bytes < LATE_SEGMENT_TAIL_BYTES) {
            sleep(POLL_INTERVAL / 2).await;
        }
    }

    /// A request waits for this, so it hedges an open seal however small the tail is.
    pub(super) async fn seal_acknowledged_updates(&self) -> Result<()> {
        let cluster = &self.cluster;
        cluster.run_barrier().await?;
        let index = cluster.get_index();
        // Before version 11 a hedge discards the other seal's work, so it waits longer.
        let mut hedge_delay = match cluster.has_version(Version::V11) {
            true => WAITER_HEDGE_DELAY,
            false => SESSION_TIMEOUT,
        };
        let mut awaited: Option<(SessionId, Instant)> = None;
        while cluster
            .read_state(|state| state.tail.front().is_some_and(|entry| entry.index <= index))
        {
            let task = match (cluster.read_state(|state| state.iter_seals().last()), awaited) {
                (Some(latest), Some((seal, hedge_time))) if latest == seal => {
                    if Instant::now() < hedge_time { Task::Seal } else { Task::HedgeSeal(seal) }
                }
                (Some(latest), _) => {
                    awaited = Some((latest, Instant::now() + hedge_delay));
                    hedge_delay = (2 * hedge_delay).min(MAX_WAITER_HEDGE_DELAY);
                    Task::Seal
                }
                (None, _) => Task::Seal,
            };
            if !retry_operation(|| self.run_seal(task.clone())).await? {
                sleep(POLL_INTERVAL / 4).await;
            }
            cluster.run_barrier().await?;
        }
        Ok(())
    }

    /// Returns `false` if another client has claimed the seal's `task`, or has sealed instead.
    pub(super) async fn run_seal(&self, task: Task) -> Result<bool> {
        let Some(session) = self.claim_seal(task.clone()).await? else { return Ok(false) };
        let (cluster, id) = (&self.cluster, session.id);
        if let Task::HedgeSeal(SessionId(overdue_session)) = task {
            tracing::info!(task = "seal", overdue_session, "hedging an overdue seal");
        }
        self.claim_delay.reset();
        let sealed_index = cluster.read_state(|state| state.catalog.sealed_index);
        let is_closed =
            || cluster.read_state(|state| self.claim_delay.observe_seal(state, id, sealed_index));
        let wait_for_closing = async {
            while !is_closed() {
                sleep(POLL_INTERVAL).await;
            }
        };
        let seal = async { self.publish_runs(self.build_seal(session).await?).await };
        let result = tokio::select! {
            result = self.watch_task("seal", seal) => result,
            () = wait_for_closing => Err(Rejection::SessionClosed(id).into()),
        };
        // The publication of another seal may also be why a read has failed.
        match cluster.read_state(|state| state.catalog.sealed_index) {
            index if result.is_ok() || index == id.0 => Ok(true),
            index if index > sealed_index => Ok(false),
            _ => result.map(|()| true),
        }
    }

    /// Opens the session of [`Task::Seal`] or [`Task::HedgeSeal`], unless another client is first.
    pub async fn claim_seal(&self, mut task: Task) -> Result<Option<SessionGuard>> {
        // An earlier release allows one seal at a time, so the hedge replaces the overdue one.
        if let Task::HedgeSeal(overdue) = task
            && !self.cluster.has_version(Version::V11)
        {
            if self.cluster.propose_command(Maintenance::CloseSession(overdue)).await?.is_err() {
                return Ok(None);
            }
            task = Task::Seal;
        }
        Ok(self.cluster.log.claim_task(task).await?)
    }

    #[cfg(test)]
    pub async fn prepare_seal(&self) -> Result<Option<PendingPublication>> {
        let Some(session) = self.claim_seal(Task::Seal).await? else { return Ok(None) };
        self.build_seal(session).await.map(Some)
    }

    /// Builds runs from the updates that precede `session`.
    pub async fn build_seal(&self, session: SessionGuard) -> Result<PendingPublication> {
        self.cluster.run_barrier().await?;
        let entries = self.cluster.read_state(|state| {
            Vec::from_iter(
                state.tail.iter().take_while(|entry| entry.index < session.id.0).cloned(),
            )
        });
        let segment =
            self.select_segment_mode(entries.iter().map(|entry| entry.record_bytes).sum());
        let mut known = self.snapshots.lock_cached_snapshot().await.tail.copy_updates(session.id.0);
        let mut updates = load_updates(
            &self.cluster,
            &entries,
            |entry| known.remove(&entry.index),
            &Default::default(),
            Lane::Large,
        )
        .await?;
        drop(known);
        clear_refused_updates(&LatestVersions::default(), &mut updates);
        record_refusals(&self.cluster, &updates).await?;
        record_sealed_writes(&self.cluster, session.id, &updates).await?;
        let (hashes, records, target, updated, rows) = run_blocking(usize::MAX, move || {
            let mut versions = LatestVersions::default();
            updates.iter().for_each(|(index, update)| versions.apply_update(*index, update));
            let mut versions = Vec::from_iter(versions.0);
            versions.sort_unstable_by_key(|(hash, _)| *hash);
            let hashes = versions.iter().map(|(hash, _)| *hash).collect();
            let puts = versions
                .into_iter()
                .filter_map(|(hash, (_, record))| Some(HashedRecord { hash, record: record? }));
            let records = Vec::from_iter(puts);
            let target = (segment != SegmentMode::Awaited).then(|| {
                let weight = get_weight(records.len() as u64, count_weighted_pairs(&records));
                BuildTarget { segment, ..BuildTarget::new(0, weight) }
            });
            (hashes, records, target, UpdatedDates::new(&updates), list_rows(&updates))
        })
        .await?;
        let (row_runs, mut pending) = tokio::try_join!(
            self.build_row_runs(session.id, rows, 0),
            self.prepare_new_versions(session, hashes, (records, &updated), target),
        )?;
        pending.runs.extend(row_runs);
        Ok(pending)
    }
}
