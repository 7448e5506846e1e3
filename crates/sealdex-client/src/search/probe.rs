//! Stage 4, the second round: settles the conditions that the scans left open.
//!
//! Each open term is settled by a list in memory, by a probe of every candidate, or by a scan of its
//! own list. No request depends on the outcome of a probe, or on which candidates are deleted.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use sealdex_protocol::RunId;
use sealdex_scheme::keys::KeywordDigest;
use sealdex_scheme::segment::SegmentReader;
use smallvec::SmallVec;

use super::formula::{Digests, Facts, KnownLists, Terms};
use super::list_cache::ListCache;
use super::plan::Plan;
use super::round::{Reply, Round, Route};
use super::scan::BranchCandidates;
use crate::Result;
use crate::snapshot::{OrdinalSet, RunIndex};

/// Up to this many probes in a run, no list is read for them, which would reveal its length.
const MAX_PROBES_WITHOUT_LISTS: usize = 4096;
/// A probe costs as much as reading this many postings, given that a list is then cached.
const LISTED_POSTINGS_PER_PROBE: usize = 64;
/// The most probes and lists of one branch and run in a batch.
const MAX_BATCHED_PROBES: usize = 8192;
const MAX_BATCHED_LISTS: usize = 64;
/// The union of a wall with more terms is cached too.
const MAX_SEPARATE_WALL_TERMS: usize = 16;
/// Probing fewer candidates takes about as long as looking for a required term in the cache.
const MIN_CANDIDATES_FOR_CACHE: usize = 32;

/// The matches of one branch in one run, deleted documents included.
pub(super) struct BranchMatches {
    pub plan_index: usize,
    pub run: RunId,
    pub possible: OrdinalSet,
    /// Those of `possible` that need no check, or `None` if the query has no checks.
    pub certain: Option<OrdinalSet>,
}

struct OpenBranch<'a> {
    candidates: BranchCandidates<'a>,
    /// The lists of the terms in the open parts.
    lists: KnownLists,
}

/// The terms of a branch that need a request.
#[derive(Default)]
struct Requests {
    listed: Digests,
    probed: Digests,
}

/// What a reply is about.
#[derive(Clone, Copy)]
struct Label {
    item_index: usize,
    digest: KeywordDigest,
    /// Whether the reply narrows the candidates directly, instead of adding to the known lists.
    is_required: bool,
}

pub(super) async fn probe_candidates(
    route: &Route<'_>,
    cache: &ListCache,
    plans: &[Plan],
    all_candidates: Vec<BranchCandidates<'_>>,
) -> Result<Vec<BranchMatches>> {
    let mut round = Round::new(route, 2, all_candidates.len());
    let mut items = Vec::with_capacity(all_candidates.len());
    let empty_list = Arc::default();
    for candidates in all_candidates {
        let plan = &plans[candidates.plan_index];
        let mut item = OpenBranch { candidates, lists: KnownLists::default() };
        if !plan.is_too_large() && item.add_requests(cache, &empty_list, &mut round, items.len()) {
            items.push(item);
        } else {
            plan.mark_too_large();
        }
    }
    let replies = round.send_requests(|&Label { item_index, digest, is_required }, reply| {
        let OpenBranch { candidates, lists } = &mut items[item_index];
        let document_count = candidates.run.descriptor.document_count;
        let list = match reply {
            Reply::TooLarge => return plans[candidates.plan_index].mark_too_large(),
            Reply::Candidates(list) => {
                let list = OrdinalSet::from_ordinals(list.ordinals(), document_count);
                cache.insert_list(candidates.run, digest, list)
            }
            Reply::Outcomes(outcomes) => {
                let hits = OrdinalSet::from_ordinals(outcomes.ordinals(), document_count);
                if is_required {
                    return candidates.ordinals = candidates.ordinals.intersect_set(&hits);
                }
                Arc::new(hits)
            }
        };
        match is_required {
            true => candidates.ordinals = candidates.ordinals.intersect_set(&list),
            false => _ = lists.insert(digest, list),
        }
    });
    replies.await?;
    let items = items.into_iter().filter(|OpenBranch { candidates, .. }| {
        !candidates.ordinals.is_empty() && !plans[candidates.plan_index].is_too_large()
    });
    Ok(items.map(|item| item.into_matches(cache, plans)).collect())
}

fn has_cached_union(terms: &Terms) -> bool {
    terms.is_wall && terms.digests.len() > MAX_SEPARATE_WALL_TERMS
}

impl Requests {
    /// Reads the list of each term that costs less than its probes of `candidate_count` candidates.
    fn prefer_lists(&mut self, reader: &SegmentReader, candidate_count: usize) {
        self.probed.retain(|&mut digest| {
            let is_listed = reader.estimate_count(digest) as usize
                <= candidate_count * LISTED_POSTINGS_PER_PROBE;
            self.listed.extend(is_listed.then_some(digest));
            !is_listed
        });
    }
}

