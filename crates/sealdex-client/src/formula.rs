//! Converts queries and walls to formulas over keyword digests.

use std::ops::RangeInclusive;

use sealdex_scheme::keys::Keys;
use sealdex_scheme::search::{Formula, Terms};
use sealdex_text::query::Query;

/// A part of a query that no posting list decides.
#[derive(Clone, Debug)]
pub(crate) enum Condition {
    Days(RangeInclusive<i32>),
    /// Only the document's record can tell.
    Check,
}

/// Some of the keywords that a caller is denied: those of one field, or those that are not one term.
#[derive(Clone, Debug)]
pub(crate) struct Wall {
    pub formula: Formula<Condition>,
    /// Equal keys imply equal formulas.
    pub key: u128,
}

/// Converts `query`, whose prefixes must be expanded.
pub(crate) fn convert_query(keys: &Keys, query: &Query) -> Formula<Condition> {
    let convert_part = |part| convert_query(keys, part);
    match query {
        Query::Term(term) => Formula::Terms(Terms::from_keyword(keys, term.as_bytes())),
        Query::Prefix(_) => unreachable!("the query has an unexpanded prefix"),
        Query::Date(days) => Formula::Condition(Condition::Days(days.clone())),
        Query::Check(_) => Formula::Condition(Condition::Check),
        Query::Not(part) => Formula::Not(Box::new(convert_query(keys, part))),
        Query::All(parts) => Formula::All(parts.iter().map(convert_part).collect()),
        Query::Any(parts) => Formula::from_alternatives(parts.iter().map(convert_part)),
    }
}

impl Wall {
    /// Converts one denied `query`, whose leaves are terms.
    pub fn new(keys: &Keys, query: &Query) -> Self {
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

    fn from_terms(terms: Terms) -> Self {
        Self { key: terms.compute_key(), formula: Formula::Terms(terms) }
    }
}
