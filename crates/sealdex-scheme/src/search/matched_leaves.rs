//! Finds which leaves of a formula each match satisfies, from the replies that decided the matches.

use super::formula::Node;
use super::run::RunSearch;
use crate::keys::KeywordDigest;
use crate::ordinals::OrdinalSet;

/// A keyword or a condition of a formula.
pub enum Leaf<'a, C> {
    Keyword(KeywordDigest),
    Condition(&'a C),
}

/// Receives the leaves that matches satisfy.
pub trait LeafVisitor<C> {
    /// Whether [`Self::visit_leaf`] needs `leaf`.
    fn needs_leaf(&self, leaf: Leaf<C>) -> bool;
    /// Receives the `matches` that satisfy `leaf` and every part of the formula that contains it.
    fn visit_leaf(&mut self, leaf: Leaf<C>, matches: &OrdinalSet);
}

impl<C> RunSearch<'_, C> {
    /// Visits each leaf that is not negated. `matches` is a subset of [`Self::list_matches`] with the
    /// same `retain_condition`. The replies are exact only within the parts that a document satisfies.
    pub fn visit_matched_leaves(
        &self,
        matches: &OrdinalSet,
        retain_condition: impl Fn(&C, &mut OrdinalSet),
        visitor: &mut impl LeafVisitor<C>,
    ) {
        self.visit_node(&self.plan.root, matches, &retain_condition, visitor);
    }

    /// Each of `matches` satisfies `node`.
    fn visit_node(
        &self,
        node: &Node<C>,
        matches: &OrdinalSet,
        retain_condition: &impl Fn(&C, &mut OrdinalSet),
        visitor: &mut impl LeafVisitor<C>,
    ) {
        match node {
            Node::Terms { terms, leaf_index } => {
                for &keyword in &terms.digests {
                    if !visitor.needs_leaf(Leaf::Keyword(keyword)) {
                        continue;
                    } else if terms.digests.len() == 1 {
                        return visitor.visit_leaf(Leaf::Keyword(keyword), matches);
                    }
                    let members = self.list_members(*leaf_index, keyword, matches);
                    visitor.visit_leaf(Leaf::Keyword(keyword), &members);
                }
            }
            Node::Condition(condition) if visitor.needs_leaf(Leaf::Condition(condition)) => {
                visitor.visit_leaf(Leaf::Condition(condition), matches);
            }
            Node::Condition(_) | Node::Not(_) => {}
            Node::All { parts, .. } => {
                for part in parts {
                    self.visit_node(part, matches, retain_condition, visitor);
                }
            }
            Node::Any(parts) => {
                for part in parts {
                    if has_needed_leaf(part, visitor) {
                        let mut satisfying = matches.clone();
                        self.test_node(part, &mut satisfying, retain_condition);
                        self.visit_node(part, &satisfying, retain_condition, visitor);
                    }
                }
            }
        }
    }

    /// Returns the `matches` that have `keyword`, which is no label of a field.
    fn list_members(
        &self,
        leaf_index: usize,
        keyword: KeywordDigest,
        matches: &OrdinalSet,
    ) -> OrdinalSet {
        let document_count = self.index.document_count();
        let mut members = match self.index.get_list(keyword) {
            Some(list) if matches.is_smaller_than(self.index.count_listed_documents(keyword)) => {
                let mut members = matches.clone();
                list.retain_members(&mut members);
                return members;
            }
            Some(list) => list.decode_ordinals(document_count),
            None => {
                let postings = self.fetched.get_postings(leaf_index);
                let members = postings.map_or(&[][..], |postings| postings.find_members(keyword));
                OrdinalSet::from_ordinals(members, document_count)
            }
        };
        members.intersect_with(matches);
        members
    }
}

fn has_needed_leaf<C>(node: &Node<C>, visitor: &impl LeafVisitor<C>) -> bool {
    match node {
        Node::Terms { terms, .. } => {
            terms.digests.iter().any(|&keyword| visitor.needs_leaf(Leaf::Keyword(keyword)))
        }
        Node::Condition(condition) => visitor.needs_leaf(Leaf::Condition(condition)),
        Node::Not(_) => false,
        Node::All { parts, .. } | Node::Any(parts) => {
            parts.iter().any(|part| has_needed_leaf(part, visitor))
        }
    }
}
