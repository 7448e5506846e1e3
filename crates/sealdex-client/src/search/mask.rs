//! Stage 4: evaluates the plan in each run, and removes the documents that are deleted, replaced
//! or behind the caller's walls. No other stage applies walls to a run.

use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use sealdex_protocol::RunId;
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_scheme::search::{Formula, Terms};
use smallvec::SmallVec;

use super::batch::{CandidateSource, ExecutedSearch, SearchContext, SnapshotView};
use super::matches::{Matches, RunMatches};
use super::plan::SearchPlan;
use super::request::PreparedSearch;
use super::scope::Scope;
use crate::Result;
use crate::containers::select_hidden_documents;
use crate::formula::Wall;
use crate::snapshot::{CatalogView, RunView, get_hash_prefix, run_on_large_runtime};

/// The memory of a cached set besides its ordinals.
const ENTRY_BYTES: u64 = 160;
const EXPECTED_ENTRIES: usize = 1 << 12;

/// The documents behind each wall that a run's resident index cannot test, such as one on a rare
/// word. A run never changes, so an entry is never out of date.
pub(super) struct WallCache {
    sets: Cache<(RunId, u128), Arc<OrdinalSet>, SetWeighter>,
    /// The wall around containers and deleted members.
    hidden_wall: OnceLock<Wall>,
}

#[derive(Clone)]
struct SetWeighter;

impl<K> Weighter<K, Arc<OrdinalSet>> for SetWeighter {
    fn weight(&self, _: &K, set: &Arc<OrdinalSet>) -> u64 {
        ENTRY_BYTES + set.count_heap_bytes() as u64
    }
}

/// Returns the terms of `wall` if the resident index of `run` can test them.
#[inline]
fn get_testable_terms<'a>(wall: &'a Wall, run: &RunView) -> Option<&'a Terms> {
    match &wall.formula {
        Formula::Terms(terms) if terms.is_testable(&run.get_index().resident) => Some(terms),
        _ => None,
    }
}

impl WallCache {
    pub fn new(max_bytes: usize) -> Self {
        let sets = Cache::with_weighter(EXPECTED_ENTRIES, max_bytes as u64, SetWeighter);
        Self { sets, hidden_wall: OnceLock::new() }
    }

    /// Returns the index of each run that cannot test `wall`, with the documents behind the wall.
    /// It searches runs without a match too, so that servers do not learn which have one.
    async fn load_sets(
        &self,
        context: &Arc<SearchContext>,
        catalog: &Arc<CatalogView>,
        wall: &Wall,
    ) -> Result<Vec<(usize, Arc<OrdinalSet>)>> {
        let mut sets = Vec::new();
        let mut missing_indexes = Vec::new();
        for (run_index, run) in catalog.runs.iter().enumerate() {
            if get_testable_terms(wall, run).is_none() {
                match self.sets.get(&(run.run.id, wall.key)) {
                    Some(set) => sets.push((run_index, set)),
                    None => missing_indexes.push(run_index),
                }
            }
        }
        if !missing_indexes.is_empty() {
            let search = context.clone().list_candidates(
                wall.formula.clone(),
                catalog.clone(),
                missing_indexes.clone(),
                CandidateSource::Segments,
            );
            for (set, &run_index) in run_on_large_runtime(search.boxed())
                .await?
                .into_iter()
                .map(Arc::new)
                .zip(&missing_indexes)
            {
                self.sets.insert((catalog.runs[run_index].run.id, wall.key), set.clone());
                sets.push((run_index, set));
            }
        }
        Ok(sets)
    }
}

/// The walls of one search in the runs of one catalog.
pub(super) struct Mask<'a> {
    walls: SmallVec<[&'a Wall; 8]>,
    /// The results of [`WallCache::load_sets`].
    denied_sets: Vec<(usize, Arc<OrdinalSet>)>,
}

