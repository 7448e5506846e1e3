//! Stage 3: runs the scans and probes of some plans on the runs of one catalog.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fixedbitset::FixedBitSet;
use futures::future::Either;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use sealdex_protocol::message::Witness;
use sealdex_scheme::search::{FetchedLists, RunSearch};
use sealdex_scheme::segment::Operation;
use sealdex_transport::Lane;
use tokio::sync::{Semaphore, mpsc};
use tokio_util::task::AbortOnDropHandle;

use super::plan::SearchPlan;
use super::replies::{PartBatch, RunReplies};
use super::round::{Reply, Round, Route};
use super::trace::TraceMessage;
use crate::Result;
use crate::cluster::{Assignment, Cluster, SegmentIndexes};
use crate::snapshot::CatalogView;

/// With fewer pairs of a plan and a run, waking other threads costs more than it saves.
const MIN_PARALLEL_SEARCHES: usize = 1024;
/// The most operations of one round that a plan has in a run of a batch.
const MAX_BATCHED_OPERATIONS: u32 = 64;
/// The most candidates that those operations probe.
const MAX_BATCHED_PROBES: usize = 4096;

/// Plans that share their messages. On the interactive lane, the size of each is limited.
pub(super) struct Executor {
    pub cluster: Arc<Cluster>,
    /// One permit for each posting that is requested on the large lane and not yet decoded.
    pub posting_permits: Arc<Semaphore>,
    pub plans: Vec<Arc<SearchPlan>>,
    /// If it is set, each plan searches only the runs of its part, and the replies go to this.
    pub parts: Option<PartBatch>,
    pub lane: Lane,
    pub trace: Option<Mutex<Vec<TraceMessage>>>,
}

/// Runs that go through both rounds together, without waiting for the other servers.
pub(super) struct RunGroup {
    /// The number of a server that holds all their segments.
    pub server: Option<u16>,
    pub run_indexes: SegmentIndexes,
}

impl Executor {
    /// Loads `catalog`, and returns the replies for those runs at `run_indexes` that have a segment.
    pub async fn search_runs(
        self: &Arc<Self>,
        catalog: &Arc<CatalogView>,
        run_indexes: impl IntoIterator<Item = usize>,
    ) -> Result<Vec<RunReplies>> {
        if !catalog.is_loaded() {
            Box::pin(catalog.load_runs(&self.cluster)).await?;
        }
        self.search_groups(catalog, self.partition_runs(catalog, run_indexes), None)
            .try_concat()
            .await
    }

    /// Divides those runs at `run_indexes` that have a segment and are in the scope of a plan among
    /// few servers. The runs without a replica form one group.
    pub fn partition_runs(
        &self,
        catalog: &CatalogView,
        run_indexes: impl IntoIterator<Item = usize>,
    ) -> Vec<RunGroup> {
        let mut unassigned = SegmentIndexes::from_iter(run_indexes.into_iter().filter(|&index| {
            catalog.runs[index].run.has_segment()
                && (0..self.plans.len()).any(|plan| self.is_searched(plan, catalog, index))
        }));
        let membership = self.cluster.get_membership();
        let mut assignment = Assignment::new(&self.cluster.servers, &membership, self.lane);
        unassigned.retain(|&mut index| {
            assignment.add_segment(index, &catalog.runs[index].run.segment, &[]).is_none()
        });
        let assigned =
            assignment.take_messages().map(|(member, indexes)| (Some(member.id.number), indexes));
        let groups = assigned.chain((!unassigned.is_empty()).then_some((None, unassigned)));
        groups.map(|(server, run_indexes)| RunGroup { server, run_indexes }).collect()
    }

    #[inline]
    fn is_searched(&self, plan_index: usize, catalog: &CatalogView, run_index: usize) -> bool {
        self.plans[plan_index].scope.overlaps_shard(catalog.runs[run_index].run.shard)
            && self.parts.as_ref().is_none_or(|parts| parts.has_run(plan_index, run_index))
    }

    /// Returns the replies for each of `groups`, whose runs must be loaded.
    pub fn search_groups(
        self: &Arc<Self>,
        catalog: &Arc<CatalogView>,
        groups: Vec<RunGroup>,
        witnesses: Option<mpsc::Sender<Witness>>,
    ) -> FuturesUnordered<impl Future<Output = Result<Vec<RunReplies>>> + use<>> {
        let search_count = catalog.runs.len() * self.plans.len();
        let is_parallel = self.lane != Lane::Interactive || search_count >= MIN_PARALLEL_SEARCHES;
        let group_count = groups.len();
        let searches = groups.into_iter().map(|group| {
            let (catalog, witnesses) = (catalog.clone(), witnesses.clone());
            let search =
                Box::pin(self.clone().search_group(catalog, group, group_count, witnesses));
            match is_parallel {
                true => {
                    Either::Left(AbortOnDropHandle::new(tokio::spawn(search)).map(|task| task?))
                }
                false => Either::Right(search),
            }
        });
        searches.collect()
    }

