//! The runs whose indexes a gateway holds once gateways divide them.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fixedbitset::FixedBitSet;
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use sealdex_protocol::SegmentId;
use sealdex_protocol::catalog::Run;

use super::run::{IndexCell, RunView};
use crate::ownership::{SAMPLE_SLOT, get_slot_index};

/// After a slot has moved, other gateways may route by their earlier table of owners for this long.
const MOVED_SLOT_GRACE: Duration = Duration::from_secs(if cfg!(test) { 3 } else { 15 });

/// A set of slots of the table of owners.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct LocalShards(FixedBitSet);

impl LocalShards {
    /// Returns the set of those slots among `slot_count` that satisfy `predicate`.
    pub fn new(slot_count: usize, mut predicate: impl FnMut(usize) -> bool) -> Self {
        let mut slots = FixedBitSet::with_capacity(slot_count);
        slots.extend((0..slot_count).filter(|&index| index == SAMPLE_SLOT || predicate(index)));
        Self(slots)
    }

    /// `index` may be that of a later table, in which slots have split.
    pub fn contains_slot(&self, index: usize) -> bool {
        self.0.contains(index % self.0.len())
    }

    /// Every gateway indexes the runs without a segment, which are small.
    pub fn contains_run(&self, run: &Run) -> bool {
        !run.has_segment() || self.0.contains(get_slot_index(run.shard, self.0.len()))
    }
}

/// The indexes that other gateways may ask for, or soon will. Views share them through this.
#[derive(Default)]
pub(crate) struct HeldIndexes(Mutex<HashMap<SegmentId, HeldIndex>>);

#[derive(Default)]
struct HeldIndex {
    cell: IndexCell,
    /// `None` until a catalog has the run as a local one.
    run: Option<RunView>,
    /// `None` while the latest catalog has it as one.
    expiry: Option<Instant>,
    /// Set once the run has left the catalog, to the versions that may list it. Replaces `expiry`.
    replaced_versions: Option<Range<u64>>,
}

impl HeldIndexes {
    /// Returns the index of `segment`, which may be unloaded, and holds it for at least `duration`.
    pub(super) fn hold_index(&self, segment: SegmentId, duration: Duration) -> IndexCell {
        let (mut indexes, expiry) = (self.0.lock(), Some(Instant::now() + duration));
        let held = indexes.entry(segment).or_insert(HeldIndex { expiry, ..HeldIndex::default() });
        held.expiry = held.expiry.and(held.expiry.max(expiry));
        held.cell.clone()
    }

    /// Returns the index for a view in which `segment` has become local.
    pub(super) fn acquire_index(&self, segment: SegmentId) -> IndexCell {
        self.hold_index(segment, MOVED_SLOT_GRACE)
    }

    /// Holds the local ones of `runs`, which are those of the latest catalog `version`, and marks the others for release.
    pub(super) fn hold_runs(&self, runs: &[RunView], version: u64) {
        let mut indexes = self.0.lock();
        let ids = HashSet::from_iter(runs.iter().map(|view| view.run.id));
        let local = runs.iter().filter(|view| view.is_local() && view.run.has_segment());
        let segments = HashSet::from_iter(local.clone().map(|view| view.run.segment.id));
        let expiry = Instant::now() + MOVED_SLOT_GRACE;
        for (_, held) in indexes.iter_mut().filter(|(segment, _)| !segments.contains(*segment)) {
            held.expiry.get_or_insert(expiry);
            if let Some(view) = held.run.as_ref().filter(|view| !ids.contains(&view.run.id)) {
                held.replaced_versions.get_or_insert(view.run.version..version);
            }
        }
        indexes.extend(local.map(|view| {
            let (cell, run) = (view.get_index_cell().clone(), Some(view.clone()));
            (view.run.segment.id, HeldIndex { cell, run, expiry: None, replaced_versions: None })
        }));
    }

    pub(super) fn get_run(&self, segment: SegmentId) -> Option<RunView> {
        self.0.lock().get(&segment)?.run.clone()
    }

    pub(super) fn list_segments(&self) -> Vec<SegmentId> {
        self.0.lock().keys().copied().collect()
    }

    pub(super) fn list_loaded_segments(&self) -> Vec<SegmentId> {
        let indexes = self.0.lock();
        let runs = indexes.values().filter_map(|held| held.run.as_ref());
        runs.filter(|view| view.is_searchable()).map(|view| view.run.segment.id).collect()
    }

    /// Returns whether it has released any index. `is_pinned` tests a range of catalog versions.
    pub(super) fn release_expired(&self, is_pinned: impl Fn(Range<u64>) -> bool) -> bool {
        let now = Instant::now();
        let is_expired = |held: &HeldIndex| match &held.replaced_versions {
            Some(versions) => !is_pinned(versions.clone()),
            None => held.expiry.is_some_and(|expiry| expiry <= now),
        };
        // They are freed after the lock is released.
        let expired = Vec::from_iter(self.0.lock().extract_if(|_, held| is_expired(held)));
        !expired.is_empty()
    }
}

/// What a view needs to tell which of its runs are local.
#[derive(Clone)]
pub(crate) struct Locality {
    /// Increases with each change of `shards`. A client that holds everything and serves no other has 0.
    pub generation: u64,
    pub shards: Arc<LocalShards>,
    /// Those that may become local, whose files the index cache keeps.
    pub cached_shards: Arc<LocalShards>,
    pub indexes: Arc<HeldIndexes>,
}

impl Default for Locality {
    fn default() -> Self {
        Self {
            generation: 0,
            shards: LocalShards::new(1, |_| true).into(),
            cached_shards: LocalShards::new(1, |_| true).into(),
            indexes: Arc::default(),
        }
    }
}

impl Locality {
    /// Gives `view` an index if it is local and has none, and takes the index of a foreign one.
    pub(super) fn apply_to_run(&self, view: &mut RunView) {
        match self.shards.contains_run(&view.run) {
            true if view.is_local() => {}
            true if self.generation == 0 || !view.run.has_segment() => {
                view.set_index_cell(Some(IndexCell::default()))
            }
            true => view.set_index_cell(Some(self.indexes.acquire_index(view.run.segment.id))),
            false => view.set_index_cell(None),
        }
    }
}
