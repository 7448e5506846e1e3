//! A query over keyword digests, and its evaluation on the ordinals of one run.

use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::HashMap;
use rand::seq::SliceRandom;
use sealdex_scheme::keys::{Keys, KeywordDigest};
use sealdex_text::query::Query;
use smallvec::{SmallVec, smallvec};

use crate::snapshot::{OrdinalSet, RunTable};

/// Servers see the order of tokens and probes, so all parts and digests are shuffled.
pub(super) enum Formula {
    Terms(Terms),
    Days(RangeInclusive<i32>),
    /// Only the document's record can tell.
    Unknown,
    Not(Box<Formula>),
    All(Conjunction),
    Any(Vec<Arc<Formula>>),
}

pub(super) type Digests = SmallVec<[KeywordDigest; 4]>;

/// Matches a document that has all of `terms` and satisfies all of `parts`.
#[derive(Clone, Default)]
pub(super) struct Conjunction {
    pub terms: Digests,
    pub parts: Vec<Arc<Formula>>,
    /// See [`Terms::is_wall`].
    pub is_wall: bool,
}

/// Matches a document that has any of `digests`.
pub(super) struct Terms {
    pub digests: Digests,
    /// Identifies the union of their lists. For one digest, it is that digest.
    pub key: KeywordDigest,
    /// Whether they are denied to the caller, and so recur in each of the caller's searches.
    pub is_wall: bool,
}

/// For each digest or [`Terms::key`], a set that agrees with its list on the candidates.
pub(super) type KnownLists = HashMap<KeywordDigest, Arc<OrdinalSet>>;

/// What a formula is evaluated against.
#[derive(Clone, Copy)]
pub(super) struct Facts<'a> {
    pub lists: &'a KnownLists,
    pub table: &'a RunTable,
    /// With `true` an evaluation selects the possible matches, and with `false` the certain ones.
    pub unknown_value: bool,
}

impl Terms {
    fn new(digests: Digests, is_wall: bool) -> Self {
        // Digests are secret and pseudorandom, so no caller can find two sets with one sum.
        let values = digests.iter().map(|digest| u128::from_le_bytes(digest.0));
        let key = KeywordDigest(values.fold(0, u128::wrapping_add).to_le_bytes());
        Self { digests, key, is_wall }
    }
}

impl Formula {
    /// Converts `query`, whose prefixes must be expanded.
    pub fn new(keys: &Keys, query: &Query, is_wall: bool) -> Self {
        match query {
            Query::Term(_) => Self::from_alternatives(keys, std::slice::from_ref(query), is_wall),
            Query::Prefix(_) => unreachable!("the query has an unexpanded prefix"),
            Query::Date(days) => Self::Days(days.clone()),
            Query::Check(_) => Self::Unknown,
            Query::Not(part) => Self::Not(Box::new(Self::new(keys, part, is_wall))),
            Query::All(parts) => {
                let (terms, parts) = Self::convert_parts(keys, parts, is_wall);
                Self::All(Conjunction { terms, parts, is_wall })
            }
            Query::Any(parts) => Self::from_alternatives(keys, parts, is_wall),
        }
    }

    pub fn from_alternatives(keys: &Keys, parts: &[Query], is_wall: bool) -> Self {
        let (digests, mut parts) = Self::convert_parts(keys, parts, is_wall);
        let terms = Self::Terms(Terms::new(digests, is_wall));
        if parts.is_empty() {
            return terms;
        }
        parts.push(Arc::new(terms));
        Self::Any(parts)
    }

    /// Returns the distinct digests of those `queries` that are terms, and the other formulas.
    fn convert_parts(keys: &Keys, queries: &[Query], is_wall: bool) -> (Digests, Vec<Arc<Self>>) {
        let mut digests = Digests::new();
        let mut parts = Vec::new();
        for query in queries {
            match query {
                Query::Term(term) => digests.push(keys.digest_keyword(term.as_bytes())),
                _ => parts.push(Arc::new(Self::new(keys, query, is_wall))),
            }
        }
        digests.sort_unstable_by_key(|digest| u128::from_le_bytes(digest.0));
        digests.dedup();
        let rng = &mut rand::rng();
        digests.shuffle(rng);
        parts.shuffle(rng);
        (digests, parts)
    }

    pub fn visit_terms(&self, visit: &mut impl FnMut(&Terms)) {
        match self {
            Self::Terms(terms) => visit(terms),
            Self::Days(_) | Self::Unknown => {}
            Self::Not(part) => part.visit_terms(visit),
            Self::All(Conjunction { terms, parts, is_wall }) => {
                terms.iter().for_each(|&digest| visit(&Terms::new(smallvec![digest], *is_wall)));
                parts.iter().for_each(|part| part.visit_terms(visit));
            }
            Self::Any(parts) => parts.iter().for_each(|part| part.visit_terms(visit)),
        }
    }

    /// Returns those of `candidates` that match.
    pub fn select_matches(&self, candidates: &OrdinalSet, facts: Facts) -> OrdinalSet {
        let Facts { lists, table, unknown_value } = facts;
        match self {
            _ if candidates.is_empty() => OrdinalSet::default(),
            Self::Terms(terms) => match lists.get(&terms.key) {
                Some(list) => candidates.intersect_set(list),
                None => {
                    let parts =
                        terms.digests.iter().map(|digest| candidates.intersect_set(&lists[digest]));
                    OrdinalSet::from_union(parts, table.count_documents())
                }
            },
            Self::Days(days) => candidates.select_ordinals(|ordinal| {
                table.get_date(ordinal).is_some_and(|date| days.contains(&date.get_day()))
            }),
            Self::Unknown if unknown_value => candidates.clone(),
            Self::Unknown => OrdinalSet::default(),
            Self::Not(part) => {
                let facts = Facts { unknown_value: !unknown_value, ..facts };
                let mut matches = candidates.clone();
                matches.remove_set(&part.select_matches(candidates, facts));
                matches
            }
            Self::All(Conjunction { terms, parts, .. }) => {
                let rest = terms
                    .iter()
                    .fold(candidates.clone(), |rest, digest| rest.intersect_set(&lists[digest]));
                parts.iter().fold(rest, |rest, part| part.select_matches(&rest, facts))
            }
            Self::Any(parts) => {
                let parts = parts.iter().map(|part| part.select_matches(candidates, facts));
                OrdinalSet::from_union(parts, table.count_documents())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn terms_take_every_order_whatever_that_of_the_query() {
        let keys = Keys::new(&crate::MasterKey::from_bytes([1; 32]), [0; 16]);
        let terms = ["1990", "1991", "1992", "1990"].map(Query::from_keyword);
        for query in [Query::all(terms.clone()), Query::any(terms)] {
            let orders = (0..200).map(|_| match Formula::new(&keys, &query, false) {
                Formula::All(conjunction) => conjunction.terms,
                Formula::Terms(alternatives) => alternatives.digests,
                _ => panic!("the formula is not flat"),
            });
            assert_eq!(BTreeSet::from_iter(orders).len(), 6);
        }
    }
}
