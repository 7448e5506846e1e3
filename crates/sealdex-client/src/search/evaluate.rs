//! Takes one part of a snapshot through stages 3 to 6, for this gateway or for another.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::FutureExt;
use sealdex_transport::Lane;

use super::batch::{ExecutedSearch, SearchContext, SnapshotView};
use super::collector::{PageBasis, PartialResults, ResultCollector};
use super::mask::{Mask, WallCache, mask_matches};
use super::matches::Matches;
use super::part_queue::PartQueue;
use super::prefetch::{PrefetchedParts, StartedPart};
use super::ranking::Ranking;
use super::request::PreparedSearch;
use super::scope::Scope;
use super::tail::check_tail_candidates;
use super::text::{count_matches, estimate_scope_bytes};
use crate::snapshot::{CatalogView, HashedRecord};
use crate::{Error, MemoryShare, Result};

pub(super) struct Evaluator {
    pub context: Arc<SearchContext>,
    pub walls: WallCache,
    part_queue: PartQueue,
    prefetched: Arc<PrefetchedParts>,
}

impl Evaluator {
    pub fn start(context: Arc<SearchContext>) -> Self {
        let cluster = &context.snapshots.cluster;
        let part_queue = PartQueue::start(context.clone());
        let walls = WallCache::new(cluster.memory.get_share_bytes(MemoryShare::Walls) / 2);
        let prefetched = Arc::default();
        cluster.spawn_task(PrefetchedParts::remove_expired(Arc::downgrade(&prefetched)));
        Self { context, walls, part_queue, prefetched }
    }

    /// Starts the rounds that [`Self::execute_part`] will probably need for the plan IDs of `parts`.
    pub fn prefetch_parts<'a>(
        &self,
        parts: impl Iterator<Item = (&'a PreparedSearch, u128, Scope)>,
        catalog: &Arc<CatalogView>,
    ) {
        if !self.prefetched.has_capacity() {
            return;
        }
        for (search, plan_id, scope) in parts {
            if let Ok(part) = self.start_part(search, scope, catalog) {
                self.prefetched.insert_part(plan_id, part);
            }
        }
    }

    fn start_part(
        &self,
        search: &PreparedSearch,
        scope: Scope,
        catalog: &Arc<CatalogView>,
    ) -> Result<StartedPart> {
        let plan = self.context.plan_search(search, scope, catalog);
        let outcome = self.part_queue.submit_part(catalog.clone(), plan.clone())?;
        Ok(StartedPart { catalog: catalog.clone(), plan, outcome })
    }

    /// Runs both rounds of `search` on the runs of `part`: in the next batch if it `is_batched`, and
    /// by itself if `lane` admits a search that is too large for that.
    pub async fn execute_part(
        &self,
        search: &PreparedSearch,
        (plan_id, scope): (u128, Scope),
        part: SnapshotView,
        (lane, is_batched): (Lane, bool),
    ) -> Result<ExecutedSearch> {
        if is_batched {
            let StartedPart { plan, outcome, .. } =
                match self.prefetched.take_part(plan_id, &part.catalog) {
                    Some(started) => started,
                    None => self.start_part(search, scope, &part.catalog)?,
                };
            if let Some(fetched) = outcome.receive_outcome().await? {
                return Ok(ExecutedSearch {
                    fetched,
                    ..ExecutedSearch::new(plan, part, is_batched)
                });
            }
        }
        match lane {
            // No user sees this: the coordinator repeats the search as a large one.
            Lane::Interactive => Err(Error::from_input("search", "is too large for a batch")),
            _ => self.context.execute_alone(search, scope, part, lane).boxed().await,
        }
    }

    /// Returns the results of the part that `executed` has, and its matches in the tail.
    pub async fn evaluate_part(
        &self,
        search: &Arc<PreparedSearch>,
        mask: &Mask<'_>,
        basis: &PageBasis,
        executed: &mut ExecutedSearch,
    ) -> Result<(PartialResults, Vec<HashedRecord>)> {
        let has_used_servers = executed.plan.has_used_servers.load(Ordering::Relaxed);
        search.check_facet_indexes(&executed.snapshot.catalog)?;
        let collector = ResultCollector::new(&self.context.snapshots.cluster.keys, search, basis);
        let mut previous_step = None;
        loop {
            let mut step = executed.plan.scope;
            if !executed.plan.text.is_empty() {
                step = self.context.search_next_step(executed, previous_step).boxed().await?;
            }
            let mut matches = self.decide_matches(mask, search, executed, step).await?;
            check_tail_candidates(search, &mut matches.tail).await?;
            let mut ranking = None;
            if let Some((query, weights)) = search.ranked.as_ref().zip(basis.weights.clone()) {
                let scoring = Ranking::new(search, query, executed, weights, &matches);
                ranking = Some(Box::pin(scoring).await?);
            }
            let mut partial =
                collector.collect_matches(&mut matches, &executed.snapshot, ranking.as_ref())?;
            if step.ends_with_scope(executed.plan.scope) || collector.is_page_full(&partial) {
                let ExecutedSearch { plan, snapshot, fetched, .. } = &*executed;
                partial.text_match_count = count_matches(plan, fetched);
                partial.text_bytes = estimate_scope_bytes(plan, &snapshot.catalog, fetched);
                partial.has_used_servers = has_used_servers;
                return Ok((partial, matches.tail));
            }
            previous_step = Some(step);
        }
    }

    /// Returns the matches in the runs. Only once the walls have left a document does its text get
    /// extra steps, and the search fails if those do not suffice.
    async fn decide_matches(
        &self,
        mask: &Mask<'_>,
        search: &PreparedSearch,
        executed: &mut ExecutedSearch,
        step: Scope,
    ) -> Result<Matches> {
        let (matches, undecided) = mask_matches(mask, search, executed, step).await;
        if undecided.is_empty() {
            return Ok(matches);
        }
        self.context.decide_texts(executed, step, undecided).boxed().await?;
        let (matches, undecided) = Box::pin(mask_matches(mask, search, executed, step)).await;
        match undecided.iter().all(|run| run.ordinals.is_empty()) {
            true => Ok(matches),
            false => Err(Error::from_undecided_query()),
        }
    }
}
