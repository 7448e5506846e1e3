//! Gives the servers' replies for each run to the search or the part that needs them.

use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use parking_lot::Mutex;
use sealdex_scheme::search::FetchedLists;
use sealdex_transport::waits::Timeline;
use tokio::sync::oneshot;

use super::plan::SearchPlan;
use crate::snapshot::{CatalogView, RunView};

/// The replies by the part's own run indexes, or `None` if it is too large for a batch.
pub(super) type PartOutcome = Option<Vec<FetchedLists>>;

/// For each run of a batch, its index in one part.
type RunMap = Arc<[Option<usize>]>;

/// The replies for one run, by plan.
pub(super) struct RunReplies {
    pub run_index: usize,
    pub fetched: Vec<FetchedLists>,
}

/// Some loaded local runs, and what they are searched for.
pub(super) struct QueuedPart {
    pub catalog: Arc<CatalogView>,
    pub plan: Arc<SearchPlan>,
    pub sender: oneshot::Sender<(PartOutcome, Timeline)>,
}

/// Collects the replies of one batch, by plan index.
pub(super) struct PartBatch {
    run_maps: Vec<RunMap>,
    /// The waits of the batch so far.
    timeline: Timeline,
    /// `None` once the outcome is sent.
    parts: Vec<Mutex<Option<RunningPart>>>,
}

struct RunningPart {
    part: QueuedPart,
    fetched: Vec<FetchedLists>,
    finished_group_count: usize,
}

/// Stores the `lists` of the run at `run_index` of `catalog`.
pub(super) fn store_lists(
    fetched: &mut Vec<FetchedLists>,
    catalog: &CatalogView,
    run_index: usize,
    lists: FetchedLists,
) {
    if !lists.is_empty() {
        fetched.resize_with(catalog.runs.len(), FetchedLists::default);
        fetched[run_index] = lists;
    }
}

impl PartBatch {
    /// `union` has the runs of all `parts` that have a segment.
    pub fn new(union: &CatalogView, parts: Vec<QueuedPart>, timeline: Timeline) -> Self {
        let mut maps = HashMap::<usize, RunMap>::default();
        let run_maps = Vec::from_iter(parts.iter().map(|QueuedPart { catalog, .. }| {
            let find_index = |RunView { run, .. }: &RunView| {
                let index = catalog.get_run_index(run.id);
                index.filter(|&index| catalog.runs[index].run.segment.id == run.segment.id)
            };
            let create_map = || union.runs.iter().map(find_index).collect();
            maps.entry(Arc::as_ptr(catalog).addr()).or_insert_with(create_map).clone()
        }));
        let start_part = |part| RunningPart { part, fetched: Vec::new(), finished_group_count: 0 };
        Self {
            run_maps,
            timeline,
            parts: parts.into_iter().map(start_part).map(Some).map_into().collect(),
        }
    }

    /// Whether the part at `plan_index` has the run at `run_index` of the batch.
    #[inline]
    pub fn has_run(&self, plan_index: usize, run_index: usize) -> bool {
        self.run_maps[plan_index][run_index].is_some()
    }

    /// Takes the lists of the part at `plan_index` from `replies`, which are final. Each of the
    /// `group_count` groups calls this once for each part, and the last one ends the part.
    pub fn finish_group(&self, plan_index: usize, replies: &mut [RunReplies], group_count: usize) {
        let mut slot = self.parts[plan_index].lock();
        let running = slot.as_mut().expect("a part ends with its last group");
        for RunReplies { run_index, fetched } in replies {
            if let Some(index) = self.run_maps[plan_index][*run_index] {
                let lists = std::mem::take(&mut fetched[plan_index]);
                store_lists(&mut running.fetched, &running.part.catalog, index, lists);
            }
        }
        running.finished_group_count += 1;
        if let Some(RunningPart { part, fetched, .. }) =
            slot.take_if(|running| running.finished_group_count == group_count)
        {
            let outcome = (!part.plan.is_too_large()).then_some(fetched);
            _ = part.sender.send((outcome, self.timeline.clone()));
        }
    }
}
