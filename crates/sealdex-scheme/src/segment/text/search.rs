//! The state of one search's text queries in one run.
//!
//! No block that it requests depends on the outcome of a probe, on deletions or on walls.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;

use sealdex_text::query::StepBudget;

use super::blocks::{BlockCache, BlockRequest, Blocks};
use super::index::TextIndex;
use super::operands::{Operand, OperandFinder, PrefixLookups, Role, count_bytes};
use super::query::TextQuery;
use super::step::{CONFIRMING_BYTES_PER_BYTE, Progress, Step};
use super::step_limit::StepLimit;
use crate::ordinals::OrdinalSet;

/// Documents are searched in steps that read about this much, which bounds a search's memory.
const MAX_STEP_BYTES: usize = 1 << 20;
/// Each step visits every list, so with very many lists it reads this much for each. That is less
/// than the memory of their operands.
const STEP_BYTES_PER_OPERAND: usize = 16;
/// A step keeps the blocks of earlier ones up to this size, because it may need their offsets.
const MAX_RETAINED_BYTES: usize = 128 << 10;
/// The partition of a list that covers one candidate, with the rest of its blocks.
const BYTES_PER_CANDIDATE: usize = 900;
/// Denser candidates leave no partition unread.
const MIN_DOCUMENTS_PER_CANDIDATE: usize = 8;

/// Evaluates some queries on ascending ranges of a run's documents.
///
/// A method that returns `false` needs blocks. The caller sends [`Self::take_request`], passes the
/// reply to [`Self::add_blocks`], and calls the method again with the same `index` and `queries`.
pub struct TextSearch {
    cache: BlockCache,
    queries: Vec<QueryState>,
    document_count: u32,
    /// The matches are exact only for these documents. `None` stands for all.
    candidates: Option<OrdinalSet>,
    /// The first document that was neither searched nor skipped.
    next_ordinal: u32,
    step: Option<StepState>,
    /// Applies to the documents that are searched next.
    pub step_limit: StepLimit,
}

#[derive(Default)]
struct QueryState {
    operands: Option<Vec<Operand>>,
    lookups: PrefixLookups,
    progress: Progress,
    matches: OrdinalSet,
    undecided: Vec<u32>,
}

struct StepState {
    ordinals: Range<u32>,
    candidates: Vec<Range<u32>>,
    positions: Vec<Range<u32>>,
}

impl QueryState {
    fn add_matches(&mut self, ordinals: &[u32], document_count: u32) {
        let added = OrdinalSet::from_ordinals(ordinals, document_count);
        self.matches = OrdinalSet::from_union([&self.matches, &added], document_count);
    }
}

impl TextSearch {
    /// Starts a search for `query_count` queries in a run of `document_count` documents.
    pub fn new(query_count: usize, document_count: u32) -> Self {
        Self {
            cache: BlockCache::default(),
            queries: (0..query_count).map(|_| QueryState::default()).collect(),
            document_count,
            candidates: None,
            next_ordinal: 0,
            step: None,
            step_limit: StepLimit::default(),
        }
    }

    /// Forgets the matches, so that the documents are searched again. `ordinals`, and those of earlier
    /// calls, then take extra steps from `budget`.
    pub fn restart_search(&mut self, budget: Arc<StepBudget>, mut ordinals: OrdinalSet) {
        if let StepLimit::Selected(_, earlier) = &self.step_limit {
            ordinals = OrdinalSet::from_union([&ordinals, earlier], self.document_count);
        }
        let step_limit = StepLimit::Selected(budget, ordinals);
        let initial = Self::new(self.queries.len(), self.document_count);
        *self = Self { candidates: self.candidates.take(), step_limit, ..initial };
    }

    /// Lets the search skip the documents outside `candidates`, which servers may roughly learn.
    pub fn set_candidates(&mut self, candidates: OrdinalSet) {
        let max_count = self.document_count as usize / MIN_DOCUMENTS_PER_CANDIDATE;
        self.candidates = (candidates.count_ordinals() <= max_count).then_some(candidates);
    }

    /// Returns a request for up to `max_bytes` of the missing blocks.
    pub fn take_request(&mut self, max_bytes: usize) -> Option<BlockRequest> {
        let request = self.cache.take_request(max_bytes);
        // A step names its blocks again in each round.
        if self.has_found_lists() {
            self.cache.clear_missing_blocks();
        }
        request
    }

    /// Adds the reply to a request.
    pub fn add_blocks(&mut self, blocks: Blocks) {
        self.cache.add_blocks(blocks);
    }

    /// Whether [`Self::find_lists`] is complete.
    pub fn has_found_lists(&self) -> bool {
        self.queries.iter().all(|state| state.operands.is_some())
    }

    /// Looks up the lists of `queries`, and returns whether that is complete.
    pub fn find_lists(&mut self, index: &TextIndex, queries: &[TextQuery]) -> bool {
        self.cache.block_bytes = index.block_bytes;
        // A pass looks up every word of a prefix, so one in each round would take quadratic time.
        if self.cache.has_missing_blocks() || !index.has_lists {
            return self.has_found_lists();
        }
        for (state, query) in self.queries.iter_mut().zip(queries) {
            let (cache, lookups) = (&mut self.cache, &mut state.lookups);
            let mut finder = OperandFinder { index, cache, query, lookups, query_digest: None };
            if state.operands.is_none()
                && let Poll::Ready(operands) = finder.find_operands()
            {
                state.operands = Some(operands);
                state.lookups = PrefixLookups::default();
            }
        }
        self.cache.evict_consumed_blocks();
        self.has_found_lists()
    }

