//! Searches local runs for other gateways. The request supplies all that can change, so the state of
//! this gateway's own log has no effect on a reply.

use std::sync::Arc;

use foldhash::HashMap;
use futures::future::join_all;
use itertools::Itertools;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use sealdex_protocol::codec;
use sealdex_transport::Lane;
use tokio_util::task::AbortOnDropHandle;

use super::hidden_sets::ReceivedSets;
use super::message::{
    Goal, Outcome, Output, PartReply, PartRequest, Ping, Task, Tasks, encode_padded,
};
use crate::formula::{Wall, convert_query};
use crate::peers::PeerCall;
use crate::search::batch::SnapshotView;
use crate::search::evaluate::Evaluator;
use crate::search::mask::Mask;
use crate::search::permits::{LargeSearchLimit, MAX_CONCURRENT_LARGE_SEARCHES};
use crate::search::ranking::sum_run_sample;
use crate::search::scope::Scope;
use crate::search::workload::Workload;
use crate::snapshot::RunView;
use crate::{Error, MemoryShare, Result};

/// The memory of a cached wall besides its encoded size.
const WALL_ENTRY_BYTES: u64 = 256;
const EXPECTED_WALLS: usize = 1 << 10;

pub(in crate::search) struct PartService {
    evaluator: Arc<Evaluator>,
    hidden_sets: ReceivedSets,
    /// By key, with the size of each.
    walls: Cache<u128, (Arc<Wall>, usize), WallWeighter>,
    /// A coordinator holds a permit of its own limit while it waits for one of these, so sharing
    /// them could deadlock.
    large_searches: LargeSearchLimit,
}

#[derive(Clone)]
struct WallWeighter;

impl Weighter<u128, (Arc<Wall>, usize)> for WallWeighter {
    fn weight(&self, _: &u128, (_, byte_count): &(Arc<Wall>, usize)) -> u64 {
        WALL_ENTRY_BYTES + *byte_count as u64
    }
}

impl PartService {
    pub fn start(evaluator: Arc<Evaluator>) -> Arc<Self> {
        let cluster = evaluator.context.snapshots.cluster.clone();
        let cache_bytes = cluster.memory.get_share_bytes(MemoryShare::Walls) / 4;
        let service = Arc::new(Self {
            evaluator,
            hidden_sets: ReceivedSets::new(cache_bytes),
            walls: Cache::with_weighter(EXPECTED_WALLS, cache_bytes as u64, WallWeighter),
            large_searches: LargeSearchLimit::new(MAX_CONCURRENT_LARGE_SEARCHES),
        });
        cluster.peers.service.register_handler(&service, Self::answer_request);
        cluster.peers.service.register_handler(
            &cluster,
            |cluster, _, Ping { runs_barrier }| async move {
                if runs_barrier { cluster.run_barrier().await } else { Ok(()) }
            },
        );
        service
    }

