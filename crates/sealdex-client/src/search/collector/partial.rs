//! Applies the collectors that one search needs.

use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use sealdex_protocol::RunId;
use sealdex_scheme::keys::LookupKeys;
use sealdex_scheme::ranking::Weights;
use serde::{Deserialize, Serialize};

use super::facets::PartialFacets;
use super::field_order::{FieldHits, FieldOrderCollector};
use super::page::{PageCollector, PartialPage};
use super::relevance::{RankedHits, RelevanceCollector};
use crate::Result;
use crate::search::batch::SnapshotView;
use crate::search::cursor::Progress;
use crate::search::matched_version::MatchedVersion;
use crate::search::matches::{Matches, RunMatches};
use crate::search::ranking::Ranking;
use crate::search::request::PreparedSearch;
use crate::search::results::SearchResults;
use crate::search::trace::TraceMessage;
use crate::snapshot::{HashedRecord, OrdinalSet};

/// What the order of a page depends on besides its request. It is the same for all parts.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::search) struct PageBasis {
    progress: Progress,
    /// Only for a page in order of relevance.
    pub weights: Option<Weights>,
}

impl PageBasis {
    pub fn new(search: &PreparedSearch, snapshot: &SnapshotView, weights: Option<Weights>) -> Self {
        let first_progress = Progress {
            first_index: snapshot.index,
            first_version: snapshot.catalog.source.version,
            ..Progress::default()
        };
        let after = search.page.and_then(|page| page.after);
        Self { progress: after.map_or(first_progress, |after| after.progress), weights }
    }
}

/// The results of some runs, and perhaps of the tail.
#[derive(Serialize, Deserialize)]
pub(in crate::search) struct PartialResults {
    match_count: usize,
    hits: PartialHits,
    facets: Option<PartialFacets>,
    trace: Vec<TraceMessage>,
    /// The matches of the prefixes and patterns, hidden documents included.
    pub text_match_count: u64,
    /// What a search of the whole scope reads of the text lists, by their padded sizes.
    pub text_bytes: u64,
    pub has_used_servers: bool,
}

#[derive(Serialize, Deserialize)]
enum PartialHits {
    /// The matches in the runs. Those in the tail stay on the coordinator.
    All(Vec<(RunId, OrdinalSet)>),
    Page(PartialPage),
    Relevance(RankedHits),
    Field(FieldHits),
}

