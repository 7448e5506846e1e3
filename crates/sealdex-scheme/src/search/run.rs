//! Decides what one run's servers are asked, and evaluates a plan on the replies.
//!
//! A conjunction lists the matches of one part, its *source*, and tests them for the other parts.
//! If the source is scanned, round 2 probes its survivors for the terms that the resident index
//! cannot test. Otherwise those terms are scanned in round 1.
//!
//! A scan is filtered by the terms that are required beside its keyword. It omits only documents
//! that fail such a term, and so fail the conjunction whatever the keyword's own value is.
//!
//! A keyword that the run lacks is not scanned, since the reply would show servers its absence too.
//! It is probed like any other.

use rand::seq::SliceRandom;
use smallvec::SmallVec;

use super::formula::{Node, Plan};
use crate::ordinals::{OrdinalSet, OrdinalUnion};
use crate::resident::ResidentIndex;
use crate::segment::{Clause, Operation, POSTINGS_PER_PROBE, Postings, TextSearch};

/// A further column would cost more bytes than the postings that it removes.
const MAX_CLAUSES: usize = 4;
/// The union of more columns removes too few postings.
const MAX_CLAUSE_ALTERNATIVES: usize = 3;
/// Up to this many probes in a run, no list is scanned instead, which would reveal its length.
const MAX_PROBES_WITHOUT_SCANS: usize = 4096;
/// A term beside a condition, such as the label that a phrase spells, is nearly always absent. Up to
/// this estimate it is scanned, which costs less than a probe of each candidate.
const MAX_IMPLICIT_POSTINGS: usize = 32;

type Clauses<'a> = SmallVec<[Clause<'a>; MAX_CLAUSES]>;

/// The verified replies of one search in one run.
#[derive(Default)]
pub struct FetchedLists {
    /// By leaf index.
    lists: SmallVec<[(usize, Postings); 1]>,
    /// Of the conditions that text lists decide, if there are any.
    pub text: Option<Box<TextSearch>>,
}

impl FetchedLists {
    /// Adds the reply to an operation for the terms at `leaf_index`.
    #[inline]
    pub fn add_postings(&mut self, leaf_index: usize, postings: Postings) {
        match self.lists.binary_search_by_key(&leaf_index, |(index, _)| *index) {
            Ok(index) => self.lists[index].1.append(postings),
            Err(_) if postings.is_empty() => {}
            Err(index) => self.lists.insert(index, (leaf_index, postings)),
        }
    }

    /// Whether no reply had a posting, and no text is searched.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.lists.is_empty() && self.text.is_none()
    }

    #[inline]
    pub(super) fn get_postings(&self, leaf_index: usize) -> Option<&Postings> {
        let index = self.lists.binary_search_by_key(&leaf_index, |(index, _)| *index).ok()?;
        Some(&self.lists[index].1)
    }

    #[inline]
    fn get_members(&self, leaf_index: usize) -> &[u32] {
        self.get_postings(leaf_index).map_or(&[], Postings::members)
    }
}

/// One search in one run. No operation that it names depends on the outcome of a probe, on which
/// postings are padding, or on which documents are deleted.
pub struct RunSearch<'a, C> {
    /// The search.
    pub plan: &'a Plan<C>,
    /// The run's resident index.
    pub index: &'a ResidentIndex,
    /// The replies of the rounds so far.
    pub fetched: &'a FetchedLists,
}

/// The part of a conjunction whose matches are listed.
#[derive(Clone, Copy)]
struct Source {
    part_index: usize,
    is_scanned: bool,
}

/// What an evaluation does with a part.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Access {
    List,
    Test,
}

/// Returns `outer` and the clauses that `parts` require beside the one at `own_index`.
#[inline]
fn add_clauses<'a, C>(outer: &Clauses<'a>, parts: &'a [Node<C>], own_index: usize) -> Clauses<'a> {
    let rarest_parts = parts.iter().enumerate().take(2 * MAX_CLAUSES);
    let added = rarest_parts.filter_map(|(index, part)| match part {
        Node::Terms { terms, .. }
            if index != own_index && terms.digests.len() <= MAX_CLAUSE_ALTERNATIVES =>
        {
            Some(terms.get_clause())
        }
        _ => None,
    });
    added.chain(outer.iter().copied()).take(MAX_CLAUSES).collect()
}

impl<'a, C> RunSearch<'a, C> {
    /// Calls `visit` with the leaf index and each operation of round 1.
    pub fn visit_scans(&self, mut visit: impl FnMut(usize, Operation)) {
        self.add_scans(&self.plan.root, Access::List, &Clauses::new(), &mut visit);
    }

