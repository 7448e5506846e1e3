//! A query over keyword digests, and the order in which every run considers its parts.

use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::terms::Terms;
use crate::keys::KeywordDigest;

/// A condition on a document. `C` is a condition that the caller evaluates, such as a date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Formula<C> {
    /// The document has any of these keywords.
    Terms(Terms),
    /// The caller's condition holds.
    Condition(C),
    /// The part does not hold.
    Not(Box<Self>),
    /// Every part holds.
    All(Vec<Self>),
    /// At least one part holds.
    Any(Vec<Self>),
}

impl<C> Formula<C> {
    /// Returns the disjunction of `alternatives`, in which all terms of one field are one part.
    pub fn from_alternatives(alternatives: impl IntoIterator<Item = Self>) -> Self {
        let mut parts = Vec::new();
        let mut terms = Vec::new();
        for alternative in alternatives {
            match alternative {
                Self::Terms(keywords) => terms.push(keywords),
                part => parts.push(part),
            }
        }
        parts.extend(Terms::group_by_field(terms).into_iter().map(Self::Terms));
        if parts.len() == 1 { parts.remove(0) } else { Self::Any(parts) }
    }
}

/// A formula whose conjunctions start with their rarest part.
pub struct Plan<C> {
    pub(super) root: Node<C>,
    /// Whether every match is in the list of one of its terms.
    pub(super) is_bounded: bool,
    max_match_count: Option<u64>,
}

pub(super) enum Node<C> {
    /// `leaf_index` numbers the terms of a plan.
    Terms {
        terms: Terms,
        leaf_index: usize,
    },
    Condition(C),
    Not(Box<Self>),
    /// Every match of each of the first `bounded_count` parts is in the list of one of its terms.
    All {
        parts: Vec<Self>,
        bounded_count: usize,
    },
    Any(Vec<Self>),
}

/// The cost of listing a part's matches. Its order is that of the parts of a conjunction.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cost {
    /// `key` breaks ties in a way that does not depend on the text of the query.
    Bounded {
        has_many_labels: bool,
        posting_count: u64,
        key: u64,
    },
    Unbounded,
}

impl Cost {
    const ZERO: Self = Self::Bounded { has_many_labels: false, posting_count: 0, key: 0 };

    fn add_cost(self, other: Self) -> Self {
        match (self, other) {
            (
                Self::Bounded { has_many_labels, posting_count, key },
                Self::Bounded {
                    has_many_labels: other_has_many,
                    posting_count: other_count,
                    key: other_key,
                },
            ) => Self::Bounded {
                has_many_labels: has_many_labels | other_has_many,
                posting_count: posting_count + other_count,
                key: key.wrapping_add(other_key),
            },
            _ => Self::Unbounded,
        }
    }
}

impl<C> Plan<C> {
    /// Orders `formula` by `estimate_count`, which affects only the cost of the search.
    pub fn new(formula: Formula<C>, estimate_count: impl Fn(KeywordDigest) -> u64) -> Self {
        let mut leaf_count = 0;
        let (cost, root) = order_parts(formula, &estimate_count, &mut leaf_count);
        let max_match_count = match cost {
            Cost::Bounded { has_many_labels: false, posting_count, .. } => Some(posting_count),
            _ => None,
        };
        Self { root, is_bounded: cost != Cost::Unbounded, max_match_count }
    }

    /// Records for each keyword whether the segments that have it make it resident. This affects
    /// only the requests to the other segments.
    pub fn resolve_residency(&mut self, is_resident: impl Fn(KeywordDigest) -> bool) {
        self.root.resolve_residency(&is_resident);
    }

    /// Whether several of the terms are not resident, so that a run may need the second round.
    pub fn may_need_probes(&self) -> bool {
        let mut remote_count = 0;
        self.root.has_terms(&mut |_, terms| {
            remote_count += usize::from(terms.has_remote_keyword());
            remote_count > 1
        })
    }

