//! Finds the matches of a run to which each term adds.

use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_scheme::ranking::Presence;
use sealdex_scheme::search::{FetchedLists, Leaf, LeafVisitor};

use super::query::RankedQuery;
use crate::formula::Condition;
use crate::search::plan::SearchPlan;
use crate::snapshot::RunView;

/// Returns for each term of `query` the `matches` of `run` to which it adds.
pub(super) fn list_presences(
    query: &RankedQuery,
    plan: &SearchPlan,
    (run, fetched): (&RunView, Option<&FetchedLists>),
    matches: &OrdinalSet,
) -> Vec<Presence> {
    let mut presences = vec![Presence::Some(OrdinalSet::default()); query.terms.len()];
    query.root.term_indexes.iter().for_each(|&index| presences[index] = Presence::All);
    if query.root.alternatives.is_empty() {
        return presences;
    }
    let document_count = run.descriptor.document_count;
    let mut visitor = PresenceVisitor { query, presences, document_count };
    plan.visit_matched_leaves(run, fetched, matches, &mut visitor);
    visitor.presences
}

struct PresenceVisitor<'a> {
    query: &'a RankedQuery,
    presences: Vec<Presence>,
    document_count: u32,
}

fn find_term_indexes<'a>(query: &'a RankedQuery, leaf: Leaf<Condition>) -> &'a [usize] {
    let indexes = match leaf {
        Leaf::Keyword(keyword) => query.keywords.get(&keyword),
        Leaf::Condition(Condition::Text { leaf, .. }) => query.leaves.get(leaf),
        Leaf::Condition(_) => None,
    };
    indexes.map_or(&[], |indexes| indexes)
}

impl LeafVisitor<Condition> for PresenceVisitor<'_> {
    fn needs_leaf(&self, leaf: Leaf<Condition>) -> bool {
        let is_optional = |&index: &usize| matches!(self.presences[index], Presence::Some(_));
        find_term_indexes(self.query, leaf).iter().any(is_optional)
    }

    fn visit_leaf(&mut self, leaf: Leaf<Condition>, matches: &OrdinalSet) {
        for &index in find_term_indexes(self.query, leaf) {
            match &mut self.presences[index] {
                Presence::Some(set) if set.is_empty() => *set = matches.clone(),
                Presence::Some(set) => {
                    *set = OrdinalSet::from_union([&*set, matches], self.document_count);
                }
                Presence::All => {}
            }
        }
    }
}