    async fn answer_request(
        self: Arc<Self>,
        call: PeerCall,
        request: PartRequest,
    ) -> Result<PartReply> {
        let Tasks { tasks, walls } = codec::decode(&request.tasks)?;
        let tasks: Vec<Task> = tasks.iter().map(|bytes| codec::decode(bytes)).try_collect()?;
        let mut walls_by_key = HashMap::default();
        for bytes in walls {
            let wall = Arc::new(codec::decode::<Wall>(&bytes)?);
            self.walls.insert(wall.key, (wall.clone(), bytes.len()));
            walls_by_key.insert(wall.key, Some(wall));
        }
        for &key in tasks.iter().flat_map(|task| &task.wall_keys) {
            walls_by_key.entry(key).or_insert_with(|| Some(self.walls.get(&key)?.0));
        }
        let missing_walls = walls_by_key.iter().filter(|(_, wall)| wall.is_none());
        let wall_keys = Vec::from_iter(missing_walls.map(|(&key, _)| key));
        let hidden =
            request.hidden.map_or(Some(Vec::new()), |sets| self.hidden_sets.decode_sets(sets));
        let lacks_hidden_sets = hidden.is_none();
        let Some(hidden) = hidden.filter(|_| wall_keys.is_empty()).map(Arc::new) else {
            return Ok(PartReply::CacheMiss { wall_keys, lacks_hidden_sets });
        };

        let snapshots = &self.evaluator.context.snapshots;
        let runs = snapshots.load_served_runs(&request.segments).await?;
        let runs =
            runs.into_iter().collect::<Option<Vec<_>>>().ok_or_else(|| Error::Unavailable {
                reason: "a gateway does not hold the part of the index that it was asked for"
                    .into(),
            })?;
        let catalog = Arc::new(snapshots.get_sample_catalog().await?.create_subset(runs));
        if tasks.iter().all(|task| matches!(task.goal, Goal::Prefetch { .. })) {
            // These precede the tasks of the next call, which a spawned task might not.
            let parts = tasks.iter().filter_map(|task| match task.goal {
                Goal::Prefetch { plan_id, scope } => Some((&*task.search, plan_id, scope)),
                _ => None,
            });
            self.evaluator.prefetch_parts(parts, &catalog);
            let outcomes = Vec::from_iter(tasks.iter().map(|_| Outcome::Ok(Output::Prefetch)));
            return Ok(PartReply::Outcomes(encode_padded(&outcomes)));
        }
        let running = tasks.into_iter().map(|task| {
            let walls = task.wall_keys.iter().map(|key| walls_by_key[key].clone());
            let walls = walls.collect::<Option<_>>().expect("no wall is missing");
            let part = SnapshotView::from_runs(catalog.clone(), hidden.clone());
            AbortOnDropHandle::new(tokio::spawn(
                self.clone().run_task(call.lane, task, walls, part),
            ))
        });
        let outputs = join_all(running).await.into_iter();
        let outcomes: Vec<Outcome> =
            outputs.map(|output| Ok(output.map_err(Error::from)??)).collect();
        Ok(PartReply::Outcomes(encode_padded(&outcomes)))
    }

    async fn run_task(
        self: Arc<Self>,
        lane: Lane,
        Task { search, goal, .. }: Task,
        walls: Vec<Arc<Wall>>,
        part: SnapshotView,
    ) -> Result<Output> {
        let Evaluator { context, walls: wall_cache, .. } = &*self.evaluator;
        let (keys, catalog) = (&context.snapshots.cluster.keys, part.catalog.clone());
        let mut _permit = None;
        if lane != Lane::Interactive {
            let scope = if let Goal::Results { scope, .. } = goal { scope } else { Scope::ALL };
            let plan = &context.plan_search(&search, scope, &catalog);
            let counts = catalog.runs.iter().map(|run| u64::from(run.descriptor.document_count));
            let workload =
                Workload { search: &search, plan, catalog: &catalog, document_count: counts.sum() };
            let weight = workload.estimate_weight(keys);
            _permit = Some(self.large_searches.acquire_permit(weight, "another gateway").await?);
        }
        let walls = Vec::from_iter(walls.iter().map(|wall| &**wall));
        let load_mask = Mask::load(context, wall_cache, &search, walls, &catalog);
        match goal {
            Goal::Prefetch { .. } => Ok(Output::Prefetch),
            Goal::Results { plan_id, scope, basis, is_batched } => {
                let mask = load_mask.await?;
                let execution = self.evaluator.execute_part(
                    &search,
                    (plan_id, scope),
                    part,
                    (lane, is_batched),
                );
                let executed = &mut execution.await?;
                let (partial, _) =
                    self.evaluator.evaluate_part(&search, &mask, &basis, executed).await?;
                Ok(Output::Results(partial.into()))
            }
            Goal::SampleSums { bit_count } => {
                let query = search.ranked.as_ref().expect("only a ranked search has a sample");
                Ok(Output::SampleSums(sum_run_sample(query, &part, &load_mask.await?, bit_count)?))
            }
            Goal::Candidates(source) => {
                let formula = convert_query(keys, &search.query);
                let run_indexes = Vec::from_iter(0..catalog.runs.len());
                let sets =
                    context.clone().list_candidates(formula, catalog.clone(), run_indexes, source);
                let ids = catalog.runs.iter().map(|RunView { run, .. }| run.id);
                Ok(Output::Candidates(ids.zip(sets.await?).collect()))
            }
        }
    }
}