    /// Whether every match has a label of the field of `labels` that is none of them.
    pub fn requires_other_label(&self, labels: &Terms) -> bool {
        let parts = match &self.root {
            Node::All { parts, .. } => parts,
            root => std::slice::from_ref(root),
        };
        parts
            .iter()
            .any(|part| matches!(part, Node::Terms { terms, .. } if terms.are_other_labels(labels)))
    }

    /// Estimates the documents that an evaluation visits. `None` stands for all.
    pub fn estimate_candidates(&self) -> Option<u64> {
        self.max_match_count
    }
}

fn order_parts<C>(
    formula: Formula<C>,
    estimate_count: &impl Fn(KeywordDigest) -> u64,
    leaf_count: &mut usize,
) -> (Cost, Node<C>) {
    let mut order_part = |part| order_parts(part, estimate_count, leaf_count);
    match formula {
        Formula::Terms(terms) => {
            let cost = Cost::Bounded {
                has_many_labels: terms.has_many_labels(),
                posting_count: terms.digests.iter().copied().map(estimate_count).sum(),
                key: terms.compute_key() as u64,
            };
            *leaf_count += 1;
            (cost, Node::Terms { terms, leaf_index: *leaf_count - 1 })
        }
        Formula::Condition(condition) => (Cost::Unbounded, Node::Condition(condition)),
        Formula::Not(part) => (Cost::Unbounded, Node::Not(Box::new(order_part(*part).1))),
        Formula::All(parts) => {
            let mut parts = SmallVec::<[_; 6]>::from_iter(parts.into_iter().map(order_part));
            parts.sort_unstable_by_key(|(cost, _)| *cost);
            let bounded_count = parts.partition_point(|(cost, _)| *cost != Cost::Unbounded);
            // Servers see the order of scans, so it must not be that of the query.
            if parts.len() > bounded_count + 1 {
                parts[bounded_count..].shuffle(&mut rand::rng());
            }
            let cost = parts.first().map_or(Cost::Unbounded, |(cost, _)| *cost);
            (
                cost,
                Node::All {
                    parts: parts.into_iter().map(|(_, part)| part).collect(),
                    bounded_count,
                },
            )
        }
        Formula::Any(mut parts) => {
            parts.shuffle(&mut rand::rng());
            let (costs, parts): (Vec<_>, _) = parts.into_iter().map(order_part).unzip();
            (costs.into_iter().fold(Cost::ZERO, Cost::add_cost), Node::Any(parts))
        }
    }
}

impl<C> Node<C> {
    fn resolve_residency(&mut self, is_resident: &impl Fn(KeywordDigest) -> bool) {
        match self {
            Self::Terms { terms, .. } => terms.resolve_residency(is_resident),
            Self::Condition(_) => {}
            Self::Not(part) => part.resolve_residency(is_resident),
            Self::All { parts, .. } | Self::Any(parts) => {
                parts.iter_mut().for_each(|part| part.resolve_residency(is_resident));
            }
        }
    }

    pub fn has_condition(&self) -> bool {
        match self {
            Self::Terms { .. } => false,
            Self::Condition(_) => true,
            Self::Not(part) => part.has_condition(),
            Self::All { parts, .. } | Self::Any(parts) => parts.iter().any(Self::has_condition),
        }
    }

    /// Whether `predicate` holds for any terms, given their leaf index. It stops at the first.
    #[inline]
    pub fn has_terms<'a>(&'a self, predicate: &mut impl FnMut(usize, &'a Terms) -> bool) -> bool {
        match self {
            Self::Terms { terms, leaf_index } => predicate(*leaf_index, terms),
            Self::Condition(_) => false,
            Self::Not(part) => part.has_terms(predicate),
            Self::All { parts, .. } | Self::Any(parts) => {
                parts.iter().any(|part| part.has_terms(predicate))
            }
        }
    }
}
