//! Runs the scans and probes of some searches on every run of one snapshot.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use futures::future::Either;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use sealdex_protocol::limits::MAX_POSTINGS_IN_FLIGHT;
use sealdex_protocol::message::Witness;
use sealdex_text::query::Query;
use sealdex_transport::Lane;
use tokio::sync::{Semaphore, mpsc};
use tokio_util::task::AbortOnDropHandle;

use super::list_cache::ListCache;
use super::matches::Matches;
use super::plan::Plan;
use super::probe::{BranchMatches, probe_candidates};
use super::request::{PreparedSearch, SearchRequest};
use super::round::Route;
use super::scan::scan_runs;
use super::tail::find_tail_candidates;
use super::trace::TraceMessage;
use crate::Result;
use crate::cluster::{Assignment, SegmentIndexes};
use crate::snapshot::{CatalogView, OrdinalSet, Snapshots};

/// With fewer scans in a batch, waking other threads costs more than it saves.
const MIN_PARALLEL_SCANS: usize = 256;

/// What all searches of a client share.
pub(crate) struct SearchContext {
    pub snapshots: Arc<Snapshots>,
    lists: ListCache,
    posting_permits: Semaphore,
}

struct SearchBatch {
    context: Arc<SearchContext>,
    plans: Arc<[Plan]>,
    lane: Lane,
    trace: Option<Mutex<Vec<TraceMessage>>>,
}

/// Runs that go through both rounds together, without waiting for the other servers.
struct RunGroup {
    /// The number of a server that holds all their segments.
    server: Option<u16>,
    run_indexes: SegmentIndexes,
}

/// What some searches keep of a snapshot.
struct SnapshotView {
    catalog: Arc<CatalogView>,
    hidden: Arc<Vec<Arc<FixedBitSet>>>,
    /// For each search, initially the matches in the tail.
    matches: Vec<Matches>,
}

impl SearchContext {
    pub fn new(snapshots: Arc<Snapshots>) -> Self {
        Self {
            lists: ListCache::new(&snapshots.cluster.memory),
            snapshots,
            posting_permits: Semaphore::new(MAX_POSTINGS_IN_FLIGHT),
        }
    }

    /// Returns the matches of each plan, or `None` if it is too large for a batch. All searches must
    /// have started before the call.
    pub(super) async fn run_batch(
        self: &Arc<Self>,
        plans: &Arc<[Plan]>,
    ) -> Result<Vec<Option<Matches>>> {
        let cluster = &self.snapshots.cluster;
        let batch = Arc::new(SearchBatch {
            context: self.clone(),
            plans: plans.clone(),
            lane: Lane::Interactive,
            trace: None,
        });

        // Both rounds run beside the barrier, on the runs that the snapshot will probably have.
        let expected = self.snapshots.get_cached_catalog();
        let run_count = if expected.is_loaded() { expected.runs.len() } else { 0 };
        let groups = batch.partition_runs(&expected, 0..run_count);
        let contacted = Vec::from_iter(groups.iter().filter_map(|group| group.server));
        let (witness_sender, barrier) = cluster.begin_read_barrier(&contacted);
        let early =
            batch.search_groups(&expected, groups, Some(witness_sender)).collect::<Vec<_>>();
        let take_snapshot = async {
            barrier.await?;
            self.read_snapshot(Vec::from_iter(plans.iter().map(|plan| &*plan.search))).await
        };
        let (early, mut snapshot) = tokio::try_join!(biased; early.map(Ok), take_snapshot)?;

        // A group that failed is repeated here, as its segments may have been merged or moved.
        let catalog = snapshot.catalog.clone();
        let mut answered = FixedBitSet::with_capacity(catalog.runs.len());
        for (run_indexes, found) in early.into_iter().flatten() {
            let ids = run_indexes.into_iter().map(|index| expected.runs[index].run.id);
            answered.extend(ids.filter_map(|id| catalog.get_run_index(id)));
            snapshot.add_matches(found);
        }
        batch.search_remaining_runs(&mut snapshot, answered.zeroes().collect()).await?;
        let outcomes = plans.iter().zip(snapshot.matches);
        Ok(outcomes.map(|(plan, matches)| (!plan.is_too_large()).then_some(matches)).collect())
    }