    pub fn create_route(&self, group: &RunGroup) -> Route<'_> {
        Route {
            cluster: &self.cluster,
            lane: self.lane,
            posting_permits: &self.posting_permits,
            preferred_server: group.server,
            witnesses: None,
            trace: self.trace.as_ref(),
        }
    }

    async fn search_group(
        self: Arc<Self>,
        catalog: Arc<CatalogView>,
        group: RunGroup,
        group_count: usize,
        witnesses: Option<mpsc::Sender<Witness>>,
    ) -> Result<Vec<RunReplies>> {
        let mut route = Route { witnesses, ..self.create_route(&group) };
        let mut replies = Vec::from_iter(group.run_indexes.iter().map(|&run_index| RunReplies {
            run_index,
            fetched: self.plans.iter().map(|_| FetchedLists::default()).collect(),
        }));
        // The plans that may get further replies in this group.
        let mut open_plans = FixedBitSet::with_capacity(self.plans.len());
        open_plans.insert_range(..);
        let finish_plan = |plan_index, replies: &mut [RunReplies]| {
            if let Some(parts) = &self.parts {
                parts.finish_group(plan_index, replies, group_count);
            }
        };
        for round_number in [1, 2] {
            let mut round = Round::new(&route, round_number);
            let mut next_plans = FixedBitSet::with_capacity(self.plans.len());
            for (reply_index, run_replies) in replies.iter_mut().enumerate() {
                let plans = (&open_plans, &mut next_plans);
                self.add_operations(&catalog, run_replies, reply_index, plans, &mut round);
            }
            open_plans.difference(&next_plans).for_each(|index| finish_plan(index, &mut replies));
            open_plans = next_plans;
            let has_operations = !round.is_empty();
            let sent = round.send_requests(|[reply_index, plan_index, leaf_index], reply| {
                let fetched = &mut replies[reply_index].fetched[plan_index];
                self.plans[plan_index]
                    .reply_bytes
                    .fetch_add(reply.count_bytes(), Ordering::Relaxed);
                match reply {
                    Reply::Postings(postings) => fetched.add_postings(leaf_index, postings),
                    Reply::Declined => {
                        self.plans[plan_index].is_too_large.store(true, Ordering::Relaxed)
                    }
                    Reply::Blocks(blocks) => {
                        fetched.text.as_mut().expect("it requested the blocks").add_blocks(blocks)
                    }
                }
            });
            sent.await?;
            // The barrier counts on a witness from the server, also if all terms are resident.
            if let (Some(witnesses), Some(server), false) =
                (route.witnesses.take(), group.server, has_operations)
            {
                self.cluster.servers.request_witness(server, witnesses);
            }
        }
        open_plans.ones().for_each(|index| finish_plan(index, &mut replies));
        Ok(replies)
    }

    /// Adds the operations of each of `open_plans` in one run, unless they are too many for a batch.
    /// Those that have any, in this round or the next, are added to `next_plans`.
    fn add_operations<'a>(
        &self,
        catalog: &'a CatalogView,
        replies: &mut RunReplies,
        reply_index: usize,
        (open_plans, next_plans): (&FixedBitSet, &mut FixedBitSet),
        round: &mut Round<'a, [usize; 3]>,
    ) {
        let run = &catalog.runs[replies.run_index];
        let index = &run.get_index().resident;
        for plan_index in open_plans.ones() {
            let (plan, fetched) = (&self.plans[plan_index], &mut replies.fetched[plan_index]);
            if plan.is_too_large() || !self.is_searched(plan_index, catalog, replies.run_index) {
                continue;
            }
            let round_number = round.number;
            let mut operation_count = 0;
            let mut probe_count = 0;
            let add_operation = |leaf_index, operation: Operation| {
                operation_count += 1;
                if let Operation::Probe { candidates, .. } = operation {
                    probe_count += candidates.count_ordinals();
                }
                if self.lane == Lane::Interactive
                    && (operation_count > MAX_BATCHED_OPERATIONS
                        || probe_count > MAX_BATCHED_PROBES)
                {
                    return plan.is_too_large.store(true, Ordering::Relaxed);
                }
                round.add_operation(
                    [reply_index, plan_index, leaf_index],
                    run,
                    operation,
                    operation_count,
                );
            };
            let search = RunSearch { plan: &plan.formula, index, fetched };
            match round_number {
                1 => search.visit_scans(add_operation),
                _ => search.visit_probes(add_operation),
            }
            if let Some(request) =
                plan.text.request_batched_blocks(&plan.formula, plan.scope, catalog, run, fetched)
            {
                round.add_read([reply_index, plan_index, 0], run, request);
                operation_count += 1;
            }
            if operation_count > 0 && !plan.has_used_servers.load(Ordering::Relaxed) {
                plan.has_used_servers.store(true, Ordering::Relaxed);
            }
            if !next_plans.contains(plan_index) {
                let mut is_open =
                    operation_count > 0 || (round_number == 1 && !plan.text.is_empty());
                if !is_open && round_number == 1 {
                    let search = RunSearch { plan: &plan.formula, index, fetched };
                    search.visit_probes(|_, _| is_open = true);
                }
                next_plans.set(plan_index, is_open);
            }
        }
    }
}
