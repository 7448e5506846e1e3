//! Verified posting lists of walls, exclusions and common keywords, shared by all searches.
//!
//! A run never changes, so an entry is never out of date. It includes deleted documents, and so is
//! no result (`journal/walls.md`).

use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use sealdex_protocol::RunId;
use sealdex_protocol::limits::MAX_LIST_CACHE_BYTES;
use sealdex_scheme::keys::KeywordDigest;

use crate::memory::MemoryBudget;
use crate::snapshot::{OrdinalSet, RunView};

/// The memory of an entry besides its ordinals.
const ENTRY_BYTES: u64 = 160;
const EXPECTED_ENTRIES: usize = 1 << 16;

pub(super) struct ListCache(Cache<(RunId, KeywordDigest), Arc<OrdinalSet>, ListWeighter>);

#[derive(Clone)]
struct ListWeighter;

impl<K> Weighter<K, Arc<OrdinalSet>> for ListWeighter {
    fn weight(&self, _: &K, list: &Arc<OrdinalSet>) -> u64 {
        ENTRY_BYTES + list.count_heap_bytes() as u64
    }
}

impl ListCache {
    pub fn new(memory: &MemoryBudget) -> Self {
        let max_bytes = MAX_LIST_CACHE_BYTES.min(memory.get_total_bytes() as u64 / 8);
        Self(Cache::with_weighter(EXPECTED_ENTRIES, max_bytes, ListWeighter))
    }

    pub fn get_list(&self, run: &RunView, key: KeywordDigest) -> Option<Arc<OrdinalSet>> {
        self.0.get(&(run.run.id, key))
    }

    /// Stores and returns `list`, which must have every document of `run` that matches `key`.
    pub fn insert_list(
        &self,
        run: &RunView,
        key: KeywordDigest,
        list: OrdinalSet,
    ) -> Arc<OrdinalSet> {
        let list = Arc::new(list);
        self.0.insert((run.run.id, key), list.clone());
        list
    }
}