enum HitCollector<'a> {
    All,
    Page(PageCollector<'a>),
    Relevance(RelevanceCollector<'a>),
    Field(FieldOrderCollector<'a>),
}

pub(in crate::search) struct ResultCollector<'a> {
    keys: &'a LookupKeys,
    search: &'a PreparedSearch,
    hits: HitCollector<'a>,
}

impl<'a> ResultCollector<'a> {
    pub fn new(keys: &'a LookupKeys, search: &'a PreparedSearch, basis: &'a PageBasis) -> Self {
        let hits = match search.page {
            Some(page)
                if let Some((query, weights)) =
                    search.ranked.as_ref().zip(basis.weights.as_ref()) =>
            {
                let (terms, limit, after) =
                    (&query.terms, page.limit, search.ranked_after.as_ref());
                HitCollector::Relevance(RelevanceCollector { keys, terms, weights, limit, after })
            }
            Some(page) if let Some((order, after)) = search.field_order.as_deref() => {
                let (limit, after) = (page.limit, after.as_ref());
                HitCollector::Field(FieldOrderCollector { keys, order, limit, after })
            }
            Some(page) => {
                HitCollector::Page(PageCollector { keys, page, progress: basis.progress })
            }
            None => HitCollector::All,
        };
        Self { keys, search, hits }
    }

    /// Reduces `matches`, and leaves their tail in ascending order of hashes.
    pub fn collect_matches(
        &self,
        matches: &mut Matches,
        snapshot: &SnapshotView,
        ranking: Option<&Ranking>,
    ) -> Result<PartialResults> {
        let tail_source = matches.runs.len();
        let mut partial = self.collect_sources(matches, 0..tail_source, snapshot, ranking)?;
        if !matches.tail.is_empty() {
            // The ordinals of every source ascend with the hash.
            matches.tail.sort_unstable_by_key(|hashed| hashed.hash);
            let sources = tail_source..tail_source + 1;
            let tail = self.collect_sources(matches, sources, snapshot, ranking)?;
            partial = self.merge_partials(partial, tail);
        }
        if let PartialHits::All(sets) = &mut partial.hits {
            let runs = matches.runs.drain(..);
            sets.extend(runs.map(|run| (matches.catalog.runs[run.run_index].run.id, run.ordinals)));
        }
        Ok(PartialResults { trace: take(&mut matches.trace), ..partial })
    }

    /// The `sources` come together, so that a bound from one can skip candidates of the others.
    fn collect_sources(
        &self,
        matches: &Matches,
        sources: Range<usize>,
        snapshot: &SnapshotView,
        ranking: Option<&Ranking>,
    ) -> Result<PartialResults> {
        let facets = self.search.facets.as_ref();
        let facets = facets.map(|facets| facets.collect_sources(matches, sources.clone()));
        Ok(PartialResults {
            match_count: matches.count_in_sources(sources.clone()),
            facets: facets.transpose()?,
            hits: match &self.hits {
                HitCollector::All => PartialHits::All(Vec::new()),
                HitCollector::Page(page) => {
                    PartialHits::Page(page.collect_sources(matches, sources, snapshot)?)
                }
                HitCollector::Relevance(page) => {
                    let ranking = ranking.expect("the search is ranked");
                    PartialHits::Relevance(page.collect_sources(matches, sources, ranking)?)
                }
                HitCollector::Field(page) => {
                    PartialHits::Field(page.collect_sources(matches, sources)?)
                }
            },
            trace: Vec::new(),
            text_match_count: 0,
            text_bytes: 0,
            has_used_servers: false,
        })
    }

    /// Whether no match with a higher hash than those of `partial` can change the results.
    pub fn is_page_full(&self, partial: &PartialResults) -> bool {
        matches!((&self.hits, &partial.hits), (HitCollector::Page(page), PartialHits::Page(hits))
            if page.has_next_page(hits))
    }

    pub fn merge_partials(
        &self,
        mut left: PartialResults,
        right: PartialResults,
    ) -> PartialResults {
        use PartialHits::{All, Field, Page, Relevance};
        let hits = match (&self.hits, left.hits, right.hits) {
            (_, All(mut left), All(right)) => {
                left.extend(right);
                All(left)
            }
            (HitCollector::Page(page), Page(left), Page(right)) => {
                Page(page.merge_partials(left, right))
            }
            (HitCollector::Relevance(page), Relevance(left), Relevance(right)) => {
                Relevance(page.merge_partials(left, right))
            }
            (HitCollector::Field(page), Field(left), Field(right)) => {
                Field(page.merge_partials(left, right))
            }
            _ => unreachable!("all parts have the same order"),
        };
        left.trace.extend(right.trace);
        left.trace.sort_by_key(|message| message.round);
        PartialResults {
            match_count: left.match_count + right.match_count,
            hits,
            facets: left.facets.zip(right.facets).map(|(left, right)| left.merge_counts(right)),
            trace: left.trace,
            text_match_count: left.text_match_count + right.text_match_count,
            text_bytes: left.text_bytes + right.text_bytes,
            has_used_servers: left.has_used_servers || right.has_used_servers,
        }
    }

    /// Takes the decisions that need all parts of `snapshot`. `tail` is that of [`Self::collect_matches`].
    pub fn build_results(
        &self,
        partial: PartialResults,
        snapshot: &SnapshotView,
        tail: Vec<HashedRecord>,
    ) -> Result<SearchResults> {
        let PartialResults { match_count, hits, facets, trace, .. } = partial;
        let facets = self.search.facets.as_ref().zip(facets);
        let facets =
            facets.map(|(collector, facets)| collector.build_output(facets)).transpose()?;
        let catalog = &snapshot.catalog;
        let (ids, scores, cursor) = match (&self.hits, hits) {
            (_, PartialHits::All(sets)) => {
                let runs = sets.into_iter().map(|(run, ordinals)| RunMatches {
                    run_index: catalog.get_run_index(run).expect("a part has runs of its snapshot"),
                    ordinals,
                });
                let matches =
                    Matches { catalog: catalog.clone(), runs: runs.collect(), tail, trace };
                let results = match self.search.keeps_matches {
                    true => SearchResults::keep_matches(matches),
                    false => SearchResults::from_matches(matches)?,
                };
                return Ok(results.with_facets(facets));
            }
            (HitCollector::Page(page), PartialHits::Page(hits)) => {
                page.build_output(hits).map(|(ids, cursor)| (ids, None, cursor))?
            }
            (HitCollector::Relevance(page), PartialHits::Relevance(hits)) => {
                page.build_output(hits).map(|(ids, scores, cursor)| (ids, Some(scores), cursor))?
            }
            (HitCollector::Field(page), PartialHits::Field(hits)) => {
                page.build_output(hits).map(|(ids, cursor)| (ids, None, cursor))?
            }
            _ => unreachable!("all parts have the same order"),
        };
        let mut versions = Vec::new();
        if self.search.keeps_hits {
            let matches = Arc::new(Matches::from_tail(catalog.clone(), tail));
            let locate = |id| MatchedVersion::locate(self.keys, &matches, &snapshot.hidden, id);
            versions.extend(ids.iter().map(locate));
        }
        let skips_count = self.search.page.is_some_and(|page| page.skip_count);
        let count = if skips_count { ids.len() } else { match_count };
        let results = SearchResults::from_page(ids, count, cursor, trace);
        Ok(results.with_hits(versions, scores).with_facets(facets))
    }
}
