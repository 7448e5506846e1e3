//! Stage 5: the matches of a search in one snapshot, and their checks against the records.

use std::sync::Arc;

use itertools::Either;
use rand::seq::SliceRandom;
use sealdex_text::query::Query;
use sealdex_transport::Lane;
use smallvec::SmallVec;

use super::trace::TraceMessage;
use crate::Result;
use crate::cluster::{Cluster, run_concurrently};
use crate::snapshot::{CatalogView, HashedRecord, OrdinalSet, RunView};

const MAX_CONCURRENT_CHECKS: usize = 64;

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
    pub possible: OrdinalSet,
    /// Those of `possible` that need no check, or `None` for all.
    pub certain: Option<OrdinalSet>,
}

/// A possible match.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate {
    /// An index of [`Matches::runs`], or their number for the tail.
    pub source: usize,
    /// For the tail, an index of [`Matches::tail`].
    pub ordinal: u32,
}

impl RunMatches {
    pub fn count_unchecked(&self) -> usize {
        let certain = self.certain.as_ref();
        certain.map_or(0, |certain| self.possible.count_ordinals() - certain.count_ordinals())
    }
}

impl Matches {
    pub fn count_candidates(&self) -> usize {
        self.tail.len() + self.runs.iter().map(|run| run.possible.count_ordinals()).sum::<usize>()
    }

    pub fn count_unchecked(&self) -> usize {
        self.runs.iter().map(RunMatches::count_unchecked).sum()
    }

    /// Returns the run of a [`Candidate::source`], or `None` for the tail.
    pub fn get_run(&self, source: usize) -> Option<&RunView> {
        self.runs.get(source).map(|run| &self.catalog.runs[run.run_index])
    }

    pub fn iter_ordinals(&self, source: usize, start: u32) -> impl Iterator<Item = u32> {
        match self.runs.get(source) {
            Some(run) => Either::Left(run.possible.iter_from(start)),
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

    #[inline]
    pub fn get_id(&self, Candidate { source, ordinal }: Candidate) -> &[u8] {
        match self.get_run(source) {
            Some(run) => run.get_table().get_id(ordinal),
            None => self.tail[ordinal as usize].record.get_header().id,
        }
    }

    /// Reads the records of those `candidates` that need a check, and returns in ascending order
    /// those that do not match `query`.
    async fn find_mismatches(
        &self,
        cluster: &Arc<Cluster>,
        query: &Query,
        candidates: &[Candidate],
    ) -> Result<Vec<Candidate>> {
        let mut unchecked = Vec::from_iter(candidates.iter().copied().filter(|candidate| {
            let certain = self.runs.get(candidate.source).and_then(|run| run.certain.as_ref());
            certain.is_some_and(|certain| !certain.contains(candidate.ordinal))
        }));
        // Reads in the order of a page would show the servers the order of hashes or dates.
        unchecked.shuffle(&mut rand::rng());
        let checks = unchecked.into_iter().map(|candidate| async move {
            let run = &self.catalog.runs[self.runs[candidate.source].run_index];
            // A record in memory needs no I/O, which would otherwise let other tasks run.
            tokio::task::coop::consume_budget().await;
            let record = run.read_record(cluster, candidate.ordinal, Lane::Large).await?;
            Ok((!record.matches(query)).then_some(candidate))
        });
        let outcomes = run_concurrently(MAX_CONCURRENT_CHECKS, checks.collect()).await?;
        let mut mismatches = Vec::from_iter(outcomes.into_iter().flatten());
        mismatches.sort_unstable();
        Ok(mismatches)
    }

    /// Removes those of `candidates` that fail their check.
    pub async fn retain_matches(
        &self,
        cluster: &Arc<Cluster>,
        query: &Query,
        candidates: &mut Vec<Candidate>,
    ) -> Result<()> {
        if self.runs.iter().any(|run| run.certain.is_some()) {
            let mismatches = Box::pin(self.find_mismatches(cluster, query, candidates)).await?;
            candidates.retain(|candidate| mismatches.binary_search(candidate).is_err());
        }
        Ok(())
    }

    /// Runs every check, after which each candidate is a match.
    pub async fn check_all(&mut self, cluster: &Arc<Cluster>, query: &Query) -> Result<()> {
        let mut candidates = Vec::new();
        for (source, run) in self.runs.iter().enumerate() {
            let Some(certain) = &run.certain else { continue };
            let mut unchecked = run.possible.clone();
            unchecked.remove_set(certain);
            candidates.extend(unchecked.iter_from(0).map(|ordinal| Candidate { source, ordinal }));
        }
        let mismatches = self.find_mismatches(cluster, query, &candidates).await?;
        for mismatches in mismatches.chunk_by(|left, right| left.source == right.source) {
            let ordinals = mismatches.iter().map(|candidate| candidate.ordinal).collect();
            self.runs[mismatches[0].source].possible.remove_set(&OrdinalSet::Sparse(ordinals));
        }
        self.runs.iter_mut().for_each(|run| run.certain = None);
        Ok(())
    }
}
