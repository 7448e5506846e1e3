//! Removes dead contents from the packs.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use sealdex_protocol::command::Task;
use sealdex_protocol::pack::Address;
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::{SessionId, codec};
use sealdex_replica::MaintenanceSetting;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::marking::Mark;
use super::packing::MAX_CONCURRENT_REWRITES;
use super::{Indexer, get_unix_seconds};
use crate::Result;
use crate::cluster::{POLL_INTERVAL, retry_long_operation, retry_operation, run_blocking};
use crate::packs::{CollectionScope, plan_collection, rewrite_packs};
use crate::settings::{decode_setting, get_setting, record_setting};

/// The periodic collection runs eight times within the purge deadline, and at least this often.
const MAX_COLLECTION_INTERVAL: Duration = Duration::from_secs(3600);
/// A collection also runs once uploads have added this much, and a quarter of the stored bytes.
const MIN_UPLOADED_BYTES: u64 = 4 << 20;
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// One range of a mark takes 48 bytes.
const BUDGET_BYTES_PER_RANGE: usize = 48 * 64;
/// Half of this exceeds the number of ranges in one pack, so that every window has a whole pack.
const MIN_RANGE_COUNT: usize = 1 << 19;

/// The value of [`MaintenanceSetting::Collection`].
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct LastCollection {
    start_unix_seconds: u64,
    /// What it left in the packs.
    dead_bytes: u64,
    /// The [`UploadSample::uploaded_bytes`] that it could decide.
    uploaded_bytes: u64,
}

/// The bytes of all contents that were uploaded up to `index`.
#[derive(Clone, Copy, Default)]
struct UploadSample {
    index: u64,
    uploaded_bytes: u64,
}

impl UploadSample {
    fn from_state(state: &ClusterState) -> Self {
        Self { index: state.index, uploaded_bytes: state.added.packs.uploaded_bytes }
    }

    /// Whether a mark of `state` finds what the updates up to `index` have replaced. It keeps the
    /// contents of the tail and of open sessions.
    fn is_decidable(self, state: &ClusterState) -> bool {
        let mut sessions = state.sessions.range(..=SessionId(self.index));
        state.tail.front().is_none_or(|entry| entry.index > self.index)
            && sessions.all(|(_, session)| session.task != Task::Upload)
    }
}

impl Indexer {
    pub(super) async fn run_periodic_collection(self: Arc<Self>) {
        let deadline = Duration::from_secs(self.config.purge_deadline_seconds);
        let interval = MAX_COLLECTION_INTERVAL.min(deadline / 8);
        let (mut sample, mut uploaded_bytes, mut stored_bytes) = (UploadSample::default(), 0, 0);
        loop {
            sleep(CHECK_INTERVAL).await;
            let previous_bytes = uploaded_bytes;
            self.cluster.read_state(|state| {
                if sample.is_decidable(state) {
                    uploaded_bytes = sample.uploaded_bytes;
                    sample = UploadSample::from_state(state);
                }
            });
            // The sum visits every pack, so an idle cluster does not repeat it.
            if uploaded_bytes != previous_bytes {
                let packs = self.cluster.read_state(|state| state.added.packs.clone());
                stored_bytes = packs.count_stored_bytes();
            }
            if let Err(error) = self.collect_if_due(interval, uploaded_bytes, stored_bytes).await {
                tracing::warn!(task = "collection", %error, "failed");
            }
        }
    }

    /// The packs had `stored_bytes` when `uploaded_bytes` last grew.
    async fn collect_if_due(
        &self,
        interval: Duration,
        uploaded_bytes: u64,
        stored_bytes: u64,
    ) -> Result<()> {
        let ((version, last), now) = (self.get_last_collection()?, get_unix_seconds());
        let added_bytes = uploaded_bytes.saturating_sub(last.uploaded_bytes);
        let has_grown = added_bytes >= MIN_UPLOADED_BYTES.max(stored_bytes / 4);
        if (!has_grown && now.abs_diff(last.start_unix_seconds) <= interval.as_secs())
            || self.cluster.read_state(|state| state.added.packs.iter_packs().next().is_none())
            || self.snapshots.get_cached_catalog().runs.iter().any(|run| !run.has_content_table())
        {
            return Ok(());
        }
        // Only the client that writes the time starts. Two collections at once would be safe.
        let uploaded_bytes = last.uploaded_bytes + added_bytes;
        let started = LastCollection { start_unix_seconds: now, uploaded_bytes, ..last };
        if self.store_collection(version, started).await? {
            let deadline = Some(Instant::now() + interval);
            let result = self.collect_contents(CollectionScope::Sparse, deadline).await;
            self.cluster.task_failures.record_attempt("collection", "", &result);
            result?;
        }
        Ok(())
    }

    /// Returns the bytes of deleted contents that the last collection left in the packs.
    pub fn count_dead_bytes(&self) -> u64 {
        self.get_last_collection().map_or(0, |(_, last)| last.dead_bytes)
    }

    fn get_last_collection(&self) -> Result<(u64, LastCollection)> {
        decode_setting(get_setting(&self.cluster, &MaintenanceSetting::Collection.get_name())?)
    }

    /// Returns `false` if the setting no longer has `expected_version`.
    async fn store_collection(&self, expected_version: u64, last: LastCollection) -> Result<bool> {
        let (setting, bytes) = (MaintenanceSetting::Collection, codec::encode(&last));
        Ok(record_setting(&self.cluster, setting, expected_version, &bytes).await?.is_ok())
    }