    /// Calls `visit` with the leaf index and each operation of round 2.
    pub fn visit_probes(&self, mut visit: impl FnMut(usize, Operation)) {
        self.add_probes(&self.plan.root, &Clauses::new(), &mut visit);
    }

    /// Returns a superset of the matches after round 1, unless the plan's terms do not bound them.
    /// It depends on no probe, and includes padding.
    pub fn list_survivors(&self) -> Option<OrdinalSet> {
        let mut survivors = OrdinalUnion::new(self.index.document_count());
        self.plan.is_bounded.then(|| self.collect_survivors(&self.plan.root, &mut survivors))?;
        Some(survivors.into_set())
    }

    /// Returns the matches after both rounds, deleted documents included. `retain_condition` removes
    /// the ordinals that fail a condition.
    pub fn list_matches(&self, retain_condition: impl Fn(&C, &mut OrdinalSet)) -> OrdinalSet {
        self.list_node(&self.plan.root, &retain_condition)
    }

    /// Selects the rarest part. If that is resident, a part that would need probes takes its place.
    #[inline]
    fn select_source(&self, bounded_parts: &[Node<C>]) -> Option<Source> {
        let index = self.index;
        let scanned_index =
            match bounded_parts.first()?.has_terms(&mut |_, terms| !terms.is_listable(index)) {
                true => Some(0),
                false => (1..bounded_parts.len()).find(|&part_index| {
                    bounded_parts[part_index].has_terms(&mut |_, terms| !terms.is_testable(index))
                }),
            };
        Some(Source { part_index: scanned_index.unwrap_or(0), is_scanned: scanned_index.is_some() })
    }

    fn add_scans(
        &self,
        node: &'a Node<C>,
        access: Access,
        clauses: &Clauses<'a>,
        visit: &mut impl FnMut(usize, Operation),
    ) {
        match node {
            Node::Terms { terms, leaf_index } => {
                let is_local = match access {
                    Access::List => terms.is_listable(self.index),
                    Access::Test => terms.is_testable(self.index),
                };
                if !is_local {
                    let remote = terms.iter_remote(self.index);
                    for s_term in remote.filter(|&keyword| self.index.is_stored(keyword)) {
                        visit(*leaf_index, Operation::Scan { s_term, clauses });
                    }
                }
            }
            Node::Condition(_) => {}
            Node::Not(part) => self.add_scans(part, Access::Test, clauses, visit),
            Node::Any(parts) => {
                parts.iter().for_each(|part| self.add_scans(part, access, clauses, visit))
            }
            Node::All { parts, bounded_count } => {
                let source =
                    self.select_source(&parts[..*bounded_count]).filter(|_| access == Access::List);
                for (index, part) in parts.iter().enumerate() {
                    let access = match source {
                        Some(source) if source.part_index == index => Access::List,
                        Some(source) if source.is_scanned => continue,
                        _ => Access::Test,
                    };
                    self.add_scans(part, access, &add_clauses(clauses, parts, index), visit);
                }
            }
        }
    }

    fn add_probes(
        &self,
        node: &'a Node<C>,
        clauses: &Clauses<'a>,
        visit: &mut impl FnMut(usize, Operation),
    ) {
        match node {
            Node::Any(parts) => parts.iter().for_each(|part| self.add_probes(part, clauses, visit)),
            Node::All { parts, bounded_count } => {
                if let Some(Source { part_index, is_scanned: true }) =
                    self.select_source(&parts[..*bounded_count])
                {
                    self.add_probes(
                        &parts[part_index],
                        &add_clauses(clauses, parts, part_index),
                        visit,
                    );
                    self.probe_survivors(parts, part_index, clauses, visit);
                }
            }
            Node::Terms { .. } | Node::Condition(_) | Node::Not(_) => {}
        }
    }

