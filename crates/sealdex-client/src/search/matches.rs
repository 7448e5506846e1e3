//! Stage 5: the matches of a search in one snapshot.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use itertools::Either;
use sealdex_scheme::keys::{DocumentHash, LookupKeys};
use sealdex_text::DuplicateKey;
use smallvec::SmallVec;

use super::trace::TraceMessage;
use crate::snapshot::{CatalogView, HashedRecord, OrdinalSet, RunView, get_hash_prefix};

pub(super) struct Matches {
    /// Its runs are loaded.
    pub catalog: Arc<CatalogView>,
    pub runs: SmallVec<[RunMatches; 1]>,
    /// The candidates in the tail, which [`super::tail`] checks first.
    pub tail: Vec<HashedRecord>,
    pub trace: Vec<TraceMessage>,
}

pub(super) struct RunMatches {
    pub run_index: usize,
    pub ordinals: OrdinalSet,
}

/// A match that a page may have.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Candidate {
    /// An index of [`Matches::runs`], or their number for the tail.
    pub source: usize,
    /// For the tail, an index of [`Matches::tail`].
    pub ordinal: u32,
}

impl Matches {
    /// Returns the matches of `tail`, with an empty source for each run of `catalog`.
    pub fn from_tail(catalog: Arc<CatalogView>, tail: Vec<HashedRecord>) -> Self {
        let create_source = |run_index| RunMatches { run_index, ordinals: OrdinalSet::default() };
        let runs = (0..catalog.runs.len()).map(create_source).collect();
        Self { catalog, runs, tail, trace: Vec::new() }
    }

    pub fn count_candidates(&self) -> usize {
        self.count_in_sources(0..self.runs.len() + 1)
    }

    pub fn count_in_sources(&self, sources: Range<usize>) -> usize {
        let count_source = |source: usize| {
            self.runs.get(source).map_or(self.tail.len(), |run| run.ordinals.count_ordinals())
        };
        sources.map(count_source).sum()
    }

    /// Returns the run of a [`Candidate::source`], or `None` for the tail.
    pub fn get_run(&self, source: usize) -> Option<&RunView> {
        self.runs.get(source).map(|run| &self.catalog.runs[run.run_index])
    }

    pub fn iter_ordinals(&self, source: usize, start: u32) -> impl Iterator<Item = u32> {
        match self.runs.get(source) {
            Some(run) => Either::Left(run.ordinals.iter_from(start)),
            None => Either::Right(start..self.tail.len() as u32),
        }
    }

    /// Returns up to `max_count` candidates from `start`, by source and then by ordinal.
    pub fn list_candidates(&self, start: Candidate, max_count: usize) -> Vec<Candidate> {
        let mut candidates = Vec::with_capacity(max_count);
        for source in start.source..=self.runs.len() {
            let first_ordinal = if source == start.source { start.ordinal } else { 0 };
            let ordinals =
                self.iter_ordinals(source, first_ordinal).take(max_count - candidates.len());
            ordinals.for_each(|ordinal| candidates.push(Candidate { source, ordinal }));
        }
        candidates
    }

    /// Returns the first ordinal of `source` whose hash is above `hash`.
    pub fn find_later_hash(&self, keys: &LookupKeys, source: usize, hash: DocumentHash) -> u32 {
        match self.get_run(source) {
            Some(run) => {
                run.get_table().find_ordinal(keys, hash).map_or_else(|next| next, |last| last + 1)
            }
            None => self.tail.partition_point(|hashed| hashed.hash <= hash) as u32,
        }
    }

    #[inline]
    pub fn get_hash_prefix(&self, Candidate { source, ordinal }: Candidate) -> u32 {
        match self.get_run(source) {
            Some(run) => run.get_table().get_hash_prefix(ordinal),
            None => get_hash_prefix(self.tail[ordinal as usize].hash),
        }
    }

    pub fn get_duplicate_key(
        &self,
        Candidate { source, ordinal }: Candidate,
    ) -> Option<DuplicateKey> {
        match self.get_run(source) {
            Some(run) => run.get_table().get_duplicate_key(ordinal),
            None => self.tail[ordinal as usize].record.get_duplicate_key(),
        }
    }

    #[inline]
    pub fn get_id(&self, Candidate { source, ordinal }: Candidate) -> Cow<'_, [u8]> {
        match self.get_run(source) {
            Some(run) => run.get_table().get_id(ordinal),
            None => self.tail[ordinal as usize].record.get_header().id.into(),
        }
    }
}
