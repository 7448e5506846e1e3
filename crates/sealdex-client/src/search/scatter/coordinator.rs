//! The tasks that a coordinator gives to the owners of its foreign runs.

use std::sync::Arc;

use sealdex_protocol::{RunId, codec};
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_transport::Lane;
use tokio::time::timeout;

use super::call::{EncodedTask, PartCaller};
use super::hidden_sets::HiddenSnapshot;
use super::latency::TaskSize;
use super::message::{Goal, Output, Task};
use super::parts::{Division, PartTask, Scatter};
use crate::Result;
use crate::search::batch::{CandidateSource, SnapshotView};
use crate::search::collector::{PageBasis, PartialResults};
use crate::search::plan::{PlannedSearch, SearchPlan};
use crate::search::prefetch::PREFETCH_LIFETIME;
use crate::search::ranking::SampleSums;
use crate::search::request::PreparedSearch;
use crate::search::scope::Scope;
use crate::snapshot::CatalogView;

impl PartTask for Arc<EncodedTask> {
    type Output = Output;

    fn get_catalog(&self) -> &Arc<CatalogView> {
        &self.catalog
    }

    fn get_size(&self) -> TaskSize {
        self.size
    }

    async fn call_owner(&self, caller: &Arc<PartCaller>) -> Result<Output> {
        caller.run_task(self).await
    }
}

/// One search in the foreign runs of `snapshot`.
pub(in crate::search) struct ScatteredSearch<'a> {
    pub scatter: &'a Scatter,
    pub search: &'a Arc<PreparedSearch>,
    /// The keys of all walls of the search's restriction.
    pub wall_keys: Vec<u128>,
    pub snapshot: &'a SnapshotView,
    pub lane: Lane,
    /// The parts that were prefetched for it.
    pub prefetched: Option<Arc<Division>>,
}

impl ScatteredSearch<'_> {
    pub async fn collect_results(
        &self,
        plan: &SearchPlan,
        basis: &PageBasis,
        is_batched: bool,
    ) -> Result<Vec<PartialResults>> {
        let goal =
            Goal::Results { plan_id: plan.id, scope: plan.scope, basis: basis.clone(), is_batched };
        let size = match plan.formula.may_need_probes() {
            // A text may take many rounds.
            _ if !plan.text.is_empty() => TaskSize::Large,
            true => TaskSize::TwoRounds,
            false => TaskSize::OneRound,
        };
        let outputs = self.run_task(goal, plan.scope, size).await?;
        let partials = outputs.into_iter().map(|output| match output {
            Output::Results(partial) => *partial,
            _ => unreachable!("the output is that of the goal"),
        });
        Ok(partials.collect())
    }

    /// Sums the visible texts whose hash prefixes have at most `bit_count` bits.
    pub async fn sum_samples(&self, bit_count: u32) -> Result<Vec<SampleSums>> {
        let scope = Scope::from_end(1 << bit_count);
        let mut runs = self.snapshot.catalog.runs.iter();
        if runs.all(|view| view.is_local() || !scope.overlaps_shard(view.run.shard)) {
            return Ok(Vec::new());
        }
        let outputs =
            self.run_task(Goal::SampleSums { bit_count }, scope, TaskSize::OneRound).await?;
        let sums = outputs.into_iter().map(|output| match output {
            Output::SampleSums(sums) => sums,
            _ => unreachable!("the output is that of the goal"),
        });
        Ok(sums.collect())
    }

    async fn run_task(&self, goal: Goal, scope: Scope, size: TaskSize) -> Result<Vec<Output>> {
        let Self { scatter, search, ref wall_keys, snapshot, lane, ref prefetched } = *self;
        let task = Task { search: search.clone(), wall_keys: wall_keys.clone(), goal };
        let task = Arc::new(EncodedTask {
            bytes: codec::encode(&task).into(),
            search: task.search,
            catalog: snapshot.catalog.clone(),
            hidden: Some(HiddenSnapshot {
                sets: snapshot.hidden.clone(),
                operation_count: snapshot.operation_count,
            }),
            lane,
            size: if lane == Lane::Interactive { size } else { TaskSize::Large },
        });
        let prefetched = prefetched.clone().filter(|old| old.is_of_catalog(&snapshot.catalog));
        let division = prefetched.unwrap_or_else(|| scatter.get_division(&snapshot.catalog).0);
        scatter.run_task(&division, &task, scope).await
    }
}

impl Scatter {
    /// Has the owners start the rounds of `searches` on the runs of `catalog`. A failure costs only time.
    pub fn prefetch_parts(
        &self,
        searches: &[PlannedSearch],
        catalog: &Arc<CatalogView>,
    ) -> Arc<Division> {
        let tasks = Vec::from_iter(searches.iter().map(|(search, plan)| {
            let goal = Goal::Prefetch { plan_id: plan.id, scope: plan.scope };
            (plan.scope, encode_without_snapshot(search, goal, catalog, Lane::Interactive))
        }));
        let (division, _) = self.get_division(catalog);
        for caller in division.iter_callers() {
            let shards = caller.run_indexes.iter().map(|&index| catalog.runs[index].run.shard);
            let needed = tasks
                .iter()
                .filter(|(scope, _)| shards.clone().any(|shard| scope.overlaps_shard(shard)));
            let needed = Vec::from_iter(needed.map(|(_, task)| task.clone()));
            if !needed.is_empty() {
                let shared_caller = caller.clone();
                caller.owner.cluster.spawn_task(async move {
                    let tasks = Vec::from_iter(&needed);
                    let call =
                        shared_caller.owner.watch_round_trip(shared_caller.send_tasks(&tasks));
                    _ = timeout(PREFETCH_LIFETIME, call).await;
                });
            }
        }
        division
    }

    /// Returns the candidates of `search` in each of the foreign runs at `run_indexes`.
    pub async fn list_candidates(
        &self,
        search: &Arc<PreparedSearch>,
        catalog: &Arc<CatalogView>,
        run_indexes: Vec<usize>,
        source: CandidateSource,
    ) -> Result<Vec<(RunId, OrdinalSet)>> {
        let task = encode_without_snapshot(search, Goal::Candidates(source), catalog, Lane::Large);
        let division = self.divide_runs(catalog, &run_indexes, &[]);
        let outputs = self.run_task(&division, &task, Scope::ALL).await?;
        let sets = outputs.into_iter().flat_map(|output| match output {
            Output::Candidates(sets) => sets,
            _ => unreachable!("the output is that of the goal"),
        });
        Ok(sets.collect())
    }
}

/// Encodes a task that applies no hidden set and no wall.
fn encode_without_snapshot(
    search: &Arc<PreparedSearch>,
    goal: Goal,
    catalog: &Arc<CatalogView>,
    lane: Lane,
) -> Arc<EncodedTask> {
    let task = Task { search: search.clone(), wall_keys: Vec::new(), goal };
    Arc::new(EncodedTask {
        bytes: codec::encode(&task).into(),
        search: task.search,
        catalog: catalog.clone(),
        hidden: None,
        lane,
        size: TaskSize::Large,
    })
}