    /// Settles the terms of `parts` that the resident index cannot test, for the survivors of the
    /// part at `source_index`.
    fn probe_survivors(
        &self,
        parts: &'a [Node<C>],
        source_index: usize,
        clauses: &Clauses<'a>,
        visit: &mut impl FnMut(usize, Operation),
    ) {
        let mut open_terms = SmallVec::<[_; 4]>::new();
        for (part_index, part) in
            parts.iter().enumerate().filter(|&(index, _)| index != source_index)
        {
            part.has_terms(&mut |leaf_index, terms| {
                if !terms.is_testable(self.index) {
                    open_terms.extend(
                        terms
                            .iter_remote(self.index)
                            .map(|keyword| (part_index, leaf_index, keyword)),
                    );
                }
                false
            });
        }
        if open_terms.is_empty() {
            return;
        }
        let mut survivors = OrdinalUnion::new(self.index.document_count());
        self.collect_survivors(&parts[source_index], &mut survivors);
        let candidates = &survivors.into_set();
        let candidate_count = candidates.count_ordinals();
        if candidate_count == 0 {
            return;
        }
        // The order of the parts would show servers which x-term is rarer.
        open_terms.shuffle(&mut rand::rng());
        let has_many_probes = candidate_count * open_terms.len() > MAX_PROBES_WITHOUT_SCANS;
        let is_keyword = |index: usize| matches!(&parts[index], Node::Terms { terms, .. } if terms.digests.len() == 1);
        for (part_index, leaf_index, keyword) in open_terms {
            let posting_count = self.index.estimate_count(keyword) as usize;
            let is_implicit =
                posting_count <= MAX_IMPLICIT_POSTINGS && parts[part_index].has_condition();
            // A conjunction of keywords reveals the length of one list only.
            if (has_many_probes || is_implicit)
                && !(is_keyword(source_index) && is_keyword(part_index))
                && posting_count <= candidate_count * POSTINGS_PER_PROBE
            {
                let clauses = &add_clauses(clauses, parts, part_index);
                if posting_count > 0 {
                    visit(leaf_index, Operation::Scan { s_term: keyword, clauses });
                }
            } else {
                visit(leaf_index, Operation::Probe { keyword, candidates });
            }
        }
    }

    /// Adds all that the bounded `node` lists before any test, padding included.
    fn collect_survivors(&self, node: &Node<C>, survivors: &mut OrdinalUnion) {
        match node {
            Node::Terms { terms, leaf_index } => {
                let fetched =
                    self.fetched.get_postings(*leaf_index).map_or(&[][..], Postings::survivors);
                survivors.add_set(&terms.list_matches(self.index, fetched));
            }
            Node::Any(parts) => {
                parts.iter().for_each(|part| self.collect_survivors(part, survivors))
            }
            Node::All { parts, bounded_count } => {
                let source =
                    self.select_source(&parts[..*bounded_count]).expect("the part is bounded");
                self.collect_survivors(&parts[source.part_index], survivors);
            }
            Node::Condition(_) | Node::Not(_) => unreachable!("the part is bounded"),
        }
    }

    fn list_node(
        &self,
        node: &Node<C>,
        retain_condition: &impl Fn(&C, &mut OrdinalSet),
    ) -> OrdinalSet {
        let document_count = self.index.document_count();
        match node {
            Node::Terms { terms, leaf_index } => {
                terms.list_matches(self.index, self.fetched.get_members(*leaf_index))
            }
            Node::Any(parts) => OrdinalSet::from_union(
                parts.iter().map(|part| self.list_node(part, retain_condition)),
                document_count,
            ),
            Node::All { parts, bounded_count }
                if let Some(source) = self.select_source(&parts[..*bounded_count]) =>
            {
                let mut matches = self.list_node(&parts[source.part_index], retain_condition);
                for (_, part) in
                    parts.iter().enumerate().filter(|&(index, _)| index != source.part_index)
                {
                    self.test_node(part, &mut matches, retain_condition);
                }
                matches
            }
            _ => {
                let mut matches = OrdinalSet::from_all_documents(document_count);
                self.test_node(node, &mut matches, retain_condition);
                matches
            }
        }
    }

    /// Removes the ordinals of `set` that fail `node`.
    pub(super) fn test_node(
        &self,
        node: &Node<C>,
        set: &mut OrdinalSet,
        retain_condition: &impl Fn(&C, &mut OrdinalSet),
    ) {
        let test_copy = |part| {
            let mut matches = set.clone();
            self.test_node(part, &mut matches, retain_condition);
            matches
        };
        match node {
            _ if set.is_empty() => {}
            Node::Terms { terms, leaf_index } => {
                terms.retain_ordinals(self.index, self.fetched.get_members(*leaf_index), set, true);
            }
            Node::Condition(condition) => retain_condition(condition, set),
            Node::Not(part) => {
                let excluded = test_copy(part);
                set.remove_set(&excluded);
            }
            Node::All { parts, .. } => {
                parts.iter().for_each(|part| self.test_node(part, set, retain_condition))
            }
            Node::Any(parts) => {
                let alternatives = parts.iter().map(test_copy);
                *set = OrdinalSet::from_union(alternatives, self.index.document_count());
            }
        }
    }
}
