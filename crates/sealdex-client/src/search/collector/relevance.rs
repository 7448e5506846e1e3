//! Selects the page that follows a cursor, in descending order of scores.

use std::cmp::Reverse;
use std::ops::Range;

use itertools::Itertools;
use sealdex_protocol::limits::MAX_PAGE_IDS;
use sealdex_scheme::keys::LookupKeys;
use sealdex_scheme::ranking::{RankedTerm, Score, TopSelector, Weights};

use super::hits::{TopHits, check_sorted_count};
use crate::Result;
use crate::search::cursor::RankedPosition;
use crate::search::matches::{Candidate, Matches};
use crate::search::ranking::Ranking;
use crate::search::results::IdBatch;

/// By score and hash prefix.
pub(super) type RankedHits = TopHits<(Reverse<Score>, u32)>;

pub(in crate::search) struct RelevanceCollector<'a> {
    pub keys: &'a LookupKeys,
    pub terms: &'a [RankedTerm],
    pub weights: &'a Weights,
    pub limit: usize,
    pub after: Option<&'a RankedPosition>,
}

impl RelevanceCollector<'_> {
    /// One hit more than the page shows whether another page follows.
    fn get_max_hit_count(&self) -> usize {
        self.limit.min(MAX_PAGE_IDS) + 1
    }

    pub fn collect_sources(
        &self,
        matches: &Matches,
        sources: Range<usize>,
        ranking: &Ranking,
    ) -> Result<RankedHits> {
        if self.limit == 0 {
            return Ok(TopHits::default());
        } else if self.limit > MAX_PAGE_IDS {
            check_sorted_count(matches.count_in_sources(sources.clone()))?;
        }
        let max_count = self.get_max_hit_count();
        let mut selector = TopSelector::new(&ranking.scorer, max_count);
        let sources = Vec::from_iter(sources.filter_map(|source| {
            let start = self.after.map_or((Reverse(Score(u32::MAX)), 0), |after| {
                (Reverse(after.score), matches.find_later_hash(self.keys, source, after.hash))
            });
            let selected = match matches.runs.get(source) {
                Some(run) if run.ordinals.is_empty() => return None,
                Some(run) => ranking.select_in_run(&mut selector, run, start),
                None => {
                    let scores =
                        matches.tail.iter().map(|hashed| ranking.tail_scores[&hashed.hash]);
                    let keys = scores.map(Reverse).zip(0..).filter(|&key| key >= start);
                    keys.k_smallest(max_count).collect()
                }
            };
            Some(selected.into_iter().map(move |(score, ordinal)| {
                let candidate = Candidate { source, ordinal };
                ((score, matches.get_hash_prefix(candidate)), candidate)
            }))
        }));
        TopHits::from_sorted_sources(self.keys, matches, sources.into_iter(), max_count)
    }

    pub fn merge_partials(&self, left: RankedHits, right: RankedHits) -> RankedHits {
        left.merge_hits(right, self.keys, self.get_max_hit_count())
    }

    /// Returns the IDs, their scores, and the cursor of the next page.
    pub fn build_output(
        &self,
        mut hits: RankedHits,
    ) -> Result<(IdBatch, Vec<f32>, Option<String>)> {
        let has_next_page = hits.truncate_hits(self.limit);
        check_sorted_count(hits.keys.len())?;
        let last = has_next_page.then(|| hits.keys.last().zip(hits.ids.iter().last())).flatten();
        let cursor = last.map(|(&(Reverse(score), _), id)| {
            let hash = self.keys.hash_document_id(id.as_bytes());
            let weights = self.weights.clone();
            RankedPosition { score, hash, weights }.format_cursor(self.keys, self.terms)
        });
        let scores = hits.keys.iter().map(|(Reverse(score), _)| score.to_float()).collect();
        Ok((hits.ids, scores, cursor))
    }
}