impl<'a> OpenBranch<'a> {
    /// Adds the requests for the terms whose lists are not in memory, and applies the others.
    /// Returns `false` instead if the requests are too many for a batch.
    fn add_requests(
        &mut self,
        cache: &ListCache,
        empty_list: &Arc<OrdinalSet>,
        round: &mut Round<'a, Label>,
        item_index: usize,
    ) -> bool {
        let BranchCandidates { branch, run, settled_clauses, .. } = self.candidates;
        let candidate_count = self.candidates.ordinals.count_ordinals();
        let find_list = |digest, uses_cache: bool| match run.get_index() {
            RunIndex::Memory(index) => Some(index.get_list(digest).unwrap_or(empty_list).clone()),
            RunIndex::Segment(_) => uses_cache.then(|| cache.get_list(run, digest)).flatten(),
        };
        let mut required =
            Requests { listed: Digests::new(), probed: branch.list_open_terms(settled_clauses) };
        let mut required_lists = SmallVec::<[_; 4]>::new();
        required.probed.retain(|&mut digest| {
            let list = find_list(digest, candidate_count >= MIN_CANDIDATES_FOR_CACHE);
            list.map(|list| required_lists.push(list)).is_none()
        });
        let mut others =
            self.find_lists_of_parts(cache, empty_list, |digest| find_list(digest, true));

        if let Some(reader) = run.get_reader()
            && candidate_count * (required.probed.len() + others.probed.len())
                > MAX_PROBES_WITHOUT_LISTS
        {
            others.prefer_lists(reader, candidate_count);
            // A conjunction reveals the length of one list only.
            if branch.s_terms.as_ref().is_some_and(|s_terms| s_terms.len() > 1) {
                required.prefer_lists(reader, candidate_count);
            }
        }
        let probe_count = candidate_count * (required.probed.len() + others.probed.len());
        let list_count = required.listed.len() + others.listed.len();
        if round.is_batched()
            && (probe_count > MAX_BATCHED_PROBES || list_count > MAX_BATCHED_LISTS)
        {
            return false;
        }
        for (requests, is_required) in [(&required, true), (&others, false)] {
            let create_label = |digest| Label { item_index, digest, is_required };
            for &digest in &requests.listed {
                round.add_scan(create_label(digest), run, digest, &[], list_count);
            }
            for &digest in &requests.probed {
                round.add_probe(create_label(digest), run, &self.candidates.ordinals, digest);
            }
        }
        for list in required_lists {
            self.candidates.ordinals = self.candidates.ordinals.intersect_set(&list);
        }
        true
    }

    /// Gives each term of the open parts an entry in `lists`, and returns those whose entry is only
    /// a placeholder.
    fn find_lists_of_parts(
        &mut self,
        cache: &ListCache,
        placeholder: &Arc<OrdinalSet>,
        find_list: impl Fn(KeywordDigest) -> Option<Arc<OrdinalSet>>,
    ) -> Requests {
        let BranchCandidates { branch, run, settled_clauses, .. } = self.candidates;
        let mut requests = Requests::default();
        // Walls come first, so that a term that is also in the query gets its whole list.
        for (is_wall, unknown) in [(true, &mut requests.listed), (false, &mut requests.probed)] {
            let mut add_terms = |terms: &Terms| {
                if terms.is_wall != is_wall {
                    return;
                } else if has_cached_union(terms)
                    && let Some(union) = cache.get_list(run, terms.key)
                {
                    self.lists.insert(terms.key, union);
                    return;
                }
                self.lists.reserve(terms.digests.len());
                for &digest in &terms.digests {
                    let Entry::Vacant(entry) = self.lists.entry(digest) else { continue };
                    entry.insert(find_list(digest).unwrap_or_else(|| {
                        unknown.push(digest);
                        placeholder.clone()
                    }));
                }
            };
            branch
                .iter_open_parts(settled_clauses)
                .for_each(|part| part.visit_terms(&mut add_terms));
        }
        requests
    }

    fn into_matches(mut self, cache: &ListCache, plans: &[Plan]) -> BranchMatches {
        let BranchCandidates { plan_index, branch, run, ordinals, settled_clauses } =
            self.candidates;
        let mut cache_union = |terms: &Terms| {
            if has_cached_union(terms) && !self.lists.contains_key(&terms.key) {
                let lists = terms.digests.iter().map(|digest| &*self.lists[digest]);
                let union = OrdinalSet::from_union(lists, run.descriptor.document_count);
                self.lists.insert(terms.key, cache.insert_list(run, terms.key, union));
            }
        };
        branch.iter_open_parts(settled_clauses).for_each(|part| part.visit_terms(&mut cache_union));
        let select_matches = |candidates, unknown_value| {
            branch.iter_open_parts(settled_clauses).fold(candidates, |rest, part| {
                part.select_matches(
                    &rest,
                    Facts { lists: &self.lists, table: run.get_table(), unknown_value },
                )
            })
        };
        let possible = select_matches(ordinals, true);
        let certain =
            plans[plan_index].search.needs_checks.then(|| select_matches(possible.clone(), false));
        BranchMatches { plan_index, run: run.run.id, possible, certain }
    }
}
