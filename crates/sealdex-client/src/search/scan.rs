//! Stage 3, the first round: finds the candidates of each branch in each run.

use super::list_cache::ListCache;
use super::plan::{Branch, Plan};
use super::round::{Reply, Round, Route};
use crate::Result;
use crate::snapshot::{OrdinalSet, OrdinalUnion, RunIndex, RunView};

/// A shorter list of an s-term costs little to scan again.
const MIN_CACHED_POSTINGS: usize = 1024;
/// A batch has no time to evaluate a branch without s-terms on a larger run.
const MAX_BATCHED_DOCUMENTS: u32 = 16_384;

/// The candidates of one branch in one run, deleted documents included.
pub(super) struct BranchCandidates<'a, S = OrdinalSet> {
    pub plan_index: usize,
    pub branch: &'a Branch,
    pub run: &'a RunView,
    pub ordinals: S,
    /// One bit for each clause of the branch, which is set if every candidate satisfies it.
    pub settled_clauses: u32,
}

/// Returns the sets of candidates that are not empty, by run and then by plan, and whether any
/// server was asked.
pub(super) async fn scan_runs<'a>(
    route: &Route<'_>,
    cache: &ListCache,
    runs: &[&'a RunView],
    plans: &'a [Plan],
) -> Result<(Vec<BranchCandidates<'a>>, bool)> {
    let mut has_scans = false;
    let mut items = Vec::with_capacity(runs.len() * plans.len());
    let mut round = Round::new(route, 1, items.capacity());
    for (&run, (plan_index, plan)) in itertools::iproduct!(runs, plans.iter().enumerate()) {
        let document_count = run.descriptor.document_count;
        for branch in &plan.branches {
            let ordinals = OrdinalUnion::new(document_count);
            let mut item =
                BranchCandidates { plan_index, branch, run, ordinals, settled_clauses: 0 };
            match (&branch.s_terms, run.get_index()) {
                (None, _) if route.is_batched() && document_count > MAX_BATCHED_DOCUMENTS => {
                    plan.mark_too_large()
                }
                (None, _) => item.ordinals.add_set(&OrdinalSet::from_all_documents(document_count)),
                (Some(s_terms), RunIndex::Memory(index)) => {
                    let lists = s_terms.iter().filter_map(|&digest| index.get_list(digest));
                    lists.for_each(|list| item.ordinals.add_set(list));
                }
                (Some(s_terms), RunIndex::Segment(_)) => {
                    // Pair lists reveal less than probes of a whole cached list would.
                    let mut x_terms = branch.x_terms.iter();
                    let is_cache_usable = plan.has_common_s_terms
                        && x_terms.all(|term| cache.get_list(run, term.keyword).is_some());
                    item.settled_clauses = u32::MAX;
                    for &s_term in s_terms {
                        if is_cache_usable && let Some(list) = cache.get_list(run, s_term) {
                            item.ordinals.add_set(&list);
                            item.settled_clauses = 0;
                        } else {
                            has_scans = true;
                            let label = (items.len(), s_term);
                            round.add_scan(label, run, s_term, &branch.x_terms, s_terms.len());
                        }
                    }
                }
            }
            items.push(item);
        }
    }
    let replies = round.send_requests(|&(index, s_term), reply| {
        let item = &mut items[index];
        let Reply::Candidates(candidates) = reply else {
            return plans[item.plan_index].mark_too_large();
        };
        let ordinals = candidates.ordinals();
        if ordinals.is_empty() {
            return;
        }
        item.ordinals.add_ordinals(ordinals);
        let clauses = 0..item.branch.clause_count.min(u32::BITS as usize);
        let settled = clauses.filter(|&clause| candidates.is_clause_settled(clause));
        item.settled_clauses &= settled.fold(0, |bits, clause| bits | 1 << clause);
        if item.branch.x_terms.is_empty() && ordinals.len() >= MIN_CACHED_POSTINGS {
            let list = OrdinalSet::from_ordinals(ordinals, item.run.descriptor.document_count);
            cache.insert_list(item.run, s_term, list);
        }
    });
    replies.await?;
    let items = items.into_iter().filter_map(|item| {
        let BranchCandidates { plan_index, branch, run, settled_clauses, .. } = item;
        let ordinals = Some(item.ordinals.into_set()).filter(|set| !set.is_empty())?;
        Some(BranchCandidates { plan_index, branch, run, ordinals, settled_clauses })
    });
    Ok((items.collect(), has_scans))
}