    /// Returns the matches of one search of any size. A barrier must have run since it started.
    pub(super) async fn run_alone(
        self: &Arc<Self>,
        search: &Arc<PreparedSearch>,
    ) -> Result<Matches> {
        let cluster = &self.snapshots.cluster;
        let (context, shared) = (self.clone(), search.clone());
        let reading = async move { context.read_snapshot(vec![&shared]).await };
        let snapshot = cluster.run_in_foreground(reading).await?;
        let run_indexes = Vec::from_iter(0..snapshot.catalog.runs.len());
        self.search_runs(search, snapshot, run_indexes).await
    }

    /// Returns a superset of the ordinals that match `query` in each run at `run_indexes`.
    pub async fn find_candidates(
        self: &Arc<Self>,
        query: Query,
        catalog: Arc<CatalogView>,
        run_indexes: Vec<usize>,
    ) -> Result<Vec<OrdinalSet>> {
        let request = SearchRequest { query: Some(query), ..SearchRequest::default() };
        let search = Arc::new(PreparedSearch::new(&self.snapshots.cluster.keys, request)?);
        let hidden = catalog.runs.iter().map(|run| FixedBitSet::with_capacity(run.deleted.len()));
        let hidden = Arc::new(hidden.map(Arc::new).collect());
        let matches = vec![Matches {
            catalog: catalog.clone(),
            runs: Default::default(),
            tail: Vec::new(),
            trace: Vec::new(),
        }];
        let snapshot = SnapshotView { catalog, hidden, matches };
        let matches = self.search_runs(&search, snapshot, run_indexes.clone()).await?;
        Ok(run_indexes.into_iter().map(|run_index| matches.get_possible(run_index)).collect())
    }

    async fn search_runs(
        self: &Arc<Self>,
        search: &Arc<PreparedSearch>,
        mut snapshot: SnapshotView,
        run_indexes: Vec<usize>,
    ) -> Result<Matches> {
        let cluster = &self.snapshots.cluster;
        snapshot.catalog.load_runs(cluster).await?;
        let mut expanded = None;
        if search.query.has_prefix() {
            let vocabularies = snapshot.catalog.load_vocabularies(cluster).await?;
            expanded = Some(search.expand_prefixes(&vocabularies, &snapshot.catalog)?);
        }
        let query = expanded.as_ref().unwrap_or(&search.query);
        let plans = Arc::from([Plan::new(&cluster.keys, search, query, &snapshot.catalog)]);
        let trace = search.is_traced.then(Mutex::default);
        let batch =
            Arc::new(SearchBatch { context: self.clone(), plans, lane: Lane::Large, trace });
        batch.search_remaining_runs(&mut snapshot, run_indexes).await?;
        assert!(!batch.plans[0].is_too_large(), "the large lane has no size limit");
        let mut trace =
            batch.trace.as_ref().map(|trace| trace.lock().split_off(0)).unwrap_or_default();
        trace.sort_by_key(|message| message.round);
        Ok(Matches { trace, ..snapshot.matches.remove(0) })
    }

    async fn read_snapshot(&self, searches: Vec<&PreparedSearch>) -> Result<SnapshotView> {
        let snapshot = self.snapshots.lock_snapshot().await?;
        let matches = searches.into_iter().map(|search| {
            let tail = find_tail_candidates(&snapshot, search);
            Matches {
                catalog: snapshot.catalog.clone(),
                runs: Default::default(),
                tail,
                trace: Vec::new(),
            }
        });
        let matches = matches.collect();
        Ok(SnapshotView {
            catalog: snapshot.catalog.clone(),
            hidden: snapshot.hidden.clone(),
            matches,
        })
    }
}

impl SnapshotView {
    /// Adds those of `found` whose runs are in the snapshot.
    fn add_matches(&mut self, found: Vec<BranchMatches>) {
        for branch in found {
            if let Some(run_index) = self.catalog.get_run_index(branch.run) {
                self.matches[branch.plan_index].add_branch(
                    run_index,
                    branch,
                    &self.hidden[run_index],
                );
            }
        }
    }
}