impl<'a> Mask<'a> {
    /// `caller_walls` are those of the restriction of `search`.
    pub async fn load(
        context: &Arc<SearchContext>,
        cache: &'a WallCache,
        search: &PreparedSearch,
        caller_walls: impl IntoIterator<Item = &'a Wall>,
        catalog: &Arc<CatalogView>,
    ) -> Result<Self> {
        let keys = &context.snapshots.cluster.keys;
        let hidden_wall =
            cache.hidden_wall.get_or_init(|| Wall::new(keys, &select_hidden_documents()));
        let mut walls = SmallVec::<[_; 8]>::from_iter(caller_walls);
        walls.extend((!search.includes_hidden).then_some(hidden_wall));
        let mut denied_sets = Vec::new();
        for wall in &walls {
            denied_sets.append(&mut cache.load_sets(context, catalog, wall).await?);
        }
        Ok(Self { walls, denied_sets })
    }

    /// Returns for each wall whether every match of `plan` has another label of its field.
    fn find_other_labels(&self, plan: &SearchPlan) -> SmallVec<[bool; 8]> {
        let has_other_label = |wall: &&Wall| matches!(&wall.formula, Formula::Terms(terms) if plan.formula.requires_other_label(terms));
        self.walls.iter().map(has_other_label).collect()
    }

    /// Removes the walled `ordinals` of `run`. If they are matches of a plan, its `other_labels` save
    /// time. Otherwise those are empty.
    #[inline]
    pub fn remove_walled(
        &self,
        run_index: usize,
        run: &RunView,
        ordinals: &mut OrdinalSet,
        other_labels: &[bool],
    ) {
        for (wall_index, wall) in self.walls.iter().enumerate() {
            match get_testable_terms(wall, run) {
                Some(terms) if other_labels.get(wall_index) == Some(&true) => {
                    terms.remove_further_labels(&run.get_index().resident, ordinals)
                }
                Some(terms) => terms.remove_matches(&run.get_index().resident, ordinals),
                None => {}
            }
        }
        for (_, denied) in self.denied_sets.iter().filter(|(index, _)| *index == run_index) {
            ordinals.remove_set(denied);
        }
    }
}

/// Returns the matches of `executed` in `scope` that the caller of `search` may see. Also returns
/// each run with an undecided text, and those of the matches in it that depend on one.
pub(super) async fn mask_matches(
    mask: &Mask<'_>,
    search: &PreparedSearch,
    executed: &ExecutedSearch,
    scope: Scope,
) -> (Matches, Vec<RunMatches>) {
    let ExecutedSearch { plan, snapshot, fetched, trace, .. } = executed;
    let SnapshotView { catalog, hidden, tail, .. } = snapshot;
    let other_labels = mask.find_other_labels(plan);
    let tail = tail.get_candidates().iter();
    let tail = tail.filter(|hashed| scope.ends_after_prefix(get_hash_prefix(hashed.hash)));
    let tail =
        tail.filter(|hashed| search.includes_hidden || !hashed.record.get_role().is_hidden());
    let tail = tail.cloned().collect();
    let mut runs = SmallVec::new();
    let mut undecided = Vec::new();
    for (run_index, run) in catalog.runs.iter().enumerate() {
        if !scope.overlaps_shard(run.run.shard) {
            continue;
        } else if plan.has_many_candidates(catalog) {
            // An abandoned search stops here, and other searches get their turn.
            tokio::task::yield_now().await;
        }
        let mut possible = plan.evaluate_run(run, fetched.get(run_index));
        let text = fetched.get(run_index).and_then(|fetched| fetched.text.as_ref());
        let has_undecided = text.is_some_and(|text| text.has_undecided());
        if possible.is_empty() && !has_undecided {
            continue;
        }
        possible.remove_bits(&hidden[run_index]);
        if scope.ends_within_shard(run.run.shard) {
            let table = run.get_table();
            possible
                .retain_ordinals(|ordinal| scope.ends_after_prefix(table.get_hash_prefix(ordinal)));
        }
        mask.remove_walled(run_index, run, &mut possible, &other_labels);
        if has_undecided {
            // This follows the walls, so that a hidden document cannot cause a refusal.
            let ordinals = plan.list_undecided(run, fetched.get(run_index), &possible);
            undecided.push(RunMatches { run_index, ordinals });
        }
        runs.push(RunMatches { run_index, ordinals: possible });
    }
    (Matches { catalog: catalog.clone(), runs, tail, trace: trace.clone() }, undecided)
}
