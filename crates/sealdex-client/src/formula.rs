//! Converts queries and walls to formulas over keyword digests.

use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::Itertools;
use sealdex_scheme::keys::{DocumentHash, LookupKeys};
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_scheme::resident::ResidentIndex;
use sealdex_scheme::search::{Formula, Terms};
use sealdex_scheme::segment::DateKind;
use sealdex_text::field_values::FieldTest;
use sealdex_text::query::{self, Pattern, Query, Term};
use serde::{Deserialize, Serialize};

/// A part of a query that no keyword decides.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Condition {
    Days(RangeInclusive<i32>),
    /// The leaf of the query, which tests these dates.
    FurtherDays(Box<Query>, DateKind, RangeInclusive<i32>),
    /// The document has a label that passes this test.
    Field(Box<FieldTest>),
    /// The ID is one of these. They ascend with their hashes.
    Ids(Arc<[(DocumentHash, Term)]>),
    /// A prefix or a pattern. A plan sets `query_index` and `is_positive`.
    Text {
        leaf: Box<Query>,
        query_index: usize,
        /// Whether an even number of negations applies to it.
        is_positive: bool,
    },
}

/// Some of the keywords that a caller is denied: those of one field, or those that are not one term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Wall {
    pub formula: Formula<Condition>,
    /// Equal keys imply equal formulas.
    pub key: u128,
}

/// Returns the pattern of `leaf`, if it is a check of one.
pub(crate) fn get_pattern(leaf: &Query) -> Option<&Pattern> {
    let Query::Check(check) = leaf else { return None };
    if let query::Condition::Pattern(pattern) = &check.0 { Some(pattern) } else { None }
}

/// Converts `query`. It omits the terms that a pattern implies, so servers never receive those.
pub(crate) fn convert_query(keys: &LookupKeys, query: &Query) -> Formula<Condition> {
    let convert_part = |part| convert_query(keys, part);
    match query {
        Query::Term(term) => Formula::Terms(Terms::from_keyword(keys, term.as_bytes())),
        Query::Prefix(_) => Formula::Condition(Condition::from_text(query)),
        Query::Date(days) => Formula::Condition(Condition::Days(days.clone())),
        Query::Check(check) => Formula::Condition(match &check.0 {
            query::Condition::Pattern(_) => Condition::from_text(query),
            query::Condition::AnyDate(days) => {
                Condition::FurtherDays(query.clone().into(), DateKind::Own, days.clone())
            }
            query::Condition::AnyFileDate(days) => {
                Condition::FurtherDays(query.clone().into(), DateKind::File, days.clone())
            }
        }),
        Query::Exists(Some(test)) => Formula::Condition(Condition::Field(test.clone())),
        Query::Ids(ids) => {
            let add_hash = |id: &Term| (keys.hash_document_id(id.as_bytes()), id.clone());
            Formula::Condition(Condition::Ids(ids.iter().map(add_hash).sorted_unstable().collect()))
        }
        Query::Exists(None) => Formula::All(Vec::new()),
        Query::Not(part) => Formula::Not(Box::new(convert_query(keys, part))),
        Query::All(parts) => {
            let implied = Query::list_pattern_terms(parts);
            let needed = parts.iter().filter(|&part| !implied.contains(part));
            Formula::All(needed.map(convert_part).collect())
        }
        Query::Any(parts) => Formula::from_alternatives(parts.iter().map(convert_part)),
    }
}

impl Condition {
    fn from_text(leaf: &Query) -> Self {
        Self::Text { leaf: leaf.clone().into(), query_index: 0, is_positive: true }
    }
}

/// Keeps the `ordinals` for which `formula` may have `value`, as far as `index` can tell.
pub(crate) fn retain_possible(
    formula: &Formula<Condition>,
    index: &ResidentIndex,
    ordinals: &mut OrdinalSet,
    value: bool,
) {
    match (formula, value) {
        _ if ordinals.is_empty() => {}
        (Formula::Terms(terms), false) if terms.is_testable(index) => {
            terms.remove_matches(index, ordinals)
        }
        (Formula::Terms(terms), true) if terms.is_testable(index) => {
            let mut others = ordinals.clone();
            terms.remove_matches(index, &mut others);
            ordinals.remove_set(&others);
        }
        (Formula::Terms(_) | Formula::Condition(_), _) => {}
        (Formula::Not(part), _) => retain_possible(part, index, ordinals, !value),
        (Formula::All(parts), true) | (Formula::Any(parts), false) => {
            parts.iter().for_each(|part| retain_possible(part, index, ordinals, value));
        }
        (Formula::All(parts), false) | (Formula::Any(parts), true) => {
            let mut impossible = ordinals.clone();
            for part in parts {
                let mut possible = impossible.clone();
                retain_possible(part, index, &mut possible, value);
                impossible.remove_set(&possible);
            }
            ordinals.remove_set(&impossible);
        }
    }
}

impl Wall {
    /// Converts one denied `query`, whose leaves are terms.
    pub fn new(keys: &LookupKeys, query: &Query) -> Self {
        match convert_query(keys, query) {
            Formula::Terms(terms) => Self::from_terms(terms),
            // No keyword starts with this byte, because it is not UTF-8.
            formula => Self {
                formula,
                key: keys
                    .digest_keyword(&[&[0xff], format!("{query:?}").as_bytes()].concat())
                    .to_integer(),
            },
        }
    }

    /// Returns the union of `walls`, in which all terms of one field are one wall.
    pub fn merge_walls<'a>(walls: impl Iterator<Item = &'a Self>) -> Box<[Self]> {
        let mut merged = Vec::new();
        let terms = walls.filter_map(|wall| match &wall.formula {
            Formula::Terms(terms) => Some(terms.clone()),
            _ => {
                merged.push(wall.clone());
                None
            }
        });
        let groups = Terms::group_by_field(terms);
        merged.extend(groups.into_iter().map(Self::from_terms));
        merged.into()
    }

    /// Returns this wall without the terms of `others`, unless it has no other term.
    pub fn subtract_walls(&self, others: &[Self]) -> Option<Self> {
        let Formula::Terms(terms) = &self.formula else { return Some(self.clone()) };
        let rest = others.iter().try_fold(terms.clone(), |rest, other| match &other.formula {
            Formula::Terms(other) => rest.subtract_terms(other),
            _ => Some(rest),
        });
        rest.map(Self::from_terms)
    }

    fn from_terms(terms: Terms) -> Self {
        Self { key: terms.compute_key(), formula: Formula::Terms(terms) }
    }
}