impl SearchBatch {
    async fn search_remaining_runs(
        self: &Arc<Self>,
        snapshot: &mut SnapshotView,
        run_indexes: Vec<usize>,
    ) -> Result<()> {
        if run_indexes.is_empty() {
            return Ok(());
        }
        let catalog = snapshot.catalog.clone();
        Box::pin(catalog.load_runs(&self.context.snapshots.cluster)).await?;
        let mut groups =
            self.search_groups(&catalog, self.partition_runs(&catalog, run_indexes), None);
        while let Some((_, found)) = groups.try_next().await? {
            snapshot.add_matches(found);
        }
        Ok(())
    }

    /// Divides the runs at `run_indexes` among few servers. Those without a replica form one group.
    fn partition_runs(
        &self,
        catalog: &CatalogView,
        run_indexes: impl IntoIterator<Item = usize>,
    ) -> Vec<RunGroup> {
        let cluster = &self.context.snapshots.cluster;
        let membership = cluster.get_membership();
        let mut assignment = Assignment::new(cluster, &membership, self.lane);
        let mut unassigned = SegmentIndexes::from_iter(run_indexes);
        unassigned.retain(|&mut index| {
            assignment.add_segment(index, &catalog.runs[index].run.segment, &[]).is_none()
        });
        let assigned =
            assignment.take_messages().map(|(member, indexes)| (Some(member.id.number), indexes));
        let groups = assigned.chain((!unassigned.is_empty()).then_some((None, unassigned)));
        groups.map(|(server, run_indexes)| RunGroup { server, run_indexes }).collect()
    }

    /// Returns the run indexes and the matches of each of `groups`, whose runs must be loaded.
    fn search_groups(
        self: &Arc<Self>,
        catalog: &Arc<CatalogView>,
        groups: Vec<RunGroup>,
        witnesses: Option<mpsc::Sender<Witness>>,
    ) -> FuturesUnordered<impl Future<Output = Result<(SegmentIndexes, Vec<BranchMatches>)>> + use<>>
    {
        let scan_count = catalog.runs.len() * self.plans.len();
        let is_parallel = self.lane != Lane::Interactive || scan_count >= MIN_PARALLEL_SCANS;
        let searches = groups.into_iter().map(|group| {
            let search =
                Box::pin(self.clone().search_group(catalog.clone(), group, witnesses.clone()));
            match is_parallel {
                true => {
                    Either::Left(AbortOnDropHandle::new(tokio::spawn(search)).map(|task| task?))
                }
                false => Either::Right(search),
            }
        });
        searches.collect()
    }

    async fn search_group(
        self: Arc<Self>,
        catalog: Arc<CatalogView>,
        group: RunGroup,
        witnesses: Option<mpsc::Sender<Witness>>,
    ) -> Result<(SegmentIndexes, Vec<BranchMatches>)> {
        let SearchContext { snapshots, lists, posting_permits } = &*self.context;
        let mut route = Route {
            cluster: &snapshots.cluster,
            lane: self.lane,
            posting_permits,
            preferred_server: group.server,
            witnesses,
            trace: self.trace.as_ref(),
        };
        // A trace shows all that a search can send, whatever earlier searches have cached.
        let empty_cache = self.trace.as_ref().map(|_| ListCache::new(&snapshots.cluster.memory));
        let lists = empty_cache.as_ref().unwrap_or(lists);
        let runs = Vec::from_iter(group.run_indexes.iter().map(|&index| &catalog.runs[index]));
        let (candidates, has_scans) = scan_runs(&route, lists, &runs, &self.plans).await?;
        // The barrier counts on a witness from the server, also if all lists were cached.
        if let (Some(witnesses), Some(server), false) =
            (route.witnesses.take(), group.server, has_scans)
        {
            snapshots.cluster.request_witness(server, witnesses);
        }
        Ok((group.run_indexes, probe_candidates(&route, lists, &self.plans, candidates).await?))
    }
}
