//! Selects the page that follows a cursor, in descending order of scores.

use std::cmp::Reverse;
use std::ops::Range;

use itertools::Itertools;
use sealdex_protocol::limits::MAX_PAGE_IDS;
use sealdex_scheme::keys::LookupKeys;
use sealdex_scheme::ranking::{Score, TopSelector};

use super::Collector;
use super::hits::{TopHits, check_sorted_count};
use crate::Result;
use crate::search::cursor::RankedPosition;
use crate::search::matches::{Candidate, Matches};
use crate::search::ranking::Ranking;
use crate::search::results::IdBatch;

/// The score and the hash prefix.
type SortKey = (Reverse<Score>, u32);

pub(in crate::search) struct RelevanceCollector<'a> {
    pub keys: &'a LookupKeys,
    pub ranking: &'a Ranking<'a>,
    pub limit: usize,
    pub after: Option<&'a RankedPosition>,
}

impl RelevanceCollector<'_> {
    /// One hit more than the page shows whether another page follows.
    fn get_max_hit_count(&self) -> usize {
        self.limit.min(MAX_PAGE_IDS) + 1
    }
}

impl Collector for RelevanceCollector<'_> {
    type Partial = TopHits<SortKey>;
    /// The IDs, their scores, and the cursor of the next page.
    type Output = (IdBatch, Vec<f32>, Option<String>);

    fn collect_sources(&self, matches: &Matches, sources: Range<usize>) -> Result<Self::Partial> {
        if self.limit == 0 {
            return Ok(TopHits::default());
        } else if self.limit > MAX_PAGE_IDS {
            check_sorted_count(matches.count_in_sources(sources.clone()))?;
        }
        let max_count = self.get_max_hit_count();
        let mut selector = TopSelector::new(&self.ranking.scorer, max_count);
        let sources = Vec::from_iter(sources.filter_map(|source| {
            let start = self.after.map_or((Reverse(Score(u32::MAX)), 0), |after| {
                (Reverse(after.score), matches.find_later_hash(self.keys, source, after.hash))
            });
            let selected = match matches.runs.get(source) {
                Some(run) if run.ordinals.is_empty() => return None,
                Some(run) => self.ranking.select_in_run(&mut selector, run, start),
                None => {
                    let scores =
                        matches.tail.iter().map(|hashed| self.ranking.tail_scores[&hashed.hash]);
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

    fn merge_partials(&self, left: Self::Partial, right: Self::Partial) -> Self::Partial {
        left.merge_hits(right, self.keys, self.get_max_hit_count())
    }

    fn build_output(&self, mut hits: Self::Partial) -> Result<Self::Output> {
        let has_next_page = hits.truncate_hits(self.limit);
        check_sorted_count(hits.keys.len())?;
        let last = has_next_page.then(|| hits.keys.last().zip(hits.ids.iter().last())).flatten();
        let cursor = last.map(|(&(Reverse(score), _), id)| {
            let hash = self.keys.hash_document_id(id.as_bytes());
            let weights = self.ranking.scorer.get_weights().clone();
            RankedPosition { score, hash, weights }
                .format_cursor(self.keys, self.ranking.scorer.get_terms())
        });
        let scores = hits.keys.iter().map(|(Reverse(score), _)| score.to_float()).collect();
        Ok((hits.ids, scores, cursor))
    }
}