    /// Rewrites the packs in `scope` without the contents that are dead now. It waits for their
    /// readers, and until `deadline` for the scans and the other tasks that keep a pack.
    pub async fn collect_contents(
        &self,
        scope: CollectionScope,
        deadline: Option<Instant>,
    ) -> Result<()> {
        let max_range_count =
            MIN_RANGE_COUNT.max(self.cluster.memory.get_total_bytes() / BUDGET_BYTES_PER_RANGE);
        self.collect_in_windows(scope, deadline, max_range_count).await
    }

    /// Like [`Self::collect_contents`]. No pack may have half of `max_range_count` ranges.
    pub async fn collect_in_windows(
        &self,
        scope: CollectionScope,
        deadline: Option<Instant>,
        max_range_count: usize,
    ) -> Result<()> {
        let (mut start, mut dead_bytes) = (Address::MIN, 0);
        while start < Address::MAX {
            let mark =
                Arc::new(retry_operation(|| self.mark_contents(start, max_range_count)).await?);
            // The snapshots of earlier catalogs may have documents whose contents are dead by now.
            self.wait_for_readers(self.snapshots.get_latest_version()).await?;
            // The next window begins with the pack in which this one ends.
            let end = mark.live.window_end;
            let next_pack = mark.packs.iter_overlapping(end..Address::MAX).next();
            start = next_pack.map_or(Address::MAX, |pack| pack.interval.start);
            dead_bytes += self.sweep_packs(mark, scope, deadline).await?;
        }
        self.cluster.run_barrier().await?;
        let (version, last) = self.get_last_collection()?;
        if last.dead_bytes != dead_bytes {
            self.store_collection(version, LastCollection { dead_bytes, ..last }).await?;
        }
        Ok(())
    }

    /// Like [`Self::collect_contents`] for one `mark`. Returns the dead bytes that it has left.
    pub async fn sweep_packs(
        &self,
        mark: Arc<Mark>,
        scope: CollectionScope,
        deadline: Option<Instant>,
    ) -> Result<u64> {
        let planned = mark.clone();
        let (mut pending, mut dead_bytes) = run_blocking(usize::MAX, move || {
            let Mark { live, packs, boundaries } = &*planned;
            let packs = packs.iter_packs().map(|pack| (pack, live.measure_pack(pack)));
            plan_collection(packs, boundaries, scope)
        })
        .await?;
        loop {
            pending.shuffle(&mut rand::rng());
            let sweeps = Vec::from_iter(
                pending.into_iter().map(|plan| self.sweep_interval(plan, &mark, scope)),
            );
            // On full disks, the rewrites that succeed make room for those that fail.
            let results: Vec<_> =
                stream::iter(sweeps).buffer_unordered(MAX_CONCURRENT_REWRITES).collect().await;
            pending = Vec::new();
            for result in results {
                let (remaining, kept_bytes) = result?;
                pending.extend(remaining);
                dead_bytes += kept_bytes;
            }
            if pending.is_empty() || deadline.is_some_and(|deadline| deadline <= Instant::now()) {
                dead_bytes += pending.iter().map(|(_, bytes)| bytes).sum::<u64>();
                return Ok(dead_bytes);
            }
            sleep(POLL_INTERVAL).await;
            retry_operation(|| self.cluster.run_barrier()).await?;
        }
    }

    /// Tries to rewrite the packs of an interval with its dead bytes. Returns the intervals that are
    /// still to do, and the dead bytes that no longer need a rewrite.
    async fn sweep_interval(
        &self,
        (interval, dead_bytes): (Range<Address>, u64),
        mark: &Mark,
        scope: CollectionScope,
    ) -> Result<(Vec<(Range<Address>, u64)>, u64)> {
        let rewrite = || async {
            let is_free = self.cluster.read_state(|state| {
                state.check_repack_claim(&interval).is_ok()
                    && !state.is_interval_scanned(&interval, mark.live.index)
            });
            let rewrite = rewrite_packs(&self.cluster, interval.clone(), Some(&mark.live));
            Ok(is_free && self.watch_task("collection", rewrite).await?)
        };
        let is_done = retry_long_operation(rewrite).await?;
        Ok(self.cluster.read_state(|state| {
            let has_changed = !state.added.packs.has_bounds(&interval);
            match (is_done, has_changed, scope) {
                (true, ..) => (Vec::new(), 0),
                (false, false, _) => (vec![(interval.clone(), dead_bytes)], 0),
                // Packing has copied the dead bytes into other packs.
                (false, true, CollectionScope::Sparse) => {
                    let packs = state.added.packs.iter_overlapping(interval.clone());
                    let packs = packs.map(|pack| (pack, mark.live.measure_pack(pack)));
                    let (plans, kept_bytes) = plan_collection(packs, &mark.boundaries, scope);
                    // The new packs can also have dead bytes of other intervals, which count there.
                    (plans, kept_bytes.min(dead_bytes))
                }
                (false, true, CollectionScope::All) => {
                    let packs = state.added.packs.iter_overlapping(interval.clone());
                    let intervals = Vec::from_iter(packs.map(|pack| pack.interval.clone()));
                    let share = dead_bytes / intervals.len().max(1) as u64;
                    (intervals.into_iter().map(|interval| (interval, share)).collect(), 0)
                }
            }
        }))
    }
}
