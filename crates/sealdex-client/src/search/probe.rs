//! Stage 4, the second round: settles the conditions that the scans left open.
//!
//! Each open term is settled by a list in memory, by a probe of every candidate, or by a scan of its
//! own list. No request depends on the outcome of a probe, or on which candidates are deleted.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use rand::seq::SliceRandom;
use sealdex_protocol::RunId;
use sealdex_scheme::keys::KeywordDigest;
use sealdex_scheme::segment::Ordinals;
use smallvec::{SmallVec, smallvec};

use super::formula::{Facts, Formula, KnownLists, Terms};
use super::list_cache::ListCache;
use super::plan::{Branch, Plan};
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

type Digests = SmallVec<[KeywordDigest; 3]>;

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
    /// The candidates in the random order of their probes.
    probed: Ordinals,
    lists: KnownLists,
}

pub(super) async fn probe_candidates(
    route: &Route<'_>,
    cache: &ListCache,
    plans: &[Plan],
    all_candidates: Vec<BranchCandidates<'_>>,
) -> Result<Vec<BranchMatches>> {
    let mut round = Round::new(route, 2, 0);
    let mut items = Vec::with_capacity(all_candidates.len());
    let empty_list = Arc::default();
    for candidates in all_candidates {
        let BranchCandidates { run, plan_index, .. } = candidates;
        let mut item =
            OpenBranch { candidates, probed: Ordinals::new(), lists: KnownLists::default() };
        let (mut listed, unknown) = item.find_unknown_terms(cache, &empty_list);
        let term_sets = item.choose_probes(unknown, &mut listed);
        if !term_sets.is_empty() {
            item.probed = item.candidates.ordinals.iter_from(0).collect();
            item.probed.shuffle(&mut rand::rng());
        }
        let probe_count = item.probed.len() * term_sets.iter().map(Digests::len).sum::<usize>();
        if route.is_batched()
            && (probe_count > MAX_BATCHED_PROBES || listed.len() > MAX_BATCHED_LISTS)
        {
            plans[plan_index].mark_too_large();
        }
        if plans[plan_index].is_too_large() {
            continue;
        }
        for &digest in &listed {
            round.add_scan((items.len(), smallvec![digest]), run, digest, &[], listed.len());
        }
        for digests in term_sets {
            round.add_probe((items.len(), digests.clone()), run, &item.probed, &digests);
        }
        items.push(item);
    }
    let replies = round.send_requests(|(index, digests): &(usize, Digests), reply| {
        let OpenBranch { candidates, probed, lists } = &mut items[*index];
        let document_count = candidates.run.descriptor.document_count;
        let list = match reply {
            Reply::TooLarge => return plans[candidates.plan_index].mark_too_large(),
            Reply::Candidates(list) => {
                let list = OrdinalSet::from_ordinals(list.ordinals(), document_count);
                cache.insert_list(candidates.run, digests[0], list)
            }
            Reply::Outcomes(outcomes) => {
                let outcomes = probed.iter().zip(outcomes.as_slice());
                let hits: Ordinals =
                    outcomes.filter_map(|(&ordinal, is_hit)| is_hit.then_some(ordinal)).collect();
                Arc::new(OrdinalSet::from_ordinals(&hits, document_count))
            }
        };
        // Terms are probed together only if all are required, so one miss may stand for each.
        lists.extend(digests.iter().map(|&digest| (digest, list.clone())));
    });
    replies.await?;
    items.retain(|item| !plans[item.candidates.plan_index].is_too_large());
    Ok(items.into_iter().map(|item| item.into_matches(cache, plans)).collect())
}

fn iter_open_conditions(branch: &Branch, settled_clauses: u32) -> impl Iterator<Item = &Formula> {
    let conditions = (0..).zip(&branch.conditions);
    conditions.filter_map(move |(index, part)| {
        (settled_clauses.unbounded_shr(index) & 1 == 0).then_some(&**part)
    })
}

fn has_cached_union(terms: &Terms) -> bool {
    terms.is_wall && terms.digests.len() > MAX_SEPARATE_WALL_TERMS
}

impl OpenBranch<'_> {
    /// Gives each open term an entry in `lists`. Returns those whose entry needs a request: the
    /// terms of walls, and the others.
    fn find_unknown_terms(
        &mut self,
        cache: &ListCache,
        empty_list: &Arc<OrdinalSet>,
    ) -> (Digests, Digests) {
        let BranchCandidates { branch, run, settled_clauses, .. } = self.candidates;
        let mut unknown = [Digests::new(), Digests::new()];
        // Walls come first, so that a term that is also in the query gets its whole list.
        for (is_wall, unknown) in [true, false].into_iter().zip(&mut unknown) {
            let mut add_terms = |terms: &Terms| {
                if terms.is_wall != is_wall {
                    return;
                } else if has_cached_union(terms)
                    && let Some(union) = cache.get_list(run, terms.key)
                {
                    self.lists.insert(terms.key, union);
                    return;
                }
                for &digest in &terms.digests {
                    let Entry::Vacant(entry) = self.lists.entry(digest) else { continue };
                    entry.insert(match run.get_index() {
                        RunIndex::Memory(index) => {
                            index.get_list(digest).unwrap_or(empty_list).clone()
                        }
                        RunIndex::Segment(_) => cache.get_list(run, digest).unwrap_or_else(|| {
                            unknown.push(digest);
                            empty_list.clone()
                        }),
                    });
                }
            };
            iter_open_conditions(branch, settled_clauses)
                .for_each(|part| part.visit_terms(&mut add_terms));
        }
        unknown.into()
    }

    /// Returns the sets of `unknown` terms to probe, and appends the other terms to `listed`.
    fn choose_probes(&self, mut unknown: Digests, listed: &mut Digests) -> SmallVec<[Digests; 1]> {
        let BranchCandidates { branch, run, ref ordinals, settled_clauses, .. } = self.candidates;
        let mut term_sets = SmallVec::new();
        let Some(reader) = run.get_reader().filter(|_| !unknown.is_empty()) else {
            return term_sets;
        };
        let required: Digests = iter_open_conditions(branch, settled_clauses)
            .filter_map(Formula::get_single_term)
            .collect();
        let candidate_count = ordinals.count_ordinals();
        if candidate_count * unknown.len() > MAX_PROBES_WITHOUT_LISTS {
            // A conjunction reveals the length of one list only.
            let has_one_s_term =
                branch.s_terms.as_ref().is_some_and(|terms| terms.digests.len() == 1);
            unknown.retain(|digest| {
                let is_probed = (has_one_s_term && required.contains(digest))
                    || reader.estimate_count(*digest) as usize
                        > candidate_count * LISTED_POSTINGS_PER_PROBE;
                listed.extend((!is_probed).then_some(*digest));
                is_probed
            });
        }
        let mut conjunction = Digests::new();
        for digest in unknown {
            match required.contains(&digest) {
                true => conjunction.push(digest),
                false => term_sets.push(smallvec![digest]),
            }
        }
        term_sets.extend((!conjunction.is_empty()).then_some(conjunction));
        term_sets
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
        iter_open_conditions(branch, settled_clauses)
            .for_each(|part| part.visit_terms(&mut cache_union));
        let select_matches = |candidates, unknown_value| {
            iter_open_conditions(branch, settled_clauses).fold(candidates, |rest, part| {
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
