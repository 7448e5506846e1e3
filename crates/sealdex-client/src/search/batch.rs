//! Runs a batch of searches against one snapshot.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use futures::future::Either;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use sealdex_protocol::message::Witness;
use sealdex_transport::Lane;
use tokio::sync::{SetOnce, mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

use super::deferred::settle_candidates;
use super::group::{RunGroup, find_segment};
use super::matches::{Matches, collect_by_search, collect_paged_ids};
use super::request::PreparedSearch;
use super::rounds::{Rounds, RunCandidates};
use super::{SearchResults, TraceMessage};
use crate::Result;
use crate::snapshot::{CatalogView, Snapshots, load_readers};

/// With fewer scans in a batch, waking other threads costs more than it saves.
const MIN_PARALLEL_SCANS: usize = 256;

/// What the tasks of a batch share.
pub(super) struct Batch {
    pub snapshots: Arc<Snapshots>,
    pub searches: Arc<[PreparedSearch]>,
    pub lane: Lane,
    /// Set after the read barrier.
    pub snapshot: SetOnce<BatchSnapshot>,
    trace: Option<Mutex<Vec<TraceMessage>>>,
}

/// The runs of one snapshot, with loaded readers, and their hidden ordinals.
pub(super) struct BatchSnapshot {
    pub catalog: Arc<CatalogView>,
    pub hidden: Arc<Vec<Arc<FixedBitSet>>>,
}

type DeferredReceiver = oneshot::Receiver<Vec<RunCandidates>>;

/// Returns the results of each search. All searches must have started before the call.
pub(super) async fn run_batch(
    snapshots: &Arc<Snapshots>,
    searches: &Arc<[PreparedSearch]>,
    lane: Lane,
) -> Result<Vec<SearchResults>> {
    let cluster = &snapshots.cluster;
    let batch = Arc::new(Batch {
        snapshots: snapshots.clone(),
        searches: searches.clone(),
        lane,
        snapshot: SetOnce::new(),
        trace: searches[0].is_traced.then(Mutex::default),
    });

    // Round 1 runs beside the barrier, on the runs that the snapshot will probably have.
    let expected = snapshots.get_cached_catalog();
    let has_reader = |&index: &usize| expected.runs[index].get_reader().is_some();
    let guessed = Vec::from_iter((0..expected.runs.len()).filter(has_reader));
    let groups = RunGroup::partition_runs(&batch, &expected, &guessed);
    let contacted = Vec::from_iter(groups.iter().filter_map(|group| group.server));
    let (witness_sender, witnesses) = mpsc::channel(2 * contacted.len() + 1);
    let (early_groups, early_deferred) =
        batch.start_groups(groups, guessed.len(), Some(witness_sender));

    let remainder = async {
        cluster.run_barrier_beside(&contacted, witnesses).await?;
        let tail_matches = batch.take_snapshot().await?;
        let catalog = &batch.snapshot.wait().await.catalog;
        // Each run of the snapshot belongs to exactly one group.
        let mut covered = FixedBitSet::with_capacity(catalog.runs.len());
        covered.extend(
            guessed.iter().filter_map(|&index| find_segment(catalog, &expected.runs[index])),
        );
        let missing = Vec::from_iter(covered.zeroes());
        let groups = RunGroup::partition_runs(&batch, catalog, &missing);
        let (late_groups, late_deferred) = batch.start_groups(groups, missing.len(), None);
        let deferred = receive_deferred(early_deferred.into_iter().chain(late_deferred));
        let settling = async { settle_candidates(&batch, catalog, deferred.await).await };
        let (mut matches, (deferred_matches, streams)) = tokio::try_join!(late_groups, settling)?;
        matches.extend([tail_matches, deferred_matches]);
        Ok((matches, streams))
    };
    let (mut matches, (other_matches, mut streams)) =
        tokio::try_join!(biased; early_groups, remainder)?;
    matches.extend(other_matches);

    let found = searches.iter().zip(collect_by_search(&matches, searches)?).enumerate();
    let mut paged_ids = collect_paged_ids(&matches, searches);
    let mut results = Vec::with_capacity(searches.len());
    for (search_index, (search, (count, ids))) in found {
        let (ids, cursor) = match search.page {
            Some(page) => page
                .select_ids(&cluster.keys, &paged_ids.remove(&search_index).unwrap_or_default())?,
            None => (ids, None),
        };
        let trace = batch.trace.as_ref().map(|trace| trace.lock().split_off(0)).unwrap_or_default();
        let remaining_ids = streams.remove(&search_index);
        results.push(SearchResults { count, cursor, trace, first_ids: Some(ids), remaining_ids });
    }
    Ok(results)
}

impl Batch {
    pub fn begin_rounds(&self) -> Rounds<'_> {
        let mut rounds = Rounds::new(&self.snapshots.cluster, self.lane);
        rounds.trace = self.trace.as_ref();
        rounds
    }

    /// Returns the future of the matches of `groups`, and the receivers of what they defer.
    fn start_groups(
        self: &Arc<Self>,
        groups: Vec<RunGroup>,
        run_count: usize,
        witnesses: Option<mpsc::Sender<Witness>>,
    ) -> (impl Future<Output = Result<Vec<Matches>>>, Vec<DeferredReceiver>) {
        let is_parallel =
            self.lane != Lane::Interactive || run_count * self.searches.len() >= MIN_PARALLEL_SCANS;
        let start_group = |group: RunGroup| {
            let (sender, receiver) = oneshot::channel();
            let search = Box::pin(group.search_runs(self.clone(), witnesses.clone(), sender));
            let matches = match is_parallel {
                true => {
                    Either::Left(AbortOnDropHandle::new(tokio::spawn(search)).map(|task| task?))
                }
                false => Either::Right(search),
            };
            (matches, receiver)
        };
        let (matches, receivers): (FuturesUnordered<_>, _) =
            groups.into_iter().map(start_group).unzip();
        (matches.try_collect(), receivers)
    }

    /// Sets [`Self::snapshot`], and returns the matches in its tail.
    async fn take_snapshot(self: &Arc<Self>) -> Result<Matches> {
        let (cluster, reading) = (&self.snapshots.cluster, self.clone().read_snapshot());
        let (snapshot, matches) = match self.lane {
            Lane::Interactive => reading.await?,
            _ => cluster.run_in_foreground(reading).await?,
        };
        load_readers(cluster, &Vec::from_iter(&snapshot.catalog.runs)).await?;
        _ = self.snapshot.set(snapshot);
        Ok(matches)
    }

    async fn read_snapshot(self: Arc<Self>) -> Result<(BatchSnapshot, Matches)> {
        let snapshot = self.snapshots.lock_snapshot().await?;
        let mut matches = Matches::default();
        for (search_index, search) in self.searches.iter().enumerate() {
            let mut count = 0;
            snapshot.tail.find_matches(search.list_groups(), &search.exclude, |id| {
                matches.add_id(0, id.into());
                count += 1;
            });
            matches.finish_span(search_index, count);
        }
        let (catalog, hidden) = (snapshot.catalog.clone(), snapshot.hidden.clone());
        Ok((BatchSnapshot { catalog, hidden }, matches))
    }
}

/// Collects what every group defers. It never returns if a group fails, which fails the batch.
async fn receive_deferred(receivers: impl Iterator<Item = DeferredReceiver>) -> Vec<RunCandidates> {
    let mut items = Vec::new();
    for receiver in receivers {
        match receiver.await {
            Ok(deferred) => items.extend(deferred),
            Err(_) => std::future::pending().await,
        }
    }
    items
}