    /// Estimates from the lists that were found what a search of the whole run reads.
    pub fn estimate_bytes(&self) -> usize {
        let candidates = self.candidates.as_ref();
        let max_bytes =
            candidates.map_or(usize::MAX, |set| set.count_ordinals() * BYTES_PER_CANDIDATE);
        let mut total_bytes = 0;
        for operands in self.queries.iter().flat_map(|state| &state.operands) {
            let selected_bytes = count_bytes(operands, Role::Selecting) * CONFIRMING_BYTES_PER_BYTE;
            for Operand { list, role, .. } in operands {
                let bytes = list.padded_bytes.min(max_bytes);
                total_bytes +=
                    if *role == Role::Confirming { bytes.min(selected_bytes) } else { bytes };
            }
        }
        total_bytes
    }

    /// Searches those of `ordinals` that follow the ranges of earlier calls, and returns whether
    /// that is complete.
    pub fn search_documents(
        &mut self,
        index: &TextIndex,
        queries: &[TextQuery],
        ordinals: Range<u32>,
    ) -> bool {
        if !self.find_lists(index, queries) {
            return false;
        }
        loop {
            if let Some(StepState { ordinals, candidates, positions }) = &self.step {
                let mut step = Step {
                    index,
                    cache: &mut self.cache,
                    ordinals,
                    candidates,
                    positions,
                    step_limit: &self.step_limit,
                };
                for (state, query) in self.queries.iter_mut().zip(queries) {
                    let QueryState { operands, progress, undecided, .. } = state;
                    let operands = operands.as_mut().expect("the lists were found");
                    if let Some(matches) = step.advance_query(query, operands, progress, undecided)
                    {
                        state.add_matches(&matches, self.document_count);
                    }
                }
                if !self.queries.iter().all(|state| matches!(state.progress, Progress::Complete)) {
                    return false;
                }
                if self.cache.count_bytes() > MAX_RETAINED_BYTES {
                    self.cache.clear_blocks();
                }
            }
            self.step = self.begin_step(index, ordinals.clone());
            if self.step.is_none() {
                return true;
            }
        }
    }

    /// Returns those of `ordinals` that follow the ranges of earlier calls. The caller searches them.
    pub fn claim_documents(&mut self, ordinals: Range<u32>) -> Range<u32> {
        let start = self.next_ordinal.max(ordinals.start);
        self.next_ordinal = start.max(ordinals.end);
        start..self.next_ordinal
    }

    /// Adds matches of the query at `query_index` that the caller has found.
    pub fn add_matches(&mut self, query_index: usize, ordinals: &[u32]) {
        self.queries[query_index].add_matches(ordinals, self.document_count);
    }

    /// Adds documents for which the caller could not decide the query at `query_index`.
    pub fn add_undecided(&mut self, query_index: usize, ordinals: &[u32]) {
        self.queries[query_index].undecided.extend(ordinals);
    }

    /// Whether a nested proximity has exceeded its step limit in any document.
    pub fn has_undecided(&self) -> bool {
        self.queries.iter().any(|state| !state.undecided.is_empty())
    }

    /// Returns the matches so far of the query at `query_index`, and the documents in which it has
    /// exceeded its step limit.
    pub fn list_possible_matches(&self, query_index: usize) -> Cow<'_, OrdinalSet> {
        let QueryState { matches, undecided, .. } = &self.queries[query_index];
        if undecided.is_empty() {
            return Cow::Borrowed(matches);
        }
        let undecided = OrdinalSet::from_ordinals(undecided, self.document_count);
        Cow::Owned(OrdinalSet::from_union([matches, &undecided], self.document_count))
    }

    /// Returns the matches so far of the query at `query_index`.
    pub fn get_matches(&self, query_index: usize) -> &OrdinalSet {
        &self.queries[query_index].matches
    }

    fn begin_step(&mut self, index: &TextIndex, ordinals: Range<u32>) -> Option<StepState> {
        let operands = self.queries.iter().flat_map(|state| &state.operands);
        let operand_count = operands.map(Vec::len).sum::<usize>().next_power_of_two();
        let step_bytes = MAX_STEP_BYTES.max(operand_count * STEP_BYTES_PER_OPERAND);
        let step_count = self.estimate_bytes() / step_bytes + 1;
        let start = self.next_ordinal.max(ordinals.start);
        let end = ordinals.end.min(start + self.document_count.div_ceil(step_count as u32));
        let ordinals = (start < end).then(|| self.claim_documents(start..end))?;
        let candidates = match &self.candidates {
            // Only a list of several partitions can be read in part.
            Some(candidates) if candidates.is_empty() || self.has_long_list() => {
                let candidates = candidates.iter_from(start).take_while(|&ordinal| ordinal < end);
                candidates.map(|ordinal| ordinal..ordinal + 1).collect()
            }
            _ => vec![ordinals.clone()],
        };
        let positions =
            candidates.iter().map(|range| index.directory.locate_documents(range.clone()));
        let positions = positions.filter(|range| !range.is_empty()).collect();
        self.queries.iter_mut().for_each(|state| state.progress = Progress::default());
        Some(StepState { ordinals, candidates, positions })
    }

    fn has_long_list(&self) -> bool {
        let mut operands = self.queries.iter().flat_map(|state| &state.operands).flatten();
        operands.any(|operand| operand.list.format.count_partitions() > 1)
    }
}
